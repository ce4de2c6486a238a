package edgeward

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	pb "edgeward.dev/edgeward/edgewardv1"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
)

const (
	// Enough for a handshake and a question across the world, with a packet lost.
	dialTimeout = 5 * time.Second
	// How long a seed may be silent before the next is asked too.
	seedStagger      = 200 * time.Millisecond
	maxResponseBytes = 16 << 20
	windowBytes      = 8 << 20
	// How many of one name's addresses are asked for the topology.
	mostAsks = 3
	// Every node's certificate has this name.
	anyNode = "edgeward"
)

// dialer reaches one node: the transport, TLS, and the token.
type dialer struct {
	options []grpc.DialOption
	dial    func(ctx context.Context, address string) (net.Conn, error)
	token   atomic.Pointer[string]
	seeds   []string
	// Nil with plaintext.
	roots *x509.CertPool
	// A [tls.ClientSessionCache] for each address, since one host may have several nodes.
	sessions sync.Map
	// Nil if the user dials.
	names *names
}

func newDialer(s *settings, seeds []string) *dialer {
	d := &dialer{seeds: seeds, roots: s.roots, options: []grpc.DialOption{
		// Only a call knows whether an attempt was made, so gRPC must make none of its own.
		grpc.WithDisableRetry(),
		grpc.WithNoProxy(),
		grpc.WithInitialWindowSize(windowBytes),
		grpc.WithInitialConnWindowSize(windowBytes),
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(maxResponseBytes)),
	}}
	if d.dial = s.dial; d.dial == nil {
		d.names = newNames()
		d.dial = d.names.dial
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
	security := grpc.WithTransportCredentials(d.security(address))
	return grpc.NewClient("passthrough:///"+address, append(slices.Clip(d.options), dial, security)...)
}

// security demands a certificate for the host that is dialled. At a seed it also accepts any node of
// the cluster, since that may be a tunnel or one name for them all.
func (d *dialer) security(address string) credentials.TransportCredentials {
	if d.roots == nil {
		return insecure.NewCredentials()
	}
	session, _ := d.sessions.LoadOrStore(address, tls.NewLRUClientSessionCache(1))
	config := &tls.Config{RootCAs: d.roots, MinVersion: tls.VersionTLS13, ClientSessionCache: session.(tls.ClientSessionCache)}
	if slices.Contains(d.seeds, address) {
		// The library's own check takes only one name, and this is its way to replace that.
		config.InsecureSkipVerify = true
		config.VerifyConnection = func(state tls.ConnectionState) error {
			leaf := state.PeerCertificates[0]
			wanted := x509.VerifyOptions{DNSName: anyNode, Roots: d.roots, Intermediates: x509.NewCertPool()}
			if leaf.VerifyHostname(anyNode) != nil {
				wanted.DNSName, _ = splitAddress(address)
			}
			for _, certificate := range state.PeerCertificates[1:] {
				wanted.Intermediates.AddCert(certificate)
			}
			_, err := leaf.Verify(wanted)
			return err
		}
	}
	return credentials.NewTLS(config)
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
	bearer := "Bearer " + trim(*d.token.Load())
	return metadata.NewOutgoingContext(ctx, metadata.Pairs("authorization", bearer))
}

// topology asks the nodes in order, without waiting long for a silent one, and takes the first
// answer, which comes with the address that gave it.
func (d *dialer) topology(ctx context.Context, addresses []string) (*pb.Topology, string, *Error) {
	return d.topologyWith(ctx, addresses, "")
}

// topologyWith insists on a site, unless that is empty. A node that lacks it asks the root, and
// refuses for good only if that lacks it too.
func (d *dialer) topologyWith(ctx context.Context, addresses []string, site string) (*pb.Topology, string, *Error) {
	return firstAnswer(ctx, addresses, seedStagger, func(ctx context.Context, address string) (*pb.Topology, *Error) {
		return d.askTopology(ctx, address, site)
	})
}

func firstAnswer(ctx context.Context, addresses []string, stagger time.Duration, ask func(context.Context, string) (*pb.Topology, *Error)) (*pb.Topology, string, *Error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type answer struct {
		topology *pb.Topology
		address  string
		failure  *Error
	}
	answers := make(chan answer, len(addresses))
	failure := newError(ErrMalformed, ErrRefused, "give the address of at least one node")
	for asked, answered := 0, 0; answered < len(addresses); {
		if asked < len(addresses) {
			go func(address string) {
				topology, failure := ask(ctx, address)
				answers <- answer{topology, address, failure}
			}(addresses[asked])
			asked++
		}
		select {
		case got := <-answers:
			if got.failure == nil || got.failure.Fate == ErrRefused {
				return got.topology, got.address, got.failure
			}
			failure = got.failure
			answered++
		case <-time.After(stagger):
		}
	}
	failure.cause = ctx.Err()
	return nil, "", failure
}

// askTopology asks several of a name's addresses, since it may stand for many nodes of which the
// first is frozen. No dial is charged for a slow resolver.
func (d *dialer) askTopology(ctx context.Context, address, site string) (*pb.Topology, *Error) {
	ask := func(ctx context.Context, address string) (*pb.Topology, *Error) {
		return d.askOnce(ctx, address, site)
	}
	if d.names == nil {
		return ask(ctx, address)
	}
	host, _ := splitAddress(address)
	ips, err := d.names.lookUp(ctx, host)
	if err != nil {
		return nil, connectionError(address, err, nil)
	}
	topology, _, failure := firstAnswer(ctx, slices.Repeat([]string{address}, min(len(ips), mostAsks)), time.Second, ask)
	return topology, failure
}

func (d *dialer) askOnce(ctx context.Context, address, site string) (*pb.Topology, *Error) {
	ctx, cancel := context.WithTimeout(d.sign(ctx), dialTimeout)
	defer cancel()
	if site != "" && !strings.ContainsFunc(site, func(it rune) bool { return it < ' ' || it > '~' }) {
		ctx = metadata.AppendToOutgoingContext(ctx, "edgeward-site", site)
	}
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
