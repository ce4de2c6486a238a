# Other zones copy the names that one zone lists

**The problem.** A list of names can live in one zone: half of the directory with two zones, a home, and each registry of a keyspace with f_z = 0. When that zone was lost,
[partitions started again empty and unnamed](bugs/what-a-lost-zone-takes.md#the-name-of-a-partition), 10 of 20 in a tester's case, and [a feed never heard that its matches had ended](bugs/matches-that-end-untold.md). Both need only the names.

| option | verdict |
|---|---|
| A creation waits for another zone | Nothing is ever missed. But neither of two zones could create a name while the other is dark, a home would lose its point, and a cut-off zone could issue no match (P37) |
| The creator puts the name in a second partition of the directory | Built earlier, and undone. It was sent once, and took room from players' shares |
| Each list sends its entries to another partition until they are acknowledged | It needs a level, doubles the directory's size, and puts a write among zones behind each match |
| One record in the feed for a whole registry | It would cover even a cut. But it is a new kind of record, so no consumer that exists would drop anything |
| **Nodes of other zones follow the list, and keep its names in a file** | Chosen. It uses the scans and changes that any partition has, so it needs no level, and works beside `bf22d2d2` |

Two nodes in each of two zones follow a list, chosen by a hash. Asking where the list is would have spared two of them, but lists move, and every node would have had to ask about each.
A follower scans the list into a new file, and then appends its changes, twice a second at most. It keeps nothing in memory, and scans again once the file has doubled.

## What could have gone wrong

- **A copy is old.** It must never make a recovery give up a partition that lives. So its generation counts only where no node knows of a living one.
- **A copy goes too soon.** A recovery changes the topology before it has filled the directory, and may be killed there. So a copy is removed only once its list has answered a read.
- **A watch keeps a partition from retiring for 370 s,** which would have held up the drop of an old edition. Registries are therefore polled as a backup does, with 15 s.

## What it costs

With three zones, no home and no feed: nothing. Otherwise four watchers for each followed partition of the directory, whose log gets a renewal each minute, and eight questions a second for each followed registry, with a renewal every 2 s while it changes.
At first a quiet registry was renewed too. Then no log ever rested, saves and purges waited for their two minutes, and `no_disk_has_an_erased_value_after_the_deadline` failed. Now one that has been quiet for 10 s keeps nothing, and its next change costs a scan.
That holds only for a registry of one page: [a large one's scan was too slow](bugs/a-quiet-registry-that-was-scanned-again.md).
Each follower's file takes up to twice the list's names, and 1 MiB more. It is not written while the disk is low on room.

## What is left

A copy lacks the last half second, and everything since a cut. Appends are not synced, so it can lack half a minute more if its host loses power too. Nodes of `bf22d2d2` keep none.
