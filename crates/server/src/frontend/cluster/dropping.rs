//! The steps of dropping a keyspace. The caller strings them together, so a node keeps no state for them.
//!
//! Any step may come late, when a later keyspace has the name. A change of the catalog is checked against the
//! catalog that it changes, and a deletion by the leader of its partition.

use std::time::Duration;

use bytes::Bytes;
use edgeward_api::{self as api, Error, Reason};
use edgeward_node::edition::{Restore, number, public_name};
use edgeward_node::{
    Address, Answer, Catalog, Failure, Level, Operation, Request, is_registry, setback,
};
use edgeward_store::{Body, RequestId, Write};
use edgeward_topology::NodeId;
use futures_util::future::try_join_all;
use tokio::time::Instant;

use super::catalog::{change_catalog, newest_catalog};
use super::recovery::part;
use super::{editions, purging};
use crate::frontend::caller::Caller;
use crate::frontend::{answers, requests};

const MAX_DELETED: usize = 1000;

pub(super) async fn step(
    caller: &Caller,
    timeout: Duration,
    request: &api::DropKeyspaceRequest,
) -> Result<api::DropKeyspaceResponse, Error> {
    let (given, handle) = (&*request.keyspace, &caller.handle);
    caller.admin(Some(given), &format!("drop keyspace {given:.64}"))?;
    requests::check_edition_name(given)?;
    let (seen, deadline) = (request.catalog_version, Instant::now() + timeout);
    // This node's own catalog may have missed the end of the drop, and a new keyspace of that name.
    let closed = async || {
        let (catalog, _) = newest_catalog(handle, deadline).await?;
        let edition = catalog.resolve(given);
        check_closed(&catalog, &edition, seen).map(|()| (catalog, edition))
    };
    let mut next_purge = None;
    let catalog = match (request.close, &request.delete[..], &request.purge, request.remove) {
        (false, [], None, false) => newest_catalog(handle, deadline).await?.0,
        (true, [], None, false) => {
            let catalog =
                change_catalog(caller, timeout, |it| close(caller, it, given, seen)).await?;
            editions::lift_markers(handle, &catalog, timeout).await?;
            catalog
        }
        (false, partitions, None, false) if partitions.len() <= MAX_DELETED => {
            let (catalog, edition) = closed().await?;
            let delete = |name| delete(caller, (&edition, name), catalog.level, timeout);
            try_join_all(partitions.iter().map(delete)).await?;
            catalog
        }
        (false, [], Some(from), false) => {
            let (catalog, edition) = closed().await?;
            next_purge = purging::step(caller, &catalog, &edition, from, timeout).await?;
            catalog
        }
        (false, [], None, true) => {
            change_catalog(caller, timeout, |it| remove(it, given, seen, handle.unix_ms())).await?
        }
        _ => {
            let message = format!("take one step at a time, of at most {MAX_DELETED} partitions");
            return Err(Error::new(Reason::Malformed, message));
        }
    };
    Ok(api::DropKeyspaceResponse { catalog_version: catalog.version, next_purge })
}

fn close(caller: &Caller, catalog: &mut Catalog, given: &str, seen: u64) -> Result<(), Error> {
    let edition = &catalog.resolve(given);
    if !catalog.keyspaces.contains_key(edition) {
        return Err(answers::failure(&Failure::NoSuchKeyspace(given.into())));
    }
    if catalog.is_published(edition) {
        check_droppable(catalog, public_name(edition))?;
    }
    check_same(catalog, edition, seen)?;
    // A keyspace from before level 3 has no birth, but the end of any drop is a new layout.
    if catalog.birth(edition) == 0
        && given == edition
        && !catalog.is_closed(edition)
        && (1..catalog.layout_version).contains(&seen)
    {
        let message = format!(
            "the cluster has just changed, and {given} may be a new keyspace: check, and run this again"
        );
        return Err(Error::new(Reason::Malformed, message));
    }
    if catalog.restore_of(edition).is_some_and(Restore::is_under_way) {
        editions::check_admin(caller, catalog, number(edition), "abandon")?;
        catalog.abandon(number(edition)).map_err(editions::refusal)?;
    }
    catalog.begin_drop(edition);
    Ok(())
}

/// Whether a keyspace may be left without a published edition.
fn check_droppable(catalog: &Catalog, name: &str) -> Result<(), Error> {
    // The directory survives only what some keyspace does.
    if Catalog::founding(catalog.topology.clone()).keyspaces.contains_key(name) {
        return Err(Error::new(
            Reason::BadName,
            format!("{name} is built in, and cannot be dropped"),
        ));
    }
    if catalog.feeds.contains_key(name) {
        let message =
            format!("{name} has a feed: remove its groups with `edgeward keyspace alter` first");
        return Err(Error::new(Reason::UnsafeChange, message));
    }
    if let Some((hidden, _)) = catalog.successor(name) {
        let message = format!("a restore is replacing {name}: finish it, or drop {hidden} first");
        return Err(Error::new(Reason::KeyspaceExists, message));
    }
    Ok(())
}

fn remove(catalog: &mut Catalog, given: &str, seen: u64, now_ms: u64) -> Result<(), Error> {
    let edition = &catalog.resolve(given);
    if catalog.keyspaces.contains_key(edition) {
        check_closed(catalog, edition, seen)?;
        if catalog.level >= Level::FOURTH {
            catalog.bequeath(edition, setback::unused_version(catalog, now_ms).0, now_ms);
        }
        catalog.finish_drop(edition);
    }
    Ok(())
}

fn check_same(catalog: &Catalog, name: &str, seen: u64) -> Result<(), Error> {
    if (1..catalog.birth(name)).contains(&seen) {
        let name = catalog.label(name);
        let message =
            format!("keyspace {name} was created after this drop began, and is left alone");
        return Err(Error::new(Reason::Malformed, message));
    }
    Ok(())
}

fn check_closed(catalog: &Catalog, name: &str, seen: u64) -> Result<(), Error> {
    check_same(catalog, name, seen)?;
    let open = || {
        Error::new(
            Reason::Malformed,
            format!("keyspace {} is not being dropped", catalog.label(name)),
        )
    };
    catalog.is_closed(name).then_some(()).ok_or_else(open)
}

async fn delete(
    caller: &Caller,
    (keyspace, name): (&str, &Bytes),
    level: Level,
    timeout: Duration,
) -> Result<(), Error> {
    let address = Address::new(keyspace.into(), requests::partition_name(name)?);
    let call = |operation| {
        // By this origin a leader knows a write for a drop's.
        let (address, origin) = (address.clone(), NodeId::NOBODY);
        let timeout_ms = timeout.as_millis().try_into().unwrap_or(u32::MAX);
        caller.handle.call(Request { address, origin, player: None, timeout_ms, operation })
    };
    let write = |write: Write| {
        let body = Body::encode(&write).expect("it is within the limits");
        call(Operation::Write { id: RequestId::new(caller.handle.unix_ms(), rand::random()), body })
    };
    let look = Operation::Export { start: Bytes::from_static(&[u8::MAX; 16]), own_copy: false };
    let response = call(look).await;
    let response = match &response.result {
        // Deleting it again would put its retirement off, unless that waits for an expiry.
        Ok(Answer::Exported(it)) if it.page.deleted && it.page.summary.expires_at_ms.is_none() => {
            return Ok(());
        }
        // No registry is sealed, and it must be listed until it has retired.
        Ok(_) if is_registry(name) => write(Write::DeletePartition).await,
        Ok(_) | Err(Failure::Unavailable(_)) if level >= Level::FOURTH => write(Write::Drop).await,
        Ok(_) => write(Write::DeletePartition).await,
        // It may be half restored, which only a restore can end. The caller's next round deletes it.
        Err(Failure::Unavailable(_)) => {
            let replaces = api::restore_partition_request::Replaces::Unfinished.into();
            let empty = api::RestorePartitionRequest {
                mark: rand::random(),
                last: true,
                replaces,
                ..Default::default()
            };
            write(Write::Restore(Box::new(part(empty)))).await
        }
        Err(_) => response,
    };
    // A partition that has just been restored may refuse the ID, until the next round.
    let harmless = [Reason::Finished, Reason::NoSuchPartition, Reason::RequestIdExpired];
    match response.result.map_err(|it| answers::failure(&it)) {
        Err(error) if !harmless.contains(&error.reason()) => Err(error),
        _ => Ok(()),
    }
}
