//! Tells registrars where the partition is led, so that a search seldom needs the directory.

use edgeward_topology::NodeId;

use super::Partition;
use crate::context::Context;
use crate::frame::PeerMessage;
use crate::placement::registrars;

/// Zones beyond these ask the directory, or each node's share of the news would grow with the cluster.
const ANNOUNCED_ZONES: usize = 24;

impl Partition {
    /// Lets this zone's registrars pass askers on to the new zone, and forget the partition.
    pub(super) fn tell_old_registrars(&mut self, transferee: NodeId, cx: &mut Context) {
        if cx.zone_of(transferee) != Some(cx.zone) {
            for node in registrars(&cx.catalog.topology, cx.zone, self.id()) {
                cx.send(node, PeerMessage::Register(self.id(), Box::new(self.hint(cx))));
            }
        }
    }

    /// Tells a registrar in each zone nearby, so that players who turn up there need not wait for
    /// the directory. Moves inside the zone are not announced: its nodes pass requests on.
    pub(super) fn announce(&self, cx: &mut Context) {
        let (catalog, hint) = (cx.catalog.clone(), self.hint(cx));
        for zone in catalog.topology.zone(cx.zone).neighbours.iter().take(ANNOUNCED_ZONES) {
            let [node, _] = registrars(&catalog.topology, *zone, self.id());
            if cx.peers.is_node_up(node) {
                cx.send(node, PeerMessage::Register(self.id(), Box::new(hint.clone())));
            }
        }
    }

    pub(super) fn register(&self, is_due: impl Fn(NodeId) -> bool, cx: &mut Context) {
        let members = self.leader().configuration().data_members();
        for node in registrars(&cx.catalog.topology, cx.zone, self.id()) {
            // A member knows already.
            if is_due(node) && !members.contains(&cx.peers.member(node)) {
                cx.send(node, PeerMessage::Register(self.id(), Box::new(self.hint(cx))));
            }
        }
    }
}
