//! Tells a client that sends too much from a node that is slow for a moment.
//!
//! In both cases calls pile up in the client. After a stall the node catches up, so the calls
//! should wait. Under excess load it never does, so they should fail early. The load is in excess
//! if the client's demand outruns a node that serves the stream at about its usual rate.
//!
//! A hot partition is at its own limit whatever else the node has to do. So no recovery excuses a
//! stream that is mostly its calls, and a long backlog of them is excess even if it has stopped growing.

use crate::heat::Heat;

/// Rates are compared over periods of this length, or longer if the node does not get to run.
const PERIOD_US: u64 = 250_000;
/// A burst is shorter than this many periods.
const BURST_PERIODS: u32 = 2;
/// It may begin at the very end of the first, so it is also timed from when the stream fell behind.
const BURST_US: u64 = BURST_PERIODS as u64 * PERIOD_US;
/// A stream that has been behind for this long is in excess, whatever the cause.
const LONGEST_STALL_US: u64 = 12_000_000;
/// The calls that have piled up in a slowdown of this length have little time left.
const OLD_BACKLOG_US: u64 = 1_500_000;
/// The usual rate is averaged over about this many periods.
const USUAL_PERIODS: f32 = 32.0;
/// It rises within this many while the node keeps up. If it lagged behind a load that has just grown,
/// a node that then slowed down would seem to serve the stream as usual.
const RISING_PERIODS: f32 = 4.0;
/// A node has slowed down if it serves less than this share of the usual rate. One that serves more
/// builds a backlog so slowly that its leaders can leave before any call has waited for long.
const SLOWED_SHARE: f32 = 0.8;
/// It has recovered only once it serves this share. One that wavers about the other still builds a backlog.
const RECOVERED_SHARE: f32 = 0.95;
/// It has also slowed down if it serves fewer calls than this in a period, which is a quarter of the least window.
const SLOWED_RATE: f32 = 32.0;
/// A node that still serves this share is at most busy. One that has lost its core serves far less.
const BUSY_SHARE: f32 = 0.5;
/// That is judged over about this many periods, since a busy node has only a few turns in each.
const RECENT_PERIODS: f32 = 4.0;
/// The calls that piled up while it served less have ended after this long.
const SLUMP_LASTS_US: u64 = 5_000_000;
/// Demand of this many times the usual rate is a spike, for which a slowdown is no excuse.
const SPIKE_FACTOR: f32 = 4.0;
/// Demand must outrun service by this factor, since a few calls are always on their way.
const BEHIND_FACTOR: f32 = 1.05;
/// A backlog is long if it has this many calls, and would take longer to serve than a burst lasts.
const LONG_BACKLOG: f32 = 10_000.0;

/// Compares one stream's demand with what the node takes from it.
#[derive(Debug, Default)]
pub(crate) struct Excess {
    period_start_us: u64,
    /// The totals when the period began.
    demand: u64,
    taken: u64,
    /// Whether the client was waiting for the node when the period began.
    was_waiting: bool,
    /// In calls a period.
    usual_rate: f32,
    recent_rate: f32,
    /// The end of the last period by which the stream was served too little to show that its node is only busy.
    slumped_us: u64,
    /// The end of the last period in which the node kept up.
    kept_up_us: u64,
    /// A node that has slowed down gets as long again to catch up, until this time.
    excused_until_us: u64,
    /// For how many periods in a row the node has fallen behind with no excuse.
    periods_outrun: u32,
    /// By how much the demand was ahead before the first of those periods.
    usual_lead: i64,
    /// When the stream fell behind, or else when it was last seen to keep up. `None` if it was idle
    /// then, and so may have stayed idle for any time.
    behind_since_us: Option<u64>,
    /// Whether the node has been recovering from a failure in this period.
    is_recovering: bool,
    heat: Heat,
    /// About how many calls have piled up in the client since it last had to fail any.
    backlog: f32,
}

impl Excess {
    pub(crate) fn new(now_us: u64) -> Self {
        Self { period_start_us: now_us, kept_up_us: now_us, slumped_us: now_us, ..Self::default() }
    }

    /// The node counts as slowed in this period, whatever the rates are. A failure or a return moves
    /// load between streams, so their usual rates say little about it.
    pub(crate) fn note_recovery(&mut self) {
        self.is_recovering = true;
    }

    pub(crate) fn note_call(&mut self, partition: u64, cost: u32) {
        self.heat.on_call(partition, cost);
    }

    /// Takes the stream's totals, and returns whether the load is in excess.
    pub(crate) fn update(
        &mut self,
        demand: u64,
        taken: u64,
        is_waiting: bool,
        now_us: u64,
    ) -> bool {
        let lead = |demand: u64, taken: u64| demand.wrapping_sub(taken) as i64;
        if lead(demand, taken) <= self.usual_lead {
            // The node has caught up, so whatever comes next is a new burst.
            self.periods_outrun = 0;
        }
        if self.periods_outrun == 0
            && lead(demand, taken) <= self.usual_lead.max(lead(self.demand, self.taken))
        {
            self.behind_since_us = is_waiting.then_some(now_us);
        } else {
            self.behind_since_us.get_or_insert(now_us);
        }
        let elapsed_us = now_us.saturating_sub(self.period_start_us);
        if elapsed_us >= PERIOD_US {
            if self.periods_outrun == 0 {
                self.usual_lead = lead(self.demand, self.taken);
            }
            let rate = |total: u64, before: u64| {
                total.saturating_sub(before) as f32 * PERIOD_US as f32 / elapsed_us as f32
            };
            self.end_period(rate(demand, self.demand), rate(taken, self.taken), now_us);
            (self.period_start_us, self.demand, self.taken) = (now_us, demand, taken);
            self.was_waiting = is_waiting;
        }
        self.is_in_excess()
    }

    /// The time is counted to the end of the last period, since the burst may have ended after that.
    fn is_in_excess(&self) -> bool {
        self.periods_outrun >= BURST_PERIODS
            && self.behind_since_us.is_some_and(|since| self.period_start_us >= since + BURST_US)
    }

    /// Whether the node has served the stream slowly for so long that its calls are near their deadlines.
    pub(crate) fn has_old_backlog(&self) -> bool {
        self.excused_until_us > self.period_start_us + OLD_BACKLOG_US
    }

    /// Whether the node has for some seconds served many calls, at not much under the usual rate.
    pub(crate) fn keeps_pace(&self) -> bool {
        self.period_start_us >= self.slumped_us + SLUMP_LASTS_US
    }

    fn end_period(&mut self, demand_rate: f32, rate: f32, now_us: u64) {
        let is_behind = demand_rate > rate * BEHIND_FACTOR;
        let was_slowed = self.period_start_us <= self.excused_until_us;
        let share = if was_slowed { RECOVERED_SHARE } else { SLOWED_SHARE };
        let has_slowed = is_behind && rate < SLOWED_RATE.max(self.usual_rate * share);
        let is_spike =
            self.usual_rate > SLOWED_RATE && demand_rate > self.usual_rate * SPIKE_FACTOR;
        // A waiting client pings, so only a node that stands still makes a period long. Such a node
        // has not read the client's demand either.
        let elapsed_us = now_us - self.period_start_us;
        let stood_still = self.was_waiting && elapsed_us > 2 * PERIOD_US;
        self.recent_rate += (rate - self.recent_rate) / RECENT_PERIODS;
        if stood_still || self.recent_rate < SLOWED_RATE.max(self.usual_rate * BUSY_SHARE) {
            self.slumped_us = now_us;
        }
        let is_hot = self.heat.take_is_hot(elapsed_us);
        let is_recovering = std::mem::take(&mut self.is_recovering) && is_behind && !is_hot;
        let piled_up = (self.backlog + demand_rate - rate).max(0.0);
        self.backlog = if self.is_in_excess() { 0.0 } else { piled_up };
        if stood_still || (has_slowed && !is_spike || is_recovering) && !self.is_in_excess() {
            let slowed_us = if stood_still { elapsed_us } else { PERIOD_US };
            self.excused_until_us = (self.excused_until_us + slowed_us).max(now_us) + slowed_us;
            self.excused_until_us = self.excused_until_us.min(now_us + LONGEST_STALL_US / 2);
        } else {
            let is_rising = !is_behind && rate > self.usual_rate;
            let periods = if is_rising { RISING_PERIODS } else { USUAL_PERIODS };
            self.usual_rate += (rate - self.usual_rate) / periods;
        }
        if !is_behind {
            self.kept_up_us = now_us;
        }
        if is_hot && !has_slowed && !stood_still {
            self.excused_until_us = self.excused_until_us.min(now_us - 1);
        }
        let is_excused =
            now_us <= self.excused_until_us && now_us - self.kept_up_us <= LONGEST_STALL_US;
        let is_outrun = is_behind && !is_excused;
        self.periods_outrun = if is_outrun { self.periods_outrun.saturating_add(1) } else { 0 };
        // A caller that has too many calls waiting adds one only as another ends.
        let stands = !is_behind && demand_rate * BEHIND_FACTOR >= rate;
        if is_hot && stands && self.backlog > LONG_BACKLOG.max(rate * BURST_PERIODS as f32) {
            (self.periods_outrun, self.behind_since_us) = (BURST_PERIODS, Some(0));
            self.usual_lead -= self.backlog as i64;
            self.excused_until_us = self.excused_until_us.min(now_us - 1);
        }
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
            if excess.update(totals.0, totals.1, true, period * PERIOD_US) { 'x' } else { '.' }
        };
        all.map(judge).collect::<String>().split_off(80)
    }

    #[test]
    fn a_spike_is_excess_until_it_ends() {
        assert_eq!(verdicts(&[(900, 10), (900, 300), (900, 20), (100, 300)]), ".xx.");
    }

    #[test]
    fn a_burst_and_a_stall_are_not() {
        assert_eq!(verdicts(&[(9000, 300), (100, 300), (100, 300)]), "...");
        assert_eq!(verdicts(&[(100, 0), (100, 40), (100, 80), (100, 90), (100, 300)]), ".....");
    }

    /// The client waits for all of one burst before it starts the next.
    #[test]
    fn nor_are_bursts_that_follow_one_another() {
        let mut excess = Excess::new(0);
        for burst in 1..=4 {
            let (demand, end_us) = (burst * 300, burst * PERIOD_US);
            assert!(!excess.update(demand, demand - 50 * burst, true, end_us));
            assert!(!excess.update(demand, demand, true, end_us + PERIOD_US / 2));
        }
    }

    #[test]
    fn nor_is_a_node_that_loses_a_third_of_its_speed() {
        assert_eq!(verdicts(&[(100, 65); 4]), "....");
    }

    #[test]
    fn nor_is_one_that_then_recovers_only_in_part() {
        assert_eq!(verdicts(&[(100, 65), (100, 85), (100, 85), (100, 85), (100, 65)]), ".....");
    }

    #[test]
    fn a_slowdown_soon_after_the_load_has_grown_is_not() {
        let periods = [[(1000, 1000); 12].as_slice(), &[(1000, 500); 4]].concat();
        assert_eq!(verdicts(&periods), ".".repeat(16));
    }

    #[test]
    fn demand_that_a_node_reads_late_after_standing_still_is_no_spike() {
        let mut excess = Excess::new(0);
        (1..=80).for_each(|at| assert!(!excess.update(at * 100, at * 100, true, at * PERIOD_US)));
        assert!(!excess.update(8000, 8000, true, 100 * PERIOD_US));
        for at in 101..110 {
            assert!(!excess.update(at * 100, 8000 + (at - 100) * 80, true, at * PERIOD_US));
        }
    }

    #[test]
    fn a_node_that_stays_slow_is_in_excess_after_twelve_seconds() {
        assert_eq!(verdicts(&[(100, 30); 51]), ".".repeat(49) + "xx");
    }

    /// The stream was all but idle until its zone came back, or its node took partitions over.
    #[test]
    fn load_that_a_recovery_brings_is_excess_only_after_twelve_seconds() {
        let mut excess = Excess::new(0);
        (1..=80).for_each(|at| assert!(!excess.update(at * 12, at * 12, true, at * PERIOD_US)));
        let is_excess = |at: &u64| {
            excess.note_recovery();
            excess.update(960 + at * 700, 960 + at * 200, true, (80 + at) * PERIOD_US)
        };
        assert_eq!((1..99).find(is_excess), Some(50));
    }

    /// Each pair is one period's demand and service, in thousands of calls to so many partitions.
    fn flood(partitions: u64, is_recovering: bool, periods: &[(u64, u64)]) -> String {
        let (mut excess, mut totals) = (Excess::new(0), (0, 0));
        let judge = |(&(demand, taken), period): (&(u64, u64), u64)| {
            totals = (totals.0 + 1000 * demand, totals.1 + 1000 * taken);
            (0..1000 * taken).for_each(|call| excess.note_call(call % partitions, 1));
            is_recovering.then(|| excess.note_recovery());
            if excess.update(totals.0, totals.1, true, period * PERIOD_US) { 'x' } else { '.' }
        };
        periods.iter().zip(1..).map(judge).collect()
    }

    #[test]
    fn a_recovery_is_no_excuse_for_a_hot_partition() {
        assert_eq!(flood(1, true, &[(60, 20); 4]), "..xx");
        assert_eq!(flood(1, true, &[(60, 2), (60, 20), (60, 20), (60, 20)]), "..xx");
        assert_eq!(flood(2, true, &[(60, 20); 4]), "....");
        assert_eq!(flood(1, true, &[(6, 2); 4]), "....");
    }

    #[test]
    fn a_hot_partitions_long_backlog_is_excess_if_it_stands_and_not_if_it_drains() {
        assert_eq!(flood(1, false, &[(120, 20), (20, 20), (120, 20), (15, 20)]), ".xx.");
        assert_eq!(flood(1, false, &[(120, 20), (0, 20), (10, 20), (10, 20)]), "....");
        assert_eq!(flood(1, false, &[(50, 20), (20, 20), (20, 20), (20, 20)]), "....");
    }

    #[test]
    fn a_burst_gets_its_half_second_wherever_in_a_period_it_begins() {
        let mut excess = Excess::new(0);
        assert!(!excess.update(0, 0, false, PERIOD_US - 10_000));
        assert!(!excess.update(150, 50, true, PERIOD_US));
        assert!(!excess.update(300, 150, true, 2 * PERIOD_US), "in excess after 260 ms");
    }

    /// An idle stream is not looked at, and a busy one is every 10 ms.
    #[test]
    fn a_flood_is_excess_after_half_a_second_and_within_three_quarters() {
        for (start_ms, usual) in (5000..5250).step_by(10).flat_map(|ms| [(ms, 0), (ms, 10)]) {
            let (mut excess, mut totals) = (Excess::new(0), (0, 0));
            let mut is_excess_at = |ms: &u64| {
                let (demand, taken) = if *ms > start_ms { (900, 300) } else { (usual, usual) };
                totals = (totals.0 + demand, totals.1 + taken);
                (demand > 0 || ms.is_multiple_of(250))
                    && excess.update(totals.0, totals.1, demand > 0, ms * 1000)
            };
            let after_ms = (0..9000).step_by(10).find(&mut is_excess_at).unwrap() - start_ms;
            assert!((500..=750).contains(&after_ms), "{after_ms} ms after {start_ms}, at {usual}");
        }
    }

    mod known_issues {
        use super::*;

        #[test]
        #[should_panic(expected = "the flood waits")]
        fn a_recovery_is_no_excuse_for_a_flood_of_many_partitions() {
            assert!(flood(1000, true, &[(60, 20); 4]).ends_with('x'), "the flood waits");
        }
    }
}
