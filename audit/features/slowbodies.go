package features

import (
	"bufio"
	"crypto/tls"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"strings"
	"time"

	"edgeward.dev/audit/check"
	"edgeward.dev/audit/client"
	"edgeward.dev/audit/cluster"
	"edgeward.dev/audit/load"
	"edgeward.dev/audit/pb"
	"edgeward.dev/audit/record"
	"edgeward.dev/audit/token"
)

// startSlowBodies sends the head of a write with a revoked token the moment that a node listens, and its body later.
// It also revokes tokens between the two.
func startSlowBodies(r *Run) (func(), error) {
	bearer, err := r.Layout.Command("token", "create", "thief", "--access", "write", "--secrets", r.Layout.Path("secrets"))
	id, idErr := token.ID(r.Layout.Binary, bearer)
	trust, trustErr := r.Layout.Trust()
	if err := errors.Join(err, idErr, trustErr); err != nil {
		return nil, err
	}
	p := load.Named("regional", "robbed")
	for _, node := range r.Nodes {
		if !load.Eventually(func() bool {
			_ = node.Ask(client.Cluster+"RevokeToken", &pb.RevokeTokenRequest{Id: id}, &pb.RevokeTokenResponse{})
			return node.As(bearer).Unary(get(p, "k")).Failed(pb.Reason_REASON_TOKEN_REVOKED)
		}) {
			return nil, errors.New("a token could not be revoked")
		}
	}
	for _, node := range r.Layout.Nodes {
		r.Go(func(*rand.Rand) {
			for wasDown := false; !r.Stopping(); time.Sleep(2 * time.Millisecond) {
				conn, err := tls.DialWithDialer(&net.Dialer{Timeout: 5 * time.Second}, "tcp", node.ClientAddress, trust)
				if err != nil {
					wasDown = true
					continue
				}
				conn.SetDeadline(time.Now().Add(9 * time.Second))
				if start := record.Now(); wasDown {
					fmt.Fprintf(conn, head, bearer)
					time.Sleep(2500 * time.Millisecond)
					r.verdict.Require(check.EndedTokens, !isServed(conn), "a revoked token wrote through n%d, with a head that was sent at %v", node.ID, start)
				} else {
					conn.Read(make([]byte, 1)) // Until the node ends.
				}
				conn.Close()
				wasDown = false
			}
		})
	}
	key, err := token.Founding(r.Layout.Path("secrets", "signing.key"))
	r.repeat(100, func(rng *rand.Rand) { r.revokeMidway(load.Pick(rng, r.Nodes), p, key, trust) })
	return func() {}, err
}

// revokeMidway sends the head of a write with a good token, and its body once the node has turned that token away.
func (r *Run) revokeMidway(node *client.Node, p *load.Partition, key *token.Key, trust *tls.Config) {
	bearer := key.Sign(token.Claims("turncoat", token.Whole("write", "*")))
	id, err := token.ID(r.Layout.Binary, bearer)
	cluster.Must(err)
	conn, err := tls.DialWithDialer(&net.Dialer{Timeout: 5 * time.Second}, "tcp", r.Layout.Nodes[node.ID].ClientAddress, trust)
	if err != nil {
		return
	}
	defer conn.Close()
	conn.SetDeadline(time.Now().Add(record.SilenceLimit))
	fmt.Fprintf(conn, head, bearer)
	// A node may close a connection whose token has ended, so the load's own is not used to ask.
	holder, err := client.Dial(node.ID, r.Layout.Nodes[node.ID].ClientAddress, trust, bearer)
	cluster.Must(err)
	defer holder.Close()
	if node.Ask(client.Cluster+"RevokeToken", &pb.RevokeTokenRequest{Id: id}, &pb.RevokeTokenResponse{}) != nil {
		return
	}
	for range 20 {
		if holder.Unary(get(p, "k")).Failed(pb.Reason_REASON_TOKEN_REVOKED) {
			r.verdict.Require(check.EndedTokens, !isServed(conn), "at %v a token wrote through n%d, which had refused it as revoked", record.Now(), node.ID)
			return
		}
		time.Sleep(20 * time.Millisecond)
	}
}

const head = "PUT /v1/kv/regional/robbed/k HTTP/1.1\r\nhost: x\r\nauthorization: Bearer %s\r\ncontent-length: 1\r\n\r\n"

// isServed sends the body that follows head.
func isServed(conn net.Conn) bool {
	fmt.Fprint(conn, "0")
	line, _ := bufio.NewReader(conn).ReadString('\n')
	return strings.Contains(line, " 200 ")
}
