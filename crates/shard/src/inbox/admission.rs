//! Decides whether a shard has room for a request, or for a peer's message.

use edgeward_cluster::View;
use edgeward_schema::{Failure, Health, Request, SYSTEM_KEYSPACE};

use crate::disk::Disk;
use crate::partitions::{Partitions, Work};
use crate::requests::Requests;

/// Why a request from a client or a peer is refused, if it is.
#[inline]
pub(super) fn refusal(
    request: &Request,
    partitions: &Partitions,
    requests: &Requests,
    view: View,
) -> Option<Failure> {
    let disk = partitions.disk();
    if !view.takes_requests() || disk.is_untrusted() {
        return Some(Failure::NotServing);
    }
    // The directory is small, and nodes that have memory to spare wait for it too.
    let is_full = !partitions.has_room_for(Work::Request, view)
        && **request.address.keyspace() != *SYSTEM_KEYSPACE;
    (is_full || !requests.has_room()).then_some(Failure::Overloaded)
}

/// Whether peers' messages may be given to partitions. An unchecked or stalled disk must not vote.
#[inline]
pub(crate) fn takes_messages(disk: &Disk, view: View) -> bool {
    view.health() != Health::Unwell && !disk.is_untrusted()
}
