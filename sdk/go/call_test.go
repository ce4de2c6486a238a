package edgeward

import (
	"context"
	"errors"
	"net"
	"regexp"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	pb "edgeward.dev/edgeward/edgewardv1"
	"google.golang.org/protobuf/proto"
)

var (
	unavailable = failing(ErrUnavailable, ErrRetry)
	timedOut    = failing(ErrTimedOut, ErrUnknownOutcome)
	forbidden   = failing(ErrForbidden, ErrRefused)
)

func TestEveryAttemptIsTheSameWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		value := []byte("lit")
		replies := inTurn(hangUp, timedOut, freeze, failing(ErrOverloaded, ErrRetry), wrote(7))
		ada, cluster := connectToFakes(t, func(node uint32, call *pb.Call) *pb.Reply {
			value[0]++
			return replies(node, call)
		})
		if written, err := ada.Put(t.Context(), "lantern", value); err != nil || written.Version != 7 {
			t.Fatal(written, err)
		}
		calls := cluster.seen()
		for _, call := range calls {
			if write := call.GetTransact(); len(write.RequestId) == 0 || !proto.Equal(write, calls[0].GetTransact()) {
				t.Errorf("%v follows %v", call, calls[0])
			}
		}
	})
}

func TestAFateCoversEveryAttempt(t *testing.T) {
	for name, test := range map[string]struct {
		replies []*pb.Reply
		fate    Fate
	}{
		"refused":                     {[]*pb.Reply{forbidden}, ErrRefused},
		"refused after a lost reply":  {[]*pb.Reply{hangUp, forbidden}, ErrUnknownOutcome},
		"refused after a silence":     {[]*pb.Reply{freeze, forbidden}, ErrUnknownOutcome},
		"refused after a timeout":     {[]*pb.Reply{timedOut, unavailable, forbidden}, ErrUnknownOutcome},
		"too old":                     {[]*pb.Reply{failing(ErrRequestIDExpired, ErrUnknownOutcome)}, ErrUnknownOutcome},
		"a fate from a newer node":    {[]*pb.Reply{failing(ErrUnavailable, 9), forbidden}, ErrUnknownOutcome},
		"refused after being put off": {[]*pb.Reply{unavailable, forbidden}, ErrRefused},
	} {
		onFakeTime(t, name, func(t *testing.T) {
			ada, cluster := connectToFakes(t, inTurn(test.replies...))
			withoutHedges(ada)
			_, err := ada.Delete(t.Context(), "gold")
			calls, failed := cluster.seen(), new(Error)
			if !errors.As(err, &failed) {
				t.Fatal(err)
			}
			if !errors.Is(err, test.fate) || len(calls) != len(test.replies) {
				t.Fatalf("%v after %d attempts", err, len(calls))
			}
			if id := RequestID(calls[0].GetTransact().RequestId); test.fate == ErrUnknownOutcome && failed.RequestID != id {
				t.Errorf("it names %q instead of %q", failed.RequestID, id)
			}
		})
	}
}

func TestCancellingLeavesOnlyASentWriteInDoubt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var cancel context.CancelFunc
		ada, cluster := connectToFakes(t, func(uint32, *pb.Call) *pb.Reply { cancel(); return hold })
		fresh := func() (ctx context.Context) {
			cluster.mu.Lock()
			defer cluster.mu.Unlock()
			ctx, cancel = context.WithCancel(t.Context())
			return ctx
		}
		expect := func(err error, fate Fate) {
			t.Helper()
			if !errors.Is(err, fate) || !errors.Is(err, context.Canceled) {
				t.Errorf("%v is not a cancellation with %v", err, fate)
			}
		}
		ctx := fresh()
		_, err := ada.Delete(ctx, "gold")
		expect(err, ErrUnknownOutcome)
		_, err = ada.Delete(ctx, "gold")
		expect(err, ErrRetry)
		_, err = ada.Get(fresh(), "gold")
		expect(err, ErrRetry)
	})
}

func TestSilentNodesAreLeft(t *testing.T) {
	for name, test := range map[string]struct {
		silent int
		hedges bool
		within time.Duration
	}{
		"a node, by a hedge":    {1, true, 20 * time.Millisecond},
		"a node, with no hedge": {1, false, 140 * time.Millisecond},
		"the whole zone":        {3, true, 350 * time.Millisecond},
	} {
		onFakeTime(t, name, func(t *testing.T) {
			ada, _ := connectToFakes(t, inTurn(append(slices.Repeat([]*pb.Reply{freeze}, test.silent), wrote(1))...))
			if !test.hedges {
				withoutHedges(ada)
			}
			began := time.Now()
			if _, err := ada.Delete(t.Context(), "gold"); err != nil || time.Since(began) > test.within {
				t.Error(err, time.Since(began))
			}
		})
	}
}

func TestASiteThatShowsLifeButNeverGetsToACallIsLeft(t *testing.T) {
	onFakeTime(t, "for another in the zone", func(t *testing.T) {
		ada, cluster := connectToFakes(t, func(node uint32, _ *pb.Call) *pb.Reply {
			return map[uint32]*pb.Reply{0: hold, 1: hold, 2: wrote(1)}[node]
		})
		if _, err := ada.Delete(t.Context(), "gold"); err != nil || len(cluster.seen()) != 2 {
			t.Error(err, cluster.seen())
		}
	})
}

func TestWhatWouldBreakAStreamIsNeverSent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ada, cluster := connectToFakes(t, inTurn(wrote(1)))
		_, large := ada.Put(t.Context(), "map", make([]byte, 9<<20))
		_, long := ada.Transact(t.Context(), Do(make([]Action, 1<<16)...))
		_, garbled := ada.client.Partition("\xff", "ada").Get(t.Context(), "gold")
		for reason, err := range map[Reason]error{ErrRequestTooLarge: large, ErrTooManySteps: long, ErrMalformed: garbled} {
			if !errors.Is(err, reason) || !errors.Is(err, ErrRefused) {
				t.Errorf("%v is not %v", err, reason)
			}
		}
		if calls := cluster.seen(); len(calls) > 0 {
			t.Errorf("%d calls were sent", len(calls))
		}
	})
}

func TestCallsAreLimitedAndEndWithTheClient(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		sent, ended := make(chan bool, 100), make(chan error)
		ada, _ := connectToFakes(t, func(uint32, *pb.Call) *pb.Reply { sent <- true; return hold }, WithMaxPending(1))
		go func() {
			_, err := ada.Delete(t.Context(), "gold")
			ended <- err
		}()
		<-sent
		if _, err := ada.Get(t.Context(), "gold"); !errors.Is(err, ErrOverloaded) {
			t.Error(err)
		}
		ada.client.Close()
		if err := <-ended; !errors.Is(err, ErrUnknownOutcome) {
			t.Error(err)
		}
	})
}

func TestACrowdOfCallersDoesNotQueueAheadOfTheStreams(t *testing.T) {
	const crowd = 1000
	d, started := newDispatcher(nil, 0), make(chan *call, crowd)
	d.mu.Lock()
	for range crowd {
		go func() {
			c := newCall().(*call)
			d.start(c)
			started <- c
		}()
	}
	var calls []*call
	for patience := time.After(time.Minute); len(calls) < crowd-1; {
		select {
		case c := <-started:
			calls = append(calls, c)
		case <-patience:
			t.Fatalf("%d callers wait for the lock", crowd-len(calls))
		}
	}
	d.mu.Unlock()
	for _, c := range append(calls, <-started) {
		if result := <-c.done; !errors.Is(result.err, ErrOverloaded) {
			t.Fatal(result.err)
		}
	}
}

func TestOnlyAnUnansweredPingCountsAgainstANode(t *testing.T) {
	const ms = time.Millisecond
	p := keepalive{roundTrip: 2 * ms}
	p.noteHeard(time.Unix(0, 0), heardBatch, stakeCalls)
	for range 100 {
		if ping, grown := p.check(p.due, false); !ping || grown != sound {
			t.Fatalf("a node that answers pings is suspected: %+v", p)
		}
		p.noteHeard(p.pinged.Add(2*ms), heardPong, stakeCalls)
	}
	pinged := p.due
	p.check(pinged, false)
	paused := p
	for _, step := range []struct {
		after     time.Duration
		suspicion suspicion
	}{{6, sound}, {7, stalled}, {121, stalled}, {122, silent}, {2001, silent}, {2002, dead}} {
		if p.check(pinged.Add(step.after*ms), false); p.suspicion != step.suspicion {
			t.Errorf("%d ms after the ping: %+v", step.after, p)
		}
	}
	if paused.check(pinged.Add(time.Minute), false); paused.suspicion >= silent {
		t.Errorf("the client's own pause is held against the node: %+v", paused)
	}
}

// slowConn reads a megabyte a second.
type slowConn struct{ net.Conn }

func (c slowConn) Read(buffer []byte) (int, error) {
	n, err := c.Conn.Read(buffer[:min(len(buffer), 1000)])
	time.Sleep(time.Duration(n) * time.Microsecond)
	return n, err
}

func TestANodeIsNotSilentWhileALargeReplyArrives(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		slowly := func(s *settings) error {
			dial := s.dial
			s.dial = func(ctx context.Context, address string) (net.Conn, error) {
				conn, err := dial(ctx, address)
				return slowConn{conn}, err
			}
			return nil
		}
		large := &pb.GetResponse{Item: &pb.Item{Value: make([]byte, 500_000)}}
		ada, cluster := connectToFakes(t, inTurn(&pb.Reply{Response: &pb.Reply_Get{Get: large}}), slowly)
		if _, err := ada.Get(t.Context(), "map"); err != nil || len(cluster.seen()) != 1 {
			t.Error(err, len(cluster.seen()))
		}
		// The fake clock stops with the test, so no read may still be under way.
		ada.client.Close()
		time.Sleep(time.Second)
	})
}

func TestLargeWritesWaitForTheTransport(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ada, cluster := connectToFakes(t, inTurn(wrote(1)))
		var writers sync.WaitGroup
		for range 50 {
			writers.Go(func() {
				if _, err := ada.Put(t.Context(), "map", make([]byte, 50_000)); err != nil {
					t.Error(err)
				}
			})
		}
		if writers.Wait(); len(cluster.seen()) != 50 {
			t.Errorf("there were %d attempts", len(cluster.seen()))
		}
	})
}

func TestRequestIDsCarryTheirTime(t *testing.T) {
	uuid7 := regexp.MustCompile(`^[0-9a-f]{8}-[0-9a-f]{4}-7[0-9a-f]{3}-[89ab][0-9a-f]{3}-[0-9a-f]{12}$`)
	if id := NewRequestID(); !uuid7.MatchString(string(id)) || id == NewRequestID() {
		t.Error(id)
	}
	if id := NamedRequestID(time.UnixMilli(1798773589000), "order-42"); id != "1798773589000-order-42" {
		t.Error(id)
	}
}

func TestEveryAttemptAsksForTheSameName(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		issued := &pb.IssuePartitionResponse{Partition: []byte("duel~1"), Write: &pb.WriteResponse{Version: 1}}
		ada, cluster := connectToFakes(t, inTurn(hangUp, timedOut, &pb.Reply{Response: &pb.Reply_Issued{Issued: issued}}))
		match, err := ada.client.Issue(t.Context(), "local", "duel", time.Hour, []Action{Put("turn", nil)})
		if err != nil || match.Name() != "duel~1" || match.Written.Version != 1 {
			t.Fatal(match, err)
		}
		calls := cluster.seen()
		for _, call := range calls {
			issue := call.GetIssuePartition()
			if len(issue.RequestId) == 0 || issue.Zone != "home" || len(issue.Actions) != 1 || !proto.Equal(issue, calls[0].GetIssuePartition()) {
				t.Errorf("%v follows %v", call, calls[0])
			}
		}
	})
}
