# A match was born on a node that lacked a new feed, and the group missed its first write

**Who found it.** A tester who checked a record of requests against the promises.

**How it showed.** One node of nine was off the network during `keyspace alter --feed`. Its far links returned 150 ms before its near ones, and its clients issued matches.
The group lacked the first write of 11 to 36 of them, with no gap, in 5 turns of 15.

**Cause.** [An earlier fix](a-feed-that-a-thawed-leader-missed.md) gave such a node no promise and no handoff. But the creator of a match leads with neither. The node had asked a far peer for the catalog, and the near registry answered sooner.

**Fix.** `shard/feeds/gate.rs` now has every way of beginning to lead.

- A registry that knows of the feed hands back the requests of a node that does not. If a relay is between them, that learns first, and its reply shows a newer catalog.
- A creator that has seen a newer catalog than its own holds an election, in place of leading at once.
- A follower drops the introduction of a leader that lacks the feed. So one that froze with a first ballot begun commits nothing until it has the catalog.
- Until a quorum follows it, a creator proposes only the write that asked for the name. That was sent before the group began, or the registry would not have answered.
- A voter whose candidate is down counts as leaderless at once, so `keyspace alter` waits for it. That candidate may have won, and frozen.

| also weighed | why not |
|---|---|
| Only the creator's rule | The registry's answer may be from before the node froze |
| Only the follower's | The leader sends the same entry again once it has the catalog |
| Every new leader waits for a quorum before it proposes | A round trip more for each match and each election |

**Tests.** The simulator's `new_groups`, and `a_voter_counts_as_leaderless_as_soon_as_its_candidate_is_down` in `partition`.

**Cost.** A match that is issued in the moment after any change of the catalog may take an election. A plain write pays one comparison.

**A stall that this caused.** The registry at first dropped those requests, and only a lost frame makes a forward come again. A tester found that up to 22 of 15,000 issues then timed out while groups were added, and most through a node that had just thawed.
Our story had counted only the issues that succeeded. The test is now `voting::a_registry_hands_back_the_request_of_a_node_that_has_not_heard_of_a_feed`.

**Three nodes that had all missed the group.** We then found by reading that these could still do it: one that is asked, a relay, and a creator at the first one's site.
The relay learned of the feed, and its answer showed that. But the asked node passed the first floor on under its own old catalog, so the creator saw no sign.
The story `so_does_a_match_whose_creator_and_relay_were_away_too` lost the first writes of up to 7 matches in 10. It needs a relay that was frozen, since one that was only cut off knows that it has no way to the registry.

A node now takes no registry's answer from one with a newer catalog. It treats that as lost, and asks again at the next tick.

| also weighed | why not |
|---|---|
| Pass no first floor on while any peer has shown a newer catalog | If a cut follows, that lasts as long, and the zone issues nothing |
| The relay hands the request back | So would a registry's leader have to, if it thaws and is elected again while it holds one |

That costs one more call to the registry, for a request whose answer crosses a change of the catalog.

A first write that was sent before the group began can commit after it, and is then no part of the feed, like any earlier write.
