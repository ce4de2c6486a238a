package check

import (
	"testing"

	"edgeward.dev/audit/record"
)

// veteran is a match that was born in a zone, was backed up, and left before the zone was given up.
type veteran struct {
	career record.Career
	seen   record.Sighting
}

func TestMatchesOfALostZone(t *testing.T) {
	fresh := func() *veteran {
		return &veteran{record.Career{BornThere: true, Saved: 5, Last: 8}, record.Sighting{Answered: true, Count: 8, Listed: 1, Copied: 8}}
	}
	finished := record.Sighting{Answered: true, Finished: true}
	restored := func(v *veteran) { v.career.EndedThere, v.seen.Count, v.seen.Named = true, 5, true }
	plant(t, fresh, func(verdict *Verdict, v *veteran) { Outlasted(verdict, "afterwards", v.career, v.seen) }, []spoiled[veteran]{
		{"it goes back to its backup", LostMatches, func(v *veteran) { v.seen.Count = 5 }},
		{"it never answers", LostMatches, func(v *veteran) { v.seen = record.Sighting{} }},
		{"it is said to have finished", LostMatches, func(v *veteran) { v.seen = finished }},
		{"it is not listed", LostMatches, func(v *veteran) { v.seen.Listed = 0 }},
		{"a new backup lacks it", LostMatches, func(v *veteran) { v.seen.Copied = 0 }},
		{"it had finished", sound, func(v *veteran) { v.career.Finished, v.seen = true, finished }},
		{"it had finished, and comes back", LostMatches, func(v *veteran) { v.career.Finished = true }},
		{"it had finished, and is backed up", LostMatches, func(v *veteran) { v.career.Finished, v.seen = true, finished; v.seen.Copied = 5 }},
		{"it had stayed, and is restored", sound, restored},
		{"its loss is not printed", LostMatches, func(v *veteran) { restored(v); v.seen.Named = false }},
		{"it is restored without all that was saved", LostMatches, func(v *veteran) { restored(v); v.seen.Count = 4 }},
		{"nobody else ever heard of it", sound, func(v *veteran) { v.career.EndedThere, v.career.Saved, v.seen = true, 0, record.Sighting{} }},
	})
}
