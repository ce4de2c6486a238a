package edgeward

import (
	"context"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	pb "edgeward.dev/edgeward/edgewardv1"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
)

const (
	// Enough for a handshake and a question across the world, with a packet lost.
	dialTimeout = 5 * time.Second
	// How long a seed may be silent before the next is asked too.
	seedStagger      = 200 * time.Millisecond
	maxResponseBytes = 16 << 20
	windowBytes      = 8 << 20
)

// dialer reaches one node: the transport, TLS, and the token.
type dialer struct {
	options []grpc.DialOption
	dial    func(ctx context.Context, address string) (net.Conn, error)
	token   atomic.Pointer[string]
}

func newDialer(s *settings) *dialer {
	d := &dialer{options: []grpc.DialOption{
		grpc.WithTransportCredentials(s.security),
		// Only a call knows whether an attempt was made, so gRPC must make none of its own.
		grpc.WithDisableRetry(),
		grpc.WithNoProxy(),
		grpc.WithInitialWindowSize(windowBytes),
		grpc.WithInitialConnWindowSize(windowBytes),
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(maxResponseBytes)),
	}}
	if d.dial = s.dial; d.dial == nil {
		d.dial = func(ctx context.Context, address string) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, "tcp", address)
		}
	}
	d.token.Store(&s.token)
	return d
}

// connect adds the number of bytes that the connection reads to received.
func (d *dialer) connect(address string, received *atomic.Uint64) (*grpc.ClientConn, error) {
	dial := grpc.WithContextDialer(func(ctx context.Context, address string) (net.Conn, error) {
		conn, err := d.dial(ctx, address)
		if err != nil {
			return nil, err
		}
		if socket := socketOf(conn); socket != nil {
			tune(socket)
		}
		return countingConn{conn, received}, nil
	})
	return grpc.NewClient("passthrough:///"+address, append(slices.Clip(d.options), dial)...)
}

// socketOf looks through wrappers such as [tls.Conn]. It gives nil if it finds no socket.
func socketOf(conn net.Conn) syscall.RawConn {
	switch conn := conn.(type) {
	case syscall.Conn:
		socket, _ := conn.SyscallConn()
		return socket
	case interface{ NetConn() net.Conn }:
		return socketOf(conn.NetConn())
	default:
		return nil
	}
}

type countingConn struct {
	net.Conn
	received *atomic.Uint64
}

func (c countingConn) Read(buffer []byte) (int, error) {
	n, err := c.Conn.Read(buffer)
	c.received.Add(uint64(n))
	return n, err
}

// sign replaces the context's metadata, which may hold credentials that are meant for others.
func (d *dialer) sign(ctx context.Context) context.Context {
	bearer := "Bearer " + strings.TrimSpace(*d.token.Load())
	return metadata.NewOutgoingContext(ctx, metadata.Pairs("authorization", bearer))
}

// topology asks the nodes in order, without waiting long for a silent one, and takes the first
// answer.
func (d *dialer) topology(ctx context.Context, addresses []string) (*pb.Topology, *Error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type answer struct {
		topology *pb.Topology
		failure  *Error
	}
	answers := make(chan answer, len(addresses))
	failure := newError(ErrMalformed, ErrRefused, "give the address of at least one node")
	for asked, answered := 0, 0; answered < len(addresses); {
		if asked < len(addresses) {
			go func(address string) {
				topology, failure := d.askTopology(ctx, address)
				answers <- answer{topology, failure}
			}(addresses[asked])
			asked++
		}
		select {
		case got := <-answers:
			if got.failure == nil || got.failure.Fate == ErrRefused {
				return got.topology, got.failure
			}
			failure = got.failure
			answered++
		case <-time.After(seedStagger):
		}
	}
	failure.cause = ctx.Err()
	return nil, failure
}

func (d *dialer) askTopology(ctx context.Context, address string) (*pb.Topology, *Error) {
	ctx, cancel := context.WithTimeout(d.sign(ctx), dialTimeout)
	defer cancel()
	conn, err := d.connect(address, new(atomic.Uint64))
	if err != nil {
		return nil, connectionError(address, err, nil)
	}
	defer conn.Close()
	var trailer metadata.MD
	cluster := pb.NewClusterClient(conn)
	topology, err := cluster.GetTopology(ctx, &pb.GetTopologyRequest{}, grpc.Trailer(&trailer))
	if err != nil {
		return nil, connectionError(address, err, trailer)
	}
	return topology, nil
}
