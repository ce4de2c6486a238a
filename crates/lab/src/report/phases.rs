//! The figures of a run with faults, phase by phase, and the worst of them under plain names.

use std::ops::Range;

use serde_json::{Map, Value};

use super::plot::escape;
use super::{Summary, number, shown};
use crate::bins::{WINDOW_US, second, whole_seconds};
use crate::plan::{Phase, SECOND_US, Stage};
use crate::scenario::FaultKind;
use crate::tally::{Count, Measure, Series, Tally, Worst};

/// The cluster is back to normal once this many windows in a row are normal: two seconds.
const NORMAL_WINDOWS: u64 = 8;
/// In a normal window no request fails, and nine writes in ten take at most this many times the
/// healthy p99. A window is too short to have a p99 of its own.
const NORMAL_SLOWDOWN: f64 = 1.5;

/// The figures of every phase. In each of them, larger is worse.
const COLUMNS: [&str; 9] = [
    "failed_requests",
    "elections",
    "handoffs",
    "write_p50_ms",
    "write_p99_ms",
    "regional_write_p99_ms",
    "visitor_write_p99_ms",
    "write_max_over_path_ms",
    "back_to_normal_s",
];

/// Empty if the run has only its healthy phase.
pub(super) struct Phases<'a> {
    summary: &'a Summary,
    rows: Vec<(&'a Phase, [Option<f64>; COLUMNS.len()])>,
}

impl<'a> Phases<'a> {
    pub(super) fn of(summary: &'a Summary) -> Self {
        let phases = (0..).zip(&summary.phases).filter(|_| summary.phases.len() > 1);
        let rows = phases.map(|(index, phase)| (phase, measure(&summary.tally, index, phase)));
        Self { summary, rows: rows.collect() }
    }

    /// For each stage, and for each name that faults were given, the worst of every column.
    pub(super) fn figures(&self) -> Vec<(String, f64)> {
        let mut figures = Vec::<(String, f64)>::new();
        let mut note = |name: String, value: f64| match figures.iter_mut().find(|it| it.0 == name) {
            Some((_, worst)) => *worst = worst.max(value),
            None => figures.push((name, value)),
        };
        for stage in Stage::ALL {
            for (phase, values) in self.rows.iter().filter(|row| row.0.stage == stage) {
                let fault = phase.fault.map(|index| &self.summary.scenario.faults[index]);
                let name =
                    fault.and_then(|it| it.name.as_deref()).filter(|_| stage == Stage::Fault);
                for (column, value) in columns(values) {
                    if column == "back_to_normal_s" {
                        note(column.into(), value);
                        continue;
                    }
                    for prefix in [stage.name()].into_iter().chain(name) {
                        note(format!("{prefix}_{column}"), value);
                    }
                }
            }
        }
        figures.extend(self.spike_figures().into_iter().flatten());
        figures
    }

    fn spike_figures(&self) -> Option<[(String, f64); 3]> {
        let (tally, faults) = (&self.summary.tally, &self.summary.scenario.faults);
        let capacity = *tally.worst.get(&Worst::CapacityPerS)? as f64;
        let spike = faults.iter().find(|it| matches!(it.kind, FaultKind::Spike { .. }))?;
        let seconds = whole_seconds(&spike.during(&self.summary.measured));
        let goodput = |second: usize| {
            [Count::Writes, Count::Reads].map(|it| tally.sum(it, second..second + 1)).iter().sum()
        };
        // A cluster that collapses at once never shows its peak in the spike itself.
        let peak = seconds.clone().map(goodput).fold(capacity, f64::max);
        let least = seconds.clone().map(goodput).fold(f64::INFINITY, f64::min);
        Some([
            ("capacity_per_s".into(), capacity),
            ("spike_over_capacity".into(), tally.mean(Count::SentRequests, seconds) / capacity),
            ("least_goodput_share".into(), least / peak),
        ])
    }

    /// A line of text for each phase.
    pub(super) fn lines(&self) -> impl Iterator<Item = String> {
        self.rows.iter().map(|(phase, values)| {
            let values = columns(values).map(|(name, value)| format!(" {name}={}", shown(value)));
            let (stage, label) = (phase.stage.name(), self.label(phase));
            format!("phase   {} {stage} {label}:{}", span(&phase.during), String::from_iter(values))
        })
    }

    pub(super) fn to_json(&self) -> Value {
        let row = |(phase, values): &(&Phase, _)| {
            let Range { start, end } = phase.during;
            let names = [("stage", phase.stage.name().into()), ("fault", self.label(phase).into())];
            let times = [("from_s", start as f64 / 1e6), ("until_s", end as f64 / 1e6)];
            let numbers = times.into_iter().chain(columns(values)).map(|it| (it.0, number(it.1)));
            let entries = names.into_iter().chain(numbers);
            Value::from(entries.map(|(name, value)| (name.into(), value)).collect::<Map<_, _>>())
        };
        self.rows.iter().map(row).collect()
    }

    pub(super) fn to_html(&self) -> String {
        if self.rows.is_empty() {
            return String::new();
        }
        let mut html = "<h2>Phase by phase</h2><table><tr><th>when<th>phase<th>fault".to_owned();
        html.extend(COLUMNS.map(|name| format!("<th>{}", name.replace('_', " "))));
        for (phase, values) in &self.rows {
            let (when, label) = (span(&phase.during), escape(&self.label(phase)));
            html += &format!("<tr><td>{when}<td>{}<td>{label}", phase.stage.name());
            html.extend(values.map(|it| format!("<td>{}", it.map(shown).unwrap_or_default())));
        }
        html + "</table>"
    }

    fn label(&self, phase: &Phase) -> String {
        phase.fault.map(|it| self.summary.scenario.faults[it].kind.to_string()).unwrap_or_default()
    }
}

pub(super) fn span(during: &Range<u64>) -> String {
    format!("{} to {} s", shown(during.start as f64 / 1e6), shown(during.end as f64 / 1e6))
}

fn columns(values: &[Option<f64>; COLUMNS.len()]) -> impl Iterator<Item = (&'static str, f64)> {
    COLUMNS.into_iter().zip(values).filter_map(|(name, value)| Some((name, (*value)?)))
}

fn measure(tally: &Tally, index: u16, phase: &Phase) -> [Option<f64>; COLUMNS.len()] {
    let ms = |measure, quantile| tally.quantile(measure, quantile).map(|it| it / 1e3);
    let of = |series| Measure::Phase(index, series);
    let is_ours = |measure: &Measure| matches!(measure, Measure::Phase(at, _) if *at == index);
    let failures = tally.durations.iter().filter(|it| is_ours(it.0)).map(|it| it.1.failures());
    // Nodes' counters are read once a second, and a second goes to the phase in which it ends.
    let seconds = second(phase.during.start)..second(phase.during.end);
    let counted = |count| tally.has(count).then(|| tally.sum(count, seconds.clone()));
    [
        Some(failures.sum::<u64>() as f64),
        counted(Count::Elections),
        counted(Count::Takeovers),
        ms(of(Series::LocalWrite), 0.5),
        ms(of(Series::LocalWrite), 0.99),
        ms(of(Series::RegionalWrite), 0.99),
        ms(of(Series::VisitorWrite), 0.99),
        ms(Measure::PhaseOverPath(index), 1.0),
        (phase.stage == Stage::After).then(|| back_to_normal_s(tally, index, phase)).flatten(),
    ]
}

/// `None` if the phase is too short to tell, or the run has no writes to judge by.
fn back_to_normal_s(tally: &Tally, index: u16, phase: &Phase) -> Option<f64> {
    let healthy = tally.quantile(Measure::Steady(Series::LocalWrite), 0.99)?;
    let is_normal = |window: u64| {
        let durations = tally.durations.get(&Measure::AfterFault(index, window as u16));
        durations
            .is_some_and(|it| it.failures() == 0 && it.quantile(0.9) <= NORMAL_SLOWDOWN * healthy)
    };
    let last = ((phase.during.end - phase.during.start) / WINDOW_US).checked_sub(NORMAL_WINDOWS)?;
    let first = (0..=last).find(|&first| (first..first + NORMAL_WINDOWS).all(is_normal));
    let first = first.filter(|_| healthy.is_finite());
    Some(first.map_or(f64::INFINITY, |first| (first * WINDOW_US) as f64 / SECOND_US as f64))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each character is a window: normal, slow, or with a failure.
    fn back_after(windows: &str) -> Option<f64> {
        let mut tally = Tally::default();
        tally.time(Measure::Steady(Series::LocalWrite), Some(100));
        for (window, state) in (0..).zip(windows.chars()) {
            let measure = Measure::AfterFault(1, window);
            (0..50).for_each(|_| tally.time(measure, Some(if state == 's' { 200 } else { 100 })));
            if state == 'f' {
                tally.time(measure, None);
            }
        }
        let during = 0..windows.len() as u64 * WINDOW_US;
        back_to_normal_s(&tally, 1, &Phase { stage: Stage::After, fault: Some(0), during })
    }

    #[test]
    fn a_cluster_is_back_to_normal_only_when_it_stays_so() {
        assert_eq!(back_after("........"), Some(0.0));
        assert_eq!(back_after("ss...f........"), Some(1.5));
        assert_eq!(back_after("s.......s......."), Some(f64::INFINITY));
        assert_eq!(back_after("...."), None);
    }
}
