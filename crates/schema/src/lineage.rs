//! Tells the histories of one disk apart without a clock.

use serde::{Deserialize, Serialize};

const MARK_BITS: u32 = u16::BITS;

/// The runs in which a disk began to vote although some peer had yet to give its watermark. If the disk
/// was old, each of them began a history of which that peer's watermark is no part.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lineage {
    runs: u32,
    /// Part of the ID of each of the last four, the latest lowest.
    marks: u64,
}

impl Lineage {
    #[must_use]
    pub fn then(self, run_id: u32) -> Self {
        let marks = self.marks << MARK_BITS | u64::from(run_id as u16);
        Self { runs: self.runs.saturating_add(1), marks }
    }

    /// False only if it is certain that the last run of `earlier` is not among these.
    pub fn may_continue(self, earlier: Self) -> bool {
        self.runs.checked_sub(earlier.runs).is_some_and(|since| {
            let shift = since.saturating_mul(MARK_BITS);
            self.marks.checked_shr(shift).is_none_or(|it| it == earlier.marks & u64::MAX >> shift)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn of(runs: impl Iterator<Item = u32>) -> Lineage {
        runs.fold(Lineage::default(), |it, run| it.then(run.wrapping_mul(0x9e37_79b9)))
    }

    #[test]
    fn a_lineage_continues_each_of_its_beginnings() {
        for (shared, more) in (0..12).flat_map(|it| (0..12).map(move |more| (it, more))) {
            assert!(of(0..shared + more).may_continue(of(0..shared)));
        }
    }

    #[test]
    fn a_branch_is_told_apart_until_it_is_four_runs_longer() {
        for (shared, more) in (0..12).flat_map(|it| (0..12).map(move |more| (it, more))) {
            let forgotten = of((0..shared).chain(100..100 + more));
            assert_eq!(forgotten.may_continue(of(0..shared + 1)), more > 4);
        }
    }
}
