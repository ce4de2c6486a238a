# Cheaper writes, where no part is large

## The problem

A put cost three saturated nodes 24 µs, against a target of 22 and a roofline of 2.8. [Batches](batches.md) had left three steps of a model unbuilt, and we expected to build them.
We first profiled three nodes of three cores, with 10,000 partitions and disks in memory, in a release build with frame pointers.

| share of the nodes' CPU, % | 170,000 uneven puts a second | the usual mix: 60,000 writes and as many reads |
|---|--:|--:|
| calls to partitions | 21 | 19 |
| prefetching for those | 8 | 5 |
| the rest of the node's thread | 16 | 20 |
| sockets, TLS and HTTP/2 | 16 | 21 |
| checking calls, and encoding replies | 10 | 12 |
| saves, the engine and its compactions | 14, and 16 after 15 s | 6 |
| the log's threads | 7 | 6 |
| the allocator, which is inside all of these | 9 | 10 |

No function had over 6%. Most of the larger ones wait for memory that another core wrote, or that the stripes have pushed out.

**All of this was measured beside other work that shared the last cache.** One build varied by a fifth from minute to minute, and below saturation a cheaper turn only becomes more turns.
So a change's own gain is given as the fall in its functions' share of one profile, and builds were compared side by side.

## What we kept

| change | share before and after, % |
|---|---|
| A log may grow to eight times what was saved in its last window, where it was four | saves and the engine's saver: 12.6 to 8.2 on saturated one-core nodes. Blanking the longer log took 2 more meanwhile |
| A batch's entries are found as its frame is decoded | 0.7 leaves the node's thread, and 0.35 comes to the connections' |
| The log's thread joins a wave's records | the join's copying: 0.8 to 0.1. The log's thread has 0.5 more |
| A wave packs its Confirms and their answers | taking frames in: 1.7 to 0.8, and sending: 1.2 to 0.9, in the mix |
| A write compares request IDs before it looks at the writes in flight | 1.0 to 0.3 |
| The join prefetches the requests that it answers, and a ticket copies its partition's name | 3.6 to 2.9 |
| A bound on the size of older results, in place of a sum after each write | 0.4 to none |
| Prefetching for reads and for transactions' keys, and comparing a leaf's tags sixteen at a time | finding a key: 1.3 to under 0.6, but prefetching rose from 5.4 to 7.5 in the mix. **No gain is shown** |
| Prefetching for four partitions at a time | `write_cost`, 15 runs each side by side: 15.2 to 14.5 µs. Eight at a time gave 14.6, and twice the distance 15.4 |

Without the first and the last, `write_cost` went from 15.9 to 14.7 µs in 18 runs each.

**The window** had settled at about 380 MB, so a node at full speed saved every partition every four seconds. A save of 10 KB costs about 130 µs.
The bound of eight times the flag is unchanged, but a busy node now reaches it. So it has up to 1 GiB to replay after a crash, where it had under half of that.

**The packs change no rule.** Each Confirm is made and handled as before, and a test compares the packs with the lone messages. One vote for a whole pack would also spare the leader
its visit for the second follower's answer, about 2%. It would need tallies and a model, and was not built. Nor does a turn with no wave pack anything: it has too few.

## What failed

| tried | result |
|---|---|
| Huge pages | `write_cost`: 13.5 and 14.5 µs against 12.3 and 14.6. Real nodes: 26.5 and 28.5 against 27.4 and 29.0. The 13% of [an earlier machine](waves.md#what-is-left) did not repeat |
| An encoder that calls no `memcpy` for a number | 70 to 80 ns a record, against 67 to 89 |
| A window of at least 10 s for a fast log | Nothing at 110,000 a second, where it was that long already, and it shrank just when the node was late |
| Collecting the engine's garbage after four flushes | The compactor fell from 4.8 to 1.3%, together with the longer window. But the room of deleted values then did not come back without further saves, as a test demands |

## The allocator

Each thread cached only sizes up to 2 KiB, so every buffer of a turn took the one arena's lock.

| the allocator's settings | its share, % | an idle node of 60,000 partitions, MB |
|---|--:|--:|
| as they were | 9.3, 9.5 | 78, 79 |
| sizes up to 32 KiB, with few slots for the large ones | 7.6 | 80 |
| up to 64 KiB, and 128 slots for the small ones | 7.0 | 81 |
| 200 slots, swept a thirty-second as often | 5.6 | 90 |

We chose the third. With all 400,000 partitions of `idle`, one pair of runs gave 213 MB for it and 214 as they were. The last would need sleeping threads to empty their caches.

## What we guessed wrong

- **That the model's three steps were the way.** Decoding entries, accepting them and writing their records take both followers about 12% together, and by our estimate those steps would leave 5.
  That is less than one constant of the checkpoints gave, for a new form of the log and values that pin 64 KiB. They are still unbuilt.
- **That Confirms were most of what the mix costs more.** They were about 6% of it. A write and its read are two calls, the replies are larger, and half of the writes are more than a put.
- **That the prefetching stalled for want of distance.** A write asks for about 190 lines, by our count, at 16 ns each however they are spread. Only fewer lines would help, and nearly half are the leader's.
