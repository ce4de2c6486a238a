package features

import (
	"fmt"
	"math/rand/v2"
	"slices"

	"edgeward.dev/audit/check"
	"edgeward.dev/audit/client"
	"edgeward.dev/audit/load"
	"edgeward.dev/audit/pb"
	"edgeward.dev/audit/record"
)

// startListings creates one name after another, and requires each listing to have all that were acknowledged.
func startListings(r *Run) (func(), error) {
	for _, keyspace := range readyMade {
		var made []string
		r.repeat(20, func(rng *rand.Rand) {
			p := load.Named(keyspace, fmt.Sprint("listed-", string(r.NewID())))
			if r.Send(p, transaction(p, r.NewID(), nil, []*pb.Action{add("n")}), rng).Succeeded() {
				made = append(made, p.Name)
			}
			node, seen := load.Pick(rng, r.Nodes), map[string]int{}
			for request := (&pb.ListPartitionsRequest{Keyspace: keyspace, Prefix: []byte("listed-")}); ; {
				page := &pb.ListPartitionsResponse{}
				if node.Ask(client.Cluster+"ListPartitions", request, page) != nil {
					return
				}
				for _, entry := range page.Entries {
					seen[string(entry.Partition)]++
				}
				if request.PageToken = page.NextPageToken; request.PageToken == nil {
					break
				}
			}
			wrong := slices.DeleteFunc(slices.Clone(made), func(name string) bool { return seen[name] == 1 })
			r.verdict.Require(check.Listings, len(wrong) == 0, "at %v n%d did not list once each of %s %v", record.Now(), node.ID, keyspace, wrong)
		})
	}
	return func() {}, nil
}
