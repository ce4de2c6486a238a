package edgeward

import (
	"math/rand/v2"
	"slices"
	"time"
)

const (
	// How long a node has to give a player a stream before another is dialled too.
	seatPatience   = 500 * time.Millisecond
	longestDialGap = 2 * time.Second
	// A tier in which so many nodes have yet to answer is passed over.
	mostOpening = 2

	// A player doubts no node that has served a call within this time.
	unserved = time.Second
	// For how long it then looks for another.
	doubtLasts      = 3 * time.Second
	firstDoubtGap   = time.Second
	longestDoubtGap = 16 * time.Second
	// After so long with no doubt, the gaps begin again.
	calm = time.Minute
)

// seat finds the one node to which a player keeps a stream. A whole crowd looks at once when its node
// dies, so each dials one node at a time, and ever more slowly. The dispatcher's lock guards it.
type seat struct {
	// Since it last had a node of its own zone.
	dials int
	// When the last of them began, and the gap that follows it.
	dialledAt time.Time
	gap       time.Duration
	// When it last left a node for want of service, and the gap that follows.
	doubtedAt time.Time
	doubtGap  time.Duration
}

// doubt looks for another node than this stream's. It does so ever more seldom, since no node can
// serve a partition that is down.
func (s *seat) doubt(now time.Time, stream *stream) {
	since := now.Sub(s.doubtedAt)
	if since < s.doubtGap || !stream.isDoubtful(now) {
		return
	}
	if s.doubtGap = min(2*s.doubtGap, longestDoubtGap); since >= calm {
		s.doubtGap = firstDoubtGap
	}
	s.doubtedAt, stream.doubtedUntil = now, now.Add(doubtLasts)
}

// maintain gives the links to stop, and the one to start if that is due.
func (s *seat) maintain(now time.Time, r *routes) (surplus []*link, next *link) {
	var kept *link
	wanted, isCut := len(r.tiers), map[string]bool{}
	for depth, l := range r.inReach() {
		if l.stream != nil && !now.Before(l.stream.doubtedUntil) {
			l.stream.doubtedUntil = time.Time{}
		}
		if l.stream != nil && l.stream.isCutOff() {
			isCut[l.site] = true
		}
		if kept == nil && l.standing() <= slow {
			if kept, wanted = l, homeTiers; depth < homeTiers {
				s.dials, s.dialledAt, wanted = 0, time.Time{}, 0
			}
		}
	}
	for depth, l := range r.inReach() {
		if depth >= wanted && l != kept {
			if l.failures = 0; l.stop != nil && (l.standing() <= slow || !l.isBusy()) {
				surplus = append(surplus, l)
			}
		}
	}
	gap := s.gap
	for depth, tier := range r.tiers[:wanted] {
		opening := slices.DeleteFunc(slices.Clone(tier), func(l *link) bool { return l.stop == nil || l.stream != nil })
		if len(opening) > 0 {
			gap = max(gap, seatPatience)
		}
		for _, at := range rand.Perm(len(tier)) {
			l := tier[at]
			// In its zone, a site where a node is cut off comes last.
			isBetter := next == nil || l.failures < next.failures ||
				l.failures == next.failures && depth < homeTiers && isCut[next.site] && !isCut[l.site]
			if len(opening) < mostOpening && l.stop == nil && !now.Before(l.dueAt) && isBetter {
				next = l
			}
		}
	}
	if next == nil || now.Sub(s.dialledAt) < gap {
		return surplus, nil
	}
	s.dials, s.dialledAt, s.gap = s.dials+1, now, backoff(reconnectMin, longestDialGap, s.dials)
	return surplus, next
}
