//! The keepers that could still show a disk to be old, since they have not answered this run.
//!
//! **One that is relieved still holds its mark, so it is asked until it answers, is removed or is given up.** Until then the disk
//! remembers it in place of its successor. One that starts in doubt asks those that it remembers, and every node that is draining.

use edgeward_paxos::Member;
use edgeward_schema::Catalog;
use edgeward_topology::{NodeId, NodeState};

use crate::time::Instant;

#[derive(Default)]
pub(super) struct Unheard {
    nodes: Vec<NodeId>,
    /// When those that are keepers no longer are next asked.
    ask_at: Instant,
}

impl Unheard {
    #[inline]
    pub(super) fn first(&self) -> Option<NodeId> {
        self.nodes.first().copied()
    }

    pub(super) fn add(&mut self, node: NodeId) {
        if !self.nodes.contains(&node) {
            self.nodes.push(node);
        }
    }

    pub(super) fn add_draining(&mut self, me: NodeId, catalog: &Catalog) {
        let draining = catalog.topology.nodes().filter(|it| it.state == NodeState::Draining);
        draining.filter(|it| it.id != me).for_each(|it| self.add(it.id));
    }

    /// Gives those of the `known` keepers that are unheard the places of `present` ones that are new.
    pub(super) fn keep_among(&self, present: &mut [Option<Member>], known: &[Option<Member>]) {
        let has = |all: &[Option<Member>], node| all.iter().flatten().any(|it| it.node == node);
        for former in known.iter().flatten().filter(|it| self.nodes.contains(&it.node)) {
            let place = present.iter().rposition(|it| it.is_none_or(|it| !has(known, it.node)));
            if let Some(at) = place.filter(|_| !has(present, former.node)) {
                present[at] = Some(*former);
            }
        }
    }

    pub(super) fn on_answer(&mut self, from: NodeId) {
        self.nodes.retain(|node| *node != from);
    }

    /// Forgets those that will never answer, unless they are among the `keepers`.
    pub(super) fn on_catalog(&mut self, catalog: &Catalog, keepers: &[NodeId]) {
        let topology = &catalog.topology;
        let may_answer = |node: NodeId| {
            let zone = topology.node(node).map(|it| &topology.zone(it.zone).name);
            !topology.is_removed(node) && zone.is_some_and(|it| !catalog.is_given_up(it))
        };
        self.nodes.retain(|node| keepers.contains(node) || may_answer(*node));
    }

    /// Those to ask now, which is not again before `next`.
    pub(super) fn take_due(&mut self, now: Instant, next: Instant) -> &[NodeId] {
        if now < self.ask_at {
            return &[];
        }
        self.ask_at = next;
        &self.nodes
    }
}
