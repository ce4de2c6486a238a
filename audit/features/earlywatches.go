package features

import (
	"context"
	"math/rand/v2"
	"sync/atomic"

	"edgeward.dev/audit/check"
	"edgeward.dev/audit/load"
)

// startEarlyWatches watches names that have no partition. Some time later it creates each partition
// with three writes through any nodes, and the watcher must be told of them all.
func startEarlyWatches(r *Run) (func(), error) {
	var names atomic.Int32
	for range 4 {
		r.repeat(10, func(rng *rand.Rand) {
			p := r.partition(load.Pick(rng, readyMade), "awaited", int(names.Add(1)))
			ctx, cancel := context.WithCancel(context.Background())
			ended := r.WatchUntil(ctx, p)
			var written uint64
			if load.Eventually(func() bool { return p.Watched(0) }) {
				r.rest(rng, 100)
				for range 3 {
					written = max(written, r.transact(p, rng, nil, add("n")).GetVersion())
				}
				load.Eventually(func() bool { return p.Watched(written) })
			}
			cancel()
			<-ended
			var clean bool
			p.Update(func() { clean = check.Awaited(r.verdict, p.Partition, written) })
			r.keepUnless(clean, p)
		})
	}
	return func() {}, nil
}
