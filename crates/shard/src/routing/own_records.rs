//! The requests that a node answers from its own records, whoever leads. A recovery asks most of these.

use edgeward_cluster::View;
use edgeward_partition::{DirectoryTask, Input, Partition, read_own_state};
use edgeward_schema::creation::is_spent;
use edgeward_schema::issued::registry_zone;
use edgeward_schema::{Address, Answer, Descriptor, Failure, Operation, Request};

use crate::partitions::{Index, Partitions};
use crate::traffic::Traffic;

/// One page of names looks at this many records, so that it holds no other request up for long.
const RECORDS_AT_ONCE: u32 = 4096;

#[inline]
pub(super) fn suffice_for(operation: &Operation) -> bool {
    matches!(
        operation,
        Operation::Inspect
            | Operation::Inquire
            | Operation::StopRetrying
            | Operation::ReleaseFork
            | Operation::InspectLog
            | Operation::ExportPieces { .. }
            | Operation::Adopt(_)
            | Operation::LearnEnd(_)
            | Operation::Unsettled { .. }
            | Operation::Records { .. }
            | Operation::Recent(_)
            | Operation::Export { own_copy: true, .. }
    )
}

/// `index` is the record of the request's partition. `None` while its pages are being read.
pub(super) fn answer(
    request: &Request,
    index: Option<Index>,
    partitions: &mut Partitions,
    traffic: &mut Traffic,
    view: View,
) -> Option<Result<Answer, Failure>> {
    if let Operation::Adopt(catalog) = &request.operation {
        traffic.offer_catalog(catalog.clone(), view);
    }
    let index = match &request.operation {
        Operation::LearnEnd(floor) if !partitions.disk().is_untrusted() => {
            partitions.learn(request.address.id(), floor, traffic, view)
        }
        _ => index,
    };
    match (&request.operation, index) {
        (Operation::Records { start, only_forked }, _) => {
            let is_wanted = |it: &Partition| match it.replica().acceptor() {
                acceptor if *only_forked => acceptor.is_forked(),
                acceptor => !is_spent(acceptor.intents().floor()),
            };
            Some(Ok(names(&request.address, *start, is_wanted, partitions)))
        }
        (Operation::Unsettled { start, silent }, _) => {
            let is_wanted = |it: &Partition| it.survey().is_unsettled(silent, view);
            Some(Ok(names(&request.address, *start, is_wanted, partitions)))
        }
        (Operation::Recent(recent), Some(index)) => {
            let found =
                partitions.run(index, traffic, view, |it, env| read_own_state(it, recent, env));
            Some(found?.map(Answer::Found).ok_or(Failure::NoSuchPartition))
        }
        (Operation::ExportPieces { start }, Some(index)) => {
            partitions.run(index, traffic, view, |it, env| it.export_pieces(start, env)).map(Ok)
        }
        (Operation::Export { start, .. }, Some(index)) => {
            partitions.run(index, traffic, view, |it, env| it.export_own_copy(start, env))
        }
        (
            Operation::Export { .. } | Operation::ExportPieces { .. } | Operation::Recent(_),
            None,
        ) => Some(Err(Failure::NoSuchPartition)),
        (operation, Some(index)) => {
            if *operation == Operation::StopRetrying {
                partitions.handle(index, Input::StopRetrying, traffic, view);
            }
            if *operation == Operation::ReleaseFork {
                partitions.handle(index, Input::ReleaseFork, traffic, view);
            }
            let with_hashes = *operation == Operation::InspectLog;
            let inspection =
                partitions.run(index, traffic, view, |it, env| it.inspect(with_hashes, env))?;
            if *operation == Operation::Inquire {
                partitions.queues_mut().push_directory_task(DirectoryTask::Inquire, index);
            }
            Some(Ok(Answer::Inspected(Some(inspection))))
        }
        (_, None) => Some(Ok(Answer::Inspected(None))),
    }
}

/// A record keeps its index until the node restarts.
fn names(
    like: &Address,
    start: u32,
    is_wanted: impl Fn(&Partition) -> bool,
    partitions: &Partitions,
) -> Answer {
    let (table, zone) = (partitions.table(), registry_zone(like.name()));
    let end = start.saturating_add(RECORDS_AT_ONCE).min(table.len() as u32);
    let name = |index| {
        let partition: &Partition = &table[index];
        let descriptor = Descriptor::of(partition.replica().acceptor().intents().floor());
        let born_in = descriptor.issued_name().map(|name| name.zone);
        let is_like =
            *descriptor.keyspace == **like.keyspace() && (zone.is_none() || zone == born_in);
        (is_like && is_wanted(partition)).then(|| descriptor.name.to_vec().into())
    };
    let indexes = (start..end).map(Index).filter(|index| !table.is_vacant(*index));
    Answer::Records(
        indexes.filter_map(name).collect(),
        ((end as usize) < table.len()).then_some(end),
    )
}
