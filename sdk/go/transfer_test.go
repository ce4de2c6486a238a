package edgeward

import (
	"errors"
	"strings"
	"testing"

	pb "edgeward.dev/edgeward/edgewardv1"
)

// A transfer is judged as a whole. Its successes are tested against real nodes, in crates/cli/tests/sdks.
func TestATransferThatFailsAtEachStep(t *testing.T) {
	failedCondition := func(index uint32) *pb.Reply {
		return &pb.Reply{Response: &pb.Reply_Write{Write: &pb.WriteResponse{FailedCondition: &index}}}
	}
	ok, unknown := wrote(1), failing(ErrRequestIDExpired, ErrUnknownOutcome)
	finished := failing(ErrFinished, ErrRefused)
	for name, test := range map[string]struct {
		// One for each trade that must be made.
		replies []*pb.Reply
		// The prefix of the record that the source then has, and its value.
		has, says string
		err       error
	}{
		"changed":             {[]*pb.Reply{failedCondition(1)}, "", "", ErrMissing},
		"occupied":            {[]*pb.Reply{failedCondition(4)}, "", "", ErrOccupied},
		"packing, refused":    {[]*pb.Reply{forbidden}, "", "", ErrRefused},
		"packing, unknown":    {[]*pb.Reply{unknown}, "", "", ErrUnknownOutcome},
		"delivering, refused": {[]*pb.Reply{ok, forbidden}, parcels, "", ErrUnknownOutcome},
		"blocked":             {[]*pb.Reply{ok, failedCondition(1)}, parcels, "", ErrBlocked},
		"already delivered":   {[]*pb.Reply{ok, failedCondition(1)}, receipts, receiptDelivered, nil},
		"returned":            {[]*pb.Reply{ok, finished, ok}, receipts, receiptReturned, ErrDestinationFinished},
		"source finished":     {[]*pb.Reply{ok, finished, finished}, "", "", ErrUnknownOutcome},
		"no trace":            {[]*pb.Reply{ok, failedCondition(0)}, "", "", ErrUnknownOutcome},
	} {
		onFakeTime(t, name, func(t *testing.T) {
			next, results := inTurn(test.replies...), map[string]*pb.Reply{}
			ada, cluster := connectToFakes(t, func(node uint32, call *pb.Call) *pb.Reply {
				if get := call.GetGet(); get != nil {
					found := &pb.GetResponse{}
					if test.has != "" && strings.HasPrefix(string(get.Key), test.has) {
						found.Item = &pb.Item{Value: []byte(test.says)}
					}
					return &pb.Reply{Response: &pb.Reply_Get{Get: found}}
				}
				id := string(call.GetTrade().RequestId)
				if results[id] == nil {
					results[id] = next(node, call)
				}
				return results[id]
			})
			transfer, err := ada.BeginTransfer(t.Context(), Item{Key: "sword"}, ada.client.Partition("local", "bob"), "sword")
			if err == nil {
				err = transfer.Finish(t.Context())
			}
			cluster.mu.Lock()
			defer cluster.mu.Unlock()
			if !errors.Is(err, test.err) || len(results) != len(test.replies) {
				t.Errorf("%v after %d trades", err, len(results))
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
