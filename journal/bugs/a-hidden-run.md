# A run that was vouched for, and that no live node heard of

[Reading](breaking-seals-levels-and-tokens.md) suggested it, and `there_and_back` in the simulator's `seals` now shows it. A tester then showed it on real nodes. No rule can mend it and keep all of P123, and [the fix](#the-fix) gives up the least of that.

## The proof

A group is A, B and C. C's links are cut, and A's process stops on host 1, which stays up.

1. In the first history nothing else happens.
2. In the second, A's volume starts on host 2, an operator vouches for it, and A and B confirm a write. They must: vouching ends the wait for C (P123). A stops again.

In both, B then dies, C's links return, and A starts on host 1 with its volume as it left there.
The second history touched only host 2, B, and a volume that is gone. So the disks, memories, clocks and messages of A and C are the same in both.
In the first they must serve, as a process that has restarted beside a dead mate (P123). So they serve in the second, without the write.

Nothing in that needs a single zone, which was a wrong guess. With more nodes, the run must also have gone unlisted, as when its zone was cut off.

## The part that could be mended

Three zones lost the write too if the home zone could speak and not hear, which the proof does not force. All six keepers heard the run, but only its reads, since a swap needs an answer.
Now a run that an operator vouches for sends `Succeed`, a swap that expects any run in its disk's history. Other runs send what they did. Only the last option was built:

| option | verdict |
|---|---|
| A keeper remembers the last vouched run that asked | It needs a new stored form, and a late question looks like a new one |
| The run overwrites any mark | A late copy undoes a later run's listing. The model of keepers finds that (`SucceedingAnyRun`) |
| It overwrites a lower era | A run that hears nobody logs no era, so eras do not order such runs |
| It overwrites the runs of its history | Those are earlier, however late it arrives. The run is synced to its history first, so an honest disk contains the mark |

Such runs could push the listed one out of the history of 32, and an honest disk would then be old. So at most 16 in a row list unanswered, and a 17th is exposed as before.

The larger bounds showed a fault of the model: it took a void mark from before a healing for the listing of a later vote, which the code does not. `KeepingItsEra` had been caught only by that false alarm, and needs four restarts.

## How far it reaches

Each of four shapes was run with C's links cut in, out and both ways, with and without a restart of C. Only three nodes with a deaf C lost the write.
If C could hear and not speak, or there was a fourth node or another zone, the group refused. So it does after a reboot of host 1.

The model of seals had no operator. It now has one, and finds this loss. Within f_d it finds no loss but those in which a mate attests a seal, never having met a later run that was vouched for.

## What could be given up instead

| option | price |
|---|---|
| No seal stands in for a mate | Every crash or upgrade beside a dead mate stops its partitions until somebody vouches. That word is unchecked, so it would be given more often, and also in this very case |
| A seal stands in for no keeper | The same, for every cluster of three. A zone that was cut off is still exposed |
| No vouching on a new host | A volume that is moved beside a dead mate never serves again. A container cannot tell a new host from a reboot |
| A seal lapses D after its run, and a vouched run waits for D | Clocks decide safety. A stop of over D needs an operator, whose word then takes D to work |
| A seal names its mount | A container has a new one at each start. A folder that was copied away and left untouched still matches |

## The fix

It joins the table's third and fourth rows, so that the word waits wherever that is enough.

- A word lets a run do without a mate only once its volume has *settled* on the host: it has run there for 61 s, and any keepers in other zones hold its mark.
- A seal lapses 60 s after its run, by the boot clock. It then counts only together with such keepers, so only a cluster of one zone loses anything by that.
- The [counterfoil](volumes-put-back-on-rebooted-hosts.md) remembers that a volume has settled. It tells a reboot from a new host, so the usual word, after a power cut, holds at once.

The stamp follows the legacy, where `bf22d2d2` does not look, so it needs no level. Only the rate of the two boot clocks matters, and never the time of day.

Two wrong guesses: that a start may renew the stamp of a lapsed seal, which let a second start pass, and that the minute is enough with several zones, where every long stop would then have waited.

A tester found two reboots that looked like moves. A second power cut before the first batch left a name that the counterfoil lacked, so a run is now named after that. And an idle node never wrote that it had settled.
The stories of a stale seal clone the host, so that a mate's sighting refuses, and not the lapse.

**Tests.** The model's `no_run_that_was_vouched_for_hides_behind_a_seal` has lost its exception, and finds a word that skips either wait. In `seals`, `one_that_no_live_node_heard_has_waited_for_the_seal_to_lapse` replaces the story that demanded service in the first history.
`a_word_for_a_moved_volume_waits_for_keepers_in_other_zones` replaces the one in which keepers heard a run and could not answer, since such a run no longer votes.

**Cost.** With one zone, a node that was stopped for over a minute waits for a dead mate or a word. A word for a moved volume takes a minute, and in a cut-off zone waits for the links. The seal is written once a second.

**What is left.** A clone of a whole machine has its counterfoil, so it looks like a reboot. If the original stays up and starts again within the minute, or with no keeper having heard, the loss is as before. Refusing would make every word after a reboot wait for keepers, and that word exists for when they are silent.

## A word that did not show

A tester saw `status` ask again for a word that the node was only holding back. The node's phase now says so, and `status` tells what the word waits for and asks for no other. The test is `a_word_for_a_volume_that_has_moved_shows_until_it_takes_effect`.

## A killed start hid a move

**Found by** a tester, who lost a write to a true word. A volume came back to a host on which it had once settled, and its first start there was killed before any sync. The second took itself for settled.

**Cause.** Only the order of the note showed that the volume had been away. The first start renewed the note, while the counterfoil still said that it had settled.

**Fix.** A start takes that back, with a sync, before it writes the note. The test is `a_start_that_ends_before_its_first_batch_does_not_hide_that_the_volume_was_away`.

## An upgrade looked like a move

**Found by** a tester. Nodes were upgraded while their keepers were gone, and then lost power beside a dead mate. The word never took effect, where `bf22d2d2` took it at once.

**Cause.** That release leaves no counterfoil, so the volume had to settle, which takes keepers.

**Fix.** A volume that matches a seal of that release has settled. A word is then as safe as it was in the run before. The test is `a_volume_that_an_earlier_release_ran_on_this_host_has_settled`.

**What is left.** A host that reboots as it is upgraded cannot be told from a new one, so its word waits for keepers.
