# Clients went on asking a removed node

**Who found it.** The review of [renewing certificates](../renewing-certificates.md#removed-nodes).

**How it showed.** A client whose seed had been removed still sent it its token whenever it looked for the topology, and would have believed any answer with a higher version.

**Cause.** Seeds were kept for good, and a removed node's certificate stays valid.

**Fix.** Each SDK skips a seed that was a node's own address and no longer is. If that leaves none, it asks the topology's nodes.

**Tests.** Each SDK has one, such as `seeds::tests` in Rust.

**Cost.** A client that reaches no node does not try a new node at a removed one's address.

## What no node or client can know

Each of these has two runs that look the same to the one who must decide. It must serve in the first, so it serves in the second.

| who | first run | second run |
|---|---|---|
| A client that starts, and reaches only zone Z | Z is cut off, and must serve its partitions (P37) | Z has also been removed |
| A node in Z, asked by a removed peer, or with a token | The same | The peer has been removed, or the token revoked, since the cut |
| Zones with a quorum of the root, asked to renew | The other zones are down | The others have given them up |
| A zone that starts cut off, asked with a token | It was down for a minute | It was down for a day, its clocks are a day slow, and the token has expired |

A node that could know better does refuse: it [serves no data](a-node-that-nobody-can-dial.md) and [takes no word](a-revoked-token-that-vouched.md) while a peer has shown a newer catalog.
It still shows its status and topology then, since operators need those to mend it.

Checked by a model that did not write it: the pair for a revoked token holds, but covers neither a rebuilt directory that forgets a revocation nor the status that is shown, which is a choice.

Checked by a model that did not write it: the pair for an expired token holds, though where the zone waits for `vouch`, that call could bring the operator's clock and narrow the case.

Nodes trust each other by design, and `ca.key` makes nodes. Whoever holds that key can vote as any node with any disk, so no rule on founding could stop it.

## What is left

A client does not know a removed node by its certificate. So it trusts one that a balancer, or a seed that is spelled otherwise, still leads to.

## A root that is begun again

We meant to join the revocations of all nodes that answer a rebuild. That gains nothing: catalogs form one line, and the rebuild already takes the newest that any of them has.
What it forgot was known to a *silent* node, which took up the new catalog on its return. Such a node now keeps what that catalog lacks, and writes it to the root.
It keeps that in memory, so a crash in those seconds still loses it.

A node that cannot yet judge a token now shows only how its start is going. It still shows its topology: if every node is waiting, `status` and `vouch` can find them in no other way.
