//! The time of day by which keys and tokens expire, and which no one zone's clocks can move.
//!
//! **The rule: wall clocks move it by a minute at most from what monotonic clocks have counted, unless an
//! operator accepts more.** Those are this node's own, its host's, or its peers' if it has just started or was suspended.
//! The minute is for all steps together, apart from drift.
//!
//! No monotonic clock has counted a time for which every node was off, so the clocks that show its end are only
//! *vouched* for. Whatever can be undone goes by them, and nothing ends by them alone. There is no agreed time meanwhile.
//!
//! A disk that missed a correction of all clocks is ahead. So **no one disk's time ends a key, or reaches another disk,**
//! unless most zones' clocks have passed it.
//!
//! The agreed time is the monotonic clock plus an offset. Every few seconds a node polls some wall
//! clocks in every zone. As in NTP, each reply bounds that clock's offset from both sides, because
//! the clock was read between the request and the reply. A zone vouches for a bound if most of its
//! polled nodes do, and the offset changes only if most of all zones vouch that it is too low, or
//! that it is too high. A node or a zone that does not answer vouches for nothing, but still counts.
//!
//! Where there are many zones, it polls a *sample* of them, and all only if one of those disagrees with it.

#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::time::Duration;

use edgeward_schema::TimeReply;
use edgeward_topology::NodeId;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::time::{Instant, LATEST_MS, Now, ms};
use crate::timeouts;

/// How far apart polls are while this node's wall clock shows the agreed time.
const POLL_EVERY: Duration = ms(10_000);
/// How far apart they are otherwise. A reply that comes after the next poll has begun is dropped.
const POLL_IN_DOUBT_EVERY: Duration = ms(2000);
/// With more zones than this, a sample has its own and a few others.
const FEW_ZONES: usize = 8;
const SAMPLED_ZONES: usize = 3;
/// In a sample, so many nodes speak for its own zone, itself included.
const SAMPLED_NEIGHBOURS: usize = 3;
/// A sampled zone disagrees if its clocks are further off than this.
const DRIFT_MS: u64 = 50;
/// Two times that differ by no more than this count as the same.
const TOLERANCE_MS: u64 = 1000;
/// A longer gap between the last time on the disk and the first agreed one may hide a jump.
const BRIEF_RESTART_MS: u64 = 60_000;
/// A longer step of the wall clocks, either way, is refused.
pub const LONGEST_TIME_STEP_MS: u64 = 60_000;
/// Wall clocks may drift from monotonic ones by one part in so many, which is twice what NTP corrects.
const DRIFT_ONE_IN: u64 = 1000;

/// One node's estimate of the cluster's time.
pub struct AgreedTime {
    me: NodeId,
    /// Added to the monotonic clock, this gives milliseconds since 1970.
    offset_ms: i64,
    standing: Standing,
    poll: Option<Poll>,
    least: Least,
    /// When the time last jumped ahead, in milliseconds of the monotonic clock. It may be before the start.
    jumped_at_ms: Option<i64>,
    /// Whether it has heard of earlier jumps from a peer that has an agreed time.
    knows_past_jumps: bool,
    /// The offset when it was last agreed, or else the disk's, and by how much it may grow unremarked.
    steady: Option<(i64, u64)>,
    /// The offset that most zones' wall clocks call for in vain, by this poll or the last.
    refused_offset_ms: Option<i64>,
    /// The offset that an operator last gave.
    accepted_offset_ms: Option<i64>,
    /// The offset that an earlier run had agreed on, as its host has counted it since.
    inherited_offset_ms: Option<i64>,
    /// The least that it can be by most of the wall clocks that answered the last poll.
    heard_offset_ms: Option<i64>,
}

/// The least that the offset can be, by the last agreed times on disks.
#[derive(Default)]
struct Least {
    /// By this disk or any peer's.
    heard: Option<i64>,
    /// By this disk alone, or by any that most zones' clocks have passed.
    own: Option<i64>,
    /// By most disks of its zone, or by any that most zones' clocks have passed.
    sure: Option<i64>,
}

enum Standing {
    /// The offset is that of this node's own wall clock, or is bounded only loosely.
    /// If most zones' clocks are too far ahead of the time reached, it is theirs, and `is_vouched`.
    Guessed { since: Instant, is_vouched: bool },
    /// Most zones have confirmed the offset, to this node or to a peer. The monotonic clock keeps
    /// it right from then on, even if they cannot be reached.
    Agreed { anchor: Anchor },
}

/// The offset from which all steps are measured. It follows the agreed one as fast as clocks drift.
#[derive(Clone, Copy)]
struct Anchor {
    offset_ms: i64,
    at: Instant,
}

/// Only replies to one poll are compared, so that clocks which were wrong one after the other do
/// not pass for a majority.
struct Poll {
    began_at: Instant,
    asked_at: Instant,
    /// The nodes that are polled in each zone.
    zones: Vec<Vec<NodeId>>,
    is_sample: bool,
    /// Whether a zone of the sample disagrees.
    is_disputed: bool,
    /// Whether it has shown a step that is refused.
    is_refused: bool,
    wall_clocks: BTreeMap<NodeId, Bounds>,
    /// The peers' agreed times, but for those whose lead over this node's may be due to a jump of their own.
    kept_times: BTreeMap<NodeId, Bounds>,
    /// The least offset that each node has counted.
    counted: BTreeMap<NodeId, Bounds>,
}

enum Verdict {
    Follow,
    /// They call for this offset, and only an outage could explain it.
    Vouch(i64),
    /// They call for this offset.
    Refuse(i64),
}

/// The least and the most that an offset can be.
#[derive(Clone, Copy)]
struct Bounds {
    least: i64,
    most: i64,
}

impl AgreedTime {
    pub(crate) fn new(me: NodeId, now: Now) -> Self {
        let standing = Standing::Guessed { since: now.instant, is_vouched: false };
        let offset_ms = offset_ms(now.unix_ms, now.instant);
        Self {
            me,
            offset_ms,
            standing,
            poll: None,
            least: Least::default(),
            jumped_at_ms: None,
            knows_past_jumps: false,
            steady: None,
            refused_offset_ms: None,
            accepted_offset_ms: None,
            inherited_offset_ms: None,
            heard_offset_ms: None,
        }
    }

    /// Takes the last time that this node's disk has, or its host.
    pub fn on_restart(&mut self, reached_ms: Option<u64>, now: Instant) {
        self.on_reached(reached_ms, now);
        self.least.own = self.least.own.max(reached_ms.map(|it| offset_ms(it, now)));
        self.steady = self.least.heard.map(|it| (it, BRIEF_RESTART_MS));
    }

    /// Takes the agreed time of an earlier run, which its host has counted on as that run would have.
    pub fn inherit(&mut self, agreed_ms: u64, now: Instant) {
        self.inherited_offset_ms = Some(offset_ms(agreed_ms, now));
    }

    /// How long ago the agreed time last jumped ahead, or may have.
    pub fn since_jump_ms(&self, now: Instant) -> Option<u64> {
        self.jumped_at_ms.map(|it| (now.0 / 1000).saturating_sub_signed(it))
    }

    /// By how much most zones' clocks have jumped ahead without it, and what they read.
    pub fn refused_jump(&self, now: Instant) -> Option<(i64, u64)> {
        let (to_ms, from_ms) = self.refused_offset_ms.zip(self.counted_offset_ms())?;
        Some((to_ms - from_ms, (now.0 / 1000).saturating_add_signed(to_ms)))
    }

    /// Takes an operator's word that it is now `unix_ms`. For the rest of this run, most zones' clocks are
    /// followed whenever they agree with that. While it has no agreed time, so are its own zone's.
    pub fn accept(&mut self, unix_ms: u64, now: Instant) {
        self.accepted_offset_ms = Some(offset_ms(unix_ms, now));
        self.follow_majority(now);
    }

    fn on_jump(&mut self, ago_ms: u64, now: Instant) {
        let at_ms = ((now.0 / 1000) as i64).saturating_sub_unsigned(ago_ms);
        self.jumped_at_ms = self.jumped_at_ms.max(Some(at_ms));
    }

    /// Takes a disk's or a peer's word that a time has come.
    fn on_reached(&mut self, reached_ms: Option<u64>, now: Instant) {
        self.least.heard = self.least.heard.max(reached_ms.map(|it| offset_ms(it, now)));
    }

    /// The agreed time, or else the last one from before the start and what has passed since the
    /// start. Slow wall clocks cannot set it back, so a token that has expired stays so.
    pub fn reached_ms(&self, now: Instant) -> Option<u64> {
        Some((now.0 / 1000).saturating_add_signed(self.counted_offset_ms()?))
    }

    /// What it logs and tells its peers: the time reached, without what only a peer's disk says.
    pub fn own_ms(&self, now: Instant) -> Option<u64> {
        let offset_ms = if self.is_agreed() { self.offset_ms } else { self.least.own? };
        Some((now.0 / 1000).saturating_add_signed(offset_ms))
    }

    /// While it has no agreed time, the time by which keys expire: that which has surely been reached, if most of
    /// the wall clocks that it hears have got as far.
    #[inline]
    pub fn lapsed_ms(&self, now: Instant) -> Option<u64> {
        let heard_offset_ms = self.heard_offset_ms.filter(|_| !self.is_agreed())?;
        Some((now.0 / 1000).saturating_add_signed(heard_offset_ms.min(self.least.sure?)))
    }

    /// While it has no agreed time: what most zones' clocks show, if that is over a minute past the time reached.
    #[inline]
    pub fn vouched_ms(&self, now: Instant) -> Option<u64> {
        matches!(self.standing, Standing::Guessed { is_vouched: true, .. })
            .then(|| self.now_ms(now))
    }

    /// The time that most zones show, agreed or vouched for. It is enough for whatever can be undone.
    #[inline]
    pub fn of_day_ms(&self, now: Instant) -> Option<u64> {
        if self.is_agreed() { Some(self.now_ms(now)) } else { self.vouched_ms(now) }
    }

    fn counted_offset_ms(&self) -> Option<i64> {
        if self.is_agreed() { Some(self.offset_ms) } else { self.least.heard }
    }

    /// Milliseconds since 1970. It is only a guess unless [`Self::is_agreed`].
    pub(crate) fn now_ms(&self, now: Instant) -> u64 {
        (now.0 / 1000).saturating_add_signed(self.offset_ms)
    }

    pub(crate) fn is_agreed(&self) -> bool {
        matches!(self.standing, Standing::Agreed { .. })
    }

    /// Whether the node has only just started, and the other zones may be about to answer.
    pub(crate) fn is_worth_waiting_for(&self, now: Instant) -> bool {
        matches!(self.standing, Standing::Guessed { since, .. } if now - since < timeouts::START)
    }

    /// Returns the nodes that are to be asked for the time now. `choose` gives the nodes to poll in
    /// each zone of the topology, and is called only when a poll begins.
    pub(crate) fn poll(
        &mut self,
        now: Now,
        choose: impl FnOnce() -> Vec<Vec<NodeId>>,
    ) -> Vec<NodeId> {
        let (is_agreed, at) = (self.is_agreed(), now.instant);
        let is_in_doubt = !is_agreed
            || self.refused_offset_ms.is_some()
            || self.now_ms(at).abs_diff(now.unix_ms) > TOLERANCE_MS;
        let period = if is_in_doubt { POLL_IN_DOUBT_EVERY } else { POLL_EVERY };
        // A node that restarts gets the time from the first peer that answers.
        let is_sample_short = self.poll.as_ref().is_some_and(|poll| {
            poll.is_sample
                && (poll.is_disputed || !is_agreed && at - poll.began_at >= timeouts::ASK_AGAIN)
        });
        let may_sample = self.poll.is_none() || !is_in_doubt && !is_sample_short;
        let poll = match &mut self.poll {
            Some(poll) if at - poll.began_at < period && !is_sample_short => {
                let patience = timeouts::ASK_AGAIN * poll.zones.len().div_ceil(FEW_ZONES) as u32;
                if is_agreed || at - poll.asked_at < patience {
                    return Vec::new();
                }
                poll.asked_at = at;
                poll
            }
            poll => {
                self.refused_offset_ms.take_if(|_| poll.as_ref().is_none_or(|it| !it.is_refused));
                self.heard_offset_ms = poll
                    .as_ref()
                    .filter(|_| !is_agreed)
                    .map(|it| Bounds::of_majority(it.wall_clocks.values().copied()).least);
                let sure_offset_ms = poll.as_ref().and_then(|it| it.surely_counted(self.me));
                self.least.sure = self.least.sure.max(sure_offset_ms);
                let own = self.least.own.map(|it| (self.me, Bounds::at_least(it)));
                let wall_clocks = [(self.me, Bounds::of_reading(now.unix_ms, at, at))].into();
                let mut zones = choose();
                let is_sample = may_sample && zones.len() > FEW_ZONES;
                if is_sample {
                    let draw = |node: NodeId| {
                        xxh3_64_with_seed(&node.0.to_le_bytes(), at.0 ^ u64::from(self.me.0))
                    };
                    zones.sort_by_cached_key(|nodes| (!nodes.contains(&self.me), draw(nodes[0])));
                    zones.truncate(1 + SAMPLED_ZONES);
                    zones[0].sort_by_cached_key(|node| (*node != self.me, draw(*node)));
                    zones[0].truncate(SAMPLED_NEIGHBOURS);
                }
                poll.insert(Poll {
                    began_at: at,
                    asked_at: at,
                    zones,
                    is_sample,
                    is_disputed: false,
                    is_refused: false,
                    wall_clocks,
                    kept_times: BTreeMap::new(),
                    counted: own.into_iter().collect(),
                })
            }
        };
        let polled = poll.zones.iter().flatten().copied();
        let silent = polled.filter(|node| !poll.wall_clocks.contains_key(node)).collect();
        // In a cluster of one node, there is no reply to wait for.
        self.follow_majority(at);
        silent
    }

    pub(crate) fn reply(&self, asked_at_us: u64, now: Now) -> TimeReply {
        let agreed_ms = self.is_agreed().then(|| self.now_ms(now.instant));
        let (reached_ms, since_jump_ms) =
            (self.own_ms(now.instant), self.since_jump_ms(now.instant));
        TimeReply { asked_at_us, wall_ms: now.unix_ms, agreed_ms, reached_ms, since_jump_ms }
    }

    pub(crate) fn handle_reply(&mut self, from: NodeId, reply: TimeReply, now: Instant) {
        self.on_reached(reply.reached_ms, now);
        let asked_at = Instant(reply.asked_at_us);
        let is_current = |poll: &&mut Poll| (poll.began_at..=now).contains(&asked_at);
        let Some(poll) = self.poll.as_mut().filter(is_current) else { return };
        poll.wall_clocks.entry(from).or_insert(Bounds::of_reading(reply.wall_ms, asked_at, now));
        poll.counted
            .extend(reply.reached_ms.map(|it| (from, Bounds::at_least(offset_ms(it, now)))));
        if let Some(theirs) = reply.agreed_ms.map(|it| Bounds::of_reading(it, asked_at, now)) {
            let lead_ms = u64::try_from(theirs.least - self.offset_ms).unwrap_or(0);
            if reply.since_jump_ms.is_none_or(|ago_ms| ago_ms >= lead_ms) {
                poll.kept_times.entry(from).or_insert(theirs);
            }
        }
        // A node that restarts in a zone that is cut off can learn the time only from its peers.
        if let Some(agreed_ms) = reply.agreed_ms.filter(|_| !self.is_agreed()) {
            self.knows_past_jumps = true;
            reply.since_jump_ms.into_iter().for_each(|ago_ms| self.on_jump(ago_ms, asked_at));
            self.agree_on(Bounds::of_reading(agreed_ms, asked_at, now), now);
            // The peer may have yet to see a jump that this very poll shows.
            self.look_for_jump(now);
        }
        self.follow_majority(now);
    }

    fn follow_majority(&mut self, now: Instant) {
        let (is_agreed, offset_ms) = (self.is_agreed(), self.offset_ms);
        let Some(poll) = &mut self.poll else { return };
        if poll.is_sample {
            let is_off = |it: Bounds| it.nearest(offset_ms).abs_diff(offset_ms) > DRIFT_MS;
            let is_disputed = poll.by_zone(&poll.wall_clocks).any(is_off);
            poll.is_disputed = is_disputed;
            return;
        }
        let [walls, kept] =
            [&poll.wall_clocks, &poll.kept_times].map(|it| Bounds::of_majority(poll.by_zone(it)));
        let own_zone = poll.zones.iter().position(|nodes| nodes.contains(&self.me));
        let own_walls = own_zone.and_then(|at| poll.by_zone(&poll.wall_clocks).nth(at));
        if let Some((own, accepted_ms)) = own_walls.zip(self.accepted_offset_ms)
            && !is_agreed
            && own.is_precise()
            && own.is_near(accepted_ms)
        {
            self.agree_on(own, now);
        }
        if let Standing::Agreed { anchor } = &mut self.standing {
            anchor.drift_towards(offset_ms, now);
            // So it is for a machine that was frozen, clocks and all.
            let missed_ms = kept.nearest(offset_ms) - offset_ms;
            if !anchor.allows(walls, offset_ms) && missed_ms.unsigned_abs() > TOLERANCE_MS {
                anchor.offset_ms += missed_ms;
                self.move_into(kept);
            }
        }
        let verdict = self.judge(walls);
        match verdict {
            Verdict::Follow => {
                self.agree_on(walls, now);
                self.refused_offset_ms.take_if(|it| !walls.is_near(*it) || walls.is_precise());
            }
            Verdict::Vouch(offset_ms) => self.vouch(walls, offset_ms),
            Verdict::Refuse(offset_ms) => self.refused_offset_ms = Some(offset_ms),
        }
        self.poll.iter_mut().for_each(|it| it.is_refused = !matches!(verdict, Verdict::Follow));
        own_walls.into_iter().for_each(|it| self.fall_back_on_host(it, now));
        self.look_for_jump(now);
    }

    /// The inherited time may have missed a correction. So it counts only once the peers have had their time to
    /// answer, if most clocks of its zone bear it out, and if neither most zones nor a later time reached deny it.
    fn fall_back_on_host(&mut self, own_walls: Bounds, now: Instant) {
        let Some(offset_ms) = self.inherited_offset_ms else { return };
        let is_denied = self.refused_offset_ms.is_some()
            || self.least.heard > Some(offset_ms.saturating_add_unsigned(TOLERANCE_MS));
        // One that is ahead of them would end keys early, and one that is behind would set deadlines early.
        let is_borne_out = own_walls.is_precise()
            && own_walls.nearest(offset_ms).abs_diff(offset_ms) <= TOLERANCE_MS;
        if self.is_agreed() {
            self.inherited_offset_ms = None;
        } else if is_borne_out && !is_denied && !self.is_worth_waiting_for(now) {
            self.agree_on(Bounds { least: offset_ms, most: offset_ms }, now);
        }
    }

    /// Applies the rule to what most zones' wall clocks say.
    fn judge(&self, walls: Bounds) -> Verdict {
        let (Some(poll), Some(counted_ms)) = (&self.poll, self.counted_offset_ms()) else {
            return Verdict::Follow;
        };
        let (is_alone, wanted_ms) =
            (poll.zones.iter().flatten().count() == 1, walls.nearest(counted_ms));
        let is_allowed = match self.standing {
            Standing::Agreed { anchor } => anchor.allows(walls, counted_ms),
            Standing::Guessed { .. } => walls.is_near(counted_ms),
        };
        // A time that goes back ends nothing, and a lone node that was frozen has no peer to tell it so.
        if is_allowed || self.is_accepted(wanted_ms) || is_alone && wanted_ms < counted_ms {
            Verdict::Follow
        } else if wanted_ms > counted_ms && (is_alone || !self.is_agreed()) {
            Verdict::Vouch(wanted_ms)
        } else {
            Verdict::Refuse(wanted_ms)
        }
    }

    fn is_accepted(&self, offset_ms: i64) -> bool {
        self.accepted_offset_ms.is_some_and(|it| it.abs_diff(offset_ms) <= LONGEST_TIME_STEP_MS)
    }

    fn vouch(&mut self, walls: Bounds, wanted_ms: i64) {
        let since = match self.standing {
            Standing::Guessed { since, .. } => since,
            Standing::Agreed { .. } => {
                (self.least.heard, self.heard_offset_ms) = (Some(self.offset_ms), Some(wanted_ms));
                Instant::default()
            }
        };
        (self.least.own, self.least.sure) = (self.least.heard, self.least.heard);
        self.standing = Standing::Guessed { since, is_vouched: true };
        self.refused_offset_ms = Some(wanted_ms);
        self.move_into(walls);
    }

    fn look_for_jump(&mut self, now: Instant) {
        if !self.is_agreed() {
            return;
        }
        // No disk records a jump, so the first nodes of a cluster that starts again must assume one.
        let may_have_missed_one =
            !std::mem::replace(&mut self.knows_past_jumps, true) && self.least.heard.is_some();
        let before = self.steady.replace((self.offset_ms, TOLERANCE_MS));
        let has_grown = |(before_ms, slack_ms): (i64, u64)| {
            self.offset_ms > before_ms.saturating_add_unsigned(slack_ms)
        };
        if may_have_missed_one || before.is_some_and(has_grown) {
            self.on_jump(0, now);
        }
    }

    /// Follows bounds that the rule allows. Only precise ones give an agreed time.
    fn agree_on(&mut self, bounds: Bounds, now: Instant) {
        self.move_into(bounds);
        let offset_ms = self.offset_ms;
        let is_new = match self.standing {
            Standing::Agreed { anchor } => {
                anchor.offset_ms.abs_diff(offset_ms) > LONGEST_TIME_STEP_MS + TOLERANCE_MS
            }
            Standing::Guessed { .. } => bounds.is_precise(),
        };
        if is_new {
            self.standing = Standing::Agreed { anchor: Anchor { offset_ms, at: now } };
        }
    }

    fn move_into(&mut self, bounds: Bounds) {
        let (Bounds { least, most }, is_precise) = (bounds, bounds.is_precise());
        if !(least..=most).contains(&self.offset_ms) {
            // The far end of wide bounds may be a wrong zone's, so only the near end is trusted.
            self.offset_ms =
                if is_precise { least.midpoint(most) } else { self.offset_ms.clamp(least, most) };
        }
    }
}

impl Anchor {
    fn drift_towards(&mut self, offset_ms: i64, now: Instant) {
        let most_ms = (now.max(self.at) - self.at).as_millis() as u64 / DRIFT_ONE_IN;
        self.offset_ms += (offset_ms - self.offset_ms).clamp(-(most_ms as i64), most_ms as i64);
        self.at = self.at + ms(most_ms * DRIFT_ONE_IN);
    }

    /// Whether the agreed offset may step into these bounds.
    fn allows(self, bounds: Bounds, offset_ms: i64) -> bool {
        let wanted_ms = bounds.nearest(offset_ms);
        bounds.is_near(offset_ms)
            && (wanted_ms == offset_ms
                || wanted_ms.abs_diff(self.offset_ms) <= LONGEST_TIME_STEP_MS)
    }
}

impl Poll {
    /// The offset that most nodes have counted in the zone of `me`, and in each other of which most have answered.
    fn surely_counted(&self, me: NodeId) -> Option<i64> {
        let zones = self.zones.iter().zip(self.by_zone(&self.counted).map(|it| it.least));
        let heard = zones.filter(|(nodes, least)| *least > i64::MIN || nodes.contains(&me));
        heard.map(|(_, least)| least).min().filter(|it| *it > i64::MIN && !self.is_sample)
    }

    /// What each zone says, given what its nodes do.
    fn by_zone(&self, readings: &BTreeMap<NodeId, Bounds>) -> impl Iterator<Item = Bounds> {
        let of_node = |node| readings.get(node).copied().unwrap_or(Bounds::UNKNOWN);
        self.zones.iter().map(move |nodes| Bounds::of_majority(nodes.iter().map(of_node)))
    }
}

impl Bounds {
    const UNKNOWN: Self = Self { least: i64::MIN, most: i64::MAX };

    fn at_least(least: i64) -> Self {
        Self { least, ..Self::UNKNOWN }
    }

    fn is_precise(self) -> bool {
        self.least.abs_diff(self.most) <= TOLERANCE_MS
    }

    fn nearest(self, offset_ms: i64) -> i64 {
        offset_ms.clamp(self.least, self.most)
    }

    /// Whether one step leads from that offset into them.
    fn is_near(self, offset_ms: i64) -> bool {
        self.nearest(offset_ms).abs_diff(offset_ms) <= LONGEST_TIME_STEP_MS
    }

    /// For a clock that read `unix_ms` at some moment between `from` and `to`. Both clocks are
    /// rounded down to milliseconds, which the bounds allow for.
    fn of_reading(unix_ms: u64, from: Instant, to: Instant) -> Self {
        Self { least: offset_ms(unix_ms, to) - 1, most: offset_ms(unix_ms, from) + 1 }
    }

    /// The tightest bounds of which each is vouched for by more than half of `all`.
    fn of_majority(all: impl Iterator<Item = Self>) -> Self {
        let (mut least, mut most): (Vec<_>, Vec<_>) = all.map(|it| (it.least, it.most)).unzip();
        least.sort_unstable_by(|a, b| b.cmp(a));
        most.sort_unstable();
        let middle = least.len() / 2;
        least.get(middle).map_or(Self::UNKNOWN, |&least| Self { least, most: most[middle] })
    }
}

fn offset_ms(unix_ms: u64, at: Instant) -> i64 {
    unix_ms.min(LATEST_MS) as i64 - (at.0 / 1000) as i64
}
