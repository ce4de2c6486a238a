package edgeward

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	pb "edgeward.dev/edgeward/edgewardv1"
	"google.golang.org/protobuf/proto"
)

const (
	// A node that answers pings may still be cut off from its peers, so it gets only this long at
	// first. The limit doubles with each failure.
	firstAttempt = time.Second
	maxTimeout   = 24 * time.Hour

	backoffMin         = 4 * time.Millisecond
	backoffMax         = 250 * time.Millisecond
	overloadBackoffMin = 20 * time.Millisecond
	// A retry with less time left than this would mostly turn a clean failure into an unknown one.
	shortestRetry = 40 * time.Millisecond

	// A node ends the whole stream over a batch that is too large, so none must be sent. These are
	// its limits, less room for what a batch holds besides one large call.
	maxRequestBytes = 8<<20 - 64
	maxSteps        = 1<<16 - 64

	// A call has its attempt and at most one hedge.
	maxLive = 2
)

type kind int

const (
	kindRead kind = iota
	kindWrite
	kindWatch
	// Never hedged: a second copy of a move could overtake somebody else's later one.
	kindPlacement
)

// call is one operation, from its start to its one result. It runs on its caller's goroutine.
type call struct {
	client *Client
	kind   kind
	// Encoded once, request ID and all. So every attempt is the same write, whatever the caller
	// does with its slices meanwhile.
	request  []byte
	id       RequestID
	hash     uint64
	deadline time.Time

	// Has room for all that the live attempts can be told, so that no stream ever waits for a call.
	news     chan news
	live     []*attempt
	failures int
	// The stream to pass over next time, if there is another.
	shun *stream
	// How many attempts were given up with no word from their nodes. After two, or one that was
	// overdue, that stream's whole site is passed over: its nodes often share a machine or a link.
	lapses int
	// Some attempt may have been applied. Nothing but a success ends that doubt.
	doubt bool
	// The last error that a node gave, and the last trouble with reaching one.
	verdict, trouble *Error
}

// call sends a request until it has a reply that is not an error, or must give up.
func (p Partition) call(ctx context.Context, kind kind, id RequestID, request *pb.Call) (*pb.Reply, error) {
	client := p.client
	client.counts.calls.Add(1)
	defer client.pending.Add(-1)
	if client.pending.Add(1) > client.maxPending {
		return nil, newError(ErrOverloaded, ErrRetry, "this client has too many calls under way")
	}
	encoded, refusal := encode(request)
	if refusal != nil {
		return nil, refusal
	}
	if _, limited := ctx.Deadline(); !limited {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, client.timeout)
		defer cancel()
	}
	c := call{client: client, kind: kind, request: encoded, id: id, hash: client.leaders.hash(p)}
	c.deadline, _ = ctx.Deadline()
	c.news = make(chan news, 2*maxLive)
	reply := c.run(ctx)
	for _, a := range c.live {
		a.stream.forget(a)
	}
	if reply == nil {
		return nil, c.failure(ctx.Err())
	}
	client.hedges.earn()
	client.overloadRetries.earn()
	return reply, nil
}

func encode(request *pb.Call) ([]byte, *Error) {
	transact := request.GetTransact()
	steps := len(transact.GetConditions()) + len(transact.GetActions()) + len(request.GetIssuePartition().GetActions())
	if steps > maxSteps {
		return nil, newError(ErrTooManySteps, ErrRefused, "%d conditions and actions are too many", steps)
	}
	encoded, err := proto.Marshal(request)
	if err != nil {
		return nil, newError(ErrMalformed, ErrRefused, "the request cannot be encoded: %v", err)
	}
	if len(encoded) > maxRequestBytes {
		return nil, newError(ErrRequestTooLarge, ErrRefused, "%d bytes is too large", len(encoded))
	}
	return encoded, nil
}

// run gives nil if the call has failed.
func (c *call) run(ctx context.Context) *pb.Reply {
	for c.start(ctx) {
		var last news
		for len(c.live) > 0 {
			select {
			case <-ctx.Done():
				return nil
			case <-c.overdue():
				c.lapse()
				last = <-c.news
			case last = <-c.news:
			}
			if c.handle(last) {
				return last.reply
			}
		}
		// An attempt that was lost with its node goes elsewhere at once.
		if last.lost == nil && !c.backOff(ctx) {
			return nil
		}
		c.client.counts.retries.Add(1)
	}
	return nil
}

// overdue fires when the latest attempt is. Other kinds of call give their node all their time.
func (c *call) overdue() <-chan time.Time {
	if c.kind != kindRead && c.kind != kindWrite {
		return nil
	}
	return time.After(time.Until(c.live[len(c.live)-1].overdue))
}

// lapse ends every live attempt, each of which then has its news.
func (c *call) lapse() {
	c.lapses = max(c.lapses, 2)
	for _, a := range c.live {
		a.stream.giveUp(a)
	}
}

// start sends an attempt, waiting for a usable node if it must.
func (c *call) start(ctx context.Context) bool {
	router, hints := c.client.router, c.client.leaders
	for ctx.Err() == nil {
		// Taken before looking, so that no change is missed.
		weather := router.weather.Load()
		if router.ctx.Err() != nil {
			c.verdict = newError(ErrUnreachable, ErrRefused, "the client is closed")
			return false
		}
		var s *stream
		if c.lapses >= 2 && c.shun != nil {
			s = router.choose(c.hash, hints, func(s *stream) bool { return s.is(slow) && s.site != c.shun.site })
		}
		if s == nil {
			s = router.choose(c.hash, hints, func(s *stream) bool { return s.is(slow) && s != c.shun })
		}
		if s == nil && c.shun.is(slow) {
			s = c.shun
		}
		if s != nil {
			if refusal := c.send(s); refusal != nil {
				c.verdict = refusal
				return false
			} else if len(c.live) > 0 {
				return true
			}
			continue
		}
		trouble := weather.troubleFor(router.dialer.token.Load())
		c.trouble = cmp.Or(trouble, c.trouble)
		if trouble != nil && trouble.Fate == ErrRefused {
			// Such as an expired token, which no amount of waiting mends.
			c.verdict = trouble
			return false
		}
		select {
		case <-weather.changed:
		case <-router.ctx.Done():
		case <-ctx.Done():
		}
	}
	return false
}

func (c *call) send(s *stream) *Error {
	a, refusal := s.send(c)
	if a != nil {
		c.live = append(c.live, a)
	}
	return refusal
}

// handle reports whether the news is the call's success.
func (c *call) handle(n news) bool {
	if n.reply == nil && n.lost == nil {
		c.hedge(n.attempt.stream)
		return false
	}
	c.live = slices.DeleteFunc(c.live, func(a *attempt) bool { return a == n.attempt })
	if n.lost != nil {
		c.doubt, c.trouble, c.shun = true, n.lost, n.attempt.stream
		c.lapses++
		return false
	}
	if leader := leaderIn(n.reply); leader != nil {
		c.client.leaders.set(c.hash, *leader)
	}
	if n.reply.Response != nil && n.reply.GetError() == nil {
		return true
	}
	c.verdict, c.shun = errorFrom(n.reply.GetError()), n.attempt.stream
	c.verdict.Message = cmp.Or(c.verdict.Message, "the node's reply is empty")
	c.doubt = c.doubt || c.verdict.Fate == ErrUnknownOutcome
	c.failures++
	if c.verdict.Reason == ErrOverloaded {
		// Another node would only forward to the same overloaded leader.
		c.shun = nil
		c.client.counts.overloads.Add(1)
	}
	return false
}

// hedge sends a second attempt around a stalled stream, if the budget allows.
func (c *call) hedge(around *stream) {
	if len(c.live) == maxLive || c.kind == kindPlacement {
		return
	}
	isClear := func(s *stream) bool { return s.is(healthy) && s != around }
	s := c.client.router.choose(c.hash, c.client.leaders, isClear)
	if s != nil && c.client.hedges.spend() && c.send(s) == nil {
		c.client.counts.hedges.Add(1)
	}
}

// backOff waits after a node's error, and reports whether to try again.
func (c *call) backOff(ctx context.Context) bool {
	if c.verdict.Fate == ErrRefused || c.verdict.Reason == ErrRequestIDExpired || c.verdict.Reason == ErrRequestIDFromFuture {
		return false
	}
	least, overloaded := backoffMin, c.verdict.Reason == ErrOverloaded
	if overloaded {
		least = overloadBackoffMin
	}
	pause := backoff(least, backoffMax, c.failures)
	return pause+shortestRetry < time.Until(c.deadline) &&
		(!overloaded || c.client.overloadRetries.spend()) &&
		sleep(ctx, pause)
}

func (c *call) attemptLimit() time.Duration {
	if c.kind == kindRead || c.kind == kindWrite {
		return firstAttempt << min(c.failures+c.lapses/2, 3)
	}
	return maxTimeout
}

// failure claims only what is true of all the attempts. Reporting the last one's fate would be the
// tempting mistake: a clean refusal says nothing about an earlier attempt that went unanswered.
func (c *call) failure(cause error) *Error {
	failure := *newError(ErrTimedOut, ErrRetry, "no answer came in time")
	switch {
	case errors.Is(cause, context.Canceled):
		failure.Message = "the call was cancelled"
	case c.verdict != nil:
		failure = *c.verdict
	case len(c.live) == 0 && c.trouble != nil:
		failure = *c.trouble
	}
	if failure.cause = cause; cause == nil && failure.Reason == ErrTimedOut {
		// The node is told to give up just before the deadline.
		failure.cause = context.DeadlineExceeded
	}
	changesThings := c.kind == kindWrite || c.kind == kindPlacement
	if changesThings && (c.doubt || len(c.live) > 0) {
		if failure.Fate != ErrUnknownOutcome {
			failure.Message += "; an attempt went unanswered, so the outcome is unknown"
		}
		failure.Fate, failure.RequestID = ErrUnknownOutcome, c.id
	} else if failure.Fate == ErrUnknownOutcome && failure.Reason != ErrRequestIDExpired {
		failure.Fate = ErrRetry
	}
	return &failure
}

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
	case *pb.Reply_Location:
		return &response.Location.Leader
	default:
		return nil
	}
}
