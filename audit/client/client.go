// Package client sends one call to one node, and says what came back. It never retries, hedges or
// routes, so nothing that a node does is hidden from the record.
package client

import (
	"context"
	"crypto/tls"
	"net/http"
	"sync"
	"time"

	"edgeward.dev/audit/pb"
	"edgeward.dev/audit/record"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/proto"
)

// Data and Cluster begin the names of those services' methods.
const (
	Data    = "/edgeward.v1.Data/"
	Cluster = "/edgeward.v1.Cluster/"
)

// Node is a connection to one node.
type Node struct {
	ID       int
	Conn     *grpc.ClientConn
	token    string
	observes bool
	// Tradeless is locked while the node runs a release that has no trades. Each trade holds it for reading.
	Tradeless sync.RWMutex

	address       string
	web, upgrades *http.Client

	mutex   sync.Mutex
	streams map[record.Transport]*stream
}

// Dial connects when first used, and again whenever it must.
func Dial(id int, address string, trust *tls.Config, token string) (*Node, error) {
	quick := backoff.Config{BaseDelay: 100 * time.Millisecond, Multiplier: 1, MaxDelay: 100 * time.Millisecond}
	conn, err := grpc.NewClient("passthrough:///"+address,
		grpc.WithTransportCredentials(credentials.NewTLS(trust)), grpc.WithDisableRetry(), grpc.WithNoProxy(),
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(64<<20)),
		grpc.WithConnectParams(grpc.ConnectParams{Backoff: quick, MinConnectTimeout: 5 * time.Second}))
	web := &http.Transport{TLSClientConfig: trust.Clone(), TLSHandshakeTimeout: 5 * time.Second, ForceAttemptHTTP2: true, MaxConnsPerHost: 1}
	upgrades := &http.Transport{TLSClientConfig: trust.Clone()}
	return &Node{ID: id, Conn: conn, token: token, address: address, web: &http.Client{Transport: web}, upgrades: &http.Client{Transport: upgrades}}, err
}

// As shares the gRPC connection with the holder of another token.
func (n *Node) As(token string) *Node { return &Node{ID: n.ID, Conn: n.Conn, token: token} }

// Observing shares the gRPC connection with a client whose unary calls say that it only inspects data.
func (n *Node) Observing() *Node {
	return &Node{ID: n.ID, Conn: n.Conn, token: n.token, observes: true}
}

// Token is what the node is shown.
func (n *Node) Token() string { return n.token }

// Bearing adds a token to a context.
func Bearing(ctx context.Context, token string) context.Context {
	return metadata.AppendToOutgoingContext(ctx, "authorization", "Bearer "+token)
}

// Ask makes a unary call that is not recorded.
func (n *Node) Ask(method string, request, response proto.Message) error {
	ctx, cancel := context.WithTimeout(Bearing(context.Background(), n.token), 5*time.Second)
	defer cancel()
	return n.Conn.Invoke(ctx, method, request, response)
}

// Unary makes a call in its unary form. It sets no deadline, since gRPC would then answer for a
// silent node.
func (n *Node) Unary(call *pb.Call) *record.Attempt {
	method, request, response, reply := unaryForm(call)
	ctx, cancel := context.WithCancel(Bearing(context.Background(), n.token))
	defer cancel()
	defer time.AfterFunc(record.SilenceLimit, cancel).Stop()
	if n.observes {
		ctx = metadata.AppendToOutgoingContext(ctx, "edgeward-observer", "true")
	}
	var trailer metadata.MD
	attempt := &record.Attempt{Node: n.ID, Via: record.Unary, Call: call, Start: record.Now()}
	err := n.Conn.Invoke(ctx, Data+method, request, response, grpc.Trailer(&trailer))
	attempt.End, attempt.Silent = record.Now(), ctx.Err() != nil
	if err == nil {
		attempt.Reply = reply
	} else if failure := ErrorIn(trailer); failure != nil {
		attempt.Reply = &pb.Reply{Response: &pb.Reply_Error{Error: failure}}
	}
	return attempt
}

// ErrorIn returns nil if the trailer holds no error of the node's.
func ErrorIn(trailer metadata.MD) *pb.Error {
	failure, values := &pb.Error{}, trailer.Get("edgeward-error-bin")
	if len(values) == 0 || proto.Unmarshal([]byte(values[0]), failure) != nil {
		return nil
	}
	return failure
}

// unaryForm returns a response to fill, and a reply that holds it.
func unaryForm(call *pb.Call) (method string, request, response proto.Message, reply *pb.Reply) {
	message := call.ProtoReflect()
	field := message.WhichOneof(message.Descriptor().Oneofs().ByName("request"))
	methods := pb.File_edgeward_v1_edgeward_proto.Services().ByName("Data").Methods()
	reply = &pb.Reply{}
	kinds := reply.ProtoReflect().Descriptor().Oneofs().ByName("response").Fields()
	for m := range methods.Len() {
		for k := range kinds.Len() {
			if rpc := methods.Get(m); rpc.Input() == field.Message() && rpc.Output() == kinds.Get(k).Message() {
				response = reply.ProtoReflect().Mutable(kinds.Get(k)).Message().Interface()
				return string(rpc.Name()), message.Get(field).Message().Interface(), response, reply
			}
		}
	}
	panic("no unary form of " + field.Name())
}

// Watch passes on each response until the stream ends, and returns the node's error if it gave one.
func (n *Node) Watch(ctx context.Context, request *pb.WatchRequest, receive func(*pb.WatchResponse)) *pb.Error {
	stream, err := n.Conn.NewStream(Bearing(ctx, n.token), &grpc.StreamDesc{ServerStreams: true}, Data+"Watch")
	if err != nil || stream.SendMsg(request) != nil {
		return nil
	}
	for {
		response := &pb.WatchResponse{}
		if stream.RecvMsg(response) != nil {
			return ErrorIn(stream.Trailer())
		}
		receive(response)
	}
}
