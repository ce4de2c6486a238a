//go:build !linux

package edgeward

import "syscall"

// tune has nothing to set: only Linux lets a socket choose its retransmission timers.
func tune(syscall.RawConn) {}
