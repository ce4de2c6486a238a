package features

import (
	"bytes"
	"fmt"
	"math/rand/v2"

	"edgeward.dev/audit/check"
	"edgeward.dev/audit/client"
	"edgeward.dev/audit/load"
	"edgeward.dev/audit/pb"
	"google.golang.org/protobuf/proto"
)

// startErasures writes a secret to a watched partition and erases that, again and again. It then asks for the secret in
// every way, through every node.
func startErasures(r *Run) (func(), error) {
	for n, keyspace := range readyMade {
		p := load.Named(keyspace, fmt.Sprint("erased-", n))
		r.repeat(30, func(rng *rand.Rand) { r.eraseSecret(p, rng) })
	}
	return func() {}, nil
}

func (r *Run) eraseSecret(p *load.Partition, rng *rand.Rand) {
	watch := &pb.WatchRequest{Keyspace: p.Keyspace, Partition: []byte(p.Name)}
	mark := load.Pick(rng, r.Nodes).Streamed(&pb.Call{Request: &pb.Call_Watch{Watch: watch}}).Reply.GetWatch()
	secret := fmt.Appendf(nil, "secret-%016x", rng.Uint64())
	read := &pb.Action{Kind: &pb.Action_Get_{Get: &pb.Action_Get{Key: []byte("home")}}}
	write := transaction(p, r.NewID(), nil, []*pb.Action{put("home", secret), read})
	if mark == nil || !load.Pick(rng, r.Nodes).Unary(write).Succeeded() {
		return
	}
	erase := &pb.ErasePartitionRequest{Keyspace: p.Keyspace, Partition: []byte(p.Name)}
	if load.Pick(rng, r.Nodes).Ask(client.Cluster+"ErasePartition", erase, &pb.ErasePartitionResponse{}) != nil {
		return
	}
	watch.After = &mark.Through
	load.Each(r.Nodes, func(node *client.Node) {
		for _, call := range []*pb.Call{{Request: &pb.Call_Watch{Watch: watch}}, write, get(p, "home")} {
			attempt := node.Streamed(proto.CloneOf(call))
			reply, _ := proto.Marshal(attempt.Reply)
			r.verdict.Require(check.Erasures, !bytes.Contains(reply, secret), "after the erasure of %v: %v", p, attempt)
		}
	})
}
