//! Injected faults on the links between this node and its peers.
//!
//! The sender holds frames back, before they are encoded, on the timer that the node has anyway.
//! One wake-up then serves every peer, and none is needed at the receiver.

use std::collections::{BTreeMap, VecDeque};

use edgeward_link::{Path, Place, Rules};
use edgeward_node::Lane;
use edgeward_topology::{NodeId, Topology};
use rand::SeedableRng;
use rand::rngs::SmallRng;

type Held<F> = (NodeId, Lane, F);

/// Frames held for ever longer delays would fill the memory.
const MOST_HELD: usize = 1 << 16;

pub(super) struct LinkFaults<F> {
    rules: Rules,
    /// By [`NodeId`].
    links: Vec<Link>,
    /// By the time at which they are due.
    held: BTreeMap<u64, VecDeque<Held<F>>>,
    count: usize,
    rng: SmallRng,
}

#[derive(Clone, Copy, Default)]
struct Link {
    outward: Path,
    inward_cut: bool,
    last_due_us: u64,
}

impl<F> LinkFaults<F> {
    pub(super) fn new() -> Self {
        let (rules, rng) = (Rules::harmless(), SmallRng::from_rng(&mut rand::rng()));
        Self { rules, links: Vec::new(), held: BTreeMap::new(), count: 0, rng }
    }

    pub(super) fn set_rules(&mut self, rules: Rules) {
        self.rules = rules;
    }

    /// Works out what the rules mean for each peer. Those of other topologies keep what they had.
    pub(super) fn map(&mut self, topology: &Topology, me: NodeId) {
        for peer in topology.nodes().map(|node| node.id) {
            self.links.resize(self.links.len().max(peer.index() + 1), Link::default());
            let (link, me, peer) =
                (&mut self.links[peer.index()], Place::Node(me), Place::Node(peer));
            link.outward = self.rules.path(topology, me, peer);
            link.inward_cut = self.rules.path(topology, peer, me).cut;
        }
    }

    /// Both ends apply a cut, so it holds from the moment that either has heard of it.
    pub(super) fn hears(&self, peer: NodeId) -> bool {
        self.links.get(peer.index()).is_none_or(|link| !link.inward_cut)
    }

    /// Loses a frame, or keeps it until it is due.
    pub(super) fn hold(&mut self, (to, lane, frame): Held<F>, now_us: u64) {
        let mut unknown = Link::default();
        let link = self.links.get_mut(to.index()).unwrap_or(&mut unknown);
        if link.outward.cut || link.outward.loses(&mut self.rng) || self.count >= MOST_HELD {
            return;
        }
        // As on TCP, jitter never reorders.
        link.last_due_us = link.last_due_us.max(link.outward.arrival_us(now_us, &mut self.rng));
        self.held.entry(link.last_due_us).or_default().push_back((to, lane, frame));
        self.count += 1;
    }

    pub(super) fn next_due_us(&self) -> Option<u64> {
        self.held.first_key_value().map(|(due_us, _)| *due_us)
    }

    /// The earliest frames that are due, and when they fell due.
    pub(super) fn release(&mut self, now_us: u64) -> Option<(u64, VecDeque<Held<F>>)> {
        let entry = self.held.first_entry().filter(|entry| *entry.key() <= now_us)?;
        self.count -= entry.get().len();
        Some(entry.remove_entry())
    }
}

#[cfg(test)]
mod tests {
    use edgeward_link::{Cut, End};
    use edgeward_topology::TopologyFile;

    use super::*;

    fn faults(rules: Rules) -> LinkFaults<u64> {
        let file = TopologyFile::grid([2, 2, 1], |_, _| 40, |_| Default::default());
        let mut faults = LinkFaults::new();
        faults.set_rules(rules);
        faults.map(&Topology::new(file).unwrap(), NodeId(0));
        faults
    }

    fn release(faults: &mut LinkFaults<u64>, now_us: u64) -> Vec<u64> {
        let batches = std::iter::from_fn(|| faults.release(now_us));
        batches.flat_map(|(_, frames)| frames).map(|(_, _, frame)| frame).collect()
    }

    #[test]
    fn near_frames_overtake_far_ones_and_neighbours_leave_together() {
        let mut faults = faults(Rules::default());
        for (peer, sent_us) in [(2, 0), (1, 10), (1, 90)] {
            faults.hold((NodeId(peer), Lane::Commit, sent_us), sent_us);
        }
        assert_eq!(release(&mut faults, 999), [0; 0]);
        assert_eq!(release(&mut faults, 1000), [10, 90]);
        assert_eq!(faults.next_due_us(), Some(20_000));
    }

    #[test]
    fn jitter_keeps_a_links_order() {
        let mut faults = faults(Rules { jitter_us: 5000, ..Rules::default() });
        (0..100).for_each(|sent| faults.hold((NodeId(1), Lane::Commit, sent), sent));
        assert_eq!(release(&mut faults, u64::MAX), Vec::from_iter(0..100));
    }

    #[test]
    fn a_one_way_cut_leaves_the_other_way_open() {
        let cut = Cut { from: vec![End::Node(NodeId(1))], to: vec![End::All] };
        let mut faults = faults(Rules { cuts: vec![cut], far_loss: 1.0, ..Rules::default() });
        (1..4).for_each(|peer| faults.hold((NodeId(peer), Lane::Commit, peer.into()), 0));
        assert_eq!(release(&mut faults, u64::MAX), [1]);
        assert!(!faults.hears(NodeId(1)) && faults.hears(NodeId(2)));
    }
}
