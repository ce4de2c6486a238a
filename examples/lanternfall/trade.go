package main

import (
	"context"
	"fmt"

	"edgeward.dev/edgeward"
)

// trade sends a sword across the ocean, and then a map, with a crash half way. Inventories are
// regional, since players mind more about losing a sword than about waiting for one.
func trade(ctx context.Context, w world) error {
	ada := w.paris.Partition("regional", w.name("ada"))
	bob := w.paris.Partition("regional", w.name("bob"))
	if _, err := bob.Create(ctx, "boston"); err != nil {
		return err
	}
	loot := edgeward.Do(edgeward.Put("item/sword", []byte("+2")), edgeward.Put("item/map", []byte("torn")))
	if _, err := ada.Transact(ctx, loot); err != nil {
		return err
	}

	if err := ada.Transfer(ctx, "item/sword", bob, "item/sword"); err != nil {
		return err
	}
	if err := show(ctx, "After the gift", ada, bob); err != nil {
		return err
	}

	// The Paris server sends the map on its way, and "crashes" before it can call Finish.
	found, err := ada.Get(ctx, "item/map")
	if err != nil {
		return err
	}
	if _, err := ada.BeginTransfer(ctx, found.Item, bob, "item/map"); err != nil {
		return err
	}
	if err := show(ctx, "After the crash", ada, bob); err != nil {
		return err
	}

	// Ada logs in again, at a server that knows nothing of all that.
	if err := logIn(ctx, w.boston.Partition("regional", ada.Name())); err != nil {
		return err
	}
	return show(ctx, "After logging in", ada, bob)
}

func logIn(ctx context.Context, player edgeward.Partition) error {
	unfinished, err := player.UnfinishedTransfers(ctx)
	if err != nil {
		return err
	}
	for _, transfer := range unfinished {
		if err := transfer.Finish(ctx); err != nil {
			return err
		}
	}
	return nil
}

func show(ctx context.Context, when string, ada, bob edgeward.Partition) error {
	var held [2][]string
	for i, player := range []edgeward.Partition{ada, bob} {
		for item, err := range player.Scan(ctx, edgeward.Range{Prefix: "item/"}) {
			if err != nil {
				return err
			}
			held[i] = append(held[i], item.Key)
		}
	}
	fmt.Printf("%s, ada has %v and bob has %v.\n", when, held[0], held[1])
	return nil
}
