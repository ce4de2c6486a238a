# A home was dropped in silence during a roll

**Who found it.** A tester.

**How it showed.** `keyspace create --home` reached a node of `871cc16f`, and exited with 0. The keyspace had no home, and none can be added later.

**Cause.** That node ignores the field, and nothing compared its answer.

**Fix.** The Rust SDK, and so the command, refuses homes below level 4 before it asks. It also fails if the answer has none.

**Test.** `homes_are_refused_before_a_node_could_ignore_them`.
