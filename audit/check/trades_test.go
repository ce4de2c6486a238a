package check

import (
	"fmt"
	"testing"
	"time"

	"edgeward.dev/audit/pb"
	"edgeward.dev/audit/record"
)

// books has a payment from the first account to the second, and then a read of them all.
type books struct {
	payment, read *record.Attempt
	repeats       []*record.Attempt
	accounts      []*record.Partition
}

func TestTrades(t *testing.T) {
	item := func(n int64) *pb.Item { return &pb.Item{Value: fmt.Append(nil, n)} }
	answer := func(isRead bool, numbers ...int64) *pb.Reply {
		written := &pb.WriteResponse{Applied: true}
		for _, n := range numbers {
			result := &pb.ActionResult{Kind: &pb.ActionResult_Sum{Sum: n}}
			if isRead {
				result.Kind = &pb.ActionResult_Got_{Got: &pb.ActionResult_Got{Item: item(n)}}
			}
			written.Results = append(written.Results, result)
		}
		return &pb.Reply{Response: &pb.Reply_Write{Write: written}}
	}
	seen := func(numbers ...int64) *pb.Reply {
		return answer(true, append(numbers, make([]int64, 2*record.Accounts-len(numbers))...)...)
	}
	fresh := func() *books {
		b := &books{payment: &record.Attempt{Start: 1, End: 2, Reply: answer(false, 1, -5, 1, 1, 5, 1)}, read: &record.Attempt{Start: 3, End: 4, Reply: seen(1, -5, 1, 5)}}
		for range record.Accounts {
			b.accounts = append(b.accounts, &record.Partition{Last: &record.Snapshot{}})
		}
		for at, gold := range []int64{-5, 5} {
			b.accounts[at].Last.Items = map[string]*pb.Item{record.Gold: item(gold), "r/1": item(1)}
		}
		return b
	}
	judge := func(v *Verdict, b *books) {
		read := &record.Deal{Attempts: []*record.Attempt{b.read}}
		for account := range record.Accounts {
			read.Accounts = append(read.Accounts, account)
		}
		Bank(v, []*record.Deal{{Accounts: []int{0, 1}, Receipt: "r/1", Attempts: append([]*record.Attempt{b.payment}, b.repeats...)}, read}, b.accounts)
	}
	plant(t, fresh, judge, []spoiled[books]{
		{"an answer is lost", sound, func(b *books) { b.payment.Reply = nil }},
		{"a read that overlaps comes first", sound, func(b *books) { b.read.Start, b.read.Reply = 1, seen() }},
		{"a read is stale", Trades, func(b *books) { b.read.Reply = seen() }},
		{"a read sees half", Trades, func(b *books) { b.read.Start, b.read.Reply = 1, seen(1, -5) }},
		{"a part is lost", Trades, func(b *books) { delete(b.accounts[1].Last.Items, "r/1") }},
		{"a later write comes later", sound, func(b *books) { b.accounts[1].Last.Items["after/r/1"] = &pb.Item{Version: 2} }},
		{"a later write comes first", Trades, func(b *books) {
			b.accounts[1].Last.Items["r/1"].Version, b.accounts[1].Last.Items["after/r/1"] = 2, &pb.Item{Version: 1}
		}},
		{"gold is made", Trades, func(b *books) { b.accounts[1].Last.Items[record.Gold] = item(6) }},
		{"a repeat gets another result", Trades, func(b *books) { b.repeats = []*record.Attempt{{Reply: answer(false, 2, -10, 2, 2, 10, 2)}} }},
		{"what was refused applies", Trades, func(b *books) {
			b.payment.Reply = &pb.Reply{Response: &pb.Reply_Error{Error: &pb.Error{Fate: pb.Fate_FATE_RETRY}}}
		}},
	})
}

// rewound has a payment that was sent at 2 s and answered at 3 s, and a bank that has it as of 4 s.
type rewound struct{ record.Rewound }

func TestRewinds(t *testing.T) {
	item := func(n int64) *pb.Item { return &pb.Item{Value: fmt.Append(nil, n)} }
	applied := &pb.Reply{Response: &pb.Reply_Write{Write: &pb.WriteResponse{Applied: true}}}
	payment := &record.Attempt{Start: 2 * time.Second, End: 3 * time.Second, Reply: applied}
	fresh := func() *rewound {
		it := &rewound{record.Rewound{At: 4 * time.Second}}
		for _, gold := range []int64{-5, 5} {
			items := map[string]*pb.Item{record.Gold: item(gold), "r/1": item(1)}
			it.Accounts = append(it.Accounts, &record.Partition{Last: &record.Snapshot{Items: items}})
		}
		return it
	}
	undo := func(it *rewound) { it.Accounts[0].Last.Items, it.Accounts[1].Last.Items = nil, nil }
	judge := func(v *Verdict, it *rewound) {
		AsOf(v, []*record.Deal{{Accounts: []int{0, 1}, Receipt: "r/1", Attempts: []*record.Attempt{payment}}}, it.Rewound)
	}
	plant(t, fresh, judge, []spoiled[rewound]{
		{"it lacks what was under way", sound, func(it *rewound) { it.At = 2500 * time.Millisecond; undo(it) }},
		{"it lacks what had been answered", Rewinds, undo},
		{"it has what was yet to be sent", Rewinds, func(it *rewound) { it.At = time.Second }},
		{"it has half", Rewinds, func(it *rewound) { it.Accounts[1].Last.Items = nil }},
	})
}
