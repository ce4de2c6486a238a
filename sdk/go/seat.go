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
)

// seat finds the one node to which a player keeps a stream. A whole crowd looks at once when its node
// dies, so each dials one node at a time, and ever more slowly. The dispatcher's lock guards it.
type seat struct {
	// Since it last had a node of its own zone.
	dials int
	// When the last of them began, and the gap that follows it.
	dialledAt time.Time
	gap       time.Duration
}

// maintain gives the links to stop, and the one to start if that is due.
func (s *seat) maintain(now time.Time, r *routes) (surplus []*link, next *link) {
	var kept *link
	wanted := len(r.tiers)
	for depth, l := range r.inReach() {
		if kept == nil && l.standing() <= slow {
			if kept, wanted = l, homeTiers; depth < homeTiers {
				*s, wanted = seat{}, 0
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
	for _, tier := range r.tiers[:wanted] {
		opening := slices.DeleteFunc(slices.Clone(tier), func(l *link) bool { return l.stop == nil || l.stream != nil })
		if len(opening) > 0 {
			gap = max(gap, seatPatience)
		}
		for _, at := range rand.Perm(len(tier)) {
			l := tier[at]
			if len(opening) < mostOpening && l.stop == nil && !now.Before(l.dueAt) && (next == nil || l.failures < next.failures) {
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
