//! Keeps a name's records in order across whole restores.
//!
//! **The rule: a group is given its first records of a partition only once the partitions of that name in earlier
//! editions have nothing left for it.** Those are sealed, so what one has said of that stays true.
//!
//! Each is asked by a poll that has its address. Nothing is asked of an edition that has been dropped, or that
//! the group is [known to have read](edgeward_schema::read_editions), or about a match that was issued since.
//! A partition that was lost takes no answer for none, since its predecessor may have been lost with it.
//! If a predecessor has been written off, the group gets a gap and the keys in place of its last records.

use std::collections::BTreeMap;
use std::time::Duration;

use edgeward_cluster::{Instant, View, ms};
use edgeward_paxos::PartitionId;
use edgeward_schema::edition::{number, public_name};
use edgeward_schema::feed::{Poll, Receipt};
use edgeward_schema::issued::IssuedName;
use edgeward_schema::read_editions::has_read;
use edgeward_schema::{Address, Answer, Failure, Operation, Request};
use edgeward_store::Party;
use edgeward_store::feed::GroupId;
use edgeward_topology::NodeId;

use crate::requests::{DirectoryRequest, ReplyTo};
use crate::traffic::Traffic;

const QUESTIONS_AT_ONCE: usize = 128;
const TIMEOUT_MS: u32 = 5000;
const ASK_AGAIN_AFTER: Duration = ms(500);

/// For one group. Invariant: `under_way` counts the entries that have `asked`.
#[derive(Default)]
pub(super) struct Predecessors {
    entries: BTreeMap<PartitionId, Entry>,
    under_way: usize,
}

#[derive(Default)]
struct Entry {
    /// The editions below this number have nothing left.
    read_below: u64,
    /// The one that has yet to answer.
    asked: Option<u64>,
    asks_at: Instant,
    was_lost: bool,
    has_lost_predecessor: bool,
}

impl Predecessors {
    /// Whether there is no use in looking at the partition now.
    pub(super) fn hold_up(&self, id: PartitionId, now: Instant) -> bool {
        let is_full = self.under_way >= QUESTIONS_AT_ONCE;
        self.entries.get(&id).is_some_and(|it| it.asked.is_some() || now < it.asks_at || is_full)
    }

    /// For a partition of which the group has acknowledged nothing. Unless they are, it asks the next.
    pub(super) fn are_read(
        &mut self,
        (group, id): (GroupId, PartitionId),
        (Party { keyspace, name }, was_lost): (&Party, bool),
        traffic: &mut Traffic,
        view: View,
    ) -> bool {
        let catalog = view.catalog();
        let unread = self.entries.get(&id).map_or(0, |it| it.read_below)..number(keyspace);
        let published_ms = catalog.published_ms(keyspace);
        if IssuedName::parse(name).is_some_and(|it| (1..=it.id.issued_ms()).contains(&published_ms))
        {
            return true;
        }
        let is_unread = |it: &&String| {
            public_name(it) == public_name(keyspace)
                && unread.contains(&number(it))
                && catalog.is_sealed(it)
                && !has_read(group, it, catalog)
        };
        let editions = catalog.keyspaces.keys().take_while(|_| !unread.is_empty());
        let Some(edition) = editions.filter(is_unread).min_by_key(|it| number(it)) else {
            return true;
        };
        let entry = self.entries.entry(id).or_default();
        entry.was_lost = was_lost;
        if self.under_way < QUESTIONS_AT_ONCE && entry.asked.is_none() {
            (entry.asked, self.under_way) = (Some(number(edition)), self.under_way + 1);
            let (node, receipt) = (NodeId::NOBODY, Receipt::default());
            let request = Request {
                address: Address::new(edition.as_str().into(), name.clone()),
                origin: NodeId::NOBODY,
                player: None,
                timeout_ms: TIMEOUT_MS,
                operation: Operation::Feed(
                    Poll { node, group, consumer: 0, receipt, lease_ms: 0, take: None }.into(),
                ),
            };
            let reply_to = ReplyTo::Router(DirectoryRequest::Predecessor(group), id);
            let key = traffic.requests_mut().insert(reply_to, request, view.now());
            traffic.requests_mut().reroute(key);
        }
        false
    }

    /// Once they [are read](Self::are_read).
    pub(super) fn was_any_lost(&self, id: PartitionId) -> bool {
        self.entries.get(&id).is_some_and(|it| it.has_lost_predecessor)
    }

    pub(super) fn on_answer(
        &mut self,
        id: PartitionId,
        answer: &Result<Answer, Failure>,
        now: Instant,
    ) {
        let Some(entry) = self.entries.get_mut(&id) else { return };
        let Some(asked) = entry.asked.take() else { return };
        self.under_way -= 1;
        match answer {
            Ok(Answer::Fed(it)) if it.waiting == Some(0) => entry.read_below = asked + 1,
            Ok(Answer::Fed(it)) if it.waiting.is_none() => {
                (entry.read_below, entry.has_lost_predecessor) = (asked + 1, true);
            }
            Err(Failure::NoSuchPartition | Failure::Finished) => entry.read_below = asked + 1,
            Err(Failure::Unavailable(_) | Failure::TimedOut) if entry.was_lost => {
                entry.read_below = asked + 1;
            }
            _ => entry.asks_at = now + ASK_AGAIN_AFTER,
        }
    }

    pub(super) fn memory(&self) -> usize {
        super::memory::map_bytes(&self.entries)
    }

    /// One that awaits an answer stays, or that could be taken for a later question's.
    pub(super) fn forget(&mut self, id: PartitionId) {
        if self.entries.get(&id).is_some_and(|it| it.asked.is_none()) {
            self.entries.remove(&id);
        }
    }
}
