//! Measures the pressure on a node: what CPU it has, what failures have left it to do, and how long
//! its clients wait. Nothing outside the scheduler can read the measure.

use std::time::Duration;

use edgeward_cluster::{Instant, PeerChange, Phase, Supply, View, ms, supply};

use super::outages::Outages;
use super::routine_limit::RoutineLimit;

/// A storm lasts for this long after work was last left over, since each step of an election is
/// followed by a round trip with nothing to do.
const STORM_LASTS: Duration = ms(250);
/// Snapshots and handoffs that can wait do so for no longer than this, however long it lasts.
const LONGEST_HOLD: Duration = ms(2000);
/// A storm's snapshots and commits, and the requests that it held up, go on for about this long.
const AFTERMATH: Duration = ms(3000);
/// A stopping neighbour's clients go on arriving for about this long after it has gone.
const TAKEOVER_LASTS: Duration = ms(3000);
/// A shortage of CPU counts in full once it has lasted for this long, and a scarcity for this long after its end.
const MEMORY: Duration = ms(30_000);

/// How far a wave of elections and handoffs has come.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Storm {
    #[default]
    None,
    /// It has lately ended, or has gone on for too long to hold other work up.
    Fading,
    Breaking,
}

/// The measure, as of one moment.
#[derive(Clone, Copy, Default)]
pub(super) struct Pressure {
    pub(super) supply: Supply,
    /// The node's own margin, if it has lately been late again and again.
    pub(super) lateness: Option<Duration>,
    /// From 0 to 1: for how much of the recent past it has had such a margin.
    pub(super) shortage: f64,
    pub(super) was_scarce: bool,
    pub(super) storm: Storm,
    /// Whether another zone is dark, or has lately come back.
    pub(super) is_outage: bool,
    /// Whether that has only just happened.
    pub(super) is_outage_new: bool,
    /// When a zone last went dark or came back.
    pub(super) outage_at: Instant,
    /// It falls as the clients' delay rises.
    pub(super) routine_limit: RoutineLimit,
}

/// What must be remembered to measure the pressure.
#[derive(Default)]
pub(crate) struct Gauge {
    storm_until: Instant,
    hold_until: Instant,
    outages: Outages,
    taking_over_until: Instant,
    routine_limit: RoutineLimit,
    /// The time for which the node has lately been short of CPU, less that for which it has not.
    shortage: Duration,
    turn_at: Instant,
    scarce_until: Instant,
}

impl Gauge {
    /// `has_work_left` is whether messages, elections or stranded requests are left over from the last turn.
    pub(crate) fn on_turn(&mut self, has_work_left: bool, view: View) {
        let now = view.now();
        if has_work_left {
            if now >= self.storm_until {
                self.hold_until = now + LONGEST_HOLD;
            }
            self.storm_until = now + STORM_LASTS;
        }
        if *view.phase() == Phase::Checking {
            return;
        }
        let elapsed = now - std::mem::replace(&mut self.turn_at, now);
        self.shortage = match lateness(view) {
            Some(_) => MEMORY.min(self.shortage + elapsed),
            None => self.shortage.saturating_sub(elapsed),
        };
        if supply(view) >= Supply::Scarce {
            self.scarce_until = now + MEMORY;
        }
    }

    /// `window` is the clients', and `rate` is the requests a second that the node has lately served.
    pub(crate) fn on_tick(&mut self, window: u32, rate: f32, view: View) {
        if view.is_stepping_aside() {
            // It hands its leaders off for its clients' sake.
            self.routine_limit = RoutineLimit::default();
        } else {
            self.routine_limit.on_tick(window, rate);
        }
        let is_leaving = |node| view.peers().is_leaving(node) && view.peers().is_node_up(node);
        if view.topology().zone(view.zone()).nodes.iter().copied().any(is_leaving) {
            self.taking_over_until = view.now() + TAKEOVER_LASTS;
        }
    }

    pub(crate) fn on_peer_changed(&mut self, change: PeerChange, view: View) {
        self.outages.on_peer_changed(change, view);
    }

    /// Whether the commits of unsettled partitions must queue with a storm's other messages.
    pub(crate) fn queues_commits(&self, now: Instant) -> bool {
        now < self.storm_until
    }

    /// Whether a failure or a return explains a storm, or a shift of the load. A neighbour that stops
    /// moves its load here with no storm, if it leads only a few busy partitions.
    pub(crate) fn is_recovering(&self, is_after_failure: bool, view: View) -> bool {
        let now = view.now();
        self.storm(now) > Storm::None && (is_after_failure || self.outages.is_under_way(view))
            || now < self.taking_over_until
            || self.outages.shifts_load(now)
    }

    pub(super) fn read(&self, view: View) -> Pressure {
        Pressure {
            supply: supply(view),
            lateness: lateness(view),
            shortage: self.shortage.div_duration_f64(MEMORY),
            was_scarce: view.now() < self.scarce_until,
            storm: self.storm(view.now()),
            is_outage: self.outages.is_under_way(view),
            is_outage_new: self.outages.has_changed_within(LONGEST_HOLD, view.now()),
            outage_at: self.outages.changed_at().unwrap_or_default(),
            routine_limit: self.routine_limit,
        }
    }

    fn storm(&self, now: Instant) -> Storm {
        if now < self.storm_until.min(self.hold_until) {
            Storm::Breaking
        } else if self.storm_until > Instant(0) && now < self.storm_until + AFTERMATH {
            Storm::Fading
        } else {
            Storm::None
        }
    }
}

fn lateness(view: View) -> Option<Duration> {
    view.is_short_of_cpu(view.me().node).then(|| view.margin(&[]))
}
