package features

import (
	"math/rand/v2"

	"edgeward.dev/audit/check"
	"edgeward.dev/audit/load"
	"edgeward.dev/audit/pb"
	"google.golang.org/protobuf/proto"
)

// startIdleWrites writes once to partitions that keep moving, and then sends only what must leave the version as it is.
func startIdleWrites(r *Run) (func(), error) {
	for _, keyspace := range readyMade {
		p := load.Named(keyspace, "still")
		first := r.transact(p, rand.New(rand.NewPCG(r.Seed, 0)), nil, put("n", []byte("5")), put("text", []byte("five")))
		r.verdict.Require(check.IdleWrites, first.GetVersion() == 1, "%v began with %v", p, first)
		r.Move(p)
		r.repeat(5, func(rng *rand.Rand) {
			attempt := r.SendAnywhere(p, load.Pick(rng, idleWrites(p, r.NewID())), rng)
			if written := attempt.Reply.GetWrite(); written != nil {
				r.verdict.Require(check.IdleWrites, written.Version == 1, "%v", attempt)
			}
		})
	}
	return func() {}, nil
}

func idleWrites(p *load.Partition, id []byte) []*pb.Call {
	do := func(actions ...*pb.Action) *pb.Call { return transaction(p, id, nil, actions) }
	raise := func(to int64) *pb.Action {
		return &pb.Action{Kind: &pb.Action_Max_{Max: &pb.Action_Max{Key: []byte("n"), Value: to}}}
	}
	expire := func(ttlMs *uint64) *pb.Call {
		request := &pb.ExpirePartitionRequest{Keyspace: p.Keyspace, Partition: []byte(p.Name), RequestId: id, TtlMs: ttlMs}
		return &pb.Call{Request: &pb.Call_ExpirePartition{ExpirePartition: request}}
	}
	return []*pb.Call{
		transaction(p, id, []*pb.Condition{exists("n", false)}, []*pb.Action{add("n")}),
		do(add("n"), add("text")),
		do(&pb.Action{Kind: &pb.Action_Get_{Get: &pb.Action_Get{Key: []byte("n")}}}),
		do(raise(4), raise(5)),
		do(&pb.Action{Kind: &pb.Action_DeleteRange_{DeleteRange: &pb.Action_DeleteRange{Prefix: []byte("o")}}}),
		expire(proto.Uint64(uint64(load.Lasting.Milliseconds()))),
		expire(nil),
	}
}
