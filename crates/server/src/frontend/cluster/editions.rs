//! The steps by which a whole restore publishes its [editions](edgeward_node::edition). The caller strings them together.
//!
//! Any step may come late, so each is judged by the root's catalog, and what it then does stays right for good.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use edgeward_api::advance_editions_request::Step;
use edgeward_api::{self as api, Error, Reason};
use edgeward_node::edition::{self, Refusal, Stage, full_name, public_name};
use edgeward_node::{
    Address, Answer, Catalog, Failure, Keyspace, Level, Operation, Request, homes, is_registry,
    marker, version_after_loss,
};
use edgeward_store::{Body, Rejection, RequestId, Write};
use edgeward_topology::NodeId;
use futures_util::future::try_join_all;
use futures_util::{StreamExt, TryStreamExt, stream};
use tokio::time::Instant;

use super::catalog::{change_catalog, newest_catalog};
use super::restores::VERSION_LIMIT;
use super::{keyspaces, outcomes};
use crate::NodeHandle;
use crate::frontend::caller::Caller;
use crate::frontend::{answers, requests};

const MAX_SEALED: usize = 1000;
const MAX_SOURCE_BYTES: usize = 256;
const MARKED_AT_ONCE: usize = 256;

pub(super) async fn begin(
    caller: &Caller,
    timeout: Duration,
    request: &api::BeginEditionsRequest,
) -> Result<api::Editions, Error> {
    let names = Vec::from_iter(request.keyspaces.iter().map(|it| &*it.name));
    if names.is_empty() {
        caller.admin(None, "restore no keyspace")?;
    }
    for name in &names {
        caller.admin(Some(name), &format!("restore the whole of keyspace {name:.64}"))?;
        requests::check_keyspace_name(name)?;
    }
    if names.is_empty()
        || BTreeSet::from_iter(&names).len() < names.len()
        || request.above_version >= VERSION_LIMIT
        || request.keyspaces.iter().any(|it| it.source.len() > MAX_SOURCE_BYTES)
    {
        let message = "name each keyspace once, with a short source, and give a version below 2^53";
        return Err(Error::new(Reason::Malformed, message));
    }
    let found = |catalog: &Catalog| {
        let editions = describe(catalog, catalog.find_restore(request.mark, &names)?);
        let is_done = editions.stage() == api::editions::Stage::Published;
        (is_done || editions.first_version > request.above_version).then_some(editions)
    };
    let begin = |catalog: &mut Catalog| match request.only_find || found(catalog).is_some() {
        true => Ok(()),
        false => add_editions(caller, catalog, request),
    };
    let catalog = change_catalog(caller, timeout, begin).await?;
    if !request.only_find {
        lift_markers(&caller.handle, &catalog, timeout).await?;
    }
    let mut absent = api::Editions::default();
    if outcomes::was_published(&catalog, request.mark, &names) {
        absent.set_stage(api::editions::Stage::Published);
    }
    Ok(found(&catalog).unwrap_or(absent))
}

fn add_editions(
    caller: &Caller,
    catalog: &mut Catalog,
    request: &api::BeginEditionsRequest,
) -> Result<(), Error> {
    if catalog.level < Level::FOURTH {
        let message = "this needs level 4: upgrade every node, and run `edgeward cluster finalize`";
        return Err(Error::new(Reason::NoSuchRoute, message));
    }
    if !caller.handle.has_agreed_time() {
        return Err(answers::failure(&Failure::no_agreed_time()));
    }
    let mut all: Vec<(&str, Keyspace)> = Vec::new();
    for given in &request.keyspaces {
        if let Some((rival, _)) = catalog.successor(&given.name) {
            check_admin(caller, catalog, edition::number(rival), "abandon")?;
        }
        let settings = match catalog.keyspaces.get(&catalog.resolve(&given.name)) {
            Some(settings) => settings.clone(),
            None => keyspaces::settings(given).and_then(|it| keyspaces::placeable(catalog, it))?,
        };
        all.push((&given.name, settings));
    }
    let now = version_after_loss(super::setbacks::version_clock_ms(&caller.handle)).0;
    let before = catalog.clone();
    let number = catalog.begin_restore(request.mark, &all, now.max(request.above_version + 1));
    let number = number.map_err(refusal)?;
    for given in &request.keyspaces {
        catalog.set_source(&edition::stored_name(&given.name, number), &given.source);
    }
    keyspaces::check_growth(&before, catalog)
}

pub(super) async fn advance(
    caller: &Caller,
    timeout: Duration,
    request: &api::AdvanceEditionsRequest,
) -> Result<api::Editions, Error> {
    let (number, step, handle) = (request.number, request.step(), &caller.handle);
    let change = |catalog: &mut Catalog| {
        check_admin(caller, catalog, number, step.as_str_name())?;
        match step {
            Step::Mark if catalog.stage(number) == Stage::Abandoned => Err(Refusal::Abandoned),
            Step::Mark => Ok(()),
            Step::Seal => catalog.begin_sealing(number),
            Step::Publish => catalog.publish(number, request.highest_version, handle.unix_ms()),
            Step::Abandon => catalog.abandon(number),
            Step::Unspecified => return Err(Error::new(Reason::Malformed, "name a step")),
        }
        .map_err(refusal)?;
        match (step, request.despite_others) {
            (Step::Mark | Step::Seal, Some(it)) => outcomes::note_loaded(catalog, number, it),
            (Step::Publish, _) => outcomes::note_published(catalog, number),
            _ => {}
        }
        Ok(())
    };
    let catalog = change_catalog(caller, timeout, change).await?;
    match catalog.stage(number) {
        Stage::Abandoned => lift_markers(handle, &catalog, timeout).await?,
        Stage::Loading | Stage::Sealing => put_markers(handle, &catalog, number, timeout).await?,
        Stage::Published => {}
    }
    Ok(describe(&catalog, number))
}

pub(super) async fn seal(
    caller: &Caller,
    timeout: Duration,
    request: &api::SealPartitionsRequest,
) -> Result<api::SealPartitionsResponse, Error> {
    let api::SealPartitionsRequest { keyspace: given, partitions, probe } = request;
    let verb = if *probe { "probe" } else { "seal" };
    caller.admin(Some(given), &format!("{verb} partitions of keyspace {given:.64}"))?;
    requests::check_edition_name(given)?;
    if partitions.len() > MAX_SEALED {
        let message = format!("name at most {MAX_SEALED} partitions at once");
        return Err(Error::new(Reason::RequestTooLarge, message));
    }
    let (catalog, _) = newest_catalog(&caller.handle, Instant::now() + timeout).await?;
    let keyspace = catalog.resolve(given);
    if !probe && !catalog.is_sealed(&keyspace) {
        return Err(Error::new(Reason::Malformed, format!("no restore is replacing {given}")));
    }
    let seal = async |name: &Bytes| {
        let address = Address::new(keyspace.as_str().into(), requests::partition_name(name)?);
        seal_one(&caller.handle, address, *probe, timeout).await.map_err(|failure| {
            let error = answers::failure(&failure);
            let message = format!("{given}/{}: {}", name.escape_ascii(), error.message);
            Error { message, ..error }
        })
    };
    let versions = try_join_all(partitions.iter().map(seal)).await?;
    Ok(api::SealPartitionsResponse { highest_version: versions.into_iter().max().unwrap_or(0) })
}

/// Returns the highest version that clients can have seen there.
pub(super) async fn seal_one(
    handle: &NodeHandle,
    address: Address,
    is_probe: bool,
    timeout: Duration,
) -> Result<u64, Failure> {
    let is_registry = is_registry(address.name());
    let write = |body| Operation::Write { id: RequestId::REPEATABLE, body };
    let operation = match (is_probe, is_registry) {
        (true, _) => Operation::Locate,
        (false, true) => write(marker::put_for_good(address.keyspace())),
        (false, false) => write(Body::encode(&Write::Seal).expect("it is within the limits")),
    };
    match call(handle, address, operation, timeout).await {
        Ok(_) if is_registry => Ok(0),
        Ok(Answer::Written(it)) => Ok(it.version.0),
        Ok(Answer::Located(it)) => Ok(it.version.0),
        Ok(other) => unreachable!("a seal gave {other:?}"),
        // It has retired since it was listed.
        Err(Failure::NoSuchPartition | Failure::Finished)
        | Err(Failure::Rejected(Rejection::Finished))
            if is_probe =>
        {
            Ok(0)
        }
        Err(Failure::Finished) => Ok(0),
        Err(failure) => Err(failure),
    }
}

/// Closes the directory to new names of the editions that a restore replaces.
pub(super) async fn put_markers(
    handle: &NodeHandle,
    catalog: &Catalog,
    number: u64,
    timeout: Duration,
) -> Result<(), Error> {
    let old = predecessors(catalog, number);
    let puts = old.iter().map(|it| (it.clone(), marker::put(it, number)));
    write_directory(handle, catalog, puts.collect(), timeout).await
}

/// Opens the directory again wherever a restore that was abandoned may have closed it.
pub(super) async fn lift_markers(
    handle: &NodeHandle,
    catalog: &Catalog,
    timeout: Duration,
) -> Result<(), Error> {
    let abandoned = catalog.restored().filter(|(_, restore)| restore.stage == Stage::Abandoned);
    let lifts = abandoned.filter_map(|(it, _)| {
        let old = catalog.resolve(public_name(it));
        (catalog.is_published(&old) && !catalog.is_sealed(&old))
            .then(|| (old.clone(), marker::lift(&old, edition::number(it))))
    });
    write_directory(handle, catalog, Vec::from_iter(lifts), timeout).await
}

/// Makes each write in every partition of the directory that may list its edition's names.
async fn write_directory(
    handle: &NodeHandle,
    catalog: &Catalog,
    bodies: Vec<(String, Body)>,
    timeout: Duration,
) -> Result<(), Error> {
    let mut writes = Vec::new();
    for (edition, body) in bodies {
        let numbers = homes::numbers(&edition, catalog).into_iter();
        let write = Operation::Write { id: RequestId::REPEATABLE, body };
        writes
            .extend(numbers.map(|it| call(handle, Address::directory(it), write.clone(), timeout)));
    }
    let answers = stream::iter(writes).buffer_unordered(MARKED_AT_ONCE);
    answers.try_collect::<Vec<_>>().await.map(drop).map_err(|it| answers::failure(&it))
}

/// It neither creates the partition nor draws it towards this node.
async fn call(
    handle: &NodeHandle,
    address: Address,
    operation: Operation,
    timeout: Duration,
) -> Result<Answer, Failure> {
    let (origin, timeout_ms) = (NodeId::NOBODY, timeout.as_millis().try_into().unwrap_or(u32::MAX));
    handle.call(Request { address, origin, player: None, timeout_ms, operation }).await.result
}

/// A restore's editions change together, so a step needs admin access to them all.
pub(super) fn check_admin(
    caller: &Caller,
    catalog: &Catalog,
    number: u64,
    step: &str,
) -> Result<(), Error> {
    let editions = catalog.editions_numbered(number);
    if editions.is_empty() {
        caller.admin(None, &format!("{step} editions that do not exist"))?;
        return Err(refusal(Refusal::Abandoned));
    }
    editions.iter().try_for_each(|it| caller.admin(Some(it), &format!("{step} {it}")).map(drop))
}

/// The editions that are published under the names of a restore's.
pub(super) fn predecessors(catalog: &Catalog, number: u64) -> Vec<String> {
    let editions = catalog.editions_numbered(number).into_iter();
    let old = editions.map(|it| catalog.resolve(public_name(&it)));
    old.filter(|it| catalog.is_published(it)).collect()
}

fn describe(catalog: &Catalog, number: u64) -> api::Editions {
    use api::editions::Stage as Shown;
    let editions = catalog.editions_numbered(number);
    let is_replaced = |it: &&String| {
        editions.iter().any(|own| public_name(own) == public_name(it))
            && keyspaces::state(catalog, it) == api::keyspace::State::Replaced
    };
    let (stage, replaced) = match catalog.stage(number) {
        Stage::Loading => (Shown::Loading, predecessors(catalog, number)),
        Stage::Sealing => (Shown::Sealing, predecessors(catalog, number)),
        Stage::Published => {
            (Shown::Published, catalog.keyspaces.keys().filter(is_replaced).cloned().collect())
        }
        Stage::Abandoned => (Shown::Abandoned, Vec::new()),
    };
    api::Editions {
        number,
        stage: stage.into(),
        first_version: editions.iter().map(|it| catalog.first_version(it)).min().unwrap_or(0),
        replaced: replaced.iter().map(|it| full_name(it)).collect(),
    }
}

pub(super) fn refusal(refusal: Refusal) -> Error {
    let reason = match refusal {
        Refusal::Dropping(_) | Refusal::Sealing(_) => Reason::KeyspaceExists,
        Refusal::Abandoned => Reason::Overtaken,
        Refusal::Unsealed | Refusal::Outgrown => Reason::Malformed,
    };
    Error::new(reason, refusal)
}
