package intruder

import (
	"cmp"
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
	"strings"
	"sync"
	"time"

	"edgeward.dev/audit/check"
	"edgeward.dev/audit/client"
	"edgeward.dev/audit/cluster"
	"edgeward.dev/audit/load"
	"edgeward.dev/audit/pb"
	"edgeward.dev/audit/record"
	"edgeward.dev/audit/token"
	"github.com/golang-jwt/jwt/v5"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/dynamicpb"
	"google.golang.org/protobuf/types/known/emptypb"
)

// needs is the access that the .proto asks for. Any method that is not here needs admin.
var needs = map[pb.Access][]protoreflect.Name{
	pb.Access_ACCESS_READ:  {"Get", "Scan", "Count", "Outcome", "Locate", "Watch", "ListPartitions"},
	pb.Access_ACCESS_EDIT:  {"Put", "Delete", "Transact", "Trade", "Stream"},
	pb.Access_ACCESS_WRITE: {"DeletePartition", "ExpirePartition", "CreatePartitions", "IssuePartition", "Move", "Pin"},
}

// Any token may call the first two, and any but a player's the others.
var anyToken = []protoreflect.Name{"GetTopology", "ListKeyspaces", "GetStatus", "GetOverview", "GetNodeReport"}

func (in *Intruder) sign(grant token.Grant) string {
	return in.founding.Sign(token.Claims("intruder", grant))
}

// refusal is why a node turns a token away, or zero if it does not.
func refusal(node *client.Node, secret string) pb.Reason {
	ctx, cancel := context.WithTimeout(client.Bearing(context.Background(), secret), 5*time.Second)
	defer cancel()
	var trailer metadata.MD
	if node.Conn.Invoke(ctx, client.Cluster+"GetTopology", &pb.GetTopologyRequest{}, &pb.Topology{}, grpc.Trailer(&trailer)) == nil {
		return 0
	}
	return cmp.Or(client.ErrorIn(trailer).GetReason(), pb.Reason_REASON_UNREACHABLE)
}

// change makes a request of the Cluster service, and waits until every node treats a token as wanted.
func (in *Intruder) change(caller, method string, request proto.Message, secret string, wanted pb.Reason) error {
	err := load.Insist(func() error { return in.nodes[0].As(caller).Ask(client.Cluster+method, request, &emptypb.Empty{}) })
	load.Each(in.nodes, func(node *client.Node) {
		spread := err != nil || load.Eventually(func() bool { return refusal(node, secret) == wanted })
		in.verdict.Require(check.Credentials, spread, "%s had no effect at n%d", method, node.ID)
	})
	return err
}

func (in *Intruder) revoke(secret string) error {
	id, err := token.ID(in.Binary, secret)
	if err != nil {
		return err
	}
	return in.change(in.admin, "RevokeToken", &pb.RevokeTokenRequest{Id: id}, secret, pb.Reason_REASON_TOKEN_REVOKED)
}

var everything = &pb.Rule{Access: pb.Access_ACCESS_ADMIN, Keyspaces: []string{"*"}, PartitionPrefixes: []string{""}, KeyPrefixes: []string{""}}

func adding(key *token.Key) token.Grant {
	grant := token.Whole("admin", "*")
	grant.AddsKey = key.ID
	return grant
}

func (in *Intruder) addKey(key *token.Key, ceiling *pb.Rule) error {
	request := &pb.SigningKey{PublicKey: string(key.Public), Rules: []*pb.Rule{ceiling}}
	return in.change(in.sign(adding(key)), "AddSigningKey", request, key.Sign(token.Claims("probe", token.Grant{})), 0)
}

func (in *Intruder) retire(key *token.Key) error {
	probe := key.Sign(token.Claims("probe", token.Grant{}))
	return in.change(in.admin, "RetireSigningKey", &pb.RetireSigningKeyRequest{Id: key.ID}, probe, pb.Reason_REASON_TOKEN_REVOKED)
}

// ended returns two tokens that could do anything, and add the key `heir`. Every node has heard that
// the first is revoked, and that the second's key is retired.
func (in *Intruder) ended(heir *token.Key) (revoked, retired string, err error) {
	old := token.Generate(jwt.SigningMethodEdDSA)
	revoked, retired = in.sign(adding(heir)), old.Sign(token.Claims("intruder", adding(heir)))
	return revoked, retired, errors.Join(in.revoke(revoked), in.addKey(old, everything), in.retire(old))
}

// Haunt keeps trying a revoked token and a retired key's at every node until it is stopped. A node
// that has lost its disk has lost the revocation too, and must not serve the holder or add its key.
func (in *Intruder) Haunt() (stop func(), err error) {
	heir := token.Generate(jwt.SigningMethodEdDSA)
	revoked, retired, err := in.ended(heir)
	key := &pb.SigningKey{PublicKey: string(heir.Public), Rules: []*pb.Rule{everything}}
	ctx, cancel := context.WithCancel(context.Background())
	var group sync.WaitGroup
	for _, node := range in.nodes {
		for flaw, secret := range map[string]string{"a revoked": revoked, "a retired key's": retired} {
			group.Go(func() {
				for ctx := client.Bearing(ctx, secret); ctx.Err() == nil; time.Sleep(40 * time.Millisecond) {
					get := &pb.GetRequest{Keyspace: "local", Partition: []byte("pinned-0"), Key: []byte("k/a")}
					err := node.Conn.Invoke(ctx, client.Data+"Get", get, &pb.GetResponse{})
					in.verdict.Require(check.Credentials, err != nil, "at %v, n%d let %s token read", record.Now(), node.ID, flaw)
					err = node.Conn.Invoke(ctx, client.Cluster+"AddSigningKey", key, &pb.SigningKey{})
					in.verdict.Require(check.Credentials, err != nil, "at %v, n%d let %s token add a key", record.Now(), node.ID, flaw)
				}
			})
		}
	}
	return func() { cancel(); group.Wait() }, err
}

// badTokens are those that must open nothing, by what is wrong with them.
func (in *Intruder) badTokens(rng *rand.Rand) (map[string]string, error) {
	// The expiry is recent, so that a node which grants some leeway is caught.
	justNow := time.Now().Add(-time.Second).Unix()
	foreign, foreignErr := in.foreign.AdminToken()
	stranger := token.Generate(jwt.SigningMethodEdDSA)
	revoked, retired, endedErr := in.ended(stranger)
	if err := errors.Join(foreignErr, endedErr); err != nil {
		return nil, err
	}
	with := func(name string, value any) jwt.MapClaims {
		claims := token.Claims("intruder", token.Whole("admin", "*"))
		if claims[name] = value; value == nil {
			delete(claims, name)
		}
		return claims
	}
	key, sound := in.founding, with("iss", "audit")
	in.verdict.Require(check.Credentials, refusal(in.nodes[0], key.Sign(sound)) == 0, "a sound token was refused")
	stranger.ID = key.ID
	tokens := map[string]string{"absent": "", "nonsense": "letmein", "foreign": foreign,
		"revoked": revoked, "of a retired key": retired, "short": in.admin[:len(in.admin)-8], "long": in.admin + "AAAA",
		"expired":                    key.Sign(with("exp", justNow)),
		"early":                      key.Sign(with("nbf", time.Now().Add(time.Hour).Unix())),
		"without an expiry":          key.Sign(with("exp", nil)),
		"for another cluster":        key.Sign(with("aud", "staging")),
		"for another service":        key.Sign(with("edgeward", nil)),
		"unsigned":                   key.Forge(sound, jwt.SigningMethodNone, jwt.UnsafeAllowNoneSignatureType),
		"signed with the public key": key.Forge(sound, jwt.SigningMethodHS256, key.Public),
		"signed by an impostor":      stranger.Sign(sound),
	}
	for range 20 {
		forged, at := []byte(in.admin), rng.IntN(len(in.admin)-1)
		forged[at] = map[bool]byte{false: 'A', true: 'B'}[forged[at] == 'A']
		tokens[fmt.Sprint("altered at ", at)] = string(forged)
	}
	return tokens, nil
}

func (in *Intruder) tokens(rng *rand.Rand) error {
	bad, err := in.badTokens(rng)
	if err != nil {
		return err
	}
	reader, editor, writer := in.sign(token.Whole("read", "*")), in.sign(token.Whole("edit", "*")), in.sign(token.Whole("write", "*"))
	elsewhere := in.sign(token.Whole("admin", "regional"))
	ctx, left := context.Background(), patience(load.Patience)
	for _, method := range methods() {
		// A node closes a connection that has shown no valid token for 30 s, maybe in mid-request.
		in.web.CloseIdleConnections()
		node, body := load.Pick(rng, in.nodes), plausible(method.Input())
		for flaw, token := range bad {
			bearing := client.Bearing(ctx, token)
			if token == "" {
				bearing = ctx
			}
			var failure *pb.Error
			var err error
			left.repeatWhile(func() bool {
				failure, err = answered(bearing, node, method, body)
				return in.namesUnknownKey(flaw, token) && failure.GetReason() == pb.Reason_REASON_NOT_SERVING
			})
			in.verdict.Require(check.Credentials, status.Code(err) == codes.Unauthenticated, "%s with a token that is %s: %v", method.Name(), flaw, err)
			for _, path := range []string{route(method), "/v1/kv/local/p/k", "/metrics/.." + route(method)} {
				verb, code := load.Pick(rng, []string{"GET", "POST", "PUT", "DELETE"}), 0
				left.repeatWhile(func() bool {
					var reason string
					code, reason = in.fetchReason(ctx, node.ID, verb, path, token, []byte("{}"))
					return in.namesUnknownKey(flaw, token) && code == http.StatusServiceUnavailable && reason == "not_serving"
				})
				in.verdict.Require(check.Credentials, code >= 400 && code < 500 && code != http.StatusBadRequest, "%s with a token that is %s: HTTP %d", path, flaw, code)
			}
		}
		level := func(access pb.Access) bool { return slices.Contains(needs[access], method.Name()) }
		reads, edits, writes := level(pb.Access_ACCESS_READ), level(pb.Access_ACCESS_EDIT), level(pb.Access_ACCESS_WRITE)
		for who, weak := range map[string]bool{elsewhere: true, reader: !reads, editor: !reads && !edits, writer: !reads && !edits && !writes} {
			if open := map[bool][]protoreflect.Name{true: anyToken[:2], false: anyToken}[who == editor]; weak && !slices.Contains(open, method.Name()) {
				failure, err := answered(client.Bearing(ctx, who), node, method, body)
				in.verdict.Require(check.Credentials, failure.GetReason() == pb.Reason_REASON_FORBIDDEN, "%s with too weak a token: %v, %v", method.Name(), failure, err)
			}
		}
	}
	return nil
}

// namesUnknownKey tells whether a bad token names a key that the cluster never had. A node that is not ready
// cannot tell such a key from one that it has lost, and says `not_serving`. It must judge all other tokens at once.
func (in *Intruder) namesUnknownKey(flaw, secret string) bool {
	header, _, _ := strings.Cut(in.admin, ".")
	return flaw == "foreign" || strings.HasPrefix(flaw, "altered") && !strings.HasPrefix(secret, header)
}

// patience is how much longer nodes that are not ready are waited for, all together.
type patience time.Duration

// repeatWhile makes an attempt, and again for as long as it says that the node was not ready.
func (p *patience) repeatWhile(unready func() bool) {
	for began := time.Now(); unready() && *p > 0; began = time.Now() {
		time.Sleep(50 * time.Millisecond)
		*p -= patience(time.Since(began))
	}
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
	if kind.Name() == "TradeRequest" {
		put := &pb.Action{Kind: &pb.Action_Put_{Put: &pb.Action_Put{Key: []byte("k")}}}
		message = &pb.TradeRequest{Parts: []*pb.TransactRequest{{Keyspace: "local", Partition: []byte("p"), Actions: []*pb.Action{put}}}}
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
		if attempt.secrets == in.Layout && in.Layout.Joined {
			continue
		}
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
	// The read may have used nearly all the time, and a write that meets the deadline shows no rejection.
	cluster.Must(conn.SetDeadline(time.Now().Add(10 * time.Second)))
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
