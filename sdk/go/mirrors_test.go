package edgeward

import (
	"errors"
	"iter"
	"testing"
	"testing/synctest"

	pb "edgeward.dev/edgeward/edgewardv1"
)

func TestMirrorsFollowAChangingSetAndARefusalEndsOnlyOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		scans := 0
		ada, cluster := connectToFakes(t, func(_ uint32, call *pb.Call) *pb.Reply {
			switch watch := call.GetWatch(); {
			case string(watch.GetPartition())+string(call.GetScan().GetPartition()) == "vault":
				return failing(ErrForbidden, ErrRefused)
			case watch == nil:
				scans++
				return page(1, "a", "old", "")
			case watch.After == nil:
				return changed(1, "", "")
			case *watch.After == 1:
				return changed(2, "b", "new")
			default:
				return hold
			}
		})
		mirrors := ada.client.MirrorMany(t.Context(), "local", "")
		next, stop := iter.Pull2(mirrors.Updates())
		defer stop()
		expect := func(name string, keys int) Mirrored {
			t.Helper()
			got, err, _ := next()
			if err != nil || got.Partition != name || len(got.Snapshot.Items) != keys {
				t.Fatal(got, err)
			}
			return got
		}
		mirrors.Set("one")
		first := expect("one", 1)
		// Its next copy is ready, and must not come.
		synctest.Wait()
		mirrors.Set("two")
		expect("two", 1)
		expect("two", 2)
		mirrors.Set("two", "vault")
		if got, err, _ := next(); got.Partition != "vault" || !errors.Is(err, ErrForbidden) {
			t.Error(got, err)
		}
		cluster.mu.Lock()
		defer cluster.mu.Unlock()
		if scans != 2 || len(first.Snapshot.Items) != 1 {
			t.Error(scans, first.Snapshot)
		}
	})
}
