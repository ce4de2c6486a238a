//! Decides whether a shard has room for a request, or for a peer's message.

use edgeward_cluster::View;
use edgeward_schema::{Failure, Health, Request, SYSTEM_KEYSPACE};

use crate::disk::Disk;
use crate::partitions::Partitions;
use crate::requests::Requests;

/// Requests are refused while this much waits for the log, or for the state engine.
const MAX_LOG_BACKLOG: usize = 32 << 20;
const MAX_ENGINE_BACKLOG: usize = 512 << 20;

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
    let is_behind = disk.wal().backlog() > MAX_LOG_BACKLOG
        || disk.engine().unsaved_bytes() > MAX_ENGINE_BACKLOG;
    // The directory is small, and nodes that have memory to spare wait for it too.
    let is_overfull = partitions.usage().cache_excess(view) > view.settings().cache_slack_bytes
        && **request.address.keyspace() != *SYSTEM_KEYSPACE;
    (is_behind || is_overfull || !requests.has_room()).then_some(Failure::Overloaded)
}

/// Whether peers' messages may be given to partitions. An unchecked or stalled disk must not vote.
/// Leaders on other nodes do not feel this node's backlog, so only dropping their messages bounds it.
#[inline]
pub(super) fn takes_messages(disk: &Disk, view: View) -> bool {
    view.health() != Health::Unwell
        && !disk.is_untrusted()
        && disk.wal().backlog() <= 4 * MAX_LOG_BACKLOG
        && disk.engine().unsaved_bytes() <= 2 * MAX_ENGINE_BACKLOG
}
