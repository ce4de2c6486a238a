//! Finds how much a cluster can take, by offering it one rate after another, and then holding the best.

use std::ops::Range;

use anyhow::Result;
use serde::{Deserialize, Serialize};

use crate::bins::whole_seconds;
use crate::plan::micros;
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
    pub(crate) seconds: usize,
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
    /// The rate that was held for the whole duration with the p99 under its limit, or zero.
    pub(crate) sustained_per_s: f64,
}

impl Climb {
    /// `offer` runs the load at one rate until some time. A rate must be held all through `steady`.
    /// Also gives the tally of the last try at that.
    pub(crate) fn run(
        settings: &Steps,
        first_per_s: f64,
        steady: &Range<u64>,
        mut offer: impl FnMut(f64, u64) -> Result<Tally>,
    ) -> Result<(Self, Tally)> {
        let short = steady.start..steady.end.min(steady.start + micros(settings.step_s));
        let mut climb = Self::default();
        let mut take = |climb: &mut Self, rate: f64, during: &Range<u64>| -> Result<_> {
            let tally = offer(rate, during.end)?;
            let step = Step::of(rate, &tally, &whole_seconds(during));
            eprintln!("{step}");
            climb.steps.push(step.clone());
            Ok((step, tally))
        };
        let is_good = |step: &Step| step.p99_ms < settings.p99_ms;
        let (mut rate, mut best, mut factor) = (first_per_s, first_per_s, settings.factor);
        loop {
            let (step, _) = take(&mut climb, rate, &short)?;
            best = if is_good(&step) { rate } else { best };
            if step.writes_per_s < KEEPING_UP * rate {
                break;
            }
            rate *= factor;
        }
        for _ in 0..REFINEMENTS {
            factor = factor.sqrt();
            best *= if is_good(&take(&mut climb, best * factor, &short)?.0) { factor } else { 1.0 };
        }
        // A short step can miss a checkpoint. Each failure to hold a rate lowers it by more than the last.
        let mut lowering = 1.0;
        let held = loop {
            let (step, tally) = take(&mut climb, best, steady)?;
            climb.sustained_per_s = if is_good(&step) { step.writes_per_s } else { 0.0 };
            if is_good(&step) || best <= first_per_s {
                break tally;
            }
            lowering *= factor;
            best = first_per_s.max(best / lowering);
        };
        let overload = 2.0 * climb.max_per_s().max(1.0);
        take(&mut climb, overload, &short)?;
        Ok((climb, held))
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
            seconds: seconds.len(),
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
        let Self { offered_per_s, seconds, writes_per_s, p50_ms, p99_ms, lab_cores, .. } = self;
        let (cpu, late) = (self.server_cpu_us_per_write, self.lab_lateness_p99_ms);
        write!(
            f,
            "offered {offered_per_s:7.0}/s for {seconds:2} s  achieved {writes_per_s:7.0}/s  p50 {p50_ms:7.1} ms  \
             p99 {p99_ms:7.1} ms  {cpu:5.1} µs/write  (lab: {lab_cores:.1} cores, {late:.1} ms late)"
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The cluster takes 1,000 writes a second, in good time up to `knee` for a step and up to `lasting` for longer.
    fn climb(knee: f64, lasting: f64) -> (Climb, Tally) {
        let offer = |rate: f64, until_us: u64| {
            let (mut tally, seconds) = (Tally::default(), until_us as usize / 1_000_000);
            (0..seconds).for_each(|it| tally.count(Count::Writes, it, rate.min(1000.0) as u64));
            let most = if seconds > 2 { lasting } else { knee };
            let latency_us = if rate < most { 5000 } else { 50_000 };
            tally.time(Measure::Steady(Series::LocalWrite), Some(latency_us));
            Ok(tally)
        };
        let settings = Steps { factor: 2.0, step_s: 2.0, p99_ms: 15.0, etcd: false, nats: false };
        Climb::run(&settings, 100.0, &(0..30_000_000), offer).unwrap()
    }

    #[test]
    fn the_climb_closes_in_on_the_knee_and_then_overloads() {
        let (climb, held) = climb(700.0, 700.0);
        assert_eq!((climb.sustained_per_s, held.mean(Count::Writes, 0..30)), (672.0, 672.0));
        assert_eq!(
            (climb.max_per_s(), climb.steps.last().unwrap().offered_per_s),
            (1000.0, 2000.0)
        );
    }

    #[test]
    fn only_a_rate_that_is_held_for_the_whole_duration_is_sustained() {
        assert_eq!(
            [600.0, 450.0, 50.0].map(|it| climb(700.0, it).0.sustained_per_s.round()),
            [565.0, 400.0, 0.0]
        );
    }
}
