package edgeward

import (
	"context"
	"errors"
	"net"
	"os"
	"syscall"
	"testing"
)

func TestACallersOwnSocketsRetransmitSoonWhereTheKernelCan(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	dialled := make(chan *os.File, 1)
	dial := func(ctx context.Context, address string) (net.Conn, error) {
		connection, err := net.Dial("tcp", address)
		if err == nil {
			file, _ := connection.(*net.TCPConn).File()
			dialled <- file
		}
		return connection, err
	}
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	go Connect(ctx, []string{listener.Addr().String()}, WithPlaintext(), WithDialer(dial))
	file := <-dialled
	defer file.Close()
	// The client has set up its socket by the time that it writes to it.
	accepted, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer accepted.Close()
	if _, err := accepted.Read(make([]byte, 1)); err != nil {
		t.Fatal(err)
	}
	micros, err := syscall.GetsockoptInt(int(file.Fd()), syscall.IPPROTO_TCP, tcpRTOMinMicros)
	if !errors.Is(err, syscall.ENOPROTOOPT) && (err != nil || micros > 20000) {
		t.Fatalf("the least timeout is %d µs (%v)", micros, err)
	}
}
