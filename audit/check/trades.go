package check

import (
	"cmp"
	"slices"
	"strconv"
	"time"

	"edgeward.dev/audit/pb"
	"edgeward.dev/audit/record"
	"google.golang.org/protobuf/proto"
)

func amountIn(item *pb.Item) int64 {
	amount, _ := strconv.ParseInt(string(item.GetValue()), 10, 64)
	return amount
}

// Books requires the accounts' gold to add up, and each deal to be in all of its accounts once, or in none, and before
// its sequel. It tells whether they could all be read.
func Books(verdict *Verdict, promise Promise, deals []*record.Deal, accounts []*record.Partition) bool {
	var total int64
	for _, account := range accounts {
		if verdict.Require(promise, account.Last != nil, "%v could not be read", account); account.Last == nil {
			return false
		}
		gold := amountIn(account.Last.Items[record.Gold])
		verdict.Require(promise, gold >= -record.Overdraft, "%v has %d gold", account, gold)
		total += gold
	}
	verdict.Require(promise, total == 0, "the bank has made %d gold", total)
	for _, deal := range deals {
		var times []int64
		for _, account := range deal.Accounts {
			items := accounts[account].Last.Items
			times = append(times, amountIn(items[deal.Receipt]))
			if receipt, sequel := items[deal.Receipt], items[deal.Sequel()]; sequel != nil {
				// A restore gives all keys one version.
				verdict.Require(promise, receipt != nil && receipt.Version <= sequel.Version, "%v has %v, which was written after %v", accounts[account], sequel, receipt)
			}
		}
		verdict.Require(promise, slices.Min(times) == slices.Max(times) && times[0] <= 1, "%s applied %v times", deal.Receipt, times)
	}
	return true
}

// stampError is how far the time of a change may be from the record's clock, while no clock is wrong.
const stampError = 100 * time.Millisecond

// AsOf also requires a rewound bank to have each deal that had been answered by then, and none that was yet to be sent.
func AsOf(verdict *Verdict, deals []*record.Deal, it record.Rewound) {
	if !Books(verdict, Rewinds, deals, it.Accounts) {
		return
	}
	for _, deal := range deals {
		has := it.Accounts[deal.Accounts[0]].Last.Items[deal.Receipt] != nil
		wasAnswered := deal.Receipt != "" && slices.ContainsFunc(deal.Attempts, func(a *record.Attempt) bool {
			return a.Reply.GetWrite().GetApplied() && a.End < it.At-stampError
		})
		wasSent := deal.Attempts[0].Start < it.At+stampError
		verdict.Require(Rewinds, has && wasSent || !has && !wasAnswered, "as of %.3f it has %s: %v, after %v", it.At.Seconds(), deal.Receipt, has, deal.Attempts)
	}
}

// turn is when a deal took effect, and its place in the order of each of its accounts.
type turn struct {
	record.Span
	places map[int]int64
}

// Bank also holds each deal to what its caller was told, and all of them to one order.
func Bank(verdict *Verdict, deals []*record.Deal, accounts []*record.Partition) {
	if !Books(verdict, Trades, deals, accounts) {
		return
	}
	var turns []turn
	for _, deal := range deals {
		applied := accounts[deal.Accounts[0]].Last.Items[deal.Receipt] != nil
		first := slices.IndexFunc(deal.Attempts, (*record.Attempt).Succeeded)
		if first < 0 {
			inDoubt := slices.ContainsFunc(deal.Attempts, func(a *record.Attempt) bool { return !a.NotApplied() })
			verdict.Require(Trades, inDoubt || !applied, "%s applied, after %v", deal.Receipt, deal.Attempts)
			continue
		}
		written := deal.Attempts[first].Reply.GetWrite()
		verdict.Require(Trades, deal.Receipt == "" || applied == written.Applied, "%s applied: %v, after %v", deal.Receipt, applied, written)
		for _, repeat := range deal.Attempts[first+1:] {
			again := repeat.Reply.GetWrite()
			same := again == nil || again.Applied == written.Applied &&
				slices.EqualFunc(again.Results, written.Results, func(a, b *pb.ActionResult) bool { return proto.Equal(a, b) })
			verdict.Require(Trades, same, "%s gave %v, and then %v", deal.Receipt, written, again)
		}
		if written.Applied {
			span := record.Span{Start: deal.Attempts[0].Start, End: deal.Attempts[first].End}
			turns = append(turns, turn{span, placesOf(verdict, deal, written.Results)})
		}
	}
	stuck := unordered(turns)
	verdict.Require(Trades, len(stuck) == 0, "no order has these deals: %v", stuck[:min(len(stuck), 8)])
}

func placesOf(verdict *Verdict, deal *record.Deal, results []*pb.ActionResult) map[int]int64 {
	places, total := map[int]int64{}, int64(0)
	for at, account := range deal.Accounts {
		own := results[at*len(results)/len(deal.Accounts):]
		total += own[1].GetSum() + amountIn(own[1].GetGot().GetItem())
		// A read comes just after the change that it saw.
		places[account] = max(2*own[0].GetSum(), 2*amountIn(own[0].GetGot().GetItem())+1)
	}
	verdict.Require(Trades, len(places) < record.Accounts || total == 0, "half a trade was seen: %v", results)
	return places
}

// unordered takes away each deal that no other must precede, and returns those that are left.
func unordered(turns []turn) []turn {
	slices.SortFunc(turns, func(a, b turn) int { return cmp.Compare(a.Start, b.Start) })
	isFirst := func(t turn) bool {
		return !slices.ContainsFunc(turns, func(other turn) bool {
			for account, place := range other.places {
				if place < t.places[account] {
					return true
				}
			}
			return other.End < t.Start
		})
	}
	for at := slices.IndexFunc(turns, isFirst); at >= 0; at = slices.IndexFunc(turns, isFirst) {
		turns = slices.Delete(turns, at, at+1)
	}
	return turns
}
