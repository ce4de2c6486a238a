package faults

import (
	"slices"
	"time"

	"edgeward.dev/audit/check"
	"edgeward.dev/audit/cluster"
	"edgeward.dev/audit/load"
	"edgeward.dev/audit/record"
)

// This file has the scenes in which one node after another restarts or loses its disk, each as soon as that is said to be safe.

// checkedWipes takes the disks of one zone in turn, each the moment that `status --check` passes.
func (d *Director) checkedWipes() {
	nodes := d.Cluster.Zones[d.zone()]
	for _, i := range d.RNG.Perm(len(nodes)) {
		d.say("node %d", nodes[i])
		d.loseDisks(nodes[i])
		d.Cluster.Start(nodes[i])
		passed := d.passes(2 * load.Patience)
		if d.Verdict.Require(check.Health, passed, "`status --check` did not pass after n%d lost its disk", nodes[i]); !passed {
			return
		}
		time.Sleep(1200 * time.Millisecond) // The stats are a second old.
		for _, id := range d.Cluster.All() {
			stats := d.status(id).GetStats()
			d.Verdict.Require(check.Health, len(stats.GetStranded()) == 0, "it passed after n%d lost its disk, but then n%d had %v", nodes[i], id, stats)
		}
	}
}

// checkedRestarts restarts the nodes of one zone in turn, on slow disks. The moment that `status --check` passes it
// must be safe to stop the next, so all must serve without that.
func (d *Director) checkedRestarts() {
	nodes := d.Cluster.Zones[d.zone()]
	d.afflict(cluster.NodeFaults{DiskDelayUs: 60_000, ReadDelayUs: 20_000}, nodes...)
	for _, i := range slices.Concat(d.RNG.Perm(len(nodes)), d.RNG.Perm(len(nodes))) {
		d.say("node %d", nodes[i])
		d.kill(nodes[i])
		d.survive(nodes[i])
		d.Cluster.Start(nodes[i])
		passed := d.passes(2 * load.Patience)
		if d.Verdict.Require(check.Health, passed, "`status --check` did not pass after n%d restarted", nodes[i]); !passed {
			return
		}
	}
}

// passes runs the check by which the runbooks say that the next node may be stopped.
func (d *Director) passes(limit time.Duration) bool {
	start := record.Now()
	for record.Now() < start+limit {
		if _, err := d.Cluster.Operate(20*time.Second, "status", "--check"); err == nil {
			d.say("the check passed after %.2f s", (record.Now() - start).Seconds())
			return true
		}
		time.Sleep(50 * time.Millisecond)
	}
	d.say("the check did not pass")
	return false
}

// manyDisks gives one node in each of two zones seven disks, while others are away, and then needs the last.
func (d *Director) manyDisks() {
	a := d.newAbsence()
	load.Pick(d.RNG, []func(...int){d.freeze, d.kill, d.isolate, func(...int) {}})(a.strangers...)
	for range 7 {
		d.loseDisks(a.absent...)
		d.startAndAwait(a.absent...)
		d.nap(load.Pick(d.RNG, []int{1, 300, 1500}))
	}
	d.kill(a.absent...)
	d.rules = cluster.Healthy()
	d.Cluster.SetRules(d.rules)
	d.thaw()
	for _, id := range a.strangers {
		d.Cluster.Start(id)
	}
	a.settle()
	if d.mend() {
		next := []int{load.Pick(d.RNG, a.present(a.zones[0])), load.Pick(d.RNG, a.present(a.zones[1]))}
		d.say("then %v", next)
		d.loseDisks(next...)
		d.survive(next...)
	}
}

// zoneWiped takes, at one moment, all that `regional` tolerates: one zone's disks, and a disk in each other.
func (d *Director) zoneWiped() {
	zone := d.zone()
	lost := slices.Clone(d.Cluster.Zones[zone])
	for other, nodes := range d.Cluster.Zones {
		if other != zone {
			lost = append(lost, load.Pick(d.RNG, nodes))
		}
	}
	d.linger()
	d.say("nodes %v", lost)
	if d.loseDisks(lost...); d.RNG.IntN(2) == 0 {
		d.Cluster.StartStopped()
	}
	d.survive(lost...)
}
