package faults

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"time"

	"edgeward.dev/audit/check"
	"edgeward.dev/audit/cluster"
	"edgeward.dev/audit/load"
	"edgeward.dev/audit/pb"
	"edgeward.dev/audit/record"
)

// This file has the scenes in which a zone with matches is given up.

// A moment in a match's life is before the backup, after it, or never.
type moment int

const (
	beforeBackup moment = iota
	afterBackup
	never
)

// entrant is a match that is born on one side of the lost zone's border, may cross it, and may finish.
type entrant struct {
	*load.Match
	career                  record.Career
	born, crosses, finishes moment
}

// tournament has one entrant for each such life, in a keyspace for which a zone is given up.
type tournament struct {
	*recovery
	settings   *pb.Keyspace
	lost, safe int
	entrants   []*entrant
	// briefEnds is the end of one more match, which is in the backup and in the zone, and which nobody deletes.
	briefEnds time.Duration
}

// lostMatches gives a zone up that matches were born in, have left and have entered. Once it is back, the
// survivors follow their players into it.
func (d *Director) lostMatches() {
	zones := d.RNG.Perm(len(d.Cluster.Zones))
	t := d.newTournament(zones[0], d.Cluster.Zones[zones[0]], zones[1])
	if !t.play() {
		return
	}
	t.loseAndRecover(func() { t.judge("after the recovery") })
	if t.Recovered == 0 {
		return
	}
	survivors := t.survivors()
	load.Each(t.entrants, func(e *entrant) {
		if !e.Deleted {
			t.pin(e, t.lost)
		}
	})
	for end := record.Now() + 10*time.Second; record.Now() < end; {
		t.probe(record.Serves, t.Nodes, survivors)
	}
	t.issue(t.Nodes, d.Load.NewMatch(t.settings, t.lost, load.Lasting, true))
	t.judge("after the zone's return")
	d.Verdict.Require(check.LostMatches, d.passes(load.Patience), "`status --check` does not pass after the zone's return")
}

// lostAndRemoved is lostMatches for an added zone, which never returns, and must be removable.
func (d *Director) lostAndRemoved() {
	zone := d.Cluster.NewZone()
	guests, added := d.add(zone, 0, 1, 2)
	if !added {
		return
	}
	t := d.newTournament(zone, guests, d.zone())
	t.settings.ResultTtlMs = 5000 // So that those which finish also retire.
	if !t.play() {
		return
	}
	d.say("nodes %v", guests)
	d.kill(guests...)
	time.Sleep(t.briefEnds - record.Now())
	if d.insist(check.LostZone, func() error { return t.resume(false) }) {
		t.judge("after the recovery")
		d.remove(guests, nil)
		t.judge("after the zone's removal")
	}
}

// endsForgotten has matches leave their birth zone after the backup, and finish in an added one. Every disk that saw that is
// then replaced, or else removed with the zone. Their birth zone is given up, and they must stay finished.
func endsForgotten(replace func(*Director, []int)) func(*Director) {
	return func(d *Director) {
		zones, away := d.RNG.Perm(len(d.Cluster.Zones)), d.Cluster.NewZone()
		guests, added := d.add(away, 0, 1, 2)
		t := d.newTournament(zones[0], d.Cluster.Zones[zones[0]], zones[1])
		t.settings.ResultTtlMs, t.entrants = 2000, nil
		for range 6 {
			t.entrants = append(t.entrants, &entrant{career: record.Career{BornThere: true, Finished: true}, crosses: never, finishes: never})
		}
		if !added || !t.play() {
			return
		}
		load.Each(t.entrants, func(e *entrant) {
			t.pin(e, away)
			e.Delete()
		})
		d.insist(check.LostMatches, func() error {
			listed, err := load.IssuedNames(d.Load.Nodes[0], t.keyspace, nil)
			if err == nil && len(listed) > 0 {
				return fmt.Errorf("%q have finished, but do not retire", listed)
			}
			return err
		})
		if replace != nil {
			replace(d, guests)
			defer d.remove(guests, guests)
		} else {
			d.remove(guests, guests)
		}
		if d.mend() {
			t.loseAndRecover(func() { t.judge("after the recovery") })
		}
	}
}

func (d *Director) replaceInTurn(ids []int) {
	for _, id := range ids {
		d.replaceAtOnce([]int{id})
	}
}

func (d *Director) replaceAtOnce(ids []int) {
	d.say("nodes %v lose their disks", ids)
	d.loseDisks(ids...)
	for _, id := range ids {
		d.Cluster.Start(id)
	}
	d.Verdict.Require(check.Recovers, d.passes(2*load.Patience), "`status --check` did not pass after %v lost their disks", ids)
}

func (d *Director) newTournament(lost int, nodes []int, safe int) *tournament {
	r := &recovery{Director: d, Loss: record.Loss{Nodes: nodes}, zone: cluster.ZoneName(lost),
		keyspace: fmt.Sprint(d.scene, "-", d.Played[d.scene])}
	t := &tournament{recovery: r, settings: &pb.Keyspace{Name: r.keyspace, FD: 1}, lost: lost, safe: safe}
	for _, there := range []bool{true, false} {
		for born := range never {
			for crosses := born; crosses <= never; crosses++ {
				for finishes := born; finishes <= never; finishes++ {
					if crosses == never || crosses <= finishes {
						career := record.Career{BornThere: there, EndedThere: there == (crosses == never), Finished: finishes != never, Early: finishes == beforeBackup}
						t.entrants = append(t.entrants, &entrant{career: career, born: born, crosses: crosses, finishes: finishes})
					}
				}
			}
		}
	}
	return t
}

// play goes as far as the moment before the loss.
func (t *tournament) play() bool {
	if !t.insist(check.LostMatches, func() error { return t.Load.CreateKeyspace(t.settings) }) {
		return false
	}
	load.Each(t.entrants, func(e *entrant) {
		t.live(e, beforeBackup)
		e.career.Saved = e.career.Last
	})
	const brief = 12 * time.Second
	t.briefEnds = record.Now() + brief
	t.issue(t.Cluster.All(), t.Load.NewMatch(t.settings, t.lost, brief, false))
	if !t.insist(check.LostMatches, func() error { return t.save("backup", "create", t.keyspace) }) {
		return false
	}
	load.Each(t.entrants, func(e *entrant) { t.live(e, afterBackup) })
	return true
}

// live does what falls to one moment, and counts the match's writes unless it has finished.
func (t *tournament) live(e *entrant, now moment) {
	if e.born > now || e.finishes < now {
		return
	}
	side := map[bool]int{true: t.lost, false: t.safe}
	if e.born == now {
		// Those that must lose nothing are judged with the load's partitions as well.
		e.Match = t.Load.NewMatch(t.settings, side[e.career.BornThere], load.Lasting, !e.career.EndedThere && !e.career.Finished)
		t.issue(t.Cluster.All(), e.Match)
		t.pin(e, side[e.career.BornThere])
		e.career.Name = e.Name
	}
	if e.crosses == now {
		t.pin(e, side[!e.career.BornThere])
	}
	for range 3 {
		t.Load.Probe(e.Partition, t.Cluster.All(), (*record.Attempt).Succeeded)
	}
	if e.career.Last = t.look(t.keyspace, e.Name).Count; e.finishes == now {
		e.Delete()
		e.career.Last = 0
	}
}

// pin returns once the match relies on no other zone, since one that is changing zones needs both.
func (t *tournament) pin(e *entrant, zone int) {
	site := cluster.ZoneName(zone) + "-s0"
	t.call(t.others(t.Nodes...), "Pin", &pb.PinRequest{Keyspace: e.Keyspace, Partition: []byte(e.Name), Site: &site}, &pb.Location{})
	t.insist(check.Settles, func() error {
		attempt := t.locate(e.Partition, t.Cluster.Zones[t.safe][0])
		if location := attempt.Reply.GetLocation(); !location.GetWhole() || len(location.LiveIntents) != 1 {
			return fmt.Errorf("%v has not settled: %v", e, attempt)
		}
		return check.LedIn(attempt, cluster.ZoneName(zone))
	})
}

func (t *tournament) survivors() (all []*load.Partition) {
	for _, e := range t.entrants {
		if !e.Deleted {
			all = append(all, e.Partition)
		}
	}
	return all
}

// look reads a match's count through the nodes that survived, until it is answered.
func (t *tournament) look(keyspace, name string) (seen record.Sighting) {
	load.Eventually(func() bool {
		seen = t.glance(keyspace, name)
		return seen.Answered
	})
	return seen
}

func (t *tournament) glance(keyspace, name string) (seen record.Sighting) {
	through := t.others(t.Nodes...)
	request := &pb.GetRequest{Keyspace: keyspace, Partition: []byte(name), Key: []byte(record.Counter)}
	attempt := t.Load.Nodes[through[rand.IntN(len(through))]].Unary(&pb.Call{Request: &pb.Call_Get{Get: request}})
	seen.Finished = attempt.Failed(pb.Reason_REASON_FINISHED)
	seen.Answered = seen.Finished || attempt.Succeeded()
	seen.Count, _ = strconv.ParseInt(string(attempt.Reply.GetGet().GetItem().GetValue()), 10, 64) // An absent key is zero.
	return seen
}

// judge looks at each match, in the registries, and in a new backup, which must be complete.
func (t *tournament) judge(when string) {
	seen := make([]record.Sighting, len(t.entrants))
	each := func(do func(*entrant, *record.Sighting)) {
		load.Each(t.entrants, func(e *entrant) { do(e, &seen[slices.Index(t.entrants, e)]) })
	}
	each(func(e *entrant, seen *record.Sighting) {
		if *seen = t.glance(t.keyspace, e.Name); !seen.Answered && (e.born == beforeBackup || !e.career.BornThere || !e.career.EndedThere) {
			*seen = t.look(t.keyspace, e.Name)
		}
	})
	var listed []string
	t.insist(check.LostMatches, func() (err error) {
		listed, err = load.IssuedNames(t.Load.Nodes[t.Cluster.Zones[t.safe][0]], t.keyspace, nil)
		for i, e := range t.entrants {
			if t.settings.ResultTtlMs != 0 && seen[i].Finished && slices.Contains(listed, e.Name) {
				return fmt.Errorf("%s, %v has finished, but does not retire", when, e)
			}
		}
		return err
	})
	var into string
	copied := t.insist(check.LostMatches, func() error {
		// A restore does not replace the copy of an earlier try unasked.
		into = fmt.Sprint(t.keyspace, "-", record.Now().Milliseconds())
		backup, err := t.Cluster.Backup(load.Patience, "backup", "create", t.keyspace)
		if err == nil {
			_, err = t.Cluster.Operate(load.Patience, "restore", backup, "--into", into, "--at", cluster.ZoneName(t.safe)+"-s0", "--overwrite")
		}
		return err
	})
	each(func(e *entrant, seen *record.Sighting) {
		if seen.Copied = seen.Count; copied && seen.Answered {
			seen.Copied = t.look(into, e.Name).Count
		}
		seen.Listed = len(slices.DeleteFunc(slices.Clone(listed), func(name string) bool { return name != e.Name }))
		seen.Named = strings.Contains(t.said, e.Name)
		check.Outlasted(t.Verdict, when, e.career, *seen)
	})
	t.say("judged %d matches, %s", len(seen), when)
}
