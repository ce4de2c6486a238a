//! Where the time of traced requests went, kept so that it can be told for any quantile.

use std::collections::BTreeMap;

use edgeward_api::Span;
use edgeward_api::span::Stage;
use serde::{Deserialize, Serialize};

/// Requests are grouped by their latency, with this many groups to each doubling.
const GROUPS_PER_DOUBLING: f64 = 16.0;
/// One for each stage, by its number, and a last one for the lab's own lateness.
const PARTS: usize = Stage::Reply as usize + 2;

/// For each group: how many requests it has, and the sum of their microseconds in each part.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Breakdown(BTreeMap<u16, (u64, [u64; PARTS])>);

impl Breakdown {
    /// `latency_us` counts from when the request was due. What the spans leave of it is the lab's, and is returned.
    pub(crate) fn add(&mut self, latency_us: u64, spans: &[Span]) -> u64 {
        let group = ((latency_us.max(1) as f64).log2() * GROUPS_PER_DOUBLING) as u16;
        let (count, sums) = self.0.entry(group).or_default();
        *count += 1;
        let mut left_us = latency_us;
        for span in spans {
            sums[(span.stage() as usize).min(PARTS - 2)] += u64::from(span.micros);
            left_us = left_us.saturating_sub(span.micros.into());
        }
        sums[PARTS - 1] += left_us;
        left_us
    }

    pub(crate) fn merge(&mut self, other: Self) {
        for (group, (count, sums)) in other.0 {
            let ours = self.0.entry(group).or_default();
            ours.0 += count;
            ours.1.iter_mut().zip(sums).for_each(|(ours, theirs)| *ours += theirs);
        }
    }

    pub(crate) fn len(&self) -> u64 {
        self.0.values().map(|group| group.0).sum()
    }

    /// The name and the mean milliseconds of each part, over the requests whose rank is near
    /// `quantile`: from 45% to 55% for the median, and from 98.9% to 99.1% for the p99.
    pub(crate) fn near(&self, quantile: f64) -> Vec<(&'static str, f64)> {
        let (all, reach) = (self.len() as f64, (1.0 - quantile) / 10.0);
        let (first, last) = (all * (quantile - reach), all * (quantile + reach));
        let (mut below, mut means) = (0.0, [0.0; PARTS]);
        for &(count, sums) in self.0.values() {
            let count = count as f64;
            let share = (last.min(below + count) - first.max(below)).max(0.0) / (last - first);
            for (mean, sum_us) in means.iter_mut().zip(sums) {
                *mean += share * sum_us as f64 / count / 1e3;
            }
            below += count;
        }
        let name = |part| Stage::try_from(part).map_or("lab", Stage::name);
        (0..).zip(means).filter(|it| it.1 > 0.0).map(|(part, ms)| (name(part), ms)).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_median_and_the_tail_each_show_their_own_cause() {
        let (mut here, mut there) = (Breakdown::default(), Breakdown::default());
        (0..970).for_each(|_| _ = here.add(3000, &[Span::new(Stage::Link, 2000)]));
        (0..30).for_each(|_| _ = there.add(50_000, &[Span::new(Stage::Sync, 50_000)]));
        here.merge(there);
        let rounded = |quantile| {
            let parts = here.near(quantile).into_iter();
            parts.map(|(name, ms)| (name, ms.round() as u64)).collect::<Vec<_>>()
        };
        assert_eq!(rounded(0.5), [("link", 2), ("lab", 1)]);
        assert_eq!(rounded(0.99), [("sync", 50)]);
    }
}
