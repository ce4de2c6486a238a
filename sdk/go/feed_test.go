package edgeward

import (
	"errors"
	"slices"
	"sync"
	"testing"
	"testing/synctest"

	pb "edgeward.dev/edgeward/edgewardv1"
)

// farNode has three changes, and gives the first that has no receipt. The others have none.
type farNode struct {
	mu           sync.Mutex
	acknowledged byte
	left         []uint32
}

func (f *farNode) answer(_ uint32, call *pb.Call) *pb.Reply {
	f.mu.Lock()
	defer f.mu.Unlock()
	poll, response := call.GetFeed(), &pb.FeedResponse{WaitingPartitions: new(uint32)}
	if len(poll.Receipt) > 0 {
		f.acknowledged = max(f.acknowledged, poll.Receipt[0])
	}
	switch {
	case poll.Group != "stats":
		refusal := &pb.Error{Reason: pb.Reason_REASON_NO_SUCH_GROUP, Fate: pb.Fate_FATE_REFUSED}
		return &pb.Reply{Response: &pb.Reply_Error{Error: refusal}}
	case poll.LeaseMs != nil && *poll.LeaseMs == 0:
		f.left = append(f.left, poll.Node)
	case poll.Node != 3 || f.acknowledged == 3:
		return hold
	default:
		response.Records = []*pb.FeedRecord{{Version: uint64(f.acknowledged + 1)}}
		response.Receipt = []byte{f.acknowledged + 1}
	}
	return &pb.Reply{Response: &pb.Reply_Feed{Feed: response}}
}

func TestABatchComesAgainUntilItIsAcknowledgedAndTheLastReceiptIsSentAsTheLoopEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := &farNode{}
		partition, _ := connectToFakes(t, node.answer)
		var versions []uint64
		for batch, err := range partition.client.Feed(t.Context(), "local", "stats", FeedOptions{}) {
			if err != nil {
				t.Fatal(err)
			}
			if versions = append(versions, batch.Records[0].Version); len(versions) != 2 {
				batch.Ack()
			}
			if len(versions) == 3 {
				break
			}
		}
		node.mu.Lock()
		defer node.mu.Unlock()
		if slices.Sort(node.left); !slices.Equal(versions, []uint64{1, 2, 2}) || node.acknowledged != 2 || !slices.Equal(node.left, []uint32{0, 1, 2, 3}) {
			t.Fatalf("got %v, acknowledged %d, and left %v", versions, node.acknowledged, node.left)
		}
	})
}

func TestAFeedEndsWithARefusal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		partition, _ := connectToFakes(t, (&farNode{}).answer)
		for wanted, zones := range map[error][]string{ErrNoSuchGroup: {"away"}, ErrNoSuchSite: {"atlantis"}} {
			var errs []error
			for _, err := range partition.client.Feed(t.Context(), "local", "typo", FeedOptions{Zones: zones}) {
				errs = append(errs, err)
			}
			if len(errs) != 1 || !errors.Is(errs[0], wanted) {
				t.Fatalf("got %v, and not %v", errs, wanted)
			}
		}
	})
}
