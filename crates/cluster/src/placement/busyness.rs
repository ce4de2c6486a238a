//! How busy a node says that its thread is.
//!
//! Under a steady load the wait for a thread swings by a factor of two or more. A node sheds leaders at
//! the highs, so it must not claim room at the lows, or the same leaders would go back and forth.

use super::room::{BUSY_US, SATURATED_US};

/// In each second. A burst of a few seconds, such as a failover, therefore leaves little behind.
const MOST_RISE_US: f32 = 24.0;
const FADING_SECONDS: f32 = 128.0;

/// The mean of a thread's last few seconds, and the level that this has often reached in the last minutes.
#[derive(Default)]
pub(crate) struct Busyness {
    mean_us: u16,
    /// Never over [`BUSY_US`], since only what is true now may make a node shed.
    high_us: f32,
}

impl Busyness {
    /// Takes one second's measurement, and gives what to report.
    pub(crate) fn on_second(&mut self, busy_us: u16) -> u16 {
        // One second, such as that of a failover, can only double the mean. It must not rise
        // more slowly, since a saturated node has to shed load before its calls run out of time.
        let most = self.mean_us.saturating_mul(4).max(SATURATED_US / 4);
        self.mean_us = self.mean_us - self.mean_us.div_ceil(3) + busy_us.min(most) / 3;
        let gap = f32::from(self.mean_us.min(BUSY_US)) - self.high_us;
        self.high_us += if gap > 0.0 { gap.min(MOST_RISE_US) } else { gap / FADING_SECONDS };
        self.mean_us.max(self.high_us as u16)
    }
}

#[cfg(test)]
mod tests {
    use super::super::room::ROOMY_US;
    use super::*;

    #[test]
    fn a_node_claims_room_soon_after_a_burst_and_late_after_a_lasting_load() {
        let seconds_without_room = |busy_s| {
            let mut it = Busyness::default();
            assert!((0..busy_s).map(|_| it.on_second(1000)).max() > Some(BUSY_US));
            (0..600).filter(|_| it.on_second(300) >= ROOMY_US).count()
        };
        assert_eq!([10, 60].map(seconds_without_room), [2, 76]);
    }
}
