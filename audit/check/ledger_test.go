package check

import (
	"maps"
	"testing"
	"time"

	"edgeward.dev/audit/pb"
	"edgeward.dev/audit/record"
	"google.golang.org/protobuf/proto"
)

// ledgerStory is a sound ledger: a key is put for 5 s, added to at its version, missed by a condition,
// read, backed up, and expires.
type ledgerStory struct {
	*record.Partition
	put, add, missed, read *record.Attempt
	changes                []*pb.Change
	restored               *record.Snapshot
	clocks                 Clocks
}

func newLedgerStory() *ledgerStory {
	s, key := &ledgerStory{Partition: &record.Partition{}}, []byte("a")
	deadline := proto.Uint64(record.UnixMs(5 * time.Second))
	next := func(id string, at uint64, action *pb.Action, result *pb.WriteResponse) *record.Attempt {
		request := &pb.TransactRequest{RequestId: []byte(id), Conditions: []*pb.Condition{{Key: key, Test: &pb.Condition_Version{Version: at}}},
			Actions: []*pb.Action{{Kind: &pb.Action_Put_{Put: &pb.Action_Put{Key: []byte(record.Author), Value: []byte(id)}}}, action}}
		start := time.Duration(10 * len(s.Attempts))
		s.Attempts = append(s.Attempts, &record.Attempt{Start: start, End: start + 5,
			Call: &pb.Call{Request: &pb.Call_Transact{Transact: request}}, Reply: &pb.Reply{Response: &pb.Reply_Write{Write: result}}})
		return s.Attempts[len(s.Attempts)-1]
	}
	add := &pb.Action{Kind: &pb.Action_Add_{Add: &pb.Action_Add{Key: key, Delta: 1}}}
	s.put = next("put", 0, &pb.Action{Kind: &pb.Action_Put_{Put: &pb.Action_Put{Key: key, Value: []byte("7"), TtlMs: proto.Uint64(5000)}}}, &pb.WriteResponse{Version: 1})
	s.add = next("add", 1, add, &pb.WriteResponse{Version: 2})
	s.missed = next("missed", 1, add, &pb.WriteResponse{Version: 2, FailedCondition: proto.Uint32(0)})
	s.read = &record.Attempt{Call: &pb.Call{Request: &pb.Call_Get{Get: &pb.GetRequest{Key: key}}},
		Reply: &pb.Reply{Response: &pb.Reply_Get{Get: &pb.GetResponse{Version: 2, Item: &pb.Item{Key: key, Value: []byte("8"), Version: 2, ExpiresAtMs: deadline}}}}}
	s.Attempts = append(s.Attempts, s.read)
	s.changes = []*pb.Change{
		{Version: 1, Edits: []*pb.Edit{{Key: []byte(record.Author), Value: []byte("put")}, {Key: key, Value: []byte("7"), ExpiresAtMs: deadline}}},
		{Version: 2, Edits: []*pb.Edit{{Key: []byte(record.Author), Value: []byte("add")}, {Key: key, Value: []byte("8"), ExpiresAtMs: deadline}}},
		{Version: 3, Edits: []*pb.Edit{{Kind: pb.Edit_KIND_DELETED, Key: key, Expired: true}}},
	}
	s.Watches = []*record.Watch{{Responses: []*pb.WatchResponse{{Through: 3, Changes: s.changes}}, Arrivals: []time.Duration{5 * time.Second}}}
	s.Last = &record.Snapshot{Version: 3, Items: map[string]*pb.Item{record.Author: item(record.Author, "add", 2)}}
	s.restored = &record.Snapshot{Version: 3, Items: map[string]*pb.Item{
		record.Author: item(record.Author, "add", 3), "a": {Key: key, Value: []byte("8"), Version: 3, ExpiresAtMs: deadline}}}
	s.Restored = []record.Restored{{Snapshot: s.restored, Began: 16, Read: time.Second}}
	return s
}

func TestLedgers(t *testing.T) {
	early := func(s *ledgerStory) { s.Watches[0].Arrivals[0] = 4 * time.Second }
	move := func(s *ledgerStory, ms int64) {
		item := s.read.Reply.GetGet().Item
		item.ExpiresAtMs = proto.Uint64(uint64(int64(*item.ExpiresAtMs) + ms))
	}
	unagreed := Clocks{{End: time.Second}}
	fast := func(s *ledgerStory) {
		s.clocks = unagreed
		s.changes[0].Edits[1].ExpiresAtMs = proto.Uint64(*s.changes[0].Edits[1].ExpiresAtMs + 590_000)
		s.changes[1].Edits[1].ExpiresAtMs = s.changes[0].Edits[1].ExpiresAtMs
	}
	plant(t, newLedgerStory, func(v *Verdict, s *ledgerStory) { Ledger(v, s.Partition, s.clocks) }, []spoiled[ledgerStory]{
		{"a provisional deadline moves later", sound, func(s *ledgerStory) { s.clocks = unagreed; move(s, 1000) }},
		{"it moves an hour later", OneValue, func(s *ledgerStory) { s.clocks = unagreed; move(s, 3_600_000) }},
		{"it moves earlier", OneValue, func(s *ledgerStory) { s.clocks = unagreed; move(s, -1000) }},
		{"a fast clock's deadline moves back to its time to live", sound, fast},
		{"it moves back further", OneValue, func(s *ledgerStory) { fast(s); move(s, -1000) }},
		{"its key expires before its time to live", Expiry, func(s *ledgerStory) { fast(s); early(s) }},
		{"it expires before the deadline that it was seen to move to", Expiry, func(s *ledgerStory) {
			fast(s)
			s.changes[1].Edits[1].ExpiresAtMs = proto.Uint64(record.UnixMs(9 * time.Second))
			move(s, 4000)
		}},
		{"a right clock's moves a little earlier", OneValue, func(s *ledgerStory) { s.clocks = unagreed; move(s, -100) }},
		{"a final one moves later", OneValue, func(s *ledgerStory) { move(s, 1000) }},
		{"a slow clock's deadline is acted on", Expiry, func(s *ledgerStory) {
			early(s)
			s.clocks = unagreed
			*s.changes[0].Edits[1].ExpiresAtMs -= 600_000
		}},
		{"a backup omits a provisional deadline", Backups, func(s *ledgerStory) { s.clocks, s.restored.Items["a"].ExpiresAtMs = unagreed, nil }},
		{"a restore starts it again", sound, func(s *ledgerStory) {
			s.clocks, s.Restored[0].Read = unagreed, time.Hour
			s.restored.Items["a"].ExpiresAtMs = proto.Uint64(record.UnixMs(time.Hour))
		}},
		{"a restored key has expired since", sound, func(s *ledgerStory) { delete(s.restored.Items, "a"); s.Restored[0].Read = 5 * time.Second }},
		{"a stale version passes", Conditions, func(s *ledgerStory) { s.add.Call.GetTransact().Conditions[0].Test = &pb.Condition_Version{} }},
		{"the true version fails", Conditions, func(s *ledgerStory) {
			s.missed.Call.GetTransact().Conditions[0].Test = &pb.Condition_Version{Version: 2}
		}},
		{"the wrong condition is blamed", Conditions, func(s *ledgerStory) { *s.missed.Reply.GetWrite().FailedCondition = 1 }},
		{"a key expires early", Expiry, early},
		{"a key with no expiry expires", Expiry, func(s *ledgerStory) { s.changes[2].Edits[0].Key = []byte(record.Author) }},
		{"a key vanishes", Expiry, func(s *ledgerStory) { s.changes[2].Edits[0].Expired = false }},
		{"a put gets the wrong expiry", Expiry, func(s *ledgerStory) { *s.put.Call.GetTransact().Actions[1].GetPut().TtlMs = 4000 }},
		{"a put gets an expiry unasked", Expiry, func(s *ledgerStory) { s.put.Call.GetTransact().Actions[1].GetPut().TtlMs = nil }},
		{"an add drops the expiry", Expiry, func(s *ledgerStory) { s.changes[1].Edits[1].ExpiresAtMs = nil }},
		{"a key has the wrong version", OneValue, func(s *ledgerStory) { s.read.Reply.GetGet().Item.Version = 1 }},
		{"a write is acknowledged and not applied", NothingLost, func(s *ledgerStory) { s.missed.Reply.GetWrite().FailedCondition = nil }},
		{"the last scan lacks a key", NothingLost, func(s *ledgerStory) { clear(s.Last.Items) }},
		{"a refused write applies", NotApplied, func(s *ledgerStory) { s.add.Reply = failed(pb.Fate_FATE_RETRY) }},
		{"a write applies twice", AtMostOnce, func(s *ledgerStory) { s.changes[2].Edits = s.changes[1].Edits }},
		{"a version is skipped", Watches, func(s *ledgerStory) { s.changes[2].Version++ }},
		{"a sum is wrong", Watches, func(s *ledgerStory) { s.changes[1].Edits[1].Value = []byte("9") }},
		{"a backup mixes two versions", Backups, func(s *ledgerStory) { s.restored.Items["a"].Value = []byte("7") }},
		{"a backup is too old", Backups, func(s *ledgerStory) {
			s.restored.Items["a"].Value, s.restored.Items[record.Author].Value = []byte("7"), []byte("put")
		}},
		{"a restore drops a key", Backups, func(s *ledgerStory) { delete(s.restored.Items, "a") }},
		{"a restore drops an expiry", Backups, func(s *ledgerStory) { s.restored.Items["a"].ExpiresAtMs = nil }},
		{"a restore keeps old versions", Backups, func(s *ledgerStory) {
			for item := range maps.Values(s.restored.Items) {
				item.Version = 2
			}
		}},
	})
}

func TestLifetimes(t *testing.T) {
	newLife := func() *record.Lifetime {
		read := &record.Attempt{End: time.Second, Call: &pb.Call{}, Reply: got("alive", 1)}
		return &record.Lifetime{Partition: &record.Partition{Attempts: []*record.Attempt{read}, Last: &record.Snapshot{}}, TTL: 5 * time.Second}
	}
	stay := func(l *record.Lifetime) { l.Last.Items = map[string]*pb.Item{"k": {}} }
	plant(t, newLife, func(v *Verdict, l *record.Lifetime) { Lifetime(v, *l) }, []spoiled[record.Lifetime]{
		{"expiry is called off", sound, func(l *record.Lifetime) { stay(l); l.Cancelled = time.Second }},
		{"it is called off too late", sound, func(l *record.Lifetime) { l.Cancelled = 5 * time.Second }},
		{"it is called off in vain", Expiry, func(l *record.Lifetime) { l.Cancelled = time.Second }},
		{"an idle partition never expires", Expiry, stay},
		{"a clock that was ahead keeps it", sound, func(l *record.Lifetime) { stay(l); l.Ahead = true }},
		{"it keeps it for longer than its error", Expiry, func(l *record.Lifetime) {
			stay(l)
			l.Ahead, l.Last.Items["k"].ExpiresAtMs = true, proto.Uint64(record.UnixMs(time.Hour))
		}},
		{"it expires early", Expiry, func(l *record.Lifetime) { l.Attempts[0].Reply.GetGet().Item = nil }},
	})
}
