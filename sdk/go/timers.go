package edgeward

import (
	"context"
	"iter"
	"time"
)

// TimerOptions may be left at their zero values.
type TimerOptions struct {
	// Zones takes only the timers of partitions that are led there. Other workers must take the rest.
	Zones []string
	// Lease is how long a timer waits to be acknowledged, before it comes again. It is 10 s by default.
	Lease time.Duration
	// Limit is the most timers that it takes from each node at once. It is 64 by default.
	Limit uint32
}

// Timer is one that [Enqueue] has set, and that is due.
type Timer struct {
	Partition Partition
	Key       string
	Payload   []byte
	Due       time.Time
	// Attempt counts from one, and again after a move or an election.
	Attempt int
}

// Acknowledge is a transaction for the timer's partition, which removes it and does the actions. It applies only
// if the timer is still there, so they happen once. The first result is the removal's.
func (t Timer) Acknowledge(actions ...Action) Transaction {
	return If(Exists(t.Key)).Then(Delete(t.Key)).Then(actions...)
}

// Timers joins the workers of a queue, which needs no setting up. It gives each timer once it is due, and
// again after its lease, until somebody has acknowledged it. It waits out failures as [Client.Feed] does.
func (c *Client) Timers(ctx context.Context, keyspace, queue string, options TimerOptions) iter.Seq2[Timer, error] {
	return func(yield func(Timer, error) bool) {
		for batch, err := range c.consume(ctx, keyspace, "", queue, options.Limit, FeedOptions{options.Zones, options.Lease}) {
			if err != nil {
				yield(Timer{}, err)
				return
			}
			batch.Ack()
			for _, it := range batch.timers {
				partition := c.Partition(keyspace, string(it.Partition))
				if !yield(Timer{partition, string(it.Key), it.Payload, expiry(&it.DueMs), int(it.Attempt)}, nil) {
					return
				}
			}
		}
	}
}
