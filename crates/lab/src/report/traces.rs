//! Where the time of a run's p50 and p99 went, stage by stage.

use serde_json::{Map, Value, json};

use super::phases::span;
use super::{Summary, number, shown};
use crate::plan::{Phase, Stage};
use crate::tally::Series;

/// The kinds of request that are shown for the healthy phase. Other phases show only the first.
const SERIES: [(Series, &str); 4] = [
    (Series::LocalWrite, "local_write"),
    (Series::LocalRead, "local_read"),
    (Series::RegionalWrite, "regional_write"),
    (Series::VisitorWrite, "visitor_write"),
];

pub(super) struct Traces<'a>(Vec<Row<'a>>);

struct Row<'a> {
    phase: &'a Phase,
    /// Such as `local_write_p99`.
    name: String,
    traced: u64,
    /// In milliseconds.
    parts: Vec<(&'static str, f64)>,
}

impl<'a> Traces<'a> {
    pub(super) fn of(summary: &'a Summary) -> Self {
        let mut rows = Vec::new();
        for (index, phase) in (0..).zip(&summary.phases) {
            let shown = if phase.stage == Stage::Healthy { &SERIES[..] } else { &SERIES[..1] };
            for (series, kind) in shown {
                let Some(breakdown) = summary.tally.breakdowns.get(&(index, *series)) else {
                    continue;
                };
                rows.extend([("p50", 0.5), ("p99", 0.99)].map(|(name, quantile)| Row {
                    phase,
                    name: format!("{kind}_{name}"),
                    traced: breakdown.len(),
                    parts: breakdown.near(quantile),
                }));
            }
        }
        Self(rows)
    }

    /// A line for each quantile of `local` writes, outside the phases that follow a fault.
    pub(super) fn lines(&self) -> impl Iterator<Item = String> {
        let is_printed =
            |row: &&Row| row.name.starts_with(SERIES[0].1) && row.phase.stage != Stage::After;
        self.0.iter().filter(is_printed).map(|row| {
            let parts = row.parts.iter().filter(|part| part.1 >= row.total_ms() / 100.0);
            let parts: Vec<_> = parts.map(|(name, ms)| format!("{name} {}", shown(*ms))).collect();
            let (when, total) = (span(&row.phase.during), shown(row.total_ms()));
            format!("trace   {when} {}: {total} ms = {}", row.name, parts.join(" + "))
        })
    }

    pub(super) fn to_json(&self) -> Value {
        let row = |row: &Row| {
            let parts = row.parts.iter().map(|&(name, ms)| (name.to_owned(), number(ms)));
            json!({
                "of": row.name,
                "stage": row.phase.stage.name(),
                "from_s": number(row.phase.during.start as f64 / 1e6),
                "traced": row.traced,
                "total_ms": number(row.total_ms()),
                "stages_ms": parts.collect::<Map<_, _>>(),
            })
        };
        self.0.iter().map(row).collect()
    }

    pub(super) fn to_html(&self) -> String {
        let mut html = String::new();
        for row in &self.0 {
            let (when, stage, total) =
                (span(&row.phase.during), row.phase.stage.name(), row.total_ms());
            html += &format!("<tr><td>{when}<td>{stage}<td>{}<td>{} ms", row.name, shown(total));
            html += r#"<td class="bar"><div>"#;
            for (name, ms) in &row.parts {
                let (percent, ms) = (100.0 * ms / total, shown(*ms));
                html += &format!(
                    r#"<span class="{name}" style="width:{percent:.1}%" title="{name} {ms} ms">{name} {ms}</span>"#
                );
            }
            html += "</div>";
        }
        if html.is_empty() {
            return html;
        }
        format!(
            "<h2>Where the time went</h2><p>These are means, in ms, over the traced requests near each \
             quantile. Requests that failed are left out.<table class=\"traces\">{html}</table>"
        )
    }
}

impl Row<'_> {
    fn total_ms(&self) -> f64 {
        self.parts.iter().map(|part| part.1).sum()
    }
}
