//! Whose partitions a node's lag speaks for.
//!
//! **The rule: while a group lacks a change, some node has that in its lag, or declines to vouch.** A leader goes on
//! counting what it has handed over, for longer than a census takes to find that nobody has taken it up.

use std::collections::BTreeMap;
use std::time::Duration;

use edgeward_cluster::{Instant, SETTLING_GRACE, View};
use edgeward_paxos::PartitionId;
use edgeward_topology::NodeId;

/// For how long a node counts a partition that it led. One that restarts has forgotten them, and vouches no sooner.
pub(super) const LINGER: Duration = SETTLING_GRACE.saturating_mul(2);

#[derive(Default)]
pub(super) struct Cover {
    /// The partitions that it leads and has yet to see, each with when nobody else speaks for it any more.
    unseen: BTreeMap<PartitionId, Instant>,
    /// By the last census, of all that have data here.
    are_all_led: bool,
    /// The nodes of its zone that were down at the last tick, each with whether that census can have known.
    down: Vec<(NodeId, bool)>,
    /// `None` until the first tick.
    begins_at: Option<Instant>,
}

impl Cover {
    pub(super) fn on_tick(&mut self, are_all_led: bool, view: View) {
        let wait = if view.catalog().feeds.is_empty() { Duration::ZERO } else { LINGER };
        self.begins_at.get_or_insert(view.now() + wait);
        self.are_all_led = are_all_led;
        if !view.catalog().feeds.is_empty() {
            let nodes = view.topology().zone(view.zone()).nodes.iter().copied();
            let down = nodes.filter(|it| *it != view.me().node && !view.peers().is_node_up(*it));
            self.down = down.map(|node| (node, self.down.iter().any(|it| it.0 == node))).collect();
        }
    }

    pub(super) fn on_unseen(&mut self, id: PartitionId, is_handed_over: bool, now: Instant) {
        self.unseen.entry(id).or_insert(if is_handed_over { now + SETTLING_GRACE } else { now });
    }

    pub(super) fn on_seen(&mut self, id: PartitionId) {
        self.unseen.remove(&id);
    }

    /// This node, and those of its zone that are down unless they could be all of a group. None if it is not sure.
    pub(super) fn nodes(&self, feed: &str, view: View) -> Vec<NodeId> {
        let (now, me, catalog) = (view.now(), view.me().node, view.catalog());
        if !self.are_all_led
            || self.begins_at.is_none_or(|at| now < at)
            || self.unseen.values().any(|at| *at <= now)
        {
            return Vec::new();
        }
        let zone = view.topology().zone(view.zone());
        let mut nodes = Vec::from_iter(self.down.iter().filter(|it| it.1).map(|it| it.0));
        let keyspace = catalog.keyspaces.get(&catalog.resolve(feed));
        if keyspace
            .is_some_and(|it| it.allows(zone) && nodes.len() > 2 * usize::from(it.tolerance.f_d))
        {
            nodes.clear();
        }
        nodes.push(me);
        nodes
    }
}
