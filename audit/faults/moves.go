package faults

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"edgeward.dev/audit/check"
	"edgeward.dev/audit/client"
	"edgeward.dev/audit/cluster"
	"edgeward.dev/audit/load"
	"edgeward.dev/audit/pb"
	"edgeward.dev/audit/record"
)

// This file has the scenes in which moves are asked for while nothing has failed.

func (d *Director) move(p *load.Partition, through int, site string) *record.Attempt {
	return d.Load.Nodes[through].Unary(&pb.Call{Request: &pb.Call_Move{Move: &pb.MoveRequest{Keyspace: p.Keyspace, Partition: []byte(p.Name), Site: site}}})
}

// observe locates a partition without drawing it. It gives nil if that cannot be done.
func (d *Director) observe(p *load.Partition) (location *pb.Location) {
	call := &pb.Call{Request: &pb.Call_Locate{Locate: &pb.LocateRequest{Keyspace: p.Keyspace, Partition: []byte(p.Name)}}}
	load.Eventually(func() bool {
		location = d.Load.Nodes[0].Observing().Unary(call).Reply.GetLocation()
		return location != nil
	})
	return location
}

// alarms counts the times that any node has taken another for dead.
func (d *Director) alarms() (count uint64) {
	for _, id := range d.Cluster.All() {
		count += d.status(id).GetEvents().GetPeersLost()
	}
	return count
}

// plannedMoves takes partitions through every zone. Only a step during
// which some node was taken for dead is excused, and it is made again.
func (d *Director) plannedMoves() {
	zones := d.RNG.Perm(len(d.Cluster.Zones))
	all := d.residents(8, d.Cluster.Nodes[d.leader(zones[0])])
	judged := 0
	for step := 1; judged < len(zones) && step <= 4*len(zones); step++ {
		to, alarms := d.Cluster.Nodes[load.Pick(d.RNG, d.Cluster.Zones[zones[step%len(zones)]])], d.alarms()
		before, after := make([]*pb.Location, len(all)), make([]*pb.Location, len(all))
		load.Each(d.RNG.Perm(len(all)), func(i int) {
			before[i] = d.observe(all[i])
			d.insist(check.Handoffs, func() error { return check.LedIn(d.move(all[i], to.ID, to.Site), cluster.ZoneName(to.Zone)) })
			after[i] = d.observe(all[i])
			d.insist(check.Handoffs, func() error { return d.onlyOnMembers(all[i]) })
		})
		time.Sleep(1200 * time.Millisecond) // The stats are a second old.
		if d.alarms() == alarms {
			judged++
			for i := range all {
				check.MovedOnce(d.Verdict, before[i], after[i])
			}
		}
	}
	d.say("%d steps were judged", judged)
}

// onlyOnMembers is nil if no node but the data members has a copy.
func (d *Director) onlyOnMembers(p *load.Partition) error {
	location := d.observe(p)
	if len(location.GetLiveIntents()) != 1 {
		return fmt.Errorf("%v has not settled: %v", p, location)
	}
	for _, node := range d.Load.Nodes {
		found := &pb.InspectPartitionsResponse{}
		if err := node.Ask(client.Cluster+"InspectPartitions", &pb.InspectPartitionsRequest{Keyspace: p.Keyspace, Partitions: [][]byte{[]byte(p.Name)}}, found); err != nil {
			return err
		}
		isMember := slices.ContainsFunc(location.LiveIntents[0].DataGroups, func(g *pb.Intent_Group) bool { return slices.Contains(g.Nodes, uint32(node.ID)) })
		if len(found.Records) > 0 && found.Records[0].Copy != nil && !isMember {
			return fmt.Errorf("n%d still has %v", node.ID, found.Records)
		}
	}
	return nil
}

// racingMoves slows the disks of the zone that a first move goes to, so that it is still under way when a second is
// asked for. Both are sent to the leader, a quarter of a second apart.
func (d *Director) racingMoves() {
	zones := d.RNG.Perm(len(d.Cluster.Zones))
	all := d.residents(12, d.Cluster.Nodes[d.leader(zones[0])])
	first, second := d.Cluster.Nodes[d.leader(zones[1])], d.Cluster.Nodes[d.leader(zones[2])]
	d.afflict(cluster.NodeFaults{DiskDelayUs: 400_000}, d.Cluster.Zones[first.Zone]...)
	time.Sleep(200 * time.Millisecond)
	var raced atomic.Int32
	load.Each(all, func(p *load.Partition) {
		leader := int(d.observe(p).GetLeader())
		var earlier *record.Attempt
		var group sync.WaitGroup
		group.Go(func() { earlier = d.move(p, leader, first.Site) })
		time.Sleep(250 * time.Millisecond)
		later := d.move(p, leader, second.Site)
		if group.Wait(); earlier.End > later.Start {
			raced.Add(1)
		}
		check.Raced(d.Verdict, earlier, later, d.observe(p))
	})
	d.say("%d of %d pairs raced", raced.Load(), len(all))
}
