package record

import (
	"time"

	"edgeward.dev/audit/pb"
)

// Author is the key in which each transaction on a ledger puts its request ID. A ledger is a
// partition that is watched from its first write, so that its state at every version is known.
const Author = "by"

// The keys of docs/reference/transfers.md, and those of the items that are traded.
const (
	ParcelPrefix = "~transfer/held/"
	DonePrefix   = "~transfer/done/"
	ItemPrefix   = "item/"
)

// The keys of a bank's accounts, which begin empty, and the most that each may owe.
const Changes, Gold, Overdraft = "changes", "gold", 30

// Accounts is how many a bank has.
const Accounts = 21

// Deal is one trade among a bank's accounts. Each part's first two results are its Changes and its Gold.
type Deal struct {
	Accounts []int
	// Receipt is the key that it adds one to in each account, or empty if it only reads.
	Receipt  string
	Attempts []*Attempt
}

// Sequel is a key that no trade holds. The deal's caller writes it in one account once the deal has applied.
func (d *Deal) Sequel() string { return "after/" + d.Receipt }

// Rewound is a bank's accounts, as they were read after a restore as of a moment.
type Rewound struct {
	At       time.Duration
	Accounts []*Partition
}

// Restored is a partition as it was read after a backup of it had been restored elsewhere.
type Restored struct {
	*Snapshot
	// Began is when the backup did, and Read is when this had been read.
	Began, Read time.Duration
}

// Loss is the course of docs/running/lost-zone.md, for one partition.
type Loss struct {
	// Nodes is the zone's.
	Nodes []int
	// Backup is when the backup began, or until when a recorder said that it had saved everything.
	// Dark is from the zone's end until its return was complete.
	Backup time.Duration
	Dark   Span
	// Recovered is when the command had finished, and Returning is when the zone was started again.
	Recovered, Returning time.Duration
	// Fenced is when every node of the other zones was known to have the fence, or zero.
	Fenced time.Duration
	// Kept is the version through which the command said that nothing was lost, if it named one.
	Kept uint64
	// Elsewhere means that the partition was pinned in another zone.
	Elsewhere bool
	// IsForked tells whether `forks release` saved a key of the old partition.
	IsForked func(key string) bool
}

// Lifetime is a partition that was given one key, and a time to live for that key or for itself.
type Lifetime struct {
	*Partition
	// Set covers every attempt at setting the time to live.
	Set Span
	TTL time.Duration
	// Cancelled is when the expiry had been called off, or zero if that was never tried.
	Cancelled time.Duration
	// Ahead means that some zone's clocks were ahead then, and that it had no agreed time.
	Ahead bool
}

// Match is what was asked of a partition with an issued name.
type Match struct {
	// Prefix is what the name must begin with. No other call has the same.
	Prefix string
	// EndsAtMs is the time in the issuing call's request ID, plus the lifetime.
	EndsAtMs uint64
	// Results is how long its keyspace keeps them.
	Results time.Duration
}

// Credit is what one stream was granted, while its client sent no call without credit.
type Credit struct {
	Node int
	Via  Transport
	// Longest is the longest time for which the client held calls, on a stream that had not broken.
	Longest Span
	// Widest is the most by which the limit was ahead of the calls that had been sent.
	Widest int64
}

// Career is what happened to a match in a keyspace for which a zone was given up. Counts are of its writes.
type Career struct {
	Name string
	// BornThere and EndedThere tell whether it was issued in that zone, and whether it was there at last.
	BornThere, EndedThere bool
	// Saved is its count in the backup, which is zero if it was not live then. Last is its count at the loss.
	Saved, Last int64
	// Finished means that it was deleted, and Early that this was before the backup.
	Finished, Early bool
}

// Sighting is what could be learned of a match after that recovery.
type Sighting struct {
	// Answered means that it served or said that it had finished. Count is zero unless it served.
	Answered, Finished bool
	Count              int64
	// Listed is how many times the registries list it, and Copied is its count in a new backup.
	Listed int
	Copied int64
	// Named means that the recovery printed its name.
	Named bool
}

// SocketEnd is all that came on a WebSocket. Code is its close code, or zero if it had none.
type SocketEnd struct {
	Batches []*pb.ReplyBatch
	Code    int
}

// Feed is what a group of consumers was given of one partition, in the order in which it came.
type Feed struct {
	// Since is when the group had been added.
	Since     time.Duration
	Stretches []Stretch
}

// Stretch is one partition's records in one batch.
type Stretch struct {
	Records      []*pb.FeedRecord
	Acknowledged bool
}

// Timer is what clients saw of one.
type Timer struct {
	Partition string
	// IsConfirmed says that its setting was acknowledged.
	IsConfirmed bool
	// RemovedAt is when its removal was answered, and LastAskedAt when the last call began that was given it.
	RemovedAt, LastAskedAt time.Duration
}
