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

// The client's link counts as slow for this long after a message was seen to cross it slowly.
const slowLinkFor = 2 * time.Second

// For how long after a reply more may be on their way.
const delivering = 2 * time.Second

// dispatcher decides where and when each call is sent, sent again or given up, as
// docs/reference/sdk-behaviour.md specifies.
//
// It has no goroutine of its own. Callers, the streams' readers and writers, and their timers enter
// through start, abandon, close and the methods named handle, which take the lock. All other methods
// expect it to be held.
//
// Only a few goroutines ever wait for that lock, however many calls there are. It is handed on in
// order, so a stream would otherwise read and write only once for each crowd of callers.
type dispatcher struct {
	mu sync.Mutex
	// The calls that are yet to be started, the newest first.
	arrivals atomic.Pointer[call]
	// A caller whose call has been started takes this before the lock.
	turnstile sync.Mutex

	routes  *routes
	leaders *leaders
	budget  budget
	// The calls under way, by serial number, and those of them that wait for any usable node.
	calls    map[uint64]*call
	parked   map[*call]struct{}
	maxCalls int
	// Why the last connection failed, for calls that never hear from a node.
	trouble *Error
	// All streams share the link, so until then another copy of a call would only slow it further.
	linkSlowUntil time.Time
	closed        bool
	stats         Stats
}

func newDispatcher(routes *routes, maxCalls int) *dispatcher {
	return &dispatcher{
		routes: routes, leaders: newLeaders(), calls: map[uint64]*call{}, parked: map[*call]struct{}{},
		maxCalls: maxCalls, trouble: newError(ErrUnreachable, ErrRetry, "no node is serving"),
	}
}

// start leaves the call to a caller that is waiting for the lock already, if there is one.
func (d *dispatcher) start(c *call) {
	for {
		before := d.arrivals.Load()
		if c.nextArrival = before; !d.arrivals.CompareAndSwap(before, c) {
			continue
		}
		if before == nil {
			d.mu.Lock()
			defer d.mu.Unlock()
			d.startArrivals()
		}
		return
	}
}

func (d *dispatcher) startArrivals() {
	var oldest *call
	for c := d.arrivals.Swap(nil); c != nil; {
		c.nextArrival, oldest, c = oldest, c, c.nextArrival
	}
	for now := time.Now(); oldest != nil; {
		// A call that has failed is its caller's again.
		c := oldest
		oldest = c.nextArrival
		d.begin(now, c)
	}
}

func (d *dispatcher) begin(now time.Time, c *call) {
	d.stats.Calls++
	c.serial = d.stats.Calls
	switch {
	case d.closed:
		d.fail(c, clientClosed())
	case len(d.calls) >= d.maxCalls:
		d.fail(c, newError(ErrOverloaded, ErrRetry, "this client has too many calls under way"))
	default:
		d.calls[c.serial], c.since = c, now
		if d.route(now, c); c.stream != nil {
			c.stream.demand++
		}
	}
}

// lockAsCaller takes the lock for a caller that has called start.
func (d *dispatcher) lockAsCaller() {
	d.turnstile.Lock()
	defer d.turnstile.Unlock()
	d.mu.Lock()
	d.startArrivals()
}

// abandon ends a call whose context has ended, unless it has its result already.
func (d *dispatcher) abandon(c *call, cause error) {
	d.lockAsCaller()
	defer d.mu.Unlock()
	if c.place != ended {
		d.expire(c, cause)
	}
}

// close fails every call, now and from now on.
func (d *dispatcher) close() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.closed = true
	for _, c := range d.calls {
		c.verdict = clientClosed()
		d.fail(c, nil)
	}
}

func (d *dispatcher) handleTimer(c *call) {
	d.lockAsCaller()
	defer d.mu.Unlock()
	now := time.Now()
	if c.place == ended || now.Before(c.due) {
		return // The call moved on while its goroutine waited for the lock.
	}
	// A node answers every call in time, so one that is late while replies arrive is behind those.
	isBehind := c.place == sent && now.Sub(c.stream.servedAt) < delivering
	switch isRenewed := (isBehind || now.Before(d.linkSlowUntil)) && c.renew(now); {
	case isRenewed && c.place == sent:
		c.wakeAt(now, c.deadline)
	case isRenewed && c.place != resting:
		c.wakeAt(now, c.cutoff())
	case !now.Before(c.deadline):
		d.expire(c, context.DeadlineExceeded)
	case c.place == resting:
		d.retry(now, c)
	case c.place != sent:
		d.giveUp(now, c)
	case !d.hedge(now, c, needMedium):
		d.doubt(now, c.stream)
		c.hedgeAt(now, now.Add(budgetPause()))
	}
}

// doubt notes that a call has had no service through a stream. A player has no other to try, and so
// looks for one, unless its link is so slow that every call is late.
func (d *dispatcher) doubt(now time.Time, s *stream) {
	if d.routes.seat != nil && d.routes.home[s.link.node] != nil && !now.Before(d.linkSlowUntil) {
		d.routes.seat.doubt(now, s)
	}
}

// handleBatch takes what a node has sent. The first batch makes the stream its link's.
func (d *dispatcher) handleBatch(s *stream, batch *pb.ReplyBatch) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if s.hasEnded() {
		return
	}
	now, before := time.Now(), s.link.standing()
	s.link.stream, s.link.failed, s.link.failures = s, false, 0
	s.noteAdvice(batch)
	for _, node := range batch.Down {
		if l := d.routes.home[node]; l != nil && l.stream != nil {
			l.stream.keepalive.noteSaidDown(now)
			l.stream.setTimer(now)
		}
	}
	for _, reply := range batch.Replies {
		d.noteReply(now, s, reply)
	}
	// A node answers a ping at once, so a push that is still ahead of the pong was long on its way.
	isLate := !batch.Pong && s.keepalive.isPongLate(now) && slices.ContainsFunc(batch.Replies, (*pb.Reply).GetMore)
	if batch.Receiving || isLate {
		d.linkSlowUntil = now.Add(slowLinkFor)
	}
	if batch.Pong {
		s.noteHeard(now, heardPong)
	} else {
		s.noteHeard(now, heardBatch)
	}
	for _, c := range s.excess(now) {
		d.giveUp(now, c)
	}
	if s.sendHeld(now); s.link.standing() != before {
		d.chooseAgain(now)
	}
}

// handleWriter swaps what waits to be written to a stream for an empty outbox.
func (d *dispatcher) handleWriter(s *stream, empty outbox) (full outbox, demand uint64) {
	d.mu.Lock()
	defer d.mu.Unlock()
	full, s.outbox = s.outbox, empty
	if s.holdsCalls() {
		s.sendHeld(time.Now())
	}
	return full, s.demand
}

// handleKeepalive pings a stream that has been quiet, or acts on a ping that has had no answer.
func (d *dispatcher) handleKeepalive(s *stream) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if s.link.stream != s {
		return
	}
	now, before := time.Now(), s.link.standing()
	if s.checkProgress(now) {
		d.linkSlowUntil = now.Add(slowLinkFor)
	}
	switch s.checkKeepalive(now, now.Before(d.linkSlowUntil) || d.routes.isZoneStarved(now)) {
	case stalled:
		// A stream with no room is late because of load, which a hedge would add to.
		if s.hasRoom() {
			for c := range s.awaited {
				if c.mayHedgeStall() {
					d.hedge(now, c, needLow)
				}
			}
		}
	case silent:
		d.trouble = newError(ErrUnreachable, ErrRetry, "n%d went silent", s.link.node)
		d.retryLost(now, s)
	case dead:
		d.endStreams(s)
	}
	if s.link.standing() != before {
		d.chooseAgain(now)
	}
}

// handleEnd takes the news that a link's connection is over. The stream is nil if it never opened.
// It gives the pause before the next. A player's link is stopped, since its seat chooses the next.
func (d *dispatcher) handleEnd(running context.Context, l *link, s *stream, why *Error) time.Duration {
	d.mu.Lock()
	defer d.mu.Unlock()
	if s != nil {
		d.endStreams(s)
	}
	if running.Err() != nil {
		// The link was stopped. If that was for a new token, a refusal of the old one means nothing.
		return 0
	}
	pause := why.retryAfter + backoff(reconnectMin, reconnectMax, l.failures)
	if l.failures, l.dueAt = l.failures+1, time.Now().Add(pause); d.routes.seat != nil {
		l.stop()
		l.stop = nil
	}
	if s != nil && (why.Reason == ErrMalformed || why.Reason == ErrRequestTooLarge) {
		// A batch that a node could not read says nothing about the calls that wait.
		why = newError(ErrUnreachable, ErrRetry, "%s", why.Message)
	}
	l.failed, d.trouble = true, why
	if why.Fate == ErrRefused && d.routes.bestStanding() > slow {
		// Such as an expired token, which no amount of waiting mends.
		for c := range d.parked {
			d.fail(c, why)
		}
	}
	return pause
}

// endStreams ends all the streams first, so that no call moves from one of them to the next.
func (d *dispatcher) endStreams(streams ...*stream) {
	now := time.Now()
	for _, s := range streams {
		s.end()
	}
	for _, s := range streams {
		for _, c := range s.allHeld() {
			d.park(now, c)
		}
		d.retryLost(now, s)
	}
	if len(streams) > 0 {
		d.chooseAgain(now)
	}
}

// retryLost retries the calls on a stream that is no longer usable, with no pause.
func (d *dispatcher) retryLost(now time.Time, s *stream) {
	for c := range s.awaited {
		d.rest(c)
		d.retry(now, c)
	}
}

// route gives a resting call to the best stream, or parks it.
func (d *dispatcher) route(now time.Time, c *call) {
	way, leader := d.approach(c)
	if c.kind == kindWatch {
		way = wayWatch
	}
	c.destination = destination{c.keyspace, way}
	s := d.routes.choose(c.hash, leader, c.leaving, nil)
	if c.verdict != nil && c.verdict.Reason == ErrUnavailable {
		// A few partitions can be served only on the far side of a cut.
		node, _, known := d.leaders.get(c.hash)
		if l := d.routes.home[node]; known && l != nil && l != c.leaving && l.standing() == cutOff {
			s = l.stream
		}
	}
	if s == nil {
		d.park(now, c)
		return
	}
	if s.isStalled() && s.hasRoom() {
		s = cmp.Or(d.hedgeTarget(now, c, s, needLow), s)
	}
	s.offer(now, c)
}

// approach gives the way to the leader of the call's partition, and the node to ask: that leader, or
// else a stand-in. That is its successor, or for a distant leader the site's own, which is awake
// anyway. A backlog is left to spread over the nearest nodes, and the link is nil then.
func (d *dispatcher) approach(c *call) (way, *link) {
	leader, successor, known := d.leaders.get(c.hash)
	if l := d.routes.home[leader]; known && l != nil && l.standing() <= slow {
		return wayDirect, l
	}
	if zone, exists := d.routes.zones[leader]; known && exists {
		l := d.routes.home[successor]
		if l == nil && d.routes.home[leader] == nil {
			l = d.routes.siteLeader
		}
		if l != nil && l.stream != nil && l.stream.isClear() {
			return zone, l
		}
		return zone, nil
	}
	return wayUnknown, d.routes.siteLeader
}

func (d *dispatcher) park(now time.Time, c *call) {
	d.rest(c)
	c.place, d.parked[c] = parked, struct{}{}
	c.wakeAt(now, c.cutoff())
}

// rest takes a call from wherever it waits. A success of an attempt that was sent still counts.
func (d *dispatcher) rest(c *call) {
	switch c.place {
	case parked:
		delete(d.parked, c)
	case held:
		c.stream.held.remove(c)
	case sent:
		c.stream.forget(c)
		c.leaving = c.stream.link
	}
	c.place, c.stream = resting, nil
}

// chooseAgain lets every parked or held call choose its node again, the oldest first.
// So do those that a node which is cut off may never answer.
func (d *dispatcher) chooseAgain(now time.Time) {
	for s := range d.routes.streams() {
		if !s.isCutOff() || d.routes.bestStanding() > slow {
			continue
		}
		for _, c := range slices.Collect(maps.Keys(s.awaited)) {
			if now.Before(c.cutoff()) {
				d.rest(c)
				d.retry(now, c)
			}
		}
	}
	waiting := slices.Collect(maps.Keys(d.parked))
	for s := range d.routes.streams() {
		waiting = append(waiting, s.movable(now)...)
	}
	// The timers of the others are due, and will say why they fail.
	waiting = slices.DeleteFunc(waiting, func(c *call) bool { return !now.Before(c.cutoff()) })
	slices.SortFunc(waiting, func(a, b *call) int { return a.since.Compare(b.since) })
	for _, c := range waiting {
		d.rest(c)
	}
	for _, c := range waiting {
		d.route(now, c)
	}
}

// hedge sends a call that is sent through another node too, and reports whether it did.
func (d *dispatcher) hedge(now time.Time, c *call, need need) bool {
	s := d.hedgeTarget(now, c, c.stream, need)
	if s != nil {
		d.rest(c)
		c.since = now
		s.offer(now, c)
	}
	return s != nil
}

// hedgeTarget gives another stream that can take the call at once, if the budget pays for that.
func (d *dispatcher) hedgeTarget(now time.Time, c *call, late *stream, need need) *stream {
	if !c.mayHedge(now) || now.Before(d.linkSlowUntil) {
		return nil
	}
	isClear := func(s *stream) bool { return s != late && s.isClear() }
	_, leader := d.approach(c)
	s := d.routes.choose(c.hash, leader, late.link, isClear)
	if s != nil && s.isCutOff() && !late.isCutOff() {
		s = nil
	}
	if s == nil || !d.budget.spend(now, need) {
		return nil
	}
	d.stats.Hedges++
	return s
}

// retry makes the next attempt at a resting call, or lets it rest on until the budget allows one.
func (d *dispatcher) retry(now time.Time, c *call) {
	need := needHigh
	if c.attempts > 1 {
		need = needMedium
	}
	switch left := c.cutoff().Sub(now); {
	case left <= 0:
		d.giveUp(now, c)
	// A watch has one step under way at a time, so its retries cannot multiply.
	case c.kind == kindWatch || d.budget.spend(now, need) || c.isForsaken(now):
		d.stats.Retries++
		c.since, c.wasRetried = now, c.kind != kindWatch
		d.route(now, c)
	default:
		c.wakeAt(now, now.Add(min(budgetPause(), left)))
	}
}

func (d *dispatcher) noteReply(now time.Time, s *stream, reply *pb.Reply) {
	c := d.calls[reply.Tag>>attemptBits]
	if c == nil {
		return
	}
	if leader := leaderIn(reply); leader != nil {
		d.leaders.set(c.hash, *leader, *cmp.Or(reply.Successor, leader))
		d.routes.noteLeader(*leader)
	}
	if reply.Response != nil && reply.GetError() == nil {
		s.servedAt = now
	}
	if reply.More {
		if c.push != nil {
			c.push(reply)
		}
		return
	}
	if reply.Response != nil && reply.GetError() == nil {
		// It may answer an earlier attempt: they all have one request ID, and so one result.
		d.budget.earn(c.wasRetried && c.place == sent && reply.Tag == c.tag())
		d.finish(c, result{reply: reply})
		return
	}
	err := errorFrom(reply.GetError())
	err.Message = cmp.Or(err.Message, "the node's reply is empty")
	if err.Reason == ErrNoSuchKeyspace {
		// A node doubts it only for the sake of other attempts, and those are counted here.
		err.Fate = ErrRefused
	}
	if c.noteError(err); c.place != sent || reply.Tag != c.tag() {
		return
	}
	d.rest(c)
	isFinal := err.Fate == ErrRefused || err.Reason == ErrRequestIDExpired || err.Reason == ErrRequestIDFromFuture
	if err.Reason == ErrUnavailable || err.Reason == ErrTimedOut {
		d.doubt(now, s)
	}
	if err.Reason == ErrOverloaded {
		d.stats.Overloads++
		// Another node would only forward to the same overloaded leader.
		c.leaving, isFinal = nil, isFinal || s.maxWait > 0
	}
	wait := fromMillis(reply.GetError().GetRetryAfterMs())
	c.excuse(wait)
	retryAt := now.Add(wait + c.pause(wait))
	if isFinal || !retryAt.Before(c.cutoff()) {
		d.fail(c, err)
		return
	}
	c.wakeAt(now, retryAt)
}

// giveUp ends a call that is not sent and will get no more attempts. If no node has said why, its
// earlier attempts have until the deadline.
func (d *dispatcher) giveUp(now time.Time, c *call) {
	switch {
	case c.place == held:
		d.stats.Overloads++
		d.fail(c, c.stream.noRoom())
	case c.place == parked && d.routes.bestStanding() == avoided:
		d.fail(c, newError(ErrNotServing, ErrRetry, "every node in reach has asked to be avoided"))
	case c.verdict != nil:
		d.fail(c, c.verdict)
	default:
		d.rest(c)
		c.wakeAt(now, c.deadline)
	}
}

// expire ends a call whose time is up, or whose caller has cancelled it.
func (d *dispatcher) expire(c *call, cause error) {
	why := d.trouble
	switch c.place {
	case sent:
		why = timeIsUp()
	case held:
		why = c.stream.noRoom()
	}
	d.finish(c, result{err: c.failure(why, cause)})
}

func (d *dispatcher) fail(c *call, otherwise *Error) {
	d.finish(c, result{err: c.failure(otherwise, nil)})
}

// finish gives a call back to its caller, who may use it again at once.
func (d *dispatcher) finish(c *call, r result) {
	d.rest(c)
	delete(d.calls, c.serial)
	c.place = ended
	c.done <- r
}

func clientClosed() *Error { return newError(ErrUnreachable, ErrRefused, "the client is closed") }
