package features

import (
	"math/rand/v2"
	"time"

	"edgeward.dev/audit/check"
	"edgeward.dev/audit/record"
)

// startCredit floods as an SDK would, holding calls back until the node asks for them. The load's own
// floods ignore credit.
func startCredit(r *Run) (func(), error) {
	var credits []record.Credit
	r.Go(func(rng *rand.Rand) {
		for n := 0; r.Flood > 0 && !r.Stopping(); n++ {
			credits = append(credits, r.FloodOnCredit(n, rng))
			for next := record.Now() + time.Duration(rng.IntN(15_000))*time.Millisecond; record.Now() < next && !r.Stopping(); {
				time.Sleep(100 * time.Millisecond)
			}
		}
	})
	return func() {
		for _, credit := range credits {
			check.Credited(r.verdict, credit, r.pauses)
		}
	}, nil
}
