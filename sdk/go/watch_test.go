package edgeward

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	pb "edgeward.dev/edgeward/edgewardv1"
)

// changed is a step of a watch, whose one change puts a key, if one is given.
func changed(through uint64, key, value string) *pb.Reply {
	step := &pb.WatchResponse{Through: through}
	if key != "" {
		step.Changes = []*pb.Change{{Version: through, Edits: []*pb.Edit{{Key: []byte(key), Value: []byte(value)}}}}
	}
	return &pb.Reply{Response: &pb.Reply_Watch{Watch: step}}
}

func page(version uint64, key, value, next string) *pb.Reply {
	items := []*pb.Item{{Key: []byte(key), Value: []byte(value)}}
	return &pb.Reply{Response: &pb.Reply_Scan{Scan: &pb.ScanResponse{Version: version, Items: items, Next: []byte(next)}}}
}

func TestAWatchResumesWhereItWas(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		troubles := []*pb.Reply{hangUp, unavailable, freeze}
		ada, _ := connectToFakes(t, func(_ uint32, call *pb.Call) *pb.Reply {
			switch after := call.GetWatch().After; {
			case after == nil:
				return changed(5, "", "")
			case *after == 6 && len(troubles) > 0:
				defer func() { troubles = troubles[1:] }()
				return troubles[0]
			case *after < 8:
				return changed(*after+1, "gold", "1")
			default:
				return failing(ErrChangesGone, ErrRefused)
			}
		})
		var seen []uint64
		var end error
		for update, err := range ada.Watch(t.Context(), "") {
			seen, end = append(seen, update.Through), err
		}
		if !slices.Equal(seen, []uint64{5, 6, 7, 8, 0}) || !errors.Is(end, ErrChangesGone) {
			t.Error(seen, end)
		}
	})
}

func TestASnapshotMendsPagesFromDifferentVersions(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ada, _ := connectToFakes(t, func(_ uint32, call *pb.Call) *pb.Reply {
			switch scan, watch := call.GetScan(), call.GetWatch(); {
			case scan != nil && len(scan.Start) == 0:
				return page(1, "a", "old", "b")
			case scan != nil:
				return page(3, "b", "new", "")
			case watch.After == nil:
				return changed(1, "", "")
			default:
				return changed(*watch.After+1, []string{1: "a", 2: "b"}[*watch.After], "new")
			}
		})
		snapshot, err := ada.Snapshot(t.Context(), "")
		if err != nil || fmt.Sprintf("%d %s", snapshot.Version, snapshot.Items) != "3 map[a:new b:new]" {
			t.Error(snapshot, err)
		}
	})
}

func TestAMirrorThatFallsBehindStartsAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		now := uint64(1)
		ada, _ := connectToFakes(t, func(_ uint32, call *pb.Call) *pb.Reply {
			switch watch := call.GetWatch(); {
			case watch == nil:
				return page(now, "gold", fmt.Sprint(now), "")
			case watch.After == nil:
				return changed(now, "", "")
			case *watch.After == 1:
				now = 50
				return failing(ErrChangesGone, ErrRefused)
			default:
				return changed(51, "gold", "51")
			}
		})
		var seen []string
		for view, err := range ada.Mirror(t.Context(), "") {
			if err != nil {
				t.Fatal(err)
			}
			if seen = append(seen, string(view.Items["gold"])); len(seen) == 3 {
				break
			}
		}
		if !slices.Equal(seen, []string{"1", "50", "51"}) {
			t.Error(seen)
		}
	})
}

func TestAMirrorGoesOnFromThePageThatFailed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		firstPages, recovery := 0, time.Now().Add(3*time.Minute)
		ada, _ := connectToFakes(t, func(_ uint32, call *pb.Call) *pb.Reply {
			switch scan := call.GetScan(); {
			case scan == nil:
				return changed(1, "", "")
			case len(scan.Start) == 0:
				firstPages++
				return page(1, "a", "1", "b")
			case time.Now().Before(recovery):
				return unavailable
			default:
				return page(1, "b", "1", "")
			}
		})
		for view, err := range ada.Mirror(t.Context(), "") {
			if err != nil || len(view.Items) != 2 || firstPages != 1 {
				t.Error(view, err, firstPages)
			}
			break
		}
	})
}

func TestAMirrorWhoseSnapshotsCannotKeepUpSaysSo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		calls := 0
		ada, _ := connectToFakes(t, func(_ uint32, call *pb.Call) *pb.Reply {
			switch calls++; {
			case calls > 100:
				return failing(ErrForbidden, ErrRefused)
			case call.GetScan() != nil && len(call.GetScan().Start) == 0:
				return page(1, "a", "1", "b")
			case call.GetScan() != nil:
				return page(9, "b", "1", "")
			case call.GetWatch().After == nil:
				return changed(1, "", "")
			default:
				return failing(ErrChangesGone, ErrRefused)
			}
		})
		for _, err := range ada.Mirror(t.Context(), "") {
			if !errors.Is(err, ErrChangesGone) {
				t.Error(err)
			}
		}
	})
}
