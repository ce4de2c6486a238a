//! How an old disk learns that a partition has left it, when the directory or the registry has gone back too.
//!
//! Its replica abstains either way. But an operator who then vouched for the disk would revive the former group.
//! So it asks every zone's registrars, and a leader that they name for its floor.

use edgeward_cluster::{View, registrars};
use edgeward_paxos::{Message, PartitionId, Standing};
use edgeward_schema::{Hint, PeerMessage};

use crate::partitions::Partitions;
use crate::traffic::Traffic;

/// An inquiry about `id` has failed.
pub(super) fn look_for(id: PartitionId, traffic: &mut Traffic, view: View) {
    if !is_old(view) {
        return;
    }
    let zones = view.topology().zones().iter().filter(|zone| !view.is_dark(zone.id));
    let nodes = zones.flat_map(|zone| registrars(view.topology(), zone.id, id));
    for node in nodes.filter(|node| *node != view.me().node) {
        traffic.send(node, PeerMessage::Where(id), view);
    }
}

/// A registrar has answered.
pub(crate) fn on_hint(
    (id, hint): (PartitionId, &Hint),
    partitions: &Partitions,
    traffic: &mut Traffic,
    view: View,
) {
    if is_old(view)
        && let Some(leader) = hint.leader.filter(|it| *it != view.me().node)
        && let Some(own) = partitions.table().get(id)
        && own.replica().acceptor().intents().floor().ballot < hint.ballot
    {
        traffic.send(leader, PeerMessage::WhichFloor(id), view);
    }
}

/// The leader's answer.
pub(crate) fn floor_of(id: PartitionId, partitions: &Partitions) -> Option<PeerMessage> {
    let floor =
        Box::new(partitions.table().get(id)?.replica().acceptor().intents().floor().clone());
    Some(PeerMessage::Paxos(id, Message::Refused { promised: floor.ballot, floor }))
}

fn is_old(view: View) -> bool {
    view.standing() == Standing::Old || view.marks().doubts_solos()
}
