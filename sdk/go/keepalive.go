package edgeward

import "time"

const (
	stallSlack = 4 * time.Millisecond
	silence    = 120 * time.Millisecond
	// TCP backs off on a dead path, so after this long a new connection will notice a return sooner.
	death = 2 * time.Second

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
	// Whether nothing at all has been heard since the last ping.
	waiting      bool
	unheardBytes int
}

func (p *keepalive) handleSent(now time.Time, bytes int, stake stake) {
	p.unheardBytes += bytes
	if due := now.Add(p.quiet(stake, false)); !p.waiting && due.Before(p.due) {
		p.due = due
	}
}

func (p *keepalive) handleHeard(now time.Time, pong bool, stake stake) {
	if pong && !p.pinged.IsZero() {
		// One long stall must not blunt the detector for the next.
		sample := min(now.Sub(p.pinged), 4*p.roundTrip+stallSlack)
		p.roundTrip, p.pinged = (3*p.roundTrip+sample)/4, time.Time{}
	}
	p.due = now.Add(p.quiet(stake, pong))
	p.waiting, p.unheardBytes, p.suspicion = false, 0, sound
}

// check takes the step that is due: first a ping, and then one more degree of suspicion at a time.
// Each wait is counted from now, so a client that was itself paused does not blame its nodes.
func (p *keepalive) check(now time.Time) (ping bool) {
	if now.Before(p.due) || p.suspicion == dead {
		return false
	}
	if !p.waiting {
		if p.pinged.IsZero() {
			p.pinged = now
		}
		queueing := time.Duration(p.unheardBytes) * timePerByte
		p.waiting, p.due = true, now.Add(queueing+p.roundTrip*3/2+stallSlack)
		return true
	}
	p.suspicion++
	if p.suspicion == stalled {
		p.due = now.Add(silence)
	} else {
		p.due = now.Add(death)
	}
	return false
}

func (p *keepalive) quiet(stake stake, afterPong bool) time.Duration {
	switch {
	case stake == stakeCalls && afterPong:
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
