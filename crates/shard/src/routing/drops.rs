//! Keeps a keyspace that is dropped apart from any later one of its name.
//!
//! **The rule: no generation begins in a keyspace that is closed, and a drop's write reaches only a generation
//! that had begun at a time when its keyspace was closed.** Any request may be late, so the leader that would
//! propose it decides, and not the node that sent it.
//!
//! - The leader of a directory or registry goes by its own catalog. A drop waits until every node has heard of
//!   the close, and its listings wait for what was proposed before.
//! - The leader of a partition first notes its generation, and then [reads the catalog](super::recheck) from the
//!   root. Its own copy may have missed the end of the drop.

use edgeward_schema::creation::Entry;
use edgeward_schema::issued::is_registry;
use edgeward_schema::{Catalog, Descriptor, Failure, Operation, Request, SYSTEM_KEYSPACE};
use edgeward_topology::NodeId;

/// Whether a generation may begin. One that `was_lost` is listed already, and its drop waits for its restore.
pub(super) fn may_begin(keyspace: &str, was_lost: bool, catalog: &Catalog) -> bool {
    keyspace == SYSTEM_KEYSPACE
        || catalog.keyspaces.contains_key(keyspace) && (was_lost || !catalog.is_closed(keyspace))
}

/// Why a directory or registry must not take this request, if it would begin a generation that may not.
#[inline]
pub(super) fn refusal(request: &Request, catalog: &Catalog) -> Option<Failure> {
    let Request { address, operation: Operation::Write { body, .. }, .. } = request else {
        return None;
    };
    let has_entries = **address.keyspace() == *SYSTEM_KEYSPACE || is_registry(address.name());
    let entry = has_entries.then(|| Entry::created_by(body))??;
    let Descriptor { keyspace, lost_with, .. } = Descriptor::of(entry.floor());
    (!may_begin(keyspace, lost_with.is_some(), catalog))
        .then(|| Failure::NoSuchKeyspace(keyspace.into()))
}

/// Whether it is a drop's write. Nobody else empties a partition from no site.
#[inline]
pub(super) fn is_step(request: &Request) -> bool {
    (request.origin == NodeId::NOBODY && request.player.is_none())
        && matches!(&request.operation, Operation::Write { body, .. } if body.deletes_partition() || body.is_restore())
}
