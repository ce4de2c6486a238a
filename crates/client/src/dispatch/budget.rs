//! What limits hedges, and retries after overload.

use std::collections::BTreeMap;

/// Allows extra attempts in proportion to successes, so that they cannot feed on themselves.
pub(super) struct Budget(f32);

impl Budget {
    const FULL: f32 = 200.0;
    pub(super) const PER_SUCCESS: f32 = 0.1;
    pub(super) const PER_SECOND: f32 = 20.0;

    pub(super) fn full() -> Self {
        Self(Self::FULL)
    }

    pub(super) fn earn(&mut self, amount: f32) {
        self.0 = (self.0 + amount).min(Self::FULL);
    }

    pub(super) fn spend(&mut self) -> bool {
        let allowed = self.0 >= 1.0;
        self.0 -= f32::from(allowed);
        allowed
    }
}

/// A budget of which half is kept for partitions that have had little of it lately, so that a
/// flooded one cannot leave the others without retries.
pub(super) struct SharedBudget {
    all: Budget,
    /// What each partition has spent in this period. The budget bounds how many there are.
    spent: BTreeMap<u64, u32>,
    period: u64,
}

impl SharedBudget {
    const PERIOD_US: u64 = 1_000_000;
    const LITTLE: u32 = 10;

    pub(super) fn full() -> Self {
        Self { all: Budget::full(), spent: BTreeMap::new(), period: 0 }
    }

    pub(super) fn earn(&mut self, amount: f32) {
        self.all.earn(amount);
    }

    pub(super) fn spend(&mut self, partition: u64, now_us: u64) -> bool {
        if std::mem::replace(&mut self.period, now_us / Self::PERIOD_US) != self.period {
            self.spent.clear();
        }
        let is_modest = || self.spent.get(&partition).is_none_or(|spent| *spent < Self::LITTLE);
        let allowed = (self.all.0 > Budget::FULL / 2.0 || is_modest()) && self.all.spend();
        if allowed {
            *self.spent.entry(partition).or_default() += 1;
        }
        allowed
    }
}
