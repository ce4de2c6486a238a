package check

import (
	"bytes"
	"slices"
	"time"

	"edgeward.dev/audit/pb"
	"edgeward.dev/audit/record"
)

// Skew is how far the clock of a node that is well may be from the record's.
const Skew = 250 * time.Millisecond

// Clocks is when some zone had no agreed time. A time to live that is set then may end late, but
// never early. Wrong clocks alone excuse nothing, since most zones' stay right.
type Clocks []record.Span

// Agreed allows a zone a few seconds to learn the time.
func (c Clocks) Agreed(start, end time.Duration) bool {
	return !slices.ContainsFunc(c, func(span record.Span) bool { return span.Start <= end && start <= span.End+5*time.Second })
}

// agreedBy is the first moment from some time on at which every zone had the agreed time.
func (c Clocks) agreedBy(at time.Duration) time.Duration {
	for !c.Agreed(at, at) {
		at += time.Second
	}
	return at
}

// A zone with no agreed time is ahead by at most mostAhead. Once there is one, a provisional time to live
// must start again within mostDelay, in which the next fault may keep its partition from serving.
const mostAhead, mostDelay = 10 * time.Minute, time.Minute

// provisional is the bounds of a deadline that may have been set with no agreed time.
type provisional struct {
	earliest, latest, ttl uint64
	// isFast is whether a fast clock gave it, and it has not been seen to move since. Only then may it move earlier.
	isFast bool
}

// soonest is the least that an item's deadline may be by now.
func (p provisional) soonest(item *pb.Item) uint64 {
	if p.isFast {
		return p.earliest
	}
	return max(item.GetExpiresAtMs(), p.earliest)
}

// replay takes a change that a watcher received at a time. It is one write, or one step of expiry.
func (l *ledger) replay(change *pb.Change, arrival time.Duration) {
	before := l.states[change.Version-1]
	after := before.after(change)
	l.states = append(l.states, after)
	if author := after[record.Author]; author.GetVersion() == change.Version && l.writes[string(author.Value)] != nil {
		l.transaction(l.writes[string(author.Value)], change, before, arrival)
		return
	}
	for _, edit := range change.Edits {
		item := before[string(edit.Key)]
		mortal := edit.Kind == pb.Edit_KIND_DELETED && edit.Expired && item.GetExpiresAtMs() != 0
		l.require(Expiry, mortal && l.isDue(item, arrival), "%.300v arrived at %d, about %.300v", change, record.UnixMs(arrival), item)
	}
}

// revision is a key as one version wrote it.
type revision struct {
	key     string
	version uint64
}

// bounds is zero unless an item's deadline may be provisional.
func (l *ledger) bounds(item *pb.Item) provisional {
	return l.provisional[revision{string(item.GetKey()), item.GetVersion()}]
}

func (l *ledger) isDue(item *pb.Item, now time.Duration) bool {
	return item.GetExpiresAtMs() != 0 && l.bounds(item).soonest(item) <= record.UnixMs(now+Skew)
}

// keepsDeadline allows a provisional deadline to have moved within its bounds.
func (l *ledger) keepsDeadline(was *pb.Item, atMs uint64) bool {
	bounds := l.bounds(was)
	return atMs == was.GetExpiresAtMs() || bounds.ttl != 0 && bounds.soonest(was) <= atMs && atMs <= bounds.latest
}

// same compares an item that was read with what the watcher was told.
func (l *ledger) same(read, watched *pb.Item) bool {
	if read == nil || watched == nil {
		return read == watched
	}
	return bytes.Equal(read.Key, watched.Key) && bytes.Equal(read.Value, watched.Value) &&
		read.Version == watched.Version && (read.ExpiresAtMs == nil) == (watched.ExpiresAtMs == nil) &&
		l.keepsDeadline(watched, read.GetExpiresAtMs())
}

// deadline requires a put to replace a key's expiry, and an add to keep it.
func (l *ledger) deadline(w *write, action *pb.Action, edit *pb.Edit, before contents, arrival time.Duration) {
	at, ttl := edit.GetExpiresAtMs(), action.GetPut().GetTtlMs()
	made := revision{string(edit.Key), l.applied[w]}
	earliest := record.UnixMs(w.start-Skew) + ttl
	switch {
	case action.GetAdd() != nil:
		was := before[string(edit.Key)]
		l.require(Expiry, l.keepsDeadline(was, at), "%v changed an expiry from %d to %d", w.attempts, was.GetExpiresAtMs(), at)
		bounds := l.bounds(was)
		bounds.isFast = bounds.isFast && at == was.GetExpiresAtMs()
		l.provisional[made] = bounds
	case ttl == 0:
		l.require(Expiry, at == 0, "%v expires at %d", w.attempts, at)
	case !l.clocks.Agreed(w.start, min(w.end, arrival)):
		applied := min(w.end, arrival)
		l.require(Expiry, at != 0 && at <= record.UnixMs(applied+mostAhead+Skew)+ttl, "%v expires at %d", w.attempts, at)
		l.provisional[made] = provisional{earliest, max(at, record.UnixMs(l.clocks.agreedBy(applied)+mostDelay)+ttl), ttl, at > record.UnixMs(applied+Skew)+ttl}
	default:
		latest := record.UnixMs(min(w.end, arrival)+Skew) + ttl
		l.require(Expiry, earliest <= at && at <= latest, "%v expires at %d, not from %d to %d", w.attempts, at, earliest, latest)
	}
}

// Lifetime requires a key to be there until its time, and gone in the end. If the expiry was called
// off in time, it must stay. One that was set by a clock that was ahead may last as much longer.
func Lifetime(verdict *Verdict, life record.Lifetime) bool {
	j := newJudge(verdict, life.Partition)
	if j.require(NothingLost, j.Last != nil, "could not be read after every fault had ended"); j.Last == nil {
		return false
	}
	earliest := life.Set.Start + life.TTL - Skew
	for _, attempt := range j.Attempts {
		if get := attempt.Reply.GetGet(); get != nil && attempt.End < earliest {
			j.require(Expiry, get.Item != nil, "%v, though it had until %v", attempt, earliest)
		}
	}
	switch {
	case life.Cancelled == 0 && life.Ahead:
		at := j.Last.Items["k"].GetExpiresAtMs()
		j.require(Expiry, at <= record.UnixMs(life.Set.End+life.TTL+mostAhead+Skew), "holds %v, which was given %v at %v", j.Last.Items, life.TTL, life.Set)
	case life.Cancelled == 0:
		j.require(Expiry, len(j.Last.Items) == 0, "still holds %v, which was given %v at %v", j.Last.Items, life.TTL, life.Set)
	case life.Cancelled != 0 && life.Cancelled < earliest:
		j.require(Expiry, len(j.Last.Items) == 1, "expired, though that was called off at %v", life.Cancelled)
	}
	return j.clean
}
