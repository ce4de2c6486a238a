# A trail was preferred to a salvage that had more

**Found by** a tester.

**How it showed.** Two disks of a decider were lost. The third was salvaged whole, but `lost restore` took the trail's image, which had no decision.

**Cause.** A last copy seldom knows that its last write is committed, and the trail does.

**Fix.** The copy is compared with the trail by its values, and is used if it goes on from that. The base's stamp would not have told it from a deposed leader's. A copy that has holds or later writes must be salvaged first.

**Test.** `a_copy_is_used_unless_it_lacks_a_change_of_the_trail` and `a_last_copy_keeps_its_hold_although_the_trail_knows_more_of_it_to_be_committed`.

**Cost.** Salvaged copies are held in memory too. One that has since changed a key of the trail's last change, and does not know that to be committed, is not used.
