# Names from other keyspaces

**Who found it.** A model that tested the guards from outside, by reading.

| how it showed | cause | fix |
|---|---|---|
| `/metrics` named every keyspace in use, with no token | Two histograms have that label | Created keyspaces count as `(others)` there. `/metrics/named` has them, for a token that may read all |
| `ExportChanges` named a trade's partitions in any keyspace | Only the exported partition was checked | A party that the token may not read has an empty name, so a backup still knows that the trade leaves its cut |
| A page token held keys of the directory, which stand for names of any keyspace | It was the plain cursor | It is sealed, unless the caller may read all keyspaces or the keys are its own |

Shortening the keys would not do. Whoever chooses where a page starts can find each key by bisection, so a plain token is refused too.
A secret for each node would end a listing whenever its client changed nodes, so the secret is in the catalog.

A player's refused calls to the cluster service are now logged as admin requests too, but not each of a flood. That has no test.

**Tests.** `secrecy` in the process tests.

**Cost.** A chart of one created keyspace needs a scrape with a token. Sealing waits for level 3, and a narrow listing that spans `finalize` must start again.
The first page that a cluster ever seals needs the root partition.

A node's own copy has the trades under way, and so their other partitions. Exporting it now takes an admin of the whole cluster.
