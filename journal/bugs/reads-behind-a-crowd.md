# Reads failed behind a crowd of due keys, and exports had them

**Found by** a model that tried to break [the fix of reads past their time](reads-past-their-time.md). Another saw, by reading, that it left exports out.

**How it showed.** 100,000 keys of a `regional` partition fell due together. A get of one of them, a scan and a count failed as `unavailable` for 19 to 28 s.
`559070fa` answered at once, with the due keys.

**Cause.** A read proposed its step of expiry only once all of the leader's own commands had applied, and behind a crowd the timer always has one under way.
A scan or count had to wait for the whole crowd in any case, which went at 256 keys a round trip.

**Fix.** If the last entry left due keys behind, a read that waits adds its step regardless, and one more for each leaf that has such keys, up to 64.
All reads together add at most 128 for each of the leader's own. The entries are of the old kinds, so it needs no level. With no read waiting, the pace is as before.

A page of an export waits in the same way, but only for 5 s or half its timeout, and not for a partition whose end a hold puts off.
A cluster that cannot commit must still give a backup. A due key in it carries its time, and expires after the restore.

Leaving due keys out of the answer was not tried. It would give two contents for one version, and a later leader with no agreed time would show them again.

**Test.** The two stories of a crowd of 60,000 in `trades/expiry.rs`. In the case, the get was answered 0.7 s after the keys' time, and the scan and count after 1.6 s. They were sent after 0.5 s.
With 300,000 keys those came after 4.1 s.

**Cost.** Writes queue behind the steps. In one run each, the slowest put during that expiry took 251 ms, against 111 ms before.

**What is left.** By those rates, about half a million keys outlast a scan's 5 s.
Keys that nobody read went on expiring at 256 a commit, so their watchers heard late. The timer has since come to add the same steps, and a third story shows that.

**An attempt that failed.** Twice as many steps for each commit, 254, gained nothing. With 600,000 keys and nine nodes on four shared cores, a scan came after 7.4 s, against 6.7 and 9.7 s without.
That is about 300 steps a second, where the limit allows thousands, so the cost of applying them sets the pace. Only an expiry that drops whole leaves unread would end the wait, and watchers and feeds are owed each key. The error no longer speaks of a missing leader.
