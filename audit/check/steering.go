package check

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"edgeward.dev/audit/pb"
	"edgeward.dev/audit/record"
	"github.com/anishathalye/porcupine"
)

// Steered checks a partition that is given at most eight moves, pins and unpins, each with an ID that its
// repeats share. The pin is a register. Each pin or unpin sets it at most once, and each location reads it.
func Steered(verdict *Verdict, history *record.Partition) bool {
	j := newJudge(verdict, history)
	for _, a := range j.Attempts {
		site, location := cmp.Or(a.Call.GetMove().GetSite(), a.Call.GetPin().GetSite()), a.Reply.GetLocation()
		if site != "" && location != nil {
			j.require(MoveAnswers, location.Site == site, "%v", a)
		}
	}
	switch {
	case !j.pinsFit(false, false):
		j.require(PinOrder, false, "the pins and locations have no order")
	case !j.pinsFit(true, false):
		j.require(PinFates, false, "a pin or unpin took effect, though every attempt at it was told that it never would")
	case !j.pinsFit(true, true):
		j.require(MoveAnswers, false, "a move was answered by a pin that was not the latest")
	default:
		for _, promise := range []Promise{PinOrder, PinFates, MoveAnswers} {
			verdict.Count(promise, len(j.Attempts))
		}
	}
	return j.clean
}

// pinsFit searches for an order. It can disregard what pins were told of their fate, and what moves were told.
func (j *judge) pinsFit(trustFates, trustMoves bool) bool {
	type pin struct {
		site       string
		start, end time.Duration
	}
	pins := map[uint64]*pin{}
	var operations []porcupine.Operation
	add := func(start, end time.Duration, s step) {
		operations = append(operations, porcupine.Operation{Input: s, Call: int64(start), Return: int64(end)})
	}
	for _, a := range j.Attempts {
		if request := a.Call.GetPin(); request != nil {
			if pins[request.MoveId] == nil {
				pins[request.MoveId] = &pin{request.GetSite(), never, never}
			}
			p := pins[request.MoveId]
			if !trustFates || !a.NotApplied() {
				p.start = min(p.start, a.Start)
			}
			if a.Succeeded() {
				p.end = min(p.end, a.End)
			}
		}
		move, location := a.Call.GetMove(), a.Reply.GetLocation()
		if location != nil && (move == nil || trustMoves) {
			add(a.Start, a.End, func(s state) []any { return only(s, s[0] == location.GetPinned()) })
		} else if move != nil && trustMoves && a.Failed(pb.Reason_REASON_PINNED) {
			add(a.Start, a.End, func(s state) []any {
				return only(s, s[0] != "" && s[0] != move.Site && strings.Contains(a.Reply.GetError().Message, s[0]))
			})
		}
	}
	for _, p := range pins {
		if p.start != never {
			add(p.start, p.end, func(s state) []any {
				if p.end == never {
					return []any{s, state{p.site}}
				}
				return []any{state{p.site}}
			})
		}
	}
	return porcupine.CheckOperationsTimeout(model.ToModel(), operations, SearchLimit) == porcupine.Ok
}

// placed requires a reason that no fault can cause when a move, pin or locate is refused for good.
func (j *judge) placed(a *record.Attempt) {
	excused := true
	switch failure := a.Reply.GetError(); {
	case failure.GetFate() != pb.Fate_FATE_REFUSED || j.saysFinished(a):
	case failure.Reason == pb.Reason_REASON_NO_SUCH_PARTITION:
		for _, w := range j.writes {
			excused = excused && (j.Deleted || j.Loss != nil || !w.changed() || w.acknowledged > a.Start)
		}
	case failure.Reason == pb.Reason_REASON_CANNOT_PLACE:
		excused = j.Keyspace != "local" && j.Keyspace != "regional" || a.Call.GetLocate() == nil && !slices.Contains(j.verdict.Sites, cmp.Or(a.Call.GetMove().GetSite(), a.Call.GetPin().GetSite()))
	default:
		excused = failure.Reason == pb.Reason_REASON_OVERTAKEN || failure.Reason == pb.Reason_REASON_PINNED
	}
	j.require(Placeable, excused, "%v", a)
}

// Raced is told of two moves to different zones, and where the partition was once both had been answered. The later is
// never overtaken. The earlier is told so, unless it had its turn or may be tried again.
func Raced(verdict *Verdict, earlier, later *record.Attempt, last *pb.Location) {
	right := !later.Failed(pb.Reason_REASON_OVERTAKEN) && earlier.Reply != nil
	if won := later.Reply.GetLocation(); won != nil {
		hadItsTurn := earlier.Reply.GetLocation().GetSite() == earlier.Call.GetMove().Site
		right = right && last.GetZone() == won.Zone && (hadItsTurn || earlier.Reply.GetError() != nil)
	}
	verdict.Require(LaterMoves, right, "%v, and then %v, left %v", earlier, later, last)
}

// MovedOnce is told where a partition was before and after a move. An election raises the round, and a handoff the hop.
func MovedOnce(verdict *Verdict, before, after *pb.Location) {
	asked := slices.DeleteFunc(slices.Clone(after.GetMoves()), func(move *pb.MoveRecord) bool {
		isOld := slices.ContainsFunc(before.GetMoves(), func(old *pb.MoveRecord) bool { return old.UnixMs == move.UnixMs })
		return isOld || move.Cause != pb.MoveRecord_CAUSE_ASKED
	})
	from, to := before.GetBallot(), after.GetBallot()
	verdict.Require(Handoffs, to.GetRound() == from.GetRound() && to.GetHop() > from.GetHop() && len(asked) == 1, "%v became %v", before, after)
}
