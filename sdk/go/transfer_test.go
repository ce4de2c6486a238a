package edgeward

import (
	"errors"
	"testing"

	pb "edgeward.dev/edgeward/edgewardv1"
)

// A transfer is judged as a whole, and takes its ticket back only if the item can no longer leave.
// Its successes are tested against real nodes, in crates/cli/tests/sdks.
func TestATransferThatFailsAtEachStep(t *testing.T) {
	failedCondition := func(index uint32) *pb.Reply {
		return &pb.Reply{Response: &pb.Reply_Write{Write: &pb.WriteResponse{FailedCondition: &index}}}
	}
	ok, unknown := wrote(1), failing(ErrRequestIDExpired, ErrUnknownOutcome)
	for name, test := range map[string]struct {
		// One for each write that must be made.
		replies []*pb.Reply
		err     error
	}{
		"occupied":           {[]*pb.Reply{failedCondition(0)}, ErrOccupied},
		"expecting, unknown": {[]*pb.Reply{unknown}, ErrRetry},
		"changed":            {[]*pb.Reply{ok, failedCondition(1), ok}, ErrMissing},
		"departing, unknown": {[]*pb.Reply{ok, unknown}, ErrUnknownOutcome},
		"arriving, refused":  {[]*pb.Reply{ok, ok, forbidden}, ErrUnknownOutcome},
		"blocked":            {[]*pb.Reply{ok, ok, failedCondition(1)}, ErrBlocked},
		"already delivered":  {[]*pb.Reply{ok, ok, failedCondition(0), ok}, nil},
		"clearing, refused":  {[]*pb.Reply{ok, ok, ok, forbidden}, ErrUnknownOutcome},
	} {
		onFakeTime(t, name, func(t *testing.T) {
			next, results := inTurn(test.replies...), map[string]*pb.Reply{}
			ada, cluster := connectToFakes(t, func(node uint32, call *pb.Call) *pb.Reply {
				if call.GetGet() != nil {
					return &pb.Reply{Response: &pb.Reply_Get{Get: &pb.GetResponse{Item: &pb.Item{}}}}
				}
				id := string(call.GetTransact().RequestId)
				if results[id] == nil {
					results[id] = next(node, call)
				}
				return results[id]
			})
			err := ada.Transfer(t.Context(), "sword", ada.client.Partition("local", "bob"), "sword")
			cluster.mu.Lock()
			defer cluster.mu.Unlock()
			if !errors.Is(err, test.err) || len(results) != len(test.replies) {
				t.Errorf("%v after %d writes", err, len(results))
			}
		})
	}
}

func TestATransferKeepsItsItemWhenTheCallersBufferIsUsedAgain(t *testing.T) {
	onFakeTime(t, "begun", func(t *testing.T) {
		ada, _ := connectToFakes(t, func(uint32, *pb.Call) *pb.Reply { return wrote(1) })
		item := Item{Key: "sword", Value: []byte("sword +2"), Version: 1}
		transfer, err := ada.BeginTransfer(t.Context(), item, ada.client.Partition("local", "bob"), "sword")
		copy(item.Value, "to bob")
		if err != nil || string(transfer.Value) != "sword +2" {
			t.Errorf("%q is on its way: %v", transfer.Value, err)
		}
	})
}
