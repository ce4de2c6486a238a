package faults

import (
	"bytes"
	"fmt"
	"slices"
	"sync"
	"time"

	"edgeward.dev/audit/check"
	"edgeward.dev/audit/client"
	"edgeward.dev/audit/load"
	"edgeward.dev/audit/pb"
	"edgeward.dev/audit/record"
	"edgeward.dev/audit/token"
	"google.golang.org/protobuf/proto"
)

// thawed changes the catalog in one way after another while a node is frozen, and uses each change there as it thaws.
// It then does the same with an erasure and a cancelled timer.
func (d *Director) thawed() {
	id, keyspace := d.leader(d.zone()), d.label()
	t := thaws{d, d.Load.Nodes[id], keyspace}
	d.say("node %d", id)
	for _, step := range []func(){t.newKeyspace, t.newKey, t.newGroup, t.oldValues, t.takenBack, t.newEdition} {
		if step(); !d.mend() {
			return
		}
	}
	t.alter(&pb.AlterKeyspaceRequest{RemoveFeedGroups: []string{"late"}})
}

type thaws struct {
	*Director
	node     *client.Node
	keyspace string
}

// during runs the command while the node is frozen, and gives the answers to calls that wait in its socket as it thaws.
// None may be refused for good, unless that is what the command has asked for.
func (t thaws) during(command func(), node *client.Node, calls func() []*pb.Call) []*record.Attempt {
	t.freeze(t.node.ID)
	command()
	var answers sync.WaitGroup
	all := calls()
	attempts := make([]*record.Attempt, len(all))
	for n, call := range all {
		answers.Go(func() { attempts[n] = node.Unary(call) })
	}
	time.Sleep(50 * time.Millisecond)
	t.thaw()
	answers.Wait()
	for _, it := range attempts {
		isFinal := it.Reply.GetError().GetFate() == pb.Fate_FATE_REFUSED && !it.Failed(pb.Reason_REASON_CHANGES_GONE)
		t.Verdict.Require(check.Thaws, !isFinal, "n%d refused for good: %v", t.node.ID, it)
	}
	return attempts
}

func (t thaws) ask(method string, request, response proto.Message) {
	t.askAs("", method, request, response)
}

func (t thaws) askAs(bearer, method string, request, response proto.Message) {
	t.insist(check.Thaws, func() error {
		node := t.Load.Nodes[load.Pick(t.RNG, t.others(t.node.ID))]
		if bearer != "" {
			node = node.As(bearer)
		}
		return node.Ask(method, request, response)
	})
}

func (t thaws) alter(change *pb.AlterKeyspaceRequest) {
	change.Keyspace = t.keyspace
	t.ask(client.Cluster+"AlterKeyspace", change, &pb.Keyspace{})
}

func (t thaws) puts() (calls []*pb.Call) {
	for n := range 8 {
		calls = append(calls, t.putIn(t.keyspace, fmt.Sprint("p", n), "k"))
	}
	return calls
}

// lead has the node's site lead the partitions, each with a value.
func (t thaws) lead() {
	site := t.status(t.node.ID).GetSite()
	for _, call := range t.puts() {
		t.ask(client.Data+"Put", call.GetPut(), &pb.WriteResponse{})
		t.ask(client.Data+"Move", &pb.MoveRequest{Keyspace: t.keyspace, Partition: call.GetPut().Partition, Site: site}, &pb.Location{})
	}
}

func (t thaws) poll(request *pb.FeedRequest) *pb.Call {
	request.Keyspace, request.Consumer = t.keyspace, 1
	return &pb.Call{Request: &pb.Call_Feed{Feed: request}}
}

func (t thaws) newKeyspace() {
	t.during(func() { t.ask(client.Cluster+"CreateKeyspace", &pb.Keyspace{Name: t.keyspace, FD: 1}, &pb.Keyspace{}) }, t.node, t.puts)
}

func (t thaws) newKey() {
	key, grant := token.Generate(token.Algorithms[0]), token.Whole("admin", "*")
	grant.AddsKey = key.ID
	rule := &pb.Rule{Access: pb.Access_ACCESS_WRITE, Keyspaces: []string{"*"}, PartitionPrefixes: []string{""}, KeyPrefixes: []string{""}}
	add := func() {
		added := &pb.SigningKey{PublicKey: string(key.Public), Rules: []*pb.Rule{rule}}
		t.askAs(t.foundingKey().Sign(token.Claims("locksmith", grant)), client.Cluster+"AddSigningKey", added, &pb.SigningKey{})
	}
	t.during(add, t.node.As(key.Sign(token.Claims("newcomer", token.Whole("write", "*")))), t.puts)
}

func (t thaws) newGroup() {
	t.lead()
	add := func() { t.alter(&pb.AlterKeyspaceRequest{AddFeedGroups: []string{"late"}}) }
	t.requireFed(t.during(add, t.node, t.puts), func(it *pb.FeedRecord) bool { return it.RequestId != "" })
}

func (t thaws) oldValues() {
	t.lead()
	keep := func() { t.alter(&pb.AlterKeyspaceRequest{OldValues: proto.Bool(true)}) }
	t.requireFed(t.during(keep, t.node, t.puts), func(it *pb.FeedRecord) bool { return len(it.Edits) == 1 && it.Edits[0].OldValue != nil })
}

// requireFed acknowledges nothing, so every node gives all that it has.
func (t thaws) requireFed(puts []*record.Attempt, isRight func(*pb.FeedRecord) bool) {
	puts = slices.DeleteFunc(puts, func(it *record.Attempt) bool { return !it.Succeeded() })
	var taking sync.Mutex
	load.Eventually(func() bool {
		load.Each(t.Load.Nodes, func(node *client.Node) {
			records := node.Unary(t.poll(&pb.FeedRequest{Group: "late", Node: uint32(node.ID)})).Reply.GetFeed().GetRecords()
			taking.Lock()
			defer taking.Unlock()
			puts = slices.DeleteFunc(puts, func(put *record.Attempt) bool {
				return slices.ContainsFunc(records, func(it *pb.FeedRecord) bool {
					return bytes.Equal(it.Partition, put.Call.GetPut().Partition) && it.Version == put.Reply.GetWrite().GetVersion() && isRight(it)
				})
			})
		})
		return len(puts) == 0
	})
	t.Verdict.Require(check.Thaws, len(puts) == 0, "the feed lacks %v, or tells too little of them", puts)
}

// takenBack erases a partition that the node has led, with a value and a timer that is due.
func (t thaws) takenBack() {
	t.lead()
	secret, name := []byte("12 Rue Imaginaire"), []byte("p0")
	write := &pb.TransactRequest{Keyspace: t.keyspace, Partition: name, RequestId: t.Load.NewID(), Actions: []*pb.Action{
		{Kind: &pb.Action_Put_{Put: &pb.Action_Put{Key: []byte("home"), Value: secret}}},
		{Kind: &pb.Action_Get_{Get: &pb.Action_Get{Key: []byte("home")}}},
		{Kind: &pb.Action_Enqueue_{Enqueue: &pb.Action_Enqueue{Queue: "late", Payload: secret}}},
	}}
	t.insist(check.Thaws, func() error { return t.node.Ask(client.Data+"Transact", write, &pb.WriteResponse{}) })
	erase := func() {
		t.ask(client.Cluster+"ErasePartition", &pb.ErasePartitionRequest{Keyspace: t.keyspace, Partition: name}, &pb.ErasePartitionResponse{})
	}
	for _, attempt := range t.during(erase, t.node, func() []*pb.Call {
		node := uint32(t.node.ID)
		return []*pb.Call{{Request: &pb.Call_Transact{Transact: write}}, t.poll(&pb.FeedRequest{Group: "late", Node: node}), t.poll(&pb.FeedRequest{Queue: "late", Node: node})}
	}) {
		reply, _ := proto.Marshal(attempt.Reply)
		t.Verdict.Require(check.Erasures, !bytes.Contains(reply, secret), "after the erasure: %v", attempt)
	}
}

// newEdition replaces the keyspace by a backup, which undoes a write.
func (t thaws) newEdition() {
	t.lead()
	backup, err := t.Cluster.Backup(2*load.Patience, "backup", "create", t.keyspace)
	if check.Done(t.Verdict, check.Thaws, err); err != nil {
		return
	}
	t.ask(client.Data+"Put", t.putIn(t.keyspace, "p1", "undone").GetPut(), &pb.WriteResponse{})
	restore := func() { t.operate(check.Thaws, "restore", backup, "--overwrite", "--delete-others", "--accept-loss") }
	get := &pb.Call{Request: &pb.Call_Get{Get: &pb.GetRequest{Keyspace: t.keyspace, Partition: []byte("p1"), Key: []byte("undone")}}}
	read := t.during(restore, t.node, func() []*pb.Call { return append(t.puts(), get) })[8]
	t.Verdict.Require(check.Thaws, read.Reply.GetGet().GetItem() == nil, "after the restore: %v", read)
}
