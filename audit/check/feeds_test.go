package check

import (
	"slices"
	"testing"

	"edgeward.dev/audit/pb"
	"edgeward.dev/audit/record"
	"google.golang.org/protobuf/proto"
)

// fedStory gives each of the story's changes in a batch of its own, and the second one twice.
type fedStory struct {
	*story
	record.Feed
}

func newFedStory() *fedStory {
	s := &fedStory{story: newStory(), Feed: record.Feed{Since: -1}}
	for _, at := range []int{1, 2, 2, 3} {
		change := proto.CloneOf(s.watch.Responses[at].Changes[0])
		it := &pb.FeedRecord{Version: change.Version, Edits: change.Edits, Subject: "shop", RequestId: "id"}
		s.Stretches = append(s.Stretches, record.Stretch{Records: []*pb.FeedRecord{it}, Acknowledged: len(s.Stretches) != 1})
	}
	return s
}

func TestFeeds(t *testing.T) {
	plant(t, newFedStory, func(verdict *Verdict, s *fedStory) { Fed(verdict, s.Partition, &s.Feed) }, []spoiled[fedStory]{
		{"the first write precedes the group", sound, func(s *fedStory) { s.Since, s.Stretches = 1, s.Stretches[1:] }},
		{"the first change is missed", Feeds, func(s *fedStory) { s.Stretches = s.Stretches[1:] }},
		{"the last change is missed", Feeds, func(s *fedStory) { s.Stretches = s.Stretches[:3] }},
		{"what was not acknowledged never comes again", Feeds, func(s *fedStory) { s.Stretches = slices.Delete(s.Stretches, 2, 3) }},
		{"a repeat differs", Feeds, func(s *fedStory) { s.Stretches[1].Records[0].Subject = "other" }},
		{"an edit is wrong", Feeds, func(s *fedStory) { s.Stretches[0].Records[0].Edits[0].Value = nil }},
		{"a write has no author", Feeds, func(s *fedStory) { s.Stretches[0].Records[0].Subject = "" }},
		{"there is a gap", Feeds, func(s *fedStory) { s.Stretches[3].Records[0].Event = pb.FeedRecord_EVENT_GAP }},
	})
}
