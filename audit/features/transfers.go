package features

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"

	"edgeward.dev/audit/check"
	"edgeward.dev/audit/cluster"
	"edgeward.dev/audit/load"
	"edgeward.dev/audit/pb"
	"edgeward.dev/audit/record"
	"google.golang.org/protobuf/proto"
)

// Each trader has room for twice what it starts with, so that new keys are often in use.
const traders, itemsEach, slots = 6, 3, 6

// market follows docs/reference/transfers.md, with callers that crash at any step, and with others who finish
// transfers while their callers are still at work.
type market struct {
	*Run
	traders []*load.Partition
	items   []string
}

func (r *Run) openMarket(keyspaces ...string) (*market, error) {
	m, rng := &market{Run: r}, rand.New(rand.NewPCG(r.Seed, 0))
	for n := range traders {
		p := r.partition(keyspaces[n%len(keyspaces)], "trader", n)
		var stock []*pb.Action
		for slot := range itemsEach {
			m.items = append(m.items, fmt.Sprint("thing-", len(m.items)))
			stock = append(stock, put(fmt.Sprint(record.ItemPrefix, slot), []byte(m.items[len(m.items)-1])))
		}
		if r.transact(p, rng, nil, stock...) == nil {
			return nil, errors.New("a healthy cluster took no write")
		}
		m.traders = append(m.traders, p)
		r.Move(p)
	}
	for range r.Size {
		r.repeat(1, m.transfer)
		r.repeat(1, m.transfer)
		r.repeat(2, m.help)
	}
	return m, nil
}

func startTransfers(r *Run) (func(), error) {
	m, err := r.openMarket(readyMade...)
	return m.close, err
}

func (m *market) close() {
	load.Each(m.traders, func(p *load.Partition) { p.Last = m.read(p.Keyspace, p.Name, anything) })
	clean := check.Items(m.verdict, check.Transfers, m.items, historiesOf(m.traders))
	for _, p := range m.traders {
		m.keepUnless(clean, p)
	}
}

func historiesOf(partitions []*load.Partition) (all []*record.Partition) {
	for _, p := range partitions {
		all = append(all, p.Partition)
	}
	return all
}

// startCuts backs a market up again and again while it trades. Each restored copy must have each item in one place.
func startCuts(r *Run) (func(), error) {
	const keyspace = "bazaar"
	if err := r.CreateKeyspace(&pb.Keyspace{Name: keyspace, FD: 1, FZ: 1}); err != nil {
		return nil, err
	}
	m, err := r.openMarket(keyspace)
	if err != nil {
		return nil, err
	}
	r.keepCopying(keyspace, m.traders, func(copies []*record.Partition) { check.Items(r.verdict, check.Cuts, m.items, copies) })
	return m.close, nil
}

// keepCopying restores one backup of a keyspace after another beside it, and has these partitions of each judged.
func (r *Run) keepCopying(keyspace string, partitions []*load.Partition, judge func([]*record.Partition)) {
	into := keyspace + "-restored"
	r.repeat(100, func(*rand.Rand) {
		r.outlast(func() error {
			backup, err := r.Layout.Backup(load.Patience, "backup", "create", keyspace)
			if err != nil {
				return err
			}
			restore := []string{"restore", backup, "--into", into, "--overwrite"}
			if err := r.restoreCopy(load.Patience, restore); err != nil {
				return err
			}
			var copies []*record.Partition
			for _, p := range partitions {
				last := r.read(into, p.Name, anything)
				if last == nil {
					return fmt.Errorf("%s/%s could not be read", into, p.Name)
				}
				copies = append(copies, &record.Partition{Keyspace: into, Name: p.Name, Last: last})
			}
			judge(copies)
			return nil
		})
	})
}

func anySlot(rng *rand.Rand) string { return fmt.Sprint(record.ItemPrefix, rng.IntN(slots)) }

func crashes(rng *rand.Rand) bool { return rng.IntN(10) == 0 }

func partIn(p *load.Partition, conditions []*pb.Condition, actions ...*pb.Action) *pb.TransactRequest {
	return transaction(p, nil, conditions, actions).GetTransact()
}

// trade says whether it is known to have applied. A caller that crashes may leave it on its way.
func (m *market) trade(rng *rand.Rand, parts ...*pb.TransactRequest) bool {
	request, timeoutMs := &pb.TradeRequest{RequestId: m.NewID(), Parts: parts}, uint32(2000)
	if crashes(rng) {
		timeoutMs = 1 + rng.Uint32N(60)
	}
	call := &pb.Call{TimeoutMs: timeoutMs, Request: &pb.Call_Trade{Trade: request}}
	return load.Pick(rng, m.Nodes).Unary(call).Reply.GetWrite().GetApplied()
}

// anyUnder gives one of a trader's keys, or nil. It is off the record, which has one partition's writes and no trades.
func (m *market) anyUnder(p *load.Partition, prefix string, rng *rand.Rand) *pb.Item {
	call := scan(p, prefix)
	call.TimeoutMs = 2000
	if found := load.Pick(rng, m.Nodes).Unary(call).Reply.GetScan().GetItems(); len(found) > 0 {
		return load.Pick(rng, found)
	}
	return nil
}

// transfer moves an item at once, or in two halves.
func (m *market) transfer(rng *rand.Rand) {
	order := rng.Perm(traders)
	source, destination := m.traders[order[0]], m.traders[order[1]]
	item := m.anyUnder(source, record.ItemPrefix, rng)
	if item == nil {
		return
	}
	key, id, newKey := string(item.Key), string(m.NewID()), anySlot(rng)
	unchanged, free := []*pb.Condition{exists(key, true), atVersion(key, item.Version)}, []*pb.Condition{exists(newKey, false)}
	if rng.IntN(2) == 0 {
		if m.trade(rng, partIn(source, unchanged, remove(key)), partIn(destination, free, put(newKey, item.Value))) {
			m.verdict.Count(check.Transfers, 1)
		}
		return
	}
	parcel, err := proto.Marshal(&pb.TransferRecord{Keyspace: destination.Keyspace, Partition: []byte(destination.Name), Key: []byte(newKey),
		Value: item.Value, SourceKeyspace: source.Keyspace, SourceKey: item.Key})
	cluster.Must(err)
	pack := partIn(source, append(unchanged, exists(record.ParcelPrefix+id, false), exists(record.DonePrefix+id, false)),
		remove(key), put(record.ParcelPrefix+id, parcel))
	if m.trade(rng, pack, partIn(destination, free)) && !crashes(rng) {
		m.deliver(source, destination, id, newKey, item.Value, rng)
	}
}

func (m *market) deliver(source, destination *load.Partition, id, key string, value []byte, rng *rand.Rand) {
	parcel, receipt := record.ParcelPrefix+id, putFor(record.DonePrefix+id, []byte("delivered"), 600_000)
	if m.trade(rng, partIn(source, []*pb.Condition{exists(parcel, true)}, remove(parcel), receipt),
		partIn(destination, []*pb.Condition{exists(key, false)}, put(key, value))) {
		m.verdict.Count(check.Transfers, 1)
	}
}

// help finishes one of a trader's transfers, under any key.
func (m *market) help(rng *rand.Rand) {
	p, about := load.Pick(rng, m.traders), &pb.TransferRecord{}
	parcel := m.anyUnder(p, record.ParcelPrefix, rng)
	if parcel == nil {
		return
	}
	cluster.Must(proto.Unmarshal(parcel.Value, about))
	other := m.traders[slices.IndexFunc(m.traders, func(t *load.Partition) bool { return t.Name == string(about.Partition) })]
	m.deliver(p, other, strings.TrimPrefix(string(parcel.Key), record.ParcelPrefix), anySlot(rng), about.Value, rng)
}
