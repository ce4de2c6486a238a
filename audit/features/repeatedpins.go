package features

import (
	"math/rand/v2"
	"sync/atomic"

	"edgeward.dev/audit/check"
	"edgeward.dev/audit/load"
	"edgeward.dev/audit/pb"
)

// startRepeatedPins pins a new partition to one site and then to another. It then repeats the first pin
// under its move ID, as a late retry would, and that must not undo the second.
func startRepeatedPins(r *Run) (func(), error) {
	var names atomic.Int32
	for range 2 {
		r.repeat(30, func(rng *rand.Rand) {
			p := r.partition(load.Pick(rng, readyMade), "repinned", int(names.Add(1)))
			pin := func(site string) *pb.Call {
				return &pb.Call{Request: &pb.Call_Pin{Pin: &pb.PinRequest{Keyspace: p.Keyspace, Partition: []byte(p.Name), Site: &site, MoveId: rng.Uint64() | 1}}}
			}
			site := load.Pick(rng, r.Layout.Nodes).Site
			first, second := pin(load.Pick(rng, r.Layout.Nodes).Site), pin(site)
			if r.transact(p, rng, nil, add("n")) == nil || r.insist(p, first, rng) == nil || r.insist(p, second, rng) == nil {
				return
			}
			for range 3 {
				r.rest(rng, 20)
				check.StillPinned(r.verdict, site, r.Send(p, first, rng), r.Send(p, locate(p), rng))
			}
		})
	}
	return func() {}, nil
}
