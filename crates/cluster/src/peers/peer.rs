//! What is known about one other node.

use std::time::Duration;

use edgeward_paxos::Member;
use edgeward_schema::{Header, Health, LinkReport, Load, Pace};

use super::runs::{Arrival, Runs};
use super::timeout_margin::TimeoutMargin;
use crate::time::{Instant, ms};

/// How often a heartbeat is sent on an idle link, and how long a silence means death. Each spacing is
/// a little under a whole number of ticks, so that a tick that comes early does not skip a heartbeat.
const NEAR: (Duration, Duration) = (ms(35), ms(125));
const FAR: (Duration, Duration) = (ms(75), ms(260));
const SLOW: (Duration, Duration) = (ms(990), ms(3500));
/// Allowed for a first connection, besides its round trips.
const CONNECTING: Duration = ms(500);
/// A connection is counted on for this long after it last delivered a frame.
const CONNECTED_FOR: Duration = ms(20_000);
/// A move between zones has its old and new members monitor each other for a second or two. That is
/// not worth connections, which would outlive it by minutes.
const PASSING: Duration = ms(4000);
/// Heartbeats are spaced further by one part in this many of their receiver's timeout margin. They are
/// much of the work of a starved machine.
const MARGIN_PER_SPACING: u32 = 4;

/// How a frame came.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Route {
    /// On a connection from its sender.
    Direct,
    /// Through a gateway.
    Relayed,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) enum Liveness {
    /// It is not monitored, or has not been for long enough.
    #[default]
    Unknown,
    Up,
    Down,
}

/// Where the topology puts a peer.
#[derive(Clone, Copy, Default)]
pub(super) struct Place {
    pub(super) round_trip: Duration,
    /// Whether it is in this node's zone.
    pub(super) is_near: bool,
    pub(super) is_removed: bool,
}

/// What a peer's newest header said of it.
#[derive(Clone, Copy, Default)]
pub(super) struct Report {
    pub(super) boot: u32,
    pub(super) health: Health,
    pub(super) in_doubt: bool,
    pub(super) load: Load,
    pub(super) incarnations_checksum: u32,
}

/// What a node knows about one other node.
pub struct Peer {
    /// With its latest disk. Frames from any other disk are ignored.
    member: Member,
    place: Place,
    report: Report,
    judgement: Judgement,
    monitor: Monitor,
    margins: Margins,
    runs: Runs,
    /// When a frame last came from this disk, and when one last came straight from the node.
    heard_at: Option<Instant>,
    heard_directly_at: Option<Instant>,
    sent_at: Instant,
}

#[derive(Default)]
struct Judgement {
    liveness: Liveness,
    since: Instant,
    /// Whether it is up, and had failed before.
    has_returned: bool,
    /// Whether it is down after having been up, or for its silence.
    has_failed: bool,
    /// Whether it has been silent for longer than its timeout.
    is_silent: bool,
}

#[derive(Default)]
struct Monitor {
    /// How closely this node monitors it, and the most that was asked for in this sweep and the last.
    wanted: Pace,
    wanted_lately: [Pace; 2],
    /// How closely it monitors this node.
    asked: Pace,
    since: Instant,
    /// When monitoring was last asked for.
    renewed_at: Instant,
    /// Silence before this is not held against it, because it had not been asked to speak.
    excused_until: Instant,
}

#[derive(Default)]
struct Margins {
    /// For its late heartbeats.
    earned: TimeoutMargin,
    /// The margin that this node last told it of, and that it last told this node of.
    given: Duration,
    received: Duration,
}

impl Peer {
    pub(super) fn new(member: Member) -> Self {
        let (place, report, judgement, monitor, margins, runs, sent_at) = Default::default();
        let (heard_at, heard_directly_at) = (None, None);
        Self {
            member,
            place,
            report,
            judgement,
            monitor,
            margins,
            runs,
            heard_at,
            heard_directly_at,
            sent_at,
        }
    }

    #[inline]
    pub(super) fn member(&self) -> Member {
        self.member
    }

    #[inline]
    pub(super) fn place(&self) -> Place {
        self.place
    }

    pub(super) fn set_place(&mut self, place: Place) {
        self.place = place;
    }

    pub(super) fn report(&self) -> &Report {
        &self.report
    }

    #[inline]
    pub(super) fn liveness(&self) -> Liveness {
        self.judgement.liveness
    }

    pub(crate) fn is_down(&self) -> bool {
        self.liveness() == Liveness::Down
    }

    /// Its boot count, if this disk has been heard from.
    pub(crate) fn boot(&self) -> Option<u32> {
        self.heard_at.map(|_| self.report.boot)
    }

    /// Whether it can pass frames on, even if it is still checking its disk or has no room there.
    pub(super) fn is_only_unwell(&self) -> bool {
        self.report.health == Health::Unwell && !self.is_silent() && !self.place.is_removed
    }

    /// Whether this node monitors it, or it monitors this node.
    pub fn is_in_touch(&self) -> bool {
        self.monitor.wanted.max(self.monitor.asked) != Pace::None
    }

    /// How long its liveness has been what it is.
    pub(super) fn judged_for(&self, now: Instant) -> Duration {
        now - self.judgement.since
    }

    pub(super) fn has_returned(&self) -> bool {
        self.judgement.has_returned
    }

    pub(super) fn is_silent(&self) -> bool {
        self.judgement.is_silent
    }

    /// `None` until this disk has been heard from.
    pub(super) fn run_id(&self) -> Option<u32> {
        self.runs.run_id()
    }

    pub(super) fn is_monitored(&self) -> bool {
        self.monitor.wanted != Pace::None
    }

    /// How closely it monitors this node.
    pub(super) fn asked(&self) -> Pace {
        self.monitor.asked
    }

    pub(crate) fn earned_margin(&self) -> TimeoutMargin {
        self.margins.earned
    }

    /// Its own margin or this node's, since what starves one often starves the other.
    pub(super) fn margin(&self, own: TimeoutMargin, now: Instant) -> Duration {
        self.margins.earned.max(own).left(now)
    }

    pub(crate) fn was_just_heard(&self, now: Instant, own: TimeoutMargin) -> bool {
        let timeout = self.timing(Pace::Fast).1 + self.margin(own, now);
        self.liveness() == Liveness::Up
            && self.heard_at.is_some_and(|at| now - at < timeout * 2 / 3)
    }

    pub(crate) fn is_connected(&self, now: Instant) -> bool {
        self.heard_directly_at.is_some_and(|at| now - at < CONNECTED_FOR)
    }

    /// Whether it is monitored for more than a passing reason, or may only have lost its gateway.
    pub fn deserves_connection(&self, has_messages: bool, now: Instant) -> bool {
        // Monitoring lingers on a quiet node, so its age counts only up to its last use.
        let used_at = if has_messages { now } else { self.monitor.renewed_at };
        self.is_monitored()
            && (used_at - self.monitor.since >= PASSING || self.liveness() == Liveness::Down)
    }

    /// Returns whether the monitoring became closer, which the peer must be told.
    pub(super) fn monitor(&mut self, pace: Pace, now: Instant) -> bool {
        let monitor = &mut self.monitor;
        (monitor.wanted_lately[0], monitor.renewed_at) = (monitor.wanted_lately[0].max(pace), now);
        if pace <= monitor.wanted {
            return false;
        }
        monitor.excused_until = match self.judgement.liveness {
            Liveness::Up => now + self.place.round_trip,
            Liveness::Unknown | Liveness::Down => now + CONNECTING + self.place.round_trip * 4,
        };
        if std::mem::replace(&mut monitor.wanted, pace) == Pace::None {
            monitor.since = now;
        }
        true
    }

    /// Lowers the pace to the closest that was asked for in the last two sweeps.
    pub(super) fn relax(&mut self) {
        let [this_sweep, last_sweep] = self.monitor.wanted_lately;
        // If it were forgotten, a dead peer would count as up, and be chosen again and again.
        let least = if self.liveness() == Liveness::Down { Pace::Slow } else { Pace::None };
        let wanted = this_sweep.max(last_sweep).max(least);
        self.monitor.wanted = if self.place.is_removed { Pace::None } else { wanted };
        self.monitor.wanted_lately = [Pace::None, this_sweep];
        if !self.is_monitored() {
            (self.judgement.liveness, self.judgement.is_silent) = (Liveness::Unknown, false);
        }
    }

    /// What was heard from the old disk says nothing of the new one.
    pub(super) fn change_disk(&mut self, member: Member) {
        if std::mem::replace(&mut self.member, member) != member {
            self.runs.end_current();
            (self.heard_at, self.report.in_doubt) = (None, false);
        }
    }

    pub(super) fn hear(&mut self, header: &Header, route: Route, now: Instant) -> Arrival {
        if self.place.is_removed || header.from != self.member {
            return Arrival::Ignored;
        }
        if self.run_id() != Some(header.run_id) {
            // A higher boot count proves a restart. Otherwise there is no telling a late frame from
            // a new process, so the one that is speaking keeps the name until it falls silent.
            let has_restarted = header.position.boot > self.report.boot;
            if !has_restarted && self.heard_at.is_some_and(|at| now - at < NEAR.1) {
                return Arrival::Ignored;
            }
            self.runs.switch_to(header.run_id);
            (self.report.boot, self.monitor.asked) = (header.position.boot, Pace::None);
        }
        self.note_delay(header.sequence, now);
        self.heard_at = Some(now);
        if route == Route::Direct {
            self.heard_directly_at = Some(now);
        }
        if header.sequence > self.runs.highest() {
            self.believe(header, now);
        }
        self.runs.see(header.sequence)
    }

    /// Returns whether it has just been found to be down.
    pub(super) fn judge(&mut self, now: Instant, own: TimeoutMargin) -> bool {
        let (last, margin) = (self.heard_at.unwrap_or_default(), self.margin(own, now));
        if now - last > SLOW.1 + margin {
            self.monitor.asked = Pace::None;
        }
        let silence = now - last.max(self.monitor.excused_until);
        if !self.is_monitored() || silence <= self.timing(self.monitor.wanted).1 + margin {
            return false;
        }
        (self.judgement.is_silent, self.judgement.has_failed) = (true, true);
        self.judgement.set(Liveness::Down, now)
    }

    /// When it will be found to be down, unless it is heard first.
    pub(super) fn timeout_at(&self, now: Instant, own: TimeoutMargin) -> Option<Instant> {
        let last = self.heard_at.filter(|_| self.liveness() == Liveness::Up)?;
        let timeout = self.timing(self.monitor.wanted).1 + self.margin(own, now);
        Some(last.max(self.monitor.excused_until) + timeout + ms(1))
    }

    pub(super) fn is_heartbeat_due(&self, now: Instant) -> bool {
        // Asking to be told often takes only a rare reminder, unless there has been no answer.
        let reminder = match (self.monitor.wanted, self.liveness()) {
            (Pace::Fast, Liveness::Unknown | Liveness::Down) => Pace::Fast,
            (wanted, _) => wanted.min(Pace::Slow),
        };
        let pace = self.monitor.asked.max(reminder);
        pace != Pace::None && now - self.sent_at >= self.spacing(pace, self.margins.received)
    }

    /// What the next frame tells it about the link.
    pub fn link_report(&self, now: Instant) -> LinkReport {
        let margin = self.margins.earned.left(now);
        LinkReport {
            wants: self.monitor.wanted,
            margin_ms: margin.as_millis() as u16,
            deaf: self.is_silent(),
            hears: self.heard_at.is_some_and(|at| now - at < SLOW.1 + margin),
        }
    }

    pub(super) fn on_sent(&mut self, now: Instant) {
        (self.sent_at, self.margins.given) = (now, self.margins.earned.left(now));
    }

    /// Takes in the newest header.
    fn believe(&mut self, header: &Header, now: Instant) {
        let Header { position, health, in_doubt, load, incarnations_checksum, link, .. } = *header;
        self.report = Report { boot: position.boot, health, in_doubt, load, incarnations_checksum };
        (self.monitor.asked, self.margins.received) = (link.wants, ms(link.margin_ms.into()));
        self.judgement.is_silent = false;
        // A link that works only one way is of no use. A peer that does not monitor this node cannot
        // know that it is deaf, but this node can, once it has been calling for long enough.
        let is_overdue = self.liveness() == Liveness::Down || now - self.monitor.since > SLOW.1;
        let is_up = health != Health::Unwell && !link.deaf && (link.hears || !is_overdue);
        if self.is_monitored() {
            self.judgement.set(if is_up { Liveness::Up } else { Liveness::Down }, now);
        }
    }

    /// Real failures must add no margin. So a restart does not count, nor does the part of a silence
    /// that lost frames explain: behind a cut link a peer goes on sending at its usual pace.
    fn note_delay(&mut self, sequence: u64, now: Instant) {
        let highest = self.runs.highest();
        let is_next = highest > 0 && sequence > highest;
        if let Some(last) = self.heard_at.filter(|_| is_next && self.monitor.wanted == Pace::Fast) {
            let missing = (sequence - highest - 1).min(u16::MAX.into()) as u32;
            let explained = self.spacing(Pace::Fast, self.margins.given) * (1 + 2 * missing);
            let expected_at = last.max(self.monitor.excused_until) + explained;
            self.margins.earned.note_delay(now - expected_at, now);
        }
    }

    fn spacing(&self, pace: Pace, margin: Duration) -> Duration {
        self.timing(pace).0 + margin / MARGIN_PER_SPACING
    }

    fn timing(&self, pace: Pace) -> (Duration, Duration) {
        match pace {
            Pace::Fast if self.place.is_near => NEAR,
            Pace::Fast => FAR,
            Pace::Slow | Pace::None => SLOW,
        }
    }
}

impl Judgement {
    /// Returns whether that is a change.
    fn set(&mut self, liveness: Liveness, now: Instant) -> bool {
        let is_news = liveness != self.liveness;
        if is_news {
            // A peer that is first met while it starts has not failed, as far as this node knows.
            self.has_returned = self.liveness == Liveness::Down && self.has_failed;
            self.has_failed = self.liveness == Liveness::Up || self.is_silent;
            (self.liveness, self.since) = (liveness, now);
        }
        is_news
    }
}
