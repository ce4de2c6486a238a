package edgeward

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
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
	reachCheck   = 25 * time.Millisecond
	// How long Connect waits for the zone's streams, so that first calls go the shortest way.
	warmUp        = 250 * time.Millisecond
	topologyCheck = 500 * time.Millisecond
	// With no node in reach, the seeds are asked once in this many checks where the nodes have gone.
	checksPerSearch = 10
)

// router knows the nodes that a client may use, and chooses among them.
type router struct {
	dialer *dialer
	site   string
	// Ends when the client is closed.
	ctx    context.Context
	cancel context.CancelFunc
	tasks  sync.WaitGroup

	topology atomic.Pointer[pb.Topology]
	routes   atomic.Pointer[routes]
	// The newest catalog version that a node has spoken of.
	newest  atomic.Pointer[catalogVersion]
	weather atomic.Pointer[weather]
}

// routes never changes once it is made.
type routes struct {
	// Nearest first.
	tiers [][]*link
	home  map[uint32]*link
	of    *pb.Topology
}

type catalogVersion struct {
	number  uint64
	address string
}

// weather is what calls wait on while they have no node to go to.
type weather struct {
	// Why the last connection failed. Nil if one has become usable since.
	trouble *Error
	// What that connection was opened with.
	token   *string
	changed chan struct{}
}

// troubleFor passes over a failure with an earlier token, which says nothing of this one.
func (w *weather) troubleFor(token *string) *Error {
	if w.token != token {
		return nil
	}
	return w.trouble
}

func startRouter(ctx context.Context, d *dialer, seeds []string, site string) (*router, *Error) {
	topology, failure := d.topology(ctx, seeds)
	if failure != nil {
		return nil, failure
	}
	r := &router{dialer: d, site: cmp.Or(site, siteOf(topology, topology.Node))}
	first := newRoutes(topology, r.site, nil)
	if first == nil {
		return nil, newError(ErrNoSuchSite, ErrRefused, "there is no site named %q", r.site)
	}
	r.ctx, r.cancel = context.WithCancel(context.Background())
	r.topology.Store(topology)
	r.routes.Store(first)
	r.newest.Store(&catalogVersion{number: topology.CatalogVersion})
	r.weather.Store(&weather{changed: make(chan struct{})})
	r.tasks.Go(r.keepLinks)
	r.tasks.Go(func() { r.followTopology(seeds) })

	ctx, cancel := context.WithTimeout(ctx, warmUp)
	defer cancel()
	isOpening := func(l *link) bool { return l.stream.Load() == nil && !l.failed.Load() }
	home := slices.Concat(first.tiers[:homeTiers]...)
	for slices.ContainsFunc(home, isOpening) && sleep(ctx, time.Millisecond) {
	}
	return r, nil
}

func (r *router) close() {
	r.cancel()
	r.tasks.Wait()
}

// reconnect replaces every stream, since each is bound to the token that opened it.
func (r *router) reconnect() {
	for _, l := range slices.Concat(r.routes.Load().tiers...) {
		if s := l.stream.Load(); s != nil {
			s.hangUp()
		}
	}
}

// choose gives the leader if it is in this zone, and otherwise the nearest node that fits. The hash
// keeps a partition on one forwarder, whose own hints then stay good.
func (r *router) choose(hash uint64, hints *leaders, fits func(*stream) bool) *stream {
	routes := r.routes.Load()
	if leader, known := hints.get(hash); known && routes.home[leader] != nil {
		if s := routes.home[leader].stream.Load(); fits(s) {
			return s
		}
	}
	for _, tier := range routes.tiers {
		for step := range tier {
			if s := tier[(hash>>32+uint64(step))%uint64(len(tier))].stream.Load(); fits(s) {
				return s
			}
		}
	}
	return nil
}

func (r *router) changeWeather(trouble *Error, token *string) {
	close(r.weather.Swap(&weather{trouble, token, make(chan struct{})}).changed)
}

func (r *router) handleCatalogVersion(number uint64, address string) {
	if known := r.newest.Load(); number > known.number {
		r.newest.CompareAndSwap(known, &catalogVersion{number, address})
	}
}

// keepLinks opens the links that are wanted, and reaches further out or less far as the nearer
// tiers allow.
func (r *router) keepLinks() {
	reach, since := homeTiers, time.Now()
	for {
		routes := r.followCatalogVersion()
		reach = min(reach, len(routes.tiers))
		last, nearest := routes.tiers[reach-1], routes.nearestUsable()
		switch {
		case nearest < 0 && reach < len(routes.tiers) && isHopeless(routes.tiers[:reach], time.Since(since)):
			reach, since = reach+1, time.Now()
		case nearest >= 0 && reach > max(homeTiers, nearest+1) && !slices.ContainsFunc(last, isBusy):
			reach--
		}
		for depth, tier := range routes.tiers {
			for _, l := range tier {
				r.want(l, depth < reach)
			}
		}
		if !sleep(r.ctx, reachCheck) {
			return
		}
	}
}

// followCatalogVersion makes new routes if the topology has changed. If it has lost this client's site,
// the old routes are better than none.
func (r *router) followCatalogVersion() *routes {
	old, topology := r.routes.Load(), r.topology.Load()
	if old.of == topology {
		return old
	}
	before := slices.Concat(old.tiers...)
	routes := newRoutes(topology, r.site, before)
	if routes == nil {
		return old
	}
	r.routes.Store(routes)
	after := slices.Concat(routes.tiers...)
	for _, l := range before {
		if !slices.Contains(after, l) {
			r.want(l, false)
		}
	}
	return routes
}

func (r *router) want(l *link, wanted bool) {
	switch {
	case wanted && l.stop == nil:
		ctx, stop := context.WithCancel(r.ctx)
		l.stop = stop
		l.failed.Store(false)
		r.tasks.Go(func() { l.keepOpen(ctx, r) })
	case !wanted && l.stop != nil:
		l.stop()
		l.stop = nil
	}
}

func (r *router) followTopology(seeds []string) {
	for checksAdrift := 0; sleep(r.ctx, topologyCheck); {
		checksAdrift++
		if r.routes.Load().nearestUsable() >= 0 {
			checksAdrift = 0
		}
		known, sources := r.topology.Load().CatalogVersion, seeds
		if newest := r.newest.Load(); newest.number > known {
			sources = append([]string{newest.address}, seeds...)
		} else if checksAdrift%checksPerSearch != checksPerSearch-1 {
			continue
		}
		if topology, _ := r.dialer.topology(r.ctx, sources); topology.GetCatalogVersion() > known {
			r.topology.Store(topology)
		}
	}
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
	links := func(zone int, atSite bool) (tier []*link) {
		for _, s := range topology.Zones[zone].Sites {
			for _, node := range s.Nodes {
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
	routes := &routes{tiers: append(near, far...), home: map[uint32]*link{}, of: topology}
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

// nearestUsable gives the first tier that has a usable stream, or -1.
func (r *routes) nearestUsable() int {
	isUsable := func(l *link) bool { return l.stream.Load().is(slow) }
	return slices.IndexFunc(r.tiers, func(t []*link) bool { return slices.ContainsFunc(t, isUsable) })
}

// isHopeless looks at all the tiers in reach, because the last is empty if a zone has one site.
func isHopeless(tiers [][]*link, waited time.Duration) bool {
	return !slices.ContainsFunc(slices.Concat(tiers...), func(l *link) bool {
		return !l.failed.Load() && waited < tierPatience+l.roundTrip*handshakeRoundTrips
	})
}

func isBusy(l *link) bool {
	s := l.stream.Load()
	return s != nil && !s.isIdle()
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
