//! The role of a replica whose leader is gone, or that has seen a move or an election never finish.
//!
//! It holds the requests that come meanwhile, waits for its turn, and campaigns only if it wins a
//! pre-vote. The successors are ranked by a rule that all of them know, so normally only one of them
//! asks, and only one campaigns.

mod parked;
mod pre_vote;
mod situation;

use std::time::Duration;

use edgeward_cluster::{Instant, Phase, SETTLING_GRACE, View, ms, regroup, successors};
use edgeward_paxos::{Ballot, Configuration, Member, is_majority};
use edgeward_schema::{Pace, PreVoteReply, Reason};
use rand::Rng;

use parked::{HANDOFF_WITHIN, Parked};
use pre_vote::Round;
pub(crate) use pre_vote::reply;
pub(crate) use situation::{Trouble, has_nearby_successor, has_reachable_quorums, monitor_leader};
use situation::{own_configuration, round_trip};

use crate::core::Core;
use crate::effect::{DirectoryTask, Effect, Need, RequestKey};
use crate::env::Env;

/// Each of these three comes with a few round trips on top.
const PRE_VOTE_WITHIN: Duration = ms(60);
const ELECTION_WITHIN: Duration = ms(600);
const RANK_STEP: Duration = ms(120);
/// How long a move may take before a bystander asks what became of it.
const INQUIRE_AFTER: Duration = ms(2000);
/// How long a candidate may fetch a snapshot before the member that sends it would rather lead itself.
const FETCH_WITHIN: Duration = ms(2000);
const LONGEST_BACKOFF: Duration = ms(8000);

pub(crate) struct Election {
    /// The trouble and the promised ballot as last seen, and since when both have been so.
    seen: (Trouble, Ballot),
    since: Instant,
    /// The highest ballot that a voter has promised.
    rival: Ballot,
    round: Option<Round>,
    /// Pre-votes and campaigns that came to nothing. They count until there is a leader.
    failures: u32,
    /// When it may next ask, or resend.
    next_try: Instant,
    turn: Turn,
    setbacks: Setbacks,
    parked: Parked,
    /// Why the leader is handing off to this node, if it has said so.
    transfer_reason: Option<Reason>,
}

/// What has gone wrong so far.
#[derive(Default)]
struct Setbacks {
    /// It is backing off because too few members were up.
    was_cut_off: bool,
    /// A voter could still hear a leader that this node cannot.
    was_overruled: bool,
    /// Its own campaign was outbid, and nobody has been seen to lead since.
    was_outbid: bool,
}

/// Its place in the shard's queue of pre-votes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Turn {
    None,
    Waiting(Need),
    Now,
}

impl Election {
    pub(crate) fn new(now: Instant) -> Self {
        Self {
            seen: (Trouble::None, Ballot::default()),
            since: now,
            rival: Ballot::default(),
            round: None,
            failures: 0,
            next_try: now,
            turn: Turn::None,
            setbacks: Setbacks::default(),
            parked: Parked::default(),
            transfer_reason: None,
        }
    }

    pub(crate) fn check_invariants(&self, core: &Core) {
        assert_ne!(self.turn, Turn::Now, "a turn lasts for one call");
        assert!(self.round.is_none() || !core.replica().is_candidate(), "a pre-vote comes first");
    }

    pub(crate) fn has_failed(&self) -> bool {
        self.failures > 0
    }

    pub(crate) fn was_overruled(&self) -> bool {
        self.setbacks.was_overruled
    }

    /// Whether it has only just begun, and nothing has gone wrong.
    pub(crate) fn is_fresh(&self, now: Instant) -> bool {
        !self.has_failed() && !self.setbacks.was_outbid && now - self.since < SETTLING_GRACE
    }

    pub(crate) fn awaits_turn(&self) -> bool {
        self.turn != Turn::None
    }

    /// Whether it has nothing left to do, so that the replica can go back to following.
    pub(crate) fn is_over(&self) -> bool {
        self.seen.0 == Trouble::None && self.parked.is_empty()
    }

    pub(crate) fn park(&mut self, key: RequestKey, now: Instant) {
        self.parked.push(key, now);
    }

    pub(crate) fn on_transfer_reason(&mut self, reason: Reason, env: &mut Env) {
        self.transfer_reason = Some(reason);
        env.wake(env.now() + HANDOFF_WITHIN);
    }

    pub(crate) fn begin_turn(&mut self) {
        self.turn = Turn::Now;
    }

    pub(crate) fn end_turn(&mut self) {
        self.turn = Turn::None;
    }

    /// This node leads now. Gives back the parked requests, and returns why it was handed off to.
    pub(crate) fn end(self, env: &mut Env) -> Option<Reason> {
        self.parked.end(env);
        self.transfer_reason
    }

    /// Peers have gone down or come up. Returns whether [`Self::advance`] has anything to do.
    pub(crate) fn on_sweep(&mut self, core: &Core, view: View) -> bool {
        if self.setbacks.was_cut_off && has_reachable_quorums(core, view) {
            // The members are back, and all of them start again from their ranks.
            (self.since, self.next_try, self.round) = (view.now(), view.now(), None);
            (self.setbacks.was_cut_off, self.failures) = (false, 0);
        }
        // A lost zone sets off a sweep for each of its nodes, and one is enough to join the queue.
        !(self.turn >= Turn::Waiting(Need::Leader) && has_reachable_quorums(core, view))
    }

    /// Takes the next step for `trouble` if it is due, and otherwise sets the timer for it. If that
    /// step is to campaign, the caller must take the replica's output.
    pub(crate) fn advance(&mut self, trouble: Trouble, core: &mut Core, env: &mut Env) {
        let now = env.now();
        self.observe(trouble, core.promised(), env);
        let awaits_handoff = self.release_parked(core, env);
        let next = match trouble {
            Trouble::None => None,
            Trouble::Campaigning => Some(self.advance_campaign(core, env)),
            Trouble::Unfinished | Trouble::Leaderless => self.start_pre_vote_if_due(core, env),
        };
        let next = next.into_iter().chain(awaits_handoff.then(|| now + HANDOFF_WITHIN)).min();
        next.into_iter().for_each(|at| env.wake(at));
    }

    /// Returns whether the reply belongs to the round that is under way.
    pub(crate) fn count_reply(
        &mut self,
        from: Member,
        reply: &PreVoteReply,
        core: &Core,
        now: Instant,
    ) -> bool {
        let Some(round) = self.round.as_mut().filter(|it| it.is_answered_by(reply)) else {
            return false;
        };
        self.rival = self.rival.max(reply.promised);
        // A candidate that is fetching a snapshot would have to start again if it were outbid, and
        // rivals would share one sender's bandwidth. But that sender needs no snapshot in order to
        // lead, and its commits do not wait for those that it owes.
        let is_sender = core.snapshots().is_fetched_by(from, core.promised());
        let objects = reply.is_fetching && !(is_sender && now - self.since > FETCH_WITHIN);
        round.count(from, objects, reply.leader, core.intents().floor().ballot);
        true
    }

    /// The leader itself has answered the pre-vote.
    pub(crate) fn give_way(&mut self, core: &Core, env: &mut Env) {
        self.round = None;
        self.back_off(Duration::ZERO, core, env);
    }

    /// Asks the members of any intents that have come to light, and campaigns if the pre-vote is won.
    /// The caller must then take the replica's output.
    pub(crate) fn advance_pre_vote(&mut self, core: &mut Core, env: &mut Env) {
        let (Some(mut round), view) = (self.round.take(), env.view()) else { return };
        round.ask(self.local_quorum(core, view), core, env);
        let is_overruled = round.is_overruled();
        self.setbacks.was_overruled = is_overruled && self.has_failed();
        match self.configuration_if_won(&round, core, view).filter(|_| !is_overruled) {
            None => self.round = Some(round),
            Some(configuration) => {
                if let Some(leader) = self.silent_leader(core, view) {
                    let floor = core.intents().floor().configuration.clone();
                    env.push(Effect::WonPreVote(leader, floor));
                }
                self.campaign(configuration, core, env);
            }
        }
    }

    /// Starts the clock again if the trouble or the promised ballot has changed.
    fn observe(&mut self, trouble: Trouble, promised: Ballot, env: &mut Env) {
        let (before, _) = self.seen;
        if (before, trouble) == (Trouble::None, Trouble::Leaderless) {
            env.push(Effect::NeedsFailover);
        }
        if std::mem::replace(&mut self.seen, (trouble, promised)) == (trouble, promised) {
            return;
        }
        if !trouble.needs_leader() {
            (self.failures, self.setbacks.was_overruled) = (0, false);
        }
        self.setbacks.was_outbid = trouble == Trouble::Leaderless
            && (self.setbacks.was_outbid || before == Trouble::Campaigning);
        (self.since, self.round, self.next_try) = (env.now(), None, env.now());
    }

    /// Returns whether any requests stay that wait only for a handoff, and so must leave in time.
    fn release_parked(&mut self, core: &Core, env: &mut Env) -> bool {
        if self.parked.is_empty() {
            return false;
        }
        let view = env.view();
        let expects_election = self.seen.0.needs_leader()
            && has_reachable_quorums(core, view)
            && !self.was_overruled();
        self.parked.release(expects_election, core.hint(view.me()).ballot, env);
        !expects_election && !self.parked.is_empty()
    }

    /// Resends, or gives the campaign up. Returns when to look again.
    fn advance_campaign(&mut self, core: &mut Core, env: &mut Env) -> Instant {
        let (now, round_trip) = (env.now(), round_trip(core, env.view()));
        let held_until = env.shard().retries_held_until(self.since);
        if now < held_until && now > self.since {
            return held_until;
        }
        if now - self.since > ELECTION_WITHIN * 2 + round_trip * 6
            && !core.snapshots().is_receiving()
        {
            self.failures += 1;
            core.replica_mut().resign();
            return now;
        }
        self.resend_if_due(PRE_VOTE_WITHIN * 2 + round_trip * 2, core, env)
    }

    /// Repeats a Prepare or a handoff every `interval`. Returns when it is next due.
    fn resend_if_due(&mut self, interval: Duration, core: &mut Core, env: &mut Env) -> Instant {
        let (view, now) = (env.view(), env.now());
        if now >= self.next_try {
            self.next_try = now + interval;
            if now > self.since {
                core.replica_mut().resend(&|member| view.reach(member), env.outbox());
            }
        }
        self.next_try
    }

    /// Returns when to look again, or `None` while it waits for its turn.
    fn start_pre_vote_if_due(&mut self, core: &mut Core, env: &mut Env) -> Option<Instant> {
        let (view, shard, now) = (env.view(), env.shard(), env.now());
        let (round_trip, held) =
            (round_trip(core, view), |at| shard.retries_held_until(at).max(at));
        if self.round.take_if(|round| now >= held(round.until())).is_some() {
            self.back_off(round_trip, core, env);
        }
        // A pre-vote waits for the rival's reply, so the rival is monitored in case that never comes.
        let rival = self.other_candidate(core, view);
        rival.inspect(|rival| env.monitor(rival.node, Pace::Fast));
        if let Some(round) = &self.round {
            return Some(held(round.until()));
        }
        let patience = self.patience(round_trip, core, view);
        let earliest = if patience.is_zero() { now } else { held(self.since + patience) };
        if core.replica().has_handed_off() && now < earliest {
            return Some(self.resend_if_due(PRE_VOTE_WITHIN + round_trip * 2, core, env));
        }
        if now < earliest.max(self.next_try) {
            return Some(earliest.max(self.next_try));
        }
        if self.turn != Turn::Now {
            self.ask_for_turn(core, env);
            return None;
        }
        let until = now + (PRE_VOTE_WITHIN + round_trip * 2) * (1 + self.failures.min(4));
        self.round = Some(Round::new(env.rng().random(), until, view.me(), rival));
        match self.configuration_of_cohort(core, env).filter(|_| patience.is_zero()) {
            Some(configuration) => self.campaign(configuration, core, env),
            None => self.advance_pre_vote(core, env),
        }
        Some(until)
    }

    fn ask_for_turn(&mut self, core: &Core, env: &mut Env) {
        let need = match self.seen.0 {
            _ if !self.parked.is_empty() => Need::LeaderNow,
            Trouble::Unfinished if !core.replica().has_handed_off() => Need::News,
            _ => Need::Leader,
        };
        if Turn::Waiting(need) > self.turn {
            self.turn = Turn::Waiting(need);
            env.push(Effect::WantsPreVoteTurn(need));
        }
    }

    fn back_off(&mut self, round_trip: Duration, core: &Core, env: &mut Env) {
        let is_reachable = has_reachable_quorums(core, env.view());
        (self.failures, self.setbacks.was_cut_off) = (self.failures + 1, !is_reachable);
        // While quorums seem to be there, the next try may well work.
        let (base, longest) = match self.seen.0 {
            Trouble::Leaderless if is_reachable => (ms(10), ELECTION_WITHIN + round_trip),
            Trouble::Leaderless => (ms(200), LONGEST_BACKOFF / 4),
            _ => (ms(500), LONGEST_BACKOFF),
        };
        let wait = (base * (1 << self.failures.min(8))).min(longest);
        self.next_try = env.now() + wait.mul_f32(env.rng().random_range(0.5..1.0));
        // The members that it asks may all have been replaced while it was away.
        if self.failures % 8 == 4 && !is_reachable {
            env.push(Effect::Directory(DirectoryTask::Inquire));
        }
        monitor_leader(true, core, env);
    }

    /// How long after the trouble began it is this node's turn.
    fn patience(&self, round_trip: Duration, core: &Core, view: View) -> Duration {
        let ((trouble, promised), one_election) = (self.seen, ELECTION_WITHIN + round_trip * 4);
        let own = own_configuration(core, view.me()).filter(|_| trouble == Trouble::Leaderless);
        let Some(configuration) = own else {
            return if core.replica().has_handed_off() { one_election } else { INQUIRE_AFTER };
        };
        // A new partition's first leader is whichever member its first request reaches.
        if promised.round == 0 && !self.parked.is_empty() {
            return Duration::ZERO;
        }
        let ranked = successors(configuration, core.id(), core.known_leader().map(|it| it.member));
        let ahead = ranked.take_while(|member| *member != view.me());
        let ahead = ahead.filter(|it| view.is_up(*it) && !view.peers().is_leaving(it.node)).count();
        // With a hole in its log it would have to fetch a snapshot first.
        let has_hole = core.log().matched() < core.log().last();
        let steps = ahead as u32 + u32::from(has_hole) + u32::from(self.has_failed());
        let rivals_time = self.other_candidate(core, view).map_or(Duration::ZERO, |_| one_election);
        (RANK_STEP + round_trip * 3) * steps + rivals_time
    }

    /// The node that it last promised to, if that is up and has not been seen to win.
    fn other_candidate(&self, core: &Core, view: View) -> Option<Member> {
        let Ballot { round, candidate, hop, .. } = core.promised();
        // A rival that once led must be given its time too, or two such would outbid each other for ever.
        let has_won = !self.setbacks.was_outbid
            && core.known_leader().is_some_and(|known| known.member == candidate);
        let is_campaigning = round > 0 && hop == 0 && !has_won;
        (is_campaigning && candidate != view.me() && view.is_up(candidate)).then_some(candidate)
    }

    fn campaign(&mut self, configuration: Configuration, core: &mut Core, env: &mut Env) {
        self.round = None;
        core.leave_holes_to_snapshots(&configuration);
        core.replica_mut().campaign(self.rival, configuration, env.outbox());
        env.wake_now();
    }

    /// Only a first pre-vote may be left to this node's own group.
    fn local_quorum<'a>(&self, core: &'a Core, view: View) -> Option<&'a [Member]> {
        let is_first = self.seen.0 == Trouble::Leaderless && !self.has_failed();
        is_first.then(|| situation::local_quorum(core, view))?
    }

    /// The leader, if a pre-vote would ask nothing but whether the local quorum still hears that node.
    fn silent_leader(&self, core: &Core, view: View) -> Option<Member> {
        let leader = core.known_leader().filter(|known| known.ballot >= core.promised())?.member;
        (!view.is_up(leader) && self.local_quorum(core, view).is_some()).then_some(leader)
    }

    /// A dead node led thousands of partitions with the same members, and one pre-vote does for all.
    fn configuration_of_cohort(&self, core: &Core, env: &Env) -> Option<Configuration> {
        let (view, floor) = (env.view(), &core.intents().floor().configuration);
        let leader = self.silent_leader(core, view)?;
        let applies =
            *view.phase() == Phase::Serving && env.shard().has_cohort_pre_vote(leader, floor);
        applies.then(|| regroup(floor, |member| view.is_up(member), view))?
    }

    fn configuration_if_won(
        &self,
        round: &Round,
        core: &Core,
        view: View,
    ) -> Option<Configuration> {
        if Trouble::of(core, view) != Trouble::Leaderless || *view.phase() != Phase::Serving {
            return None;
        }
        let (own, voted) = (own_configuration(core, view.me())?, |member| round.has_voted(member));
        match self.local_quorum(core, view) {
            Some(group) if !is_majority(group, voted) => None,
            Some(_) => regroup(own, |member| view.is_up(member), view),
            None => {
                let is_alive = |it| voted(it) || own.holds_data(it) && view.is_up(it);
                let is_won = core.intents().live().all(|live| live.is_election_quorum(voted));
                regroup(own, is_alive, view).filter(|_| is_won)
            }
        }
    }
}
