//! Requests to the root partition, which holds the catalog.

use bytes::Bytes;
use edgeward_api::{Error, Reason};
use edgeward_node::{Address, Answer, CATALOG_KEY, Catalog, Operation, Request};
use edgeward_store::{Finding, Found, Read, Version};
use tokio::time::Instant;

use super::answers;
use crate::NodeHandle;

/// The catalog as the root partition has it, and its version there. This node's own may lag, so
/// only this can show that something does not exist.
pub(super) async fn newest_catalog(
    handle: &NodeHandle,
    deadline: Instant,
) -> Result<(Catalog, Version), Error> {
    let read = Read::Get { key: Bytes::from_static(CATALOG_KEY) };
    Ok(match ask_root(handle, deadline, Operation::Read(read)).await? {
        Answer::Found(Found { finding: Finding::Item(Some(item)), .. }) => {
            let unreadable = || Error::new(Reason::Malformed, "this node cannot read the catalog");
            (Catalog::decode(&item.value).ok_or_else(unreadable)?, item.version)
        }
        _ => {
            let own = handle.catalog();
            (Catalog { level: own.level, ..Catalog::founding(own.topology.clone()) }, Version(0))
        }
    })
}

pub(super) async fn ask_root(
    handle: &NodeHandle,
    deadline: Instant,
    operation: Operation,
) -> Result<Answer, Error> {
    let left = deadline.saturating_duration_since(Instant::now());
    let timeout_ms = left.as_millis().try_into().unwrap_or(u32::MAX);
    let request = Request {
        address: Address::root(),
        origin: handle.me(),
        player: None,
        timeout_ms,
        operation,
    };
    handle.call(request).await.result.map_err(|failure| answers::failure(&failure))
}
