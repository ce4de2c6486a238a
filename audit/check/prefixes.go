package check

import (
	"bytes"
	"slices"
	"time"

	"edgeward.dev/audit/pb"
	"edgeward.dev/audit/record"
	"google.golang.org/protobuf/proto"
)

// prefixWatches holds a watch's first mark against real time, and a watch of a prefix against the others.
func (j *judge) prefixWatches() {
	whole := map[uint64]*pb.Change{}
	for _, watch := range j.Watches {
		for _, response := range watch.Responses {
			for _, change := range response.Changes {
				whole[change.Version] = change
			}
		}
	}
	for _, watch := range j.PrefixWatches {
		if len(watch.Responses) == 0 {
			continue
		}
		first := watch.Responses[0]
		for _, w := range j.writes {
			if w.changed() && w.acknowledged < watch.Began && w.result.Version > first.Through {
				j.require(WatchStarts, false, "a watch asked of n%d at %v began with %v at %v, after %v", watch.Node, watch.Began, first, watch.Arrivals[0], w.attempts)
				break
			}
		}
		j.verdict.Count(WatchStarts, 1)
		changes, through := j.ordered(watch)
		for version := first.Through + 1; version <= through; version++ {
			if whole[version] == nil {
				continue
			}
			wanted := slices.DeleteFunc(slices.Clone(whole[version].Edits), func(e *pb.Edit) bool {
				return e.Kind != pb.Edit_KIND_PARTITION_DELETED && !bytes.HasPrefix(e.Key, watch.Prefix)
			})
			same := slices.EqualFunc(wanted, changes[version].GetEdits(), func(a, b *pb.Edit) bool { return proto.Equal(a, b) })
			j.require(Prefixes, same, "%q was given %.300v of %.300v", watch.Prefix, changes[version], whole[version])
		}
	}
}

// Resumed requires a watcher that was away for less than five minutes to be given the next change.
func Resumed(verdict *Verdict, step *record.Attempt, away time.Duration) {
	after, changes := step.Call.GetWatch().After, step.Reply.GetWatch().GetChanges()
	if after != nil {
		next := step.Succeeded() && (len(changes) == 0 || changes[0].Version == *after+1)
		verdict.Require(Watches, next || !step.Succeeded() && away > stillWatching, "%v, after %v away", step, away)
	}
}
