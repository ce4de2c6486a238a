package features

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync/atomic"

	"edgeward.dev/audit/check"
	"edgeward.dev/audit/load"
	"edgeward.dev/audit/pb"
	"edgeward.dev/audit/record"
)

// startLargeStates has one client for each of some partitions of many pages. It changes a few keys, moves the partition
// among a few sites, and compares a page with what it wrote. Nodes so drop states and are sent them again.
func startLargeStates(r *Run) (func(), error) {
	var finishes []func()
	for n := range 4 {
		p, model, lost := load.Named(readyMade[n%2], fmt.Sprint("heavy-", n)), map[string][]byte{}, false
		compare := func(items []*pb.Item, from, to string) {
			count := 0
			for key := range model {
				if key >= from && key < to {
					count++
				}
			}
			same := !slices.ContainsFunc(items, func(item *pb.Item) bool { return !bytes.Equal(item.Value, model[string(item.Key)]) })
			r.verdict.Require(check.LargeStates, same && count == len(items), "at %v %v had %d keys from %s, and not %d (same values: %v)", record.Now(), p, len(items), from, count, same)
		}
		r.repeat(10, func(rng *rand.Rand) {
			if lost {
				return
			}
			var actions []*pb.Action
			for range load.Pick(rng, []int{1, 3, 3, 60}) {
				key := fmt.Sprintf("%04d", rng.IntN(4000))
				// Values recur, so that a partition comes back to pages that it has had.
				if model[key] = bytes.Repeat([]byte(key), load.Pick(rng, []int{50, 600})); rng.IntN(4) == 0 {
					delete(model, key)
					actions = append(actions, remove(key))
				} else {
					actions = append(actions, put(key, model[key]))
				}
			}
			if lost = r.transact(p, rng, nil, actions...) == nil; lost {
				return
			}
			if rng.IntN(2) == 0 {
				r.Send(p, move(p, load.Pick(rng, r.Layout.Nodes).Site), rng)
			}
			prefix := fmt.Sprintf("%02d", rng.IntN(40))
			if page := r.Send(p, scan(p, prefix), rng).Reply.GetScan(); page != nil && page.Next == nil {
				compare(page.Items, prefix, prefix+"~")
			}
			p.Update(func() { p.Attempts = nil })
		})
		finishes = append(finishes, func() {
			last := r.read(p.Keyspace, p.Name, anything)
			if r.verdict.Require(check.NothingLost, last != nil, "%v could not be read", p); last != nil && !lost {
				compare(slices.Collect(maps.Values(last.Items)), "", "~")
			}
		})
	}
	return func() { load.Each(finishes, func(finish func()) { finish() }) }, nil
}

// startLargeWrites keeps megabytes in flight in one partition of each zone. Each must take a write in the end.
func startLargeWrites(r *Run) (func(), error) {
	var finishes []func()
	for zone, nodes := range r.Layout.Zones[:3] {
		p, rng := load.Named(readyMade[0], fmt.Sprint("bulky-", zone)), rand.New(rand.NewPCG(r.Seed, uint64(zone)))
		pin := &pb.PinRequest{Keyspace: p.Keyspace, Partition: []byte(p.Name), Site: &r.Layout.Nodes[nodes[0]].Site}
		if r.transact(p, rng, nil, add("made")) == nil || r.insist(p, &pb.Call{Request: &pb.Call_Pin{Pin: pin}}, rng) == nil {
			return nil, fmt.Errorf("%v could not be pinned", p)
		}
		var least, most atomic.Int64
		value := bytes.Repeat([]byte{'.'}, 1_000_000)
		r.repeat(300, func(rng *rand.Rand) {
			defer r.Floods.Begin()()
			through := r.Nodes[load.Pick(rng, nodes)]
			load.Each(rng.Perm(2+rng.IntN(10)), func(i int) {
				attempt := through.Unary(transaction(p, r.NewID(), nil, []*pb.Action{put(fmt.Sprint("k", i%2), value), add("n")}))
				if attempt.Succeeded() {
					least.Add(1)
				}
				if !attempt.NotApplied() {
					most.Add(1)
				}
			})
		})
		finishes = append(finishes, func() {
			var last *pb.WriteResponse
			if last = r.transact(p, rng, nil, add("n")); last == nil {
				r.verdict.Require(check.LargeWrites, false, "%v takes no write in the calm", p)
				return
			}
			var count int64
			fmt.Sscan(string(r.insist(p, get(p, "n"), rng).GetGet().GetItem().GetValue()), &count)
			r.verdict.Count(check.LargeWrites, int(most.Load()))
			r.verdict.Require(check.LargeWrites, least.Load() < count && count <= most.Load()+1, "%v has %d writes, and not from %d to %d", p, count-1, least.Load(), most.Load())
		})
	}
	return func() { load.Each(finishes, func(finish func()) { finish() }) }, nil
}
