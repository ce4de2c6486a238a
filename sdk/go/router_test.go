package edgeward

import (
	"strings"
	"testing"

	pb "edgeward.dev/edgeward/edgewardv1"
)

func TestARemovedNodesAddressIsNoSeedUntilAnotherNodeHasIt(t *testing.T) {
	wereListed := map[string]bool{}
	for _, step := range [][2]string{{"a", "a b balancer"}, {"b", "b balancer"}, {"a", "a balancer"}} {
		site := &pb.Topology_Site{Nodes: []*pb.Topology_Node{{ClientAddress: step[0]}}}
		topology := &pb.Topology{Zones: []*pb.Topology_Zone{{Sites: []*pb.Topology_Site{site}}}}
		usable := withoutRemoved([]string{"a", "b", "balancer"}, topology, wereListed)
		if got := strings.Join(usable, " "); got != step[1] {
			t.Errorf("with a node at %s the seeds are %q, not %q", step[0], got, step[1])
		}
	}
}
