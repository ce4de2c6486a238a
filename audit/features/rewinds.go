package features

import (
	"fmt"
	"math/rand/v2"
	"time"

	"edgeward.dev/audit/check"
	"edgeward.dev/audit/cluster"
	"edgeward.dev/audit/load"
	"edgeward.dev/audit/pb"
	"edgeward.dev/audit/record"
)

// Each copy has a new keyspace, so that no rewind needs --accept-loss.
const rewindsUnderFaults, rewindsAfterwards = 6, 3

// startRewinds has a recorder follow a bank, and kills it now and then. It restores the bank as of moments that have passed.
func startRewinds(r *Run) (func(), error) {
	const keyspace = "vault"
	if err := r.CreateKeyspace(&pb.Keyspace{Name: keyspace, FD: 1, FZ: 1}); err != nil {
		return nil, err
	}
	folder := r.Layout.NewFolder()
	recorder := r.Layout.Follow(keyspace, folder)
	if err := load.Insist(func() error { _, err := cluster.FirstBackup(folder); return err }); err != nil {
		recorder.Kill()
		return nil, err
	}
	b, began := r.openBank(keyspace), record.Now()
	r.repeat(100, func(rng *rand.Rand) {
		recorder.Kill()
		r.rest(rng, 10)
		recorder = r.Layout.Follow(keyspace, folder)
	})
	var copies []record.Rewound
	rewind := func(latest time.Duration) {
		it, into := record.Rewound{At: began + rand.N(latest-began)}, fmt.Sprint(keyspace, "-", len(copies))
		asOf := time.UnixMilli(int64(record.UnixMs(it.At))).UTC().Format(time.RFC3339Nano)
		if r.outlast(func() error {
			_, err := r.Layout.Operate(load.Patience, "restore", folder, "--as-of", asOf, "--into", into)
			return err
		}) {
			for _, p := range b.accounts {
				it.Accounts = append(it.Accounts, &record.Partition{Keyspace: into, Name: p.Name})
			}
			copies = append(copies, it)
		}
	}
	r.repeat(200, func(*rand.Rand) {
		if len(copies) < rewindsUnderFaults {
			rewind(record.Now())
		}
	})
	return func() {
		defer recorder.Kill()
		for range rewindsAfterwards {
			rewind(b.deals[len(b.deals)-1].Attempts[0].Start)
		}
		b.close()
		for _, it := range copies {
			load.Each(it.Accounts, func(p *record.Partition) { p.Last = r.read(p.Keyspace, p.Name, anything) })
			check.AsOf(r.verdict, b.deals, it)
		}
	}, nil
}
