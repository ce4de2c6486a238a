package edgeward

import (
	"cmp"
	"container/list"
	"context"
	"errors"
	"time"

	pb "edgeward.dev/edgeward/edgewardv1"
)

const (
	// A node that answers pings may still be cut off from its peers, so a read or write that it has
	// not answered after this long is hedged. The wait doubles with each attempt.
	patience = time.Second
	// A node is asked to give up a third of the remaining time early, up to this, so that its own
	// error arrives before the deadline even if it is starved.
	maxMargin = 2 * time.Second
	// No attempt begins in the last tenth of a call's time, or in this much of it if that is less.
	maxCutoff = 500 * time.Millisecond
	// The longest timeout that an attempt is given.
	maxTimeout = 24 * time.Hour

	backoffMin = 4 * time.Millisecond
	backoffMax = 250 * time.Millisecond

	// A node needs longer to say that a call of this size is arriving than a stream does to stall.
	largeBytes = 4 << 10

	// Most requests fit a buffer of this size.
	usualBytes = 512
	// A buffer that has grown beyond this is not used again.
	maxSpareBytes = 4 << 10

	// An attempt's tag is its call's serial number, followed by this many bits of its own number.
	attemptBits = 8
)

type kind int

const (
	kindRead kind = iota
	kindWrite
	kindWatch
	// A placement is never hedged: a second copy of a move could overtake somebody else's later one.
	kindPlacement
)

// place is what a call is waiting for.
type place int

const (
	resting place = iota // The time of its next attempt.
	parked               // Any node to become usable.
	held                 // Credit on its stream.
	sent                 // The answer to its latest attempt, which is on its stream.
	ended                // Nothing: it has its result.
)

// call is one operation, from its start to its one result. The dispatcher's lock guards it meanwhile.
type call struct {
	operation
	serial uint64
	place  place
	// The call beside it among the dispatcher's arrivals.
	nextArrival *call
	// These say where a held or sent call is, and since when a held or parked one has waited.
	stream *stream
	queue  *fairQueue
	inLine *list.Element
	since  time.Time
	// The node to pass over next time, if there is another.
	leaving *link
	// As of when it last chose a node.
	destination destination

	attempts int
	// How many attempts are not known to have come to nothing. Only a success ends that doubt.
	inDoubt int
	// Whether the budget has paid for a retry. A hedge is none.
	wasRetried bool
	// Whether a node has answered any attempt, and when the last began.
	wasAnswered bool
	sentAt      time.Time
	// The last error that a node gave.
	verdict *Error

	due   time.Time
	timer *time.Timer
	// Takes the result, and has room for it.
	done chan result
}

// operation is what the caller asked for. Only a patient one changes, in its deadline.
type operation struct {
	kind kind
	// Encoded once, request ID and all. So every attempt is the same write, whatever the caller
	// does with its slices meanwhile.
	request  []byte
	id       RequestID
	keyspace string
	hash     uint64
	deadline time.Time
	timeout  time.Duration
	// Whether it is part of a watch or a snapshot, and so waits out a slow link and a token's rate.
	isPatient bool
	// Takes the replies that come before the last, under the dispatcher's lock. It may be nil.
	push func(*pb.Reply)
}

type result struct {
	reply *pb.Reply
	err   error
}

// call sends a request until it has a reply that is not an error, or must give up.
func (p Partition) call(ctx context.Context, kind kind, id RequestID, request *pb.Call) (*pb.Reply, error) {
	return p.callWith(ctx, kind, id, func(buffer []byte) ([]byte, error) { return encodeMessage(buffer, request) })
}

func (p Partition) callWith(ctx context.Context, kind kind, id RequestID, encode encoder) (*pb.Reply, error) {
	return p.run(ctx, kind, id, 0, encode, nil)
}

// callPatiently makes a call whose timeout does not count a slow link or the wait for a token's rate.
// The context still ends it.
func (p Partition) callPatiently(ctx context.Context, kind kind, timeout time.Duration, request *pb.Call) (*pb.Reply, error) {
	return p.run(ctx, kind, "", timeout, func(buffer []byte) ([]byte, error) { return encodeMessage(buffer, request) }, nil)
}

// run makes any call. It is patient if it is given a timeout of its own.
func (p Partition) run(ctx context.Context, kind kind, id RequestID, timeout time.Duration, encode encoder, push func(*pb.Reply)) (*pb.Reply, error) {
	d := p.client.dispatcher
	c := p.client.spareCalls.Get().(*call)
	defer p.client.spareCalls.Put(c)
	defer c.reset()
	encoded, err := encode(c.request)
	if err != nil {
		return nil, err
	}
	if len(encoded) > maxRequestBytes {
		return nil, newError(ErrRequestTooLarge, ErrRefused, "%d bytes is too large", len(encoded))
	}
	now := time.Now()
	deadline, limited := ctx.Deadline()
	if timeout != 0 || !limited {
		deadline = now.Add(cmp.Or(timeout, p.client.timeout))
	}
	c.operation = operation{kind, encoded, id, p.keyspace, d.leaders.hash(p), deadline, deadline.Sub(now), timeout != 0, push}
	if err := ctx.Err(); err != nil || c.timeout <= 0 {
		return nil, c.failure(timeIsUp(), cmp.Or(err, context.DeadlineExceeded))
	}
	d.start(c)
	for {
		select {
		case result := <-c.done:
			return result.reply, result.err
		case <-c.timer.C:
			d.handleTimer(c)
		case <-ctx.Done():
			d.abandon(c, ctx.Err())
			result := <-c.done
			return result.reply, result.err
		}
	}
}

func newCall() any {
	c := &call{timer: time.NewTimer(maxTimeout), done: make(chan result, 1)}
	c.request = make([]byte, 0, usualBytes)
	c.timer.Stop()
	return c
}

// reset keeps only what costs most to make, for another call.
func (c *call) reset() {
	c.timer.Stop()
	buffer := c.request[:0]
	*c = call{timer: c.timer, done: c.done}
	if cap(buffer) <= maxSpareBytes {
		c.request = buffer
	}
}

// cutoff is when it is too late for an attempt, which would mostly turn a clean failure into a doubt.
func (c *call) cutoff() time.Time { return c.deadline.Add(-min(c.timeout/10, maxCutoff)) }

func (c *call) mayHedge(at time.Time) bool {
	return (c.kind == kindRead || c.kind == kindWrite) && at.Before(c.cutoff())
}

// mayHedgeStall limits copies, since on a slow link a stream also stalls as a large call or reply sets out.
func (c *call) mayHedgeStall() bool { return c.attempts <= 1 && len(c.request) < largeBytes }

// renew lets a patient call's time begin again if it is about to run out, and reports whether it did.
func (c *call) renew(now time.Time) bool {
	isDue := c.isPatient && !now.Before(c.cutoff())
	if isDue {
		c.deadline = now.Add(c.timeout)
	}
	return isDue
}

// pause comes before its next retry, on top of the wait that a node has asked for.
//
// A player's calls all wait for one rate, and the first to come back takes it. So among patient
// calls, that must be the one which has been refused most often.
func (c *call) pause(wait time.Duration) time.Duration {
	if c.isPatient && wait >= backoffMax {
		return jitter(64 * time.Millisecond >> min(c.attempts, 8))
	}
	return backoff(backoffMin, backoffMax, c.attempts)
}

// excuse keeps a patient call's time from running during a wait that a node has asked for.
func (c *call) excuse(wait time.Duration) {
	if c.isPatient {
		c.deadline = c.deadline.Add(wait)
	}
}

// hasTimeLeft reports whether a starved node that needs this long could answer in time. A new call
// always may try, and so may one that has been sent before, since a node owes it an answer already.
func (c *call) hasTimeLeft(now time.Time, needed time.Duration) bool {
	return c.attempts > 0 || c.deadline.Sub(now) >= min(needed, c.timeout/4*3)
}

// wakeAt replaces the call's one timer.
func (c *call) wakeAt(now, due time.Time) {
	c.due = due
	c.timer.Reset(due.Sub(now))
}

// hedgeAt sets the timer of a call that is sent.
func (c *call) hedgeAt(now, at time.Time) {
	if !c.mayHedge(at) {
		at = c.deadline
	}
	c.wakeAt(now, at)
}

// beginAttempt counts an attempt, and gives the time that its node may take.
func (c *call) beginAttempt(now time.Time, roundTrip time.Duration) (timeout time.Duration) {
	c.attempts++
	c.inDoubt++
	left := min(c.deadline.Sub(now), maxTimeout)
	return max(left-min(left/3, maxMargin)-2*roundTrip, left/4, time.Millisecond)
}

// tag is that of the latest attempt.
func (c *call) tag() uint64 { return c.serial<<attemptBits | uint64(c.attempts)%(1<<attemptBits) }

// isForsaken reports whether it must be retried even if the budget is empty, since no node has answered it.
// That waits a while, as a node that is only starved will answer, and free copies would starve it further.
func (c *call) isForsaken(now time.Time) bool {
	return !c.wasAnswered && now.Sub(c.sentAt) >= min(patience, c.cutoff().Sub(c.sentAt)/2)
}

// noteError records that any one of the attempts has failed.
func (c *call) noteError(err *Error) {
	c.wasAnswered = true
	if c.verdict = err; err.Fate != ErrUnknownOutcome && c.inDoubt > 0 {
		c.inDoubt--
	}
}

// failure gives the last error from a node, or else the one given, and claims only what is true of
// all the attempts. Reporting the last one's fate would be the tempting mistake: a clean refusal says
// nothing about an earlier attempt that went unanswered. The cause is the context's error, if any.
func (c *call) failure(otherwise *Error, cause error) *Error {
	failure := *cmp.Or(c.verdict, otherwise)
	if errors.Is(cause, context.Canceled) {
		failure = *newError(ErrTimedOut, ErrRetry, "the call was cancelled")
	}
	if failure.cause = cause; cause == nil && failure.Reason == ErrTimedOut {
		// The node is told to give up before the deadline.
		failure.cause = context.DeadlineExceeded
	}
	if c.inDoubt > 0 && (c.kind == kindWrite || c.kind == kindPlacement) {
		if failure.Fate != ErrUnknownOutcome {
			failure.Message += "; an attempt went unanswered, so the outcome is unknown"
		}
		failure.Fate, failure.RequestID = ErrUnknownOutcome, c.id
	} else if failure.Fate == ErrUnknownOutcome && failure.Reason != ErrRequestIDExpired {
		failure.Fate = ErrRetry
	}
	return &failure
}

func timeIsUp() *Error { return newError(ErrTimedOut, ErrRetry, "no answer came in time") }

func leaderIn(reply *pb.Reply) *uint32 {
	switch response := reply.Response.(type) {
	case *pb.Reply_Error:
		return response.Error.Leader
	case *pb.Reply_Get:
		return response.Get.Leader
	case *pb.Reply_Write:
		return response.Write.Leader
	case *pb.Reply_Scan:
		return response.Scan.Leader
	case *pb.Reply_Count:
		return response.Count.Leader
	case *pb.Reply_Outcome:
		return response.Outcome.Leader
	case *pb.Reply_Watch:
		return response.Watch.Leader
	case *pb.Reply_Feed:
		return response.Feed.Leader
	case *pb.Reply_Issued:
		return cmp.Or(response.Issued.Write, new(pb.WriteResponse)).Leader
	case *pb.Reply_Location:
		return &response.Location.Leader
	default:
		return nil
	}
}
