package edgeward

import (
	"context"
	"fmt"
	"net"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	pb "edgeward.dev/edgeward/edgewardv1"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/test/bufconn"
	"google.golang.org/protobuf/proto"
)

// A script says what a node does with a call. It gives a reply, or one of the two below.
type script func(node uint32, call *pb.Call) *pb.Reply

var (
	// The node breaks the connection.
	hangUp = &pb.Reply{}
	// The node never says anything again, not even a pong.
	freeze = &pb.Reply{}
	// The node keeps the call, and is otherwise well.
	hold *pb.Reply
)

// fakeCluster has nodes 0 and 1 at the client's site, 2 elsewhere in its zone, and 3 far away.
type fakeCluster struct {
	script script
	mu     sync.Mutex
	calls  []*pb.Call
	frozen map[uint32]bool
	// If set, judges the token of each new stream.
	admit func(token string) *pb.Error
	// That of each call's stream.
	tokens []string
}

type fakeNode struct {
	pb.UnimplementedDataServer
	pb.UnimplementedClusterServer
	*fakeCluster
	id uint32
}

func connectToFakes(t *testing.T, script script, options ...Option) (Partition, *fakeCluster) {
	cluster := &fakeCluster{script: script, frozen: map[uint32]bool{}}
	listeners := map[string]*bufconn.Listener{}
	for id := range uint32(4) {
		listener, server, node := bufconn.Listen(1<<20), grpc.NewServer(), &fakeNode{fakeCluster: cluster, id: id}
		listeners[fmt.Sprint("n", id)] = listener
		pb.RegisterDataServer(server, node)
		pb.RegisterClusterServer(server, node)
		go server.Serve(listener)
		t.Cleanup(server.Stop)
	}
	options = append(options, WithPlaintext(), WithTimeout(time.Minute),
		WithDialer(func(ctx context.Context, address string) (net.Conn, error) {
			return listeners[address].DialContext(ctx)
		}))
	client, err := Connect(t.Context(), []string{"n0"}, options...)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { client.Close() })
	return client.Partition("local", "ada"), cluster
}

func (n *fakeNode) GetTopology(context.Context, *pb.GetTopologyRequest) (*pb.Topology, error) {
	site := func(name string, ids ...uint32) *pb.Topology_Site {
		s := &pb.Topology_Site{Name: name}
		for _, id := range ids {
			s.Nodes = append(s.Nodes, &pb.Topology_Node{Id: id, ClientAddress: fmt.Sprint("n", id)})
		}
		return s
	}
	return &pb.Topology{Node: n.id, Zones: []*pb.Topology_Zone{
		{Name: "home", Sites: []*pb.Topology_Site{site("here", 0, 1), site("near", 2)}, RoundTripsMs: []uint32{2, 40}},
		{Name: "away", Sites: []*pb.Topology_Site{site("far", 3)}, RoundTripsMs: []uint32{40, 2}},
	}}, nil
}

func (n *fakeNode) Stream(stream pb.Data_StreamServer) error {
	token := metadata.ValueFromIncomingContext(stream.Context(), "authorization")[0]
	if refusal := n.refusal(token); refusal != nil {
		encoded, err := proto.Marshal(refusal)
		stream.SetTrailer(metadata.Pairs("edgeward-error-bin", string(encoded)))
		return err
	}
	for batch := new(pb.CallBatch); ; {
		replies, open := n.answer(batch, token)
		if !open {
			return nil
		}
		if replies != nil {
			stream.Send(replies)
		}
		var err error
		if batch, err = stream.Recv(); err != nil {
			return err
		}
	}
}

func (n *fakeNode) refusal(token string) *pb.Error {
	n.mu.Lock()
	admit := n.admit
	n.mu.Unlock()
	if admit == nil {
		return nil
	}
	return admit(token)
}

func (n *fakeNode) answer(batch *pb.CallBatch, token string) (replies *pb.ReplyBatch, open bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	replies = &pb.ReplyBatch{Pong: batch.Ping}
	for _, call := range batch.Calls {
		n.calls, n.tokens = append(n.calls, call), append(n.tokens, token)
		switch reply := n.script(n.id, call); reply {
		case hangUp:
			return nil, false
		case freeze:
			n.frozen[n.id] = true
		case hold:
		default:
			replies.Replies = append(replies.Replies, &pb.Reply{Tag: call.Tag, Response: reply.Response})
		}
	}
	if n.frozen[n.id] {
		return nil, true
	}
	return replies, true
}

func (c *fakeCluster) seen() []*pb.Call {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.calls
}

// inTurn gives these replies to the calls as they come, and the last one from then on.
func inTurn(replies ...*pb.Reply) script {
	return func(uint32, *pb.Call) *pb.Reply {
		reply := replies[0]
		if len(replies) > 1 {
			replies = replies[1:]
		}
		return reply
	}
}

// onFakeTime runs a test on a clock that moves only when everything waits, so that a busy machine
// cannot make a fake node seem silent.
func onFakeTime(t *testing.T, name string, test func(*testing.T)) {
	t.Run(name, func(t *testing.T) { synctest.Test(t, test) })
}

// withoutHedges makes the attempts at a call follow each other.
func withoutHedges(p Partition) {
	p.client.hedges.spent, p.client.hedges.spentAt = 1e9, time.Now()
}

func failing(reason Reason, fate Fate) *pb.Reply {
	return &pb.Reply{Response: &pb.Reply_Error{Error: &pb.Error{Reason: pb.Reason(reason), Fate: pb.Fate(fate)}}}
}

func wrote(version uint64) *pb.Reply {
	return &pb.Reply{Response: &pb.Reply_Write{Write: &pb.WriteResponse{Version: version}}}
}
