package main

import (
	"context"
	"fmt"
	"time"

	"edgeward.dev/edgeward"
)

// craft pays for a sword and sets its timer together, and then works until it has handed that sword out.
func craft(ctx context.Context, client *edgeward.Client) error {
	_, err := client.Partition("local", "ada").Transact(ctx, edgeward.Do(
		edgeward.Add("iron", -3),
		edgeward.Enqueue("forge", []byte("sword"), time.Second),
	))
	if err != nil {
		return err
	}
	for timer, err := range client.Timers(ctx, "local", "forge", edgeward.TimerOptions{}) {
		if err != nil {
			return err
		}
		// If this fails, the timer comes again after its lease.
		paid, err := timer.Partition.Transact(ctx, timer.Acknowledge(edgeward.Add(string(timer.Payload), 1)))
		if err == nil && paid.Applied {
			fmt.Printf("%s has her %s.\n", timer.Partition.Name(), timer.Payload)
			break
		}
	}
	return nil
}
