//! Keeps a seal from lapsing while its process tries a full disk again and again.
//!
//! Each run stamps the seal in its first turn, but one that cannot open the disk has none. **So such a try counts as a
//! stamp:** the seal has its age at the first of them, unless two were far enough apart for it to lapse.

use edgeward_node::SEAL_LAPSES_AFTER;

/// The tries since the last turn, by the host's boot clock.
#[derive(Clone, Copy)]
pub(super) struct Tries {
    pub(super) first_ms: u64,
    last_ms: u64,
}

impl Tries {
    /// The `earlier` ones, and one at `now_ms`.
    pub(super) fn after(earlier: Option<Self>, now_ms: u64) -> Self {
        let is_recent = |it: &Self| u128::from(now_ms - it.last_ms) < SEAL_LAPSES_AFTER.as_millis();
        let first_ms = earlier.filter(is_recent).map_or(now_ms, |it| it.first_ms);
        Self { first_ms, last_ms: now_ms }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_seal_ages_only_in_a_gap_that_is_long_enough_for_it_to_lapse() {
        let first_s = |tries_s: &[u64]| {
            let tries = tries_s.iter().fold(None, |all, at| Some(Tries::after(all, at * 1000)));
            tries.expect("there is one").first_ms / 1000
        };
        assert_eq!(first_s(&[5]), 5);
        assert_eq!(first_s(&[5, 25, 45, 104, 124]), 5);
        assert_eq!(first_s(&[5, 25, 85, 105]), 85);
    }
}
