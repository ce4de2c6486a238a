package faults

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"edgeward.dev/audit/check"
	"edgeward.dev/audit/client"
	"edgeward.dev/audit/load"
	"edgeward.dev/audit/pb"
	"edgeward.dev/audit/record"
)

// keyspaceDrop drops a keyspace whose partitions trade with another's, although the command and a node are killed
// half-way. The other must keep its trades, and a new keyspace of the same name must hold only what is written to it.
func (d *Director) keyspaceDrop() {
	keyspace := d.label()
	create := func(fz uint32) bool {
		err := d.Load.CreateKeyspace(&pb.Keyspace{Name: keyspace, FD: 1, FZ: fz, ResultTtlMs: uint64(record.BriefResults.Milliseconds())})
		check.Done(d.Verdict, check.Drops, err)
		return err == nil
	}
	if !create(1) {
		return
	}
	var names []string
	for n := range 12 {
		names = append(names, fmt.Sprint(keyspace, "-", n))
	}
	stopTrading := d.tradeWithRegional(keyspace, names)
	time.Sleep(3 * time.Second)

	drop := []string{"keyspace", "drop", keyspace, "--confirm", keyspace}
	// It waits for results to expire, so it cannot have ended by then.
	_, _ = d.Cluster.Operate(time.Duration(d.RNG.IntN(1500))*time.Millisecond, drop...)
	d.kill(d.victims()...)
	d.linger()
	d.Cluster.StartStopped()
	dropped := d.operate(check.Drops, drop...)
	d.say("dropped: %v", dropped)
	if stopTrading(); !dropped {
		return
	}
	for _, node := range d.Load.Nodes {
		attempt := node.Unary(d.putIn(keyspace, names[0], "late"))
		// Under the caller's own ID the fate is unknown, since an earlier attempt may have come before the drop.
		refused := attempt.Failed(pb.Reason_REASON_NO_SUCH_KEYSPACE) || attempt.NotApplied()
		d.Verdict.Require(check.Drops, refused, "after the drop: %v", attempt)
	}

	if !create(0) {
		return
	}
	load.Each(names, func(name string) {
		d.insist(check.Drops, func() error {
			if attempt := d.anyNode().Unary(d.putIn(keyspace, name, "new")); !attempt.Succeeded() {
				return fmt.Errorf("in the new keyspace: %v", attempt)
			}
			return nil
		})
	})
	if d.blackout(); !d.mend() {
		return
	}
	load.Each(names, func(name string) {
		items := contents(d.anyNode(), keyspace, name).Items
		d.Verdict.Require(check.Drops, len(items) == 1 && items["new"] != nil, "the new %s/%s has %.300v", keyspace, name, items)
	})
}

func (d *Director) anyNode() *client.Node { return d.Load.Nodes[rand.IntN(len(d.Load.Nodes))] }

func (d *Director) putIn(keyspace, name, key string) *pb.Call {
	return &pb.Call{Request: &pb.Call_Put{Put: &pb.PutRequest{Keyspace: keyspace, Partition: []byte(name), RequestId: d.Load.NewID(), Key: []byte(key)}}}
}

// tradeWithRegional has each named partition trade with its namesake in `regional`. Once that is stopped, the namesake
// must have each trade that was acknowledged, and none that was refused.
func (d *Director) tradeWithRegional(keyspace string, names []string) (stop func()) {
	var over atomic.Bool
	var traders sync.WaitGroup
	for _, name := range names {
		traders.Go(func() {
			attempts := map[string]*record.Attempt{}
			for ; !over.Load(); time.Sleep(d.Load.Rest) {
				request := &pb.TradeRequest{RequestId: d.Load.NewID()}
				receipt := []*pb.Action{{Kind: &pb.Action_Put_{Put: &pb.Action_Put{Key: request.RequestId}}}}
				for _, in := range []string{keyspace, "regional"} {
					request.Parts = append(request.Parts, &pb.TransactRequest{Keyspace: in, Partition: []byte(name), Actions: receipt})
				}
				attempts[string(request.RequestId)] = d.anyNode().Unary(&pb.Call{Request: &pb.Call_Trade{Trade: request}})
			}
			items := contents(d.anyNode(), "regional", name).Items
			for id, attempt := range attempts {
				applied := items[id] != nil
				d.Verdict.Require(check.Drops, applied && !attempt.NotApplied() || !applied && !attempt.Succeeded(), "applied: %v, after %v", applied, attempt)
			}
		})
	}
	return func() {
		over.Store(true)
		traders.Wait()
	}
}
