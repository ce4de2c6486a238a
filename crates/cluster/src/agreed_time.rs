//! The time of day by which keys and tokens expire, and which no one zone's clocks can move.
//!
//! The agreed time is the monotonic clock plus an offset. Every few seconds a node polls some wall
//! clocks in every zone. As in NTP, each reply bounds that clock's offset from both sides, because
//! the clock was read between the request and the reply. A zone vouches for a bound if most of its
//! polled nodes do, and the offset changes only if most of all zones vouch that it is too low, or
//! that it is too high. A node or a zone that does not answer vouches for nothing, but still counts.
//!
//! Where there are many zones, it polls a *sample* of them, and all only if one of those disagrees with it.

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
const DRIFT_MS: i64 = 50;
/// Two times that differ by no more than this count as the same.
const TOLERANCE_MS: u64 = 1000;
/// A longer gap between the last time on the disk and the first agreed one may hide a jump.
const BRIEF_RESTART_MS: u64 = 60_000;

/// One node's estimate of the cluster's time.
pub struct AgreedTime {
    me: NodeId,
    /// Added to the monotonic clock, this gives milliseconds since 1970.
    offset_ms: i64,
    standing: Standing,
    poll: Option<Poll>,
    /// The least that the offset can be, by the last agreed time on this disk or on a peer's.
    least_offset_ms: Option<i64>,
    /// When the time last jumped ahead, in milliseconds of the monotonic clock. It may be before the start.
    jumped_at_ms: Option<i64>,
    /// Whether it has heard of earlier jumps from a peer that has an agreed time.
    knows_past_jumps: bool,
    /// The offset when it was last agreed, or else the disk's, and by how much it may grow unremarked.
    steady: Option<(i64, u64)>,
}

enum Standing {
    /// The offset is that of this node's own wall clock, or is bounded only loosely.
    Guessed { since: Instant },
    /// Most zones have confirmed the offset, to this node or to a peer. The monotonic clock keeps
    /// it right from then on, even if they cannot be reached.
    Agreed,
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
    wall_clocks: BTreeMap<NodeId, Bounds>,
}

/// The least and the most that an offset can be.
#[derive(Clone, Copy)]
struct Bounds {
    least: i64,
    most: i64,
}

impl AgreedTime {
    pub(crate) fn new(me: NodeId, now: Now) -> Self {
        let standing = Standing::Guessed { since: now.instant };
        let offset_ms = offset_ms(now.unix_ms, now.instant);
        Self {
            me,
            offset_ms,
            standing,
            poll: None,
            least_offset_ms: None,
            jumped_at_ms: None,
            knows_past_jumps: false,
            steady: None,
        }
    }

    /// Takes the last time that this node's disk has.
    pub(crate) fn on_restart(&mut self, reached_ms: Option<u64>, now: Instant) {
        self.on_reached(reached_ms, now);
        self.steady = self.least_offset_ms.map(|it| (it, BRIEF_RESTART_MS));
    }

    /// How long ago the agreed time last jumped ahead, or may have.
    pub fn since_jump_ms(&self, now: Instant) -> Option<u64> {
        self.jumped_at_ms.map(|it| (now.0 / 1000).saturating_sub_signed(it))
    }

    fn on_jump(&mut self, ago_ms: u64, now: Instant) {
        let at_ms = ((now.0 / 1000) as i64).saturating_sub_unsigned(ago_ms);
        self.jumped_at_ms = self.jumped_at_ms.max(Some(at_ms));
    }

    /// Takes a disk's or a peer's word that a time has come.
    fn on_reached(&mut self, reached_ms: Option<u64>, now: Instant) {
        self.least_offset_ms = self.least_offset_ms.max(reached_ms.map(|it| offset_ms(it, now)));
    }

    /// The agreed time, or else the last one from before the start and what has passed since the
    /// start. Slow wall clocks cannot set it back, so a token that has expired stays so.
    pub fn reached_ms(&self, now: Instant) -> Option<u64> {
        let offset_ms = if self.is_agreed() { self.offset_ms } else { self.least_offset_ms? };
        Some((now.0 / 1000).saturating_add_signed(offset_ms))
    }

    /// Milliseconds since 1970. It is only a guess unless [`Self::is_agreed`].
    pub(crate) fn now_ms(&self, now: Instant) -> u64 {
        (now.0 / 1000).saturating_add_signed(self.offset_ms)
    }

    pub(crate) fn is_agreed(&self) -> bool {
        matches!(self.standing, Standing::Agreed)
    }

    /// Whether the node has only just started, and the other zones may be about to answer.
    pub(crate) fn is_worth_waiting_for(&self, now: Instant) -> bool {
        matches!(self.standing, Standing::Guessed { since } if now - since < timeouts::START)
    }

    /// Returns the nodes that are to be asked for the time now. `choose` gives the nodes to poll in
    /// each zone of the topology, and is called only when a poll begins.
    pub(crate) fn poll(
        &mut self,
        now: Now,
        choose: impl FnOnce() -> Vec<Vec<NodeId>>,
    ) -> Vec<NodeId> {
        let (is_agreed, at) = (self.is_agreed(), now.instant);
        let is_in_doubt = !is_agreed || self.now_ms(at).abs_diff(now.unix_ms) > TOLERANCE_MS;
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
                    wall_clocks,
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
            (self.reached_ms(now.instant), self.since_jump_ms(now.instant));
        TimeReply { asked_at_us, wall_ms: now.unix_ms, agreed_ms, reached_ms, since_jump_ms }
    }

    pub(crate) fn handle_reply(&mut self, from: NodeId, reply: TimeReply, now: Instant) {
        self.on_reached(reply.reached_ms, now);
        let asked_at = Instant(reply.asked_at_us);
        let is_current = |poll: &&mut Poll| (poll.began_at..=now).contains(&asked_at);
        let Some(poll) = self.poll.as_mut().filter(is_current) else { return };
        poll.wall_clocks.entry(from).or_insert(Bounds::of_reading(reply.wall_ms, asked_at, now));
        // A node that restarts in a zone that is cut off can learn the time only from its peers.
        if let Some(agreed_ms) = reply.agreed_ms.filter(|_| !self.is_agreed()) {
            self.knows_past_jumps = true;
            reply.since_jump_ms.into_iter().for_each(|ago_ms| self.on_jump(ago_ms, asked_at));
            self.move_into(Bounds::of_reading(agreed_ms, asked_at, now));
            // The peer may have yet to see a jump that this very poll shows.
            self.look_for_jump(now);
        }
        self.follow_majority(now);
    }

    fn follow_majority(&mut self, now: Instant) {
        let Some(poll) = &mut self.poll else { return };
        let of_node = |node| poll.wall_clocks.get(node).copied().unwrap_or(Bounds::UNKNOWN);
        let mut zones =
            poll.zones.iter().map(|nodes| Bounds::of_majority(nodes.iter().map(of_node)));
        if poll.is_sample {
            let offset_ms = self.offset_ms;
            poll.is_disputed =
                zones.any(|it| it.least > offset_ms + DRIFT_MS || it.most < offset_ms - DRIFT_MS);
            return;
        }
        let bounds = Bounds::of_majority(zones);
        self.move_into(bounds);
        self.look_for_jump(now);
    }

    fn look_for_jump(&mut self, now: Instant) {
        if !self.is_agreed() {
            return;
        }
        // No disk records a jump, so the first nodes of a cluster that starts again must assume one.
        let may_have_missed_one =
            !std::mem::replace(&mut self.knows_past_jumps, true) && self.least_offset_ms.is_some();
        let before = self.steady.replace((self.offset_ms, TOLERANCE_MS));
        let has_grown = |(before_ms, slack_ms): (i64, u64)| {
            self.offset_ms > before_ms.saturating_add_unsigned(slack_ms)
        };
        if may_have_missed_one || before.is_some_and(has_grown) {
            self.on_jump(0, now);
        }
    }

    fn move_into(&mut self, Bounds { least, most }: Bounds) {
        let is_precise = least.abs_diff(most) <= TOLERANCE_MS;
        if is_precise {
            self.standing = Standing::Agreed;
        }
        if !(least..=most).contains(&self.offset_ms) {
            // The far end of wide bounds may be a wrong zone's, so only the near end is trusted.
            self.offset_ms =
                if is_precise { least.midpoint(most) } else { self.offset_ms.clamp(least, most) };
        }
    }
}

impl Bounds {
    const UNKNOWN: Self = Self { least: i64::MIN, most: i64::MAX };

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

#[cfg(test)]
mod tests {
    use super::*;

    const EPOCH_MS: u64 = 1_800_000_000_000;
    const WEEK: i64 = 7 * 86_400_000;
    /// How wrong each clock of a zone is, or `None` for a node that does not answer.
    type Zone = [Option<i64>; 3];
    const RIGHT: Zone = [Some(0); 3];
    const DARK: Zone = [None; 3];

    /// Node 0 and its monotonic clock, which is also the true time.
    struct Bench(AgreedTime, Instant);

    fn wrong(error_ms: i64) -> Zone {
        [Some(error_ms); 3]
    }

    fn read(instant: Instant, error_ms: i64) -> Now {
        Now { instant, unix_ms: (EPOCH_MS + instant.0 / 1000).saturating_add_signed(error_ms) }
    }

    impl Bench {
        fn start(error_ms: i64) -> Self {
            Self(AgreedTime::new(NodeId(0), read(Instant(0), error_ms)), Instant(0))
        }

        fn agreed(zones: usize) -> Self {
            let mut bench = Self::start(0);
            assert_eq!(bench.poll(&vec![RIGHT; zones]), Some(0));
            bench
        }

        /// Begins a poll, and returns the replies of peers that have no agreed time themselves.
        fn ask(&mut self, zones: &[Zone]) -> Vec<(NodeId, TimeReply)> {
            self.1 = self.1 + POLL_EVERY;
            let nodes = |zone: u16| (0..3).map(|at| NodeId(zone * 3 + at)).collect();
            let now = read(self.1, zones[0][0].expect("this node runs"));
            let asked = self.0.poll(now, || (0..zones.len() as u16).map(nodes).collect());
            let reply = |node: NodeId| {
                let now = read(self.1 + ms(20), zones.as_flattened()[node.index()]?);
                Some((node, AgreedTime::new(node, now).reply(self.1.0, now)))
            };
            asked.into_iter().filter_map(reply).collect()
        }

        /// Returns the error of the agreed time, if there is one.
        fn deliver(&mut self, replies: Vec<(NodeId, TimeReply)>, after: Duration) -> Option<i64> {
            self.1 = self.1 + after;
            replies.into_iter().for_each(|(from, reply)| self.0.handle_reply(from, reply, self.1));
            let error_ms = self.0.now_ms(self.1) as i64 - read(self.1, 0).unix_ms as i64;
            self.0.is_agreed().then_some(error_ms)
        }

        fn poll(&mut self, zones: &[Zone]) -> Option<i64> {
            let replies = self.ask(zones);
            self.deliver(replies, ms(40))
        }
    }

    #[test]
    fn among_many_zones_a_sample_only_calls_for_a_poll_of_all() {
        let mut bench = Bench::agreed(3);
        assert_eq!(bench.ask(&[RIGHT; 24]).len(), 2 + 3 * SAMPLED_ZONES);
        for (wrong_zones, error_ms) in [(11, 0), (13, WEEK)] {
            let mut zones = [RIGHT; 24];
            zones[24 - wrong_zones..].fill(wrong(WEEK));
            let errors = [(); 8].map(|()| bench.poll(&zones));
            assert_eq!((errors[0], errors.into_iter().max()), (Some(0), Some(Some(error_ms))));
            (0..2).for_each(|_| _ = bench.poll(&[RIGHT; 24]));
        }
    }

    #[test]
    fn no_minority_of_zones_moves_it_even_if_the_others_are_dark() {
        for bad in [wrong(WEEK), wrong(-WEEK)] {
            for zones in [
                &[bad, RIGHT, RIGHT][..],
                &[RIGHT, bad, RIGHT],
                &[bad, RIGHT, DARK],
                &[RIGHT, bad, DARK],
                &[bad, DARK, DARK],
                &[bad, RIGHT],
                &[bad, bad, RIGHT, RIGHT],
                &[bad, bad, DARK, DARK, DARK],
            ] {
                assert_eq!(Bench::agreed(zones.len()).poll(zones), Some(0), "{zones:?}");
            }
        }
    }

    #[test]
    fn no_minority_of_a_zone_speaks_for_it() {
        let one_wrong = [Some(WEEK), Some(0), None];
        assert_eq!(Bench::agreed(1).poll(&[one_wrong]), Some(0));
        assert_eq!(Bench::agreed(3).poll(&[one_wrong, wrong(WEEK), one_wrong]), Some(0));
    }

    #[test]
    fn it_follows_most_zones_there_and_back() {
        for error_ms in [WEEK, -WEEK] {
            let mut bench = Bench::agreed(3);
            assert_eq!(bench.poll(&[RIGHT, wrong(error_ms), wrong(error_ms)]), Some(error_ms));
            assert_eq!(bench.poll(&[wrong(error_ms), RIGHT, RIGHT]), Some(0));
        }
    }

    #[test]
    fn a_node_that_starts_in_a_wrong_zone_agrees_only_with_most_zones() {
        for error_ms in [WEEK, -WEEK] {
            let mut bench = Bench::start(error_ms);
            assert_eq!(bench.poll(&[wrong(error_ms), DARK, DARK]), None);
            assert_eq!(bench.poll(&[wrong(error_ms), RIGHT, DARK]), None);
            assert_eq!(bench.poll(&[wrong(error_ms), RIGHT, RIGHT]), Some(0));
        }
    }

    #[test]
    fn a_node_that_starts_cut_off_takes_a_peers_agreed_time() {
        let mut bench = Bench::start(WEEK);
        bench.ask(&[wrong(WEEK), DARK, DARK]);
        let reply = Bench::agreed(3).0.reply(bench.1.0, read(bench.1 + ms(20), WEEK));
        assert_eq!(bench.deliver(vec![(NodeId(1), reply)], ms(40)), Some(0));
    }

    #[test]
    fn an_empty_disk_learns_from_a_peer_what_time_has_come() {
        let (mut bench, mut peer) = (Bench::start(-WEEK), Bench::start(-WEEK));
        peer.0.on_reached(Some(EPOCH_MS), Instant(0));
        bench.ask(&[wrong(-WEEK), DARK, DARK]);
        let reply = peer.0.reply(bench.1.0, read(bench.1, -WEEK));
        assert_eq!(bench.deliver(vec![(NodeId(1), reply)], ms(0)), None);
        assert_eq!(bench.0.reached_ms(bench.1), Some(read(bench.1, 0).unix_ms));
    }

    #[test]
    fn replies_that_waited_for_a_paused_node_do_not_set_it_back() {
        let mut bench = Bench::agreed(3);
        let replies = bench.ask(&[RIGHT; 3]);
        assert_eq!(bench.deliver(replies, ms(60_000)), Some(0));
    }

    #[test]
    fn zones_that_were_wrong_one_after_the_other_are_no_majority() {
        let mut bench = Bench::agreed(3);
        let late = bench.ask(&[RIGHT, wrong(WEEK), DARK]);
        bench.ask(&[wrong(WEEK), DARK, DARK]);
        assert_eq!(bench.deliver(late, ms(40)), Some(0));
    }
}
