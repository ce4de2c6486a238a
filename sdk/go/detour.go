package edgeward

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	pb "edgeward.dev/edgeward/edgewardv1"
)

const (
	// The nodes have this long to answer at their own addresses, beyond twice what the seed took.
	directPatience = time.Second
	nearNodesTried = 2
)

// detour is a seed, such as a forwarded port, that carries the stream of a node of the client's zone.
type detour struct {
	node atomic.Uint32
	seed string
}

// findDetour gives nil if the seed is a node's own address, or if such an address answers too.
func findDetour(ctx context.Context, d *dialer, topology *pb.Topology, near []*link, seed string, seedTook time.Duration) *detour {
	var tried []string
	for _, zone := range topology.Zones {
		for _, site := range zone.Sites {
			for _, node := range site.Nodes {
				if node.ClientAddress == seed {
					return nil
				}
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
	ctx, cancel := context.WithTimeout(ctx, directPatience+2*seedTook)
	defer cancel()
	if _, _, failure := d.topology(ctx, tried); failure == nil || len(near) == 0 {
		return nil
	}
	found := &detour{seed: seed}
	found.node.Store(topology.Node)
	found.follow(near)
	return found
}

// follow takes another node's place unless its own is among those of the client's zone.
func (d *detour) follow(near []*link) {
	isOwn := func(l *link) bool { return l.node == d.node.Load() }
	if d != nil && len(near) > 0 && !slices.ContainsFunc(near, isOwn) {
		d.node.Store(near[0].node)
	}
}
