package faults

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"edgeward.dev/audit/check"
	"edgeward.dev/audit/cluster"
	"edgeward.dev/audit/load"
)

// forget brings a node back with less than it had, and then kills a neighbour, so that what was
// refilled is needed.
func forget(harm func(*Director, int)) func(*Director) {
	return func(d *Director) {
		zone := d.zone()
		id := d.leader(zone)
		d.say("node %d", id)
		d.keepCopy(id)
		d.linger()
		d.kill(id)
		harm(d, id)
		d.Cluster.Start(id)
		d.survive(id)
		if neighbour := load.Pick(d.RNG, without(d.Cluster.Zones[zone], id)); d.mend() {
			d.say("then its neighbour, %d", neighbour)
			d.kill(neighbour)
			d.survive(neighbour)
		}
	}
}

// splitGroup takes a zone's leader and two others. It copies the disk of one and cuts the other off,
// so that only the leader is sure to keep what is written next.
func (d *Director) splitGroup() (keeper, copied, behind int) {
	zone := len(d.Cluster.Zones) - 1 - d.RNG.IntN(3)
	keeper = d.leader(zone)
	rest := without(d.Cluster.Zones[zone], keeper)
	copied, behind = rest[0], rest[1]
	d.say("node %d keeps, %d is copied, %d is behind", keeper, copied, behind)
	d.keepCopy(copied)
	d.isolate(behind)
	return keeper, copied, behind
}

// amnesia leaves the latest writes on one stopped node. The two that run, one that missed them and
// one that forgot them, look like a majority, and must not act as one.
func (d *Director) amnesia() {
	keeper, forgetful, behind := d.splitGroup()
	d.survive(behind)
	d.kill(keeper, forgetful)
	load.Pick(d.RNG, []func(int){d.replaceDisk, d.outdate, d.refound})(forgetful)
	d.Cluster.SetRules(cluster.Healthy())
	d.Cluster.Start(forgetful)
	time.Sleep(8 * time.Second)
}

// hotCopy is amnesia that no peer sees: every node is killed a moment after the copy was made, before
// it has saved what it saw of that moment.
func (d *Director) hotCopy() {
	keeper, copied, _ := d.splitGroup()
	time.Sleep(time.Duration(150+d.RNG.IntN(500)) * time.Millisecond)
	d.kill(d.Cluster.All()...)
	d.rollBack(copied)
	d.Cluster.SetRules(cluster.Healthy())
	for _, id := range d.others(keeper) {
		d.Cluster.Start(id)
	}
	time.Sleep(6 * time.Second)
}

// unsynced kills nodes whose disks are far behind what they have sent. A slowed write has not begun,
// so it is lost as in a power cut. It takes a leader or a whole zone, and restarts them at once,
// while their last messages are still being acted on.
func (d *Director) unsynced() {
	for range 4 {
		zone := d.zone()
		ids := load.Pick(d.RNG, [][]int{{d.leader(zone)}, d.Cluster.Zones[zone], d.Cluster.Zones[zone], d.Cluster.All()})
		d.say("nodes %v", ids)
		for _, id := range ids {
			d.rules.Nodes[id] = cluster.NodeFaults{DiskDelayUs: load.Pick(d.RNG, []int{0, 20_000, 60_000, 150_000})}
		}
		d.Cluster.SetRules(d.rules)
		d.linger()
		d.Cluster.PowerOff(ids...)
		d.afflict(cluster.NodeFaults{}, ids...)
		d.Cluster.StartStopped()
		time.Sleep(time.Second)
	}
	d.survive()
}

func (d *Director) keepCopy(id int) {
	d.freeze(id)
	time.Sleep(50 * time.Millisecond)
	cluster.Copy(d.Cluster.Data(id), d.copyOf(id))
	d.thaw()
}

func (d *Director) wipe(id int) { cluster.Must(os.RemoveAll(d.Cluster.Data(id))) }

func (d *Director) copyOf(id int) string { return d.Cluster.Path(fmt.Sprintf("n%d.copy", id)) }

func (d *Director) rollBack(id int) {
	cluster.Copy(d.copyOf(id), d.Cluster.Data(id))
	d.Cluster.ForgetDisk(id)
}

func (d *Director) replaceDisk(id int) {
	d.wipe(id)
	d.disks.Harm(id)
}

// An oldDisk says what is promised of a node that a scene has put back, once all faults have ended.
type oldDisk struct {
	// seen is set if a peer that stayed up saw the disk further along, so that the node must raise its alert.
	seen bool
	// needsOperator is set if a neighbour's disk may have been lost or put back too. Any other must heal unaided.
	needsOperator bool
}

// mayReboot takes the seals of two in three nodes that are put back, since a seal could give an old disk away.
func (d *Director) mayReboot(id int) {
	if d.putBack++; d.putBack%3 != 0 {
		d.Cluster.PowerOff(id)
	}
}

// outdate is a rollBack that peers can tell of.
func (d *Director) outdate(id int) {
	d.mayReboot(id)
	d.rollBack(id)
	d.oldDisks[id] = oldDisk{seen: true}
}

// refound brings back the oldest disk of all, which votes although it is empty. The node may have had others since.
func (d *Director) refound(id int) {
	cluster.Copy(d.Cluster.Founding(id), d.Cluster.Data(id))
	d.Cluster.ForgetDisk(id)
	d.disks.MayReplace(id)
	d.oldDisks[id] = oldDisk{seen: true, needsOperator: true}
}

const goneBack = "the disk has gone back"

// healOldDisks returns once no node says that its disk has gone back. The cluster must be whole without that.
func (d *Director) healOldDisks() {
	isOld := func(id int) bool { return d.status(id).GetPhaseDetail() == goneBack }
	for id, disk := range d.oldDisks {
		if disk.seen {
			found := load.Eventually(func() bool { return d.metric(id, "edgeward_disks_gone_back_total") > 0 })
			d.Verdict.Require(check.SoundDisks, found, "after %s, n%d did not say that its disk had gone back", d.scene, id)
		}
		if disk.needsOperator && isOld(id) {
			d.say("vouching for node %d", id)
			_, err := d.Cluster.Operate(load.Patience, "cluster", "vouch", "--accept-loss", fmt.Sprint("n", id))
			check.Done(d.Verdict, check.Recovers, err)
		}
	}
	clear(d.oldDisks)
	load.Each(d.Cluster.All(), func(id int) {
		healed := load.Eventually(func() bool { return !isOld(id) })
		d.Verdict.Require(check.Recovers, healed, "after %s, the disk of n%d stayed old", d.scene, id)
	})
}

// corruptDisk damages the log, the engine or everything. Damage that nothing has read yet would
// count against f_d in later scenes, so a disk that is still in use at the end is wiped.
func (d *Director) corruptDisk() {
	id := d.leader(d.zone())
	before, part := d.status(id).GetIncarnation(), load.Pick(d.RNG, []string{"/disk/log-", "/disk/engine/", "/disk/"})
	d.kill(id)
	d.disks.Harm(id)
	d.Cluster.Damaged = append(d.Cluster.Damaged, id)
	d.say("node %d, in %s", id, part)
	cluster.Must(filepath.WalkDir(d.Cluster.Data(id), func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() || !strings.Contains(path, part) || d.RNG.IntN(2) == 0 {
			return err
		}
		content, err := os.ReadFile(path)
		if err != nil || len(content) == 0 {
			return err
		}
		switch at := d.RNG.IntN(len(content)); d.RNG.IntN(4) {
		case 0:
			content = content[:at]
		case 1:
			clear(content[at:min(at+8192, len(content))])
		default:
			content[at] ^= 1 << d.RNG.IntN(8)
		}
		return os.WriteFile(path, content, 0o644)
	}))
	d.Cluster.Start(id)
	d.survive(id)
	if status := d.status(id); status != nil && status.Incarnation == before {
		d.say("unnoticed so far")
		d.kill(id)
		d.wipe(id)
	}
}
