package edgeward

import (
	"math"
	"testing"
)

func TestAnExpiryBeyondInt64StaysInTheFuture(t *testing.T) {
	for unixMs, want := range map[uint64]int64{5000: 5000, math.MaxInt64 + 1: math.MaxInt64, math.MaxUint64: math.MaxInt64} {
		if got := expiry(&unixMs).UnixMilli(); got != want {
			t.Errorf("an expiry at %d ms became %d, not %d", unixMs, got, want)
		}
	}
}
