package faults

import (
	"bytes"
	"context"
	"crypto/sha256"
	"crypto/tls"
	"encoding/pem"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"net"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"edgeward.dev/audit/check"
	"edgeward.dev/audit/cluster"
	"edgeward.dev/audit/load"
	"edgeward.dev/audit/pb"
	"edgeward.dev/audit/record"
)

// This file has the scenes in which a node or a command must take care: of syncs, of disks, and of who it is.

// minoritySyncs stalls all disks but one in every zone, and then in every zone but one. No write may be acknowledged
// by a partition that needs one of those zones.
func (d *Director) minoritySyncs() {
	for _, spared := range []int{-1, d.zone()} {
		var stalled []int
		for zone, nodes := range d.Cluster.Zones {
			if zone != spared {
				stalled = append(stalled, without(nodes, d.leader(zone))...)
			}
		}
		d.say("nodes %v", stalled)
		d.afflict(cluster.NodeFaults{DiskStalled: true}, stalled...)
		// A node counts a stalled disk as dead after a second, so only the writes before that put it to the test.
		time.Sleep(300 * time.Millisecond)
		window := record.Window{Demand: record.Withholds, Fault: d.scene, Start: record.Now()}
		time.Sleep(3 * time.Second)
		d.requireUnready(stalled...)
		window.End = record.Now()
		for _, p := range d.Load.Partitions {
			if spared < 0 || p.Fz > 0 {
				p.Update(func() { p.Windows = append(p.Windows, window) })
			}
		}
		if !d.mend() {
			return
		}
	}
}

// rot changes one bit of a value that nobody reads, under a node that runs. The node must find that, and get a sound copy.
func (d *Director) rot() {
	zone := d.zone()
	home := d.Cluster.Nodes[d.leader(zone)]
	name, value := fmt.Append(nil, "rotting-", d.Played[d.scene]), make([]byte, 200_000)
	for i := range value {
		value[i] = byte(d.RNG.Uint32())
	}
	d.call([]int{home.ID}, "Put", &pb.PutRequest{Keyspace: "local", Partition: name, Key: name, Value: value}, &pb.WriteResponse{})
	location := &pb.Location{}
	d.call([]int{home.ID}, "Pin", &pb.PinRequest{Keyspace: "local", Partition: name, Site: &home.Site}, location)
	id, mark := int(location.Leader), value[100_000:100_032]
	engine := filepath.Join(d.Cluster.Data(id), "disk", "engine")
	d.say("node %d", id)
	d.disks.MayReplace(id)
	d.Cluster.Damaged = append(d.Cluster.Damaged, id)
	// The value has to be saved first. Once it is spoiled, only a sound copy from another node can bring the mark back.
	err := d.insistFor(3, func() error {
		time.Sleep(time.Second)
		if eachMark(engine, mark, func(file *os.File, at int64) { file.WriteAt([]byte{mark[0] ^ 1}, at) }) == 0 {
			return fmt.Errorf("n%d has not saved %s", id, name)
		}
		return nil
	})
	if d.say("it has rotted"); err == nil {
		err = d.insistFor(3, func() error {
			if time.Sleep(time.Second); eachMark(engine, mark, func(*os.File, int64) {}) == 0 {
				return fmt.Errorf("n%d goes on with a rotten copy of %s", id, name)
			}
			return nil
		})
	}
	check.Done(d.Verdict, check.Scrubs, err)
	read := &pb.GetResponse{}
	d.call([]int{id}, "Get", &pb.GetRequest{Keyspace: "local", Partition: name, Key: name}, read)
	d.Verdict.Require(check.Scrubs, bytes.Equal(read.GetItem().GetValue(), value), "%s has another value after it rotted", name)
}

// eachMark visits each place where a folder's files have a mark, and counts them.
func eachMark(folder string, mark []byte, visit func(file *os.File, at int64)) (count int) {
	// Files come and go meanwhile, so errors are passed over.
	_ = filepath.WalkDir(folder, func(path string, _ fs.DirEntry, _ error) error {
		if file, err := os.OpenFile(path, os.O_RDWR, 0); err == nil {
			defer file.Close()
			content, _ := io.ReadAll(file)
			for at := bytes.Index(content, mark); at >= 0; at = bytes.Index(content, mark) {
				visit(file, int64(at))
				content[at] ^= 1
				count++
			}
		}
		return nil
	})
	return count
}

// prune has a node set its disk aside while a neighbour's is stalled, so that nothing can be repaired. The remains
// must stay until the repair, and another disk is lost the moment that they are deleted.
func (d *Director) prune() {
	zone := len(d.Cluster.Zones) - 1
	id := d.leader(zone)
	rest := without(d.Cluster.Zones[zone], id)
	d.say("node %d, while %v are stalled", id, rest[1:])
	remains := func() []string {
		found, _ := filepath.Glob(filepath.Join(d.Cluster.Data(id), "remains-*"))
		return found
	}
	prune := func() error {
		_, err := d.Cluster.Operate(load.Patience, "disk", "prune", "--id", strconv.Itoa(id), "--data", d.Cluster.Data(id), "--yes")
		return err
	}
	if len(remains()) > 0 && !d.insist(check.Remains, prune) {
		return
	}
	d.afflict(cluster.NodeFaults{DiskStalled: true}, rest[1:]...)
	d.kill(id)
	segments, err := filepath.Glob(filepath.Join(d.Cluster.Data(id), "disk", "log-*"))
	cluster.Must(err)
	for _, path := range segments {
		cluster.Must(os.Remove(path))
	}
	d.disks.Harm(id)
	d.Cluster.Start(id)
	for end := record.Now() + 10*time.Second; record.Now() < end; time.Sleep(200 * time.Millisecond) {
		if len(remains()) > 0 {
			err := prune()
			d.Verdict.Require(check.Remains, err != nil && len(remains()) > 0, "n%d's remains were pruned before any repair", id)
		}
	}
	d.afflict(cluster.NodeFaults{}, rest...)
	kept := load.Eventually(func() bool { return len(remains()) > 0 })
	if d.Verdict.Require(check.Remains, kept, "n%d did not keep its damaged disk", id); kept && d.insist(check.Remains, prune) {
		d.say("pruned; losing %d", rest[0])
		d.loseDisks(rest[0])
		d.survive(rest[0])
	}
}

// wrongDisks starts a node on the folder of another that runs, and then on that of one that has stopped.
func (d *Director) wrongDisks() {
	zones := d.RNG.Perm(len(d.Cluster.Zones))
	id, owner := d.leader(zones[0]), d.leader(zones[1])
	d.say("node %d on the folder of %d", id, owner)
	d.kill(id)
	d.requireRefusal(d.Cluster.Binary, id, d.Cluster.Data(owner), "a folder that is in use")
	d.survive(id)
	d.kill(owner)
	d.requireUntouched(d.Cluster.Binary, id, d.Cluster.Data(owner), "another node's folder")
}

// otherRelease starts a release with other formats on a node's folder, and then on an empty one. Its peers must
// refuse it, and this release must open the disk that it made.
func (d *Director) otherRelease() {
	zone := d.zone()
	id, folder := d.leader(zone), d.Cluster.Path(fmt.Sprint("other-release-", d.Played[d.scene]))
	d.say("node %d", id)
	d.kill(id)
	d.requireUntouched(d.Cluster.OtherRelease, id, d.Cluster.Data(id), "a disk of this release")
	refusals := func() (count float64) {
		for _, peer := range without(d.Cluster.Zones[zone], id) {
			count += d.metric(peer, "edgeward_refused_peers_total")
		}
		return count
	}
	before := refusals()
	d.Load.Nodes[id].Tradeless.Lock()
	ctx, stop := context.WithCancel(context.Background())
	var odd sync.WaitGroup
	odd.Go(func() { d.Cluster.Try(ctx, d.Cluster.OtherRelease, id, folder) })
	refused := load.Eventually(func() bool { return refusals() > before })
	d.survive(id)
	heard := d.unheard(id) != nil
	d.Verdict.Require(check.WrongDisks, refused && !heard, "n%d ran another release (refusals counted: %v, taken for up: %v)", id, refused, heard)
	stop()
	odd.Wait()
	d.Load.Nodes[id].Tradeless.Unlock()
	// The disk that it made must open once it is tied. It is a new one, so it is refilled, and then it is needed.
	cluster.Copy(folder, d.Cluster.Data(id))
	_, err := d.Cluster.Command("disk", "tie", "--data", d.Cluster.Data(id))
	check.Done(d.Verdict, check.WrongDisks, err)
	if d.disks.Harm(id); !d.mend() {
		return
	}
	d.Verdict.Require(check.WrongDisks, d.metric(id, "edgeward_disks_set_aside_total") == 0, "n%d set the disk of the other release aside", id)
	neighbour := load.Pick(d.RNG, without(d.Cluster.Zones[zone], id))
	d.kill(neighbour)
	d.survive(neighbour)
}

// lastRelease starts the last release, which lacks the cluster's level, on a node's folder and then on an empty one.
// It must exit both times and say why. This release must then open both disks.
func (d *Director) lastRelease() {
	zone := d.zone()
	id, folder := d.leader(zone), d.Cluster.Path(fmt.Sprint("last-release-", d.Played[d.scene]))
	d.say("node %d", id)
	refuse := func(folder, what, advice string) {
		said := d.requireRefusal(d.Cluster.LastRelease, id, folder, what)
		d.Verdict.Require(check.WrongDisks, strings.Contains(said, advice), "on %s, n%d did not say what to do: %s", what, id, said)
	}
	// It opens a disk before it meets the level, which is a known issue. So it would tidy up after a kill.
	d.Cluster.Stop(syscall.SIGTERM, id)
	before := fingerprints(d.Cluster.Data(id))
	refuse(d.Cluster.Data(id), "a disk of this release", "run the release that wrote it")
	after := fingerprints(d.Cluster.Data(id))
	paths := maps.Clone(before)
	maps.Copy(paths, after)
	for path := range paths {
		holdsNoData := filepath.Base(path) == "sealed" || filepath.Base(path) == "segment.new"
		d.Verdict.Require(check.WrongDisks, holdsNoData || after[path] == before[path], "n%d changed %s", id, path)
	}
	if !d.mend() {
		return
	}
	d.Verdict.Require(check.WrongDisks, d.metric(id, "edgeward_disks_set_aside_total") == 0, "n%d set its own disk aside", id)

	d.kill(id)
	refuse(folder, "an empty folder", "upgrade this node")
	d.survive(id)
	check.Done(d.Verdict, check.WrongDisks, d.unheard(id))
	// The disk that it made is a new one, so it is refilled, and then it is needed.
	cluster.Copy(folder, d.Cluster.Data(id))
	if d.disks.Harm(id); !d.mend() {
		return
	}
	d.Verdict.Require(check.WrongDisks, d.metric(id, "edgeward_disks_set_aside_total") == 0, "n%d set the disk of the last release aside", id)
	neighbour := load.Pick(d.RNG, without(d.Cluster.Zones[zone], id))
	d.kill(neighbour)
	d.survive(neighbour)
}

func (d *Director) requireRefusal(program string, id int, folder, what string) (lastLine string) {
	ctx, cancel := context.WithTimeout(context.Background(), 20*time.Second)
	defer cancel()
	said, code := d.Cluster.Try(ctx, program, id, folder)
	lines := strings.Split(strings.TrimSpace(said), "\n")
	d.say("on %s: %s", what, lines[len(lines)-1])
	d.Verdict.Require(check.WrongDisks, code == 1, "on %s, n%d ended with %d: %s", what, id, code, said)
	return lines[len(lines)-1]
}

// requireUntouched is requireRefusal for a folder that nobody else is writing to.
func (d *Director) requireUntouched(program string, id int, folder, what string) {
	before := fingerprints(folder)
	d.requireRefusal(program, id, folder, what)
	d.Verdict.Require(check.WrongDisks, maps.Equal(before, fingerprints(folder)), "n%d changed %s", id, what)
}

func fingerprints(folder string) map[string][sha256.Size]byte {
	all := map[string][sha256.Size]byte{}
	cluster.Must(filepath.WalkDir(folder, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		content, err := os.ReadFile(path)
		all[path] = sha256.Sum256(content)
		return err
	}))
	return all
}

// foundedTwice is amnesia in which an operator runs `init` again for the node that lost its disk.
func (d *Director) foundedTwice() {
	keeper, forgetful, behind := d.splitGroup()
	d.survive(behind)
	d.kill(keeper)
	d.loseDisks(forgetful)
	err := d.Cluster.Init("--id", strconv.Itoa(forgetful))
	d.say("%v", err)
	d.Verdict.Require(check.Founding, err != nil, "`init` founded n%d again", forgetful)
	d.setCuts(nil)
	d.Cluster.Start(forgetful)
	time.Sleep(8 * time.Second)
}

// certificateOf is the one that a node shows to a new client, which must trust it.
func (d *Director) certificateOf(node cluster.Node) ([]byte, error) {
	trust, err := d.Cluster.Trust()
	cluster.Must(err)
	conn, err := tls.DialWithDialer(&net.Dialer{Timeout: 5 * time.Second}, "tcp", node.ClientAddress, trust)
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	return conn.ConnectionState().PeerCertificates[0].Raw, nil
}

// renewAll sends every node a new certificate. Each must show it at once, and still after a power cut.
func (d *Director) renewAll() {
	shown := func() (all [][]byte) {
		all = make([][]byte, len(d.Cluster.Nodes))
		load.Each(d.Cluster.Nodes, func(node cluster.Node) {
			d.insist(check.Certificates, func() (err error) {
				all[node.ID], err = d.certificateOf(node)
				return err
			})
		})
		return all
	}
	old := shown()
	var renewed [][]byte
	d.undisturbed(check.Certificates, "all certificates were renewed", d.Cluster.All(), func() {
		d.operate(check.Certificates, "cluster", "renew", "--all", "--secrets", d.Cluster.Path("secrets"))
		renewed = shown()
	})
	d.blackout()
	d.Cluster.StartStopped()
	for id, kept := range shown() {
		d.Verdict.Require(check.Certificates, !bytes.Equal(old[id], renewed[id]), "n%d did not show its new certificate", id)
		d.Verdict.Require(check.Certificates, bytes.Equal(kept, renewed[id]), "n%d lost its new certificate in a power cut", id)
	}
}

// certificates renews a node's, and then spoils the file. The new one must be in force throughout.
func (d *Director) certificates() {
	node := d.Cluster.Nodes[d.leader(d.zone())]
	d.say("node %d", node.ID)
	path := d.Cluster.Path("secrets", fmt.Sprintf("n%d.pem", node.ID))
	var renewed []byte
	showsRenewed := func() error {
		shown, err := d.certificateOf(node)
		if err != nil {
			return err
		}
		if block, _ := pem.Decode(renewed); !bytes.Equal(shown, block.Bytes) {
			return fmt.Errorf("n%d does not show its new certificate", node.ID)
		}
		return nil
	}
	d.undisturbed(check.Certificates, "a certificate was renewed", d.Cluster.All(), func() {
		old, err := os.ReadFile(path)
		cluster.Must(err)
		_, err = d.Cluster.Command("certs", "issue", "--id", strconv.Itoa(node.ID), "--topology", d.Cluster.Path("topology.toml"), "--secrets", d.Cluster.Path("secrets"))
		cluster.Must(err)
		renewed, err = os.ReadFile(path)
		cluster.Must(err)
		d.Verdict.Require(check.Certificates, !bytes.Equal(old, renewed), "n%d was issued the same certificate", node.ID)
		d.Cluster.Signal(syscall.SIGHUP, node.ID)
		d.insist(check.Certificates, showsRenewed)
		for _, unusable := range [][]byte{nil, renewed[:len(renewed)/2]} {
			cluster.Must(os.WriteFile(path, unusable, 0o644))
			d.Cluster.Signal(syscall.SIGHUP, node.ID)
			time.Sleep(time.Second)
			check.Done(d.Verdict, check.Certificates, showsRenewed())
		}
	})
	// A neighbour that restarts must still be able to connect to it.
	neighbours := without(d.Cluster.Zones[node.Zone], node.ID)
	d.kill(neighbours[0])
	if d.mend() {
		d.kill(neighbours[1])
		d.survive(neighbours[1])
	}
	cluster.Must(os.WriteFile(path, renewed, 0o644))
}
