//! Decides how fast peers may send this node snapshots.
//!
//! **All of them together may add only a few milliseconds to its syncs.** The node learns how long a record usually
//! waits for its sync. In each period it scales its grant by how far the wait was from that and the allowance, so the
//! grant settles at what the disk has to spare. Every frame's header tells the grant. Only for
//! lost copies is it stretched, since a second lost disk costs more than slow writes do.

use std::collections::BTreeMap;
use std::time::Duration;

use edgeward_cluster::{Instant, ms};
use edgeward_schema::StreamMark;
use edgeward_topology::NodeId;

/// The bytes a second that the senders share however slow the disk is, so that no load can stop a repair.
pub(super) const FLOOR: u32 = 2 << 20;
/// With any less, a sender's pieces would come so far apart that their receiver gave up.
pub(super) const LEAST_SHARE: u32 = 128 << 10;
/// The most that they share before they have shown that the disk can take it.
const UNTRIED: u32 = 16 << 20;
const PERIOD: Duration = ms(50);
/// Snapshots may add this to the usual wait, and a quarter of it.
const ALLOWANCE_US: f32 = 2000.0;
/// The usual wait is an average over so many periods, which is far longer than a failover.
const REMEMBERED: u32 = 256;
/// A sender that has been silent for this long has no share.
const LAPSES_AFTER: Duration = ms(2500);
/// One that has let the time for so many bytes pass has finished, and leaves the floor to the others.
const UNUSED_BYTES: f32 = (512 << 10) as f32;

/// What a grant allows for copies that a lost disk took. The floor is then as high as an untried grant.
pub(super) fn for_lost_copies(grant: u32) -> u32 {
    grant.saturating_mul(UNTRIED / FLOOR).min(UNTRIED).max(grant)
}

#[derive(Default)]
pub(crate) struct Grant {
    /// The bytes a second for each sender. It is zero until the first revision.
    rate: u32,
    senders: BTreeMap<NodeId, Sender>,
    /// The usual wait for a sync, and from how many periods it has been learnt.
    usual_us: f32,
    learnt: u32,
    /// This period's waits, and their squares. A long wait holds up more writes, so each counts by its length.
    waits_us: (f32, f32),
    revised_at: Instant,
}

#[derive(Default)]
struct Sender {
    heard_at: Instant,
    last: StreamMark,
    /// How much has come in this period.
    bytes: u64,
    /// The bytes a second that it has lately sent.
    rate: f32,
}

impl Grant {
    /// The bytes a second that each sender may use.
    pub(crate) fn rate(&self) -> u32 {
        if self.rate == 0 { UNTRIED } else { self.rate }
    }

    pub(crate) fn on_mark(&mut self, from: NodeId, mark: StreamMark, now: Instant) {
        let sender = self.senders.entry(from).or_default();
        if mark.sent_us >= sender.last.sent_us {
            // Each stream counts from zero.
            sender.bytes += mark.bytes.checked_sub(sender.last.bytes).unwrap_or(mark.bytes);
            (sender.last, sender.heard_at) = (mark, now);
        }
    }

    /// The node had no memory for a piece. An engine that is behind shows that by no longer sync.
    pub(crate) fn on_dropped(&mut self) {
        self.rate = self.share_of(FLOOR);
    }

    #[inline]
    pub(crate) fn on_sync(&mut self, wait_us: u32) {
        let wait_us = wait_us as f32;
        self.waits_us = (self.waits_us.0 + wait_us, self.waits_us.1 + wait_us * wait_us);
    }

    /// The sync under way is `overdue` by so much.
    #[inline]
    pub(crate) fn on_turn(&mut self, overdue: Duration, now: Instant) {
        if now >= self.revised_at + PERIOD {
            self.revise(overdue, now);
        }
    }

    fn revise(&mut self, overdue: Duration, now: Instant) {
        let seconds = (now - std::mem::replace(&mut self.revised_at, now)).as_secs_f32();
        self.senders.retain(|_, it| now - it.heard_at < LAPSES_AFTER);
        for sender in self.senders.values_mut() {
            sender.rate =
                (std::mem::take(&mut sender.bytes) as f32 / seconds).max(sender.rate * 0.75);
        }
        let (sum, squares) = std::mem::take(&mut self.waits_us);
        let wait_us = (squares / sum.max(1.0)).max(overdue.as_micros() as f32);
        // What the floor adds must be borne anyway.
        let is_light = self.senders.is_empty() || self.rate <= self.least();
        if sum > 0.0 && (is_light || self.learnt == 0 || wait_us < self.usual_us) {
            self.learn(wait_us);
        }
        let factor = match wait_us > 0.0 {
            true => ((self.usual_us * 1.25 + ALLOWANCE_US) / wait_us).clamp(0.5, 2.0),
            false if self.senders.is_empty() => 2.0,
            false => 1.0,
        };
        // A rate that nobody uses has not been tried.
        let fastest = self.senders.values().map(|it| it.rate).fold(0.0, f32::max);
        let most = self.share_of(UNTRIED).max((2.0 * fastest) as u32);
        self.rate = ((self.rate() as f32 * factor) as u32).min(most).max(self.least());
    }

    /// A stall must not pass for the usual wait, so a long wait counts for little.
    fn learn(&mut self, wait_us: f32) {
        self.learnt = REMEMBERED.min(self.learnt + 1);
        let most = (2.0 * self.usual_us).max(ALLOWANCE_US);
        let wait_us = if self.learnt > 1 { wait_us.min(most) } else { wait_us };
        self.usual_us += (wait_us - self.usual_us) / self.learnt as f32;
    }

    /// Each sender's part of the floor.
    fn least(&self) -> u32 {
        let idle = Duration::from_secs_f32(UNUSED_BYTES / self.share_of(FLOOR) as f32);
        let active = self.senders.values().filter(|it| self.revised_at - it.heard_at < idle);
        (FLOOR / active.count().max(1) as u32).max(LEAST_SHARE)
    }

    fn share_of(&self, rate: u32) -> u32 {
        (rate / self.senders.len().max(1) as u32).max(LEAST_SHARE)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Lets `periods` pass in which `senders` use all that they are granted, and returns their last rate together.
    /// `wait_us` says how long a sync takes at such a rate.
    fn run(grant: &mut Grant, periods: u32, senders: u16, wait_us: impl Fn(u32) -> u32) -> u32 {
        for _ in 0..periods {
            let (rate, now) = (grant.rate(), grant.revised_at + PERIOD);
            for from in (0..senders).map(NodeId) {
                let bytes =
                    grant.senders.get(&from).map_or(0, |it| it.last.bytes) + u64::from(rate) / 20;
                grant.on_mark(from, StreamMark { bytes, sent_us: 0 }, now);
            }
            grant.on_sync(wait_us(rate * u32::from(senders)));
            grant.on_turn(Duration::ZERO, now);
        }
        grant.rate() * u32::from(senders)
    }

    fn calm() -> Grant {
        let mut grant = Grant::default();
        run(&mut grant, 300, 0, |_| 1000);
        grant
    }

    #[test]
    fn any_number_of_senders_share_what_the_disk_has_to_spare() {
        for (disk, senders) in [(10 << 20, 1), (10 << 20, 8), (400 << 20, 1), (400 << 20, 8)] {
            let mut grant = calm();
            let wait_us = |rate| (1000.0 / (1.0 - rate as f32 / disk as f32).max(0.01)) as u32;
            run(&mut grant, 20, senders, wait_us);
            let rates = (0..100).map(|_| u64::from(run(&mut grant, 1, senders, wait_us)));
            let mean = rates.sum::<u64>() / 100;
            assert!((disk / 2..disk).contains(&mean), "{mean} of {disk}, from {senders}");
        }
    }

    #[test]
    fn a_stall_leaves_the_floor_and_is_not_taken_for_the_usual_wait() {
        let mut grant = calm();
        assert_eq!(run(&mut grant, 40, 8, |_| 500_000), FLOOR);
        assert_eq!(run(&mut grant, 40, 8, |_| 5000), FLOOR);
        assert!(run(&mut grant, 5, 8, |_| 1000) > UNTRIED);
        run(&mut grant, 60, 0, |_| 1000);
        assert_eq!(grant.rate(), UNTRIED, "the next wave may meet another load");
    }

    #[test]
    fn a_disk_that_stays_slower_whatever_is_sent_comes_to_be_used_again() {
        let mut grant = calm();
        assert!(run(&mut grant, 600, 1, |_| 8000) > FLOOR);
    }
}
