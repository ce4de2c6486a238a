//! Tells a node that begins a feed's group whether this one's replicas could still commit a write that the group lacks.
//!
//! Once every node that answers has the feed, a replica that has been settled stays so for that purpose. So each is waited
//! for once, and elections that keep coming hold nothing up.

use std::time::Duration;

use bytes::Bytes;
use edgeward_api::{self as api, Error, Reason};
use edgeward_node::edition::public_name;
use edgeward_node::{Address, Answer, Operation, Request};
use edgeward_topology::NodeId;
use tokio::time::{Instant, sleep};

use crate::NodeHandle;
use crate::frontend::answers;
use crate::frontend::caller::{Caller, Identity};

pub(super) const LONGEST_WAIT: Duration = Duration::from_secs(2);
const PAUSE: Duration = Duration::from_millis(50);
const TIMEOUT_MS: u32 = 2000;

pub(super) async fn answer(
    caller: &Caller,
    request: &api::GetUnsettledRequest,
) -> Result<api::GetUnsettledResponse, Error> {
    if !matches!(caller.identity(), Identity::Node) {
        return Err(Error::new(Reason::Forbidden, "only a node may ask that"));
    }
    find(&caller.handle, request).await
}

pub(super) async fn find(
    handle: &NodeHandle,
    request: &api::GetUnsettledRequest,
) -> Result<api::GetUnsettledResponse, Error> {
    let silent = request.silent_nodes.iter().filter_map(|it| u16::try_from(*it).ok());
    let (silent, catalog) = (Box::from_iter(silent.map(NodeId)), handle.catalog());
    let page = async |edition: &str, start| {
        let address = Address::new(edition.into(), Bytes::new());
        let operation = Operation::Unsettled { start, silent: silent.clone() };
        let (origin, timeout_ms) = (NodeId::NOBODY, TIMEOUT_MS);
        let request = Request { address, origin, player: None, timeout_ms, operation };
        match handle.call(request).await.result.map_err(|it| answers::failure(&it))? {
            Answer::Records(names, next) => Ok::<_, Error>((names, next)),
            other => unreachable!("a listing of records gave {other:?}"),
        }
    };
    let mut waited = Duration::ZERO;
    for edition in catalog.keyspaces.keys() {
        let is_fed = public_name(edition) == request.keyspace && !catalog.is_sealed(edition);
        let mut next = is_fed.then_some(0);
        while let Some(start) = next {
            let (mut names, began);
            ((names, next), began) = (page(edition, start).await?, Instant::now());
            while !names.is_empty() {
                if waited + began.elapsed() >= LONGEST_WAIT {
                    return Ok(api::GetUnsettledResponse { partition: names.pop() });
                }
                sleep(PAUSE).await;
                let mut still = page(edition, start).await?.0;
                still.sort_unstable();
                names.retain(|it| still.binary_search(it).is_ok());
            }
            waited += began.elapsed();
        }
    }
    Ok(api::GetUnsettledResponse::default())
}
