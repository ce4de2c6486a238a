//! The batches that this node has sent, and the votes for them that its partitions have yet to see.
//!
//! A visit to a partition costs far more than counting a vote there. So a batch's votes wait until they are a
//! quorum, and the rest until the last has come. To the protocol that is only a slow network. As soon as some
//! partition's votes may differ from its batch's, they wait no longer.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use edgeward_cluster::{Instant, ms};
use edgeward_paxos::{Batch, BatchId, BatchVote, Draft, Manifest, Member, Outbox};
use edgeward_schema::Header;

use crate::lag::Lag;

/// No vote waits longer for company. Leaders resend only after several times as long.
const LONGEST_WAIT: Duration = ms(200);
/// The oldest batches are forgotten beyond any of these. A vote for one of them counts as lost, and has its
/// slots sent again, so the time is more than the slowest link takes.
const KEPT_FOR: Duration = ms(120_000);
const MOST_BATCHES: usize = 1 << 14;
const MOST_ENTRIES: usize = 1 << 17;

#[derive(Default)]
pub(crate) struct Tallies {
    /// By the batch's number.
    open: BTreeMap<u64, Tally>,
    entries: usize,
    next: u64,
    /// This node has voted for those below this number.
    unsynced: u64,
    /// The votes for those below this number do not wait.
    patient: u64,
    due: BTreeSet<u64>,
    lag: Lag,
}

pub(crate) struct Tally {
    id: BatchId,
    manifest: Manifest,
    sent_at: Instant,
    /// A bit for each of the data members that were up, and for each that has voted.
    awaited: u64,
    voted: u64,
    /// This node's own has no header.
    votes: Vec<(Option<Header>, BatchVote)>,
    /// The place of the one that made the quorum.
    decisive: Option<usize>,
}

impl Tally {
    pub(crate) fn manifest(&self) -> &Manifest {
        &self.manifest
    }

    /// With the place of the one that made the quorum, if it is among them.
    pub(crate) fn take_votes(&mut self) -> (Vec<(Option<Header>, BatchVote)>, Option<usize>) {
        (std::mem::take(&mut self.votes), self.decisive.take())
    }

    fn has_quorum(&self) -> bool {
        self.manifest.configuration().is_replication_quorum_of_bits(self.voted)
    }

    fn is_complete(&self) -> bool {
        self.awaited & !self.voted == 0 && self.has_quorum()
    }
}

impl Tallies {
    /// Names a batch of the run `run`, and begins to wait for the members that are up.
    pub(crate) fn open(
        &mut self,
        draft: Draft,
        run: u32,
        is_up: impl Fn(Member) -> bool,
        now: Instant,
    ) -> (Batch, &Manifest, &mut Lag) {
        let id = BatchId { run, number: self.next };
        let (batch, manifest) = draft.seal(id);
        let awaited = manifest.members().filter(|(it, _)| is_up(*it)).map(|(_, bit)| bit).sum();
        self.next += 1;
        self.entries += manifest.spans().len();
        let (voted, votes, decisive) = Default::default();
        let tally = Tally { id, manifest, sent_at: now, awaited, voted, votes, decisive };
        (batch, &self.open.entry(id.number).or_insert(tally).manifest, &mut self.lag)
    }

    /// Returns false if the batch has been forgotten.
    pub(crate) fn on_vote(&mut self, header: &Header, vote: BatchVote, now: Instant) -> bool {
        let Some(tally) = self.open.get(&vote.id().number).filter(|it| it.id == vote.id()) else {
            return false;
        };
        let first = tally.manifest.spans()[0];
        self.lag.on_accepted(header.from.node, first.partition(), first.slots().end, now);
        self.add(header.from, Some(*header), vote);
        true
    }

    /// Takes the votes of this node, which is `me`, for the batches that it has synced.
    pub(crate) fn take_own_votes(&mut self, me: Member, outbox: &Outbox) {
        while let Some(tally) = self.open.get(&self.unsynced)
            && let Some(vote) = outbox.own_vote(tally.id, &tally.manifest)
        {
            self.unsynced += 1;
            self.add(me, None, vote);
        }
    }

    /// Ends the waiting for every batch so far.
    pub(crate) fn hurry(&mut self) {
        self.hurry_below(self.next);
    }

    /// For how many entries the votes stand that must be counted now.
    pub(crate) fn due_votes(&self) -> usize {
        let votes = self.due.iter().flat_map(|number| &self.open[number].votes);
        votes.map(|(_, vote)| vote.count()).sum()
    }

    /// The oldest whose votes must be counted now. It is then to be [put back](Self::put_back).
    #[inline]
    pub(crate) fn take_due(&mut self) -> Option<Tally> {
        self.open.remove(&self.due.pop_first()?)
    }

    pub(crate) fn put_back(&mut self, tally: Tally) {
        match tally.is_complete() && tally.id.number < self.unsynced {
            true => self.entries -= tally.manifest.spans().len(),
            false => _ = self.open.insert(tally.id.number, tally),
        }
    }

    pub(crate) fn lag_mut(&mut self) -> &mut Lag {
        &mut self.lag
    }

    /// Returns the longest lag that has been measured since the last call.
    pub(crate) fn on_tick(&mut self, now: Instant) -> Duration {
        let young = self.open.range(self.patient..).find(|(_, it)| now - it.sent_at < LONGEST_WAIT);
        self.hurry_below(young.map_or(self.next, |(number, _)| *number));
        while let count = self.open.len()
            && let Some(oldest) = self.open.first_entry()
            && (*oldest.key() < self.unsynced && oldest.get().votes.is_empty())
            && (now - oldest.get().sent_at >= KEPT_FOR
                || self.entries > MOST_ENTRIES
                || count > MOST_BATCHES)
        {
            self.entries -= oldest.remove().manifest.spans().len();
        }
        self.lag.take_longest(now)
    }

    fn add(&mut self, from: Member, header: Option<Header>, vote: BatchVote) {
        let number = vote.id().number;
        let tally = self.open.get_mut(&number).expect("the caller has found it");
        let is_new = |(it, bit): &(Member, u64)| *it == from && tally.voted & bit == 0;
        let Some((_, bit)) = tally.manifest.members().find(is_new) else { return };
        let (had_quorum, is_whole) =
            (tally.has_quorum(), vote.count() == tally.manifest.spans().len());
        tally.voted |= bit;
        if !had_quorum && tally.has_quorum() {
            tally.decisive = Some(tally.votes.len());
        }
        tally.votes.push((header, vote));
        if tally.decisive.is_some() || tally.is_complete() || number < self.patient {
            self.due.insert(number);
        }
        if !is_whole {
            self.hurry_below(number + 1);
        }
    }

    fn hurry_below(&mut self, end: u64) {
        if end > self.patient {
            let waiting = self.open.range(self.patient..end).filter(|(_, it)| !it.votes.is_empty());
            self.due.extend(waiting.map(|(number, _)| *number));
            self.patient = end;
        }
    }
}
