//! Notices that this node itself has stood still, or that its link is full, so that it does not blame its peers for that.

use std::time::Duration;

use edgeward_schema::Pauses;

use super::habit::Habits;
use super::response_time::Margin;
use crate::thread_use::{ThreadRecord, ThreadUse};
use crate::time::{Instant, TICK};
use crate::timeouts::{HEARTBEAT, SLOW_HEARTBEAT, STALL};

/// After this long between two turns, silence from peers is more likely this node's own deafness.
const PAUSE: Duration = HEARTBEAT.saturating_mul(2);
/// A node that is late for every turn would never judge. So it does all the same, for one turn, once it
/// has listened between this many pauses, over at least this long.
const MOST_UNJUDGED: (u32, Duration) = (4, SLOW_HEARTBEAT.saturating_mul(2));
/// Starved nodes catch their breath as soon as they refuse clients, but would lose it again at once.
const SHORTAGE_LASTS: Duration = SLOW_HEARTBEAT.saturating_mul(30);
/// The same while only a few replicas are left to repair, which may well be waiting for something else.
pub(super) const RECENT_SHORTAGE: Duration = SLOW_HEARTBEAT.saturating_mul(10);

/// How late this node's own turns have been.
pub struct OwnPauses {
    turn_at: Instant,
    /// No peer is judged before this, so that its frames can first be read.
    judge_from: Instant,
    /// The pauses since the last turn in which it could judge, and when that turn was.
    unjudged: (u32, Instant),
    /// Set for a turn in which it judges although it has just stood still, to the time since it last could.
    overdue: Option<Duration>,
    /// A node that has stood still expects the same of its peers.
    margin: Margin,
    /// Set while long frames are arriving, and for a moment after.
    congested_until: Option<Instant>,
    /// Until then it has lately seen for itself that it, or most of its peers, were short of CPU.
    shortage_until: Instant,
    /// As of the last tick.
    is_among_starved: bool,
    /// Likewise.
    are_most_still_late: bool,
    thread: ThreadRecord,
    habits: Habits,
}

impl OwnPauses {
    /// Whether the node has lately stood still again and again.
    pub(crate) fn is_starved(&self, now: Instant) -> bool {
        // The margin outlasts the starving by up to a minute, so the last pause must be recent too.
        now < self.judge_from + SLOW_HEARTBEAT && self.has_been_starved(now)
    }

    /// The same, until its margin has faded. A full link does not count.
    pub(crate) fn has_been_starved(&self, now: Instant) -> bool {
        self.margin.shows_cpu_shortage(now)
    }

    /// How long it has stood still before the turn that is beginning, if it did so before the last one too.
    #[inline]
    pub(crate) fn repeated_pause(&self, now: Instant) -> Option<Duration> {
        (self.turn_at < self.judge_from).then(|| now - self.turn_at)
    }

    /// Whether it had a core during its late turns, so that nothing but its own work made them late.
    pub(crate) fn were_own_work(&self) -> bool {
        self.thread.were_own_work()
    }

    pub(super) fn on_thread_use(&mut self, thread: ThreadUse, now: Instant) {
        self.thread.record(thread, now);
    }

    /// The pauses that it expects to go on having.
    pub(crate) fn expected(&self, now: Instant) -> Pauses {
        let hindrance = self.thread.hindrance(now);
        Pauses { hindrance, ..self.habits.expected(now) }
    }

    /// For how long it has been there to hear its peers' answers. A turn's inputs come before it is known to be late.
    pub(super) fn listening_for(&self, now: Instant) -> Duration {
        let is_late = now - self.turn_at > PAUSE;
        if is_late { Duration::ZERO } else { now + PAUSE - self.judge_from }
    }

    /// For how long it has taken all its turns on time.
    pub fn on_time_for(&self, now: Instant) -> Duration {
        now - self.judge_from
    }

    /// Whether many of its peers put repairs first, and it or most of them have lately been late. They
    /// then probably share their cores with it, and the time that it has to spare is theirs.
    pub(crate) fn is_among_starved(&self) -> bool {
        self.is_among_starved
    }

    /// Whether it, or most of its peers, have been short of CPU in the last few seconds.
    pub(crate) fn is_shortage_recent(&self, now: Instant) -> bool {
        // Margins renew that time for as long as they fade, so the last delay must be recent too.
        now + (SHORTAGE_LASTS - RECENT_SHORTAGE) < self.shortage_until
            && (self.on_time_for(now) < RECENT_SHORTAGE || self.are_most_still_late)
    }

    /// Of `all` the peers that it monitors, so many put repairs first, so many answer late by their margins, and
    /// so many of those have done so recently. Their word is not enough: they may have it from each other, and
    /// would keep each other refusing to the end of the repairs.
    pub(super) fn judge_peers(
        &mut self,
        all: usize,
        starved: usize,
        (late, still_late): (usize, usize),
        now: Instant,
    ) {
        self.are_most_still_late = 2 * still_late > all;
        if 2 * late > all || self.has_been_starved(now) {
            self.shortage_until = now + SHORTAGE_LASTS;
        }
        self.is_among_starved = now < self.shortage_until && starved >= 5 && 4 * starved >= all;
    }

    /// Whether a frame is taking long to arrive, so that any peer's answer may be queued behind it.
    pub fn is_congested(&self) -> bool {
        self.congested_until.is_some()
    }

    pub(super) fn new(now: Instant) -> Self {
        let (overdue, margin, congested_until, shortage_until) = Default::default();
        Self {
            turn_at: now,
            judge_from: now,
            unjudged: (0, now),
            overdue,
            margin,
            congested_until,
            shortage_until,
            is_among_starved: false,
            are_most_still_late: false,
            thread: ThreadRecord::default(),
            habits: Habits::new(now),
        }
    }

    pub(crate) fn margin(&self) -> Margin {
        // A full link drops packets, and TCP then delivers nothing for a while.
        let congestion = self.congested_until.map(|until| Margin::of(STALL, until));
        self.margin.max(congestion.unwrap_or_default())
    }

    pub(super) fn on_part_of_frame(&mut self, now: Instant) {
        self.congested_until = Some(now + STALL * 2);
    }

    pub(super) fn judge_from(&self) -> Instant {
        self.judge_from
    }

    pub(crate) fn may_judge(&self, now: Instant) -> bool {
        now >= self.judge_from || self.overdue.is_some()
    }

    /// How much of a wait that is judged in this turn may have been the node's own standing still.
    pub(crate) fn unjudged_for(&self) -> Duration {
        self.overdue.unwrap_or_default()
    }

    /// Returns how long ago the last turn began. A doze until `tick_at` counts as an idle node's sleep.
    pub(super) fn on_turn(&mut self, now: Instant, tick_at: Instant) -> Duration {
        if self.may_judge(self.turn_at) {
            (self.unjudged, self.overdue) = ((0, self.turn_at), None);
        }
        let gap = (now - std::mem::replace(&mut self.turn_at, now)).min(now - tick_at + HEARTBEAT);
        self.congested_until.take_if(|until| *until <= now);
        self.habits.on_turn(gap, now);
        self.thread.on_turn(gap.min(now - tick_at));
        if gap > PAUSE {
            self.judge_from = now + PAUSE;
            self.margin.note_delay(gap - TICK, now);
            let (pauses, span) = (self.unjudged.0 + 1, now - self.unjudged.1);
            self.unjudged.0 = pauses;
            self.overdue = (pauses >= MOST_UNJUDGED.0 && span >= MOST_UNJUDGED.1).then_some(span);
        }
        gap
    }
}
