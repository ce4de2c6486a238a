package edgeward

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	pb "edgeward.dev/edgeward/edgewardv1"
	"google.golang.org/protobuf/encoding/protowire"
)

const (
	// A batch is ended near this size, so that the node can start on it while the rest arrives.
	batchBytes     = 64 << 10
	maxOutboxBytes = 64 << 20
	// Lets the node's own verdict, which says more than a timeout here would, arrive in time.
	verdictSlack = 30 * time.Millisecond
	// A node's clock starts only when it reads a call, and a starved node may be seconds behind with
	// its reading while its answers to older calls keep the stream alive.
	overdueAfter = 400 * time.Millisecond

	// Field numbers of CallBatch and Call.
	fieldCalls, fieldTag, fieldTimeout = 1, 1, 2
)

// health is what the router needs to know of a stream, best first.
type health int32

const (
	healthy health = iota
	slow
	unusable
)

// An attempt is one copy of a call, sent to one node.
type attempt struct {
	stream  *stream
	tag     uint64
	isWatch bool
	// When its node should long have answered, if only to say that its time is up.
	overdue time.Time
	// The attempt gets at most one hint of a stall, and then exactly one reply or loss.
	news   chan<- news
	hinted bool
}

// news is what became of an attempt: a reply, a loss, or with neither, a hint that it is held up.
type news struct {
	attempt *attempt
	reply   *pb.Reply
	lost    *Error
}

// stream carries the attempts at one node over one connection, in batches.
type stream struct {
	node   uint32
	site   string
	health atomic.Int32
	// Ends the connection.
	hangUp context.CancelFunc
	// Tells the writer that there is something to send.
	wake chan struct{}

	mu       sync.Mutex
	attempts map[uint64]*attempt
	watches  int
	lastTag  uint64
	// Encoded batches, of which only the last still grows.
	outbox      [][]byte
	outboxBytes int
	owesPing    bool
	// The node has asked to be avoided.
	avoid     bool
	keepalive keepalive
	timer     *time.Timer
}

func newStream(node uint32, site string, roundTrip time.Duration, hangUp context.CancelFunc) *stream {
	s := &stream{node: node, site: site, hangUp: hangUp, wake: make(chan struct{}, 1)}
	s.attempts, s.keepalive = map[uint64]*attempt{}, keepalive{roundTrip: roundTrip}
	s.health.Store(int32(unusable))
	s.timer = time.AfterFunc(quietWhenIdle, s.checkKeepalive)
	return s
}

func (s *stream) is(least health) bool { return s != nil && health(s.health.Load()) <= least }

func (s *stream) isIdle() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.attempts) == 0
}

// send queues an attempt at c. Unless it returns one, nothing was queued: either the stream has
// just become unusable, or there is an error.
func (s *stream) send(c *call) (*attempt, *Error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.is(slow) {
		return nil, nil
	}
	if s.outboxBytes >= maxOutboxBytes {
		return nil, newError(ErrOverloaded, ErrRetry, "this client sends faster than its node reads")
	}
	s.lastTag++
	a := &attempt{stream: s, tag: s.lastTag, isWatch: c.kind == kindWatch, news: c.news}
	s.attempts[a.tag] = a
	if a.isWatch {
		s.watches++
	}
	if s.keepalive.suspicion == stalled {
		a.hint()
	}
	now, due := time.Now(), s.keepalive.due
	left := c.deadline.Sub(now)
	timeout := min(max(left-s.keepalive.roundTrip-max(verdictSlack, left/10), left*3/4), c.attemptLimit())
	s.keepalive.handleSent(now, s.queue(a.tag, timeout, c.request), s.stake())
	a.overdue = now.Add(timeout + s.keepalive.roundTrip + time.Duration(s.outboxBytes)*timePerByte + overdueAfter)
	if s.keepalive.due != due {
		s.timer.Reset(s.keepalive.due.Sub(now))
	}
	return a, nil
}

// queue puts a tag and a timeout in front of a request that is already encoded. Protobuf reads two
// messages in a row as one with the fields of both.
func (s *stream) queue(tag uint64, timeout time.Duration, request []byte) (size int) {
	head := make([]byte, 0, 24)
	head = protowire.AppendVarint(protowire.AppendTag(head, fieldTag, protowire.VarintType), tag)
	head = protowire.AppendTag(head, fieldTimeout, protowire.VarintType)
	head = protowire.AppendVarint(head, uint64(max(timeout.Milliseconds(), 1)))
	size = len(head) + len(request)
	if len(s.outbox) == 0 || len(s.outbox[len(s.outbox)-1])+size > batchBytes {
		s.outbox = append(s.outbox, nil)
	}
	batch := &s.outbox[len(s.outbox)-1]
	*batch = protowire.AppendTag(*batch, fieldCalls, protowire.BytesType)
	*batch = append(append(protowire.AppendVarint(*batch, uint64(size)), head...), request...)
	s.outboxBytes += size
	s.wakeWriter()
	return size
}

// giveUp tells an attempt's call that it is lost, unless that has already been told its end.
func (s *stream) giveUp(a *attempt) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.take(a.tag) != nil {
		a.news <- news{attempt: a, lost: newError(ErrUnreachable, ErrRetry, "n%d is far behind", s.node)}
	}
}

// forget stops waiting for an attempt, which may yet be applied.
func (s *stream) forget(a *attempt) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.take(a.tag)
}

func (s *stream) take(tag uint64) *attempt {
	a := s.attempts[tag]
	if a != nil && a.isWatch {
		s.watches--
	}
	delete(s.attempts, tag)
	return a
}

// write sends whatever has queued up, until the connection ends.
func (s *stream) write(out pb.Data_StreamClient) {
	for {
		select {
		case <-out.Context().Done():
			return
		case <-s.wake:
		}
		s.mu.Lock()
		batches, ping := s.outbox, s.owesPing
		s.outbox, s.outboxBytes, s.owesPing = nil, 0, false
		s.mu.Unlock()
		for _, calls := range batches {
			var batch pb.CallBatch
			batch.ProtoReflect().SetUnknown(calls)
			if out.Send(&batch) != nil {
				return // The reader learns why.
			}
		}
		if ping && out.Send(&pb.CallBatch{Ping: true}) != nil {
			return
		}
	}
}

// handleBatch hands out the replies, and reports whether the stream has become usable.
func (s *stream) handleBatch(batch *pb.ReplyBatch) (revived bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, reply := range batch.Replies {
		if a := s.take(reply.Tag); a != nil {
			a.news <- news{attempt: a, reply: reply}
		}
	}
	now, wasUsable := time.Now(), s.is(slow)
	s.avoid = batch.Avoid
	s.keepalive.handleHeard(now, batch.Pong, s.stake())
	s.timer.Reset(s.keepalive.due.Sub(now))
	s.publishHealth()
	return s.is(slow) && !wasUsable
}

// handleEnd is called once the connection is gone, and no more batches will come.
func (s *stream) handleEnd(why *Error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.keepalive.suspicion = dead
	s.timer.Stop()
	s.publishHealth()
	s.loseAll(why)
}

func (s *stream) checkKeepalive() {
	s.mu.Lock()
	defer s.mu.Unlock()
	now := time.Now()
	if s.keepalive.check(now) {
		s.owesPing = true
		s.wakeWriter()
	}
	s.publishHealth()
	switch s.keepalive.suspicion {
	case stalled:
		for _, a := range s.attempts {
			a.hint()
		}
	case silent:
		s.loseAll(newError(ErrUnreachable, ErrRetry, "n%d went silent", s.node))
	case dead:
		s.hangUp()
		return
	}
	s.timer.Reset(s.keepalive.due.Sub(now))
}

func (s *stream) loseAll(why *Error) {
	for tag := range s.attempts {
		a := s.take(tag)
		a.news <- news{attempt: a, lost: why}
	}
}

func (s *stream) publishHealth() {
	switch {
	case s.avoid || s.keepalive.suspicion >= silent:
		s.health.Store(int32(unusable))
	case s.keepalive.suspicion == stalled:
		s.health.Store(int32(slow))
	default:
		s.health.Store(int32(healthy))
	}
}

func (s *stream) stake() stake {
	switch {
	case len(s.attempts) > s.watches:
		return stakeCalls
	case s.watches > 0 || s.avoid:
		return stakeWatches
	default:
		return stakeNothing
	}
}

func (s *stream) wakeWriter() {
	select {
	case s.wake <- struct{}{}:
	default:
	}
}

func (a *attempt) hint() {
	if !a.hinted && !a.isWatch {
		a.hinted = true
		a.news <- news{attempt: a}
	}
}
