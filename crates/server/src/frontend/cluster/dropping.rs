//! The steps of dropping a keyspace. The caller strings them together, so a node keeps no state for them.
//!
//! Any step may come late, when a later keyspace has the name. A change of the catalog is checked against the
//! catalog that it changes, and a deletion by the leader of its partition.

use std::time::Duration;

use bytes::Bytes;
use edgeward_api::{self as api, Error, Reason};
use edgeward_node::{Address, Answer, Catalog, Failure, Operation, Request};
use edgeward_store::{Body, RequestId, Write};
use edgeward_topology::NodeId;
use futures_util::future::try_join_all;
use tokio::time::Instant;

use super::catalog::{change_catalog, newest_catalog};
use super::recovery::part;
use crate::frontend::caller::Caller;
use crate::frontend::{answers, requests};

const MAX_DELETED: usize = 1000;

pub(super) async fn step(
    caller: &Caller,
    timeout: Duration,
    request: &api::DropKeyspaceRequest,
) -> Result<api::DropKeyspaceResponse, Error> {
    let name = &*request.keyspace;
    caller.admin(Some(name), &format!("drop keyspace {name:.64}"))?;
    requests::check_keyspace_name(name)?;
    let (seen, deadline) = (request.catalog_version, Instant::now() + timeout);
    let catalog = match (request.close, &request.delete[..], request.remove) {
        (false, [], false) => newest_catalog(&caller.handle, deadline).await?.0,
        (true, [], false) => change_catalog(caller, timeout, |it| close(it, name, seen)).await?,
        (false, [], true) => change_catalog(caller, timeout, |it| remove(it, name, seen)).await?,
        (false, partitions, false) if partitions.len() <= MAX_DELETED => {
            // This node's own catalog may have missed the end of the drop, and a new keyspace of that name.
            let (catalog, _) = newest_catalog(&caller.handle, deadline).await?;
            check_closed(&catalog, name, seen)?;
            try_join_all(partitions.iter().map(|it| delete(caller, (name, it), timeout))).await?;
            catalog
        }
        _ => {
            let message = format!("take one step at a time, of at most {MAX_DELETED} partitions");
            return Err(Error::new(Reason::Malformed, message));
        }
    };
    Ok(api::DropKeyspaceResponse { catalog_version: catalog.version })
}

fn close(catalog: &mut Catalog, name: &str, seen: u64) -> Result<(), Error> {
    // The directory survives only what some keyspace does.
    if Catalog::founding(catalog.topology.clone()).keyspaces.contains_key(name) {
        return Err(Error::new(
            Reason::BadName,
            format!("{name} is built in, and cannot be dropped"),
        ));
    }
    if !catalog.keyspaces.contains_key(name) {
        return Err(answers::failure(&Failure::NoSuchKeyspace(name.into())));
    }
    check_same(catalog, name, seen)?;
    // A keyspace from before level 3 has no birth, but the end of any drop is a new layout.
    if catalog.birth(name) == 0
        && !catalog.is_closed(name)
        && (1..catalog.layout_version).contains(&seen)
    {
        let message = format!(
            "the cluster has just changed, and {name} may be a new keyspace: check, and run this again"
        );
        return Err(Error::new(Reason::Malformed, message));
    }
    catalog.begin_drop(name);
    Ok(())
}

fn remove(catalog: &mut Catalog, name: &str, seen: u64) -> Result<(), Error> {
    if catalog.keyspaces.contains_key(name) {
        check_closed(catalog, name, seen)?;
        catalog.finish_drop(name);
    }
    Ok(())
}

fn check_same(catalog: &Catalog, name: &str, seen: u64) -> Result<(), Error> {
    if (1..catalog.birth(name)).contains(&seen) {
        let message =
            format!("keyspace {name} was created after this drop began, and is left alone");
        return Err(Error::new(Reason::Malformed, message));
    }
    Ok(())
}

fn check_closed(catalog: &Catalog, name: &str, seen: u64) -> Result<(), Error> {
    check_same(catalog, name, seen)?;
    let open = || Error::new(Reason::Malformed, format!("keyspace {name} is not being dropped"));
    catalog.is_closed(name).then_some(()).ok_or_else(open)
}

async fn delete(
    caller: &Caller,
    (keyspace, name): (&str, &Bytes),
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
