package faults

import (
	"bytes"
	cryptorand "crypto/rand"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"edgeward.dev/audit/check"
	"edgeward.dev/audit/cluster"
	"edgeward.dev/audit/load"
	"edgeward.dev/audit/pb"
)

// This file has the scenes in which a stopped node's files are moved, inspected or spoiled.

// movedFolder moves a node's folder after a clean stop, after a crash with an adoption, and after a crash alone.
// It must keep its disk each time.
func (d *Director) movedFolder() {
	zone := d.zone()
	id := d.leader(zone)
	for _, way := range []string{"stopped", "adopted", "crashed"} {
		before := d.status(id).GetIncarnation()
		d.say("node %d, %s", id, way)
		d.Cluster.Stop(map[bool]syscall.Signal{true: syscall.SIGTERM, false: syscall.SIGKILL}[way == "stopped"], id)
		cluster.Copy(d.Cluster.Data(id), d.copyOf(id))
		d.rollBack(id)
		if !d.startAndAwait(id) {
			return
		}
		if way == "adopted" {
			_, err := d.Cluster.Command("disk", "adopt", "--data", d.Cluster.Data(id))
			check.Done(d.Verdict, check.MovedFolders, err)
		}
		after := d.status(id).GetIncarnation()
		d.Verdict.Require(check.MovedFolders, after == before, "n%d was %s and moved, and went from incarnation %d to %d", id, way, before, after)
		if !d.mend() {
			return
		}
	}
	neighbour := load.Pick(d.RNG, without(d.Cluster.Zones[zone], id))
	d.kill(neighbour)
	d.survive(neighbour)
}

// plant writes a value that can be found in the files, to a partition of its own, and gives the node that leads that.
func (d *Director) plant(zone int) (id int, mark []byte) {
	home, name := d.Cluster.Nodes[d.leader(zone)], append([]byte(d.scene), d.Load.NewID()...)
	put, location := &pb.PutRequest{Keyspace: "local", Partition: name, Key: name}, &pb.Location{}
	d.call([]int{home.ID}, "Put", put, &pb.WriteResponse{})
	d.call([]int{home.ID}, "Pin", &pb.PinRequest{Keyspace: "local", Partition: name, Site: &home.Site}, location)
	// A sector's end may split one mark, and random bytes keep the engine from compressing them.
	mark, put.Value = []byte(cryptorand.Text()), make([]byte, 4000)
	cryptorand.Read(put.Value)
	copy(put.Value[1000:], mark)
	copy(put.Value[1100:], mark)
	d.call([]int{home.ID}, "Put", put, &pb.WriteResponse{})
	// A later write shows that this one was not torn.
	d.call([]int{home.ID}, "Put", &pb.PutRequest{Keyspace: "local", Partition: name, Key: []byte("later")}, &pb.WriteResponse{})
	return int(location.Leader), mark
}

// spoil changes one bit of a mark in the files that fit a pattern, at most so many times, and says how often it did.
func spoil(disk, pattern string, mark []byte, most int) (count int) {
	paths, err := filepath.Glob(filepath.Join(disk, pattern))
	cluster.Must(err)
	for _, path := range paths {
		eachMark(path, mark, func(file *os.File, at int64) {
			if count < most {
				file.WriteAt([]byte{mark[0] ^ 1}, at)
				count++
			}
		})
	}
	return count
}

// killWhileLogged kills a node whose log has a mark that its engine does not have yet.
func (d *Director) killWhileLogged(zone int) (id int, mark []byte, done bool) {
	for range 10 {
		id, mark = d.plant(zone)
		time.Sleep(100 * time.Millisecond)
		d.kill(id)
		disk, count := filepath.Join(d.Cluster.Data(id), "disk"), func(*os.File, int64) {}
		if eachMark(filepath.Join(disk, "engine"), mark, count) == 0 && eachMark(disk, mark, count) > 0 {
			return id, mark, true
		} else if !d.mend() {
			break
		}
	}
	d.say("no write stayed in a log")
	return id, mark, false
}

// inspect has `disk inspect` look at copies of a stopped node's disk: as it is, with a bad bit in the log, and with one in the engine.
func (d *Director) inspect() {
	look := func(id int, pattern string, mark []byte) {
		cluster.Copy(d.Cluster.Data(id), d.copyOf(id))
		_, err := d.Cluster.Operate(load.Patience, "disk", "inspect", "--data", d.copyOf(id))
		check.Done(d.Verdict, check.Inspections, err)
		if spoil(filepath.Join(d.copyOf(id), "disk"), pattern, mark, 100) > 0 {
			said, err := d.Cluster.Operate(load.Patience, "disk", "inspect", "--data", d.copyOf(id))
			d.Verdict.Require(check.Inspections, cluster.ExitCode(err) > 0, "a bad bit in %s went unnoticed: %s", pattern, said)
		}
	}
	zone := d.zone()
	id, mark, done := d.killWhileLogged(zone)
	if !done {
		return
	}
	look(id, "log-*", mark)
	d.mend()
	id, mark = d.plant(zone) // A node to spare may have replaced the one that was killed.
	err := d.insistFor(3, func() error {
		// These hurry the next checkpoint.
		filler := &pb.PutRequest{Keyspace: "local", Partition: []byte(d.label()), Key: []byte("filler"), Value: bytes.Repeat([]byte{'.'}, 1_000_000)}
		if d.call([]int{id}, "Put", filler, &pb.WriteResponse{}); eachMark(filepath.Join(d.Cluster.Data(id), "disk", "engine"), mark, func(*os.File, int64) {}) == 0 {
			return fmt.Errorf("n%d has not saved a write", id)
		}
		return nil
	})
	if check.Done(d.Verdict, check.Inspections, err); err == nil {
		time.Sleep(time.Second) // For the file to become part of the engine.
		d.Cluster.Stop(syscall.SIGTERM, id)
		look(id, "engine", mark)
	}
}

// damagedBesideLost changes one bit of a file that a node needs to start, while a neighbour loses its disk. Each zone has
// lost only one disk, so all must serve again unasked.
func damagedBesideLost(damage func(*Director, int) int) func(*Director) {
	return func(d *Director) {
		zone := len(d.Cluster.Zones) - 1
		id := damage(d, zone)
		lost := load.Pick(d.RNG, without(d.Cluster.Zones[zone], id))
		d.say("node %d, beside %d", id, lost)
		d.Cluster.Damaged = append(d.Cluster.Damaged, id)
		d.disks.MayReplace(id)
		d.loseDisks(lost)
		d.calm()
		d.survive()
		// A disk that is failing is given up once no group needs it, which must not count against the next scene's f_d.
		if d.mend() {
			d.loseDisks(id)
		}
	}
}

func (d *Director) damageLog(zone int) int {
	id, mark, _ := d.killWhileLogged(zone)
	spoil(filepath.Join(d.Cluster.Data(id), "disk"), "log-*", mark, 1)
	return id
}

// damageFile takes the middle of the newest file that fits a pattern.
func damageFile(pattern string) func(*Director, int) int {
	return func(d *Director, zone int) int {
		id := d.leader(zone)
		d.kill(id)
		paths, err := filepath.Glob(filepath.Join(d.Cluster.Data(id), "disk", pattern))
		cluster.Must(err)
		newest := ""
		for _, path := range paths {
			if isCopy := strings.Contains(filepath.Base(path), "."); !isCopy && len(path) >= len(newest) {
				newest = path
			}
		}
		content, err := os.ReadFile(newest)
		cluster.Must(err)
		file, err := os.OpenFile(newest, os.O_WRONLY, 0)
		cluster.Must(err)
		defer file.Close()
		at := len(content) / 2
		_, err = file.WriteAt([]byte{content[at] ^ 1}, int64(at))
		cluster.Must(err)
		return id
	}
}
