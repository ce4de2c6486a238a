package features

import (
	"maps"
	"math/rand/v2"
	"slices"

	"edgeward.dev/audit/intruder"
	"edgeward.dev/audit/load"
)

// startHostileClients sets one of a mob's attacks after another on any node, through all the faults.
func startHostileClients(r *Run) (func(), error) {
	mob, err := intruder.NewMob(r.Layout, r.verdict)
	if err != nil {
		return nil, err
	}
	attacks := mob.Attacks()
	names := slices.Sorted(maps.Keys(attacks))
	r.repeat(200, func(rng *rand.Rand) { attacks[load.Pick(rng, names)](load.Pick(rng, r.Nodes)) })
	return func() {}, nil
}
