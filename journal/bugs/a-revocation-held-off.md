# A keyspace's admin held off its own revocation

**Found by** a model that tested guards from outside.

**How it showed.** While a token called `keep-changes` in a loop beside the root partition, `token revoke` through another zone timed out.

**Cause.** A change reads the catalog and writes it conditionally, so the nearer rival always won.

**Fix.** Every sixteenth version must last a second, except against a change that revokes a token or retires a key.
The rule goes by the version's number, so it holds across nodes with no message. Pausing before every change would have slowed every command.

**Test.** `a_run_of_changes_leaves_the_catalog_alone_for_a_second`. On real nodes the revocation took 2 s.

**Cost.** At most 16 other changes of the catalog a second. An admin of the whole cluster can still compete, with revocations of its own.
