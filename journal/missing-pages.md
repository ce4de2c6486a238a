# Looking for pages that go missing

An audit once saw a sound disk set aside because a page was missing (seed 70384580). `20664be` mended one way for that to happen, but nothing showed that it was that way.

**What we found.** The simulator had stopped looking. Since [a bad page costs only its replica](one-bad-byte.md), a page that a node had lost by its own fault was sent again, and no check objected.
Now a replica that reports damage on a disk which no fault has touched is a violation, in every seed and story.

We also read the paths by which pages are deleted: seals, spare pages, orphaned heads, offers, replays, and reads that cross a write. We found no other way to lose one.

**Tests.** `damage::seeds_without_a_cache_miss_no_page_of_a_sound_disk` makes every partition large and caches nothing. `room::no_page_goes_missing_among_saves_collections_reads_and_restarts` does the like to the real engine.
Neither has found a fault, so we still cannot say what that audit met.
