# Zones vote on the time, and a partition refuses only what it forgot

Nodes have since come to [refuse a jump](refused-jumps.md) of most zones' clocks.

## The problem

On 882a4c8, with 3 zones of 9 nodes, one zone's clocks ran a day ahead for 4 s. Afterwards 36 of 36
partitions refused every write. After all clocks had been a week ahead, no restart, move or restore
helped. With one node's clock 2 h ahead, 801 of 801 writes failed as `token_expired`. There were three
causes:

- The agreed time was the median of the peers in touch, and most of those are in a node's own zone.
- A partition kept the highest time and the highest horizon that it had ever seen.
- Tokens were checked against the node's own clock.

The simulator could not find the first two, because it set only one clock far wrong at a time. The
options below were compared by argument. Only the chosen ones were built.

## Agreeing on the time

| option | verdict |
|---|---|
| Keep the wall time in every frame's header, and take a median by zone | In a large cluster a node hears only its own zone and the two nearest, which is no majority of seven. A header also does not say how long it waited, so a paused node that reads its backlog sees every zone agree that the time is earlier |
| Store the time in the root partition | It needs an election before a node can check a token, and one leader's clock still sets it |
| **Poll each zone, and take bounds from the round trip, as NTP does** | Chosen. A late reply gives wide bounds instead of a wrong time, and requests reach far zones through the existing relays |

We first planned a tolerance within which zones "agree", and a bounded rate at which the time would
slew otherwise. Neither was needed. The node takes the highest lower bound that most zones vouch for,
and the lowest such upper bound, and moves only if it is outside them. Three zones that are each
seconds apart still give a median, and the rate at which a minority can move the time is zero. The
poll replaced the median, its rule for confirming a leap, and the time in every header.

A zone that restarts while it is cut off and wrong cannot know the time, and a time saved on disk
would not tell it how long it was down. Refusing writes would break the promise that a cut-off zone
keeps serving. So its commands are marked as not agreed, and expire nothing. We meant to let the
client's request ID act as a second witness for expiry, but a write without an ID gets one from the
same wrong node. At first we therefore used the ID only where it made things later.

A review then found that this was not enough. If that zone's clocks were a week behind, a write without
an ID got a deadline in the past, and its key expired as soon as the links returned. Keeping a guess from
setting the partition's time back narrowed the gap, but a key still ended early by as long as the
partition had been idle. And one client's ID from far ahead postponed the expiry of everybody's new keys.

| option | verdict |
|---|---|
| Refuse a write with a time to live, retryably, until the time is agreed | The least code. But presence and match keys have a time to live, and a zone whose clocks are right would refuse them too, for as long as it is cut off |
| Hold back all expiry for the longest time to live that was given meanwhile | One key with a month to live would keep every other key for a month |
| **Store the time to live beside the deadline, and start it again at the first agreed time** | Chosen. A provisional deadline counts as due, so the existing steps of expiry find it, and need no new timer or index. It costs 8 bytes on those keys only. The ID no longer has any say in the time |

The price is that `expires_at_ms` can move later without a new version, even if the guess was right.

## IDs from the future

The review found two more wrong answers. A refusal as `request_id_from_future` was final, but was recorded
only for IDs up to a day ahead, so a leader without an agreed time could later apply the write. The check
for player tokens had the same flaw. And a backup kept one horizon, which a restore capped at a minute
ahead so as not to block writes, so an ID from further ahead applied a second time.

| option | verdict |
|---|---|
| Record every refusal | One wrong client could store results for years, and keep the partition from retiring |
| Have a leader without an agreed time refuse such IDs too | If its own clock is the slow one, it refuses every right ID |
| **Never record the refusal, and never call it final** | Chosen. The leader refuses before it proposes, with the fate `retry`, so the rule that covers overload also covers a copy that is still on its way. The store lost its check, the one-day threshold and its record of the latest time |
| Refuse everything before the backup's horizon, uncapped | One ID from next year would block the restored partition for a year |
| **Put the partition's ranges of issue times in the backup** | Chosen. Only the times that were really seen are refused |

Deletion keeps a partition's results, retirement waits until they are forgotten and hands the ranges to the
next generation, and data reaches another keyspace only by a restore, so those paths needed no change.

## Forgetting results

| option | verdict |
|---|---|
| Let the horizon go back | A forgotten ID would apply twice |
| Keep the newest ID that was really forgotten | Enough if all IDs come from right clocks. But nodes issue the directory's IDs, so after all clocks were a week ahead the directory would refuse writes for a week |
| **Keep up to four ranges of the issue times that were seen** | Chosen. The wrong week becomes a range of its own, and the present lies in a gap |

When a fifth range appears, two neighbours merge. Closing the narrowest gap fails on paper: a few
absences of months would outrank the week that matters. The gap that closes is instead the narrowest
relative to its distance from the newest ID.

The leader also caps a write's horizon by the write's own ID. Without that, leaders that are all a
week ahead would forget each result at the next command, and refuse concurrent writes as expired.

## Cost and evidence

A command is one byte longer. The state of a partition with one key takes 836 bytes in memory. The
effect on throughput was not measured. The stories are in `crates/sim/tests/sim/clocks.rs` and
`crates/cli/tests/processes/clocks.rs`, and random seeds now set a whole zone wrong by up to two weeks.
[Clocks](../docs/running/clocks.md) lists the limits that remain.
