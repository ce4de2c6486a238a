# A backup that ran beside a drop was complete, and empty

**Found by** a tester, and the export by a review.

**How it showed.** A slow backup ran across a whole restore and the drop of the old edition. It exited with 0, and had 0 of 200 players. An export across a whole restore mixed two editions.

**Cause.** A drop deletes partitions as a client would, and nothing looked at the catalog after the start. The export sent the public name in every call. `newest_keyspace` took the node's own catalog after any error.

**Fix.** A keyspace says whether it is being dropped. Backups and exports keep to one edition, and ask the root partition before and after. Only `--partial` and `lost` go on without the root, by the latest edition that any node has.

**Test.** `a_backup_or_an_export_fails_once_a_drop_has_begun` and `an_export_across_a_whole_restore_is_of_one_edition`.

**Cost.** Without the root partition, a backup needs `--partial` and an export fails. A node of `bf22d2d2` does not tell of a drop.
