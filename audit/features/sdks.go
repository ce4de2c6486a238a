package features

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"sync/atomic"

	"edgeward.dev/audit/check"
	"edgeward.dev/audit/client"
	"edgeward.dev/audit/cluster"
	"edgeward.dev/audit/load"
	"edgeward.dev/audit/pb"
	"edgeward.dev/audit/record"
)

// startSDKs has each SDK read, write, move and watch a partition of each class, which is then judged as the load's
// own are. So a write that an SDK retries must apply once, its fate must cover every attempt, and each call must
// end by its deadline.
func startSDKs(r *Run) (func(), error) {
	routes := map[string]string{}
	for _, node := range r.Layout.Nodes {
		routes[node.ClientAddress] = node.ClientAddress
	}
	routed, err := json.Marshal(routes)
	cluster.Must(err)
	var finishes []func()
	for n, sdk := range r.sdks {
		site := r.Layout.Nodes[n*4%len(r.Layout.Nodes)].Site
		words := []string{"sdk/" + sdk + "/driver", string(routed), site}
		if sdk == "rust" {
			words = []string{r.Layout.Binary, "lab", "driver", string(routed), site}
		}
		command := r.Layout.AsAdmin(context.Background(), words[0], words[1:]...)
		command.Stderr = os.Stderr
		driver, err := client.Drive(sdk, site, command)
		if err != nil {
			return nil, err
		}
		var watched []func()
		for _, keyspace := range readyMade {
			finish, err := r.useSDK(driver, r.Newcomer(keyspace, "sdk-"+sdk))
			if err != nil {
				return nil, fmt.Errorf("%s: %w", sdk, err)
			}
			watched = append(watched, finish)
		}
		finishes = append(finishes, func() {
			load.Each(watched, func(finish func()) { finish() })
			driver.Close()
		})
	}
	return func() { load.Each(finishes, func(finish func()) { finish() }) }, nil
}

// useSDK returns what waits for the watcher to reach the last version.
func (r *Run) useSDK(driver *client.Driver, p *load.Partition) (finish func(), err error) {
	var through atomic.Int64
	through.Store(-1)
	watch := &record.Watch{}
	p.Watches = append(p.Watches, watch)
	driver.Watch(p.Partition, func(response *pb.WatchResponse) {
		watch.Responses, watch.Arrivals = append(watch.Responses, response), append(watch.Arrivals, record.Now())
		through.Store(int64(response.Through))
	}, func(why string) {
		r.verdict.Require(check.Watches, false, "the watch of %v ended at %v: %s", p, record.Now(), why)
	})
	// The driver may have to be built first.
	for tries := 0; !load.Eventually(func() bool { return through.Load() >= 0 }); tries++ {
		if tries == 5 {
			return nil, fmt.Errorf("%v could not be watched on a healthy cluster", p)
		}
	}
	note := func(attempt *record.Attempt) { p.Update(func() { p.Attempts = append(p.Attempts, attempt) }) }
	var values atomic.Int64
	for range 2 {
		r.repeat(3, func(rng *rand.Rand) {
			key, id := load.Pick(rng, record.Registers[:3]), r.NewID()
			call := get(p, load.Pick(rng, record.Registers[:]))
			if draw := rng.IntN(50); draw == 0 {
				call = move(p, load.Pick(rng, r.Layout.Nodes).Site)
			} else if draw < 35 {
				read := &pb.Action{Kind: &pb.Action_Get_{Get: &pb.Action_Get{Key: []byte(key)}}}
				call = transaction(p, id, nil, []*pb.Action{read, put(key, fmt.Append(nil, values.Add(1))), add(record.Counter), add(record.ReceiptPrefix + string(id))})
			}
			call.TimeoutMs = load.Pick(rng, []uint32{5, 60, 700, 3000, 3000, 10_000})
			attempt, inDoubt := driver.Do(p.Partition, call)
			// A driver gives no reason, without which a move's refusal cannot be judged.
			if call.GetMove() == nil || attempt.Reply.GetError().GetFate() != pb.Fate_FATE_REFUSED {
				note(attempt)
			}
			if write := call.GetTransact(); write != nil && attempt.Reply.GetError() != nil && !attempt.NotApplied() {
				if r.verdict.Require(check.GivenIDs, inDoubt != "", "%v names no ID", attempt); inDoubt != "" {
					if outcome := driver.Outcome(p.Partition, write, inDoubt); outcome != nil {
						note(outcome)
					}
				}
			}
		})
	}
	return func() {
		load.Eventually(func() bool { return p.Last == nil || through.Load() >= int64(p.Last.Version) })
	}, nil
}
