# `edgeward feed` and `edgeward timers` ended wrongly

**Who found it.** Testers and a review.

| how it showed | cause | fix | test, in `processes::consumers` |
|---|---|---|---|
| Ctrl-C did nothing while the pipe was full | The write blocked the thread that handles the signal | It has a thread of its own, and a batch that was not printed is not acknowledged | `ctrl_c_ends_a_feed…` |
| `feed` exited with 1 after it had acknowledged batches | An acknowledgement was not counted as a change | It exits with 4 | `a_feed_that_fails_after…` |
| `--until-idle` exited with 0 when no node could be asked | Silence was taken for nothing | It fails unless it has a node that serves | `a_worker_that_has_lost_every_node…` |
| So it did when all of a zone of `--zones` was dead | Only the client's own node was judged | A node of each named zone must answer | `a_consumer_or_worker_of_a_dead_zone…` |
| With no `--zones`, it did so beside any dead zone | Only named zones were asked | All are, by a poll that takes nothing. It fails if more than f_z have failed, of those that the keyspace allows and that are not given up | `with_no_zone_named…` |
| And beside a zone with two of three nodes dead | One answer spoke for a zone | A zone has failed once more than f_d of its hosts are silent | the same |
| `issue 'ack KEY'` did its other actions, though there was no such timer | The condition was dropped | It is refused | `a_new_partition_cannot_acknowledge_a_timer` |

**Cost.** A thread for each printed batch, and one more poll of each node at the end.
The poll goes the way of the others. A status would need a connection to each node, which a consumer behind a balancer lacks.

## Silent hosts that hold nothing

The last fix caused this, and a tester found it: two silent hosts failed the command even if they had been drained, or replaced long ago.

Silence is now only a reason to look. The command then lists the keyspace and asks each partition for its leader, which answers only with a quorum. It fails if one does not, or if the listing is not whole.

| also weighed | why not |
|---|---|
| Leave out nodes that are draining | A drain may not have ended, and a replaced host is not draining |
| Each node says that all of its own groups have a quorum | Nobody speaks for a group whose members are all silent, so three silent hosts would still fail it |

**Test.** `a_worker_ends_as_idle_beside_silent_hosts_that_hold_nothing` stops four drained hosts of seven. The earlier tests still show the failure beside a partition that is down.

**Cost.** Beside that many silent hosts, the end takes a listing and one question for each partition.

## A zone that came back

A tester broke that fix in two ways, and the command exited with 0 beside unread work.

- A zone was silent for the whole idle time, and returned while its partitions were asked. That they serve now says nothing of the time before.
- With `--zones`, a `regional` partition had left the failed zone, and so served.

It also found an older form: just after one node's death, the command read none of 300 partitions, which had yet to elect.

An idle time now counts only if all nodes answer at its start and its end, and none says that it has something. Otherwise the command goes on polling for 12 s, and ends if the same nodes were silent throughout.
Our first form looked only at the end, and the new test failed 8 times of 11: a node that has just returned answers at once, before it leads.
A named zone that has no quorum fails the command if its partitions can leave it.

**Tests.** `no_consumer_ends_as_idle_for_a_time_in_which_a_zone_was_away`, `a_consumer_waits_for_a_dead_leaders_successor`, and the named zone in `with_no_zone_named_a_dead_one_counts…`.

**Cost.** One more question to each node. Beside a silent node, or another consumer that holds a batch, the command ends 12 s later.

## Nodes that answer and lead nothing

The next tester found that such a node counted as idle. Just after a zone's restart, an idle time of 200 ms left most partitions unread in 4 runs of 4. With the zone's inner links cut, 1 s did so in 2 of 2.

The command now ends only if every partition has a leader, and no leader has anything.

- A node's `covers` says the first, now to workers too. It also heeds what has just left with work. If a node cannot vouch, as one of `bf22d2d2` never does to a worker, the partitions are asked.
- A node tells a worker whether a timer may be due that it has not lent. A partition counts from the moment it is led, before its state has been read.
- If either stays in doubt for 12 s, the command fails, unless ever fewer partitions wait. A tester saw a new queue take 19 s to look through 40,000 that had other timers.
  The command used to take what still waited for another consumer's.

| also tried or weighed | why not |
|---|---|
| `covers` as it was, for all partitions | In a cut those that span zones have no leader, so a consumer of one zone's would fail |
| A census that names the keyspace of each cohort's first partition | A cohort of followers has many keyspaces. The test of a feed's lag failed 11 times of 12. To read them all would stall the thread |
| Wait 12 s at any doubt | A worker that acknowledges nothing gets its timers again after 10 s, and never ends |
| Heed every node that answers | Our first form. A deposed leader that was cut off from its mates failed a consumer that had read everything. A node that most of its zone stands in for is now left out |

**Tests.** `nobody_ends_as_idle_beside_a_zone_whose_nodes_cannot_reach_each_other`, `…_that_has_yet_to_elect` and `both_end_as_idle_beside_a_deposed_leader_that_still_answers`.

**Cost.** For 10 s after a node's start, a feed's end takes a listing and a question to each partition. It fails beside a consumer that holds a batch for over 12 s. A change of leader takes one more entry in a table.

## A queue beside new timers

A tester found that the last fix made `timers --until-idle` fail on a healthy cluster, while clients set 400 timers a second for later or for another queue. Each takes a look, during which its node may have work, and all nodes had to have none in two rolls in a row.
Now each must say so once after the period, and all at once only if a partition may have moved (`nodes_that_look_at_new_timers_by_turns_are_idle_unless_partitions_move`). So beside both such writes and constant handoffs, it can still fail and say why: 3 of 10 commands did, at 1,400 timers a second.

The tester also saw one run of four exit with 0 and 64 of 100 timers, just after another had failed beside stalled disks. That one's leases are the likely cause.
