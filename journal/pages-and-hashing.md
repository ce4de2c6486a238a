# A partition is a head and pages named by their hash

## The problem

Partitions run from one key to over 100 MB, a node holds more of them than fit in memory, and they
are copied whenever they move. Every replica applies every write on its one core thread, so at
400,000 writes/s each microsecond in `apply` is 40% of that thread.

## The shape

A small head names immutable pages: leaves of up to 32 KiB of keys, values over 8 KiB, request
results, and changes. A checkpoint saves the head and the pages that changed. A copy is the same
bytes, and each page checks itself, which matters because the engine's reads are not to be trusted.
Content under 2 KiB stays in the head: one 200 B key with its result is a head of 326 B and no page,
and 748 B in memory.

The list of leaves is flat, not a tree. Opening a partition, listing its pages and deleting it then
read nothing, and finding a key reads one leaf. The price is that every seal rewrites the list,
about 25 B for each page, however little changed.

## How it was measured

`cargo run --release -p edgeward-store --example apply`: 4 million puts of 200 B with request IDs,
each to a random one of 50 keys in a random partition, and a checkpoint after each million. The
machine was busy with other work (load 7 to 22 on 32 cores), so variants ran side by side, three
times; ranges are given. Saving and loading cost no I/O here.

## Finding a key

The same put takes about 0.3 µs over 100 partitions and about 1 µs over 10,000. The difference is
cache misses, so the layout is about those. A leaf is one buffer of records, overwritten in place,
plus 4 B a key: an offset and a 16-bit hash. It is sorted only for a scan, a split or a seal.

| ns a put | 10,000 partitions | 100,000 |
|---|---|---|
| scan the hashes (kept) | 894-1,114 | 1,259-1,520 |
| binary search through the keys (024d69d) | 2,071-3,048 | 2,471-3,116 |

Values are copied into the leaf. Keeping slices of the command would save the copy, but one live
value would pin a whole network frame, and the copy was under 6% of the profile. A put allocates
once, for its answer.

## Prefetching, a wrong guess

We expected a good gain from overlapping the misses on the state, its hashes and its newest result.

| ns a put | 10,000 partitions | 100,000 |
|---|---|---|
| none (kept) | 805-1,106 | 1,268-1,304 |
| touch them all at the start of a write (36674a8) | 841-1,077 | 1,179-1,406 |
| touch them for a whole batch first (fa237f5) | 837-1,124 | 1,016-1,239 |

The first did nothing, and the second too little to complicate its caller for. Three quarters of the
time in `Keys::put` was on one instruction, the first read of the record, whose address is not known
until the hashes have arrived. The allocator mattered more: under glibc's, single runs took 1,199
and 2,164 ns, and 882 and 1,466 once it was told to use huge pages. Nodes used mimalloc, and
[now use jemalloc](waiting-for-memory.md), with [no huge pages](one-disk-for-many-logs.md).

## The hash

We began with XXH3-128 (until 19af7de). But players choose most of a page's bytes, and XXH3 does
not resist chosen collisions. Two live pages with one name would look like damage on every replica
at once. BLAKE3, cut to 128 bits, closes that, for this much more in sealing:

| ns of sealing a write | 10,000 partitions | 100,000 |
|---|---|---|
| XXH3 | 61-67 | 588-630 |
| BLAKE3 (kept) | 109-137 | 938-1,013 |

XXH3 remains where a chosen collision gains nothing: the head's checksum, keys' hashes in a leaf,
and the fingerprint of a client's own request.

## Where it stands

| scenario | apply, ns | seal, ns a write | saved, B a write |
|---|---|---|---|
| 100 partitions | 301-427 | 15-18 | 23 |
| 10,000 | 863-1,051 | 106-129 | 141 |
| 100,000 | 1,132-1,314 | 949-1,096 | 1,303 |
| 10,000, a condition, a put and an add | 1,623-2,578 | 147-189 | 146 |
| one partition | 244-429 | 17-24 | 21 |
| one partition of 100 MB | 1,361-1,492 | 219-289 | 135 |

The aim was well under 1 µs, and from 10,000 partitions on it is missed. The last column is the one
to watch: a leaf is rewritten whole, so with 100,000 partitions and 10 writes to each between
checkpoints, a 200 B put saves 1,303 B. Longer checkpoint intervals reduce that in proportion.

## Do the tests bite?

Three replicas that seal, shed and reopen at different times are compared with a naive model. Of ten
bugs planted by hand, the tests caught nine. The tenth, never freeing an overwritten large value,
hid because the check for leaks deleted the partition first. It now has a test of its own.
