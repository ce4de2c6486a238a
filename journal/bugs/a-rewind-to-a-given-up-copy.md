# A rewind took a partition from the copy that was given up

**Found by** a tester.

**How it showed.** One write to a zone that came back cut off made a later rewind drop the restored partition's writes, and its partners'.

**Cause.** That record had a late time and a low version, so it became the partition's limit.

**Fix.** A generation that had been given up by the moment sets no limit. `history` warns of its later records.

**Test.** `across_lost_zones_and_salvages_it_is_exact_or_it_refuses`, whose worlds write to such copies.

**Cost.** None.
