//! Decides whether a shard has room for a request, or for a peer's message.

use edgeward_cluster::{View, pressure};
use edgeward_partition::{Input, Partition};
use edgeward_schema::issued::{IssuedName, is_registry};
use edgeward_schema::{Failure, Health, Operation, Request, SYSTEM_KEYSPACE, SnapshotStep};

use crate::disk::Disk;
use crate::partitions::{Index, Partitions, Work};
use crate::requests::Requests;
use crate::traffic::Traffic;

const CHEAP_REQUESTS_PER_RATION: u32 = 8;

/// Whether requests may leave the admission queue.
#[inline]
pub(crate) fn may_start(partitions: &Partitions, view: View) -> bool {
    partitions.disk().wal().next_batch_bytes() < view.settings().limits.log_batch_bytes
        && partitions.has_room_for(Work::Request, view)
        && !partitions.disk().is_untrusted()
}

/// Why a request from a client or a peer is refused, if it is.
#[inline]
pub(super) fn refusal(disk: &Disk, requests: &Requests, view: View) -> Option<Failure> {
    if !view.takes_requests() || disk.is_untrusted() {
        return Some(Failure::NotServing);
    }
    (!requests.has_room(view.settings().memory.requests())).then_some(Failure::Overloaded)
}

/// Takes a request out of the clients' ration, if there is one, and refuses it if that is used up.
#[inline]
pub(super) fn charge(
    request: &Request,
    partitions: &mut Partitions,
    view: View,
) -> Option<Failure> {
    let (ration, address) = (pressure(view).ration()?, &request.address);
    // Repairs ask the directory and the registries, and a registry asks where an abandoned birth is.
    let is_for_repair = **address.keyspace() == *SYSTEM_KEYSPACE
        || is_registry(address.name())
        || matches!(request.operation, Operation::Locate)
            && request.player.is_none()
            && IssuedName::parse(address.name()).is_some();
    let replica = partitions.table().get(address.id());
    let has_leader = replica.map(|it| it.is_leading() || it.is_following());
    // A watch's step waits for seconds and asks no follower, whereas one that is refused comes again at once.
    let is_watch = matches!(request.operation, Operation::Changes { .. });
    if is_for_repair || is_watch && has_leader != Some(false) {
        return None;
    }
    // Any other request may need a search or an election first.
    let cost = if has_leader == Some(true) { ration / CHEAP_REQUESTS_PER_RATION } else { ration };
    let pacer = partitions.usage_mut().clients_ration();
    pacer.set_burst(ration * 4);
    if pacer.next_turn() > view.now() {
        return Some(Failure::Overloaded);
    }
    pacer.book(view.now(), cost);
    None
}

/// Whether peers' messages may be given to partitions. An unchecked or stalled disk must not vote.
#[inline]
pub(crate) fn takes_messages(disk: &Disk, view: View) -> bool {
    view.health() != Health::Unwell && !disk.is_untrusted()
}

/// Whether a step of a snapshot is dropped if there is no room. An offer is judged only once: reading
/// back the values that it waits for may itself use up the room, each time that it comes.
pub(super) fn needs_room(step: &SnapshotStep, was_held: bool) -> bool {
    match step {
        SnapshotStep::Want { .. } => false,
        SnapshotStep::Offer { .. } => !was_held,
        SnapshotStep::Pages(_) => true,
    }
}

/// Has a replica's offloaded values read back, ahead of a message for Paxos. Returns false if the
/// message must be dropped. Otherwise the values are there, or the partition is stalled until they are.
#[inline]
pub(super) fn reload(
    index: Index,
    is_own_vote: bool,
    partitions: &mut Partitions,
    traffic: &mut Traffic,
    view: View,
) -> bool {
    let is_missing = |partitions: &Partitions| {
        let partition = &partitions.table()[index];
        is_offloaded(partition) && !partition.is_stalled()
    };
    let has_room = || {
        partitions.usage().has_room_to_reload(view) && partitions.has_room_for(Work::Reload, view)
    };
    if is_missing(partitions) && (is_own_vote || has_room()) {
        partitions.handle(index, Input::Reload, traffic, view);
    }
    !is_missing(partitions)
}

#[inline]
pub(super) fn is_offloaded(partition: &Partition) -> bool {
    partition.replica().acceptor().log().offloaded_bytes() > 0
}
