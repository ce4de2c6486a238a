package main

import (
	"context"
	"fmt"
	"time"

	"edgeward.dev/edgeward"
)

// pinAnchor hangs a lantern on a bridge. An anchor is a place in the real world, so its partition
// should stay there, however many people look at it from afar.
func pinAnchor(ctx context.Context, w world) error {
	bridge := w.paris.Partition("local", w.name("pont-neuf"))
	if _, err := bridge.Put(ctx, "lantern/1", []byte("amber, on the third lamp post")); err != nil {
		return err
	}
	place, err := bridge.Pin(ctx, "paris")
	if err != nil {
		return err
	}
	fmt.Printf("The bridge is pinned to %s, in %s.\n", place.GetPinned(), place.Zone)

	// Both see the same lantern. One of them has to cross an ocean for it.
	for _, server := range []*edgeward.Client{w.paris, w.boston} {
		began := time.Now()
		lantern, err := server.Partition("local", bridge.Name()).Get(ctx, "lantern/1")
		if err != nil {
			return err
		}
		took := time.Since(began).Round(time.Millisecond)
		fmt.Printf("Seen from %s: %s (%v)\n", server.Site(), lantern.Value, took)
	}
	return nil
}
