package features

import (
	"bytes"
	"fmt"
	"math/rand/v2"

	"edgeward.dev/audit/check"
	"edgeward.dev/audit/load"
	"edgeward.dev/audit/pb"
	"edgeward.dev/audit/record"
)

var ledgerKeyspaces = []*pb.Keyspace{{Name: "ledgers-near", FD: 1}, {Name: "ledgers-far", FD: 1, FZ: 1}}

var ledgerKeys = []string{"a", "c", "e", "g"}

// The first ledger of a keyspace has this much after each key, so that a backup reads its keys in
// different pages, and a restore loads them in different parts.
const ballast = 600 << 10

// startLedgers races version conditions against writes and expiry, in partitions that keep moving.
func startLedgers(r *Run) (func(), error) {
	for _, keyspace := range ledgerKeyspaces {
		if err := r.CreateKeyspace(keyspace); err != nil {
			return nil, err
		}
		for n := range (r.Size + 1) / 2 {
			p := r.partition(keyspace.Name, "ledger", n)
			if err := r.openLedger(p, n == 0); err != nil {
				return nil, err
			}
			r.ledgers = append(r.ledgers, p)
		}
	}
	for _, p := range r.ledgers {
		r.Move(p)
		for range 2 {
			r.repeat(2, func(rng *rand.Rand) { r.writeLedger(p, rng) })
		}
	}
	// Watchers end with the load, so the last scans must come before that.
	r.Finally(func() {
		load.Each(r.ledgers, func(p *load.Partition) {
			if p.Last = r.read(p.Keyspace, p.Name, anything); p.Last != nil {
				load.Eventually(func() bool { return p.Watched(p.Last.Version) })
			}
		})
	})
	return func() {
		for _, p := range r.ledgers {
			r.keepUnless(check.Ledger(r.verdict, p.Partition, r.clocks), p)
		}
	}, nil
}

func (r *Run) openLedger(p *load.Partition, heavy bool) error {
	rng := rand.New(rand.NewPCG(r.Seed, 0))
	create := &pb.CreatePartitionRequest{Keyspace: p.Keyspace, Partition: []byte(p.Name), Site: r.Layout.Nodes[0].Site}
	created := load.Eventually(func() bool {
		return r.Nodes[0].Streamed(&pb.Call{Request: &pb.Call_CreatePartition{CreatePartition: create}}).Succeeded()
	})
	if r.Watch(p); !created || !load.Eventually(func() bool { return p.Watched(0) }) {
		return fmt.Errorf("%v could not be created and watched on a healthy cluster", p)
	}
	for _, key := range ledgerKeys {
		id, size := r.NewID(), 1
		if heavy {
			size = ballast
		}
		actions := []*pb.Action{put(record.Author, id), put(key+"/ballast", bytes.Repeat([]byte(key), size))}
		if r.insist(p, transaction(p, id, nil, actions), rng) == nil {
			return fmt.Errorf("%v took no write on a healthy cluster", p)
		}
	}
	return nil
}

// writeLedger reads a key, and changes it and another if its version compares as drawn.
func (r *Run) writeLedger(p *load.Partition, rng *rand.Rand) {
	order, id := rng.Perm(len(ledgerKeys)), r.NewID()
	key, other := ledgerKeys[order[0]], ledgerKeys[order[1]]
	condition := atVersion(key, r.Send(p, get(p, key), rng).Reply.GetGet().GetItem().GetVersion())
	if rng.IntN(3) == 0 {
		condition.Compare = pb.Compare(rng.IntN(len(pb.Compare_name)))
	}
	conditions := []*pb.Condition{condition}
	if rng.IntN(4) == 0 {
		conditions = append(conditions, exists(other, rng.IntN(2) == 0))
	}
	call := transaction(p, id, conditions, []*pb.Action{put(record.Author, id), change(key, rng), change(other, rng)})
	for tries := 1 + rng.IntN(4); tries > 0 && !r.Send(p, call, rng).Succeeded(); tries-- {
	}
}

// change leaves an integer, so that any key can be added to.
func change(key string, rng *rand.Rand) *pb.Action {
	value := fmt.Append(nil, rng.Uint32())
	switch rng.IntN(8) {
	case 0:
		return remove(key)
	case 1, 2:
		return add(key)
	case 3:
		return put(key, value)
	}
	return putFor(key, value, load.Pick(rng, []uint64{1, 30, 100, 400, 1500, 3_600_000}))
}
