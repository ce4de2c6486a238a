# Bugs

How each bug showed, what caused it, the fix, its test and its cost. [The design decisions](../README.md) are one folder up.
[One list](changes-up-to-0579043e.md) has a line for every fix up to `0579043e`.

## Disks

- [A version went back after fast clocks were mended](a-version-that-went-back-with-the-clocks.md)
- [Disks that the last release had founded began at this one's level](a-founding-by-the-last-release.md)
- [A new directory could lie on one unnamed machine](a-directory-on-an-unnamed-machine.md), and why untrue hosts cannot be refused
- [A simulated node followed a jump, since it had never logged a time](a-simulated-node-that-logged-no-time.md)
- [Volumes that were put back on rebooted hosts served without confirmed writes](volumes-put-back-on-rebooted-hosts.md)
- [A keeper that had been dead was excused, and it alone knew](a-keeper-that-was-excused.md)
- [Three disks that were proved old healed from each other](old-disks-that-healed-each-other.md)
- [A restart let old disks heal from each other again](a-doubt-that-a-restart-ended.md)
- [An old disk that could not vote was given new names to lead](an-old-disk-that-was-given-the-lead.md)
- [Five true vouches forked every replica of a returning host](forks-after-true-words.md)
- [`can-stop` misjudged the heirs of sole copies](heirs-that-were-misjudged.md)
- [A node that was down during a restore dropped the only copy](a-copy-dropped-by-a-node-that-was-down.md)
- [One node of a returning zone did not find its fork](a-fork-that-one-node-did-not-find.md)
- [A kill made a false fork for good](a-fork-that-a-kill-made.md)
- [After a drop, no fork could be saved](forks-that-a-drop-stranded.md)
- [`drain` and `remove` gave away forks](forks-removed-with-their-nodes.md)
- [The only true copy was dropped after a few elections](a-true-copy-that-elections-outran.md)
- [A node's first run was reported to before that was synced](a-first-run-that-was-not-synced.md)
- [`status --check` and `can-stop` said safe when it was not](checks-that-said-safe.md)
- [`disk inspect` compacted the disk](an-inspection-that-compacted.md)
- [A home was dropped in silence during a roll](a-home-that-was-ignored.md)
- [A match of a dropped keyspace stayed, and held up a drain](a-match-that-outlived-its-keyspace.md)
- [A drop waited for a zone that had been given up](a-drop-that-waited-for-a-lost-zone.md)
- [The step for a lost secrets folder failed](a-runbook-step-that-failed.md)
- [Zones that restarted beside a dead node refused](restarts-beside-a-dead-node.md)
- [A forked copy was dropped when the other history ended](a-fork-that-went-with-its-name.md)
- [A failing disk waited for a spare that did not exist](a-spare-that-did-not-exist.md)
- [Keepers that had gone back outvoted the one that knew](outvoted-keepers.md)
- [One keyspace with f_d = 0 stopped all healing](a-keyspace-that-stopped-all-healing.md)
- [Partitions of one member were sent to a disk that could not serve them](stranded-on-a-healed-disk.md)
- [`keyspace drop` took forked copies unsaved](a-drop-that-took-forks.md)
- [The second snapshot that an operator tried passed the seal](a-second-snapshot.md)
- [Volumes of an earlier cluster were witnesses for each other](foreign-volumes-as-witnesses.md)
- [A drain that was called off made a sound disk old](a-drain-that-was-called-off.md)
- [A stale keeper had sound disks refused, and a refusal did not last](sound-disks-refused-by-a-stale-keeper.md)
- [An untied disk of another cluster was taken](an-untied-disk-of-another-cluster.md)
- [`disk adopt` accepted any loss, and needed a restart](an-adoption-that-accepted-any-loss.md)
- [A seal showed its disk to be old, and the node voted anyway](a-seal-that-was-only-logged.md)
- [One disk of an earlier cluster replaced confirmed writes](a-disk-of-an-earlier-founding.md)
- [An old disk healed, and a partition that it had had alone started empty](a-forgotten-partition-of-one.md)
- [A revoked token vouched for an old disk](a-revoked-token-that-vouched.md)
- [The simulator's checker did not undo a drop when a disk went back](a-drop-that-the-checker-kept.md)
- [A seal lagged behind a paid debt](a-seal-that-lagged.md)
- [Errors that were taken for damage](errors-taken-for-damage.md): a full disk or a failed read cost a whole zone its disks.
- [One bad byte](one-bad-byte.md): damage now costs one replica, and a disk is kept while a group needs it.
- [A sliced head was installed under an earlier slot](one-state-installed-as-another.md)
- [Snapshots that mattered went at the grant's floor](refills-at-the-floor.md)
- [Refills on a crowded core waited seconds for a flush](refills-that-waited-for-a-flush.md)
- [An engine with a damaged table stopped saving](an-engine-that-stopped-saving.md)
- [One bad row cost a disk that was needed](rows-stored-twice.md): rows are stored twice.
- [A bad sector ended every run](unreadable-sectors.md), and a short read passed for damage.
- [One bad sector outside the pages cost the disk](one-bad-sector.md): the log and the label are stored twice, and the engine has parity.
- [Passing errors condemned a sound disk](passing-errors.md).
- [A node filled its disk with log that it had no room to save](log-that-fills-the-disk.md).
- [One sector in both copies of a large row cost the disk](both-copies-of-a-row.md).
- [A review of the disk's redundancy](review-of-the-redundancy.md), with three small bugs.
- [A drain counted a damaged replica as a copy](damaged-copies.md): each vote now says whether its sender has a state.
- [A floor counted a replica that had met damage since its vote](damage-after-the-vote.md): its request for the state now tells the leader.
- [A failing disk was given up with the only copy of a floor](a-failing-disk-left-with-the-only-floor.md).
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

## Quorums

Partitions that stopped serving although their disks were there.

- [A forked directory](a-forked-directory.md) waited for replicas that would never vote.
- [A keeper that goes back](a-keeper-that-goes-back.md) condemned a disk that had healed.
- [A node that froze again](repeated-freezes.md) was left more slowly each time.
- [An intent that never led](unused-intents.md) blocked every election.
- [A debt to a disk in doubt](debt-to-a-copy.md) held up an election for 20 s.
- [A disk in doubt that was alone in its zone](doubt-in-a-group-of-one.md) was never refilled.
- [A disk was given up while an old one needed its slots](given-up-too-soon.md).
- [A withdrawal rested on one disk](withdrawn-by-an-old-disk.md), which could go back and lead after all.
- [Replication hung after one lost frame](replication-hangs.md), in three ways.
- [Repairs lost the race](repairs-first.md) against the next lost disk, on one core.
- [Repairs still lose that race](repairs-and-slow-starts.md), since they wait for mates that are slow to start. It is open.
- [Repairs waited for surveys](repairs-that-waited-for-surveys.md) that a restart had already spoiled.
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
- [A restart forgot the agreed time that its host had counted](a-restart-that-forgot-the-agreed-time.md)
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

## Answers

- [A retry undid an erasure, and the name then refused new requests](ids-around-an-erasure.md)
- [A late receipt cancelled keys that were owed, and left the lag growing](a-late-receipt.md)
- [A thawed leader left writes out of a new feed](a-feed-that-a-thawed-leader-missed.md)
- [A later election kept a deposed leader's write, and a new group never got it](a-write-that-a-later-election-kept.md)
- [A silent node's followers were counted under another keyspace, and a new group missed writes](followers-counted-under-another-keyspace.md)
- [One player's timer replaced another's](two-players-one-timer.md)
- [A deposed leader gave out cancelled timers and erased values](what-a-deposed-leader-gave.md)
- [A watcher was given another's refusal](a-refusal-for-another-watcher.md).
- [A feed's batch was too large to be taken, or too small to keep up](batches-that-no-client-took.md)
- [Due timers starved behind others](timers-that-starved.md)
- [A prompt group got a gap for an idle group's backlog](the-wrong-group-lost.md)
- [A node that had missed a change of the catalog refused for good, or listed nothing](refusals-by-an-old-level.md)
- [A timer of 30 s came after 0.8 s](a-timer-by-a-guessed-time.md)
- [A caller whose clock was behind got its timer early](a-timer-by-a-slow-caller.md)
- [A watcher lost its changes to a guessed time](changes-kept-by-a-guess.md), and deletions had wrong dates.
- [A restart under fast clocks deleted keys](a-restart-under-fast-clocks.md)
- [A backup took a final deadline for a provisional one](a-deadline-that-a-backup-guessed.md)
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

## Access

- [A player that hung up on a transaction read for free](a-transaction-that-read-for-free.md)
- [`erase` succeeded beside a fork that kept the values](an-erasure-beside-a-fork.md)
- [`erase` succeeded beside a given-up zone that had the values](an-erasure-beside-a-returning-zone.md)
- [A deleted value outlasted every purge](deleted-values-under-a-patch.md)
- [A key that could only read took the backup's changes](a-reading-key-took-a-feed.md)
Tokens that had ended, and clients that could stop a node.

- [Tokens that had ended were served](ended-tokens.md): late bodies, a node that was starting, and slow clocks.
- [A stranger ran a node out of memory](hostile-connections.md): what connections held that no budget counted.
- [A player's reads cost it nothing, and had a server's scans refused](reads-that-cost-a-player-nothing.md).
- [One player kept all the room for players' watches](steps-that-were-never-read.md).
- [Scans from nearby killed the node that was asked](scans-from-nearby-killed-a-node.md).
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
- [Names from other keyspaces](names-from-other-keyspaces.md): in metrics, page tokens and exported changes.
- [A stolen token could prevent its own revocation](a-full-list-of-revocations.md): by filling the list.
- [The greedy and the modest were refused alike](room-for-the-modest.md): disks, buffers and memory.
- [A retry was refused for want of room](a-retry-with-no-room.md)
- [A trade's retry was refused for want of room](a-trades-retry-with-no-room.md).
- [Clients went on asking a removed node](a-removed-seed.md): and what a cut-off zone cannot know.
- [The C# SDK ignored a certificate's key usage](csharp-key-usage.md)
- [A new disk believed any peer about the catalog](a-new-disks-catalog.md): and why a waiting write is not withdrawn when its token ends.
- [A flood of stalled handshakes kept everybody out](a-flood-that-kept-everybody-out.md)
- [Small partitions filled the room that all players share](a-crowd-of-small-partitions.md)
- [Connections that read were closed for others' replies](closed-for-others-replies.md)
- [A short timeout made a player's reads free](a-timeout-that-made-reads-free.md)
- [A burst of large results stalled its node](results-that-took-no-time.md)
- [HTTP watchers each asked the leader](watchers-with-no-stream.md)
- [Trades through several nodes undid each other](losers-that-made-way.md)
- [Calls that were sent too late to be answered](calls-that-were-sent-too-late.md)

## Recovery

- [A rewind took two keyspaces from two sides of a restore](keyspaces-on-two-sides-of-a-restore.md), and misjudged what was absent.
- [A node stored a note of the next level before `finalize`](a-note-before-finalize.md).
- [`lost restore` can leave half of a trade](half-a-trade-after-a-loss.md), with a proof.
- [Three more things that giving up costs](what-giving-up-costs.md), with their proofs.
- [A rebuilt directory forgot the names in another location's backup](a-backup-in-another-location.md)
- [`lost restore` could not be finished once its zone was back](a-restore-that-waited-for-an-old-match.md)
- [`lost restore` took a live match for one that had ended](a-birth-that-a-slow-clock-dated.md)
- [A lost zone took a group's unread changes, with no gap](a-lost-zone-left-no-gap.md)
- [A restore in place kept a pin that the backup lacked](a-pin-that-outlasted-a-restore.md)
- [An old schedule's complete backups were refused when they were needed](a-backup-that-named-no-edition.md)
- [A schedule deleted another's backups](a-schedule-that-pruned-another.md)
- [`lost restore` made a live zone drop the unread changes of outlived matches](an-outlived-match-left-its-registry.md)
- [A rebuilt directory forgot a keyspace whose backup was at hand](a-rebuild-that-forgot-a-keyspace.md)
- [Erased values stayed in what a recorder keeps beyond its time](erased-values-in-a-recorders-base.md)
- [A feed was not told of the matches that ended with a lost zone](matches-that-end-untold.md). Open for those born during a cut.
- [An erasure waited for a restore that nothing makes](an-erasure-that-waited-for-a-restore.md)
- [A restore that stopped while sealing refused clients until somebody noticed](a-restore-that-stopped-while-sealing.md)
- [A write applied twice across a whole restore](an-id-that-was-ahead-of-a-restore.md)
- [A roll left keyspaces out, and brought back what had ended](what-a-roll-wanted.md)
- [A trail was preferred to a salvage that had more](a-trail-that-beat-a-salvage.md)
- [A rolled decider kept its part of a trade, and its partner dropped its own](a-rolled-decider.md)
- [A quiet registry's next match was copied late](a-quiet-registry-that-was-scanned-again.md)
- [A recorder fell behind with idle cores, and nothing told of its gaps](a-recorder-that-fell-behind.md)
- [A recorder deleted what rewinds needed, and kept what nobody did](what-a-recorder-kept.md)
- [A recorder's one label lost its past, its start, or a group](a-recorders-label.md)
- [A trail was skipped for a machine's clock](a-trail-skipped-for-a-clock.md)
- [Erasures that hid too much, or too little](erasures-that-hid-too-much-or-too-little.md)
- [A backup that ran beside a drop was complete, and empty](a-backup-under-a-drop.md)
- [A registry followed its match onto the disks that were wiped](a-registry-that-follows-its-match.md).
Backups, restores, imports and lost zones.

- [A schedule deleted another cluster's backups](schedule-of-another-cluster.md): a name does not say which cluster it is.
- [An import deleted a live partition](import-that-deleted.md): an old expiry was forced on it.
- [A restore that was run again undid later writes](restore-run-again.md): its mark did not outlive a deletion.
- [Restores beside live partitions](restores-beside-live-partitions.md): transfers under way were lost or doubled.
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
- [A lost handoff took a replaced partition past its fence](handoffs-past-a-fence.md).
- [An attempt to break the cut, the hosts, the fork rule and the fence](breaking-cuts-hosts-and-forks.md): six faults.
- [An attempt to break the seal, the fence, the upgrade and shared connections](breaking-seals-levels-and-tokens.md).
- [A run that was vouched for, and that no live node heard of](a-hidden-run.md): no rule can tell it from a stop, so the word now waits.
- [A match that had retired on its last replica came back](retired-last-replica.md): such a replica is now salvaged as deleted.
- [A finished match came back because it had yet to retire](epitaphs-that-waited.md): its epitaph is now put when it finishes.
- [Names that had ended came back with a rebuilt directory](ends-in-a-lost-directory.md): the nodes now take the old one's tombstones and epitaphs first.
- [`status --check` passed while partitions had no replica at all](status-without-replicas.md): it now looks for them in the directory.
- [`status --check` could pass before a lost disk was replaced](whole-before-the-elections.md), just after a power cut.
- [The runbooks of recovery, with every command killed](runbooks-with-kills.md): a walk through them, and a review of the last fixes.
- [The `lost` commands knew nothing of damage](lost-and-damaged.md): damaged replicas are now salvaged, and count towards a loss.
- [With two zones, a lost zone took half the directory](directory-of-two-zones.md): it is now rebuilt in place.

## Rewinds

- [Three ways in which a rewind lacked a write, with no doubt](what-a-rewind-could-not-miss.md)
- [A rewind trusted the trail up to a restore](a-rewind-across-a-lost-partition.md)
- [A hold that came back from a salvage took a healthy shop back](a-salvaged-hold-took-a-shop-back.md)
- [A rewind kept half of a trade whose partner had no name](a-trade-with-a-nameless-partner.md)
- [A rewind began from a backup of a replaced edition](a-rewind-from-a-replaced-edition.md)
- [A rewind took a partition from the copy that was given up](a-rewind-to-a-given-up-copy.md)
- [A rewind finished each match that had no key yet](a-rewind-finished-empty-matches.md)
- [A rewind gave a partition an expiry that had been called off](a-rewind-with-a-stale-expiry.md)
- [A rewind left out the first trade of a name that had been erased](a-graft-on-an-erased-name.md)
- [A rewind began from a backup that a slow clock had dated](a-rewind-from-a-misdated-backup.md)
- [A trail was read with a hole, after every upgrade](a-trail-that-was-read-with-a-hole.md)
- [A trail that was behind its backup undid an expiry](a-trail-behind-its-backup.md)
- [A follower kept erased values, since it missed their commit](a-follower-that-missed-an-erasures-commit.md). It is open.
- [`lost restore` took ten seconds for each other keyspace](a-recovery-that-listed-keyspaces-in-turn.md)
- [No rewind reached before the start of a recorder on a new cluster](a-past-that-a-new-recorder-hid.md)
- [A rewind did not miss a file that had a partition's whole life](a-lost-file-that-nobody-missed.md)
- [A rewind kept a trade, and undid what it had only read](a-trade-without-what-it-only-read.md)
- [A name that was deleted before the recorder began made every rewind refuse](a-deleted-name-doubted-every-rewind.md)
- [A change that a fast clock had dated hid all later ones from a rewind](a-change-dated-a-week-ahead.md)
- [A write from a clock that was ahead applied again after a rewind](a-write-that-applied-again-after-a-rewind.md)
- [No rewind reached the time just after a whole restore](no-rewind-just-after-a-whole-restore.md)
- [A player's rewind was called done after another had undone it](a-rewind-that-was-called-done.md)

## Hangs

- [A new group waited for partitions that could not matter](a-group-that-waited-for-strangers.md), and for a node that hears no peer.
- [A feed's own reads of the disk kept it from ever finishing them](a-feed-that-its-own-reads-kept-out.md)
- [Nodes with slow clocks could not start on a fresh certificate](a-slow-clock-that-stopped-a-start.md)
- [Clocks that were ahead for seconds locked every client out for months](certificates-renewed-by-a-wrong-clock.md)
- [A timer was 8 s late when its leader died](timers-beside-a-dead-leader.md)
- [A feed waited for an old edition that it had long read](a-feed-behind-an-old-edition.md)
- [A founder that died at once stopped the other two](a-founder-that-dies-at-once.md).
Calls that did not end, and watches that stopped.

- [Large values killed a node that had the least budget](large-values-killed-a-small-node.md).
- [A feed's groups killed nodes](feed-groups-killed-nodes.md).
- [Queues with no workers killed nodes](idle-queues-killed-nodes.md).
- [One frozen node hung the C# client](csharp-blocked-send.md): a send that spins on a socket that does not block.
- [A deleted partition took six minutes to retire](slow-to-retire.md): after a restart of the whole cluster it kept its changes for too long.
- [Thousands of open trades beside a feed stalled the zone](open-trades-beside-a-feed.md).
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
- [A busy partition was handed off with a gap](a-handoff-with-a-gap.md): its transferee lacked slots that the leader no longer had.
- [Slow disks in one zone stopped the others](slow-zones.md): and with slow disks everywhere, each attempt undid the last.
- [Each retry waited for a commit of its own](retries-that-began-again.md): so none was answered while commits took longer than the timeout.
- [A thawed node answered a quarter of a timeout late](a-quarter-after-a-freeze.md): that much always remained.
- [A partition did not follow a writer whose node was starved](a-writer-on-a-starved-node.md): no other site of that zone was tried.
- [A write gave up before a late detour was found](a-late-detour.md): a zone was taken for dark after a second, however starved the relays were.
- [Futile runs pushed a seal's claim out](futile-runs-that-pushed-a-claim-out.md), so a node whose disk had been full waited for a dead mate.
- [A repair took a node that was known to be dead](a-dead-recruit.md).
- [A match was born on a node that lacked a new feed](a-match-born-without-its-feed.md), and the group missed its first write.
- [Nodes of one host spoiled each other's word](twins-that-spoiled-each-others-word.md), so a dark zone held up a roll.
- [A node's subscription gave an erased value to a newer token](an-answer-dated-when-it-was-taken.md) after a pause.
- [A visitor waits a second for a node that died long ago](a-stranger-that-had-died.md). Open: its fix gained nothing.
- [Errors did not say what was awaited](errors-that-named-no-wait.md).
- [Two bursts were taken for excess load](two-bursts.md), and a test that needs its cores.
- [A short burst was taken for excess load](short-bursts.md): its half second was counted in whole periods.

## Tests and checks

Checks that were wrong, too kind, or dependent on timing.

- [Checks that failed when nothing was wrong](checks-that-cried-wolf.md)
- [The audit passed while half of the promises could be broken](the-stricter-audit.md)
- [Some promises had no check, and the known issues no scene](checks-that-were-missing.md)
- [The test of a new node's share needed an idle machine](a-share-that-left-the-site.md)
- [Go's race detector crashed now and then](race-detector-crash.md)
- [The check of commits ignored the seed's bandwidth](commits-that-wait-for-a-snapshot.md)
- [A seed's second round of faults began before a birth was repaired](a-second-round-before-a-repair.md)
- [A replica that had lost its values campaigned](a-deaf-candidate.md)
- [An old disk was set aside after it had caught up](old-disks-found-late.md)
- [The seeds never reached a limit](small-limits.md).
- [Small pieces and a large window](small-pieces-and-a-large-window.md): a hole held commits up for hundreds of round trips.

## Where two features meet

- [A former member dropped the last copy on hearsay](a-copy-dropped-on-hearsay.md)
- [A match forged by a trade](a-match-forged-by-a-trade.md)
- [Checks counted on a member that could not carry its group](a-member-that-could-not-carry.md)
- [A repeat after a drop](a-repeat-after-a-drop.md)
- [Small surprises in the clients](small-surprises-in-clients.md)
- [A sweep destroyed an item that had left a match](a-sweep-after-a-match.md)
- [A drop waited for the expiry of a deleted partition](a-drop-that-waited-for-an-expiry.md)
- [Snapshots waited, and left things out](snapshots-that-waited.md)
- [Clients behind a balancer lost service](behind-a-balancer.md)
- [Clients that reached only their seeds were stranded](a-detour-tied-to-one-seed.md)
- [Refusals that another node, or an earlier attempt, belied](refusals-by-an-old-catalog.md)
- [A registry began in the wrong zone, and kept births that nobody led](remains-of-matches.md)
- [A registry could not say what an ID had been used for](what-a-registry-remembers.md)
- [A restore did not look at its transfers before it began](a-restore-did-not-look-ahead.md)
- [A restore that was run again destroyed data, or did nothing](a-restore-that-was-run-again.md)
- [A schedule counted backups that failed their read-back](a-schedule-counted-damaged-backups.md)
- [A restore's second run brought back what clients had deleted](a-second-run-revived-deleted-partitions.md)
- [A restore lost keys if the next release resumed it](a-restore-resumed-by-the-next-release.md)
- [A salvage that replaced live partitions left trades half applied](a-salvage-over-live-partitions.md)
- [An import made expired partitions live for ever, and stopped half way at a limit](an-import-revived-expired-partitions.md)
- [A repeated restore revived a finished match](a-probe-revived-a-match.md)
- [An import undid a client's change of expiry](an-import-reset-an-expiry.md)
- [A copy redirected a parcel that had no ticket](a-copied-parcel-without-its-ticket.md)
- [A restore dropped a pin and told nobody](a-pin-dropped-in-silence.md)
- [One dead site or cut-off node stopped backups, restores and imports](recovery-beside-an-outage.md)
- [One odd key in a bucket, or a passing error, stopped backups](odd-answers-from-s3.md)
- [An attempt to break the fixes of recovery](breaking-the-recovery-fixes.md)
- [A match came back although a damaged copy of its registry showed its end](a-damaged-registry-was-not-read.md)
- [A restore used versions again](a-restore-used-versions-again.md)
- [A schedule deleted half of each cut](a-schedule-deleted-half-of-each-cut.md)
- [A trade unlike a transaction](a-trade-unlike-a-transaction.md)
- [A view in an older slot](a-view-in-an-older-slot.md)
- [A watcher missed the end of a match, and could not tell](a-watch-of-a-retired-match.md)
- [An image was not its partition's whole state at one moment](an-image-was-not-of-one-moment.md)
- [An item at version zero](an-item-at-version-zero.md)
- [A browser gave an old answer after "Back"](answers-that-a-browser-kept.md)
- [Commands that made several calls answered wrongly](commands-of-several-calls.md)
- [A confirmed creation and pin vanished](created-and-retired.md)
- [Expiry under a hold](expiry-under-a-hold.md)
- [HTTP skipped parts of a request](fields-that-were-skipped.md)
- [Holders that disagreed](holders-that-disagreed.md)
- [Holds before the decider was found](holds-before-the-decider-was-found.md)
- [Watchers multiplied a change's memory and time](a-copy-for-each-watcher.md)
- [The directory became weaker than the keyspaces that need it](a-directory-weaker-than-its-keyspaces.md)
- [A node with a full disk went on relaying through a gateway that was down](a-full-node-kept-a-dead-gateway.md)
- [A revoked token worked at a node that nobody could dial](a-node-that-nobody-can-dial.md)
- [A pre-vote that crossed a handoff deposed the transferee](a-pre-vote-that-crossed-a-handoff.md)
- [A keyspace's admin held off its own revocation](a-revocation-held-off.md)
- [`disk prune` deleted the only copies of a partition](remains-that-held-a-moved-partition.md)
- [Small writes loaded whole partitions](small-writes-that-load-everything.md)
- [A lookup showed the values of another keyspace](outcomes-across-keyspaces.md)
- [Six gaps in the guards](gaps-in-the-guards.md)
- [Trades gathered results without a limit](results-that-trades-gather.md)
- [Two ways in which one SDK differed from the others](sdks-that-differed.md)
- [A write was stamped with a time from before it was sent](stamped-before-it-was-sent.md)
- [The engine spoiled its own manifest](too-many-runs.md)
- [Trades and their neighbours](trades-and-their-neighbours.md)
- [A drop reached a later keyspace, and a write outlived its drop](a-drop-that-came-late.md)
- [Refused moves had effects](refused-moves-with-effects.md).
- [A node failed a new partition for as long as it had traffic](a-search-that-never-looked-again.md).
- [Refused writes left partitions](refused-writes-that-left-names.md).
- [A watch at a node that was cut off was silent for good](a-silent-watch.md).
- [An unknown outcome came with no request ID](an-unknown-outcome-with-no-id.md).
- [A refused trade locked a key for good](a-decider-that-could-not-be-placed.md).
- [The retry of an applied trade was refused after a roll](a-retry-after-the-roll.md).
- [Expiry waited behind the news of a failover](expiry-behind-a-failover.md).
- [Requests were given what was past its time](reads-past-their-time.md).
- [A write was confirmed after its partition's time, and then deleted](a-late-write-at-level-2.md).
- [A provisional time to live kept the error of a fast clock](a-fast-provisional-deadline.md).
- [Trades were refused for their decider's limits](trades-at-a-deciders-limits.md).
- [Reads failed behind a crowd of due keys, and exports had them](reads-behind-a-crowd.md).
- [A seed that lacked a new site turned its clients away](a-seed-that-lacked-the-site.md).
- [A drained zone that was switched off stopped expiry](a-drained-zone-stopped-expiry.md): two fixes expired keys early, and the third goes by the time that has been counted.
- [One disk that had missed a correction of the clocks ended keys early](a-disk-that-missed-a-correction.md)
- [A node cut every timeout short long after a freeze](short-timeouts-after-a-freeze.md).
- [A confirmed trade lost a part to an expiry](a-part-that-lapsed.md)
- [A held empty range made a live key expire](a-range-that-ends-before-it-starts.md)
- [A trade was rejected for a state that never existed](an-error-of-no-moment.md)
- [A trade's result had versions that no holder gave](versions-that-no-holder-gave.md)
- [Two calls were called refused by nodes that could not know](refused-though-it-may-have-applied.md)
- [A trade that only read starved](a-starved-view.md)
- [A hold outlived its coordinator on a partition that kept moving](a-hold-that-kept-moving.md)
- [What is still open in trades](what-trades-cannot-do.md)
- [Go put a very far expiry in the past](go-far-expiry.md).
- [C# kept sending a trade that no node could read](csharp-huge-trade.md).
- [`can-stop` allowed two stops that took a majority away](stops-that-were-not-safe.md).
- [Restores and copies risked items, and only warned](restores-that-only-warned.md).
- [A restore waited for partitions that it had closed, and left some unweighed](a-restore-that-waited-for-itself.md).
- [A disk refused keys that were replaced under the older release](keys-replaced-while-back.md): still open.
- [A restore overlooked partitions that stay](restored-once-stays.md).
- [A restore overlooked what was loaded in the rest of its cut](loaded-in-the-rest-of-a-cut.md).
- [A killed `restore --delete-others` deleted newer names](a-clearing-with-no-plan.md).
- [A name that was in no backup used its versions again](names-in-no-backup.md).
- [An import revived a partition that expired just then](an-import-that-revived.md).
- [A resumed restore left an item in its parcel](an-empty-first-part.md).
- [Two things that a lost zone takes with it](what-a-lost-zone-takes.md).
- [A peer connection that hung in a proxy was never replaced](a-connection-that-hung.md).
- [Only two zones were tried for a detour](untried-detours.md).
- [Calls of the cluster service outlasted their timeout](cluster-calls-past-their-timeout.md).
- [A cluster whose addresses had all changed could not start](addresses-that-all-changed.md).
- [Behind nginx, part of a raw value passed for the whole](a-raw-value-cut-short.md).
- [A site could be given a name that no SDK can send](sites-that-clients-cannot-name.md).
- [A zone that was given up deleted the only copies of confirmed writes](a-given-up-zone-deleted-its-copies.md).
- [Partitions that were written off served again when their disks came back](written-off-disks-return.md).
- [A restore dropped the pins of a drained site in silence](a-drained-sites-pins.md).
- [A stalled restore overwrote a later keyspace of the same name](a-restore-across-a-drop.md).
- [A recovery did not wait for a zone that had once been given up](a-zone-excused-for-ever.md).
- [A late founder raised the level](a-late-founder.md).
- [Sound invitations were refused, and bad topologies taken](refused-invitations.md).
- [A restart waited for keepers that had never run, or shared a dead host](keepers-that-could-not-answer.md).
- [No start mended a bad sector in a large value](a-bad-sector-in-a-value.md).
- [A late question from before a reboot spoils a seal](a-late-question.md). Its first fix could lose a write, and was undone.
- [Two of the simulator's checks failed right histories](two-checks-that-cried-wolf.md).
- [Copies that were given up were taken for saved](copies-taken-for-saved.md).
- [A match that finished in its birth zone comes back with a backup](an-end-that-stayed-at-home.md). Open: its fix lost live matches, and was undone.
- [The last copies of a lost directory were read only for their ends](entries-dropped-unread.md).
- [A test sometimes lost two zones at once](two-zones-in-one-test.md).
- [Two fresh seeds stuck](two-seeds-that-stuck.md). One is open.
- [The simulator called a true record false](a-shadow-without-its-terms.md).
- [Two ways in which a given-up zone still drops its copies](copies-that-a-given-up-zone-still-drops.md). Open.
- [Dead keepers hold up a move between live zones](a-move-that-keepers-hold-up.md). Open.
- [One request ID paid twice](one-id-paid-twice.md).
- [A player's `issue` and another subject's repeat of it got a match each](an-issue-that-two-subjects-send.md).
- [A write got an earlier version than a trade that its writer had seen](a-write-before-a-trade-that-it-had-seen.md). Open during a cut.
- [The retry of a trade that only read got other values](a-view-that-read-afresh.md). Open where its result has no place, with proofs.
- [A dark decider stopped all writes to a full partition](a-full-part-that-held-every-key.md). Open for one that is past its expiry.
- [The retry of a trade needed every part](a-retry-that-needed-every-part.md). Open for a part that has yet to commit.
- [A write beside a whole restore was told that its ID was too old](a-write-across-a-publication.md)
- [A timely trade was called expired](a-timely-trade-that-had-expired.md). Open beyond 64 MiB of results, and for a retired partition.
- [A resumed node voted before it had asked](a-resumed-node-that-voted-first.md)
- [Wall clocks that kept stepping stopped a zone](a-clock-that-kept-stepping.md). One step still does, for 2 s.
- [A seal lapsed while its process waited for room](a-seal-that-lapsed-on-a-full-disk.md)
- [A read from nearby was older than it said](a-pause-that-one-clock-missed.md).
- [A restore waited for a registry](a-registry-taken-back-under-a-restore.md) whose creation its own write had taken back.
- [Forked workers made the same request IDs](forks-that-drew-the-same-numbers.md).
- [Python let go of changes, and of writes' fates, too soon](python-let-go-too-soon.md).
- [Clients stayed at a site that could not serve them](a-site-without-its-uplink.md).
- [`edgeward feed` and `edgeward timers` ended wrongly](how-a-consumer-command-ends.md).
- [Players' watches stood still](watches-that-stood-still.md), and three smaller faults of the SDKs.
- [The window turned a machine's pauses into failures](pauses-that-shut-the-window.md).
- [Snapshots flooded their links, or stopped for minutes](snapshots-that-skipped-their-line.md).
- [A head that was larger than a frame](a-head-larger-than-a-frame.md) kept its partition from being copied.
- [A partition was handed to a damaged replica](a-handoff-to-a-damaged-replica.md), again and again.
- [Feeds and timers made turns that grew with their backlogs](turns-that-grew-with-a-backlog.md).
- [A starved node kept its leaders during an outage](slow-in-a-storm.md), and a busy one lost them all.
- [Leaders never rested among machines that are starved by turns](leaders-that-never-rested.md).
- [Three slow seconds of one node woke six spare nodes for good](spares-woken-by-a-stand-in.md)
- [A visitor drew a partition into a zone that was then lost](a-visitor-drew-a-partition-away.md).
- [The lab's clusters of several machines ran at level 1](lab-at-the-first-level.md).
