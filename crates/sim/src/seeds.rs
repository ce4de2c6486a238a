//! Many seeds, on several threads.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;
use std::sync::Mutex;

use crate::{Plan, Rare, Report, Tally, Violation, run};

/// One seed in this many is run twice, and must go the same way.
const REPEAT_ONE_IN: u64 = 20;

/// What came of a range of seeds. It does not depend on the number of threads.
#[derive(Clone, Debug, Default)]
pub struct Summary {
    /// How many seeds were run.
    pub seeds: u64,
    /// The seeds that failed.
    pub violations: BTreeMap<u64, Violation>,
    /// The rare states that they reached.
    pub tally: Tally,
    /// The seeds in which an operator vouched for disks, and for how many.
    pub vouches: BTreeMap<u64, u64>,
    milliseconds: u64,
    operations: u64,
    slots: u64,
}

/// Runs every seed in `seeds`.
pub fn run_seeds(seeds: Range<u64>, threads: usize) -> Summary {
    let (seeds, summary) = (Mutex::new(seeds), Mutex::new(Summary::default()));
    let next = || seeds.lock().expect("taking a seed cannot panic").next();
    let work = || {
        while let Some(seed) = next() {
            let mut report = run(Plan::draw(seed), None);
            if seed.is_multiple_of(REPEAT_ONE_IN) && run(Plan::draw(seed), None) != report {
                report.violation = Some(Violation::NotDeterministic);
            }
            summary.lock().expect("adding cannot panic").add(seed, report);
        }
    };
    std::thread::scope(|scope| (0..threads).for_each(|_| drop(scope.spawn(work))));
    summary.into_inner().expect("adding cannot panic")
}

impl Summary {
    /// The rare states that no run reached.
    pub fn unreached(&self) -> Vec<Rare> {
        Rare::ALL.iter().copied().filter(|rare| self.tally.get(*rare) == 0).collect()
    }

    fn add(&mut self, seed: u64, report: Report) {
        self.seeds += 1;
        self.milliseconds += report.milliseconds;
        self.operations += report.operations;
        self.slots += report.slots;
        self.tally.add(&report.tally);
        self.vouches.extend(Some((seed, report.tally.get(Rare::Vouched))).filter(|it| it.1 > 0));
        self.violations.extend(report.violation.map(|violation| (seed, violation)));
    }
}

impl fmt::Display for Summary {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for rare in Rare::ALL {
            writeln!(f, "{:>10}  {}", self.tally.get(*rare), rare.text())?;
        }
        for (seed, disks) in &self.vouches {
            writeln!(f, "{disks:>10}  vouched for in seed {seed}")?;
        }
        for (seed, violation) in &self.violations {
            writeln!(f, "seed {seed}: {:.400}", violation.to_string())?;
        }
        write!(
            f,
            "{} seeds, {} simulated seconds, {} slots committed, {} operations checked: {} failed",
            self.seeds,
            self.milliseconds / 1000,
            self.slots,
            self.operations,
            self.violations.len()
        )
    }
}
