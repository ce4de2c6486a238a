package features

import (
	"fmt"
	"math/rand/v2"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"edgeward.dev/audit/check"
	"edgeward.dev/audit/load"
	"edgeward.dev/audit/pb"
	"edgeward.dev/audit/record"
	"google.golang.org/protobuf/proto"
)

const timerQueue = "audit"

// smithy sets timers, cancels some, and has workers pay the others. A timer's payload is its number.
type smithy struct {
	*Run
	stopped atomic.Bool
	working sync.WaitGroup

	noting sync.Mutex
	timers []*record.Timer
}

func startTimers(r *Run) (func(), error) {
	s := &smithy{Run: r}
	var places []*load.Partition
	for n, keyspace := range readyMade {
		p := r.partition(keyspace, "smithy", n)
		places = append(places, p)
		r.repeat(10, func(rng *rand.Rand) { s.set(p, rng) })
		s.working.Go(func() {
			r.forEachNode(&s.stopped, func(node uint32) { s.working.Go(func() { s.work(p, node) }) })
		})
	}
	return func() {
		ends := map[string]*record.Snapshot{}
		for _, p := range places {
			ends[p.String()] = r.read(p.Keyspace, p.Name, func(it *record.Snapshot) bool { return !check.HasTimers(it) })
		}
		s.stopped.Store(true)
		s.working.Wait()
		for number, timer := range s.timers {
			check.Timer(r.verdict, number, timer, ends[timer.Partition])
		}
	}, nil
}

func counter(what string, number int) *pb.Action {
	return &pb.Action{Kind: &pb.Action_Add_{Add: &pb.Action_Add{Key: []byte(check.TimerCounter(what, number)), Delta: 1}}}
}

func (s *smithy) set(p *load.Partition, rng *rand.Rand) {
	s.noting.Lock()
	timer, number := &record.Timer{Partition: p.String()}, len(s.timers)
	s.timers = append(s.timers, timer)
	s.noting.Unlock()
	enqueue := &pb.Action_Enqueue{Queue: timerQueue, Payload: fmt.Append(nil, number), DelayMs: rng.Uint64N(3000)}
	written := s.transact(p, rng, nil, &pb.Action{Kind: &pb.Action_Enqueue_{Enqueue: enqueue}}, counter("set", number))
	s.note(func() { timer.IsConfirmed = written.GetApplied() })
	if rng.IntN(3) > 0 {
		return
	}
	if snapshot := load.ScanWhole(p.Keyspace, p.Name, load.Pick(rng, s.Nodes).Unary); snapshot != nil {
		for key, item := range snapshot.Items {
			if check.IsTimer(key) && string(item.Value) == string(enqueue.Payload) {
				s.remove(p, number, []byte(key), "cancelled", rng)
			}
		}
	}
}

func (s *smithy) note(change func()) {
	s.noting.Lock()
	defer s.noting.Unlock()
	change()
}

func (s *smithy) remove(p *load.Partition, number int, key []byte, how string, rng *rand.Rand) {
	exists := []*pb.Condition{{Key: key, Test: &pb.Condition_Exists{Exists: true}}}
	remove := &pb.Action{Kind: &pb.Action_Delete_{Delete: &pb.Action_Delete{Key: key}}}
	if s.transact(p, rng, exists, remove, counter(how, number)).GetApplied() {
		s.note(func() { s.timers[number].RemovedAt = record.Now() })
	}
}

// work takes one node's timers, and now and then leaves one to come again.
func (s *smithy) work(p *load.Partition, node uint32) {
	rng := rand.New(rand.NewPCG(s.Seed, rand.Uint64()))
	request := &pb.FeedRequest{Keyspace: p.Keyspace, Queue: timerQueue, Consumer: 1, Node: node, LeaseMs: proto.Uint32(1000)}
	for ; !s.stopped.Load(); time.Sleep(time.Duration(rng.IntN(200)) * time.Millisecond) {
		askedAt := record.Now()
		given := load.Pick(rng, s.Nodes).Unary(&pb.Call{Request: &pb.Call_Feed{Feed: proto.CloneOf(request)}}).Reply.GetFeed()
		request.Receipt = given.GetReceipt()
		for _, it := range given.GetTimers() {
			number, err := strconv.Atoi(string(it.Payload))
			isKnown := false
			s.note(func() {
				if isKnown = err == nil && number >= 0 && number < len(s.timers) && s.timers[number].Partition == p.String(); isKnown {
					s.timers[number].LastAskedAt = max(s.timers[number].LastAskedAt, askedAt)
				}
			})
			s.verdict.Require(check.Timers, isKnown, "%v has a timer that was never set: %v", p, it)
			if isKnown && rng.IntN(8) > 0 {
				s.remove(p, number, it.Key, "paid", rng)
			}
		}
	}
}
