//! Changes a keyspace's feed.
//!
//! **The rule: a group or old values are granted only once no leader can commit without them.** A leader goes by its
//! own catalog when it proposes. So every node that answers must have the change, every quorum must include one of
//! those, and none of their replicas may be [unsettled](super::unsettled): following a silent node, or a leader whose floor
//! has yet to shut out what its predecessor proposed. They give no new lead to a node that lacks the change.
//! A node that none of them hears is silent, even if it answers clients.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::time::Duration;

use edgeward_api::node_status::Phase;
use edgeward_api::{self as api, Error, NodeStatus, Reason};
use edgeward_node::feed::MAX_GROUPS;
use edgeward_node::{Catalog, Failure, Level};
use edgeward_topology::{NodeId, NodeState, Zone};
use futures_util::future::join_all;
use tokio::time::{Instant, sleep, timeout_at};

use super::catalog::change_catalog;
use super::reliance::peers_up;
use super::status::status;
use super::{keyspaces, unsettled};
use crate::NodeHandle;
use crate::frontend::caller::Caller;
use crate::frontend::other_nodes::OtherNodes;
use crate::frontend::{answers, requests};

const LEAST_BUDGET_BYTES: u64 = 1 << 20;
const PAUSE: Duration = Duration::from_millis(100);
const STATUS_WITHIN: Duration = Duration::from_secs(2);
/// For a node that is short of CPU.
const LATE_STATUS_WITHIN: Duration = Duration::from_secs(5);

type Statuses = BTreeMap<NodeId, NodeStatus>;

/// Why a partition of this zone might still be changed by an earlier catalog.
#[derive(Debug, PartialEq)]
enum Obstacle<'a> {
    /// Too many of its nodes are silent, or one that others hear.
    Unheard(&'a str),
    Unaware(&'a str),
    Leads(&'a str),
}

impl fmt::Display for Obstacle<'_> {
    fn fmt(&self, to: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Unheard(zone) | Self::Unaware(zone) => {
                write!(to, "nodes of zone {zone} have yet to hear of it")
            }
            Self::Leads(zone) => {
                write!(to, "a silent node of zone {zone} may still lead partitions")
            }
        }
    }
}

pub(super) async fn alter(
    caller: &Caller,
    others: &OtherNodes,
    timeout: Duration,
    request: &api::AlterKeyspaceRequest,
) -> Result<api::Keyspace, Error> {
    let (name, deadline) = (&request.keyspace, Instant::now() + timeout);
    caller.admin(Some(name), &format!("alter keyspace {name:.64}"))?;
    check(request)?;
    let catalog = change_catalog(caller, timeout, |it| change(it, request)).await?;
    if !request.add_feed_groups.is_empty() || request.old_values == Some(true) {
        let mut obstacle = String::from("some nodes have yet to hear of it");
        let spread = async {
            let present = catalog.topology.nodes().filter(|it| it.state != NodeState::Removed);
            let all = Vec::from_iter(present.map(|it| it.id));
            let ask = |nodes, within| ask(nodes, within, &caller.handle, others);
            let mut statuses = ask(all.clone(), STATUS_WITHIN).await;
            loop {
                obstacle = match first_obstacle(&catalog, name, &statuses) {
                    Some(it) => it.to_string(),
                    None => {
                        match first_unsettled((&catalog, name), &statuses, caller, others).await {
                            Some(it) => it,
                            None => break,
                        }
                    }
                };
                sleep(PAUSE).await;
                statuses = ask(statuses.into_keys().collect(), LATE_STATUS_WITHIN).await;
                // A silent node holds a round up for seconds, so it is asked only if its answer is needed.
                if let Some(Obstacle::Unheard(_)) = first_obstacle(&catalog, name, &statuses) {
                    let silent = all.iter().copied().filter(|it| !statuses.contains_key(it));
                    statuses.extend(ask(silent.collect(), LATE_STATUS_WITHIN).await);
                }
            }
        };
        if timeout_at(deadline, spread).await.is_err() {
            let message = format!(
                "the change is saved, but {obstacle}, and the feed may lack what is committed \
                 there: run this again to wait for that"
            );
            let mut error = Error::new(Reason::TimedOut, message);
            error.set_fate(api::Fate::Unknown);
            return Err(error);
        }
    }
    Ok(keyspaces::describe(&catalog, &catalog.resolve(name)))
}

fn check(request: &api::AlterKeyspaceRequest) -> Result<(), Error> {
    requests::check_keyspace_name(&request.keyspace)?;
    let (added, removed) = (&request.add_feed_groups, &request.remove_feed_groups);
    if added.iter().chain(removed).any(|it| requests::check_keyspace_name(it).is_err()) {
        let message = "a group's name, such as \"analytics\", is a lower-case letter and then up to 63 \
                       more, digits, dashes or underscores";
        return Err(Error::new(Reason::BadName, message));
    }
    let message = match request.feed_budget_bytes {
        _ if added.len().max(removed.len()) > MAX_GROUPS => too_many_groups(),
        _ if added.iter().any(|it| removed.contains(it)) => "add a group or remove it".into(),
        Some(..LEAST_BUDGET_BYTES) => "a feed's budget is at least 1 MiB".into(),
        _ => return Ok(()),
    };
    Err(Error::new(Reason::Malformed, message))
}

fn too_many_groups() -> String {
    format!("a feed has at most {MAX_GROUPS} groups")
}

fn change(catalog: &mut Catalog, request: &api::AlterKeyspaceRequest) -> Result<(), Error> {
    let (name, revision) = (&request.keyspace, catalog.version + 1);
    let edition = catalog.resolve(name);
    if !catalog.keyspaces.contains_key(&edition) {
        return Err(answers::failure(&Failure::NoSuchKeyspace(name.clone())));
    }
    requests::check_not_dropping(&edition, catalog)?;
    let refuse = |reason, message: &str| Err(Error::new(reason, message));
    if catalog.level < Level::FOURTH {
        let message =
            "a feed needs level 4: upgrade every node, and run `edgeward cluster finalize`";
        return refuse(Reason::UnsafeChange, message);
    }
    let before = catalog.feeds.remove(name).unwrap_or_default();
    let mut feed = before.clone();
    feed.groups.retain(|group, _| !request.remove_feed_groups.contains(group));
    let kept = feed.groups.len();
    request.add_feed_groups.iter().for_each(|group| feed.add_group(group, revision));
    feed.has_old_values = request.old_values.unwrap_or(feed.has_old_values);
    feed.budget_bytes = request.feed_budget_bytes.unwrap_or(feed.budget_bytes);
    if feed.groups.len() > MAX_GROUPS {
        return refuse(Reason::CatalogFull, &too_many_groups());
    }
    // The group would hear of the old edition's end, and not of what the new one was filled with.
    if feed.groups.len() > kept && catalog.successor(name).is_some() {
        return refuse(
            Reason::UnsafeChange,
            "a restore is replacing the keyspace: add the group after it",
        );
    }
    if feed.groups.is_empty() {
        let has_settings = request.old_values.is_some() || request.feed_budget_bytes.is_some();
        let message = "the keyspace would have no feed for these settings: add a group";
        return if has_settings { refuse(Reason::Malformed, message) } else { Ok(()) };
    }
    if feed != before {
        feed.revision = revision;
    }
    catalog.feeds.insert(name.clone(), feed);
    Ok(())
}

fn first_obstacle<'a>(
    catalog: &'a Catalog,
    name: &str,
    statuses: &Statuses,
) -> Option<Obstacle<'a>> {
    let (topology, keyspace) = (&catalog.topology, &catalog.keyspaces[&catalog.resolve(name)]);
    let is_behind = |it: &NodeStatus| it.catalog_version < catalog.version;
    let statuses = in_touch(catalog, statuses);
    let heard = BTreeSet::from_iter(statuses.values().flat_map(|it| peers_up(it)));
    let is_unheard = |it: &NodeId| heard.contains(it) && !statuses.contains_key(it);
    // A replica counts as leaderless while the leader that it knows of is down.
    let may_follow_silent = |status: &NodeStatus| {
        let is_led = |it: &api::Stats| {
            !it.counting && it.catalog_version >= catalog.version && it.leaderless == 0
        };
        !can_be_asked(status) && !status.stats.as_ref().is_some_and(is_led)
    };
    zones(catalog, name).find_map(|zone| {
        let is_silent = |it: &&NodeId| !statuses.contains_key(it) && !catalog.is_expected(**it);
        let hosts = BTreeSet::from_iter(
            zone.nodes.iter().filter(is_silent).map(|it| topology.host_of(*it)),
        );
        let answers = || zone.nodes.iter().filter_map(|it| statuses.get(it).copied());
        if zone.nodes.iter().any(is_unheard) || hosts.len() > keyspace.tolerance.f_d.into() {
            Some(Obstacle::Unheard(&zone.name))
        } else if answers().any(is_behind) {
            Some(Obstacle::Unaware(&zone.name))
        } else {
            (!hosts.is_empty() && answers().any(may_follow_silent))
                .then_some(Obstacle::Leads(&zone.name))
        }
    })
}

/// The statuses of the nodes that have the change, and of those that it can reach from them, peer by peer.
fn in_touch<'a>(catalog: &Catalog, statuses: &'a Statuses) -> BTreeMap<NodeId, &'a NodeStatus> {
    let has_change = |it: &NodeStatus| it.catalog_version >= catalog.version;
    let mut next = Vec::from_iter(statuses.iter().filter(|(_, it)| has_change(it)));
    let mut reached = BTreeMap::new();
    while let Some((node, status)) = next.pop() {
        if reached.insert(*node, status).is_none() {
            next.extend(peers_up(status).filter_map(|it| statuses.get_key_value(&it)));
        }
    }
    reached
}

/// Those that may have partitions of the keyspace.
fn zones<'a>(catalog: &'a Catalog, name: &str) -> impl Iterator<Item = &'a Zone> + use<'a> {
    let keyspace = &catalog.keyspaces[&catalog.resolve(name)];
    let all = catalog.topology.zones().iter();
    all.filter(|it| keyspace.allows(it) && !catalog.is_given_up(&it.name))
}

/// Of any other, such as one of `bf22d2d2`, only its count of leaderless replicas is known.
fn can_be_asked(status: &NodeStatus) -> bool {
    status.phase() == Phase::Serving
        && Level::new(status.newest_level).is_none_or(|it| it >= Level::FIFTH)
}

/// Once there is no [`first_obstacle`]: what some node says of a partition that could still commit without the change.
async fn first_unsettled(
    (catalog, name): (&Catalog, &str),
    statuses: &Statuses,
    caller: &Caller,
    others: &OtherNodes,
) -> Option<String> {
    let (statuses, handle) = (in_touch(catalog, statuses), &caller.handle);
    let nodes = || zones(catalog, name).flat_map(|it| &it.nodes).copied();
    let silent_nodes =
        nodes().filter(|it| !statuses.contains_key(it)).map(answers::number).collect();
    let request = &api::GetUnsettledRequest { keyspace: name.into(), silent_nodes };
    let ask = async |node| {
        let answer = match node == handle.me() {
            true => unsettled::find(handle, request).await.ok(),
            false => {
                let limit = unsettled::LONGEST_WAIT + LATE_STATUS_WITHIN;
                others.unsettled(node, request.clone(), limit).await
            }
        };
        let Some(answer) = answer else { return Some(format!("{node} does not say who leads")) };
        let partition = answer.partition?;
        let partition = partition.escape_ascii();
        Some(format!(
            "a silent or deposed node may still lead {name}/{partition}, as {node} sees it"
        ))
    };
    let asked = nodes().filter(|it| statuses.get(it).is_some_and(|it| can_be_asked(it)));
    join_all(Vec::from_iter(asked).into_iter().map(ask)).await.into_iter().flatten().next()
}

/// The statuses of those that answer.
async fn ask(
    nodes: Vec<NodeId>,
    within: Duration,
    handle: &NodeHandle,
    others: &OtherNodes,
) -> Statuses {
    let ask = async |node| match node == handle.me() {
        true => Some((node, status(handle))),
        false => Some((node, others.status(node, within).await?)),
    };
    join_all(nodes.into_iter().map(ask)).await.into_iter().flatten().collect()
}

#[cfg(test)]
mod tests {
    use edgeward_topology::{Topology, TopologyFile};

    use super::*;

    #[test]
    fn any_leaderless_replica_of_a_node_that_cannot_be_asked_holds_a_group_up() {
        let addresses = |it| (format!("{it}:1"), format!("{it}:2"));
        let topology = Topology::new(TopologyFile::grid([1, 5, 1], |_, _| 40, addresses));
        let catalog = Catalog::founding(topology.unwrap());
        let is_held_up = |(newest_level, phase, leaderless): (u32, Phase, u64)| {
            let (catalog_version, phase) = (catalog.version, phase.into());
            let stats = Some(api::Stats { catalog_version, leaderless, ..Default::default() });
            let status =
                NodeStatus { catalog_version, newest_level, phase, stats, ..Default::default() };
            let statuses = (0..4).map(|it| (NodeId(it), status.clone())).collect();
            first_obstacle(&catalog, "local", &statuses) == Some(Obstacle::Leads("z0"))
        };
        let (serving, checking) = (Phase::Serving, Phase::Checking);
        let nodes = [(4, serving, 3), (5, checking, 3), (4, serving, 0), (5, serving, 3)];
        assert_eq!(nodes.map(is_held_up), [true, true, false, false]);
    }
}
