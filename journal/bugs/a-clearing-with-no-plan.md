# A killed `restore --delete-others` deleted newer names

**Found by** the model that had made that restore resumable.

**How it showed.** A run was killed amid its deletions. Clients made new partitions, and the next run deleted them.

**Cause.** Each run listed the keyspace afresh. The catalog knew only whether all deletions were done.

**Fix.** The first run records a plan in the catalog: the highest version of the entries that it listed, in each partition of the directory and each registry. Later runs delete no entry above it. This needs level 3.

**Test.** `repeats::a_restore_that_is_killed_amid_its_deletions_deletes_no_newer_name`.

**Cost.** One more change of the catalog. An entry that has changed meanwhile looks new, so its partition is left alone and named.
