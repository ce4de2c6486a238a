//! What is known about one other node.

use std::time::Duration;

use edgeward_paxos::Member;
use edgeward_topology::ZoneId;

use super::{Arrival, Route, TimeoutMargin};
use crate::Instant;
use crate::frame::{Header, Health, Lane, Load, Pace, PeerMessage};
use crate::time::ms;

/// How often a heartbeat is sent on an idle link, and how long a silence means death. A little
/// under a whole number of ticks, so that a tick that comes early does not skip a heartbeat.
const NEAR: (Duration, Duration) = (ms(35), ms(125));
const FAR: (Duration, Duration) = (ms(75), ms(260));
const SLOW: (Duration, Duration) = (ms(990), ms(3500));
/// Allowed for a first connection, besides its round trips.
const CONNECTING: Duration = ms(500);
/// A move between zones has its old and new members watch each other for a second or two. That is
/// not worth connections, which would outlive it by minutes.
const PASSING: Duration = ms(4000);
/// Heartbeats are spaced further by one part in this many of their receiver's timeout margin. They
/// are much of the work of a starved machine.
const MARGIN_PER_SPACING: u32 = 4;
const RUNS_KEPT: usize = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Liveness {
    /// Not watched, or not for long enough.
    Unknown,
    Up,
    Down,
}

pub(super) struct Peer {
    /// With the disk that the incarnation records give it. Frames from any other are ignored.
    pub(super) member: Member,
    pub(super) boot: u32,
    pub(super) health: Health,
    pub(super) in_doubt: bool,
    pub(super) load: Load,
    pub(super) round_trip: Duration,
    pub(super) zone: ZoneId,
    /// Whether it is in this node's zone.
    pub(super) near: bool,
    pub(super) removed: bool,
    /// The checksum of its incarnation records, and of the last that we took in whole.
    pub(super) incarnations_checksum: u32,
    pub(super) incarnations_known: u32,
    pub(super) tell_incarnations_at: Instant,

    pub(super) liveness: Liveness,
    pub(super) liveness_since: Instant,
    /// Whether it is up, and was down before.
    pub(super) returned: bool,
    /// Whether it is down after having been up, or for its silence.
    has_failed: bool,
    heard_at: Option<Instant>,
    /// Silence before this is not held against it, because it had not been asked to speak.
    excused_until: Instant,
    watched_since: Instant,
    /// When a watch was last asked for.
    watched_at: Instant,
    silent: bool,
    pub(super) margin: TimeoutMargin,
    /// The timeout margin that we last told it of, and that it last told us of.
    margin_given: Duration,
    margin_received: Duration,

    /// How closely we watch it, and the most asked for in this sweep and the last.
    pub(super) wanted: Pace,
    wanted_lately: [Pace; 2],
    /// How closely it watches us.
    pub(super) asked: Pace,
    pub(super) in_touch: bool,

    /// When a frame last came straight from it, which shows that there is a connection.
    pub(super) heard_directly_at: Option<Instant>,
    pub(super) knock_at: Instant,
    /// Whether others' frames are queued for it, which must not be wrapped a second time.
    pub(super) carries_relays: bool,

    pub(super) run_id: u32,
    /// The highest sequence number heard, and a bit for each of the 64 up to it.
    heard: (u64, u64),
    /// The same for its last few other runs, whose frames may still be on their way.
    heard_before: Vec<(u32, (u64, u64))>,
    sent: u64,
    pub(super) sent_at: Instant,
    pub(super) queued: bool,
    /// Whether all that is queued is in no hurry.
    pub(super) can_wait: bool,
    pub(super) queues: [Vec<PeerMessage>; 2],
}

impl Peer {
    pub(super) fn new(member: Member) -> Self {
        Self {
            member,
            boot: 0,
            health: Health::Well,
            in_doubt: false,
            load: Load::default(),
            round_trip: Duration::ZERO,
            zone: ZoneId::default(),
            near: false,
            removed: false,
            incarnations_checksum: 0,
            incarnations_known: 0,
            tell_incarnations_at: Instant(0),
            liveness: Liveness::Unknown,
            liveness_since: Instant(0),
            returned: false,
            has_failed: false,
            heard_at: None,
            excused_until: Instant(0),
            watched_since: Instant(0),
            watched_at: Instant(0),
            silent: false,
            margin: TimeoutMargin::default(),
            margin_given: Duration::ZERO,
            margin_received: Duration::ZERO,
            wanted: Pace::None,
            wanted_lately: [Pace::None; 2],
            asked: Pace::None,
            in_touch: false,
            heard_directly_at: None,
            knock_at: Instant(0),
            carries_relays: false,
            run_id: 0,
            heard: (0, 0),
            heard_before: Vec::new(),
            sent: 0,
            sent_at: Instant(0),
            queued: false,
            can_wait: false,
            queues: Default::default(),
        }
    }

    pub(super) fn was_heard(&self) -> bool {
        self.heard_at.is_some()
    }

    /// Its own timeout margin or this node's, since what starves one often starves the other.
    pub(super) fn timeout_margin(&self, own: TimeoutMargin, now: Instant) -> Duration {
        self.margin.max(own).left(now)
    }

    pub(super) fn was_just_heard(&self, now: Instant, own: TimeoutMargin) -> bool {
        let timeout = self.timing(Pace::Fast).1 + self.timeout_margin(own, now);
        self.liveness == Liveness::Up && self.heard_at.is_some_and(|at| now - at < timeout * 2 / 3)
    }

    /// Whether it is watched for more than a passing reason, or may only have lost its gateway.
    pub(super) fn deserves_connection(&self, now: Instant) -> bool {
        // A watch lingers on a quiet node, so its age counts only up to its last use.
        let used_at = if self.queues.iter().all(Vec::is_empty) { self.watched_at } else { now };
        self.wanted != Pace::None
            && (used_at - self.watched_since >= PASSING || self.liveness == Liveness::Down)
    }

    pub(super) fn deaf_to_it(&self) -> bool {
        self.silent
    }

    /// Returns whether the watch became closer, which the peer must be told.
    pub(super) fn watch(&mut self, pace: Pace, now: Instant) -> bool {
        (self.wanted_lately[0], self.watched_at) = (self.wanted_lately[0].max(pace), now);
        if pace <= self.wanted {
            return false;
        }
        let connecting = if self.liveness == Liveness::Up { Duration::ZERO } else { CONNECTING };
        let trips = if self.liveness == Liveness::Up { 1 } else { 4 };
        self.excused_until = now + connecting + self.round_trip * trips;
        if self.wanted == Pace::None {
            self.watched_since = now;
        }
        self.wanted = pace;
        true
    }

    pub(super) fn relax(&mut self) {
        let [this_sweep, last_sweep] = self.wanted_lately;
        // Forgotten, a dead peer would count as up, and be chosen again and again.
        let least = if self.liveness == Liveness::Down { Pace::Slow } else { Pace::None };
        self.wanted = if self.removed { Pace::None } else { this_sweep.max(last_sweep).max(least) };
        self.wanted_lately = [Pace::None, this_sweep];
        if self.wanted == Pace::None {
            (self.liveness, self.silent) = (Liveness::Unknown, false);
        }
    }

    pub(super) fn stay_in_touch(&mut self) -> bool {
        self.in_touch = self.wanted.max(self.asked) != Pace::None;
        self.in_touch
    }

    /// What was heard from the old disk says nothing of the new one.
    pub(super) fn change_disk(&mut self, member: Member) {
        if std::mem::replace(&mut self.member, member) != member {
            self.remember_run();
            (self.heard_at, self.in_doubt) = (None, false);
        }
    }

    pub(super) fn hear(&mut self, header: &Header, route: Route, now: Instant) -> Arrival {
        if self.removed || header.from != self.member {
            return Arrival::Ignored;
        }
        if !self.was_heard() || header.run_id != self.run_id {
            // A higher boot count proves a restart. Otherwise there is no telling a late frame from
            // a new process, so the one that is speaking keeps the name until it falls silent.
            let restarted = header.position.boot > self.boot;
            if !restarted && self.heard_at.is_some_and(|at| now - at < NEAR.1) {
                return Arrival::Ignored;
            }
            self.change_run(header.run_id);
            (self.boot, self.asked) = (header.position.boot, Pace::None);
        }
        self.note_delay(header, now);
        self.heard_at = Some(now);
        if route == Route::Direct {
            self.heard_directly_at = Some(now);
        }
        let is_newest = header.sequence > self.heard.0;
        if is_newest {
            (self.boot, self.health, self.load) =
                (header.position.boot, header.health, header.load);
            (self.asked, self.silent, self.incarnations_checksum) =
                (header.wants, false, header.incarnations_checksum);
            (self.margin_received, self.in_doubt) = (ms(header.margin_ms.into()), header.in_doubt);
            // A link that works only one way is of no use. A peer that does not watch us cannot
            // know that it is deaf, but we can, once we have been calling to it for long enough.
            let is_overdue = self.liveness == Liveness::Down || now - self.watched_since > SLOW.1;
            let is_deaf = header.deaf || is_overdue && !header.hears;
            let is_up = header.health != Health::Unwell && !is_deaf;
            if self.wanted != Pace::None {
                self.pronounce(if is_up { Liveness::Up } else { Liveness::Down }, now);
            }
        }
        self.note_sequence(header.sequence)
    }

    /// Returns whether it has just been found to be down.
    pub(super) fn judge(&mut self, now: Instant, own: TimeoutMargin) -> bool {
        let (last, margin) = (self.heard_at.unwrap_or_default(), self.timeout_margin(own, now));
        if now - last > SLOW.1 + margin {
            self.asked = Pace::None;
        }
        let silence = now - last.max(self.excused_until);
        if self.wanted == Pace::None || silence <= self.timing(self.wanted).1 + margin {
            return false;
        }
        (self.silent, self.has_failed) = (true, true);
        self.pronounce(Liveness::Down, now)
    }

    /// When it will be found to be down, unless it is heard first.
    pub(super) fn liveness_deadline(&self, now: Instant, own: TimeoutMargin) -> Option<Instant> {
        let last = self.heard_at.filter(|_| self.liveness == Liveness::Up)?.max(self.excused_until);
        Some(last + self.timing(self.wanted).1 + self.timeout_margin(own, now) + ms(1))
    }

    pub(super) fn is_heartbeat_due(&self, now: Instant) -> bool {
        // Asking to be told often takes only a rare reminder, unless there has been no answer.
        let reminder = match (self.wanted, self.liveness) {
            (Pace::Fast, Liveness::Unknown | Liveness::Down) => Pace::Fast,
            (wanted, _) => wanted.min(Pace::Slow),
        };
        let pace = self.asked.max(reminder);
        pace != Pace::None && now - self.sent_at >= self.spacing(pace, self.margin_received)
    }

    /// Fills in the header's fields that are about this peer.
    pub(super) fn address(&mut self, header: Header, lane: Lane, now: Instant) -> Header {
        self.margin_given = self.margin.left(now);
        let sequence = match lane {
            Lane::Bulk => 0,
            Lane::Commit => {
                (self.sent, self.sent_at, self.queued) = (self.sent + 1, now, false);
                self.sent
            }
        };
        let hears = self.heard_at.is_some_and(|at| now - at < SLOW.1 + self.margin_given);
        let (wants, margin_ms) = (self.wanted, self.margin_given.as_millis() as u16);
        Header { sequence, wants, margin_ms, deaf: self.silent, hears, ..header }
    }

    /// Real failures must add no timeout margin. So a restart does not count, nor the part of a
    /// silence that lost frames explain: behind a cut link a peer goes on sending at its usual
    /// pace.
    fn note_delay(&mut self, header: &Header, now: Instant) {
        let is_next = self.heard.0 > 0 && header.sequence > self.heard.0;
        if let Some(last) = self.heard_at.filter(|_| is_next && self.wanted == Pace::Fast) {
            let missing = (header.sequence - self.heard.0 - 1).min(u16::MAX.into()) as u32;
            let explained = self.spacing(Pace::Fast, self.margin_given) * (1 + 2 * missing);
            self.margin.note_delay(now - (last.max(self.excused_until) + explained), now);
        }
    }

    fn spacing(&self, pace: Pace, margin: Duration) -> Duration {
        self.timing(pace).0 + margin / MARGIN_PER_SPACING
    }

    fn timing(&self, pace: Pace) -> (Duration, Duration) {
        match pace {
            Pace::Fast if self.near => NEAR,
            Pace::Fast => FAR,
            Pace::Slow | Pace::None => SLOW,
        }
    }

    fn pronounce(&mut self, liveness: Liveness, now: Instant) -> bool {
        let is_news = liveness != self.liveness;
        if is_news {
            // One that is first met while it starts has not failed, as far as we know.
            self.returned = self.liveness == Liveness::Down && self.has_failed;
            self.has_failed = self.liveness == Liveness::Up || self.silent;
            (self.liveness, self.liveness_since) = (liveness, now);
        }
        is_news
    }

    fn change_run(&mut self, run_id: u32) {
        let known = self.heard_before.extract_if(.., |(other, _)| *other == run_id).next();
        self.remember_run();
        (self.run_id, self.heard) = known.unwrap_or((run_id, (0, 0)));
    }

    fn remember_run(&mut self) {
        if self.was_heard() {
            self.heard_before.insert(0, (self.run_id, self.heard));
            self.heard_before.truncate(RUNS_KEPT);
        }
    }

    fn note_sequence(&mut self, sequence: u64) -> Arrival {
        let shifted = |bits: u64, by: u64| if by < 64 { bits << by } else { 0 };
        let (highest, bits) = self.heard;
        if sequence > highest {
            self.heard = (sequence, shifted(bits, sequence - highest) | 1);
            return Arrival::New;
        }
        let bit = shifted(1, highest - sequence);
        self.heard.1 |= bit;
        if sequence == 0 || bit == 0 || bits & bit != 0 { Arrival::Repeated } else { Arrival::New }
    }
}
