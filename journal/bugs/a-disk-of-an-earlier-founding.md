# One disk of an earlier cluster replaced confirmed writes

**Who found it.** A model that tried other systems' bugs on real nodes.

**How it showed.** A cluster was founded twice from one topology file. One node of nine then started on its volume from the first.
Reads through the untouched nodes gave the first cluster's values, in up to 64 of 90 partitions.

**Cause.** A label names its cluster by a hash of the topology, and all founding disks have incarnation 0. Only the certificates told two foundings apart, and they lie on another volume.

**Fix.** A disk has a *tie*, in two files beside its label. It holds digests of the signing key and the authorities' keys of its last start, and opens only under secrets that share one.
A founder's secrets also get a random number, which its disks must have. The tie is made with the disk, and checked before its log or engine is opened.

| option | why not |
|---|---|
| A random number in the topology or the label | Operators start nodes with their own file. The last release could not open the disk again |
| The signing key alone, or the authority alone | The manual has a way to replace each |
| The number in the secrets alone | Existing clusters have none, and their secrets may be read-only. The manual's way to rebuild that folder would lose it |
| A number in every header | It needs a level. A node must talk to its peers to learn that it may not |
| **Both keys, and the number where there is one** | Chosen. The number catches a second founding that reuses the signing key, and a disk that has no tie |

An existing disk gains its tie at its first start. The last release ignores the files, so this needs no level.

**Tests.** `a_disk_of_another_founding_from_the_same_topology_is_refused_and_stays_its_own_clusters` in the process tests' `refusals`, and those in `storage/folder/tie`.

**Cost.** A node must be started once between a new authority and a new `signing.pub`. A snapshot from before both is refused.

**What is left.** If both clusters were founded before this fix, a volume that no later release has opened is still taken for the node's own. It looks like a snapshot from before the upgrade, which must open.
