package load

import (
	"time"

	"edgeward.dev/audit/client"
	"edgeward.dev/audit/pb"
	"edgeward.dev/audit/record"
)

// lateTries is how many times Patience is granted again to a partition that could not be read.
const lateTries = 5

// Finish stops the clients, and reads each partition for the last time. Every fault must have ended.
func (l *Load) Finish() {
	l.stopping.Store(true)
	l.clients.Wait()
	l.calls.Wait()
	l.Partitions, l.latecomers = l.All(), nil
	Each(l.Partitions, func(p *Partition) {
		start := record.Now()
		l.Probe(p, l.Layout.All(), (*record.Attempt).Succeeded)
		p.Windows = append(p.Windows, record.Window{Fault: "the calm at the end", Start: start, End: record.Now()})
	})
	l.calls.Wait()
	Each(l.Partitions, func(p *Partition) {
		rng := l.newRNG()
		if Eventually(func() bool { return p.scanWhole(Pick(rng, l.Nodes)) }) && (p.Kind <= Pinned || len(p.Watches) > 0 && p.Kind == Issued) {
			Eventually(func() bool { return p.Watched(p.Last.Version) })
		}
	})
	Each(l.finally, func(do func()) { do() })
	l.stopWatching()
	l.watchers.Wait()
	l.readLate()
}

// readLate goes on trying the partitions that could not be read. They have broken a promise already,
// but only a last scan tells whether they lost anything, and keeps Porcupine's search short.
func (l *Load) readLate() {
	Each(l.Partitions, func(p *Partition) {
		for tries, rng := 0, l.newRNG(); p.Last == nil && tries < lateTries; tries++ {
			p.Late = Eventually(func() bool {
				time.Sleep(time.Second) // The cluster may be short of CPU.
				return p.scanWhole(Pick(rng, l.Nodes))
			})
		}
	})
}

func (p *Partition) scanWhole(node *client.Node) bool {
	p.Last = ScanWhole(p.Keyspace, p.Name, func(call *pb.Call) *record.Attempt {
		attempt := node.Unary(call)
		p.Attempts = append(p.Attempts, attempt)
		return attempt
	})
	return p.Last != nil
}

// ScanWhole returns nil if a page could not be read, or the partition changed between two.
func ScanWhole(keyspace, name string, send func(*pb.Call) *record.Attempt) *record.Snapshot {
	snapshot := &record.Snapshot{Items: map[string]*pb.Item{}}
	for start := []byte(nil); ; {
		request := &pb.ScanRequest{Keyspace: keyspace, Partition: []byte(name), Start: start, Limit: 1000}
		page := send(&pb.Call{Request: &pb.Call_Scan{Scan: request}}).Reply.GetScan()
		if page == nil || start != nil && page.Version != snapshot.Version {
			return nil
		}
		for _, item := range page.Items {
			snapshot.Items[string(item.Key)] = item
		}
		if snapshot.Version, start = page.Version, page.Next; start == nil {
			return snapshot
		}
	}
}
