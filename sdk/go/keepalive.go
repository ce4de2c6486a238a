package edgeward

import (
	"cmp"
	"time"
)

const (
	stallSlack = 4 * time.Millisecond
	silence    = 120 * time.Millisecond
	// TCP backs off on a dead path, so after this long a new connection will notice a return sooner.
	death = 2 * time.Second

	// A node that was silent and spoke again counts as starved for this long.
	starvedFor = 5 * time.Second
	// On a slow link, or while most nodes are starved, leaving one for another would only add load.
	// Each then gets this much longer before it is silent or dead.
	extra = 3 * time.Second
	// A message that takes this much longer than a round trip to arrive shows that the link is slow.
	slowMessage = 20 * time.Millisecond
	// A check that is later than this means that the client itself was held up.
	lateness = 2 * time.Millisecond

	// How long a stream may be quiet once the node has shown that it is only waiting for others.
	quietWithSlowCalls = 30 * time.Millisecond
	quietWithWatches   = 200 * time.Millisecond
	quietWhenIdle      = 2 * time.Second

	// A ping waits behind whatever was sent before it. This allows for a link of 10 MB/s.
	timePerByte = 100 * time.Nanosecond
)

// suspicion is how bad an unanswered ping looks. Each follows the one before.
type suspicion int

const (
	sound suspicion = iota
	// Probably a lost packet, which holds up the whole stream. Worth a hedge.
	stalled
	// Its calls must go elsewhere.
	silent
	// The connection must be replaced.
	dead
)

// stake is what depends on a stream, which decides how closely it is followed.
type stake int

const (
	stakeNothing stake = iota
	stakeWatches
	stakeCalls
)

// heard is what has come from a node: part of a batch, a whole one, or a whole one with a pong.
type heard int

const (
	heardPart heard = iota
	heardBatch
	heardPong
)

// keepalive tells a silent node from a slow call. It reads no clock.
//
// A call may rightly take hundreds of milliseconds, so its age says nothing about the node. When a
// stream with calls outstanding goes quiet, the client pings. The node answers that by itself, so
// only an unanswered ping counts against it.
type keepalive struct {
	roundTrip time.Duration
	suspicion suspicion
	// When check must next be called.
	due time.Time
	// When the oldest ping without a pong was sent, if any.
	pinged time.Time
	// When the pong was expected, if nothing at all has been heard since the last ping.
	expected time.Time
	// Whether a neighbour has found the node down since that ping.
	isSaidDown   bool
	unheardBytes int
	starvedUntil time.Time
	// When the message that is still arriving was first heard, if any.
	messageSince time.Time
}

func (p *keepalive) isPongLate(now time.Time) bool {
	return !p.pinged.IsZero() && now.Sub(p.pinged) >= p.roundTrip+silence
}

func (p *keepalive) isInSlowMessage(now time.Time) bool {
	return !p.messageSince.IsZero() && now.Sub(p.messageSince) >= p.roundTrip+slowMessage
}

// uploadTime is how long what has been sent since the node last spoke may take to reach it.
func (p *keepalive) uploadTime() time.Duration { return time.Duration(p.unheardBytes) * timePerByte }

func (p *keepalive) noteSent(now time.Time, bytes int, stake stake) {
	p.unheardBytes += bytes
	if due := now.Add(p.quiet(stake, heardBatch)); p.expected.IsZero() && due.Before(p.due) {
		p.due = due
	}
}

func (p *keepalive) noteHeard(now time.Time, heard heard, stake stake) {
	if p.messageSince = cmp.Or(p.messageSince, now); heard != heardPart {
		p.messageSince = time.Time{}
	}
	if heard == heardPong && !p.pinged.IsZero() {
		// One long stall must not blunt the detector for the next.
		sample := min(now.Sub(p.pinged), 4*p.roundTrip+stallSlack)
		p.roundTrip, p.pinged = (3*p.roundTrip+sample)/4, time.Time{}
	}
	if !p.expected.IsZero() && now.Sub(p.expected)-p.ownPause(now) >= silence {
		p.starvedUntil = now.Add(starvedFor)
	}
	if p.due.IsZero() {
		// The stream has just opened, and a ping will measure its round trip.
		p.due = now
	} else {
		p.due = now.Add(p.quiet(stake, heard))
	}
	p.expected, p.isSaidDown, p.unheardBytes, p.suspicion = time.Time{}, false, 0, sound
}

// noteSaidDown shortens the wait for a pong that is owed.
func (p *keepalive) noteSaidDown(now time.Time) {
	if p.isSaidDown = !p.expected.IsZero(); p.isSaidDown && now.Before(p.due) {
		p.due = now
	}
}

// check says whether to send a ping. It also gives the suspicion if that has grown, or else sound.
func (p *keepalive) check(now time.Time, isLenient bool) (ping bool, grown suspicion) {
	if now.Before(p.due) {
		return false, sound
	}
	if ping = p.expected.IsZero(); ping {
		p.pinged, p.expected = cmp.Or(p.pinged, now), now.Add(p.uploadTime()+p.roundTrip)
	} else {
		p.expected = p.expected.Add(p.ownPause(now))
	}
	for p.suspicion < dead {
		if p.due = p.expected.Add(p.grace(p.suspicion+1, isLenient)); now.Before(p.due) {
			break
		}
		p.suspicion++
		grown = p.suspicion
	}
	if isLenient && p.due.Sub(now) > silence {
		// The zone or the link may recover before then.
		p.due = now.Add(silence)
	}
	return ping, grown
}

// ownPause is how long the client itself must have been held up, which says nothing about the node.
func (p *keepalive) ownPause(now time.Time) time.Duration { return max(now.Sub(p.due)-lateness, 0) }

// grace is how late a pong must be for a degree of suspicion.
func (p *keepalive) grace(degree suspicion, isLenient bool) time.Duration {
	stall := stallSlack + p.roundTrip/2
	grace := [...]time.Duration{stalled: stall, silent: silence, dead: death}[degree]
	if p.isSaidDown && degree == silent {
		grace = min(grace, stall)
	}
	if isLenient && degree >= silent {
		return grace + extra
	}
	return grace
}

func (p *keepalive) quiet(stake stake, after heard) time.Duration {
	switch {
	// What seemed part of a batch may have been only HTTP/2's own frames, so it earns no longer.
	case after == heardPart, stake == stakeCalls && after == heardPong:
		return quietWithSlowCalls
	case stake == stakeCalls:
		// A write in the zone takes two round trips and a sync.
		return min(2*p.roundTrip+stallSlack, quietWithSlowCalls)
	case stake == stakeWatches:
		return quietWithWatches
	default:
		return quietWhenIdle
	}
}
