package load

import (
	"cmp"
	"fmt"
	"strconv"
	"time"

	"edgeward.dev/audit/client"
	"edgeward.dev/audit/cluster"
	"edgeward.dev/audit/pb"
	"edgeward.dev/audit/record"
)

// Lasting is a lifetime that outlives the run.
const Lasting = 29 * 24 * time.Hour

// Match is a partition whose name the cluster is asked to issue. Until then its name is the prefix.
type Match struct {
	*Partition
	load  *Load
	issue sent
	// Named means that the client has been told the name.
	Named bool
}

// NewMatch fixes the call that issues a name, and sends nothing. A match that lasts is judged with the
// load's own partitions. Any other has no receipts, since no last scan could read them.
func (l *Load) NewMatch(keyspace *pb.Keyspace, zone int, lifetime time.Duration, lasts bool) *Match {
	p := newPartition(keyspace, Issued, "match", int(l.serial.Add(1)))
	p.Name += "."
	p.Deleted, p.Zone = !lasts, zone
	p.crowd.Store(int32(zone % len(l.Layout.Zones))) // No client knows a zone that was added.
	w, id := &worker{Load: l, p: p, rng: l.newRNG()}, l.NewID()
	issuedMs, err := strconv.ParseUint(string(id[:13]), 10, 64)
	cluster.Must(err)
	request := &pb.IssuePartitionRequest{Keyspace: p.Keyspace, Prefix: []byte(p.Name), RequestId: id, Zone: cluster.ZoneName(zone),
		LifetimeMs: uint64(lifetime.Milliseconds()), Actions: w.transaction(id, false).GetTransact().Actions}
	results := cmp.Or(time.Duration(keyspace.ResultTtlMs)*time.Millisecond, record.UsualResults)
	p.Match = &record.Match{Prefix: p.Name, EndsAtMs: issuedMs + request.LifetimeMs, Results: results}
	return &Match{Partition: p, load: l, issue: sent{id, &pb.Call{Request: &pb.Call_IssuePartition{IssuePartition: request}}}}
}

func (m *Match) newWorker() *worker {
	return &worker{Load: m.load, p: m.Partition, rng: m.load.newRNG(), past: []sent{m.issue}}
}

// Issue races attempts through the given nodes until one is answered with a name, or with an error
// that is as wanted. It tells whether that happened.
func (m *Match) Issue(through []int, wanted func(*record.Attempt) bool) bool {
	w := m.newWorker()
	var attempt *record.Attempt
	var racing []<-chan *record.Attempt
	deadline := time.Now().Add(Patience)
	answered := Eventually(func() bool {
		for range w.rng.IntN(3) {
			racing = append(racing, w.send(m.issue.call, Pick(w.rng, through)))
		}
		awaited := w.send(m.issue.call, Pick(w.rng, through))
		if attempt = await(awaited); attempt == nil {
			racing = append(racing, awaited)
		}
		return attempt != nil && (attempt.Succeeded() || isFinal(attempt) || wanted(attempt))
	})
	if answered && attempt.Failed(pb.Reason_REASON_REQUEST_ID_EXPIRED) {
		// A call can outlast a short result time. Only the attempts that came in time are then told the name.
		attempt = cmp.Or(firstSuccess(racing, deadline), attempt)
	}
	if answered && attempt.Succeeded() && !m.Named {
		m.Name, m.Named = string(attempt.Reply.GetIssued().Partition), true
		if !m.Deleted {
			m.load.admit(m.Partition)
		}
	}
	return answered
}

// firstSuccess waits for attempts in turn until a deadline, and returns nil if none has succeeded.
func firstSuccess(racing []<-chan *record.Attempt, deadline time.Time) *record.Attempt {
	for _, done := range racing {
		select {
		case attempt := <-done:
			if attempt.Succeeded() {
				return attempt
			}
		case <-time.After(time.Until(deadline)):
			return nil
		}
	}
	return nil
}

// Play has two clients use and move a named match for some time, and repeat the call that issued it.
func (m *Match) Play(length time.Duration) {
	until := record.Now() + length
	Each([]*worker{m.newWorker(), m.newWorker()}, func(w *worker) {
		for record.Now() < until && !w.Stopping() {
			switch w.rng.IntN(40) {
			case 0:
				w.raceMoves()
			case 1:
				w.send(m.issue.call, w.rng.IntN(len(w.Nodes)))
			}
			w.step()
		}
	})
}

// Delete ends a named match, unless its lifetime does so first. It outlasts any fault.
func (m *Match) Delete() {
	w := m.newWorker()
	id := w.NewID()
	try := func() bool {
		request := &pb.DeletePartitionRequest{Keyspace: m.Keyspace, Partition: []byte(m.Name), RequestId: id}
		attempt := await(w.send(&pb.Call{Request: &pb.Call_DeletePartition{DeletePartition: request}}, w.node()))
		if attempt != nil && attempt.Failed(pb.Reason_REASON_REQUEST_ID_EXPIRED) {
			id = w.NewID()
		}
		return attempt != nil && (attempt.Succeeded() || attempt.Failed(pb.Reason_REASON_FINISHED))
	}
	for isLast := false; !isLast; {
		isLast = w.Stopping()
		isLast = Eventually(try) || isLast
	}
}

// Revisit sends what could bring a finished match back, each through any node: the call that issued it,
// a write and a read. It tells whether the last two were told that the match has finished.
func (m *Match) Revisit() (finished bool) {
	w := m.newWorker()
	read := &pb.GetRequest{Keyspace: m.Keyspace, Partition: []byte(m.Name), Key: []byte(record.Counter)}
	send := func(call *pb.Call) bool {
		attempt := Pick(w.rng, w.Nodes).Unary(call)
		m.Update(func() { m.Attempts = append(m.Attempts, attempt) })
		return attempt.Failed(pb.Reason_REASON_FINISHED)
	}
	send(m.issue.call)
	wrote := send(w.transaction(w.NewID(), false))
	return send(&pb.Call{Request: &pb.Call_Get{Get: read}}) && wrote
}

// IssuedNames lists one registry, or all of a keyspace's.
func IssuedNames(node *client.Node, keyspace string, registry []byte) (names []string, err error) {
	seen := map[string]bool{}
	for request := (&pb.ListPartitionsRequest{Keyspace: keyspace, Registry: registry}); ; {
		page := &pb.ListPartitionsResponse{}
		if err := node.Ask(client.Cluster+"ListPartitions", request, page); err != nil {
			return nil, fmt.Errorf("listing %s %q: %w", keyspace, registry, err)
		}
		for _, entry := range page.Entries {
			if registry != nil {
				names = append(names, string(entry.Partition))
			}
		}
		for _, entry := range page.Registries {
			if registry == nil && !seen[string(entry.Partition)] {
				seen[string(entry.Partition)] = true
				more, err := IssuedNames(node, keyspace, entry.Partition)
				if names = append(names, more...); err != nil {
					return nil, err
				}
			}
		}
		if request.PageToken = page.NextPageToken; request.PageToken == nil {
			return names, nil
		}
	}
}
