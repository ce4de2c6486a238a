# Hosts

Learnt names have since [gained a boot ID](bugs/breaking-cuts-hosts-and-forks.md), because clones stopped a small zone.

## The problem

The manual advised a node for each core, with each machine as one site. Placement only preferred separate sites. With three machines of
three nodes and one away for 40 s, repair put two members of all 30 partitions on one machine. After a second was killed, that machine alone
acknowledged 30 of 30 writes. Under the rule below the groups stay on three machines, and it acknowledges none.

## The rule

No group names a host twice. A silent member is kept in preference to a live one on a host that the group has.

| option | verdict |
|---|---|
| Forbid two members at a site, and have no hosts | A zone of one or two sites could hold nothing, and no group could be repaired while one of three sites is dark. |
| Limit only the nodes with no known host at each site | Not enough: such a node may share a machine with a named one. Counting it against each named one defeats a greedy choice: taking the unnamed node shuts out two named ones. |
| **Limit the whole site unless all its hosts are known** | Chosen. The limits nest, so a greedy choice finds a group whenever there is one, and a zone's capacity is a sum over its sites. The exception is a host that is said to be at two sites, one of which has unknown hosts. There a choice may fail, but never breaks the rule. |

A site with both given and learnt names counts as not known, since one machine could have one of each.

## How a node learns its host

These were weighed, and only the last was built.

| option | verdict |
|---|---|
| The host part of its address | Needs no write, but different addresses prove nothing. Containers on one machine would pass for separate hosts. |
| The boot ID | Changes at each boot, and the nodes of one machine would differ until all had said so. |
| The host's name, alone or with the machine ID | Each container has its own, so it errs on the unsafe side. |
| **The machine ID, with the site** | Cloned images make several machines look like one, which is safe, and which `status` reports. With the site in the hash, clones at different sites do no harm. |

Each name is one change of the catalog, after which every node visits every partition. So nodes that have no name yet spread their
changes 10 ms apart for each node of the cluster: one in ten seconds at 960 nodes. That pace is reckoned, and was not measured at that size.
The limit on sites protects them meanwhile. Collecting the names by zone would be quicker, at the price of a new message.

## Founding

Every node works out the first floors of the root and the directory from the cluster's identity. Hosts cannot be part of that: they change, and
clusters that exist must keep theirs. So in a zone of under three sites a founding group can lie on one machine.

`init` could refuse such a file, but numbering a machine's nodes in a row is the natural thing to do. Instead such a group commits nothing.
Its first leader holds requests until it has mended the group, as an issued name already did for lost disks.

## Too few hosts

If the names show that no zone has three hosts, the directory's best tolerance would be f_d = 0, and it would drop two of its three copies.
That keeps the rule and is less safe, above all if the cause is a cloned ID. It keeps its groups instead, even founding ones, and counts as short.

## Small zones whose hosts had no names

In a zone of under three sites, a node with no name counted as a host of its own. Most containers have no machine ID, so under the defaults
one machine could hold a whole group for good. So could any cluster in the seconds before its nodes had named themselves.

| option | verdict |
|---|---|
| Treat such a site as one machine | Clusters of containers on separate machines would stop placing and repairing at the upgrade. The root could never commit the names that end it. |
| Take equal peer addresses for one host | It misses containers with addresses of their own, which are the usual case. |
| **Learn a name from the boot ID alone, and give no client's partition to a node that has none** | Chosen. Containers share their kernel's boot ID, and the rule for clones already survives a reboot. |

The bar applies from level 4. Until then a container records a name only if that costs no keyspace its zone, so clusters on separate machines are named by `finalize`, and those on one lose nothing before it.
The root and the directory are exempt, and are mended once the names are in. What the root holds by then is the keyspaces that were made in those seconds.
