package features

import (
	"fmt"
	"math/rand/v2"

	"edgeward.dev/audit/check"
	"edgeward.dev/audit/load"
	"edgeward.dev/audit/pb"
	"edgeward.dev/audit/record"
)

// startGivenIDs sends writes with no ID, and repeats those in doubt under the ID that the error names. It also
// races two different writes under one ID.
func startGivenIDs(r *Run) (func(), error) {
	type bounds struct {
		promise     check.Promise
		least, most int
		story       []*record.Attempt
	}
	var finishes []func()
	for n := range 4 {
		p, keys := load.Named(readyMade[n%2], fmt.Sprint("anonymous-", n)), map[string]*bounds{}
		r.Move(p)
		// Others' writes with no ID must not make the partition forget this client's results.
		r.repeat(10, func(rng *rand.Rand) {
			issued, call := record.Now(), transaction(p, r.NewID(), nil, []*pb.Action{add("timely")})
			for range 8 {
				attempt := r.SendAnywhere(p, call, rng)
				isOld := record.Now()-issued > record.UsualResults-check.Skew
				r.verdict.Require(check.TimelyIDs, !attempt.Failed(pb.Reason_REASON_REQUEST_ID_EXPIRED) || isOld || r.verdict.WrongClocks.Overlap(issued, record.Now()), "%v, for an ID of %v", attempt, issued)
				r.rest(rng, 50)
			}
		})
		r.repeat(2, func(rng *rand.Rand) {
			key, b := string(r.NewID()), &bounds{promise: check.GivenIDs}
			calls := []*pb.Call{transaction(p, nil, nil, []*pb.Action{add(key)})}
			if keys[key] = b; rng.IntN(3) == 0 {
				b.promise = check.ReusedIDs
				calls = []*pb.Call{transaction(p, []byte(key), nil, []*pb.Action{add(key)}), transaction(p, []byte(key), nil, []*pb.Action{add(key), add("other")})}
			}
			b.story = make([]*record.Attempt, len(calls))
			seed := rng.Uint64()
			load.Each(rng.Perm(len(calls)), func(i int) { b.story[i] = r.SendAnywhere(p, calls[i], rand.New(rand.NewPCG(seed, uint64(i)))) })
			if failure := b.story[0].Reply.GetError(); b.promise == check.GivenIDs && failure != nil && failure.Fate == pb.Fate_FATE_UNKNOWN {
				if r.verdict.Require(check.GivenIDs, failure.RequestId != "", "%v names no ID", b.story[0]); failure.RequestId != "" {
					b.story = append(b.story, r.SendAnywhere(p, transaction(p, []byte(failure.RequestId), nil, []*pb.Action{add(key)}), rng))
				}
			}
			for _, a := range b.story {
				if a.Succeeded() && b.promise == check.ReusedIDs {
					b.least++
				} else if a.Succeeded() {
					b.least = 1
				}
				if a.Reply == nil || !a.NotApplied() {
					b.most = 1
				}
			}
		})
		finishes = append(finishes, func() {
			last := r.read(p.Keyspace, p.Name, anything)
			if r.verdict.Require(check.NothingLost, last != nil, "%v could not be read", p); last == nil {
				return
			}
			for key, b := range keys {
				var count int
				fmt.Sscan(string(last.Items[key].GetValue()), &count)
				r.verdict.Require(b.promise, b.least <= count && count <= b.most, "%v applied %d times: %v", p, count, b.story)
			}
		})
	}
	return func() { load.Each(finishes, func(finish func()) { finish() }) }, nil
}

// startRenewals has a player repeat each write with a renewed token, which may give more access.
func startRenewals(r *Run) (func(), error) {
	p, accesses := load.Named(readyMade[0], "renewer"), []string{"edit", "edit", "write"}
	var tokens []string
	for _, access := range accesses {
		bearer, err := r.Layout.Command("token", "create", "ada", "--access", access, "--keyspace", p.Keyspace, "--partition", p.Name, "--secrets", r.Layout.Path("secrets"))
		if err != nil {
			return nil, err
		}
		tokens = append(tokens, bearer)
	}
	r.Move(p)
	r.repeat(50, func(rng *rand.Rand) {
		renewed := 1 + rng.IntN(2)
		call := transaction(p, r.NewID(), nil, []*pb.Action{add("gold")})
		first, second := load.Pick(rng, r.Nodes).As(tokens[0]).Unary(call), load.Pick(rng, r.Nodes).As(tokens[renewed]).Unary(call)
		if first.Succeeded() && second.Succeeded() {
			r.verdict.Require(check.Renewals, first.Reply.GetWrite().Version == second.Reply.GetWrite().Version, "%v, and then with %s access %v", first, accesses[renewed], second)
		}
	})
	return func() {}, nil
}
