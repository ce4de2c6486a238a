//! Decides whether a shard has room for a request, or for a peer's message.

use edgeward_cluster::View;
use edgeward_schema::{Failure, Health};

use crate::disk::Disk;
use crate::partitions::{Partitions, Work};
use crate::requests::Requests;

/// Requests wait in the admission queue while this much waits for the log's next sync.
const LOG_BATCH_BYTES: usize = 2 << 20;

/// Whether requests may leave the admission queue.
#[inline]
pub(crate) fn may_start(partitions: &Partitions, view: View) -> bool {
    partitions.disk().wal().next_batch_bytes() < LOG_BATCH_BYTES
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

/// Whether peers' messages may be given to partitions. An unchecked or stalled disk must not vote.
#[inline]
pub(crate) fn takes_messages(disk: &Disk, view: View) -> bool {
    view.health() != Health::Unwell && !disk.is_untrusted()
}
