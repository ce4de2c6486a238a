package check

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"edgeward.dev/audit/record"
)

// nearby holds each answer from nearby to its bounds, and to the age that it states: no write or read
// that had ended by then may have shown a later version.
func (j *judge) nearby() {
	seen := j.sightings()
	slices.SortFunc(seen, func(a, b sighting) int { return cmp.Compare(a.end, b.end) })
	for i := 1; i < len(seen); i++ {
		if seen[i].version < seen[i-1].version {
			seen[i].version, seen[i].source = seen[i-1].version, seen[i-1].source
		}
	}
	for _, a := range j.NearbyReads {
		version, isRead := readAt(a)
		if !isRead {
			continue
		}
		maxAge, least, age := boundsOf(a)
		j.require(Ages, age != nil && version >= least && (maxAge == nil || *age <= *maxAge), "%v is out of its bounds", a)
		if age == nil {
			continue
		}
		since := a.Start - time.Duration(*age)*time.Millisecond
		if ended := sort.Search(len(seen), func(i int) bool { return seen[i].end >= since }); ended > 0 {
			j.require(Ages, version >= seen[ended-1].version, "%v is older than it says, by %v", a, seen[ended-1].source)
		}
	}
}

func boundsOf(a *record.Attempt) (maxAgeMs *uint32, least uint64, ageMs *uint32) {
	if get := a.Call.GetGet(); get != nil {
		return get.MaxAgeMs, get.GetAtLeast(), a.Reply.GetGet().AgeMs
	}
	return a.Call.GetScan().MaxAgeMs, a.Call.GetScan().GetAtLeast(), a.Reply.GetScan().AgeMs
}
