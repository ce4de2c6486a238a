//! Decides whether a shard has room for a request, or for a peer's message.

use edgeward_cluster::{Rank, View, admits, has_time_to_commit};
use edgeward_partition::{Input, Partition};
use edgeward_schema::issued::IssuedName;
use edgeward_schema::{Failure, Health, Operation, Request, SnapshotStep};

use super::queue::Queue;
use crate::disk::Disk;
use crate::partitions::{Index, Partitions, Work};
use crate::requests::Requests;
use crate::routing::{Router, rank_of};
use crate::traffic::Traffic;

/// Whether requests may leave the admission queue. Snapshots give way to them, and never the reverse.
#[inline]
pub(crate) fn may_start(partitions: &Partitions, view: View) -> bool {
    partitions.disk().wal().next_writes_bytes() < view.settings().limits.log_batch_bytes
        && partitions.has_room_for(Work::Request, view)
        && !partitions.disk().is_untrusted()
}

/// Why a request from a client or a peer is refused, if it is.
#[inline]
pub(super) fn refusal(
    request: &Request,
    disk: &Disk,
    requests: &mut Requests,
    view: View,
) -> Option<Failure> {
    if !view.takes_requests() || disk.is_untrusted() {
        return Some(Failure::NotServing);
    }
    let max_bytes = view.settings().memory.requests();
    let has_room = requests.has_room(max_bytes) && requests.has_share_for(request, max_bytes);
    (!has_room).then_some(Failure::Overloaded)
}

/// A client hears at once that its request would only time out. By then it might have stopped listening.
#[inline]
pub(super) fn refusal_for_time(request: &Request, view: View) -> Option<Failure> {
    let is_in_vain = !has_time_to_commit(request.timeout_ms, view)
        && matches!(
            request.operation,
            Operation::Read(_) | Operation::Write { .. } | Operation::Trade(_)
        );
    is_in_vain.then_some(Failure::Overloaded)
}

/// Clients keep their ration. A watch is let in beyond that. Its step waits for seconds and asks no follower, whereas one that is
/// refused comes again several times a second. The router refuses it if it has no leader to go to.
///
/// So is a question where an issued name is, since that is how a registry repairs an abandoned birth.
#[inline]
pub(super) fn refusal_for_repairs(
    request: &Request,
    queue: &mut Queue,
    router: &mut Router,
    partitions: &Partitions,
    view: View,
) -> Option<Failure> {
    let is_let_in = || match request.operation {
        Operation::Changes { .. } | Operation::Feed(_) => true,
        Operation::Locate => {
            request.player.is_none() && IssuedName::parse(request.address.name()).is_some()
        }
        _ => false,
    };
    let is_admitted = admits(Rank::Clients, view) || admits(rank_of(request), view);
    let has_leader = || router.knows_live_leader(request.address.id(), partitions, view);
    let is_served =
        is_admitted || is_let_in() || queue.ration().take(request, has_leader, view.now());
    (!is_served).then_some(Failure::Overloaded)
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
        SnapshotStep::Offer { .. } | SnapshotStep::Outline { .. } => !was_held,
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
