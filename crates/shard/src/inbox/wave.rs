//! Turns the input that has waited into the calls of one wave, and answers its batches.

use edgeward_cluster::View;
use edgeward_partition::RequestKey;
use edgeward_paxos::{BatchVote, Message, PartitionId, Span, Voting};
use edgeward_schema::{Header, PeerMessage};

use super::waiting::Waiting;
use crate::partitions::{Call, Crew, Outcome, Partitions, Queued, run_wave};
use crate::requests::Vote;
use crate::routing::clear_for_leader;
use crate::tallies::Tally;
use crate::traffic::Traffic;

/// The votes for one batch that have been admitted, and must be counted now.
pub(super) struct DueVotes {
    tally: Tally,
    /// This node's own has no header.
    votes: Vec<(Option<Header>, BatchVote)>,
    /// The delays of the one that made the quorum, if it is among them.
    decisive: Option<Vote>,
}

impl DueVotes {
    pub(super) fn new(
        tally: Tally,
        votes: Vec<(Option<Header>, BatchVote)>,
        decisive: Option<Vote>,
    ) -> Self {
        Self { tally, votes, decisive }
    }

    pub(super) fn spans(&self) -> &[Span] {
        self.tally.manifest().spans()
    }

    pub(super) fn decisive(&self) -> Option<&Vote> {
        self.decisive.as_ref()
    }

    /// Those whose votes stand for the entry at this place.
    #[inline]
    pub(super) fn voters(&self, at: usize) -> impl Iterator<Item = Option<&Header>> {
        self.votes.iter().filter(move |(_, vote)| vote.covers(at)).map(|(it, _)| it.as_ref())
    }

    pub(super) fn into_tally(self) -> Tally {
        self.tally
    }
}

/// A call that a wave has left to the shard's thread.
pub(super) enum Left<'a> {
    /// This node's own votes have no header.
    Message(Option<&'a Header>, PartitionId, Message, Option<&'a Vote>),
    Request(RequestKey),
}

/// Runs the wave, which has `count` calls at most, and returns what it has left, in order. Votes go first, so that the Accepts of this turn carry
/// what they commit.
pub(super) fn run<'a>(
    (crew, count): (&dyn Crew, usize),
    (due, messages, requests): (&'a [DueVotes], &'a [Queued], &[RequestKey]),
    waiting: &Waiting,
    partitions: &mut Partitions,
    traffic: &mut Traffic,
    view: View,
) -> Vec<Left<'a>> {
    let (mut calls, mut headers) = (Vec::with_capacity(count), Vec::with_capacity(count));
    let mut votings = Vec::new();
    for votes in due {
        for (at, span) in votes.spans().iter().enumerate() {
            for header in votes.voters(at) {
                let from = header.map_or(view.me(), |it| it.from);
                calls.push((span.partition(), Call::Vote(from, span, votes.decisive())));
                headers.push(header);
            }
        }
    }
    for (header, message) in messages {
        let (from, first) = (header.from, calls.len());
        match message {
            PeerMessage::Batch(batch) => {
                calls.extend(batch.unread_entries().map(|(id, it)| (id, Call::Entry(from, it))));
                let voting = Voting::new(from, batch, partitions.outbox_mut());
                votings.push((voting, first..calls.len()));
            }
            PeerMessage::Paxos(id, message) => calls.push((*id, Call::Message(from, message))),
            PeerMessage::Rounds(rounds) => {
                calls.extend(
                    rounds.entries().iter().map(|it| (it.partition(), Call::Round(from, it))),
                );
            }
            other => unreachable!("{other:?} waits for no wave"),
        }
        headers.resize(calls.len(), Some(header));
    }
    for key in requests {
        if let Some(pending) = traffic.requests_mut().get_mut(*key) {
            let is_plain = clear_for_leader(pending, view);
            calls.push((pending.partition(), Call::Request(*key, is_plain)));
        }
    }

    let outcomes = run_wave(partitions, crew, &calls, |id| waiting.has_line(id), traffic, view);
    // They all have one place in the outbox, so the last goes in first.
    for (mut voting, entries) in votings.into_iter().rev() {
        for outcome in &outcomes[entries] {
            voting.note_taken(*outcome == Outcome::Voted, partitions.outbox_mut());
        }
        voting.finish(partitions.outbox_mut());
    }
    let left = |at: usize| match calls[at] {
        (id, Call::Entry(_, it)) => {
            Left::Message(headers[at], id, Message::Accept(it.read()), None)
        }
        (id, Call::Vote(_, span, vote)) => Left::Message(headers[at], id, span.vote(), vote),
        (id, Call::Message(_, message)) => Left::Message(headers[at], id, message.clone(), None),
        (id, Call::Round(_, round)) => Left::Message(headers[at], id, round.message(), None),
        (_, Call::Request(key, _)) => Left::Request(key),
        (_, Call::Checkpoint) => unreachable!("no input asks for one"),
    };
    (0..calls.len()).filter(|at| outcomes[*at] == Outcome::Left).map(left).collect()
}
