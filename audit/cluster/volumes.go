package cluster

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"time"
	"unsafe"
)

// This file has the faults that the kernel makes, and not the rules file. They need root.

// Isolate starts this program again with mounts and a network of its own, unless that has been done. The kernel
// takes both down when it ends.
func Isolate() error {
	const mark = "EDGEWARD_AUDIT_IS_ISOLATED"
	if os.Getenv(mark) != "" {
		run("ip", "link", "set", "lo", "up")
		return nil
	}
	unshare, err := exec.LookPath("unshare")
	if err != nil {
		return err
	}
	return syscall.Exec(unshare, append([]string{unshare, "--mount", "--net"}, os.Args...), append(os.Environ(), mark+"=yes"))
}

func run(words ...string) {
	if out, err := exec.Command(words[0], words[1:]...).CombinedOutput(); err != nil {
		panic(fmt.Sprintf("%v: %v: %s", words, err, out))
	}
}

func (l *Layout) volume(id int) string { return l.Path(fmt.Sprintf("n%d.volume", id)) }

func (l *Layout) image(id int) string { return l.volume(id) + ".image" }

// MountVolumes gives each node an ext4 in a sparse file.
func (l *Layout) MountVolumes() (unmount func()) {
	l.Volumes = true
	for id := range l.Nodes {
		Must(os.MkdirAll(l.volume(id), 0o755))
		run("truncate", "--size", "3G", l.image(id))
		run("mkfs.ext4", "-q", "-m0", "-b4096", "-N2048", "-E", "lazy_itable_init=1,lazy_journal_init=1", l.image(id))
		l.mount(id)
	}
	return func() {
		for id := range l.Nodes {
			run("umount", "--lazy", l.volume(id))
		}
	}
}

// mount has ext4 commit nothing on a timer, and flush nothing for a program that forgets to.
func (l *Layout) mount(id int) {
	run("mount", "-o", "loop,commit=3600,noauto_da_alloc,noinit_itable", l.image(id), l.volume(id))
}

// unmount waits for a process that is starting, which holds the audit's descriptors for a moment.
func (l *Layout) unmount(id int) {
	for range 100 {
		if exec.Command("umount", l.volume(id)).Run() == nil {
			return
		}
		time.Sleep(100 * time.Millisecond)
	}
	run("umount", l.volume(id))
}

// CutPower drops all that has not been synced from the volumes of nodes that were killed, as xfstests does.
func (l *Layout) CutPower(ids ...int) {
	const shutDown = 0x8004587d // EXT4_IOC_SHUTDOWN
	for _, id := range ids {
		root, err := os.Open(l.volume(id))
		Must(err)
		noLogFlush := uint32(2)
		if _, _, failure := syscall.Syscall(syscall.SYS_IOCTL, root.Fd(), shutDown, uintptr(unsafe.Pointer(&noLogFlush))); failure != 0 {
			panic(failure)
		}
		root.Close()
	}
	for _, id := range ids {
		l.unmount(id)
		l.mount(id)
	}
}

// Snapshot copies the volume of a node that is frozen.
func (l *Layout) Snapshot(id int) {
	run("fsfreeze", "--freeze", l.volume(id))
	defer run("fsfreeze", "--unfreeze", l.volume(id))
	run("cp", "--sparse=always", l.image(id), l.volume(id)+".snapshot")
}

// Revert puts the snapshot back, for a node that has ended.
func (l *Layout) Revert(id int) {
	l.unmount(id)
	Must(os.Rename(l.volume(id)+".snapshot", l.image(id)))
	l.mount(id)
}

// Fill has other files take all of a volume's blocks, or all of its inodes, but a few.
func (l *Layout) Fill(id int, inodes bool, left int) (free func()) {
	folder := filepath.Join(l.volume(id), "other")
	Must(os.Mkdir(folder, 0o755))
	if inodes {
		count := 0
		for os.WriteFile(filepath.Join(folder, strconv.Itoa(count)), nil, 0o644) == nil {
			count++
		}
		for n := range min(left, count) {
			Must(os.Remove(filepath.Join(folder, strconv.Itoa(n))))
		}
	} else {
		file, err := os.Create(filepath.Join(folder, "large"))
		Must(err)
		defer file.Close()
		var size int64
		for step := int64(1 << 30); step >= 4096; step /= 2 {
			for syscall.Fallocate(int(file.Fd()), 0, size, step) == nil {
				size += step
			}
		}
		Must(file.Truncate(size - 4096*int64(left)))
	}
	return func() { Must(os.RemoveAll(folder)) }
}

// FailCalls has one system call of some nodes fail with EIO until stop is called. No byte on a disk is changed.
func (p *Processes) FailCalls(call string, ids ...int) (stop func()) {
	var tracers []*exec.Cmd
	for _, id := range ids {
		p.running[id].mayFail.Store(true)
		p.Damaged = append(p.Damaged, id)
		tracer := exec.Command("strace", "-f", "-o", os.DevNull, "-e", "trace="+call, "-e", "inject="+call+":error=EIO", "-p", strconv.Itoa(p.running[id].Pid))
		Must(tracer.Start())
		tracers = append(tracers, tracer)
	}
	return func() {
		for _, tracer := range tracers {
			_ = tracer.Process.Signal(syscall.SIGTERM) // It ends by itself if its node does.
			_ = tracer.Wait()
		}
	}
}

// Narrow gives each direction of some nodes' peer ports a rate, until widen is called. Clients are not slowed.
func (l *Layout) Narrow(megabits int, ids ...int) (widen func()) {
	command := func(format string, args ...any) { run(strings.Fields(fmt.Sprintf(format, args...))...) }
	command("ip link set lo mtu 1500")
	command("tc qdisc add dev lo root handle 1: htb")
	class := 0
	for _, id := range ids {
		_, port, err := net.SplitHostPort(l.Nodes[id].PeerAddress)
		Must(err)
		for _, end := range []string{"sport", "dport"} {
			class++
			command("tc class add dev lo parent 1: classid 1:%d htb rate %dmbit quantum 60000", class, megabits)
			command("tc qdisc add dev lo parent 1:%d bfifo limit 200000", class)
			command("tc filter add dev lo parent 1: protocol ip u32 match ip %s %s 0xffff flowid 1:%d", end, port, class)
		}
	}
	return func() {
		command("tc qdisc del dev lo root")
		command("ip link set lo mtu 65536")
	}
}
