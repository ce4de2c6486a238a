# Deltas, or a log of pages

## The problem

Beyond the cache, a write of 200 bytes has every replica save a leaf of up to 32 KiB. With 2.5 GB on a node, the device was given 42 to 50 bytes for each of the user's.
In `capacity`, where all is cached, the saver and the compactor were 14% of the nodes' samples, and sealing another 4%.

## The options

`4d115d0d` has both candidates as an example of `storage`, on the real engine. 8,000 partitions have a leaf of 26 kB each. A write reads one head and its leaf, and saves the row, the head and a record of 230 bytes.
Each way ran 32,000 writes to warm up and 32,000 that counted, twice. It is a development build on a busy machine, with files in memory, so trust the bytes more than the times.

| for each write | bytes written | CPU, µs |
|---|---|---|
| the whole leaf, as today | 48,600, 40,200 | 230, 202 |
| a log of pages that may be half garbage, with heads in the engine | 34,000, 34,100 | 82, 93 |
| changed records beside the head, and the leaf every 4th time | 10,900, 11,200 | 101, 134 |
| **every 8th time** | 6,400, 6,200 | 79, 80 |
| every 16th time | 4,200, 4,200 | 71, 77 |

The model flatters both. Its log of pages has no parity and no pacing, which the engine's row pays for. Its deltas are never merged into a leaf, and no row has the cost of sealing.

## The choice

Deltas, of up to about 2 KiB. They write a seventh of today's bytes, and a log of pages three quarters: it still writes the whole leaf, and saves only the engine's copying. Deltas would also spare seven hashes of a leaf in eight.

## As built

From level 4 a leaf is its page and a *patch*: the keys that were removed since the page was made, and the records that were put. See `store/patched`.

- A loaded leaf marks its changed records with one bit of their hash, so a write to a warm leaf costs no extra miss. Versions could not serve as the mark: a confirmed deadline keeps its version.
- The patch ends at 2 KiB, or at a third of the leaf. A leaf of L bytes with records of r costs P/2 + L·r/P a write, which is least at P = √(2·L·r), and flat around that.
- It also ends once the leaf is 3% smaller than its page. The first form counted only a deleted key's name, so deleting half of a partition freed no room, which the test of a full disk caught.
- A lone leaf has its patch in the head. Others have a page each, which is read together with the leaf. The first plan kept all in the head, which would then take 16 MB in a partition of 120 MB.
- A changed leaf can be shed with no save, since its patch stays in memory. So only patches count toward the save that a partition owes.
- It costs a cached partition 32 bytes, and its patch if that is in the head.

One run each, in a build without LTO, on twelve quiet cores. The disk was shared with builds, so the latencies say little.

| | whole leaves | patches |
|---|---|---|
| 40,000 scattered writes of 200 B to a cached partition of 120 MB: MB saved | 453 | 22 |
| the same: keys a second, on busy cores | 4,800 | 23,400 |
| `big-data`, 40 s: MB/s saved; written by a node | 27.4; 51.0 | 1.0; 7.7 |
| the same: CPU for a write, µs; p99, ms | 3,860; 14.5 | 3,160; 10.9 |
| 2,800 writes a second of 400 B, all over 824 MB, with 80 MiB of cache: the device's bytes for each of the user's, in two periods of 10 s | 42, 57 | 13, 11 |
| the same over half the data and cache, in two periods of 35 s | | 15, **24** |

**The short runs flatter it,** since their patches have yet to fill. In the steady state a write of 412 B saves 13 times its size: a fifth of a leaf, half a patch, the head with its newest results, and two copies of the row.
The engine adds two fifths. The log adds 5.5 times, since at that rate each append pads a few records to 4 KiB, twice. The p99 of that last period was 369 ms, which is not traced.

**So 15 times is missed, and no choice of sizes reaches it.** The best patch gains another seventh. Smaller leaves lose in the head what they gain. A chain of patches would write each record once, but a read would then need up to nine pages.

**The wrong guess** was that the engine is the cost. It adds a half to four fifths to what it is given, and the leaf multiplies a record by over a hundred.
