// Timerload sets timers in the cluster that the EDGEWARD_ variables name, and prints how late a worker gets them.
// It fails unless each is paid exactly once.
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"edgeward.dev/edgeward"
)

var (
	waiting    = flag.Int("waiting", 0, "first set so many timers for tomorrow")
	partitions = flag.Int("partitions", 2000, "how many partitions have timers")
	rate       = flag.Int("rate", 1000, "timers a second")
	seconds    = flag.Int("seconds", 20, "for how long to set them")
	delay      = flag.Duration("delay", 3*time.Second, "their delay")
	payload    = flag.Int("payload", 16, "their size")
	sites      = flag.String("move-between", "", "move 20 partitions a second among these sites")
)

func check[T any](result T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return result
}

func main() {
	flag.Parse()
	ctx := context.Background()
	client := check(edgeward.ConnectFromEnv(ctx))
	player := func(n int) edgeward.Partition { return client.Partition("local", "timed-"+strconv.Itoa(n)) }
	body, counter := make([]byte, *payload), "paid-"+strconv.Itoa(rand.Int())
	forEachPlayer(func(n int) {
		actions := []edgeward.Action{edgeward.Add(counter, 0)}
		for left := *waiting / *partitions; left > 0 || len(actions) > 0; actions = nil {
			for ; left > 0 && len(actions) < 250; left-- {
				actions = append(actions, edgeward.Enqueue("load", body, 24*time.Hour))
			}
			check(player(n).Transact(ctx, edgeward.Do(actions...)))
		}
	})
	total := *rate * *seconds
	if total == 0 {
		return
	}
	fmt.Println("setting timers")
	began := time.Now()
	go func() {
		popular := rand.NewZipf(rand.New(rand.NewPCG(1, 2)), 1.1, 20, uint64(*partitions-1))
		for n := range total {
			time.Sleep(time.Until(began.Add(time.Duration(n) * time.Second / time.Duration(*rate))))
			at := player(int(popular.Uint64()))
			go insist(ctx, at, edgeward.Do(edgeward.Enqueue("load", body, *delay)))
			if names := strings.Split(*sites, ","); *sites != "" && n%max(*rate/20, 1) == 0 {
				go at.Move(ctx, names[rand.IntN(len(names))])
			}
		}
	}()
	late, repeats := work(ctx, client, total, counter)
	var paid atomic.Int64
	forEachPlayer(func(n int) {
		paid.Add(int64(check(strconv.Atoi(string(check(player(n).Get(ctx, counter)).Value)))))
	})
	slices.Sort(late)
	fmt.Printf("%d timers, %d paid, %d repeats; late by: least %v, p50 %v, p99 %v, most %v\n",
		total, paid.Load(), repeats, late[0], late[total/2], late[total*99/100], late[total-1])
	if paid.Load() != int64(total) {
		log.Fatal("a timer was not paid exactly once")
	}
}

// work gives how late each timer first came.
func work(ctx context.Context, client *edgeward.Client, total int, counter string) (late []time.Duration, repeats int) {
	var paying sync.WaitGroup
	defer paying.Wait()
	seen := map[string]bool{}
	for timer, err := range client.Timers(ctx, "local", "load", edgeward.TimerOptions{Limit: 1024}) {
		if check(0, err); seen[timer.Key] {
			repeats++
		} else {
			seen[timer.Key], late = true, append(late, time.Since(timer.Due).Round(time.Millisecond))
		}
		paying.Go(func() { insist(ctx, timer.Partition, timer.Acknowledge(edgeward.Add(counter, 1))) })
		if len(late) == total {
			break
		}
	}
	return late, repeats
}

func insist(ctx context.Context, at edgeward.Partition, transaction edgeward.Transaction) {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	check(at.Transact(ctx, transaction))
}

func forEachPlayer(do func(n int)) {
	var next atomic.Int64
	var all sync.WaitGroup
	for range 256 {
		all.Go(func() {
			for n := int(next.Add(1)); n <= *partitions; n = int(next.Add(1)) {
				do(n - 1)
			}
		})
	}
	all.Wait()
}
