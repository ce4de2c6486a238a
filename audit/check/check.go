// Package check judges a record against each promise. It knows the .proto and the documents, and
// nothing of how nodes work.
package check

import (
	"fmt"
	"sync"
	"time"

	"edgeward.dev/audit/record"
)

// Promise is one row of the verdict.
type Promise string

// The five promises, and those of the documents.
const (
	NothingLost  Promise = "1. Nothing acknowledged is lost"
	Linearizable Promise = "2. Linearizable"
	OneValue     Promise = "3. One value per version"
	AtMostOnce   Promise = "4. At most once"
	FirstResult  Promise = "4. A retry gets the first result"
	NotApplied   Promise = "4. What is refused never applies"
	Answered     Promise = "5. Nothing is silently dropped"
	Serves       Promise = "5. Serves within f_d and f_z"
	Watches      Promise = "Watches are complete and ordered"
	DarkZone     Promise = "A dark zone refuses retryably"
	CutOffZone   Promise = "A cut-off zone serves and elects"
	Recovers     Promise = "Nodes stay up, and repair unasked"
	SoundDisks   Promise = "Only harmed disks are replaced"
	Credentials  Promise = "No entry without credentials"
	BadInput     Promise = "Bad input stops no node"
	Conditions   Promise = "Conditions see the true versions"
	Expiry       Promise = "Things expire, and not early"
	Transfers    Promise = "A transfer happens exactly once"
	Backups      Promise = "A backup restores a snapshot"
	LostZone     Promise = "A lost zone is recovered"
	Membership   Promise = "Nodes join and leave safely"
	Keyspaces    Promise = "Keyspaces last, and confine"
	Pins         Promise = "A pin holds"
	Limits       Promise = "Limits are as documented"
	Placement    Promise = "Partitions go where they should"
	Rolling      Promise = "A rolling restart fails nothing"

	Applied       Promise = "`applied` tells what a write did"
	Preconditions Promise = "If-Match and ETag hold"
	EarlyWatches  Promise = "A watch may precede its partition"
	TimelyIDs     Promise = "No timely request ID is refused"

	IssuedNames Promise = "One call issues one name"
	Finishes    Promise = "A finished match stays finished"
	BadLinks    Promise = "A bad link fails nothing"
	Ranges      Promise = "Ranges and max are exact"
	Credit      Promise = "A stream is given credit"
)

// Promises is every promise, in the order of the table.
var Promises = []Promise{NothingLost, Linearizable, OneValue, AtMostOnce, FirstResult, NotApplied,
	Answered, Serves, Watches, DarkZone, CutOffZone, Recovers, SoundDisks, Credentials, BadInput,
	Conditions, Expiry, Transfers, Backups, LostZone, Membership, Keyspaces, Pins, Limits, Placement, Rolling,
	Applied, Preconditions, EarlyWatches, TimelyIDs, IssuedNames, Finishes, BadLinks, Ranges, Credit}

// Verdict gathers findings. Its zero value is ready, and it is safe to share.
type Verdict struct {
	mutex      sync.Mutex
	checked    map[Promise]int
	violations map[Promise][]string

	firstBlindSearch sync.Once
	blindSearchesEnd time.Time
}

// Count notes that n more things were held against a promise.
func (v *Verdict) Count(promise Promise, n int) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if v.checked == nil {
		v.checked, v.violations = map[Promise]int{}, map[Promise][]string{}
	}
	v.checked[promise] += n
}

// Require counts one check, and notes a violation unless it holds.
func (v *Verdict) Require(promise Promise, holds bool, format string, args ...any) {
	v.Count(promise, 1)
	if !holds {
		v.mutex.Lock()
		defer v.mutex.Unlock()
		v.violations[promise] = append(v.violations[promise], fmt.Sprintf(format, args...))
	}
}

// Of returns how much was checked for a promise, and what was wrong.
func (v *Verdict) Of(promise Promise) (int, []string) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	return v.checked[promise], v.violations[promise]
}

// judge checks one partition.
type judge struct {
	*record.Partition
	verdict *Verdict
	writes  map[string]*write
	clean   bool
}

// Partition adds one partition's findings to the verdict, and tells whether it kept every promise.
func Partition(verdict *Verdict, history *record.Partition, pauses []record.Pause) bool {
	j := newJudge(verdict, history)
	if j.givenUp() {
		j.recovered()
	} else {
		j.receipts()
		j.retries()
		j.linearizable()
		j.versions()
		j.watches()
		j.backups()
		j.timelyIDs()
		j.oneName()
	}
	j.answers(pauses)
	j.windows()
	return j.clean
}

// Answers is Partition for a history with any keys. It checks only what needs no model of them.
func Answers(verdict *Verdict, history *record.Partition, pauses []record.Pause) bool {
	j := newJudge(verdict, history)
	j.retries()
	j.versionsNeverGoBack()
	j.answers(pauses)
	return j.clean
}

func newJudge(verdict *Verdict, history *record.Partition) *judge {
	return &judge{Partition: history, verdict: verdict, writes: gather(history), clean: true}
}

func (j *judge) require(promise Promise, holds bool, format string, args ...any) {
	j.clean = j.clean && holds
	j.verdict.Require(promise, holds, "%v: "+format, append([]any{j.Partition}, args...)...)
}
