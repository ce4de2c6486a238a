package check

import (
	"testing"
	"time"

	"edgeward.dev/audit/pb"
	"edgeward.dev/audit/record"
)

func TestAnAnswerFromNearbyIsHeldToItsAgeAndItsBounds(t *testing.T) {
	// The story's writes all end in its first microsecond, and the read comes just over 5 ms later.
	for _, it := range []struct {
		name           string
		value          string
		version, least uint64
		ageMs          uint32
		broken         Promise
	}{
		{"it is old, and says so", "w1", 1, 0, 6, sound},
		{"it is current", "w3", 3, 3, 0, sound},
		{"it is older than it says", "w1", 1, 0, 5, Ages},
		{"it is older than was allowed", "w1", 1, 0, 11, Ages},
		{"it lacks the version", "w1", 1, 2, 6, Ages},
		{"its value is another version's", "w1", 3, 0, 6, OneValue},
	} {
		s, verdict, maxAgeMs, reply := newStory(), &Verdict{}, uint32(10), got(it.value, it.version)
		reply.GetGet().AgeMs = &it.ageMs
		get := &pb.GetRequest{Key: []byte("k/a"), MaxAgeMs: &maxAgeMs, AtLeast: &it.least}
		start := 5*time.Millisecond + time.Microsecond
		s.NearbyReads = []*record.Attempt{{Start: start, End: start + 5, Call: &pb.Call{Request: &pb.Call_Get{Get: get}}, Reply: reply}}
		judgeStory(verdict, s)
		for _, promise := range Promises {
			if _, found := verdict.Of(promise); (len(found) > 0) != (promise == it.broken) {
				t.Errorf("%s: %s: %v", it.name, promise, found)
			}
		}
	}
}
