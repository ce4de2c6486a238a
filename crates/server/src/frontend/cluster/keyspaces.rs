//! Lists keyspaces and their editions, and adds them.

use std::time::Duration;

use edgeward_api::keyspace::State;
use edgeward_api::{self as api, Access, Error, Reason};
use edgeward_node::edition::{Stage, full_name};
use edgeward_node::{Catalog, Keyspace, Level};
use edgeward_topology::Tolerance;
use tokio::time::Instant;

use super::catalog::{change_catalog, newest_catalog};
use super::homes::{self, Wanted};
use super::membership;
use crate::frontend::caller::Caller;
use crate::frontend::other_nodes::OtherNodes;
use crate::frontend::requests::check_keyspace_name;

const MAX_KEYSPACES: usize = 1000;
/// Shorter than a client's retries would make their outcomes unknown. Longer would fill memory.
const RESULT_TTLS_MS: std::ops::RangeInclusive<u64> = 1000..=24 * 60 * 60 * 1000;

pub(super) async fn list(
    caller: &Caller,
    timeout: Duration,
    request: &api::ListKeyspacesRequest,
) -> Result<api::ListKeyspacesResponse, Error> {
    let catalog = match request.newest && caller.player().is_none() {
        true => newest_catalog(&caller.handle, Instant::now() + timeout).await?.0.into(),
        false => caller.handle.catalog(),
    };
    let is_shown = |it: &&String| {
        (request.all_editions || catalog.is_published(it))
            && caller.check_keyspace(Access::Read, Some(it)).is_ok()
    };
    let shown = catalog.keyspaces.keys().filter(is_shown);
    let mut keyspaces = Vec::from_iter(shown.map(|it| describe(&catalog, it)));
    keyspaces.sort_by(|a, b| a.name.cmp(&b.name));
    Ok(api::ListKeyspacesResponse { keyspaces })
}

pub(super) async fn create(
    caller: &Caller,
    others: &OtherNodes,
    timeout: Duration,
    request: &api::Keyspace,
) -> Result<api::Keyspace, Error> {
    let name = &request.name;
    caller.admin(Some(name), &format!("create keyspace {name:.64}"))?;
    let settings = settings(request)?;
    let (deadline, asked) = (Instant::now() + timeout, (&**name, &settings, &request.homes[..]));
    let homes = Wanted::survey(asked, (&caller.handle, others), timeout).await?;
    let add = |it: &mut Catalog| add(it, name, &settings, &homes);
    let catalog = change_catalog(caller, deadline - Instant::now(), add).await?;
    Ok(describe(&catalog, &catalog.resolve(name)))
}

pub(super) fn settings(given: &api::Keyspace) -> Result<Keyspace, Error> {
    check_keyspace_name(&given.name)?;
    let small = |count: u32| {
        u8::try_from(count)
            .map_err(|_| Error::new(Reason::CannotPlace, "f_d or f_z is far too large"))
    };
    let mut keyspace = Keyspace::new(Tolerance { f_d: small(given.f_d)?, f_z: small(given.f_z)? });
    if given.result_ttl_ms != 0 {
        keyspace.result_ttl_ms = given.result_ttl_ms;
    }
    if !RESULT_TTLS_MS.contains(&keyspace.result_ttl_ms) {
        return Err(Error::new(
            Reason::Malformed,
            "results are kept for between a second and a day",
        ));
    }
    keyspace.zones.clone_from(&given.zones);
    keyspace.zones.sort();
    keyspace.zones.dedup();
    Ok(keyspace)
}

fn add(
    catalog: &mut Catalog,
    name: &str,
    keyspace: &Keyspace,
    homes: &Wanted,
) -> Result<(), Error> {
    let exists = |why| Err(Error::new(Reason::KeyspaceExists, format!("keyspace {name} {why}")));
    let edition = catalog.resolve(name);
    match catalog.keyspaces.get(&edition) {
        _ if catalog.is_closed(&edition) => {
            exists("is being dropped: finish `edgeward keyspace drop` first")
        }
        Some(existing)
            if existing == keyspace && homes::describe(catalog, &edition) == homes.homes() =>
        {
            Ok(())
        }
        Some(_) => exists("exists with other settings, which cannot be changed"),
        None if catalog.successor(name).is_some() => {
            exists("is being restored: finish that, or drop its hidden edition")
        }
        None => {
            let before = catalog.clone();
            homes.add(catalog, name, placeable(&before, keyspace.clone())?)?;
            check_growth(&before, catalog)
        }
    }
}

pub(super) fn placeable(catalog: &Catalog, keyspace: Keyspace) -> Result<Keyspace, Error> {
    let topology = &catalog.topology;
    if let Some(zone) = keyspace.zones.iter().find(|zone| topology.zone_named(zone).is_none()) {
        return Err(Error::new(Reason::CannotPlace, format!("there is no zone named {zone:.64}")));
    }
    let holds = topology.check_holds(keyspace.tolerance, |zone| keyspace.allows(zone));
    holds.map_err(|error| Error::new(Reason::CannotPlace, error))?;
    Ok(keyspace)
}

/// Whether the cluster can take the editions that have been added.
pub(super) fn check_growth(before: &Catalog, after: &Catalog) -> Result<(), Error> {
    if after.keyspaces.len() > MAX_KEYSPACES {
        let message =
            format!("a cluster has at most {MAX_KEYSPACES} keyspaces, old editions included");
        return Err(Error::new(Reason::CatalogFull, message));
    }
    membership::check_directory(before, after)
        .and_then(|()| membership::check_directorys_groups(before, after))
        .map_err(|why| Error::new(Reason::CannotPlace, why))
}

pub(super) fn state(catalog: &Catalog, edition: &str) -> State {
    match catalog.restore_of(edition).map(|it| it.stage) {
        _ if catalog.is_published(edition) && catalog.is_sealed(edition) => State::Sealing,
        _ if catalog.is_published(edition) => State::Published,
        Some(Stage::Loading | Stage::Sealing) => State::Hidden,
        Some(Stage::Abandoned) => State::Abandoned,
        Some(Stage::Published) | None => State::Replaced,
    }
}

pub(super) fn describe(catalog: &Catalog, edition: &str) -> api::Keyspace {
    let keyspace = &catalog.keyspaces[edition];
    api::Keyspace {
        name: catalog.label(edition),
        f_d: keyspace.tolerance.f_d.into(),
        f_z: keyspace.tolerance.f_z.into(),
        result_ttl_ms: keyspace.result_ttl_ms,
        zones: keyspace.zones.clone(),
        homes: homes::describe(catalog, edition),
        edition: if catalog.level < Level::FOURTH { String::new() } else { full_name(edition) },
        source: catalog.source(edition),
        replaced_by: catalog.replaced_by(edition),
        state: state(catalog, edition).into(),
        feed: catalog.feed(edition).map(|(feed, _)| api::keyspace::Feed {
            groups: feed.groups.keys().cloned().collect(),
            old_values: feed.has_old_values,
            budget_bytes: feed.budget_bytes,
            groups_without_backup: super::recorders::groups_without_backup(catalog, edition),
            unread: edgeward_node::read_editions::unread(catalog).any(|it| it.0 == edition),
        }),
        dropping: catalog.is_closed(edition),
    }
}
