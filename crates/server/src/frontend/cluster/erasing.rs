//! Erases a partition in one edition. It takes admin access, since it takes records from the feed's groups.

use std::time::Duration;

use edgeward_api::{self as api, Error, Reason};
use edgeward_node::{Address, Answer, Failure, Level, Operation, Request, is_registry};
use edgeward_store::{Body, Rejection, Write};
use edgeward_topology::NodeId;
use tokio::time::Instant;

use super::catalog::newest_catalog;
use crate::frontend::answers::{self, Asked};
use crate::frontend::caller::Caller;
use crate::frontend::requests;

pub(super) async fn erase(
    caller: &Caller,
    timeout: Duration,
    request: &api::ErasePartitionRequest,
) -> Result<api::ErasePartitionResponse, Error> {
    let (given, handle, deadline) = (&*request.keyspace, &caller.handle, Instant::now() + timeout);
    let name = requests::partition_name(&request.partition)?;
    caller.admin(Some(given), &format!("erase {given:.64}/{}", name.escape_ascii()))?;
    requests::check_edition_name(given)?;
    if is_registry(&name) {
        return Err(Error::new(Reason::BadName, "that name is the cluster's own"));
    }
    let id = requests::write_id(&request.request_id, || handle.unix_ms())?;
    let (catalog, _) = newest_catalog(handle, deadline).await?;
    if catalog.level < Level::FOURTH {
        return Err(answers::failure(&Failure::NeedsLevelFour));
    }
    let edition = catalog.resolve(given);
    // Where clients write, a name is created if need be: its version must be above any that a backup has of it.
    let serves = catalog.is_published(&edition) && !catalog.is_closed(&edition);
    let body = Body::encode(&Write::Erase { even_if_sealed: !serves }).expect("it is short");
    let mut request = Request {
        address: Address::new(edition.as_str().into(), name),
        origin: if serves { handle.me() } else { NodeId::NOBODY },
        player: None,
        timeout_ms: (deadline - Instant::now()).as_millis().try_into().unwrap_or(u32::MAX),
        operation: Operation::Write { id, body },
    };
    caller.sign(&mut request, &catalog);
    let version = match handle.call(request).await.result {
        Ok(Answer::Written(it)) => it.version.0,
        Ok(other) => unreachable!("a write was answered with {other:?}"),
        Err(
            Failure::NoSuchPartition | Failure::Finished | Failure::Rejected(Rejection::Finished),
        ) => 0,
        Err(failure) => return Err(answers::error(Asked::Write(id), &failure)),
    };
    Ok(api::ErasePartitionResponse { version })
}
