//! Learns what pauses to expect of this node's machine, so that its peers need not take them for its death.
//!
//! **A pause is remembered for as long as another is to be expected.** A margin covers a shortage while it
//! lasts, and is gone in seconds. This covers what comes back after minutes, such as a hypervisor's steal.

use std::collections::VecDeque;
use std::time::Duration;

use edgeward_schema::Pauses;

use crate::time::{Instant, ms};

/// After a longer pause a failover is the lesser wait, so nobody should allow for it.
const LONGEST_PAUSE: Duration = ms(400);
/// Pauses that are closer together have one cause, and say nothing of whether that will come back.
const SPELL_ENDS_AFTER: Duration = ms(1000);
/// So many spells within this time are a habit.
const HABIT: (usize, Duration) = (3, ms(30 * 60_000));
const MOST_SPELLS: usize = 16;
/// A habit is over after so many of its mean gaps with no pause. By chance that is one gap in 400.
const CALM_GAPS: u32 = 6;
/// Pauses are frequent from this share of the time, which is where they set the p99, and until a third of it.
const FREQUENT_SHARE: f32 = 0.01;
/// Leaders are not moved on less evidence.
const SPELLS_TO_BE_FREQUENT: usize = 6;

#[derive(Default)]
pub(super) struct Habit {
    /// The oldest first.
    spells: VecDeque<Spell>,
    expected: Pauses,
    until: Instant,
}

struct Spell {
    ended_at: Instant,
    longest: Duration,
    total: Duration,
}

impl Habit {
    pub(super) fn expected(&self, now: Instant) -> Pauses {
        if now < self.until { self.expected } else { Pauses::default() }
    }

    /// A pause of this `length` has just ended.
    pub(super) fn note(&mut self, length: Duration, now: Instant) {
        if length > LONGEST_PAUSE {
            return;
        }
        match self.spells.back_mut() {
            Some(spell) if now - spell.ended_at < length + SPELL_ENDS_AFTER => {
                let (longest, total) = (spell.longest.max(length), spell.total + length);
                *spell = Spell { ended_at: now, longest, total };
            }
            _ => self.spells.push_back(Spell { ended_at: now, longest: length, total: length }),
        }
        while self.spells.len() > MOST_SPELLS || now - self.spells[0].ended_at > HABIT.1 {
            self.spells.pop_front();
        }
        if let Some(first_needed) = self.spells.len().checked_sub(HABIT.0) {
            let span = now - self.spells[0].ended_at;
            let paused: Duration = self.spells.iter().skip(1).map(|it| it.total).sum();
            let least = FREQUENT_SHARE / if self.expected(now).are_frequent { 3.0 } else { 1.0 };
            self.expected = Pauses {
                longest: self.spells.iter().map(|it| it.longest).fold(length, Ord::max),
                are_frequent: self.spells.len() >= SPELLS_TO_BE_FREQUENT
                    && paused.div_duration_f32(span) >= least,
            };
            let calm = span / (self.spells.len() as u32 - 1) * CALM_GAPS;
            self.until = (now + calm).min(self.spells[first_needed].ended_at + HABIT.1);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Has `count` pauses of `length_ms`, `gap_ms` apart, and returns when the last ended.
    fn pause(habit: &mut Habit, from: Instant, [count, length_ms, gap_ms]: [u64; 3]) -> Instant {
        (0..count).fold(from, |now, _| {
            habit.note(ms(length_ms), now + ms(gap_ms));
            now + ms(gap_ms)
        })
    }

    #[test]
    fn chance_a_shortage_and_freezes_are_no_habit() {
        for pauses in [[2, 200, 80_000], [500, 200, 500], [9, 3000, 15_000], [9, 200, 1_000_000]] {
            let mut habit = Habit::default();
            let now = pause(&mut habit, Instant(0), pauses);
            assert_eq!(habit.expected(now), Pauses::default(), "{pauses:?}");
        }
    }

    #[test]
    fn a_habit_is_remembered_for_six_of_its_gaps() {
        for gap_ms in [2000, 80_000] {
            let mut habit = Habit::default();
            let now = pause(&mut habit, Instant(0), [1, 300, gap_ms]);
            let now = pause(&mut habit, now, [2, 100, gap_ms]);
            let longest = [5, 6].map(|gaps| habit.expected(now + ms(gaps * gap_ms)).longest);
            assert_eq!(longest, [ms(300), Duration::ZERO]);
        }
    }

    #[test]
    fn pauses_are_frequent_from_a_hundredth_of_the_time_until_a_third_of_that() {
        let (mut habit, mut now) = (Habit::default(), Instant(0));
        let mut are_frequent_after = |count, gap_ms| {
            now = pause(&mut habit, now, [count, 200, gap_ms]);
            habit.expected(now).are_frequent
        };
        assert!(!are_frequent_after(5, 10_000) && are_frequent_after(1, 10_000));
        assert!(are_frequent_after(20, 40_000) && !are_frequent_after(20, 80_000));
        assert!(!are_frequent_after(20, 40_000));
    }
}
