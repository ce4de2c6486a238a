package features

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"edgeward.dev/audit/check"
	"edgeward.dev/audit/load"
	"edgeward.dev/audit/pb"
	"edgeward.dev/audit/record"
)

// Matches that last are in the first two, where they are backed up too. The last two forget results,
// and so finished names, within seconds.
var matchKeyspaces = []*pb.Keyspace{{Name: "local", FD: 1}, {Name: "regional", FD: 1, FZ: 1},
	{Name: "matches-near", FD: 1, ResultTtlMs: briefMs}, {Name: "matches-far", FD: 1, FZ: 1, ResultTtlMs: briefMs}}

const briefMs = uint64(record.BriefResults / time.Millisecond)

// matches issues names through any nodes. Some of the matches last, some are deleted while they are in
// use, and some are used until their lifetime is over. Those that have finished are revisited for the rest of the run.
type matches struct {
	*Run
	watching context.Context

	mutex            sync.Mutex
	lasting, mortals []*load.Match
	watchers         []<-chan struct{}
}

func startMatches(r *Run) (func(), error) {
	for _, keyspace := range matchKeyspaces[2:] {
		if err := r.CreateKeyspace(keyspace); err != nil {
			return nil, err
		}
	}
	watching, stopWatching := context.WithCancel(context.Background())
	m := &matches{Run: r, watching: watching}
	r.repeat(100, m.playLasting)
	for range r.Size {
		r.repeat(10, m.playMortal)
	}
	r.repeat(10, func(rng *rand.Rand) {
		if match := m.someMortal(rng); match != nil && match.Named {
			match.Revisit()
		}
	})
	return func() {
		load.Each(m.mortals, func(match *load.Match) {
			if match.Named {
				load.Eventually(match.Revisit)
			}
		})
		defer time.AfterFunc(load.Patience, stopWatching).Stop()
		for _, ended := range m.watchers {
			<-ended
		}
		for _, match := range m.mortals {
			r.keepUnless(check.Finished(r.verdict, match.Partition.Partition, r.pauses), match.Partition)
		}
		m.list()
	}, nil
}

func (m *matches) playLasting(rng *rand.Rand) {
	match := m.NewMatch(load.Pick(rng, matchKeyspaces[:2]), rng.IntN(len(m.Layout.Zones)), load.Lasting, true)
	if match.Issue(m.Layout.All(), (*record.Attempt).Succeeded); !match.Named {
		// Only its answers can be judged, so it joins the matches that have no last scan.
		m.update(func() { m.mortals = append(m.mortals, match) })
		return
	}
	m.update(func() { m.lasting = append(m.lasting, match) })
	if rng.IntN(3) == 0 {
		m.Watch(match.Partition)
	}
	match.Play(time.Duration(rng.IntN(2000)) * time.Millisecond)
}

func (m *matches) playMortal(rng *rand.Rand) {
	length := time.Duration(300+rng.IntN(3000)) * time.Millisecond
	// A match whose lifetime is its length is mostly left to expire. Otherwise its deletion races that.
	lifetime := load.Pick(rng, []time.Duration{load.Lasting, length, length, length + 3*time.Second})
	deletes := lifetime != length || rng.IntN(3) == 0
	match := m.NewMatch(load.Pick(rng, matchKeyspaces), rng.IntN(len(m.Layout.Zones)), lifetime, false)
	if match.Issue(m.Layout.All(), (*record.Attempt).Succeeded); match.Named {
		ended := m.WatchUntil(m.watching, match.Partition)
		m.update(func() { m.watchers = append(m.watchers, ended) })
		var group sync.WaitGroup
		// Half of the matches are idle at their end.
		played := load.Pick(rng, []time.Duration{length / 2, length + 300*time.Millisecond})
		group.Go(func() { match.Play(played) })
		if time.Sleep(length); deletes {
			match.Delete()
		}
		group.Wait()
	}
	m.update(func() { m.mortals = append(m.mortals, match) })
}

func (m *matches) update(change func()) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	change()
}

// someMortal is one of the last few half the time, which are being forgotten just then.
func (m *matches) someMortal(rng *rand.Rand) (match *load.Match) {
	m.update(func() {
		if count := len(m.mortals); count > 0 {
			match = m.mortals[count-1-rng.IntN(load.Pick(rng, []int{count, min(count, 20)}))]
		}
	})
	return match
}

// list holds the registries against the matches that last.
func (m *matches) list() {
	for _, keyspace := range readyMade {
		var names []string
		check.Done(m.verdict, check.IssuedNames, load.Insist(func() (err error) {
			names, err = load.IssuedNames(m.Nodes[rand.IntN(len(m.Nodes))], keyspace, nil)
			return err
		}))
		for _, match := range m.lasting {
			if match.Keyspace == keyspace {
				check.Registered(m.verdict, match.Partition.Partition, names)
			}
		}
	}
}
