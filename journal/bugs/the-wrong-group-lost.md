# A prompt group got a gap for an idle group's backlog

**Who found it.** A tester.

**How it showed.** A group that was one change and 3 s behind lost it, while 175 older ones were kept for an idle group.

**Cause.** The largest backlogs were shed, whoever lacked them.

**Fix.** A backlog ranks with the most prompt group that its shedding would cost, and only then by size.

**Test.** `feeds::a_group_that_is_one_change_behind_loses_nothing_to_an_idle_one`.

**Cost.** An idle group may get more gaps, of smaller backlogs.
