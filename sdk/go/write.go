package edgeward

import (
	"context"
	"time"

	pb "edgeward.dev/edgeward/edgewardv1"
)

// Written is what a write did.
type Written struct {
	// Version is the partition's version just afterwards.
	Version uint64
	// Applied is false if a condition did not hold. Then nothing was changed, and FailedCondition
	// is the index of the first such.
	Applied         bool
	FailedCondition int
	// Results has one entry for each action, if the write was applied.
	Results []Result
}

// Result is what one action gave.
type Result struct {
	// Found says whether the key of a [Get] or a [Delete] was there.
	Found bool
	// Item is what a [Get] found.
	Item Item
	// Sum is the new value after an [Add].
	Sum int64
	// Max is what the key holds after a [Max], and Raised says whether it was written.
	Max    int64
	Raised bool
	// Deleted is how many keys a [DeleteRange] removed, and More says whether its range has others.
	Deleted int
	More    bool
}

// A WriteOption changes one write.
type WriteOption func(*writeSettings)

type writeSettings struct {
	id      RequestID
	zone    string
	decider *Partition
}

// WithRequestID uses id instead of a fresh one, such as to repeat a write whose outcome is unknown.
// If that fails, its fate is unknown too, unless the write itself was rejected.
func WithRequestID(id RequestID) WriteOption {
	return func(s *writeSettings) { s.id = id }
}

// Put sets one key. Like every write, it creates the partition near this client if need be.
func (p Partition) Put(ctx context.Context, key string, value []byte, options ...WriteOption) (Written, error) {
	return p.Transact(ctx, Do(Put(key, value)), options...)
}

// PutFor sets one key, which is removed after ttl.
func (p Partition) PutFor(ctx context.Context, key string, value []byte, ttl time.Duration, options ...WriteOption) (Written, error) {
	return p.Transact(ctx, Do(PutFor(key, value, ttl)), options...)
}

// Delete removes one key.
func (p Partition) Delete(ctx context.Context, key string, options ...WriteOption) (Written, error) {
	return p.Transact(ctx, Do(Delete(key)), options...)
}

// Transact runs a transaction. A condition that fails is not an error: see [Written].
func (p Partition) Transact(ctx context.Context, t Transaction, options ...WriteOption) (Written, error) {
	id := requestID(options)
	reply, err := p.callWith(ctx, kindWrite, id, func(buffer []byte) ([]byte, error) { return encodeTransact(buffer, p, id, t) })
	return writtenFrom(reply.GetWrite()), ofRepeat(err, options)
}

// DeletePartition removes every key.
func (p Partition) DeletePartition(ctx context.Context, options ...WriteOption) (Written, error) {
	id := requestID(options)
	request := &pb.DeletePartitionRequest{Keyspace: p.keyspace, Partition: []byte(p.name), RequestId: []byte(id)}
	return p.write(ctx, id, &pb.Call{Request: &pb.Call_DeletePartition{DeletePartition: request}}, options)
}

// Expire deletes the partition after ttl.
func (p Partition) Expire(ctx context.Context, ttl time.Duration, options ...WriteOption) (Written, error) {
	return p.expire(ctx, millis(ttl), options)
}

// CancelExpiry undoes [Partition.Expire].
func (p Partition) CancelExpiry(ctx context.Context, options ...WriteOption) (Written, error) {
	return p.expire(ctx, nil, options)
}

func (p Partition) expire(ctx context.Context, ttl *uint64, options []WriteOption) (Written, error) {
	id := requestID(options)
	request := &pb.ExpirePartitionRequest{Keyspace: p.keyspace, Partition: []byte(p.name), RequestId: []byte(id), TtlMs: ttl}
	return p.write(ctx, id, &pb.Call{Request: &pb.Call_ExpirePartition{ExpirePartition: request}}, options)
}

// Outcome says what became of a write. If the partition has decided it, decided is true, and the
// rest is what the write itself would have returned. If not, it still may be applied: to be sure,
// repeat it with [WithRequestID].
func (p Partition) Outcome(ctx context.Context, id RequestID) (written Written, decided bool, err error) {
	request := &pb.OutcomeRequest{Keyspace: p.keyspace, Partition: []byte(p.name), RequestId: []byte(id)}
	reply, err := p.call(ctx, kindRead, "", &pb.Call{Request: &pb.Call_Outcome{Outcome: request}})
	switch outcome := reply.GetOutcome().GetOutcome().(type) {
	case *pb.OutcomeResponse_Written:
		return writtenFrom(outcome.Written), true, nil
	case *pb.OutcomeResponse_Rejected:
		rejection := errorFrom(outcome.Rejected)
		return Written{}, rejection.Fate == ErrRefused, rejection
	default:
		return Written{}, false, err
	}
}

func (p Partition) write(ctx context.Context, id RequestID, request *pb.Call, options []WriteOption) (Written, error) {
	reply, err := p.call(ctx, kindWrite, id, request)
	return writtenFrom(reply.GetWrite()), ofRepeat(err, options)
}

// ofRepeat allows for an earlier call that may have applied, if the request ID is the caller's own.
func ofRepeat(err error, options []WriteOption) error {
	failure, ok := err.(*Error)
	if !ok || failure.Fate == ErrUnknownOutcome {
		return err
	}
	// These are the ID's remembered result, or faults of the request itself.
	reason := failure.Reason
	holdsForAll := ErrUnsafeChange <= reason && reason <= ErrRequestIDReused
	if id := settingsOf(options).id; id != "" && !holdsForAll {
		failure.Message += "; an earlier call with this request ID may have applied"
		failure.Fate, failure.RequestID = ErrUnknownOutcome, id
	}
	return failure
}

func settingsOf(options []WriteOption) writeSettings {
	if len(options) == 0 {
		return writeSettings{} // The one below escapes to the heap.
	}
	var s writeSettings
	for _, option := range options {
		option(&s)
	}
	return s
}

func requestID(options []WriteOption) RequestID {
	s := settingsOf(options)
	if s.id == "" {
		// Left empty, each attempt would get an ID of its own from its node, and all could apply.
		return NewRequestID()
	}
	return s.id
}

func writtenFrom(response *pb.WriteResponse) Written {
	written := Written{
		Version:         response.GetVersion(),
		Applied:         response != nil && response.FailedCondition == nil,
		FailedCondition: int(response.GetFailedCondition()),
	}
	for _, result := range response.GetResults() {
		item := result.GetGot().GetItem()
		found := result.GetExisted() || item != nil
		written.Results = append(written.Results, Result{
			Found: found, Item: itemFrom(item), Sum: result.GetSum(),
			Max: result.GetMax().GetValue(), Raised: result.GetMax().GetRaised(),
			Deleted: int(result.GetDeletedRange().GetCount()), More: result.GetDeletedRange().GetMore(),
		})
	}
	return written
}
