package check

import (
	"cmp"
	"slices"
	"time"

	"edgeward.dev/audit/pb"
	"edgeward.dev/audit/record"
)

// The runbook says that versions are about 1.8 × 10¹⁵ once a partition has been given up.
const newGeneration = 1e15

func (j *judge) givenUp() bool {
	return j.Loss != nil && j.Last != nil && j.Last.Version > newGeneration
}

// recovered is for a partition that was given up with its zone. It may lose the last writes between
// the backup and the zone's end, and those that the zone took while it was coming back. Its forks have those.
func (j *judge) recovered() {
	j.require(NothingLost, !j.Late, "could not be read after every fault had ended")
	j.require(LostZone, !j.Loss.Elsewhere, "was given up, though it was pinned in another zone")
	j.require(LostZone, counterFits(j.Last), "has the counter %v, or a write that applied twice", j.Last.Items[record.Counter])
	cut := j.Loss.Kept
	for _, w := range j.writes {
		if w.changed() && w.result.Version < newGeneration && !j.answeredOnReturn(w) && j.receiptOf(w) != nil {
			cut = max(cut, w.result.Version)
		}
	}
	for _, w := range j.writes {
		if w.receipt == "" {
			continue
		} else if w.changed() {
			whileDark := w.start > j.Loss.Dark.Start && w.acknowledged < j.Loss.Returning
			afterwards := w.acknowledged > j.Loss.Returning && !j.answeredOnReturn(w)
			safe := w.acknowledged < j.Loss.Backup || w.result.Version <= cut || w.result.Version > newGeneration || whileDark || afterwards
			j.require(LostZone, !safe || j.receiptOf(w) != nil, "%v is lost (%+v)", w.attempts, j.Loss)
			j.require(LostZone, j.receiptOf(w) != nil || j.Loss.IsForked(w.receipt), "%v is in no fork (%+v)", w.attempts, j.Loss)
		} else if w.refused() {
			j.require(NotApplied, j.receiptOf(w) == nil, "%v took effect", w.attempts)
		}
	}
	reached := map[int]time.Duration{}
	for _, attempt := range j.Attempts {
		if version, _ := versionOf(attempt); version > newGeneration {
			reached[attempt.Node] = min(cmp.Or(reached[attempt.Node], never), attempt.End)
		}
	}
	for _, attempt := range j.Attempts {
		j.generation(attempt, cmp.Or(reached[attempt.Node], never))
	}
	for _, watch := range j.Watches {
		if n := len(watch.Responses); n > 0 {
			crossed := watch.Responses[0].Through < newGeneration && watch.Responses[n-1].Through > newGeneration
			j.require(LostZone, !crossed, "a watcher was not told that changes were gone")
		}
	}
}

// versionOf is for the answer to a read or a write.
func versionOf(attempt *record.Attempt) (version uint64, answered bool) {
	get, scan, write := attempt.Reply.GetGet(), attempt.Reply.GetScan(), attempt.Reply.GetWrite()
	return max(get.GetVersion(), scan.GetVersion(), write.GetVersion()), get != nil || scan != nil || write != nil
}

// generation requires an answer to come from the old partition or the new one, as its time demands. Its
// node first answered from the new one at reached, and so had reached another zone by then.
func (j *judge) generation(attempt *record.Attempt, reached time.Duration) {
	reply, loss := attempt.Reply, j.Loss
	version, answered := versionOf(attempt)
	if !answered {
		return
	} else if version < newGeneration {
		j.require(LostZone, j.mayBeOld(attempt) && attempt.Start < reached, "%v is from the old partition (%+v)", attempt, loss)
		return
	}
	j.require(LostZone, attempt.End > loss.Dark.Start, "%v, while the zone was well", attempt)
	j.require(LostZone, !isEmpty(attempt.Call, reply), "%v shows it empty", attempt)
	if w := parse(attempt.Call); w != nil {
		w = j.writes[w.id]
		j.require(LostZone, w.result.Version == version || j.answeredOnReturn(w), "%v, after %v", attempt, w.result)
	}
}

// mayBeOld tells whether the old partition may give an answer. A zone that comes back may serve it until
// it reaches another, so never through a node of another, whether or not the restore has finished. Only
// a request from before the fence is excused, since it may have been waiting in the zone all along.
func (j *judge) mayBeOld(attempt *record.Attempt) bool {
	loss := j.Loss
	if attempt.End > loss.Returning && slices.Contains(loss.Nodes, attempt.Node) {
		return attempt.Start < loss.Dark.End
	}
	fenced := loss.Fenced != 0 && attempt.Start > loss.Fenced && attempt.End > loss.Returning
	return !fenced && (loss.Recovered == 0 || attempt.Start < loss.Recovered)
}

// answeredOnReturn tells whether the zone answered a write as it came back, before it could know that it had
// been given up. The new partition cannot know of that answer.
func (j *judge) answeredOnReturn(w *write) bool {
	return w.result.Version < newGeneration && w.acknowledged > j.Loss.Returning &&
		slices.ContainsFunc(w.attempts, func(a *record.Attempt) bool { return a.Reply.GetWrite() == w.result && j.mayBeOld(a) })
}

// isEmpty goes by the counter, which every partition has before its backup.
func isEmpty(call *pb.Call, reply *pb.Reply) bool {
	return reply.GetScan() != nil && len(reply.GetScan().Items) == 0 ||
		string(call.GetGet().GetKey()) == record.Counter && reply.GetGet().GetItem() == nil
}

// Outlasted requires a match that survived its zone to be whole, one that finished elsewhere to stay finished, and
// one that was lost to be as its backup had it and named as lost. All that serve must be listed and backed up.
func Outlasted(verdict *Verdict, when string, career record.Career, seen record.Sighting) {
	require := func(holds bool, what string) {
		verdict.Require(LostMatches, holds, "%s, a match %s: %+v, and then %+v", when, what, career, seen)
	}
	serves := seen.Answered && !seen.Finished
	switch {
	case career.Finished && (career.Early || !career.EndedThere):
		require(seen.Finished, "did not stay finished")
	case !career.EndedThere:
		require(serves && seen.Count >= career.Last, "that was elsewhere lost writes")
	case career.Saved == 0 && career.BornThere:
		// Nobody else ever heard of it, so nothing can be said but that it refuses or is not half there.
		require(seen.Count == 0 || seen.Count >= career.Last, "has only some of its writes")
		return
	case career.Finished:
		// Its deletion may be among the writes that were lost.
		require(seen.Finished || serves && seen.Count >= career.Saved && seen.Named, "came back unannounced, or not as it was saved")
	default:
		require(seen.Answered && seen.Count >= career.Saved, "is not as it was saved")
		require(seen.Named || seen.Count >= career.Last, "lost writes that the command did not print")
	}
	if serves {
		require(seen.Listed == 1 && seen.Copied >= seen.Count, "serves, but is not listed once and backed up")
	} else {
		// One that was deleted is listed until it retires.
		require((seen.Listed == 0 || career.Finished) && seen.Copied == 0, "does not serve, but is listed or backed up")
	}
}
