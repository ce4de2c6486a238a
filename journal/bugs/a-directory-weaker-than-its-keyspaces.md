# The directory became weaker than the keyspaces that need it

**Who found it.** A model that tested the operator's tools, and one that tested the core.

**How it showed.** One node of three zones restarted on its neighbour's host. The root and the directory gave up their other zones, and `regional` partitions could be neither repaired nor handed off. A dark zone then stopped half of all new names.
With zones of three, three and one nodes, a keyspace of f_d = 0 and f_z = 1 was accepted. A dark zone hid partitions of it that had their quorums.

**Cause.** The directory's tolerance follows the catalog, and placement gave nothing if a zone lacked hosts. Nothing compared that tolerance with the keyspaces'.

**Fix.** A partition that spans zones keeps its group in a zone that lacks only hosts, if no other zone can take it. The directory then keeps its tolerance, however many of its zones lack hosts.
We did not refuse the host's name: it is true, and groups must be mended by it.

All groups of a partition have one size, so in the second layout no directory survives both a node in each zone and a whole zone. Such a keyspace is refused, and so is a change of the topology that leads there.

**Tests.** `hosts::the_directory_gives_up_no_zone_because_two_have_come_to_lack_hosts`, that of `remote/weak_directory`, `hosts::the_directory_gives_up_no_zone_because_one_has_come_to_lack_hosts`, `hosts::a_zone_that_lacks_hosts_stops_no_repair_or_move_in_the_others`, and `membership::no_keyspace_is_made_that_would_survive_more_zones_than_the_directory`.

**Cost.** A cluster of small zones that has such a keyspace must grow three zones to three hosts in one step.

**What is left.** A cluster that has such a keyspace already stays as it is until it is given hosts, and `status --check` fails meanwhile.

We made one with `559070fa`, on zones of three, three and one, and killed each large zone in turn for good. Five and four of the eight directory partitions went with it. `lost restore` rebuilt them from the surviving replicas,
and all 24 partitions of the keyspace had their values. So we saw no data lost, but it takes that command.

## More nodes than the directory

**Who found it.** A model that checked a record of requests against the promises.

**How it showed.** In zones of 5, 5 and 3, a keyspace of f_d = 2 was accepted, and `status --check` passed. Two nodes of each large zone failed, and 25 of 120 partitions could not be found from one zone. With their disks lost, 27 of 65 system partitions needed `lost restore`.

**Cause.** The first fix compared only f_z. The directory had groups of three, and so lost two of them.

**Fix.** Such a keyspace is refused, and `status --check` fails beside one. One large zone is allowed, since the directory survives a whole zone.

**Tests.** `membership::no_keyspace_is_made_that_would_survive_more_nodes_than_the_directory`, and that of `remote/weak_directory`.

**Cost.** The order of creation can matter. The audit's zones of 5, 5, 3, 3 and 3 take f_d = 2 only after a keyspace of f_z = 2, so it now makes that one first.

**What is left.** A change of the topology can still lead there. To refuse it would stop the removal of a dead node from three zones of five. Two keyspaces that are each confined to a large zone pass too. The cure is a directory whose groups differ in size.
