# A rewind took two keyspaces from two sides of a restore, and misjudged what was absent

**Who found it.** A tester. The first, third and fourth had come with the fixes after `bf22d2d2`.

| how it showed | cause | fix | test, in `recovery::rewound_editions` |
|---|---|---|---|
| A rewind to the 30 ms between two keyspaces' first seals doubled gold, and exited with 0 | Each keyspace judged alone whether its edition had been replaced | A restore takes effect for all its keyspaces at the last seal of any. Its editions share a number, by which each keyspace waits for or follows the others | `a_moment_between_the_seals…` |
| A followed keyspace that had been dropped since was left out, and a trade with it was undone on one side | A trail was skipped if its keyspace was gone | It comes back if its trail reaches the moment. An undone trade with any other dropped keyspace is a doubt | `a_keyspace_that_has_been_dropped…`, `one_that_was_not_followed…` |
| After one whole restore, an empty keyspace made every earlier moment a doubt. So did a quiet one for a rewind that was killed while sealing | Only a seal or a late record showed that an edition had served | If it served when it was backed up, and the trail has no seal and nothing of a later edition by then, the keyspace was the same whichever served | `a_keyspace_with_no_partitions…` |
| A trade that tested a name with no partition made every later moment a doubt | Its record counted as a version that the chain had to reach | A reading that found no keys asks for no chain | `a_trade_that_has_tested_a_name…` |
| A new cluster could not be filled without `--accept-loss` | No partition could be asked, so each with no later record counted as gone | The recorder's note that it had passed the moment will do, if every file names the one before | `a_new_cluster_is_filled…` |

**A wrong guess.** Our first fix switched at the first seal. The tester had also killed a restore while it sealed, so that the other partitions confirmed writes for 10 s more, and a rewind into that time lacked them.

It also caused two losses, which a second tester found. A dropped keyspace was still left out if its trail had no file or note after the moment, so the catalog now says when it was dropped.
And one that had been dropped unrecorded and created again came back empty, since any edition that was gone counted as read. That now takes the recorder's group. The test of both is `one_that_was_dropped_unrecorded…`.
A third tester found that the time of the drop came from a node's own catalog, so a rewind just after the drop still left the keyspace out, in 3 runs of 10. It now comes from the root's, and that script showed it in none of 10.
That costs a rewind one more read. The test above rewinds just after a drop, but nothing in it holds a node's catalog back.

**Also weighed.** The time of the publication would be the natural moment to switch. The catalog keeps it only for the present edition, and another cluster has none. The trail has the seals, and no client can tell the two apart.

**Cost.** A doubt remains just after a restore of one keyspace alone, if another's old edition has been replaced and dropped since. Nothing then shows that the first restore had not emptied it too.

## An empty match before `finalize`

Below level 5 a match that is issued with no keys has no record. One that was issued just before the moment by a client whose clock is 12 s fast has the same name and state as one that was issued 12 s after it.
A rewind keeps both, since the first was confirmed. To doubt both would refuse every rewind of a game that issues empty matches.

## A file of `bf22d2d2` that has gone

Those files do not name each other. Take two trails: in one a match was issued, written and finished within one file, which has since been deleted, and in the other that match never was.
Every byte that is left is the same, and a finished match leaves nothing in the cluster. So no rewind can miss that file.

To refuse in both is to doubt every moment that a file of `bf22d2d2` covers, and its trails are promised to go on restoring. The loss takes a file that somebody has deleted, and a moment inside that file's second or so. A partner's record of a trade with the match still raises a doubt.
