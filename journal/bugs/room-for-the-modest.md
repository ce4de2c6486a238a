# The greedy and the modest were refused alike

**Who found it.** Earlier reviews, which listed these as open. A model that tested from outside found the first.

| how it showed | cause | fix | test | cost |
|---|---|---|---|---|
| A full zone refused a transaction with one small get | Any get counted as growth | The leader loads the keys' leaves, and takes gets of up to 256 bytes | `room::a_full_zone_takes_a_transaction_whose_gets_are_small` | A tick's wait if they are not in memory |
| [One player filled all players' room](players-shares.md#what-is-not-bounded) | There was one line for them all | Below four times the reserve, players add only to partitions of up to 32 KiB. A player's names are bounded, so its bytes then are too | `shares::a_player_who_fills_the_disks_is_refused_before_the_other_players` | Players' large partitions stop 512 MiB sooner |
| A dozen connections that read nothing kept the room for large replies | Nothing took it back | Once a modest connection is refused, those that sit on their room for 10 s are closed | `proxies::players_who_read_nothing_lose_the_room_that_another_needs` | A slow player can lose its connection while the pool is full |
| Each peer that did not read could hold 32 MiB for each lane | The queues had no sum | They share 128 MiB | `peers::queue::tests` | Frames are dropped sooner if several peers lag |
| Partitions could be created until the memory ran out | Nothing counted their records | None is created on a node with a replica for every 2 KiB of the budget | `shares::nodes_that_have_all_the_replicas_that_fit_in_memory_get_no_new_ones` | Over two million replicas need `--memory-mb` |

## A test that could not pass

The expected failure for players wanted a write of two bytes taken below twice the reserve. `players_leave_the_last_of_the_disks_to_servers` wants the same write refused there.
Its successor sets the disks where the greedy player is first refused, and demands the same of the other player.

## Results on disk

They need no limit of their own. Large ones count as growth, so the reserve stops them as it stops puts, and [they expire in a full zone too](a-full-zone.md).
A player pays for the bytes of its answers at its rate. A server that can fill a disk with results can do so with puts.

Checked by a model that did not write it: this is a sound judgement and no proof, and small results are still bounded only by the rate of writes and the result time.

## What is left

- A player who creates small partitions in many zones and keyspaces, and draws them all to one, can still reach twice the reserve. So can many accounts.
- A node judges its peers' disks and records by its own settings. Moves and repairs have since come to respect the limit, by a count that is a second old. Near it the records leave too little for every other share to be full at once.
- Stalled clients can dial again, and refill the pool at their rate.
- [A burst of large results](../result-budget.md#what-is-left) is bounded in bytes and not in time.
- [A flood with no token](../unauthenticated-connections.md#what-remains) cannot be told from as many honest clients. Take two runs with the same handshakes from one address, in which a different one
  goes on to show a token. Until then the node sees the same in both, so if it must drop any, it drops the honest one in some run.

Checked by a model that did not write it: the proof for a flood holds only while handshakes look alike, and a client that has shown a token before could be known by a TLS resumption ticket in its first message.
