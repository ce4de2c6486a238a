//! The clock from which versions are taken when nobody knows the last that a client saw.
//!
//! The agreed time goes back when fast clocks are mended, but versions that were taken from it stay. **So this clock never goes
//! back.** The catalog has the last setback, and from there it runs at half speed until the agreed time has caught up.

use edgeward_store::Version;

use crate::Catalog;
use crate::creation::version_after_loss;

/// The extra which has this clock and the agreed time, as of the last setback.
const SETBACK: &str = "setback";
/// How far two nodes' agreed times may differ.
const SKEW_MS: u64 = 1000;

/// The clock, at an agreed time.
pub fn version_clock_ms(catalog: &Catalog, now_ms: u64) -> u64 {
    let words = catalog.extras.get(SETBACK).map_or(&[][..], |it| it.as_chunks().0);
    let [from_ms, at_ms] = words else { return now_ms };
    let since_ms = now_ms.saturating_sub(u64::from_be_bytes(*at_ms));
    now_ms.max(u64::from_be_bytes(*from_ms).saturating_add(since_ms / 2))
}

/// A version above all that have been taken from a clock, and all that followed those.
pub fn unused_version(catalog: &Catalog, now_ms: u64) -> Version {
    version_after_loss(version_clock_ms(catalog, now_ms))
}

/// Whether the catalog has yet to allow for an agreed time that once came to `latest_ms`.
pub fn is_unnoted(catalog: &Catalog, latest_ms: u64, now_ms: u64) -> bool {
    version_clock_ms(catalog, now_ms) + SKEW_MS < latest_ms
}

/// Has it allow for that.
pub fn note(catalog: &mut Catalog, latest_ms: u64, now_ms: u64) {
    if is_unnoted(catalog, latest_ms, now_ms) {
        let words = [latest_ms + 2 * SKEW_MS, now_ms].map(u64::to_be_bytes);
        catalog.extras.insert(SETBACK.into(), words.as_flattened().to_vec().into());
    }
}

#[cfg(test)]
mod tests {
    use edgeward_topology::{Topology, TopologyFile};

    use super::*;

    #[test]
    fn the_clock_goes_on_from_a_setback_and_later_is_the_agreed_time_again() {
        let file =
            TopologyFile::grid([1, 1, 1], |_, _| 40, |it| (format!("{it}:1"), format!("{it}:2")));
        let mut catalog = Catalog::founding(Topology::new(file).unwrap());
        note(&mut catalog, 101_000, 100_000);
        assert_eq!(version_clock_ms(&catalog, 100_000), 100_000, "that is only skew");
        note(&mut catalog, 160_000, 100_000);
        let noted = catalog.clone();
        note(&mut catalog, 160_500, 101_000);
        assert_eq!(catalog, noted);
        let clock = [0, 100_000, 160_000, 300_000].map(|it| version_clock_ms(&catalog, it));
        assert_eq!(clock, [162_000, 162_000, 192_000, 300_000]);
    }
}
