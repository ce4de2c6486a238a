//! The figures on matches: how many there were, and what they left behind.

use super::Summary;
use crate::bins::{second, whole_seconds};
use crate::tally::Count;

/// A level is the mean of this many seconds.
const SECONDS: usize = 3;

pub(super) fn figures(summary: &Summary) -> Vec<(String, f64)> {
    let (Some(matches), tally) = (&summary.scenario.matches, &summary.tally) else {
        return Vec::new();
    };
    let mut figures = vec![
        ("matches".into(), tally.sum(Count::Matches, 0..usize::MAX)),
        ("matches_per_s".into(), tally.mean(Count::Matches, whole_seconds(&summary.steady))),
        ("moved_matches".into(), tally.sum(Count::MovedMatches, 0..usize::MAX)),
    ];
    let (last_birth, end) =
        (second(matches.until_us(summary.measured.end)), second(summary.measured.end));
    // If matches begin until the end of the run, they are never all gone.
    for (name, count) in [("rss", Count::RssBytes), ("disk", Count::DiskBytes)] {
        let level = |until: usize| tally.mean(count, until.saturating_sub(SECONDS)..until);
        if last_birth < end && level(last_birth / 10) > 0.0 {
            let growth = |at| level(at) / level(last_birth / 10);
            figures.push((format!("churn_{name}_growth"), growth(end)));
            figures.push((format!("churn_{name}_growth_under_load"), growth(last_birth)));
        }
    }
    figures
}
