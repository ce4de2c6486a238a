//! Chooses when to cancel a creation that was never finished, and tells its members afterwards.
//!
//! [`edgeward_schema::creation`] explains why a cancellation is safe at any time.

use std::collections::BTreeSet;

use edgeward_cluster::{Event, View, timeouts, zone_disks};
use edgeward_paxos::PartitionId;
use edgeward_schema::creation::{Entry, Update};
use edgeward_schema::{Descriptor, is_directory_tombstone};

use super::directory;
use crate::partitions::Partitions;
use crate::requests::DirectoryRequest;
use crate::traffic::Traffic;

/// Whether the entry is of a creation that has had its time, or that a wrong clock has dated.
/// Taking it back sooner would be as safe, but each attempt might then undo the one before.
pub(super) fn is_overdue(entry: &Entry, view: View) -> bool {
    let within_ms = timeouts::creation(zone_disks(view).sync_wait()).as_millis() as u64;
    entry.created_ms().is_some_and(|created| created.abs_diff(view.agreed_ms()) > within_ms)
}

/// Puts the directory tombstone that it returns, unless the creation has been confirmed meanwhile.
pub(super) fn cancel(
    kind: DirectoryRequest,
    entry: &Entry,
    traffic: &mut Traffic,
    view: View,
) -> Update {
    let (address, update) = (Descriptor::of(entry.floor()).address(), Update::cancel(entry));
    directory::update(kind, &address, &update, traffic, view);
    update
}

/// If the entry is the directory tombstone of a cancelled creation, and that is news, tells its
/// members. They may have no leader to do so, and a witness would never ask.
pub(super) fn tell_members(
    id: PartitionId,
    entry: &Entry,
    partitions: &mut Partitions,
    traffic: &mut Traffic,
    view: View,
) {
    let floor = entry.floor();
    let known =
        partitions.table().get(id).map(|it| it.replica().acceptor().intents().floor().ballot);
    if is_directory_tombstone(&floor.configuration)
        && !floor.leftovers.is_empty()
        && known < Some(floor.ballot)
    {
        traffic.report(Event::CreationCancelled { partition: id });
        let Some(index) = partitions.learn(id, floor, traffic, view) else { return };
        let nodes = BTreeSet::from_iter(floor.leftovers.iter().map(|member| member.node));
        for node in nodes.into_iter().filter(|node| *node != view.me().node) {
            partitions.tell_of_deletion(index, node, traffic, view);
        }
    }
}
