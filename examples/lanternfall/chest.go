package main

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"edgeward.dev/edgeward"
)

// shareChest lets a whole party grab at the same three potions. Nobody takes a lock, and exactly
// three are handed out.
func shareChest(ctx context.Context, w world) error {
	chest := w.paris.Partition("local", w.name("chest"))
	if _, err := chest.Put(ctx, "potions", []byte("3")); err != nil {
		return err
	}

	party := []string{"ada", "bob", "cyd", "dee", "eli"}
	failures := make([]error, len(party))
	var grabbing sync.WaitGroup
	for i, player := range party {
		grabbing.Go(func() { failures[i] = grabPotion(ctx, chest, player) })
	}
	grabbing.Wait()
	if err := errors.Join(failures...); err != nil {
		return err
	}

	contents, err := chest.Snapshot(ctx, "")
	if err != nil {
		return err
	}
	holders := len(contents.Items) - 1
	fmt.Printf("%d players hold a potion, and %s are left.\n", holders, contents.Items["potions"])
	return nil
}

// grabPotion checks and takes in one transaction. If a reply is lost, the SDK sends it again under
// the same request ID, so that nobody gets two.
func grabPotion(ctx context.Context, chest edgeward.Partition, player string) error {
	grab, err := chest.Transact(ctx,
		edgeward.If(edgeward.Integer("potions", edgeward.Greater, 0)).
			Then(edgeward.Add("potions", -1), edgeward.Add("held-by/"+player, 1)))
	if err != nil {
		return err
	}
	if grab.Applied {
		fmt.Printf("%s takes a potion, leaving %d.\n", player, grab.Results[0].Sum)
	} else {
		fmt.Printf("%s is too late.\n", player)
	}
	return nil
}
