package faults

import (
	"time"

	"edgeward.dev/audit/check"
	"edgeward.dev/audit/load"
	"edgeward.dev/audit/record"
)

// This file has the scenes in which nodes are short of CPU.

// A starved node runs for one part of its time in this many.
const starvation = 10

// starvedZone lets a zone run for a tenth of the time, as a quota would.
func (d *Director) starvedZone() {
	nodes, period := d.Cluster.Zones[d.zone()], load.Pick(d.RNG, []time.Duration{50, 100, 200})*time.Millisecond
	d.say("nodes %v, every %v", nodes, period)
	defer d.Cluster.Throttle(period, starvation, nodes...)()
	time.Sleep(8 * time.Second)
	d.survive()
	time.Sleep(4 * time.Second)
}

// starvedDisks takes a disk in every zone while all nodes run for a tenth of the time, and times the repair.
func (d *Director) starvedDisks() {
	defer d.Cluster.Throttle(100*time.Millisecond, starvation, d.Cluster.All()...)()
	for round := range 2 {
		var ids []int
		for _, nodes := range d.Cluster.Zones {
			ids = append(ids, nodes[(round+d.Played[d.scene])%len(nodes)])
		}
		d.say("nodes %v", ids)
		d.loseDisks(ids...)
		d.Cluster.StartStopped()
		start := record.Now()
		time.Sleep(5 * time.Second)
		err := d.insistFor(2, func() error { return (&absence{Director: d, absent: ids}).repaired() })
		d.say("repaired after %.1f s: %v", (record.Now() - start).Seconds(), err)
		if check.Done(d.Verdict, check.Recovers, err); err != nil {
			return
		}
	}
}

// starvedWipes is checkedWipes while all nodes are starved.
func (d *Director) starvedWipes() {
	defer d.Cluster.Throttle(100*time.Millisecond, starvation, d.Cluster.All()...)()
	d.checkedWipes()
}
