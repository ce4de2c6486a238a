package edgeward

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	pb "edgeward.dev/edgeward/edgewardv1"
)

// Whatever becomes of the connections that were being opened with the old token, calls that begin
// after SetToken are judged by the new one.
func TestANewTokenOutranksConnectionsThatWereOpening(t *testing.T) {
	for name, verdict := range map[string]*pb.Error{
		"refused":  failing(ErrTokenExpired, ErrRefused).GetError(),
		"admitted": nil,
	} {
		onFakeTime(t, name, func(t *testing.T) {
			ada, cluster := connectToFakes(t, inTurn(wrote(1)))
			var opening atomic.Int32
			cluster.mu.Lock()
			cluster.admit = func(token string) *pb.Error {
				opening.Add(1)
				time.Sleep(50 * time.Millisecond)
				if token == "Bearer old" {
					return verdict
				}
				return nil
			}
			cluster.mu.Unlock()
			for ada.client.SetToken("old"); opening.Load() < 3; {
				time.Sleep(time.Millisecond)
			}
			ada.client.SetToken("new")
			_, err := ada.Delete(t.Context(), "gold")
			// The fake clock stops with the test, so no node may still be judging a token.
			time.Sleep(time.Second)
			cluster.mu.Lock()
			defer cluster.mu.Unlock()
			if err != nil || fmt.Sprint(cluster.tokens) != "[Bearer new]" {
				t.Error(err, cluster.tokens)
			}
		})
	}
}
