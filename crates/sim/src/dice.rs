//! The one source of chance.

use std::ops::RangeInclusive;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

/// Uses whole numbers only, so that a seed means the same on every machine.
pub(crate) struct Dice(SmallRng);

impl Dice {
    pub(crate) fn new(seed: u64) -> Self {
        Self(SmallRng::seed_from_u64(seed))
    }

    pub(crate) fn any(&mut self) -> u64 {
        self.0.random()
    }

    pub(crate) fn within(&mut self, range: RangeInclusive<u64>) -> u64 {
        self.0.random_range(range)
    }

    /// Makes each order of magnitude in the range about as likely as any other.
    pub(crate) fn scale(&mut self, range: RangeInclusive<u64>) -> u64 {
        let (low, high) = (*range.start(), *range.end());
        let doublings = self.within(0..=u64::from((high / low).ilog2()));
        self.within(low << doublings..=high.min(low << (doublings + 1)))
    }

    pub(crate) fn index(&mut self, count: usize) -> usize {
        self.within(0..=count as u64 - 1) as usize
    }

    pub(crate) fn percent(&mut self, percent: u64) -> bool {
        self.per_mille(percent * 10)
    }

    pub(crate) fn per_mille(&mut self, per_mille: u64) -> bool {
        per_mille > 0 && self.within(0..=999) < per_mille
    }

    pub(crate) fn pick<T: Clone>(&mut self, choices: &[T]) -> T {
        choices[self.index(choices.len())].clone()
    }

    pub(crate) fn pick_from<T: Clone>(&mut self, all: impl Iterator<Item = T>) -> Option<T> {
        let choices: Vec<_> = all.collect();
        (!choices.is_empty()).then(|| self.pick(&choices))
    }

    pub(crate) fn weighted<T: Copy>(&mut self, choices: &[(T, u64)]) -> T {
        let mut left = self.within(1..=choices.iter().map(|choice| choice.1).sum());
        let is_reached = |choice: &&(T, u64)| {
            left = left.saturating_sub(choice.1);
            left == 0
        };
        choices.iter().find(is_reached).expect("the weights add up").0
    }

    /// Switches off some choices and favours others, since a run that does a little of everything
    /// does nothing often. The first always stays.
    pub(crate) fn skew<T: Copy>(&mut self, choices: &[(T, u64)]) -> Vec<(T, u64)> {
        let skewed = choices.iter().map(|(it, weight)| (*it, weight * self.pick(&[0, 1, 1, 4])));
        let mut skewed: Vec<_> = skewed.collect();
        skewed[0].1 = skewed[0].1.max(1);
        skewed
    }
}
