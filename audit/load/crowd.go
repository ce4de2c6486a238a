package load

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"edgeward.dev/audit/pb"
	"edgeward.dev/audit/record"
)

const (
	wanderers = 8
	// The longest wait between floods.
	floodGap = 30 * time.Second
	// A flood's writes carry this much when it is one of bytes, and not of numbers.
	floodPadding = 16 << 10
)

// lasting is the keyspaces whose results outlive any one fault.
func (l *Load) lasting() []*pb.Keyspace {
	return slices.DeleteFunc(l.keyspaces(), func(k *pb.Keyspace) bool { return k.ResultTtlMs != 0 })
}

// sleepers are mostly `regional`, since those are what elects when a zone is lost.
func (l *Load) sleepers() (all []*Partition) {
	keyspaces := l.lasting()
	keyspaces = append(keyspaces, slices.Repeat(keyspaces[1:2], len(keyspaces))...)
	for n := range l.Sleepers {
		p := newPartition(keyspaces[n%len(keyspaces)], Sleeper, "sleeper", n)
		p.crowd.Store(int32(n / len(keyspaces) % len(l.Layout.Zones)))
		all = append(all, p)
	}
	return all
}

// wander visits one sleeper after another. It moves a few, which then stay put for long enough to
// be regrouped.
func (l *Load) wander(sleepers []*Partition, rng *rand.Rand) {
	for len(sleepers) > 0 && !l.stopping.Load() {
		w := &worker{Load: l, p: Pick(rng, sleepers), rng: rng}
		if rng.IntN(4) == 0 {
			w.raceMoves()
		}
		for range 4 {
			w.step()
		}
	}
}

// floods sends one new partition after another more than a node will take, on the connection that
// the other clients use, and moves it meanwhile.
func (l *Load) floods() {
	rng := l.newRNG()
	for n := 0; l.Flood > 0 && !l.stopping.Load(); n++ {
		p := newPartition(Pick(rng, l.lasting()), Flooded, "flooded", n)
		l.admit(p)
		w := &worker{Load: l, p: p, rng: rng}
		for range 2 {
			w.flood()
		}
		next := record.Now() + time.Duration(rng.Int64N(int64(floodGap)))
		for record.Now() < next && !l.stopping.Load() {
			time.Sleep(100 * time.Millisecond)
		}
	}
}

// flood ignores the stream's credit.
func (w *worker) flood() {
	defer w.Floods.Begin()()
	node := Pick(w.rng, w.Nodes)
	var group sync.WaitGroup
	for _, call := range w.floodCalls() {
		group.Go(func() {
			attempt := node.Streamed(call)
			w.p.Update(func() { w.p.Attempts = append(w.p.Attempts, attempt) })
		})
	}
	w.raceMoves()
	group.Wait()
}

// FloodOnCredit offers a new partition one flood, on a stream of its own that follows the node's credit.
func (l *Load) FloodOnCredit(number int, rng *rand.Rand) record.Credit {
	w := &worker{Load: l, p: newPartition(Pick(rng, l.lasting()), Flooded, "credited", number), rng: rng}
	l.admit(w.p)
	calls := w.floodCalls()
	w.raceMoves()
	defer l.Floods.Begin()()
	credit, attempts := Pick(rng, l.Nodes).Credited(Pick(rng, []record.Transport{record.Stream, record.WebSocket}), calls)
	w.p.Update(func() { w.p.Attempts = append(w.p.Attempts, attempts...) })
	return credit
}

// floodCalls leaves the registers alone, so that its writes commute and Porcupine need not order them.
// It has some twice, and scans the receipts for answers that are large.
func (w *worker) floodCalls() (calls []*pb.Call) {
	name := []byte(w.p.Name)
	padding, writes := bytes.Repeat([]byte{'.'}, floodPadding), w.Flood
	if w.rng.IntN(2) == 0 {
		padding, writes = nil, 3*writes
	}
	for range writes {
		id := w.NewID()
		call := &pb.Call{Request: &pb.Call_Transact{Transact: &pb.TransactRequest{
			Keyspace: w.p.Keyspace, Partition: name, RequestId: id, Actions: []*pb.Action{
				{Kind: &pb.Action_Put_{Put: &pb.Action_Put{Key: []byte("padding"), Value: padding}}},
				{Kind: &pb.Action_Add_{Add: &pb.Action_Add{Key: fmt.Append(nil, record.ReceiptPrefix, string(id)), Delta: 1}}},
			}}}}
		calls = append(calls, call)
		switch w.rng.IntN(40) {
		case 0, 1, 2:
			calls = append(calls, call)
		case 3:
			scan := &pb.ScanRequest{Keyspace: w.p.Keyspace, Partition: name, Prefix: []byte(record.ReceiptPrefix), Limit: 200}
			calls = append(calls, &pb.Call{Request: &pb.Call_Scan{Scan: scan}})
		}
	}
	return calls
}
