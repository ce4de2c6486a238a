# `can-stop` misjudged the heirs of sole copies

**Who found it.** A tester.

**How it showed.** The only heir answered the operator, but was cut off from its peers. `can-stop` said yes, and the stop left ten partitions refusing. In another run it said no because of an empty keyspace that was confined to the zone.

**Cause.** It went by each heir's word on itself. And it held the zones of every keyspace against one count of all sole copies.

**Fix.** A node is no heir if it or the leaving node takes the other for down. A node's status names the keyspaces of its sole copies, and only those need heirs. For a node of `bf22d2d2`, which names none, all do.

**Tests.** `a_node_that_is_cut_off_from_the_leaving_one_is_no_heir` and `a_keyspace_with_no_sole_copy_on_the_node_needs_no_heir`.

**What is left.** In a large cluster, two nodes of different zones may not watch each other, and then count as in touch. Every home in the zone still needs an heir there, since the status does not say which parts of the directory a node has.
