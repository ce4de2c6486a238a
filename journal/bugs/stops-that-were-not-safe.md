# `can-stop` allowed two stops that took a majority away

**Found by** a model that tried to break [the rule for members that carry](a-member-that-could-not-carry.md).

**How it showed.** It allowed the stop of a node that was low on room beside a dead mate, and of two nodes on one host that were most of a group.

**Cause.** Only members that could carry their group were ever needed. Groups that share a host were looked for only among the zone's own leaders.

**Fix.** A bare majority of voters is needed too, and a leader in any zone can report a shared host.

**Test.** `carrying::a_member_that_is_low_on_room_is_needed_for_its_vote` in the simulator, and `a_host_that_may_have_two_members_of_a_group_stops_node_by_node`.

**Cost.** While any group shares a host, every zone stops one node at a time.
