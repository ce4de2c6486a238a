//! The named numbers of a report. `docs/internals/lab.md` says what each means.

use std::fmt;

use super::{Host, Phases, Summary, Trend, disk, matches, shown};
use crate::bins::{second, whole_seconds};
use crate::peers::Comparison;
use crate::plan::SECOND_US;
use crate::scenario::Scenario;
use crate::tally::{Count, Measure, Series, Worst};
use crate::target::Target;

const MS: f64 = 1e3;
const S: f64 = 1e6;
/// By then an outage's elections are over.
const LATER_S: u32 = 2;

/// Each figure's name, what it is a quantile of, and its unit.
const QUANTILES: [(&str, Measure, f64, f64); 48] = [
    ("local_write_p50_ms", Measure::Steady(Series::LocalWrite), 0.5, MS),
    ("local_write_p99_ms", Measure::Steady(Series::LocalWrite), 0.99, MS),
    ("local_write_p999_ms", Measure::Steady(Series::LocalWrite), 0.999, MS),
    ("local_read_p50_ms", Measure::Steady(Series::LocalRead), 0.5, MS),
    ("local_read_p99_ms", Measure::Steady(Series::LocalRead), 0.99, MS),
    ("regional_write_p99_ms", Measure::Steady(Series::RegionalWrite), 0.99, MS),
    ("regional_write_p99_over_rtt_ms", Measure::RegionalWriteOverRtt, 0.99, MS),
    ("regional_read_p99_ms", Measure::Steady(Series::RegionalRead), 0.99, MS),
    ("visitor_write_p99_ms", Measure::Steady(Series::VisitorWrite), 0.99, MS),
    ("visitor_read_p99_ms", Measure::Steady(Series::VisitorRead), 0.99, MS),
    ("local_trade_p50_ms", Measure::LocalTrade, 0.5, MS),
    ("local_trade_p99_ms", Measure::LocalTrade, 0.99, MS),
    ("far_trade_p99_over_two_rtts_ms", Measure::FarTradeOverTwoRtts, 0.99, MS),
    ("near_move_write_p99_ms", Measure::NearMoveWrite, 0.99, MS),
    ("far_move_write_p99_over_rtt_ms", Measure::FarMoveWriteOverRtt, 0.99, MS),
    ("racing_move_write_p99_ms", Measure::RacingMoveWrite, 0.99, MS),
    ("near_move_p50_ms", Measure::NearMove, 0.5, MS),
    ("near_move_p99_ms", Measure::NearMove, 0.99, MS),
    ("far_move_p50_rtts", Measure::FarMoveRtts, 0.5, 1e3),
    ("far_move_p99_rtts", Measure::FarMoveRtts, 0.99, 1e3),
    ("regional_near_move_p50_ms", Measure::RegionalNearMove, 0.5, MS),
    ("regional_near_move_p99_ms", Measure::RegionalNearMove, 0.99, MS),
    ("regional_near_move_p50_rtts", Measure::RegionalNearMoveRtts, 0.5, 1e3),
    ("regional_near_move_p99_rtts", Measure::RegionalNearMoveRtts, 0.99, 1e3),
    ("other_move_p99_ms", Measure::OtherMove, 0.99, MS),
    ("racing_move_p99_ms", Measure::RacingMove, 0.99, MS),
    ("follow_p50_s", Measure::Follow, 0.5, S),
    ("follow_p99_s", Measure::Follow, 0.99, S),
    ("collect_p99_ms", Measure::Collect, 0.99, MS),
    ("sync_p50_ms", Measure::Sync, 0.5, MS),
    ("sync_p99_ms", Measure::Sync, 0.99, MS),
    ("sync_p999_ms", Measure::Sync, 0.999, MS),
    ("turn_p99_ms", Measure::Turn, 0.99, MS),
    ("watch_p50_ms", Measure::Watch, 0.5, MS),
    ("watch_p99_ms", Measure::Watch, 0.99, MS),
    ("reconnect_p99_s", Measure::Reconnect, 0.99, S),
    ("feed_lag_p50_ms", Measure::FeedLag, 0.5, MS),
    ("feed_lag_p99_ms", Measure::FeedLag, 0.99, MS),
    ("cut_off_write_p99_ms", Measure::CutOffWrite, 0.99, MS),
    ("first_write_p50_ms", Measure::FirstWrite, 0.5, MS),
    ("first_write_p99_ms", Measure::FirstWrite, 0.99, MS),
    ("cut_off_first_write_p99_ms", Measure::CutOffFirstWrite, 0.99, MS),
    ("regional_first_write_p50_rtts", Measure::RegionalFirstWriteRtts, 0.5, 1e3),
    ("regional_first_write_p99_rtts", Measure::RegionalFirstWriteRtts, 0.99, 1e3),
    ("flooded_p99_ms", Measure::Steady(Series::Flooded), 0.99, MS),
    ("refusal_p99_ms", Measure::Refusal, 0.99, MS),
    ("restart_to_serving_s", Measure::Restart, 1.0, S),
    ("lab_lateness_p99_ms", Measure::Lateness, 0.99, MS),
];

const WORSTS: [(&str, Worst, f64); 11] = [
    ("settled_live_intents_max", Worst::SettledLiveIntents, 1.0),
    ("settled_election_zones_max", Worst::SettledElectionZones, 1.0),
    ("settled_local_election_zones_max", Worst::SettledLocalElectionZones, 1.0),
    ("players", Worst::Players, 1.0),
    ("rss_kb_per_player", Worst::RssBytesPerPlayer, 1024.0),
    ("ready_s", Worst::ReadyUs, S),
    ("set_up_s", Worst::SetUpUs, S),
    ("read_back_s", Worst::ReadBackUs, S),
    ("idle_cpu_percent_per_node", Worst::IdleCpuUs, S / 100.0),
    ("clock_error_ms", Worst::ClockErrorUs, MS),
    ("fault_lateness_max_ms", Worst::FaultLatenessUs, MS),
];

/// In the order that they are shown. What was not measured is left out.
#[derive(Default)]
pub(super) struct Figures(Vec<(String, f64)>);

pub(super) struct Judged<'a> {
    pub(super) name: &'a str,
    pub(super) target: &'a Target,
    pub(super) value: Option<f64>,
    is_met: bool,
}

impl Figures {
    pub(super) fn of(summary: &Summary) -> Self {
        let (mut figures, tally) = (Self::default(), &summary.tally);
        figures.add_load(summary);
        for (name, measure, quantile, unit) in QUANTILES {
            figures.add(name, tally.quantile(measure, quantile).map(|it| it / unit));
        }
        let sites = tally.durations.iter().filter(|(it, _)| matches!(it, Measure::Site(_)));
        figures
            .add("worst_site_p99_ms", sites.map(|(_, it)| it.quantile(0.99) / MS).reduce(f64::max));
        figures.add_outages(summary);
        figures.0.extend(Phases::of(summary).figures());
        figures.0.extend(Host::of(summary).figures());
        figures.add_struck(summary);
        figures.add_capacity(summary);
        figures.add_costs(summary);
        figures.0.extend(disk::figures(summary));
        figures.0.extend(matches::figures(summary));
        figures.0.extend(Trend::of(summary).figures());
        for (name, worst, unit) in WORSTS {
            let finite = |&value: &u64| if value < u64::MAX { value as f64 } else { f64::INFINITY };
            figures.add(name, tally.worst.get(&worst).map(|value| finite(value) / unit));
        }
        figures.add_checks(summary);
        figures
    }

    pub(super) fn get(&self, name: &str) -> Option<f64> {
        self.iter().find(|figure| figure.0 == name).map(|figure| figure.1)
    }

    pub(super) fn iter(&self) -> impl Iterator<Item = (&str, f64)> {
        self.0.iter().map(|(name, value)| (name.as_str(), *value))
    }

    pub(super) fn judge<'a>(&self, scenario: &'a Scenario) -> Vec<Judged<'a>> {
        let judge = |(name, target): (&'a String, &'a Target)| {
            let value = self.get(name);
            let is_met = value.is_some_and(|value| target.is_met(value, |other| self.get(other)));
            Judged { name, target, value, is_met }
        };
        scenario.targets.iter().map(judge).collect()
    }

    fn add(&mut self, name: &str, value: impl Into<Option<f64>>) {
        self.0.extend(value.into().map(|value| (name.to_owned(), value)));
    }

    fn add_load(&mut self, summary: &Summary) {
        let (tally, steady) = (&summary.tally, whole_seconds(&summary.steady));
        let measured = second(summary.measured.start)..usize::MAX;
        self.add("nodes", summary.nodes as f64);
        self.add("partitions", summary.verdict.partitions as f64);
        self.add("steady_from_s", summary.steady.start as f64 / S);
        self.add("steady_until_s", summary.steady.end as f64 / S);
        self.add("steady_s", steady.len() as f64);
        self.add("writes_per_s", tally.mean(Count::Writes, steady.clone()));
        self.add("reads_per_s", tally.mean(Count::Reads, steady.clone()));
        self.add("moves_per_min", 60.0 * tally.mean(Count::Moves, steady.clone()));
        self.add("failed_requests", tally.sum(Count::FailedRequests, measured.clone()));
        self.add("failed_requests_elsewhere", tally.sum(Count::FailedElsewhere, measured.clone()));
        let for_dark_zone = tally.sum(Count::FailedForDarkZone, measured.clone());
        self.add("failed_requests_for_dark_zone", for_dark_zone);
        self.add("failed_requests_unsent", tally.sum(Count::FailedUnsent, measured.clone()));
        self.add("unanswered_requests", tally.unanswered.0 as f64);
        if summary.scenario.load.flood.is_some() {
            self.add("shed_per_s", tally.mean(Count::ShedRequests, steady.clone()));
            self.add("unsent_per_s", tally.mean(Count::UnsentRequests, steady.clone()));
        }
        self.add("failed_moves", tally.sum(Count::FailedMoves, measured));
        let elections = tally.sum(Count::Elections, 0..steady.end);
        self.add("elections", tally.has(Count::Elections).then_some(elections));
        let elections = tally.sum(Count::Elections, 0..usize::MAX);
        self.add("total_elections", tally.has(Count::Elections).then_some(elections));
    }

    fn add_struck(&mut self, summary: &Summary) {
        let mut leaders: Vec<_> = summary.tally.struck_leaders.values().copied().collect();
        leaders.sort_unstable();
        self.add("struck_leaders_min", leaders.first().map(|&it| it as f64));
        self.add("struck_leaders_p50", leaders.get(leaders.len() / 2).map(|&it| it as f64));
    }

    /// The last outage's figures have plain names, and earlier ones' begin with what was lost.
    fn add_outages(&mut self, summary: &Summary) {
        let tally = &summary.tally;
        for (index, (scope, during)) in (0..).zip(&summary.outages) {
            let is_last = usize::from(index) + 1 == summary.outages.len();
            let prefix = if is_last { String::new() } else { format!("{scope}_") };
            let mut add = |name: &str, value| self.add(&format!("{prefix}{name}"), value);
            let size = |measure| tally.durations.get(&measure).map(|it| it.len() as f64);
            let time =
                |measure, quantile, unit| tally.quantile(measure, quantile).map(|it| it / unit);
            // Pooled, the unlocated that were never stopped would flatter the figure.
            let worse = |both: [Measure; 2], quantile| {
                both.into_iter().filter_map(|it| time(it, quantile, MS)).reduce(f64::max)
            };
            let recovery = |quantile| {
                worse([Measure::Recovery(index), Measure::UnlocatedRecovery(index)], quantile)
            };
            let local = [Measure::LocalRecovery(index), Measure::UnlocatedLocalRecovery(index)];
            add("affected_partitions", size(Measure::Recovery(index)));
            add("unlocated_partitions", size(Measure::UnlocatedRecovery(index)));
            add("recovery_p50_ms", recovery(0.5));
            add("recovery_p99_ms", recovery(0.99));
            add("recovery_max_ms", recovery(1.0));
            add("local_recovery_p99_ms", worse(local, 0.99));
            add("remote_recovery_p99_over_rtt_ms", time(Measure::RemoteRecovery(index), 0.99, MS));
            add("dark_partitions", size(Measure::DarkRecovery(index)));
            add("dark_recovery_p99_ms", time(Measure::DarkRecovery(index), 0.99, MS));
            add("bystander_p99_ms", time(Measure::Bystander(index), 0.99, MS));
            let bystander = |from_s| tally.worst_bystander_p99(index, from_s).map(|it| it / MS);
            add("worst_bystander_p99_ms", bystander(0));
            add("later_bystander_p99_ms", bystander(LATER_S));
            let repair_s = tally.repair_s(second(during.start)..second(during.end));
            add("repair_s", repair_s.filter(|_| scope == "zone"));
            let seconds = whole_seconds(&(during.start.saturating_sub(SECOND_US)..during.end));
            let sum = |count| tally.sum(count, seconds.clone());
            add("outage_elections", Some(sum(Count::Elections)));
            add(
                "messages_per_election",
                ratio(sum(Count::ElectionMessages), sum(Count::Elections)),
            );
            add("zones_per_election", ratio(sum(Count::ElectionZones), sum(Count::Elections)));
        }
    }

    fn add_capacity(&mut self, summary: &Summary) {
        let Some(climb) = &summary.climb else { return };
        self.add("sustained_writes_per_s", climb.sustained_per_s);
        self.add("max_writes_per_s", climb.max_per_s());
        let overloaded = climb.steps.last().map_or(0.0, |step| step.writes_per_s);
        self.add("overloaded_share_of_max", ratio(overloaded, climb.max_per_s()));
        for Comparison { name, climb: theirs, .. } in &summary.comparisons {
            let most = theirs.max_per_s();
            self.add(&format!("{name}_max_writes_per_s"), most);
            self.add(&format!("{name}_sustained_writes_per_s"), theirs.sustained_per_s);
            let at_most = theirs.steps.iter().find(|step| step.writes_per_s == most);
            let cpu_us = at_most.map(|step| step.server_cpu_us_per_write);
            self.add(&format!("{name}_cpu_us_per_write"), cpu_us);
            self.add(&format!("sustained_over_{name}"), ratio(climb.sustained_per_s, most));
        }
    }

    fn add_costs(&mut self, summary: &Summary) {
        let mean = |count| summary.tally.mean(count, whole_seconds(&summary.steady));
        let (cpu_us, writes) = (mean(Count::ServerCpuUs), mean(Count::Writes));
        self.add("lab_cores", mean(Count::LabCpuUs) / S);
        let percent = |us: f64| ratio(100.0 * us, mean(Count::CoreUs));
        self.add("host_steal_percent", percent(mean(Count::StolenUs)));
        let others_us = mean(Count::BusyUs) - cpu_us - mean(Count::LabCpuUs);
        self.add("host_other_cpu_percent", percent(others_us.max(0.0)));
        // Nodes that run elsewhere are not sampled, and a zero would meet every target.
        if !summary.tally.has(Count::ServerCpuUs) {
            return;
        }
        self.add("server_cpu_us_per_write", ratio(cpu_us, writes));
        self.add("server_cores", cpu_us / S);
        if summary.scenario.load.writes_per_s == 0.0 {
            self.add("idle_cpu_percent_per_node", 100.0 * cpu_us / S / summary.nodes as f64);
        }
        self.add("repair_s", summary.tally.quantile(Measure::Refill, 1.0).map(|it| it / S));
        self.add("rss_mb_per_node", mean(Count::RssBytes) / 1e6 / summary.nodes as f64);
        self.add("rss_bytes_per_replica", ratio(mean(Count::RssBytes), mean(Count::Replicas)));
        self.add("disk_mb_per_node", mean(Count::DiskBytes) / 1e6 / summary.nodes as f64);
        self.add("frames_per_write", ratio(mean(Count::Frames), writes));
        let per_node = |count| mean(count) / summary.nodes as f64;
        self.add("connections_per_node", per_node(Count::Connections));
        self.add("heartbeats_per_s_per_node", per_node(Count::Heartbeats));
        self.add("directory_requests_per_s_per_node", per_node(Count::DirectoryRequests));
        let requests = writes + mean(Count::Reads);
        self.add("forwarded_percent", ratio(100.0 * mean(Count::Forwards), requests));
        self.add("handoffs_per_min", 60.0 * mean(Count::Takeovers));
        self.add("followed_per_min", 60.0 * mean(Count::Followed));
        self.add("balanced_per_min", 60.0 * mean(Count::Balanced));
        self.add("repaired_per_min", 60.0 * mean(Count::Repaired));
        self.add("peers_lost_per_min", 60.0 * mean(Count::PeersLost));
        self.add("syncs_per_write", ratio(mean(Count::Syncs), writes));
        self.add("snapshot_mb_per_s", mean(Count::SnapshotBytes) / 1e6);
    }

    fn add_checks(&mut self, summary: &Summary) {
        let verdict = &summary.verdict;
        let counts = [
            ("checked_ops", verdict.operations),
            ("unknown_writes", verdict.unknown_writes),
            ("doubtful_versions", verdict.doubtful_versions),
            ("porcupine_ops", verdict.porcupine_operations),
            ("porcupine_undecided_partitions", verdict.porcupine_undecided),
            ("unavailable_after_heal", summary.tally.unavailable_after_heal),
            ("leaderless_after_heal", summary.tally.leaderless_after_heal),
            ("violations", summary.violation_count()),
        ];
        for (name, count) in counts {
            self.add(name, count as f64);
        }
        let [begun, joined] =
            [Count::SwapsBegun, Count::SwapsJoined].map(|it| summary.tally.sum(it, 0..1));
        self.add(
            "half_swaps",
            summary.tally.has(Count::SwapsBegun).then(|| (begun - joined).abs()),
        );
        let trades = [
            ("partitions_begun_away", Count::BegunAway),
            ("feed_missed_changes", Count::FeedMisses),
            ("feed_repeated_changes", Count::FeedRepeats),
            ("trades", Count::Trades),
            ("transfers", Count::Transfers),
            ("abandoned_transfers", Count::AbandonedTransfers),
        ];
        for (name, count) in trades.into_iter().filter(|it| summary.tally.has(it.1)) {
            self.add(name, summary.tally.sum(count, 0..usize::MAX));
        }
    }
}

fn ratio(amount: f64, of: f64) -> Option<f64> {
    (of > 0.0).then(|| amount / of)
}

impl Judged<'_> {
    pub(super) fn is_met(&self) -> bool {
        self.is_met
    }

    pub(super) fn shown_value(&self) -> String {
        self.value.map_or("not measured".into(), shown)
    }
}

impl fmt::Display for Judged<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let word = if self.is_met() { "met" } else { "MISSED" };
        write!(f, "{word:6}  {:34} {:>12}  {}", self.name, self.shown_value(), self.target)
    }
}
