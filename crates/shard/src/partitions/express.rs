//! The allowance for offers that a client or an election waits for, and that leave at once.
//!
//! They need no grant and no mark, so a usual move costs nothing but its offer. They share the lane of votes and
//! heartbeats, so the allowance is far less than a peer's queue holds, and than a slow link carries.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use edgeward_cluster::{Instant, ms};
use edgeward_topology::NodeId;

use crate::pacer::Pacer;

/// For each receiver.
const BYTES_PER_SECOND: u64 = 1 << 20;
const BURST: Duration = ms(1000);

/// The offers that wait, each by its place `P`, and what their receivers have been sent.
pub(super) struct Express<P> {
    /// None is empty.
    waiting: BTreeMap<NodeId, BTreeSet<P>>,
    spent: BTreeMap<NodeId, Pacer>,
}

impl<P> Default for Express<P> {
    fn default() -> Self {
        Self { waiting: BTreeMap::new(), spent: BTreeMap::new() }
    }
}

impl<P: Copy + Ord> Express<P> {
    pub(super) fn join(&mut self, to: NodeId, place: P) {
        self.waiting.entry(to).or_default().insert(place);
    }

    pub(super) fn leave(&mut self, to: NodeId, place: &P) {
        if self.waiting.get_mut(&to).is_some_and(|it| it.remove(place) && it.is_empty()) {
            self.waiting.remove(&to);
        }
    }

    /// The highest place for some receiver whose allowance is not used up.
    #[inline]
    pub(super) fn next(&self, now: Instant) -> Option<(NodeId, P)> {
        let has_room = |to| self.spent.get(to).is_none_or(|it: &Pacer| it.next_turn() <= now);
        let (to, places) = self.waiting.iter().find(|(to, _)| has_room(*to))?;
        Some((*to, *places.last()?))
    }

    pub(super) fn charge(&mut self, to: NodeId, bytes: usize, now: Instant) {
        let pacer = self.spent.entry(to).or_insert_with(|| Pacer::new(BURST));
        pacer.book(now, Duration::from_micros(bytes as u64 * 1_000_000 / BYTES_PER_SECOND));
    }

    pub(super) fn forget_rested(&mut self, now: Instant) {
        self.spent.retain(|_, pacer| pacer.is_busy(now));
    }
}
