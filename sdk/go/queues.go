package edgeward

import (
	"container/list"
	"time"

	pb "edgeward.dev/edgeward/edgewardv1"
	"google.golang.org/protobuf/encoding/protowire"
)

const (
	// A batch is ended near this size, so that the node can start on it while the rest arrives.
	batchBytes = 64 << 10
	// With this much unwritten, further calls wait as they do for credit.
	fullBytes = 256 << 10
	// A partition keeps its turn while its calls have waited this much longer than the next one's.
	behind = 250 * time.Millisecond
	// No turn takes more calls, or a flood would keep it.
	longestTurn = 4

	// Field numbers of CallBatch and Call.
	fieldCalls, fieldTag, fieldTimeout = 1, 1, 2
)

// outbox is what waits to be written to one stream, already encoded.
type outbox struct {
	calls []byte
	// Where each batch but the last ends.
	ends []int
	ping bool
}

func (o *outbox) isEmpty() bool { return len(o.calls) == 0 && !o.ping }

func (o *outbox) isFull() bool { return len(o.calls) >= fullBytes }

// push puts a tag and a timeout in front of a request that is already encoded. Protobuf reads two
// messages in a row as one with the fields of both.
func (o *outbox) push(tag uint64, timeout time.Duration, request []byte) (size int) {
	head := appendVarint(make([]byte, 0, 24), fieldTag, tag)
	head = appendVarint(head, fieldTimeout, uint64(timeout.Milliseconds()))
	size = len(head) + len(request)
	start := 0
	if len(o.ends) > 0 {
		start = o.ends[len(o.ends)-1]
	}
	if len(o.calls) > start && len(o.calls)-start+size > batchBytes {
		o.ends = append(o.ends, len(o.calls))
	}
	o.calls = protowire.AppendTag(o.calls, fieldCalls, protowire.BytesType)
	o.calls = append(append(protowire.AppendVarint(o.calls, uint64(size)), head...), request...)
	return size
}

// flush sends everything, and leaves the outbox empty. It keeps its buffer, unless that is large.
func (o *outbox) flush(rpc pb.Data_StreamClient, demand uint64) error {
	if o.isEmpty() {
		return nil
	}
	start := 0
	o.ends = append(o.ends, len(o.calls))
	for _, end := range o.ends {
		batch := &pb.CallBatch{Demand: demand, Ping: o.ping && end == len(o.calls)}
		batch.ProtoReflect().SetUnknown(o.calls[start:end])
		if err := rpc.Send(batch); err != nil {
			return err
		}
		start = end
	}
	if *o = (outbox{calls: o.calls[:0], ends: o.ends[:0]}); cap(o.calls) > 2*fullBytes {
		o.calls = nil
	}
	return nil
}

// fairQueue holds calls. They leave in turns by partition, and in order within each partition. The
// zero value is empty.
type fairQueue struct {
	// Each turn holds a partition's lane, which is a list of calls and never empty.
	turns  list.List
	turnOf map[uint64]*list.Element
	// How many calls the present turn has taken.
	taken int
}

func lane(turn *list.Element) *list.List { return turn.Value.(*list.List) }

func firstCall(turn *list.Element) *call { return lane(turn).Front().Value.(*call) }

func (q *fairQueue) isEmpty() bool { return q.turns.Len() == 0 }

func (q *fairQueue) push(c *call) {
	if q.turnOf == nil {
		q.turnOf = map[uint64]*list.Element{}
	}
	if q.turnOf[c.hash] == nil {
		q.turnOf[c.hash] = q.turns.PushBack(list.New())
	}
	c.queue, c.inLine = q, lane(q.turnOf[c.hash]).PushBack(c)
}

func (q *fairQueue) pop() *call {
	turn := q.turns.Front()
	q.turns.MoveToBack(turn)
	c := firstCall(turn)
	q.remove(c)
	isBehind := lane(turn).Len() > 0 && firstCall(q.turns.Front()).since.Sub(firstCall(turn).since) > behind
	if q.taken++; isBehind && q.taken < longestTurn {
		q.turns.MoveToFront(turn)
	} else {
		q.taken = 0
	}
	return c
}

func (q *fairQueue) remove(c *call) {
	turn := q.turnOf[c.hash]
	if lane(turn).Remove(c.inLine); lane(turn).Len() == 0 {
		q.turns.Remove(turn)
		delete(q.turnOf, c.hash)
	}
}

func (q *fairQueue) firstOfEachLane(while func(*call) bool) (calls []*call) {
	for turn := q.turns.Front(); turn != nil; turn = turn.Next() {
		for e := lane(turn).Front(); e != nil && while(e.Value.(*call)); e = e.Next() {
			calls = append(calls, e.Value.(*call))
		}
	}
	return calls
}
