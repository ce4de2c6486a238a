// Puppet lets the fault tests in crates/cli/tests/sdks drive this SDK. It reads orders as lines of
// JSON, carries them out side by side through the public API, and prints the answers.
// docs/internals/sdk-conformance.md describes both.
package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"edgeward.dev/edgeward"
)

type order struct {
	N            uint64
	Site         string
	At, To       [2]string
	Decider      *[2]string
	TimeoutMs    int64 `json:"timeout_ms"`
	Do           string
	Key          string
	ID           edgeward.RequestID
	Zone         string
	AtLeast      *step `json:"at_least"`
	Steps        []step
	TheirSteps   []step `json:"their_steps"`
	NewSite      string `json:"new_site"`
	DawdleMs     int64  `json:"dawdle_ms"`
	PageLength   uint32 `json:"page_length"`
	MaxAgeMs     *int64 `json:"max_age_ms"`
	LeastVersion uint64 `json:"least_version"`
	Writers      int
	Width        int
	DurationMs   int64 `json:"duration_ms"`
}

type step struct {
	Kind, Key string
	Number    int64
	Width     int
}

type answer struct {
	N               uint64   `json:"n"`
	Failure         *failure `json:"failure,omitempty"`
	Version         uint64   `json:"version"`
	FailedCondition *int     `json:"failed_condition,omitempty"`
	Results         []result `json:"results,omitempty"`
	Items           []item   `json:"items,omitempty"`
	Next            string   `json:"next,omitempty"`
	Changes         []change `json:"changes,omitempty"`
	Count           uint64   `json:"count"`
	AgeMs           int64    `json:"age_ms"`
}

type failure struct {
	Fate      string             `json:"fate"`
	Message   string             `json:"message"`
	RequestID edgeward.RequestID `json:"request_id"`
	BirthZone string             `json:"birth_zone"`
}

type result struct {
	Found bool  `json:"found"`
	Sum   int64 `json:"sum"`
	Item  item  `json:"item"`
}

type item struct {
	Key     string `json:"key"`
	Value   string `json:"value"`
	Version uint64 `json:"version"`
}

type change struct {
	Version uint64       `json:"version"`
	Edits   [][2]*string `json:"edits"`
}

// The first argument maps each node's address to its relay's, and the others are the clients' sites.
func main() {
	var relays map[string]string
	if err := json.Unmarshal([]byte(os.Args[1]), &relays); err != nil {
		log.Fatal(err)
	}
	viaRelay := edgeward.WithDialer(func(ctx context.Context, address string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "tcp", relays[address])
	})
	clients := map[string]*edgeward.Client{}
	for _, site := range os.Args[2:] {
		client, err := edgeward.ConnectFromEnv(context.Background(), edgeward.WithSite(site), viaRelay)
		if err != nil {
			log.Fatal(err)
		}
		clients[site] = client
	}
	var printing sync.Mutex
	for orders, answers := json.NewDecoder(os.Stdin), json.NewEncoder(os.Stdout); orders.More(); {
		var o order
		if err := orders.Decode(&o); err != nil {
			log.Fatal(err)
		}
		go obey(clients[o.Site], o, func(a answer, err error) {
			a.N, a.Failure = o.N, failureFrom(err)
			printing.Lock()
			defer printing.Unlock()
			if err := answers.Encode(a); err != nil {
				log.Fatal(err)
			}
		})
	}
}

func (o order) context() (context.Context, context.CancelFunc) {
	return context.WithTimeout(context.Background(), time.Duration(o.TimeoutMs)*time.Millisecond)
}

func obey(client *edgeward.Client, o order, tell func(answer, error)) {
	ctx, cancel := o.context()
	defer cancel()
	at, to := client.Partition(o.At[0], o.At[1]), client.Partition(o.To[0], o.To[1])
	switch o.Do {
	case "get":
		got, err := at.Get(ctx, o.Key)
		tell(answer{Version: got.AsOf, Results: []result{{Found: got.Found, Item: itemFrom(got.Item)}}}, err)
	case "scan":
		page, err := at.ScanPage(ctx, edgeward.Range{Start: o.Key, PageSize: o.PageLength})
		a := answer{Version: page.AsOf, Next: page.Next}
		for _, found := range page.Items {
			a.Items = append(a.Items, itemFrom(found))
		}
		tell(a, err)
	case "nearby":
		tell(readNearby(ctx, at, o))
	case "write":
		written, err := at.Transact(ctx, transaction(o), edgeward.WithRequestID(o.ID))
		tell(writtenAnswer(written), err)
	case "trade":
		theirs := client.Partition(o.To[0], o.To[1]).Part(transaction(order{Steps: o.TheirSteps}))
		options := []edgeward.WriteOption{edgeward.WithRequestID(o.ID)}
		if o.Decider != nil {
			options = append(options, edgeward.WithDecider(client.Partition(o.Decider[0], o.Decider[1])))
		}
		written, err := client.Trade(ctx, []edgeward.Part{at.Part(transaction(o)), theirs}, options...)
		tell(writtenAnswer(written), err)
	case "issue":
		issued, err := client.Issue(ctx, o.At[0], o.At[1], time.Hour, transaction(o).Actions,
			edgeward.WithRequestID(o.ID), edgeward.WithBirthZone(o.Zone))
		tell(answer{Next: issued.Name(), Version: issued.Written.Version}, err)
	case "outcome":
		written, decided, err := at.Outcome(ctx, o.ID)
		if err == nil && !decided {
			err = errors.New("it is not decided")
		}
		tell(writtenAnswer(written), err)
	case "watch":
		for update, err := range at.Watch(ctx, "") {
			tell(updateAnswer(update), err)
		}
	case "snapshot":
		if snapshot, err := at.Snapshot(context.Background(), ""); err != nil {
			tell(answer{}, err)
		} else {
			tell(answer{Count: uint64(len(snapshot.Items))}, nil)
		}
	case "move":
		_, err := at.Move(ctx, o.NewSite)
		tell(answer{}, err)
	case "garble":
		_, err := at.Move(ctx, "\xff")
		tell(answer{}, err)
	case "transfer":
		tell(answer{}, at.Transfer(ctx, o.Key, to, o.Key))
	case "begin":
		got, err := at.Get(ctx, o.Key)
		if err == nil {
			got.Key = o.Key
			_, err = at.BeginTransfer(ctx, got.Item, to, o.Key)
		}
		tell(answer{}, err)
	case "finish":
		transfers, err := at.UnfinishedTransfers(ctx)
		time.Sleep(time.Duration(o.DawdleMs) * time.Millisecond)
		for _, transfer := range transfers {
			err = errors.Join(err, transfer.Finish(ctx))
		}
		tell(answer{Count: uint64(len(transfers))}, err)
	case "work":
		for timer, err := range client.Timers(ctx, o.At[0], o.Key, edgeward.TimerOptions{Limit: 1}) {
			var paid edgeward.Written
			if err == nil {
				paid, err = timer.Partition.Transact(ctx, timer.Acknowledge(edgeward.Add("paid", 1)))
			}
			tell(answer{Version: paid.Version, Next: string(timer.Payload)}, err)
			break
		}
	case "sweep":
		swept, err := at.SweepTickets(ctx)
		tell(answer{Count: uint64(swept)}, err)
	case "retries":
		tell(answer{Count: client.Stats().Retries + client.Stats().Hedges}, nil)
	case "flood":
		tell(answer{Count: flood(client, o)}, nil)
	default:
		log.Fatalf("there is no order %q", o.Do)
	}
}

func readNearby(ctx context.Context, at edgeward.Partition, o order) (answer, error) {
	nearby := at.AtLeast(o.LeastVersion)
	if o.MaxAgeMs != nil {
		nearby = nearby.MaxAge(time.Duration(*o.MaxAgeMs) * time.Millisecond)
	}
	got, err := nearby.Get(ctx, o.Key)
	if err != nil {
		return answer{}, err
	}
	page, pageErr := nearby.ScanPage(ctx, edgeward.Range{})
	count, countErr := nearby.Count(ctx, edgeward.Range{})
	snapshot, err := nearby.Snapshot(ctx, "")
	if err = errors.Join(pageErr, countErr, err); err != nil {
		return answer{}, err
	}
	return answer{
		Version: min(got.AsOf, page.AsOf, snapshot.Version), AgeMs: min(got.Age, page.Age, snapshot.Age).Milliseconds(),
		Results: []result{{Found: got.Found, Item: itemFrom(got.Item)}}, Count: count,
	}, nil
}

// flood counts the puts that succeed while each writer makes one after another.
func flood(client *edgeward.Client, o order) uint64 {
	end := time.Now().Add(time.Duration(o.DurationMs) * time.Millisecond)
	value := bytes.Repeat([]byte("0"), o.Width)
	var count atomic.Uint64
	var writers sync.WaitGroup
	for writer := range o.Writers {
		own := client.Partition(o.At[0], fmt.Sprintf("%s-%d", o.At[1], writer))
		writers.Go(func() {
			for time.Now().Before(end) {
				ctx, cancel := o.context()
				if _, err := own.Put(ctx, "flood", value); err == nil {
					count.Add(1)
				}
				cancel()
			}
		})
	}
	writers.Wait()
	return count.Load()
}

func transaction(o order) (t edgeward.Transaction) {
	if least := o.AtLeast; least != nil {
		t = edgeward.If(edgeward.Integer(least.Key, edgeward.GreaterOrEqual, least.Number))
	}
	for _, s := range o.Steps {
		t.Actions = append(t.Actions, map[string]edgeward.Action{
			"put":     edgeward.Put(s.Key, fmt.Appendf(nil, "%0*d", s.Width, s.Number)),
			"delete":  edgeward.Delete(s.Key),
			"add":     edgeward.Add(s.Key, s.Number),
			"get":     edgeward.Get(s.Key),
			"enqueue": edgeward.Enqueue(s.Key, []byte(s.Key), time.Duration(s.Number)*time.Millisecond),
		}[s.Kind])
	}
	return t
}

func writtenAnswer(written edgeward.Written) answer {
	a := answer{Version: written.Version}
	if !written.Applied {
		a.FailedCondition = &written.FailedCondition
	}
	for _, r := range written.Results {
		a.Results = append(a.Results, result{r.Found, r.Sum, itemFrom(r.Item)})
	}
	return a
}

func updateAnswer(update edgeward.Update) answer {
	a := answer{Version: update.Through}
	for _, c := range update.Changes {
		told := change{Version: c.Version}
		for _, edit := range c.Edits {
			value := string(edit.Value)
			pair := [2]*string{&edit.Key, &value}
			if edit.Kind != edgeward.KeyPut {
				pair[1] = nil
			}
			told.Edits = append(told.Edits, pair)
		}
		a.Changes = append(a.Changes, told)
	}
	return a
}

func itemFrom(i edgeward.Item) item { return item{i.Key, string(i.Value), i.Version} }

func failureFrom(err error) *failure {
	if err == nil {
		return nil
	}
	f := &failure{Fate: "refused", Message: err.Error()}
	if errors.Is(err, edgeward.ErrUnknownOutcome) {
		f.Fate = "unknown"
	} else if errors.Is(err, edgeward.ErrRetry) {
		f.Fate = "retry"
	}
	if failed := new(edgeward.Error); errors.As(err, &failed) {
		f.RequestID, f.BirthZone = failed.RequestID, failed.BirthZone
	}
	return f
}
