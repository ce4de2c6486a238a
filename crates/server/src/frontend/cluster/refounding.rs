//! Begins the root, or partitions of the directory, again after they were lost.
//!
//! Their new floors go into the catalog, which spreads from node to node with no quorum. If the root
//! survives, it saves that change like any other. If not, this node takes it up on the operator's word.
//! A zone that is given up is removed by the same change: what is left of the directory there could
//! otherwise vouch for partitions that have been replaced.

use std::time::Duration;

use edgeward_api::{self as api, Error, Reason};
use edgeward_node::{
    Address, Catalog, Descriptor, Failure, Incarnation, Member, Operation, Request, WriteOff,
};
use edgeward_topology::{NodeId, NodeState, Topology};

use super::catalog::change_catalog;
use crate::frontend::answers;
use crate::frontend::caller::Caller;

/// A root that is only cut off may go on changing the catalog, but never this often.
const LEAD_OVER_LOST_ROOT: u64 = 1_000_000;

pub(super) async fn refound(
    caller: &Caller,
    timeout: Duration,
    request: &api::RefoundDirectoryRequest,
) -> Result<api::RefoundDirectoryResponse, Error> {
    let action = format!("refound the directory, lost with zone {:.64}", request.zone);
    caller.admin(None, &action)?;
    if !request.generations.contains_key("root") {
        let catalog = change_catalog(caller, timeout, |catalog| change(catalog, request)).await?;
        return Ok(api::RefoundDirectoryResponse { catalog_version: catalog.version });
    }
    let old = caller.handle.catalog();
    if old.version < request.catalog_version {
        return Err(answers::failure(&Failure::NotServing));
    }
    let mut new = Catalog::clone(&old);
    change(&mut new, request)?;
    if new == *old {
        return Ok(api::RefoundDirectoryResponse { catalog_version: old.version });
    }
    new.succeed(&old, LEAD_OVER_LOST_ROOT);
    let (catalog_version, operation) = (new.version, Operation::Adopt(Box::new(new)));
    let timeout_ms = timeout.as_millis().try_into().unwrap_or(u32::MAX);
    let adopt = Request {
        address: Address::root(),
        origin: caller.handle.me(),
        player: None,
        timeout_ms,
        operation,
    };
    caller.handle.call(adopt).await.result.map_err(|failure| answers::failure(&failure))?;
    Ok(api::RefoundDirectoryResponse { catalog_version })
}

/// It depends only on its arguments, so two nodes that are given the same request agree.
fn change(catalog: &mut Catalog, request: &api::RefoundDirectoryRequest) -> Result<(), Error> {
    let malformed = |message: &str| Error::new(Reason::Malformed, message);
    let topology = &catalog.topology;
    let zone =
        topology.zone_named(&request.zone).ok_or_else(|| malformed("there is no such zone"))?;
    let leaving = if request.remove_zone { zone.nodes.clone() } else { Vec::new() };
    let members = group(&request.members, topology, &leaving);
    let members =
        members.ok_or_else(|| malformed("give one or three nodes of a zone that stays"))?;
    let directory = (0..topology.file().directory_partitions).map(Address::directory);
    for address in [Address::root()].into_iter().chain(directory) {
        let Some(known) = request.generations.get(&*String::from_utf8_lossy(address.name())) else {
            continue;
        };
        let floor = WriteOff::refound(&request.zone, &address, *known, members.clone());
        match catalog.refounded.iter_mut().find(|it| Descriptor::of(it).address() == address) {
            Some(earlier) if earlier.ballot >= floor.ballot => {}
            Some(earlier) => *earlier = floor,
            None => catalog.refounded.push(floor),
        }
    }
    let draining = topology.with_state(&leaving, NodeState::Draining);
    let removed = draining.and_then(|it| it.with_state(&leaving, NodeState::Removed));
    catalog.topology = removed.map_err(|error| Error::new(Reason::UnsafeChange, error))?;
    Ok(())
}

fn group(given: &[api::Member], topology: &Topology, leaving: &[NodeId]) -> Option<Vec<Member>> {
    let member = |it: &api::Member| {
        let node = topology.node(NodeId(it.node.try_into().ok()?))?;
        let stays = node.state != NodeState::Removed && !leaving.contains(&node.id);
        stays.then_some((
            node.zone,
            Member { node: node.id, incarnation: Incarnation(it.incarnation) },
        ))
    };
    let (mut zones, mut members): (Vec<_>, Vec<_>) =
        given.iter().map(member).collect::<Option<_>>()?;
    members.sort_unstable();
    members.dedup_by_key(|member| member.node);
    zones.dedup();
    (zones.len() == 1 && matches!(members.len(), 1 | 3)).then_some(members)
}
