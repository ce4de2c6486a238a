package faults

import (
	"bufio"
	"context"
	"fmt"
	"os"
	"regexp"
	"strings"
	"syscall"

	"edgeward.dev/audit/check"
	"edgeward.dev/audit/client"
	"edgeward.dev/audit/cluster"
	"edgeward.dev/audit/load"
	"edgeward.dev/audit/pb"
)

var joinToken = regexp.MustCompile(`ewjoin1-\S+`)

// join adds a node as docs/runbooks/membership.md says, while nodes crash or are cut off, and removes it again.
func (d *Director) join() {
	zone := d.zone()
	guest := d.Cluster.Invite(zone, d.RNG.IntN(3))[0]
	host, _, _ := strings.Cut(guest.ClientAddress, ":")
	listen := fmt.Sprintf("%s:%d", host, 7000+guest.ID)
	invite := d.Cluster.AsAdmin(context.Background(), d.Cluster.Binary, "cluster", "invite", "--secrets", d.Cluster.Path("secrets"), "--listen", listen, "--timeout", "60s")
	reader, writer, err := os.Pipe()
	cluster.Must(err)
	invite.Stdout, invite.Stderr = writer, writer
	cluster.Must(invite.Start())
	writer.Close()
	defer func() { invite.Process.Signal(syscall.SIGKILL); invite.Wait() }()
	token := make(chan string, 8)
	go func() {
		for lines := bufio.NewScanner(reader); lines.Scan(); {
			if found := joinToken.FindString(lines.Text()); found != "" {
				token <- found
			} else if lines.Text() != "" {
				d.say("invite: %s", lines.Text())
			}
		}
		close(token)
	}()
	d.Cluster.Joining(guest.ID, "--join", listen, "--token", <-token, "--site", guest.Site, "--advertise", guest.ClientAddress)
	victims := load.Pick(d.RNG, [][]int{nil, {d.leader(zone)}, d.Cluster.Zones[d.zone()], d.Cluster.All()})
	d.say("node %d joins, and %v crash", guest.ID, victims)
	d.Cluster.Start(guest.ID)
	d.nap(150)
	d.kill(victims...)
	d.nap(3000)
	d.Cluster.StartStopped()
	node, err := d.Cluster.DialGuest(guest.ID)
	cluster.Must(err)
	defer node.Conn.Close()
	status := &pb.NodeStatus{}
	if !d.insist(check.Membership, func() error {
		// It is refused while the cluster has no quorum, and its token must be good for another try.
		d.Cluster.Start(guest.ID)
		if err := node.Ask(client.Cluster+"GetStatus", &pb.GetStatusRequest{}, status); err != nil || status.Phase != pb.NodeStatus_PHASE_SERVING {
			return fmt.Errorf("n%d is %v: %v", guest.ID, status.Phase, err)
		}
		return nil
	}) {
		return
	}
	d.Cluster.Joined(guest.ID)
	d.Verdict.Require(check.Membership, status.Incarnation != 0 && int(status.Node) == guest.ID, "the new node has %v", status)
	d.linger()
	if d.mend() {
		d.remove([]int{guest.ID}, []int{guest.ID})
		d.loseOneMore(zone)
	}
}
