//! The delays that the two ends of a link are to allow for.

use std::time::Duration;

use edgeward_store::Level;
use serde::{Deserialize, Serialize};

const MARGIN_BITS: u32 = 11;
const MOST_MARGIN_MS: u16 = (1 << MARGIN_BITS) - 1;
const STEP_MS: u16 = 30;
const MOST_STEPS: u16 = 15;
const FREQUENT: u16 = 1 << 15;
/// A margin is told in steps of 8 ms, which leaves these bits.
const SPARE: u16 = 0b111;

/// The pauses that a node expects of itself, by those that it has had.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Pauses {
    /// `None` if it cannot tell.
    pub longest: Option<Duration>,
    /// Set if they take enough of its time for its clients to notice.
    pub are_frequent: bool,
    /// What keeps its thread from its inputs in between.
    pub hindrance: Hindrance,
}

/// Why a node's inputs wait for its thread.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Hindrance {
    /// Its machine wakes it late. Each grade, up to [`Self::WORST_GRADE`], is twice as late as the one before.
    LateWakes(u8),
    /// It is *full*: it has a core, and its answers wait for its other work.
    OwnWork,
}

impl Hindrance {
    pub const WORST_GRADE: u8 = 6;
}

impl Default for Hindrance {
    fn default() -> Self {
        Self::LateWakes(0)
    }
}

impl Pauses {
    /// What can be told of them at this level.
    pub fn at(self, level: Level) -> Self {
        match level {
            _ if level < Level::FOURTH => Self::default(),
            _ if level < Level::FIFTH => Self { hindrance: Hindrance::default(), ..self },
            _ => self,
        }
    }
}

/// A margin in milliseconds. From level 4 the sender's [`Pauses`] are in the five bits that no margin reaches.
/// From level 5 they also have the lowest three. A release that would misread those stops at the header's level.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Delays(u16);

impl Delays {
    /// The length of the pauses is rounded up.
    pub fn new(margin: Duration, pauses: Pauses) -> Self {
        let longest_ms = pauses.longest.map_or(0, |it| it.as_millis().max(1));
        let steps = longest_ms.div_ceil(STEP_MS.into()).min(MOST_STEPS.into());
        let frequent = if pauses.are_frequent { FREQUENT } else { 0 };
        let margin_ms = margin.as_millis().min(MOST_MARGIN_MS.into());
        let hindrance = match pauses.hindrance {
            Hindrance::LateWakes(grade) => grade.min(Hindrance::WORST_GRADE).into(),
            Hindrance::OwnWork => SPARE,
        };
        Self(frequent | (steps as u16) << MARGIN_BITS | margin_ms as u16 & !SPARE | hindrance)
    }

    /// How much longer than usual the sender would wait for the receiver.
    pub fn margin(self) -> Duration {
        Duration::from_millis((self.0 & MOST_MARGIN_MS & !SPARE).into())
    }

    /// The sender's own, as far as its level lets it [tell](Pauses::at).
    pub fn pauses(self) -> Pauses {
        let steps = (self.0 >> MARGIN_BITS) & MOST_STEPS;
        let longest = (steps > 0).then(|| Duration::from_millis((steps * STEP_MS).into()));
        let hindrance = match self.0 & SPARE {
            SPARE => Hindrance::OwnWork,
            grade => Hindrance::LateWakes(grade as u8),
        };
        Pauses { longest, are_frequent: self.0 & FREQUENT != 0, hindrance }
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
        for (told, read) in [((0, 301), (0, 330)), ((9000, 0), (2040, 30)), ((8, 9000), (8, 450))] {
            for (are_frequent, hindrance) in
                [(false, Hindrance::OwnWork), (true, Hindrance::LateWakes(6))]
            {
                let pauses = |length| Pauses { longest: Some(ms(length)), are_frequent, hindrance };
                let delays = Delays::new(ms(told.0), pauses(told.1));
                assert_eq!(delays.margin(), ms(read.0));
                assert_eq!(delays.pauses(), pauses(read.1));
            }
        }
    }

    #[test]
    fn the_margin_of_an_older_release_is_not_taken_for_pauses() {
        assert_eq!(Delays(1999).pauses().at(Level::FOURTH), Pauses::default());
    }
}
