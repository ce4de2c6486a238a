# A restore waited for a registry that had been taken back

**How it showed.** Seed 400000126 stuck: a whole restore's write to a registry was refused for 90 s, as `its keyspace is passing to a new edition`.

**Cause.** The registry's creation had never been confirmed. The restore listed it, and its own write then had that creation taken back. No name may begin behind the directory's marker, so the registry's marker could never be put.

**Fix.** A registry that has no partition, and was not lost, answers that write as done. The directory's marker already stands in for its own on every lookup.

**Test.** That seed, which failed before. No story pins the case, so a later change of the schedule can hide it.
