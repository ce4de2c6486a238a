package edgeward

import (
	"context"
	"errors"

	pb "edgeward.dev/edgeward/edgewardv1"
)

// A transfer that was stored before level 4 is a parcel in its source and a ticket in its destination.
// Delivery uses the one ticket up, so a parcel without a ticket is an empty wrapper.
const (
	ticketedParcels = "~transfer/out/"
	tickets         = "~transfer/in/"
)

// redeem swaps the ticket for the item, and then deletes the parcel.
func (t Transfer) redeem(ctx context.Context) error {
	const keyIsFree = 1
	arrive := If(Exists(tickets+t.ID), Absent(t.Key)).Then(Delete(tickets+t.ID), Put(t.Key, t.Value))
	arrived, err := t.Destination.Transact(ctx, arrive)
	if unlessFinished(err) != nil {
		return interrupted(err)
	}
	if !arrived.Applied && arrived.FailedCondition == keyIsFree {
		return ErrBlocked
	}
	// The parcel goes even if the destination has finished. Somebody else may have delivered the item
	// before that, so giving it back could double it.
	if _, err := t.Source.Delete(ctx, ticketedParcels+t.ID); unlessFinished(err) != nil {
		return interrupted(err)
	}
	if err != nil {
		return ErrDestinationFinished
	}
	return nil
}

// unlessFinished lets a partition that has finished pass for one with no ticket and no parcel.
func unlessFinished(err error) error {
	if errors.Is(err, ErrFinished) {
		return nil
	}
	return err
}

// SweepTickets removes this partition's tickets for items that can no longer leave their sources,
// and counts them. They were left below level 4, by callers that crashed early.
func (p Partition) SweepTickets(ctx context.Context) (swept int, err error) {
	err = p.eachRecord(ctx, tickets, func(id string, ticket *pb.TransferRecord) error {
		source := p.client.Partition(ticket.Keyspace, string(ticket.Partition))
		// In this order: once the version is gone no parcel can appear, as it never comes back.
		item, err := source.Get(ctx, string(ticket.Key))
		if unlessFinished(err) != nil || item.Found && item.Version == ticket.Version {
			return err
		}
		// A source that has finished may have had the parcel, and its reader can still deliver it.
		if parcel, err := source.Get(ctx, ticketedParcels+id); err != nil || parcel.Found {
			return unlessFinished(err)
		}
		if _, err := p.Delete(ctx, tickets+id); err != nil {
			return err
		}
		swept++
		return nil
	})
	return swept, err
}
