package faults

import (
	"fmt"
	"strings"
	"time"

	"edgeward.dev/audit/check"
	"edgeward.dev/audit/cluster"
	"edgeward.dev/audit/load"
	"edgeward.dev/audit/pb"
	"edgeward.dev/audit/record"
)

// lostZone follows docs/runbooks/lost-zone.md for a keyspace of its own, while partitions move in and
// out. Then the zone comes back with the old data, from its disks or still in its leaders' memory.
func (d *Director) lostZone() {
	zone, keyspace := d.zone(), fmt.Sprint("doomed-", d.Played[d.scene])
	nodes := d.Cluster.Zones[zone]
	partitions, stop, err := d.Load.Populate(&pb.Keyspace{Name: keyspace, FD: 1})
	if check.Done(d.Verdict, check.LostZone, err); err != nil {
		return
	}
	defer stop()
	d.linger()
	loss := record.Loss{Nodes: nodes, Backup: record.Now()}
	var backup string
	if !d.insist(check.LostZone, func() (err error) {
		backup, err = d.Cluster.Backup(load.Patience, "backup", "create", keyspace)
		return err
	}) {
		return
	}
	name := cluster.ZoneName(zone)
	restore := []string{"lost", "restore", name, "--keyspace", keyspace, "--confirm", name, "--from", backup}
	// The zone is well, so this must give nothing up. The histories will tell.
	_, _ = d.Cluster.Operate(load.Patience, restore...)
	d.linger()
	frozen := d.RNG.IntN(2) == 0
	d.say("nodes %v (frozen: %v)", nodes, frozen)
	if frozen {
		d.freeze(nodes...)
	} else {
		d.kill(nodes...)
	}
	loss.Dark.Start = record.Now()
	said, recovered := d.recoverZone(restore, "lost", "salvage", name, "--keyspace", keyspace)
	if recovered {
		d.say("recovered")
		loss.Recovered = record.Now()
		d.probe(record.Serves, d.others(nodes...), partitions)
	}
	loss.Returning = record.Now()
	d.mend()
	loss.Dark.End = record.Now()
	d.probe(record.Serves, nodes, partitions)
	for _, p := range partitions {
		own := loss
		own.Kept, own.Elsewhere = keptThrough(said, p), p.Kind == load.Pinned && p.Zone != zone
		p.Loss = &own
	}
}

// recoverZone salvages and restores. Its first restore is killed at some point, which may be after its end.
func (d *Director) recoverZone(restore []string, salvage ...string) (said string, recovered bool) {
	limit := time.Duration(d.RNG.IntN(15_000)) * time.Millisecond
	recovered = d.insist(check.LostZone, func() error {
		salvaged, err := d.Cluster.Backup(load.Patience, salvage...)
		if err != nil {
			return err
		} else if salvaged != "" {
			restore = append(restore, "--from", salvaged)
		}
		said, err = d.Cluster.Operate(limit, restore...)
		limit = load.Patience
		return err
	})
	return said, recovered
}

// keptThrough finds the version after which the command said that a partition's writes may be lost.
func keptThrough(said string, p *load.Partition) (version uint64) {
	for line := range strings.Lines(said) {
		if _, err := fmt.Sscanf(line, p.String()+" writes after version %d", &version); err == nil {
			break
		}
	}
	return version
}
