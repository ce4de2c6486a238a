package faults

import (
	"time"

	"edgeward.dev/audit/check"
	"edgeward.dev/audit/cluster"
	"edgeward.dev/audit/load"
	"edgeward.dev/audit/pb"
	"edgeward.dev/audit/record"
)

var local, regional = &pb.Keyspace{Name: "local", FD: 1}, &pb.Keyspace{Name: "regional", FD: 1, FZ: 1}

// cutOffMatches has names issued for a zone that reaches no other. Its own nodes must go on issuing `local`
// ones, also without a leader. The other zones must issue its `regional` ones, and refuse its `local` ones.
func (d *Director) cutOffMatches() {
	zone := d.zone()
	inside := d.Cluster.Zones[zone]
	outside := d.others(inside...)
	d.say("nodes %v", inside)
	newMatch := func(keyspace *pb.Keyspace) *load.Match { return d.Load.NewMatch(keyspace, zone, load.Lasting, true) }
	// A zone's first match in a keyspace needs the directory.
	d.issue(inside, newMatch(local), newMatch(regional))
	d.isolate(inside...)
	time.Sleep(200 * time.Millisecond)

	refused, start := newMatch(local), record.Now()
	refused.Issue(outside, (*record.Attempt).NotApplied)
	d.issue(inside, newMatch(local), newMatch(local))
	d.issue(outside, newMatch(regional), newMatch(regional))
	leader := d.leader(zone)
	d.say("and its leader, %d", leader)
	d.kill(leader)
	d.issue(without(inside, leader), newMatch(local), newMatch(local))
	window := record.Window{Demand: record.Refuses, Fault: d.scene, Start: start, End: record.Now()}
	refused.Update(func() { refused.Windows = append(refused.Windows, window) })
	if d.mend() {
		d.issue(outside, refused)
	}
}

// strandedMatch pins a `local` match in an added zone, and kills the zone. The directory has never heard
// of the match, and the zone has nothing else of its own, but its nodes must not be removed.
func (d *Director) strandedMatch() {
	home, zone := d.zone(), d.Cluster.NewZone()
	guests, added := d.add(zone, 0, 1, 2)
	if !added {
		return
	}
	d.say("nodes %v", guests)
	match, site := d.Load.NewMatch(local, home, load.Lasting, true), cluster.ZoneName(zone)+"-s0"
	d.issue(d.Cluster.Zones[home], match)
	d.call(d.Cluster.Zones[home], "Pin", &pb.PinRequest{Keyspace: match.Keyspace, Partition: []byte(match.Name), Site: &site}, &pb.Location{})
	d.Load.Probe(match.Partition, d.Cluster.All(), (*record.Attempt).Succeeded)
	d.linger()
	d.kill(guests...)
	d.insist(check.Membership, func() error { return d.setState(pb.SetNodeStateRequest_STATE_DRAINING, guests...) })
	// Other partitions have second copies there, and need some seconds to replace them.
	for range 15 {
		time.Sleep(time.Second)
		d.askInVain("removing the only copies of a match", pb.SetNodeStateRequest_STATE_REMOVED, guests...)
	}
	for _, id := range guests {
		d.Cluster.Start(id)
	}
	d.remove(guests, guests)
}

// issue demands a name for each match, and then another write, through some nodes.
func (d *Director) issue(through []int, matches ...*load.Match) {
	load.Each(matches, func(m *load.Match) {
		m.Issue(through, (*record.Attempt).Succeeded)
		served := m.Named && d.Load.Probe(m.Partition, through, (*record.Attempt).Succeeded)
		if d.Verdict.Require(check.IssuedNames, served, "%v was not issued and written through %v, during %s", m, through, d.scene); !served {
			m.Update(func() { d.Load.Keep(m.Partition) })
		}
	})
}
