//! What a replica does when it does not lead, and something is amiss: the leader is gone, or a
//! move or an election seems never to have finished.
//!
//! It first holds a trial vote, which costs no disk and deposes nobody. That tells it of newer
//! floors and of a leader that others can still hear. Successors are ranked by a rule that all of
//! them know, so normally only one asks, and only one stands.

use std::time::Duration;

use edgeward_paxos::{Ballot, Configuration, Member};
use rand::Rng;

use super::{Partition, boot_of};
use crate::context::{Chore, Context};
use crate::frame::{Baton, Claim, Pace, Parcel, Poll, Vote};
use crate::jobs::JobKey;
use crate::placement::{regroup, successors, unavailable};
use crate::time::ms;
use crate::{Census, Failure, Instant, Phase};

/// Each of these comes with a few round trips on top.
const TRIAL_WITHIN: Duration = ms(60);
const RANK_STEP: Duration = ms(120);
const ELECTION_WITHIN: Duration = ms(600);
/// How long a move may take before a bystander asks what became of it.
const INQUIRE_AFTER: Duration = ms(2000);
/// How long a request waits for a handoff that its sender has heard of, and this node has not.
const HANDOFF_WITHIN: Duration = ms(200);
const LONGEST_BACKOFF: Duration = ms(8000);
/// Elections that no request waits for start this far apart.
const ELECTION_SPACING: Duration = Duration::from_micros(50);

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
    has_turn: bool,
    /// Whether it is backing off because too few members were up.
    is_cut_off: bool,
    /// Whether a voter could still hear a leader that this node cannot.
    was_overruled: bool,
    /// Requests that wait for a leader, and when the first came.
    parked: Vec<JobKey>,
    parked_since: Instant,
    baton: Option<Baton>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Trouble {
    None,
    /// There is more than one live intent, or data that no floor accounts for.
    Unfinished,
    Leaderless,
    Standing,
}

struct Trial {
    number: u32,
    until: Instant,
    asked: Vec<Member>,
    voters: Vec<Member>,
    /// Leaders that voters have vouched for, and candidates that may be about to win.
    objections: Vec<Member>,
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
        let vigil = self.vigil(cx);
        if vigil.parked.is_empty() {
            // Waiting requests go first.
            if std::mem::take(&mut vigil.has_turn) {
                vigil.next_try = cx.now();
            }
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

    pub(crate) fn handle_poll(&mut self, from: Member, poll: Poll, cx: &mut Context) {
        match poll {
            Poll::Answer(vote) => self.handle_vote(from, &vote, cx),
            Poll::Check(ballot) => {
                if self.replica.leader().is_none_or(|leader| leader.ballot() != ballot) {
                    cx.send(from.node, Parcel::Failover(self.id(), Box::new(Poll::Ended(ballot))));
                }
            }
            Poll::Ended(ballot) => self.doubt_claim(|claim| claim.ballot == ballot, cx),
            Poll::Question { trial, promised, intents } => {
                if self.is_leading() {
                    self.learn(&intents, cx);
                }
                match self.replica.leader().map(|leader| leader.ballot()) {
                    // The asker would refuse its next Accept, so it may as well stand again now.
                    Some(own) if promised > own => self.stand_again(promised, cx),
                    Some(_) => self.review(cx),
                    None => self.doubt_claim(|it| it.member == from && promised >= it.ballot, cx),
                }
                let vote = self.vote(from, trial, cx);
                cx.send(from.node, Parcel::Failover(self.id(), Box::new(Poll::Answer(vote))));
            }
        }
    }

    /// Looks at how things stand, does what is due, and sets the timer for what is not yet.
    pub(super) fn mind(&mut self, cx: &mut Context) {
        let trouble = self.trouble(cx);
        if self.is_leading() || trouble == Trouble::None && self.vigil.is_none() {
            return;
        }
        let (now, promised) = (cx.now(), self.replica.acceptor().promised());
        let vigil = self.vigil(cx);
        if (trouble, promised) != (vigil.trouble, vigil.promised) {
            // Backing off is remembered across its own failed candidacies, but not a new leader.
            if matches!(trouble, Trouble::None | Trouble::Unfinished) {
                (vigil.failures, vigil.was_overruled) = (0, false);
            }
            (vigil.trouble, vigil.promised, vigil.since) = (trouble, promised, now);
            (vigil.trial, vigil.next_try, vigil.has_turn) = (None, now, false);
        }
        self.release_parked(cx);
        let next = match trouble {
            Trouble::None => self.end_vigil_if_idle(now),
            Trouble::Standing => self.tend_candidacy(cx),
            Trouble::Unfinished | Trouble::Leaderless => self.tend_trial(cx),
        };
        let has_parked = self.vigil.as_ref().is_some_and(|vigil| !vigil.parked.is_empty());
        self.wake(if has_parked { next.min(now + HANDOFF_WITHIN) } else { next }, cx);
    }

    pub(super) fn survey_leader(&mut self, census: &mut Census, cx: &mut Context) {
        self.watch_leader(cx);
        let trouble = self.trouble(cx);
        census.leaderless += u64::from(matches!(trouble, Trouble::Leaderless | Trouble::Standing));
        if self.vigil.as_ref().is_some_and(|it| it.is_cut_off) && self.has_reachable_quorums(cx) {
            // The members are back, and all of them start again from their ranks.
            let (now, vigil) = (cx.now(), self.vigil(cx));
            (vigil.since, vigil.next_try, vigil.trial) = (now, now, None);
            (vigil.is_cut_off, vigil.has_turn, vigil.failures) = (false, false, 0);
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
                has_turn: false,
                is_cut_off: false,
                was_overruled: false,
                parked: Vec::new(),
                parked_since: cx.now(),
                baton: None,
            })
        })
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
        cx.peers.slack() / 4
            + self
                .intents()
                .live()
                .map(|live| cx.peers.furthest(live.members()))
                .max()
                .unwrap_or_default()
    }

    fn release_parked(&mut self, cx: &mut Context) {
        if self.vigil(cx).parked.is_empty() {
            return;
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
    }

    fn end_vigil_if_idle(&mut self, now: Instant) -> Instant {
        self.vigil.take_if(|vigil| vigil.parked.is_empty());
        if self.vigil.is_some() { now + HANDOFF_WITHIN } else { Instant::NEVER }
    }

    fn tend_candidacy(&mut self, cx: &mut Context) -> Instant {
        let (now, round_trip, is_fetching) =
            (cx.now(), self.round_trip(cx), self.is_receiving_copy());
        let vigil = self.vigil(cx);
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

    fn tend_trial(&mut self, cx: &mut Context) -> Instant {
        let (now, round_trip) = (cx.now(), self.round_trip(cx));
        if self.vigil(cx).trial.take_if(|trial| now >= trial.until).is_some() {
            self.back_off(round_trip, cx);
        }
        // A trial waits for its word, so it must be watched, in case that never comes.
        let rival = self.other_candidate(cx);
        rival.inspect(|rival| cx.peers.watch(rival.node, Pace::Fast, now));
        let earliest = self.vigil(cx).since + self.patience(round_trip, cx);
        let vigil = self.vigil.as_mut().expect("it is minding");
        if let Some(trial) = &vigil.trial {
            return trial.until;
        }
        if self.replica.is_retired() && now < earliest {
            if now >= vigil.next_try {
                vigil.next_try = now + TRIAL_WITHIN + round_trip * 2;
                if now > vigil.since {
                    self.replica.resend(&|member| cx.peers.reach(member), &mut cx.outbox);
                }
            }
            return vigil.next_try;
        }
        if now >= earliest.max(vigil.next_try) && vigil.parked.is_empty() && !vigil.has_turn {
            (vigil.next_try, vigil.has_turn) = (cx.elections.book(now, ELECTION_SPACING), true);
        }
        if now < earliest.max(vigil.next_try) {
            return earliest.max(vigil.next_try);
        }
        let until = now + (TRIAL_WITHIN + round_trip * 2) * (1 + vigil.failures.min(4));
        let (number, asked, voters) = (cx.rng.random(), vec![cx.me], vec![cx.me]);
        vigil.trial =
            Some(Trial { number, until, asked, voters, objections: Vec::from_iter(rival) });
        vigil.has_turn = false;
        self.advance_trial(cx);
        until
    }

    fn back_off(&mut self, round_trip: Duration, cx: &mut Context) {
        let is_reachable = self.has_reachable_quorums(cx);
        let jitter = cx.rng.random_range(0.5..1.0);
        let (now, vigil) = (cx.now(), self.vigil(cx));
        (vigil.failures, vigil.is_cut_off) = (vigil.failures + 1, !is_reachable);
        // While quorums seem to be there, the next try may well work.
        let (base, longest) = match vigil.trouble {
            Trouble::Leaderless if is_reachable => (ms(10), ELECTION_WITHIN + round_trip),
            Trouble::Leaderless => (ms(200), LONGEST_BACKOFF / 4),
            _ => (ms(500), LONGEST_BACKOFF),
        };
        vigil.next_try = now + (base * (1 << vigil.failures.min(8))).min(longest).mul_f32(jitter);
        // Those it asks may all have been replaced while it was away.
        if vigil.failures % 8 == 4 && !is_reachable {
            cx.chores.push_back((Chore::Inquire, self.index));
        }
        self.watch_leader(cx);
    }

    /// How long after the trouble began it is this node's turn.
    fn patience(&self, round_trip: Duration, cx: &Context) -> Duration {
        let vigil = self.vigil.as_ref().expect("it is minding");
        let Some(configuration) =
            self.own_configuration(cx).filter(|_| vigil.trouble == Trouble::Leaderless)
        else {
            return if self.replica.is_retired() {
                ELECTION_WITHIN + round_trip * 4
            } else {
                INQUIRE_AFTER
            };
        };
        let promised = vigil.promised;
        if promised.round == 0 && !vigil.parked.is_empty() {
            return Duration::ZERO;
        }
        let last = self.claim.map(|claim| claim.member);
        let ranked = successors(configuration, self.id(), last);
        let ahead = ranked.take_while(|member| *member != cx.me);
        let ahead = ahead.filter(|it| cx.peers.is_up(*it) && !cx.peers.is_leaving(it.node)).count();
        let is_other_standing = self.other_candidate(cx).is_some();
        let log = self.replica.acceptor().log();
        // With a hole it would have to fetch a copy first.
        let steps = (ahead + usize::from(log.whole() < log.last())) as u32 + vigil.failures.min(1);
        (RANK_STEP + round_trip * 3) * steps
            + if is_other_standing { ELECTION_WITHIN + round_trip * 4 } else { Duration::ZERO }
    }

    /// The node that it last promised to, if that is up and has not been seen to win.
    fn other_candidate(&self, cx: &Context) -> Option<Member> {
        let Ballot { round, candidate, hop, .. } = self.replica.acceptor().promised();
        let is_standing =
            round > 0 && hop == 0 && self.claim.is_none_or(|claim| claim.member != candidate);
        (is_standing && candidate != cx.me && cx.peers.is_up(candidate)).then_some(candidate)
    }

    /// The newest live configuration in which it holds data.
    fn own_configuration(&self, cx: &Context) -> Option<&Configuration> {
        let above = self.intents().above().iter().filter(|it| it.configuration.holds_data(cx.me));
        let newest = above.max_by_key(|intent| intent.highest).map(|intent| &intent.configuration);
        newest.or(Some(&self.intents().floor().configuration).filter(|it| it.holds_data(cx.me)))
    }

    fn vote(&self, asker: Member, trial: u32, cx: &Context) -> Vote {
        let just_heard = |claim: &Claim| cx.peers.was_just_heard(claim.member.node, cx.now());
        let leader = match self.is_leading() {
            true => self.claim,
            // Only data members hear from a leader often enough to vouch for it.
            false => self.live_claim(cx).filter(|it| self.holds_data(cx) && just_heard(it)),
        };
        Vote {
            trial,
            promised: self.replica.acceptor().promised(),
            intents: Some(self.intents().clone()),
            leader,
            is_following: self.replica.leader().is_some_and(|leader| leader.sends_to(asker)),
            is_fetching: self.replica.is_candidate() && self.is_copy_arriving(cx),
        }
    }

    fn handle_vote(&mut self, from: Member, vote: &Vote, cx: &mut Context) {
        let Some(vigil) = &mut self.vigil else { return };
        let Some(trial) = vigil.trial.as_mut().filter(|it| it.number == vote.trial) else { return };
        vigil.rival = vigil.rival.max(vote.promised);
        // Outbid, it would have to start again, and rivals would share one sender's bandwidth.
        if vote.is_fetching {
            trial.objections.push(from);
        } else {
            trial.voters.push(from);
        }
        trial.objections.extend(vote.leader.map(|claim| claim.member));
        if let Some(intents) = &vote.intents {
            self.replica.learn(intents, &mut cx.outbox);
        }
        let promised = self.replica.acceptor().promised();
        match vote.leader.filter(|claim| claim.member == from && claim.ballot >= promised) {
            Some(claim) => {
                if !vote.is_following {
                    self.replica.discard(&mut cx.outbox);
                }
                self.replica.resign();
                self.absorb(cx);
                self.doubt_claim(|known| known.member != from, cx);
                self.set_claim(from, claim.ballot, cx);
                self.vigil(cx).trial = None;
                self.back_off(Duration::ZERO, cx);
            }
            None => {
                self.absorb(cx);
                self.doubt_claim(|claim| claim.member == from, cx);
                self.advance_trial(cx);
            }
        }
        self.mind(cx);
    }

    /// Asks the members of any intents that have come to light, and stands if the trial is won.
    fn advance_trial(&mut self, cx: &mut Context) {
        let Some(mut trial) = self.vigil.as_mut().and_then(|vigil| vigil.trial.take()) else {
            return;
        };
        let (promised, intents) = (self.replica.acceptor().promised(), self.intents());
        for member in intents.live().flat_map(Configuration::members) {
            if !trial.asked.contains(member) && member.node != cx.me.node {
                trial.asked.push(*member);
                let intents = intents.clone();
                let question = Poll::Question { trial: trial.number, promised, intents };
                cx.send(member.node, Parcel::Failover(self.id(), Box::new(question)));
            }
        }
        // Hearsay counts only until the one it is about has spoken.
        let is_overruled = trial.objections.iter().any(|leader| !trial.voters.contains(leader));
        let configuration = self.configuration_if_won(&trial, cx).filter(|_| !is_overruled);
        let vigil = self.vigil(cx);
        vigil.was_overruled = is_overruled && vigil.failures > 0;
        match configuration {
            None => vigil.trial = Some(trial),
            Some(configuration) => {
                let rival = vigil.rival;
                self.replica.stand(rival, configuration, &mut cx.outbox);
                self.absorb(cx);
                self.wake(cx.now(), cx);
            }
        }
    }

    fn configuration_if_won(&self, trial: &Trial, cx: &Context) -> Option<Configuration> {
        if self.trouble(cx) != Trouble::Leaderless || cx.phase != Phase::Serving {
            return None;
        }
        let own = self.own_configuration(cx)?;
        let voted = |member| trial.voters.contains(&member);
        // The leader's own group hears it best. If most of that agrees that it is gone, asking
        // other zones would only cost a long round trip.
        let leaders_group = own.groups().next().expect("a configuration has a group");
        let is_settled_at_home = self.intents().above().is_empty()
            && self.vigil.as_ref().is_some_and(|vigil| vigil.failures == 0)
            && self.claim.is_none_or(|claim| leaders_group.contains(&claim.member))
            && leaders_group.iter().filter(|it| voted(**it)).count() > leaders_group.len() / 2
            && leaders_group.contains(&cx.me)
            && own.is_replication_quorum(|member| cx.peers.is_up(member));
        let is_won =
            is_settled_at_home || self.intents().live().all(|it| it.is_election_quorum(voted));
        let is_alive = |member| voted(member) || own.holds_data(member) && cx.peers.is_up(member);
        regroup(own, is_alive, cx).filter(|_| is_won)
    }
}
