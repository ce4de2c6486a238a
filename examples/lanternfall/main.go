// Lanternfall is a very small game on Edgeward, in four scenes. Start `edgeward demo`, load the
// variables that it prints, and run this. With the argument "sale", "craft" or "cheats" it plays that scene instead.
package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"slices"
	"time"

	"edgeward.dev/edgeward"
)

// world is two game servers. A real game has one at each site, serving the players nearby.
type world struct {
	paris, boston *edgeward.Client
	// Tells this evening's partitions from those of earlier runs.
	evening string
}

func main() {
	ctx, cancel := context.WithTimeout(context.Background(), 2*time.Minute)
	defer cancel()
	if err := play(ctx); err != nil {
		log.Fatal(err)
	}
}

func play(ctx context.Context) error {
	paris, err := edgeward.ConnectFromEnv(ctx, edgeward.WithSite("paris"))
	if err != nil {
		return err
	}
	defer paris.Close()
	boston, err := edgeward.ConnectFromEnv(ctx, edgeward.WithSite("boston"))
	if err != nil {
		return err
	}
	defer boston.Close()

	w := world{paris, boston, time.Now().Format("20060102-150405.000")}
	if slices.Contains(os.Args[1:], "sale") {
		return sell(ctx, w)
	}
	if slices.Contains(os.Args[1:], "craft") {
		return craft(ctx, paris)
	}
	if slices.Contains(os.Args[1:], "cheats") {
		return catchCheats(ctx, paris)
	}
	for _, scene := range []struct {
		title string
		play  func(context.Context, world) error
	}{
		{"An anchor", pinAnchor},
		{"A shared chest", shareChest},
		{"A match", playMatch},
		{"A gift", trade},
	} {
		fmt.Printf("\n== %s\n", scene.title)
		if err := scene.play(ctx, w); err != nil {
			return fmt.Errorf("%s: %w", scene.title, err)
		}
	}
	return nil
}

func (w world) name(thing string) string { return thing + "-" + w.evening }
