package edgeward

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"strings"

	pb "edgeward.dev/edgeward/edgewardv1"
	"google.golang.org/protobuf/proto"
)

// A transfer has four steps, which docs/reference/transfers.md specifies for every SDK:
//
//  1. Expect: put a ticket in the destination.
//  2. Depart: in the source, swap the item for a parcel that holds it.
//  3. Arrive: in the destination, swap the ticket for the item.
//  4. Clear: delete the parcel.
//
// Anyone may do the last two, any number of times and however late, because there is only ever one
// ticket.
const (
	parcels = "~transfer/out/"
	tickets = "~transfer/in/"
)

// Why a transfer did not finish. The item is in exactly one place, unless that has finished. Any
// other error has the fate of the transfer as a whole:
// with [ErrUnknownOutcome] the item is in the source, among
// its unfinished transfers, or in the destination, and with any other it has not moved.
var (
	// ErrMissing means that nothing was moved.
	ErrMissing = errors.New("edgeward: the item is not in the source, or changed as the transfer began")
	// ErrOccupied means that nothing was moved.
	ErrOccupied = errors.New("edgeward: the destination's key is in use")
	// ErrBlocked means that the item has left, and waits among the source's unfinished transfers.
	ErrBlocked = errors.New("edgeward: the destination's key came into use: free it, or choose another")
	// ErrDestinationFinished means that the item has left, and has ended with its destination unless
	// it had moved on from there.
	ErrDestinationFinished = errors.New("edgeward: the destination has finished, so the item may never have arrived")
)

// Transfer is an item that has left its source, and that may not have arrived yet.
type Transfer struct {
	// ID is unique among transfers.
	ID                  string
	Source, Destination Partition
	// Key is the key that it will have. Change it to get past [ErrBlocked].
	Key   string
	Value []byte
}

// Transfer moves the value of key to newKey in destination, exactly once. It arrives without its
// expiry. If the caller crashes, anyone can finish it: see [Partition.UnfinishedTransfers].
func (p Partition) Transfer(ctx context.Context, key string, destination Partition, newKey string) error {
	found, err := p.Get(ctx, key)
	if err != nil {
		return err
	}
	if !found.Found {
		return ErrMissing
	}
	transfer, err := p.BeginTransfer(ctx, found.Item, destination, newKey)
	if err != nil {
		return err
	}
	return transfer.Finish(ctx)
}

// BeginTransfer is the first half of [Partition.Transfer], for an item that was read from this
// partition. It leaves only if it is unchanged since, so the caller can check it first.
func (p Partition) BeginTransfer(ctx context.Context, item Item, destination Partition, newKey string) (Transfer, error) {
	id := string(NewRequestID())
	item.Value = bytes.Clone(item.Value) // The transfer outlives this call.
	ticket, ticketErr := p.encodeRecord(item.Key, nil, item.Version)
	parcel, parcelErr := destination.encodeRecord(newKey, item.Value, 0)
	if err := errors.Join(ticketErr, parcelErr); err != nil {
		return Transfer{}, newError(ErrBadName, ErrRefused, "the transfer cannot be encoded: %v", err)
	}

	expected, err := destination.Transact(ctx, If(Absent(newKey)).Then(Put(tickets+id, ticket)))
	if errors.Is(err, ErrUnknownOutcome) {
		// At worst this leaves a ticket that nothing will use.
		return Transfer{}, withFate(err, ErrRetry, "the transfer did not begin")
	} else if err != nil {
		return Transfer{}, err
	} else if !expected.Applied {
		return Transfer{}, ErrOccupied
	}

	depart := If(Exists(item.Key), Version(item.Key, Equal, item.Version)).
		Then(Delete(item.Key), Put(parcels+id, parcel))
	departed, err := p.Transact(ctx, depart)
	switch {
	case departed.Applied:
		return Transfer{ID: id, Source: p, Destination: destination, Key: newKey, Value: item.Value}, nil
	case errors.Is(err, ErrUnknownOutcome):
		// The item may yet leave, so its ticket must stay.
		return Transfer{}, interrupted(err)
	case err == nil:
		err = ErrMissing
	}
	// If this fails, the unused ticket is harmless, and SweepTickets removes it.
	_, _ = destination.Delete(ctx, tickets+id)
	return Transfer{}, err
}

// Finish delivers the item, unless somebody has, and clears up. It is safe to repeat and to race.
func (t Transfer) Finish(ctx context.Context) error {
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
	if _, err := t.Source.Delete(ctx, parcels+t.ID); unlessFinished(err) != nil {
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

// UnfinishedTransfers lists those that have left this partition, and that nobody has seen to the end.
func (p Partition) UnfinishedTransfers(ctx context.Context) ([]Transfer, error) {
	var transfers []Transfer
	err := p.eachRecord(ctx, parcels, func(id string, destination Partition, parcel *pb.TransferRecord) error {
		transfers = append(transfers, Transfer{id, p, destination, string(parcel.Key), parcel.Value})
		return nil
	})
	return transfers, err
}

// SweepTickets removes this partition's tickets for items that can no longer leave their sources,
// and counts them. They are left by callers that crashed early, and cost only their few bytes.
func (p Partition) SweepTickets(ctx context.Context) (swept int, err error) {
	err = p.eachRecord(ctx, tickets, func(id string, source Partition, ticket *pb.TransferRecord) error {
		// In this order: once the version is gone no parcel can appear, as it never comes back.
		item, err := source.Get(ctx, string(ticket.Key))
		if unlessFinished(err) != nil || item.Found && item.Version == ticket.Version {
			return err
		}
		// A source that has finished may have had the parcel, and its reader can still deliver it.
		if parcel, err := source.Get(ctx, parcels+id); err != nil || parcel.Found {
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

func (p Partition) eachRecord(
	ctx context.Context,
	prefix string,
	visit func(id string, otherEnd Partition, record *pb.TransferRecord) error,
) error {
	for item, err := range p.Scan(ctx, Range{Prefix: prefix}) {
		if err != nil {
			return err
		}
		var record pb.TransferRecord
		if proto.Unmarshal(item.Value, &record) != nil {
			return newError(ErrMalformed, ErrRefused, "%s in %v is not a transfer's record", item.Key, p)
		}
		otherEnd := p.client.Partition(record.Keyspace, string(record.Partition))
		if err := visit(strings.TrimPrefix(item.Key, prefix), otherEnd, &record); err != nil {
			return err
		}
	}
	return nil
}

func (p Partition) encodeRecord(key string, value []byte, version uint64) ([]byte, error) {
	return proto.Marshal(&pb.TransferRecord{
		Keyspace: p.keyspace, Partition: []byte(p.name), Key: []byte(key), Value: value, Version: version,
	})
}

// interrupted keeps one step's "not applied" from passing for the whole transfer's.
func interrupted(err error) error {
	return withFate(err, ErrUnknownOutcome, "the transfer was interrupted, and anyone may finish it")
}

func withFate(err error, fate Fate, what string) error {
	var step *Error
	if !errors.As(err, &step) {
		return err
	}
	message := fmt.Sprintf("%s: %s", what, step.Message)
	return &Error{Reason: step.Reason, Fate: fate, Message: message, cause: step.cause}
}
