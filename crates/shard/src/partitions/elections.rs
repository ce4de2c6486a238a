//! The partitions that wait to begin an election, and the pre-votes that they share.
//!
//! A failed node led thousands of partitions with the same members, and all of them have the same
//! question: has that node failed? So each such *cohort* asks once, and its partitions then campaign.

use std::collections::{BTreeMap, VecDeque};

use edgeward_cluster::{Instant, View, regroup, timeouts};
use edgeward_partition::Cohort;
use edgeward_paxos::{Configuration, Member, PartitionId, is_majority};
use edgeward_schema::PeerMessage;

use super::index::Index;
use crate::traffic::Traffic;

/// A partition, and the configuration to campaign with if its cohort has won.
type Turn = (Index, Option<Configuration>);

/// Who waits for an election. A later line is served first.
#[derive(Clone, Copy)]
pub(super) enum Line {
    Idle,
    /// A request for the partition does.
    Awaited,
    /// The partition lists others, whose requests cannot be routed without it.
    Lists,
}

type Lines = [VecDeque<Turn>; 3];

/// The last pre-vote that each partition has abstained from, and who asked. Granting them all would set off a duel.
pub(crate) type HeldQuestions = BTreeMap<PartitionId, (Member, Box<edgeward_schema::PreVote>)>;

/// A partition joins at most twice for each attempt, so the size of the table bounds the queues.
#[derive(Default)]
pub(crate) struct Elections {
    pre_votes: Vec<PreVote>,
    turns: Lines,
    /// The last tick at which no partition waited for its turn.
    caught_up_at: Instant,
    held: HeldQuestions,
}

/// Asks this node's own group whether a leader has failed. Once won, it holds until the next tick.
struct PreVote {
    cohort: Cohort,
    voters: Vec<Member>,
    until: Instant,
    /// The configuration to campaign with, once it is won.
    won: Option<Configuration>,
    /// The partitions that wait for that.
    partitions: Vec<(Index, Line)>,
}

impl Elections {
    /// Whether a partition could begin its election now.
    pub(crate) fn has_turns(&self) -> bool {
        self.turns.iter().any(|turns| !turns.is_empty())
    }

    /// Since when there have always been such partitions, unless a request waits for one of them.
    pub(crate) fn unawaited_since(&self) -> Option<Instant> {
        self.turns[Line::Awaited as usize..]
            .iter()
            .all(VecDeque::is_empty)
            .then_some(self.caught_up_at)
    }

    /// Queues a partition, behind its cohort's pre-vote if it has a cohort.
    pub(super) fn join(
        &mut self,
        (index, line): (Index, Line),
        cohort: Option<Cohort>,
        traffic: &mut Traffic,
        view: View,
    ) {
        let Some(cohort) = cohort else {
            return self.turns[line as usize].push_back((index, None));
        };
        let at = self.pre_votes.iter().position(|it| it.cohort == cohort).unwrap_or_else(|| {
            self.pre_votes.push(PreVote::start(cohort, traffic, view));
            self.pre_votes.len() - 1
        });
        let pre_vote = &mut self.pre_votes[at];
        pre_vote.partitions.push((index, line));
        if pre_vote.won.is_some() {
            pre_vote.release(&mut self.turns);
        }
    }

    /// `voter` agrees that `leader` has failed.
    pub(crate) fn on_vote(&mut self, voter: Member, leader: Member, view: View) {
        let is_open = |it: &&mut PreVote| it.cohort.0 == Some(leader) && it.won.is_none();
        for pre_vote in self.pre_votes.iter_mut().filter(is_open) {
            if pre_vote.count(voter, view) {
                pre_vote.release(&mut self.turns);
            }
        }
    }

    /// Ends the pre-votes that are won or lost. The others ask again, since a voter that still heard
    /// the leader a moment ago may agree by now.
    pub(crate) fn on_tick(&mut self, traffic: &mut Traffic, view: View) {
        if !self.has_turns() {
            self.caught_up_at = view.now();
        }
        self.pre_votes.retain_mut(|pre_vote| {
            let is_open = pre_vote.won.is_none() && view.now() < pre_vote.until;
            if is_open {
                pre_vote.ask(traffic, view);
            } else {
                pre_vote.release(&mut self.turns);
            }
            is_open
        });
    }

    pub(crate) fn held_mut(&mut self) -> &mut HeldQuestions {
        &mut self.held
    }

    pub(super) fn pop(&mut self) -> Option<Turn> {
        self.turns.iter_mut().rev().find_map(VecDeque::pop_front)
    }

    pub(super) fn shrink(&mut self) {
        self.turns.iter_mut().for_each(VecDeque::shrink_to_fit);
    }
}

impl PreVote {
    fn start(cohort: Cohort, traffic: &mut Traffic, view: View) -> Self {
        let until = view.now() + timeouts::cohort_pre_vote(view.margin(own_group(&cohort.1, view)));
        let mut new = Self { cohort, voters: Vec::new(), until, won: None, partitions: Vec::new() };
        if !new.count(view.me(), view) {
            new.ask(traffic, view);
        }
        new
    }

    fn ask(&self, traffic: &mut Traffic, view: View) {
        let (Some(leader), configuration) = &self.cohort else { return };
        let is_needed = |it: &&Member| *it != leader && !self.voters.contains(it);
        for member in own_group(configuration, view).iter().filter(is_needed) {
            traffic.send(member.node, PeerMessage::CohortPreVote(*leader), view);
        }
    }

    /// Returns whether the pre-vote is won.
    fn count(&mut self, voter: Member, view: View) -> bool {
        let (leader, configuration) = &self.cohort;
        self.voters.push(voter);
        let has_voted = |member| self.voters.contains(&member);
        if leader.is_none() || is_majority(own_group(configuration, view), has_voted) {
            self.won = regroup(None, configuration, view.voters(configuration), view);
        }
        self.won.is_some()
    }

    fn release(&mut self, turns: &mut Lines) {
        for (index, line) in self.partitions.drain(..) {
            turns[line as usize].push_back((index, self.won.clone()));
        }
    }
}

fn own_group<'a>(configuration: &'a Configuration, view: View) -> &'a [Member] {
    let own = configuration.groups().find(|group| group.contains(&view.me()));
    own.expect("only a member campaigns")
}

/// Whether this node agrees that `leader` has failed. It need not have timed the leader out itself.
pub(crate) fn grants_pre_vote(leader: Member, view: View) -> bool {
    view.has_failed(leader) || !view.was_just_heard(leader.node)
}
