package client

import (
	"sync"
	"time"

	"edgeward.dev/audit/pb"
	"edgeward.dev/audit/record"
)

// holdLimit is how long after the first call the others are still worth sending.
const holdLimit = 10 * time.Second

// Credited offers calls all at once on a new stream, and sends each only when the node's call_limit
// allows. It returns the attempts that it made, once they have ended.
func (n *Node) Credited(via record.Transport, calls []*pb.Call) (credit record.Credit, attempts []*record.Attempt) {
	s, start := n.newStream(via), record.Now()
	s.demand.Store(uint64(len(calls)))
	credit.Node, credit.Via = n.ID, via
	var group sync.WaitGroup
	for sent, call := range calls {
		held := record.Span{Start: record.Now()}
		room, broken := s.awaitCredit(sent)
		if held.End = record.Now(); !broken && held.End-held.Start > credit.Longest.End-credit.Longest.Start {
			credit.Longest = held
		}
		if credit.Widest = max(credit.Widest, room); room <= 0 || held.End > start+holdLimit {
			break
		}
		attempt := &record.Attempt{Node: n.ID, Via: via, Call: call, Start: record.Now()}
		attempts = append(attempts, attempt)
		group.Go(func() { s.carry(attempt) })
	}
	group.Wait()
	s.cancel()
	<-s.broken
	return credit, attempts
}

// awaitCredit returns how many more calls the stream may send. That is none if it breaks, or if the
// node leaves it without credit for too long.
func (s *stream) awaitCredit(sent int) (room int64, broken bool) {
	for silence := time.After(record.SilenceLimit); ; {
		if limit := s.limit.Load(); limit > uint64(sent) {
			return int64(min(limit-uint64(sent), 1<<62)), false
		}
		select {
		case <-s.granted:
		case <-s.broken:
			return 0, true
		case <-silence:
			return 0, false
		}
	}
}
