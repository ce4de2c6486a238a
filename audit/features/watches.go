package features

import (
	"context"
	"math/rand/v2"
	"time"

	"edgeward.dev/audit/check"
	"edgeward.dev/audit/load"
	"edgeward.dev/audit/pb"
	"edgeward.dev/audit/record"
	"google.golang.org/protobuf/proto"
)

// startPrefixes opens one short watch of a prefix after another on each busy partition, through any node.
func startPrefixes(r *Run) (func(), error) {
	for _, p := range r.Partitions {
		if p.Kind > load.Pinned {
			continue
		}
		r.repeat(5, func(rng *rand.Rand) {
			watch := &record.Watch{Prefix: []byte(load.Pick(rng, []string{"k/a", "k/", "r/", "none"}))}
			request := &pb.WatchRequest{Keyspace: p.Keyspace, Partition: []byte(p.Name), Prefix: watch.Prefix}
			for range 1 + rng.IntN(2) {
				ctx, leave := context.WithTimeout(context.Background(), time.Duration(100+rng.IntN(900))*time.Millisecond)
				node, via := load.Pick(rng, r.Nodes), load.Pick(rng, record.Transports)
				if len(watch.Responses) == 0 {
					watch.Began, watch.Node = record.Now(), node.ID
				}
				node.WatchVia(ctx, via, request, func(response *pb.WatchResponse) {
					watch.Responses, watch.Arrivals = append(watch.Responses, response), append(watch.Arrivals, record.Now())
					request.After = proto.Uint64(response.Through)
				})
				leave()
			}
			p.Update(func() { p.PrefixWatches = append(p.PrefixWatches, watch) })
		})
	}
	return func() {}, nil
}

// startAbsentWatchers has watchers leave, and come back after up to four and a half minutes. Their
// partitions are written and moved meanwhile. Another stays on an idle partition, and must be given marks.
func startAbsentWatchers(r *Run) (func(), error) {
	for n, away := range []time.Duration{70 * time.Second, 160 * time.Second, 270 * time.Second} {
		p := r.partition(readyMade[n%2], "forsaken", n)
		r.Move(p)
		r.repeat(50, func(rng *rand.Rand) { r.Send(p, transaction(p, r.NewID(), nil, []*pb.Action{add("n")}), rng) })
		request := &pb.WatchRequest{Keyspace: p.Keyspace, Partition: []byte(p.Name)}
		var heard time.Duration
		r.repeat(5, func(rng *rand.Rand) {
			asked := record.Now()
			attempt := load.Pick(rng, r.Nodes).Streamed(&pb.Call{Request: &pb.Call_Watch{Watch: proto.CloneOf(request)}})
			if response := attempt.Reply.GetWatch(); response != nil || attempt.Failed(pb.Reason_REASON_CHANGES_GONE) {
				check.Resumed(r.verdict, attempt, attempt.End-heard)
				// The next one starts afresh, since a watcher that lags is owed only five minutes in all.
				if heard = asked; request.After != nil {
					request.After = nil
					return
				}
				request.After = proto.Uint64(response.GetThrough())
				for record.Now() < asked+away && !r.Stopping() {
					time.Sleep(100 * time.Millisecond)
				}
			}
		})
	}
	return func() {
		p, rng := r.partition(readyMade[0], "quiet", 0), rand.New(rand.NewPCG(r.Seed, 0))
		r.transact(p, rng, nil, add("n"))
		load.Each([]record.Transport{record.Unary, record.HTTP, record.Stream}, func(via record.Transport) {
			ctx, leave := context.WithTimeout(context.Background(), 20*time.Second)
			defer leave()
			marks := 0
			r.Nodes[rand.IntN(len(r.Nodes))].WatchVia(ctx, via, &pb.WatchRequest{Keyspace: p.Keyspace, Partition: []byte(p.Name)}, func(*pb.WatchResponse) {
				if marks++; marks == 3 {
					leave()
				}
			})
			r.verdict.Require(check.Watches, marks >= 3, "%v was given %d progress marks in 20 s, by %s", p, marks, via)
		})
	}, nil
}
