//! The matches that a scenario can ask for.

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};

/// Every client begins its share of them. Half are deleted, and the others expire.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub(crate) struct Matches {
    /// New `local` matches a second.
    pub(crate) per_s: f64,
    pub(crate) regional_per_s: f64,
    /// The shortest and the longest time for which one is played.
    pub(crate) life_s: [f64; 2],
    /// How many writes each takes after its first.
    pub(crate) turns: u32,
    /// The share in which every other turn comes from another zone.
    pub(crate) joined_share: f64,
    /// The share that move to another zone half way through.
    pub(crate) moved_share: f64,
    /// If present, the `local` ones have a keyspace of their own, which keeps results for this long.
    pub(crate) result_ttl_s: Option<f64>,
    /// They begin until this share of the run, warm-up included, has passed.
    pub(crate) until: f64,
}

impl Matches {
    /// When the last may begin, in a run that ends at `end_us`.
    pub(crate) fn until_us(&self, end_us: u64) -> u64 {
        (self.until * end_us as f64) as u64
    }

    pub(super) fn validate(&self) -> Result<()> {
        let Self { per_s, regional_per_s, life_s: [shortest, longest], .. } = *self;
        ensure!(per_s > 0.0 && regional_per_s >= 0.0, "matches.per_s must be positive");
        ensure!(0.0 <= shortest && shortest <= longest, "matches.life_s is [shortest, longest]");
        let shares = [self.joined_share, self.moved_share, self.until];
        ensure!(shares.iter().all(|it| (0.0..=1.0).contains(it)), "shares must be between 0 and 1");
        Ok(())
    }
}

impl Default for Matches {
    fn default() -> Self {
        Self {
            per_s: 500.0,
            regional_per_s: 0.0,
            life_s: [20.0, 60.0],
            turns: 6,
            joined_share: 0.1,
            moved_share: 0.05,
            result_ttl_s: None,
            until: 1.0,
        }
    }
}
