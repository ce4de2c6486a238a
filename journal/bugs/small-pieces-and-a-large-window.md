# Small pieces and a large window

Seed 1655 got stuck on `5bf97465`, after changes to timing elsewhere. A `regional` leader had taken 1,400 writes while its second zone abstained. It then filled that zone's hole
one piece for each round trip. The seed drew pieces of 200 bytes beside the usual window of 8 MiB, so that was 66 slots a second, and a new write waited for over 20 s.

Nothing was lost, and real nodes cannot meet it: their pieces are an eighth of their window. But nothing tied the two limits together.

| option | |
|---|---|
| Excuse the wait in the simulator | It did that already for inherited slots. A second excuse would loosen the check |
| Draw the two limits in proportion | That changes the seeds' workload, and no longer tries small pieces with many open slots |
| Keep several pieces in flight | It would help real nodes too, by at most eight round trips, but needs flow control of its own. Not built |
| **Make a piece at least an eighth of what is open** | Chosen. It changes nothing with the usual limits, and the older excuse is deleted |

The same change of timing broke `a_zone_with_no_agreed_time_forgets_large_results_that_no_write_follows`. It looked as if results were forgotten early.
In fact the story's random put had drawn the key of its large value, so the results were small. It now puts another key.
