# What the machines' pauses do, before the whole fleet runs again

## The questions

The whole fleet is to run only once a small cluster on the same kind of machine shows no failed request and no needless election. [The last one](a-disk-for-each-site.md) held 625 elections in one second.

1. What pauses do these machines have, and which of them raise alarms? One machine cannot tell, since its nodes all pause together and it has no tunnels. We log each core's late wake-ups beside the nodes' alarms.
2. The gate: do `peak` and `rush-hour`, 60 s each, then pass with no failed request and no election, and `zone-loss` with no failed request outside the dark zone? It is run again only after a change to the code, and every run is listed here.

Twelve machines answer both, as before.

3. `disrepair` misses its p99 in the city, [mostly by the disk that 54 nodes share](disrepair.md). What is left of that with a disk for each site? It runs on the gate's machines.
4. Does the mended window keep a busy site's rate while its nodes are stopped at random? Our one machine was too crowded to tell, so the gate's machines compare the two builds first.
