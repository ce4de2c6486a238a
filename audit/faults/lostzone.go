package faults

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"edgeward.dev/audit/check"
	"edgeward.dev/audit/client"
	"edgeward.dev/audit/cluster"
	"edgeward.dev/audit/load"
	"edgeward.dev/audit/pb"
	"edgeward.dev/audit/record"
)

// recovery follows docs/running/lost-zone.md.
type recovery struct {
	*Director
	record.Loss
	zone, keyspace string
	backups        []string
	// said is what the last restore printed. It names what an earlier one did, too.
	said     string
	recorder *cluster.Recorder
}

// lostZone gives a zone up, for a keyspace of its own whose partitions are moving in and out. The zone
// then comes back with the old data, from its disks or still in its leaders' memory. If it is followed, it may lose
// only what came after the time that its recorder last gave.
func (d *Director) lostZone(followed bool) {
	zone := d.zone()
	r := &recovery{Director: d, Loss: record.Loss{Nodes: d.Cluster.Zones[zone]},
		zone: cluster.ZoneName(zone), keyspace: fmt.Sprint("doomed-", d.Played["lost-zone"]+d.Played["lost-trail"])}
	partitions, stop, err := d.Load.Populate(&pb.Keyspace{Name: r.keyspace, FD: 1})
	if check.Done(d.Verdict, check.LostZone, err); err != nil {
		return
	}
	defer stop()
	d.linger()
	r.Backup = record.Now()
	save, folder := func() error { return r.save("backup", "create", r.keyspace) }, ""
	if followed {
		folder = d.Cluster.NewFolder()
		r.recorder = d.Cluster.Follow(r.keyspace, folder)
		defer r.recorder.Kill()
		save = func() error {
			backup, err := cluster.FirstBackup(folder)
			r.backups = []string{"--from", backup}
			return err
		}
	}
	if !d.insist(check.LostZone, save) {
		return
	}
	// The zone is well, so this must give nothing up. The histories will tell.
	_ = r.restore(context.Background())
	d.linger()
	r.loseAndRecover(func() { r.probe(record.Serves, r.others(r.Nodes...), partitions) })
	d.probe(record.Serves, r.Nodes, partitions)
	forked := r.keysInForks()
	for _, p := range partitions {
		loss := r.Loss
		loss.IsForked = func(key string) bool { return forked[p.Name+" "+key] }
		loss.Kept, loss.Elsewhere = r.keptThrough(p), p.Kind == load.Pinned && p.Zone != zone
		p.Loss = &loss
	}
}

// loseAndRecover interrupts the first restore, and half the time lets the zone return before the next.
func (r *recovery) loseAndRecover(recovered func()) {
	frozen, early := r.RNG.IntN(2) == 0, r.RNG.IntN(2) == 0
	if r.recorder != nil {
		r.insist(check.LostZone, r.awaitRecorder)
	}
	r.say("nodes %v (frozen: %v, back early: %v)", r.Nodes, frozen, early)
	if frozen {
		r.freeze(r.Nodes...)
	} else {
		r.kill(r.Nodes...)
	}
	r.Dark.Start = record.Now()
	fenced, stopWatching := r.watchFence()
	var finished bool
	r.insist(check.LostZone, func() error {
		err := r.salvage()
		if err == nil {
			finished, err = r.interruptRestore()
		}
		return err
	})
	if early {
		r.bringBack()
	}
	if finished || r.insist(check.LostZone, func() error { return r.resume(early) }) {
		r.say("recovered")
		r.Recovered = record.Now()
		recovered()
	}
	if !early {
		r.bringBack()
	}
	r.mend()
	stopWatching()
	r.Fenced = <-fenced
	r.say("fenced everywhere at %.2f, and back at %.2f", r.Fenced.Seconds(), r.Returning.Seconds())
	r.Dark.End = record.Now()
}

// awaitRecorder succeeds once the recorder says that it is well past its backup, and takes it at its word.
func (r *recovery) awaitRecorder() error {
	until, err := r.recorder.SavedUntil()
	saved := record.Now() - time.Since(until)
	if err != nil || saved < r.Backup+5*time.Second {
		return fmt.Errorf("the recorder has saved all until %v (%v)", until, err)
	}
	r.Backup = saved
	r.say("saved until %.2f", saved.Seconds())
	return nil
}

func (r *recovery) bringBack() {
	r.Returning = record.Now()
	r.thaw()
	r.Cluster.StartStopped()
	if !r.releasing.Swap(true) {
		go func() {
			for ; r.releasing.Load(); time.Sleep(time.Second) {
				// A run may meet a node that is still starting. What matters is what all the runs save.
				_ = r.releaseForks()
			}
		}()
	}
}

func (r *recovery) save(command ...string) error {
	backup, err := r.Cluster.Backup(load.Patience, command...)
	if backup != "" {
		r.backups = append(r.backups, "--from", backup)
	}
	return err
}

func (r *recovery) salvage() error {
	return r.save("lost", "salvage", r.zone, "--keyspace", r.keyspace)
}

func (r *recovery) restore(ctx context.Context) (err error) {
	ctx, cancel := context.WithTimeout(ctx, load.Patience)
	defer cancel()
	r.said, err = r.Cluster.OperateUntil(ctx, slices.Concat([]string{"lost", "restore", r.zone, "--keyspace", r.keyspace, "--confirm", r.zone}, r.backups)...)
	return err
}

// interruptRestore kills the command some time after it has fenced the zone, unless it ends first.
func (r *recovery) interruptRestore() (finished bool, err error) {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	delay := time.Duration(r.RNG.IntN(load.Pick(r.RNG, []int{300, 2000, 8000}))) * time.Millisecond
	go func() {
		for ctx.Err() == nil && !r.fenced() {
			time.Sleep(20 * time.Millisecond)
		}
		time.AfterFunc(delay, cancel)
	}()
	if err = r.restore(ctx); err != nil && ctx.Err() != nil {
		return false, nil
	}
	return err == nil, err
}

func (r *recovery) fenced() bool {
	page, request := &pb.ListPartitionsResponse{}, &pb.ListPartitionsRequest{Keyspace: r.keyspace}
	return r.Load.Nodes[r.others(r.Nodes...)[0]].Ask(client.Cluster+"ListPartitions", request, page) == nil && len(page.OpenFences) > 0
}

// watchFence gives the time when all other zones had the fence, or zero if it is stopped before that.
func (r *recovery) watchFence() (<-chan time.Duration, func()) {
	ctx, stop := context.WithCancel(context.Background())
	at := make(chan time.Duration, 1)
	catalogVersions := func() (all []uint64) {
		for _, id := range r.others(r.Nodes...) {
			all = append(all, r.status(id).GetCatalogVersion())
		}
		return all
	}
	go func() {
		defer close(at)
		for newest := uint64(0); ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
			if newest == 0 && r.fenced() {
				newest = slices.Max(catalogVersions())
			}
			if newest != 0 && slices.Min(catalogVersions()) >= newest {
				at <- record.Now()
				return
			}
		}
	}()
	return at, stop
}

// resume runs the same command again. If that refuses while the zone is away, a newer copy may have turned up.
func (r *recovery) resume(zoneIsBack bool) error {
	err := r.restore(context.Background())
	if err != nil && !zoneIsBack {
		_ = r.salvage()
	}
	return err
}

// keptThrough finds the version after which the command said that a partition's writes may be lost.
func (r *recovery) keptThrough(p *load.Partition) (version uint64) {
	for line := range strings.Lines(r.said) {
		line = strings.Replace(line, "was given up and restored by an earlier run. By these backups, it lost ", "", 1)
		if _, err := fmt.Sscanf(line, p.String()+" writes after version %d", &version); err == nil {
			break
		}
	}
	return version
}
