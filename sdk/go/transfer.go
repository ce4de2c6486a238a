package edgeward

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	pb "edgeward.dev/edgeward/edgewardv1"
	"google.golang.org/protobuf/proto"
)

// An item is always in exactly one partition, and leaves it only by a trade. Between the two halves of
// a transfer it waits in its source, in a parcel. The trade that delivers it uses the parcel up, so
// anyone may try that, any number of times and however late. docs/reference/transfers.md specifies
// this for every SDK.
const (
	parcels     = "~transfer/held/"
	receipts    = "~transfer/done/"
	receiptLife = 10 * time.Minute
	// What a receipt says.
	receiptDelivered = "delivered"
	receiptReturned  = "returned"
)

// Why a transfer did not finish. The item is in exactly one partition, unless it has ended with that.
// Any other error has the fate of the transfer as a whole: with [ErrUnknownOutcome] the item is in the
// source, among its unfinished transfers, or in the destination, and with any other it has not moved.
var (
	// ErrMissing means that nothing was moved.
	ErrMissing = errors.New("edgeward: the item is not in the source, or changed as the transfer began")
	// ErrOccupied means that nothing was moved.
	ErrOccupied = errors.New("edgeward: the destination's key is in use")
	// ErrBlocked means that the item waits among the source's unfinished transfers.
	ErrBlocked = errors.New("edgeward: the destination's key came into use: free it, or choose another")
	// ErrDestinationFinished means that the item is back at its old key. While that is in use, it stays
	// among the unfinished transfers.
	ErrDestinationFinished = errors.New("edgeward: the destination has finished, and takes no item")
)

// Transfer is an item that was put in a parcel, and that may not have arrived yet.
type Transfer struct {
	// ID is unique among transfers.
	ID                  string
	Source, Destination Partition
	// Key is the key that it will have. Change it to get past [ErrBlocked].
	Key   string
	Value []byte
	// SourceKey is the key that it had. A parcel that has a ticket does not say.
	SourceKey string
}

// Transfer moves the value of key to newKey in destination, by one trade. It arrives without its expiry.
func (p Partition) Transfer(ctx context.Context, key string, destination Partition, newKey string) error {
	found, err := p.Get(ctx, key)
	if err != nil {
		return err
	}
	if !found.Found {
		return ErrMissing
	}
	return p.sendItem(ctx, takeItem(found.Item), destination, If(Absent(newKey)).Then(Put(newKey, found.Value)))
}

// BeginTransfer puts an item that was read from this partition in a parcel, for [Transfer.Finish]. It
// does so only if the item is unchanged since, so the caller can check it first. If the caller
// crashes, anyone can finish: see [Partition.UnfinishedTransfers].
func (p Partition) BeginTransfer(ctx context.Context, item Item, destination Partition, newKey string) (Transfer, error) {
	id := string(NewRequestID())
	value := bytes.Clone(item.Value) // The transfer outlives this call.
	record, err := proto.Marshal(&pb.TransferRecord{
		Keyspace: destination.keyspace, Partition: []byte(destination.name), Key: []byte(newKey), Value: value,
		SourceKeyspace: p.keyspace, SourceKey: []byte(item.Key),
	})
	if err != nil {
		return Transfer{}, newError(ErrBadName, ErrRefused, "the transfer cannot be encoded: %v", err)
	}
	// It is a trade, and no smaller than the one that will deliver. So what would refuse that refuses this.
	pack := takeItem(item).Then(Put(parcels+id, record))
	pack.Conditions = append(pack.Conditions, Absent(parcels+id), Absent(receipts+id))
	if err := p.sendItem(ctx, pack, destination, If(Absent(newKey))); err != nil {
		return Transfer{}, err
	}
	return Transfer{id, p, destination, newKey, value, item.Key}, nil
}

// Finish delivers the item, unless somebody has. It is safe to repeat and to race. Ten minutes after
// somebody else has finished, or once the source is gone, it can only say [ErrUnknownOutcome].
func (t Transfer) Finish(ctx context.Context) error {
	if t.SourceKey == "" {
		return t.redeem(ctx)
	}
	obstacle := ErrBlocked
	unpacked, err := t.unpack(ctx, t.Destination, t.Key, receiptDelivered)
	if unpacked.Applied {
		return nil
	} else if errors.Is(err, ErrFinished) || errors.Is(err, ErrNoSuchKeyspace) {
		// If it is the source that is gone, this fails too.
		obstacle = ErrDestinationFinished
		_, err = t.unpack(ctx, t.Source, t.SourceKey, receiptReturned)
	}
	if err != nil {
		return interrupted(err)
	}
	// The failed condition does not tell, since a key in use may be this item's. The receipt is read
	// second, as it replaces the parcel.
	if parcel, err := t.Source.Get(ctx, parcels+t.ID); err != nil {
		return interrupted(err)
	} else if parcel.Found {
		return obstacle
	}
	switch receipt, err := t.Source.Get(ctx, receipts+t.ID); {
	case err != nil:
		return interrupted(err)
	case !receipt.Found:
		return newError(ErrRequestIDExpired, ErrUnknownOutcome, "the source has neither the parcel nor its receipt")
	case string(receipt.Value) != receiptDelivered:
		return ErrDestinationFinished
	}
	return nil
}

// unpack swaps the parcel for a receipt and the item, if the parcel is there and the key is free.
func (t Transfer) unpack(ctx context.Context, to Partition, key, says string) (Written, error) {
	leave := If(Exists(parcels+t.ID)).Then(Delete(parcels+t.ID), PutFor(receipts+t.ID, []byte(says), receiptLife))
	return t.Source.tradeWith(ctx, leave, to, If(Absent(key)).Then(Put(key, t.Value)))
}

// UnfinishedTransfers lists those whose parcels are in this partition.
func (p Partition) UnfinishedTransfers(ctx context.Context) ([]Transfer, error) {
	var transfers []Transfer
	add := func(id string, parcel *pb.TransferRecord) error {
		transfers = append(transfers, p.transferOf(id, parcel))
		return nil
	}
	err := p.eachRecord(ctx, ticketedParcels, add)
	if err == nil {
		err = p.eachRecord(ctx, parcels, add)
	}
	return transfers, err
}

func (p Partition) transferOf(id string, parcel *pb.TransferRecord) Transfer {
	destination := p.client.Partition(parcel.Keyspace, string(parcel.Partition))
	t := Transfer{id, p, destination, string(parcel.Key), parcel.Value, string(parcel.SourceKey)}
	// A parcel that was copied to another keyspace must not deliver a second item outside the copy.
	switch {
	case t.SourceKey == "" || parcel.SourceKeyspace == p.keyspace:
	case parcel.Keyspace == parcel.SourceKeyspace:
		t.Destination = p.client.Partition(p.keyspace, destination.name)
	default:
		t.Destination, t.Key = p, t.SourceKey
	}
	return t
}

// takeItem deletes an item, if it is as it was read.
func takeItem(item Item) Transaction {
	return If(Exists(item.Key), Version(item.Key, Equal, item.Version)).Then(Delete(item.Key))
}

// sendItem is the trade that takes an item from its key.
func (p Partition) sendItem(ctx context.Context, own Transaction, destination Partition, theirs Transaction) error {
	switch sent, err := p.tradeWith(ctx, own, destination, theirs); {
	case errors.Is(err, ErrUnknownOutcome):
		return interrupted(err)
	case err != nil || sent.Applied:
		return err
	case sent.FailedCondition < len(own.Conditions):
		return ErrMissing
	}
	return ErrOccupied
}

// tradeWith makes a trade with other, which may be this partition.
func (p Partition) tradeWith(ctx context.Context, own Transaction, other Partition, theirs Transaction) (Written, error) {
	if p.keyspace != other.keyspace || p.name != other.name {
		return p.client.Trade(ctx, []Part{p.Part(own), other.Part(theirs)})
	}
	both := Transaction{slices.Concat(own.Conditions, theirs.Conditions), slices.Concat(own.Actions, theirs.Actions)}
	return p.client.Trade(ctx, []Part{p.Part(both)})
}

func (p Partition) eachRecord(ctx context.Context, prefix string, visit func(id string, record *pb.TransferRecord) error) error {
	for item, err := range p.Scan(ctx, Range{Prefix: prefix}) {
		if err != nil {
			return err
		}
		var record pb.TransferRecord
		if proto.Unmarshal(item.Value, &record) != nil {
			return newError(ErrMalformed, ErrRefused, "%s in %v is not a transfer's record", item.Key, p)
		}
		if err := visit(strings.TrimPrefix(item.Key, prefix), &record); err != nil {
			return err
		}
	}
	return nil
}

// interrupted keeps one step's "not applied" from passing for the whole transfer's.
func interrupted(err error) error {
	var step *Error
	if !errors.As(err, &step) {
		return err
	}
	message := fmt.Sprintf("the transfer was interrupted, and anyone may finish it: %s", step.Message)
	return &Error{Reason: step.Reason, Fate: ErrUnknownOutcome, Message: message, cause: step.cause}
}
