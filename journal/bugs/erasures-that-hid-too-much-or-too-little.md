# Erasures that hid too much, or too little

**Found by** a tester, and the last two by a review.

**How it showed.** After an erasure beside an abandoned edition, no restore brought the name's next owner back. A backup that had failed to get the cluster's ID loaded erased players. `erase` passed over a manifest that it could not read.

**Cause.** The note had the highest version of all editions, and an abandoned one's are above the serving one's. A backup with no ID read no notes.

**Fix.** The note leaves abandoned editions out. A backup fails without the ID, unless it is partial. One that has none heeds the notes of every cluster. `erase` names what it could not read, and exits with 3.

**Test.** `a_name_that_is_erased_beside_an_abandoned_edition_can_be_used_and_restored_again`, `a_backup_that_names_no_cluster_heeds_every_note_of_its_keyspace` and `an_erasure_says_that_it_cannot_tell_whose_a_backup_is`.

**Cost.** A note that was written too high stays. Delete its file by hand.
