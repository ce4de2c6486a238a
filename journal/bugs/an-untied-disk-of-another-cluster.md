# An untied disk of another cluster was taken

**Who found it.** A model that tried to break [the last fix](a-disk-of-an-earlier-founding.md) on real nodes.

**How it showed.** A node whose secrets lacked `founding` started on a volume that `559070fa` had written for an earlier cluster. Up to 67 of 90 partitions then read that cluster's values.

**Cause.** A disk with no tie got one merely by being opened. Only a file that few nodes have stood in the way.

**Fix.** The cluster decides. Such a disk is tied once it is current. Until then, or until a keeper at level 3 shows the mark of one of its runs, its node reads nothing else from peers at that level.
It exits once most keepers know none of its runs. A disk that has never run is tied at once: without that, a cluster that the old `init` had founded could not start.

| other option | why not |
|---|---|
| Put the founding in the authority's certificate | No existing cluster has one, and an authority can be replaced while nodes still run the old release |
| Refuse every untied disk at level 3 | A node that was down during `finalize` has one, and must return |
| Ask the keepers at every level | Every upgrade would wait for them, and disks of format 9 have no marks |

Three leads went with it. A start without `founding` keeps the disk's. `disk prune` checks the tie against the authority that it trusts, unless it uses no TLS.
`disk adopt` lets in an untied disk, such as one that `559070fa` made in a newer cluster.

**Tests.** `an_untied_disk_is_taken_by_its_own_cluster_and_by_no_other` and `remains_are_not_pruned_on_the_word_of_another_founding` in the process tests' `adoption`, and those in `storage/folder/tie`.

**Cost.** After `finalize`, a node's own snapshot from before the upgrade is refused too, and does not heal unaided. A keeper holds one mark, so the two look alike.

**What was left.** Before `finalize` the volume was taken as it was, and two passed after it. [A later fix](foreign-volumes-as-witnesses.md) has both.
