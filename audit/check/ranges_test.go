package check

import (
	"testing"
	"time"

	"edgeward.dev/audit/pb"
	"edgeward.dev/audit/record"
)

// board has three scores at version one. Version two fails to raise one of them, and removes the lowest.
type board struct {
	*record.Partition
	kept    *pb.ActionResult_Max
	deleted *pb.ActionResult_DeletedRange
	count   *pb.CountResponse
	page    *pb.ScanResponse
	change  *pb.Change
}

func newBoard() *board {
	b := &board{Partition: &record.Partition{}, kept: &pb.ActionResult_Max{Value: -5}, deleted: &pb.ActionResult_DeletedRange{Count: 1, More: true},
		count: &pb.CountResponse{Version: 2, Count: 2},
		page:  &pb.ScanResponse{Version: 1, Items: []*pb.Item{item("s/c", "-5", 1), item("s/b", "-5", 1)}, Next: []byte("s/b")}}
	next := func(call *pb.Call, reply *pb.Reply) {
		start := time.Duration(10 * len(b.Attempts))
		b.Attempts = append(b.Attempts, &record.Attempt{Start: start, End: start + 5, Call: call, Reply: reply})
	}
	write := func(id string, version uint64, actions []*pb.Action, results ...*pb.ActionResult) {
		call := transact(id)
		call.GetTransact().Actions = append(actions, call.GetTransact().Actions[2])
		results = append(results, &pb.ActionResult{Kind: &pb.ActionResult_Sum{Sum: 1}})
		next(call, &pb.Reply{Response: &pb.Reply_Write{Write: &pb.WriteResponse{Version: version, Applied: true, Results: results}}})
	}
	raise := func(key string, value int64) *pb.Action {
		return &pb.Action{Kind: &pb.Action_Max_{Max: &pb.Action_Max{Key: []byte(key), Value: value}}}
	}
	raised := &pb.ActionResult{Kind: &pb.ActionResult_Max_{Max: &pb.ActionResult_Max{Value: -5, Raised: true}}}
	scores := []byte("s/")
	write("w1", 1, []*pb.Action{raise("s/a", -5), raise("s/b", -5), raise("s/c", -5)}, raised, raised, raised)
	next(&pb.Call{Request: &pb.Call_Scan{Scan: &pb.ScanRequest{Prefix: scores, Limit: 2, Reverse: true}}}, &pb.Reply{Response: &pb.Reply_Scan{Scan: b.page}})
	write("w2", 2, []*pb.Action{raise("s/b", -5), {Kind: &pb.Action_DeleteRange_{DeleteRange: &pb.Action_DeleteRange{Prefix: scores, Limit: 1}}}},
		&pb.ActionResult{Kind: &pb.ActionResult_Max_{Max: b.kept}}, &pb.ActionResult{Kind: &pb.ActionResult_DeletedRange_{DeletedRange: b.deleted}})
	next(&pb.Call{Request: &pb.Call_Count{Count: &pb.CountRequest{Start: scores}}}, &pb.Reply{Response: &pb.Reply_Count{Count: b.count}})
	b.change = &pb.Change{Version: 2, Edits: []*pb.Edit{{Kind: pb.Edit_KIND_DELETED, Key: []byte("s/a")}, {Key: []byte("r/w2"), Value: []byte("1")}}}
	b.Watches = []*record.Watch{{Responses: []*pb.WatchResponse{{Through: 1}, {Through: 2, Changes: []*pb.Change{b.change}}}}}
	b.Last = &record.Snapshot{Version: 2, Items: map[string]*pb.Item{
		"r/w1": item("r/w1", "1", 1), "r/w2": item("r/w2", "1", 2), "s/b": item("s/b", "-5", 1), "s/c": item("s/c", "-5", 1)}}
	return b
}

func TestRanges(t *testing.T) {
	judge := func(v *Verdict, b *board) {
		Board(v, b.Partition)
		Answers(v, b.Partition, nil)
	}
	plant(t, newBoard, judge, []spoiled[board]{
		{"a max writes an equal value", Ranges, func(b *board) { b.kept.Raised = true }},
		{"a range delete passes its limit", Ranges, func(b *board) { b.deleted.Count = 3 }},
		{"it hides that more remain", Ranges, func(b *board) { b.deleted.More = false }},
		{"its key survives", NothingLost, func(b *board) { b.Last.Items["s/a"] = item("s/a", "-5", 1) }},
		{"its watcher is not told", Watches, func(b *board) { b.change.Edits = b.change.Edits[1:] }},
		{"a count is wrong", Ranges, func(b *board) { b.count.Count = 3 }},
		{"a count is stale", OneValue, func(b *board) { b.count.Version, b.count.Count = 1, 3 }},
		{"a page is short", sound, func(b *board) { b.page.Items, b.page.Next = b.page.Items[:1], []byte("s/c") }},
		{"a page runs forwards", Ranges, func(b *board) { b.page.Items[0], b.page.Items[1] = b.page.Items[1], b.page.Items[0] }},
		{"the next page skips a key", Ranges, func(b *board) { b.page.Next = []byte("s/a") }},
		{"the next page repeats one", Ranges, func(b *board) { b.page.Next = []byte("s/c") }},
		{"there is no next page", Ranges, func(b *board) { b.page.Next = nil }},
	})
}

// credited is a stream that waited a second for credit.
type credited struct {
	record.Credit
	pauses []record.Pause
}

func TestCredit(t *testing.T) {
	fresh := func() *credited {
		return &credited{Credit: record.Credit{Longest: record.Span{End: time.Second}, Widest: widestWindow}}
	}
	plant(t, fresh, func(v *Verdict, c *credited) { Credited(v, c.Credit, c.pauses) }, []spoiled[credited]{
		{"no more credit comes", Credit, func(c *credited) { c.Longest.End = record.SilenceLimit }},
		{"its node was frozen", sound, func(c *credited) { c.Longest.End, c.pauses = record.SilenceLimit, []record.Pause{{Start: 1, End: 2}} }},
		{"it is given more than a window", Credit, func(c *credited) { c.Widest++ }},
	})
}
