package edgeward

import (
	"context"
	"slices"
)

// Part is what a trade does in one partition.
type Part struct {
	Partition   Partition
	Transaction Transaction
}

// Part makes t this partition's part of a trade.
func (p Partition) Part(t Transaction) Part { return Part{p, t} }

// WithDecider has one of a trade's partitions decide it and keep its outcome. A busy one serves most
// trades so. Other writes ignore it.
func WithDecider(p Partition) WriteOption {
	return func(s *writeSettings) { s.decider = &p }
}

// Trade runs a transaction in each of up to 32 partitions, all or none, as if at one moment. The
// answer counts conditions and lists results through all the parts in order, and has no version.
func (c *Client) Trade(ctx context.Context, parts []Part, options ...WriteOption) (Written, error) {
	if len(parts) == 0 {
		return Written{}, newError(ErrMalformed, ErrRefused, "a trade must have a part")
	}
	decider := -1
	if p := settingsOf(options).decider; p != nil {
		isChosen := func(it Part) bool { return it.Partition.keyspace == p.keyspace && it.Partition.name == p.name }
		if decider = slices.IndexFunc(parts, isChosen); decider < 0 {
			return Written{}, newError(ErrMalformed, ErrRefused, "a trade's decider must be one of its parts")
		}
	}
	id, first := requestID(options), parts[0].Partition
	encode := func(buffer []byte) ([]byte, error) { return encodeTrade(buffer, id, parts, decider) }
	reply, err := c.Partition(first.keyspace, first.name).callWith(ctx, kindWrite, id, encode)
	return writtenFrom(reply.GetWrite()), ofRepeat(err, options)
}
