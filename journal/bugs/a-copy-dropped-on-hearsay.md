# A former member dropped the last copy on hearsay

**Who found it.** The model that wrote [the first fix](a-registry-that-follows-its-match.md), and left it open.

**How it showed.** A node started just as the zone that its partition had moved to was lost. Its mates told it of the move, and it dropped the only copy that a salvage could have saved.

**Cause.** It kept its copy only if it had found the later members silent, and a peer counts as up until it has been missed.

**Fix.** No floor that comes at second hand drops a copy. The replica asks the later members, and drops it once their leader answers. The test of who is in reach is gone.

**Test.** `salvages::a_former_member_keeps_its_copy_although_it_has_yet_to_find_the_later_ones_silent`.

**Cost.** One pre-vote for each replica that a node lost while it was away.
