//! The delays that the two ends of a link are to allow for.

use std::time::Duration;

use serde::{Deserialize, Serialize};

const MARGIN_BITS: u32 = 11;
const MOST_MARGIN_MS: u16 = (1 << MARGIN_BITS) - 1;
const STEP_MS: u16 = 30;
const MOST_STEPS: u16 = 15;
const FREQUENT: u16 = 1 << 15;

/// The pauses that a node expects of itself, by those that it has had.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Pauses {
    /// `None` if it cannot tell.
    pub longest: Option<Duration>,
    /// Set if they take enough of its time for its clients to notice.
    pub are_frequent: bool,
}

/// A margin in milliseconds. From level 4 the sender's [`Pauses`] are in the five bits that no margin reaches.
/// A release that would misread those stops at the header's level.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Delays(u16);

impl Delays {
    /// The length of the pauses is rounded up.
    pub fn new(margin: Duration, pauses: Pauses) -> Self {
        let longest_ms = pauses.longest.map_or(0, |it| it.as_millis().max(1));
        let steps = longest_ms.div_ceil(STEP_MS.into()).min(MOST_STEPS.into());
        let frequent = if pauses.are_frequent { FREQUENT } else { 0 };
        let margin_ms = margin.as_millis().min(MOST_MARGIN_MS.into());
        Self(frequent | (steps as u16) << MARGIN_BITS | margin_ms as u16)
    }

    /// How much longer than usual the sender would wait for the receiver.
    pub fn margin(self) -> Duration {
        Duration::from_millis((self.0 & MOST_MARGIN_MS).into())
    }

    /// The sender's own.
    pub fn pauses(self) -> Pauses {
        let steps = (self.0 >> MARGIN_BITS) & MOST_STEPS;
        let longest = (steps > 0).then(|| Duration::from_millis((steps * STEP_MS).into()));
        Pauses { longest, are_frequent: self.0 & FREQUENT != 0 }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_margin_alone_is_sent_as_before_and_neither_part_spills_into_the_other() {
        let ms = Duration::from_millis;
        assert_eq!(Delays::new(ms(2000), Pauses::default()).0, 2000);
        assert_eq!(Delays(2000).pauses(), Pauses::default());
        for (told, read) in [((0, 301), (0, 330)), ((9000, 0), (2047, 30)), ((7, 9000), (7, 450))] {
            for are_frequent in [false, true] {
                let delays =
                    Delays::new(ms(told.0), Pauses { longest: Some(ms(told.1)), are_frequent });
                assert_eq!(delays.margin(), ms(read.0));
                assert_eq!(delays.pauses(), Pauses { longest: Some(ms(read.1)), are_frequent });
            }
        }
    }
}
