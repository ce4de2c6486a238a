# `lost restore` made a live zone drop the unread changes of outlived matches

**Found by** a tester.

**How it showed.** A group never got 12 of 32 acknowledged changes, and no gap. The matches had been issued in the lost zone and played in a live one, and their leader was down during the command.

**Cause.** The rebuilt registry left out each name whose lifetime was over, unless it was led. An idle match has no leader for seconds after one dies, and a replica whose name is missing drops its data.

**Fix.** A name whose members can go on keeps its entry, and they retire it themselves.

**Test.** `an_outlived_match_with_no_leader_keeps_its_unread_changes_when_its_registry_is_rebuilt`.

**Cost.** None.
