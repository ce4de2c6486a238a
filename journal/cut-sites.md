# Leaving a site that is cut off from its peers

**The problem.** A site of two to five nodes loses its uplink to the other sites, and clients still reach it. Its nodes hear each other, so none said `avoid`, and `/readyz` said yes.
A player has one stream, and stayed on it for as long as the cut lasted. Polls of feeds and timers got empty answers.

| option | why not, or why |
|---|---|
| Say `avoid` when most of the zone is silent | The survivors of a zone that has lost most of its nodes would then refuse everybody, though some partitions still have quorums, and reads from nearby need none |
| Say `slow` | A player keeps a slow node, and a crowd should not move whenever a node is slow |
| Only let players move after errors | The first error takes 3 s, and a player that only watches waits 6 s. `/readyz` would still be wrong |
| **A new word, `cut_off`: the last resort** | Nothing that was served is refused. Chosen |
| **And players doubt a node that serves nothing** | A zone that splits in halves has quorums on both sides, and no node can know which side a player needs. Chosen too |

**Wrong guesses.** Counting only nodes fails where one site has most of them, since groups are spread by site. Counting silent nodes alone would make a zone unready when its new nodes have yet to start, so a partition must lack a quorum too.
A spare node took 2.4 s to say so in the simulator, since spares' heartbeats are a second apart. They now go with the first node of their site.
The first version reached a partition of f_d = 0 on a cut node by a hedge. That never came, because the other side says `unavailable` at once.

**Measured,** on a debug build with real nodes: the longest gap between a player's acknowledged writes, and between its watched changes, in the worst of five SDKs. One run each.

| nodes at each site | cut off | writes | watch |
|---|---|--:|--:|
| 2, 2, 2 | the first site | 1.15 s | 1.15 s |
| 2, 2, 2 | only what it hears | 1.15 s | 1.34 s |
| 5, 5, 5, and a second zone | the first site | 1.02 s | 1.05 s |
| 5, 1, 1 | the first site | 0.76 s | 0.77 s |
| 1, 1, 1 | a node that has a partition of f_d = 0 | 0.90 s | 0.91 s |

**Costs.** A player whose partition is down changes nodes every 16 s while it keeps calling. A call to a partition that only a cut node can serve takes a retry, and a player that has left cannot reach it.
`/readyz` fails on the survivors of a zone that has lost most of its nodes and sites. Older SDKs do not know the word.
