package check

import (
	"fmt"
	"strings"

	"edgeward.dev/audit/record"
)

// IsTimer tells whether a key is a timer's.
func IsTimer(key string) bool { return strings.HasPrefix(key, "~wake/") }

// HasTimers tells whether any is left.
func HasTimers(snapshot *record.Snapshot) bool {
	for key := range snapshot.Items {
		if IsTimer(key) {
			return true
		}
	}
	return false
}

// TimerCounter is the key that counts how often a timer was "set", "paid" or "cancelled".
func TimerCounter(what string, number int) string { return fmt.Sprint(what, "/", number) }

// Timer judges one by its partition at the end: it was set once at most, then removed once, and never given afterwards.
func Timer(verdict *Verdict, number int, timer *record.Timer, end *record.Snapshot) {
	verdict.Require(Timers, timer.RemovedAt == 0 || timer.LastAskedAt < timer.RemovedAt,
		"timer %d of %s was removed by %v, and given to a call of %v", number, timer.Partition, timer.RemovedAt, timer.LastAskedAt)
	if end == nil {
		verdict.Require(Timers, false, "%s could not be read", timer.Partition)
		return
	}
	count := func(what string) string { return string(end.Items[TimerCounter(what, number)].GetValue()) }
	set, removed := count("set"), count("paid")+count("cancelled")
	verdict.Require(Timers, set == removed && (set == "1" || set == "" && !timer.IsConfirmed),
		"timer %d of %s was set %q times, paid %q and cancelled %q", number, timer.Partition, set, count("paid"), count("cancelled"))
}
