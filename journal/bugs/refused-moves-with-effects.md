# Refused moves had effects

**Found by** models that tested the core and a live game from outside.

**How it showed.** A move outside the keyspace's zones was refused, and still cancelled another caller's pin for good. A pin of a finished match was refused, and moved it. With the fix for vanishing pins, a refused pin also revived a deleted partition.

**Cause.** The leader recorded the move's ID and overtook the move under way before it asked whether the new one could begin. It saw a match's end only when it made the answer.

**Fix.** Every reason to refuse is looked at before the first effect.

**Test.** The three stories `pins::a_refused_…` in the simulator.

**Cost.** None.
