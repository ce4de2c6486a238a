# Two ways in which a given-up zone still drops its copies

[Both have since been mended](../fault-model.md#what-was-mended-instead).

**Found by** a model that tested [the fix](a-given-up-zone-deleted-its-copies.md) from outside.

**How it showed.** A zone was given up with a backup that lacked six of its matches, and `restore` then loaded them from a newer one. The zone returned, and dropped their later writes with no fork.
In another story, 24 forks were gone once the nodes had gone back to `559070fa`.

**Cause.** The first is from reading. The new floor has members, so `was_left_out` fails, and it has no `lost_with` or `restore_marks`, so `was_written_off` fails too. In the second, `559070fa` drops any fork whose generation has ended.

**Fix.** Both are open, and no fix was tried. `559070fa` keeps none of these copies.

**Test.** The cases `later-backup` and `forks-going-back` are expected failures.
