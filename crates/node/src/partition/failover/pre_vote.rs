//! The pre-vote that comes before an election. It costs no disk and deposes nobody.
//!
//! It tells the asker of newer floors, and of a leader that others can still hear. Successors are
//! ranked by a rule that all of them know, so normally only one asks, and only one campaigns.

use std::time::Duration;

use edgeward_paxos::{Ballot, Configuration, Member, is_majority};
use rand::Rng;

use super::{ELECTION_WITHIN, PRE_VOTE_WITHIN, Trouble, Turn};
use crate::context::{Context, DirectoryTask, Need};
use crate::frame::{KnownLeader, Pace, PeerMessage, PreVote, PreVoteReply};
use crate::partition::Partition;
use crate::placement::{regroup, successors};
use crate::time::ms;
use crate::{Instant, Phase};

/// This comes with a few round trips on top.
const RANK_STEP: Duration = ms(120);
/// How long a move may take before a bystander asks what became of it.
const INQUIRE_AFTER: Duration = ms(2000);
/// How long a candidate may fetch a snapshot before the member that sends it would
/// rather lead itself.
const FETCH_WITHIN: Duration = ms(2000);
const LONGEST_BACKOFF: Duration = ms(8000);

pub(super) struct PreVoteRound {
    number: u32,
    until: Instant,
    asked: Vec<Member>,
    voters: Vec<Member>,
    /// Leaders that voters have vouched for, and candidates that may be about to win.
    objections: Vec<Member>,
}

impl Partition {
    pub(crate) fn handle_pre_vote(&mut self, from: Member, pre_vote: PreVote, cx: &mut Context) {
        match pre_vote {
            PreVote::Answer(reply) => self.handle_pre_vote_reply(from, &reply, cx),
            PreVote::Check(ballot) => {
                if self.replica.leader().is_none_or(|leader| leader.ballot() != ballot) {
                    cx.send(
                        from.node,
                        PeerMessage::Failover(self.id(), Box::new(PreVote::Ended(ballot))),
                    );
                }
            }
            PreVote::Ended(ballot) => self.doubt_known_leader(|known| known.ballot == ballot, cx),
            PreVote::Question { number, promised, intents } => {
                if self.is_leading() {
                    self.learn(&intents, cx);
                }
                match self.replica.leader().map(|leader| leader.ballot()) {
                    // The asker would refuse its next Accept, so it may as well campaign again now.
                    Some(own) if promised > own => self.campaign_again(promised, cx),
                    Some(_) => self.review(cx),
                    None => {
                        self.doubt_known_leader(
                            |it| it.member == from && promised >= it.ballot,
                            cx,
                        );
                    }
                }
                let reply = self.pre_vote_reply(from, number, cx);
                cx.send(
                    from.node,
                    PeerMessage::Failover(self.id(), Box::new(PreVote::Answer(reply))),
                );
            }
        }
    }

    pub(super) fn on_pre_vote_timer(&mut self, cx: &mut Context) -> Instant {
        let (now, round_trip) = (cx.now(), self.round_trip(cx));
        let held = |at: Instant, cx: &Context| at.max(cx.storm.holds_until(at));
        if self.election(cx).pre_vote.take_if(|pre_vote| now >= held(pre_vote.until, cx)).is_some()
        {
            self.back_off(round_trip, cx);
        }
        // A pre-vote waits for its word, so it must be watched, in case that never comes.
        let rival = self.other_candidate(cx);
        rival.inspect(|rival| cx.peers.watch(rival.node, Pace::Fast, now));
        let patience = self.patience(round_trip, cx);
        let is_first_in_line = patience.is_zero();
        let earliest = match is_first_in_line {
            true => now,
            false => held(self.election(cx).since + patience, cx),
        };
        let election = self.election.as_mut().expect("it has an election");
        if let Some(pre_vote) = &election.pre_vote {
            return held(pre_vote.until, cx);
        }
        if self.replica.has_handed_off() && now < earliest {
            if now >= election.next_try {
                election.next_try = now + PRE_VOTE_WITHIN + round_trip * 2;
                if now > election.since {
                    self.replica.resend(&|member| cx.peers.reach(member), &mut cx.outbox);
                }
            }
            return election.next_try;
        }
        if now < earliest.max(election.next_try) {
            return earliest.max(election.next_try);
        }
        if election.turn != Turn::Now {
            let need = match election.trouble {
                _ if !election.parked.is_empty() => Need::LeaderNow,
                Trouble::Unfinished if !self.replica.has_handed_off() => Need::News,
                _ => Need::Leader,
            };
            if Turn::Waiting(need) > election.turn {
                election.turn = Turn::Waiting(need);
                cx.storm.join_line(self.index, need);
            }
            return Instant::NEVER;
        }
        let until = now + (PRE_VOTE_WITHIN + round_trip * 2) * (1 + election.failures.min(4));
        let (number, asked, voters) = (cx.rng.random(), vec![cx.me], vec![cx.me]);
        election.pre_vote =
            Some(PreVoteRound { number, until, asked, voters, objections: Vec::from_iter(rival) });
        match self.configuration_by_cohort_pre_vote(cx).filter(|_| is_first_in_line) {
            Some(configuration) => self.campaign(configuration, cx),
            None => self.advance_pre_vote(cx),
        }
        until
    }

    fn back_off(&mut self, round_trip: Duration, cx: &mut Context) {
        let is_reachable = self.has_reachable_quorums(cx);
        let jitter = cx.rng.random_range(0.5..1.0);
        let (now, election) = (cx.now(), self.election(cx));
        (election.failures, election.is_cut_off) = (election.failures + 1, !is_reachable);
        // While quorums seem to be there, the next try may well work.
        let (base, longest) = match election.trouble {
            Trouble::Leaderless if is_reachable => (ms(10), ELECTION_WITHIN + round_trip),
            Trouble::Leaderless => (ms(200), LONGEST_BACKOFF / 4),
            _ => (ms(500), LONGEST_BACKOFF),
        };
        election.next_try =
            now + (base * (1 << election.failures.min(8))).min(longest).mul_f32(jitter);
        // Those it asks may all have been replaced while it was away.
        if election.failures % 8 == 4 && !is_reachable {
            cx.directory_tasks.push_back((DirectoryTask::Inquire, self.index));
        }
        self.watch_leader(cx);
    }

    /// How long after the trouble began it is this node's turn.
    fn patience(&self, round_trip: Duration, cx: &Context) -> Duration {
        let election = self.election.as_ref().expect("it has an election");
        let Some(configuration) =
            self.own_configuration(cx).filter(|_| election.trouble == Trouble::Leaderless)
        else {
            return if self.replica.has_handed_off() {
                ELECTION_WITHIN + round_trip * 4
            } else {
                INQUIRE_AFTER
            };
        };
        let promised = election.promised;
        if promised.round == 0 && !election.parked.is_empty() {
            return Duration::ZERO;
        }
        let last = self.known_leader.map(|known| known.member);
        let ranked = successors(configuration, self.id(), last);
        let ahead = ranked.take_while(|member| *member != cx.me);
        let ahead = ahead.filter(|it| cx.peers.is_up(*it) && !cx.peers.is_leaving(it.node)).count();
        let is_other_campaigning = self.other_candidate(cx).is_some();
        let log = self.replica.acceptor().log();
        // With a hole it would have to fetch a snapshot first.
        let steps =
            (ahead + usize::from(log.matched() < log.last())) as u32 + election.failures.min(1);
        (RANK_STEP + round_trip * 3) * steps
            + if is_other_campaigning { ELECTION_WITHIN + round_trip * 4 } else { Duration::ZERO }
    }

    /// The node that it last promised to, if that is up and has not been seen to win.
    fn other_candidate(&self, cx: &Context) -> Option<Member> {
        let Ballot { round, candidate, hop, .. } = self.replica.acceptor().promised();
        // A rival that once led must be given its time too, or two such would outbid each other for ever.
        let was_outbid = self.election.as_ref().is_some_and(|election| election.was_outbid);
        let has_won =
            !was_outbid && self.known_leader.is_some_and(|known| known.member == candidate);
        let is_campaigning = round > 0 && hop == 0 && !has_won;
        (is_campaigning && candidate != cx.me && cx.peers.is_up(candidate)).then_some(candidate)
    }

    /// The newest live configuration in which it holds data.
    fn own_configuration(&self, cx: &Context) -> Option<&Configuration> {
        let above = self.intents().above().iter().filter(|it| it.configuration.holds_data(cx.me));
        let newest = above.max_by_key(|intent| intent.highest).map(|intent| &intent.configuration);
        newest.or(Some(&self.intents().floor().configuration).filter(|it| it.holds_data(cx.me)))
    }

    fn pre_vote_reply(&self, asker: Member, number: u32, cx: &Context) -> PreVoteReply {
        let just_heard = |known: &KnownLeader| cx.peers.was_just_heard(known.member.node, cx.now());
        let leader = match self.is_leading() {
            true => self.known_leader,
            // Only data members hear from a leader often enough to vouch for it.
            false => self.live_known_leader(cx).filter(|it| self.holds_data(cx) && just_heard(it)),
        };
        PreVoteReply {
            number,
            promised: self.replica.acceptor().promised(),
            intents: Some(self.intents().clone()),
            leader,
            is_following: self.replica.leader().is_some_and(|leader| leader.sends_to(asker)),
            is_fetching: self.replica.is_candidate() && self.is_snapshot_arriving(cx),
        }
    }

    fn handle_pre_vote_reply(&mut self, from: Member, reply: &PreVoteReply, cx: &mut Context) {
        let is_source = self.is_sending_fetch_to(from);
        let Some(election) = &mut self.election else { return };
        let Some(pre_vote) = election.pre_vote.as_mut().filter(|it| it.number == reply.number)
        else {
            return;
        };
        election.rival = election.rival.max(reply.promised);
        // Outbid, it would have to start again, and rivals would share one sender's bandwidth. But
        // the sender needs no snapshot in order to lead, and commits do not wait for those that it
        // owes.
        if reply.is_fetching && !(is_source && cx.now() - election.since > FETCH_WITHIN) {
            pre_vote.objections.push(from);
        } else {
            pre_vote.voters.push(from);
        }
        // A leader below the floor has finished. It may be no member now, and so never be asked.
        let floor = self.replica.acceptor().intents().floor().ballot;
        pre_vote
            .objections
            .extend(reply.leader.filter(|it| it.ballot >= floor).map(|it| it.member));
        if let Some(intents) = &reply.intents {
            self.replica.learn(intents, &mut cx.outbox);
        }
        let promised = self.replica.acceptor().promised();
        match reply.leader.filter(|known| known.member == from && known.ballot >= promised) {
            Some(known) => {
                if !reply.is_following {
                    self.replica.discard(&mut cx.outbox);
                }
                self.replica.resign();
                self.drain_outbox(cx);
                self.doubt_known_leader(|known| known.member != from, cx);
                self.set_known_leader(from, known.ballot, cx);
                self.election(cx).pre_vote = None;
                self.back_off(Duration::ZERO, cx);
            }
            None => {
                self.drain_outbox(cx);
                self.doubt_known_leader(|known| known.member == from, cx);
                self.advance_pre_vote(cx);
            }
        }
        self.on_state_change(cx);
    }

    /// Asks the members of any intents that have come to light, and campaigns if the
    /// pre-vote is won.
    fn advance_pre_vote(&mut self, cx: &mut Context) {
        let Some(mut pre_vote) =
            self.election.as_mut().and_then(|election| election.pre_vote.take())
        else {
            return;
        };
        let (promised, intents) = (self.replica.acceptor().promised(), self.intents());
        let local_quorum = self.local_pre_vote_quorum(cx);
        for member in intents.live().flat_map(Configuration::members) {
            let is_needed = local_quorum.is_none_or(|local_quorum| local_quorum.contains(member));
            if is_needed && !pre_vote.asked.contains(member) && member.node != cx.me.node {
                pre_vote.asked.push(*member);
                let intents = intents.clone();
                let question = PreVote::Question { number: pre_vote.number, promised, intents };
                cx.send(member.node, PeerMessage::Failover(self.id(), Box::new(question)));
            }
        }
        // Hearsay counts only until the one it is about has spoken.
        let is_overruled =
            pre_vote.objections.iter().any(|leader| !pre_vote.voters.contains(leader));
        let configuration = self.configuration_if_won(&pre_vote, cx).filter(|_| !is_overruled);
        let election = self.election(cx);
        election.was_overruled = is_overruled && election.failures > 0;
        match configuration {
            None => election.pre_vote = Some(pre_vote),
            Some(configuration) => {
                if let Some(leader) = self.silent_leader(cx) {
                    cx.storm.set_cohort_pre_vote(
                        leader,
                        &self.intents().floor().configuration,
                        cx.now(),
                    );
                }
                self.campaign(configuration, cx);
            }
        }
    }

    fn campaign(&mut self, configuration: Configuration, cx: &mut Context) {
        self.leave_holes_to_snapshots(&configuration);
        let election = self.election(cx);
        election.pre_vote = None;
        let rival = election.rival;
        self.replica.campaign(rival, configuration, &mut cx.outbox);
        self.drain_outbox(cx);
        self.wake(cx.now(), cx);
    }

    /// The leader, if a pre-vote would ask nothing but whether the local pre-vote quorum still
    /// hears that node.
    fn silent_leader(&self, cx: &Context) -> Option<Member> {
        let known =
            self.known_leader.filter(|it| it.ballot >= self.replica.acceptor().promised())?;
        (!cx.peers.is_up(known.member) && self.local_pre_vote_quorum(cx).is_some())
            .then_some(known.member)
    }

    /// A dead node led thousands of partitions with the same members, and one pre-vote
    /// does for all.
    fn configuration_by_cohort_pre_vote(&self, cx: &Context) -> Option<Configuration> {
        let (leader, floor) = (self.silent_leader(cx)?, &self.intents().floor().configuration);
        let applies =
            cx.phase == Phase::Serving && cx.storm.has_cohort_pre_vote(leader, floor, cx.now());
        applies.then(|| regroup(floor, |member| cx.peers.is_up(member), cx))?
    }

    fn configuration_if_won(&self, pre_vote: &PreVoteRound, cx: &Context) -> Option<Configuration> {
        if self.trouble(cx) != Trouble::Leaderless || cx.phase != Phase::Serving {
            return None;
        }
        let own = self.own_configuration(cx)?;
        let voted = |member| pre_vote.voters.contains(&member);
        match self.local_pre_vote_quorum(cx) {
            Some(local_quorum) if !is_majority(local_quorum, voted) => None,
            Some(_) => regroup(own, |member| cx.peers.is_up(member), cx),
            None => {
                let is_alive = |it| voted(it) || own.holds_data(it) && cx.peers.is_up(it);
                let is_won = self.intents().live().all(|live| live.is_election_quorum(voted));
                regroup(own, is_alive, cx).filter(|_| is_won)
            }
        }
    }

    /// Its own group, if that is all that a first pre-vote need ask: the leader's group hears the
    /// leader best, so either this is that group, or that has gone as a whole. Asking other zones
    /// would then only cost a long round trip.
    fn local_pre_vote_quorum(&self, cx: &Context) -> Option<&[Member]> {
        let election = self.election.as_ref()?;
        let is_first = election.trouble == Trouble::Leaderless && election.failures == 0;
        let own =
            self.own_configuration(cx).filter(|_| is_first && self.intents().above().is_empty())?;
        let is_up = |member| cx.peers.is_up(member);
        let leaders = own.groups().next()?;
        let is_enough = match leaders.contains(&cx.me) {
            true => own.is_replication_quorum(is_up),
            false => own.is_election_quorum(is_up) && !leaders.iter().copied().any(is_up),
        };
        let is_usual = self.known_leader.is_none_or(|known| leaders.contains(&known.member));
        own.groups().find(|group| group.contains(&cx.me)).filter(|_| is_enough && is_usual)
    }
}
