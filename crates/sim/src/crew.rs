//! A node's helpers, which take the stripes of each wave in an order of their own.

use std::sync::Mutex;

use edgeward_node::{Crew, Job};

use crate::dice::Dice;

/// Its dice are its own, so that a test can show that the order changes nothing.
pub(crate) struct Shuffler {
    least_calls: usize,
    dice: Mutex<Dice>,
}

/// When the nodes of a cluster make waves.
#[derive(Clone, Copy, Debug)]
pub struct Waves {
    /// In a turn with at least so many calls.
    pub least_calls: usize,
    /// Decides the order in which the stripes run.
    pub order: u64,
}

impl Shuffler {
    pub(crate) fn new(Waves { least_calls, order }: Waves) -> Self {
        Self { least_calls, dice: Mutex::new(Dice::new(order)) }
    }
}

impl Crew for Shuffler {
    fn least_calls(&self) -> usize {
        self.least_calls
    }

    fn run(&self, mut jobs: Vec<Job>) {
        let mut dice = self.dice.lock().expect("a panic ends the run");
        while !jobs.is_empty() {
            jobs.swap_remove(dice.index(jobs.len()))();
        }
    }
}
