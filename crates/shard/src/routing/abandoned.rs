//! Takes back a creation that was never finished.
//!
//! A creation is two writes to the directory. The creator puts a first floor. Once that floor's
//! members have elected a leader, the leader **confirms** the creation by publishing a floor of its
//! own, and until it knows that this was done it proposes nothing and answers nothing.
//!
//! So while the entry is still a first floor, its generation has no past, whatever has become of
//! its disks. Anybody may then make the entry a directory tombstone. The directory's log puts that
//! write and the confirmation in order, and the later of the two fails.

use std::collections::BTreeSet;

use edgeward_cluster::{Event, View};
use edgeward_paxos::{Ballot, PartitionId};
use edgeward_schema::{Descriptor, is_directory_tombstone};
use edgeward_store::{Compare, Test};

use super::directory::{self, Entry};
use super::directory_tombstone;
use crate::partitions::Partitions;
use crate::requests::DirectoryRequest;
use crate::traffic::Traffic;

/// A creation has this long to be confirmed. Taking it back sooner would be as safe, but on a slow
/// day each attempt might undo the one before.
const CONFIRM_WITHIN_MS: u64 = 10_000;

/// Whether the entry is of a creation that has had its time, or that a wrong clock has dated.
pub(super) fn is_overdue(entry: &Entry, view: View) -> bool {
    entry.created_ms.is_some_and(|created| created.abs_diff(view.agreed_ms()) > CONFIRM_WITHIN_MS)
}

/// Puts the directory tombstone that it returns, unless the creation has been confirmed meanwhile.
pub(super) fn cancel(
    kind: DirectoryRequest,
    entry: &Entry,
    traffic: &mut Traffic,
    view: View,
) -> Entry {
    let (ballot, descriptor) = (entry.floor.ballot, Descriptor::of(&entry.floor));
    assert_eq!(ballot.round, 0, "only a first floor can be taken back");
    let mut tombstone = directory_tombstone::after(ballot, &descriptor);
    tombstone.floor.leftovers = entry.floor.configuration.members().into();
    let is_unconfirmed =
        Test::Value(Compare::Less, directory::sortable(Ballot { round: 1, ..ballot }).into());
    let address = descriptor.address();
    let body = directory::put_if(&address, Some(is_unconfirmed), &tombstone);
    directory::write(kind, &address, body, traffic, view);
    tombstone
}

/// If the entry is the directory tombstone of a cancelled creation, and that is news, tells its
/// members. They may have no leader to do so, and a witness would never ask.
pub(super) fn tell_members(
    id: PartitionId,
    Entry { floor, .. }: &Entry,
    partitions: &mut Partitions,
    traffic: &mut Traffic,
    view: View,
) {
    let known =
        partitions.table().get(id).map(|it| it.replica().acceptor().intents().floor().ballot);
    if is_directory_tombstone(&floor.configuration)
        && !floor.leftovers.is_empty()
        && known < Some(floor.ballot)
    {
        traffic.report(Event::CreationCancelled { partition: id });
        let index = partitions.learn(id, floor, traffic, view);
        let nodes = BTreeSet::from_iter(floor.leftovers.iter().map(|member| member.node));
        for node in nodes.into_iter().filter(|node| *node != view.me().node) {
            partitions.tell_of_deletion(index, node, traffic, view);
        }
    }
}
