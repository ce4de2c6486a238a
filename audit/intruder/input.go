package intruder

import (
	"context"
	"crypto/tls"
	"fmt"
	"math"
	"math/rand/v2"
	"net"
	"net/url"
	"slices"
	"strings"
	"time"

	"edgeward.dev/audit/check"
	"edgeward.dev/audit/client"
	"edgeward.dev/audit/cluster"
	"edgeward.dev/audit/load"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/dynamicpb"
)

// An administrator may rightly stop nodes with the other methods of the Cluster service.
var harmless = []protoreflect.Name{"CreateKeyspace", "AddSigningKey", "RetireSigningKey", "ListSigningKeys", "RevokeToken", "ListPartitions",
	"IdentifyCluster", "ExportPartition", "ExportChanges", "KeepChanges", "MarkRecorder", "TrackRestore", "SealPartitions", "RestorePartition", "GetUnsettled", "ListRecords", "ListCopiedNames", "InspectPartitions", "WriteOffPartition"}

var edges = []uint64{0, 0, 1, 1, 2, 3, 255, 1000, 65536, math.MaxInt32, math.MaxUint32,
	math.MaxInt64 / 1000, math.MaxInt64, math.MaxInt64 + 1, math.MaxUint64 - 1, math.MaxUint64}

// badInput uses an administrator's token, to get as deep as input can. Answers are not judged:
// what matters is that every node serves afterwards.
func (in *Intruder) badInput(rng *rand.Rand, inputs int) {
	targets := slices.DeleteFunc(methods(), func(m protoreflect.MethodDescriptor) bool {
		return m.Parent().Name() == "Cluster" && !slices.Contains(harmless, m.Name())
	})
	var senders []*rand.Rand
	for range 32 {
		senders = append(senders, rand.New(rand.NewPCG(rng.Uint64(), 0)))
	}
	load.Each(senders, func(rng *rand.Rand) {
		for range inputs / len(senders) {
			in.sendBad(rng, load.Pick(rng, targets))
			in.verdict.Count(check.BadInput, 1)
		}
	})
}

func (in *Intruder) sendBad(rng *rand.Rand, method protoreflect.MethodDescriptor) {
	// Leaving without a deadline lets a request's own timeout be the hostile one.
	ctx, cancel := context.WithCancel(context.Background())
	defer time.AfterFunc(200*time.Millisecond, cancel).Stop()
	defer cancel()
	node, message := load.Pick(rng, in.nodes), dynamicpb.NewMessage(method.Input())
	fill(rng, message)
	body, err := proto.Marshal(message)
	cluster.Must(err)
	switch draw := rng.IntN(20); draw {
	case 0:
		in.spray(rng, load.Pick(rng, in.Nodes))
	case 1, 2:
		text, _ := protojson.MarshalOptions{UseProtoNames: true}.Marshal(message)
		text = load.Pick(rng, [][]byte{text, mangle(rng, text), []byte(strings.Repeat(`{"actions":[`, 50_000))})
		in.fetch(ctx, node.ID, "POST", route(method), in.admin, text)
	case 3:
		path := fmt.Sprintf("/v1/kv/local/%s/%s?%s=%d", url.PathEscape(string(text(rng, "partition"))), url.PathEscape(string(text(rng, "key"))),
			load.Pick(rng, []string{"ttl_ms", "timeout_ms", "limit", "raw"}), load.Pick(rng, edges))
		in.fetch(ctx, node.ID, load.Pick(rng, []string{"GET", "PUT", "DELETE", "PATCH"}), path, in.admin, body)
	default:
		if draw < 7 {
			body = mangle(rng, body)
			ctx = metadata.AppendToOutgoingContext(ctx, "edgeward-site", load.Pick(rng, []string{"", "z1-s0", strings.Repeat("x", 5000)}))
		}
		_, _ = call(client.Bearing(ctx, in.admin), node, method, body)
	}
}

// spray writes noise to a port, bare or inside TLS.
func (in *Intruder) spray(rng *rand.Rand, node cluster.Node) {
	conn, err := net.DialTimeout("tcp", load.Pick(rng, []string{node.PeerAddress, node.ClientAddress}), time.Second)
	if err != nil {
		return
	}
	defer conn.Close()
	cluster.Must(conn.SetDeadline(time.Now().Add(200 * time.Millisecond)))
	if rng.IntN(2) == 0 {
		conn = tls.Client(conn, &tls.Config{InsecureSkipVerify: true, NextProtos: []string{"h2", "http/1.1"}[rng.IntN(2):]})
	}
	opening := load.Pick(rng, []string{"", "edgeward", "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n", "POST /v1/put HTTP/1.1\r\ncontent-length: 99999999999999\r\n\r\n"})
	_, _ = conn.Write(append([]byte(opening), noise(rng, rng.IntN(2000))...))
}

func noise(rng *rand.Rand, length int) []byte {
	out := make([]byte, length)
	for i := range out {
		out[i] = byte(rng.Uint32())
	}
	return out
}

func mangle(rng *rand.Rand, body []byte) []byte {
	at := rng.IntN(len(body) + 1)
	return slices.Concat(body[:at], noise(rng, rng.IntN(4)), body[min(len(body), at+rng.IntN(4)):])
}

// fill is sane often enough for a request with one or two extreme fields to be applied.
func fill(rng *rand.Rand, message protoreflect.Message) {
	fields := message.Descriptor().Fields()
	for _, i := range rng.Perm(fields.Len()) {
		switch field := fields.Get(i); {
		case field.IsMap() || rng.IntN(20) == 0 || field.HasPresence() && rng.IntN(3) == 0:
		case field.IsList():
			list := message.Mutable(field).List()
			for range load.Pick(rng, []int{0, 1, 1, 2, 4}) {
				list.Append(value(rng, field, list.NewElement()))
			}
		default:
			message.Set(field, value(rng, field, message.NewField(field)))
		}
	}
}

func value(rng *rand.Rand, field protoreflect.FieldDescriptor, zero protoreflect.Value) protoreflect.Value {
	switch n := load.Pick(rng, edges); zero.Interface().(type) {
	case protoreflect.Message:
		fill(rng, zero.Message())
	case protoreflect.EnumNumber:
		return protoreflect.ValueOfEnum(protoreflect.EnumNumber(rng.IntN(field.Enum().Values().Len()+2) - 1))
	case bool:
		return protoreflect.ValueOf(n%2 == 0)
	case uint32:
		return protoreflect.ValueOf(uint32(n))
	case uint64:
		return protoreflect.ValueOf(n)
	case int64:
		return protoreflect.ValueOf(int64(n))
	case string:
		return protoreflect.ValueOf(strings.ToValidUTF8(string(text(rng, field.Name())), "\uFFFD"))
	case []byte:
		return protoreflect.ValueOf(text(rng, field.Name()))
	}
	return zero
}

func text(rng *rand.Rand, field protoreflect.Name) []byte {
	if rng.IntN(15) == 0 {
		length := load.Pick(rng, []int{0, 1, 16, 36, 64, 65, 256, 257, 1024, 1025})
		if rng.IntN(100) == 0 {
			length = load.Pick(rng, []int{1 << 20, 1<<20 + 1, 9 << 20})
		}
		return load.Pick(rng, [][]byte{noise(rng, min(length, 2000)), make([]byte, length), []byte(strings.Repeat("\xff", length)), []byte(strings.Repeat("é", length/2))})
	}
	now := time.Now().UnixMilli()
	choices, known := map[protoreflect.Name][]string{
		"keyspace":   {"local", "local", "local", "regional", "brief", "_system", "odd"},
		"name":       {"odd", "local", fmt.Sprint("odd", rng.IntN(20))},
		"site":       {"z0-s0", "z1-s2", "z2-s1"},
		"zone":       {"z0", "z2"},
		"zones":      {"z0", "z1", "z2"},
		"value":      {"", "7", "x", "9223372036854775807", "-9223372036854775808"},
		"request_id": {"", "", "", fmt.Sprint(now, "-", rng.Uint64()), fmt.Sprint(now/1000*1000, "-same"), "9999999999999-", "0000000000000-x"},
	}[field]
	if !known {
		choices = []string{"", "a", "b", "c", "d", "\xff", fmt.Sprint("p", rng.IntN(200))}
	}
	return []byte(load.Pick(rng, choices))
}
