# Snapshots waited, and left things out

**Found by** a model that tested earlier fixes from outside.

**How it showed.** A long `scan` or snapshot of a prefix took 5 s a page while another key was written. `watch --snapshot --json` gave no expiry times. The console called old values live if its watch fell silent.

**Cause.** The changes between two pages are asked for by a step of a watch, which waits for a match. The SDK's snapshot has only values. The console had no limit on silence.

**Fix.** A snapshot begins a watch before each page. The leader notes that version, and answers at once a step from there or before, if the partition has gone on. That mends older SDKs too.
The command takes its snapshot as `scan` does. The console gives a watch up after 8 s of silence, says so, and opens another.

**Tests.** `paged_snapshots` in the simulator, `a_watchs_snapshot_says_when_its_keys_expire` with processes, and "keys are not called live once their watch has fallen silent" in a browser.

**Cost.** A watcher may get one more progress mark when another watch begins. A page during which the leader changes can still wait 5 s.
