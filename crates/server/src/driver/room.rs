//! What the free bytes on a node's disk mean, given the reserve of `--min-free-mb`.

use edgeward_node::Room;

/// About what one flush of the engine takes. With less, the next write may well fail.
const WORKING_BYTES: u64 = 16 << 20;

/// The level of a running node, which must keep the room for its saves. Only those let its log be cut.
pub(super) struct Gauge {
    /// By the free bytes alone.
    measured: Room,
    level: Room,
}

impl Gauge {
    pub(super) fn new() -> Self {
        Self { measured: Room::Ample, level: Room::Ample }
    }

    pub(super) fn level(&self) -> Room {
        self.level
    }

    pub(super) fn update(&mut self, free_bytes: u64, unsaved_bytes: u64, reserve_bytes: u64) {
        self.measured = judge(free_bytes, reserve_bytes, self.measured);
        // A level that only a backlog of saves has brought ends with that backlog.
        let before = if unsaved_bytes < reserve_bytes / 16 { self.measured } else { self.level };
        self.level = judge(free_bytes.saturating_sub(unsaved_bytes), reserve_bytes, before);
    }
}

/// Going up a level takes a quarter more than going down, so that a node at a line does not flap.
pub(super) fn judge(free_bytes: u64, reserve_bytes: u64, before: Room) -> Room {
    let lines = [
        (Room::Exhausted, WORKING_BYTES.min(reserve_bytes / 4).max(1)),
        (Room::Scarce, reserve_bytes / 2),
        (Room::Low, reserve_bytes),
        (Room::Tight, 2 * reserve_bytes),
    ];
    let is_below =
        |(room, line): &(Room, u64)| free_bytes < line + if before >= *room { line / 4 } else { 0 };
    lines.into_iter().find(is_below).map_or(Room::Ample, |(room, _)| room)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn unsaved_bytes_count_as_used_and_leave_no_level_behind() {
        use Room::{Exhausted, Low, Tight};
        let mut gauge = Gauge::new();
        let steps = [(400, 0, Tight), (400, 390, Exhausted), (400, 100, Low), (300, 1, Tight)];
        for (free_mb, unsaved_mb, expected) in steps {
            gauge.update(free_mb << 20, unsaved_mb << 20, 256 << 20);
            assert_eq!(gauge.level(), expected, "with {unsaved_mb} MiB unsaved");
        }
    }

    #[test]
    fn each_level_is_left_a_quarter_above_its_line() {
        use Room::{Ample, Exhausted, Low, Scarce, Tight};
        let mut room = Ample;
        let top = [(512, Ample), (511, Tight), (639, Tight), (640, Ample)];
        let steps = [(256, Tight), (255, Low), (127, Scarce), (15, Exhausted), (19, Exhausted)];
        let back = [(20, Scarce), (159, Scarce), (160, Low), (319, Low), (320, Tight)];
        for (free_mb, expected) in top.into_iter().chain(steps).chain(back) {
            room = judge(free_mb << 20, 256 << 20, room);
            assert_eq!(room, expected, "at {free_mb} MiB");
        }
    }
}
