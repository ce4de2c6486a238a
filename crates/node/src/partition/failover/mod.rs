//! What a replica does when it does not lead, and something is amiss: the leader is gone, or a
//! move or an election seems never to have finished.
//!
//! It keeps a vigil: it holds the requests that come meanwhile, waits for its turn, and stands for
//! election only if it wins a `trial` vote.

mod trial;

use std::time::Duration;

use edgeward_paxos::Ballot;

use trial::Trial;

use super::{Partition, boot_of};
use crate::context::{Asker, Context, Job, JobKey, Need};
use crate::frame::{Baton, Claim, Pace, Parcel, Poll};
use crate::placement::{successors, unavailable};
use crate::report::SETTLING_GRACE;
use crate::time::ms;
use crate::{Census, Failure, Instant};

/// Each of these comes with a few round trips on top.
const TRIAL_WITHIN: Duration = ms(60);
const ELECTION_WITHIN: Duration = ms(600);
/// How long a request waits for a handoff that its sender has heard of, and this node has not.
const HANDOFF_WITHIN: Duration = ms(200);

pub(super) struct Vigil {
    trouble: Trouble,
    /// When the trouble began, or last changed.
    since: Instant,
    promised: Ballot,
    /// The highest ballot that a voter has promised.
    rival: Ballot,
    trial: Option<Trial>,
    failures: u32,
    /// When it may next ask, or resend.
    next_try: Instant,
    turn: Turn,
    /// Whether it is backing off because too few members were up.
    is_cut_off: bool,
    /// Whether a voter could still hear a leader that this node cannot.
    was_overruled: bool,
    /// Whether its own candidacy was outbid, and nobody has been seen to lead since.
    was_outbid: bool,
    /// Requests that wait for a leader, and when the first came.
    parked: Vec<JobKey>,
    parked_since: Instant,
    baton: Option<Baton>,
}

/// Its place in the node's line of trials.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Turn {
    None,
    Waiting(Need),
    Now,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Trouble {
    None,
    /// There is more than one live intent, or data that no floor accounts for.
    Unfinished,
    Leaderless,
    Standing,
}

impl Partition {
    /// Holds a request here if a leader should soon be known, and says whether it did.
    pub(crate) fn park(&mut self, key: JobKey, is_behind: bool, cx: &mut Context) -> bool {
        let expects_election = matches!(self.trouble(cx), Trouble::Leaderless | Trouble::Standing)
            && self.has_reachable_quorums(cx)
            && !self.vigil.as_ref().is_some_and(|vigil| vigil.was_overruled);
        if !expects_election && !is_behind {
            return false;
        }
        // With the successor it can leave in the first Accept, and it hurries the election along.
        if !is_behind && self.is_better_held_by_successor(key, cx) {
            return false;
        }
        let vigil = self.vigil(cx);
        if vigil.parked.is_empty() {
            vigil.parked_since = cx.now();
        }
        vigil.parked.push(key);
        self.mind(cx);
        true
    }

    /// Says which zone it is that cannot be reached.
    pub(crate) fn unavailable(&self, cx: &Context) -> Failure {
        unavailable(self.intents().live(), cx)
    }

    pub(crate) fn handle_baton(&mut self, baton: Baton, cx: &mut Context) {
        if !self.is_leading() {
            self.vigil(cx).baton = Some(baton);
            self.wake(cx.now() + HANDOFF_WITHIN, cx);
        }
    }

    pub(crate) fn is_in_line(&self) -> bool {
        self.vigil.as_ref().is_some_and(|vigil| vigil.turn != Turn::None)
    }

    /// Its turn in the node's line of trials, which it may no longer need.
    pub(crate) fn take_turn(&mut self, cx: &mut Context) {
        self.vigil(cx).turn = Turn::Now;
        self.mind(cx);
        self.vigil.iter_mut().for_each(|vigil| vigil.turn = Turn::None);
    }

    /// Looks at how things stand, does what is due, and sets the timer for what is not yet.
    pub(super) fn mind(&mut self, cx: &mut Context) {
        let trouble = self.trouble(cx);
        if self.is_leading() || trouble == Trouble::None && self.vigil.is_none() {
            return;
        }
        let (now, promised) = (cx.now(), self.replica.acceptor().promised());
        let vigil = self.vigil(cx);
        if (vigil.trouble, trouble) == (Trouble::None, Trouble::Leaderless) {
            cx.storm.add_replica(now);
        }
        if (trouble, promised) != (vigil.trouble, vigil.promised) {
            // Backing off is remembered across its own failed candidacies, but not a new leader.
            if matches!(trouble, Trouble::None | Trouble::Unfinished) {
                (vigil.failures, vigil.was_overruled) = (0, false);
            }
            vigil.was_outbid = trouble == Trouble::Leaderless
                && (vigil.was_outbid || vigil.trouble == Trouble::Standing);
            (vigil.trouble, vigil.promised, vigil.since) = (trouble, promised, now);
            (vigil.trial, vigil.next_try) = (None, now);
        }
        let awaits_handoff = self.release_parked(cx);
        let next = match trouble {
            Trouble::None => self.end_vigil_if_idle(now),
            Trouble::Standing => self.tend_candidacy(cx),
            Trouble::Unfinished | Trouble::Leaderless => self.tend_trial(cx),
        };
        self.wake(if awaits_handoff { next.min(now + HANDOFF_WITHIN) } else { next }, cx);
    }

    pub(super) fn survey_leader(&mut self, census: &mut Census, cx: &mut Context) {
        self.watch_leader(cx);
        let trouble = self.trouble(cx);
        if matches!(trouble, Trouble::Leaderless | Trouble::Standing) {
            census.leaderless += u64::from(!self.is_between_leaders(cx));
            // No event says that the grace has ended, or that a leader has made itself known.
            cx.census_is_stale |= self.has_reachable_quorums(cx);
        }
        if self.vigil.as_ref().is_some_and(|it| it.is_cut_off) && self.has_reachable_quorums(cx) {
            // The members are back, and all of them start again from their ranks.
            let (now, vigil) = (cx.now(), self.vigil(cx));
            (vigil.since, vigil.next_try, vigil.trial) = (now, now, None);
            (vigil.is_cut_off, vigil.failures) = (false, 0);
        }
        // A lost zone sets off a sweep for each of its nodes.
        let is_next = |vigil: &Vigil| vigil.turn >= Turn::Waiting(Need::Leader);
        if self.vigil.as_deref().is_some_and(is_next) && self.has_reachable_quorums(cx) {
            return;
        }
        if trouble != Trouble::None || self.vigil.is_some() {
            self.mind(cx);
        }
    }

    /// Asks the leader whether it still leads. A replica that missed the news of a move or of a
    /// retirement would otherwise believe so, and keep its data, for as long as that node stays up.
    pub(super) fn check_claim(&self, cx: &mut Context) {
        if let Some(claim) = self.live_claim(cx).filter(|_| self.holds_data(cx)) {
            let question = Poll::Check(claim.ballot);
            cx.send(claim.member.node, Parcel::Failover(self.id(), Box::new(question)));
        }
    }

    /// A follower watches the leader's group closely, since it holds those who rank first.
    pub(super) fn watch_leader(&self, cx: &mut Context) {
        let (now, has_failed) = (cx.now(), self.vigil.as_ref().is_some_and(|it| it.failures > 0));

        for live in self.intents().live().filter(|live| live.holds_data(cx.me)) {
            let closely = match has_failed {
                true => live.members().len(),
                false => live.tolerance().group_size(),
            };
            for (at, member) in live.data_members().iter().enumerate() {
                cx.peers.watch(
                    member.node,
                    if at < closely { Pace::Fast } else { Pace::Slow },
                    now,
                );
            }
            for member in live.members().iter().take(closely) {
                cx.peers.watch(member.node, Pace::Fast, now);
            }
        }
    }

    pub(super) fn end_vigil(&mut self) -> (Option<Baton>, Vec<JobKey>) {
        self.vigil.take().map(|vigil| (vigil.baton, vigil.parked)).unwrap_or_default()
    }

    /// A leader that has learned of a higher ballot needs no trial: nobody else leads.
    pub(super) fn stand_again(&mut self, rival: Ballot, cx: &mut Context) {
        let configuration = self.leader().configuration().clone();
        self.resign(cx);
        self.replica.stand(rival, configuration, &mut cx.outbox);
        self.absorb(cx);
        self.mind(cx);
    }

    fn is_better_held_by_successor(&self, key: JobKey, cx: &Context) -> bool {
        let is_new = |job: &Job| {
            matches!(job.asker, Asker::Client(_)) && job.misses == 0 && job.searches == 0
        };
        let lost = self.claim.map(|claim| claim.member).filter(|it| !cx.peers.is_up(*it));
        let floor = &self.intents().floor().configuration;
        let first = || successors(floor, self.id(), lost).find(|it| cx.peers.is_up(*it));
        lost.is_some()
            && !self.replica.is_candidate()
            && cx.jobs.get(key).is_some_and(is_new)
            && first().is_some_and(|first| first != cx.me && cx.is_near(first.node))
    }

    fn vigil(&mut self, cx: &Context) -> &mut Vigil {
        self.vigil.get_or_insert_with(|| {
            Box::new(Vigil {
                trouble: Trouble::None,
                since: cx.now(),
                promised: Ballot::default(),
                rival: Ballot::default(),
                trial: None,
                failures: 0,
                next_try: cx.now(),
                turn: Turn::None,
                is_cut_off: false,
                was_overruled: false,
                was_outbid: false,
                parked: Vec::new(),
                parked_since: cx.now(),
                baton: None,
            })
        })
    }

    /// Whether this replica lacks a leader only because a handoff or a creation is under way.
    fn is_between_leaders(&self, cx: &Context) -> bool {
        let is_fresh = |vigil: &Vigil| {
            vigil.failures == 0 && !vigil.was_outbid && cx.now() - vigil.since < SETTLING_GRACE
        };
        self.claim.is_none_or(|claim| cx.peers.is_up(claim.member))
            && self.has_reachable_quorums(cx)
            && self.vigil.as_deref().is_none_or(is_fresh)
    }

    fn trouble(&self, cx: &Context) -> Trouble {
        let is_stray = || {
            !self.replica.acceptor().log().is_empty()
                && !self.intents().floor().configuration.holds_data(cx.me)
        };
        if self.is_leading() {
            Trouble::None
        } else if self.replica.is_candidate() {
            Trouble::Standing
        } else if self.holds_data(cx) && self.live_claim(cx).is_none() {
            Trouble::Leaderless
        } else if !self.intents().above().is_empty() || is_stray() {
            Trouble::Unfinished
        } else {
            Trouble::None
        }
    }

    /// Another node's claim to lead, unless it has been outbid, gone silent or restarted since.
    fn live_claim(&self, cx: &Context) -> Option<Claim> {
        self.claim.filter(|claim| {
            claim.member != cx.me
                && claim.ballot >= self.replica.acceptor().promised()
                && cx.peers.is_up(claim.member)
                && boot_of(claim.member.node, cx).is_none_or(|boot| boot == claim.boot)
        })
    }

    /// Stops believing a claim that its maker has given up. The name stays, for the ranking.
    fn doubt_claim(&mut self, is_given_up: impl Fn(&Claim) -> bool, cx: &mut Context) {
        if let Some(claim) = self.claim.as_mut().filter(|claim| is_given_up(claim)) {
            claim.ballot = Ballot::default();
            self.wake(cx.now(), cx);
        }
    }

    fn has_reachable_quorums(&self, cx: &Context) -> bool {
        self.intents().live().all(|live| live.is_election_quorum(|member| cx.peers.is_up(member)))
    }

    /// To the furthest member, allowing for a slow machine.
    fn round_trip(&self, cx: &Context) -> Duration {
        let each = self.intents().live().map(|live| live.members());
        each.map(|it| cx.peers.furthest(it) + cx.slack(it) / 2).max().unwrap_or_default()
    }

    /// Says whether any stay that must leave in time, since they wait only for a handoff.
    fn release_parked(&mut self, cx: &mut Context) -> bool {
        if self.vigil(cx).parked.is_empty() {
            return false;
        }
        let (ballot, is_reachable) = (self.hint(cx).ballot, self.has_reachable_quorums(cx));
        let (now, vigil) = (cx.now(), self.vigil(cx));
        let is_electing = matches!(vigil.trouble, Trouble::Leaderless | Trouble::Standing);
        let expects_election = is_electing && is_reachable && !vigil.was_overruled;
        let may_wait = now - vigil.parked_since < HANDOFF_WITHIN;
        vigil.parked.retain(|key| {
            let Some(job) = cx.jobs.get_mut(*key) else { return false };
            let stays = expects_election || may_wait && job.heard_of > ballot;
            if !stays {
                job.has_waited = true;
                cx.jobs.unrouted.push_back(*key);
            }
            stays
        });
        !expects_election && !vigil.parked.is_empty()
    }

    fn end_vigil_if_idle(&mut self, now: Instant) -> Instant {
        self.vigil.take_if(|vigil| vigil.parked.is_empty());
        if self.vigil.is_some() { now + HANDOFF_WITHIN } else { Instant::NEVER }
    }

    fn tend_candidacy(&mut self, cx: &mut Context) -> Instant {
        let (now, round_trip, is_fetching) =
            (cx.now(), self.round_trip(cx), self.is_receiving_copy());
        let vigil = self.vigil(cx);
        let held_until = cx.storm.holds_until(vigil.since);
        if now < held_until && now > vigil.since {
            return held_until;
        }
        if now - vigil.since > ELECTION_WITHIN * 2 + round_trip * 6 && !is_fetching {
            vigil.failures += 1;
            self.replica.resign();
            return now;
        }
        if now >= vigil.next_try {
            vigil.next_try = now + TRIAL_WITHIN * 2 + round_trip * 2;
            if now > vigil.since {
                self.replica.resend(&|member| cx.peers.reach(member), &mut cx.outbox);
            }
        }
        self.vigil(cx).next_try
    }
}
