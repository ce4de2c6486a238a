//! Finds how much a cluster can take, by offering it one rate after another.

use std::ops::Range;

use anyhow::Result;
use serde::{Deserialize, Serialize};

use crate::scenario::Steps;
use crate::tally::{Count, Measure, Series, Tally};

/// The climb ends when less than this share of what is offered is achieved.
const KEEPING_UP: f64 = 0.9;
/// How often the gap above the highest sustained rate is halved.
const REFINEMENTS: usize = 2;

/// One rate, and what came of it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Step {
    pub(crate) offered_per_s: f64,
    pub(crate) writes_per_s: f64,
    pub(crate) p50_ms: f64,
    pub(crate) p99_ms: f64,
    pub(crate) server_cpu_us_per_write: f64,
    pub(crate) lab_cores: f64,
    pub(crate) lab_lateness_p99_ms: f64,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Climb {
    /// In the order taken. The last offers twice the most that the others achieved.
    pub(crate) steps: Vec<Step>,
    /// The highest rate achieved with the p99 under its limit.
    pub(crate) sustained_per_s: f64,
}

impl Climb {
    /// `offer` runs the load at one rate, of which `seconds` are measured. Also gives the tally of
    /// the highest sustained step, or of the first if there is none.
    pub(crate) fn run(
        settings: &Steps,
        first_per_s: f64,
        seconds: &Range<usize>,
        mut offer: impl FnMut(f64) -> Result<Tally>,
    ) -> Result<(Self, Tally)> {
        let (mut climb, mut best, mut best_offer) = (Self::default(), None, 0.0);
        let mut take = |climb: &mut Self, rate: f64| -> Result<(bool, f64)> {
            let tally = offer(rate)?;
            let step = Step::of(rate, &tally, seconds);
            eprintln!("{step}");
            let keeps_up = step.writes_per_s >= KEEPING_UP * rate;
            if step.p99_ms < settings.p99_ms && step.writes_per_s > climb.sustained_per_s {
                (climb.sustained_per_s, best, best_offer) = (step.writes_per_s, Some(tally), rate);
            } else {
                best.get_or_insert(tally);
            }
            climb.steps.push(step);
            Ok((keeps_up, best_offer))
        };
        let mut rate = first_per_s;
        let mut sustained = loop {
            match take(&mut climb, rate)? {
                (true, _) => rate *= settings.factor,
                (false, sustained) => break sustained,
            }
        };
        let mut factor = settings.factor;
        for _ in 0..if sustained > 0.0 { REFINEMENTS } else { 0 } {
            factor = factor.sqrt();
            sustained = take(&mut climb, sustained * factor)?.1;
        }
        let overload = 2.0 * climb.max_per_s().max(1.0);
        take(&mut climb, overload)?;
        Ok((climb, best.expect("a step was taken")))
    }

    pub(crate) fn max_per_s(&self) -> f64 {
        self.steps.iter().map(|step| step.writes_per_s).fold(0.0, f64::max)
    }
}

impl Step {
    fn of(offered_per_s: f64, tally: &Tally, seconds: &Range<usize>) -> Self {
        let mean = |count| tally.mean(count, seconds.clone());
        let ms =
            |measure, quantile| tally.quantile(measure, quantile).unwrap_or(f64::INFINITY) / 1e3;
        Self {
            offered_per_s,
            writes_per_s: mean(Count::Writes),
            p50_ms: ms(Measure::Steady(Series::LocalWrite), 0.5),
            p99_ms: ms(Measure::Steady(Series::LocalWrite), 0.99),
            server_cpu_us_per_write: mean(Count::ServerCpuUs) / mean(Count::Writes).max(1.0),
            lab_cores: mean(Count::LabCpuUs) / 1e6,
            lab_lateness_p99_ms: ms(Measure::Lateness, 0.99),
        }
    }
}

impl std::fmt::Display for Step {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Self { offered_per_s, writes_per_s, p50_ms, p99_ms, lab_cores, .. } = self;
        let (cpu, late) = (self.server_cpu_us_per_write, self.lab_lateness_p99_ms);
        write!(
            f,
            "offered {offered_per_s:7.0}/s  achieved {writes_per_s:7.0}/s  p50 {p50_ms:7.1} ms  \
             p99 {p99_ms:7.1} ms  {cpu:5.1} µs/write  (lab: {lab_cores:.1} cores, {late:.1} ms late)"
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_climb_closes_in_on_the_knee_and_then_overloads() {
        let offer = |rate: f64| {
            let mut tally = Tally::default();
            tally.count(Count::Writes, 0, rate.min(1000.0) as u64);
            let latency_us = if rate < 700.0 { 5000 } else { 50_000 };
            tally.time(Measure::Steady(Series::LocalWrite), Some(latency_us));
            Ok(tally)
        };
        let settings = Steps { factor: 2.0, p99_ms: 15.0, etcd: false };
        let (climb, best) = Climb::run(&settings, 100.0, &(0..1), offer).unwrap();
        assert_eq!((climb.sustained_per_s, best.sum(Count::Writes, 0..1)), (672.0, 672.0));
        assert_eq!(
            (climb.max_per_s(), climb.steps.last().unwrap().offered_per_s),
            (1000.0, 2000.0)
        );
    }
}
