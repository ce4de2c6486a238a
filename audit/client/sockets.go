package client

import (
	"context"
	"net/http"

	"edgeward.dev/audit/pb"
	"edgeward.dev/audit/record"
	"github.com/coder/websocket"
	"google.golang.org/protobuf/proto"
)

// ToTheEnd opens a WebSocket, sends a hello, a batch for each call and then a bad message, and reads until it ends.
// That is bytes which cannot be decoded after an odd number of calls, and text after an even one.
func (n *Node) ToTheEnd(token string, calls []*pb.Call) (end record.SocketEnd) {
	ctx, cancel := context.WithTimeout(context.Background(), record.SilenceLimit)
	defer cancel()
	options := &websocket.DialOptions{HTTPClient: n.upgrades, Subprotocols: []string{"edgeward.v1"}}
	conn, _, err := websocket.Dial(ctx, "wss://"+n.address+"/v1/stream", options)
	if err != nil {
		return end
	}
	defer conn.CloseNow()
	// If sending fails, reading says why.
	s := socket{ctx, conn}
	_ = s.SendMsg(&pb.StreamHello{Token: token})
	for tag, call := range calls {
		call = proto.CloneOf(call)
		call.Tag = uint64(tag)
		_ = s.SendMsg(&pb.CallBatch{Calls: []*pb.Call{call}})
	}
	if len(calls)%2 == 1 {
		_ = conn.Write(ctx, websocket.MessageBinary, []byte{0xff})
	} else {
		_ = conn.Write(ctx, websocket.MessageText, []byte("{}"))
	}
	for {
		batch := &pb.ReplyBatch{}
		if err := s.RecvMsg(batch); err != nil {
			end.Code = max(0, int(websocket.CloseStatus(err)))
			return end
		}
		end.Batches = append(end.Batches, batch)
	}
}

// FromPage puts a key as a page of some origin would, and opens a WebSocket. It gives each status, or zero if there was none.
func (n *Node) FromPage(origin string, call *pb.Call) (put, handshake int) {
	t := call.GetPut()
	put = n.exchange(call, "PUT", "kv/"+t.Keyspace+"/"+string(t.Partition)+"/"+string(t.Key), http.Header{"Origin": {origin}}, t.Value).Status
	ctx, cancel := context.WithTimeout(context.Background(), record.SilenceLimit)
	defer cancel()
	options := &websocket.DialOptions{HTTPClient: n.upgrades, Subprotocols: []string{"edgeward.v1"}, HTTPHeader: http.Header{"Origin": {origin}}}
	conn, answer, err := websocket.Dial(ctx, "wss://"+n.address+"/v1/stream", options)
	if err == nil {
		conn.CloseNow()
	}
	if answer != nil {
		handshake = answer.StatusCode
	}
	return put, handshake
}
