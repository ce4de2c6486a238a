# Two fresh seeds stuck

**Who found it.** Fresh seeds, on `872a9060` and `34a1c113`. The first is open, and the second was the check's fault. Neither lost a write or gave a wrong answer before it stuck.

| seed | how it showed | what is known |
|---|---|---|
| 300013272 | n2 lost power for good, and the other seven nodes of its zone restarted. n0 was killed 31 ms later, and restarted. A directory partition had no leader 90 s on. | n0, n1 and n4 were still asking each other about it. It may be [the late question](a-late-question.md), but we did not trace it. |
| 300012004 | n9 had pages of a partition that it no longer held. | A repair, and then the balancer, had moved that partition in the last 11 s of the second rest, after which nothing is excused. We did not find out why it still moved. |

A third, 300013697, later failed as the second did: n7's pages were still there 10 s after the balancer had moved the partition. It is not traced.

## The second, again

Seed 740001344 failed in the same way on `5ec1c273`, and we followed it. The balancer made five moves in the 70 s after the clients had ended, each of another partition. The last came 0.9 s before the end of the second rest.
The old leader dropped its replica within 3 ms, but a node saves that only once its log has been still for 5 s. So nothing had been left, and the check was wrong: it gave a rest to the moves of the first rest alone.

Each replica that has just ended now gets one rest, in up to three rounds. Pages may stay no longer than before. The check now asks that moves end within 120 s, where it asked for 60.

**Tests.** `a_move_at_the_end_of_a_later_rest_gets_one_too`, which the old check fails, and two that both must fail: `pages_that_stay_are_reported` and `a_partition_that_never_rests_is_reported`.

## Two more

Of 5,500 seeds from 740,000,000 on `5ec1c273`, four failed. One is above, and [one has been mended](fetch-from-a-damaged-replica.md#the-choice-cost-too-many-campaigns). These two are open, and lost nothing.

| seed | how it showed | what is known |
|---|---|---|
| 740003988 | An old disk that could not heal was still in use 20 s after the faults. | Its node had condemned it, and waited for three partitions to replace it. Their leaders were in another zone, and did not. By reading, it gives the disk up after 45 s all the same. We did not find out why they kept it. |
| 740004485 | A former witness kept a finished match's tombstone for over 90 s. | It asked the registry at every sweep, and was refused as `overloaded`. All nodes had started together, and so swept together, and the leader took only the first three of each burst. That fits the seed's small limit of page reads. Fewer asked each time. A quicker retry would add to a real overload, so we left it. |

## The first, again

Its seed has shifted. Once the late question had been mended, we played it as a story: a node of eight loses power, the other seven are killed or stop, and one is killed again 5 to 120 ms after they have started, with one, two or three zones.
All 30 variants had every leader within 25 s. We did not run them on the older code, so nothing shows that the cause is gone.
