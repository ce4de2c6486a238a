package check

import (
	"fmt"
	"testing"
	"time"

	"edgeward.dev/audit/pb"
	"edgeward.dev/audit/record"
)

// match is issued twice, written, read and deleted, and then tells a retry its result and all others that it has finished.
type match struct {
	*record.Partition
	reissue, read, deletion, retry, lateWrite, lateRead *record.Attempt
	watch                                               *record.Watch
	listed                                              []string
}

func finished() *pb.Reply {
	return &pb.Reply{Response: &pb.Reply_Error{Error: &pb.Error{Reason: pb.Reason_REASON_FINISHED, Fate: pb.Fate_FATE_REFUSED}}}
}

func newMatch() *match {
	ends := record.UnixMs(time.Hour)
	m := &match{listed: []string{"m.1", "other.1"},
		Partition: &record.Partition{Name: "m.1", Deleted: true, Match: &record.Match{Prefix: "m.", EndsAtMs: ends, Results: record.UsualResults}}}
	next := func(call *pb.Call, reply *pb.Reply) *record.Attempt {
		start := time.Duration(10 * len(m.Attempts))
		m.Attempts = append(m.Attempts, &record.Attempt{Start: start, End: start + 5, Call: call, Reply: reply})
		return m.Attempts[len(m.Attempts)-1]
	}
	id := func(n int) string { return fmt.Sprint(record.UnixMs(0), "-", n) }
	write := func(n int) *pb.Call {
		call := transact(id(n))
		call.GetTransact().Actions = call.GetTransact().Actions[:2]
		return call
	}
	result := func(n int64) *pb.Reply {
		reply := written(n)
		reply.GetWrite().Results = reply.GetWrite().Results[:2]
		return reply
	}
	issue := &pb.Call{Request: &pb.Call_IssuePartition{IssuePartition: &pb.IssuePartitionRequest{RequestId: []byte(id(1)), Actions: write(1).GetTransact().Actions}}}
	get := &pb.Call{Request: &pb.Call_Get{Get: &pb.GetRequest{Key: []byte("k/a")}}}
	for range 2 {
		m.reissue = next(issue, &pb.Reply{Response: &pb.Reply_Issued{Issued: &pb.IssuePartitionResponse{Partition: []byte("m.1"), EndsAtMs: ends, Write: result(1).GetWrite()}}})
	}
	next(write(2), result(2))
	m.read = next(get, got(id(2), 2))
	m.deletion = next(&pb.Call{Request: &pb.Call_DeletePartition{DeletePartition: &pb.DeletePartitionRequest{RequestId: []byte(id(3))}}},
		&pb.Reply{Response: &pb.Reply_Write{Write: &pb.WriteResponse{Version: 3, Applied: true}}})
	m.retry, m.lateWrite, m.lateRead = next(write(2), result(2)), next(write(4), finished()), next(get, finished())
	next(write(5), finished())
	next(get, finished())
	change := &pb.Change{Version: 2, Edits: []*pb.Edit{{Key: []byte("k/a"), Value: []byte(id(2))}, {Key: []byte(record.Counter), Value: []byte("2")}}}
	m.watch = &record.Watch{Responses: []*pb.WatchResponse{{Through: 1}, {Through: 2, Changes: []*pb.Change{change}},
		{Through: 3, Changes: []*pb.Change{{Version: 3, Edits: []*pb.Edit{{Kind: pb.Edit_KIND_PARTITION_DELETED}}}}}}, Finished: 50}
	m.Watches = []*record.Watch{m.watch}
	return m
}

// refusedAt leaves only one attempt at issuing, which is told at some time that the match has finished.
func refusedAt(at time.Duration) func(*match) {
	return func(m *match) {
		m.reissue.Reply, m.reissue.Start, m.reissue.End = finished(), at, at
		m.Attempts, m.Watches, m.Name, m.listed = m.Attempts[1:2], nil, m.Match.Prefix, []string{m.Match.Prefix}
	}
}

func TestMatches(t *testing.T) {
	judge := func(v *Verdict, m *match) {
		Finished(v, m.Partition, nil)
		Registered(v, m.Partition, m.listed)
	}
	plant(t, newMatch, judge, []spoiled[match]{
		{"a retry gets another name", IssuedNames, func(m *match) { m.reissue.Reply.GetIssued().Partition = []byte("m.2") }},
		{"a retry extends the lifetime", IssuedNames, func(m *match) { m.reissue.Reply.GetIssued().EndsAtMs++ }},
		{"a retry made a second partition", IssuedNames, func(m *match) { m.listed = append(m.listed, "m.2") }},
		{"the name is not listed", IssuedNames, func(m *match) { m.listed = m.listed[1:] }},
		{"a retry applies the first transaction again", FirstResult, func(m *match) { m.reissue.Reply.GetIssued().Write = written(2).GetWrite() }},
		{"a stale read", Linearizable, func(m *match) { m.read.Reply = got(string(m.reissue.Call.GetIssuePartition().RequestId), 2) }},
		{"a version that no write explains", AtMostOnce, func(m *match) { m.deletion.Reply.GetWrite().Version++ }},
		{"it finishes early", Finishes, func(m *match) { m.read.Reply = finished() }},
		{"it expires on time", sound, func(m *match) {
			m.deletion.Reply, m.Match.EndsAtMs = finished(), record.UnixMs(0)
			for _, a := range m.Attempts[:2] {
				a.Reply.GetIssued().EndsAtMs = m.Match.EndsAtMs
			}
		}},
		{"it is never issued, since its ID has expired", sound, refusedAt(record.UsualResults)},
		{"it is refused before that", Finishes, refusedAt(time.Minute)},
		{"it was issued, and a late retry is told that it has finished", Finishes, func(m *match) {
			m.reissue.Reply, m.reissue.Start, m.reissue.End = finished(), record.UsualResults, record.UsualResults
			m.deletion.Start, m.deletion.End = time.Hour, time.Hour
		}},
		{"it reads as empty", Finishes, func(m *match) { m.lateRead.Reply = &pb.Reply{Response: &pb.Reply_Get{Get: &pb.GetResponse{}}} }},
		{"its old data is read", Finishes, func(m *match) { m.lateRead.Reply = m.read.Reply }},
		{"it starts again", Finishes, func(m *match) { m.lateWrite.Reply = written(1) }},
		{"it never says that it has finished", Finishes, func(m *match) { m.Attempts = m.Attempts[:6] }},
		{"a retry is denied its result", FirstResult, func(m *match) { m.retry.Reply = finished() }},
		{"so is a late one", sound, func(m *match) {
			m.retry.Reply, m.retry.Start, m.retry.End = finished(), record.UsualResults, record.UsualResults
		}},
		{"a watch does not end", Finishes, func(m *match) { m.watch.Finished = 0 }},
		{"a watch ends early", Finishes, func(m *match) { m.watch.Finished = 39 }},
		{"a watch ends without its last change", Watches, func(m *match) { m.watch.Responses = m.watch.Responses[:2] }},
		{"a match that lasts is called finished", Answered, func(m *match) { m.Deleted = false }},
	})
}
