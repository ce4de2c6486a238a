# Renewing certificates

## The problem

At `0579043e` every founder's certificate ended 365 days after `init`, and renewal was a copy to each host: 960 at full scale.
A drill on three nodes with shortened certificates showed the rest. Ten seconds before the end, `status --check` passed and the log was silent.
After it `/readyz` said "ready", and the runbook's first command, `cluster topology`, could not connect. With 4 s left of the authority,
the metric showed 365 days, and afterwards only curl noticed, since rustls ignores a root's dates.

## Who signs

Only the last was built at first. The others were ruled out by argument, so they have no measurements.

| option | verdict |
|---|---|
| The authority's key on every node | One stolen edge host could pass as any node, for ten years |
| An intermediate on a few nodes | The C# SDK accepts no intermediate, and existing authorities have a path length of 0 |
| A second root on a few nodes | Every client needs a new `ca.pem`, and those nodes can pass as any other |
| Certificates that last as long as the authority | A discarded host could pass as a node, to clients, for up to ten years |
| Sign ten years of future certificates at joining, and have the cluster hand each out when it is due | The only one that needs nothing running off the nodes. But the nodes that store them hold their own, which is a ten-year certificate again, and existing clusters have none |
| **The admin machine signs daily, and installs through the API** | No key moves, no stored form changes, and old secrets folders work. But somebody must turn it on, which no node can do for them. If nobody does, `status --check` fails a month before the end, and one command cures all nodes |

- The signer certifies the key in its own record, never one that a node shows, and takes the list of nodes from the cluster's topology.
- A node takes only a certificate that it could start with, and that ends later than its present one. A stolen admin token therefore cannot shorten or break it.
- Each node is due with between a third and two thirds of the lifetime left, in steps of the golden ratio by its number. Of 960 founders at most 10 are due on a day,
  and neighbouring numbers over 40 days apart. The signer keeps no schedule, and may be away for four months.
- The command signs its own token, for an hour. A stored token would have ended first, after 30 days.

## Sealed successors

That left a step which operators would forget, so it is overturned as the usual way. We had ruled out signing in advance because a node would hold its own future certificates. It may, if it cannot read them.

The authority signs 18 successors with each certificate, half a lifetime apart, and seals each for up to eight *openers* at other addresses. An opener's secret is derived from the authority's key and its number,
so founders can be sealed for before they have joined. The opener hashes that secret with the due time, and with the public key that it finds by dialling the node's address in the topology.
Trusting the caller's certificate would not do: a discarded host whose number went to another could have renewed for nine years.

It needs no new file. A node's `.pem` grows to between 25 and 35 KB. Whoever has the folders of both a node and one of its openers can open that node's successors, but can pass as no third node.
`cluster renew` stays, for old certificates and for a node whose openers have all been removed.

## Removed nodes

An opener first judged by its own catalog. Two of five real nodes were drained, killed and removed. Started alone, they renewed each other within seconds, and could have done so for nine years.
Members refuse such a node, but a client that dials it trusts it, and sends it a token.

| option | verdict |
|---|---|
| The opener must be serving | A removed zone serves |
| Several openers must agree | A new stored form, and enough removed nodes still do |
| **The opener reads the catalog from the root** | One read for each renewal, which is due at least four months early. It also covers a member that is cut off |
| **Openers are of other zones** | A lost zone of two can come back with the old root, and a zone's disks are discarded together. But if the other zone of two is removed, `cluster renew` must be run |

Only the last two were built. Several zones that are removed while cut off, with a quorum of the old root, can still renew each other.
`status` names the nodes that have no successor or no opener. That is a note, since failing `--check` would stop an upgrade's scripts with months to spare.

## Warnings

The node judges its own certificates, and the log and `status` print its words. A fixed margin would fail `status --check` all through the life
of a six-day certificate, so the margin is at most a quarter of the life. Of several authorities in `ca.pem`, only those that vouch for the node's
certificate count, or adding the next one would silence the warning before any node had moved to it.

`/readyz` fails only after the end, since failing before it would make an outage of a warning.

## Left undone

An ended certificate is still copied by hand. Reaching that node would mean sending an admin token to a host that cannot prove who it is.
The authority is replaced by hand too, since every client needs the new one.
