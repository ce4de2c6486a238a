package check

import (
	"testing"

	"edgeward.dev/audit/pb"
	"edgeward.dev/audit/record"
)

type repeated struct {
	attempts []*record.Attempt
	receipt  *pb.Item
}

func TestRepeats(t *testing.T) {
	fresh := func() *repeated {
		return &repeated{[]*record.Attempt{{Reply: written(4)}, {Reply: written(4)}, {Reply: failed(pb.Fate_FATE_UNKNOWN)}}, item("k", "1", 4)}
	}
	plant(t, fresh, func(v *Verdict, r *repeated) { AppliedOnce(v, Repeats, r.attempts, r.receipt) }, []spoiled[repeated]{
		{"it never applies", sound, func(r *repeated) { r.attempts, r.receipt = r.attempts[2:], nil }},
		{"it applies twice", Repeats, func(r *repeated) { r.receipt.Value = []byte("2") }},
		{"it is lost", Repeats, func(r *repeated) { r.receipt = nil }},
		{"a repeat gets another result", Repeats, func(r *repeated) { r.attempts[2].Reply = written(5) }},
	})
}

func TestExitCodes(t *testing.T) {
	fresh := func() *Exit { return &Exit{Receipt: item("k", "1", 1)} }
	plant(t, fresh, func(v *Verdict, e *Exit) { Exited(v, *e) }, []spoiled[Exit]{
		{"a write in doubt applies", sound, func(e *Exit) { e.Code = 4 }},
		{"it does not", sound, func(e *Exit) { e.Code, e.Receipt = 4, nil }},
		{"a condition fails", sound, func(e *Exit) { *e = Exit{Code: 3, Doomed: true} }},
		{"a failure changed something", ExitCodes, func(e *Exit) { e.Code = 1 }},
		{"a success did not", ExitCodes, func(e *Exit) { e.Receipt = nil }},
		{"a condition that holds is said to fail", ExitCodes, func(e *Exit) { e.Code, e.Receipt = 3, nil }},
		{"one that fails is not", ExitCodes, func(e *Exit) { *e = Exit{Doomed: true} }},
		{"the command crashes", ExitCodes, func(e *Exit) { e.Code = 101 }},
	})
}

func TestSocketEnds(t *testing.T) {
	fresh := func() *record.SocketEnd {
		return &record.SocketEnd{Code: 4003, Batches: []*pb.ReplyBatch{{Replies: []*pb.Reply{{Tag: 1}, {Tag: 0}}}, {Error: &pb.Error{Reason: pb.Reason_REASON_MALFORMED}}}}
	}
	plant(t, fresh, func(v *Verdict, end *record.SocketEnd) { Failed(v, 2, *end) }, []spoiled[record.SocketEnd]{
		{"the connection is lost", sound, func(end *record.SocketEnd) { *end = record.SocketEnd{} }},
		{"it does not say why", SocketEnds, func(end *record.SocketEnd) { end.Batches = end.Batches[:1] }},
		{"it says so too early", SocketEnds, func(end *record.SocketEnd) { end.Batches[0], end.Batches[1] = end.Batches[1], end.Batches[0] }},
		{"a call has no reply", SocketEnds, func(end *record.SocketEnd) { end.Batches[0].Replies[0].Tag = 0 }},
	})
}

type racers struct {
	earlier, later record.Attempt
	last           *pb.Location
}

func TestRacingMoves(t *testing.T) {
	at := func(zone string) *pb.Reply {
		return &pb.Reply{Response: &pb.Reply_Location{Location: &pb.Location{Zone: zone, Site: zone + "-s0"}}}
	}
	overtaken := &pb.Reply{Response: &pb.Reply_Error{Error: &pb.Error{Reason: pb.Reason_REASON_OVERTAKEN}}}
	fresh := func() *racers {
		first := &pb.Call{Request: &pb.Call_Move{Move: &pb.MoveRequest{Site: "z1-s0"}}}
		return &racers{record.Attempt{Call: first, Reply: overtaken}, record.Attempt{Reply: at("z2")}, at("z2").GetLocation()}
	}
	plant(t, fresh, func(v *Verdict, r *racers) { Raced(v, &r.earlier, &r.later, r.last) }, []spoiled[racers]{
		{"each has its turn", sound, func(r *racers) { r.earlier.Reply = at("z1") }},
		{"the later is overtaken", LaterMoves, func(r *racers) { r.later.Reply = overtaken }},
		{"the earlier wins in the end", LaterMoves, func(r *racers) { r.last = at("z1").GetLocation() }},
		{"its caller is not told", LaterMoves, func(r *racers) { r.earlier.Reply = at("z2") }},
		{"its caller hears nothing", LaterMoves, func(r *racers) { r.earlier.Reply = nil }},
	})
}

func TestPlannedMoves(t *testing.T) {
	fresh := func() *pb.Location {
		return &pb.Location{Ballot: &pb.Ballot{Round: 1, Hop: 1}, Moves: []*pb.MoveRecord{{UnixMs: 1, Cause: pb.MoveRecord_CAUSE_ASKED}}}
	}
	plant(t, fresh, func(v *Verdict, after *pb.Location) { MovedOnce(v, &pb.Location{Ballot: &pb.Ballot{Round: 1}}, after) }, []spoiled[pb.Location]{
		{"it takes an election", Handoffs, func(it *pb.Location) { it.Ballot.Round++ }},
		{"it takes two handoffs", Handoffs, func(it *pb.Location) { it.Moves = append(it.Moves, it.Moves[0]) }},
	})
}
