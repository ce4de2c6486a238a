package edgeward

import (
	"cmp"
	"iter"
	"math/rand/v2"
	"slices"
	"time"

	pb "edgeward.dev/edgeward/edgewardv1"
)

const (
	// The client's site, and the rest of its zone. Streams to these are always kept warm.
	homeTiers = 2
	// Another zone is a last resort, and a few of its nodes are enough.
	nodesPerFarZone = 3
	// How long a tier has to give a stream, beyond its round trips, before the next is tried too.
	tierPatience = 100 * time.Millisecond
)

// routes lists the nodes that a client may use, and chooses among them. The dispatcher's lock guards it.
type routes struct {
	site string
	// Nearest first.
	tiers [][]*link
	// The links of the client's zone, by node.
	home map[uint32]*link
	// The zone of every node, in reach or not.
	zones map[uint32]way
	// How many tiers should have streams, and when that last grew.
	reach     int
	reachedAt time.Time
	// Only a player has one. All tiers are then in its reach, but one node has a stream.
	seat *seat
	// The node of this site that a reply last named as a leader. A site's partitions are led from as
	// few nodes as possible, so it is the best guess for a partition that is new to this client.
	siteLeader *link
}

// What may speak against a node for an attempt. Each matters more than all the earlier ones.
const (
	// Its neighbours often share the machine or the link of the node that the call is leaving.
	flawSameSite = 1 << iota
	flawSlow
	flawFar
	flawSameNode
	flawCutOff
	flawUnusable
)

// choose gives the usable stream with the fewest flaws, of those that accept lets through unless it is
// nil. Of equals it gives the leader's, and otherwise the nearest.
func (r *routes) choose(hash uint64, leader, leaving *link, accept func(*stream) bool) (best *stream) {
	fewest := flawUnusable
	isFlawless := func(l *link, flaws int) bool {
		if l.standing() > cutOff || accept != nil && !accept(l.stream) {
			return false
		}
		if l.stream.isCutOff() {
			flaws |= flawCutOff
		}
		if l.stream.slow {
			flaws |= flawSlow
		}
		if l == leaving {
			flaws |= flawSameNode
		}
		if leaving != nil && l.site == leaving.site {
			flaws |= flawSameSite
		}
		if flaws < fewest {
			best, fewest = l.stream, flaws
		}
		return flaws == 0
	}
	if leader != nil && isFlawless(leader, 0) {
		return best
	}
	for depth, tier := range r.tiers[:r.reach] {
		flaws := 0
		if depth >= homeTiers {
			flaws = flawFar
		}
		for step := range tier {
			// The hash keeps a partition on one forwarder, whose own hints then stay good.
			if isFlawless(tier[(hash>>32+uint64(step))%uint64(len(tier))], flaws) {
				return best
			}
		}
	}
	return best
}

func (r *routes) noteLeader(node uint32) {
	if l := r.home[node]; l != nil && l.site == r.site {
		r.siteLeader = l
	}
}

// inReach gives the links that should have streams, nearest first, with the number of their tier.
func (r *routes) inReach() iter.Seq2[int, *link] {
	return func(yield func(int, *link) bool) {
		for depth, tier := range r.tiers[:r.reach] {
			for _, l := range tier {
				if !yield(depth, l) {
					return
				}
			}
		}
	}
}

// streams gives the open streams.
func (r *routes) streams() iter.Seq[*stream] {
	return func(yield func(*stream) bool) {
		for _, l := range r.inReach() {
			if l.stream != nil && !yield(l.stream) {
				return
			}
		}
	}
}

func (r *routes) bestStanding() standing {
	best := unreachable
	for _, l := range r.inReach() {
		best = min(best, l.standing())
	}
	return best
}

// isZoneStarved reports whether most nodes of this zone have lately been silent, and have spoken again.
func (r *routes) isZoneStarved(now time.Time) bool {
	starved := 0
	for _, l := range r.home {
		if l.stream != nil && now.Before(l.stream.keepalive.starvedUntil) {
			starved++
		}
	}
	return 2*starved > len(r.home)
}

// isOpening reports whether some link has neither opened nor failed yet.
func (r *routes) isOpening() bool {
	for _, l := range r.inReach() {
		if l.stream == nil && !l.failed && (r.seat == nil || l.stop != nil) {
			return true
		}
	}
	return false
}

// adjustReach reaches one tier further out or less far, as the nearer tiers allow.
func (r *routes) adjustReach(now time.Time) {
	// It looks at all the tiers in reach, because the last is empty if a zone has one site.
	hasHope := false
	for depth, l := range r.inReach() {
		if l.standing() <= slow {
			if r.reach > max(homeTiers, depth+1) && !slices.ContainsFunc(r.tiers[r.reach-1], (*link).isBusy) {
				r.reach--
			}
			return
		}
		hasHope = hasHope || !l.failed && now.Sub(r.reachedAt) < tierPatience+l.roundTrip*handshakeRoundTrips
	}
	if !hasHope && r.reach < len(r.tiers) {
		r.reach, r.reachedAt = r.reach+1, now
	}
}

// keepOne makes these a player's routes. The seat is that of the routes before, if they had one.
func (r *routes) keepOne(old *seat) {
	r.seat, r.reach = cmp.Or(old, new(seat)), len(r.tiers)
}

// newRoutes lists the site's nodes, the rest of its zone's, and then some of each other zone's. It
// keeps the old links that still fit, and gives nil if there is no such site.
func newRoutes(topology *pb.Topology, site string, old []*link) *routes {
	isSite := func(s *pb.Topology_Site) bool { return s.Name == site }
	hasSite := func(z *pb.Topology_Zone) bool { return slices.ContainsFunc(z.Sites, isSite) }
	home := slices.IndexFunc(topology.Zones, hasSite)
	if home < 0 {
		return nil
	}
	roundTrips := make([]time.Duration, len(topology.Zones))
	for zone, ms := range topology.Zones[home].RoundTripsMs {
		if zone < len(roundTrips) {
			roundTrips[zone] = time.Duration(ms) * time.Millisecond
		}
	}
	zones := map[uint32]way{}
	links := func(zone int, atSite bool) (tier []*link) {
		for _, s := range topology.Zones[zone].Sites {
			for _, node := range s.Nodes {
				zones[node.Id] = way(zone)
				if isSite(s) == atSite {
					tier = append(tier, linkTo(node, s.Name, roundTrips[zone], old))
				}
			}
		}
		return tier
	}
	var far [][]*link
	for zone := range topology.Zones {
		if tier := links(zone, false); zone != home && len(tier) > 0 {
			rand.Shuffle(len(tier), func(i, j int) { tier[i], tier[j] = tier[j], tier[i] })
			far = append(far, tier[:min(len(tier), nodesPerFarZone)])
		}
	}
	slices.SortFunc(far, func(a, b []*link) int { return cmp.Compare(a[0].roundTrip, b[0].roundTrip) })
	near := [][]*link{links(home, true), links(home, false)}
	routes := &routes{site: site, tiers: append(near, far...), home: map[uint32]*link{}, zones: zones, reach: homeTiers, reachedAt: time.Now()}
	for _, l := range slices.Concat(near...) {
		routes.home[l.node] = l
	}
	return routes
}

func linkTo(node *pb.Topology_Node, site string, roundTrip time.Duration, old []*link) *link {
	for _, l := range old {
		if l.node == node.Id && l.address == node.ClientAddress {
			return l
		}
	}
	return &link{node: node.Id, site: site, address: node.ClientAddress, roundTrip: roundTrip}
}

func siteOf(topology *pb.Topology, id uint32) string {
	isNode := func(node *pb.Topology_Node) bool { return node.Id == id }
	for _, zone := range topology.Zones {
		for _, site := range zone.Sites {
			if slices.ContainsFunc(site.Nodes, isNode) {
				return site.Name
			}
		}
	}
	return ""
}
