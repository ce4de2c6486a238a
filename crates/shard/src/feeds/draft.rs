//! The batch that a group's first poll is to be given.
//!
//! It is sized as the API will send it, where each record repeats its partition's name. The node that the consumer
//! has asked cuts it exactly, so this only spares the work of reading what would be cut.

use std::collections::VecDeque;

use edgeward_cluster::{Instant, View};
use edgeward_partition::{Claim, RequestKey};
use edgeward_paxos::PartitionId;
use edgeward_schema::feed::{MAX_BATCH_PARTITIONS, reply_bytes};
use edgeward_store::Party;
use edgeward_store::feed::{GroupId, Point, Position, Stretch};

use super::claims::Claims;

/// A consumer may have a batch from every node. Together those are about as large as so many replies.
const FULL_BATCHES: usize = 16;
/// In a larger cluster they get no smaller.
const MOST_SHARES: usize = 256;
/// What a record takes in the API beyond its stored size and its partition's name: above all, its IDs are text there.
const RECORD_BYTES: usize = 64;

type Stretches = Vec<(PartitionId, Party, Stretch)>;

/// Invariant: each of a partition's stretches begins where the one before it ends, and no change follows a page.
#[derive(Default)]
pub(super) struct Draft {
    /// What was read for one poll may have been erased before the next came.
    poll: Option<RequestKey>,
    stretches: Stretches,
    bytes: usize,
    room: usize,
    begun_at: Instant,
    /// The partitions that have more, each with where its last stretch ends.
    short: VecDeque<(PartitionId, Position)>,
    /// It takes no more, and only waits for its claims.
    is_closed: bool,
    claims: Claims,
}

impl Draft {
    pub(super) fn is_empty(&self) -> bool {
        self.stretches.is_empty()
    }

    pub(super) fn is_for_other_than(&self, poll: Option<RequestKey>) -> bool {
        self.poll.is_some() && self.poll != poll
    }

    pub(super) fn begun_at(&self) -> Instant {
        self.begun_at
    }

    pub(super) fn is_closed(&self) -> bool {
        self.is_closed
    }

    pub(super) fn close(&mut self) {
        self.is_closed = !self.is_empty();
    }

    pub(super) fn claims(&mut self) -> &mut Claims {
        &mut self.claims
    }

    /// How many of its partitions have more than it holds.
    pub(super) fn short_count(&self) -> usize {
        self.short.len()
    }

    /// The next of those in turn, and where it goes on.
    pub(super) fn next_short(&mut self) -> Option<(PartitionId, Position)> {
        let next = self.short.pop_front()?;
        self.short.push_back(next.clone());
        Some(next)
    }

    /// Where that one goes on.
    pub(super) fn short(&self, id: PartitionId) -> Option<Position> {
        self.short.iter().find(|it| it.0 == id).map(|it| it.1.clone())
    }

    /// Whether it has a page of the partition that is older than the end of this stretch.
    pub(super) fn has_page_before(&self, id: PartitionId, next: &Stretch) -> bool {
        let last = self.stretches.iter().rfind(|it| it.0 == id);
        last.is_some_and(|(.., it)| it.has_page() && it.through.point < next.through.point)
    }

    /// The partition has no more that this batch could take.
    pub(super) fn end(&mut self, id: PartitionId) {
        self.short.retain(|it| it.0 != id);
    }

    /// The partition's records end at `last`. Returns whether there was room, and is closed if not.
    pub(super) fn add(
        &mut self,
        (poll, group): (RequestKey, GroupId),
        (id, last): (PartitionId, Point),
        (party, stretch, claim): (Party, Stretch, Claim),
        view: View,
    ) -> bool {
        let bytes = stretch.size() + stretch.count() * (party.name.len() + RECORD_BYTES);
        if self.is_empty() {
            (self.poll, self.begun_at) = (Some(poll), view.now());
            let nodes = view.topology().zones().iter().map(|it| it.nodes.len()).sum::<usize>();
            let most = reply_bytes(&view.catalog().feeds, group);
            self.room = (most * FULL_BATCHES / nodes.clamp(1, MOST_SHARES)).min(most / 16 * 15);
        } else if self.bytes + bytes > self.room {
            self.is_closed = true;
            return false;
        }
        self.end(id);
        if stretch.through < Position::at(last) {
            self.short.push_back((id, stretch.through.clone()));
        }
        self.claims.add(id, claim);
        self.stretches.push((id, party, stretch));
        self.bytes += bytes;
        self.is_closed = self.bytes >= self.room || self.stretches.len() == MAX_BATCH_PARTITIONS;
        true
    }

    /// Drops all that it has of these partitions, which are in order.
    pub(super) fn leave_out(&mut self, ids: &[PartitionId]) {
        self.stretches.retain(|it| ids.binary_search(&it.0).is_err());
        self.short.retain(|it| ids.binary_search(&it.0).is_err());
        if self.is_empty() {
            *self = Self::default();
        }
    }

    pub(super) fn partitions(&self) -> Vec<PartitionId> {
        self.stretches.iter().map(|it| it.0).collect()
    }

    /// Empties it, once every claim has been upheld.
    pub(super) fn take(&mut self) -> Option<Stretches> {
        (self.is_closed && self.claims.are_upheld()).then(|| std::mem::take(self).stretches)
    }
}
