package check

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
	"strconv"
	"time"

	"edgeward.dev/audit/pb"
	"edgeward.dev/audit/record"
	"google.golang.org/protobuf/proto"
)

// contents is a partition's keys at one version.
type contents map[string]*pb.Item

// ledger replays what a watcher was told, and holds every answer against the result. Together with
// versions that never go back, that makes a history linearizable.
type ledger struct {
	*judge
	clocks Clocks
	// states is indexed by version: every transaction on a ledger shows, so none is skipped.
	states  []contents
	applied map[*write]uint64
	// provisional has the bounds of each key whose deadline may have been set with no agreed time.
	provisional map[revision]provisional
}

// Ledger checks a partition whose first watch began before its first write.
func Ledger(verdict *Verdict, history *record.Partition, clocks Clocks) bool {
	l := &ledger{newJudge(verdict, history), clocks, []contents{{}}, map[*write]uint64{}, map[revision]provisional{}}
	watch := history.Watches[0]
	for i, response := range watch.Responses {
		for _, change := range response.Changes {
			if l.require(Watches, change.Version == l.next(), "%.300v came after version %d", change, l.next()-1); change.Version != l.next() {
				return false
			}
			l.replay(change, watch.Arrivals[i])
		}
	}
	l.require(Watches, !watch.Gone || watch.Unheard > stillWatching, "changes were gone %v after the last response", watch.Unheard)
	l.require(NothingLost, l.Last != nil, "could not be read after every fault had ended")
	if l.Last != nil && !watch.Gone {
		l.require(Watches, l.Last.Version < l.next(), "no watcher reached version %d", l.Last.Version)
	}
	l.answers()
	l.snapshots()
	return l.clean
}

func (l *ledger) next() uint64 { return uint64(len(l.states)) }

// after is the contents once a change has been made.
func (c contents) after(change *pb.Change) contents {
	after := maps.Clone(c)
	for _, edit := range change.Edits {
		if edit.Kind == pb.Edit_KIND_PUT {
			after[string(edit.Key)] = &pb.Item{Key: edit.Key, Value: edit.Value, Version: change.Version, ExpiresAtMs: edit.ExpiresAtMs}
		} else {
			delete(after, string(edit.Key))
		}
	}
	return after
}

// transaction requires a change to be what its author asked for, at a moment when that was allowed.
func (l *ledger) transaction(w *write, change *pb.Change, before contents, arrival time.Duration) {
	l.require(NotApplied, !w.refused() && (w.result == nil || w.changed()), "%v took effect", w.attempts)
	l.require(AtMostOnce, l.applied[w] == 0, "%v applied at %d and %d", w.attempts, l.applied[w], change.Version)
	l.applied[w] = change.Version
	l.require(Conditions, before.failed(w) == nil, "%v applied at %d, after %.600v", w.attempts, change.Version, before)
	// A ledger's transaction touches no key twice.
	edits := change.Edits
	for _, action := range w.actions {
		var want pb.Edit
		switch put, add, gone := action.GetPut(), action.GetAdd(), action.GetDelete(); {
		case put != nil:
			want.Key, want.Value = put.Key, put.Value
		case add != nil:
			want.Key, want.Value = add.Key, strconv.AppendInt(nil, integer(string(before[string(add.Key)].GetValue()))+add.Delta, 10)
		case before[string(gone.GetKey())] != nil:
			want.Kind, want.Key = pb.Edit_KIND_DELETED, gone.Key
		default:
			continue
		}
		found := len(edits) > 0 && edits[0].Kind == want.Kind && bytes.Equal(edits[0].Key, want.Key) && bytes.Equal(edits[0].Value, want.Value)
		if l.require(Watches, found, "%v was watched as %.600v", w.attempts, change); !found {
			return
		}
		l.deadline(w, action, edits[0], before, arrival)
		edits = edits[1:]
	}
	l.require(Watches, len(edits) == 0, "%v was watched as %.600v", w.attempts, change)
}

// failed is the index of a write's first condition that does not hold, if there is one.
func (c contents) failed(w *write) *uint32 {
	for i, condition := range w.conditions {
		item := c[string(condition.Key)]
		held := holds(condition, string(item.GetValue()))
		if test, is := condition.Test.(*pb.Condition_Version); is {
			held = relates(cmp.Compare(item.GetVersion(), test.Version), condition.Compare)
		}
		if !held {
			return proto.Uint32(uint32(i))
		}
	}
	return nil
}

// answers leaves out those about versions that the watcher did not reach.
func (l *ledger) answers() {
	for _, w := range l.writes {
		if w.result == nil || w.result.Version >= l.next() {
			continue
		} else if w.changed() {
			l.require(NothingLost, l.applied[w] == w.result.Version, "%v was watched at version %d", w.attempts, l.applied[w])
			continue
		}
		state := l.states[w.result.Version]
		failed := state.failed(w)
		l.require(Conditions, failed != nil && *failed == *w.result.FailedCondition, "%v, but it held %.600v", w.attempts, state)
	}
	for _, attempt := range l.Attempts {
		if get := attempt.Reply.GetGet(); get != nil && get.Version < l.next() {
			want := l.states[get.Version][string(attempt.Call.GetGet().Key)]
			l.require(OneValue, l.same(get.Item, want), "%v, but it held %.300v", attempt, want)
		}
	}
	if l.Last != nil && l.Last.Version < l.next() {
		same := maps.EqualFunc(l.Last.Items, l.states[l.Last.Version], l.same)
		l.require(NothingLost, same, "the last scan has %v, and not what was watched", slices.Sorted(maps.Keys(l.Last.Items)))
	}
}
