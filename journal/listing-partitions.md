# Listing partitions in one round trip

**Problem.** Listing a keyspace took 12 s on the demo however few names it had, and every backup began with that listing.
The directory has 64 partitions, led in all three zones. `ListPartitions` read one of them for each page, so
a listing was 64 linearizable reads across the world, one after another. The names came in the order of their hashes.

| option | for | against |
|---|---|---|
| Key the directory by name, in ranges | A prefix reads only its own part, and pages come in order. | Names such as `match-<time>` would all be created in one directory partition. Ranges need splitting, and nodes find entries by a partition's ID. |
| Keep a second, ordered index | The same. | Every creation waits for a second write, or else the index can miss a partition, and a backup must not. |
| Read the whole directory for each page, and return the next names in order | The pages are in one order. | A listing of a million names reads the directory once for each of its pages. |
| **Read 64 directory partitions at once, and sort each page** | It changes nothing in the core, and reads each entry once. | A prefix still reads everything. Beyond about 12,000 partitions there are several pages, and the caller merges them. |

Only the last was built. A page reads 16,384 entries at most, and its token holds a cursor for each
directory partition. One that fails keeps its cursor, so it costs a retry of itself and not of the page.

## Backups

With the listing mended, a backup of 10,000 small partitions was still slow. Two thirds of them are led in another zone, and it read only 64 at once:

| partitions read at once | 64 | 256 | 512 | 1,000 |
|---|---|---|---|---|
| seconds, one run each | 12.9 | 3.7 | 2.1 | 1.8 |

The 64 was there to bound memory, since a page may be 1 MiB. A backup now keeps 64 MiB for pages, and takes the next
page to be as large as the mean so far. It begins with 64 at once, and reaches 1,000 after one round trip if the
partitions are small. It reads them in a random order, because in order of name the large ones come
together and the mean would mislead. The peak load is what it was: `--rate` allows 8,192 calls a second.

## Results

On `edgeward demo --players 0`, with all nine nodes and the command on four cores of a busy machine. Each cell has three runs, in seconds.

| | before (618b08f, optimised) | after (a development build) |
|---|---|---|
| `edgeward ls local --prefix player-`, 10,000 names | there was no such command | 0.28, 0.28, 0.29 |
| `edgeward backup create local` | 11.8, 11.8, 11.8 for **one** partition | 1.89, 1.90, 1.87 for 10,001 partitions and 150,000 keys |

No directory of more than one page was timed.
