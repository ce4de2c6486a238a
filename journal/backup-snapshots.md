# One version of a large, busy partition, with no help from its leader

## The problem

A backup must hold each partition as it was at one version. Most fit in one page of 1 MiB, which is a
single linearizable read. A few are 50 MB and are written thousands of times a second, while they move.

## Options

**Scan until all pages have the same version.** It never ends. Ten scans of a 50 MiB partition with
one writer took 51 pages each, and the version rose by 26 to 47 during each. None was a snapshot.

**Pin the sealed pages on the leader, as a copy does.** Not built. The pin dies with the term, and
replicas cut their pages differently, so every move would start the partition again. The backup would
also be in the engine's format, and hold request results.

**Scan, and lay a watch over the pages.** Chosen. Changes are replicated state, so this carries on
through moves and elections, and nodes keep nothing for a backup. The watch runs *during* the scan, so
the 64 MiB of history bounds only its lag, not the partition's size. Edits had to gain their time of
expiry, or a key written during the scan would have been restored immortal.

With the overlay switched off, the test that moves the partition and kills a node under a backup found
596 keys beside a counter of 111. With it, they are equal.

## What we nearly got wrong

- Reads count as demand, so a plain scan would draw every large partition towards the machine that
  takes the backup. `Export` is a read that does not count.
- A write whose ID is from a clock up to a minute fast can be *in* a backup and still be newer than the
  restore. So an image records a horizon past every ID that it has applied.

## Restoring

A restore is a write in numbered parts, and the partition refuses everything else from the first to
the last. Loading into a hidden second map and swapping would keep the old data served meanwhile, but
doubles the state for the one case in which the operator has asked to discard it. The partition keeps
the restore's mark, so resuming needs no progress file and cannot wipe what clients wrote since.
All keys get one new version: with their own, an overwriting restore would take versions backwards.

## Numbers

Three nodes, an unoptimised build and a badly overloaded machine, so only the order of magnitude
counts. 5,016 partitions, one of them over 50 MiB, with 16 writers running:

| pace | size | backup | restore |
|---|---|---|---|
| 32 MiB/s | 112 MB | 5.9 s | 9.6 s |
| 32 MiB/s | 145 MB | 6.9 s | 7.9 s |
| 1,000 MiB/s | 170 MB | 2.0 s | 13.6 s |

The pace did not bound the restore, which creates every partition through the directory. We have not
measured what a backup does to write latency at peak. Everything passes through one node and the
command, which will limit a much larger keyspace.
