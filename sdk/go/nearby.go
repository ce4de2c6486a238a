package edgeward

import (
	"context"
	"iter"
	"math"
	"time"
)

// UnknownAge is the age of an answer of which only the version is known.
const UnknownAge = time.Duration(math.MaxInt64)

// Nearby reads a partition from the nearest node, which answers at once if it has an answer that is
// good enough. Its reads are not linearizable. It is a small value, and safe for concurrent use.
type Nearby struct {
	partition Partition
	bounds    bounds
}

// bounds say how old an answer may be. With neither, a read is linearizable.
type bounds struct {
	maxAgeMs *uint32
	atLeast  *uint64
}

// MaxAge lets answers lack the writes that were acknowledged within this time before the call.
func (p Partition) MaxAge(age time.Duration) Nearby { return Nearby{partition: p}.MaxAge(age) }

// AtLeast takes any answer with this version or a later one, such as that of the caller's last write.
// It may be of any age, unless [Nearby.MaxAge] is given too.
func (p Partition) AtLeast(version uint64) Nearby { return Nearby{partition: p}.AtLeast(version) }

// MaxAge is [Partition.MaxAge], in addition.
func (n Nearby) MaxAge(age time.Duration) Nearby {
	ms := uint32(min(max(age.Milliseconds(), 0), math.MaxUint32))
	n.bounds.maxAgeMs = &ms
	return n
}

// AtLeast is [Partition.AtLeast], in addition.
func (n Nearby) AtLeast(version uint64) Nearby {
	n.bounds.atLeast = &version
	return n
}

// Get is [Partition.Get].
func (n Nearby) Get(ctx context.Context, key string) (Lookup, error) {
	return n.partition.get(ctx, key, n.bounds)
}

// ScanPage is [Partition.ScanPage].
func (n Nearby) ScanPage(ctx context.Context, keys Range) (Page, error) {
	return n.partition.scanPage(ctx, keys, n.bounds)
}

// Scan is [Partition.Scan]. No page is older than the one before.
func (n Nearby) Scan(ctx context.Context, keys Range) iter.Seq2[Item, error] {
	return n.partition.scan(ctx, keys, n.bounds)
}

// Count is [Partition.Count].
func (n Nearby) Count(ctx context.Context, keys Range) (uint64, error) {
	return n.partition.count(ctx, keys, n.bounds)
}

// Snapshot is [Partition.Snapshot]. Only one of a single page comes from nearby, and a watch after
// that may get [ErrChangesGone].
func (n Nearby) Snapshot(ctx context.Context, prefix string) (*Snapshot, error) {
	return n.partition.snapshotOnce(ctx, prefix, n.bounds)
}

// Mirror is [Partition.Mirror], and begins with such a snapshot. It never goes back.
func (n Nearby) Mirror(ctx context.Context, prefix string) iter.Seq2[*Snapshot, error] {
	return n.partition.mirrorWithin(ctx, prefix, n.bounds)
}

func (b bounds) any() bool { return b != bounds{} }

func ageFrom(ms uint32) time.Duration {
	if ms == math.MaxUint32 {
		return UnknownAge
	}
	return time.Duration(ms) * time.Millisecond
}
