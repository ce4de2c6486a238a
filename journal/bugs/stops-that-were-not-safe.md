# `can-stop` allowed two stops that took a majority away

**Found by** a model that tried to break [the rule for members that carry](a-member-that-could-not-carry.md).

**How it showed.** It allowed the stop of a node that was low on room beside a dead mate, and of two nodes on one host that were most of a group.

**Cause.** Only members that could carry their group were ever needed. Groups that share a host were looked for only among the zone's own leaders.

**Fix.** A bare majority of voters is needed too, and a leader in any zone can report a shared host.

**Test.** `carrying::a_member_that_is_low_on_room_is_needed_for_its_vote` in the simulator, and `a_host_that_may_have_two_members_of_a_group_stops_node_by_node`.

**Cost.** While any group shares a host, every zone stops one node at a time.

## Two nodes that were each other's heir

A tester ran the documented loop in two zones of one node each, with a keyspace of f_d = 0. Both got a yes, neither could hand off, and every partition refused.
An heir in another zone was counted although that zone's loop may be told yes at the same moment. A zone now counts only if it has heirs on two hosts, or is the caller's own, or with `--alone`.
The test is `another_zones_only_host_is_an_heir_only_for_nodes_that_stop_alone`. It costs such a cluster the flag.
