package check

import (
	"testing"
	"time"

	"edgeward.dev/audit/pb"
	"edgeward.dev/audit/record"
	"google.golang.org/protobuf/proto"
)

// race has two writes that both want the key absent, and a read of the winner's value.
type race struct{ won, lost, read *record.Attempt }

func TestPreconditions(t *testing.T) {
	put := func(id string, status int, tag string, result *pb.WriteResponse) *record.Attempt {
		request := &pb.TransactRequest{RequestId: []byte(id), Conditions: []*pb.Condition{{Test: &pb.Condition_Version{}}}}
		return &record.Attempt{Status: status, ETag: tag, Call: &pb.Call{Request: &pb.Call_Transact{Transact: request}},
			Reply: &pb.Reply{Response: &pb.Reply_Write{Write: result}}}
	}
	newRace := func() *race {
		return &race{put("won", 200, `"1"`, &pb.WriteResponse{Version: 1, Applied: true}),
			put("lost", 412, "", &pb.WriteResponse{Version: 1, FailedCondition: proto.Uint32(0)}),
			&record.Attempt{Status: 200, ETag: `"1"`, Call: &pb.Call{}, Reply: got("won", 1)}}
	}
	judge := func(v *Verdict, r *race) {
		Tagged(v, &record.Partition{Attempts: []*record.Attempt{r.won, r.lost, r.read}})
	}
	plant(t, newRace, judge, []spoiled[race]{
		{"the header is ignored", Preconditions, func(r *race) { r.lost = put("lost", 200, `"2"`, &pb.WriteResponse{Version: 2, Applied: true}) }},
		{"both win one version", Preconditions, func(r *race) { r.lost = put("lost", 200, `"1"`, r.won.Reply.GetWrite()) }},
		{"the loser gets status 200", Preconditions, func(r *race) { r.lost.Status = 200 }},
		{"the true version fails", Preconditions, func(r *race) { r.lost.Reply.GetWrite().Version = 0 }},
		{"the loser's value is read", Preconditions, func(r *race) { r.read.Reply = got("lost", 1) }},
		{"an ETag is not the version", Preconditions, func(r *race) { r.read.ETag = `"2"` }},
	})
}

func TestEarlyWatches(t *testing.T) {
	newWatch := func() *record.Watch {
		told := func(version uint64, value string) *pb.WatchResponse {
			return &pb.WatchResponse{Through: version, Changes: []*pb.Change{{Version: version, Edits: []*pb.Edit{{Value: []byte(value)}}}}}
		}
		return &record.Watch{Responses: []*pb.WatchResponse{{}, told(1, "1"), told(2, "2")}}
	}
	gone := func(unheard time.Duration) func(*record.Watch) {
		return func(w *record.Watch) { w.Responses, w.Gone, w.Unheard = w.Responses[:1], true, unheard }
	}
	judge := func(v *Verdict, w *record.Watch) { Awaited(v, &record.Partition{Watches: []*record.Watch{w}}, 2) }
	plant(t, newWatch, judge, []spoiled[record.Watch]{
		{"a watcher that was long away is dropped", sound, gone(6 * time.Minute)},
		{"one that was not is dropped", EarlyWatches, gone(4 * time.Minute)},
		{"the first change is skipped", EarlyWatches, func(w *record.Watch) { w.Responses[1].Changes = nil }},
		{"the last never comes", EarlyWatches, func(w *record.Watch) { w.Responses = w.Responses[:2] }},
		{"the name cannot be watched", EarlyWatches, func(w *record.Watch) { w.Responses = nil }},
	})
}
