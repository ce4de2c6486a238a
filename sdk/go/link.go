package edgeward

import (
	"context"
	"sync/atomic"
	"time"

	pb "edgeward.dev/edgeward/edgewardv1"
	"google.golang.org/grpc/metadata"
)

const (
	connectTimeout = 3 * time.Second
	reconnectMin   = 20 * time.Millisecond
	reconnectMax   = 500 * time.Millisecond
	// TCP, TLS, and the stream's first batch.
	handshakeRoundTrips = 3
)

// link keeps one stream open to one node, for as long as the router wants that.
type link struct {
	node      uint32
	site      string
	address   string
	roundTrip time.Duration
	// Nil between connections.
	stream atomic.Pointer[stream]
	// Whether the last connection failed.
	failed atomic.Bool
	// Nil unless the link is wanted. Only the router's own goroutine touches it.
	stop context.CancelFunc
}

func (l *link) keepOpen(ctx context.Context, r *router) {
	for failures := 0; ; failures++ {
		token := r.dialer.token.Load()
		opened, why := l.carry(ctx, r, token)
		if ctx.Err() != nil {
			return
		}
		if opened {
			failures = 0
		}
		l.failed.Store(true)
		r.changeWeather(why, token)
		if !sleep(ctx, backoff(reconnectMin, reconnectMax, failures)) {
			return
		}
	}
}

// carry runs one connection until it breaks, and says why it did.
func (l *link) carry(ctx context.Context, r *router, token *string) (opened bool, why *Error) {
	ctx, hangUp := context.WithCancel(r.dialer.sign(ctx))
	defer hangUp()
	began, patience := time.Now(), time.AfterFunc(connectTimeout, hangUp)
	defer patience.Stop()
	conn, err := r.dialer.connect(l.address)
	if err != nil {
		return false, connectionError(l.address, err, nil)
	}
	defer conn.Close()
	ctx = metadata.AppendToOutgoingContext(ctx, "edgeward-site", r.site)
	rpc, err := pb.NewDataClient(conn).Stream(ctx)
	if err != nil {
		return false, connectionError(l.address, err, nil)
	}
	batch, err := rpc.Recv()
	if err != nil {
		return false, connectionError(l.address, err, rpc.Trailer())
	}
	patience.Stop()

	// The client may be further from its site than the topology supposes.
	s := newStream(l.node, l.site, max(l.roundTrip, time.Since(began)/(2*handshakeRoundTrips)), hangUp)
	l.stream.Store(s)
	defer l.stream.CompareAndSwap(s, nil)
	if r.dialer.token.Load() != token {
		// SetToken came too early to find this stream, so it must not take any call.
		why = newError(ErrUnreachable, ErrRetry, "the token was replaced")
		s.handleEnd(why)
		return true, why
	}
	l.failed.Store(false)
	r.tasks.Go(func() { s.write(rpc) })
	for ; err == nil; batch, err = rpc.Recv() {
		r.handleCatalogVersion(batch.CatalogVersion, l.address)
		if s.handleBatch(batch) {
			r.changeWeather(nil, token)
		}
	}
	why = connectionError(l.address, err, rpc.Trailer())
	s.handleEnd(why)
	return true, why
}
