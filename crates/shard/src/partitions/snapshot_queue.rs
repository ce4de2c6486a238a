//! Decides which snapshot is sent its next piece, and when.
//!
//! Each receiver says how fast it wants snapshots (see [`crate::intake`]). That pace does not hold
//! back a snapshot that a client or an election waits for, that an urgent repair needs, or that follows
//! one which arrived too late.
//! All snapshots together keep to the bandwidth that the operator allows, which no receiver can see.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use edgeward_cluster::{Instant, TICK, View, ms};
use edgeward_partition::{Rank, Receiver};
use edgeward_topology::NodeId;

use super::index::Index;
use crate::intake::SLOWEST;
use crate::pacer::Pacer;

/// One turn may use the budget that gathered since the last, up to this much.
const LONGEST_BURST: Duration = ms(250);

/// Within a rank, snapshots go in the order in which they were wanted. So one is finished before the
/// next is begun, and a partition that needs another goes to the back.
type Place = (Rank, Reverse<(Instant, Index)>);

pub(crate) struct SnapshotQueue {
    lines: BTreeMap<Receiver, BTreeSet<Place>>,
    receivers: BTreeMap<NodeId, Pacer>,
    bandwidth: Pacer,
}

impl Default for SnapshotQueue {
    fn default() -> Self {
        Self { lines: BTreeMap::new(), receivers: BTreeMap::new(), bandwidth: Pacer::new(TICK) }
    }
}

impl SnapshotQueue {
    /// `gap` is the time since the last turn.
    pub(crate) fn on_turn(&mut self, gap: Duration) {
        let burst = gap.clamp(TICK, LONGEST_BURST);
        self.bandwidth.set_burst(burst);
        self.receivers.values_mut().for_each(|pacer| pacer.set_burst(burst));
    }

    pub(super) fn join(&mut self, to: Receiver, rank: Rank, since: Instant, index: Index) {
        self.lines.entry(to).or_default().insert((rank, Reverse((since, index))));
    }

    pub(super) fn charge(&mut self, to: Receiver, bytes: usize, view: View) {
        let cost = |rate: u64| Duration::from_micros(bytes as u64 * 1_000_000 / rate);
        self.bandwidth.book(view.now(), cost(view.settings().snapshot_bytes_per_second));
        if let Receiver::Paced(node) = to {
            let rate = view.peers().load(node).snapshot_bytes_per_second.max(SLOWEST);
            let pacer = self.receivers.entry(node).or_insert_with(|| Pacer::new(TICK));
            pacer.book(view.now(), cost(rate.into()));
        }
    }

    /// Whose turn it is, if anybody's. Unless `may_pace` is set, the paced snapshots all wait.
    pub(super) fn pop(&mut self, may_pace: bool, view: View) -> Option<(NodeId, Index)> {
        let now = view.now();
        self.receivers.retain(|_, pacer| pacer.is_busy(now));
        self.lines.retain(|to, line| !line.is_empty() && view.peers().is_peer(to.node()));
        let has_room = |to| self.receivers.get(&to).is_none_or(|pacer| pacer.next_turn() <= now);
        let may_send = |to: &Receiver| {
            self.bandwidth.next_turn() <= now
                && view.peers().is_node_up(to.node())
                && (matches!(to, Receiver::Unpaced(_)) || may_pace && has_room(to.node()))
        };
        let ready = self.lines.iter_mut().filter(|(to, _)| may_send(to));
        let (to, line) = ready.max_by_key(|(_, line)| line.last().copied())?;
        line.pop_last().map(|(_, Reverse((_, index)))| (to.node(), index))
    }
}
