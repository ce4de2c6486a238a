//! What work costs on a node's core and on its disk.
//!
//! The costs are round numbers of the right order. They show how a zone behaves, and not how fast it is.

use std::ops::Range;

use crate::agenda::{MS, Micros};
use crate::dice::Dice;

/// The CPU time of a turn that has nothing to do.
pub(super) const TURN: Micros = 50;
/// That of reading a call and admitting it. A call that is then refused has cost this too.
pub(super) const CALL: Micros = 40;
/// That of writing one reply.
pub(super) const REPLY: Micros = 10;
/// That of sending or receiving a frame or a batch, apart from what is in it.
pub(super) const PACKET: Micros = 20;
/// That of sending or receiving one message of a frame.
pub(super) const MESSAGE: Micros = 8;

/// The kernel lets each thread on a crowded core run for this long at a time.
const SLICE: Micros = 3 * MS;
/// A write to the disk takes this long, and a microsecond more for every [`DISK_BYTES_PER_US`].
const SYNC: Micros = MS;
const DISK_BYTES_PER_US: u64 = 50;
const STALL_SPREAD: Micros = 400 * MS;

/// One node's core and disk.
pub(super) struct Hardware {
    dice: Dice,
    /// Work takes this many times as long as the costs above say.
    slowness: u64,
    /// When the core is shared, and with how many busy loops.
    crowded: (Range<Micros>, u64),
    /// When the disk finishes nothing.
    stalled: Range<Micros>,
    /// How much longer the thread may run before the busy loops have their turn.
    slice_left: Micros,
    idle_since: Micros,
}

impl Hardware {
    pub(super) fn new(seed: u64, slowness: u64) -> Self {
        let dice = Dice::new(seed);
        Self { dice, slowness, crowded: (0..0, 0), stalled: 0..0, slice_left: SLICE, idle_since: 0 }
    }

    pub(super) fn slowness(&self) -> u64 {
        self.slowness
    }

    pub(super) fn share_core(&mut self, span: Range<Micros>, busy_loops: u64) {
        self.crowded = (span, busy_loops);
    }

    /// Disks that stall together do not come back in the same instant, so this one may take longer.
    pub(super) fn stall_disk(&mut self, span: Range<Micros>) {
        self.stalled = span.start..span.end + self.dice.within(0..=STALL_SPREAD);
    }

    /// Returns when the thread finishes `work` that it begins at `now`.
    pub(super) fn run(&mut self, mut now: Micros, mut work: Micros) -> Micros {
        assert!(now >= self.idle_since, "the thread does one thing at a time");
        let (span, busy_loops) = &self.crowded;
        // A fair scheduler credits a sleeping thread with its share of the core.
        self.slice_left = SLICE.min(self.slice_left + (now - self.idle_since) / (busy_loops + 1));
        while span.contains(&now) && work > self.slice_left {
            let others = self.dice.within(busy_loops * SLICE / 2..=busy_loops * SLICE * 3 / 2);
            now = span.end.min(now + others) + self.slice_left;
            work -= std::mem::replace(&mut self.slice_left, SLICE);
        }
        self.slice_left = self.slice_left.saturating_sub(work);
        self.idle_since = now + work;
        self.idle_since
    }

    /// Returns when the disk finishes an operation of this size that it is given at `now`.
    pub(super) fn use_disk(&mut self, now: Micros, bytes: usize) -> Micros {
        let start = if self.stalled.contains(&now) { self.stalled.end } else { now };
        start + self.dice.within(SYNC / 2..=SYNC * 3 / 2) + bytes as u64 / DISK_BYTES_PER_US
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::agenda::SECOND;

    #[test]
    fn a_thread_beside_nine_busy_loops_gets_a_tenth_of_the_core_until_they_end() {
        let mut hardware = Hardware::new(1, 1);
        hardware.share_core(0..20 * SECOND, 9);
        let end = (0..1000).fold(0, |now, _| hardware.run(now, MS));
        assert!((9500 * MS..10_500 * MS).contains(&end), "{end}");
        let end = hardware.run(19 * SECOND, SECOND);
        assert!((20_850 * MS..20_950 * MS).contains(&end), "{end}");
    }
}
