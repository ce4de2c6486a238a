//! A line every few seconds, for whoever is watching a run.

use std::thread;

use anyhow::Result;

use crate::bins;
use crate::clock::Clock;
use crate::load::Crew;
use crate::plan::{Plan, SECOND_US};
use crate::tally::{Count, Measure, Series, Tally};

const PERIOD_US: u64 = 5 * SECOND_US;

/// Returns shortly before the load ends.
pub(crate) fn show(plan: &Plan, crew: &Crew, clock: Clock) -> Result<()> {
    let bin_us = bins::bin_us(plan.measured.end);
    for at_us in (0..plan.measured.end).step_by(PERIOD_US as usize).skip(1) {
        thread::sleep(clock.until(at_us));
        let measure =
            Measure::Binned(Series::LocalWrite, (at_us / bin_us).saturating_sub(2) as u16);
        let tally = crew.tally(move |tally| {
            let durations = tally.durations.get(&measure).map(|it| (measure, it.clone()));
            let (durations, counts) = (durations.into_iter().collect(), tally.counts.clone());
            Tally { durations, counts, ..Tally::default() }
        })?;
        let seconds = bins::whole_seconds(&(at_us - PERIOD_US..at_us));
        let [writes, reads, moves] =
            [Count::Writes, Count::Reads, Count::Moves].map(|it| tally.mean(it, seconds.clone()));
        let [p50, p99] = [0.5, 0.99].map(|it| tally.quantile(measure, it).unwrap_or(0.0) / 1e3);
        eprintln!(
            "{:5} s  {writes:7.0} writes/s  {reads:7.0} reads/s  {:6.0} moves/min  \
             local p50 {p50:.1} p99 {p99:.1} ms  {} failed",
            at_us / SECOND_US,
            moves * 60.0,
            tally.sum(Count::FailedRequests, 0..seconds.end),
        );
    }
    Ok(())
}
