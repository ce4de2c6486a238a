//! Keeps a coordinator's own trades from undoing each other.
//!
//! **The rule: no attempt begins whose keys this node's other attempts want in two partitions or more.** A leader can put
//! those in order that meet only there. But with two such partitions each may take one and lose the other, and in a crowd
//! all do. Other nodes' attempts cannot be seen, so one that has lost keeps its place while it rests: its successors would
//! meet the same winner. This bears on no safety. See `journal/a-door-for-lines.md`.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use edgeward_cluster::{Instant, View, ms};
use edgeward_partition::RequestKey;
use edgeward_paxos::PartitionId;
use edgeward_schema::{Trade, TradePart};
use edgeward_store::{Body, Claims};

/// An attempt that has taken so long may be waiting for an outage, and keeps nobody waiting.
pub(super) const COUNTS_FOR: Duration = ms(500);
/// A part is compared with so many of the latest in its partition.
const MOST_COMPARED: usize = 16;

/// Invariant: each of `partitions` has an attempt, or a call that waits.
#[derive(Default)]
pub(super) struct Rivals {
    partitions: BTreeMap<PartitionId, Wanted>,
    /// By their calls' keys.
    attempts: BTreeMap<RequestKey, Vec<PartitionId>>,
    /// Those of the attempts that have lost.
    losers: BTreeSet<RequestKey>,
    /// When each lost, the earliest first. Some have been tried again since.
    losses: VecDeque<(Instant, RequestKey)>,
}

#[derive(Default)]
struct Wanted {
    /// The latest last, each with when it began.
    parts: VecDeque<(RequestKey, Instant, Body)>,
    /// Each with the version of the catalog by which it was routed. Some may have been begun or answered since.
    waiting: VecDeque<(RequestKey, u64)>,
}

impl Rivals {
    /// A partition at which the trade must wait, if it must. It names the one that is `preferred` if it can.
    pub(super) fn obstacle(
        &self,
        trade: &Trade,
        preferred: Option<PartitionId>,
        now: Instant,
    ) -> Option<PartitionId> {
        let shared = || {
            trade.parts.iter().filter_map(|it| Some((it, self.partitions.get(&it.address.id())?)))
        };
        shared().nth(1)?;
        let met = shared().filter(|(part, wanted)| wanted.meets(part, now));
        let met = Vec::from_iter(met.map(|(part, _)| part.address.id()));
        met.get(1).map(|second| preferred.filter(|it| met.contains(it)).unwrap_or(*second))
    }

    pub(super) fn begin(&mut self, key: RequestKey, trade: &Trade, now: Instant) {
        for TradePart { address, body, .. } in &trade.parts {
            let parts = &mut self.partitions.entry(address.id()).or_default().parts;
            parts.drain(..parts.len().saturating_sub(MOST_COMPARED - 1));
            parts.push_back((key, now, body.clone()));
        }
        self.attempts.insert(key, trade.parts.iter().map(|it| it.address.id()).collect());
    }

    pub(super) fn wait(&mut self, key: RequestKey, at: PartitionId, view: View) {
        self.partitions.entry(at).or_default().waiting.push_back((key, view.catalog().version));
    }

    pub(super) fn note_loss(&mut self, key: RequestKey, now: Instant) {
        self.losers.insert(key);
        self.losses.push_back((now, key));
    }

    /// A loser that counts no more, and must be ended. Its call may have run out of time as it rested.
    pub(super) fn pop_old_loser(&mut self, now: Instant) -> Option<RequestKey> {
        let old = std::iter::from_fn(|| self.losses.pop_front_if(|it| now - it.0 >= COUNTS_FOR));
        old.map(|it| it.1).find(|it| self.losers.contains(it))
    }

    /// Like [`Self::end`], if the attempt has lost.
    pub(super) fn end_if_lost(&mut self, key: RequestKey) -> Vec<PartitionId> {
        if self.losers.contains(&key) { self.end(key) } else { Vec::new() }
    }

    /// Returns the attempt's partitions. For each, [`Self::next_at`] must be asked until it gives nothing, or another attempt is there.
    pub(super) fn end(&mut self, key: RequestKey) -> Vec<PartitionId> {
        self.losers.remove(&key);
        let ids = self.attempts.remove(&key).unwrap_or_default();
        for id in &ids {
            self.partitions
                .get_mut(id)
                .into_iter()
                .for_each(|it| it.parts.retain(|it| it.0 != key));
        }
        ids
    }

    /// The call that has waited longest there, and has no attempt. One of an earlier catalog must first be routed again.
    pub(super) fn next_at(&mut self, id: PartitionId, view: View) -> Option<RequestKey> {
        let wanted = self.partitions.get_mut(&id)?;
        let is_due = |(key, version): &(RequestKey, u64)| {
            *version == view.catalog().version && !self.attempts.contains_key(key)
        };
        let next = std::iter::from_fn(|| wanted.waiting.pop_front()).find(is_due).map(|it| it.0);
        if wanted.waiting.is_empty() && wanted.parts.is_empty() {
            self.partitions.remove(&id);
        }
        next
    }

    /// Gives that call its place back.
    pub(super) fn put_back(&mut self, key: RequestKey, at: PartitionId, view: View) {
        self.partitions.entry(at).or_default().waiting.push_front((key, view.catalog().version));
    }
}

impl Wanted {
    fn meets(&self, part: &TradePart, now: Instant) -> bool {
        let own = Claims::of_write(&part.body);
        let mut recent = self.parts.iter().rev().take_while(|it| now - it.1 < COUNTS_FOR);
        recent.any(|(.., other)| own.meet(&Claims::of_write(other)))
    }
}
