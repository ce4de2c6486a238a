package edgeward

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	pb "edgeward.dev/edgeward/edgewardv1"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
)

// table is sdk/cases.json, which every SDK must pass. docs/reference/sdk-behaviour.md explains its steps.
type table struct {
	Site  string
	Zones []struct {
		Name       string
		RoundTrips []uint32 `json:"round_trips_ms"`
		Sites      []struct {
			Name  string
			Nodes []uint32
		}
	}
	Cases []struct {
		Name   string
		Player bool
		Steps  []step
	}
}

type step struct {
	Do, Call, Op, Partition, State string
	Count, Attempt                 int
	Ms                             uint32
	// A number in a start, and a range in an expect.
	Timeout                        json.RawMessage `json:"timeout_ms"`
	Attempts                       [2]int
	At, Nodes, Down                []uint32
	Leader, Successor              *uint32
	Error, Refuse                  *scriptedError
	Silent, Avoid, Slow, Receiving *bool
	CutOff                         *bool `json:"cut_off"`
	Deaf                           *bool
	Room                           *uint64
	DestinationLimit               *uint32 `json:"destination_limit"`
	MaxWait                        *uint32 `json:"max_wait_ms"`
	MinTime                        *uint32 `json:"min_time_ms"`
	Calls                          uint64
	Placement, More                bool
}

type scriptedError struct{ pb.Error }

func (e *scriptedError) UnmarshalJSON(text []byte) error { return protojson.Unmarshal(text, &e.Error) }

// The cases go through the public API and gRPC, on a virtual clock.
func TestTheTableOfCases(t *testing.T) {
	text, err := os.ReadFile("../cases.json")
	if err != nil {
		t.Fatal(err)
	}
	var table table
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&table); err != nil {
		t.Fatal(err)
	}
	for _, test := range table.Cases {
		onFakeTime(t, test.Name, func(t *testing.T) {
			w := newWorld(t, &table, test.Player)
			for i, step := range test.Steps {
				if err := w.do(t.Context(), step); err != nil {
					t.Fatalf("step %d (%s): %v", i+1, step.Do, err)
				}
			}
			w.mu.Lock()
			defer w.mu.Unlock()
			for name, attempts := range w.unexpected {
				t.Errorf("no step expected %d attempts at %q", len(attempts), name)
			}
		})
	}
}

// world is a client and its scripted nodes. Steps run with its lock, and release it to let time pass.
type world struct {
	t      *testing.T
	client *Client
	mu     sync.Mutex
	nodes  map[uint32]*scriptedNode
	// Both are by the name of the calls.
	calls      map[string][]*started
	unexpected map[string][]attempt
	// The label of the call that has each.
	moveIDs sync.Map
}

type started struct {
	attempts []attempt
	hasEnded bool
	err      error
}

type attempt struct {
	node *scriptedNode
	call *pb.Call
}

func newWorld(t *testing.T, table *table, isPlayer bool) *world {
	w := &world{t: t, nodes: map[uint32]*scriptedNode{}, calls: map[string][]*started{}, unexpected: map[string][]attempt{}}
	topology := &pb.Topology{OneSocket: isPlayer}
	for _, z := range table.Zones {
		zone := &pb.Topology_Zone{Name: z.Name, RoundTripsMs: z.RoundTrips}
		for _, site := range z.Sites {
			zone.Sites = append(zone.Sites, fakeSite(site.Name, site.Nodes...))
		}
		topology.Zones = append(topology.Zones, zone)
	}
	w.client = connectInMemory(t, topology, func(id uint32) pb.DataServer {
		w.nodes[id] = &scriptedNode{world: w, id: id, callLimit: math.MaxUint32}
		return w.nodes[id]
	}, WithSite(table.Site))
	time.Sleep(10 * time.Millisecond)
	return w
}

// pass lets the client and the nodes do all that they can in that time.
func (w *world) pass(ms uint32) {
	w.mu.Unlock()
	defer w.mu.Lock()
	time.Sleep(fromMillis(ms))
	synctest.Wait()
}

func (w *world) do(ctx context.Context, s step) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	defer w.pass(0)
	switch s.Do {
	case "start":
		for range cmp.Or(s.Count, 1) {
			w.start(ctx, s)
		}
	case "learn":
		s.Call = fmt.Sprint("learn-", len(w.calls))
		w.start(ctx, s)
		w.pass(1)
		delete(w.unexpected, s.Call)
		w.reply(s)
	case "wait":
		w.pass(s.Ms)
	case "expect":
		return w.expect(s)
	case "reply":
		w.reply(s)
	case "set":
		for _, id := range s.Nodes {
			w.nodes[id].set(s)
		}
	case "close":
		closed := 0
		for _, id := range s.Nodes {
			if n := w.nodes[id]; n.stream != nil {
				n.stream.broken <- s.Error
				n.stream = nil
				closed++
			}
		}
		if closed != cmp.Or(s.Count, len(s.Nodes)) {
			return fmt.Errorf("%d had a stream", closed)
		}
	case "outcome":
		return w.checkOutcome(s)
	case "streams":
		var open []uint32
		for id, n := range w.nodes {
			if n.stream != nil && n.stream.hasOpened {
				open = append(open, id)
			}
		}
		isOther := func(id uint32) bool { return !slices.Contains(s.Nodes, id) }
		if len(open) != cmp.Or(s.Count, len(s.Nodes)) || slices.ContainsFunc(open, isOther) {
			return fmt.Errorf("these are open: %v", open)
		}
	case "demand":
		var demand uint64
		for _, id := range s.Nodes {
			demand += w.nodes[id].demand
		}
		if demand != s.Calls {
			return fmt.Errorf("the demand is %d", demand)
		}
	default:
		return errors.New("there is no such step")
	}
	return nil
}

// start begins one more call of the step's name. Its request carries that name and the call's number.
func (w *world) start(ctx context.Context, s step) {
	call, label := new(started), fmt.Sprint(s.Call, "/", len(w.calls[s.Call]))
	w.calls[s.Call] = append(w.calls[s.Call], call)
	timeout, _ := strconv.Atoi(string(s.Timeout))
	limit := fromMillis(uint32(cmp.Or(timeout, 3000)))
	unlimited := ctx
	ctx, cancel := context.WithTimeout(ctx, limit)
	p := w.client.Partition("local", cmp.Or(s.Partition, "p"))
	if keyspace, name, found := strings.Cut(s.Partition, "/"); found {
		p = w.client.Partition(keyspace, name)
	}
	go func() {
		defer cancel()
		var err error
		switch s.Op {
		case "", "put":
			_, err = p.Put(ctx, label, nil)
		case "get":
			_, err = p.Get(ctx, label)
		case "watch":
			_, err = p.changes(unlimited, limit, label, nil)
		case "move":
			_, err = p.Move(ctx, label)
		case "pin":
			_, err = w.client.Partition("local", label).Pin(ctx, "s1")
		case "unpin":
			_, err = w.client.Partition("local", label).Unpin(ctx)
		default:
			panic("there is no operation " + s.Op)
		}
		w.mu.Lock()
		defer w.mu.Unlock()
		call.hasEnded, call.err = true, err
	}()
}

func (w *world) record(a attempt) {
	label := string(a.call.GetGet().GetKey()) + string(a.call.GetWatch().GetPrefix()) + a.call.GetMove().GetSite() + string(a.call.GetPin().GetPartition())
	if write := a.call.GetTransact(); write != nil {
		if label = string(write.Actions[0].GetPut().Key); len(write.RequestId) == 0 {
			w.t.Errorf("%s has no request ID", label)
		}
	}
	if a.call.GetMove() != nil || a.call.GetPin() != nil {
		id := a.call.GetMove().GetMoveId() | a.call.GetPin().GetMoveId()
		if owner, _ := w.moveIDs.LoadOrStore(id, label); id == 0 || owner != label {
			w.t.Errorf("%s has no move ID of its own", label)
		}
	}
	name, digits, _ := strings.Cut(label, "/")
	number, _ := strconv.Atoi(digits)
	call := w.calls[name][number]
	call.attempts, w.unexpected[name] = append(call.attempts, a), append(w.unexpected[name], a)
	if first := call.attempts[0].call; !proto.Equal(&pb.Call{Request: first.Request}, &pb.Call{Request: a.call.Request}) {
		w.t.Errorf("%v follows %v", a.call, first)
	}
}

func (w *world) expect(s step) error {
	w.pass(s.Ms)
	attempts, timeouts := w.unexpected[s.Call], [2]uint32{1, math.MaxUint32}
	delete(w.unexpected, s.Call)
	if len(attempts) < s.Attempts[0] || len(attempts) > s.Attempts[1] {
		return fmt.Errorf("there were %d attempts", len(attempts))
	}
	if s.Timeout != nil {
		if err := json.Unmarshal(s.Timeout, &timeouts); err != nil {
			return err
		}
	}
	for _, a := range attempts {
		if s.At != nil && !slices.Contains(s.At, a.node.id) || a.call.TimeoutMs < timeouts[0] || a.call.TimeoutMs > timeouts[1] {
			return fmt.Errorf("one went to n%d with %d ms", a.node.id, a.call.TimeoutMs)
		}
	}
	return nil
}

func (w *world) reply(s step) {
	// The dispatcher does not look at which kind of success it is.
	reply := &pb.Reply{Response: &pb.Reply_Write{Write: &pb.WriteResponse{Leader: s.Leader}}}
	if s.Error != nil {
		reply.Response = &pb.Reply_Error{Error: &s.Error.Error}
	}
	for _, call := range w.calls[s.Call] {
		a := call.attempts[cmp.Or(s.Attempt, len(call.attempts))-1]
		a.node.say(false, &pb.Reply{Tag: a.call.Tag, Response: reply.Response, Successor: s.Successor, More: s.More})
	}
}

func (w *world) checkOutcome(s step) error {
	w.pass(1)
	for _, call := range w.calls[s.Call] {
		isRight := call.hasEnded == (s.State != "pending") && (call.err != nil) == (s.State == "failed")
		if failure := new(Error); isRight && call.err != nil {
			isRight = errors.As(call.err, &failure) &&
				failure.Reason == Reason(s.Error.Reason) && failure.Fate == Fate(s.Error.Fate) &&
				(failure.RequestID != "") == (failure.Fate == ErrUnknownOutcome && !s.Placement)
		}
		if !isRight {
			return fmt.Errorf("has it ended: %t, with %#v", call.hasEnded, call.err)
		}
	}
	return nil
}

type scriptedNode struct {
	pb.UnimplementedDataServer
	world  *world
	id     uint32
	stream *scriptedStream

	silent, avoid, slow, receiving bool
	cutOff, deaf                   bool
	callLimit, demand              uint64
	destinationLimit               uint32
	maxWaitMs, minTimeMs           uint32
	refusal                        *pb.Error
	// Only for the next batch.
	down []uint32
}

type scriptedStream struct {
	// Sending never blocks, since the virtual clock would stand still while others wait for the lock.
	out       chan *pb.ReplyBatch
	broken    chan *scriptedError
	hasOpened bool
	received  uint64
}

func (n *scriptedNode) Stream(rpc pb.Data_StreamServer) error {
	s := &scriptedStream{out: make(chan *pb.ReplyBatch, 1<<14), broken: make(chan *scriptedError, 1)}
	n.world.mu.Lock()
	n.stream = s
	n.say(false)
	n.world.mu.Unlock()
	go func() {
		for batch, err := rpc.Recv(); err == nil; batch, err = rpc.Recv() {
			n.take(s, batch)
		}
		n.world.mu.Lock()
		defer n.world.mu.Unlock()
		if n.stream == s {
			n.stream = nil
		}
	}()
	for {
		select {
		case batch := <-s.out:
			rpc.Send(batch)
		case why := <-s.broken:
			if why == nil {
				return nil
			}
			encoded, _ := proto.Marshal(&why.Error)
			rpc.SetTrailer(metadata.Pairs("edgeward-error-bin", string(encoded)))
			return errors.New("scripted")
		case <-rpc.Context().Done():
			return nil
		}
	}
}

func (n *scriptedNode) take(s *scriptedStream, batch *pb.CallBatch) {
	n.world.mu.Lock()
	defer n.world.mu.Unlock()
	s.received += uint64(len(batch.Calls))
	n.demand = max(n.demand, batch.Demand)
	var replies []*pb.Reply
	for _, call := range batch.Calls {
		if n.world.record(attempt{n, call}); n.refusal != nil {
			replies = append(replies, &pb.Reply{Tag: call.Tag, Response: &pb.Reply_Error{Error: n.refusal}})
		}
	}
	if pong := batch.Ping && !n.deaf; pong || replies != nil {
		n.say(pong, replies...)
	}
}

func (n *scriptedNode) say(pong bool, replies ...*pb.Reply) {
	if n.stream != nil && !n.silent {
		n.stream.hasOpened = true
		n.stream.out <- &pb.ReplyBatch{
			Replies: replies, Pong: pong, Avoid: n.avoid, Slow: n.slow, CutOff: n.cutOff, CallLimit: n.callLimit, MaxWaitMs: n.maxWaitMs,
			Receiving: n.receiving, MinTimeMs: n.minTimeMs, DestinationLimit: n.destinationLimit, Down: n.down,
		}
	}
}

func (n *scriptedNode) set(s step) {
	wasSilent := n.silent
	n.cutOff, n.deaf = *cmp.Or(s.CutOff, &n.cutOff), *cmp.Or(s.Deaf, &n.deaf)
	n.silent, n.avoid, n.slow = *cmp.Or(s.Silent, &n.silent), *cmp.Or(s.Avoid, &n.avoid), *cmp.Or(s.Slow, &n.slow)
	n.maxWaitMs, n.minTimeMs = *cmp.Or(s.MaxWait, &n.maxWaitMs), *cmp.Or(s.MinTime, &n.minTimeMs)
	n.receiving = *cmp.Or(s.Receiving, &n.receiving)
	n.destinationLimit = *cmp.Or(s.DestinationLimit, &n.destinationLimit)
	if s.Room != nil {
		n.callLimit = cmp.Or(n.stream, new(scriptedStream)).received + *s.Room
	}
	if s.Refuse != nil {
		if n.refusal = &s.Refuse.Error; n.refusal.Reason == pb.Reason_REASON_UNSPECIFIED {
			n.refusal = nil
		}
	}
	n.down = s.Down
	n.say(wasSilent)
	n.down = nil
}
