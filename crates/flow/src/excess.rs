//! Tells a client that sends too much from a node that is slow for a moment.
//!
//! In both cases calls pile up in the client. After a stall the node catches up, so the calls
//! should wait. Under excess load it never does, so they should fail early. The load is in excess
//! if the client's demand outruns a node that serves the stream at about its usual rate.

/// Rates are compared over periods of this length.
const PERIOD_US: u64 = 250_000;
/// A burst is shorter than this many periods.
const BURST_PERIODS: u32 = 2;
/// A node that has slowed down gets this many periods to get back to its full rate.
const RECOVERY_PERIODS: u32 = 4;
/// A stream that has been behind for this many periods is in excess, whatever the cause. It is
/// also the number of periods over which the usual rate is averaged.
const STALL_PERIODS: u32 = 32;
/// A node has slowed down if it serves less than this share of the usual rate.
const SLOWED_SHARE: f32 = 0.5;
/// So it has if it serves fewer calls than this in a period, which is a quarter of the least window.
const SLOWED_RATE: f32 = 32.0;
/// Demand must outrun service by this factor, since a few calls are always on their way.
const BEHIND_FACTOR: f32 = 1.05;

/// Compares one stream's demand with what the node takes from it.
#[derive(Debug, Default)]
pub(crate) struct Excess {
    period_start_us: u64,
    /// The totals when the period began.
    demand: u64,
    taken: u64,
    /// In calls a period.
    usual_rate: f32,
    /// For how many periods in a row the node has fallen behind.
    periods_behind: u32,
    /// For how many of the latest of those it had no excuse.
    periods_outrun: u32,
    /// For how many more periods a slowdown is an excuse.
    periods_excused: u32,
}

impl Excess {
    pub(crate) fn new(now_us: u64) -> Self {
        Self { period_start_us: now_us, ..Self::default() }
    }

    /// Takes the stream's totals, and returns whether the load is in excess.
    pub(crate) fn update(&mut self, demand: u64, taken: u64, now_us: u64) -> bool {
        let elapsed_us = now_us.saturating_sub(self.period_start_us);
        if elapsed_us >= PERIOD_US {
            let rate = |total: u64, before: u64| {
                total.saturating_sub(before) as f32 * PERIOD_US as f32 / elapsed_us as f32
            };
            self.end_period(rate(demand, self.demand), rate(taken, self.taken));
            (self.period_start_us, self.demand, self.taken) = (now_us, demand, taken);
        }
        self.periods_outrun >= BURST_PERIODS
    }

    fn end_period(&mut self, demand_rate: f32, rate: f32) {
        let is_behind = demand_rate > rate * BEHIND_FACTOR;
        self.periods_behind = if is_behind { self.periods_behind.saturating_add(1) } else { 0 };
        let has_slowed = is_behind && rate < SLOWED_RATE.max(self.usual_rate * SLOWED_SHARE);
        if has_slowed && self.periods_outrun < BURST_PERIODS {
            self.periods_excused = 1 + RECOVERY_PERIODS;
        } else {
            self.usual_rate += (rate - self.usual_rate) / STALL_PERIODS as f32;
        }
        let is_excused = self.periods_excused > 0 && self.periods_behind <= STALL_PERIODS;
        self.periods_excused = self.periods_excused.saturating_sub(1);
        let is_outrun = is_behind && !is_excused;
        self.periods_outrun = if is_outrun { self.periods_outrun.saturating_add(1) } else { 0 };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// After twenty calm seconds at 100 calls a period, each pair is one period's demand and service.
    fn verdicts(periods: &[(u64, u64)]) -> String {
        let (mut excess, mut totals) = (Excess::new(0), (0, 0));
        let all = [(100, 100); 80].into_iter().chain(periods.iter().copied()).zip(1..);
        let judge = |((demand, taken), period): ((u64, u64), u64)| {
            totals = (totals.0 + demand, totals.1 + taken);
            if excess.update(totals.0, totals.1, period * PERIOD_US) { 'x' } else { '.' }
        };
        all.map(judge).collect::<String>().split_off(80)
    }

    #[test]
    fn a_spike_is_excess_until_it_ends() {
        assert_eq!(verdicts(&[(900, 300), (900, 300), (900, 20), (100, 300)]), ".xx.");
    }

    #[test]
    fn a_burst_and_a_stall_are_not() {
        assert_eq!(verdicts(&[(9000, 300), (100, 300), (100, 300)]), "...");
        assert_eq!(verdicts(&[(100, 0), (100, 40), (100, 80), (100, 90), (100, 300)]), ".....");
    }

    #[test]
    fn a_node_that_stays_slow_is_in_excess_after_eight_seconds() {
        assert_eq!(verdicts(&[(100, 30); 35]), ".".repeat(33) + "xx");
    }
}
