//! What the catalog keeps of restores, since it must outlast every partition that they load, and which trades they may bring back.

use std::time::Duration;

use edgeward_api::{self as api, Access, Error, Reason};
use edgeward_node::{Address, Catalog, Failure, is_registry};
use edgeward_store::{Level, Party, Restore};

use super::catalog::change_catalog;
use crate::frontend::caller::Caller;
use crate::frontend::{answers, requests};

const MAX_PLAN_BYTES: usize = 64 << 10;
/// JSON numbers are exact below this.
const VERSION_LIMIT: u64 = 1 << 53;

pub(super) async fn track(
    caller: &Caller,
    timeout: Duration,
    request: &api::TrackRestoreRequest,
) -> Result<api::TrackRestoreResponse, Error> {
    let (name, mark) = (&*request.keyspace, request.mark);
    caller.admin(Some(name), &format!("restore into keyspace {name:.64}"))?;
    requests::check_edition_name(name)?;
    let name = &caller.handle.catalog().resolve(name);
    if request.plan.len() > MAX_PLAN_BYTES || request.first_version >= VERSION_LIMIT {
        return Err(Error::new(Reason::Malformed, "the plan or the first version is too large"));
    }
    // These are never dropped, so their restores can do without the root partition.
    let built_in = Catalog::founding(caller.handle.catalog().topology.clone()).keyspaces;
    if mark.is_none() && request.first_version == 0 && built_in.contains_key(name) {
        return Ok(api::TrackRestoreResponse::default());
    }
    let note = |catalog: &mut Catalog| {
        check_level(catalog)?;
        if !catalog.keyspaces.contains_key(name) {
            return Err(answers::failure(&Failure::NoSuchKeyspace(name.into())));
        }
        catalog.raise_first_version(name, request.first_version);
        match mark {
            Some(mark) if request.others_deleted => catalog.note_clearing(name, mark),
            Some(mark) if !request.plan.is_empty() => {
                catalog.plan_clearing(name, mark, &request.plan);
            }
            _ => {}
        }
        Ok(())
    };
    let catalog = change_catalog(caller, timeout, note).await?;
    let plan = mark.and_then(|mark| catalog.clearing_plan(name, mark));
    Ok(api::TrackRestoreResponse {
        plan: plan.unwrap_or_default().to_vec().into(),
        keyspace_birth: catalog.birth(name),
        others_deleted: mark.is_some_and(|mark| catalog.is_cleared_by(name, mark)),
    })
}

/// A restore that has stalled must not go on in a later keyspace of the same name.
pub(super) fn check_birth(
    catalog: &Catalog,
    part: &api::RestorePartitionRequest,
) -> Result<(), Error> {
    match part.keyspace_birth.is_some_and(|it| it < catalog.birth(&part.keyspace)) {
        true => Err(Error::new(
            Reason::NoSuchKeyspace,
            "its keyspace has been dropped since this restore began",
        )),
        false => Ok(()),
    }
}

/// Leaders will settle these with their other partitions, so the caller must be one who could have made them.
pub(super) fn check_trades(
    caller: &Caller,
    catalog: &Catalog,
    address: &Address,
    part: &Restore,
) -> Result<(), Error> {
    if part.unsettled.is_empty() {
        return Ok(());
    }
    check_level(catalog)?;
    let malformed =
        || Error::new(Reason::Malformed, "these are no trades that a node has exported");
    let parties = part.parties().ok_or_else(malformed)?;
    for Party { keyspace, name } in parties.into_iter().chain([Party::from(address)]) {
        requests::check_edition_name(&keyspace)?;
        caller.check_keyspace(Access::Write, Some(&keyspace))?;
        if is_registry(&requests::partition_name(&name)?) {
            return Err(malformed());
        }
    }
    Ok(())
}

fn check_level(catalog: &Catalog) -> Result<(), Error> {
    let too_low = || Error::new(Reason::Unavailable, "this needs level 3: finalize the upgrade");
    (catalog.level >= Level::THIRD).then_some(()).ok_or_else(too_low)
}
