package faults

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"edgeward.dev/audit/check"
	"edgeward.dev/audit/client"
	"edgeward.dev/audit/cluster"
	"edgeward.dev/audit/load"
	"edgeward.dev/audit/pb"
	"edgeward.dev/audit/record"
)

// This file has the scenes that take backups, and bring them back.

// estate is a keyspace that only one scene writes to, so that what it holds is known.
type estate struct {
	*Director
	keyspace   string
	partitions []*load.Partition
}

// newEstate pins a partition at each site, and writes to it.
func (d *Director) newEstate(sites ...string) *estate {
	e := &estate{Director: d, keyspace: d.label()}
	cluster.Must(d.Load.CreateKeyspace(&pb.Keyspace{Name: e.keyspace, FD: 1}))
	for n, site := range sites {
		p := load.Named(e.keyspace, fmt.Sprint("plot-", n))
		e.partitions = append(e.partitions, p)
		e.write(p)
		d.call(d.Cluster.All(), "Pin", &pb.PinRequest{Keyspace: p.Keyspace, Partition: []byte(p.Name), Site: &site}, &pb.Location{})
		d.insist(check.Settles, func() error { return d.onlyOnMembers(p) })
	}
	return e
}

func (d *Director) firstSites() (sites []string) {
	for zone := range d.Cluster.Zones {
		sites = append(sites, cluster.ZoneName(zone)+"-s0")
	}
	return sites
}

// write puts a new key, and returns the call.
func (e *estate) write(p *load.Partition) *pb.Call {
	id := e.Load.NewID()
	put := &pb.PutRequest{Keyspace: p.Keyspace, Partition: []byte(p.Name), RequestId: id, Key: id, Value: id}
	e.call(e.Cluster.All(), "Put", put, &pb.WriteResponse{})
	return &pb.Call{Request: &pb.Call_Put{Put: put}}
}

func (e *estate) backUp() (backup string) {
	e.insist(check.Backups, func() (err error) {
		backup, err = e.Cluster.Backup(load.Patience, "backup", "create", e.keyspace)
		return err
	})
	return backup
}

// contents reads a partition as an observer. It is empty if that cannot be done.
func contents(node *client.Node, keyspace, name string) *record.Snapshot {
	var snapshot *record.Snapshot
	if !load.Eventually(func() bool {
		snapshot = load.ScanWhole(keyspace, name, node.Observing().Unary)
		return snapshot != nil
	}) {
		return &record.Snapshot{}
	}
	return snapshot
}

func (e *estate) contents(node *client.Node) (all []*record.Snapshot) {
	for _, p := range e.partitions {
		all = append(all, contents(node, p.Keyspace, p.Name))
	}
	return all
}

func sameValues(a, b *record.Snapshot) bool {
	return len(a.Items) > 0 && maps.EqualFunc(a.Items, b.Items, func(a, b *pb.Item) bool { return slices.Equal(a.Value, b.Value) })
}

// decided repeats a call until it succeeds, or fails in a way that no fault explains.
func (d *Director) decided(call *pb.Call) (attempt *record.Attempt) {
	load.Eventually(func() bool {
		attempt = load.Pick(d.RNG, d.Load.Nodes).Streamed(call)
		return attempt.Succeeded() || attempt.Reply.GetError().GetReason() > pb.Reason_REASON_CONTENDED
	})
	return attempt
}

// rollback restores one partition in place, and crashes its zone. It then restores them all in a cluster of another shape.
func (d *Director) rollback() {
	e, node, chosen := d.newEstate(d.firstSites()...), d.Load.Nodes[0], d.zone()
	p := e.partitions[chosen]
	step := &pb.WatchRequest{Keyspace: p.Keyspace, Partition: []byte(p.Name)}
	watch := &pb.Call{Request: &pb.Call_Watch{Watch: step}}
	d.decided(watch) // So that it keeps its changes.
	calls := []*pb.Call{e.write(p)}
	saved, backup := e.contents(node), e.backUp()
	for _, other := range e.partitions {
		e.write(other)
	}
	calls = append(calls, e.write(p))
	before := e.contents(node)
	// The others have changed too, but none has traded, so it must not ask.
	d.operate(check.Restores, "restore", backup, "--partition", p.Name, "--overwrite")
	for _, crashes := range []bool{false, true} {
		if crashes {
			d.kill(d.Cluster.Zones[chosen]...)
			d.mend()
		}
		for _, call := range calls {
			attempt := d.decided(call)
			d.Verdict.Require(check.Restores, attempt.Failed(pb.Reason_REASON_REQUEST_ID_EXPIRED), "%v, after a restore", attempt)
		}
		step.After = &before[chosen].Version
		attempt := d.decided(watch)
		d.Verdict.Require(check.Restores, attempt.Failed(pb.Reason_REASON_CHANGES_GONE), "%v, after a restore", attempt)
		for i, after := range e.contents(node) {
			right := after.Version == before[i].Version && sameValues(after, before[i])
			if i == chosen {
				right = after.Version > before[i].Version && sameValues(after, saved[i])
			}
			d.Verdict.Require(check.Restores, right, "after %v was restored, %v went from %v to %v", p, e.partitions[i], before[i], after)
		}
	}
	e.restoreElsewhere(backup, saved)
}

func (e *estate) restoreElsewhere(backup string, saved []*record.Snapshot) {
	other := &cluster.Processes{Layout: e.Cluster.Beside(e.label(), 4), Died: e.Cluster.Died}
	cluster.Must(other.Prepare())
	other.Found()
	defer other.Stop(syscall.SIGKILL, other.All()...)
	nodes, err := other.Dial()
	cluster.Must(err)
	defer load.Each(nodes, (*client.Node).Close)
	if e.insist(check.Restores, func() error {
		_, err := other.Operate(load.Patience, "restore", backup)
		return err
	}) {
		for i, after := range e.contents(nodes[0]) {
			e.Verdict.Require(check.Restores, after.Version > saved[i].Version && sameValues(after, saved[i]), "%v went from %v to %v in one zone", e.partitions[i], saved[i], after)
		}
	}
}

// schedule runs one beside a backup that was made by hand. It then runs another that would keep fewer, while a zone is dark.
func (d *Director) schedule() {
	e := d.newEstate(d.firstSites()...)
	byHand := e.backUp()
	folder := filepath.Dir(byHand)
	scheduled := func() []string {
		manifests, _ := filepath.Glob(filepath.Join(folder, "*-scheduled", "manifest.json"))
		return manifests
	}
	run := func(keep string, meanwhile func()) {
		ctx, stop := context.WithCancel(context.Background())
		command := d.Cluster.AsAdmin(ctx, d.Cluster.Binary, "backup", "schedule", e.keyspace, "--to", folder, "--every", "1s", "--keep", keep, "--timeout", "3s", "--metrics", "127.0.0.1:0")
		cluster.Must(command.Start())
		meanwhile()
		stop()
		_ = command.Wait() // It was killed.
	}
	var seen []string
	run("3", func() {
		check.Done(d.Verdict, check.Schedules, d.insistFor(3, func() error {
			// A listing is not of one moment, so a backup counts as there if either of two has it.
			present := slices.Compact(slices.Sorted(slices.Values(slices.Concat(scheduled(), scheduled()))))
			seen = slices.Compact(slices.Sorted(slices.Values(slices.Concat(seen, present))))
			newest := seen[max(0, len(seen)-3):]
			if lacks := slices.ContainsFunc(newest, func(it string) bool { return !slices.Contains(present, it) }); lacks {
				d.Verdict.Require(check.Schedules, false, "of %q, only %q are left", seen, present)
			} else if len(seen) < len(present)+2 {
				return fmt.Errorf("of %q, too few were deleted", seen)
			}
			return nil
		}))
	})
	d.kill(d.Cluster.Zones[d.zone()]...)
	before := scheduled()
	run("1", func() { time.Sleep(8 * time.Second) })
	d.Verdict.Require(check.Schedules, len(before) >= 3 && slices.Equal(before, scheduled()), "while backups failed, %q became %q", before, scheduled())
	for _, manifest := range append(before, filepath.Join(byHand, "manifest.json"))[max(0, len(before)-3):] {
		_, err := d.Cluster.Command("backup", "verify", filepath.Dir(manifest))
		check.Done(d.Verdict, check.Schedules, err)
	}
	cluster.Must(os.RemoveAll(folder))
}

// lostDisks takes two of the three disks of an added zone, which only the scene's own partitions rely on alone, and follows
// docs/running/lost-disks.md. Half the time it salvages the last replicas.
func (d *Director) lostDisks() {
	zone := d.Cluster.NewZone()
	guests, added := d.add(zone, 0, 1, 2)
	if !added {
		return
	}
	name := cluster.ZoneName(zone)
	e := d.newEstate(name+"-s0", name+"-s1", name+"-s2", d.firstSites()[0])
	wanted, backup := e.contents(d.Load.Nodes[0]), e.backUp()
	lost, salvages := guests, d.RNG.IntN(2) == 0
	if salvages {
		lost = without(guests, load.Pick(d.RNG, guests))
		load.Each(e.partitions, func(p *load.Partition) { e.write(p) })
		wanted = e.contents(d.Load.Nodes[0])
		time.Sleep(2 * time.Second) // For the last replica to have those too.
	}
	d.say("nodes %v", lost)
	d.loseDisks(lost...)
	for _, id := range lost {
		d.Cluster.Start(id)
	}
	d.insist(check.LostDisks, func() error {
		if _, err := d.Cluster.Operate(load.Patience, "lost", "salvage", name, "--keyspace", e.keyspace, "--to", filepath.Dir(backup)); err != nil {
			return err
		}
		said, err := d.Cluster.Operate(load.Patience, "lost", "restore", name, "--keyspace", e.keyspace, "--from", backup, "--confirm", name)
		if err == nil && slices.ContainsFunc(e.partitions, func(p *load.Partition) bool { return !d.locate(p, 0).Succeeded() }) {
			return errors.New("not all are back, after: " + said)
		}
		return err
	})
	for i, after := range e.contents(d.Load.Nodes[0]) {
		d.Verdict.Require(check.LostDisks, sameValues(after, wanted[i]) && after.Version >= wanted[i].Version, "%v went from %v to %v", e.partitions[i], wanted[i], after)
		e.write(e.partitions[i])
	}
	d.remove(guests, guests)
}

// restoreAhead restores a partition in place while all clocks are ahead. It uses the cluster service, as the command does when
// its own clock is as wrong. Once they are corrected writes must resume, and no ID may apply twice.
func (d *Director) restoreAhead() {
	e := d.newEstate(d.firstSites()[d.zone()])
	p, node := e.partitions[0], d.Load.Nodes[0]
	earlier, exported := e.write(p), &pb.ExportPartitionResponse{}
	d.insist(check.Restores, func() error {
		return node.Ask(client.Cluster+"ExportPartition", &pb.ExportPartitionRequest{Keyspace: p.Keyspace, Partition: []byte(p.Name)}, exported)
	})
	corrected := d.Verdict.WrongClocks.Begin()
	d.afflict(cluster.NodeFaults{ClockOffsetMs: hourMs}, d.Cluster.All()...)
	d.acceptTime(time.Hour)
	load.Each(d.Cluster.All(), func(id int) {
		d.insist(check.ClocksRecover, func() error {
			if agreed := d.metric(id, "edgeward_agreed_time_seconds"); agreed < float64(record.UnixMs(record.Now())+hourMs/2)/1000 {
				return fmt.Errorf("n%d has not followed the clocks: %v", id, agreed)
			}
			return nil
		})
	})
	request := &pb.RestorePartitionRequest{Keyspace: p.Keyspace, Partition: []byte(p.Name), Site: exported.Site, Mark: d.RNG.Uint64(), Last: true,
		Replaces: pb.RestorePartitionRequest_REPLACES_ANYTHING, Guard: pb.RestorePartitionRequest_GUARD_SAME_TRADES,
		Source: exported.Summary, Items: exported.Items}
	restored := d.insist(check.Restores, func() error {
		return node.Ask(client.Cluster+"RestorePartition", request, &pb.RestorePartitionResponse{})
	})
	d.afflict(cluster.NodeFaults{}, d.Cluster.All()...)
	d.acceptTime(0)
	time.Sleep(15 * time.Second)
	if corrected(); !restored {
		return
	}
	put := &pb.PutRequest{Keyspace: p.Keyspace, Partition: []byte(p.Name), RequestId: d.Load.NewID(), Key: []byte("after")}
	attempt := d.decided(&pb.Call{Request: &pb.Call_Put{Put: put}})
	d.Verdict.Require(check.ClocksRecover, attempt.Succeeded(), "%v, 15 s after the clocks of its restore were corrected", attempt)
	attempt = d.decided(earlier)
	d.Verdict.Require(check.Restores, attempt.Failed(pb.Reason_REASON_REQUEST_ID_EXPIRED), "%v, after a restore", attempt)
}
