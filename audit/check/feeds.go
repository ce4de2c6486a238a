package check

import (
	"cmp"
	"slices"

	"edgeward.dev/audit/pb"
	"edgeward.dev/audit/record"
	"google.golang.org/protobuf/proto"
)

// Fed holds what a group was given of a partition against the writes that were made in it.
// No partition that is checked comes near a budget, so none may have a gap.
func Fed(verdict *Verdict, history *record.Partition, feed *record.Feed) bool {
	j := newJudge(verdict, history)
	if j.givenUp() {
		return true
	}
	told, through := j.inOrder(feed)
	receipts := map[string]uint64{}
	for version, it := range told {
		for _, edit := range it.Edits {
			receipts[string(edit.Key)] = version
		}
	}
	for _, w := range j.writes {
		if w.changed() && w.start > feed.Since {
			it := told[w.result.Version]
			whole := slices.EqualFunc(w.edits(), it.GetEdits(), func(a, b *pb.Edit) bool { return proto.Equal(a, b) })
			j.require(Feeds, whole && w.result.Version <= through && it.Subject != "" && it.RequestId != "", "%v was fed as %v", w.attempts, it)
		}
		j.require(Feeds, !w.refused() || w.receipt == "" || receipts[w.receipt] == 0, "%v was refused, and fed", w.attempts)
	}
	if j.Last != nil {
		j.require(Feeds, through >= j.Last.Version, "the group reached version %d of %d", through, j.Last.Version)
		for key, item := range j.Last.Items {
			it, isFed := told[item.Version]
			j.require(Feeds, !isFed || slices.ContainsFunc(it.Edits, func(edit *pb.Edit) bool {
				return string(edit.Key) == key && string(edit.Value) == string(item.Value)
			}), "%v was fed as %v", item, it)
		}
	}
	return j.clean
}

// inOrder checks that each stretch goes on from what was acknowledged, or repeats it exactly.
// It returns the records by their versions, and the last that was acknowledged.
func (j *judge) inOrder(feed *record.Feed) (told map[uint64]*pb.FeedRecord, through uint64) {
	told = map[uint64]*pb.FeedRecord{}
	for _, stretch := range feed.Stretches {
		first := stretch.Records[0].Version
		if len(told) == 0 {
			through = first - 1
		}
		j.require(Feeds, first <= through+1, "version %d was fed when %d had been acknowledged", first, through)
		for at, it := range stretch.Records {
			j.require(Feeds, it.Event == pb.FeedRecord_EVENT_CHANGE && it.Version == first+uint64(at), "%v came %d after version %d", it, at, first)
			j.require(Feeds, proto.Equal(it, cmp.Or(told[it.Version], it)), "the group was fed %v and %v", it, told[it.Version])
			told[it.Version] = it
		}
		if stretch.Acknowledged {
			through = max(through, first+uint64(len(stretch.Records))-1)
		}
	}
	return told, through
}
