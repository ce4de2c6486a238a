//! Whose partitions a node's lag speaks for.
//!
//! **The rule: while a group lacks a change, some node has that in its lag, or declines to vouch.** A leader goes on
//! counting what it has handed over, for longer than a census takes to find that nobody has taken it up.
//! A worker is told the same of its keyspace's timers.

use std::collections::BTreeMap;
use std::time::Duration;

use edgeward_cluster::{Instant, SETTLING_GRACE, View};
use edgeward_paxos::PartitionId;
use edgeward_topology::{NodeId, Tolerance};

/// For how long a node counts a partition that it led. One that restarts has forgotten them, and vouches no sooner.
pub(super) const LINGER: Duration = SETTLING_GRACE.saturating_mul(2);

/// Whether a census has found a replica with no leader, and if so whether one was overdue. It cannot name their keyspaces,
/// since a cohort of followers has many. But those that span zones are kept apart, as a cut leaves the others alone.
#[derive(Clone, Copy, Default)]
pub(crate) struct Unled {
    any: Option<bool>,
    of_one_zone: Option<bool>,
}

impl Unled {
    pub(crate) fn add(&mut self, tolerance: Tolerance, is_overdue: bool) {
        self.any = self.any.max(Some(is_overdue));
        self.of_one_zone = self.of_one_zone.max((tolerance.f_z == 0).then_some(is_overdue));
    }
}

#[derive(Default)]
pub(super) struct Cover {
    /// The partitions that it leads and has yet to see, each with when nobody else speaks for it any more.
    unseen: BTreeMap<PartitionId, Instant>,
    /// By the last census, of all that have data here. `None` if the node cannot say.
    unled: Option<Unled>,
    /// The nodes of its zone that were down at the last tick, each with whether that census can have known.
    down: Vec<(NodeId, bool)>,
    /// The time of the first tick, and whether any keyspace had a feed then.
    began: Option<(Instant, bool)>,
}

impl Cover {
    pub(super) fn on_tick(&mut self, unled: Option<Unled>, view: View) {
        self.began.get_or_insert((view.now(), !view.catalog().feeds.is_empty()));
        self.unled = unled;
        let nodes = view.topology().zone(view.zone()).nodes.iter().copied();
        let down = nodes.filter(|it| *it != view.me().node && !view.peers().is_node_up(*it));
        self.down = down.map(|node| (node, self.down.iter().any(|it| it.0 == node))).collect();
    }

    pub(super) fn on_unseen(&mut self, id: PartitionId, is_handed_over: bool, now: Instant) {
        self.unseen.entry(id).or_insert(if is_handed_over { now + SETTLING_GRACE } else { now });
    }

    pub(super) fn on_seen(&mut self, id: PartitionId) {
        self.unseen.remove(&id);
    }

    /// [`Self::nodes`], for a feed's lag.
    pub(super) fn for_feed(&self, feed: &str, view: View) -> Vec<NodeId> {
        let now = view.now();
        let is_unsure = self.began.is_some_and(|(at, had_feeds)| had_feeds && now < at + LINGER)
            || self.unseen.values().any(|at| *at <= now);
        if is_unsure { Vec::new() } else { self.nodes(feed, view) }
    }

    /// This node, and those of its zone that are down unless they could be all of a group. None if a replica of the
    /// keyspace may have no leader. An election is given some time, unless a start may have caused it.
    pub(super) fn nodes(&self, keyspace: &str, view: View) -> Vec<NodeId> {
        let (me, catalog) = (view.me().node, view.catalog());
        let is_young = self.began.is_none_or(|it| view.now() < it.0 + LINGER);
        let keyspace = catalog.keyspaces.get(&catalog.resolve(keyspace));
        let is_local = keyspace.is_some_and(|it| it.tolerance.f_z == 0);
        let unled = self.unled.map(|it| if is_local { it.of_one_zone } else { it.any });
        if unled.is_none_or(|it| it.is_some_and(|is_overdue| is_overdue || is_young)) {
            return Vec::new();
        }
        let zone = view.topology().zone(view.zone());
        let mut nodes = Vec::from_iter(self.down.iter().filter(|it| it.1).map(|it| it.0));
        if keyspace
            .is_some_and(|it| it.allows(zone) && nodes.len() > 2 * usize::from(it.tolerance.f_d))
        {
            nodes.clear();
        }
        nodes.push(me);
        nodes
    }
}
