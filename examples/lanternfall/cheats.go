package main

import (
	"context"
	"fmt"
	"strconv"

	"edgeward.dev/edgeward"
)

// mostLoot is more gold than any chest holds.
const mostLoot = 1000

// goldGained needs the feed's old values.
func goldGained(record edgeward.Record) (gained int) {
	for _, edit := range record.Edits {
		if edit.Key == "gold" {
			before, _ := strconv.Atoi(string(edit.OldValue))
			after, _ := strconv.Atoi(string(edit.Value))
			gained += after - before
		}
	}
	return gained
}

// catchCheats reports gold that came from nowhere, and then the first trade that passes it on.
func catchCheats(ctx context.Context, client *edgeward.Client) error {
	suspects := map[string]bool{}
	for batch, err := range client.Feed(ctx, "bank", "anti-cheat", edgeward.FeedOptions{}) {
		if err != nil {
			return err
		}
		for _, record := range batch.Records {
			gained := goldGained(record)
			if record.TradeID == "" && gained > mostLoot {
				suspects[record.Partition] = true
				fmt.Printf("%s got %d gold from nowhere, written by %s.\n", record.Partition, gained, record.Subject)
			} else if record.TradeID != "" && gained < 0 && suspects[record.Partition] {
				fmt.Printf("%s passed %d on to %s.\n", record.Partition, -gained, record.Partners[0].Partition)
				return nil
			}
		}
		batch.Ack()
	}
	return nil
}
