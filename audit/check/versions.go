package check

import (
	"cmp"
	"slices"
	"strconv"
	"time"

	"edgeward.dev/audit/pb"
	"edgeward.dev/audit/record"
	"google.golang.org/protobuf/proto"
)

// edits is what an acknowledged write must show as.
func (w *write) edits() []*pb.Edit {
	if w.deletesAll {
		return []*pb.Edit{{Kind: pb.Edit_KIND_PARTITION_DELETED}}
	}
	var edits []*pb.Edit
	for i, action := range w.actions[:min(len(w.actions), len(w.result.Results))] {
		switch result := w.result.Results[i]; {
		case action.GetPut() != nil:
			edits = append(edits, &pb.Edit{Key: action.GetPut().Key, Value: action.GetPut().Value})
		case action.GetAdd() != nil:
			edits = append(edits, &pb.Edit{Key: action.GetAdd().Key, Value: strconv.AppendInt(nil, result.GetSum(), 10)})
		case action.GetDelete() != nil && result.GetExisted():
			edits = append(edits, &pb.Edit{Kind: pb.Edit_KIND_DELETED, Key: action.GetDelete().Key})
		}
	}
	return edits
}

// versions is promise 3 as a client can see it: two values in one slot would be two writes with one
// version, or two answers about one key at one version.
func (j *judge) versions() {
	type place struct {
		version uint64
		key     string
	}
	values, owners := map[place]string{}, map[uint64]*write{}
	see := func(version uint64, key, value []byte, source any) {
		at := place{version, string(key)}
		known, seen := values[at]
		j.require(OneValue, !seen || known == string(value), "%s at %d is %.40q, but %v", key, version, known, source)
		values[at] = string(value)
	}
	for _, w := range j.writes {
		version := j.receiptOf(w).GetVersion()
		if w.changed() {
			j.require(OneValue, version == 0 || version == w.result.Version, "%v is now at %d", w.attempts, version)
			version = w.result.Version
			last := map[string][]byte{}
			for _, edit := range w.edits() {
				last[string(edit.Key)] = edit.Value
			}
			for key, value := range last {
				see(version, []byte(key), value, w.attempts)
			}
		}
		if version != 0 {
			other := cmp.Or(owners[version], w)
			j.require(OneValue, other == w, "%v and %v share version %d", w.attempts, other.attempts, version)
			owners[version] = w
		}
	}
	for _, attempt := range slices.Concat(j.Attempts, j.NearbyReads) {
		if get := attempt.Reply.GetGet(); get != nil {
			see(get.Version, attempt.Call.GetGet().Key, get.Item.GetValue(), attempt)
			if get.Item != nil {
				see(get.Item.Version, get.Item.Key, get.Item.Value, attempt)
			}
		}
		for _, item := range attempt.Reply.GetScan().GetItems() {
			see(attempt.Reply.GetScan().Version, item.Key, item.Value, attempt)
			see(item.Version, item.Key, item.Value, attempt)
		}
	}
	j.versionsNeverGoBack()
}

// readAt is the version that a get, a scan or a count was answered at.
func readAt(a *record.Attempt) (version uint64, isRead bool) {
	get, scan, count := a.Reply.GetGet(), a.Reply.GetScan(), a.Reply.GetCount()
	return max(get.GetVersion(), scan.GetVersion(), count.GetVersion()), get != nil || scan != nil || count != nil
}

// sighting is a linearizable read or a write, with the version that it was told.
type sighting struct {
	start, end time.Duration
	version    uint64
	source     any
}

func (j *judge) sightings() (byStart []sighting) {
	for _, a := range j.Attempts {
		if version, isRead := readAt(a); isRead {
			byStart = append(byStart, sighting{a.Start, a.End, version, a})
		}
	}
	for _, w := range j.writes {
		if w.result != nil && !w.isTrade {
			byStart = append(byStart, sighting{w.start, w.acknowledged, w.result.Version, w.attempts})
		}
	}
	return byStart
}

func (j *judge) versionsNeverGoBack() {
	byStart := j.sightings()
	byEnd := slices.Clone(byStart)
	slices.SortFunc(byStart, func(a, b sighting) int { return cmp.Compare(a.start, b.start) })
	slices.SortFunc(byEnd, func(a, b sighting) int { return cmp.Compare(a.end, b.end) })
	var highest sighting
	for _, s := range byStart {
		for ; len(byEnd) > 0 && byEnd[0].end < s.start; byEnd = byEnd[1:] {
			if byEnd[0].version > highest.version {
				highest = byEnd[0]
			}
		}
		j.require(OneValue, s.version >= highest.version, "%v went back from %v", s.source, highest.source)
	}
}

// A watcher is promised five minutes of changes, or 64 MiB, which no watched partition is sent in that time.
const stillWatching = 5 * time.Minute

func (j *judge) watches() {
	told := map[uint64]*pb.Change{}
	// Values and receipts are unique, so each names its author.
	authors, appeared := map[string]*write{}, map[*write]uint64{}
	for _, w := range j.writes {
		for _, action := range w.actions {
			authors[string(action.GetPut().GetValue())] = w
		}
		authors[w.receipt] = w
	}
	for _, watch := range j.Watches {
		// A deleted partition is forgotten in the end, and its changes with it.
		j.require(Watches, !watch.Gone || j.Deleted || watch.Unheard > stillWatching,
			"changes were gone %v after the last response", watch.Unheard)
		if len(watch.Responses) == 0 {
			continue
		}
		changes, through := j.ordered(watch)
		for version, change := range changes {
			j.require(Watches, proto.Equal(change, cmp.Or(told[version], change)), "watchers saw %v and %v", change, told[version])
			told[version] = change
			for _, edit := range change.Edits {
				if edit.Kind != pb.Edit_KIND_PUT || string(edit.Key) == record.Counter {
					continue
				}
				w := cmp.Or(authors[string(edit.Key)], authors[string(edit.Value)])
				j.require(Watches, w != nil && !w.refused() && cmp.Or(appeared[w], version) == version,
					"%v is of no write, of a refused one, or of one that appeared before", change)
				appeared[w] = version
			}
		}
		for _, w := range j.writes {
			version := max(w.result.GetVersion(), j.receiptOf(w).GetVersion())
			if version <= watch.Responses[0].Through || version > through {
				continue
			}
			if w.changed() {
				whole := slices.EqualFunc(w.edits(), changes[version].GetEdits(), func(a, b *pb.Edit) bool { return proto.Equal(a, b) })
				j.require(Watches, whole, "%v was watched as %v", w.attempts, changes[version])
			} else if w.result == nil {
				j.require(Watches, changes[version] != nil, "%v took effect unwatched", w.attempts)
			}
		}
	}
	if len(j.Watches) > 0 && j.Last != nil && !j.Deleted {
		reached := slices.ContainsFunc(j.Watches, func(w *record.Watch) bool {
			return len(w.Responses) > 0 && w.Responses[len(w.Responses)-1].Through >= j.Last.Version
		})
		j.require(Watches, reached, "no watcher reached version %d", j.Last.Version)
	}
}

// Awaited checks a partition that was watched before it existed, and in which each write adds one to a
// key. The watcher must be told of every version from the first to the last that was acknowledged.
func Awaited(verdict *Verdict, history *record.Partition, written uint64) bool {
	j, watch := newJudge(verdict, history), history.Watches[0]
	if j.require(EarlyWatches, len(watch.Responses) > 0, "could not be watched"); !j.clean {
		return false
	}
	excused := watch.Gone && watch.Unheard > stillWatching
	changes, through := j.ordered(watch)
	j.require(EarlyWatches, watch.Responses[0].Through == 0 && (through >= written || excused),
		"was watched from %d to %d of %d (gone: %v, after %v)", watch.Responses[0].Through, through, written, watch.Gone, watch.Unheard)
	for version := uint64(1); version <= through; version++ {
		edits := changes[version].GetEdits()
		j.require(EarlyWatches, len(edits) == 1 && integer(string(edits[0].Value)) == int64(version), "version %d was watched as %v", version, edits)
	}
	return j.clean
}

// ordered checks that a watch only went forward, and returns its changes and where it ended.
func (j *judge) ordered(watch *record.Watch) (map[uint64]*pb.Change, uint64) {
	changes, at := map[uint64]*pb.Change{}, watch.Responses[0].Through
	for _, response := range watch.Responses[1:] {
		for _, change := range response.Changes {
			j.require(Watches, change.Version > at, "%v came after version %d", change, at)
			changes[change.Version], at = change, change.Version
		}
		j.require(Watches, response.Through >= at, "%v came after version %d", response, at)
		at = response.Through
	}
	return changes, at
}
