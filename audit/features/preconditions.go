package features

import (
	"math/rand/v2"

	"edgeward.dev/audit/check"
	"edgeward.dev/audit/load"
	"edgeward.dev/audit/pb"
)

// startPreconditions has HTTP clients race to replace one key with If-Match, in partitions that keep
// moving. They repeat some writes under one Idempotency-Key, whether or not those were answered.
func startPreconditions(r *Run) (func(), error) {
	var partitions []*load.Partition
	for _, keyspace := range readyMade {
		p := r.partition(keyspace, "tagged", 0)
		partitions = append(partitions, p)
		r.Move(p)
		for range 3 {
			r.repeat(2, func(rng *rand.Rand) {
				read := r.SendKV(p, get(p, "k"), rng).Reply.GetGet()
				id, condition := r.NewID(), atVersion("k", read.GetItem().GetVersion())
				call := transaction(p, id, []*pb.Condition{condition}, []*pb.Action{put("k", id)})
				for range 1 + rng.IntN(3) {
					r.SendKV(p, call, rng)
				}
			})
		}
	}
	return func() {
		for _, p := range partitions {
			r.keepUnless(check.Tagged(r.verdict, p.Partition), p)
		}
	}, nil
}
