package client

import (
	"context"
	"sync"
	"time"

	"edgeward.dev/audit/pb"
	"edgeward.dev/audit/record"
	"google.golang.org/grpc"
)

// stream is one batched stream. A call's tag is its index in replies.
type stream struct {
	calls  chan *pb.Call
	broken chan struct{}

	mutex   sync.Mutex
	replies []*slot
}

type slot struct {
	attempt *record.Attempt
	first   chan *pb.Reply
}

// Streamed makes a call on the node's batched stream. Its attempt's Extra may rise until Close.
func (n *Node) Streamed(call *pb.Call) *record.Attempt {
	attempt := &record.Attempt{Node: n.ID, Call: call, Start: record.Now()}
	s, first := n.open(), make(chan *pb.Reply, 1)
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

// Close ends the connection, and waits until no more replies are being counted.
func (n *Node) Close() {
	n.Conn.Close()
	<-n.open().broken
}

func (n *Node) open() *stream {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.stream != nil {
		select {
		case <-n.stream.broken:
		default:
			return n.stream
		}
	}
	n.stream = &stream{calls: make(chan *pb.Call, 256), broken: make(chan struct{})}
	go n.stream.run(n)
	return n.stream
}

func (s *stream) run(n *Node) {
	defer close(s.broken)
	ctx, cancel := context.WithCancel(Bearing(context.Background(), n.token))
	defer cancel()
	wire, err := n.Conn.NewStream(ctx, &grpc.StreamDesc{ServerStreams: true, ClientStreams: true}, Data+"Stream")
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

func (s *stream) send(wire grpc.ClientStream) {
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
