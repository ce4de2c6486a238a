package faults

import (
	"bytes"
	cryptorand "crypto/rand"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"time"

	"edgeward.dev/audit/check"
	"edgeward.dev/audit/cluster"
	"edgeward.dev/audit/load"
	"edgeward.dev/audit/pb"
	"edgeward.dev/audit/record"
)

// This file has the scenes that harm a disk beneath the file system, or through the kernel.

// oldVolume is amnesia after a rollback that the node cannot tell from a restart. The keeper is only paused.
func (d *Director) oldVolume() {
	zone := d.zone()
	keeper := d.leader(zone)
	reverted := load.Pick(d.RNG, without(d.Cluster.Zones[zone], keeper))
	d.say("node %d keeps, and %d is put back", keeper, reverted)
	// Any other node that heard from it after the snapshot, even by a detour, would give it away.
	d.isolate(keeper, reverted)
	time.Sleep(time.Second)
	d.snapshot(reverted)
	if len(d.Cluster.Zones[zone]) == 3 {
		d.demand(record.Serves, []int{keeper}, pinnedAlone(zone))
	} else {
		d.linger() // The two need not be a majority of any group.
	}
	d.kill(reverted)
	d.freeze(keeper)
	d.revert(reverted)
	d.setCuts(nil)
	d.Cluster.Start(reverted)
	time.Sleep(8 * time.Second)
	d.letPeersTell()
}

// hotVolume is hotCopy beneath the file system: nobody has saved what it saw of the node's last votes.
func (d *Director) hotVolume() {
	zone := len(d.Cluster.Zones) - 1 - d.RNG.IntN(3)
	keeper := d.leader(zone)
	rest := without(d.Cluster.Zones[zone], keeper)
	reverted, behind := rest[0], rest[1]
	d.say("node %d keeps, %d is put back, %d is behind", keeper, reverted, behind)
	d.isolate(behind)
	d.snapshot(reverted)
	time.Sleep(time.Duration(150+d.RNG.IntN(500)) * time.Millisecond)
	d.Cluster.PowerOff(d.Cluster.All()...)
	d.revert(reverted)
	d.setCuts(nil)
	for _, id := range d.others(keeper) {
		d.Cluster.Start(id)
	}
	time.Sleep(8 * time.Second)
	d.letPeersTell()
}

// oldZone puts back all the volumes of a `regional` partition's second data zone, while its first is silent. The other
// zones were cut off meanwhile, so no node that can be reached has seen those disks further along.
func (d *Director) oldZone() {
	zone := d.zone()
	home := d.Cluster.Zones[zone]
	var old []int
	if !d.insist(check.Settles, func() error {
		location := d.observe(load.Named("regional", fmt.Sprint("pinned-", zone)))
		if len(location.GetLiveIntents()) != 1 {
			return fmt.Errorf("%v", location)
		}
		for _, group := range location.LiveIntents[0].DataGroups {
			if other := d.Cluster.Nodes[group.Nodes[0]].Zone; other != zone {
				old = d.Cluster.Zones[other]
			}
		}
		return nil
	}) {
		return
	}
	d.say("nodes %v keep, and %v are put back", home, old)
	d.isolate(slices.Concat(home, old)...)
	time.Sleep(time.Second)
	for _, id := range old {
		d.snapshot(id)
	}
	d.demand(record.Serves, home, func(p *load.Partition) bool { return p.Kind == load.Pinned && p.Zone == zone })
	d.kill(old...)
	d.rules.Cuts = nil
	d.isolate(home...)
	load.Pick(d.RNG, []func(...int){d.kill, d.freeze, func(...int) {}})(home...)
	for _, id := range old {
		d.revert(id)
		d.oldDisks[id] = oldDisk{needsOperator: true}
		d.Cluster.Start(id)
	}
	time.Sleep(12 * time.Second)
	d.letPeersTell()
}

// volumeTumult puts one node's volume back again and again, while its neighbours are cut off, frozen and restarted,
// so that its lost votes are needed in elections and moves. Only that one disk ever forgets.
func (d *Director) volumeTumult() {
	nodes := d.Cluster.Zones[d.zone()]
	id := load.Pick(d.RNG, nodes)
	rest := without(nodes, id)
	d.say("node %d", id)
	for range 12 {
		order := d.RNG.Perm(len(rest))
		keeper, behind := rest[order[0]], rest[order[1]]
		// Peers in other zones that hear from it would give it away.
		load.Pick(d.RNG, []func(){func() { d.isolate(behind) }, func() { d.isolate(keeper, id) }, func() { d.isolate(nodes...); d.isolate(behind) }})()
		d.nap(1200)
		d.snapshot(id)
		d.nap(1500)
		d.kill(load.Pick(d.RNG, [][]int{{id}, {id, keeper}, {id, behind}, nodes, d.Cluster.All()})...)
		d.revert(id)
		d.setCuts(nil)
		load.Pick(d.RNG, []func(...int){d.kill, d.freeze, d.isolate, func(ids ...int) { d.cut(ids, d.Cluster.All()) }, func(...int) {}})(keeper)
		for _, other := range d.others(keeper) {
			d.Cluster.Start(other)
		}
		d.nap(4000)
		d.calm()
		d.nap(3000)
	}
	d.letPeersTell()
}

// letPeersTell ends all faults, and waits a while. A peer that saw more may yet show a disk to be old, which must
// not count against the next scene's f_d.
func (d *Director) letPeersTell() {
	d.calm()
	time.Sleep(5 * time.Second)
}

func (d *Director) snapshot(id int) {
	if !d.Cluster.Volumes {
		d.keepCopy(id)
		return
	}
	d.freeze(id)
	time.Sleep(50 * time.Millisecond)
	d.Cluster.Snapshot(id)
	d.thaw()
}

// revert goes by docs/internals/storage.md if there are no volumes. It leaves the files by which a node knows a copy.
func (d *Director) revert(id int) {
	if d.mayReboot(id); d.Cluster.Volumes {
		d.Cluster.Revert(id)
		return
	}
	contents := func(folder string) (paths []string) {
		entries, err := os.ReadDir(folder)
		cluster.Must(err)
		for _, entry := range entries {
			if name := entry.Name(); name != "label" && name != "origin" {
				paths = append(paths, filepath.Join(folder, name))
			}
		}
		return paths
	}
	disk := filepath.Join(d.Cluster.Data(id), "disk")
	for _, path := range contents(disk) {
		cluster.Must(os.RemoveAll(path))
	}
	// Old modification times would give the copy away.
	cluster.Must(exec.Command("cp", slices.Concat([]string{"-r"}, contents(filepath.Join(d.copyOf(id), "disk")), []string{disk})...).Run())
}

// powerCut is unsynced with real file systems, which lose all that was not synced.
func (d *Director) powerCut() {
	for range 4 {
		zone := d.zone()
		ids := load.Pick(d.RNG, [][]int{{d.leader(zone)}, d.Cluster.Zones[zone], d.Cluster.All(), d.Cluster.All()})
		d.say("nodes %v", ids)
		d.Cluster.PowerOff(ids...)
		d.Cluster.CutPower(ids...)
		d.Cluster.StartStopped()
		time.Sleep(time.Second)
		d.linger()
	}
	d.survive()
}

// noSpace fills the volumes of some leaders and then of a whole zone, of blocks and then of inodes. No node may
// exit or set its disk aside, and all must come back unasked.
func (d *Director) noSpace() {
	for round := range 4 {
		ids, inodes := d.Cluster.Zones[d.zone()], round%2 == 1
		if round < 2 {
			ids = d.victims()
		}
		left := d.RNG.IntN(7)
		d.say("nodes %v have %d left (of inodes: %v)", ids, left, inodes)
		var frees []func()
		for _, id := range ids {
			frees = append(frees, d.Cluster.Fill(id, inodes, left))
		}
		end := record.Now() + 8*time.Second // An idle node saves after 5 s.
		if d.survive(ids...); !inodes {
			d.requireUnready(ids...)
		}
		time.Sleep(end - record.Now())
		for _, free := range frees {
			free()
		}
		if !d.mend() {
			return
		}
	}
}

// ioErrors fails a whole zone's reads, writes and syncs for a while. Its nodes may exit with 1, and are started
// again, but their disks are sound.
func (d *Director) ioErrors() {
	// A log calls fdatasync only if io_submit is refused.
	for _, call := range []string{"pread64", "pwrite64", "io_submit,fdatasync"} {
		ids := d.Cluster.Zones[d.zone()]
		d.say("nodes %v, in %s", ids, call)
		// These are more than any log that the audit asks for, so that the first must be read from the disk.
		name, value := fmt.Append(nil, d.scene, "-", d.Played[d.scene], "-", call), make([]byte, 1_000_000)
		for n := range 24 {
			cryptorand.Read(value)
			d.call(ids, "Put", &pb.PutRequest{Keyspace: "local", Partition: name, Key: []byte{byte(n)}, Value: value}, &pb.WriteResponse{})
		}
		stop := d.Cluster.FailCalls(call, ids...)
		for end := record.Now() + 5*time.Second; record.Now() < end; time.Sleep(100 * time.Millisecond) {
			read := &pb.GetRequest{Keyspace: "local", Partition: name, Key: []byte{byte(d.RNG.IntN(24))}}
			d.Load.Nodes[load.Pick(d.RNG, ids)].Streamed(&pb.Call{TimeoutMs: 200, Request: &pb.Call_Get{Get: read}})
		}
		stop()
		// A node may learn only later of an error in the background, so those that are left are restarted too.
		d.linger()
		if d.kill(ids...); !d.mend() {
			return
		}
	}
}

// slowLinks sends a zone whose links carry 10 Mbit/s three writes of 4 MB, once. Nothing has failed, so all must serve.
func (d *Director) slowLinks() {
	zone := d.zone()
	home := d.Cluster.Nodes[d.leader(zone)]
	d.say("nodes %v", d.Cluster.Zones[zone])
	p := load.Named("local", fmt.Sprint("freight-", d.Played[d.scene]))
	if err := d.create(p, home.ID, home.Site); err != nil {
		check.Done(d.Verdict, check.LargeWrites, err)
		return
	}
	d.call([]int{home.ID}, "Pin", &pb.PinRequest{Keyspace: p.Keyspace, Partition: []byte(p.Name), Site: &home.Site}, &pb.Location{})
	defer d.Cluster.Narrow(10, d.Cluster.Zones[zone]...)()
	flooded := d.Load.Floods.Begin()
	load.Each([]int{0, 1, 2}, func(int) {
		request := &pb.TransactRequest{Keyspace: p.Keyspace, Partition: []byte(p.Name), RequestId: d.Load.NewID()}
		for n := range 4 {
			put := &pb.Action_Put{Key: fmt.Append(nil, "freight-", n), Value: bytes.Repeat([]byte{'.'}, 1_000_000)}
			request.Actions = append(request.Actions, &pb.Action{Kind: &pb.Action_Put_{Put: put}})
		}
		d.Load.Nodes[home.ID].Unary(&pb.Call{Request: &pb.Call_Transact{Transact: request}})
	})
	flooded()
	time.Sleep(10 * time.Second)
	served := d.Load.Probe(p, d.Cluster.Zones[zone], (*record.Attempt).Succeeded)
	d.Verdict.Require(check.LargeWrites, served, "%v took no write after three large ones, on slow links", p)
	d.survive()
}

// requireUnready is for nodes that cannot serve. /readyz must say so, and why, and `status --check` must fail.
func (d *Director) requireUnready(ids ...int) {
	load.Each(ids, func(id int) {
		d.insist(check.Health, func() error {
			if status, why := d.Load.Nodes[id].Page("/readyz"); status != http.StatusServiceUnavailable || why == "" {
				return fmt.Errorf("n%d's /readyz gives %d %q, during %s", id, status, why, d.scene)
			}
			return nil
		})
	})
	said, err := d.Cluster.Operate(load.Patience, "status", "--check")
	d.Verdict.Require(check.Health, err != nil, "`status --check` passed while %v could not serve, during %s: %s", ids, d.scene, said)
}
