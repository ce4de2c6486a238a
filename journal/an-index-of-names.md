# An index of names

`ls --prefix` read the whole directory, whose keys are hashes. Only the last option was built.

| option | verdict |
|---|---|
| Filter at the leader | Saves only the network |
| Order the entries by name | Nodes know only IDs, and a popular prefix would load one partition |
| A second key, and a marker that says the old entries have theirs | A new cluster has no marker either, so its first listing would read everything. A rebuilding must not leave a stale one |
| **A second key, and counts** | Neither key is ever deleted, so the index is whole if they are as many. A count reads two leaves, and seven of one version tell |

A partition whose index is short is scanned as before, and the listing adds the keys on its way.
A name is cut at 32 bytes, or players' longest names would take nearly twice the room.

With 40,000 names on three local nodes of a busy machine, and a dev build, listing 11 took 0.04 to 0.06 s, and listing all 0.27 s.

Each creation of a chosen name writes one more key, of 42 bytes plus the keyspace and the name as the limit counts it. Births of matches write none: a registry holds only live ones, and is still read whole.

## Broad prefixes

A partition in which over an eighth of the names matched was at first scanned too, since each entry cost a read. Now over 32 entries are fetched by transactions of 256 gets.
Those take a slot of the log each, which a few plain reads avoid. A read of many keys would have needed a new level.

Seconds to list from 40,000 names, on nine nodes in three zones 40 to 60 ms apart, on eight cores of a busy machine, three runs each:

| names that match | `22d05d7f`, a release build | by the index alone, a dev build |
|--:|---|---|
| 11 | 0.39 to 0.41 | 0.40 to 0.41 |
| 11,111 | 0.84 to 0.88 | 0.45 to 0.48 |
| 40,000 | 0.97 to 1.00 | 1.09 to 1.20, and twice the nodes' CPU |

Registries still have no index. It would add a key to every birth, and a deletion to every end. Nodes of `22d05d7f` would do neither, so a stale key could
hide a missing one from the counts, and a listing would miss a match. That too needs a new level.
