package check

import (
	"slices"
	"strings"
	"time"

	"edgeward.dev/audit/pb"
	"edgeward.dev/audit/record"
)

// Finished is Partition for a match that was deleted or left to expire, or whose name never came.
func Finished(verdict *Verdict, history *record.Partition, pauses []record.Pause) bool {
	j := newJudge(verdict, history)
	j.oneName()
	j.finishes()
	j.retries()
	j.linearizable()
	j.versions()
	j.watches()
	j.timelyIDs()
	j.answers(pauses)
	return j.clean
}

// Registered requires a live match to be the one name with its prefix that the registries list.
func Registered(verdict *Verdict, history *record.Partition, listed []string) {
	own := slices.DeleteFunc(slices.Clone(listed), func(name string) bool { return !strings.HasPrefix(name, history.Match.Prefix) })
	verdict.Require(IssuedNames, slices.Equal(own, []string{history.Name}), "%v is listed as %q", history, own)
}

func (j *judge) isMortal() bool { return j.Match != nil && j.Deleted }

// saysFinished is false for a partition that never finishes, where that is a refusal like any other.
func (j *judge) saysFinished(a *record.Attempt) bool {
	return j.isMortal() && a.Failed(pb.Reason_REASON_FINISHED)
}

// oneName requires every attempt at issuing to give the same name, and the end that was asked for.
func (j *judge) oneName() {
	var first *pb.IssuePartitionResponse
	for _, a := range j.Attempts {
		if issued := a.Reply.GetIssued(); issued != nil {
			if first == nil {
				first = issued
			}
			name := string(issued.Partition)
			right := name == string(first.Partition) && strings.HasPrefix(name, j.Match.Prefix) && issued.EndsAtMs == j.Match.EndsAtMs
			j.require(IssuedNames, right && issued.Write.GetApplied(), "%v, after %v", a, first)
		}
	}
}

// finishes requires a match to finish when it should and not before, and nothing new to succeed afterwards.
func (j *judge) finishes() {
	deletable, over, deletion := j.ending()
	mayBeOver := func(at time.Duration) bool { return at >= deletable || record.UnixMs(at+Skew) >= j.Match.EndsAtMs }
	var refusedRead, refusedWrite bool
	for _, a := range j.Attempts {
		version, isRead := readAt(a)
		if a.Failed(pb.Reason_REASON_FINISHED) {
			j.require(Finishes, mayBeOver(a.End) || j.cameTooLate(a), "%v, before its end at %d", a, j.Match.EndsAtMs)
			refusedRead, refusedWrite = refusedRead || a.Call.GetGet() != nil, refusedWrite || a.Call.GetTransact() != nil
		} else if isRead || a.Reply.GetLocation() != nil {
			// Its first transaction made version one, so zero is an empty partition under its name.
			live := a.Start <= over && (!isRead || version > 0 && (deletion == nil || version < deletion.Version))
			j.require(Finishes, live, "%v, though it had finished by %v", a, over)
		}
	}
	for _, w := range j.writes {
		if w.result != nil {
			live := w.start <= over && (deletion == nil || w.result == deletion || w.result.Version < deletion.Version)
			j.require(Finishes, live, "%v, though it had finished by %v", w.attempts, over)
		} else if w.start > over {
			w.start = never // It cannot have applied, so any trace of it is a violation.
		}
	}
	if j.Name != j.Match.Prefix {
		j.require(Finishes, refusedRead && refusedWrite, "never told both a read and a write that it had finished")
	}
	if deletion != nil {
		j.Last = &record.Snapshot{Version: deletion.Version}
		j.receipts()
	}
	for _, watch := range j.Watches {
		j.require(Finishes, watch.Gone || watch.Finished != 0 && mayBeOver(watch.Finished), "a watch ended as finished at %v", watch.Finished)
		j.lastChanges(watch)
	}
}

// cameTooLate tells whether an attempt at issuing outlived its request ID, and no other got a name. The name
// can then never be issued, and the .proto calls such a name finished too.
func (j *judge) cameTooLate(a *record.Attempt) bool {
	w := j.writes[string(a.Call.GetIssuePartition().GetRequestId())]
	return w != nil && w.result == nil && j.mayForget(w, a.End)
}

// ending says from when a deletion may have applied, by when the match was known to have finished, and
// what an acknowledged deletion gave.
func (j *judge) ending() (deletable, over time.Duration, deletion *pb.WriteResponse) {
	deletable, over = never, never
	for _, w := range j.writes {
		if w.deletesAll {
			deletable, over = min(deletable, w.start), min(over, w.acknowledged)
			if w.result != nil {
				deletion = w.result
			}
		}
	}
	for _, a := range j.Attempts {
		if a.Failed(pb.Reason_REASON_FINISHED) {
			over = min(over, a.End)
		}
	}
	for _, watch := range j.Watches {
		if watch.Finished != 0 {
			over = min(over, watch.Finished)
		}
	}
	return deletable, over, deletion
}

// lastChanges requires a watch to be told of every acknowledged write before it is told of the end. Where
// results are brief, the match may have been forgotten by the time that its watcher reconnects.
func (j *judge) lastChanges(watch *record.Watch) {
	if watch.Finished == 0 || len(watch.Responses) == 0 || watch.Unheard > min(stillWatching, j.Match.Results-record.BriefResults) {
		return
	}
	through := watch.Responses[len(watch.Responses)-1].Through
	for _, w := range j.writes {
		if w.changed() {
			j.require(Watches, w.result.Version <= through, "a watch finished at version %d, without %v", through, w.attempts)
		}
	}
}
