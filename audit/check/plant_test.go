package check

import "testing"

// sound stands in for the promise that a change breaks, when it breaks none.
const sound Promise = ""

// spoiled is a change to a sound record, and the promise under which it must be found.
type spoiled[Record any] struct {
	name    string
	promise Promise
	spoil   func(*Record)
}

// plant requires a fresh record to pass, and each change to it to be judged as it says.
func plant[Record any](t *testing.T, fresh func() *Record, judge func(*Verdict, *Record), changes []spoiled[Record]) {
	for _, change := range append(changes, spoiled[Record]{"nothing is wrong", sound, func(*Record) {}}) {
		record, verdict := fresh(), &Verdict{}
		change.spoil(record)
		judge(verdict, record)
		for _, promise := range Promises {
			if _, violations := verdict.Of(promise); promise == change.promise && len(violations) == 0 {
				t.Errorf("%q missed that %s", promise, change.name)
			} else if change.promise == sound && len(violations) > 0 {
				t.Errorf("%s, but %q has %v", change.name, promise, violations)
			}
		}
	}
}
