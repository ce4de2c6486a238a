package edgeward

import (
	"context"
	"iter"
	"math"
	"time"

	pb "edgeward.dev/edgeward/edgewardv1"
)

// Partition is an ordered map of keys to versioned values. Keys and names are strings, but may hold
// any bytes. It is a small value, and safe for concurrent use.
type Partition struct {
	client         *Client
	keyspace, name string
}

// Item is a key as it is stored.
type Item struct {
	Key   string
	Value []byte
	// Version is the partition's version when the key was last written.
	Version uint64
	// Expires is zero for a key that stays.
	Expires time.Time
}

// Lookup is what a read of one key found.
type Lookup struct {
	// Item is zero unless Found.
	Item
	Found bool
	// AsOf is the partition's version.
	AsOf uint64
	// Age is zero unless the read was [Nearby]. It has every write that was acknowledged this long
	// before the call, or earlier.
	Age time.Duration
}

// Range selects keys. Its zero value selects them all.
type Range struct {
	// Prefix keeps only the keys that begin with it.
	Prefix string
	// Start is the first key. End is just past the last, unless it is empty.
	Start, End string
	// PageSize is the most keys in one page; 100 if zero.
	PageSize uint32
	// Reverse makes a scan begin with the highest key.
	Reverse bool
}

func (r Range) end() []byte {
	if r.End == "" {
		return nil
	}
	return []byte(r.End)
}

// Page is one stretch of a scan.
type Page struct {
	Items []Item
	// AsOf is the partition's version. Pages with the same one are one snapshot.
	AsOf uint64
	// Next is the Start of the next page, or its End in a reverse scan. It is empty after the last.
	Next string
	// Age is as in a [Lookup].
	Age time.Duration
}

// Keyspace is the name of the partition's keyspace.
func (p Partition) Keyspace() string { return p.keyspace }

// Name is the partition's name inside its keyspace.
func (p Partition) Name() string { return p.name }

func (p Partition) String() string { return p.keyspace + "/" + p.name }

// Get reads one key. A key that is not there is no error, and nor is a partition that is not.
func (p Partition) Get(ctx context.Context, key string) (Lookup, error) {
	return p.get(ctx, key, bounds{})
}

func (p Partition) get(ctx context.Context, key string, within bounds) (Lookup, error) {
	reply, err := p.callWith(ctx, kindRead, "", func(buffer []byte) ([]byte, error) { return encodeGet(buffer, p, key, within) })
	got := reply.GetGet()
	return Lookup{Item: itemFrom(got.GetItem()), Found: got.GetItem() != nil, AsOf: got.GetVersion(), Age: ageFrom(got.GetAgeMs())}, err
}

// ScanPage reads the first page of a range.
func (p Partition) ScanPage(ctx context.Context, keys Range) (Page, error) {
	return p.scanPage(ctx, keys, bounds{})
}

func (p Partition) scanPage(ctx context.Context, keys Range, within bounds) (Page, error) {
	return pageFrom(p.call(ctx, kindRead, "", p.scanRequest(keys, within)))
}

func (p Partition) scanRequest(keys Range, within bounds) *pb.Call {
	scan := &pb.ScanRequest{
		Keyspace: p.keyspace, Partition: []byte(p.name),
		Prefix: []byte(keys.Prefix), Start: []byte(keys.Start), End: keys.end(),
		Limit: keys.PageSize, Reverse: keys.Reverse, MaxAgeMs: within.maxAgeMs, AtLeast: within.atLeast,
	}
	return &pb.Call{Request: &pb.Call_Scan{Scan: scan}}
}

func pageFrom(reply *pb.Reply, err error) (Page, error) {
	page := Page{AsOf: reply.GetScan().GetVersion(), Next: string(reply.GetScan().GetNext()), Age: ageFrom(reply.GetScan().GetAgeMs())}
	for _, item := range reply.GetScan().GetItems() {
		page.Items = append(page.Items, itemFrom(item))
	}
	return page, err
}

// Count gives the number of keys in a range. It costs the same however many there are.
func (p Partition) Count(ctx context.Context, keys Range) (uint64, error) {
	return p.count(ctx, keys, bounds{})
}

func (p Partition) count(ctx context.Context, keys Range, within bounds) (uint64, error) {
	count := &pb.CountRequest{
		Keyspace: p.keyspace, Partition: []byte(p.name),
		Prefix: []byte(keys.Prefix), Start: []byte(keys.Start), End: keys.end(),
		MaxAgeMs: within.maxAgeMs, AtLeast: within.atLeast,
	}
	reply, err := p.call(ctx, kindRead, "", &pb.Call{Request: &pb.Call_Count{Count: count}})
	return reply.GetCount().GetCount(), err
}

// Scan gives a range's keys in order, and ends after the first error. Each page is read when it is
// needed, so a write may fall between two: [Partition.Snapshot] rules that out.
func (p Partition) Scan(ctx context.Context, keys Range) iter.Seq2[Item, error] {
	return p.scan(ctx, keys, bounds{})
}

func (p Partition) scan(ctx context.Context, keys Range, within bounds) iter.Seq2[Item, error] {
	return func(yield func(Item, error) bool) {
		for page, err := range p.pages(ctx, keys, within) {
			if err != nil {
				yield(Item{}, err)
				return
			}
			for _, item := range page.Items {
				if !yield(item, nil) {
					return
				}
			}
		}
	}
}

func (p Partition) pages(ctx context.Context, keys Range, first bounds) iter.Seq2[Page, error] {
	return func(yield func(Page, error) bool) {
		for rest, within := keys, first; ; {
			page, err := p.scanPage(ctx, rest, within)
			if !yield(page, err) || page.Next == "" {
				return
			}
			if within.any() {
				within.atLeast = &page.AsOf
			}
			if rest.Reverse {
				rest.End = page.Next
			} else {
				rest.Start = page.Next
			}
		}
	}
}

func itemFrom(item *pb.Item) Item {
	if item == nil {
		return Item{}
	}
	return Item{string(item.Key), item.Value, item.Version, expiry(item.ExpiresAtMs)}
}

func expiry(unixMs *uint64) time.Time {
	if unixMs == nil {
		return time.Time{}
	}
	return time.UnixMilli(int64(min(*unixMs, math.MaxInt64)))
}
