package edgeward

import (
	"context"
	"math/rand/v2"
	"time"
)

const (
	budgetFull       = 2000
	budgetPerSuccess = 0.2
	budgetPerSecond  = 100
)

// need is how much an extra attempt is needed, as the share of the budget that it may use up.
type need float64

const (
	// A call's first retry.
	needHigh need = 1
	// A later retry, or a hedge for an attempt that is overdue.
	needMedium need = 0.5
	// A hedge around a stream that has stalled, which only saves a few milliseconds.
	needLow need = 0.1
)

// budget pays for every retry and hedge. It allows them in proportion to successes, so that they
// cannot feed on themselves. The zero value is full.
type budget struct {
	spent   float64
	spentAt time.Time
}

// earn counts a success. A retry that succeeds also gives its token back, so that a backlog drains
// soon after an outage.
func (b *budget) earn(wasRetried bool) {
	if wasRetried {
		b.spent--
	}
	b.spent = max(0, b.spent-budgetPerSuccess)
}

func (b *budget) spend(now time.Time, need need) bool {
	b.spent, b.spentAt = max(0, b.spent-now.Sub(b.spentAt).Seconds()*budgetPerSecond), now
	if b.spent+1 > float64(need)*budgetFull {
		return false
	}
	b.spent++
	return true
}

// budgetPause is how long a call waits before it asks the budget again.
func budgetPause() time.Duration { return jitter(100 * time.Millisecond) }

// backoff doubles with each failure.
func backoff(least, most time.Duration, failures int) time.Duration {
	return jitter(min(least<<min(failures, 8), most))
}

// jitter gives between half and all of a pause, so that clients do not return in step.
func jitter(pause time.Duration) time.Duration { return pause/2 + rand.N(pause/2) }

// sleep reports whether the whole time passed before the context ended.
func sleep(ctx context.Context, pause time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(pause):
		return true
	}
}
