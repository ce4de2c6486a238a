package check

import (
	"testing"

	"edgeward.dev/audit/pb"
	"edgeward.dev/audit/record"
)

func TestTimerIsRemovedOnceAndThenStaysGone(t *testing.T) {
	for name, it := range map[string]struct {
		timer   record.Timer
		counted []string
		isRight bool
	}{
		"paid":               {record.Timer{IsConfirmed: true, LastAskedAt: 1, RemovedAt: 2}, []string{"set", "paid"}, true},
		"never applied":      {record.Timer{}, nil, true},
		"given when gone":    {record.Timer{IsConfirmed: true, LastAskedAt: 3, RemovedAt: 2}, []string{"set", "cancelled"}, false},
		"lost":               {record.Timer{IsConfirmed: true}, nil, false},
		"never came":         {record.Timer{IsConfirmed: true}, []string{"set"}, false},
		"paid and cancelled": {record.Timer{IsConfirmed: true}, []string{"set", "paid", "cancelled"}, false},
	} {
		verdict, end := &Verdict{}, &record.Snapshot{Items: map[string]*pb.Item{}}
		for _, what := range it.counted {
			end.Items[TimerCounter(what, 7)] = &pb.Item{Value: []byte("1")}
		}
		Timer(verdict, 7, &it.timer, end)
		if _, violations := verdict.Of(Timers); (len(violations) == 0) != it.isRight {
			t.Errorf("%s: %v", name, violations)
		}
	}
}
