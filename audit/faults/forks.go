package faults

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"edgeward.dev/audit/check"
	"edgeward.dev/audit/load"
)

func (r *recovery) forksFolder() string {
	return r.Cluster.Path("forks-" + r.keyspace)
}

func (r *recovery) releaseForks() error {
	_, err := r.Cluster.Operate(20*time.Second, "forks", "release", "--to", r.forksFolder())
	return err
}

// keysInForks releases the last forks, and reads every backup of them through a spare keyspace, as the runbook says.
// It gives each key as "PARTITION KEY".
func (r *recovery) keysInForks() map[string]bool {
	r.insist(check.LostZone, r.releaseForks)
	manifests, _ := filepath.Glob(filepath.Join(r.forksFolder(), r.keyspace+"-*", "manifest.json"))
	keys := map[string]bool{}
	for n, manifest := range manifests {
		spare := fmt.Sprint(r.keyspace, "-fork-", n)
		file := r.Cluster.Path(spare + ".jsonl")
		r.insist(check.LostZone, func() error {
			_, err := r.Cluster.Operate(load.Patience, "restore", filepath.Dir(manifest), "--into", spare)
			if err == nil {
				_, err = r.Cluster.Operate(load.Patience, "export", spare, "--to", file)
			}
			return err
		})
		lines, _ := os.ReadFile(file)
		for line := range strings.Lines(string(lines)) {
			var it struct{ Partition, Key string }
			if json.Unmarshal([]byte(line), &it) == nil {
				keys[it.Partition+" "+it.Key] = true
			}
		}
	}
	return keys
}
