//! Everything that a shard does because time has passed, each in steps short enough not to be felt.

mod balance;
mod checkpoint;
mod idleness;
mod off_copyset;
mod repairs;
mod scrub;
mod spread;
mod sweep;

use std::time::Duration;

use edgeward_cluster::{Instant, Phase, Stats, View, ms};
use edgeward_partition::Partition;
use edgeward_paxos::{Member, PartitionId, Reach};
use edgeward_schema::{Health, Load, Scrub};

use balance::Balancer;
use checkpoint::Checkpointer;
use idleness::Idleness;
use repairs::Repairs;
use scrub::Scrubber;
use spread::Spreader;
use sweep::{Sweeper, weight};

use crate::partitions::{Index, Partitions};
use crate::routing::Router;
use crate::traffic::Traffic;

/// The timers of one turn, by their partitions' weight. They are taken in batches, to look ahead.
const TIMER_WEIGHT_PER_TURN: usize = 256;
const TIMER_BATCH: usize = 32;

pub(crate) struct Background {
    sweeper: Sweeper,
    checkpointer: Checkpointer,
    idleness: Idleness,
    repairs: Repairs,
    balancer: Balancer,
    spreader: Spreader,
    scrubber: Scrubber,
    /// Whether work was left over for lack of time.
    is_busy: bool,
    second_at: Instant,
    /// Where the search for state to evict goes on.
    eviction_hand: u32,
}

impl Background {
    pub(crate) fn new(now: Instant) -> Self {
        let (sweeper, checkpointer, idleness, repairs, balancer, spreader, scrubber) =
            Default::default();
        Self {
            sweeper,
            checkpointer,
            idleness,
            repairs,
            balancer,
            spreader,
            scrubber,
            is_busy: false,
            second_at: now,
            eviction_hand: 0,
        }
    }

    pub(crate) fn is_busy(&self) -> bool {
        self.is_busy
    }

    pub(crate) fn sweeper(&mut self) -> &mut Sweeper {
        &mut self.sweeper
    }

    /// What the last sweep counted.
    pub(crate) fn stats(&self) -> &Stats {
        self.sweeper.stats()
    }

    pub(crate) fn load(&self, leading: u32) -> Load {
        let (replicas, requests_per_second) =
            (self.stats().replicas as u32, self.balancer.rate() as u32);
        Load { partitions: leading, replicas, requests_per_second }
    }

    /// Whether clients are turned away, because the node is starved and its partitions have lost a
    /// disk. It could serve few of them anyway, and the next lost disk would be one too many.
    pub(crate) fn must_put_repairs_first(&self, view: View) -> bool {
        view.peers().own_pauses().is_starved(view.now())
            && self.stats().stranded.keys().any(|member| view.reach(*member) == Reach::Gone)
    }

    /// Pages have been read for the partition at `index`.
    pub(crate) fn on_pages_read(
        &mut self,
        index: Index,
        partitions: &mut Partitions,
        traffic: &mut Traffic,
        view: View,
    ) {
        if view.health() == Health::Well && self.scrubber.is_visiting(index) {
            self.scrubber.step(self.sweeper.stats(), partitions, traffic, view);
        }
    }

    pub(crate) fn on_scrub_answer(
        &mut self,
        from: Member,
        id: PartitionId,
        answer: &Scrub,
        partitions: &mut Partitions,
        view: View,
    ) {
        self.scrubber.on_answer(from, id, answer, partitions.disk_mut(), view);
    }

    pub(crate) fn on_tick(
        &mut self,
        router: &mut Router,
        partitions: &mut Partitions,
        traffic: &mut Traffic,
        view: View,
    ) {
        let (now, is_well) = (view.now(), view.health() == Health::Well);
        let has_time = is_well && !view.is_overloaded(view.me().node);
        if now >= self.second_at {
            self.second_at = now + ms(1000);
            partitions.repeat_deletion_notices(traffic, view);
            self.balancer.measure(traffic.totals(), now);
            self.idleness.observe(partitions.disk(), traffic.totals(), now);
            // Only what has been saved can leave memory.
            if self.checkpointer.is_idle() && self.idleness.take(partitions.disk(), now) {
                self.sweeper.clear_out();
                router.shrink(partitions, view);
                partitions.shrink();
                traffic.shrink();
            }
            if is_well {
                self.balancer.shed(partitions, traffic, view);
            }
            if has_time {
                self.spreader.spread(partitions, traffic, view);
                off_copyset::gather(partitions, traffic, view);
            }
        }
        if has_time {
            self.scrubber.step(self.sweeper.stats(), partitions, traffic, view);
        }
    }

    /// Returns whether a pass has ended.
    pub(crate) fn sweep(
        &mut self,
        partitions: &mut Partitions,
        traffic: &mut Traffic,
        view: View,
    ) -> bool {
        let has_ended;
        (has_ended, self.is_busy) = match view.health() {
            Health::Unwell => (false, false),
            Health::Well | Health::Leaving => self.sweeper.advance(partitions, traffic, view),
        };
        has_ended
    }

    /// `gap` is the time since the last turn.
    pub(crate) fn run(
        &mut self,
        gap: Duration,
        partitions: &mut Partitions,
        traffic: &mut Traffic,
        view: View,
    ) {
        if view.health() != Health::Unwell {
            self.is_busy |= run_timers(partitions, traffic, view);
            partitions.usage_mut().on_turn(gap);
            partitions.give_fetch_turns(traffic, view);
            self.repairs.start(partitions, traffic, view);
            partitions.give_snapshot_turns(traffic, view);
        }
        // This goes on with a full disk too, since cutting the log is what makes room. But the record
        // of a clean stop must stay in the log.
        if *view.phase() != Phase::Checking && !view.is_stopped() {
            self.is_busy |= self.checkpointer.advance(partitions, traffic, view);
            self.evict(partitions, traffic, view);
        }
    }

    /// The clock algorithm: each visit takes a partition's mark of recent use, or its state if it has
    /// no mark.
    fn evict(&mut self, partitions: &mut Partitions, traffic: &mut Traffic, view: View) {
        // One turn can load hundreds of states, so a cache that is far over its size must lose as many.
        let is_far_over = partitions.usage().cache_excess(view) > 16 << 20;
        let (mut evicted, most, count) =
            (0, if is_far_over { 512 } else { 32 }, partitions.table().len());
        for _ in 0..count.min(1024) {
            let is_behind =
                partitions.disk().engine().unsaved_bytes() > view.settings().cache_slack_bytes / 3;
            if partitions.usage().cache_excess(view) == 0 || evicted >= most || is_behind {
                return;
            }
            self.eviction_hand = (self.eviction_hand + 1) % count as u32;
            evicted += usize::from(partitions.run(
                Index(self.eviction_hand),
                traffic,
                view,
                Partition::evict_if_unused,
            ));
        }
    }
}

/// Returns whether more are due.
fn run_timers(partitions: &mut Partitions, traffic: &mut Traffic, view: View) -> bool {
    let mut left = TIMER_WEIGHT_PER_TURN;
    while left > 0 {
        let pop =
            || partitions.queues_mut().pop_timer(view.now()).map(|(at, index)| (at, Some(index)));
        let (times, indexes): (Vec<_>, Vec<_>) = std::iter::from_fn(pop).take(TIMER_BATCH).unzip();
        if times.is_empty() {
            return false;
        }
        for (place, (at, index)) in times.into_iter().zip(indexes.iter().flatten()).enumerate() {
            partitions
                .table()
                .look_ahead(&indexes, place, |partition, _, step| partition.prefetch(step));
            left = left.saturating_sub(weight(&partitions.table()[*index]));
            partitions.fire_timer(at, *index, traffic, view);
        }
    }
    true
}
