# Homes for names

## The problem

Most of a map's cells are empty, and only the directory can say so. Its partitions span three zones, and a name's hash picks one. A mirror of an empty
cell looks the name up, writes a watch marker and looks again. So nine empty cells took 586 ms to show, against 14 for ones that exist, and signing up took 446.

## Options

| design | why not, or why |
|---|---|
| Keep absence as any [answer from nearby](reads-from-nearby.md) | A cell that a player walks into has never been asked for. Alone it gives 150 ms, and creation gains nothing. |
| A list in the home zone of the names that may exist, with the entries left in the directory | Absence is local, but creation gets slower. The list is a second truth, which seals and markers must also cover. |
| Put the entries in the zone's registry | A name that a registry lacks has finished, and backups, drops and recoveries all rely on that. |
| **One more partition of the directory, confined to the zone** | With two zones the whole directory is like that already, so listing, sealing, purging and rebuilding exist. |

Only the last was built. A home differs from the rest in its number, its placement and its founding. Its first floor spreads in the catalog, as that of a rebuilt one does.

**Homes are fixed when the edition is added.** To add one later, every other partition of the directory would have to refuse the prefix for good, to nodes with any old
catalog, although it sees only hashes. The entries would have to move too. The price is that a new city needs a new keyspace, or a prefix that was planned for.

**An edition with homes is numbered,** like one that a restore adds. A node can hold a replica of a keyspace that it has not heard of, and would ask the usual partition,
which lacks the entry. With the number it can tell that its catalog is too old, and fails the request.

A keyspace that was dropped below level 4 left its versions only in its tombstones, which a numbered edition does not see. So `keyspace create` looks for such entries,
and if there are any, begins above the time, as after any later drop.

A home that no keyspace uses, or whose zone has gone, is placed like the rest of the directory. Listings, seals and purges read only their own keyspace's homes, so a dark
zone fails no backup of a `regional` keyspace.

## The model

`schema/tests/homes` runs the catalog's own code through creations with three layouts, whole restores and drops, against nodes with every old catalog: 28,303 states.
It finds each of four planted mistakes: asking without knowing the edition, adding a home later, and leaving homes out of a seal or of a purge.

## Figures

Medians in ms, from Paris in the demo, with the TypeScript SDK and a debug build on three cores. There were ten tries with a home, and four without.

| | with a home | without |
|---|---|---|
| one empty cell | 23 | 274 |
| nine | 23 | 457 |
| nine, within 1 s | 10 | 150 |
| a first write | 30 | 262 |

A cell's first anchor still took 382 ms to show, since a watch looked an absent name up twice a second. Names with a home and a marker of their own, of which a node has
at most 128, are now looked up every 80 ms, and it shows after 63. A push from the home would be better, and was not built.
