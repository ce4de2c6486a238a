package edgeward

import (
	"context"
	"runtime"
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

// standing is how good a choice a node is, the best first.
type standing int

const (
	good standing = iota
	// It has said that it is slower than its peers.
	slow
	// It has said so, or a player doubts it. It is used only for want of any other.
	cutOff
	// It speaks, but has asked to be avoided.
	avoided
	unreachable
)

// link keeps one stream open to one node, for as long as the router wants that.
type link struct {
	node      uint32
	site      string
	address   string
	roundTrip time.Duration

	// The dispatcher's lock guards the rest. The stream is nil between connections.
	stream *stream
	// Whether the last connection failed.
	failed bool
	// How many have failed in a row, and when the next may begin.
	failures int
	dueAt    time.Time
	// Nil unless the link is running.
	stop context.CancelFunc
}

func (l *link) standing() standing {
	switch s := l.stream; {
	case s == nil || s.keepalive.suspicion >= silent:
		return unreachable
	case s.avoid:
		return avoided
	case s.isCutOff():
		return cutOff
	case s.slow:
		return slow
	default:
		return good
	}
}

func (l *link) isBusy() bool {
	return l.stream != nil && (len(l.stream.awaited) > 0 || l.stream.holdsCalls())
}

// keepOpen runs until its context ends, which carries the token.
func (l *link) keepOpen(ctx context.Context, r *router) {
	ctx = metadata.AppendToOutgoingContext(ctx, "edgeward-site", r.site)
	for {
		s, why := l.carry(ctx, r)
		if pause := r.dispatcher.handleEnd(ctx, l, s, why); ctx.Err() != nil || !sleep(ctx, pause) {
			return
		}
	}
}

// carry runs one connection until it breaks, and says why it did. It gives the stream if that opened.
func (l *link) carry(ctx context.Context, r *router) (*stream, *Error) {
	ctx, hangUp := context.WithCancel(ctx)
	defer hangUp()
	began, limit := time.Now(), time.AfterFunc(connectTimeout, hangUp)
	defer limit.Stop()
	address, received := l.address, new(atomic.Uint64)
	if r.detour.carries(l.node) {
		address = *r.detour.seed.Load()
	}
	conn, err := r.dialer.connect(address, received)
	if err != nil {
		return nil, connectionError(address, err, nil)
	}
	defer conn.Close()
	rpc, err := pb.NewDataClient(conn).Stream(ctx)
	if err != nil {
		return nil, connectionError(address, err, nil)
	}
	batch, err := rpc.Recv()
	if err != nil {
		return nil, connectionError(address, err, rpc.Trailer())
	}
	limit.Stop()

	d := r.dispatcher
	s := &stream{link: l, ctx: ctx, hangUp: hangUp, received: received, awaited: map[*call]struct{}{}, wake: make(chan struct{}, 1)}
	// The client may be further from its site than the topology supposes.
	s.keepalive.roundTrip = max(l.roundTrip, time.Since(began)/(2*handshakeRoundTrips))
	s.timer = time.AfterFunc(maxTimeout, func() { d.handleKeepalive(s) })
	r.tasks.Go(func() { write(d, s, rpc) })
	for ; err == nil; batch, err = rpc.Recv() {
		r.handleCatalogVersion(batch.CatalogVersion, address)
		d.handleBatch(s, batch)
	}
	return s, connectionError(address, err, rpc.Trailer())
}

// write sends whatever has queued up for a stream, until its connection ends.
func write(d *dispatcher, s *stream, rpc pb.Data_StreamClient) {
	for spare := (outbox{}); ; {
		select {
		case <-s.ctx.Done():
			return
		case <-s.wake:
		}
		// Callers whose replies came in one batch often call again at once, and can share a batch too.
		runtime.Gosched()
		taken, demand := d.handleWriter(s, spare)
		if taken.flush(rpc, demand) != nil {
			return // The reader learns why.
		}
		spare = taken
	}
}
