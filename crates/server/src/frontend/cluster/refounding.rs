//! Begins the root, or partitions of the directory, again after they were lost.
//!
//! Their new floors go into the catalog, which spreads from node to node with no quorum. If the root
//! survives, it saves that change like any other. If not, this node takes it up on the operator's word.
//! A zone that is given up is removed by the same change: what is left of the directory there could
//! otherwise vouch for partitions that have been replaced.

use std::collections::BTreeMap;
use std::time::Duration;

use edgeward_api::{self as api, Error, Reason};
use edgeward_node::{
    Address, Catalog, Descriptor, Failure, Incarnation, Member, Operation, Request, WriteOff, homes,
};
use edgeward_topology::{NodeId, NodeState, Tolerance, Topology};

use super::catalog::change_catalog;
use crate::frontend::answers;
use crate::frontend::caller::Caller;

/// A root that is only cut off may go on changing the catalog, but never this often.
const LEAD_OVER_LOST_ROOT: u64 = 1_000_000;
/// Among the catalog's extras: the times at which partitions of the directory began again.
const TIMES: &str = "refounded-at";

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
        members.ok_or_else(|| malformed("give at least one node, and only nodes that stay"))?;
    let directory = (0..homes::count(catalog)).map(Address::directory);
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
    let is_news = request.time_ms > 0 && times_ms(catalog).all(|it| it != request.time_ms);
    if is_news && request.generations.keys().any(|it| it != "root") {
        let times = times_ms(catalog).chain([request.time_ms]).flat_map(u64::to_be_bytes).collect();
        catalog.extras.insert(TIMES.into(), times);
    }
    Ok(())
}

pub(super) fn times_ms(catalog: &Catalog) -> impl Iterator<Item = u64> {
    let times = catalog.extras.get(TIMES).map_or(&[][..], |it| it.as_chunks().0);
    times.iter().copied().map(u64::from_be_bytes)
}

/// Three of the given nodes on separate hosts, in the largest zone that has them, or else one. Their leaders
/// improve on that later.
fn group(given: &[api::Member], topology: &Topology, leaving: &[NodeId]) -> Option<Vec<Member>> {
    let disk = |it: &api::Member| {
        let node = topology.node(NodeId(it.node.try_into().ok()?))?;
        let stays = node.state != NodeState::Removed && !leaving.contains(&node.id);
        stays.then_some((node.id, Incarnation(it.incarnation)))
    };
    let disks: BTreeMap<_, _> = given.iter().map(disk).collect::<Option<_>>()?;
    let size = Tolerance::LOCAL.group_size();
    let groups = topology.zones().iter().map(|zone| {
        let offered = zone.nodes.iter().copied().filter(|node| disks.contains_key(node));
        let mut nodes = topology.first_apart(offered.clone(), size);
        nodes.truncate(if nodes.len() < size { 1 } else { size });
        (nodes, offered.count())
    });
    let (mut nodes, _) = groups.max_by_key(|(nodes, offered)| (nodes.len(), *offered))?;
    nodes.sort_unstable();
    let members = nodes.iter().map(|&node| Member { node, incarnation: disks[&node] });
    (!nodes.is_empty()).then(|| members.collect())
}

#[cfg(test)]
mod tests {
    use edgeward_topology::TopologyFile;

    use super::*;

    #[test]
    fn the_directory_begins_again_on_three_hosts_or_on_one_node() {
        let file = TopologyFile::grid([2, 3, 3], |_, _| 40, |_| Default::default());
        let topology = Topology::new(file).unwrap();
        let chosen = |nodes: &[u32]| {
            let given = nodes.iter().map(|&node| api::Member { node, ..Default::default() });
            let members = group(&Vec::from_iter(given), &topology, &[]);
            members.map(|it| Vec::from_iter(it.iter().map(|member| member.node.0)))
        };
        assert_eq!(chosen(&[0, 1, 2, 3, 4, 8]), Some(vec![0, 3, 8]));
        assert_eq!(chosen(&[0, 1, 2, 3, 4]), Some(vec![0]));
        assert_eq!(chosen(&[0, 1, 2, 3, 4, 9, 12, 15]), Some(vec![9, 12, 15]));
        assert_eq!([chosen(&[]), chosen(&[99])], [None, None]);
    }
}
