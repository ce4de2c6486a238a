package edgeward

import (
	"slices"
	"unicode/utf8"

	pb "edgeward.dev/edgeward/edgewardv1"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
)

// Gets and transactions are nearly all that a client sends, so they are encoded here, straight from
// the caller's values. Building generated messages for them took over a tenth of the SDK's CPU time.
// The numbers are those of the fields in edgeward.proto.

const (
	// A node ends the whole stream over a batch that is too large, so none must be sent. These are
	// its limits, less room for what a batch holds besides one large call.
	maxRequestBytes = 8<<20 - 64
	maxSteps        = 1<<16 - 64

	callGet, callTransact, callTrade = 3, 7, 21

	actionPut, actionDelete, actionAdd, actionGet, actionMax, actionDeleteRange, actionEnqueue = 1, 2, 3, 4, 5, 6, 7

	testExists, testVersion, testValue, testInteger = 3, 4, 5, 6
)

// An encoder appends a Call's request to a buffer.
type encoder func(buffer []byte) ([]byte, error)

func encodeMessage(buffer []byte, request *pb.Call) ([]byte, error) {
	buffer, err := proto.MarshalOptions{}.MarshalAppend(buffer, request)
	if err != nil {
		return nil, newError(ErrMalformed, ErrRefused, "the request cannot be encoded: %v", err)
	}
	return buffer, nil
}

func encodeGet(buffer []byte, p Partition, key string, within bounds) ([]byte, error) {
	buffer, start := beginRequest(buffer, callGet, p)
	buffer = appendBytes(buffer, 3, key)
	if within.maxAgeMs != nil {
		buffer = appendVarint(buffer, 4, uint64(*within.maxAgeMs))
	}
	if within.atLeast != nil {
		buffer = appendVarint(buffer, 5, *within.atLeast)
	}
	return endMessage(buffer, start), checkKeyspace(p)
}

func encodeTransact(buffer []byte, p Partition, id RequestID, t Transaction) ([]byte, error) {
	if err := checkSteps(len(t.Conditions) + len(t.Actions)); err != nil {
		return nil, err
	}
	return appendTransact(buffer, callTransact, p, id, t)
}

// The decider is negative unless the caller has chosen one.
func encodeTrade(buffer []byte, id RequestID, parts []Part, decider int) (_ []byte, err error) {
	buffer, start := beginMessage(buffer, callTrade)
	buffer, steps := appendBytes(buffer, 1, id), len(parts)
	for _, part := range parts {
		steps += len(part.Transaction.Conditions) + len(part.Transaction.Actions)
		if buffer, err = appendTransact(buffer, 2, part.Partition, "", part.Transaction); err != nil {
			return nil, err
		}
	}
	if decider >= 0 {
		buffer = appendVarint(buffer, 3, uint64(decider))
	}
	return endMessage(buffer, start), checkSteps(steps)
}

func appendTransact(buffer []byte, field protowire.Number, p Partition, id RequestID, t Transaction) ([]byte, error) {
	buffer, start := beginRequest(buffer, field, p)
	buffer = appendBytes(buffer, 3, id)
	for _, condition := range t.Conditions {
		buffer = appendCondition(buffer, 4, condition)
	}
	for _, action := range t.Actions {
		buffer = appendAction(buffer, 5, action)
	}
	return endMessage(buffer, start), checkKeyspace(p)
}

// checkKeyspace refuses a name that would make a node end the stream, since it is not protobuf's text.
func checkKeyspace(p Partition) error {
	if !utf8.ValidString(p.keyspace) {
		return newError(ErrMalformed, ErrRefused, "the keyspace's name %q is not UTF-8", p.keyspace)
	}
	return nil
}

func checkSteps(steps int) error {
	if steps > maxSteps {
		return newError(ErrTooManySteps, ErrRefused, "%d conditions and actions are too many", steps)
	}
	return nil
}

func appendCondition(b []byte, field protowire.Number, c Condition) []byte {
	b, start := beginMessage(b, field)
	b = appendVarint(appendBytes(b, 1, c.key), 2, uint64(c.compare))
	switch c.test {
	case testExists, testVersion, testInteger:
		b = appendVarint(b, c.test, c.number)
	case testValue:
		b = appendBytes(b, c.test, c.value)
	}
	return endMessage(b, start)
}

func appendAction(b []byte, field protowire.Number, a Action) []byte {
	b, start := beginMessage(b, field)
	if a.kind == 0 {
		return endMessage(b, start) // The node refuses the zero Action.
	}
	b, inner := beginMessage(b, a.kind)
	b = appendBytes(b, 1, a.key)
	switch a.kind {
	case actionPut, actionEnqueue:
		if b = appendBytes(b, 2, a.value); a.ttl != nil {
			b = appendVarint(b, 3, *a.ttl)
		}
	case actionAdd, actionMax:
		b = appendVarint(b, 2, a.number)
	case actionDeleteRange:
		if a.keys.End != "" {
			b = appendBytes(b, 2, a.keys.End)
		}
		b = appendVarint(appendBytes(b, 3, a.keys.Prefix), 4, a.number)
	}
	return endMessage(endMessage(b, inner), start)
}

func beginRequest(b []byte, field protowire.Number, p Partition) (_ []byte, start int) {
	b, start = beginMessage(b, field)
	return appendBytes(appendBytes(b, 1, p.keyspace), 2, p.name), start
}

// beginMessage leaves a byte for the length of a nested message, which endMessage fills in.
func beginMessage(b []byte, field protowire.Number) (_ []byte, start int) {
	b = append(protowire.AppendTag(b, field, protowire.BytesType), 0)
	return b, len(b)
}

func endMessage(b []byte, start int) []byte {
	length := protowire.AppendVarint(make([]byte, 0, 10), uint64(len(b)-start))
	return slices.Replace(b, start-1, start, length...)
}

func appendBytes[T ~string | []byte](b []byte, field protowire.Number, value T) []byte {
	b = protowire.AppendTag(b, field, protowire.BytesType)
	return append(protowire.AppendVarint(b, uint64(len(value))), value...)
}

func appendVarint(b []byte, field protowire.Number, value uint64) []byte {
	return protowire.AppendVarint(protowire.AppendTag(b, field, protowire.VarintType), value)
}
