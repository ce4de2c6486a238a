//! Changes a keyspace's feed.

use std::collections::BTreeSet;
use std::time::Duration;

use edgeward_api::{self as api, Error, Reason};
use edgeward_node::feed::MAX_GROUPS;
use edgeward_node::{Catalog, Failure, Level};
use edgeward_topology::NodeId;
use tokio::time::{Instant, sleep, timeout_at};

use super::catalog::change_catalog;
use super::keyspaces;
use super::reliance::{gather_statuses, peers_up};
use crate::frontend::caller::Caller;
use crate::frontend::other_nodes::OtherNodes;
use crate::frontend::{answers, requests};

const LEAST_BUDGET_BYTES: u64 = 1 << 20;
const PAUSE: Duration = Duration::from_millis(100);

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
        let mut unaware = String::from("some nodes");
        let spread = async {
            while let Some(zone) = unaware_zone(&catalog, name, caller, others).await {
                unaware = format!("nodes of zone {zone}");
                sleep(PAUSE).await;
            }
        };
        if timeout_at(deadline, spread).await.is_err() {
            let message = format!(
                "the change is saved, but {unaware} have yet to hear of it, and the feed may lack \
                 what they commit until then: run this again to wait for them"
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

/// A zone in which a partition might still be changed by an earlier catalog. A few silent hosts could commit nothing
/// without the others, from which they would hear first.
async fn unaware_zone(
    catalog: &Catalog,
    name: &str,
    caller: &Caller,
    others: &OtherNodes,
) -> Option<String> {
    let (topology, keyspace) = (&catalog.topology, &catalog.keyspaces[&catalog.resolve(name)]);
    let statuses = gather_statuses(catalog, &caller.handle, others).await;
    let heard = BTreeSet::from_iter(statuses.values().flat_map(peers_up));
    let is_behind = |node: &NodeId| match statuses.get(node) {
        Some(status) => status.catalog_version < catalog.version,
        None => heard.contains(node),
    };
    let mut zones =
        topology.zones().iter().filter(|it| keyspace.allows(it) && !catalog.is_given_up(&it.name));
    let zone = zones.find(|zone| {
        let is_silent = |it: &&NodeId| !statuses.contains_key(it) && !catalog.is_expected(**it);
        let hosts = BTreeSet::from_iter(
            zone.nodes.iter().filter(is_silent).map(|it| topology.host_of(*it)),
        );
        zone.nodes.iter().any(is_behind) || hosts.len() > keyspace.tolerance.f_d.into()
    });
    zone.map(|it| it.name.clone())
}
