# The fewest words after a power cut, and hosts with several nodes

## Vouching

After a power cut that took one host of 24, `status` asked for a word on all 23 others, and each word gives up a check. Most were waiting only for the dead node's report on a `regional` group, which its two mates can give once they are vouched for.
A node now says whether it waits for members or for keepers. `status` names those that wait for a neighbour, for a keeper, or for a zone with two silent nodes, and leaves one out in each zone that is whole.
In that drill it named 9, and none of 96 partitions refused 10 s later. With three zones of three it names six of eight, since the dead node is everybody's keeper.

We weighed having `vouch` go step by step until nothing waits. It would then vouch for disks that the operator had not named.

## A slow `status`

Once two disks of a zone had been replaced, a partition could have moved onto them and been lost unseen, so `status` located every one. It now asks each listed member about 1,000 at a time, and locates only those that none leads.
For 120,000 that takes 5.6 s, where it took over 20. It still grows with the partitions. Forgetting replaced disks would end that, but needs a record in the catalog. A removal's own survey is as it was.

## A roll beside a dark zone

This was [mended later](bugs/twins-that-spoiled-each-others-word.md). Here is its cause, by one run and by reading. A run's *gaps* are one set of nodes, and it is sound in groups that have none of them. Two nodes of one host restart together, so each has the other as a gap.
Each later run adds up its neighbours' gaps, and so has both, although no group has both. With every zone up it asks everybody instead. Beside a dark zone it cannot, so it waits, and `can-stop` refuses the next host.
A cure must let a claim speak only of groups on separate hosts. That changes the restart rule, and needs its model.
