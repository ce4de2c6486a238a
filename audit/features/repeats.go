package features

import (
	"math/rand/v2"

	"edgeward.dev/audit/check"
	"edgeward.dev/audit/load"
	"edgeward.dev/audit/pb"
	"edgeward.dev/audit/record"
	"edgeward.dev/audit/token"
)

// startRepeats has one server repeat another's write with a token that has become a player's, and half the time with its
// server's token before that. Each write adds one to a key of its own. The player's attempt waits until a server's has
// succeeded, since one that is the first to arrive is that player's own request.
func startRepeats(r *Run) (func(), error) {
	key, err := token.Founding(r.Layout.Path("secrets", "signing.key"))
	if err != nil {
		return nil, err
	}
	sign := func(subject, access string) string { return key.Sign(token.Claims(subject, token.Whole(access, "*"))) }
	first, second, demoted := sign("shop-1", "write"), sign("shop-2", "write"), sign("shop-2", "edit")
	var finishes []func()
	for _, keyspace := range readyMade {
		p, stories := load.Named(keyspace, "repeated"), map[string][]*record.Attempt{}
		r.Move(p)
		r.repeat(20, func(rng *rand.Rand) {
			id := r.NewID()
			call := transaction(p, id, nil, []*pb.Action{add(string(id))})
			send := func(bearer string) bool {
				attempt := load.Pick(rng, r.Nodes).As(bearer).Unary(call)
				stories[string(id)] = append(stories[string(id)], attempt)
				return attempt.Succeeded()
			}
			if send(first) && rng.IntN(2) == 0 || send(second) {
				r.rest(rng, 20)
				send(demoted)
			}
		})
		finishes = append(finishes, func() {
			last := r.read(p.Keyspace, p.Name, anything)
			if r.verdict.Require(check.NothingLost, last != nil, "%v could not be read", p); last != nil {
				for id, story := range stories {
					check.AppliedOnce(r.verdict, check.Repeats, story, last.Items[id])
				}
			}
		})
	}
	return func() { load.Each(finishes, func(finish func()) { finish() }) }, nil
}
