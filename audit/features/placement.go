package features

import (
	"fmt"
	"math/rand/v2"
	"slices"

	"edgeward.dev/audit/check"
	"edgeward.dev/audit/client"
	"edgeward.dev/audit/cluster"
	"edgeward.dev/audit/load"
	"edgeward.dev/audit/pb"
)

// Well within the limit of 1,000, which the intruder needs room under too.
const mostKeyspaces = 300

// startKeyspaces has two nodes create one keyspace at once, confined to different zones. It then uses
// the keyspace through any node, and tries to move its partition anywhere.
func startKeyspaces(r *Run) (func(), error) {
	var created []*pb.Keyspace
	var used []*load.Partition
	names := 0
	r.repeat(100, func(rng *rand.Rand) {
		if names++; names <= mostKeyspaces {
			for _, keyspace := range r.raceCreations(fmt.Sprint("confined-", names), rng) {
				p := r.partition(keyspace.Name, "resident", 0)
				created, used = append(created, keyspace), append(used, p)
				r.transact(p, rng, nil, put("k", []byte("v")))
			}
		}
		for range min(len(used), 3) {
			r.disturb(load.Pick(rng, used), rng)
		}
	})
	return func() {
		for _, node := range r.Nodes {
			list := &pb.ListKeyspacesResponse{}
			load.Eventually(func() bool {
				return node.Ask(client.Cluster+"ListKeyspaces", &pb.ListKeyspacesRequest{}, list) == nil && (len(created) == 0 ||
					slices.ContainsFunc(list.Keyspaces, func(k *pb.Keyspace) bool { return k.Name == created[len(created)-1].Name }))
			})
			check.Listed(r.verdict, node.ID, created, list.Keyspaces)
		}
		for i, p := range used {
			r.keepUnless(check.Confined(r.verdict, p.Partition, created[i].Zones, r.zonesHolding(p)), p)
		}
	}, nil
}

// raceCreations returns those that were acknowledged.
func (r *Run) raceCreations(name string, rng *rand.Rand) []*pb.Keyspace {
	zones, nodes := rng.Perm(len(r.Layout.Zones)), rng.Perm(len(r.Nodes))
	rivals := make([]*pb.Keyspace, 2)
	load.Each([]int{0, 1}, func(i int) {
		keyspace := &pb.Keyspace{Name: name, FD: 1, ResultTtlMs: uint64(120_001 + i), Zones: []string{cluster.ZoneName(zones[i])}}
		if r.Nodes[nodes[i]].Ask(client.Cluster+"CreateKeyspace", keyspace, &pb.Keyspace{}) == nil {
			rivals[i] = keyspace
		}
	})
	return slices.DeleteFunc(rivals, func(k *pb.Keyspace) bool { return k == nil })
}

func (r *Run) zonesHolding(p *load.Partition) (zones []string) {
	request := &pb.InspectPartitionsRequest{Keyspace: p.Keyspace, Partitions: [][]byte{[]byte(p.Name)}}
	for _, node := range r.Nodes {
		found := &pb.InspectPartitionsResponse{}
		if node.Ask(client.Cluster+"InspectPartitions", request, found) == nil && len(found.Records) > 0 && found.Records[0].Copy != nil {
			zones = append(zones, cluster.ZoneName(r.Layout.Nodes[node.ID].Zone))
		}
	}
	return zones
}

// disturb tries to move a partition anywhere, and asks where it is.
func (r *Run) disturb(p *load.Partition, rng *rand.Rand) {
	r.Send(p, move(p, load.Pick(rng, r.Layout.Nodes).Site), rng)
	r.Send(p, locate(p), rng)
}

// startPins pins one new partition after another, in a race with a move, and then tries to move them.
func startPins(r *Run) (func(), error) {
	var pinned []*load.Partition
	r.repeat(25, func(rng *rand.Rand) {
		p, site := r.partition(load.Pick(rng, readyMade), "landmark", len(pinned)), load.Pick(rng, r.Layout.Nodes).Site
		pinned = append(pinned, p)
		r.Send(p, transaction(p, r.NewID(), nil, []*pb.Action{put("k", []byte("v"))}), rng)
		r.Go(func(rng *rand.Rand) { r.disturb(p, rng) })
		r.Send(p, &pb.Call{Request: &pb.Call_Pin{Pin: &pb.PinRequest{Keyspace: p.Keyspace, Partition: []byte(p.Name), Site: &site}}}, rng)
		r.disturb(p, rng)
		r.disturb(load.Pick(rng, pinned), rng)
	})
	return func() {
		load.Each(pinned, func(p *load.Partition) {
			p.Attempts = append(p.Attempts, r.Nodes[rand.IntN(len(r.Nodes))].Unary(locate(p)))
			r.keepUnless(check.Pinned(r.verdict, p.Partition), p)
		})
	}, nil
}
