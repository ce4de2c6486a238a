//! What the machines and the lab itself added to each phase of a run, so that it is not taken for the cluster's.

use serde_json::{Map, Value};

use super::phases::span;
use super::{Summary, number, shown};
use crate::bins::whole_seconds;
use crate::plan::{Phase, Stage};
use crate::tally::{Count, Measure, Tally};

/// A site whose requests have a worse p99 than this before they are even sent could not meet the customer's.
const LATE_US: f64 = 15_000.0;

pub(super) struct Host<'a>(Vec<Row<'a>>);

struct Row<'a> {
    phase: &'a Phase,
    columns: Vec<(&'static str, f64)>,
    late_sites: Vec<u16>,
}

impl<'a> Host<'a> {
    pub(super) fn of(summary: &'a Summary) -> Self {
        let row = |(index, phase)| Row {
            phase,
            columns: measure(&summary.tally, index, phase),
            late_sites: late_sites(&summary.tally, index),
        };
        Self((0..).zip(&summary.phases).map(row).collect())
    }

    pub(super) fn figures(&self) -> Vec<(String, f64)> {
        let (healthy, others): (Vec<_>, Vec<_>) =
            self.0.iter().partition(|row| row.phase.stage == Stage::Healthy);
        let worst = |rows: &[&Row], name| {
            let columns = rows.iter().flat_map(|row| &row.columns);
            columns.filter(|it| it.0 == name).map(|it| it.1).reduce(f64::max)
        };
        let late = self.0.iter().map(|row| row.late_sites.len() as f64).reduce(f64::max);
        let figures = [
            ("late_sites", late),
            ("write_in_lab_p99_ms", worst(&healthy, "write_in_lab_p99_ms")),
            ("fault_steal_percent", worst(&others, "stolen_percent")),
        ];
        figures.into_iter().filter_map(|(name, value)| Some((name.into(), value?))).collect()
    }

    /// A line for each phase, and a warning for each in which the lab was late.
    pub(super) fn lines(&self) -> impl Iterator<Item = String> {
        let uses = self.0.iter().map(|row| {
            let values =
                row.columns.iter().map(|(name, value)| format!(" {name}={}", shown(*value)));
            format!("host    {}:{}", span(&row.phase.during), String::from_iter(values))
        });
        uses.chain(self.warnings().map(|warning| format!("LATE    {warning}")))
    }

    pub(super) fn warnings(&self) -> impl Iterator<Item = String> {
        self.0.iter().filter(|row| !row.late_sites.is_empty()).map(|row| {
            format!(
                "From {}, the lab sent over 1% of the requests over {} ms late at the sites {:?}. \
                 Their figures are then the lab's or the machine's, and not the cluster's alone.",
                span(&row.phase.during),
                LATE_US / 1e3,
                row.late_sites
            )
        })
    }

    pub(super) fn to_json(&self) -> Value {
        let row = |row: &Row| {
            let from_s = ("from_s", row.phase.during.start as f64 / 1e6);
            let numbers = row.columns.iter().chain([&from_s]).map(|it| (it.0.into(), number(it.1)));
            let mut entries: Map<_, _> = numbers.collect();
            entries.insert("late_sites".into(), row.late_sites.clone().into());
            Value::from(entries)
        };
        self.0.iter().map(row).collect()
    }
}

fn late_sites(tally: &Tally, phase: u16) -> Vec<u16> {
    let sites = Measure::SiteLateness(phase, 0)..=Measure::SiteLateness(phase, u16::MAX);
    let late = tally.durations.range(sites).filter(|(_, it)| it.quantile(0.99) > LATE_US);
    late.filter_map(|(measure, _)| match measure {
        Measure::SiteLateness(_, site) => Some(*site),
        _ => None,
    })
    .collect()
}

/// The shares of the cores' time add up to 100.
fn measure(tally: &Tally, index: u16, phase: &Phase) -> Vec<(&'static str, f64)> {
    let sum = |count| tally.sum(count, whole_seconds(&phase.during));
    let [all, busy, nodes, lab, stolen, disk] = [
        Count::CoreUs,
        Count::BusyUs,
        Count::ServerCpuUs,
        Count::LabCpuUs,
        Count::StolenUs,
        Count::DiskWaitUs,
    ]
    .map(sum);
    let busy = busy.max(nodes + lab);
    let percent = |us: f64| (all > 0.0).then(|| 100.0 * us.max(0.0) / all);
    let ms = |measure, quantile| tally.quantile(measure, quantile).map(|it| it / 1e3);
    let columns = [
        ("nodes_percent", percent(nodes)),
        ("lab_percent", percent(lab)),
        ("other_percent", percent(busy - nodes - lab)),
        ("stolen_percent", percent(stolen)),
        ("disk_wait_percent", percent(disk)),
        ("idle_percent", percent(all - busy - stolen - disk)),
        ("write_in_lab_p50_ms", ms(Measure::WriteInLab(index), 0.5)),
        ("write_in_lab_p99_ms", ms(Measure::WriteInLab(index), 0.99)),
    ];
    columns.into_iter().filter_map(|(name, value)| Some((name, value?))).collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::plan::SECOND_US;

    #[test]
    fn a_late_site_is_named_in_its_own_phase_alone() {
        let mut tally = Tally::default();
        for (site, request) in (0..3).flat_map(|site| (0..100).map(move |it| (site, it))) {
            let lateness_us = if request < site { 900_000 } else { 100 };
            tally.time(Measure::SiteLateness(1, site), Some(lateness_us));
        }
        assert_eq!([0, 1, 2].map(|phase| late_sites(&tally, phase)), [vec![], vec![2], vec![]]);
    }

    #[test]
    fn time_that_was_stolen_during_a_fault_counts_for_that_fault() {
        let mut tally = Tally::default();
        for (second, stolen) in [5, 60].into_iter().enumerate() {
            tally.count(Count::CoreUs, second, 100);
            tally.count(Count::BusyUs, second, 30);
            tally.count(Count::ServerCpuUs, second, 20);
            tally.count(Count::StolenUs, second, stolen);
        }
        let phase = Phase { stage: Stage::Fault, fault: Some(0), during: SECOND_US..2 * SECOND_US };
        let shares = Vec::from_iter(measure(&tally, 1, &phase).into_iter().map(|it| it.1));
        assert_eq!(shares, [20.0, 0.0, 10.0, 60.0, 0.0, 10.0]);
    }
}
