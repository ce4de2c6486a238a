//! Saves the changed partitions a few at a time, so that the log can be cut without a pause.

use std::time::Duration;

use edgeward_cluster::{Instant, View, ms};
use edgeward_schema::encode;
use edgeward_storage::Lsn;

use crate::disk::{Disk, Key};
use crate::partitions::{Index, Partitions};
use crate::traffic::Traffic;

/// A round also starts after this long, or once the log has been still for a while, so that a
/// restart has little to replay.
const LONGEST_GAP: Duration = ms(120_000);
const STILL_FOR: Duration = ms(5000);
/// Some changes have no record: a follower hears of a commit, or spare pages are let go. They must
/// be saved too, but scrubbing makes a steady trickle of them. The gap grows to this as the log
/// stays still, since most come soon, when quiet leaders announce their last commits.
const UNLOGGED_GAP: Duration = ms(30_000);
/// How fast a round goes at the least, in bytes a microsecond. It also keeps up with the log.
const LEAST_PACE: u64 = 12;
/// While the log is still, there are no syncs for the engine to get in the way of.
const RESTING_PACE: u64 = 60;
/// A round begins once the log has grown by this many times what the last one saved.
const LOG_PER_SAVED: u64 = 4;
/// Saving waits until this much is owed, which keeps saves few and large.
const BATCH_BYTES: u64 = 64 << 10;
/// Saving waits while the engine is this far behind.
const MAX_UNSAVED_BYTES: usize = 32 << 20;

#[derive(Default)]
pub(crate) struct Checkpointer {
    round: Option<Round>,
    /// When the last round began, and how much log had been written by then.
    began: (Instant, u64),
    /// How much it saved.
    last_size: u64,
    /// The log's last record, and since when it has been that. One that waits for a sync counts.
    still: (Lsn, Instant),
}

struct Round {
    covers: Lsn,
    remaining: Vec<Index>,
    /// How much the round itself has saved. Evictions and snapshots write to the engine too, at a
    /// pace of their own. If they counted, they could use up the round's budget, and keep the log
    /// uncut.
    saved: u64,
    /// How much it is to have saved at the end of the present batch.
    until: u64,
}

impl Checkpointer {
    /// Saves one partition if that is due, and says whether another may be.
    pub(crate) fn step(
        &mut self,
        partitions: &mut Partitions,
        traffic: &mut Traffic,
        view: View,
    ) -> bool {
        if self.round.is_none() && self.is_due(partitions, view) {
            self.began = (view.now(), partitions.disk().wal().bytes_written());
            partitions.usage_mut().on_checkpoint_began();
            let (covers, remaining) =
                (partitions.disk().wal().last(), partitions.queues_mut().take_unsaved());
            self.round = Some(Round { covers, remaining, saved: 0, until: 0 });
        }
        let threshold = self.threshold(view);
        let Some(round) = &mut self.round else { return false };
        let logged = partitions.disk().wal().bytes_written() - self.began.1;
        let is_resting = partitions.disk().wal().last() == self.still.0;
        let is_resting = is_resting && view.now() - self.still.1 > STILL_FOR;
        let pace = if is_resting { RESTING_PACE } else { LEAST_PACE };
        // A busy node has no time to spare, so a round is spread over most of the gap to the next.
        // One that is not done by then keeps up with the log byte for byte.
        let owed = logged / (LOG_PER_SAVED - 1) + logged.saturating_sub(threshold);
        let allowed = (view.now() - self.began.0).as_micros() as u64 * pace + owed;
        if allowed >= round.saved + BATCH_BYTES {
            round.until = allowed;
        }
        if round.saved >= round.until
            || partitions.disk().engine().unsaved_bytes() > MAX_UNSAVED_BYTES
        {
            return false;
        }
        let Some(index) = round.remaining.pop() else {
            self.last_size = round.saved;
            finish(round.covers, partitions.disk_mut(), view);
            traffic.totals_mut().checkpoints += 1;
            self.round = None;
            return false;
        };
        let before = partitions.disk().engine().bytes_written();
        partitions.checkpoint(index, traffic, view);
        round.saved += partitions.disk().engine().bytes_written() - before;
        true
    }

    pub(crate) fn is_idle(&self) -> bool {
        self.round.is_none()
    }

    /// A round rewrites what has changed however little that is, so with many busy partitions it
    /// pays to let the log grow: the engine then writes a fraction of what the log does.
    fn threshold(&self, view: View) -> u64 {
        let usual = view.settings().checkpoint_bytes as u64;
        // A node that is short of CPU would replay slowly too, and its groups be short of it meanwhile.
        let least = if view.is_overloaded(view.me().node) { usual / 8 } else { usual };
        (LOG_PER_SAVED * self.last_size).clamp(least, 8 * usual)
    }

    fn is_due(&mut self, partitions: &mut Partitions, view: View) -> bool {
        let (now, last) = (view.now(), partitions.disk().wal().last());
        if last != self.still.0 {
            self.still = (last, now);
        }
        let threshold = self.threshold(view);
        let logged = partitions.disk().wal().bytes_written() - self.began.1;
        let unlogged_gap = UNLOGGED_GAP.min((now - self.still.1) / 4);
        let is_unlogged_due = now - self.began.0 > unlogged_gap;
        let is_worth_it = logged > 0 || partitions.usage().has_spare_pages() || is_unlogged_due;
        let has_come_to_rest = is_worth_it && now - self.still.1 > STILL_FOR;
        let is_time = now - self.began.0 > LONGEST_GAP || has_come_to_rest;
        logged > threshold || is_time && partitions.queues_mut().has_unsaved()
    }
}

/// Saves what the log says about the node itself, after which it may be cut at `covers`.
fn finish(covers: Lsn, disk: &mut Disk, view: View) {
    let facts = view.facts(disk.wal().boot_pushed());
    disk.engine_mut().set(Key::Facts, Some(encode(&facts)));
    disk.close_save(Some(covers));
}
