package client

import (
	"context"
	"sync"
	"time"

	"edgeward.dev/audit/pb"
	"edgeward.dev/audit/record"
	"google.golang.org/grpc"
)

// wire carries a stream's batches.
type wire interface {
	SendMsg(any) error
	RecvMsg(any) error
}

// stream is one batched stream. A call's tag is its index in replies.
type stream struct {
	calls  chan *pb.Call
	broken chan struct{}
	cancel context.CancelFunc

	mutex   sync.Mutex
	replies []*slot
}

type slot struct {
	attempt *record.Attempt
	first   chan *pb.Reply
}

// Streamed makes a call on the node's batched stream. Its attempt's Extra may rise until Close.
func (n *Node) Streamed(call *pb.Call) *record.Attempt { return n.streamed(record.Stream, call) }

// Socketed is Streamed over a WebSocket.
func (n *Node) Socketed(call *pb.Call) *record.Attempt { return n.streamed(record.WebSocket, call) }

func (n *Node) streamed(via record.Transport, call *pb.Call) *record.Attempt {
	attempt := &record.Attempt{Node: n.ID, Via: via, Call: call, Start: record.Now()}
	s, first := n.open(via), make(chan *pb.Reply, 1)
	s.mutex.Lock()
	tagged := &pb.Call{Tag: uint64(len(s.replies)), TimeoutMs: call.TimeoutMs, Request: call.Request}
	s.replies = append(s.replies, &slot{attempt, first})
	s.mutex.Unlock()
	limit := time.After(silenceLimit)
	for calls, waiting := s.calls, true; waiting; {
		select {
		case calls <- tagged:
			calls = nil
		case attempt.Reply = <-first:
			waiting = false
		case <-s.broken:
			waiting = false
		case <-limit:
			attempt.Silent, waiting = true, false
		}
	}
	attempt.End = record.Now()
	return attempt
}

// Close ends the connections, and waits until no more replies are being counted.
func (n *Node) Close() {
	n.Conn.Close()
	if n.web != nil {
		n.web.CloseIdleConnections()
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for _, s := range n.streams {
		s.cancel()
		<-s.broken
	}
}

func (n *Node) open(via record.Transport) *stream {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if s := n.streams[via]; s != nil {
		select {
		case <-s.broken:
		default:
			return s
		}
	}
	if n.streams == nil {
		n.streams = map[record.Transport]*stream{}
	}
	connect := n.openStream
	if via == record.WebSocket {
		connect = n.openSocket
	}
	ctx, cancel := context.WithCancel(context.Background())
	n.streams[via] = &stream{calls: make(chan *pb.Call, 256), broken: make(chan struct{}), cancel: cancel}
	go n.streams[via].run(ctx, connect)
	return n.streams[via]
}

func (n *Node) openStream(ctx context.Context) (wire, error) {
	return n.Conn.NewStream(Bearing(ctx, n.token), &grpc.StreamDesc{ServerStreams: true, ClientStreams: true}, Data+"Stream")
}

func (s *stream) run(ctx context.Context, connect func(context.Context) (wire, error)) {
	defer close(s.broken)
	defer s.cancel()
	wire, err := connect(ctx)
	if err != nil {
		return
	}
	go s.send(wire)
	for {
		batch := &pb.ReplyBatch{}
		if wire.RecvMsg(batch) != nil {
			return
		}
		s.mutex.Lock()
		for _, reply := range batch.Replies {
			if slot := s.replies[reply.Tag]; slot.first != nil {
				slot.first <- reply
				slot.first = nil
			} else {
				slot.attempt.Extra++
			}
		}
		s.mutex.Unlock()
	}
}

func (s *stream) send(wire wire) {
	for {
		select {
		case call := <-s.calls:
			batch := &pb.CallBatch{Calls: []*pb.Call{call}}
			for len(s.calls) > 0 && len(batch.Calls) < cap(s.calls) {
				batch.Calls = append(batch.Calls, <-s.calls)
			}
			if wire.SendMsg(batch) != nil {
				return
			}
		case <-s.broken:
			return
		}
	}
}
