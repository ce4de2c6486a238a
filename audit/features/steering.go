package features

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"edgeward.dev/audit/check"
	"edgeward.dev/audit/client"
	"edgeward.dev/audit/load"
	"edgeward.dev/audit/pb"
	"edgeward.dev/audit/record"
)

// startSteering races eight moves, pins and unpins in one partition after another, repeats them late, and locates it.
func startSteering(r *Run) (func(), error) {
	var names atomic.Int32
	var mutex sync.Mutex
	var steered []*load.Partition
	for range 2 * r.Size {
		r.repeat(5, func(rng *rand.Rand) {
			p := r.partition(load.Pick(rng, readyMade), "steered", int(names.Add(1)))
			if r.transact(p, rng, nil, add("n")) == nil {
				return
			}
			mutex.Lock()
			steered = append(steered, p)
			mutex.Unlock()
			sites := []string{load.Pick(rng, r.Layout.Nodes).Site, load.Pick(rng, r.Layout.Nodes).Site, load.Pick(rng, r.Layout.Nodes).Site}
			load.Each([]uint64{rng.Uint64(), rng.Uint64()}, func(seed uint64) { r.steer(p, sites, rand.New(rand.NewPCG(seed, 0))) })
		})
	}
	return func() {
		load.Each(steered, func(p *load.Partition) {
			var last *record.Attempt
			// A pinned partition goes back to its site.
			settled := load.Eventually(func() bool {
				last = r.Nodes[rand.IntN(len(r.Nodes))].Unary(locate(p))
				location := last.Reply.GetLocation()
				return location != nil && (location.Pinned == nil || location.GetPinned() == location.Site)
			})
			p.Attempts = append(p.Attempts, last)
			r.verdict.Require(check.Settles, settled, "%v is not at its pin: %v", p, last)
		})
		for _, p := range steered {
			r.keepUnless(check.Steered(r.verdict, p.Partition), p)
		}
	}, nil
}

func (r *Run) steer(p *load.Partition, sites []string, rng *rand.Rand) {
	var repeatable []*pb.Call
	for range 4 {
		site, id := load.Pick(rng, sites), rng.Uint64()>>12|1
		call := &pb.Call{Request: &pb.Call_Pin{Pin: &pb.PinRequest{Keyspace: p.Keyspace, Partition: []byte(p.Name), Site: &site, MoveId: id}}}
		switch rng.IntN(3) {
		case 0:
			call = move(p, site)
			call.GetMove().MoveId = id
		case 1:
			call.GetPin().Site = nil
		}
		// A call that was told that it never applies is not repeated, which puts that to the test.
		if attempt := r.SendAnywhere(p, call, rng); attempt.Reply == nil || !attempt.NotApplied() {
			repeatable = append(repeatable, call)
		}
		for range 3 {
			if r.rest(rng, 10); len(repeatable) > 0 && rng.IntN(3) == 0 {
				r.SendAnywhere(p, load.Pick(rng, repeatable), rng)
			}
			r.SendAnywhere(p, locate(p), rng)
		}
	}
}

// startSettling requires each partition to end whole, with one live intent, and with copies only on its data members.
func startSettling(r *Run) (func(), error) {
	return func() {
		turns := make(chan struct{}, 64)
		deadline := time.Now().Add(2 * load.Patience)
		load.Each(r.Partitions, func(p *load.Partition) {
			if p.Deleted || p.Last == nil {
				return
			}
			turns <- struct{}{}
			defer func() { <-turns }()
			err := r.unsettled(p)
			for ; err != nil && time.Now().Before(deadline); err = r.unsettled(p) {
				time.Sleep(time.Second)
			}
			r.verdict.Require(check.Settles, err == nil, "%v: %v", p, err)
		})
	}, nil
}

func (r *Run) unsettled(p *load.Partition) error {
	attempt := r.Nodes[rand.IntN(len(r.Nodes))].Unary(locate(p))
	location := attempt.Reply.GetLocation()
	// A pin outlasts the removal of its site.
	if !location.GetWhole() || len(location.LiveIntents) != 1 || slices.Contains(r.verdict.Sites, location.GetPinned()) && location.GetPinned() != location.Site {
		return fmt.Errorf("%v", attempt.Reply)
	}
	request := &pb.InspectPartitionsRequest{Keyspace: p.Keyspace, Partitions: [][]byte{[]byte(p.Name)}}
	for _, node := range r.Nodes {
		found := &pb.InspectPartitionsResponse{}
		if err := node.Ask(client.Cluster+"InspectPartitions", request, found); err != nil {
			return err
		}
		holds := len(found.Records) > 0 && found.Records[0].Copy != nil
		isMember := slices.ContainsFunc(location.LiveIntents[0].DataGroups, func(g *pb.Intent_Group) bool { return slices.Contains(g.Nodes, uint32(node.ID)) })
		if holds != isMember {
			return fmt.Errorf("n%d (a data member: %v) has %v, but the leader says %v", node.ID, isMember, found.Records, location.LiveIntents)
		}
	}
	return nil
}
