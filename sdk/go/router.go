package edgeward

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	pb "edgeward.dev/edgeward/edgewardv1"
)

const (
	reachCheck = 25 * time.Millisecond
	// How long Connect waits for the zone's streams, so that first calls go the shortest way.
	warmUp        = 250 * time.Millisecond
	topologyCheck = 500 * time.Millisecond
	// With no node in reach, the seeds are asked once in this many checks where the nodes have gone.
	checksPerSearch = 10
	// And the nodes that cannot serve are dialled afresh once in this many.
	checksPerRedial = 3
)

// router follows the topology, and keeps the dispatcher supplied with streams.
type router struct {
	dialer     *dialer
	dispatcher *dispatcher
	site       string
	// Ends when the client is closed.
	ctx    context.Context
	cancel context.CancelFunc
	tasks  sync.WaitGroup

	topology atomic.Pointer[pb.Topology]
	// The newest catalog version that a node has spoken of.
	newest atomic.Pointer[catalogVersion]
	// Usually nil.
	detour *detour
}

type catalogVersion struct {
	number  uint64
	address string
}

func startRouter(ctx context.Context, s *settings, seeds []string) (*router, *Error) {
	dialer, began := newDialer(s, seeds), time.Now()
	topology, seed, failure := dialer.topology(ctx, seeds)
	if failure == nil && s.site != "" && !hasSite(topology, s.site) {
		topology, seed, failure = dialer.topologyWith(ctx, seeds, s.site)
	}
	if failure != nil {
		return nil, failure
	}
	r := &router{dialer: dialer, site: cmp.Or(s.site, siteOf(topology, topology.Node))}
	first := newRoutes(topology, r.site, nil)
	if first == nil {
		return nil, newError(ErrNoSuchSite, ErrRefused, "there is no site named %q", r.site)
	}
	r.detour = findDetour(ctx, dialer, topology, slices.Concat(first.tiers[:homeTiers]...), seeds, seed, time.Since(began))
	// With a detour only one node can be reached, and there is no time to search for it.
	if topology.OneSocket && r.detour == nil {
		first.keepOne(nil)
	}
	r.dispatcher = newDispatcher(first, s.maxPending)
	r.ctx, r.cancel = context.WithCancel(context.Background())
	r.topology.Store(topology)
	r.newest.Store(&catalogVersion{number: topology.CatalogVersion})
	r.maintainLinks()
	r.tasks.Go(r.keepLinks)
	r.tasks.Go(func() { r.followTopology(seeds) })

	ctx, cancel := context.WithTimeout(ctx, warmUp)
	defer cancel()
	for r.ask((*routes).isOpening) && sleep(ctx, time.Millisecond) {
	}
	return r, nil
}

func (r *router) close() {
	r.dispatcher.close()
	r.cancel()
	r.tasks.Wait()
}

func (r *router) ask(question func(*routes) bool) bool {
	r.dispatcher.mu.Lock()
	defer r.dispatcher.mu.Unlock()
	return question(r.dispatcher.routes)
}

func (r *router) handleCatalogVersion(number uint64, address string) {
	if known := r.newest.Load(); number > known.number {
		r.newest.CompareAndSwap(known, &catalogVersion{number, address})
	}
}

// setToken replaces every connection, since each is bound to the token that opened it.
func (r *router) setToken(token string) {
	d := r.dispatcher
	d.mu.Lock()
	defer d.mu.Unlock()
	r.dialer.token.Store(&token)
	r.stop(slices.Concat(d.routes.tiers...))
	r.startLinks()
}

func (r *router) keepLinks() {
	for sleep(r.ctx, reachCheck) {
		r.maintainLinks()
	}
}

func (r *router) maintainLinks() {
	d := r.dispatcher
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.routes.seat == nil {
		d.routes.adjustReach(time.Now())
		r.stop(slices.Concat(d.routes.tiers[d.routes.reach:]...))
	}
	r.startLinks()
}

// startLinks starts the links that should be running. It needs the dispatcher's lock.
func (r *router) startLinks() {
	routes := r.dispatcher.routes
	if routes.seat != nil {
		surplus, next := routes.seat.maintain(time.Now(), routes)
		r.stop(surplus)
		r.start(next)
		return
	}
	for _, l := range routes.inReach() {
		r.start(l)
	}
}

func (r *router) start(l *link) {
	if l != nil && l.stop == nil && !r.dispatcher.closed {
		ctx, stop := context.WithCancel(r.dialer.sign(r.ctx))
		l.stop, l.failed = stop, false
		r.tasks.Go(func() { l.keepOpen(ctx, r) })
	}
}

// stop ends the links' connections, of which the dispatcher then hears no more. It needs that lock.
func (r *router) stop(links []*link) {
	var streams []*stream
	for _, l := range links {
		if l.stop != nil {
			l.stop()
			l.stop = nil
		}
		if l.stream != nil {
			streams = append(streams, l.stream)
		}
	}
	r.dispatcher.endStreams(streams...)
}

// redialAvoided ends the idle streams of nodes that ask to be avoided, since their address may lead to another node next time.
// If a seed carries the stream, that is the only way to leave a node that is cut off, too.
func (r *router) redialAvoided() {
	d := r.dispatcher
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, l := range d.routes.inReach() {
		if l.standing() == avoided && !l.isBusy() || r.detour != nil && l.stream != nil && l.stream.isCutOff() {
			r.stop([]*link{l})
			l.failures++
		}
	}
	r.startLinks()
}

func (r *router) followTopology(given []string) {
	wereListed := map[string]bool{}
	for checksAdrift := 0; sleep(r.ctx, topologyCheck); {
		checksAdrift++
		if r.ask(func(routes *routes) bool { return routes.bestStanding() <= slow }) {
			checksAdrift = 0
		}
		if checksAdrift%checksPerRedial == checksPerRedial-1 {
			r.redialAvoided()
		}
		known, sources := r.topology.Load().CatalogVersion, []string{}
		if newest := r.newest.Load(); newest.number > known {
			sources = append(sources, newest.address)
		} else if checksAdrift%checksPerSearch != checksPerSearch-1 {
			continue
		}
		sources = withoutRemoved(append(sources, given...), r.topology.Load(), wereListed)
		topology, address, _ := r.dialer.topology(r.ctx, sources)
		if topology != nil {
			r.detour.handleAnswer(address)
		}
		if topology.GetCatalogVersion() > known {
			r.setTopology(topology)
		}
	}
}

// withoutRemoved leaves out the addresses that only earlier topologies have listed, since the
// certificate of a removed node is still valid. If that leaves none, it gives those of all nodes.
func withoutRemoved(addresses []string, topology *pb.Topology, wereListed map[string]bool) []string {
	listed := map[string]bool{}
	for _, zone := range topology.Zones {
		for _, site := range zone.Sites {
			for _, node := range site.Nodes {
				listed[node.ClientAddress], wereListed[node.ClientAddress] = true, true
			}
		}
	}
	addresses = slices.DeleteFunc(addresses, func(it string) bool { return wereListed[it] && !listed[it] })
	if len(addresses) == 0 {
		return slices.Collect(maps.Keys(listed))
	}
	return addresses
}

// setTopology makes new routes. If the topology has lost this client's site, the old routes are better
// than none.
func (r *router) setTopology(topology *pb.Topology) {
	r.topology.Store(topology)
	d := r.dispatcher
	d.mu.Lock()
	defer d.mu.Unlock()
	before := slices.Concat(d.routes.tiers...)
	routes := newRoutes(topology, r.site, before)
	if routes == nil {
		return
	}
	r.detour.follow(slices.Concat(routes.tiers[:homeTiers]...))
	if routes.reach = min(d.routes.reach, len(routes.tiers)); topology.OneSocket && r.detour == nil {
		routes.keepOne(d.routes.seat)
	}
	d.routes = routes
	kept := slices.Concat(routes.tiers[:routes.reach]...)
	r.stop(slices.DeleteFunc(before, func(l *link) bool { return slices.Contains(kept, l) }))
	r.startLinks()
}

func hasSite(topology *pb.Topology, name string) bool {
	return slices.ContainsFunc(topology.Zones, func(zone *pb.Topology_Zone) bool {
		return slices.ContainsFunc(zone.Sites, func(site *pb.Topology_Site) bool { return site.Name == name })
	})
}
