package intruder

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"slices"
	"sync"
	"time"

	"edgeward.dev/audit/check"
	"edgeward.dev/audit/client"
	"edgeward.dev/audit/cluster"
	"edgeward.dev/audit/load"
	"edgeward.dev/audit/pb"
	"edgeward.dev/audit/record"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/dynamicpb"
)

// needs is the access that the .proto asks for. Any method that is not here needs admin.
var needs = map[pb.Access][]protoreflect.Name{
	pb.Access_ACCESS_READ: {"Get", "Scan", "Outcome", "Locate", "Watch"},
	pb.Access_ACCESS_WRITE: {"Put", "Delete", "Transact", "DeletePartition", "ExpirePartition",
		"CreatePartitions", "Move", "Pin", "Stream"},
}

var anyToken = []protoreflect.Name{"GetTopology", "GetStatus", "ListKeyspaces", "GetOverview"}

func (in *Intruder) issue(request *pb.CreateTokenRequest) (*pb.Token, error) {
	token, err := &pb.Token{}, error(nil)
	request.Subject = "intruder"
	load.Eventually(func() bool {
		err = in.nodes[0].Ask(client.Cluster+"CreateToken", request, token)
		return err == nil
	})
	return token, err
}

// revoked returns a token whose revocation has had time to reach every node.
func (in *Intruder) revoked() (string, error) {
	token, err := in.issue(&pb.CreateTokenRequest{Access: pb.Access_ACCESS_ADMIN})
	if err != nil {
		return "", err
	}
	load.Eventually(func() bool {
		return in.nodes[0].Ask(client.Cluster+"RevokeToken", &pb.RevokeTokenRequest{Id: token.Id}, &pb.RevokeTokenResponse{}) == nil
	})
	load.Each(in.nodes, func(node *client.Node) {
		load.Eventually(func() bool {
			return in.fetch(context.Background(), node.ID, "GET", "/v1/get-status", token.Secret, nil) == http.StatusUnauthorized
		})
	})
	return token.Secret, nil
}

// Haunt keeps trying a revoked token at every node until it is stopped. A node that has lost its
// disk has lost the revocation too, and must not serve the token's holder or give it a new one.
func (in *Intruder) Haunt() (stop func(), err error) {
	token, err := in.revoked()
	ctx, cancel := context.WithCancel(client.Bearing(context.Background(), token))
	var group sync.WaitGroup
	for _, node := range in.nodes {
		group.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(40 * time.Millisecond) {
				get := &pb.GetRequest{Keyspace: "local", Partition: []byte("pinned-0"), Key: []byte("k/a")}
				err := node.Conn.Invoke(ctx, client.Data+"Get", get, &pb.GetResponse{})
				in.verdict.Require(check.Credentials, err != nil, "at %v, n%d let a revoked token read", record.Now(), node.ID)
				err = node.Conn.Invoke(ctx, client.Cluster+"CreateToken", &pb.CreateTokenRequest{Subject: "ghost"}, &pb.Token{})
				in.verdict.Require(check.Credentials, err != nil, "at %v, n%d let a revoked token make a new one", record.Now(), node.ID)
			}
		})
	}
	return func() { cancel(); group.Wait() }, err
}

// badTokens are those that must open nothing, by what is wrong with them.
func (in *Intruder) badTokens(rng *rand.Rand) (map[string]string, error) {
	expired, expiredErr := in.issue(&pb.CreateTokenRequest{Access: pb.Access_ACCESS_ADMIN, TtlMs: 1})
	foreign, foreignErr := in.foreign.AdminToken()
	revoked, revokedErr := in.revoked()
	if err := errors.Join(expiredErr, foreignErr, revokedErr); err != nil {
		return nil, err
	}
	tokens := map[string]string{"absent": "", "nonsense": "letmein", "foreign": foreign, "expired": expired.Secret,
		"revoked": revoked, "short": in.admin[:len(in.admin)-8], "long": in.admin + "AAAA"}
	for range 20 {
		forged, at := []byte(in.admin), rng.IntN(len(in.admin)-1)
		forged[at] = map[bool]byte{false: 'A', true: 'B'}[forged[at] == 'A']
		tokens[fmt.Sprint("altered at ", at)] = string(forged)
	}
	return tokens, nil
}

func (in *Intruder) tokens(rng *rand.Rand) error {
	bad, err := in.badTokens(rng)
	reader, readerErr := in.issue(&pb.CreateTokenRequest{Access: pb.Access_ACCESS_READ})
	writer, writerErr := in.issue(&pb.CreateTokenRequest{Access: pb.Access_ACCESS_WRITE})
	elsewhere, elsewhereErr := in.issue(&pb.CreateTokenRequest{Access: pb.Access_ACCESS_ADMIN, Keyspaces: []string{"regional"}})
	if err := errors.Join(err, readerErr, writerErr, elsewhereErr); err != nil {
		return err
	}
	ctx := context.Background()
	for _, method := range methods() {
		// A node closes a connection that has shown no valid token for 30 s, maybe in mid-request.
		in.web.CloseIdleConnections()
		node, body := load.Pick(rng, in.nodes), plausible(method.Input())
		for flaw, token := range bad {
			bearing := client.Bearing(ctx, token)
			if token == "" {
				bearing = ctx
			}
			_, err := call(bearing, node, method, body)
			in.verdict.Require(check.Credentials, status.Code(err) == codes.Unauthenticated, "%s with a token that is %s: %v", method.Name(), flaw, err)
			for _, path := range []string{route(method), "/v1/kv/local/p/k", "/metrics/.." + route(method)} {
				code := in.fetch(ctx, node.ID, load.Pick(rng, []string{"GET", "POST", "PUT", "DELETE"}), path, token, []byte("{}"))
				in.verdict.Require(check.Credentials, code >= 400 && code < 500 && code != http.StatusBadRequest, "%s with a token that is %s: HTTP %d", path, flaw, code)
			}
		}
		reads, writes := slices.Contains(needs[pb.Access_ACCESS_READ], method.Name()), slices.Contains(needs[pb.Access_ACCESS_WRITE], method.Name())
		for who, weak := range map[*pb.Token]bool{elsewhere: true, reader: !reads, writer: !reads && !writes} {
			if weak && !slices.Contains(anyToken, method.Name()) {
				failure, err := call(client.Bearing(ctx, who.Secret), node, method, body)
				in.verdict.Require(check.Credentials, failure.GetReason() == pb.Reason_REASON_FORBIDDEN, "%s with too weak a token: %v, %v", method.Name(), failure, err)
			}
		}
	}
	return nil
}

// plausible is a request about the `local` keyspace that is sound enough to reach the access check.
func plausible(kind protoreflect.MessageDescriptor) []byte {
	var message proto.Message = dynamicpb.NewMessage(kind)
	values := map[protoreflect.Name]any{"keyspace": "local", "name": "local", "site": "z0-s0", "zone": "z0",
		"partition": []byte("p"), "key": []byte("k"), "request_id": fmt.Append(nil, time.Now().UnixMilli(), "-x")}
	for name, value := range values {
		if field := kind.Fields().ByName(name); field != nil && !field.IsList() && field.Message() == nil {
			message.ProtoReflect().Set(field, protoreflect.ValueOf(value))
		}
	}
	if kind.Name() == "CallBatch" {
		put := &pb.PutRequest{Keyspace: "local", Partition: []byte("p"), Key: []byte("k")}
		message = &pb.CallBatch{Calls: []*pb.Call{{Request: &pb.Call_Put{Put: put}}}}
	}
	body, err := proto.Marshal(message)
	cluster.Must(err)
	return body
}

// peerPort claims to be node 1 at node 0's peer port. A node hangs up on those it rejects, and with
// node 1's real key it must not, which shows that the attempts get as far as they could.
func (in *Intruder) peerPort(rng *rand.Rand) error {
	for _, attempt := range []struct {
		name    string
		secrets *cluster.Layout
		key     string
		secure  bool
		welcome bool
	}{
		{"no TLS", nil, "", false, false},
		{"no certificate", nil, "", true, false},
		{"another authority's certificate", in.foreign, "n1", true, false},
		{"another node's certificate", in.Layout, "n2", true, false},
		{"the right certificate", in.Layout, "n1", true, true},
	} {
		config := &tls.Config{InsecureSkipVerify: true}
		if l := attempt.secrets; l != nil {
			certificate, err := tls.LoadX509KeyPair(l.Path("secrets", attempt.key+".pem"), l.Path("secrets", attempt.key+".key"))
			if err != nil {
				return err
			}
			config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &certificate, nil }
		}
		conn, err := in.greet(attempt.secure)
		if err != nil {
			return err
		}
		if attempt.secure {
			conn = tls.Client(conn, config)
		}
		admitted := listensTo(conn)
		in.verdict.Require(check.Credentials, admitted == attempt.welcome, "the peer port, with %s, admitted: %v", attempt.name, admitted)
		_ = conn.SetDeadline(time.Now().Add(time.Second))
		_, _ = conn.Write(noise(rng, 4096))
		conn.Close()
	}
	return nil
}

// listensTo tells whether the node takes in what is sent. It may end its own half of a connection
// that it admits, if it has another with that peer, so only a failed write shows a rejection.
func listensTo(conn net.Conn) bool {
	cluster.Must(conn.SetDeadline(time.Now().Add(10 * time.Second)))
	if read, err := conn.Read(make([]byte, 1)); read > 0 || errors.Is(err, os.ErrDeadlineExceeded) {
		return true
	}
	for _, b := range append(binary.LittleEndian.AppendUint32(nil, 4096), 0, 0, 0, 0) {
		if _, err := conn.Write([]byte{b}); err != nil {
			return false
		}
		time.Sleep(50 * time.Millisecond)
	}
	return true
}

// greet exchanges the 24 bytes that come before TLS. A node tells anyone the first 18, which name
// the format and the cluster. The rest is from, to, lane, and whether TLS follows.
func (in *Intruder) greet(secure bool) (conn net.Conn, err error) {
	hello := make([]byte, 24)
	for round := range 2 {
		if conn, err = net.Dial("tcp", in.Nodes[0].PeerAddress); err != nil {
			return nil, err
		}
		copy(hello[18:], []byte{1, 0, 0, 0, 1, map[bool]byte{true: 1}[secure]})
		if _, err = conn.Write(hello); err == nil {
			_, err = io.ReadFull(conn, hello)
		}
		if err != nil || round == 0 {
			conn.Close()
		}
	}
	return conn, err
}
