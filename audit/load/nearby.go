package load

import (
	"math/rand/v2"

	"edgeward.dev/audit/pb"
	"edgeward.dev/audit/record"
	"google.golang.org/protobuf/proto"
)

// readNearby now and then makes a read that may be old, beside the worker's own calls and on their keys.
// Most go to one node, so that its answers are kept and renewed.
func (w *worker) readNearby() {
	if rand.IntN(5) != 0 {
		return
	}
	var maxAge *uint32
	var least *uint64
	if rand.IntN(5) != 0 {
		maxAge = proto.Uint32([]uint32{0, 20, 200, 1000, 1000, 3000}[rand.IntN(6)])
	}
	if maxAge == nil || rand.IntN(5) == 0 {
		least = proto.Uint64(w.written)
	}
	name, key := []byte(w.p.Name), []byte(record.Registers[rand.IntN(len(record.Registers))])
	call := &pb.Call{Request: &pb.Call_Get{Get: &pb.GetRequest{Keyspace: w.p.Keyspace, Partition: name, Key: key, MaxAgeMs: maxAge, AtLeast: least}}}
	if rand.IntN(2) == 0 {
		call.Request = &pb.Call_Scan{Scan: &pb.ScanRequest{
			Keyspace: w.p.Keyspace, Partition: name, Prefix: []byte(record.RegisterPrefix), MaxAgeMs: maxAge, AtLeast: least}}
	}
	node := w.Nodes[w.p.Zone%len(w.Nodes)]
	if rand.IntN(2) == 0 {
		node = w.Nodes[rand.IntN(len(w.Nodes))]
	}
	do := []func(*pb.Call) *record.Attempt{node.Unary, node.JSON, node.Socketed, node.Streamed}[rand.IntN(4)]
	w.calls.Go(func() {
		attempt := do(call)
		w.p.Update(func() { w.p.NearbyReads = append(w.p.NearbyReads, attempt) })
	})
}
