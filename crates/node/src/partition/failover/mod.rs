//! What a replica does when it does not lead, and something is amiss: the leader is gone, or a
//! move or an election seems never to have finished.
//!
//! It keeps an [`Election`]: it holds the requests that come meanwhile, waits for its turn, and
//! campaigns only if it wins a pre-vote.

mod pre_vote;

use std::time::Duration;

use edgeward_paxos::Ballot;

use pre_vote::PreVoteRound;

use super::{Partition, boot_of};
use crate::context::{Context, Need, PendingRequest, ReplyTo, RequestKey};
use crate::frame::{KnownLeader, Pace, PeerMessage, PreVote, TransferReason};
use crate::placement::{successors, unavailable};
use crate::report::SETTLING_GRACE;
use crate::time::ms;
use crate::{Failure, Instant, Stats};

/// Each of these comes with a few round trips on top.
const PRE_VOTE_WITHIN: Duration = ms(60);
const ELECTION_WITHIN: Duration = ms(600);
/// How long a request waits for a handoff that its sender has heard of, and this node has not.
const HANDOFF_WITHIN: Duration = ms(200);

pub(super) struct Election {
    trouble: Trouble,
    /// When the trouble began, or last changed.
    since: Instant,
    promised: Ballot,
    /// The highest ballot that a voter has promised.
    rival: Ballot,
    pre_vote: Option<PreVoteRound>,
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
    parked: Vec<RequestKey>,
    parked_since: Instant,
    transfer_reason: Option<TransferReason>,
}

/// Its place in the node's line of pre-votes.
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
    Campaigning,
}

impl Partition {
    /// Holds a request here if a leader should soon be known, and says whether it did.
    pub(crate) fn park(&mut self, key: RequestKey, is_behind: bool, cx: &mut Context) -> bool {
        let expects_election =
            matches!(self.trouble(cx), Trouble::Leaderless | Trouble::Campaigning)
                && self.has_reachable_quorums(cx)
                && !self.election.as_ref().is_some_and(|election| election.was_overruled);
        if !expects_election && !is_behind {
            return false;
        }
        // With the successor it can leave in the first Accept, and it hurries the election along.
        if !is_behind && self.is_better_held_by_successor(key, cx) {
            return false;
        }
        let election = self.election(cx);
        if election.parked.is_empty() {
            election.parked_since = cx.now();
        }
        election.parked.push(key);
        self.on_state_change(cx);
        true
    }

    /// Says which zone it is that cannot be reached.
    pub(crate) fn unavailable(&self, cx: &Context) -> Failure {
        unavailable(self.intents().live(), cx)
    }

    pub(crate) fn handle_transfer_reason(
        &mut self,
        transfer_reason: TransferReason,
        cx: &mut Context,
    ) {
        if !self.is_leading() {
            self.election(cx).transfer_reason = Some(transfer_reason);
            self.wake(cx.now() + HANDOFF_WITHIN, cx);
        }
    }

    pub(crate) fn is_in_line(&self) -> bool {
        self.election.as_ref().is_some_and(|election| election.turn != Turn::None)
    }

    /// Its turn in the node's line of pre-votes, which it may no longer need.
    pub(crate) fn take_turn(&mut self, cx: &mut Context) {
        self.election(cx).turn = Turn::Now;
        self.on_state_change(cx);
        self.election.iter_mut().for_each(|election| election.turn = Turn::None);
    }

    /// Looks at how things stand, does what is due, and sets the timer for what is not yet.
    pub(super) fn on_state_change(&mut self, cx: &mut Context) {
        let trouble = self.trouble(cx);
        if self.is_leading() || trouble == Trouble::None && self.election.is_none() {
            return;
        }
        let (now, promised) = (cx.now(), self.replica.acceptor().promised());
        let election = self.election(cx);
        let has_lost_leader = (election.trouble, trouble) == (Trouble::None, Trouble::Leaderless);
        if (trouble, promised) != (election.trouble, election.promised) {
            // Backing off is remembered across its own failed candidacies, but not a new leader.
            if matches!(trouble, Trouble::None | Trouble::Unfinished) {
                (election.failures, election.was_overruled) = (0, false);
            }
            election.was_outbid = trouble == Trouble::Leaderless
                && (election.was_outbid || election.trouble == Trouble::Campaigning);
            (election.trouble, election.promised, election.since) = (trouble, promised, now);
            (election.pre_vote, election.next_try) = (None, now);
        }
        let awaits_handoff = self.release_parked(cx);
        let next = match trouble {
            Trouble::None => self.end_election_if_idle(now),
            Trouble::Campaigning => self.on_campaign_timer(cx),
            Trouble::Unfinished | Trouble::Leaderless => self.on_pre_vote_timer(cx),
        };
        self.wake(if awaits_handoff { next.min(now + HANDOFF_WITHIN) } else { next }, cx);
        if has_lost_leader {
            cx.storm.add_replica(now);
        }
    }

    pub(super) fn survey_leader(&mut self, stats: &mut Stats, cx: &mut Context) {
        self.watch_leader(cx);
        let trouble = self.trouble(cx);
        if matches!(trouble, Trouble::Leaderless | Trouble::Campaigning) {
            stats.leaderless += u64::from(!self.is_between_leaders(cx));
            // No event says that the grace has ended, or that a leader has made itself known.
            cx.stats_are_stale |= self.has_reachable_quorums(cx);
        }
        if self.election.as_ref().is_some_and(|it| it.is_cut_off) && self.has_reachable_quorums(cx)
        {
            // The members are back, and all of them start again from their ranks.
            let (now, election) = (cx.now(), self.election(cx));
            (election.since, election.next_try, election.pre_vote) = (now, now, None);
            (election.is_cut_off, election.failures) = (false, 0);
        }
        // A lost zone sets off a sweep for each of its nodes.
        let is_next = |election: &Election| election.turn >= Turn::Waiting(Need::Leader);
        if self.election.as_deref().is_some_and(is_next) && self.has_reachable_quorums(cx) {
            return;
        }
        if trouble != Trouble::None || self.election.is_some() {
            self.on_state_change(cx);
        }
    }

    /// Asks the leader whether it still leads. A replica that missed the news of a move or of a
    /// retirement would otherwise believe so, and keep its data, for as long as that node stays up.
    pub(super) fn check_known_leader(&self, cx: &mut Context) {
        if let Some(known) = self.live_known_leader(cx).filter(|_| self.holds_data(cx)) {
            let question = PreVote::Check(known.ballot);
            cx.send(known.member.node, PeerMessage::Failover(self.id(), Box::new(question)));
        }
    }

    /// A follower watches the leader's group closely, since it holds those who rank first.
    pub(super) fn watch_leader(&self, cx: &mut Context) {
        let (now, has_failed) =
            (cx.now(), self.election.as_ref().is_some_and(|it| it.failures > 0));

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

    pub(super) fn end_election(&mut self) -> (Option<TransferReason>, Vec<RequestKey>) {
        self.election
            .take()
            .map(|election| (election.transfer_reason, election.parked))
            .unwrap_or_default()
    }

    /// A leader that has learned of a higher ballot needs no pre-vote: nobody else leads.
    pub(super) fn campaign_again(&mut self, rival: Ballot, cx: &mut Context) {
        let configuration = self.leader().configuration().clone();
        self.resign(cx);
        self.replica.campaign(rival, configuration, &mut cx.outbox);
        self.drain_outbox(cx);
        self.on_state_change(cx);
    }

    fn is_better_held_by_successor(&self, key: RequestKey, cx: &Context) -> bool {
        let is_new = |pending: &PendingRequest| {
            matches!(pending.reply_to, ReplyTo::Client(_))
                && pending.misses == 0
                && pending.searches == 0
        };
        let lost = self.known_leader.map(|known| known.member).filter(|it| !cx.peers.is_up(*it));
        let floor = &self.intents().floor().configuration;
        let first = || successors(floor, self.id(), lost).find(|it| cx.peers.is_up(*it));
        lost.is_some()
            && !self.replica.is_candidate()
            && cx.requests.get(key).is_some_and(is_new)
            && first().is_some_and(|first| first != cx.me && cx.is_near(first.node))
    }

    fn election(&mut self, cx: &Context) -> &mut Election {
        self.election.get_or_insert_with(|| {
            Box::new(Election {
                trouble: Trouble::None,
                since: cx.now(),
                promised: Ballot::default(),
                rival: Ballot::default(),
                pre_vote: None,
                failures: 0,
                next_try: cx.now(),
                turn: Turn::None,
                is_cut_off: false,
                was_overruled: false,
                was_outbid: false,
                parked: Vec::new(),
                parked_since: cx.now(),
                transfer_reason: None,
            })
        })
    }

    /// Whether this replica lacks a leader only because a handoff or a creation is under way.
    fn is_between_leaders(&self, cx: &Context) -> bool {
        let is_fresh = |election: &Election| {
            election.failures == 0
                && !election.was_outbid
                && cx.now() - election.since < SETTLING_GRACE
        };
        self.known_leader.is_none_or(|known| cx.peers.is_up(known.member))
            && self.has_reachable_quorums(cx)
            && self.election.as_deref().is_none_or(is_fresh)
    }

    fn trouble(&self, cx: &Context) -> Trouble {
        let has_unaccounted_data = || {
            !self.replica.acceptor().log().is_empty()
                && !self.intents().floor().configuration.holds_data(cx.me)
        };
        if self.is_leading() {
            Trouble::None
        } else if self.replica.is_candidate() {
            Trouble::Campaigning
        } else if self.holds_data(cx) && self.live_known_leader(cx).is_none() {
            Trouble::Leaderless
        } else if !self.intents().above().is_empty() || has_unaccounted_data() {
            Trouble::Unfinished
        } else {
            Trouble::None
        }
    }

    /// The known leader, if that is another node, unless it has been outbid, gone silent or
    /// restarted since.
    fn live_known_leader(&self, cx: &Context) -> Option<KnownLeader> {
        self.known_leader.filter(|known| {
            known.member != cx.me
                && known.ballot >= self.replica.acceptor().promised()
                && cx.peers.is_up(known.member)
                && boot_of(known.member.node, cx).is_none_or(|boot| boot == known.boot)
        })
    }

    /// Stops believing in a known leader that has given its ballot up. The name stays,
    /// for the ranking.
    fn doubt_known_leader(&mut self, is_given_up: impl Fn(&KnownLeader) -> bool, cx: &mut Context) {
        if let Some(known) = self.known_leader.as_mut().filter(|known| is_given_up(known)) {
            known.ballot = Ballot::default();
            self.wake(cx.now(), cx);
        }
    }

    fn has_reachable_quorums(&self, cx: &Context) -> bool {
        self.intents().live().all(|live| live.is_election_quorum(|member| cx.peers.is_up(member)))
    }

    /// To the furthest member, allowing for a slow machine.
    fn round_trip(&self, cx: &Context) -> Duration {
        let each = self.intents().live().map(|live| live.members());
        each.map(|it| cx.peers.furthest(it) + cx.timeout_margin(it) / 2).max().unwrap_or_default()
    }

    /// Says whether any stay that must leave in time, since they wait only for a handoff.
    fn release_parked(&mut self, cx: &mut Context) -> bool {
        if self.election(cx).parked.is_empty() {
            return false;
        }
        let (ballot, is_reachable) = (self.hint(cx).ballot, self.has_reachable_quorums(cx));
        let (now, election) = (cx.now(), self.election(cx));
        let is_electing = matches!(election.trouble, Trouble::Leaderless | Trouble::Campaigning);
        let expects_election = is_electing && is_reachable && !election.was_overruled;
        let may_wait = now - election.parked_since < HANDOFF_WITHIN;
        election.parked.retain(|key| {
            let Some(pending) = cx.requests.get_mut(*key) else { return false };
            let stays = expects_election || may_wait && pending.heard_of > ballot;
            if !stays {
                pending.has_waited = true;
                cx.requests.unrouted.push_back(*key);
            }
            stays
        });
        !expects_election && !election.parked.is_empty()
    }

    fn end_election_if_idle(&mut self, now: Instant) -> Instant {
        self.election.take_if(|election| election.parked.is_empty());
        if self.election.is_some() { now + HANDOFF_WITHIN } else { Instant::NEVER }
    }

    fn on_campaign_timer(&mut self, cx: &mut Context) -> Instant {
        let (now, round_trip, is_fetching) =
            (cx.now(), self.round_trip(cx), self.is_receiving_snapshot());
        let election = self.election(cx);
        let held_until = cx.storm.holds_until(election.since);
        if now < held_until && now > election.since {
            return held_until;
        }
        if now - election.since > ELECTION_WITHIN * 2 + round_trip * 6 && !is_fetching {
            election.failures += 1;
            self.replica.resign();
            return now;
        }
        if now >= election.next_try {
            election.next_try = now + PRE_VOTE_WITHIN * 2 + round_trip * 2;
            if now > election.since {
                self.replica.resend(&|member| cx.peers.reach(member), &mut cx.outbox);
            }
        }
        self.election(cx).next_try
    }
}
