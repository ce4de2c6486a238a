//! Everything that a node does because time has passed, each in steps short enough not to be felt.

mod balance;
mod checkpoint;
mod deletion_notices;
mod idleness;
mod off_copyset;
mod repairs;
mod scrub;
mod spread;
mod sweep;

use std::collections::binary_heap::PeekMut;
use std::time::Duration;

use edgeward_paxos::{Member, Reach};
use edgeward_storage::Lsn;
use edgeward_topology::NodeId;

use balance::Balancer;
use checkpoint::Checkpointer;
use idleness::Idleness;
use repairs::Repairs;
use scrub::Scrubber;
use spread::Spreader;
use sweep::Sweep;

use crate::context::{Context, Index, Priority, ReplyTo, SNAPSHOT_BURST};
use crate::disk::LogRecord;
use crate::frame::{Health, Lane, Load, PeerMessage};
use crate::partition::Partitions;
use crate::routing::Router;
use crate::time::ms;
use crate::{Event, Failure, Instant, Operation, Phase, Stats};

/// Timers are looked at this often, so that they never cost a wake-up of their own.
const TICK: Duration = ms(20);
/// A sync that takes this long, or as long with no read finished, makes the node step aside.
const STALL: Duration = ms(1000);
/// After this long between flushes, silence from peers is more likely our own deafness.
const PAUSE: Duration = ms(90);
/// The timeout margin of a node that gets only a few turns a second.
const STARVED: Duration = ms(700);
/// The timers of one flush, by their partitions' weight. They are taken in batches, to look ahead.
const TIMER_WEIGHT_PER_FLUSH: usize = 256;
const TIMER_BATCH: usize = 32;
/// A leaving node stays this long after its last handoff, to redirect those who come late.
const LINGER: Duration = ms(300);

pub(crate) struct Upkeep {
    sweep: Sweep,
    checkpointer: Checkpointer,
    idleness: Idleness,
    repairs: Repairs,
    balancer: Balancer,
    spreader: Spreader,
    pub(crate) scrubber: Scrubber,
    health: Health,
    pub(crate) disk_is_low: bool,
    disk_is_stalled: bool,
    /// Whether work was left over for lack of time.
    is_busy: bool,
    flushed_at: Instant,
    tick_at: Instant,
    second_at: Instant,
    judge_from: Instant,
    ask_for_catalog_at: Instant,
    /// When a leaving node last led anything.
    led_at: Instant,
    /// Once it has stopped voting for good, the last record that it has to sync.
    stopped: Option<Lsn>,
    /// Where the search for state to evict goes on.
    eviction_hand: u32,
}

impl Upkeep {
    pub(crate) fn new(now: Instant) -> Self {
        Self {
            sweep: Sweep::default(),
            checkpointer: Checkpointer::default(),
            idleness: Idleness::default(),
            repairs: Repairs::default(),
            balancer: Balancer::default(),
            spreader: Spreader::default(),
            scrubber: Scrubber::default(),
            health: Health::Unwell,
            disk_is_low: false,
            disk_is_stalled: false,
            is_busy: false,
            flushed_at: now,
            tick_at: now,
            second_at: now,
            judge_from: now,
            ask_for_catalog_at: now,
            led_at: now,
            stopped: None,
            eviction_hand: 0,
        }
    }

    pub(crate) fn health(&self) -> Health {
        self.health
    }

    pub(crate) fn disk_is_stalled(&self) -> bool {
        self.disk_is_stalled
    }

    pub(crate) fn stats(&self) -> &Stats {
        self.sweep.stats()
    }

    pub(crate) fn load(&self, cx: &Context) -> Load {
        self.balancer.load(self.stats().replicas as u32, cx)
    }

    pub(crate) fn takes_requests(&self, cx: &Context) -> bool {
        match cx.phase {
            Phase::Serving => self.health != Health::Unwell,
            Phase::Leaving => self.health != Health::Unwell && cx.now() - self.led_at < LINGER,
            Phase::Checking | Phase::Left | Phase::Untrusted(_) => false,
        }
    }

    /// Whether clients are turned away, because the node is starved and its partitions have lost a
    /// disk. It could serve few of them anyway, and the next lost disk would be one too many.
    pub(crate) fn must_put_repairs_first(&self, cx: &Context) -> bool {
        let is_gone = |member: &Member| cx.peers.reach(*member) == Reach::Gone;
        // The timeout margin outlasts the starving by up to a minute, so the last pause
        // must be recent too.
        cx.now() < self.judge_from + ms(1000)
            && cx.timeout_margin(&[]) > STARVED
            && self.stats().stranded.keys().any(is_gone)
    }

    pub(crate) fn next_deadline(&self, cx: &Context) -> Instant {
        if self.is_busy { cx.now() } else { self.tick_at.min(cx.peers.next_deadline()) }
    }

    pub(crate) fn leave(&mut self, cx: &mut Context) {
        match cx.phase {
            Phase::Checking => (cx.phase, self.stopped) = (Phase::Left, Some(cx.wal.synced())),
            Phase::Serving => {
                (cx.phase, self.led_at) = (Phase::Leaving, cx.now());
                // If the folder is moved, it is judged by the boots in which it last saw its peers.
                for node in cx.witnessed.nodes() {
                    cx.peers.send(node, Lane::Commit, PeerMessage::WitnessWanted);
                }
            }
            Phase::Leaving | Phase::Left | Phase::Untrusted(_) => {}
        }
    }

    /// Ends a leaving node's voting, and logs that it has stopped cleanly if the disk has room.
    pub(crate) fn stop(&mut self, cx: &mut Context) {
        if cx.phase != Phase::Leaving || self.stopped.is_some() {
            return;
        }
        if !self.disk_is_low {
            let (boot, unbroken_since) = (cx.wal.boot_pushed(), cx.witnessed.unbroken_since);
            cx.wal.push(&LogRecord::Witnessed(cx.witnessed.take_unsaved()));
            cx.wal.push(&LogRecord::Stopped { boot, unbroken_since });
        }
        self.stopped = Some(cx.wal.last());
        self.check_health(cx);
    }

    pub(crate) fn want_catalog(&mut self, from: NodeId, cx: &mut Context) {
        if cx.now() >= self.ask_for_catalog_at {
            self.ask_for_catalog_at = cx.now() + ms(200) + cx.peers.round_trip(from) * 2;
            cx.send(from, PeerMessage::CatalogWanted);
        }
    }

    /// A page read has come back for the partition at `index`.
    pub(crate) fn resume_scrubbing(
        &mut self,
        index: Index,
        partitions: &mut Partitions,
        cx: &mut Context,
    ) {
        if self.health == Health::Well && self.scrubber.is_visiting(index) {
            self.scrubber.step(partitions, self.sweep.stats(), cx);
        }
    }

    pub(crate) fn run(
        &mut self,
        partitions: &mut Partitions,
        router: &mut Router,
        cx: &mut Context,
    ) {
        let now = cx.now();
        let gap = now - std::mem::replace(&mut self.flushed_at, now);
        if gap > PAUSE {
            self.judge_from = now + PAUSE;
            cx.peers.note_own_delay(gap - TICK, now);
        }
        if std::mem::take(&mut cx.catalog_is_new) {
            self.sweep.note_new_catalog(cx);
            if cx.catalog.topology.is_removed(cx.me.node) && !cx.is_untrusted() {
                cx.phase = Phase::Left;
            }
        }
        self.check_health(cx);
        if now >= self.tick_at {
            self.tick(partitions, router, cx);
            // A failover does not wait for the next tick.
            let judge_at = cx.peers.liveness_deadline(now).max(self.judge_from).max(now + ms(2));
            self.tick_at = judge_at.min(now + TICK);
        }
        for change in cx.peers.take_changes() {
            cx.report(Event::PeerChanged { peer: change.node, up: change.up });
            self.sweep.note_peer(change, cx);
            if !change.up {
                router.leave_peer(change.node, cx);
            }
        }
        self.is_busy = false;
        if self.health != Health::Unwell {
            self.is_busy |= self.sweep.advance(partitions, cx);
            self.is_busy |= run_timers(partitions, cx);
            cx.snapshot_pacer.set_burst(gap.clamp(*SNAPSHOT_BURST.start(), *SNAPSHOT_BURST.end()));
            send_fetched(partitions, cx);
            self.repairs.start(partitions, cx);
            send_snapshots(partitions, cx);
        }
        // Also with a full disk, since cutting the log is what makes room. But the record of a
        // clean stop must stay in the log.
        if cx.phase != Phase::Checking && self.stopped.is_none() {
            self.is_busy |= self.checkpointer.advance(partitions, cx);
            self.evict(partitions, cx);
        }
    }

    fn tick(&mut self, partitions: &mut Partitions, router: &mut Router, cx: &mut Context) {
        let now = cx.now();
        cx.peers.tick(cx.clock, now >= self.judge_from);
        for node in cx.time.poll(cx.clock, || cx.peers.timekeepers(&cx.catalog.topology)) {
            cx.send(node, PeerMessage::TimeRequest(now.0));
        }
        cx.lag.forget_lost(now);
        router.tick(now + TICK, cx);
        if now >= self.second_at {
            self.second_at = now + ms(1000);
            // An unwell node's log may stand still for hours, and its peer watermarks can wait.
            if self.health != Health::Unwell
                && let watermarks = cx.witnessed.take_unsaved()
                && !watermarks.is_empty()
            {
                cx.wal.push(&LogRecord::Witnessed(watermarks));
            }
            deletion_notices::repeat(partitions, cx);
            self.balancer.measure(cx);
            self.idleness.observe(cx);
            // Only what has been saved can leave memory. A few stragglers must not hold up the rest.
            if self.checkpointer.is_idle() && self.idleness.take(cx) {
                self.sweep.clear_out();
                router.shrink(partitions, cx);
                cx.shrink();
            }
            if self.health == Health::Well {
                self.balancer.shed(partitions, cx);
                if !cx.is_overloaded() {
                    self.spreader.spread(partitions, cx);
                    off_copyset::gather(partitions, cx);
                }
            }
        }
        if self.health == Health::Well && !cx.is_overloaded() {
            self.scrubber.step(partitions, self.sweep.stats(), cx);
        }
        if cx.phase == Phase::Leaving {
            self.finish_leaving(cx);
        }
    }

    fn check_health(&mut self, cx: &mut Context) {
        let waited = cx.wal.waiting_for(cx.now()).max(cx.engine.page_reads.waiting_for(cx.now()));
        self.disk_is_stalled = waited > STALL + cx.timeout_margin(&[])
            && cx.now() >= self.judge_from
            || self.disk_is_stalled && waited > STALL;
        let health = match cx.phase {
            _ if self.disk_is_stalled || self.disk_is_low || self.stopped.is_some() => {
                Health::Unwell
            }
            Phase::Serving => Health::Well,
            Phase::Leaving => Health::Leaving,
            Phase::Checking | Phase::Left | Phase::Untrusted(_) => Health::Unwell,
        };
        if health == std::mem::replace(&mut self.health, health) {
            return;
        }
        cx.peers.announce();
        self.sweep.hurry();
        if health == Health::Unwell {
            // Clients do better to ask another node than to wait for this disk.
            for key in cx.requests.select(|_| true) {
                cx.fail(key, Failure::NotServing);
            }
        }
    }

    fn finish_leaving(&mut self, cx: &mut Context) {
        if let Some(last) = self.stopped {
            if cx.wal.synced() >= last || self.disk_is_stalled || self.disk_is_low {
                cx.phase = Phase::Left;
            }
            return;
        }
        if cx.partitions_led > 0 && self.health != Health::Unwell {
            self.led_at = cx.now();
        }
        if cx.now() - self.led_at < LINGER {
            return;
        }
        let is_watch = |operation: &_| matches!(operation, Operation::Changes { .. });
        for key in cx.requests.select(|pending| is_watch(&pending.request.operation)) {
            cx.fail(key, Failure::NotServing);
        }
        if cx.requests.select(|pending| !matches!(pending.reply_to, ReplyTo::Router(..))).is_empty()
        {
            self.stop(cx);
        }
    }

    /// A clock: each visit takes a partition's mark of recent use, or its state if it has none.
    fn evict(&mut self, partitions: &mut Partitions, cx: &mut Context) {
        // One turn can load hundreds of states, so a cache that is far over its size must lose as many.
        let is_far_over = cx.cache_excess() > 16 << 20;
        let (mut evicted, most) = (0, if is_far_over { 512 } else { 32 });
        for _ in 0..partitions.len().min(1024) {
            let is_behind = cx.engine.unsaved_bytes() > cx.settings.cache_slack_bytes / 3;
            if cx.cached_bytes <= cx.settings.cache_bytes || evicted >= most || is_behind {
                return;
            }
            self.eviction_hand = (self.eviction_hand + 1) % partitions.len() as u32;
            evicted += usize::from(partitions[Index(self.eviction_hand)].evict_if_unused(cx));
        }
    }
}

/// Returns whether more are due.
fn run_timers(partitions: &mut Partitions, cx: &mut Context) -> bool {
    let (now, mut left) = (cx.now(), TIMER_WEIGHT_PER_FLUSH);
    while left > 0 {
        let pop = || {
            let first = cx.timers.peek_mut().filter(|first| first.0.0 <= now)?;
            Some(PeekMut::pop(first).0).map(|(at, index)| (at, Some(index)))
        };
        let (times, indexes): (Vec<_>, Vec<_>) = std::iter::from_fn(pop).take(TIMER_BATCH).unzip();
        if times.is_empty() {
            return false;
        }
        for (place, (at, index)) in times.into_iter().zip(indexes.iter().flatten()).enumerate() {
            partitions.look_ahead(&indexes, place, |partition, _, step| partition.prefetch(step));
            left = left.saturating_sub(partitions[*index].weight());
            partitions[*index].handle_timer(at, cx);
        }
    }
    true
}

/// Clients wait for these, so they go before all other snapshots, and in a storm too.
fn send_fetched(partitions: &mut Partitions, cx: &mut Context) {
    while cx.snapshot_pacer.next_turn() <= cx.now()
        && let Some(index) = cx.fetched.pop_front()
    {
        partitions[index].send_fetched(cx);
    }
}

fn send_snapshots(partitions: &mut Partitions, cx: &mut Context) {
    while cx.snapshot_pacer.next_turn() <= cx.now()
        && let Some((line, index)) =
            cx.snapshot_queue.next(Priority::Routine, cx.is_in_storm(), cx.now())
    {
        partitions[index].send_snapshots(line, cx);
    }
}
