# Two fresh seeds stuck

**Who found it.** Fresh seeds, on `872a9060` and `34a1c113`. Both are open, and neither lost a write or gave a wrong answer before it stuck.

| seed | how it showed | what is known |
|---|---|---|
| 300013272 | n2 lost power for good, and the other seven nodes of its zone restarted. n0 was killed 31 ms later, and restarted. A directory partition had no leader 90 s on. | n0, n1 and n4 were still asking each other about it. It may be [the late question](a-late-question.md), but we did not trace it. |
| 300012004 | n9 had pages of a partition that it no longer held. | A repair, and then the balancer, had moved that partition in the last 11 s of the second rest, after which nothing is excused. We did not find out why it still moved. |

A third, 300013697, later failed as the second did: n7's pages were still there 10 s after the balancer had moved the partition. It is not traced.

**Tests.** The expected failures in `seeds::known_issues`.

## The first, again

Its seed has shifted. Once the late question had been mended, we played it as a story: a node of eight loses power, the other seven are killed or stop, and one is killed again 5 to 120 ms after they have started, with one, two or three zones.
All 30 variants had every leader within 25 s. We did not run them on the older code, so nothing shows that the cause is gone.
