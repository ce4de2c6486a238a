# Pairs on twelve machines

What do the changes for speed gain when each site has a machine? One machine cannot tell, since it has no tunnels, and all its nodes are starved together.

Three sets of twelve ran at once, [as for the table](where-the-time-goes.md#twelve-machines-on-the-same-code). Each set ran the builds in turn, in its own order and on its own seed. The builds lack link-time optimisation.
A machine's steal changes from one minute to the next, so it is given for each run.
