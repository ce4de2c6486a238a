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

## What is left

A tester found that two silent hosts fail the command even if they were drained, or have long been replaced. The client cannot tell what they hold.
A poll's `covers` is no answer, by reading: it is only for feeds, and a leader that has lost its quorum still gives it. A node would have to say that every group of its own has a quorum.
