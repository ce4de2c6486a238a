package check

import (
	"cmp"
	"slices"

	"edgeward.dev/audit/pb"
	"edgeward.dev/audit/record"
)

// answers requires one answer to each call whose connection held. The load is well-formed, so a
// final refusal is as wrong as silence.
func (j *judge) answers(pauses []record.Pause) {
	for _, a := range j.Attempts {
		excused := a.Silent && wasFrozen(pauses, a.Node, record.Span{Start: a.Start, End: a.End})
		placing := a.Call.GetMove() != nil || a.Call.GetPin() != nil || a.Call.GetLocate() != nil
		final := a.Reply.GetError().GetFate() == pb.Fate_FATE_REFUSED && !placing && !j.saysFinished(a)
		j.require(Answered, (!a.Silent || excused) && a.Extra == 0 && !final && a.Garbled == nil,
			"%v (silent: %v, extra replies: %d, garbled: %v)", a, a.Silent, a.Extra, a.Garbled)
		// All other checks go by failed_condition, and so hold for applied if the two agree.
		if written := cmp.Or(resultOf(a), a.Reply.GetOutcome().GetWritten()); written != nil {
			j.require(Applied, written.Applied == (written.FailedCondition == nil), "%v", a)
		}
	}
}

func wasFrozen(pauses []record.Pause, node int, during record.Span) bool {
	return slices.ContainsFunc(pauses, func(p record.Pause) bool { return p.Node == node && p.Start < during.End && during.Start < p.End })
}

// The widest window of docs/flow-control.md.
const widestWindow = 16_384

// Credited requires a node to raise a stream's limit unasked, and never by more than a window.
func Credited(verdict *Verdict, credit record.Credit, pauses []record.Pause) {
	starved := credit.Longest.End-credit.Longest.Start >= record.SilenceLimit && !wasFrozen(pauses, credit.Node, credit.Longest)
	verdict.Require(Credit, !starved && credit.Widest <= widestWindow, "%+v", credit)
}

func (j *judge) windows() {
	for _, window := range j.Windows {
		if window.Demand == record.Refuses {
			j.refuses(window)
			continue
		}
		served := false
		for _, w := range j.writes {
			served = served || w.changed() && w.start >= window.Start && w.acknowledged <= window.End
		}
		promise := map[record.Demand]Promise{record.Serves: Serves, record.ServesCutOff: CutOffZone}[window.Demand]
		j.require(promise, served, "took no write from %v to %v, during %s", window.Start, window.End, window.Fault)
	}
}

func (j *judge) refuses(window record.Window) {
	retryable := false
	for _, a := range j.Attempts {
		if a.Start < window.Start || a.End > window.End || a.Reply == nil {
			continue
		}
		fate := a.Reply.GetError().GetFate()
		j.require(DarkZone, !a.Succeeded() && fate != pb.Fate_FATE_REFUSED, "%v, during %s", a, window.Fault)
		retryable = retryable || fate == pb.Fate_FATE_RETRY && parse(a.Call) != nil
	}
	j.require(DarkZone, retryable, "refused no write retryably from %v to %v", window.Start, window.End)
}
