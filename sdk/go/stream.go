package edgeward

import (
	"cmp"
	"context"
	"math"
	"slices"
	"sync/atomic"
	"time"

	pb "edgeward.dev/edgeward/edgewardv1"
)

const (
	// The least time between two searches for calls that have been held for too long.
	shedGap = 20 * time.Millisecond
	// This many bytes with no whole batch are part of a large one, and not just HTTP/2's own frames.
	progressBytes = 1 << 10
)

// stream is one open connection to a node: what the node has granted, the calls held back for it,
// and the attempts on it. The dispatcher's lock guards it.
type stream struct {
	link *link
	// Ends with the connection.
	ctx    context.Context
	hangUp context.CancelFunc

	advice
	// How many attempts have been sent, and how many new calls have chosen this stream.
	sent, demand uint64
	held         destinations
	// The held calls that have too little time left for a starved node. They go first once it is well.
	deferred fairQueue
	shedAt   time.Time
	// The calls whose latest attempt is here, and how many of them are watches.
	awaited map[*call]struct{}
	watches int
	// When a call last succeeded here, and until when a player doubts it. That is zero if it does not.
	servedAt, doubtedUntil time.Time

	outbox outbox
	// Tells the writer that the outbox has something.
	wake chan struct{}

	keepalive keepalive
	// The bytes that the connection has read since the node was last heard.
	received *atomic.Uint64
	timer    *time.Timer
	timerDue time.Time
}

// advice is what the node's latest batch said.
type advice struct {
	callLimit        uint64
	destinationLimit int
	maxWait, minTime time.Duration
	avoid, slow      bool
	cutOff           bool
}

func (s *stream) hasEnded() bool { return s.ctx.Err() != nil }

func (s *stream) isStalled() bool { return s.keepalive.suspicion != sound }

// hasRoom reports whether a call that came now would be sent at once.
func (s *stream) hasRoom() bool { return s.held.holdsNone() && s.maySend() }

func (s *stream) isClear() bool { return !s.isStalled() && s.hasRoom() }

func (s *stream) isCutOff() bool { return s.cutOff || !s.doubtedUntil.IsZero() }

// isDoubtful reports whether it has served nothing lately, though it is neither busy nor late.
func (s *stream) isDoubtful(now time.Time) bool {
	return s.maxWait == 0 && s.minTime == 0 && s.isClear() && !s.isCutOff() && now.Sub(s.servedAt) >= unserved
}

func (s *stream) holdsCalls() bool { return !s.held.holdsNone() || !s.deferred.isEmpty() }

func (s *stream) allHeld() []*call { return s.findHeld(func(*call) bool { return true }) }

func (s *stream) findHeld(while func(*call) bool) []*call {
	return append(s.deferred.firstOfEachLane(while), s.held.firstOfEachLane(while)...)
}

// movable gives the held calls that may choose another node. A starved node keeps those that are too
// late for it. Its peers may share its trouble, and seem quick only because they are idle.
func (s *stream) movable(now time.Time) []*call {
	return slices.DeleteFunc(s.allHeld(), func(c *call) bool { return !s.avoid && !s.isInTimeFor(now, c) })
}

func (s *stream) isInTimeFor(now time.Time, c *call) bool {
	return s.minTime == 0 || c.hasTimeLeft(now, s.minTime)
}

func (s *stream) maySend() bool { return s.limit() == math.MaxInt }

// limit lets a call be sent now if fewer than this many for its destination are awaited.
func (s *stream) limit() int {
	switch {
	case s.outbox.isFull() || s.link.standing() > cutOff:
		return 0
	case s.sent < s.callLimit:
		return math.MaxInt
	default:
		// Only calls that others have crowded out may pass the stream's limit.
		return min(s.destinationLimit, (len(s.awaited)-s.watches+1)/2)
	}
}

func (s *stream) noRoom() *Error {
	return newError(ErrOverloaded, ErrRetry, "n%d had no room for the call in time", s.link.node)
}

// offer sends an attempt at a resting call, or holds the call until the node has room.
func (s *stream) offer(now time.Time, c *call) {
	c.stream = s
	if s.held.isClear(c.destination, s.limit()) && s.isInTimeFor(now, c) {
		s.send(now, c)
		return
	}
	c.place = held
	s.hold(now, c)
	c.wakeAt(now, c.cutoff())
	s.noteSent(now, 0)
}

func (s *stream) hold(now time.Time, c *call) {
	if s.isInTimeFor(now, c) {
		s.held.hold(c)
	} else {
		s.deferred.push(c)
	}
}

func (s *stream) sendHeld(now time.Time) {
	for c := s.nextHeld(); c != nil; c = s.nextHeld() {
		switch {
		case !now.Before(c.cutoff()):
			// Its timer is due, and will end it.
			c.place, c.stream, c.verdict = resting, nil, cmp.Or(c.verdict, s.noRoom())
		case s.isInTimeFor(now, c):
			s.send(now, c)
		default:
			s.deferred.push(c)
		}
	}
}

func (s *stream) nextHeld() *call {
	if s.minTime == 0 && !s.deferred.isEmpty() && s.maySend() {
		return s.deferred.pop()
	}
	return s.held.release(s.limit())
}

func (s *stream) send(now time.Time, c *call) {
	if c.verdict == nil && now.Sub(c.since) > c.timeout/2 {
		// If the call fails, this wait is why, unless a node gives a better reason.
		c.verdict = s.noRoom()
	}
	timeout := c.beginAttempt(now, s.keepalive.roundTrip)
	c.place, c.sentAt, s.awaited[c] = sent, now, struct{}{}
	s.held.countAwaited(c.destination, 1)
	if s.sent++; c.kind == kindWatch {
		s.watches++
	}
	s.wakeWriter()
	s.noteSent(now, s.outbox.push(c.tag(), timeout, c.request))
	c.hedgeAt(now, now.Add(s.keepalive.uploadTime()+patience<<min(c.attempts-1, 8)))
}

// forget stops waiting for a call's attempt, which may yet be applied.
func (s *stream) forget(c *call) {
	s.held.countAwaited(c.destination, -1)
	if delete(s.awaited, c); c.kind == kindWatch {
		s.watches--
	}
}

// excess gives the calls that have been held for longer than the node advises. Asking once for each
// batch is enough, since a stream that holds calls is pinged.
func (s *stream) excess(now time.Time) []*call {
	if s.maxWait == 0 || now.Before(s.shedAt) {
		return nil
	}
	s.shedAt = now.Add(shedGap)
	return s.findHeld(func(c *call) bool { return now.Sub(c.since) > s.maxWait })
}

func (s *stream) noteAdvice(batch *pb.ReplyBatch) {
	s.advice = advice{batch.CallLimit, int(batch.DestinationLimit), fromMillis(batch.MaxWaitMs), fromMillis(batch.MinTimeMs), batch.Avoid, batch.Slow, batch.CutOff}
}

func (s *stream) noteSent(now time.Time, bytes int) {
	s.keepalive.noteSent(now, bytes, s.stake())
	s.setTimer(now)
}

func (s *stream) noteHeard(now time.Time, heard heard) {
	s.received.Store(0)
	s.keepalive.noteHeard(now, heard, s.stake())
	s.setTimer(now)
}

// checkProgress hears any part of a batch that has come, and reports whether that shows a slow link.
func (s *stream) checkProgress(now time.Time) bool {
	if s.received.Load() < progressBytes {
		return false
	}
	s.noteHeard(now, heardPart)
	s.sendHeld(now)
	return s.keepalive.isInSlowMessage(now)
}

// checkKeepalive sends a ping if one is due. It gives the suspicion if that has grown, or else sound.
func (s *stream) checkKeepalive(now time.Time, isLenient bool) suspicion {
	ping, grown := s.keepalive.check(now, isLenient)
	if ping {
		s.wakeWriter()
		s.outbox.ping = true
	}
	s.timerDue = time.Time{}
	s.setTimer(now)
	return grown
}

// setTimer only ever brings the timer forward. Every batch puts off the next ping, and a check that
// comes too early costs less than moving the timer each time.
func (s *stream) setTimer(now time.Time) {
	if due := s.keepalive.due; s.timerDue.IsZero() || due.Before(s.timerDue) {
		s.timerDue = due
		s.timer.Reset(due.Sub(now))
	}
}

func (s *stream) stake() stake {
	switch {
	case len(s.awaited) > s.watches || s.holdsCalls():
		return stakeCalls
	case s.watches > 0 || s.avoid || s.slow:
		return stakeWatches
	default:
		return stakeNothing
	}
}

// wakeWriter must be called before something is put in the outbox.
func (s *stream) wakeWriter() {
	if s.outbox.isEmpty() {
		select {
		case s.wake <- struct{}{}:
		default:
		}
	}
}

func (s *stream) end() {
	if s.link.stream == s {
		s.link.stream = nil
	}
	s.timer.Stop()
	s.hangUp()
}

func fromMillis(ms uint32) time.Duration { return time.Duration(ms) * time.Millisecond }
