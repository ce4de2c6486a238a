//! Whether a long run stays level: a few figures for each tenth of its steady time.

use serde_json::{Map, Value};

use super::{Summary, number, shown};
use crate::bins::{TENTHS, whole_seconds};
use crate::plan::SECOND_US;
use crate::tally::{Count, Measure};

/// In a shorter run a tenth is a few seconds, which says nothing of drift.
const SHORTEST_US: u64 = 10 * SECOND_US;

/// Each figure's name, and its value in each tenth. Empty for a short run.
pub(super) struct Trend(Vec<(&'static str, Vec<f64>)>);

impl Trend {
    pub(super) fn of(summary: &Summary) -> Self {
        let (tally, steady) = (&summary.tally, &summary.steady);
        let length_us = steady.end.saturating_sub(steady.start);
        if length_us < SHORTEST_US {
            return Self(Vec::new());
        }
        let start = |tenth| steady.start + length_us * u64::from(tenth) / u64::from(TENTHS);
        let mean =
            |count, tenth| tally.mean(count, whole_seconds(&(start(tenth)..start(tenth + 1))));
        let mb_per_node = |count, tenth| mean(count, tenth) / 1e6 / summary.nodes as f64;
        let write_ms = |quantile, tenth| {
            tally.quantile(Measure::Tenth(tenth), quantile).unwrap_or_default() / 1e3
        };
        let row = |figure: &dyn Fn(u8) -> f64| (0..TENTHS).map(figure).collect();
        Self(vec![
            ("rss_mb_per_node", row(&|tenth| mb_per_node(Count::RssBytes, tenth))),
            ("disk_mb_per_node", row(&|tenth| mb_per_node(Count::DiskBytes, tenth))),
            ("server_cores", row(&|tenth| mean(Count::ServerCpuUs, tenth) / 1e6)),
            ("local_write_p50_ms", row(&|tenth| write_ms(0.5, tenth))),
            ("local_write_p99_ms", row(&|tenth| write_ms(0.99, tenth))),
        ])
    }

    /// The two ends and the highest value, under names that a target can use.
    pub(super) fn figures(&self) -> impl Iterator<Item = (String, f64)> {
        self.0.iter().flat_map(|(name, values)| {
            let worst = values.iter().copied().fold(0.0, f64::max);
            [("first", values[0]), ("last", values[values.len() - 1]), ("worst", worst)]
                .map(|(end, value)| (format!("{end}_tenth_{name}"), value))
        })
    }

    /// A line of text for each figure.
    pub(super) fn lines(&self) -> impl Iterator<Item = String> {
        self.0.iter().map(|(name, values)| {
            let values: String = values.iter().map(|it| format!(" {:>7}", shown(*it))).collect();
            format!("tenths  {name:20}{values}")
        })
    }

    pub(super) fn to_json(&self) -> Value {
        let row = |values: &[f64]| values.iter().copied().map(number).collect();
        let rows = self.0.iter().map(|(name, values)| ((*name).to_owned(), row(values)));
        rows.collect::<Map<_, _>>().into()
    }

    pub(super) fn to_html(&self) -> String {
        let rows = self.0.iter().map(|(name, values)| {
            let cells: String = values.iter().map(|it| format!("<td>{}", shown(*it))).collect();
            format!("<tr><td>{name}{cells}")
        });
        match rows.collect::<String>() {
            rows if rows.is_empty() => rows,
            rows => format!("<h2>Tenth by tenth</h2><table>{rows}</table>"),
        }
    }
}
