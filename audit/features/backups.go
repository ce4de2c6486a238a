package features

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"sync/atomic"
	"time"

	"edgeward.dev/audit/check"
	"edgeward.dev/audit/cluster"
	"edgeward.dev/audit/load"
	"edgeward.dev/audit/pb"
	"edgeward.dev/audit/record"
)

// startBackups saves keyspaces again and again, and restores each backup over the one before, in a
// keyspace beside the first. Either may fail during a fault, but not once all have ended.
func startBackups(r *Run) (func(), error) {
	// The ready-made keyspaces have thousands of partitions, so they take turns.
	r.keepBackingUp(readyMade, 30*time.Second)
	if len(r.ledgers) > 0 {
		for _, keyspace := range ledgerKeyspaces {
			r.keepBackingUp([]string{keyspace.Name}, 3*time.Second)
		}
	}
	return func() {}, nil
}

func (r *Run) keepBackingUp(keyspaces []string, longestGap time.Duration) {
	r.Go(func(rng *rand.Rand) {
		for n := 0; !r.Stopping(); n++ {
			r.backUp(keyspaces[n%len(keyspaces)], rng)
			for next := record.Now() + time.Duration(rng.Int64N(int64(longestGap))); record.Now() < next && !r.Stopping(); {
				time.Sleep(100 * time.Millisecond)
			}
		}
	})
}

// outlast repeats some work for as long as there may be faults, and then for Patience more.
func (r *Run) outlast(try func() error) bool {
	for ; !r.Stopping(); time.Sleep(200 * time.Millisecond) {
		if try() == nil {
			return true
		}
	}
	err := load.Insist(try)
	check.Done(r.verdict, check.Backups, err)
	return err == nil
}

// earlierCopyTraded matches a refusal whose first doubt is of the kind that is named last.
var earlierCopyTraded = regexp.MustCompile(`--accept-loss\n  (the keyspace \S+ does not go back|\S+ (differs from|may not have made the same trades as) its backup)`)

// restoreCopy goes on past one doubt only: that the earlier copy, which it replaces, may have traded.
func (r *Run) restoreCopy(limit time.Duration, restore []string) error {
	restore = append(slices.Clip(restore), "--json")
	said, err := r.Layout.Operate(limit, restore...)
	var undone struct{ Traded []string }
	leftTradersAlone := json.Unmarshal([]byte(said), &undone) == nil && len(undone.Traded) > 0
	if err != nil && (leftTradersAlone || earlierCopyTraded.MatchString(err.Error())) {
		said, err = r.Layout.Operate(limit, append(restore, "--accept-loss")...)
	}
	if err != nil {
		return err
	}
	var restored struct{ Replaced []string }
	cluster.Must(json.Unmarshal([]byte(said), &restored))
	// A drop takes minutes, and needs every node. One that fails is tried again after the next restore.
	for _, edition := range restored.Replaced {
		r.Go(func(*rand.Rand) { r.dropUntilStopping(edition) })
	}
	return nil
}

func (r *Run) dropUntilStopping(edition string) {
	ctx, stop := context.WithCancel(context.Background())
	go func() {
		defer stop()
		for !r.Stopping() && ctx.Err() == nil {
			time.Sleep(100 * time.Millisecond)
		}
	}()
	defer stop()
	_, err := r.Layout.OperateUntil(ctx, "keyspace", "drop", edition, "--confirm", edition)
	// Faults may fail it, and so may a rival drop of the same edition. It may be killed. Nothing else excuses it.
	code := cluster.ExitCode(err)
	r.verdict.Require(check.Backups, code <= 1 || code == 4, "a replaced edition's drop ended so: %v", err)
}

func (r *Run) backUp(keyspace string, rng *rand.Rand) {
	var backup string
	var began time.Duration
	if !r.outlast(func() (err error) {
		began = record.Now()
		backup, err = r.Layout.Backup(load.Patience, "backup", "create", keyspace)
		return err
	}) {
		return
	}
	// Floods leave the counter alone, by which a copy is judged.
	partitions := slices.DeleteFunc(slices.Concat(r.All(), r.ledgers), func(p *load.Partition) bool {
		return p.Keyspace != keyspace || p.Kind == load.Flooded
	})
	// The first try is killed at some point, which may be after its end.
	into, limit := keyspace+"-restored", time.Duration(rng.IntN(3000))*time.Millisecond
	stopPeeking := r.peek(partitions[0], into)
	defer stopPeeking()
	restore := []string{"restore", backup, "--into", into, "--overwrite"}
	if slices.Contains(readyMade, keyspace) {
		// These have matches, which no restore in place creates.
		restore = append(restore, "--delete-others")
	}
	if r.outlast(func() error {
		err := r.restoreCopy(limit, restore)
		limit = load.Patience
		return err
	}) {
		load.Each(partitions, func(p *load.Partition) {
			r.outlast(func() error { return r.readRestored(p, into, began) })
		})
		cluster.Must(os.RemoveAll(filepath.Dir(backup)))
	}
}

func (r *Run) readRestored(p *load.Partition, keyspace string, began time.Duration) error {
	absent := false
	snapshot := load.ScanWhole(keyspace, p.Name, func(call *pb.Call) *record.Attempt {
		attempt := r.Nodes[rand.IntN(len(r.Nodes))].Unary(call)
		absent = p.Match != nil && attempt.Failed(pb.Reason_REASON_FINISHED)
		return attempt
	})
	if absent {
		// A match that the backup lacks is judged like a chosen name that it lacks, which reads as empty.
		snapshot = &record.Snapshot{}
	} else if snapshot == nil {
		return fmt.Errorf("%s/%s could not be read", keyspace, p.Name)
	}
	p.Update(func() {
		p.Restored = append(p.Restored, record.Restored{Snapshot: snapshot, Began: began, Read: record.Now()})
	})
	return nil
}

// peek reads a partition while it is being restored. It may be of any backup, but never half of one.
func (r *Run) peek(p *load.Partition, keyspace string) (stop func()) {
	var stopped atomic.Bool
	r.Go(func(rng *rand.Rand) {
		var seen uint64
		for ; !stopped.Load(); r.rest(rng, 10) {
			snapshot := load.ScanWhole(keyspace, p.Name, load.Pick(rng, r.Nodes).Unary)
			if snapshot != nil && snapshot.Version != seen {
				seen = snapshot.Version
				p.Update(func() { p.Restored = append(p.Restored, record.Restored{Snapshot: snapshot, Read: record.Now()}) })
			}
		}
	})
	return func() { stopped.Store(true) }
}
