package features

import (
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"edgeward.dev/audit/check"
	"edgeward.dev/audit/load"
	"edgeward.dev/audit/pb"
	"edgeward.dev/audit/record"
	"google.golang.org/protobuf/proto"
)

// These are never backed up, since that would wake their partitions.
var mortalKeyspaces = []*pb.Keyspace{{Name: "mortals-near", FD: 1}, {Name: "mortals-far", FD: 1, FZ: 1}}

// startLifetimes gives new partitions, or their one key, some seconds to live, and then leaves them
// idle. So the deadline must outlast elections, moves and restarts with no write to remind anyone.
func startLifetimes(r *Run) (func(), error) {
	for _, keyspace := range mortalKeyspaces {
		if err := r.CreateKeyspace(keyspace); err != nil {
			return nil, err
		}
	}
	var born atomic.Int32
	var mutex sync.Mutex
	var lives []record.Lifetime
	for range 3 {
		r.repeat(50, func(rng *rand.Rand) {
			p := r.partition(load.Pick(rng, mortalKeyspaces).Name, "mortal", int(born.Add(1)))
			if life, known := r.live(p, rng); known {
				mutex.Lock()
				defer mutex.Unlock()
				lives = append(lives, life)
			}
		})
	}
	return func() {
		// A read may be what reminds a partition. So if some were overdue when first read, the others
		// are left alone for all the time that is allowed, and then get no second chance.
		rand.Shuffle(len(lives), func(a, b int) { lives[a], lives[b] = lives[b], lives[a] })
		overdue := r.judgeLives(lives[:len(lives)/2], false)
		if overdue {
			time.Sleep(load.Patience)
		}
		r.judgeLives(lives[len(lives)/2:], overdue)
	}, nil
}

// judgeLives tells whether a key was read after its time.
func (r *Run) judgeLives(lives []record.Lifetime, once bool) bool {
	var overdue atomic.Bool
	load.Each(lives, func(life record.Lifetime) {
		time.Sleep(life.Set.End + life.TTL + time.Second - record.Now())
		life.Ahead = r.Ahead.Overlap(life.Set.Start, life.Set.End)
		stays := life.Cancelled != 0 || life.Ahead
		life.Last = r.read(life.Keyspace, life.Name, func(s *record.Snapshot) bool {
			if stays || len(s.Items) == 0 {
				return true
			}
			overdue.Store(true)
			return once
		})
		r.keepUnless(check.Lifetime(r.verdict, life), &load.Partition{Partition: life.Partition})
	})
	return overdue.Load()
}

// live returns false if the outcome of one of its writes stayed unknown.
func (r *Run) live(p *load.Partition, rng *rand.Rand) (life record.Lifetime, known bool) {
	life = record.Lifetime{Partition: p.Partition, TTL: time.Duration(1000+rng.IntN(7000)) * time.Millisecond}
	ttl, whole, value := uint64(life.TTL.Milliseconds()), rng.IntN(2) == 0, []byte("alive")
	expire := func(ttl *uint64) bool {
		request := &pb.ExpirePartitionRequest{Keyspace: p.Keyspace, Partition: []byte(p.Name), RequestId: r.NewID(), TtlMs: ttl}
		return r.insist(p, &pb.Call{Request: &pb.Call_ExpirePartition{ExpirePartition: request}}, rng) != nil
	}
	life.Set.Start = record.Now()
	if whole {
		known = r.transact(p, rng, nil, put("k", value)) != nil && expire(proto.Uint64(ttl))
	} else {
		known = r.transact(p, rng, nil, putFor("k", value, ttl)) != nil
	}
	if life.Set.End = record.Now(); !known {
		return life, false
	}
	if rng.IntN(2) == 0 {
		r.Send(p, move(p, load.Pick(rng, r.Layout.Nodes).Site), rng)
	}
	r.Send(p, get(p, "k"), rng)
	if rng.IntN(3) == 0 {
		known = whole && expire(nil) || !whole && r.transact(p, rng, nil, put("k", value)) != nil
		life.Cancelled = record.Now()
	}
	return life, known
}
