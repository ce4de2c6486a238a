//! Finds the listed partitions that exist only to remember that a write failed.

use std::collections::BTreeSet;

use bytes::Bytes;
use edgeward_node::{Address, Answer, Operation, Request};
use edgeward_store::Version;
use edgeward_topology::NodeId;
use futures_util::{StreamExt, stream};
use tokio::time::Instant;

use crate::NodeHandle;

const ASKED_AT_ONCE: usize = 256;

/// A partition that began as deleted, with its place in the listing and its first version.
pub(super) type Tentative = (usize, Address, Version);

/// The places of those that say by `deadline` that nothing has changed them.
pub(super) async fn find(
    handle: &NodeHandle,
    all: Vec<Tentative>,
    deadline: Instant,
) -> BTreeSet<usize> {
    let answers = stream::iter(all).map(|it| ask(handle, it, deadline));
    answers.buffer_unordered(ASKED_AT_ONCE).filter_map(std::future::ready).collect().await
}

async fn ask(
    handle: &NodeHandle,
    (at, address, first): Tentative,
    deadline: Instant,
) -> Option<usize> {
    let timeout_ms = deadline.checked_duration_since(Instant::now())?.as_millis() as u32;
    let operation =
        Operation::Export { start: Bytes::from_static(&[u8::MAX; 16]), own_copy: false };
    let request = Request { address, origin: NodeId::NOBODY, player: None, timeout_ms, operation };
    let Ok(Answer::Exported(it)) = handle.call(request).await.result else { return None };
    (it.page.deleted && it.page.summary.version == first).then_some(at)
}
