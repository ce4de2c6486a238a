package faults

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"edgeward.dev/audit/check"
	"edgeward.dev/audit/cluster"
	"edgeward.dev/audit/load"
	"edgeward.dev/audit/pb"
	"edgeward.dev/audit/record"
)

// This file has the scenes in which one link is bad and a way round it exists, so no request may fail.

// badLink fails a link one way, both ways, and on and off. Each time it draws other ends, because nodes
// avoid a link that was bad for a while after it is good again.
func badLink(ends func(*Director) (near, far []int)) func(*Director) {
	return func(d *Director) {
		for _, how := range d.RNG.Perm(3) {
			near, far := ends(d)
			if d.RNG.IntN(2) == 0 {
				near, far = far, near
			}
			cuts := []cluster.Cut{{From: near, To: far}, {From: far, To: near}}
			name := fmt.Sprintf("the link from %v to %v %s", near, far, []string{"was cut one way", "was cut both ways", "flapped"}[how])
			d.say("%s", name)
			d.acrossLink(name, near, far, func() {
				if how < 2 {
					d.setCuts(cuts[:how+1])
					time.Sleep(time.Second)
					d.linger()
					return
				}
				for range 4 {
					d.setCuts(nil)
					time.Sleep(time.Duration(50+d.RNG.IntN(500)) * time.Millisecond)
					d.setCuts(cuts[:1+d.RNG.IntN(2)])
					time.Sleep(time.Duration(50+d.RNG.IntN(800)) * time.Millisecond)
				}
			})
			d.setCuts(nil)
		}
	}
}

func (d *Director) setCuts(cuts []cluster.Cut) {
	d.rules.Cuts = cuts
	d.Cluster.SetRules(d.rules)
}

// neighbouringZones are next to each other, so that one holds the other's second copies.
func (d *Director) neighbouringZones() (near, far []int) {
	zone := d.RNG.IntN(len(d.Cluster.Zones) - 1)
	return d.Cluster.Zones[zone], d.Cluster.Zones[zone+1]
}

func (d *Director) neighbouringSites() (near, far []int) {
	zone := d.zone()
	near = d.siteOf(d.leader(zone))
	return near, d.siteOf(load.Pick(d.RNG, without(d.Cluster.Zones[zone], near...)))
}

func (d *Director) farSites() (near, far []int) {
	zone := d.RNG.IntN(len(d.Cluster.Zones) - 1)
	return d.siteOf(d.leader(zone)), d.siteOf(d.leader(zone + 1))
}

func (d *Director) siteOf(node int) []int {
	return slices.DeleteFunc(d.Cluster.All(), func(id int) bool { return d.Cluster.Nodes[id].Site != d.Cluster.Nodes[node].Site })
}

// acrossLink has clients at both ends use every busy partition, and move two others from end to end, with
// no retries. It returns only when all have been answered, and the link is still cut until then. So a request
// cannot pass by waiting for the link.
func (d *Director) acrossLink(while string, near, far []int, fault func()) {
	var over atomic.Bool
	var clients sync.WaitGroup
	var mutex sync.Mutex
	var slowest time.Duration
	judge := func(attempts []*record.Attempt) {
		check.Undisturbed(d.Verdict, check.BadLinks, while, attempts, &d.Load.Floods)
		mutex.Lock()
		defer mutex.Unlock()
		for _, attempt := range attempts {
			slowest = max(slowest, attempt.End-attempt.Start)
		}
	}
	for _, keyspace := range []string{"local", "regional"} {
		p, home := d.Load.Newcomer(keyspace, fmt.Sprint("shuttle-", string(d.Load.NewID()))), d.Cluster.Nodes[near[0]]
		check.Done(d.Verdict, check.BadLinks, d.create(p, home.ID, home.Site))
		clients.Go(func() { judge(d.shuttle(p, []int{far[0], near[0]}, over.Load)) })
	}
	for _, p := range d.Load.Partitions {
		if p.Kind <= load.Pinned {
			clients.Go(func() { judge(d.Load.Steadily(p, slices.Concat(near, far), over.Load)) })
		}
	}
	time.Sleep(200 * time.Millisecond)
	elections := d.elections()
	fault()
	over.Store(true)
	clients.Wait()
	d.say("the slowest request took %.2f s, and there were %d elections", slowest.Seconds(), d.elections()-elections)
}

// elections is how many the running nodes have won since they started.
func (d *Director) elections() (won int64) {
	for id := range d.Load.Nodes {
		won += int64(d.status(id).GetEvents().GetElections())
	}
	return won
}

// shuttle moves a partition to the site of each node in turn, through that node.
func (d *Director) shuttle(p *load.Partition, nodes []int, done func() bool) (attempts []*record.Attempt) {
	for n := 0; !done(); n++ {
		to := d.Cluster.Nodes[nodes[n%len(nodes)]]
		request := &pb.MoveRequest{Keyspace: p.Keyspace, Partition: []byte(p.Name), Site: to.Site}
		attempts = append(attempts, d.Load.Nodes[to.ID].Streamed(&pb.Call{TimeoutMs: 20_000, Request: &pb.Call_Move{Move: request}}))
		time.Sleep(100 * time.Millisecond)
	}
	p.Update(func() { p.Attempts = append(p.Attempts, attempts...) })
	return attempts
}
