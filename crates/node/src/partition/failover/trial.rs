//! The trial vote that comes before an election. It costs no disk and deposes nobody.
//!
//! It tells the asker of newer floors, and of a leader that others can still hear. Successors are
//! ranked by a rule that all of them know, so normally only one asks, and only one stands.

use std::time::Duration;

use edgeward_paxos::{Ballot, Configuration, Member, is_majority};
use rand::Rng;

use super::{ELECTION_WITHIN, TRIAL_WITHIN, Trouble, Turn};
use crate::context::{Chore, Context, Need};
use crate::frame::{Claim, Pace, Parcel, Poll, Vote};
use crate::partition::Partition;
use crate::placement::{regroup, successors};
use crate::time::ms;
use crate::{Instant, Phase};

/// This comes with a few round trips on top.
const RANK_STEP: Duration = ms(120);
/// How long a move may take before a bystander asks what became of it.
const INQUIRE_AFTER: Duration = ms(2000);
/// How long a candidate may fetch a copy before the member that sends it would rather lead itself.
const FETCH_WITHIN: Duration = ms(2000);
const LONGEST_BACKOFF: Duration = ms(8000);

pub(super) struct Trial {
    number: u32,
    until: Instant,
    asked: Vec<Member>,
    voters: Vec<Member>,
    /// Leaders that voters have vouched for, and candidates that may be about to win.
    objections: Vec<Member>,
}

impl Partition {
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

    pub(super) fn tend_trial(&mut self, cx: &mut Context) -> Instant {
        let (now, round_trip) = (cx.now(), self.round_trip(cx));
        let held = |at: Instant, cx: &Context| at.max(cx.storm.holds_until(at));
        if self.vigil(cx).trial.take_if(|trial| now >= held(trial.until, cx)).is_some() {
            self.back_off(round_trip, cx);
        }
        // A trial waits for its word, so it must be watched, in case that never comes.
        let rival = self.other_candidate(cx);
        rival.inspect(|rival| cx.peers.watch(rival.node, Pace::Fast, now));
        let patience = self.patience(round_trip, cx);
        let is_first_in_line = patience.is_zero();
        let earliest = match is_first_in_line {
            true => now,
            false => held(self.vigil(cx).since + patience, cx),
        };
        let vigil = self.vigil.as_mut().expect("it is minding");
        if let Some(trial) = &vigil.trial {
            return held(trial.until, cx);
        }
        if self.replica.has_handed_off() && now < earliest {
            if now >= vigil.next_try {
                vigil.next_try = now + TRIAL_WITHIN + round_trip * 2;
                if now > vigil.since {
                    self.replica.resend(&|member| cx.peers.reach(member), &mut cx.outbox);
                }
            }
            return vigil.next_try;
        }
        if now < earliest.max(vigil.next_try) {
            return earliest.max(vigil.next_try);
        }
        if vigil.turn != Turn::Now {
            let need = match vigil.trouble {
                _ if !vigil.parked.is_empty() => Need::LeaderNow,
                Trouble::Unfinished if !self.replica.has_handed_off() => Need::News,
                _ => Need::Leader,
            };
            if Turn::Waiting(need) > vigil.turn {
                vigil.turn = Turn::Waiting(need);
                cx.storm.join_line(self.index, need);
            }
            return Instant::NEVER;
        }
        let until = now + (TRIAL_WITHIN + round_trip * 2) * (1 + vigil.failures.min(4));
        let (number, asked, voters) = (cx.rng.random(), vec![cx.me], vec![cx.me]);
        vigil.trial =
            Some(Trial { number, until, asked, voters, objections: Vec::from_iter(rival) });
        match self.configuration_by_precedent(cx).filter(|_| is_first_in_line) {
            Some(configuration) => self.stand(configuration, cx),
            None => self.advance_trial(cx),
        }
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
            return if self.replica.has_handed_off() {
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
        // A rival that once led must be given its time too, or two such would outbid each other for ever.
        let was_outbid = self.vigil.as_ref().is_some_and(|vigil| vigil.was_outbid);
        let has_won = !was_outbid && self.claim.is_some_and(|claim| claim.member == candidate);
        let is_standing = round > 0 && hop == 0 && !has_won;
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
        let is_source = self.is_sending_fetch_to(from);
        let Some(vigil) = &mut self.vigil else { return };
        let Some(trial) = vigil.trial.as_mut().filter(|it| it.number == vote.trial) else { return };
        vigil.rival = vigil.rival.max(vote.promised);
        // Outbid, it would have to start again, and rivals would share one sender's bandwidth. But
        // the sender needs no copy in order to lead, and commits do not wait for those that it owes.
        if vote.is_fetching && !(is_source && cx.now() - vigil.since > FETCH_WITHIN) {
            trial.objections.push(from);
        } else {
            trial.voters.push(from);
        }
        // A leader below the floor has finished. It may be no member now, and so never be asked.
        let floor = self.replica.acceptor().intents().floor().ballot;
        trial.objections.extend(vote.leader.filter(|it| it.ballot >= floor).map(|it| it.member));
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
        let jury = self.home_jury(cx);
        for member in intents.live().flat_map(Configuration::members) {
            let is_needed = jury.is_none_or(|jury| jury.contains(member));
            if is_needed && !trial.asked.contains(member) && member.node != cx.me.node {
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
                if let Some(leader) = self.silent_leader(cx) {
                    cx.storm.set_precedent(leader, &self.intents().floor().configuration, cx.now());
                }
                self.stand(configuration, cx);
            }
        }
    }

    fn stand(&mut self, configuration: Configuration, cx: &mut Context) {
        self.leave_holes_to_copies(&configuration);
        let vigil = self.vigil(cx);
        vigil.trial = None;
        let rival = vigil.rival;
        self.replica.stand(rival, configuration, &mut cx.outbox);
        self.absorb(cx);
        self.wake(cx.now(), cx);
    }

    /// The leader, if a trial would ask nothing but whether the home jury still hears that node.
    fn silent_leader(&self, cx: &Context) -> Option<Member> {
        let claim = self.claim.filter(|it| it.ballot >= self.replica.acceptor().promised())?;
        (!cx.peers.is_up(claim.member) && self.home_jury(cx).is_some()).then_some(claim.member)
    }

    /// A dead node led thousands of partitions with the same members, and one trial does for all.
    fn configuration_by_precedent(&self, cx: &Context) -> Option<Configuration> {
        let (leader, floor) = (self.silent_leader(cx)?, &self.intents().floor().configuration);
        let applies = cx.phase == Phase::Serving && cx.storm.has_precedent(leader, floor, cx.now());
        applies.then(|| regroup(floor, |member| cx.peers.is_up(member), cx))?
    }

    fn configuration_if_won(&self, trial: &Trial, cx: &Context) -> Option<Configuration> {
        if self.trouble(cx) != Trouble::Leaderless || cx.phase != Phase::Serving {
            return None;
        }
        let own = self.own_configuration(cx)?;
        let voted = |member| trial.voters.contains(&member);
        match self.home_jury(cx) {
            Some(jury) if !is_majority(jury, voted) => None,
            Some(_) => regroup(own, |member| cx.peers.is_up(member), cx),
            None => {
                let is_alive = |it| voted(it) || own.holds_data(it) && cx.peers.is_up(it);
                let is_won = self.intents().live().all(|live| live.is_election_quorum(voted));
                regroup(own, is_alive, cx).filter(|_| is_won)
            }
        }
    }

    /// Its own group, if that is all that a first trial need ask: the leader's group hears the leader
    /// best, so either this is that group, or that has gone as a whole. Asking other zones would then
    /// only cost a long round trip.
    fn home_jury(&self, cx: &Context) -> Option<&[Member]> {
        let vigil = self.vigil.as_ref()?;
        let is_first = vigil.trouble == Trouble::Leaderless && vigil.failures == 0;
        let own =
            self.own_configuration(cx).filter(|_| is_first && self.intents().above().is_empty())?;
        let is_up = |member| cx.peers.is_up(member);
        let leaders = own.groups().next()?;
        let is_enough = match leaders.contains(&cx.me) {
            true => own.is_replication_quorum(is_up),
            false => own.is_election_quorum(is_up) && !leaders.iter().copied().any(is_up),
        };
        let is_usual = self.claim.is_none_or(|claim| leaders.contains(&claim.member));
        own.groups().find(|group| group.contains(&cx.me)).filter(|_| is_enough && is_usual)
    }
}
