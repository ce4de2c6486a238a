//! Crosses a long link once: the same message for several nodes of a zone goes to one of them.

use edgeward_paxos::{Message, PartitionId};
use edgeward_topology::NodeId;

use crate::context::Context;
use crate::frame::Parcel;

/// The last message for another zone, held in case the next is the same.
#[derive(Default)]
pub(crate) struct Crossing(Option<(Vec<NodeId>, PartitionId, Message)>);

impl Crossing {
    pub(crate) fn add(&mut self, to: NodeId, id: PartitionId, message: Message, cx: &mut Context) {
        if let Some((nodes, held_id, held)) = &mut self.0
            && (*held_id, cx.zone_of(nodes[0])) == (id, cx.zone_of(to))
            && *held == message
        {
            return nodes.push(to);
        }
        self.send(cx);
        self.0 = Some((vec![to], id, message));
    }

    /// All of a leader's partitions choose alike, so that they share frames.
    pub(crate) fn send(&mut self, cx: &mut Context) {
        let Some((mut nodes, id, message)) = self.0.take() else { return };
        nodes.sort_unstable();
        let (count, turn) = (nodes.len(), cx.site.index());
        nodes.rotate_left(turn % count);
        let passer =
            nodes.remove(nodes.iter().position(|it| cx.peers.is_node_up(*it)).unwrap_or(0));
        match nodes.is_empty() {
            true => cx.send(passer, Parcel::Paxos(id, message)),
            false => cx.send(passer, Parcel::ForAll(nodes, id, message)),
        }
    }
}
