package intruder

import (
	"bytes"
	"context"
	cryptorand "crypto/rand"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"edgeward.dev/audit/check"
	"edgeward.dev/audit/client"
	"edgeward.dev/audit/cluster"
	"edgeward.dev/audit/load"
	"edgeward.dev/audit/pb"
	"edgeward.dev/audit/record"
	"edgeward.dev/audit/token"
)

// Mob is players with good tokens, and strangers with none, who ask for what costs a node the most.
type Mob struct {
	*cluster.Layout
	verdict  *check.Verdict
	trust    *tls.Config
	founding *token.Key
	serial   atomic.Int64
}

// NewMob connects to nothing yet.
func NewMob(layout *cluster.Layout, verdict *check.Verdict) (*Mob, error) {
	trust, trustErr := layout.Trust()
	founding, keyErr := token.Founding(layout.Path("secrets", "signing.key"))
	return &Mob{Layout: layout, verdict: verdict, trust: trust, founding: founding}, errors.Join(trustErr, keyErr)
}

// Attacks each last some seconds, and are aimed at one node, to which an administrator has this connection.
func (m *Mob) Attacks() map[string]func(*client.Node) {
	return map[string]func(*client.Node){"conditions on a large value": m.testLargeValue, "fields that are set again and again": m.repeatFields,
		"pages that are never read": m.hoardPages, "a server's request ID": m.squat}
}

// player is a new one, who has a connection of its own, and all that begins with its name.
func (m *Mob) player(node int, access string) (player *client.Node, name string) {
	name = fmt.Sprintf("mallory-%d-%d/", time.Now().UnixMilli(), m.serial.Add(1))
	rule := token.Rule{Access: access, Keyspaces: []string{"local"}, Partitions: []string{name}, PartitionPrefixes: []string{name}, KeyPrefixes: []string{""}}
	player, err := client.Dial(node, m.Nodes[node].ClientAddress, m.trust, m.founding.Sign(token.Claims(name, token.Grant{Rules: []token.Rule{rule}})))
	cluster.Must(err)
	return player, name
}

// testLargeValue keeps within the player's rate. Each transaction tests one value of 1 MiB 256 times.
func (m *Mob) testLargeValue(server *client.Node) {
	player, name := m.player(server.ID, "edit")
	defer player.Close()
	value := make([]byte, 1<<20)
	cryptorand.Read(value)
	if server.Ask(client.Data+"Put", &pb.PutRequest{Keyspace: "local", Partition: []byte(name), Key: []byte("k"), Value: value}, &pb.WriteResponse{}) != nil {
		return
	}
	time.Sleep(6 * time.Second) // For it to be saved as a page.
	condition := &pb.Condition{Key: []byte("k"), Compare: pb.Compare_COMPARE_NOT_EQUAL, Test: &pb.Condition_Value{Value: []byte("x")}}
	request := &pb.TransactRequest{Keyspace: "local", Partition: []byte(name), Conditions: slices.Repeat([]*pb.Condition{condition}, 256)}
	var calls sync.WaitGroup
	for range 150 {
		calls.Go(func() { player.Streamed(&pb.Call{Request: &pb.Call_Transact{Transact: request}}) })
		time.Sleep(40 * time.Millisecond)
	}
	calls.Wait()
}

// repeatFields sends eight messages of 8 MiB, each of one call whose `oneof` is set four million times.
func (m *Mob) repeatFields(server *client.Node) {
	player, _ := m.player(server.ID, "edit")
	defer player.Close()
	body := protowire.AppendBytes([]byte{1<<3 | 2}, bytes.Repeat([]byte{3<<3 | 2, 0, 7<<3 | 2, 0}, 2<<20-8))
	stream := pb.File_edgeward_v1_edgeward_proto.Services().ByName("Data").Methods().ByName("Stream")
	ctx, cancel := context.WithTimeout(client.Bearing(context.Background(), player.Token()), 8*time.Second)
	defer cancel()
	load.Each(make([]int, 8), func(int) { _, _ = call(ctx, player, stream, body) })
}

// hoardPages has no token. Each of 50 connections asks for the metrics 1,000 times, with no room for an answer.
func (m *Mob) hoardPages(server *client.Node) {
	frame := func(kind, flags byte, stream uint32, payload string) []byte {
		return append(binary.BigEndian.AppendUint32([]byte{0, 0, byte(len(payload)), kind, flags}, stream), payload...)
	}
	const settings, headers, whole = 4, 1, 5
	// The one setting is a window of zero. After the first request, headers are named by their places in HPACK's tables.
	requests := append([]byte("PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"), frame(settings, 0, 0, "\x00\x04\x00\x00\x00\x00")...)
	requests = append(requests, frame(headers, whole, 1, "\x82\x87\x41\x01a\x44\x08/metrics")...)
	for n := range uint32(999) {
		requests = append(requests, frame(headers, whole, 3+2*n, "\x82\x87\xbf\xbe")...)
	}
	trust := m.trust.Clone()
	trust.NextProtos = []string{"h2"}
	load.Each(make([]int, 50), func(int) {
		if conn, err := tls.DialWithDialer(&net.Dialer{Timeout: 5 * time.Second}, "tcp", m.Nodes[server.ID].ClientAddress, trust); err == nil {
			defer conn.Close()
			conn.SetDeadline(time.Now().Add(8 * time.Second))
			conn.Write(requests)
			io.Copy(io.Discard, conn)
		}
	})
}

// squat has a player who may issue names send the request ID that a server is about to.
func (m *Mob) squat(server *client.Node) {
	player, name := m.player(server.ID, "write")
	defer player.Close()
	id := fmt.Appendf(nil, "%d-final-%d", time.Now().UnixMilli(), m.serial.Add(1))
	issue := func(node *client.Node, prefix string) *record.Attempt {
		request := &pb.IssuePartitionRequest{Keyspace: "local", Prefix: []byte(prefix), RequestId: id, Zone: cluster.ZoneName(m.Nodes[server.ID].Zone), LifetimeMs: 60_000}
		return node.Unary(&pb.Call{Request: &pb.Call_IssuePartition{IssuePartition: request}})
	}
	if issue(player, name).Succeeded() {
		attempt := issue(server, "final/")
		m.verdict.Require(check.Credentials, attempt.Reply.GetError().GetFate() != pb.Fate_FATE_REFUSED, "a player used up a server's request ID: %v", attempt)
	}
}
