package check

import (
	"slices"
	"time"

	"edgeward.dev/audit/pb"
	"edgeward.dev/audit/record"
)

// Skew is how far the clock of a node that is well may be from the record's.
const Skew = 250 * time.Millisecond

// Clocks is when some node's clock was wrong. Expiry follows clocks, so no time is promised then.
type Clocks []record.Span

// Right allows a clock a few seconds to be mended.
func (c Clocks) Right(start, end time.Duration) bool {
	return !slices.ContainsFunc(c, func(wrong record.Span) bool { return wrong.Start <= end && start <= wrong.End+5*time.Second })
}

// replay takes a change that a watcher received at a time. It is one write, or one step of expiry.
func (l *ledger) replay(change *pb.Change, arrival time.Duration) {
	before := l.states[change.Version-1]
	after := before.after(change)
	l.states = append(l.states, after)
	if author := after[record.Author]; author.GetVersion() == change.Version && l.writes[string(author.Value)] != nil {
		l.transaction(l.writes[string(author.Value)], change, before)
		return
	}
	for _, edit := range change.Edits {
		item := before[string(edit.Key)]
		mortal := edit.Kind == pb.Edit_KIND_DELETED && edit.Expired && item.GetExpiresAtMs() != 0
		// The watcher may lag, so any clock that was wrong since the key's write is an excuse.
		due := item.GetExpiresAtMs() <= record.UnixMs(arrival+Skew) || !l.clocks.Right(l.writtenAt(item), arrival)
		l.require(Expiry, mortal && due, "%.300v arrived at %d, about %.300v", change, record.UnixMs(arrival), item)
	}
}

func (l *ledger) writtenAt(item *pb.Item) time.Duration {
	if author := l.writes[string(l.states[item.GetVersion()][record.Author].GetValue())]; author != nil {
		return author.start
	}
	return 0
}

// deadline requires a put to replace a key's expiry, and an add to keep it.
func (l *ledger) deadline(w *write, action *pb.Action, edit *pb.Edit, before contents) {
	at, ttl := edit.GetExpiresAtMs(), action.GetPut().GetTtlMs()
	switch {
	case action.GetAdd() != nil:
		kept := before[string(edit.Key)].GetExpiresAtMs()
		l.require(Expiry, at == kept, "%v changed an expiry from %d to %d", w.attempts, kept, at)
	case ttl == 0:
		l.require(Expiry, at == 0, "%v expires at %d", w.attempts, at)
	case w.result == nil || !l.clocks.Right(w.start, w.end):
		l.require(Expiry, at != 0, "%v never expires", w.attempts)
	default:
		earliest, latest := record.UnixMs(w.start-Skew)+ttl, record.UnixMs(w.end+Skew)+ttl
		l.require(Expiry, earliest <= at && at <= latest, "%v expires at %d, not from %d to %d", w.attempts, at, earliest, latest)
	}
}

// Lifetime requires a key to be there until its time, and gone in the end. If the expiry was called
// off in time, it must stay.
func Lifetime(verdict *Verdict, life record.Lifetime, clocks Clocks) bool {
	j := newJudge(verdict, life.Partition)
	if j.require(NothingLost, j.Last != nil, "could not be read after every fault had ended"); j.Last == nil {
		return false
	}
	earliest := life.Set.Start + life.TTL - Skew
	for _, attempt := range j.Attempts {
		if get := attempt.Reply.GetGet(); get != nil && attempt.End < earliest && clocks.Right(life.Set.Start, attempt.End) {
			j.require(Expiry, get.Item != nil, "%v, though it had until %v", attempt, earliest)
		}
	}
	switch {
	case life.Cancelled == 0 && clocks.Right(life.Set.Start, life.Set.End):
		j.require(Expiry, len(j.Last.Items) == 0, "still holds %v, which was given %v at %v", j.Last.Items, life.TTL, life.Set)
	case life.Cancelled != 0 && life.Cancelled < earliest && clocks.Right(life.Set.Start, life.Cancelled):
		j.require(Expiry, len(j.Last.Items) == 1, "expired, though that was called off at %v", life.Cancelled)
	}
	return j.clean
}
