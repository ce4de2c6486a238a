package edgeward

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"
)

const (
	budgetFull       = 200
	budgetPerSuccess = 0.1
	budgetPerSecond  = 20
)

// budget allows extra attempts in proportion to successes, so that they cannot feed on themselves.
// The zero value is full.
type budget struct {
	mu      sync.Mutex
	spent   float64
	spentAt time.Time
}

func (b *budget) earn() {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.spent = max(0, b.spent-budgetPerSuccess)
}

func (b *budget) spend() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	now := time.Now()
	b.spent, b.spentAt = max(0, b.spent-now.Sub(b.spentAt).Seconds()*budgetPerSecond), now
	if b.spent+1 > budgetFull {
		return false
	}
	b.spent++
	return true
}

// backoff doubles with each failure, and is spread so that clients do not return in step.
func backoff(least, most time.Duration, failures int) time.Duration {
	pause := min(least<<min(failures, 8), most)
	return pause/2 + rand.N(pause/2)
}

// sleep reports whether the whole time passed before the context ended.
func sleep(ctx context.Context, pause time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(pause):
		return true
	}
}
