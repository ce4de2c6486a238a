# The bugs of `559070fa`, accounted for

Two lists were made of that release. K1 to K90 are what the project's own records admitted. The rest are the cases of models that tested it from outside, each named with the part that was tested.

A model that wrote none of the fixes made this table from the [known issues](../docs/known-issues.md), the [changelog](../CHANGELOG.md) and [the bugs' entries](bugs/README.md). It ran nothing, so *mended* means that the linked entry records a fix.
*At level 3* means that the whole fix needs `finalize`. *Listed* means among the known issues, as is the rest of whatever is *mended in part*.

| bug | what it is | verdict |
|---|---|---|
| K1 | A write seemed to be left on one disk | [No bug](bugs/a-drop-that-the-checker-kept.md). The checker miscounted |
| K2 | A starved repair loses the race with a second lost disk | Open and listed |
| K3 | Most disks go back, and the rest are silent | [Mended in part](bugs/outvoted-keepers.md). Open if all keepers go back too |
| K4 | A written-off decider leaves half a trade | [Mended at level 3](bugs/holders-that-disagreed.md) |
| K5 | A partial restore doubles or loses traded items | [Impossible](promises-restored.md). The command now [asks first](bugs/restores-that-only-warned.md) |
| K6 | A restore while clients trade | [Mended in part](bugs/restores-that-only-warned.md). Open for partitions that it does not load |
| K7 | Over f_d disks go back, and lose their last writes | Open and listed |
| K8 | A vouched run that nobody heard is lost | Open and listed. [Tried](losses-that-remain.md#a-run-that-was-vouched-for) |
| K9 | A zone and most keepers go back to unused disks | [Mended in part](bugs/outvoted-keepers.md). As K3 |
| K10 | A machine is resumed from a snapshot of its memory | Open and listed. [Tried](losses-that-remain.md#a-machine-that-is-resumed) |
| K11 | A given-up zone confirms writes, and deletes them | [Mended in part](bugs/a-given-up-zone-deleted-its-copies.md). It [keeps most as forks](bugs/copies-taken-for-saved.md) |
| K12 | A wrong `vouch` forks a partition, and the fork is dropped | [Mended in part](bugs/a-fork-that-went-with-its-name.md). It still forks. [A drop now spares the copy](bugs/a-drop-that-took-forks.md) too |
| K13 | A fork goes unnoticed | Open and listed. [Tried](losses-that-remain.md#a-fork-that-no-floor-shows) |
| K14 | A former member drops the last copy | [Mended](bugs/a-copy-dropped-on-hearsay.md) |
| K15 | `vouch` goes by a stale status | [Mended](bugs/a-revoked-token-that-vouched.md) |
| K16 | A backup that is no cut loses a travelling item | [Mended in part](bugs/a-salvage-over-live-partitions.md). The command asks first, but the loss stays |
| K17 | An item is destroyed if either end goes | [Mended in part](bugs/a-sweep-after-a-match.md). Open for expiry and a program's delete |
| K18 | Keys expire early if most clocks are ahead | Open and listed |
| K19 | A lost partition starts empty and unnamed | [Mended in part](bugs/names-in-no-backup.md). Its versions are mended, and it is mostly [named if a copy of its entry is left](bugs/entries-dropped-unread.md). The rest is [impossible only after a cut](bugs/what-a-lost-zone-takes.md) |
| K20 | Drives ignore syncs, or an engine loses a checkpoint | The syncs are open and listed. The checkpoint is [no loss](losses-that-remain.md#a-lost-checkpoint) |
| K21 | `lost restore` revives a finished match | Open and listed. [A fix was undone](bugs/an-end-that-stayed-at-home.md). [Impossible after a cut](bugs/what-a-lost-zone-takes.md) |
| K22 | A damaged registry is not read | [Mended](bugs/a-damaged-registry-was-not-read.md) |
| K23 | A write is ordered before a trade's part | Open and listed. [Impossible only during a cut](bugs/what-trades-cannot-do.md) |
| K24 | The same after the answer, beside `22d05d7f` | Open and listed. It ends with the upgrade |
| K25 | An ID applies twice if a player is first | Open and listed. [Impossible without a new field](bugs/request-ids-and-tokens.md). A trade with other partitions is another request |
| K26 | `can-stop` allows an unsafe stop | [Mended in part](bugs/a-member-that-could-not-carry.md). It reserves nothing |
| K27 | Copied parcels deliver to the old keyspace | [Mended](bugs/restores-that-only-warned.md). One end alone is refused, and [a pair is redirected](bugs/copied-transfers.md) |
| K28 | A key is read after its time | [Mended in part](bugs/reads-past-their-time.md). Open for a zone with no agreed time |
| K29 | Whoever takes a node can change any data | Open and listed. Nodes trust each other by design |
| K30 | Removed nodes are still trusted | [Mended in part](bugs/a-removed-seed.md). Only SDKs' seeds are mended |
| K31 | A revoked token still works | Open and listed. [Impossible in a cut-off zone](bugs/a-removed-seed.md), but not for the rest |
| K32 | Slow clocks in a cut-off zone take an expired token | [Impossible](bugs/a-removed-seed.md). It is listed too |
| K33 | C# checks certificates by hand | [No bug](bugs/csharp-key-usage.md). One flaw was found and mended. The code stays |
| K34 | One player fills all players' room | [Mended in part](bugs/room-for-the-modest.md). Open for many small partitions |
| K35 | A player keeps a server's shares | [Mended](bugs/gaps-in-the-guards.md) |
| K36 | A flood with no token keeps clients out | Open and listed. [Impossible only for handshakes that look alike](bugs/room-for-the-modest.md) |
| K37 | Stalled connections fill the pools | [Mended in part](bugs/room-for-the-modest.md). They can dial again |
| K38 | Results have no limit on disk | [No bug](bugs/room-for-the-modest.md). The reserve stops large ones |
| K39 | DNS rebinding | [Mended](bugs/gaps-in-the-guards.md) |
| K40 | The holder of `ca.key` founds a node twice | [Impossible](bugs/a-removed-seed.md). It is listed too |
| K41 | Zones restart beside a dead node, and refuse | [Mended at level 3](bugs/restarts-beside-a-dead-node.md). After reboots it is K45 |
| K42 | Quick restarts beside a dead node leave no leader | [Mended](bugs/a-seal-that-lagged.md) |
| K43 | An old disk seemed never to catch up | [Mended](bugs/a-spare-that-did-not-exist.md) |
| K44 | One of three zones restarts while another is dark | Open and listed |
| K45 | A host reboots beside a silent mate | Open and listed. [The mend of K3](bugs/outvoted-keepers.md) widened it |
| K46 | Old and lost disks together wait for an operator | Open and listed |
| K47 | A debt for a slot that no disk has | Open and listed |
| K48 | A failing disk has lost an unconfirmed write | Open and listed |
| K49 | Five of six keepers lose their disks | Open and listed |
| K50 | A zone of five does not replace a disk | Open and listed |
| K51 | A write-off under fast clocks refuses writes | Open and listed. [Impossible without a new field](bugs/restore-under-fast-clocks.md) |
| K52 | A full node that missed deletes stays full | Open and listed |
| K53 | Very slow syncs stop creations | [Mended](bugs/slow-zones.md) |
| K54 | A cut-off zone keeps results too long | Open and listed |
| K55 | A dark decider blocks a trade's keys | Open and listed. [Impossible only for a holder that is cut off](bugs/what-trades-cannot-do.md) |
| K56 | `old-candidacy` left two partitions with no leader | Open and listed |
| K57 | `fleet-on-one` never ends | Open and listed |
| K58 | Memory for partitions and peers has no bound | [Mended in part](bugs/room-for-the-modest.md). Open for moves and repairs |
| K59 | Two processes with one number outbid each other | Open and listed |
| K60 | Answers come after their timeout | [Mended in part](bugs/a-quarter-after-a-freeze.md). Open on starved nodes |
| K61 | Some requests get no answer | Open and listed |
| K62 | A zone's loss fails requests in others | Open and listed |
| K63 | The fleet misses its targets | Open and listed |
| K64 | A hot partition fails its whole site | Open and listed |
| K65 | A removal outlasts its timeout | [Mended](bugs/cluster-calls-past-their-timeout.md). Removals can still fail on overloaded machines, which is listed |
| K66 | A short match ends before it is issued | Open and listed |
| K67 | A partition does not follow a starved writer | [Mended in part](bugs/a-writer-on-a-starved-node.md). The late moves in `upgrade` are not traced |
| K68 | A cluster on a shared disk is slow to be whole | Open and listed |
| K69 | A million replicas on a node | Open and listed |
| K70 | A stalled node refuses in a rolling restart | [No bug](bugs/refusals-on-an-overloaded-host.md). P40 asks for that |
| K71 | Idle partitions elect late | Open and listed |
| K72 | A request fails before a detour is found | [Mended in part](bugs/a-late-detour.md). Open for short timeouts |
| K73 | A starved leader fails a rare request | Open and listed |
| K74 | Crowds of watchers overload a node | Open and listed |
| K75 | A burst of large results stalls a node | Open and listed |
| K76 | A sound file gets no parity | Open and listed |
| K77 | Partitions retire late after a restart | Open and listed |
| K78 | Tombstones stay for good | Open and listed. That is for a restored match. P73 allows a chosen name's |
| K79 | A new node at a quiet site leads nothing | Open and listed |
| K80 | A request waits for a node that died long ago | Open and listed |
| K81 | Open bugs lack entries or tests | Open and listed. Some still have no test |
| K82 | `lost restore` once failed in a test | [The test was wrong](bugs/two-zones-in-one-test.md) |
| K83 | A test waited for followers | [No bug](tests-that-raced.md). The test was wrong |
| K84 | Deletes on a full disk failed in a test | [Mended](bugs/saves-that-do-not-fit.md). The test avoids K52 |
| K85 | A founder that dies at once | [Mended](bugs/a-founder-that-dies-at-once.md) |
| K86 | The check of the promises fails | Open and listed |
| K87 | Two tests fail on starved machines | Open and listed |
| K88 | A C# test once found no leader | Open and listed. That it was K53 is a guess |
| K89 | Four stories may have little margin | Open and listed |
| K90 | Go's race detector crashes | [No bug](bugs/race-detector-crash.md). It is Go's |
| access/A1, A1b | Trades that read kill nodes | [Mended](bugs/results-that-trades-gather.md) |
| access/A2 | A write to crowded partitions kills their leader | [Mended](bugs/a-copy-for-each-watcher.md) |
| access/A3 | A revoked token vouches | [Mended](bugs/a-revoked-token-that-vouched.md) |
| access/A4 | One player's watches stall a node | [Mended](bugs/a-copy-for-each-watcher.md) |
| access/A5, A5b | No contended trade completes | [Mended in part](bugs/trades-and-their-neighbours.md). A5 [still fails on a busy machine](runs/the-cases-and-seeds.md) |
| access/A6 | A player exceeds its share of names | [Mended](bugs/holds-before-the-decider-was-found.md) |
| access/A7 | Views fill the budget for results | [Mended at level 3](bugs/trades-and-their-neighbours.md) |
| access/A8 | An admin holds off its revocation | [Mended](bugs/a-revocation-held-off.md) |
| access/A9 | A player fails a server's trades | [Mended](bugs/trades-and-their-neighbours.md) |
| access/A10 | Trades cost more than they are charged | [Mended](bugs/trades-and-their-neighbours.md). A call makes four attempts at most |
| access/A11 | A large view breaks the stream | [Mended](bugs/results-that-trades-gather.md) |
| access/A12 | A player's large trade is always refused | [Mended](bugs/trades-and-their-neighbours.md) |
| clients/S1 | A repeated `del --prefix` deletes newer keys | [Mended](bugs/commands-of-several-calls.md) |
| clients/S2 | Views exhaust memory | [Mended](bugs/results-that-trades-gather.md) |
| clients/S3 | A trade gives an item version 0 | [Mended at level 3](bugs/an-item-at-version-zero.md) |
| clients/S4 | `scan` mixes versions | [Mended](bugs/commands-of-several-calls.md) |
| clients/S5 | `trade` answers in another order | [Mended](bugs/commands-of-several-calls.md) |
| clients/S6 | A watcher misses changes after a restore | [Mended](bugs/a-restore-used-versions-again.md) |
| clients/S7 | Go's transfer keeps the caller's slice | [Mended](bugs/sdks-that-differed.md) |
| clients/S8 | SDKs stay on a cut-off node | [Mended](bugs/behind-a-balancer.md) |
| clients/S9 | A removal strands SDKs | [Mended](bugs/behind-a-balancer.md) |
| clients/S10 | An HTTP watch falls silent | [Mended](bugs/a-silent-watch.md) |
| clients/S11 | A cut-off node says that it is ready | [Mended](bugs/a-member-that-could-not-carry.md) |
| clients/S12 | A stale node fails all of a client's calls | [Mended](bugs/refusals-by-an-old-catalog.md) |
| clients/S13 | A large view is never answered | [Mended](bugs/results-that-trades-gather.md) |
| clients/S14 | An applied trade is refused after a drop | [Mended](bugs/a-repeat-after-a-drop.md) |
| clients/S15 | No other SDK can repeat a C# range delete | [Mended](bugs/sdks-that-differed.md) |
| clients/S16 | An unknown outcome has no ID | [Mended](bugs/an-unknown-outcome-with-no-id.md) |
| clients/S17 | C# keeps sending a huge trade | [Mended](bugs/csharp-huge-trade.md) |
| core/C1 | A forgotten partition of one starts empty | [Mended](bugs/a-forgotten-partition-of-one.md) |
| core/C2 | Checks count on a lagging member | [Mended](bugs/a-member-that-could-not-carry.md) |
| core/C3 | The directory is weaker than a keyspace | [Mended in part](bugs/a-directory-weaker-than-its-keyspaces.md). Open for existing keyspaces, and for f_d = 2 after a change of the topology or in two confined keyspaces |
| core/C4 | A busy move needs an election | [Mended](bugs/a-handoff-with-a-gap.md), but it [failed once on a busy machine](runs/the-cases-and-seeds.md) |
| core/C5 | A refused move cancels a pin | [Mended](bugs/refused-moves-with-effects.md) |
| core/C6 | A stop leaves large partitions behind | [Mended](bugs/a-member-that-could-not-carry.md). `can-stop` asks for a drain first |
| disks/D1 | A nearly full disk never opens again | [Mended](bugs/too-many-runs.md) |
| disks/D2 | Small writes exhaust memory | [Mended](bugs/small-writes-that-load-everything.md) |
| disks/D3 | A bad sector in a value is not mended | [Mended in part](bugs/a-bad-sector-in-a-value.md). It takes a start after the sector was met |
| game/G1 | As clients/S1 | [Mended](bugs/commands-of-several-calls.md) |
| game/G2, G2b | A node keeps failing a new partition | [Mended](bugs/a-search-that-never-looked-again.md) |
| game/G3 | A pause makes a lock expire early | [Mended](bugs/stamped-before-it-was-sent.md) |
| game/G4 | As clients/S4 | [Mended](bugs/commands-of-several-calls.md) |
| game/G5 | A provisional expiry keeps a clock's error | [Mended at level 3](bugs/a-fast-provisional-deadline.md) |
| game/G6 | A watcher misses a match's end | [Mended](bugs/a-watch-of-a-retired-match.md) |
| game/G7 | A creation and a pin vanish | [Mended](bugs/created-and-retired.md) |
| game/G8 | A key expires late behind a crowd | [Mended in part](bugs/reads-past-their-time.md). Open for watchers |
| game/G9 | Unled births stay in the registry | [Mended](bugs/remains-of-matches.md) |
| game/G10 | Refused writes leave names | [Mended](bugs/refused-writes-that-left-names.md). The console lists them until they retire |
| game/G11 | A refused pin moves a finished match | [Mended](bugs/refused-moves-with-effects.md) |
| game/G12 | An `issue` that reuses an ID is told `finished` | [Mended](bugs/what-a-registry-remembers.md) |
| game/G13 | A dark zone's registry is created elsewhere | [Mended](bugs/remains-of-matches.md) |
| hangs/H1 | One zone's slow disks stop the others | [Mended in part](bugs/slow-zones.md). `status --check` still passes |
| hangs/H2 | A node that nobody can dial takes a revoked token | [Mended](bugs/a-node-that-nobody-can-dial.md) |
| hangs/H3 | No move against a firewall | [Mended](bugs/a-node-that-nobody-can-dial.md) |
| hangs/H4 | Timeouts are short after a freeze | [Mended](bugs/short-timeouts-after-a-freeze.md) |
| hangs/H5 | A hung connection is never replaced | [Mended at level 3](bugs/a-connection-that-hung.md) |
| hangs/H6 | Only two detours are tried | [Mended](bugs/untried-detours.md) |
| hangs/H7 | The cluster service ignores timeouts | [Mended](bugs/cluster-calls-past-their-timeout.md) |
| hangs/H8 | K53, and all nodes call themselves slow | [Mended](bugs/slow-zones.md#idle-disks-passed-for-quick-ones) |
| hangs/H9 | A thawed node answers late | [Mended in part](bugs/a-quarter-after-a-freeze.md). It is now 250 ms at most |
| hangs/H10 | As K65 | [Mended](bugs/cluster-calls-past-their-timeout.md) |
| hangs/H11 | As K66 | Open and listed. [A change to retries](bugs/retries-that-began-again.md) was not enough |
| known/restored-most, restored-zone, restored-pair | A disk votes although its seal shows it old | [Mended](bugs/a-seal-that-was-only-logged.md). After reboots it is K3 or K7 |
| known/restarts-all, restarts-two, restarts-wide | As K41 | [Mended at level 3](bugs/restarts-beside-a-dead-node.md) |
| known/seed-late-seal | As K42 | [Mended](bugs/a-seal-that-lagged.md) |
| known/seed-old-disk | As K43 | [Mended](bugs/a-spare-that-did-not-exist.md) |
| known/seed-one-disk | As K1 | [No bug](bugs/a-drop-that-the-checker-kept.md) |
| known/keepers-two-zones | A sound zone waits for the other's dead node | [Impossible](bugs/keepers-that-could-not-answer.md). It is listed too |
| operator/M1 | A late drop deletes a later keyspace's writes | [Mended](bugs/a-drop-that-came-late.md) |
| operator/M2 | `disk prune` deletes the only copies | [Mended](bugs/remains-that-held-a-moved-partition.md) |
| operator/M3 | A drop leaves a partition | [Mended](bugs/a-drop-that-came-late.md) |
| operator/M4 | A host's name shrinks the directory | [Mended](bugs/a-directory-weaker-than-its-keyspaces.md) |
| operator/M5 | A drain that is called off makes a sound disk old | Open and listed |
| operator/M6 | The same sets a sound disk aside | Open and listed |
| operator/M7 | All addresses change | [Mended](bugs/addresses-that-all-changed.md) |
| operator/M8 | A restart waits for keepers that never ran | [Mended at level 3](bugs/keepers-that-could-not-answer.md) |
| operator/M9 | One host is most of the keepers | [Mended at level 3](bugs/keepers-that-could-not-answer.md) |
| operator/M10 | A dark zone stops a rolling restart | Open and listed |
| operator/M11 | Checks overlook a mate that is low on room | [Mended](bugs/a-member-that-could-not-carry.md) |
| operator/M12 | `can-stop` is wrong with f_d = 0 | [Mended in part](bugs/a-member-that-could-not-carry.md). As K26 |
| operator/M13 | A stale catalog refuses for good | [Mended](bugs/refusals-by-an-old-catalog.md) |
| operator/M14 | A drained zone stops expiry | [Mended](bugs/a-drained-zone-stopped-expiry.md#the-fix), but for the time spent off, which is a limit |
| operator/M15 | `invite` refuses a sound host | [Mended](bugs/refused-invitations.md) |
| outside/O1 | An earlier cluster's disk replaces writes | [Mended in part](bugs/a-disk-of-an-earlier-founding.md). Open for [older volumes that include all their own keepers](bugs/foreign-volumes-as-witnesses.md) |
| outside/O2, O3 | One bad byte ends in a disk that never opens | [Mended](bugs/too-many-runs.md). A table that parity cannot mend is listed |
| outside/O4 | A repeated restore deletes newer partitions | [Mended at level 3](bugs/a-restore-that-was-run-again.md) |
| outside/O5 | A restore after a drop loads nothing | [Mended at level 3](bugs/a-restore-that-was-run-again.md) |
| outside/O6, O7 | A restore uses versions again | [Mended](bugs/a-restore-used-versions-again.md) |
| outside/O8 | An import makes partitions permanent | [Mended](bugs/an-import-that-revived.md) |
| outside/O9 | A drop waits for an expiry | [Mended](bugs/a-drop-that-waited-for-an-expiry.md) |
| outside/O10 | An odd key stops scheduled backups | [Mended](bugs/odd-answers-from-s3.md) |
| outside/O11, O12 | Repeated and null fields are misread | [Mended](bugs/fields-that-were-skipped.md) |
| outside/O13 | An import writes most of a bad file | [Mended](bugs/an-import-revived-expired-partitions.md) |
| record/R1 | As trades/T1 | [Mended](bugs/a-view-in-an-older-slot.md) |
| record/R2 | As trades/T2 | [Mended at level 3](bugs/a-part-that-lapsed.md) |
| record/R3 | As trades/T3 | [Mended at level 3](bugs/expiry-under-a-hold.md) |
| record/R4 | A new trade with a dark zone locks keys | [Mended](bugs/holds-before-the-decider-was-found.md) |
| record/R5 | As trades/T6 | [Mended](bugs/a-match-forged-by-a-trade.md) |
| record/R6 | As trades/T5 | [Mended](bugs/results-that-trades-gather.md) |
| record/R7 | As game/G7 | [Mended](bugs/created-and-retired.md) |
| record/R8 | As access/A7 | [Mended at level 3](bugs/trades-and-their-neighbours.md) |
| record/R9 | As trades/T13 | [Mended](bugs/trades-and-their-neighbours.md) |
| record/R10 | As trades/T10 | [Mended at level 3](bugs/trades-and-their-neighbours.md) |
| record/R11 | As trades/T9 | [Mended at level 3](bugs/expiry-under-a-hold.md) |
| record/R12 | As access/A11 | [Mended](bugs/results-that-trades-gather.md) |
| record/R13 | As trades/T14 | Open and listed |
| record/R14 | As trades/T15 | [Mended at level 3](bugs/a-trade-unlike-a-transaction.md) |
| record/R15 | As clients/S3 | [Mended at level 3](bugs/an-item-at-version-zero.md) |
| recovery/B1 | A backup adds a later expiry | [Mended at level 3](bugs/an-image-was-not-of-one-moment.md) |
| recovery/B2 | A salvage drops trades under way | [Mended at level 3](bugs/an-image-was-not-of-one-moment.md) |
| recovery/B3 | A backup beats a later salvage | [Mended](bugs/an-image-was-not-of-one-moment.md) |
| recovery/B4 | A schedule deletes half of each cut | [Mended](bugs/a-schedule-deleted-half-of-each-cut.md) |
| recovery/B5 | A hold stops a resumed restore | [Mended](bugs/an-image-was-not-of-one-moment.md) |
| recovery/B6 | A full destination stops a restore | [Mended](bugs/a-restore-did-not-look-ahead.md) |
| recovery/B7 | A resumed restore skips keys | [Mended](bugs/a-restore-that-was-run-again.md). It needed [a second mend](bugs/an-empty-first-part.md) |
| recovery/B8 | As outside/O8 | [Mended](bugs/an-import-that-revived.md) |
| recovery/B9 | A backup drops an expiry | [Mended at level 3](bugs/an-image-was-not-of-one-moment.md) |
| recovery/B10 | A resumed restore deletes again | [Mended at level 3](bugs/a-restore-that-was-run-again.md) |
| recovery/B11 | A saved fork's deletions are skipped | [Mended](bugs/a-restore-that-was-run-again.md) |
| recovery/B12 | A partial restore risks an item and does not name it | [Mended](bugs/a-restore-did-not-look-ahead.md). It names it, and asks first |
| recovery/B13 | A stopped restore blocks another | [Mended](bugs/a-restore-that-was-run-again.md) |
| recovery/B14 | As outside/O13 | [Mended](bugs/an-import-revived-expired-partitions.md) |
| trades/T1, T1b | A view is stale, or sees half a trade | [Mended](bugs/a-view-in-an-older-slot.md) |
| trades/T2 | A late expiry deletes confirmed writes | [Mended at level 3](bugs/a-part-that-lapsed.md), and [at level 2](bugs/a-late-write-at-level-2.md) |
| trades/T3 | Trades keep a key from expiring | [Mended at level 3](bugs/expiry-under-a-hold.md) |
| trades/T4, T4b | A refused trade leaves a future date | [Mended](bugs/a-trade-unlike-a-transaction.md) |
| trades/T5 | Views take memory outside the budget | [Mended](bugs/results-that-trades-gather.md) |
| trades/T6, T6b | A trade forges a match | [Mended](bugs/a-match-forged-by-a-trade.md) |
| trades/T7 | As clients/S3 | [Mended at level 3](bugs/an-item-at-version-zero.md) |
| trades/T8 | A stranded trade lets others starve puts | [Mended](bugs/trades-and-their-neighbours.md) |
| trades/T9 | A hold stops other keys' expiry | [Mended at level 3](bugs/expiry-under-a-hold.md) |
| trades/T10 | Three large holds stop all trades | [Mended at level 3](bugs/trades-and-their-neighbours.md) |
| trades/T11 | As access/A7 | [Mended at level 3](bugs/trades-and-their-neighbours.md) |
| trades/T12 | As access/A11 | [Mended](bugs/results-that-trades-gather.md) |
| trades/T13 | An observer's views move a partition | [Mended](bugs/trades-and-their-neighbours.md) |
| trades/T14 | A timely trade is refused as expired | Open and listed |
| trades/T15 | A failed condition gets another part's error | [Mended at level 3](bugs/a-trade-unlike-a-transaction.md) |
| trades/T16 | As access/A6 | [Mended](bugs/holds-before-the-decider-was-found.md) |
| trades/T17 | A new `issue` fails as `finished` | [Mended](bugs/refused-though-it-may-have-applied.md) |
| trades/T18 | A dark holder stops another request's `Outcome` | [Mended at level 3](bugs/an-item-at-version-zero.md) |
| trades/T19 | Parts share one limit on reads | [Mended in part](bugs/trades-and-their-neighbours.md). The limit is higher |
| trades/T20 | Nodes that are low on room refuse views | [Mended in part](bugs/trades-and-their-neighbours.md). Open for busy partitions |

## Found while the last fixes were tested

Models tested `eefc11e5` and later commits from outside. The finds of earlier tests are among [the bugs' entries](bugs/README.md).

| what it is | verdict |
|---|---|
| Plain restores double an item | [Mended in part](bugs/restored-once-stays.md). Open for a cut that is restored in part, or with different flags. [Mended](bugs/loaded-in-the-rest-of-a-cut.md) for one that is restored twice |
| `lost restore` drops a revived match | [Mended in part](bugs/an-end-that-stayed-at-home.md#why-the-fix-was-undone), by undoing the fix of K21. Open for one that retired outside its birth zone |
| A returning zone drops matches that a later backup restored | [Open and listed](bugs/copies-that-a-given-up-zone-still-drops.md) |
| Going back a release drops forks | [Open and listed](bugs/copies-that-a-given-up-zone-still-drops.md) |
| A reused name is lost unnamed | [Open and listed](bugs/entries-dropped-unread.md) |
| Foreign volumes choose their own keepers | [Open and listed](bugs/foreign-volumes-as-witnesses.md#what-is-left). [A refusal now lasts](bugs/sound-disks-refused-by-a-stale-keeper.md) |
| A stale keeper has sound disks refused | [Mended in part](bugs/sound-disks-refused-by-a-stale-keeper.md). They wait for one `disk adopt` |
| Failures within f_d = 2 stop the directory | [Mended in part](bugs/a-directory-weaker-than-its-keyspaces.md#more-nodes-than-the-directory). As core/C3 |
| Dead keepers hold up a move | [Open and listed](bugs/a-move-that-keepers-hold-up.md) |
| Partitions of one member move onto a healed disk | [Mended in part](bugs/stranded-on-a-healed-disk.md). Open for moves from other zones, and until the disk is found old |
| A disk refuses keys that were replaced under the older release | [Open and listed](bugs/keys-replaced-while-back.md) |
| A trade that only reads starves | [Mended](bugs/a-starved-view.md) |
| A retry is refused for want of room | [Mended](bugs/a-retry-with-no-room.md), [also for trades](bugs/a-trades-retry-with-no-room.md) |
| Small gets starve in a full zone | [Mended](bugs/a-retry-with-no-room.md) |
| One seed's death strands the SDKs | [Mended](bugs/a-detour-tied-to-one-seed.md) |
| A cut-off seed strands them | [Mended](bugs/a-detour-tied-to-one-seed.md#a-seed-that-is-cut-off) |
| Two fresh seeds of the simulator stick | [Open and listed](bugs/two-seeds-that-stuck.md) |
| A zone's removal strands clients behind a balancer | [Mended](bugs/a-detour-tied-to-one-seed.md) |
