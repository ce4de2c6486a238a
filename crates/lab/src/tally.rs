//! What a run measures, in a form that adds up across threads and machines.

use std::collections::BTreeMap;
use std::ops::Range;

use hdrhistogram::Histogram;
use hdrhistogram::serialization::{Serializer as _, V2Serializer};
use serde::{Deserialize, Serialize};

use crate::breakdown::Breakdown;

/// A kind of duration, in microseconds unless it says otherwise.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Measure {
    /// Requests that were due while the run was steady.
    Steady(Series),
    /// Requests that were due in one bin of the plots.
    Binned(Series, u16),
    /// `local` writes by the players at one site.
    Site(u16),
    RegionalWriteOverRtt,
    LocalTrade,
    FarTradeOverTwoRtts,
    NearMoveWrite,
    FarMoveWriteOverRtt,
    RacingMoveWrite,
    NearMove,
    /// In thousandths of the two zones' round trip.
    FarMoveRtts,
    /// Moves of small `regional` partitions inside a zone.
    RegionalNearMove,
    /// The same, in thousandths of the round trip to the nearest other zone.
    RegionalNearMoveRtts,
    /// Moves of big partitions, and of `regional` ones between zones.
    OtherMove,
    RacingMove,
    Follow,
    Collect,
    Sync,
    Turn,
    Watch,
    /// From the first loss of a player's stream until a player has another.
    Reconnect,
    /// From the call of a write until a feed's consumer has it.
    FeedLag,
    /// By the outage's place in the plan.
    Recovery(u8),
    /// Partitions that may or may not have been stopped, since they were not located in time.
    UnlocatedRecovery(u8),
    /// The `local` partitions of those two.
    LocalRecovery(u8),
    UnlocatedLocalRecovery(u8),
    /// As a client in another zone sees it, less its round trip to the new leader.
    RemoteRecovery(u8),
    DarkRecovery(u8),
    /// `local` writes inside a zone that is cut off.
    CutOffWrite,
    /// The call that issues a `local` name, and the same inside a zone that is cut off.
    FirstWrite,
    CutOffFirstWrite,
    /// For a `regional` name, in thousandths of the round trip to the nearest other zone.
    RegionalFirstWriteRtts,
    Bystander(u8),
    /// `local` writes in the other zones that were due so many whole seconds after the outage began.
    BystanderSecond(u8, u32),
    Restart,
    /// From the start of a node whose disk was wiped, until no partition lacks a copy.
    Refill,
    /// Until a request to a flooded partition failed.
    Refusal,
    /// How long after they were due the lab sent its requests.
    Lateness,
    /// The same for the traced requests of one phase, at one site.
    SiteLateness(u16, u16),
    /// The part of a phase's traced `local` writes that passed in the lab, before the SDK had them and after.
    WriteInLab(u16),
    /// `local` writes that were due in one tenth of the steady time.
    Tenth(u8),
    /// Requests that were due in one phase, by its place in the plan.
    Phase(u16, Series),
    /// All writes of a phase, less the round trips between zones that each has to make.
    PhaseOverPath(u16),
    /// `local` writes and all failures, in one window of a phase that follows a fault.
    AfterFault(u16, u16),
}

/// A kind of request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Series {
    LocalWrite,
    LocalRead,
    RegionalWrite,
    RegionalRead,
    VisitorWrite,
    VisitorRead,
    /// Any request to a partition that is being flooded.
    Flooded,
}

/// Something that is counted second by second.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Count {
    /// Acknowledged in that second, as are reads and moves.
    Writes,
    Reads,
    Moves,
    Trades,
    /// Due in that second, as are failed moves.
    FailedRequests,
    /// Those of them whose client's own site was not lost before their deadline. Those for a lost zone's own
    /// `local` partitions are counted apart.
    FailedElsewhere,
    FailedForDarkZone,
    /// Those of them that the lab never sent, because it was later than their deadline.
    FailedUnsent,
    FailedMoves,
    /// Handed to the SDK in that second.
    SentRequests,
    /// Failed requests to partitions that are being flooded, which count as nothing else.
    ShedRequests,
    /// Requests to those partitions that the lab gave up unsent, and so nobody refused.
    UnsentRequests,
    /// Seen to the end by their callers, or left to others.
    Transfers,
    AbandonedTransfers,
    /// Due in that second, and issued at the first call.
    Matches,
    MovedMatches,
    ServerCpuUs,
    LabCpuUs,
    /// Of the cores that the run may use: all their time, their busy time, the hypervisor's, and that in which
    /// they idled while a thread waited for a disk.
    CoreUs,
    BusyUs,
    StolenUs,
    DiskWaitUs,
    Elections,
    ElectionMessages,
    ElectionZones,
    Takeovers,
    /// Takeovers that nobody asked for, by their reason.
    Followed,
    Balanced,
    Repaired,
    PeersLost,
    Syncs,
    Forwards,
    Frames,
    Heartbeats,
    DirectoryRequests,
    SnapshotBytes,
    /// What nodes handed to their state engines, what those wrote to their files for it, and all
    /// that the kernel saw the nodes write.
    SavedBytes,
    EngineBytes,
    WrittenBytes,
    /// The keys and values of all partitions, as they were filled and as they were read back. Both
    /// are counted under second 0.
    LiveBytesBefore,
    LiveBytesAfter,
    /// How many more swaps each partition began than it joined, and the reverse. Also under second 0.
    SwapsBegun,
    SwapsJoined,
    /// Writes that no consumer got, and records that came again. Also under second 0.
    FeedMisses,
    FeedRepeats,
    /// Partitions that the set-up could not bring to their players. Also under second 0.
    BegunAway,
    /// This and the rest are levels, summed over the nodes.
    RssBytes,
    DiskBytes,
    Connections,
    Replicas,
    Leading,
    LiveIntents,
    ShortOfReplicas,
    /// The partitions that lack a leader or still have a group in a lost zone, as the nodes outside it count them.
    Unrepaired,
}

/// Something of which only the worst matters.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Worst {
    SettledLiveIntents,
    SettledElectionZones,
    SettledLocalElectionZones,
    /// From the start, until the nodes were ready and until the partitions were.
    ReadyUs,
    SetUpUs,
    ReadBackUs,
    /// The size of the crowd, and what each of them adds to its node's memory.
    Players,
    RssBytesPerPlayer,
    /// The CPU that a node of one machine took in a second, on average, before the load.
    IdleCpuUs,
    ClockErrorUs,
    FaultLatenessUs,
    /// Requests served in a second by the closed loop that precedes a spike.
    CapacityPerS,
    /// The size of a node's folder in one second of the run.
    DiskBytes(u32),
    /// The longest sync that ended in one second of the run, rounded up as the nodes report it.
    SyncUs(u32),
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Tally {
    pub(crate) durations: BTreeMap<Measure, Durations>,
    pub(crate) counts: BTreeMap<Count, Vec<u64>>,
    /// The traced requests of each phase, by its place in the plan.
    pub(crate) breakdowns: BTreeMap<(u16, Series), Breakdown>,
    pub(crate) worst: BTreeMap<Worst, u64>,
    pub(crate) unavailable_after_heal: u64,
    pub(crate) leaderless_after_heal: u64,
    /// What is wrong with each market whose items do not add up, and each match that gave a wrong
    /// answer. Each is a violation.
    pub(crate) complaints: Vec<String>,
    /// How many requests failed for each reason, and one of the messages.
    pub(crate) errors: BTreeMap<String, (u64, String)>,
    /// The first few partitions whose requests failed elsewhere, each with its story and how many failed.
    pub(crate) failing_partitions: BTreeMap<u32, (String, u64)>,
    /// How many requests got no word from any node, and the attempts of the first few.
    pub(crate) unanswered: (u64, Vec<String>),
    /// How many partitions were led by the nodes that each fault struck, by its time and label.
    pub(crate) struck_leaders: BTreeMap<(u64, String), u64>,
}

const UNANSWERED_LISTED: usize = 100;
/// Nodes count their partitions only now and then, so a shorter lull does not show that a repair is over.
const REPAIRED_FOR_S: usize = 5;

/// A distribution, to within 1%, in which a failure counts as infinitely slow.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(try_from = "(Vec<u8>, u64)", into = "(Vec<u8>, u64)")]
pub(crate) struct Durations {
    finite: Histogram<u64>,
    failures: u64,
}

impl Tally {
    /// `None` is a failure.
    pub(crate) fn time(&mut self, measure: Measure, duration: Option<u64>) {
        self.durations.entry(measure).or_default().add(duration);
    }

    pub(crate) fn count(&mut self, count: Count, second: usize, amount: u64) {
        let seconds = self.counts.entry(count).or_default();
        seconds.resize(seconds.len().max(second + 1), 0);
        seconds[second] += amount;
    }

    pub(crate) fn note_worst(&mut self, worst: Worst, value: u64) {
        let slot = self.worst.entry(worst).or_default();
        *slot = value.max(*slot);
    }

    /// One is enough to fail the run, so only the first few are kept.
    pub(crate) fn complain(&mut self, complaint: String) {
        self.complaints.extend((self.complaints.len() < UNANSWERED_LISTED).then_some(complaint));
    }

    pub(crate) fn note_failing(
        &mut self,
        partition: u32,
        count: u64,
        describe: impl FnOnce() -> String,
    ) {
        let listed = &mut self.failing_partitions;
        if listed.len() < UNANSWERED_LISTED || listed.contains_key(&partition) {
            listed.entry(partition).or_insert_with(|| (describe(), 0)).1 += count;
        }
    }

    pub(crate) fn note_unanswered(&mut self, describe: impl FnOnce() -> String) {
        self.unanswered.0 += 1;
        if self.unanswered.1.len() < UNANSWERED_LISTED {
            self.unanswered.1.push(describe());
        }
    }

    pub(crate) fn merge(mut self, other: Self) -> Self {
        for (measure, theirs) in other.durations {
            self.durations.entry(measure).or_default().merge(&theirs);
        }
        for (count, seconds) in other.counts {
            (0..).zip(seconds).for_each(|(second, amount)| self.count(count, second, amount));
        }
        other.worst.into_iter().for_each(|(worst, value)| self.note_worst(worst, value));
        for (reason, (count, message)) in other.errors {
            self.errors.entry(reason).or_insert((0, message)).0 += count;
        }
        for (partition, (story, count)) in other.failing_partitions {
            self.note_failing(partition, count, || story);
        }
        for (of, breakdown) in other.breakdowns {
            self.breakdowns.entry(of).or_default().merge(breakdown);
        }
        for (fault, leaders) in other.struck_leaders {
            *self.struck_leaders.entry(fault).or_default() += leaders;
        }
        self.unanswered.0 += other.unanswered.0;
        self.unanswered.1.extend(other.unanswered.1);
        self.unanswered.1.truncate(UNANSWERED_LISTED);
        self.unavailable_after_heal += other.unavailable_after_heal;
        self.leaderless_after_heal += other.leaderless_after_heal;
        self.complaints.extend(other.complaints);
        self
    }

    pub(crate) fn quantile(&self, measure: Measure, quantile: f64) -> Option<f64> {
        self.durations.get(&measure).map(|durations| durations.quantile(quantile))
    }

    /// The worst p99 of an outage's bystanders in any five seconds in a row, from so long after it began.
    pub(crate) fn worst_bystander_p99(&self, outage: u8, from_s: u32) -> Option<f64> {
        let second = |number| Measure::BystanderSecond(outage, number);
        let seconds: Vec<_> = self.durations.range(second(from_s)..=second(u32::MAX)).collect();
        let p99 = |window: &[(_, &Durations)]| {
            let mut all = Durations::default();
            window.iter().for_each(|(_, second)| all.merge(second));
            all.quantile(0.99)
        };
        seconds.windows(seconds.len().clamp(1, 5)).map(p99).reduce(f64::max)
    }

    /// How many of an outage's `seconds` passed until its repair was over. Partitions that are whole again only
    /// because their zone is back never were repaired: else a short outage would meet any target.
    pub(crate) fn repair_s(&self, seconds: Range<usize>) -> Option<f64> {
        let all = self.counts.get(&Count::Unrepaired)?;
        let during = all.get(seconds.start..seconds.end.min(all.len()))?;
        let noticed = during.iter().position(|it| *it > 0).unwrap_or(0);
        let lull =
            during[noticed..].windows(REPAIRED_FOR_S).position(|it| it == [0; REPAIRED_FOR_S]);
        Some(lull.map_or(f64::INFINITY, |at| (noticed + at + 1) as f64))
    }

    /// Whether it was counted at all, if only as zero.
    pub(crate) fn has(&self, count: Count) -> bool {
        self.counts.contains_key(&count)
    }

    pub(crate) fn sum(&self, count: Count, seconds: Range<usize>) -> f64 {
        let all = self.counts.get(&count).into_iter().flatten();
        all.take(seconds.end).skip(seconds.start).sum::<u64>() as f64
    }

    /// For each second.
    pub(crate) fn mean(&self, count: Count, seconds: Range<usize>) -> f64 {
        self.sum(count, seconds.clone()) / seconds.len().max(1) as f64
    }
}

impl Durations {
    pub(crate) fn add(&mut self, duration: Option<u64>) {
        match duration {
            Some(duration) => self.finite.record(duration).expect("the histogram grows as needed"),
            None => self.failures += 1,
        }
    }

    fn merge(&mut self, other: &Self) {
        self.finite.add(&other.finite).expect("the histogram grows as needed");
        self.failures += other.failures;
    }

    pub(crate) fn len(&self) -> u64 {
        self.finite.len() + self.failures
    }

    pub(crate) fn failures(&self) -> u64 {
        self.failures
    }

    /// Rounded up.
    pub(crate) fn quantile(&self, quantile: f64) -> f64 {
        let rank = (quantile * self.len() as f64).ceil().max(1.0);
        if rank > self.finite.len() as f64 {
            return f64::INFINITY;
        }
        self.finite.value_at_quantile((rank - 0.5) / self.finite.len() as f64) as f64
    }
}

impl Default for Durations {
    fn default() -> Self {
        Self { finite: Histogram::new(2).expect("two digits are allowed"), failures: 0 }
    }
}

impl From<Durations> for (Vec<u8>, u64) {
    fn from(durations: Durations) -> Self {
        let mut bytes = Vec::new();
        let result = V2Serializer::new().serialize(&durations.finite, &mut bytes);
        result.expect("writing to memory cannot fail");
        (bytes, durations.failures)
    }
}

impl TryFrom<(Vec<u8>, u64)> for Durations {
    type Error = hdrhistogram::serialization::DeserializeError;

    fn try_from((bytes, failures): (Vec<u8>, u64)) -> Result<Self, Self::Error> {
        let mut deserializer = hdrhistogram::serialization::Deserializer::new();
        let mut finite: Histogram<u64> = deserializer.deserialize(&mut &bytes[..])?;
        finite.auto(true);
        Ok(Self { finite, failures })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn failures_are_infinitely_slow_wherever_they_were_counted() {
        let (mut here, mut there) = (Tally::default(), Tally::default());
        (1..=98).for_each(|duration| here.time(Measure::Watch, Some(duration)));
        (0..2).for_each(|_| there.time(Measure::Watch, None));
        let sent = postcard::to_stdvec(&here).unwrap();
        let all = there.merge(postcard::from_bytes(&sent).unwrap());
        assert_eq!(all.quantile(Measure::Watch, 0.5), Some(50.0));
        assert_eq!(all.quantile(Measure::Watch, 0.98), Some(98.0));
        assert_eq!(all.quantile(Measure::Watch, 0.99), Some(f64::INFINITY));
    }

    #[test]
    fn the_worst_five_seconds_count_wherever_they_fall() {
        let worst = |slow_seconds: [u32; 2]| {
            let mut tally = Tally::default();
            for (second, number) in (0..60).flat_map(|second| (0..100).map(move |it| (second, it)))
            {
                let is_slow = slow_seconds.contains(&second) && number < 3;
                tally.time(Measure::BystanderSecond(1, second), Some(if is_slow { 90 } else { 5 }));
            }
            assert_eq!(tally.worst_bystander_p99(0, 0), None);
            [0, 2].map(|from_s| tally.worst_bystander_p99(1, from_s).unwrap())
        };
        let expected = [[90.0, 90.0], [5.0, 5.0], [5.0, 5.0], [90.0, 5.0]];
        assert_eq!([[43, 47], [43, 48], [0, 59], [1, 2]].map(worst), expected);
    }

    #[test]
    fn a_repair_is_over_once_nothing_is_short_for_a_while_before_the_zone_returns() {
        let repair_s = |levels: &str| {
            let mut tally = Tally::default();
            for (second, level) in levels.chars().enumerate() {
                tally.count(Count::Unrepaired, second, level.to_digit(10).unwrap().into());
            }
            tally.repair_s(2..16).unwrap()
        };
        assert_eq!(repair_s("009941000000000000"), 5.0);
        assert_eq!(repair_s("009001100000000000"), 6.0);
        assert_eq!(repair_s("000000009100000000"), 9.0);
        assert_eq!(repair_s("009999999999990000"), f64::INFINITY);
    }
}
