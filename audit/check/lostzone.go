package check

import (
	"slices"

	"edgeward.dev/audit/pb"
	"edgeward.dev/audit/record"
)

// The runbook says that versions are about 1.8 × 10¹⁵ once a partition has been given up.
const newGeneration = 1e15

func (j *judge) givenUp() bool {
	return j.Loss != nil && j.Last != nil && j.Last.Version > newGeneration
}

// recovered is for a partition that was given up with its zone. It may lose the last writes between
// the backup and the zone's end, and those that the zone took while it was coming back.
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
			safe := w.acknowledged < j.Loss.Backup || w.result.Version <= cut || w.result.Version > newGeneration || whileDark
			j.require(LostZone, !safe || j.receiptOf(w) != nil, "%v is lost (%+v)", w.attempts, j.Loss)
		} else if w.refused() {
			j.require(NotApplied, j.receiptOf(w) == nil, "%v took effect", w.attempts)
		}
	}
	for _, attempt := range j.Attempts {
		j.generation(attempt)
	}
	for _, watch := range j.Watches {
		if n := len(watch.Responses); n > 0 {
			crossed := watch.Responses[0].Through < newGeneration && watch.Responses[n-1].Through > newGeneration
			j.require(LostZone, !crossed, "a watcher was not told that changes were gone")
		}
	}
}

// generation requires an answer to come from the old partition or the new one, as its time demands.
func (j *judge) generation(attempt *record.Attempt) {
	reply, loss := attempt.Reply, j.Loss
	if reply.GetGet() == nil && reply.GetScan() == nil && reply.GetWrite() == nil {
		return
	}
	version := max(reply.GetGet().GetVersion(), reply.GetScan().GetVersion(), reply.GetWrite().GetVersion())
	if version < newGeneration {
		// The zone may serve it until it reaches another, so never through a node of another.
		returning := attempt.End > loss.Returning && attempt.Start < loss.Dark.End && slices.Contains(loss.Nodes, attempt.Node)
		superseded := loss.Recovered != 0 && attempt.Start > loss.Recovered && !returning
		j.require(LostZone, !superseded, "%v is from the old partition (%+v)", attempt, loss)
		return
	}
	j.require(LostZone, attempt.End > loss.Dark.Start, "%v, while the zone was well", attempt)
	j.require(LostZone, !isEmpty(attempt.Call, reply), "%v shows it empty", attempt)
	if w := parse(attempt.Call); w != nil {
		w = j.writes[w.id]
		j.require(LostZone, w.result.Version == version || j.answeredOnReturn(w), "%v, after %v", attempt, w.result)
	}
}

// answeredOnReturn tells whether the zone answered a write as it came back, before it knew that it had been
// given up. The new partition cannot know of that answer.
func (j *judge) answeredOnReturn(w *write) bool {
	return w.result.Version < newGeneration && w.acknowledged > j.Loss.Returning
}

// isEmpty goes by the counter, which every partition has before its backup.
func isEmpty(call *pb.Call, reply *pb.Reply) bool {
	return reply.GetScan() != nil && len(reply.GetScan().Items) == 0 ||
		string(call.GetGet().GetKey()) == record.Counter && reply.GetGet().GetItem() == nil
}
