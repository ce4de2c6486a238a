# Requests were given what was past its time

**Found by** models that tested answers, trades and a game's use from outside.

**How it showed.** A get that had waited for a hold was given a key 10 s after its time. A partition whose expiry a hold put off stayed readable.
A lock that fell due behind 600,000 scores could not be taken for over a minute.

**Cause.** A request saw whatever the log had yet to expire, and each entry expired the first 256 due keys in their order.

**Fix.** A leader with an agreed time answers no get, scan or count with what was due when it came. It proposes a step of expiry out of turn, and the read is tried again.
From level 3 on an entry first expires the keys that it names, and a transaction waits while any of them is left.

**Test.** The stories in `trades/expiry.rs`, and `a_transaction_sees_no_due_key_however_many_there_are` in `store`.
In one rerun each, the get that waited found no key, and the held partition refused its get as `unavailable`.
The lock was taken 1 s after its time. That run had 100 s to write its scores, since on a busy machine the first had not managed it in 45.

**Cost.** Such a read takes a commit and a retry. Until `finalize` it waits for all due keys before its own, and can time out.
A partition that is past its expiry, and has a hold whose decider is dark, now serves no read. It took no write before either, which is still the case `expired-and-held`.
No cost was measured.

**What is left.** A key that no request names still expires in its turn, so its watchers can hear late. This fix [made reads fail behind a crowd](reads-behind-a-crowd.md), and left exports out.
