//! What a replica asks of the directory, and what it learns from the answer.

use edgeward_paxos::{Intents, PartitionId};

use super::directory::{self, Entry};
use super::{abandoned, vacancy};
use crate::charter::Charter;
use crate::context::{Chore, Context, Errand};
use crate::partition::{Partition, Partitions};

pub(super) fn do_chore(chore: Chore, partition: &mut Partition, cx: &mut Context) {
    let floor = partition.replica().acceptor().intents().floor();
    let address = Charter::of(floor).address();
    match chore {
        Chore::Inquire => directory::look_up(Errand::Inquire, &address, cx),
        Chore::Publish if partition.is_leading() => {
            // With its leftovers: a member that learned it without would take them for told.
            let entry = Entry { floor: floor.clone(), leader: cx.me.node, created_ms: None };
            directory::publish(&address, &entry, cx);
        }
        Chore::Publish => {}
        Chore::Vouch(edition) => directory::look_up(Errand::Vouch(edition), &address, cx),
        Chore::Vacate => {
            let ballot = floor.ballot;
            if let Some(charter) = partition.next_charter(cx) {
                let entry = vacancy::after(ballot, &charter);
                directory::begin(Errand::Vacate, &address, &entry, None, cx);
            }
        }
    }
}

/// Gives a replica the entry that it asked for.
pub(super) fn inform_replica(
    errand: Errand,
    id: PartitionId,
    entry: &Entry,
    partitions: &mut Partitions,
    cx: &mut Context,
) {
    abandoned::tell_members(id, entry, partitions, cx);
    let Some(partition) = partitions.get_mut(id) else { return };
    partition.learn(&Intents::new(entry.floor.clone()), cx);
    partition.note_listed(entry.floor.ballot, cx);
    match errand {
        Errand::Vouch(edition) => {
            partition.note_vouched(entry.floor.ballot.generation, edition, cx);
        }
        // It would go on looking for a quorum until some client asked for the name.
        _ if abandoned::is_overdue(entry, cx) => _ = abandoned::cancel(Errand::Vacate, entry, cx),
        _ => {}
    }
}
