package features

import (
	"math/rand/v2"

	"edgeward.dev/audit/check"
	"edgeward.dev/audit/load"
	"edgeward.dev/audit/pb"
	"edgeward.dev/audit/record"
)

// startFailingSockets sends writes right behind a hello that must be refused, and right before bytes that are no message.
func startFailingSockets(r *Run) (func(), error) {
	p := load.Named(readyMade[1], "socketed")
	send := func(node int, bearer, key string, calls int) record.SocketEnd {
		var writes []*pb.Call
		for range calls {
			writes = append(writes, transaction(p, r.NewID(), nil, []*pb.Action{add(key)}))
		}
		end := r.Nodes[node].ToTheEnd(bearer, writes)
		check.Failed(r.verdict, calls, end)
		return end
	}
	r.repeat(30, func(rng *rand.Rand) {
		node := rng.IntN(len(r.Nodes))
		send(node, r.Nodes[node].Token(), "admitted", 1+rng.IntN(8))
		send(node, load.Pick(rng, []string{"", r.Nodes[node].Token() + "x"}), "refused", 3)
	})
	return func() {
		for bearer, code := range map[string]int{r.Nodes[0].Token(): 4003, "forged": 4016} {
			var end record.SocketEnd
			said := load.Eventually(func() bool { end = send(0, bearer, "calm", 3); return end.Code == code })
			r.verdict.Require(check.SocketEnds, said, "a socket did not close with %d: %.900v", code, end)
		}
		last := r.read(p.Keyspace, p.Name, anything)
		r.verdict.Require(check.SocketEnds, last != nil && last.Items["refused"] == nil, "%v was written to behind a refused hello, or cannot be read", p)
	}, nil
}
