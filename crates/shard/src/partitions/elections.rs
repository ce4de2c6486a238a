//! The partitions that wait to begin an election, and the pre-votes that they share.
//!
//! A failed node led thousands of partitions with the same members, and all of them have the same
//! question: has that node failed? So each such *cohort* asks once, and its partitions then campaign.

use std::collections::VecDeque;
use std::time::Duration;

use edgeward_cluster::{Instant, View, ms};
use edgeward_partition::Cohort;
use edgeward_paxos::{Member, is_majority};
use edgeward_schema::PeerMessage;

use super::index::Index;
use crate::traffic::Traffic;

/// If a cohort's pre-vote is not won in this time, each of its partitions asks for itself.
const PRE_VOTE_WITHIN: Duration = ms(100);

/// A partition joins at most twice for each attempt, so the size of the table bounds the queues.
#[derive(Default)]
pub(crate) struct Elections {
    pre_votes: Vec<PreVote>,
    /// Those that a request waits for, and the others. Each has whether its cohort has won.
    awaited: VecDeque<(Index, bool)>,
    others: VecDeque<(Index, bool)>,
}

/// Asks this node's own group whether a leader has failed. Once won, it holds until the next tick.
struct PreVote {
    leader: Member,
    group: Vec<Member>,
    voters: Vec<Member>,
    until: Instant,
    /// Each with whether a request waits for it.
    partitions: Vec<(Index, bool)>,
}

impl Elections {
    /// Whether a partition could begin its election now.
    pub(crate) fn has_turns(&self) -> bool {
        !self.awaited.is_empty() || !self.others.is_empty()
    }

    /// Queues a partition, behind its cohort's pre-vote if it has a cohort.
    pub(super) fn join(
        &mut self,
        (index, is_awaited): (Index, bool),
        cohort: Option<Cohort>,
        traffic: &mut Traffic,
        view: View,
    ) {
        let Some((leader, configuration)) = cohort else {
            return self.push((index, is_awaited), false);
        };
        let group = configuration.groups().find(|group| group.contains(&view.me()));
        let group = group.expect("only a member campaigns");
        let found = self.pre_votes.iter().position(|it| it.leader == leader && it.group == group);
        let at = found.unwrap_or_else(|| {
            let until = view.now() + PRE_VOTE_WITHIN + view.margin(group);
            let (group, voters, partitions) = (group.to_vec(), vec![view.me()], Vec::new());
            let new = PreVote { leader, group, voters, until, partitions };
            new.ask(traffic, view);
            self.pre_votes.push(new);
            self.pre_votes.len() - 1
        });
        match self.pre_votes[at].is_won() {
            true => self.push((index, is_awaited), true),
            false => self.pre_votes[at].partitions.push((index, is_awaited)),
        }
    }

    /// `voter` agrees that `leader` has failed.
    pub(crate) fn on_vote(&mut self, voter: Member, leader: Member) {
        let mut won = Vec::new();
        for pre_vote in self.pre_votes.iter_mut().filter(|it| it.leader == leader && !it.is_won()) {
            pre_vote.voters.push(voter);
            if pre_vote.is_won() {
                won.append(&mut pre_vote.partitions);
            }
        }
        won.into_iter().for_each(|partition| self.push(partition, true));
    }

    /// Ends the pre-votes that are won or lost. The others ask again, since a voter that still heard
    /// the leader a moment ago may agree by now.
    pub(crate) fn on_tick(&mut self, traffic: &mut Traffic, view: View) {
        for pre_vote in std::mem::take(&mut self.pre_votes) {
            if pre_vote.is_won() || pre_vote.until <= view.now() {
                pre_vote.partitions.into_iter().for_each(|partition| self.push(partition, false));
            } else {
                pre_vote.ask(traffic, view);
                self.pre_votes.push(pre_vote);
            }
        }
    }

    /// Whose turn it is, and whether its cohort has won.
    pub(super) fn pop(&mut self) -> Option<(Index, bool)> {
        self.awaited.pop_front().or_else(|| self.others.pop_front())
    }

    pub(super) fn shrink(&mut self) {
        self.awaited.shrink_to_fit();
        self.others.shrink_to_fit();
    }

    fn push(&mut self, (index, is_awaited): (Index, bool), has_won: bool) {
        if is_awaited { &mut self.awaited } else { &mut self.others }.push_back((index, has_won));
    }
}

impl PreVote {
    fn is_won(&self) -> bool {
        is_majority(&self.group, |member| self.voters.contains(&member))
    }

    fn ask(&self, traffic: &mut Traffic, view: View) {
        let is_needed = |it: &&Member| **it != self.leader && !self.voters.contains(it);
        for member in self.group.iter().filter(is_needed) {
            traffic.send(member.node, PeerMessage::CohortPreVote(self.leader), view);
        }
    }
}

/// Whether this node agrees that `leader` has failed. It need not have timed the leader out itself.
pub(crate) fn grants_pre_vote(leader: Member, view: View) -> bool {
    view.has_failed(leader) || !view.was_just_heard(leader.node)
}
