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
// and sweep transfers while their callers are still at work.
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
		r.repeat(2, m.tidy)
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
	// Some traders crash early, and leave tickets that have no parcel.
	r.keepCopying(keyspace, m.traders, func(copies []*record.Partition) { check.Items(r.verdict, check.Cuts, m.items, copies) }, "--accept-loss")
	return m.close, nil
}

// keepCopying restores one backup of a keyspace after another beside it, and has these partitions of each judged.
func (r *Run) keepCopying(keyspace string, partitions []*load.Partition, judge func([]*record.Partition), flags ...string) {
	into := keyspace + "-restored"
	r.repeat(100, func(*rand.Rand) {
		r.outlast(func() error {
			backup, err := r.Layout.Backup(load.Patience, "backup", "create", keyspace)
			if err != nil {
				return err
			}
			restore := append([]string{"restore", backup, "--into", into, "--overwrite"}, flags...)
			if err := r.restoreCopy(load.Patience, restore); err != nil {
				return err
			}
			var copies []*record.Partition
			for _, p := range partitions {
				last := r.read(into, p.Name, anything)
				if last == nil {
					return fmt.Errorf("%s/%s could not be read", into, p.Name)
				}
				// The transfers in a copy name the copy.
				copies = append(copies, &record.Partition{Keyspace: into, Name: p.Name, Last: last})
			}
			judge(copies)
			return nil
		})
	})
}

func anySlot(rng *rand.Rand) string { return fmt.Sprint(record.ItemPrefix, rng.IntN(slots)) }

func crashes(rng *rand.Rand) bool { return rng.IntN(10) == 0 }

func encode(other *load.Partition, key string, value []byte, version uint64) []byte {
	encoded, err := proto.Marshal(&pb.TransferRecord{Keyspace: other.Keyspace, Partition: []byte(other.Name), Key: []byte(key), Value: value, Version: version})
	cluster.Must(err)
	return encoded
}

// step returns nil if its caller crashes, which may leave the transaction on its way.
func (m *market) step(p *load.Partition, rng *rand.Rand, conditions []*pb.Condition, actions ...*pb.Action) *pb.WriteResponse {
	if crashes(rng) {
		m.Send(p, transaction(p, m.NewID(), conditions, actions), rng)
		return nil
	}
	return m.transact(p, rng, conditions, actions...)
}

func (m *market) transfer(rng *rand.Rand) {
	order := rng.Perm(traders)
	source, destination := m.traders[order[0]], m.traders[order[1]]
	stock := m.Send(source, scan(source, record.ItemPrefix), rng).Reply.GetScan().GetItems()
	if len(stock) == 0 {
		return
	}
	item, id, newKey := load.Pick(rng, stock), string(m.NewID()), anySlot(rng)
	key := string(item.Key)
	expected := m.step(destination, rng, []*pb.Condition{exists(newKey, false)}, put(record.TicketPrefix+id, encode(source, key, nil, item.Version)))
	if expected == nil || expected.FailedCondition != nil {
		return
	}
	departed := m.step(source, rng, []*pb.Condition{exists(key, true), atVersion(key, item.Version)},
		remove(key), put(record.ParcelPrefix+id, encode(destination, newKey, item.Value, 0)))
	if departed != nil && departed.FailedCondition != nil {
		m.step(destination, rng, nil, remove(record.TicketPrefix+id))
	} else if departed != nil {
		m.deliver(source, destination, id, newKey, item.Value, rng)
	}
}

// deliver is steps 3 and 4.
func (m *market) deliver(source, destination *load.Partition, id, key string, value []byte, rng *rand.Rand) {
	ticket := record.TicketPrefix + id
	arrived := m.step(destination, rng, []*pb.Condition{exists(ticket, true), exists(key, false)}, remove(ticket), put(key, value))
	if arrived == nil || arrived.GetFailedCondition() == 1 {
		return
	} else if arrived.FailedCondition == nil {
		m.verdict.Count(check.Transfers, 1)
	}
	m.step(source, rng, nil, remove(record.ParcelPrefix+id))
}

// tidy finishes one of a trader's transfers, under any key, or sweeps one of its tickets.
func (m *market) tidy(rng *rand.Rand) {
	p, prefix := load.Pick(rng, m.traders), load.Pick(rng, []string{record.ParcelPrefix, record.ParcelPrefix, record.TicketPrefix})
	found := m.Send(p, scan(p, prefix), rng).Reply.GetScan().GetItems()
	if len(found) == 0 {
		return
	}
	item, about := load.Pick(rng, found), &pb.TransferRecord{}
	cluster.Must(proto.Unmarshal(item.Value, about))
	id := strings.TrimPrefix(string(item.Key), prefix)
	other := m.traders[slices.IndexFunc(m.traders, func(t *load.Partition) bool { return t.Name == string(about.Partition) })]
	if prefix == record.ParcelPrefix {
		m.deliver(p, other, id, anySlot(rng), about.Value, rng)
		return
	}
	if key := m.Send(other, get(other, string(about.Key)), rng).Reply.GetGet(); key == nil || key.Item.GetVersion() == about.Version {
		return
	}
	if parcel := m.Send(other, get(other, record.ParcelPrefix+id), rng).Reply.GetGet(); parcel != nil && parcel.Item == nil {
		m.step(p, rng, nil, remove(string(item.Key)))
	}
}
