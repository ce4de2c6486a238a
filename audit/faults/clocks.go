package faults

import (
	"fmt"
	"math/rand/v2"
	"time"

	"edgeward.dev/audit/check"
	"edgeward.dev/audit/client"
	"edgeward.dev/audit/cluster"
	"edgeward.dev/audit/load"
	"edgeward.dev/audit/pb"
	"edgeward.dev/audit/record"
	"google.golang.org/protobuf/proto"
)

const hourMs = 3_600_000

// zoneClock sets a whole zone's clocks a day wrong each way. The zone is cut off during the first
// error, and restarts during the second. docs/running/clocks.md says that none of this has any effect.
func (d *Director) zoneClock() {
	zone, offset := d.zone(), load.Pick(d.RNG, []time.Duration{24 * time.Hour, -24 * time.Hour})
	nodes := d.Cluster.Zones[zone]
	d.say("nodes %v by %v", nodes, offset)
	d.afflict(cluster.NodeFaults{ClockOffsetMs: offset.Milliseconds()}, nodes...)
	// The zone's nodes read the clocks at least every 10 s.
	end := record.Now() + 10*time.Second
	d.survive()
	time.Sleep(end - record.Now())
	d.isolate(nodes...)
	d.demand(record.ServesCutOff, nodes, pinnedAlone(zone))

	d.say("and by %v, across a restart", -offset)
	d.kill(nodes...)
	d.rules.Cuts = nil
	d.afflict(cluster.NodeFaults{ClockOffsetMs: -offset.Milliseconds()}, nodes...)
	d.Cluster.StartStopped()
	d.survive()
}

// noAgreedTime restarts a zone that is cut off and vouches for it, once with fast clocks and once with slow ones, so that
// it has nothing else to go by. They are wrong by too little for a token to expire.
func (d *Director) noAgreedTime() {
	for _, offset := range []time.Duration{10 * time.Minute, -10 * time.Minute} {
		zone, start := d.zone(), record.Now()
		nodes := d.Cluster.Zones[zone]
		d.say("nodes %v by %v", nodes, offset)
		idle, site := append([]byte("idle-"), d.Load.NewID()...), d.Cluster.Nodes[nodes[0]].Site
		d.call(nodes, "Put", &pb.PutRequest{Keyspace: "local", Partition: idle, Key: idle}, &pb.WriteResponse{})
		d.call(nodes, "Pin", &pb.PinRequest{Keyspace: "local", Partition: idle, Site: &site}, &pb.Location{})
		agreed := func() {}
		if offset > 0 {
			agreed = d.Load.Ahead.Begin()
		}
		d.kill(nodes...)
		d.isolate(nodes...)
		d.afflict(cluster.NodeFaults{ClockOffsetMs: offset.Milliseconds()}, nodes...)
		d.Cluster.StartStopped()
		load.Each(nodes, d.vouch)
		d.demand(record.ServesCutOff, nodes, pinnedAlone(zone))
		put := &pb.PutRequest{Keyspace: "local", Partition: idle, RequestId: d.Load.NewID(), Key: idle, TtlMs: proto.Uint64(hourMs)}
		earliest := record.UnixMs(record.Now()-check.Skew) + hourMs
		d.call(nodes, "Put", put, &pb.WriteResponse{})
		d.rules.Cuts = nil
		d.Cluster.SetRules(d.rules)
		d.survive()
		// Nothing but the agreed time itself tells this partition to correct its key's deadline.
		d.insist(check.Expiry, func() error {
			read, request := &pb.GetResponse{}, &pb.GetRequest{Keyspace: "local", Partition: idle, Key: idle}
			if d.call(nodes, "Get", request, read); read.GetItem().GetExpiresAtMs() < earliest || read.GetItem().GetExpiresAtMs() > record.UnixMs(record.Now()+max(offset, 0)+check.Skew)+hourMs {
				return fmt.Errorf("%s has %v, though it had an hour, until %d at least", idle, read, earliest)
			}
			return nil
		})
		agreed()
		d.Unagreed = append(d.Unagreed, record.Span{Start: start, End: record.Now()})
		d.afflict(cluster.NodeFaults{}, nodes...)
	}
}

// call requires a call to succeed in the end, through one of some nodes.
func (d *Director) call(through []int, method string, request, response proto.Message) {
	d.insist(check.Serves, func() error {
		return d.Load.Nodes[through[rand.IntN(len(through))]].Ask(client.Data+method, request, response)
	})
}

// acceptTime lets every node follow clocks that are so far from the true time.
func (d *Director) acceptTime(offset time.Duration) {
	load.Each(d.Cluster.All(), func(id int) {
		d.insist(check.ClocksRecover, func() error {
			request := &pb.AcceptTimeRequest{UnixMs: uint64(time.Now().Add(offset).UnixMilli())}
			return d.Load.Nodes[id].Ask(client.Cluster+"AcceptTime", request, &pb.AcceptTimeResponse{})
		})
	})
}

// mostClocks sets most zones' clocks wrong through a storm, which an operator may accept. Leave out the features that check expiry.
func (d *Director) mostClocks() {
	offset := load.Pick(d.RNG, []time.Duration{50 * time.Second, 10 * time.Minute, 24 * time.Hour}) * time.Duration(1-2*d.RNG.IntN(2))
	wrong := d.others(load.Pick(d.RNG, [][]int{nil, d.Cluster.Zones[d.zone()]})...)
	d.say("nodes %v by %v", wrong, offset)
	corrected := d.Verdict.WrongClocks.Begin()
	d.afflict(cluster.NodeFaults{ClockOffsetMs: offset.Milliseconds()}, wrong...)
	if d.RNG.IntN(2) == 0 {
		d.acceptTime(offset)
	}
	for range 12 {
		d.kill(load.Pick(d.RNG, [][]int{nil, {load.Pick(d.RNG, d.Cluster.All())}, d.Cluster.Zones[d.zone()]})...)
		d.nap(1000)
		d.Cluster.StartStopped()
		d.nap(2000)
	}
	d.afflict(cluster.NodeFaults{}, wrong...)
	d.acceptTime(0)
	time.Sleep(15 * time.Second)
	start := record.Now()
	corrected()
	d.survive()
	d.Verdict.Require(check.ClocksRecover, record.Now()-start < 15*time.Second, "writes took %v to resume, 15 s after an error of %v ended", record.Now()-start, offset)
}
