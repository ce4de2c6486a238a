# Journal

One file for each key decision: the problem and how we knew, each option tried with its numbers,
why we chose as we did, what failed, and what we guessed wrong.

Older entries use older words. [The usual names](usual-names.md) lists what each is called now.

## The protocol

- [Three decisions that were argued](first-decisions.md): a core with no I/O, witnesses, and new names for disks that forget.
- [A ballot for every handoff](handoff-ballots.md): why a move does not pass its ballot on, as DPaxos does.
- [When an old intent may be forgotten](collection.md): the published rule loses data, and what we do instead.
- [Ending a generation](generations.md): deleted partitions and lost zones, whose names live on.
- [A creation counts once it is confirmed](confirmed-creations.md): how a name died before its first write, and what closing that gap costs.
- [Names that the cluster issues](issued-names.md): a match that begins in one zone and leaves nothing, built from parts that existed.

## Many partitions on many nodes

- [Liveness by pairs](liveness-by-pairs.md): nodes watch each other, and a settled partition has no timer.
- [One detector, and detours](detours.md): telling a dead zone from a bad link. It replaces the timeouts of the entry above.
- [The city after the rewrite](the-city-after-the-rewrite.md): quicker at peak, and worse when a node is lost or a zone comes back.
- [Election storms](election-storms.md): two feedback loops, and how 22,000 elections came to take under a second.
- [Resending on evidence of loss](acknowledged-links.md): numbered frames in place of a timer for each partition, and what the timers had been hiding.
- [Receivers pace snapshots](paced-snapshots.md): what that gives the bystanders of a lost zone, and what it does not.
- [Failing over by cohort](cohorts.md): one pre-vote and one Prepare for thousands, and no election for a partition that nobody is using. It replaces most of the entry above.
- [The slow moves](slow-moves.md): a fresh hint that was taken for a stale one, and two needless syncs.
- [Routing](routing.md): the node that was asked stays in charge of a request.
- [A roster of disks](roster.md): how a new group names the disk of a node that is silent.
- [A `regional` move in one long round trip](one-round-trip-moves.md): a handoff to a member needs no declaration.
- [Mending first](mending-first.md): moves wait for a lost disk to be replaced, and elections replace it on their way.
- [Placement](placement.md): when a partition follows its players, and when it must not.
- [One placement function](one-placement-function.md): nine rules in one order, in place of six mechanisms.
- [Packing leaders](packing-leaders.md): a site is led from as few nodes as its load needs, and how a node measures that.
- [Gateways](gateways.md): keeping a large cluster from connecting every node to every other.
- [A directory that grows with the cluster](directory-size.md): and news that travels only so far.
- [Teams, or scattered groups](teams.md): dense batches against quick repair, and gathering what moves scatter.
- [Crossing the long link](crossing-the-long-link.md): three copies of a write between zones, or one.

## What a partition holds

- [Pages and hashing](pages-and-hashing.md): a head, and pages named by their hash.
- [Request results](request-results.md): remembering millions of writes, so that none applies twice.
- [A budget for results](result-budget.md): bounding what transactions read, which every replica must remember.
- [The agreed time](agreed-time.md): why one zone's wrong clocks change nothing, and what a partition must remember forgetting.
- [Changes and expiry](changes-and-expiry.md): watches and lifetimes that cost nothing until they are used.
- [Counts and range deletes](ranges.md): a rank that reads two pages, and why a range delete has a limit.
- [Watching a name that has no partition](absent-watches.md): leaving nothing behind, and missing no first write.

## The disk

- [Direct or buffered writes](log-direct-io.md): what one append to the log costs.
- [Torn or damaged](torn-or-damaged.md): telling a power cut from rot in the last batch.
- [An engine without a journal](engine-without-journal.md): why the state engine has no log of its own.
- [Testing that syncs happen](testing-syncs.md): a power cut on a loop device, and the order of system calls.
- [Scrubbing](scrubbing.md): finding damage that nobody reads.
- [A checkpoint that waited for evictions](stalled-checkpoints.md): a seed that left pages behind, and a log that was not cut.
- [Background writes](background-writes.md): saving continuously and pacing the engine, so that the log's syncs do not wait.

## Speed and cost

- [Fitting the city](the-city.md): what it took to run `peak` on 32 cores.
- [One disk for 54 logs](one-disk-for-many-logs.md): the tail of `peak` was a saturated disk, and its interrupts.
- [Waiting for memory](waiting-for-memory.md): what limits one node's rate.
- [More writes from the same cores](more-writes.md): followers that put off applying, and a node for each core.
- [Overload](overload.md): refusing early, and taking turns.
- [One flow control](flow-control.md): credit for each stream in place of that, and telling a stall from excess load.
- [Replies that nobody reads](unread-replies.md): why they close a connection, and refuse nobody.
- [Unanswered requests](unanswered-requests.md): a deadline that was measured from the wrong place.
- [Cold reads](cold-reads.md): a partition waits for the disk, and its node does not.
- [A shard with no reader](no-reader.md): a committed slot waits for its pages, and so does a snapshot.
- [One memory budget](memory-budget.md): shares of the cgroup's limit, and a follower that drops what it has no room for.
- [Why `aging` missed](aging.md): the host, values of 1 MiB, and a sweep that ran at full speed.
- [A replay that fits in memory](replay-memory.md): the log itself was most of what a restart needed.
- [Memory at rest](idle-memory.md): what an idle replica costs.
- [Where the CPU and the memory go](where-the-cpu-goes.md): why the rebuilt node seemed dearer, and what won it back.
- [One echo for all reads](read-echoes.md): it was safe, and saved nothing.
- [Threads and wake-ups](threads-and-wake-ups.md): one thread, a log thread, and a short nap.
- [Batching by need](batching-by-need.md): naps that follow how busy the thread is, in place of a fixed window and a sync pacer.
- [A lean loop for the peer links](lean-peer-loop.md): sockets on the node's own task gained nothing.
- [TCP or QUIC](tcp-or-quic.md): which keeps writes quick when packets are lost.
- [One batched stream](batched-stream.md): what lies under the SDKs, in place of a gRPC call for each request.

## Clients

- [JSON and tokens](json-and-tokens.md): an HTTP API drawn from the `.proto`, and tokens that any node can check.
- [Player tokens](player-tokens.md): JWTs that no node can sign, and what leaks across a scope besides keys.
- [Connections that have not authenticated](unauthenticated-connections.md): a pool that closes its oldest, so that idle sockets lock nobody out.
- [Leaving a silent node](leaving-a-silent-node.md): how a client tells a dead node from a slow call.
- [Transfer tickets](transfer-tickets.md): moving an item between partitions exactly once.
- [Retries and transfers in two SDKs](sdk-retries-and-transfers.md): testing that a library neither doubles nor loses a write.

## Operating

- [Founding and joining](founding-and-joining.md): a join token, and why no restart can found a wiped node.
- [The demo's build time](demo-build-time.md): which optimisations a first look can do without.
- [Backup snapshots](backup-snapshots.md): one version of a large, busy partition.
- [Listing partitions](listing-partitions.md): from twelve seconds to one round trip, and backups with it.
- [Who runs scheduled backups](scheduled-backups.md): one process outside the nodes, and what retention may delete.
- [The runbooks, taken literally](runbooks-taken-literally.md): a mistyped number that could delete a last copy, and what counts as a repeat.
- [Safe removal](safe-removal.md): when a node may be removed, or an old disk deleted.
- [A rolling restart that failed requests](rolling-restart.md): and why the busy machine was not to blame.
- [The stream over WebSocket](websocket.md): one stream behind two transports, and where a browser puts its token.
- [The console](console.md): a live map that the nodes do not feel.
- [A health check that was wrong both ways](health-checks.md): a cluster that was never founded, and moves that looked like lost replicas.

## The shape of the code

- [Three owners in place of one context](three-owners.md): how `node` was split, how we know that nothing changed, and how the rebuilt node compares in speed.
- [Testing the cluster and the shard alone](scripted-tests.md): scripts and invariants, and which workloads were really repeated.
- [One scheduler for background work](one-scheduler.md): shares of a measured time, in place of counts that guessed how fast a machine is.

## Checking and measuring

- [Checking the protocol](checking-paxos.md): what models, walks and planted mistakes found.
- [Checking creation and cancellation](checking-creation.md): one module for the rule, and a model that calls it.
- [What the simulator found](what-the-simulator-found.md): the bugs around the protocol.
- [Planted bugs that the tests missed](planted-bugs.md): which test now protects each guard, and why none did before.
- [A simulator that can collapse](simulating-overload.md): work that takes time, three collapses planted again, and a slowdown that was taken for a spike.
- [Making the seeds find stale reads](seeds-and-stale-reads.md): from one seed in 1,000 to one in ten.
- [Worn disks and starved nodes in the seeds](seeds-with-wear.md), and a check that blamed an old disk twice.
- [Copies on a slow budget](slow-copies.md): three kinds of waste, and two waits for the wrong copy.
- [An hour of chaos](an-hour-of-chaos.md): what filled the disks, and how slow repair lost data.
- [One core, with matches](one-core-with-matches.md): a move went ahead of a disk in doubt, and more pre-votes made things worse.
- [Starved nodes](starved-nodes.md): timeouts that follow delays, a replay that outlasted a life, and a folder that waited for ever.
- [Leaders follow health](leaders-follow-health.md): leaders leave a slow node and come back gradually, and the ways in which we first got that wrong.
- [Hearsay about a leader that had finished](stale-hearsay.md): a partition with a quorum and no leader.
- [Long runs](long-runs.md): whether anything drifts, and what an hour costs the lab.
- [The history checker](history-checker.md): judging every operation of a run, not a sample.
- [An audit from the outside](independent-audit.md): a client and checker that share no code with the rest.
- [The results of earlier audits](earlier-audits.md): their seeds and counts.
- [The TypeScript SDK, and one suite for all SDKs](typescript-sdk.md): a codec by hand, a game that cannot be cheated, and drivers.
- [The Go SDK](go-sdk.md): one dispatcher, where its CPU time goes, and IDs that make a repeated move safe.
- [The C# SDK](csharp-sdk.md): one thread for each client, and what Mono's TLS lacks and wastes.
- [Reading for faults](reading-for-faults.md): those that no seed could draw.
- [How the lab measures](measuring.md): the choices that keep it honest.
- [Tracing a request](tracing.md): durations that travel with the answer, and how a leader tells a slow disk from a slow link.
- [Measuring slow nodes, spikes and bad links](measuring-faults.md): figures that a collapse cannot flatter.
- [Injecting delay](injecting-delay.md): accurately, and without paying for it in CPU.
- [What the fixes cost](what-the-fixes-cost.md): the city before and after the bugs below were mended.

## Bugs: disks

How each bug showed, what caused it, the fix, its test and its cost.

- [Errors that were taken for damage](errors-taken-for-damage.md): a full disk or a failed read cost a whole zone its disks.
- [One bad byte](one-bad-byte.md): damage now costs one replica, and a disk is kept while a group needs it.
- [One bad row cost a disk that was needed](rows-stored-twice.md): rows are stored twice.
- [A bad sector ended every run](unreadable-sectors.md), and a short read passed for damage.
- [One bad sector outside the pages cost the disk](one-bad-sector.md): the log and the label are stored twice, and the engine has parity.
- [Passing errors condemned a sound disk](passing-errors.md).
- [A node filled its disk with log that it had no room to save](log-that-fills-the-disk.md).
- [One sector in both copies of a large row cost the disk](both-copies-of-a-row.md).
- [A review of the disk's redundancy](review-of-the-redundancy.md), with three small bugs.
- [A drain counted a damaged replica as a copy](damaged-copies.md): each vote now says whether its sender has a state.
- [A floor counted a replica that had met damage since its vote](damage-after-the-vote.md): its request for the state now tells the leader.
- [A save that was larger than the free room](saves-that-do-not-fit.md) kept a node full for good.
- [A review of the room and the mending](review-of-the-room.md), with two ways to lose a disk over its parity.
- [A snapshot kept the old pages of every save](pages-kept-for-a-snapshot.md), so saving in steps freed nothing.
- [A review of the saving in steps, the digests, the births and the ends](review-of-steps-and-digests.md).
- [A dead member kept sound replicas damaged](retry-beside-the-dead.md).
- [Looking for pages that go missing](missing-pages.md) on a sound disk.
- [Failing reads of the rows still cost sound disks](unreadable-rows.md): both copies failed alike.
- [Damage that went away still ended a partition](damage-that-goes-away.md): a replica with no leader tries its state again.
- [A retry hid damage from the last sound replica](forgotten-damage.md), which then gave up its failing disk.
- [The manifest named files whose names were not synced](names-of-moved-values.md)
- [A failing disk counted on a replica that could not vote](lost-offloaded-values.md)
- [A full zone could not free its room](a-full-zone.md): deletes were refused, and compaction filled what was left.
- [Restarts piled up unapplied writes](restarts-pile-up.md), until the node could not start.
- [A member was never renewed once its node had had four newer disks](many-newer-disks.md)
- [One busy partition kept a new disk from being filled](busy-snapshots.md)
- [An old disk voted](old-disks.md), and an acknowledged write was lost: every start is now treated as one.
- [An old disk that was alone in its zone outvoted another zone](old-disks-across-zones.md)
- [A zone of old disks vouched for itself](old-zones.md), and outvoted the zone that still had the write.
- [Reports that proved too much](reports-that-proved-too-much.md): five holes that a review found in that fix.
- [News that did not arrive](news-that-did-not-arrive.md): four more, and walks that reach such histories.
- [Disks that were lost between reports](losses-between-reports.md): two more that are fixed, and three that were not at first.
- [A quorum of runs that did not overlap](runs-that-did-not-overlap.md): a forgotten vote was counted when nobody was left to tell of the restart.
- [An old disk revived a group that its partition had left](former-groups.md).
- [Reports from different times](reports-from-different-times.md): disks that failed in turn all said that they lacked a write.
- [A node said that it had caught up while it waited for the registry](caught-up-before-the-registry.md), in a group of five.
- [A new disk kept its mates from voting](new-disks-in-debt.md) while another zone was dark.
- [A new disk that stayed in debt](new-disk-in-debt-for-good.md) was left out of new partitions.
- [Two ways round a start](snapshots-that-skip-the-wait.md): a snapshot that kept the operator's word, and a snapshot of the memory.
- [A wiped node was never refilled](catalog-from-a-stranger.md) once its first peers had gone.
- [A moved disk stayed in doubt for ever](doubt-for-ever.md), waiting for a forgotten match.
- [A node stopped because its disk was full a while ago](full-a-while-ago.md), when the log came to need a segment.

## Bugs: quorums

Partitions that stopped serving although their disks were there.

- [An intent that never led](unused-intents.md) blocked every election.
- [A debt to a disk in doubt](debt-to-a-copy.md) held up an election for 20 s.
- [A disk in doubt that was alone in its zone](doubt-in-a-group-of-one.md) was never refilled.
- [A disk was given up while an old one needed its slots](given-up-too-soon.md).
- [A withdrawal rested on one disk](withdrawn-by-an-old-disk.md), which could go back and lead after all.
- [Replication hung after one lost frame](replication-hangs.md), in three ways.
- [Repairs lost the race](repairs-first.md) against the next lost disk, on one core.
- [Repairs still lose that race](repairs-and-slow-starts.md), since they wait for mates that are slow to start. It is open.
- [Repairs waited for surveys](repairs-that-waited-for-surveys.md) that a restart had already spoiled.
- [`chaos` on one core fails on a busy host](chaos-on-a-busy-host.md), with old code and new.
- [Starved nodes flooded the one that repairs needed most](floods-during-repairs.md), and abandoned births were finished one at a time.
- [A repair that could not end kept nodes refusing](repairs-that-cannot-end.md): each lost disk now counts only while its own repair advances.
- [A failing disk was given up just as its mate's was lost](failing-disk-given-up-early.md), and is now replaced first.
- [A late node gave up on its registrars](late-registrars.md), and failed a request when the directory was out of reach.
- [Putting repairs first had no end](repairs-first-for-ever.md), if a repair could not finish.
- [A repair that waited for a silent node kept a rested cluster refusing](refusing-for-a-stalled-repair.md) for up to 45 s.
- [Watches stood still while repairs came first](watches-during-repairs.md), and two promises that starved nodes still break.
- [An idle partition's wait began late on starved nodes](late-idle-elections.md), and a watch did not find a new leader during repairs.
- [One new partition put a stalled repair first again](stalled-repair-begun-again.md), and the rest of a review of eight fixes for starved nodes.
- [A node that was late for every turn never found a peer to be down](never-judging.md).
- [A peer that the catalog lacked crashed the node](unlisted-peers.md).
- [A review of the failure detector](review-of-the-detector.md) found those two.
- [A group of five stopped voting when a new disk reported](five-with-a-new-disk.md) while a node was down. One form is open.
- [A zone of five could not create partitions](new-partitions-in-fives.md) beside a dead node and a new disk.
- [A zone whose members abstained](zone-that-abstains.md) was chosen to hold the data of new partitions.
- [A node in a failed zone](creation-in-a-failed-zone.md) refused to create a partition that spans zones.
- [An interrupted creation waited for a survey that began late](late-surveys.md).
- [A node that had caught up waited for a survey](surveys-after-catching-up.md), of a group of which it had only just heard.
- [A node stayed in debt for a log with no slots](debts-for-no-slots.md), and so never caught up.
- [A zone that had all its disks surveyed for those of another](survey-for-another-zone.md), and so waited for a paused node.
- [A node that was wiped twice made its mates survey](wiped-twice.md), although they had never stopped.
- [A repeated handoff filled a slow link](repeated-handoffs.md)
- [Late nodes take the lead from a healthy one](late-nodes-take-the-lead.md): it resigned although nobody could have done better.
- [Large writes on slow links](elections-on-slow-links.md) started elections without end.
- [Repeated forwards](repeated-forwards.md) multiplied until memory ran out.
- [A follower dropped every offer](offers-and-offloaded-values.md) of a snapshot, for want of room.
- [A retried birth](retried-births.md) was acknowledged on a group that named a dead disk.
- [A match that only one node knew of](birth-in-a-zone-without-a-majority.md) never found a leader.
- [An abandoned birth lost its disks one by one](abandoned-births.md): its registry's leader now finishes it.
- [A birth's last data member never took its floor](birth-with-one-data-member.md): it kept asking the creator's new disk.
- [A removal took silence for death](removal-of-silent-nodes.md)
- [Results were forgotten, and restores dated, by one zone's clocks](forgetting-without-a-time.md)
- [An expired ID kept everybody's results](expired-id-kept-results.md), in a zone with no agreed time.
- [The directory refused its own writes after clocks had been ahead](directory-after-wrong-clocks.md)
- [A restore while most clocks were ahead](restore-under-fast-clocks.md)
- [Revocations kept a drained node from being removed](removal-under-revocations.md)
- [A leader that one follower alone found slow was missed for good](slow-to-one-follower.md)
- [A drain on busy cores took minutes](slow-drains.md)
- [`status --check` took longer with every keyspace](status-and-many-keyspaces.md), which looked like slow repairs.
- [Removed zones took the places for a detour](removed-neighbours.md)
- [An idle leader never resent its answer to a member that was behind](idle-leader-and-behind.md)
- [A debt for what a copy in doubt had forgotten](debt-to-a-forgetful-copy.md) held up every election.
- [A partition waited for a copy in doubt](digest-of-a-copy.md), although the others had every write between them.
- [Nodes that had time again went on refusing](refusals-while-margins-fade.md) for a few repairs, while their margins faded.

## Bugs: answers

Writes that applied twice, and answers that were false.

- [A request ID and a token that changes](request-ids-and-tokens.md): one add paid twice, and a player who used up a server's ID.
- [A review of answers and access](reviewing-answers-and-access.md): a running match that was called finished, a second name, and a private ID that a server passed on.
- [A review of the last fixes](reviewing-the-last-fixes.md): a late retry whose running match was called finished, and what held.
- [A retry after the match](retry-after-the-match.md): a write that had applied was told `finished`.
- [Exit codes that lied](exit-codes.md): "changed nothing" after 93,208 keys.
- [Refused for another call's batch](refused-for-another-batch.md): a call that was never sent was told `malformed`.
- [A range that was a getter](options-with-getters.md): a spread lost the prefix, and every key went.
- [The fate of a pin](fates-of-pins.md): told `retry`, and then applied.
- [An erased pin](erased-pin.md): a dead leader's note, committed a minute later.
- [A deposed leader's answers](deposed-leaders-answers.md): a move that was done, a pin that was lifted, and a watch that began too early.
- [A pin and a move to the same site](pin-and-move.md): the move failed the pin.
- [A watcher that was 160 s behind](watcher-behind.md): told `changes_gone`, where 5 minutes are promised.
- [One call, two matches](issued-twice.md): a repeat guessed its zone anew.
- [Calls that outlive a match](calls-that-outlive-a-match.md) made a second one, or were given another's.
- [The fate of a repeat](fate-of-a-repeat.md): "never applies", said of a write that had.
- [Calls that destroyed data by surprise](surprising-calls.md): a limit of 0, a `null`, an open range and a reused array.
- [Transfers in a copy](copied-transfers.md): a parcel that still named the old keyspace.

## Bugs: access

Tokens that had ended, and clients that could stop a node.

- [Tokens that had ended were served](ended-tokens.md): late bodies, a node that was starting, and slow clocks.
- [A stranger ran a node out of memory](hostile-connections.md): what connections held that no budget counted.
- [Strangers delayed those who had a token](strangers-delayed-others.md): pages of metrics, bursts of requests, and one line for all.
- [A refused message held the thread for seconds](messages-that-held-the-thread.md): fields that were not list entries were not counted.
- [The C# SDK sent its token in the clear](token-in-the-clear.md): every scheme but `https` meant plain text.
- [A token that had been called revoked worked again](revocation-before-its-sync.md): after a whole zone crashed before its sync.
- [New clients and players waited for strangers that kept reconnecting](new-clients-behind-strangers.md): a full pool stopped everybody but servers.
- [A large padded frame closed an honest connection](padded-frames.md): only plain data could be cut.
- [Every operation on a cold store](cold-stores.md): no page was overlooked, but too many could arrive at once.
- [One player could take every name, and all of the disks](players-shares.md): rates bound nothing that is kept for good.
- [A match that never began was called finished](refused-birth-retried.md): the retry of a birth that had found no room.
- [One player stopped a zone with small transactions](costly-transactions.md): conditions that loaded a large value each, for free.
- [Results that were never forgotten](results-never-forgotten.md): one time in all of a player's request IDs.
- [A new disk believed any peer about the catalog](a-new-disks-catalog.md): and why a waiting write is not withdrawn when its token ends.

## Bugs: recovery

Backups, restores, imports and lost zones.

- [A schedule deleted another cluster's backups](schedule-of-another-cluster.md): a name does not say which cluster it is.
- [An import deleted a live partition](import-that-deleted.md): an old expiry was forced on it.
- [A restore that was run again undid later writes](restore-run-again.md): its mark did not outlive a deletion.
- [A restore took its own work for an earlier run's](restore-counted-as-earlier.md): it had forgotten the ID of its own request.
- [A backup dropped a provisional deadline](provisional-deadline-in-backup.md): the restored key never expired.
- [Exports and imports failed on matches](matches-in-exports.md): one had ended, and the other could not be created.
- [A drain drew a registry out of its zone](registry-drawn-away.md): which could then issue no name when cut off.
- [A lost zone's registry came back wrong both ways](registry-after-a-lost-zone.md): it is now rebuilt from the survivors.
- [A finished match came back once the disks that saw its end were replaced](finished-matches-and-new-disks.md): it now leaves an epitaph in the directory.
- [A birth outlived its registry](birth-that-outlived-its-registry.md): only a silent node knew of it at the rebuild.
- [Nothing restored a partition that had lost two disks](two-disks-of-three.md): `lost` now does, on an operator's word.
- [A salvage left out writes that were on the disk](salvage-of-the-tail.md): a replica does not know of its last commits.
- [A backup hid a last replica's later writes](backup-within-a-tail.md): nothing said that both had one leader.
- [A candidate fetched from a damaged replica, again and again](fetch-from-a-damaged-replica.md): while the third one was sound.
- [Two replicas that were each behind could not outlive the damage of the third](each-behind.md): they had every write, and no proof.
- [A recovery that had only fenced its zone could not be finished cleanly](fenced-and-back.md): it now looks again once the fence is settled.
- [A match that had retired on its last replica came back](retired-last-replica.md): such a replica is now salvaged as deleted.
- [Names that had ended came back with a rebuilt directory](ends-in-a-lost-directory.md): the nodes now take the old one's tombstones and epitaphs first.
- [`status --check` passed while partitions had no replica at all](status-without-replicas.md): it now looks for them in the directory.
- [`status --check` could pass before a lost disk was replaced](whole-before-the-elections.md), just after a power cut.
- [The runbooks of recovery, with every command killed](runbooks-with-kills.md): a walk through them, and a review of the last fixes.
- [The `lost` commands knew nothing of damage](lost-and-damaged.md): damaged replicas are now salvaged, and count towards a loss.
- [With two zones, a lost zone took half the directory](directory-of-two-zones.md): it is now rebuilt in place.

## Bugs: hangs

Calls that did not end, and watches that stopped.

- [One frozen node hung the C# client](csharp-blocked-send.md): a send that spins on a socket that does not block.
- [A deleted partition took six minutes to retire](slow-to-retire.md): after a restart of the whole cluster it kept its changes for too long.
- [A slow link was taken for a dead node](slow-links.md): a node that speaks while bytes arrive, and a client that adds no copies.
- [Watches and mirrors stopped in silence](silent-watches.md): deadlines that a large change or a player's rate could never meet.
- [One call's bad text ended other watches](lone-surrogates.md): a string that protobuf refuses.
- [A starved node answered after the deadline](late-answers.md): calls that were sent too late, and four tries at knowing when a node is well again.
- [Disks that stall by turns](disks-that-stall-by-turns.md): silences that were not timeouts, and what a late answer waits for.
- [Calls that waited unread behind long turns](calls-that-waited-unread.md): a thawed node read a few messages in each turn, and five tries at the starved one.
- [Refusals and slow recovery on an overloaded host](refusals-on-an-overloaded-host.md): a bystander's stalled disk, and waves of needless repairs.
- [A starved leader's successors](starved-leaders-successors.md): they shed its load too late and too slowly, and were then taken for slow themselves.
- [Shedding delayed repairs](shedding-delayed-repairs.md): a handoff that left an empty member behind, or changed members beside a silent one, and a repair that kept a slow one.
- [A zone's return failed requests](returning-zone.md): handoffs that kept their urgency, work that took no notice of the clients' window, shifted load that was taken for a spike, and a busy node that was taken for slow.
- [A move failed across a cut link](move-on-a-false-alarm.md): it did not wait out a false alarm, as writes do.
- [A detour was never agreed](probes-out-of-phase.md): each end gave the path up before its next probe could name it.
- [A stopping node's load was taken for a spike](load-of-a-stopping-node.md), and requests that waited for an election held it up.
- [Nodes flooded each other with messages](floods.md): an inquiry at every sweep.
- [A request bounced between the ends of a handoff](bouncing-request.md), for as long as that was late.
- [A node that was slow to answer held up every drain and removal](late-status.md).
- [A node that is added at a quiet site takes no leaders](a-new-node-at-a-quiet-site.md), although the runbook promises it a share.
- [Two bursts were taken for excess load](two-bursts.md), and a test that needs its cores.
- [A short burst was taken for excess load](short-bursts.md): its half second was counted in whole periods.

## Bugs: tests and checks

Checks that were wrong, too kind, or dependent on timing.

- [Checks that failed when nothing was wrong](checks-that-cried-wolf.md)
- [The audit passed while half of the promises could be broken](the-stricter-audit.md)
- [Some promises had no check, and the known issues no scene](checks-that-were-missing.md)
- [The test of a new node's share needed an idle machine](a-share-that-left-the-site.md)
- [Go's race detector crashed now and then](race-detector-crash.md)
- [The check of the promises on `25d2672`](the-check-of-25d2672.md)
- [The check of the promises on `607112e0`](the-check-of-607112e0.md), and the runs that were repeated on `1b5ab4ac`.
- [What the check of the promises found on `98a802c3`](the-check-of-98a802c3.md): a survey that waited for a lost zone, and an overloaded machine.
- [What the check of the promises found on `bc8c47a6`](the-check-of-bc8c47a6.md): two time bounds, on a disk that was not overloaded, and two corrections of the audit.
- [What the check of the promises found on `b41a581b`](the-check-of-b41a581b.md): the same two time bounds, each in a wider way.
- [What the check of the promises found on `88e100c7`](the-check-of-88e100c7.md): late answers, a partition that did not follow its writer, and a write that failed as a link was cut.
- [Gray faults on the last code](gray-faults-on-the-last-code.md): the dip, `slow-site` and `slow-node`.
- [Fresh seeds on the last code](seeds-on-the-last-code.md): none broke safety, but some got stuck.
- [The check of commits ignored the seed's bandwidth](commits-that-wait-for-a-snapshot.md)
- [A seed's second round of faults began before a birth was repaired](a-second-round-before-a-repair.md)
- [An old disk was set aside after it had caught up](old-disks-found-late.md)
- [The seeds never reached a limit](small-limits.md).
