package intruder

import (
	"crypto/elliptic"
	"encoding/base64"
	"fmt"
	"math/big"
	"math/rand/v2"
	"strings"
	"time"

	"edgeward.dev/audit/check"
	"edgeward.dev/audit/client"
	"edgeward.dev/audit/cluster"
	"edgeward.dev/audit/load"
	"edgeward.dev/audit/pb"
	"edgeward.dev/audit/token"
	"github.com/golang-jwt/jwt/v5"
	"google.golang.org/protobuf/encoding/prototext"
)

// With the player's token, each of these must be forbidden. OWN is the player's own partition, and
// OTHER is one whose name merely begins with that.
var trespasses = []string{
	`get {OTHER key: "mine/k"}`,
	`put {OTHER key: "mine/k"}`,
	`locate {OTHER}`,
	`outcome {OTHER request_id: "1798773589000-x"}`,
	`get {OWN key: "secret"}`,
	`get {OWN key: "mine"}`,
	`put {OWN key: "gold" value: "1000000"}`,
	`put {OWN key: "~transfer/out/forged"}`,
	`put {OWN key: "~transfer/held/forged"}`,
	`delete {OWN key: "gold"}`,
	`scan {OWN}`,
	`scan {OWN start: "mine/"}`,
	`watch {OWN after: 0}`,
	`watch {OWN prefix: "m" after: 0}`,
	`transact {OWN conditions {key: "secret" exists: true} actions {put {key: "mine/k"}}}`,
	`transact {OWN actions {put {key: "mine/k"}} actions {add {key: "gold" delta: 1}}}`,
	`transact {OWN actions {get {key: "secret"}}}`,
	`delete_partition {OWN}`,
	`expire_partition {OWN ttl_ms: 1}`,
	`create_partition {OWN site: "z0-s0"}`,
	`move {OWN site: "z0-s0"}`,
	`pin {OWN site: "z0-s0"}`,
}

// players adds a limited login key of each kind, and tries to get more from it than it may give.
func (in *Intruder) players(rng *rand.Rand) error {
	for _, algorithm := range token.Algorithms {
		login := token.Generate(algorithm)
		ceiling := &pb.Rule{Access: pb.Access_ACCESS_EDIT, Keyspaces: []string{"local"},
			PartitionPrefixes: []string{"player/"}, KeyPrefixes: []string{""}}
		if err := in.addKey(login, ceiling); err != nil {
			return err
		}
		if err := in.play(load.Pick(rng, in.nodes), login, fmt.Sprint("player/", algorithm.Alg(), rng.Uint32())); err != nil {
			return err
		}
	}
	return nil
}

func (in *Intruder) play(server *client.Node, login *token.Key, name string) error {
	send := func(node *client.Node, text string) *pb.Reply {
		address, call := `keyspace: "local" partition: "`+name, &pb.Call{}
		text = strings.NewReplacer("OWN", address+`"`, "OTHER", address+`0"`).Replace(text)
		cluster.Must(prototext.Unmarshal([]byte(text), call))
		return node.Streamed(call).Reply
	}
	write := func(node *client.Node, text string) (written *pb.WriteResponse) {
		load.Eventually(func() bool { written = send(node, text).GetWrite(); return written != nil })
		return written
	}
	require := func(holds bool, format string, args ...any) {
		in.verdict.Require(check.Credentials, holds, name+": "+format, args...)
	}
	grant := token.Grant{Rate: 1000, Rules: []token.Rule{
		{Access: "read", Keyspaces: []string{"local"}, Partitions: []string{name}, KeyPrefixes: []string{"gold"}},
		{Access: "edit", Keyspaces: []string{"local"}, Partitions: []string{name}, KeyPrefixes: []string{"mine/", "~"}},
	}}
	secret := login.Sign(token.Claims(name, grant))
	// The player has a connection of its own, since a node closes one whose player's token has ended.
	player, err := client.Dial(server.ID, in.Nodes[server.ID].ClientAddress, in.trust, secret)
	if err != nil {
		return err
	}
	defer player.Conn.Close()

	// The player sends an ID first, which must not get in the way of the server's.
	id := fmt.Sprintf(`request_id: "%d-reward"`, time.Now().UnixMilli())
	require(write(player, `put {OWN key: "mine/k" `+id+`}`).GetVersion() == 1, "a good player token could not write")
	require(write(server, `put {OWN key: "gold" value: "5" `+id+`}`).GetVersion() == 2, "a player used up the server's request ID")
	outcome := send(player, `outcome {OWN `+id+`}`).GetOutcome()
	require(outcome.GetWritten().GetVersion() != 2, "a player was told the server's result")
	for _, trespass := range trespasses {
		reply := send(player, trespass)
		require(reply.GetError().GetReason() == pb.Reason_REASON_FORBIDDEN, "%s: %v", trespass, reply)
	}
	var gold *pb.GetResponse
	load.Eventually(func() bool { gold = send(player, `get {OWN key: "gold"}`).GetGet(); return gold != nil })
	require(gold.GetVersion() == 2 && string(gold.GetItem().GetValue()) == "5", "after the trespasses: %v", gold)

	for _, greedy := range []token.Grant{token.Whole("admin", "*"), token.Whole("read", "local"), token.Whole("edit", "regional")} {
		require(refusal(server, login.Sign(token.Claims(name, greedy))) == pb.Reason_REASON_BAD_TOKEN, "the login key granted %v", greedy)
	}
	if err := in.revoke(secret); err != nil {
		return err
	}
	require(refusal(server, twin(secret)) == pb.Reason_REASON_TOKEN_REVOKED, "a revoked token came back with another signature")

	if player, err = client.Dial(server.ID, in.Nodes[server.ID].ClientAddress, in.trust, login.Sign(token.Claims(name, grant))); err != nil {
		return err
	}
	defer player.Conn.Close()
	require(write(player, `put {OWN key: "mine/k"}`) != nil, "revoking a token ended its subject's next")
	if err := in.retire(login); err != nil {
		return err
	}
	late := send(player, `put {OWN key: "mine/k"}`)
	// On a slow machine the node may have closed the connection by now, which leaves no reply.
	require(late == nil || late.GetError().GetReason() == pb.Reason_REASON_TOKEN_REVOKED, "on an open stream, after its key's retirement: %v", late)
	return nil
}

// twin returns the other valid signature of an ES256 token, and any other token as it is.
func twin(secret string) string {
	parsed, parts, err := jwt.NewParser().ParseUnverified(secret, jwt.MapClaims{})
	cluster.Must(err)
	if parsed.Method != jwt.SigningMethodES256 {
		return secret
	}
	signature, err := base64.RawURLEncoding.DecodeString(parts[2])
	cluster.Must(err)
	new(big.Int).Sub(elliptic.P256().Params().N, new(big.Int).SetBytes(signature[32:])).FillBytes(signature[32:])
	return parts[0] + "." + parts[1] + "." + base64.RawURLEncoding.EncodeToString(signature)
}
