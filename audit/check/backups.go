package check

import (
	"bytes"
	"slices"
	"strings"
	"time"

	"edgeward.dev/audit/pb"
	"edgeward.dev/audit/record"
)

// backups requires each restored copy to have the receipts up to some version and no others, among
// them all that were acknowledged before its backup began.
func (j *judge) backups() {
	if j.Last == nil {
		return
	}
	for _, restored := range j.Restored {
		var cut, strangers uint64
		for key := range restored.Items {
			if strings.HasPrefix(key, record.ReceiptPrefix) {
				if cut = max(cut, j.Last.Items[key].GetVersion()); j.Last.Items[key] == nil {
					strangers++
				}
			}
		}
		var missing []string
		for _, w := range j.writes {
			receipt := j.receiptOf(w)
			if receipt != nil && restored.Items[w.receipt] == nil && (receipt.Version <= cut || w.acknowledged < restored.Began) {
				missing = append(missing, w.id)
			}
		}
		j.require(Backups, len(missing) == 0 && strangers == 0 && counterFits(restored.Snapshot) && isFresh(restored.Snapshot, cut),
			"the backup of %v, cut at %d and restored at %d, has %d unknown receipts and the counter %v, and lacks %v",
			restored.Began, cut, restored.Version, strangers, restored.Items[record.Counter], missing)
	}
}

// counterFits tells whether the counter and the receipts are of one moment. Each write adds one to both.
func counterFits(snapshot *record.Snapshot) bool {
	var receipts int64
	for key, item := range snapshot.Items {
		if strings.HasPrefix(key, record.ReceiptPrefix) {
			if receipts++; string(item.Value) != "1" {
				return false
			}
		}
	}
	return integer(string(snapshot.Items[record.Counter].GetValue())) == receipts
}

// isFresh tells whether all keys have one version, above that of the backup.
func isFresh(snapshot *record.Snapshot, saved uint64) bool {
	var version uint64
	for _, item := range snapshot.Items {
		if item.Version <= saved || version != 0 && item.Version != version {
			return false
		}
		version = item.Version
	}
	return true
}

// snapshots requires each restored copy to be the ledger as it was at one version, with every write
// that was acknowledged before its backup began.
func (l *ledger) snapshots() {
	for _, restored := range l.Restored {
		var oldest uint64
		for _, w := range l.writes {
			if w.acknowledged < restored.Began {
				oldest = max(oldest, w.result.Version)
			}
		}
		author := l.writes[string(restored.Items[record.Author].GetValue())]
		if l.Watches[0].Gone && author != nil && l.applied[author] == 0 || oldest >= l.next() {
			continue // The watcher did not come this far.
		}
		found := slices.IndexFunc(l.states[oldest:], func(state contents) bool { return l.restores(state, restored) })
		l.require(Backups, found >= 0 && isFresh(restored.Snapshot, oldest+uint64(found)),
			"the backup of %v is not a new version of any from %d on: %.80v", restored.Began, oldest, restored.Items)
	}
}

// restores allows keys to have expired since.
func (l *ledger) restores(state contents, restored record.Restored) bool {
	for key, item := range restored.Items {
		was := state[key]
		if was == nil || !l.restoresDeadline(was, item.GetExpiresAtMs(), restored.Read) || !bytes.Equal(was.Value, item.Value) {
			return false
		}
	}
	for key, item := range state {
		if restored.Items[key] == nil && !l.isDue(item, restored.Read) {
			return false
		}
	}
	return true
}

// restoresDeadline allows a provisional time to live to start again at the restore, which had ended by a time.
func (l *ledger) restoresDeadline(was *pb.Item, atMs uint64, by time.Duration) bool {
	bounds := l.bounds(was)
	startedAgain := bounds.ttl != 0 && bounds.earliest <= atMs && atMs <= max(bounds.latest, record.UnixMs(by+Skew)+bounds.ttl)
	return l.keepsDeadline(was, atMs) || startedAgain
}
