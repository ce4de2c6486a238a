package faults

import (
	"fmt"
	"slices"
	"time"

	"edgeward.dev/audit/check"
	"edgeward.dev/audit/cluster"
	"edgeward.dev/audit/load"
)

// This file has the scenes that disturb an election while it is under way.

// slowFailover kills a leader whose followers hold much that is unsynced, and cuts their link for moments.
func (d *Director) slowFailover() {
	zone := d.zone()
	leader := d.leader(zone)
	rest := without(d.Cluster.Zones[zone], leader)
	d.say("node %d", leader)
	d.afflict(cluster.NodeFaults{DiskDelayUs: 700_000}, rest...)
	time.Sleep(2 * time.Second)
	d.kill(leader)
	d.afflict(cluster.NodeFaults{DiskDelayUs: 300_000}, rest...)
	for range 5 {
		d.nap(2000)
		d.cut(rest, rest)
		d.nap(600)
		d.rules.Cuts = nil
		d.Cluster.SetRules(d.rules)
	}
	d.afflict(cluster.NodeFaults{}, rest...)
	d.survive(leader)
}

// oldCandidacy kills a node as it campaigns. It returns once all its neighbours have had new disks, one at a
// time. The first zone needs a node to spare.
func (d *Director) oldCandidacy() {
	nodes := d.Cluster.Zones[0]
	leader := d.leader(0)
	candidate := load.Pick(d.RNG, without(nodes, leader))
	d.say("node %d campaigns against %d", candidate, leader)
	d.freeze(leader)
	d.afflict(cluster.NodeFaults{DiskDelayUs: 700_000}, candidate)
	time.Sleep(500 * time.Millisecond)
	d.cut([]int{candidate}, d.Cluster.All())
	d.thaw()
	time.Sleep(2 * time.Second)
	d.kill(candidate)
	d.rules = cluster.Healthy()
	d.Cluster.SetRules(d.rules)
	for _, id := range without(nodes, candidate) {
		if !d.wholeWithout(candidate) {
			return
		}
		d.say("node %d loses its disk", id)
		d.loseDisks(id)
		d.startAndAwait(id)
	}
	if d.wholeWithout(candidate) {
		d.startAndAwait(candidate)
		time.Sleep(10 * time.Second)
		d.survive()
	}
}

// wholeWithout waits until no other node has a partition that is short, leaderless or counts on a lost disk.
func (d *Director) wholeWithout(absent int) bool {
	time.Sleep(3 * time.Second)
	waiting := d.others(absent)
	return d.insist(check.Recovers, func() error {
		var problem string
		waiting = slices.DeleteFunc(waiting, func(id int) bool {
			stats := d.status(id).GetStats()
			whole := stats != nil && stats.ShortOfReplicas+stats.Leaderless == 0 && len(stats.Stranded) == 0
			if !whole {
				problem += fmt.Sprintf("n%d has %v. ", id, stats)
			}
			return whole
		})
		if problem != "" {
			return fmt.Errorf("while n%d is away, %s", absent, problem)
		}
		return nil
	})
}
