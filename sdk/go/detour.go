package edgeward

import (
	"context"
	"math"
	"slices"
	"sync/atomic"
	"time"

	pb "edgeward.dev/edgeward/edgewardv1"
)

const (
	// The nodes have this long to answer at their own addresses, beyond twice what the seed took.
	directPatience = time.Second
	nearNodesTried = 2
	// What a detour stands in for while the client's zone has no node.
	everyNode = math.MaxUint32
)

// detour is a seed, such as a forwarded port, that carries the stream of a node of the client's zone.
type detour struct {
	node atomic.Uint32
	// The seeds that were no node's own address, and the one of them that answered last.
	seeds []string
	seed  atomic.Pointer[string]
}

// findDetour gives nil if the seed is a node's own address, or if such an address answers too.
func findDetour(ctx context.Context, d *dialer, topology *pb.Topology, near []*link, given []string, seed string, seedTook time.Duration) *detour {
	var tried []string
	seeds := slices.Clone(given)
	for _, zone := range topology.Zones {
		for _, site := range zone.Sites {
			for _, node := range site.Nodes {
				if node.ClientAddress == seed {
					return nil
				}
				seeds = slices.DeleteFunc(seeds, func(it string) bool { return it == node.ClientAddress })
				if node.Id == topology.Node {
					tried = append(tried, node.ClientAddress)
				}
			}
		}
	}
	isSeeds := func(l *link) bool { return l.node == topology.Node }
	for _, l := range near[:min(len(near), nearNodesTried)] {
		if !isSeeds(l) {
			tried = append(tried, l.address)
		}
	}
	if len(tried) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, directPatience+2*seedTook)
	defer cancel()
	if _, _, failure := d.topology(ctx, tried); failure == nil {
		return nil
	}
	found := &detour{seeds: seeds}
	found.seed.Store(&seed)
	found.node.Store(topology.Node)
	found.follow(near)
	return found
}

// follow takes another node's place unless its own is among those of the client's zone.
func (d *detour) follow(near []*link) {
	isOwn := func(l *link) bool { return l.node == d.node.Load() }
	switch {
	case d == nil:
	case len(near) == 0:
		d.node.Store(everyNode)
	case !slices.ContainsFunc(near, isOwn):
		d.node.Store(near[0].node)
	}
}

// carries says whether the node's stream goes through the seed.
func (d *detour) carries(node uint32) bool {
	return d != nil && slices.Contains([]uint32{node, everyNode}, d.node.Load())
}

// handleAnswer changes to the address that has just given a topology, if that is one of the seeds.
func (d *detour) handleAnswer(address string) {
	if d != nil && slices.Contains(d.seeds, address) {
		d.seed.Store(&address)
	}
}
