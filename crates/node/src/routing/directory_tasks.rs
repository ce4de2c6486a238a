//! What a replica asks of the directory, and what it learns from the answer.

use edgeward_paxos::{Intents, PartitionId};

use super::directory::{self, Entry};
use super::{abandoned, directory_tombstone};
use crate::context::{Context, DirectoryRequest, DirectoryTask};
use crate::descriptor::Descriptor;
use crate::partition::{Partition, Partitions};

pub(super) fn start_directory_task(
    task: DirectoryTask,
    partition: &mut Partition,
    cx: &mut Context,
) {
    let floor = partition.replica().acceptor().intents().floor();
    let address = Descriptor::of(floor).address();
    match task {
        DirectoryTask::Inquire => directory::look_up(DirectoryRequest::Inquire, &address, cx),
        DirectoryTask::Publish if partition.is_leading() => {
            // With its leftovers: a member that learned it without would take them for told.
            let entry = Entry { floor: floor.clone(), leader: cx.me.node, created_ms: None };
            directory::publish(&address, &entry, cx);
        }
        DirectoryTask::Publish => {}
        DirectoryTask::Vouch(catalog_version) => {
            directory::look_up(DirectoryRequest::Vouch(catalog_version), &address, cx);
        }
        DirectoryTask::PutTombstone => {
            let ballot = floor.ballot;
            if let Some(descriptor) = partition.next_descriptor(cx) {
                let entry = directory_tombstone::after(ballot, &descriptor);
                directory::begin(DirectoryRequest::PutTombstone, &address, &entry, None, cx);
            }
        }
    }
}

/// Gives a replica the entry that it asked for.
pub(super) fn inform_replica(
    kind: DirectoryRequest,
    id: PartitionId,
    entry: &Entry,
    partitions: &mut Partitions,
    cx: &mut Context,
) {
    abandoned::tell_members(id, entry, partitions, cx);
    let Some(partition) = partitions.get_mut(id) else { return };
    partition.learn(&Intents::new(entry.floor.clone()), cx);
    partition.note_listed(entry.floor.ballot, cx);
    match kind {
        DirectoryRequest::Vouch(catalog_version) => {
            partition.note_vouched(entry.floor.ballot.generation, catalog_version, cx);
        }
        // It would go on looking for a quorum until some client asked for the name.
        _ if abandoned::is_overdue(entry, cx) => {
            _ = abandoned::cancel(DirectoryRequest::PutTombstone, entry, cx);
        }
        _ => {}
    }
}
