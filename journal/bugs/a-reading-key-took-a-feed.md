# A key that could only read took the backup's changes

**Who found it.** A tester.

**How it showed.** It signed a token that named the recorder's group. The continuous backup then lacked 20 of 20 writes, and was said to be 0 s behind.

**Cause.** Nothing compared a token's groups with its key's limits.

**Fix.** Only a key with admin access to the keyspace can grant a group.

**Test.** `feeds::a_key_that_may_not_administer_the_keyspace_grants_no_group`.

**Cost.** Consumers whose tokens a lesser key has signed need new ones.
