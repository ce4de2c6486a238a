package features

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"edgeward.dev/audit/check"
	"edgeward.dev/audit/client"
	"edgeward.dev/audit/load"
	"edgeward.dev/audit/pb"
	"edgeward.dev/audit/record"
	"google.golang.org/protobuf/proto"
)

const feedGroup = "audit"

// consumers keeps what one group is given of the load's busy partitions.
type consumers struct {
	*Run
	stopped atomic.Bool
	working sync.WaitGroup

	taking sync.Mutex
	feeds  map[string]*record.Feed
}

// startFeeds gives the load's own keyspaces a feed, which two consumers share through any node and transport.
func startFeeds(r *Run) (func(), error) {
	c := &consumers{Run: r, feeds: map[string]*record.Feed{}}
	busy := slices.DeleteFunc(slices.Clone(r.Partitions), func(p *load.Partition) bool { return p.Kind > load.Fleeting })
	var keyspaces []string
	for _, p := range busy {
		if !slices.Contains(keyspaces, p.Keyspace) {
			keyspaces = append(keyspaces, p.Keyspace)
			change := &pb.AlterKeyspaceRequest{Keyspace: p.Keyspace, AddFeedGroups: []string{feedGroup}}
			if err := load.Insist(func() error { return r.Nodes[0].Ask(client.Cluster+"AlterKeyspace", change, &pb.Keyspace{}) }); err != nil {
				return nil, err
			}
		}
		c.feeds[p.String()] = &record.Feed{Since: record.Now()}
	}
	c.working.Go(func() { c.followNodes(keyspaces) })
	return func() {
		load.Each(busy, func(p *load.Partition) { load.Eventually(func() bool { return c.hasReachedEnd(p) }) })
		c.stopped.Store(true)
		c.working.Wait()
		for _, p := range busy {
			r.keepUnless(check.Fed(r.verdict, p.Partition, c.feeds[p.String()]), p)
		}
	}, nil
}

func (c *consumers) followNodes(keyspaces []string) {
	c.forEachNode(&c.stopped, func(node uint32) {
		for lane := range 2 * len(keyspaces) {
			request := &pb.FeedRequest{Keyspace: keyspaces[lane/2], Group: feedGroup, Consumer: uint64(lane % 2), Node: node}
			c.working.Go(func() { c.follow(request, rand.New(rand.NewPCG(c.Seed, rand.Uint64()))) })
		}
	})
}

// forEachNode also finds the nodes that scenes add, until it is stopped.
func (r *Run) forEachNode(stopped *atomic.Bool, begin func(node uint32)) {
	for known := map[uint32]bool{}; !stopped.Load(); time.Sleep(time.Second) {
		topology := &pb.Topology{}
		if r.Nodes[rand.IntN(len(r.Nodes))].Ask(client.Cluster+"GetTopology", &pb.GetTopologyRequest{}, topology) != nil {
			continue
		}
		for _, zone := range topology.Zones {
			for _, site := range zone.Sites {
				for _, node := range site.Nodes {
					if !known[node.Id] {
						begin(node.Id)
					}
					known[node.Id] = true
				}
			}
		}
	}
}

// follow takes one node's batches, and now and then forgets to acknowledge one.
func (c *consumers) follow(request *pb.FeedRequest, rng *rand.Rand) {
	ways := []func(*client.Node, *pb.Call) *record.Attempt{(*client.Node).Unary, (*client.Node).Streamed, (*client.Node).Socketed, (*client.Node).JSON}
	for ; !c.stopped.Load(); time.Sleep(time.Duration(rng.IntN(400)) * time.Millisecond) {
		request.LeaseMs = proto.Uint32(100 + rng.Uint32N(2000))
		call := &pb.Call{Request: &pb.Call_Feed{Feed: proto.CloneOf(request)}}
		if batch := load.Pick(rng, ways)(load.Pick(rng, c.Nodes), call).Reply.GetFeed(); batch != nil {
			isKept := rng.IntN(10) > 0
			if request.Receipt = nil; isKept {
				request.Receipt = batch.Receipt
			}
			c.take(request.Keyspace, batch.Records, isKept)
		}
	}
}

func (c *consumers) take(keyspace string, records []*pb.FeedRecord, isAcknowledged bool) {
	c.taking.Lock()
	defer c.taking.Unlock()
	records = slices.DeleteFunc(records, func(it *pb.FeedRecord) bool { return it.Event == pb.FeedRecord_EVENT_SETTINGS })
	for len(records) > 0 {
		name := string(records[0].Partition)
		end := slices.IndexFunc(records, func(it *pb.FeedRecord) bool { return string(it.Partition) != name })
		if end < 0 {
			end = len(records)
		}
		if feed := c.feeds[fmt.Sprint(keyspace, "/", name)]; feed != nil {
			feed.Stretches = append(feed.Stretches, record.Stretch{Records: records[:end], Acknowledged: isAcknowledged})
		}
		records = records[end:]
	}
}

func (c *consumers) hasReachedEnd(p *load.Partition) bool {
	c.taking.Lock()
	defer c.taking.Unlock()
	return p.Last == nil || slices.ContainsFunc(c.feeds[p.String()].Stretches, func(it record.Stretch) bool {
		return it.Acknowledged && it.Records[len(it.Records)-1].Version >= p.Last.Version
	})
}
