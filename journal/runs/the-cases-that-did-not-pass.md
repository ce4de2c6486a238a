# The cases of `559070fa`'s bugs that did not pass

A model that wrote none of their fixes ran these on `70298cac`.

## Ten that no longer set up

Each has a copy, which passes. **The earlier copies of the four trades proved nothing:** they accepted the fate `retry`, and had stranded no hold.

| story | why it stopped | the copy |
|---|---|---|
| Four, beside a stranded hold | Nothing is held until the decider has answered | A third part, in a paused zone, delays the holds until the cut. A get of each held key must block |
| One of those, with an expiry | The partition now refuses, which is a known issue | It allows that. Nothing confirmed may be lost, the item must be in one place, and no expired key be read |
| A schedule that pruned half of each cut | `lost restore` refuses an older SDK's transfer | It counts the cuts as before, and restores the newest whole |
| A resumed `--delete-others` | A whole restore shows nothing half-way | It is killed while it loads, while it seals, and once it has published |
| Going back to a saved fork | `disk adopt` and that restore need `--accept-loss` | It follows the manual |
| A directory weaker than a keyspace | The keyspace is refused | It demands that refusal |
| A stop that left large partitions behind | `can-stop` says to drain first | It drains, in a zone of four. In a zone of three that drain is refused, and the advice is of no use |
| A lock that ended early | `--io-threads` is gone | It uses `--apart-threads` |

## Five that failed

| story | verdict |
|---|---|
| A resumed restore that skipped keys | Not back. All 400 keys are there. The script wants an older SDK's item delivered, which a restore in place no longer does. The copy finds it once, in its parcel, with its ticket |
| A drained zone that stopped expiry | [Mended](../bugs/a-restart-that-forgot-the-agreed-time.md) |
| A roll beside a dark zone | [Mended](../fewest-words.md#a-roll-beside-a-dark-zone) |
| Two zones, with a dead keeper and an empty one | [The proof](../bugs/keepers-that-could-not-answer.md#a-wait-that-is-needed) still holds. A counterfoil is alike in both histories, since the copies ran on other hosts. The second history could be ruled out only if a run with no seal needed all its keepers, and then every reboot would wait for any dead one |
| A match of 12 s, with syncs of 3 s | **Open, with no proof.** None of six was in time. One sync in each of the registry and the match could fit. [A birth with so few](../bugs/retries-that-began-again.md#what-is-left) is another protocol, and was not tried |
