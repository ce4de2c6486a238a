package edgeward

import "syscall"

// From linux/tcp.h, since Linux 6.15.
const (
	tcpRTOMaxMillis     = 44
	tcpRTOMinMicros     = 45
	tcpDelayedAckMicros = 46
)

// tune makes a lost packet cost milliseconds rather than 200. An older kernel refuses the options,
// and the connection works without them.
func tune(socket syscall.RawConn) {
	socket.Control(func(fd uintptr) {
		set := func(option, value int) bool {
			return syscall.SetsockoptInt(int(fd), syscall.IPPROTO_TCP, option, value) == nil
		}
		// The kernel wants two ticks at least, so the second is for those that tick every 10 ms.
		for _, micros := range []int{5000, 20000} {
			if set(tcpRTOMinMicros, micros) && set(tcpDelayedAckMicros, micros) {
				set(tcpRTOMaxMillis, 1000)
				return
			}
		}
	})
}
