//! Changes to the topology, and the refusal of those that would break a promise.

use std::time::Duration;

use edgeward_api::set_node_state_request::State;
use edgeward_api::{self as api, Error, Reason};
use edgeward_node::Catalog;
use edgeward_topology::{ChangeError, NodeId, NodeState, Topology, TopologyFile};
use tokio::time::Instant;

use super::catalog::{begin_with_catalog, change_catalog};
use super::reliance::{Subject, survey};
use crate::frontend::caller::Caller;
use crate::frontend::other_nodes::OtherNodes;

/// Reads through the root partition, since this node's copy may be behind.
pub(super) async fn read(caller: &Caller, timeout: Duration) -> Result<api::TopologyFile, Error> {
    caller.admin(None, "read the topology file")?;
    Ok(file(&change_catalog(caller, timeout, |_| Ok(())).await?))
}

pub(super) async fn apply(
    caller: &Caller,
    timeout: Duration,
    request: &api::TopologyFile,
) -> Result<api::TopologyFile, Error> {
    caller.admin(None, "apply a topology file")?;
    let edited =
        TopologyFile::parse(&request.toml).map_err(|it| Error::new(Reason::Malformed, it))?;
    let amend = |catalog: &mut Catalog| {
        let new = catalog.topology.amended(edited.clone()).map_err(refusal)?;
        // Otherwise two invitations could each give the next number to a different host.
        if new != catalog.topology && ![0, catalog.version].contains(&request.catalog_version) {
            let message = "the catalog has changed since the topology was read: try again";
            return Err(Error::new(Reason::UnsafeChange, message));
        }
        check_promises(catalog, &new).map_err(|why| Error::new(Reason::UnsafeChange, why))?;
        catalog.amend(new);
        Ok(())
    };
    let catalog = change_catalog(caller, timeout, amend).await?;
    let nodes = catalog.topology.nodes().count();
    tracing::info!(catalog_version = catalog.version, nodes, "applied a topology file");
    Ok(file(&catalog))
}

pub(super) async fn set_state(
    caller: &Caller,
    others: &OtherNodes,
    timeout: Duration,
    request: &api::SetNodeStateRequest,
) -> Result<api::TopologyFile, Error> {
    let action =
        format!("set nodes {:.400} to {:?}", format!("{:?}", request.nodes), request.state());
    caller.admin(None, &action)?;
    let nodes = nodes(&request.nodes)?;
    let state = match request.state() {
        State::Active => NodeState::Active,
        State::Draining => NodeState::Draining,
        State::Removed => NodeState::Removed,
        State::Unspecified => return Err(Error::new(Reason::Malformed, "no state was given")),
    };
    let deadline = Instant::now() + timeout;
    let surveyed = match state {
        NodeState::Removed => Some(check_drained(caller, others, deadline, &nodes).await?),
        NodeState::Active | NodeState::Draining => None,
    };
    let set = |catalog: &mut Catalog| {
        let new = catalog.topology.with_state(&nodes, state).map_err(refusal)?;
        // The drain could have been called off and begun again since the survey.
        if new != catalog.topology
            && surveyed.is_some_and(|layout_version| layout_version != catalog.layout_version)
        {
            let message = "the catalog changed while the drain was being checked: try again";
            return Err(Error::new(Reason::UnsafeChange, message));
        }
        check_promises(catalog, &new).map_err(|why| Error::new(Reason::UnsafeChange, why))?;
        catalog.topology = new;
        if state == NodeState::Removed || request.accept_loss {
            nodes.iter().for_each(|node| catalog.note_forks(*node, false));
        }
        Ok(())
    };
    Ok(file(&change_catalog(caller, deadline - Instant::now(), set).await?))
}

pub(super) async fn reliance(
    caller: &Caller,
    others: &OtherNodes,
    timeout: Duration,
    request: &api::GetRelianceRequest,
) -> Result<api::Reliance, Error> {
    // It is asked every second while a drain is watched, and only notes what nodes say, so it is not logged.
    caller.check_keyspace(api::Access::Admin, None)?;
    let nodes = nodes(&request.nodes)?;
    let deadline = Instant::now() + timeout;
    let catalog = begin_with_catalog(caller, deadline).await?;
    let subject = if request.past_disks {
        catalog.topology.with_state(&nodes, NodeState::Draining).map_err(refusal)?;
        Subject::PastDisks(&nodes)
    } else {
        catalog.topology.with_state(&nodes, NodeState::Removed).map_err(refusal)?;
        Subject::Draining(&nodes)
    };
    survey(subject, &catalog, (&caller.handle, others), deadline).await
}

/// Returns the catalog's layout version for which it holds.
async fn check_drained(
    caller: &Caller,
    others: &OtherNodes,
    deadline: Instant,
    nodes: &[NodeId],
) -> Result<u64, Error> {
    let catalog = begin_with_catalog(caller, deadline).await?;
    let drained = catalog.topology.with_state(nodes, NodeState::Draining).map_err(refusal)?;
    check_promises(&catalog, &drained).map_err(|why| Error::new(Reason::UnsafeChange, why))?;
    catalog.topology.with_state(nodes, NodeState::Removed).map_err(refusal)?;
    let survey = survey(Subject::Draining(nodes), &catalog, (&caller.handle, others), deadline);
    match survey.await?.obstacle {
        None => Ok(catalog.layout_version),
        Some(why) => {
            Err(Error::new(Reason::UnsafeChange, format!("the drain has not finished: {why}")))
        }
    }
}

/// Every keyspace that has a place must keep one.
fn check_promises(catalog: &Catalog, new: &Topology) -> Result<(), String> {
    let old = &catalog.topology;
    for (name, keyspace) in &catalog.keyspaces {
        let holds =
            |it: &Topology| it.check_holds(keyspace.tolerance, |zone| keyspace.allows(zone));
        if let (Ok(()), Err(error)) = (holds(old), holds(new)) {
            return Err(format!("keyspace {name} could not keep its promise: {error}"));
        }
        // Its partitions would all leave the zone, which is seldom what draining one node is for.
        for zone in old.zones().iter().filter(|zone| keyspace.allows(zone)) {
            let (left, tolerance) =
                (new.usable_hosts(zone.id, keyspace.tolerance), keyspace.tolerance);
            if old.zone_holds(zone.id, tolerance) && (1..tolerance.group_size()).contains(&left) {
                return Err(format!(
                    "zone {} would keep active nodes on {left} host(s), and keyspace {name} \
                     ({tolerance}) needs {} hosts: add a node first, or drain the whole zone",
                    zone.name,
                    tolerance.group_size()
                ));
            }
        }
    }
    if !new.nodes().any(|node| new.is_active(node.id)) {
        return Err("no node would be left".into());
    }
    check_directory(catalog, &Catalog { topology: new.clone(), ..catalog.clone() })
}

/// A partition is found through the directory, so no keyspace may come to promise more than that survives.
pub(super) fn check_directory(old: &Catalog, new: &Catalog) -> Result<(), String> {
    match new.outlasting_directory().find(|name| old.outlasting_directory().all(|it| it != *name)) {
        None => Ok(()),
        Some(name) => Err(format!(
            "keyspace {name} would survive more zones than the directory, which has groups of three \
             once any zone has three hosts: give {} zones three hosts each, in one `cluster apply`",
            new.keyspaces[name].tolerance.groups()
        )),
    }
}

/// Likewise for the nodes of a zone. No topology is refused for this, since a dead node must be removable.
pub(super) fn check_directorys_groups(old: &Catalog, new: &Catalog) -> Result<(), String> {
    let is_new = |name: &&str| old.outnumbering_directory().all(|it| it != *name);
    new.outnumbering_directory().find(is_new).map_or(Ok(()), |name| {
        Err(format!(
            "keyspace {name} would survive more nodes than the directory, whose groups must fit \
             the smaller zones: give those {} hosts each, or confine it to one zone",
            new.keyspaces[name].tolerance.group_size()
        ))
    })
}

fn nodes(numbers: &[u32]) -> Result<Vec<NodeId>, Error> {
    let nodes = numbers.iter().map(|number| u16::try_from(*number).ok().map(NodeId));
    let nodes = nodes.collect::<Option<Vec<_>>>().filter(|nodes| !nodes.is_empty());
    nodes.ok_or_else(|| Error::new(Reason::Malformed, "name at least one node, by its number"))
}

fn file(catalog: &Catalog) -> api::TopologyFile {
    api::TopologyFile { toml: catalog.topology.file().to_toml(), catalog_version: catalog.version }
}

#[allow(clippy::needless_pass_by_value, reason = "it is made for `map_err`")]
fn refusal(error: ChangeError) -> Error {
    let is_malformed = matches!(error, ChangeError::Invalid(_) | ChangeError::NoSuchNode(_));
    Error::new(if is_malformed { Reason::Malformed } else { Reason::UnsafeChange }, error)
}
