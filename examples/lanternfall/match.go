package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"edgeward.dev/edgeward"
)

// playMatch has a spectator in Boston follow a match in Paris. When the match is over, it clears
// itself away.
func playMatch(ctx context.Context, w world) error {
	match, err := w.paris.Issue(ctx, "local", "match", time.Hour, []edgeward.Action{
		edgeward.Put("arena", []byte("the catacombs")),
	})
	if err != nil {
		return err
	}

	// The spectator takes a seat. Whatever happens after this version will reach it, in order.
	screen := w.boston.Partition("local", match.Name())
	seated, err := screen.Snapshot(ctx, "")
	if err != nil {
		return err
	}
	fmt.Printf("Tonight in %s.\n", seated.Items["arena"])

	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	refereed := make(chan error, 1)
	go func() {
		err := referee(ctx, match.Partition)
		if refereed <- err; err != nil {
			cancel()
		}
	}()
	watched := spectate(ctx, screen, seated.Version)
	return errors.Join(<-refereed, watched)
}

func referee(ctx context.Context, match edgeward.Partition) error {
	for _, round := range []edgeward.Transaction{
		edgeward.Do(edgeward.Add("score/ada", 10)),
		edgeward.Do(edgeward.PutFor("shield/bob", []byte("up"), 300*time.Millisecond)),
		edgeward.Do(edgeward.Add("score/bob", 15), edgeward.Add("score/ada", -5)),
	} {
		if _, err := match.Transact(ctx, round); err != nil {
			return err
		}
	}
	// The results stay on show for a moment. No server has to come back and delete them.
	_, err := match.Expire(ctx, 2*time.Second)
	return err
}

func spectate(ctx context.Context, match edgeward.Partition, version uint64) error {
	for update, err := range match.WatchAfter(ctx, "", version) {
		if err != nil {
			return err
		}
		for _, change := range update.Changes {
			for _, edit := range change.Edits {
				switch edit.Kind {
				case edgeward.KeyPut:
					fmt.Printf("%s is now %s.\n", edit.Key, edit.Value)
				case edgeward.KeyDeleted:
					fmt.Printf("%s has worn off.\n", edit.Key)
				case edgeward.PartitionDeleted:
					fmt.Println("The match has expired.")
					return nil
				}
			}
		}
	}
	return nil
}
