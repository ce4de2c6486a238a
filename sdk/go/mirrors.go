package edgeward

import (
	"context"
	"iter"
	"maps"
	"slices"
	"sync"
)

// Mirrors keeps copies of a changing set of partitions, such as the cells around a player.
type Mirrors struct {
	ctx              context.Context
	client           *Client
	keyspace, prefix string
	news             chan mirrorNews

	mu sync.Mutex
	// What ends each one's mirror.
	members map[string]context.CancelFunc
}

// Mirrored is the latest copy of one partition.
type Mirrored struct {
	Partition string
	// Snapshot is the caller's to keep. It is nil beside an error.
	Snapshot *Snapshot
}

type mirrorNews struct {
	Mirrored
	err error
	// Ends when the partition leaves the set.
	membership context.Context
}

// MirrorMany mirrors the keys with a prefix in the partitions that [Mirrors.Set] names, until the context ends.
func (c *Client) MirrorMany(ctx context.Context, keyspace, prefix string) *Mirrors {
	return &Mirrors{ctx: ctx, client: c, keyspace: keyspace, prefix: prefix, news: make(chan mirrorNews), members: map[string]context.CancelFunc{}}
}

// Set replaces the set. A partition that stays in it is not read again. Any goroutine may call it.
func (m *Mirrors) Set(partitions ...string) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for name, stop := range m.members {
		if !slices.Contains(partitions, name) {
			stop()
			delete(m.members, name)
		}
	}
	for _, name := range partitions {
		if m.members[name] == nil {
			ctx, stop := context.WithCancel(m.ctx)
			m.members[name] = stop
			go m.follow(ctx, name)
		}
	}
}

// Updates gives a partition's copy when it has come, and again whenever it has changed. A partition
// that is refused comes with the error, and has then left the set. The others go on until the context ends.
func (m *Mirrors) Updates() iter.Seq2[Mirrored, error] {
	return func(yield func(Mirrored, error) bool) {
		for {
			select {
			case <-m.ctx.Done():
				return
			case news := <-m.news:
				if m.take(news) && !yield(news.Mirrored, news.err) {
					return
				}
			}
		}
	}
}

// take reports whether the news is of a partition that is still in the set.
func (m *Mirrors) take(news mirrorNews) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	isMember := news.membership.Err() == nil
	if isMember && news.err != nil {
		m.members[news.Partition]()
		delete(m.members, news.Partition)
	}
	return isMember
}

func (m *Mirrors) follow(ctx context.Context, name string) {
	for snapshot, err := range m.client.Partition(m.keyspace, name).Mirror(ctx, m.prefix) {
		if err == nil {
			kept := *snapshot
			kept.Items, snapshot = maps.Clone(kept.Items), &kept
		}
		select {
		case m.news <- mirrorNews{Mirrored{name, snapshot}, err, ctx}:
		case <-ctx.Done():
			return
		}
	}
}
