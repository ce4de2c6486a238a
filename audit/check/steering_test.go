package check

import (
	"testing"
	"time"

	"edgeward.dev/audit/pb"
	"edgeward.dev/audit/record"
	"google.golang.org/protobuf/proto"
)

// steered is pinned to Paris, is refused a pin to Oslo, is refused a move, and is located.
type steered struct {
	*record.Partition
	pin, refusedPin, move, locate *record.Attempt
}

func refusal(reason pb.Reason, message string) *pb.Reply {
	return &pb.Reply{Response: &pb.Reply_Error{Error: &pb.Error{Reason: reason, Fate: pb.Fate_FATE_REFUSED, Message: message}}}
}

func pinnedAt(site string) *pb.Reply {
	return &pb.Reply{Response: &pb.Reply_Location{Location: &pb.Location{Site: site, Pinned: &site}}}
}

func newSteered() *steered {
	s := &steered{Partition: &record.Partition{Keyspace: "local"}}
	next := func(call *pb.Call, reply *pb.Reply) *record.Attempt {
		start := time.Duration(10 * len(s.Attempts))
		s.Attempts = append(s.Attempts, &record.Attempt{Start: start, End: start + 5, Call: call, Reply: reply})
		return s.Attempts[len(s.Attempts)-1]
	}
	pin := func(site string, id uint64) *pb.Call {
		return &pb.Call{Request: &pb.Call_Pin{Pin: &pb.PinRequest{Site: &site, MoveId: id}}}
	}
	next(transact("w1"), written(1))
	s.pin, s.refusedPin = next(pin("paris", 1), pinnedAt("paris")), next(pin("oslo", 2), failed(pb.Fate_FATE_RETRY))
	s.move = next(&pb.Call{Request: &pb.Call_Move{Move: &pb.MoveRequest{Site: "rome"}}}, refusal(pb.Reason_REASON_PINNED, "it is pinned to paris"))
	s.locate = next(&pb.Call{Request: &pb.Call_Locate{Locate: &pb.LocateRequest{}}}, pinnedAt("paris"))
	return s
}

func TestSteering(t *testing.T) {
	judge := func(v *Verdict, s *steered) {
		v.Sites = []string{"paris", "oslo", "rome"}
		Steered(v, s.Partition)
		Answers(v, s.Partition, nil)
	}
	plant(t, newSteered, judge, []spoiled[steered]{
		{"a pin in doubt applies late", sound, func(s *steered) { s.refusedPin.Reply, s.locate.Reply = failed(pb.Fate_FATE_UNKNOWN), pinnedAt("oslo") }},
		{"a pin that was refused applies", PinFates, func(s *steered) { s.locate.Reply = pinnedAt("oslo") }},
		{"a pin is lost", PinOrder, func(s *steered) { s.locate.Reply.GetLocation().Pinned = nil }},
		{"a pin ends elsewhere", MoveAnswers, func(s *steered) { s.pin.Reply.GetLocation().Site = "oslo" }},
		{"a move is refused for a pin that never was", MoveAnswers, func(s *steered) { s.move.Reply = refusal(pb.Reason_REASON_PINNED, "it is pinned to oslo") }},
		{"a founder's site is unknown", Placeable, func(s *steered) { s.move.Reply = refusal(pb.Reason_REASON_CANNOT_PLACE, "") }},
		{"a partition that was written is unknown", Placeable, func(s *steered) { s.locate.Reply = refusal(pb.Reason_REASON_NO_SUCH_PARTITION, "") }},
	})
}

func TestTimeoutsSyncsAndPrefixes(t *testing.T) {
	late := func(s *story) {
		s.lastRead.Call, s.lastRead.End = &pb.Call{TimeoutMs: 300, Request: s.lastRead.Call.Request}, 2*time.Second
	}
	prefixed := func(spoil func(*record.Watch)) func(*story) {
		return func(s *story) {
			edits := []*pb.Edit{{Key: []byte("k/a"), Value: []byte("w2")}}
			watch := &record.Watch{Prefix: []byte("k/a"), Began: 6, Arrivals: []time.Duration{7, 16},
				Responses: []*pb.WatchResponse{{Through: 1}, {Through: 2, Changes: []*pb.Change{{Version: 2, Edits: edits}}}}}
			spoil(watch)
			s.PrefixWatches = append(s.PrefixWatches, watch)
		}
	}
	withheld := func(start, end time.Duration) func(*story) {
		return func(s *story) { s.Windows = []record.Window{{Demand: record.Withholds, Start: start, End: end}} }
	}
	judge := func(v *Verdict, s *story) {
		v.Lateness = time.Second
		judgeStory(v, s)
	}
	plant(t, newStory, judge, []spoiled[story]{
		{"an answer is late", Punctual, late},
		{"its connection took that long to make", sound, func(s *story) { late(s); s.lastRead.Connected = time.Second }},
		{"its node was frozen", sound, func(s *story) { late(s); s.pauses = []record.Pause{{Start: 90, End: time.Second}} }},
		{"it was frozen only for a moment", Punctual, func(s *story) { late(s); s.pauses = []record.Pause{{Start: 90, End: time.Millisecond}} }},
		{"it was overdue before its pause", Punctual, func(s *story) {
			late(s)
			s.pauses = []record.Pause{{Start: 1500 * time.Millisecond, End: 1900 * time.Millisecond}}
		}},
		{"it stays silent long after its pause", Answered, func(s *story) {
			s.unknown.Silent, s.unknown.End, s.pauses = true, record.SilenceLimit, []record.Pause{{Start: 51, End: time.Second}}
		}},
		{"a write waits until the disks are back", sound, withheld(8, 12)},
		{"a retry is answered meanwhile", sound, withheld(18, 28)},
		{"a write does not wait", Synced, withheld(8, 16)},
		{"a prefix is watched", sound, prefixed(func(*record.Watch) {})},
		{"its edit is left out", Prefixes, prefixed(func(w *record.Watch) { w.Responses[1].Changes = nil })},
		{"it is given another key's", Prefixes, prefixed(func(w *record.Watch) { w.Prefix = []byte("k/b") })},
		{"it starts before an acknowledged write", WatchStarts, prefixed(func(w *record.Watch) { w.Began = 16 })},
	})
}

func TestResumedWatches(t *testing.T) {
	type resumed struct {
		reply *pb.Reply
		away  time.Duration
	}
	fresh := func() *resumed {
		return &resumed{&pb.Reply{Response: &pb.Reply_Watch{Watch: &pb.WatchResponse{Changes: []*pb.Change{{Version: 8}}}}}, 4 * time.Minute}
	}
	judge := func(v *Verdict, r *resumed) {
		Resumed(v, &record.Attempt{Call: &pb.Call{Request: &pb.Call_Watch{Watch: &pb.WatchRequest{After: proto.Uint64(7)}}}, Reply: r.reply}, r.away)
	}
	gone := refusal(pb.Reason_REASON_CHANGES_GONE, "")
	plant(t, fresh, judge, []spoiled[resumed]{
		{"it was away too long", sound, func(r *resumed) { r.reply, r.away = gone, 6*time.Minute }},
		{"its changes go early", Watches, func(r *resumed) { r.reply = gone }},
		{"one is skipped", Watches, func(r *resumed) { r.reply.GetWatch().Changes[0].Version++ }},
	})
}
