package edgeward

import (
	"context"
	"iter"
	"slices"
	"strconv"
	"sync"
	"time"

	pb "edgeward.dev/edgeward/edgewardv1"
)

const (
	feedClosingTime = 2 * time.Second
	newNodesPause   = time.Second
)

// FeedOptions may be left at their zero values.
type FeedOptions struct {
	// Zones takes only the changes of partitions that are led there. Other consumers must take the rest.
	Zones []string
	// Lease is how long a batch waits to be acknowledged, before other consumers get its changes too.
	// It is 10 s by default.
	Lease time.Duration
}

// Batch is some records of a feed. Each partition's are in order.
type Batch struct {
	Records []Record
	timers  []*pb.Timer
	receipt []byte
	isAcked bool
}

// Ack says that the batch has been dealt with. Call it before the loop goes on or ends, or the batch comes again.
func (b *Batch) Ack() { b.isAcked = true }

// Record is one thing that has happened to a partition.
type Record struct {
	Event     Event
	Partition string
	// Edition numbers the keyspace's edition. A later one's versions are higher, and its records come later.
	Edition uint64
	// Version is the partition's, just afterwards.
	Version uint64
	// Time is by the partition's leader. It is zero for a gap or a state.
	Time time.Time
	// Subject and RequestID are the writer's. An expiry has neither.
	Subject   string
	RequestID RequestID
	// TradeID is the same in every part of one trade, and Partners are the other parts' partitions.
	TradeID  string
	Partners []Partner
	Edits    []FeedEdit
	// WasEmpty says that the partition had no keys before this write, as at its birth.
	WasEmpty bool
	// ExpiresAt and Pinned are the partition's own, just afterwards. Changing either makes a new Step, and no new version.
	ExpiresAt time.Time
	Pinned    string
	Step      uint64
	// After is the last version before a gap.
	After uint64
	// Items are all the keys of a state from Start to just before End, which is empty in its last part.
	Start, End string
	Items      []Item
}

// Event is what a [Record] tells of.
type Event pb.FeedRecord_Event

// The events. The partition's state follows a gap and a restore. After EventReplaced the name has
// no keys, unless the next edition gives it some.
const (
	EventChange   = Event(pb.FeedRecord_EVENT_CHANGE)
	EventGap      = Event(pb.FeedRecord_EVENT_GAP)
	EventRestored = Event(pb.FeedRecord_EVENT_RESTORED)
	EventReplaced = Event(pb.FeedRecord_EVENT_REPLACED)
	EventState    = Event(pb.FeedRecord_EVENT_STATE)
	EventSettings = Event(pb.FeedRecord_EVENT_SETTINGS)
)

// Partner is another partition of a trade. It has no names if the token may not read its keyspace.
type Partner struct{ Keyspace, Partition string }

// FeedEdit is an edit, with the value that it replaced if the feed has old values.
type FeedEdit struct {
	Edit
	// OldValue is nil if the key was absent, or if the value was too large and OldValueOmitted is set.
	OldValue        []byte
	OldValueOmitted bool
}

// Feed joins a group of consumers, which `edgeward keyspace alter` has added. The group gets every
// change of the keyspace at least once, in order within each partition.
//
// It waits out moves, elections and lost connections. It ends, with an error, only when the context
// does or a node refuses it. When the loop ends, it waits a moment for the nodes to hear what was acknowledged.
func (c *Client) Feed(ctx context.Context, keyspace, group string, options FeedOptions) iter.Seq2[*Batch, error] {
	return c.consume(ctx, keyspace, group, "", 0, options)
}

// consume polls for a group's records, or else for a queue's timers.
func (c *Client) consume(ctx context.Context, keyspace, group, queue string, limit uint32, options FeedOptions) iter.Seq2[*Batch, error] {
	return func(yield func(*Batch, error) bool) {
		ctx, cancel := context.WithCancel(ctx)
		f := &feed{client: c, keyspace: keyspace, group: group, queue: queue, limit: limit, FeedOptions: options, consumer: randomNumber(), offers: make(chan offer)}
		defer f.polling.Wait()
		defer cancel()
		newNodes := time.NewTicker(newNodesPause)
		defer newNodes.Stop()
		err := f.followTopology(ctx)
		for err == nil {
			select {
			case <-newNodes.C:
				err = f.followTopology(ctx)
			case <-ctx.Done():
				err = waitOut(ctx, nil)
			case offer := <-f.offers:
				if err = offer.err; err == nil && !offer.handOver(yield) {
					return
				}
			}
		}
		yield(nil, err)
	}
}

// feed is one consumer, which keeps a poll under way for each node.
type feed struct {
	FeedOptions
	client          *Client
	keyspace, group string
	queue           string
	limit           uint32
	consumer        uint64
	offers          chan offer
	// The nodes that it has begun to ask.
	nodes   map[uint32]bool
	polling sync.WaitGroup
}

// offer is a batch whose node waits until done is closed, or else an error.
type offer struct {
	batch *Batch
	done  chan struct{}
	err   error
}

func (o offer) handOver(yield func(*Batch, error) bool) bool {
	defer close(o.done)
	return yield(o.batch, nil)
}

func (f *feed) followTopology(ctx context.Context) error {
	nodes, zones := f.topologyNodes()
	for _, zone := range f.Zones {
		if !slices.Contains(zones, zone) {
			return newError(ErrNoSuchSite, ErrRefused, "there is no zone named %q", zone)
		}
	}
	for node := range nodes {
		if !f.nodes[node] {
			f.polling.Go(func() { f.follow(ctx, node) })
		}
	}
	f.nodes = nodes
	return nil
}

// topologyNodes gives those that it is to ask, and the names of all zones.
func (f *feed) topologyNodes() (nodes map[uint32]bool, zones []string) {
	nodes = map[uint32]bool{}
	for _, zone := range f.client.router.topology.Load().Zones {
		zones = append(zones, zone.Name)
		for _, site := range zone.Sites {
			for _, node := range site.Nodes {
				if len(f.Zones) == 0 || slices.Contains(f.Zones, zone.Name) {
					nodes[node.Id] = true
				}
			}
		}
	}
	return nodes, zones
}

// follow takes one node's batches until the context ends or the node is removed.
func (f *feed) follow(ctx context.Context, node uint32) {
	var receipt []byte
	var leaseMs *uint32
	if f.Lease > 0 {
		ms := uint32(min(max(f.Lease.Milliseconds(), 1), 1<<32-1))
		leaseMs = &ms
	}
	defer func() {
		closing, cancel := context.WithTimeout(context.WithoutCancel(ctx), feedClosingTime)
		defer cancel()
		// If this fails, the last batch only comes again.
		_, _ = f.poll(closing, node, receipt, new(uint32))
	}()
	for ctx.Err() == nil {
		response, err := f.poll(ctx, node, receipt, leaseMs)
		switch {
		case err != nil:
			if err = waitOut(ctx, err); err != nil {
				f.send(ctx, offer{err: err})
				return
			}
		case len(response.Records) > 0 || len(response.Timers) > 0:
			receipt = nil
			next := offer{batch: batchFrom(response), done: make(chan struct{})}
			if f.send(ctx, next) {
				if <-next.done; next.batch.isAcked {
					receipt = next.batch.receipt
				}
			}
		case response.WaitingPartitions != nil:
			receipt = nil
		default:
			if nodes, _ := f.topologyNodes(); !nodes[node] {
				return
			}
		}
	}
}

func (f *feed) send(ctx context.Context, next offer) bool {
	select {
	case f.offers <- next:
		return true
	case <-ctx.Done():
		return false
	}
}

func (f *feed) poll(ctx context.Context, node uint32, receipt []byte, leaseMs *uint32) (*pb.FeedResponse, error) {
	request := &pb.FeedRequest{Keyspace: f.keyspace, Group: f.group, Queue: f.queue, Limit: f.limit, Consumer: f.consumer, Node: node, Receipt: receipt, LeaseMs: leaseMs}
	// Under this name the client remembers which node answers.
	route := f.client.Partition(f.keyspace, "~feed~"+strconv.Itoa(int(node)))
	reply, err := route.callPatiently(ctx, kindWatch, stepTimeout, &pb.Call{Request: &pb.Call_Feed{Feed: request}})
	if err == nil && reply.GetFeed() == nil {
		err = newError(ErrMalformed, ErrRefused, "the answer is not a feed's")
	}
	return reply.GetFeed(), err
}

func batchFrom(response *pb.FeedResponse) *Batch {
	batch := &Batch{Records: make([]Record, len(response.Records)), timers: response.Timers, receipt: response.Receipt}
	for i, it := range response.Records {
		record := Record{
			Event: Event(it.Event), Partition: string(it.Partition), Edition: it.Edition, Version: it.Version,
			Subject: it.Subject, RequestID: RequestID(it.RequestId), TradeID: it.TradeId, WasEmpty: it.WasEmpty,
			After: it.After, Start: string(it.Start), End: string(it.End),
			ExpiresAt: expiry(it.ExpiresAtMs), Pinned: it.GetPinned(), Step: it.Step,
		}
		if it.TimeMs != 0 {
			record.Time = expiry(&it.TimeMs)
		}
		for _, partner := range it.Partners {
			record.Partners = append(record.Partners, Partner{partner.Keyspace, string(partner.Partition)})
		}
		for _, edit := range it.Edits {
			record.Edits = append(record.Edits, FeedEdit{editFrom(edit), edit.OldValue, edit.GetOldValueOmitted()})
		}
		for _, item := range it.Items {
			record.Items = append(record.Items, itemFrom(item))
		}
		batch.Records[i] = record
	}
	return batch
}
