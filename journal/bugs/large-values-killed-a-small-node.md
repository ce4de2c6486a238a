# Large values killed a node that had the least budget

**Found by** a tester.

**How it showed.** Under puts of 1 MiB on 48 connections, nodes with 512 MiB of `RLIMIT_DATA` aborted within a minute. The allocation that failed was of 16 MB or more.

**Cause.** The 12 parts of 64 that no share has were 96 MiB, but what they are for does not shrink with the budget. Each of the engine's files was also read whole for its parity, which needs one unbroken range of a fragmented heap. So does a peer's queue, which was one buffer that doubled to 32 MiB.

**Fix.** Below 939 MiB the cache makes up for those fixed uses. A file's parity is made from pieces of 1 MiB. With only those two a node still aborted after 84 s, on an allocation of 32 MiB, so a peer's queue is now a list of buffers. See [the options](../counted-tables.md).

**Test.** `memory::tests` in `cluster`, `parity::tests` in `storage`, and `peers::queue::tests` in `server`. None runs a node under a limit.

**Cost.** With 512 MiB the cache has 48 MiB, where it had 128.
