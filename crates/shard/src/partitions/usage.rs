//! What a shard's partitions use between them.

use std::time::Duration;

use edgeward_cluster::{Event, Instant, MemoryBudget, Quota, View, ms};
use edgeward_partition::Effect;
use edgeward_schema::Reason;

use super::grant::Grant;
use crate::pacer::Pacer;

const LARGE_ANSWER_BURST: Duration = ms(50);
const LARGE_ELECTION_BURST: Duration = ms(250);
/// In this time, elections may read back one share of unapplied slots.
const SHARE_PERIOD: Duration = ms(1500);

/// Sums of the partitions' effects.
pub(crate) struct Usage {
    /// How many partitions are led here.
    leading: u32,
    /// How many of them are on a move or a repair that nobody is waiting for.
    background_moves: u32,
    quota: Quota,
    /// Until then the quota allows only what relieves this node, because it has just taken over.
    settling_until: Instant,
    cache: Cache,
    unapplied_bytes: usize,
    /// What leaders have reserved for the results of writes that are proposed and not yet applied.
    reserved_result_bytes: usize,
    grant: Grant,
    large_answers: Pacer,
    /// Paces the elections that need offloaded values. Each sends them to and fro several times, in
    /// frames and copies that no share counts.
    large_elections: Pacer,
    /// Whether a snapshot has left pages that the next checkpoint would delete.
    has_spare_pages: bool,
    swept: Swept,
}

/// The cached state, and what it gives way to.
struct Cache {
    bytes: usize,
    /// What grows with the partitions and cannot be evicted, as of the last tick.
    table_bytes: usize,
    /// What that leaves of the cache, if it takes any of it.
    most_bytes: usize,
}

/// What the sweeps have counted.
struct Swept {
    /// How many partitions have a disk to replace, by the last sweep or by this one so far.
    endangered: u32,
    /// Whether some partition has changed its role since the last sweep began.
    is_stale: bool,
}

impl Usage {
    /// `unapplied_bytes` is what the saved rows hold.
    pub(super) fn new(unapplied_bytes: usize) -> Self {
        Self {
            leading: 0,
            background_moves: 0,
            quota: Quota::default(),
            settling_until: Instant(0),
            cache: Cache { bytes: 0, table_bytes: 0, most_bytes: usize::MAX },
            unapplied_bytes,
            reserved_result_bytes: 0,
            grant: Grant::default(),
            large_answers: Pacer::new(LARGE_ANSWER_BURST),
            large_elections: Pacer::new(LARGE_ELECTION_BURST),
            has_spare_pages: false,
            swept: Swept { endangered: 0, is_stale: true },
        }
    }

    /// Acts on an effect that changes a sum, and gives any other back.
    #[inline]
    pub(super) fn apply(&mut self, effect: Effect, view: View) -> Option<Effect> {
        match effect {
            Effect::BecameLeader => self.leading += 1,
            Effect::SteppedDown => (self.leading, self.swept.is_stale) = (self.leading - 1, true),
            // By then the failed node is back, or its replicas are being replaced.
            Effect::FailedOver => {
                self.settling_until = view.now() + view.settings().placement.repair_after;
                self.quota = self.quota.for_relief_only(view);
            }
            Effect::StatsChanged => self.swept.is_stale = true,
            Effect::Placed(rule, rate) => self.quota.spend(rule, rate),
            Effect::BackgroundMoveBegan => self.background_moves += 1,
            Effect::BackgroundMoveEnded => self.background_moves -= 1,
            Effect::ResultsReserved(bytes) => self.reserved_result_bytes += bytes,
            Effect::ResultsReleased(bytes) => self.reserved_result_bytes -= bytes,
            Effect::SparePages => self.has_spare_pages = true,
            Effect::LargeAnswer(cost) => _ = self.large_answers.book(view.now(), cost),
            Effect::LargeElection(bytes) => {
                let share = view.settings().memory.unapplied_slots().max(bytes);
                self.large_elections
                    .book(view.now(), SHARE_PERIOD.mul_f64(bytes as f64 / share as f64));
            }
            other => return Some(other),
        }
        None
    }

    /// Counts an arrival, if the effect reports one. It is still to be applied.
    #[inline]
    pub(super) fn observe(&mut self, effect: &Effect) {
        if let Effect::Event(Event::TookOver { reason: Reason::Asked | Reason::Followed, .. }) =
            effect
        {
            self.quota.on_arrival();
        }
    }

    pub(crate) fn leading(&self) -> u32 {
        self.leading
    }

    pub(crate) fn background_moves(&self) -> u32 {
        self.background_moves
    }

    pub(crate) fn endangered(&self) -> u32 {
        self.swept.endangered
    }

    pub(crate) fn set_endangered(&mut self, count: u64) {
        self.swept.endangered = count as u32;
    }

    pub(crate) fn quota(&self) -> &Quota {
        &self.quota
    }

    /// Whether it has lately taken over from a leader that had failed or was slow.
    pub(crate) fn is_settling(&self, now: Instant) -> bool {
        now < self.settling_until
    }

    pub(crate) fn set_quota(&mut self, quota: Quota, view: View) {
        let is_settling = self.is_settling(view.now());
        self.quota = if is_settling { quota.for_relief_only(view) } else { quota };
    }

    pub(crate) fn cached_bytes(&self) -> usize {
        self.cache.bytes
    }

    /// Changed state leaves memory only as fast as the engine takes it, which writes can outrun.
    pub(crate) fn cache_excess(&self, view: View) -> usize {
        self.cache.bytes.saturating_sub(self.cache_size(view))
    }

    /// See [`edgeward_schema::Load::cache_percent`].
    pub(crate) fn cache_percent(&self, view: View) -> u8 {
        match self.cache.table_bytes > view.settings().memory.tables() {
            true => u8::MAX,
            false => (100 * self.cache.bytes / self.cache_size(view).max(1)).min(100) as u8,
        }
    }

    #[inline]
    fn cache_size(&self, view: View) -> usize {
        view.settings().cache_bytes.min(self.cache.most_bytes)
    }

    pub(crate) fn table_bytes(&self) -> usize {
        self.cache.table_bytes
    }

    pub(crate) fn on_tables_counted(&mut self, replicas: usize, feed_bytes: usize, view: View) {
        let bytes = replicas * MemoryBudget::REPLICA_BYTES + feed_bytes;
        self.cache.most_bytes = view.settings().memory.cache_beside(bytes).unwrap_or(usize::MAX);
        self.cache.table_bytes = bytes;
    }

    pub(crate) fn unapplied_bytes(&self) -> usize {
        self.unapplied_bytes
    }

    /// Whether followers should put their unapplied slots on disk. Those above a hole stop growing at
    /// the share itself, so they seldom cause this.
    pub(crate) fn must_offload(&self, view: View) -> bool {
        self.unapplied_bytes > view.settings().memory.unapplied_slots() / 4 * 5
    }

    /// Whether a peer's message may have values read back. This node's own elections stop at
    /// [`Self::must_offload`], so they cannot keep it from voting in those of its peers.
    pub(crate) fn has_room_to_reload(&self, view: View) -> bool {
        self.unapplied_bytes <= view.settings().memory.unapplied_slots() / 2 * 3
    }

    pub(super) fn may_begin_large_election(&self, now: Instant) -> bool {
        self.large_elections.next_turn() <= now
    }

    /// A partition's cached and unapplied bytes have gone from `before` to `after`.
    #[inline]
    pub(super) fn on_resized(&mut self, before: [usize; 2], after: [usize; 2]) {
        self.cache.bytes = self.cache.bytes + after[0] - before[0];
        self.unapplied_bytes = self.unapplied_bytes + after[1] - before[1];
    }

    pub(super) fn reserved_result_bytes(&self) -> usize {
        self.reserved_result_bytes
    }

    /// Whether large answers would have used up their share of the thread, if they took `more`.
    pub(super) fn is_out_of_answer_time(&self, more: Duration, now: Instant) -> bool {
        let mut pacer = self.large_answers.clone();
        pacer.book(now, more);
        pacer.next_turn() > now
    }

    pub(crate) fn grant(&self) -> &Grant {
        &self.grant
    }

    pub(crate) fn grant_mut(&mut self) -> &mut Grant {
        &mut self.grant
    }

    pub(crate) fn has_spare_pages(&self) -> bool {
        self.has_spare_pages
    }

    pub(crate) fn on_checkpoint_began(&mut self) {
        self.has_spare_pages = false;
    }

    pub(crate) fn stats_are_stale(&self) -> bool {
        self.swept.is_stale
    }

    pub(crate) fn set_stats_stale(&mut self, is_stale: bool) {
        self.swept.is_stale = is_stale;
    }
}
