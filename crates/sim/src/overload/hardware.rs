//! What work costs on a node's core and on its disk.
//!
//! The costs are round numbers of the right order. They show how a zone behaves, and not how fast it is.

use std::ops::{Range, RangeInclusive};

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
/// On a busy host a write takes this many times as long, and the disk works and stands still by turns.
const BUSY_DISK_SLOWNESS: u64 = 30;
const BUSY_DISK_WORKS: RangeInclusive<Micros> = 500 * MS..=6000 * MS;
const BUSY_DISK_STALLS: RangeInclusive<Micros> = 200 * MS..=2500 * MS;

/// One node's core and disk.
pub(super) struct Hardware {
    dice: Dice,
    /// Work takes this many times as long as the costs above say.
    slowness: u64,
    /// When the core is shared, and with how many busy loops.
    crowded: (Range<Micros>, u64),
    /// When the thread is woken late, and by how much at most.
    late: (Range<Micros>, Micros),
    /// When the disk finishes nothing.
    stalls: Vec<Range<Micros>>,
    /// When others use the disk too.
    busy_disk: Range<Micros>,
    /// How much longer the thread may run before the busy loops have their turn.
    slice_left: Micros,
    idle_since: Micros,
}

impl Hardware {
    pub(super) fn new(seed: u64, slowness: u64) -> Self {
        let (dice, crowded, stalls) = (Dice::new(seed), (0..0, 0), Vec::new());
        let (late, busy_disk) = ((0..0, 0), 0..0);
        Self { dice, slowness, crowded, late, stalls, busy_disk, slice_left: SLICE, idle_since: 0 }
    }

    pub(super) fn slowness(&self) -> u64 {
        self.slowness
    }

    pub(super) fn share_core(&mut self, span: Range<Micros>, busy_loops: u64) {
        self.crowded = (span, busy_loops);
    }

    pub(super) fn wake_late(&mut self, span: Range<Micros>, most: Micros) {
        self.late = (span, most);
    }

    /// How long a thread that has ended a turn `now` stays off its core.
    pub(super) fn sleep(&mut self, now: Micros) -> Micros {
        if self.late.0.contains(&now) { self.dice.within(0..=self.late.1) } else { 0 }
    }

    /// Disks that stall together do not come back in the same instant, so this one may take longer.
    pub(super) fn stall_disk(&mut self, span: Range<Micros>) {
        self.stalls.push(span.start..span.end + self.dice.within(0..=STALL_SPREAD));
    }

    pub(super) fn share_disk(&mut self, span: Range<Micros>) {
        let mut start = span.start + self.dice.within(BUSY_DISK_WORKS);
        while start < span.end {
            let end = span.end.min(start + self.dice.within(BUSY_DISK_STALLS));
            self.stalls.push(start..end);
            start = end + self.dice.within(BUSY_DISK_WORKS);
        }
        self.busy_disk = span;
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
        let start = self.stalls.iter().find(|it| it.contains(&now)).map_or(now, |it| it.end);
        let sync = if self.busy_disk.contains(&now) { SYNC * BUSY_DISK_SLOWNESS } else { SYNC };
        start + self.dice.within(sync / 2..=sync * 3 / 2) + bytes as u64 / DISK_BYTES_PER_US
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
