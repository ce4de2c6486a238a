# One odd key in a bucket, or a passing error, stopped backups

**Found by** two models that tested from outside: one the bugs of other systems, and one backups.

**How it showed.** With `edgeward//notes.txt` in the bucket, a schedule took no backup. A bare 409, a 499, two kinds of throttling and a listing that was cut short each ended a command at once.

**Cause.** `object_store` fails a listing on a name that is no path of its own. Those errors were not among the ones that pass.

**Fix.** [`listing`](../../crates/backup/src/place/listing.rs) drops such names before the library sees them, and has anything but a whole listing asked for again. The errors are repeated.

**Tests.** Three in `crates/backup/src/place/tests.rs`.

**Cost.** Each listing is parsed twice.
