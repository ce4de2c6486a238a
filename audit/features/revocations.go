package features

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"edgeward.dev/audit/check"
	"edgeward.dev/audit/client"
	"edgeward.dev/audit/load"
	"edgeward.dev/audit/pb"
	"edgeward.dev/audit/token"
)

// startRevocations waits for the calm. Then it revokes a token whose holder is watching, in each of the
// two ways to watch, and writes something that the holder must not be told.
func startRevocations(r *Run) (func(), error) {
	return func() {
		for n, watch := range []watcher{watchByStream, watchBySteps} {
			p := r.partition("local", "secret", n)
			check.Done(r.verdict, check.Credentials, r.eavesdrop(p, watch, rand.New(rand.NewPCG(r.Seed, uint64(n)))))
		}
	}, nil
}

// A watcher reports how far it has been told, until it is turned away.
type watcher func(ctx context.Context, node *client.Node, request *pb.WatchRequest, told *atomic.Uint64)

func watchByStream(ctx context.Context, node *client.Node, request *pb.WatchRequest, told *atomic.Uint64) {
	node.Watch(ctx, request, func(response *pb.WatchResponse) { told.Store(response.Through) })
}

func watchBySteps(ctx context.Context, node *client.Node, request *pb.WatchRequest, told *atomic.Uint64) {
	for ctx.Err() == nil {
		response := node.Streamed(&pb.Call{Request: &pb.Call_Watch{Watch: request}}).Reply.GetWatch()
		if response == nil {
			return
		}
		told.Store(response.Through)
		request.After = &response.Through
	}
}

func (r *Run) eavesdrop(p *load.Partition, watch watcher, rng *rand.Rand) error {
	bearer, err := r.Layout.Command("token", "create", "eavesdropper", "--access", "read", "--secrets", r.Layout.Path("secrets"))
	id, idErr := token.ID(r.Layout.Binary, bearer)
	if err := errors.Join(err, idErr); err != nil {
		return err
	}
	admin := load.Pick(rng, r.Nodes)
	holder := admin.As(bearer)
	if r.transact(p, rng, nil, put("k", []byte("public"))) == nil {
		return errors.New("a healthy cluster took no write")
	}
	ctx, cancel := context.WithTimeout(context.Background(), load.Patience)
	defer cancel()
	var told atomic.Uint64
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		watch(ctx, holder, &pb.WatchRequest{Keyspace: p.Keyspace, Partition: []byte(p.Name)}, &told)
	}()
	if !load.Eventually(func() bool { return told.Load() > 0 }) {
		return errors.New("a good token could not watch")
	}
	time.Sleep(100 * time.Millisecond) // For the next step to be under way.
	if !load.Eventually(func() bool {
		_ = admin.Ask(client.Cluster+"RevokeToken", &pb.RevokeTokenRequest{Id: id}, &pb.RevokeTokenResponse{})
		return holder.Unary(get(p, "k")).Failed(pb.Reason_REASON_TOKEN_REVOKED)
	}) {
		return errors.New("a token could not be revoked")
	}
	secret := r.transact(p, rng, nil, put("k", []byte("secret")))
	<-ended
	check.Revoked(r.verdict, p.String(), secret.GetVersion(), told.Load(), ctx.Err() == nil)
	return nil
}
