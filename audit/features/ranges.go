package features

import (
	"bytes"
	"fmt"
	"math/rand/v2"

	"edgeward.dev/audit/check"
	"edgeward.dev/audit/load"
	"edgeward.dev/audit/pb"
	"edgeward.dev/audit/record"
)

// A board has up to this many scores, which is more than one range delete may remove.
const boardScores = 4000

// startRanges races maxes and range deletes with scans and counts, on leaderboards that keep moving.
func startRanges(r *Run) (func(), error) {
	var boards []*load.Partition
	for _, keyspace := range readyMade {
		p := r.partition(keyspace, "board", 0)
		boards = append(boards, p)
		r.Move(p)
		r.Watch(p)
		for range 2 {
			r.repeat(4, func(rng *rand.Rand) { r.writeBoard(p, rng) })
			r.repeat(2, func(rng *rand.Rand) { r.readBoard(p, rng) })
		}
	}
	r.Finally(func() {
		load.Each(boards, func(p *load.Partition) {
			if p.Last = r.read(p.Keyspace, p.Name, anything); p.Last != nil {
				load.Eventually(func() bool { return p.Watched(p.Last.Version) })
			}
		})
	})
	return func() {
		for _, p := range boards {
			r.keepUnless(check.Board(r.verdict, p.Partition), p)
		}
	}, nil
}

// The scores sort after the receipts.
func score(number int) []byte { return fmt.Appendf(nil, "s/%04d", number%boardScores) }

// someRange lies within the scores, or goes on past them. It may be empty, or have its end before its start.
func someRange(rng *rand.Rand) (start, end, prefix []byte) {
	first := rng.IntN(boardScores)
	start, end = score(first), score(first+rng.IntN(load.Pick(rng, []int{3, 30, 300, boardScores})))
	switch rng.IntN(6) {
	case 0:
		return nil, nil, start[:2+rng.IntN(5)]
	case 1:
		return start, end, start[:2+rng.IntN(5)]
	case 2:
		return start, nil, nil
	}
	return start, end, nil
}

func (r *Run) writeBoard(p *load.Partition, rng *rand.Rand) {
	id := r.NewID()
	actions := []*pb.Action{add(record.ReceiptPrefix + string(id))}
	for range 1 + rng.IntN(3) {
		switch first, draw := rng.IntN(boardScores), rng.IntN(20); {
		case draw < 2:
			start, end, prefix := someRange(rng)
			limit := load.Pick(rng, []uint32{0, 1, 7, 7, 100, 100, 5000})
			actions = append(actions, &pb.Action{Kind: &pb.Action_DeleteRange_{DeleteRange: &pb.Action_DeleteRange{Start: start, End: end, Prefix: prefix, Limit: limit}}})
		case draw < 8:
			for n := range 80 {
				actions = append(actions, put(string(score(first+n))+"/name", bytes.Repeat(id, 1+n%3)))
			}
		default:
			actions = append(actions, &pb.Action{Kind: &pb.Action_Max_{Max: &pb.Action_Max{Key: score(first / 100 * 100), Value: rng.Int64N(8) - 4}}})
		}
	}
	call := transaction(p, id, nil, actions)
	for tries := 1 + rng.IntN(4); tries > 0 && !r.Send(p, call, rng).Succeeded(); tries-- {
	}
}

// readBoard counts a range, or scans a few pages of it in either direction.
func (r *Run) readBoard(p *load.Partition, rng *rand.Rand) {
	start, end, prefix := someRange(rng)
	if rng.IntN(8) == 0 {
		start = nil
	}
	name, reverse, limit := []byte(p.Name), rng.IntN(3) != 0, load.Pick(rng, []uint32{0, 1, 10, 10, 300})
	if rng.IntN(2) == 0 {
		r.Send(p, &pb.Call{Request: &pb.Call_Count{Count: &pb.CountRequest{Keyspace: p.Keyspace, Partition: name, Start: start, End: end, Prefix: prefix}}}, rng)
		return
	}
	for range 3 {
		request := &pb.ScanRequest{Keyspace: p.Keyspace, Partition: name, Start: start, End: end, Prefix: prefix, Limit: limit, Reverse: reverse}
		next := r.Send(p, &pb.Call{Request: &pb.Call_Scan{Scan: request}}, rng).Reply.GetScan().GetNext()
		if next == nil {
			return
		} else if reverse {
			end = next
		} else {
			start = next
		}
	}
}
