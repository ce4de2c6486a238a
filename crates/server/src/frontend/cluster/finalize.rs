//! Raises the cluster's level, once every node that answers speaks the new one.
//!
//! These checks only spare the operator an outage. Whatever they miss, such as a node that goes back
//! meanwhile, a node stops by itself when it hears of a level that it does not speak.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use edgeward_api::{self as api, Error, NodeStatus, Reason};
use edgeward_node::{Catalog, Level};
use edgeward_topology::{NodeId, Topology};
use tokio::time::{Instant, timeout, timeout_at};

use super::catalog::{begin_with_catalog, change_catalog};
use super::reliance::{gather_statuses, out_of_time, peers_up};
use crate::frontend::answers::number;
use crate::frontend::caller::Caller;
use crate::frontend::other_nodes::OtherNodes;

/// It leaves a recovery's call time to change the catalog.
const ROLL_CALL_WITHIN: Duration = Duration::from_secs(3);

pub(super) async fn finalize(
    caller: &Caller,
    others: &OtherNodes,
    timeout: Duration,
    force: bool,
) -> Result<api::FinalizeResponse, Error> {
    caller.admin(None, "finalize an upgrade")?;
    let deadline = Instant::now() + timeout;
    let catalog = begin_with_catalog(caller, deadline).await?;
    let statuses = timeout_at(deadline, gather_statuses(&catalog, &caller.handle, others)).await;
    let statuses = statuses.map_err(|_| out_of_time())?;
    let newest = statuses.values().filter_map(|it| Level::new(it.newest_level)).max();
    // Every node may be held back for lack of a counterfoil.
    let newest = newest.max(Some(caller.handle.program().level));
    let previous_level = catalog.level.number();
    let Some(level) = newest.filter(|it| *it > catalog.level) else {
        return Ok(api::FinalizeResponse { previous_level, level: previous_level, fenced: vec![] });
    };
    let fenced = to_fence(level, &statuses, &catalog.topology, force)
        .map_err(|why| Error::new(Reason::UnsafeChange, why))?;
    let raise = |catalog: &mut Catalog| {
        catalog.level = catalog.level.max(level);
        Ok(())
    };
    let level = change_catalog(caller, deadline - Instant::now(), raise).await?.level.number();
    tracing::info!(level, ?fenced, "raised the cluster's level");
    let fenced = fenced.into_iter().map(number).collect();
    Ok(api::FinalizeResponse { previous_level, level, fenced })
}

/// The least level for a cluster that gives partitions up. A release from before level 3 would drop the copies that a
/// returning zone keeps, so no node may go back to one. Recovery never waits for that: one that still runs it prevents it.
pub(super) async fn level_for_fences(caller: &Caller, others: &OtherNodes) -> Level {
    let catalog = caller.handle.catalog();
    if catalog.level >= Level::THIRD {
        return catalog.level;
    }
    let statuses =
        timeout(ROLL_CALL_WITHIN, gather_statuses(&catalog, &caller.handle, others)).await;
    let speaks = |it: &NodeStatus| it.newest_level >= Level::THIRD.number();
    if statuses.is_ok_and(|all| all.values().all(speaks)) { Level::THIRD } else { catalog.level }
}

/// The nodes that are silent, unless `level` must wait.
fn to_fence(
    level: Level,
    statuses: &BTreeMap<NodeId, NodeStatus>,
    topology: &Topology,
    force: bool,
) -> Result<Vec<NodeId>, String> {
    let mut behind = statuses.iter().filter(|(_, it)| it.newest_level < level.number());
    if let Some((node, NodeStatus { release, .. })) = behind.next() {
        return Err(format!(
            "{} node(s) do not speak {level:?} yet, such as {node}, which runs {release}: upgrade them",
            1 + behind.count()
        ));
    }
    let heard = BTreeSet::from_iter(statuses.values().flat_map(peers_up));
    let mut fenced = Vec::new();
    for zone in topology.zones() {
        let silent = || zone.nodes.iter().copied().filter(|node| !statuses.contains_key(node));
        if let Some(node) = silent().find(|node| heard.contains(node) && !force) {
            return Err(format!("{node} seems to be up, but does not say which release it runs"));
        }
        let hosts = BTreeSet::from_iter(silent().map(|node| topology.host_of(node))).len();
        if hosts > 1 && !force {
            return Err(format!(
                "{hosts} hosts of zone {} are silent. If they are only cut off, and run the old \
                 release, they will stop serving once they are heard again: wait for them, or use --force",
                zone.name
            ));
        }
        fenced.extend(silent());
    }
    Ok(fenced)
}
