# A feed's groups killed nodes

**Found by** a tester.

**How it showed.** With 16 groups that were behind, a node of 512 MiB aborted after about 115,000 small puts, at under half of its limit of partitions.

**Cause.** A journal's positions, 1 KB for 16 groups, were left out of the cache's count. The groups' own tables and the partitions' records were in no share.

**Fix.** The journal counts its positions and holders. The rest is counted among the [tables](../counted-tables.md), to which the cache gives way.

**Test.** `heap` in `sim`.

**Cost.** A node whose feeds have many groups behind takes fewer partitions.
