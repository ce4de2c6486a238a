package cluster

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"sync"
	"time"

	"edgeward.dev/audit/record"
)

// The founders keep their first file: the runbook says that they need no other.
const grownTopology = "grown.toml"

var operatorLog sync.Mutex

// Operate runs a command of the runbooks as an administrator, and kills it after a time. It returns
// what the command printed, and adds all that it said to operator.log.
func (l *Layout) Operate(limit time.Duration, args ...string) (string, error) {
	ctx, cancel := context.WithTimeout(context.Background(), limit)
	defer cancel()
	return l.OperateUntil(ctx, args...)
}

// OperateUntil is Operate for a command that is killed when a context ends.
func (l *Layout) OperateUntil(ctx context.Context, args ...string) (string, error) {
	var complaint strings.Builder
	command, start := l.AsAdmin(ctx, l.Binary, args...), record.Now()
	command.Stderr = &complaint
	out, err := command.Output()
	l.note(fmt.Sprintf("%.2f..%.2f edgeward %s => %v\n%.4000s%.4000s\n", start.Seconds(), record.Now().Seconds(), strings.Join(args, " "), err, out, &complaint))
	if err != nil {
		err = fmt.Errorf("edgeward %v: %w: %.600s", args, err, &complaint)
	}
	return strings.TrimSpace(string(out)), err
}

// ExitCode is that of the command which gave an error, or -1 if it was killed.
func ExitCode(err error) int {
	if exit := (*exec.ExitError)(nil); errors.As(err, &exit) {
		return exit.ExitCode()
	} else if err != nil {
		return -1
	}
	return 0
}

// AsAdmin is a program, not yet started, whose environment leads to the cluster.
func (l *Layout) AsAdmin(ctx context.Context, program string, args ...string) *exec.Cmd {
	token, err := l.AdminToken()
	Must(err)
	var addresses []string
	for _, node := range l.Nodes {
		addresses = append(addresses, node.ClientAddress)
	}
	command := exec.CommandContext(ctx, program, args...)
	command.Env = append(os.Environ(), "EDGEWARD_ADDRESS="+strings.Join(addresses, ","),
		"EDGEWARD_CA="+l.Path("secrets", "ca.pem"), "EDGEWARD_TOKEN="+token)
	return command
}

func (l *Layout) note(text string) {
	operatorLog.Lock()
	defer operatorLog.Unlock()
	file, err := os.OpenFile(l.Path("operator.log"), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o644)
	Must(err)
	defer file.Close()
	_, err = file.WriteString(text)
	Must(err)
}

// Backup runs a command that saves one backup in the folder given by --to, and returns where that
// is. It is empty if there was nothing to save.
func (l *Layout) Backup(limit time.Duration, args ...string) (string, error) {
	folder := l.NewFolder()
	if _, err := l.Operate(limit, append(args, "--to", folder)...); err != nil {
		Must(os.RemoveAll(folder))
		return "", err
	}
	entries, err := os.ReadDir(folder)
	if err != nil || len(entries) == 0 {
		return "", err
	}
	return folder + "/" + entries[0].Name(), nil
}

// NewZone is the number of a zone that the cluster has never had.
func (l *Layout) NewZone() int {
	next := len(l.Zones)
	for _, guest := range l.guests {
		next = max(next, guest.Zone+1)
	}
	return next
}

// Invite finds places for more nodes in a zone, one at each of the given sites.
func (l *Layout) Invite(zone int, sites ...int) []Node {
	host, _, err := net.SplitHostPort(l.Nodes[0].ClientAddress)
	Must(err)
	for _, site := range sites {
		l.guests = append(l.guests, l.newNode(len(l.Nodes)+len(l.guests), zone, site, host))
	}
	return l.guests[len(l.guests)-len(sites):]
}

// Add follows docs/running/membership.md for nodes that have been invited. It can be repeated.
func (p *Processes) Add(guests []Node) error {
	file := p.Path(grownTopology)
	Must(os.WriteFile(file, []byte(p.topology()), 0o644))
	if _, err := p.Operate(time.Minute, "cluster", "apply", file); err != nil {
		return err
	}
	text, err := p.Operate(time.Minute, "cluster", "topology")
	if err != nil {
		return err
	}
	Must(os.WriteFile(file, []byte(text), 0o644))
	for _, guest := range guests {
		if _, err := p.Command("certs", "issue", "--id", strconv.Itoa(guest.ID), "--topology", file, "--secrets", p.Path("secrets")); err != nil {
			return err
		}
		p.Start(guest.ID)
	}
	return nil
}
