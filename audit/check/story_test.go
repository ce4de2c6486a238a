package check

import (
	"fmt"
	"strconv"
	"testing"
	"time"

	"edgeward.dev/audit/pb"
	"edgeward.dev/audit/record"
)

// story is a small history in which every promise is kept, with names for the parts to spoil.
type story struct {
	*record.Partition
	first, second, retry, refused, unknown, outcome, read, lastRead *record.Attempt
	watch                                                           *record.Watch
	pauses                                                          []record.Pause
}

func transact(id string) *pb.Call {
	return &pb.Call{Request: &pb.Call_Transact{Transact: &pb.TransactRequest{RequestId: []byte(id), Actions: []*pb.Action{
		{Kind: &pb.Action_Put_{Put: &pb.Action_Put{Key: []byte("k/a"), Value: []byte(id)}}},
		{Kind: &pb.Action_Add_{Add: &pb.Action_Add{Key: []byte(record.Counter), Delta: 1}}},
		{Kind: &pb.Action_Add_{Add: &pb.Action_Add{Key: []byte("r/" + id), Delta: 1}}},
	}}}}
}

func written(n int64) *pb.Reply {
	results := []*pb.ActionResult{{}, {Kind: &pb.ActionResult_Sum{Sum: n}}, {Kind: &pb.ActionResult_Sum{Sum: 1}}}
	return &pb.Reply{Response: &pb.Reply_Write{Write: &pb.WriteResponse{Version: uint64(n), Applied: true, Results: results}}}
}

func failed(fate pb.Fate) *pb.Reply {
	return &pb.Reply{Response: &pb.Reply_Error{Error: &pb.Error{Fate: fate}}}
}

func item(key, value string, version uint64) *pb.Item {
	return &pb.Item{Key: []byte(key), Value: []byte(value), Version: version}
}

func got(value string, version uint64) *pb.Reply {
	return &pb.Reply{Response: &pb.Reply_Get{Get: &pb.GetResponse{Version: version, Item: item("k/a", value, version)}}}
}

func newStory() *story {
	s := &story{Partition: &record.Partition{}, watch: &record.Watch{Responses: []*pb.WatchResponse{{}}}}
	next := func(call *pb.Call, reply *pb.Reply) *record.Attempt {
		start := time.Duration(10 * len(s.Attempts))
		s.Attempts = append(s.Attempts, &record.Attempt{Start: start, End: start + 5, Call: call, Reply: reply})
		return s.Attempts[len(s.Attempts)-1]
	}
	get := &pb.Call{Request: &pb.Call_Get{Get: &pb.GetRequest{Key: []byte("k/a")}}}
	s.first, s.second = next(transact("w1"), written(1)), next(transact("w2"), written(2))
	s.retry, s.read = next(transact("w1"), written(1)), next(get, got("w2", 2))
	s.refused, s.unknown = next(transact("no"), failed(pb.Fate_FATE_RETRY)), next(transact("w3"), nil)
	next(transact("never"), failed(pb.Fate_FATE_UNKNOWN))
	found := &pb.OutcomeResponse{Outcome: &pb.OutcomeResponse_Written{Written: written(2).GetWrite()}}
	s.outcome = next(&pb.Call{Request: &pb.Call_Outcome{Outcome: &pb.OutcomeRequest{RequestId: []byte("w2")}}},
		&pb.Reply{Response: &pb.Reply_Outcome{Outcome: found}})
	s.lastRead = next(get, got("w3", 3))
	s.Last = &record.Snapshot{Version: 3, Items: map[string]*pb.Item{}}
	for n := range uint64(3) {
		id, version := fmt.Sprint("w", n+1), n+1
		s.Last.Items["r/"+id] = item("r/"+id, "1", version)
		edits := []*pb.Edit{{Key: []byte("k/a"), Value: []byte(id)},
			{Key: []byte(record.Counter), Value: strconv.AppendUint(nil, version, 10)}, {Key: []byte("r/" + id), Value: []byte("1")}}
		s.watch.Responses = append(s.watch.Responses, &pb.WatchResponse{Through: version, Changes: []*pb.Change{{Version: version, Edits: edits}}})
	}
	s.Watches = []*record.Watch{s.watch}
	s.Windows = []record.Window{{Demand: record.Serves, End: 5}, {Demand: record.ServesCutOff, Start: 10, End: 15},
		{Demand: record.Refuses, Start: 40, End: 65}}
	return s
}

// expiredAt adds a write whose ID is of the given age, and is called expired.
func expiredAt(age time.Duration) func(*story) {
	return func(s *story) {
		reply := &pb.Reply{Response: &pb.Reply_Error{Error: &pb.Error{Reason: pb.Reason_REASON_REQUEST_ID_EXPIRED}}}
		s.Attempts = append(s.Attempts, &record.Attempt{Start: 100, End: 105, Call: transact(fmt.Sprint(record.UnixMs(-age), "-x")), Reply: reply})
	}
}

func judgeStory(verdict *Verdict, s *story) { Partition(verdict, s.Partition, s.pauses) }

var planted = []spoiled[story]{
	{"a read overlaps the next write", sound, func(s *story) { s.read.Start, s.read.Reply = s.second.Start, got("w1", 1) }},
	{"a frozen node is silent", sound, func(s *story) { s.unknown.Silent, s.pauses = true, []record.Pause{{Start: 51, End: 52}} }},
	{"an overwritten write is lost", NothingLost, func(s *story) { delete(s.Last.Items, "r/w1") }},
	{"the partition never comes back", NothingLost, func(s *story) { s.Last = nil }},
	{"it comes back too late", NothingLost, func(s *story) { s.Late = true }},
	{"it comes back empty", NothingLost, func(s *story) { s.Last = &record.Snapshot{} }},
	{"a stale read", Linearizable, func(s *story) { s.read.Reply = got("w1", 1) }},
	{"a stale read under a fresh version", Linearizable, func(s *story) { s.read.Reply = got("w1", 2) }},
	{"a read from the future", Linearizable, func(s *story) { s.read.Reply = got("w3", 3) }},
	{"a read of a refused write", Linearizable, func(s *story) { s.lastRead.Reply = got("no", 3) }},
	{"a read of a write that was rolled back", Linearizable, func(s *story) { s.lastRead.Reply = got("never", 3) }},
	{"a lost update", Linearizable, func(s *story) { s.second.Reply.GetWrite().Results = written(1).GetWrite().Results }},
	{"a false condition passes", Linearizable, func(s *story) {
		s.second.Call.GetTransact().Conditions = []*pb.Condition{{Key: []byte("k/a"), Test: &pb.Condition_Exists{}}}
	}},
	{"a write applies after its ID expired", Linearizable, func(s *story) {
		s.unknown.Start, s.unknown.End, s.unknown.Reply = 16, 17, failed(pb.Fate_FATE_UNKNOWN)
		s.unknown.Reply.GetError().Reason = pb.Reason_REASON_REQUEST_ID_EXPIRED
	}},
	{"two writes share a version", OneValue, func(s *story) { s.Last.Items["r/w3"].Version = 2 }},
	{"two values at a version", OneValue, func(s *story) { s.lastRead.Reply = got("w3", 2) }},
	{"a version goes back", OneValue, func(s *story) { s.lastRead.Reply = got("w1", 1) }},
	{"a write applies twice", AtMostOnce, func(s *story) { s.Last.Items["r/w3"].Value = []byte("2") }},
	{"a version that no write explains", AtMostOnce, func(s *story) { s.Last.Version++ }},
	{"a retry gets another result", FirstResult, func(s *story) { s.retry.Reply = written(3) }},
	{"a retry is refused for good", FirstResult, func(s *story) { s.retry.Reply = failed(pb.Fate_FATE_REFUSED) }},
	{"an outcome is forgotten", FirstResult, func(s *story) { s.outcome.Reply.GetOutcome().Outcome = nil }},
	{"a refused write applies", NotApplied, func(s *story) { s.unknown.Reply = failed(pb.Fate_FATE_RETRY) }},
	{"silence", Answered, func(s *story) { s.unknown.Silent = true }},
	{"a reply that cannot be read", Answered, func(s *story) { s.unknown.Garbled = strconv.ErrSyntax }},
	{"a write is called not applied", Applied, func(s *story) { s.second.Reply.GetWrite().Applied = false }},
	{"so is its outcome", Applied, func(s *story) { s.outcome.Reply.GetOutcome().GetWritten().Applied = false }},
	{"a right ID is called early", TimelyIDs, func(s *story) { s.refused.Reply.GetError().Reason = pb.Reason_REASON_REQUEST_ID_FROM_FUTURE }},
	{"an old ID is called expired", sound, expiredAt(121 * time.Second)},
	{"a recent one is", TimelyIDs, expiredAt(119 * time.Second)},
	{"two replies", Answered, func(s *story) { s.read.Extra = 1 }},
	{"only an old result is served", Serves, func(s *story) { s.Windows[0].Start, s.Windows[0].End = 20, 45 }},
	{"a cut-off zone stops", CutOffZone, func(s *story) { s.Windows[1].End = 14 }},
	{"a dark zone answers", DarkZone, func(s *story) { s.Windows[2].Start = 30 }},
	{"a dark zone refuses for good", DarkZone, func(s *story) { s.refused.Reply = failed(pb.Fate_FATE_REFUSED) }},
	{"a dark zone only times out", DarkZone, func(s *story) { s.refused.Reply = failed(pb.Fate_FATE_UNKNOWN) }},
	{"a watch skips a write", Watches, func(s *story) { s.watch.Responses[2].Changes = nil }},
	{"a watch skips an unacknowledged write", Watches, func(s *story) { s.watch.Responses[3].Changes = nil }},
	{"a watch splits a transaction", Watches, func(s *story) { s.watch.Responses[1].Changes[0].Edits = s.watch.Responses[1].Changes[0].Edits[:2] }},
	{"a watch repeats", Watches, func(s *story) { s.watch.Responses = append(s.watch.Responses, s.watch.Responses[3]) }},
	{"a watch reorders", Watches, func(s *story) { r := s.watch.Responses; r[1], r[2] = r[2], r[1] }},
	{"a watch invents", Watches, func(s *story) { s.watch.Responses[3].Changes[0].Edits[0].Value = []byte("no") }},
	{"a watch stalls", Watches, func(s *story) { s.watch.Responses = s.watch.Responses[:3] }},
	{"a watch is dropped", Watches, func(s *story) { s.watch.Gone = true }},
}

func TestPlantedViolationsAreFound(t *testing.T) { plant(t, newStory, judgeStory, planted) }

func TestAnIncarnationChangesWithHarmAndOnlyThen(t *testing.T) {
	for _, harmed := range []bool{false, true} {
		for _, incarnation := range []uint32{1, 2} {
			disks, verdict := NewDisks(), &Verdict{}
			disks.See(verdict, 0, 1, "the start")
			if harmed {
				disks.Harm(0)
			}
			disks.See(verdict, 0, incarnation, "a scene")
			if _, violations := verdict.Of(SoundDisks); (len(violations) == 0) != (harmed == (incarnation == 2)) {
				t.Errorf("harmed: %v, incarnation %d: %v", harmed, incarnation, violations)
			}
		}
	}
}
