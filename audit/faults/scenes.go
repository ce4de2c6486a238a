package faults

import (
	"slices"
	"syscall"
	"time"

	"edgeward.dev/audit/cluster"
	"edgeward.dev/audit/load"
	"edgeward.dev/audit/record"
)

// A scene leaves its faults in force, for the director to mend.
type scene struct {
	name string
	play func(*Director)
}

var scenes = []scene{
	{"kill", lose((*Director).kill)},
	{"freeze", lose((*Director).freeze)},
	{"terminate", lose(func(d *Director, ids ...int) { d.Cluster.Stop(syscall.SIGTERM, ids...) })},
	{"isolate", lose(func(d *Director, ids ...int) {
		for _, id := range ids {
			d.isolate(id)
		}
	})},
	{"mute", lose(func(d *Director, ids ...int) { d.cut(ids, d.Cluster.All()) })},
	{"deaf", lose(func(d *Director, ids ...int) { d.cut(d.Cluster.All(), ids) })},
	{"disk-stalled", lose(func(d *Director, ids ...int) { d.afflict(cluster.NodeFaults{DiskStalled: true}, ids...) })},
	{"disk-full", lose(func(d *Director, ids ...int) { d.afflict(cluster.NodeFaults{DiskFull: true}, ids...) })},
	{"disk-wiped", forget((*Director).replaceDisk)},
	{"disk-old", forget((*Director).outdate)},
	{"disk-founding", forget((*Director).refound)},
	{"disk-corrupt", (*Director).corruptDisk},
	{"amnesia", (*Director).amnesia},
	{"hot-copy", (*Director).hotCopy},
	{"unsynced", (*Director).unsynced},
	{"partial", (*Director).partial},
	{"one-exit", (*Director).oneExit},
	{"lossy", (*Director).lossy},
	{"clock", (*Director).clock},
	{"site", (*Director).site},
	{"dark-zone", (*Director).darkZone},
	{"cut-off-zone", (*Director).cutOffZone},
	{"two-zones", (*Director).twoZones},
	{"beside-dead", (*Director).besideDead},
	{"blackout", (*Director).blackout},
	{"storm", (*Director).storm},
	{"replace-node", (*Director).replaceNode},
	{"add-zone", (*Director).addZone},
	{"lost-zone", func(d *Director) { d.lostZone(false) }},
	{"lost-trail", func(d *Director) { d.lostZone(true) }},
	{"rolling", (*Director).rolling},
	{"commute", (*Director).commute},
	{"disk-forgotten", (*Director).diskForgotten},
	{"disk-unseen", unseen((*Director).isolate)},
	{"drained-in", (*Director).drainedIn},
	{"disk-missed", unseen((*Director).freeze)},
	{"zone-clock", (*Director).zoneClock},
	{"no-agreed-time", (*Director).noAgreedTime},
	{"zone-link", badLink((*Director).neighbouringZones)},
	{"site-link", badLink((*Director).neighbouringSites)},
	{"far-site-link", badLink((*Director).farSites)},
	{"cut-off-matches", (*Director).cutOffMatches},
	{"stranded-match", (*Director).strandedMatch},
	{"tumult", (*Director).tumult},
	{"tumult-drain", (*Director).tumultDrain},
	{"deposed", (*Director).deposed},
	{"slow-reads", (*Director).slowReads},
	{"slow-failover", (*Director).slowFailover},
	{"checked-wipes", (*Director).checkedWipes},
	{"checked-restarts", (*Director).checkedRestarts},
	{"many-disks", (*Director).manyDisks},
	{"old-volume", (*Director).oldVolume},
	{"hot-volume", (*Director).hotVolume},
	{"zone-returns", (*Director).zoneReturns},
	{"join", (*Director).join},
	{"lost-matches", (*Director).lostMatches},
	{"lost-and-removed", (*Director).lostAndRemoved},
	{"minority-syncs", (*Director).minoritySyncs},
	{"rot", (*Director).rot},
	{"prune", (*Director).prune},
	{"wrong-disks", (*Director).wrongDisks},
	{"founded-twice", (*Director).foundedTwice},
	{"certificates", (*Director).certificates},
	{"onlookers", (*Director).onlookers},
	{"slow-node", (*Director).slowNode},
	{"idle-failover", (*Director).idleFailover},
	{"hostile-clients", (*Director).hostileClients},
	{"planned-moves", (*Director).plannedMoves},
	{"racing-moves", (*Director).racingMoves},
	{"admins", (*Director).admins},
	{"wrong-certificates", (*Director).wrongCertificates},
	{"wrong-topologies", (*Director).wrongTopologies},
	{"moved-folder", (*Director).movedFolder},
	{"inspect", (*Director).inspect},
	{"rollback", (*Director).rollback},
	{"schedule", (*Director).schedule},
	{"export", (*Director).export},
	{"lost-disks", (*Director).lostDisks},
	{"ends-replaced", endsForgotten((*Director).replaceInTurn)},
	{"ends-wiped", endsForgotten((*Director).replaceAtOnce)},
	{"ends-removed", endsForgotten(nil)},
	{"damaged-log", damagedBesideLost((*Director).damageLog)},
	{"damaged-label", damagedBesideLost(damageFile("label"))},
	{"damaged-manifest", damagedBesideLost(damageFile("engine/v*"))},
	{"greedy-player", (*Director).greedyPlayer},
	{"former-group", (*Director).formerGroup},
	{"cut-off-restart", (*Director).cutOffRestart},
	{"shared-host", (*Director).sharedHost},
	{"keyspace-drop", (*Director).keyspaceDrop},
	{"renew-all", (*Director).renewAll},
	{"thawed", (*Director).thawed},
}

// These are played only when they are named, since each needs a run that is set up for it.
var namedOnly = []scene{
	// With -volumes.
	{"power-cut", (*Director).powerCut},
	{"volume-tumult", (*Director).volumeTumult},
	{"no-space", (*Director).noSpace},
	{"io-errors", (*Director).ioErrors},
	{"slow-links", (*Director).slowLinks},
	// With -regional.
	{"zone-wiped", (*Director).zoneWiped},
	{"old-zone", (*Director).oldZone},
	// With -other-release.
	{"other-release", (*Director).otherRelease},
	// With -last-release.
	{"last-release", (*Director).lastRelease},
	// With -same-formats.
	{"mixed-releases", (*Director).mixedReleases},
	// With a node to spare in the first zone.
	{"old-candidacy", (*Director).oldCandidacy},
	// Without the features that check expiry.
	{"most-clocks", (*Director).mostClocks},
	{"restore-ahead", (*Director).restoreAhead},
	// With a light load.
	{"starved-zone", (*Director).starvedZone},
	{"starved-disks", (*Director).starvedDisks},
	{"starved-wipes", (*Director).starvedWipes},
}

func chosenScenes(names []string) []scene {
	if len(names) == 0 {
		return scenes
	}
	return slices.DeleteFunc(slices.Concat(scenes, namedOnly), func(s scene) bool { return !slices.Contains(names, s.name) })
}

func lose(fault func(*Director, ...int)) func(*Director) {
	return func(d *Director) {
		ids := d.victims()
		fault(d, ids...)
		d.survive(ids...)
	}
}

// partial cuts a leader from some nodes, which still reach it through others.
func (d *Director) partial() {
	zone := d.zone()
	leader := d.leader(zone)
	some := []int{load.Pick(d.RNG, without(d.Cluster.Zones[zone], leader))}
	for _, id := range d.others(d.Cluster.Zones[zone]...) {
		if d.RNG.IntN(2) == 0 {
			some = append(some, id)
		}
	}
	d.say("node %d from %v", leader, some)
	d.cut([]int{leader}, some)
	d.cut(some, []int{leader})
	d.survive(leader)
}

// oneExit leaves a zone's nodes whole among themselves, and cuts one of them from all other zones.
// Whatever was relayed through it must find another way.
func (d *Director) oneExit() {
	nodes := d.Cluster.Zones[d.zone()]
	id := load.Pick(d.RNG, nodes)
	d.say("node %d", id)
	d.cut([]int{id}, d.others(nodes...))
	d.cut(d.others(nodes...), []int{id})
	d.survive(id)
}

func (d *Director) lossy() {
	d.rules.ZoneLoss, d.rules.FarLoss, d.rules.JitterUs = 0.05, 0.1, 20_000
	d.afflict(cluster.NodeFaults{DiskDelayUs: 30_000}, d.victims()...)
	d.survive()
}

// clock sets one clock wrong, which the design says cannot push the horizon of request IDs ahead.
func (d *Director) clock() {
	id := d.leader(d.zone())
	for range 2 {
		offset := load.Pick(d.RNG, []time.Duration{20 * time.Second, 10 * time.Minute, 24 * time.Hour}) * time.Duration(1-2*d.RNG.IntN(2))
		d.say("node %d by %v", id, offset)
		d.afflict(cluster.NodeFaults{ClockOffsetMs: offset.Milliseconds()}, id)
		d.survive()
	}
}

// site is two nodes in a zone of five, which only f_d = 2 is sure to survive.
func (d *Director) site() {
	ids := d.siteOf(d.leader(d.RNG.IntN(2)))
	d.say("nodes %v", ids)
	d.kill(ids...)
	d.survive(ids...)
}

func pinnedAlone(zone int) func(*load.Partition) bool {
	return func(p *load.Partition) bool { return p.Kind == load.Pinned && p.Fz == 0 && p.Zone == zone }
}

// darkZone also takes a node from each other zone half the time: f_d and f_z at once.
func (d *Director) darkZone() {
	zone := d.zone()
	lost := slices.Clone(d.Cluster.Zones[zone])
	if d.RNG.IntN(2) == 0 {
		for other := range d.Cluster.Zones {
			if other != zone {
				lost = append(lost, d.leader(other))
			}
		}
	}
	d.say("nodes %v", lost)
	d.kill(lost...)
	d.survive(lost...)
	d.demand(record.Refuses, d.others(lost...), pinnedAlone(zone))
}

func (d *Director) cutOffZone() {
	zone := d.zone()
	nodes := d.Cluster.Zones[zone]
	d.say("nodes %v", nodes)
	d.isolate(nodes...)
	d.demand(record.ServesCutOff, nodes, pinnedAlone(zone))
	d.survive(nodes...)
	leader := d.leader(zone)
	d.say("and its leader, %d", leader)
	d.kill(leader)
	d.demand(record.ServesCutOff, without(nodes, leader), pinnedAlone(zone))
}

// twoZones is within f_z = 2, and beyond what `regional` promises.
func (d *Director) twoZones() {
	order := d.RNG.Perm(len(d.Cluster.Zones))
	killed, frozen := d.Cluster.Zones[order[0]], d.Cluster.Zones[order[1]]
	d.say("nodes %v and %v", killed, frozen)
	d.kill(killed...)
	d.freeze(frozen...)
	d.survive(slices.Concat(killed, frozen)...)
}

func (d *Director) blackout() {
	d.Cluster.PowerOff(d.Cluster.All()...)
	d.linger()
}

// besideDead restarts a leader beside a neighbour that has died, and then all the rest of the zone. Their
// hosts stay up, so they need no operator.
func (d *Director) besideDead() {
	zone := d.zone()
	id := d.leader(zone)
	dead := load.Pick(d.RNG, without(d.Cluster.Zones[zone], id))
	d.say("node %d, beside %d", id, dead)
	d.Cluster.PowerOff(dead)
	for _, ids := range [][]int{{id}, without(d.Cluster.Zones[zone], dead)} {
		d.linger()
		if d.kill(ids...); !d.startAndAwait(ids...) {
			return
		}
		d.survive(dead)
	}
}

// storm piles faults up faster than elections settle. Nothing is demanded but right answers.
func (d *Director) storm() {
	for range 25 {
		id := load.Pick(d.RNG, d.Cluster.All())
		switch d.RNG.IntN(8) {
		case 0:
			d.kill(id)
		case 1:
			d.freeze(id)
		case 2:
			d.isolate(d.Cluster.Zones[d.zone()]...)
		case 3:
			d.cut(d.Cluster.Zones[d.zone()], d.Cluster.Zones[d.zone()])
		case 4:
			d.afflict(cluster.NodeFaults{DiskStalled: true}, id)
		case 5:
			d.isolate(id)
		default:
			d.calm()
		}
		time.Sleep(time.Duration(d.RNG.IntN(500)) * time.Millisecond)
	}
}
