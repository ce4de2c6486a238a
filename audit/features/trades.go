package features

import (
	"math/rand/v2"
	"slices"
	"sync"

	"edgeward.dev/audit/check"
	"edgeward.dev/audit/client"
	"edgeward.dev/audit/load"
	"edgeward.dev/audit/pb"
	"edgeward.dev/audit/record"
)

// bank makes payments between two accounts and from one to all the others, and reads them, while they move.
type bank struct {
	*Run
	accounts []*load.Partition

	dealing sync.Mutex
	deals   []*record.Deal
}

func (r *Run) openBank(keyspaces ...string) *bank {
	b := &bank{Run: r}
	for n := range record.Accounts {
		p := r.partition(keyspaces[n%len(keyspaces)], "account", n)
		if b.accounts = append(b.accounts, p); n < 4 {
			r.Move(p)
		}
	}
	for range 2 + r.Size {
		r.repeat(1, b.deal)
	}
	return b
}

func startTrades(r *Run) (func(), error) { return r.openBank(readyMade...).close, nil }

// startTradeCuts backs a bank up again and again. Each restored copy must have each trade whole or not at all.
func startTradeCuts(r *Run) (func(), error) {
	const keyspace = "bank"
	if err := r.CreateKeyspace(&pb.Keyspace{Name: keyspace, FD: 1, FZ: 1}); err != nil {
		return nil, err
	}
	b := r.openBank(keyspace)
	r.keepCopying(keyspace, b.accounts, func(copies []*record.Partition) {
		b.dealing.Lock()
		defer b.dealing.Unlock()
		check.Books(r.verdict, check.Cuts, b.deals, copies)
	})
	return b.close, nil
}

func (b *bank) deal(rng *rand.Rand) {
	parties := load.Pick(rng, []int{1, 2, 2, 2, 2, 2, 2, 3, record.Accounts})
	deal := &record.Deal{Accounts: rng.Perm(max(parties, load.Pick(rng, []int{4, record.Accounts})))[:parties]}
	request, amount := &pb.TradeRequest{RequestId: b.NewID()}, 1+rng.Int64N(3)
	if rng.IntN(4) > 0 {
		deal.Receipt = record.ReceiptPrefix + string(request.RequestId)
	}
	for at, account := range deal.Accounts {
		delta := amount
		if at == 0 {
			delta *= int64(1 - parties)
		}
		request.Parts = append(request.Parts, part(b.accounts[account], deal.Receipt, delta))
	}
	b.dealing.Lock()
	b.deals = append(b.deals, deal)
	b.dealing.Unlock()

	// A caller may give up in doubt, or repeat what has succeeded.
	ways := []func(*client.Node, *pb.Call) *record.Attempt{(*client.Node).Unary, (*client.Node).Streamed, (*client.Node).Socketed, (*client.Node).JSON}
	for range 1 + rng.IntN(4) {
		call := &pb.Call{TimeoutMs: load.Pick(rng, []uint32{60, 2000, 2000}), Request: &pb.Call_Trade{Trade: request}}
		way := load.Pick(rng, ways)
		attempt := b.Through(rng.IntN(len(b.Nodes)), way)(call)
		if deal.Receipt != "" && attempt.Reply.GetWrite().GetApplied() && !slices.ContainsFunc(deal.Attempts, (*record.Attempt).Succeeded) {
			p := b.accounts[load.Pick(rng, deal.Accounts)]
			b.SendAnywhere(p, transaction(p, b.NewID(), nil, []*pb.Action{add(deal.Sequel())}), rng)
		}
		if deal.Attempts = append(deal.Attempts, attempt); attempt.Succeeded() && (deal.Receipt == "" || rng.IntN(4) > 0) {
			return
		}
	}
}

func part(p *load.Partition, receipt string, delta int64) *pb.TransactRequest {
	if receipt == "" {
		read := func(key string) *pb.Action {
			return &pb.Action{Kind: &pb.Action_Get_{Get: &pb.Action_Get{Key: []byte(key)}}}
		}
		return transaction(p, nil, nil, []*pb.Action{read(record.Changes), read(record.Gold)}).GetTransact()
	}
	able := &pb.Condition{Key: []byte(record.Gold), Compare: pb.Compare_COMPARE_GREATER_OR_EQUAL, Test: &pb.Condition_Integer{Integer: -record.Overdraft - delta}}
	pay := add(record.Gold)
	pay.GetAdd().Delta = delta
	return transaction(p, nil, []*pb.Condition{able}, []*pb.Action{add(record.Changes), pay, add(receipt)}).GetTransact()
}

func (b *bank) close() {
	load.Each(b.accounts, func(p *load.Partition) { p.Last = b.read(p.Keyspace, p.Name, anything) })
	check.Bank(b.verdict, b.deals, historiesOf(b.accounts))
}
