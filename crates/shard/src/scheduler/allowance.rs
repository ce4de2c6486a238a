//! What each kind of work may do under the present pressure. The whole policy is here.

use std::ops::RangeInclusive;
use std::time::Duration;

use edgeward_cluster::timeouts::{IDLE_ELECTION, PACED_ELECTIONS};
use edgeward_cluster::{Instant, Phase, Rank, Supply, View, admits, ms};
use edgeward_partition::Priority;

use super::pressure::{Gauge, Pressure, Storm};
use super::{Class, Left};

/// At its least, a quantum keeps turns short. At its most, it is well under a heartbeat's timeout.
const QUANTUM: RangeInclusive<Duration> = ms(1)..=ms(40);
/// The most for the work of repairs, while those come first. A starved node's input alone takes so long
/// that the usual limit would leave them next to nothing, and its peers' timeouts have grown with it.
const LONGEST_FOR_REPAIRS: Duration = ms(400);
/// The most for work that gives way to clients. The messages that it sends cost this node and its peers
/// several times as much again.
const LONGEST_FOR_UNAWAITED: Duration = ms(8);
/// The most for such work while clients are being held back, if nothing is due by any time.
const LONGEST_FOR_DEFERRABLE: Duration = ms(2);
/// A lost disk is work for many seconds, and most of the time between two quanta then goes on what the first
/// has set off. A quantum of all that time would feed itself, and clients would wait for turns of 100 ms.
const REFILL_DIVISOR: u32 = 8;
const LEAST_FOR_REFILL: Duration = Duration::from_micros(250);
/// The same holds for an outage's elections and refills, and a write in another zone waits for about eight turns.
const OUTAGE_DIVISOR: u32 = 4;
/// The backlog's share as an outage begins. Requests wait for nearly all that it then holds.
const FOR_FAILOVERS: u32 = 150;
/// The share of each class that every repair passes through, while those come first. A slow node's handoffs get it too.
const FOR_REPAIRS: u32 = 100;

/// Handoffs that replace a lost disk start while fewer than this many are under way. Routine ones
/// cannot take that room.
const MAX_DISK_LOST: u32 = 192;
const MAX_CRITICAL: u32 = 256;
/// Both are so many times higher while repairs come first. Each handoff then takes seconds, which it
/// mostly spends waiting, and there are no clients to protect.
const STARVED_STRETCH: u32 = 4;
/// A saturated node sheds leaders for its clients' sake, so those handoffs do not give way to them.
/// Each then takes a quarter of a second, and together they must outrun a crowd's arrival.
const MAX_FOR_RELIEF: u32 = 256;
/// A node short of CPU starts routine handoffs this far apart. Each needs a snapshot, and the next false
/// alarm may undo it. None at all would leave a pin undone for as long as the overload lasts.
const SHORT_OF_CPU_SPACING: Duration = ms(500);

/// An outage's refills take at most this long for each receiver, if only their spacing holds them up.
const REFILLS_WITHIN: Duration = ms(15_000);

/// The passes of a census that only count are at least this far apart.
const LAZY_GAP: Duration = ms(500);
/// The same while the node holds its clients back.
const BUSY_GAP: Duration = ms(3000);
/// As far apart as the longest margin would space any two passes.
const CROWDED_GAP: Duration = ms(1000);

/// The limits for one turn or tick. Work takes its own from here, and never sees their cause.
#[derive(Clone, Copy, Default)]
pub(crate) struct Allowance {
    pressure: Pressure,
    holds_moves: bool,
    /// Its peers will elect others unless it hands off its leaders quickly.
    is_slow: bool,
}

impl Allowance {
    pub(crate) fn new(gauge: &Gauge, view: View) -> Self {
        let pressure = gauge.read(view);
        // What a stopping node does not hand off needs an election, which costs more.
        let rank = if *view.phase() == Phase::Leaving { Rank::Awaited } else { Rank::Routine };
        let is_slow = view.is_slow(view.me().node);
        let holds_moves = pressure.storm == Storm::Breaking && !is_slow || !admits(rank, view);
        Self { pressure, holds_moves, is_slow }
    }

    /// Handoffs of this priority start while fewer than so many of any are under way.
    pub(crate) fn handoffs(&self, priority: Priority) -> u32 {
        let stretch = if self.is_scarce() { STARVED_STRETCH } else { 1 };
        match priority {
            Priority::Routine | Priority::Drain if self.holds_moves => 0,
            Priority::Routine => self.pressure.routine_limit.get(),
            Priority::Drain => self.pressure.routine_limit.for_drains(),
            Priority::DiskLost => MAX_DISK_LOST * stretch,
            Priority::Critical => MAX_CRITICAL * stretch,
        }
    }

    /// The same for replacing members that are only silent.
    pub(crate) fn handoffs_for_silent_members(&self) -> u32 {
        self.pressure.routine_limit.for_silent_members()
    }

    /// The same for a saturated node's leaders.
    pub(crate) fn handoffs_for_relief(&self) -> u32 {
        if self.holds_moves { 0 } else { MAX_FOR_RELIEF }
    }

    /// The time between two routine handoffs.
    pub(crate) fn handoff_spacing(&self) -> Duration {
        self.pressure.lateness.map_or(Duration::ZERO, |_| SHORT_OF_CPU_SPACING)
    }

    /// The time between two partitions' routine turns.
    pub(crate) fn news_spacing(&self) -> Duration {
        self.pressure.routine_limit.news_spacing()
    }

    /// The time between two pieces of snapshots that nobody waits for, on a node with so many `leaders`. The grant
    /// minds only the receiver's disk, and an outage's thousands of small ones would fill the threads at both ends.
    ///
    /// `None` if they must wait. They leave the thread to a lost zone's elections,
    /// but only to those: on a busy node the refills' own messages make one storm after another.
    pub(crate) fn refill_spacing(&self, leaders: u32) -> Option<Duration> {
        let Pressure { storm, is_outage, is_outage_new, routine_limit, .. } = self.pressure;
        let most = if is_outage { REFILLS_WITHIN / leaders.max(1) } else { Duration::ZERO };
        (storm < Storm::Breaking || !is_outage_new).then(|| routine_limit.piece_spacing().min(most))
    }

    /// Whether refills may be those of a zone that is dark, or has lately returned.
    pub(crate) fn is_for_outage(&self) -> bool {
        self.pressure.is_outage
    }

    /// Whether long syncs are the disk's own doing. As an outage begins they are its elections', which calls would slow.
    pub(crate) fn may_blame_disk(&self) -> bool {
        !self.pressure.is_outage_new
    }

    /// Whether the elections of idle partitions begin one after another. A late node's are slow enough as it is.
    pub(crate) fn spreads_elections(&self) -> bool {
        self.is_on_time()
    }

    pub(crate) fn may_scrub(&self) -> bool {
        self.pressure.lateness.is_none()
    }

    /// The least time between any two passes of the census. A late node's peers come and go so often that one
    /// would follow another, and take the time of the work that they find. One that is on time itself may
    /// still take the core from others' repairs.
    pub(crate) fn census_spacing(&self) -> Duration {
        if self.pressure.supply == Supply::Shared { CROWDED_GAP } else { self.lateness() / 2 }
    }

    /// The same for a pass that only counts, for work of this rank.
    pub(crate) fn count_spacing(&self, rank: Rank) -> Duration {
        let gives_way = rank < Rank::Clients && self.pressure.routine_limit.is_low();
        self.lateness() * 2 + if gives_way { BUSY_GAP } else { LAZY_GAP }
    }

    /// The same for a pass that has replicas ask the directory.
    pub(crate) fn inquiry_spacing(&self) -> Duration {
        self.lateness() * 4
    }

    /// When elections that have queued `since` then count as awaited. A zone that returns brings its
    /// leaders back, and a storm of its own. Those of an outage may have joined the queue seconds after it began.
    pub(crate) fn elections_due_at(&self, since: Instant) -> Instant {
        let outage_at = self.pressure.outage_at;
        (if since < outage_at + IDLE_ELECTION { outage_at } else { since }) + PACED_ELECTIONS
    }

    /// The bounds of the log's window, given its `usual` length.
    ///
    /// A node that is short of CPU would replay slowly too, and its groups be short of it meanwhile. Its
    /// window shrinks gradually, or nearly every partition would be overdue just when there is least time
    /// to save. Repairs wait for every start, so for them it is shortest at once. With clients, that
    /// would have the node rewrite a page for nearly every write.
    pub(crate) fn log_window(&self, usual: u64, is_low_on_room: bool) -> [u64; 2] {
        let Pressure { lateness, shortage, was_scarce, .. } = self.pressure;
        let share = lateness.map_or(1.0, |_| 1.0 / (1.0 + 7.0 * shortage));
        match was_scarce {
            true => [usual / 32; 2],
            false if is_low_on_room => [usual / 8; 2],
            false => [(usual as f64 * share) as u64, 8 * usual],
        }
    }

    /// A class's percentage of its quantum.
    pub(super) fn share(&self, class: Class, usual: u32) -> u32 {
        // The slowest of these sets the pace of repairs.
        let makes_repairs = matches!(class, Class::Backlog | Class::Placement | Class::Elections);
        let hands_off = self.is_slow && class == Class::Placement;
        match class {
            _ if makes_repairs && self.is_scarce() || hands_off => FOR_REPAIRS,
            Class::Backlog if self.is_failing_over() => FOR_FAILOVERS,
            _ => usual,
        }
    }

    /// The quantum for a class that has this `left` to do, after so long `elsewhere`. It is never zero.
    pub(super) fn quantum(&self, class: Class, left: Left, elsewhere: Duration) -> Duration {
        let frees_room = matches!(class, Class::Checkpoint | Class::Eviction);
        let keeps_turns_short = self.is_on_time() && !frees_room;
        let wanted = match left {
            Left::Work(Rank::Endangered) if keeps_turns_short => {
                return (elsewhere / REFILL_DIVISOR).clamp(LEAST_FOR_REFILL, *QUANTUM.end());
            }
            _ if keeps_turns_short && self.spares_bystanders() => elsewhere / OUTAGE_DIVISOR,
            _ => elsewhere,
        };
        wanted.clamp(*QUANTUM.start(), self.longest_quantum(class, left))
    }

    fn longest_quantum(&self, class: Class, left: Left) -> Duration {
        let Pressure { storm, is_outage, routine_limit, .. } = self.pressure;
        let (is_stormy, are_clients_held) =
            (is_outage && storm > Storm::None, routine_limit.is_low());
        let serves_repairs = !matches!(class, Class::Checkpoint | Class::Eviction | Class::Scrub);
        match (class, left) {
            _ if serves_repairs && self.is_scarce() => LONGEST_FOR_REPAIRS,
            (_, Left::Work(Rank::Routine)) if is_stormy && are_clients_held => {
                LONGEST_FOR_DEFERRABLE
            }
            // These are a storm's sources.
            (Class::Sweep | Class::Timers, Left::Work(Rank::Routine) | Left::Due) if is_stormy => {
                LONGEST_FOR_UNAWAITED
            }
            (Class::Elections, Left::Due) if is_stormy || are_clients_held => LONGEST_FOR_UNAWAITED,
            _ => *QUANTUM.end(),
        }
    }

    /// A node that its clients fill has long turns anyway, and its idle partitions must still elect in time.
    fn spares_bystanders(&self) -> bool {
        let Pressure { is_outage, is_outage_new, routine_limit, .. } = self.pressure;
        is_outage_new || is_outage && !routine_limit.is_low()
    }

    fn is_failing_over(&self) -> bool {
        self.pressure.is_outage_new && self.pressure.storm == Storm::Breaking && self.is_on_time()
    }

    fn is_on_time(&self) -> bool {
        self.pressure.lateness.is_none() && !self.is_scarce()
    }

    fn is_scarce(&self) -> bool {
        self.pressure.supply >= Supply::Scarce
    }

    fn lateness(&self) -> Duration {
        self.pressure.lateness.unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn refills_wait_only_for_the_storm_with_which_an_outage_begins() {
        let may_refill = |storm, is_outage_new| {
            let pressure = Pressure { storm, is_outage: true, is_outage_new, ..<_>::default() };
            Allowance { pressure, ..<_>::default() }.refill_spacing(0).is_some()
        };
        assert!(!may_refill(Storm::Breaking, true));
        assert!(may_refill(Storm::Fading, true) && may_refill(Storm::Breaking, false));
    }

    #[test]
    fn an_outages_work_does_not_lengthen_its_own_turns_and_yet_keeps_up_with_a_heavy_load() {
        let (storm, left) = (Storm::Breaking, Left::Work(Rank::Awaited));
        let pressure = Pressure { storm, is_outage: true, is_outage_new: true, ..<_>::default() };
        let allowance = Allowance { pressure, ..<_>::default() };
        let time = |class, elsewhere| {
            allowance.quantum(class, left, elsewhere) * allowance.share(class, 50) / 100
        };
        // Each step sets off half as much again, in sockets and syncs.
        let next = |last: Duration| {
            [Class::Backlog, Class::Elections].map(|it| time(it, last * 3 / 2)).iter().sum()
        };
        let settled: Duration = (0..100).fold(ms(30), |last, _| next(last));
        assert_eq!(settled, ms(2));
        assert!(time(Class::Backlog, ms(30)) > ms(10));
    }

    #[test]
    fn an_outages_refills_give_way_to_clients_but_still_end() {
        let spacing_us = |(is_outage, window, leaders)| {
            let mut pressure = Pressure { is_outage, ..<_>::default() };
            pressure.routine_limit.on_tick(window, 5000.0);
            let spacing = Allowance { pressure, ..<_>::default() }.refill_spacing(leaders);
            spacing.expect("there is no storm").as_micros()
        };
        let by_delay = [4000, 2000, 128].map(|window| spacing_us((true, window, 1000)));
        assert_eq!(by_delay, [1000, 4000, 8000]);
        assert_eq!([(true, 128, 150_000), (false, 128, 4000)].map(spacing_us), [100, 0]);
    }
}
