package edgeward

import (
	"errors"
	"net"
	"syscall"
	"testing"
)

func TestSocketsRetransmitSoonWhereTheKernelCan(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	connection, err := dialTCP(t.Context(), listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer connection.Close()
	file, err := connection.(*net.TCPConn).File()
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	micros, err := syscall.GetsockoptInt(int(file.Fd()), syscall.IPPROTO_TCP, tcpRTOMinMicros)
	if !errors.Is(err, syscall.ENOPROTOOPT) && (err != nil || micros > 20000) {
		t.Fatalf("the least timeout is %d µs (%v)", micros, err)
	}
}
