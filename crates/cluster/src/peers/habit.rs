//! Learns what pauses to expect of this node's machine, so that its peers wait for those and no longer.
//!
//! **A pause is remembered for as long as another of its length is to be expected.** A margin covers a shortage
//! while it lasts, and is gone in seconds. This covers what comes back after minutes, such as a hypervisor's steal.

use std::collections::VecDeque;
use std::time::Duration;

use edgeward_schema::Pauses;

use crate::time::{Instant, ms};
use crate::timeouts::STEADY_PAUSE;

/// The bounds of the lengths that are told apart. A shorter gap between two turns is an idle node's sleep.
/// After a longer one a failover is the lesser wait, so nobody should allow for it.
const LENGTHS: [Duration; 6] = [ms(50), ms(90), ms(120), ms(180), ms(270), ms(390)];
/// A node that has no habit is steady once it has had no pause at all for this long.
const STEADY_AFTER: Duration = ms(10_000);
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

pub(super) struct Habits {
    /// Each is of the pauses that are longer than the same place in [`LENGTHS`].
    by_length: [Habit; LENGTHS.len() - 1],
    steady_from: Instant,
}

#[derive(Default)]
struct Habit {
    /// When each ended, and how much of it was pauses. The oldest is first.
    spells: VecDeque<(Instant, Duration)>,
    is_frequent: bool,
    until: Instant,
}

impl Habits {
    pub(super) fn new(now: Instant) -> Self {
        Self { by_length: Default::default(), steady_from: now + STEADY_AFTER }
    }

    pub(super) fn expected(&self, now: Instant) -> Pauses {
        let longest =
            self.by_length.iter().rposition(|it| now < it.until).map(|at| LENGTHS[at + 1]);
        Pauses {
            longest: longest.or((now >= self.steady_from).then_some(STEADY_PAUSE)),
            // The shortest may be mostly sleep.
            are_frequent: self.by_length[1].is_frequent && now < self.by_length[1].until,
            ..Pauses::default()
        }
    }

    /// A turn has begun, this long after the last.
    pub(super) fn on_turn(&mut self, gap: Duration, now: Instant) {
        let exceeded = LENGTHS.iter().take_while(|it| gap > **it).count();
        if exceeded > 0 {
            self.steady_from = now + STEADY_AFTER;
            self.by_length
                .get_mut(..exceeded)
                .into_iter()
                .flatten()
                .for_each(|it| it.note(gap, now));
        }
    }
}

impl Habit {
    fn note(&mut self, length: Duration, now: Instant) {
        match self.spells.back_mut() {
            Some((ended_at, paused)) if now - *ended_at < length + SPELL_ENDS_AFTER => {
                (*ended_at, *paused) = (now, *paused + length);
            }
            _ => self.spells.push_back((now, length)),
        }
        while self.spells.len() > MOST_SPELLS || now - self.spells[0].0 > HABIT.1 {
            self.spells.pop_front();
        }
        let (count, span) = (self.spells.len(), now - self.spells[0].0);
        if count >= HABIT.0 {
            let paused: Duration = self.spells.iter().skip(1).map(|(_, paused)| *paused).sum();
            let was_frequent = self.is_frequent && now < self.until;
            let least = FREQUENT_SHARE / if was_frequent { 3.0 } else { 1.0 };
            self.is_frequent =
                count >= SPELLS_TO_BE_FREQUENT && paused.div_duration_f32(span) >= least;
            let calm = span / (count as u32 - 1) * CALM_GAPS;
            self.until = (now + calm).min(self.spells[count - HABIT.0].0 + HABIT.1);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Has `count` pauses of `length_ms`, `gap_ms` apart, and returns when the last ended.
    fn pause(habits: &mut Habits, from: Instant, [count, length_ms, gap_ms]: [u64; 3]) -> Instant {
        (0..count).fold(from, |now, _| {
            habits.on_turn(ms(length_ms), now + ms(gap_ms));
            now + ms(gap_ms)
        })
    }

    #[test]
    fn chance_a_shortage_and_freezes_are_no_habit() {
        for pauses in [[2, 200, 80_000], [500, 200, 500], [9, 3000, 15_000], [9, 200, 1_000_000]] {
            let mut habits = Habits::new(Instant(0));
            let now = pause(&mut habits, Instant(0), pauses);
            assert_eq!(habits.expected(now), Pauses::default(), "{pauses:?}");
            assert_eq!(habits.expected(now + STEADY_AFTER).longest, Some(STEADY_PAUSE));
        }
    }

    #[test]
    fn a_habit_is_remembered_for_six_of_its_gaps() {
        for gap_ms in [2000, 80_000] {
            let mut habits = Habits::new(Instant(0));
            let now = pause(&mut habits, Instant(0), [3, 200, gap_ms]);
            let longest = [5, 6].map(|gaps| habits.expected(now + ms(gaps * gap_ms)).longest);
            assert_eq!(longest, [ms(270), STEADY_PAUSE].map(Some));
        }
    }

    #[test]
    fn short_pauses_neither_hide_long_ones_nor_keep_them_in_mind() {
        let (mut habits, mut now) = (Habits::new(Instant(0)), Instant(0));
        for _ in 0..3 {
            now = pause(&mut habits, now, [1, 300, 2000]);
            now = pause(&mut habits, now, [39, 60, 2000]);
        }
        assert_eq!(habits.expected(now).longest, Some(ms(390)));
        now = pause(&mut habits, now, [240, 60, 2000]);
        assert_eq!(habits.expected(now).longest, Some(ms(90)));
    }

    #[test]
    fn pauses_are_frequent_from_a_hundredth_of_the_time_until_a_third_of_that() {
        let (mut habits, mut now) = (Habits::new(Instant(0)), Instant(0));
        let mut are_frequent_after = |count, gap_ms| {
            now = pause(&mut habits, now, [count, 200, gap_ms]);
            habits.expected(now).are_frequent
        };
        assert!(!are_frequent_after(5, 10_000) && are_frequent_after(1, 10_000));
        assert!(are_frequent_after(20, 40_000) && !are_frequent_after(20, 80_000));
        assert!(!are_frequent_after(20, 40_000));
    }
}
