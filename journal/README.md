# Journal

One file for each key decision: the problem and how we knew, each option tried with its numbers,
why we chose as we did, what failed, and what we guessed wrong.

An entry that a later one has overturned says so in its first lines. [Bugs](bugs/README.md) and [logs of runs](runs/README.md) have folders of their own.

Older entries use older words. [The usual names](usual-names.md) lists what each is called now.

## The protocol

- [Three decisions that were argued](first-decisions.md): a core with no I/O, witnesses, and new names for disks that forget.
- [A ballot for every handoff](handoff-ballots.md): why a move does not pass its ballot on, as DPaxos does.
- [When an old intent may be forgotten](collection.md): the published rule loses data, and what we do instead.
- [The last guard](forks.md): a true copy is not dropped for a revived group, and why one slot and digest were too few.
- [A fault model](fault-model.md): which losses no node can prevent, and the fixes of those that it can.
- [Repairs on a crowded core](crowded-repairs.md): fewer turns, and elections that outlast their timers.
- [A disk that cannot heal is replaced](disks-that-cannot-heal.md): an old disk beside any earlier loss was a failure that nothing repaired.
- [An old disk heals before its debts are paid](healing.md): what still lost partitions in `chaos` on one core.
- [Ending a generation](generations.md): deleted partitions and lost zones, whose names live on.
- [Editions](editions.md): replacing whole keyspaces at one moment, so that a thawed node serves nothing of the old ones.
- [A creation counts once it is confirmed](confirmed-creations.md): how a name died before its first write, and what closing that gap costs.
- [Reads from nearby](reads-from-nearby.md): answers kept in front of the node, which one version makes young again.
- [Homes for names](homes.md): one more partition of the directory, in one zone, and why a keyspace's homes never change.
- [Names that the cluster issues](issued-names.md): a match that begins in one zone and leaves nothing, built from parts that existed.

## Many partitions on many nodes

- [Liveness by pairs](liveness-by-pairs.md): nodes watch each other, and a settled partition has no timer.
- [One detector, and detours](detours.md): telling a dead zone from a bad link. It replaces the timeouts of the entry above.
- [Each node says what pauses to expect of it](pauses.md): false alarms, leaders kept off machines that pause, and a quicker failover for steady ones.
- [Election storms](election-storms.md): two feedback loops, and how 22,000 elections came to take under a second.
- [Resending on evidence of loss](acknowledged-links.md): numbered frames in place of a timer for each partition, and what the timers had been hiding.
- [Receivers pace snapshots](paced-snapshots.md): what that gives the bystanders of a lost zone, and what it does not. Its fixed limit for refills is overturned below.
- [The receiver grants all snapshots](granted-snapshots.md), and a refill is written once: why a lost zone failed the others' requests. It overturns the exceptions for urgent ones.
- [Nothing at once for a partition that nobody uses](idle-partitions.md): a wave of elections, witnesses that stay, and requests that went astray.
- [What a lost zone costs after its first second](after-the-first-second.md): refills that held themselves up, neighbours that tell clients of a dead node, and an alarm that must last.
- [An outage's refills are spaced out](spaced-refills.md): the grant minds the disk, and nothing minded the threads.
- [A census by cohort, and repairs that copy last](cohort-repairs.md): what a lost disk costs, and why its messages are not sent in bulk.
- [Failing over by cohort](cohorts.md): one pre-vote and one Prepare for thousands, and no election for a partition that nobody is using. It replaces most of the entry above.
- [More survivors](more-survivors.md): spreading the second zone's copies doubled the p99 of `peak`, and lost.
- [One promise for a cohort](one-promise.md): it lost. Where a failover's time goes, and what shorter turns would gain.
- [Where a lost zone's first second goes](a-lost-zones-first-second.md): a quantum that fed itself, and what still keeps recovery at 800 ms.
- [The slow moves](slow-moves.md): a fresh hint that was taken for a stale one, and two needless syncs.
- [Routing](routing.md): the node that was asked stays in charge of a request.
- [Keepers that are gone](gone-keepers.md): a host that was dead before a power cut stopped nodes in every other zone. The relief was taken out again.
- [One restart rule](one-restart-rule.md): a standing for each run in place of surveys, timers and setting old disks aside.
- [A mark for each node](keepers.md): what the record outside a zone holds, weighed against a slot for each partition, and what it costs a move.
- [The promises that had been narrowed](promises-restored.md): what became of each exception.
- [The bugs of `559070fa`, accounted for](bugs-accounted-for.md): which are mended, open, no bug or impossible.
- [The losses that remain](losses-that-remain.md): pairs of histories that no node can tell apart, and what refusing in both would cost.
- [A roster of disks](roster.md): how a new group names the disk of a node that is silent.
- [A `regional` move in one long round trip](one-round-trip-moves.md): a handoff to a member needs no declaration.
- [Mending first](mending-first.md): moves wait for a lost disk to be replaced, and elections replace it on their way.
- [Placement](placement.md): when a partition follows its players, and when it must not.
- [Far moves in one wait](early-declarations.md): declaring while the snapshot travels, tombstones that sent requests to the directory, and the limit.
- [Moves that pay](moves-that-pay.md): the zone first, a price by size, and leaders that learn from each other.
- [One placement function](one-placement-function.md): nine rules in one order, in place of six mechanisms.
- [Hosts](hosts.md): keeping a quorum off one machine, and how a node learns which machine it is on.
- [Packing leaders](packing-leaders.md): a site is led from as few nodes as its load needs, and how a node measures that.
- [Leaders that come to rest](leaders-at-rest.md): why shedding and packing undid each other, and how much of the fleet's balancing that was.
- [Gateways](gateways.md): keeping a large cluster from connecting every node to every other.
- [Resting links](resting-links.md): what grew with the cluster, founding without asking everybody, and an idle node's heartbeats.
- [Lone messages](lone-messages.md): why 960 nodes on one machine could not create their partitions, and what a frame with no company costs.
- [A directory that grows with the cluster](directory-size.md): and news that travels only so far.
- [Spare nodes, hubs and stand-ins](spare-nodes.md): what a node that holds nothing costs, and what a dead one does to the copysets.
- [The fewest words after a power cut](fewest-words.md): which disks to vouch for, a quicker `status`, and why a dark zone holds up a roll.
- [Teams, or scattered groups](teams.md): dense batches against quick repair, and gathering what moves scatter.
- [Crossing the long link](crossing-the-long-link.md): three copies of a write between zones, or one.

## What a partition holds

- [Pages and hashing](pages-and-hashing.md): a head, and pages named by their hash.
- [Request results](request-results.md): remembering millions of writes, so that none applies twice.
- [A budget for results](result-budget.md): bounding what transactions read, which every replica must remember.
- [Jumps of most clocks are refused](refused-jumps.md): what running nodes can tell, and how a frozen machine catches up all the same.
- [An outage that no node has counted](uncounted-outages.md)
- [The agreed time](agreed-time.md): why one zone's wrong clocks change nothing, and what a partition must remember forgetting.
- [Changes and expiry](changes-and-expiry.md): watches and lifetimes that cost nothing until they are used.
- [Rewinds](rewinds.md): late parts of trades are added to a moment in place of lowering it, and silence proves nothing.
- [Timers](timers.md): a timer is a key with its time in its name, so no command knows of it.
- [Feeds](feeds.md): each partition keeps its own changes until they are acknowledged, in place of reading logs or shipping copies.
- [Counts and range deletes](ranges.md): a rank that reads two pages, and why a range delete has a limit.
- [Two conflicts among the promises of watches and feeds](where-feeds-conflict.md): a token from after a deletion, and a group that nobody reads.
- [Watching a name that has no partition](absent-watches.md): leaving nothing behind, and missing no first write.

## The disk

- [Direct or buffered writes](log-direct-io.md): what one append to the log costs.
- [Cold code](cold-code.md): a profile-guided release, and six changes that gained nothing we could measure.
- [The tail at peak](the-tail-at-peak.md): what makes it, how much each part could give at most, and the changes that gained too little.
- [Both copies at once](both-copies-at-once.md): where the write got slower, and why the log keeps its thread and uses no io_uring.
- [Who submits an append](own-appends.md): why not the node's thread, even by io_uring, and what one flag gains instead.
- [Torn or damaged](torn-or-damaged.md): telling a power cut from rot in the last batch.
- [An engine without a journal](engine-without-journal.md): why the state engine has no log of its own.
- [Testing that syncs happen](testing-syncs.md): a power cut on a loop device, and the order of system calls.
- [Scrubbing](scrubbing.md): finding damage that nobody reads.
- [A checkpoint that waited for evictions](stalled-checkpoints.md): a seed that left pages behind, and a log that was not cut.
- [Background writes](background-writes.md): saving continuously and pacing the engine, so that the log's syncs do not wait.
- [The order of the code](code-order.md): a plain build links its hot functions together, and a way to compare builds on a noisy host.
- [The disk's slow spells](slow-spells.md): who writes in each second at peak, one pace for background writes, and a stock of blank segments that was dropped.
- [What brings those on](distinct-blocks.md): a disk that takes 7 GB of distinct blocks, a shorter log that lost, and what the fixes after `bf22d2d2` cost.
- [A slow disk is no queue](a-slow-disk-is-no-queue.md): how the window turned syncs of 60 ms into a tail of 400.
- [Deltas, or a log of pages](deltas-or-a-page-log.md): two ways to save a small write to a cold leaf, and the patches that were built.

## Speed and cost

- [Fitting the city](the-city.md): what it took to run `peak` on 32 cores.
- [One disk for 54 logs](one-disk-for-many-logs.md): the tail of `peak` was a saturated disk, and its interrupts.
- [Waiting for memory](waiting-for-memory.md): what limits one node's rate.
- [More writes from the same cores](more-writes.md): followers that put off applying, and a node for each core.
- [Using a host's cores](every-core.md): a second thread under load, and what a node for each core needs.
- [When the connections get a thread of their own](parting.md): the signal for that, and what `capacity` and `stadium` then do.
- [A start on many cores](a-start-on-many-cores.md): a million replicas in half the time.
- [Overload](overload.md): refusing early, and taking turns.
- [A delay is no load](a-delay-is-no-load.md): a stream keeps a window for its rate while its node has CPU to spare.
- [One flow control](flow-control.md): credit for each stream in place of that, and telling a stall from excess load.
- [A hot partition's own limit](hot-partition.md): why its refusals were late, and the lock that stopped a Go client.
- [Credit for each destination](credit-for-each-destination.md): calls for a dark zone or a dead leader hold up no others.
- [Replies that nobody reads](unread-replies.md): why they close a connection, and refuse nobody.
- [Unanswered requests](unanswered-requests.md): a deadline that was measured from the wrong place.
- [Cold reads](cold-reads.md): a partition waits for the disk, and its node does not.
- [A shard with no reader](no-reader.md): a committed slot waits for its pages, and so does a snapshot.
- [One memory budget](memory-budget.md): shares of the cgroup's limit, and a follower that drops what it has no room for.
- [Counting what cannot be evicted](counted-tables.md): the cache gives way to partitions' records, feeds and queues.
- [Why `aging` missed](aging.md): the host, values of 1 MiB, and a sweep that ran at full speed.
- [A replay that fits in memory](replay-memory.md): the log itself was most of what a restart needed.
- [Memory at rest](idle-memory.md): what an idle replica costs.
- [Where the CPU and the memory go](where-the-cpu-goes.md): why the rebuilt node seemed dearer, and what won it back.
- [One echo for all reads](read-echoes.md): it was safe, and saved nothing.
- [A stadium, and the tail of a full node](a-stadium.md): a site that overflows, shorter waits for turns, and etcd and NATS beside it.
- [A crowd arrives](a-crowd-arrives.md): shedding as fast as leaders come, a thread for servers' connections, and a log that is read ahead.
- [A turn's calls on several threads](waves.md): waves, why they are deterministic, and what stays on one thread.
- [Threads and wake-ups](threads-and-wake-ups.md): one thread, a log thread, and a short nap.
- [Batching by need](batching-by-need.md): naps that follow how busy the thread is, in place of a fixed window and a sync pacer.
- [The beat](the-beat.md): turns a fixed time apart, so that savings are not spent on more turns.
- [Quiet spare nodes](quiet-spares.md): calls for distant leaders go through the site's own, and spare nodes are watched slowly.
- [Steady replication in batches](batches.md): one message and one vote for many partitions, and what was left unbuilt.
- [Cheaper writes](cheaper-writes.md): a flat profile, what each small step gained, and why the batch is still not the log's record.
- [One site's most](one-sites-most.md): its ceiling and its limit, why overload falls on the clients, and smaller waves.
- [A lean loop for the peer links](lean-peer-loop.md): sockets on the node's own task gained nothing.
- [TCP or QUIC](tcp-or-quic.md): which keeps writes quick when packets are lost.
- [Names and dialling](names-and-dialling.md): last good addresses, one name for all nodes, and forwarded ports.
- [One batched stream](batched-stream.md): what lies under the SDKs, in place of a gRPC call for each request.

## Clients

- [JSON and tokens](json-and-tokens.md): an HTTP API drawn from the `.proto`, and tokens that any node can check.
- [Player tokens](player-tokens.md): JWTs that no node can sign, and what leaks across a scope besides keys.
- [Connections that have not authenticated](unauthenticated-connections.md): a pool that closes its oldest, so that idle sockets lock nobody out.
- [Crowds](crowds.md): a lobby before the handshake, one socket for a player, and steps of a watch that are pushed their changes.
- [Leaving a silent node](leaving-a-silent-node.md): how a client tells a dead node from a slow call.
- [Transfer tickets](transfer-tickets.md): moving an item between partitions exactly once. The next entry overturns it.
- [Transfers are trades](transfers-by-trade.md): one way for an item to cross, and what becomes of parcels whose ends are gone or copied.
- [Retries and transfers in two SDKs](sdk-retries-and-transfers.md): testing that a library neither doubles nor loses a write.
- [Leaving a site that is cut off](cut-sites.md): a node that is the last resort, and players who doubt.

## Operating

- [Renewing certificates](renewing-certificates.md): who signs, and how their end is announced.
- [Founding and joining](founding-and-joining.md): a join token, and why no restart can found a wiped node.
- [The demo's build time](demo-build-time.md): which optimisations a first look can do without.
- [Backup snapshots](backup-snapshots.md): one version of a large, busy partition.
- [Trades](trades.md): a protocol for one transaction across partitions, and its model.
- [One ID, one change](one-id-one-change.md): what holders remember, and a decider for confined results.
- [Two kinds of restore](two-kinds-of-restore.md): whole into editions, or in place behind a sum of trades, in place of judging live data from outside.
- [One consistent cut](backup-cut.md): a backup that keeps the steps of transfers in order, without clocks.
- [Object stores](object-stores.md): whose retries to use, and how long an upload may take.
- [Listing partitions](listing-partitions.md): from twelve seconds to one round trip, and backups with it.
- [Who runs scheduled backups](scheduled-backups.md): one process outside the nodes, and what retention may delete.
- [The runbooks, taken literally](runbooks-taken-literally.md): a mistyped number that could delete a last copy, and what counts as a repeat.
- [Other zones copy the names that one zone lists](copied-names.md): files that only a recovery reads, in place of a second directory.
- [Safe removal](safe-removal.md): when a node may be removed, or an old disk deleted.
- [A rolling restart that failed requests](rolling-restart.md): and why the busy machine was not to blame.
- [Levels](levels.md): upgrades with no stop, and why no stored byte is migrated.
- [A whole upgrade under load](a-whole-upgrade.md): no request fails, and most slow writes are far from the restart.
- [The stream over WebSocket](websocket.md): one stream behind two transports, and where a browser puts its token.
- [The console](console.md): a live map that the nodes do not feel.
- [What operators see](what-operators-see.md): exact rates, sizes, and partitions that refuse.
- [An index of names](an-index-of-names.md): a second key in the directory, and counts that show it to be whole.
- [Dropping a keyspace](dropping-keyspaces.md): by ordinary deletions, with no epochs.
- [A health check that was wrong both ways](health-checks.md): a cluster that was never founded, and moves that looked like lost replicas.
- [What `871cc16f` mended](mended-in-871cc16f.md): at once, and after `finalize`.

## The shape of the code

- [Three owners in place of one context](three-owners.md): how `node` was split, how we know that nothing changed, and how the rebuilt node compares in speed.
- [Testing the cluster and the shard alone](scripted-tests.md): scripts and invariants, and which workloads were really repeated.
- [One scheduler for background work](one-scheduler.md): shares of a measured time, in place of counts that guessed how fast a machine is.
- [One measure of pressure](pressure.md): a ration for clients that lost partitions in `chaos`, and the pace of expiry.
- [Ranks of work](ranks-of-work.md): one place reads the pressure on a node, and what that leaves undone.
- [Late with its own work](late-with-its-own-work.md): why a dense node refused its clients while it refilled a wiped disk.
- [What clients keep while a lost disk is replaced](shares-under-repair.md): a ration on starved nodes, short turns on others, and `chaos` on one core beside `871cc16f`.
- [Code that is kept but not shipped](paths-not-taken.md): where to find six designs in the history.

## Checking and measuring

- [Checking the protocol](checking-paxos.md): what models, walks and planted mistakes found.
- [Checking creation and cancellation](checking-creation.md): one module for the rule, and a model that calls it.
- [Two waits of a restart that looked needless](waits-that-stay.md): the model found a loss in each way of ending them.
- [The seal](seal.md): how a restart does without a dead mate, and why files are no longer judged by their inodes.
- [Checking the record and the seal](checking-restarts.md): why marks have keepers and no partition, and nine rules that looked harmless.
- [A superseded run never counts again](superseded-runs.md): a node that thaws after its copy has run, and what else the models leave out.
- [Refusing in place of judging](refusing-in-place-of-judging.md): disks with no tie, and a word for a stopped node.
- [What the simulator found](what-the-simulator-found.md): the bugs around the protocol.
- [Planted bugs that the tests missed](planted-bugs.md): which test now protects each guard, and why none did before.
- [Tests with real nodes that raced](tests-that-raced.md): ten tests, the three bugs behind them, and no common cause.
- [A faster CI](faster-ci.md): where its CPU goes, folders in memory, and the idle class in place of stages.
- [A simulator that can collapse](simulating-overload.md): work that takes time, three collapses planted again, and a slowdown that was taken for a spike.
- [Making the seeds find stale reads](seeds-and-stale-reads.md): from one seed in 1,000 to one in ten.
- [Erasing a partition](erasure.md): from results, feeds, later restores and the disks.
- [Shops](shops.md): a chosen decider, contention, and the time of a swap.
- [A door for lines](a-door-for-lines.md): why 9,000 buyers bought nothing, and where they wait now.
- [Lines](lines.md): how a crowd buys from one stock, and why sharing its key is not enough.
- [Seeds that trade](seeds-with-trades.md): how a trade is judged, and which bugs that catches.
- [Worn disks and starved nodes in the seeds](seeds-with-wear.md), and a check that blamed an old disk twice.
- [Copies on a slow budget](slow-copies.md): three kinds of waste, and two waits for the wrong copy.
- [An hour of chaos](an-hour-of-chaos.md): what filled the disks, and how slow repair lost data.
- [One core, with matches](one-core-with-matches.md): a move went ahead of a disk in doubt, and more pre-votes made things worse.
- [Starved nodes](starved-nodes.md): timeouts that follow delays, a replay that outlasted a life, and a folder that waited for ever.
- [Leaders follow health](leaders-follow-health.md): leaders leave a slow node and come back gradually, and the ways in which we first got that wrong.
- [One rule for who is slow](one-rule-for-slowness.md): steal is late wake-ups, and a node tells those from its own work. It replaces the exceptions for storms.
- [Hearsay about a leader that had finished](stale-hearsay.md): a partition with a quorum and no leader.
- [The history checker](history-checker.md): judging every operation of a run, not a sample.
- [An audit from the outside](independent-audit.md): a client and checker that share no code with the rest.
- [The TypeScript SDK, and one suite for all SDKs](typescript-sdk.md): a codec by hand, a game that cannot be cheated, and drivers.
- [Generated wire code](generated-wire-code.md): TypeScript and C# follow the `.proto`, with no protobuf runtime.
- [The Go SDK](go-sdk.md): one dispatcher, where its CPU time goes, and IDs that make a repeated move safe.
- [The Python SDK](python-sdk.md): the Rust client, and messages that are generated.
- [The C# SDK](csharp-sdk.md): one thread for each client, and what Mono's TLS lacks and wastes.
- [Reading for faults](reading-for-faults.md): those that no seed could draw.
- [How the lab measures](measuring.md): the choices that keep it honest.
- [Tracing a request](tracing.md): durations that travel with the answer, and how a leader tells a slow disk from a slow link.
- [Measuring slow nodes, spikes and bad links](measuring-faults.md): figures that a collapse cannot flatter.
- [Injecting delay](injecting-delay.md): accurately, and without paying for it in CPU.
