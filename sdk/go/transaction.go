package edgeward

import (
	"slices"
	"strings"
	"time"

	pb "edgeward.dev/edgeward/edgewardv1"
	"google.golang.org/protobuf/encoding/protowire"
)

// Transaction is an atomic change to one partition. If every condition holds, the actions happen
// in order, all or none.
type Transaction struct {
	// Conditions are checked against the state before the transaction.
	Conditions []Condition
	// Actions each see the ones before them.
	Actions []Action
}

// Condition is something that must be true of one key.
type Condition struct {
	key     string
	compare Compare
	// The field of the message that holds the value or the number, which is as on the wire.
	test   protowire.Number
	value  []byte
	number uint64
}

// Action is one step of a transaction.
type Action struct {
	kind protowire.Number
	// For a range it is the start, and for a timer the queue.
	key   string
	value []byte
	ttl   *uint64
	// The operand of an add or a max, or the limit of a range, as on the wire.
	number uint64
	keys   *Range
}

// Compare is how what is stored, on the left, must relate to what is given.
type Compare pb.Compare

// The comparisons.
const (
	Equal          = Compare(pb.Compare_COMPARE_EQUAL)
	NotEqual       = Compare(pb.Compare_COMPARE_NOT_EQUAL)
	Less           = Compare(pb.Compare_COMPARE_LESS)
	LessOrEqual    = Compare(pb.Compare_COMPARE_LESS_OR_EQUAL)
	Greater        = Compare(pb.Compare_COMPARE_GREATER)
	GreaterOrEqual = Compare(pb.Compare_COMPARE_GREATER_OR_EQUAL)
)

// If begins a transaction with its conditions.
func If(conditions ...Condition) Transaction { return Transaction{Conditions: conditions} }

// Then gives the transaction with these actions after any that it has.
func (t Transaction) Then(actions ...Action) Transaction {
	if len(t.Actions) > 0 {
		actions = slices.Concat(t.Actions, actions)
	}
	return Transaction{Conditions: t.Conditions, Actions: actions}
}

// Do is a transaction with no conditions.
func Do(actions ...Action) Transaction { return Transaction{Actions: actions} }

// Exists holds if the key is there.
func Exists(key string) Condition {
	return Condition{key: key, test: testExists, number: 1}
}

// Absent holds if the key is not there.
func Absent(key string) Condition {
	return Condition{key: key, test: testExists}
}

// Version compares the version that last wrote the key, which is zero if it is absent.
func Version(key string, compare Compare, version uint64) Condition {
	return Condition{key: key, compare: compare, test: testVersion, number: version}
}

// Value compares the value, byte by byte. It fails if the key is absent.
func Value(key string, compare Compare, value []byte) Condition {
	return Condition{key: key, compare: compare, test: testValue, value: value}
}

// Integer compares the value as decimal text, which is zero if the key is absent.
func Integer(key string, compare Compare, integer int64) Condition {
	return Condition{key: key, compare: compare, test: testInteger, number: protowire.EncodeZigZag(integer)}
}

// Put sets a key.
func Put(key string, value []byte) Action {
	return Action{kind: actionPut, key: key, value: value}
}

// PutFor sets a key, which is removed after ttl.
func PutFor(key string, value []byte, ttl time.Duration) Action {
	return Action{kind: actionPut, key: key, value: value, ttl: millis(ttl)}
}

// Delete removes a key, if it is there.
func Delete(key string) Action {
	return Action{kind: actionDelete, key: key}
}

// Add adds to an integer, kept as decimal text. An absent key counts as zero.
func Add(key string, delta int64) Action {
	return Action{kind: actionAdd, key: key, number: protowire.EncodeZigZag(delta)}
}

// Max raises an integer to value, or sets an absent key to it. A key that holds as much or more is
// left alone.
func Max(key string, value int64) Action {
	return Action{kind: actionMax, key: key, number: protowire.EncodeZigZag(value)}
}

// DeleteRange removes the lowest keys of a range: limit of them, or 1,000 if that is zero or higher.
// Its [Result] says whether more remain. The range's PageSize and Reverse are ignored.
func DeleteRange(keys Range, limit uint32) Action {
	return Action{kind: actionDeleteRange, key: keys.Start, keys: &keys, number: uint64(limit)}
}

// Get reads a key. The value is stored with the transaction's result, and a partition that holds too
// many such values refuses with [ErrResultsFull]. Read large values with [Partition.Get].
func Get(key string) Action {
	return Action{kind: actionGet, key: key}
}

// Enqueue sets a timer in the partition. Workers get it from [Client.Timers] once the delay has passed
// since the time in the request's ID.
func Enqueue(queue string, payload []byte, delay time.Duration) Action {
	// A node would end the stream over a name that is not UTF-8, and refuses this one.
	return Action{kind: actionEnqueue, key: strings.ToValidUTF8(queue, "?"), value: payload, ttl: millis(delay)}
}

// millis rounds up. It takes a time that has already passed as no time at all, rather than as nearly for ever.
func millis(ttl time.Duration) *uint64 {
	ms := uint64(max(ttl.Milliseconds(), 0))
	if ttl%time.Millisecond > 0 {
		ms++
	}
	return &ms
}
