package check

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"edgeward.dev/audit/pb"
	"edgeward.dev/audit/record"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
)

// newBackupStory has a backup that began after the first write, and caught the second too.
func newBackupStory() *story {
	s := newStory()
	s.Restored = []record.Restored{{Began: 6, Snapshot: &record.Snapshot{Version: 3, Items: map[string]*pb.Item{
		record.Counter: item(record.Counter, "2", 3), "r/w1": item("r/w1", "1", 3), "r/w2": item("r/w2", "1", 3)}}}}
	return s
}

func TestBackups(t *testing.T) {
	without := func(s *story, receipt string) {
		delete(s.Restored[0].Items, receipt)
		s.Restored[0].Items[record.Counter].Value = []byte("1")
	}
	plant(t, newBackupStory, judgeStory, []spoiled[story]{
		{"a backup misses a later write", sound, func(s *story) { without(s, "r/w2") }},
		{"it misses an earlier one", Backups, func(s *story) { without(s, "r/w2"); s.Restored[0].Began = 16 }},
		{"it has a gap", Backups, func(s *story) { without(s, "r/w1"); s.Restored[0].Began = 0 }},
		{"it leaves the partition out", Backups, func(s *story) { s.Restored[0].Snapshot = &record.Snapshot{} }},
		{"it has a write that never applied", Backups, func(s *story) {
			delete(s.Restored[0].Items, "r/w2")
			s.Restored[0].Items["r/never"] = item("r/never", "1", 3)
		}},
		{"its counter is of another moment", Backups, func(s *story) { s.Restored[0].Items[record.Counter].Value = []byte("3") }},
		{"its keys differ in version", Backups, func(s *story) { s.Restored[0].Items["r/w1"].Version = 4 }},
	})
}

const reborn = 1.8e15

// newLossStory has a write at each of the times 0, 10, 20 and 50. The backup begins after the first and
// holds the second, the third is lost with the zone, and the last is the new partition's.
func newLossStory() *record.Partition {
	p := &record.Partition{Loss: &record.Loss{Nodes: []int{0}, Backup: 6, Dark: record.Span{Start: 30, End: 70}, Recovered: 40, Returning: 60},
		Last: &record.Snapshot{Version: reborn + 1, Items: map[string]*pb.Item{record.Counter: item(record.Counter, "3", reborn+1)}}}
	for n, span := range []record.Span{{Start: 0, End: 5}, {Start: 10, End: 15}, {Start: 20, End: 25}, {Start: 50, End: 55}} {
		id := fmt.Sprint("w", n)
		p.Attempts = append(p.Attempts, &record.Attempt{Node: 4, Start: span.Start, End: span.End, Call: transact(id), Reply: written(int64(n + 1))})
		p.Last.Items["r/"+id] = item("r/"+id, "1", reborn)
	}
	p.Attempts[3].Reply = written(reborn + 1)
	delete(p.Last.Items, "r/w2")
	return p
}

func TestLostZones(t *testing.T) {
	type history = record.Partition
	lose := func(receipts ...string) func(*history) {
		return func(p *history) {
			for _, receipt := range receipts {
				delete(p.Last.Items, receipt)
			}
			p.Last.Items[record.Counter].Value = fmt.Append(nil, 3-len(receipts))
		}
	}
	answer := func(attempt *record.Attempt) func(*history) {
		return func(p *history) { p.Attempts = append(p.Attempts, attempt) }
	}
	empty := &pb.Reply{Response: &pb.Reply_Scan{Scan: &pb.ScanResponse{Version: reborn}}}
	plant(t, newLossStory, func(v *Verdict, p *history) { Partition(v, p, nil) }, []spoiled[history]{
		{"a write after the backup began is lost", sound, lose("r/w1")},
		{"the zone serves old data as it returns", sound, answer(&record.Attempt{Start: 61, End: 62, Call: &pb.Call{}, Reply: got("w2", 3)})},
		{"a write before the backup is lost", LostZone, lose("r/w0", "r/w1")},
		{"more is lost than the command said", LostZone, func(p *history) { p.Loss.Kept = 3 }},
		{"a write after the recovery is lost", LostZone, lose("r/w3")},
		{"a partition that had left the zone is given up", LostZone, func(p *history) { p.Loss.Dark.Start = 19 }},
		{"one in another zone is given up", LostZone, func(p *history) { p.Loss.Elsewhere = true }},
		{"one is given up while its zone is well", LostZone, func(p *history) { p.Loss.Dark.Start = 56 }},
		{"old data is served in the end", LostZone, answer(&record.Attempt{Start: 71, End: 72, Call: &pb.Call{}, Reply: got("w2", 3)})},
		{"it is served to another zone", LostZone, answer(&record.Attempt{Node: 5, Start: 61, End: 62, Call: &pb.Call{}, Reply: got("w2", 3)})},
		{"it is seen empty", LostZone, answer(&record.Attempt{Start: 35, End: 36, Call: &pb.Call{}, Reply: empty})},
		{"an old request applies anew", LostZone, answer(&record.Attempt{Start: 56, End: 57, Call: transact("w2"), Reply: written(reborn + 2)})},
		{"a watcher is not told", LostZone, func(p *history) {
			p.Watches = []*record.Watch{{Responses: []*pb.WatchResponse{{Through: 1}, {Through: reborn + 1}}}}
		}},
	})
}

// newEarlyReturnStory has the zone back at 40, after the fence and before the restore has finished.
func newEarlyReturnStory() *record.Partition {
	p := newLossStory()
	p.Loss.Fenced, p.Loss.Returning, p.Loss.Recovered = 35, 40, 48
	return p
}

func TestZonesThatReturnEarly(t *testing.T) {
	type history = record.Partition
	read := func(node int, start, end time.Duration, version uint64) func(*history) {
		return func(p *history) {
			p.Attempts = append(p.Attempts, &record.Attempt{Node: node, Start: start, End: end, Call: &pb.Call{}, Reply: got("w2", version)})
		}
	}
	lostWrite := func(node int, start time.Duration) func(*history) {
		return func(p *history) {
			p.Attempts = append(p.Attempts, &record.Attempt{Node: node, Start: start, End: 42, Call: transact("late"), Reply: written(4)})
		}
	}
	plant(t, newEarlyReturnStory, func(v *Verdict, p *history) { Partition(v, p, nil) }, []spoiled[history]{
		{"the zone serves old data to its own", sound, read(0, 41, 42, 3)},
		{"it takes a write from them, which is lost", sound, lostWrite(0, 41)},
		{"it answers a write that waited there from before the fence", sound, lostWrite(5, 33)},
		{"it serves old data to another zone", LostZone, read(5, 41, 42, 3)},
		{"it takes a write from another zone, which is lost", LostZone, lostWrite(5, 41)},
		{"it answers one that was sent after the fence", LostZone, lostWrite(5, 36)},
		{"a node goes back to the old data", LostZone, func(p *history) { read(0, 42, 43, reborn)(p); read(0, 44, 45, 3)(p) }},
	})
}

// calm is a request and a ballot after a rolling restart, and where a partition is whose users went to Europe.
type calm struct {
	request, located *pb.Reply
	ballot           *pb.Ballot
	at               time.Duration
}

func TestRestartsAndPlacement(t *testing.T) {
	newCalm := func() *calm {
		return &calm{written(1), &pb.Reply{Response: &pb.Reply_Location{Location: &pb.Location{Zone: "europe"}}}, &pb.Ballot{Round: 1, Hop: 1}, 0}
	}
	floods := &record.Periods{}
	floods.Begin()()
	overloaded := &pb.Reply{Response: &pb.Reply_Error{Error: &pb.Error{Reason: pb.Reason_REASON_OVERLOADED}}}
	judge := func(v *Verdict, c *calm) {
		HandedOff(v, []Succession{{&pb.Ballot{Round: 1}, c.ballot}})
		Undisturbed(v, Rolling, "n1 restarted", []*record.Attempt{{Reply: c.request, Start: c.at, End: c.at}}, floods)
		Done(v, Placement, LedIn(&record.Attempt{Reply: c.located}, "europe"))
	}
	plant(t, newCalm, judge, []spoiled[calm]{
		{"a flood crowds a request out", sound, func(c *calm) { c.request, c.at = overloaded, record.Now() }},
		{"it is refused long after the flood", Rolling, func(c *calm) { c.request, c.at = overloaded, record.Now()+2*time.Second }},
		{"a request must be sent again", Rolling, func(c *calm) { c.request = failed(pb.Fate_FATE_RETRY) }},
		{"it gets no answer", Rolling, func(c *calm) { c.request = nil }},
		{"the node hands nothing off", Rolling, func(c *calm) { c.ballot.Round++ }},
		{"a partition stays behind", Placement, func(c *calm) { c.located.GetLocation().Zone = "asia" }},
		{"its move is refused", Placement, func(c *calm) { c.located = failed(pb.Fate_FATE_RETRY) }},
	})
}

func TestRepeatedPins(t *testing.T) {
	newLocation := func() *pb.Location { return &pb.Location{Pinned: proto.String("paris")} }
	judge := func(v *Verdict, location *pb.Location) {
		StillPinned(v, "paris", &record.Attempt{Reply: failed(pb.Fate_FATE_REFUSED)}, &record.Attempt{Reply: &pb.Reply{Response: &pb.Reply_Location{Location: location}}})
	}
	plant(t, newLocation, judge, []spoiled[pb.Location]{
		{"a repeat undoes a later pin", Pins, func(l *pb.Location) { l.Pinned = proto.String("boston") }},
	})
}

func TestBadLinks(t *testing.T) {
	newMove := func() *record.Attempt {
		return &record.Attempt{Call: &pb.Call{Request: &pb.Call_Move{Move: &pb.MoveRequest{}}}, Reply: &pb.Reply{Response: &pb.Reply_Location{}}}
	}
	notPlaced := &pb.Reply{Response: &pb.Reply_Error{Error: &pb.Error{Reason: pb.Reason_REASON_NOT_PLACED}}}
	judge := func(v *Verdict, move *record.Attempt) {
		Undisturbed(v, BadLinks, "a link was cut", []*record.Attempt{move}, &record.Periods{})
	}
	plant(t, newMove, judge, []spoiled[record.Attempt]{
		{"the far end is taken for dead", BadLinks, func(a *record.Attempt) { a.Reply = notPlaced }},
		{"the far end says that it is slow", sound, func(a *record.Attempt) { a.Reply, a.Slow = notPlaced, true }},
		{"a move to a slow node times out", BadLinks, func(a *record.Attempt) { a.Reply, a.Slow = failed(pb.Fate_FATE_UNKNOWN), true }},
	})
}

// market has a sword at home, and a map on its way.
type market struct{ ada, bob map[string]*pb.Item }

func TestTransfers(t *testing.T) {
	newMarket := func() *market {
		parcel, _ := proto.Marshal(&pb.TransferRecord{Keyspace: "local", Partition: []byte("bob"), Value: []byte("map")})
		return &market{map[string]*pb.Item{"item/0": {Value: []byte("sword")}, record.ParcelPrefix + "1": {Value: parcel}},
			map[string]*pb.Item{}}
	}
	judge := func(v *Verdict, m *market) {
		Items(v, Transfers, []string{"sword", "map"}, []*record.Partition{{Keyspace: "local", Name: "ada", Last: &record.Snapshot{Items: m.ada}},
			{Keyspace: "local", Name: "bob", Last: &record.Snapshot{Items: m.bob}}})
	}
	plant(t, newMarket, judge, []spoiled[market]{
		{"the map is delivered", sound, func(m *market) {
			delete(m.ada, record.ParcelPrefix+"1")
			m.ada[record.DonePrefix+"1"], m.bob["item/0"] = &pb.Item{}, &pb.Item{Value: []byte("map")}
		}},
		{"a parcel goes without a delivery", Transfers, func(m *market) { delete(m.ada, record.ParcelPrefix+"1") }},
		{"a parcel outlasts delivery", Transfers, func(m *market) { m.bob["item/0"] = &pb.Item{Value: []byte("map")} }},
		{"an item is doubled", Transfers, func(m *market) { m.bob["item/0"] = m.ada["item/0"] }},
		{"an item is invented", Transfers, func(m *market) { m.bob["item/0"] = &pb.Item{Value: []byte("hat")} }},
	})
}

// site is a partition that is pinned, refuses a move and is located, in a keyspace of one zone.
type site struct {
	record.Partition
	holding []string
	listed  []*pb.Keyspace
}

func TestPinsAndKeyspaces(t *testing.T) {
	there := func() *pb.Reply {
		return &pb.Reply{Response: &pb.Reply_Location{Location: &pb.Location{Zone: "europe", Pinned: proto.String("paris")}}}
	}
	newSite := func() *site {
		return &site{holding: []string{"europe"}, listed: []*pb.Keyspace{{Name: "eu", FD: 1}}, Partition: record.Partition{Attempts: []*record.Attempt{
			{End: 1, Call: &pb.Call{Request: &pb.Call_Pin{Pin: &pb.PinRequest{Site: proto.String("paris")}}}, Reply: there()},
			{Start: 2, Call: &pb.Call{Request: &pb.Call_Move{Move: &pb.MoveRequest{Site: "rome"}}}, Reply: failed(pb.Fate_FATE_REFUSED)},
			{Start: 2, Call: &pb.Call{}, Reply: there()}}}}
	}
	judge := func(v *Verdict, s *site) {
		Pinned(v, &s.Partition)
		Confined(v, &s.Partition, []string{"europe"}, s.holding)
		Listed(v, 0, []*pb.Keyspace{{Name: "eu", FD: 1}}, s.listed)
	}
	plant(t, newSite, judge, []spoiled[site]{
		{"a move races the pin", sound, func(s *site) { s.Attempts[1].Start, s.Attempts[1].Reply = 0, there() }},
		{"a pinned partition moves", Pins, func(s *site) { s.Attempts[1].Reply = there() }},
		{"a pin is forgotten", Pins, func(s *site) { s.Attempts[2].Reply.GetLocation().Pinned = nil }},
		{"a leader leaves its zones", Keyspaces, func(s *site) { s.Attempts[2].Reply.GetLocation().Zone = "asia" }},
		{"a copy leaves them", Keyspaces, func(s *site) { s.holding = []string{"europe", "asia"} }},
		{"a keyspace is forgotten", Keyspaces, func(s *site) { s.listed = nil }},
		{"a rival's settings win too", Keyspaces, func(s *site) { s.listed[0].FD = 2 }},
	})
}

// answers is what came of a safe change of membership, and of an unsafe one.
type answers struct{ safe, unsafe error }

func TestMembership(t *testing.T) {
	newAnswers := func() *answers { return &answers{unsafe: status.Error(codes.FailedPrecondition, "unsafe")} }
	judge := func(v *Verdict, a *answers) {
		Done(v, Membership, a.safe)
		Refused(v, "a removal", a.unsafe)
	}
	plant(t, newAnswers, judge, []spoiled[answers]{
		{"a drain never ends", Membership, func(a *answers) { a.safe = errors.New("killed") }},
		{"an unsafe removal is made", Membership, func(a *answers) { a.unsafe = nil }},
		{"it only times out", Membership, func(a *answers) { a.unsafe = status.Error(codes.DeadlineExceeded, "late") }},
	})
}

// limit is what came of a write at a limit, and of one past it.
type limit struct {
	at, past             *pb.Reply
	raisedAt, raisedPast uint64
}

func TestLimits(t *testing.T) {
	const reason = pb.Reason_REASON_KEY_TOO_LARGE
	newLimit := func() *limit {
		return &limit{written(1), &pb.Reply{Response: &pb.Reply_Error{Error: &pb.Error{Reason: reason}}}, 1, 0}
	}
	judge := func(v *Verdict, l *limit) {
		Edge(v, "at", pb.Reason_REASON_UNSPECIFIED, l.at, l.raisedAt)
		Edge(v, "past", reason, l.past, l.raisedPast)
	}
	plant(t, newLimit, judge, []spoiled[limit]{
		{"the limit is lower", Limits, func(l *limit) { l.at = l.past }},
		{"it is higher", Limits, func(l *limit) { l.past = l.at }},
		{"half of a rejected write applies", Limits, func(l *limit) { l.raisedPast = 1 }},
	})
}

func TestRetried(t *testing.T) {
	type retry struct {
		again  *pb.Reply
		raised uint64
	}
	judge := func(v *Verdict, r *retry) { Retried(v, "a write", written(1), r.again, r.raised) }
	plant(t, func() *retry { return &retry{written(1), 0} }, judge, []spoiled[retry]{
		{"another leader answers", sound, func(r *retry) { r.again.GetWrite().Leader = proto.Uint32(2) }},
		{"the result differs", Limits, func(r *retry) { r.again = written(2) }},
		{"the retry is refused", Limits, func(r *retry) { r.again = &pb.Reply{Response: &pb.Reply_Error{Error: &pb.Error{}}} }},
		{"it applies again", Limits, func(r *retry) { r.raised = 1 }},
	})
}

// eavesdropper watches with a token that was revoked before version 2 was written.
type eavesdropper struct {
	told  uint64
	ended bool
}

func TestRevocations(t *testing.T) {
	judge := func(v *Verdict, e *eavesdropper) { Revoked(v, "local/secret", 2, e.told, e.ended) }
	plant(t, func() *eavesdropper { return &eavesdropper{1, true} }, judge, []spoiled[eavesdropper]{
		{"one more change gets through", Credentials, func(e *eavesdropper) { e.told = 2 }},
		{"the watch stays open", Credentials, func(e *eavesdropper) { e.ended = false }},
	})
}
