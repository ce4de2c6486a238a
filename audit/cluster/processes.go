package cluster

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"time"
)

// Rules is the file of docs/fault-injection.md.
type Rules struct {
	DelayScale      float64            `json:"delay_scale"`
	ZoneRoundTripUs int                `json:"zone_round_trip_us"`
	JitterUs        int                `json:"jitter_us"`
	ZoneLoss        float64            `json:"zone_loss"`
	FarLoss         float64            `json:"far_loss"`
	Cuts            []Cut              `json:"cuts,omitempty"`
	Nodes           map[int]NodeFaults `json:"nodes,omitempty"`
}

// Cut loses what some nodes send to others.
type Cut struct{ From, To []int }

// MarshalJSON writes each end as {"node": N}.
func (c Cut) MarshalJSON() ([]byte, error) {
	ends := func(ids []int) (ends []map[string]int) {
		for _, id := range ids {
			ends = append(ends, map[string]int{"node": id})
		}
		return ends
	}
	return json.Marshal(map[string]any{"from": ends(c.From), "to": ends(c.To)})
}

// NodeFaults is what is wrong with one node.
type NodeFaults struct {
	DiskDelayUs   int   `json:"disk_delay_us"`
	DiskStalled   bool  `json:"disk_stalled"`
	DiskFull      bool  `json:"disk_full"`
	ClockOffsetMs int64 `json:"clock_offset_ms"`
}

// Healthy is a network with nothing wrong but distance.
func Healthy() Rules {
	return Rules{DelayScale: 1, ZoneRoundTripUs: 2000, Nodes: map[int]NodeFaults{}}
}

// Processes are a layout's nodes on this machine. One goroutine drives them, and a failure of the
// machine itself is a panic.
type Processes struct {
	*Layout
	// Flags are added to each node's command line.
	Flags []string
	// Died is called when a node ends in a way that nobody asked for.
	Died    func(id int, how string)
	running map[int]*process
}

type process struct {
	*os.Process
	// asked is the last signal that was meant to end it.
	asked atomic.Int32
	ended chan struct{}
}

// Must panics on an error of the machine's.
func Must(err error) {
	if err != nil {
		panic(err)
	}
}

// Found keeps a copy of every node's first disk, and starts them.
func (p *Processes) Found() {
	// Nodes inherit this. Otherwise a SIGHUP would end one that has yet to set its handlers up.
	signal.Ignore(syscall.SIGHUP)
	p.running = map[int]*process{}
	p.SetRules(Healthy())
	for id := range p.Nodes {
		Copy(p.Data(id), p.Founding(id))
	}
	p.StartStopped()
}

// Data is a node's data folder.
func (p *Processes) Data(id int) string { return p.Path(fmt.Sprintf("n%d", id)) }

// Founding is a copy of a node's data folder from before its first start.
func (p *Processes) Founding(id int) string { return p.Data(id) + ".founding" }

// Copy replaces one folder with a copy of another, as a careful operator would make it.
func Copy(from, to string) {
	Must(os.RemoveAll(to))
	Must(exec.Command("cp", "-a", from, to).Run())
}

func (p *Processes) identity(id int) []string {
	topology := p.Path("topology.toml")
	if id >= len(p.Nodes) {
		topology = p.Path(grownTopology)
	}
	return []string{"--id", strconv.Itoa(id), "--topology", topology, "--data", p.Data(id)}
}

// StartStopped starts every node that is not running.
func (p *Processes) StartStopped() {
	for id := range p.Nodes {
		p.Start(id)
	}
}

// Start does nothing if the node is running.
func (p *Processes) Start(id int) {
	if old := p.running[id]; old != nil {
		select {
		case <-old.ended:
		default:
			return
		}
	}
	log, err := os.OpenFile(p.Data(id)+".log", os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o644)
	Must(err)
	defer log.Close()
	args := append([]string{"node", "--secrets", p.Path("secrets"), "--faults", p.Path("rules.json")}, p.identity(id)...)
	command := exec.Command(p.Binary, append(args, p.Flags...)...)
	command.Stdout, command.Stderr = log, log
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	Must(command.Start())
	started := &process{Process: command.Process, ended: make(chan struct{})}
	p.running[id] = started
	go func() {
		defer close(started.ended)
		err := command.Wait()
		killed := command.ProcessState.Sys().(syscall.WaitStatus).Signal() == syscall.SIGKILL
		if asked := syscall.Signal(started.asked.Load()); asked == 0 || err != nil && !(killed && asked == syscall.SIGKILL) {
			p.Died(id, fmt.Sprintf("%v; see %s", command.ProcessState, log.Name()))
		}
	}()
}

// Signal ignores nodes that have ended, since Died has told of them.
func (p *Processes) Signal(signal syscall.Signal, ids ...int) {
	for _, id := range ids {
		_ = p.running[id].Signal(signal)
	}
}

// Stop ends nodes with SIGKILL or SIGTERM, all at once, and waits for them.
func (p *Processes) Stop(signal syscall.Signal, ids ...int) {
	for _, id := range ids {
		p.running[id].asked.Store(int32(signal))
	}
	p.Signal(signal, ids...)
	for _, id := range ids {
		select {
		case <-p.running[id].ended:
		case <-time.After(time.Minute):
			p.Died(id, fmt.Sprintf("still running a minute after %v", signal))
			p.Stop(syscall.SIGKILL, id)
		}
	}
}

// SetRules replaces the rules on every node.
func (p *Processes) SetRules(rules Rules) {
	text, err := json.Marshal(rules)
	Must(err)
	Must(os.WriteFile(p.Path("rules.new"), text, 0o644))
	Must(os.Rename(p.Path("rules.new"), p.Path("rules.json")))
	for id := range p.running {
		p.Signal(syscall.SIGHUP, id)
	}
}

// Panics finds them in the logs, since a node outlives one in a connection's task. Those of the
// state engine are left out: docs/storage.md says that they are how it reports damaged files.
func (p *Processes) Panics() []string {
	return slices.DeleteFunc(p.logged(`panicked at .*\n.*`), func(found string) bool { return strings.Contains(found, "lsm-tree") })
}

// Divergences finds what scrubbing reports when replicas disagree, which clients would see only if
// the wrong one came to lead.
func (p *Processes) Divergences() []string { return p.logged(`the replicas of a partition differ.*`) }

func (p *Processes) logged(pattern string) (all []string) {
	for id := range p.running {
		log, err := os.ReadFile(p.Data(id) + ".log")
		Must(err)
		for _, found := range regexp.MustCompile(pattern).FindAllString(string(log), -1) {
			all = append(all, fmt.Sprintf("n%d %s", id, found))
		}
	}
	return all
}

// All is every node's number.
func (l *Layout) All() (ids []int) {
	for id := range l.Nodes {
		ids = append(ids, id)
	}
	return ids
}
