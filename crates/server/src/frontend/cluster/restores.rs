//! What the recovery from a loss may bring back: versions that no entry shows any more, and trades.

use std::time::Duration;

use edgeward_api::{self as api, Access, Error, Reason};
use edgeward_node::{Address, Catalog, Failure, is_registry};
use edgeward_store::{Level, Party, Restore};

use super::catalog::change_catalog;
use crate::frontend::caller::Caller;
use crate::frontend::{answers, requests};

/// JSON numbers are exact below this.
pub(super) const VERSION_LIMIT: u64 = 1 << 53;

pub(super) async fn track(
    caller: &Caller,
    timeout: Duration,
    request: &api::TrackRestoreRequest,
) -> Result<api::TrackRestoreResponse, Error> {
    let given = &*request.keyspace;
    caller.admin(Some(given), &format!("restore into keyspace {given:.64}"))?;
    requests::check_edition_name(given)?;
    if request.first_version >= VERSION_LIMIT {
        return Err(Error::new(Reason::Malformed, "the first version is too large"));
    }
    if request.first_version == 0 && request.mark != Some(0) {
        let message = "this command is too old to restore: use that of the nodes' release";
        return Err(Error::new(Reason::Malformed, message));
    }
    let raise = |catalog: &mut Catalog| {
        check_level(catalog)?;
        let edition = catalog.resolve(given);
        if !catalog.keyspaces.contains_key(&edition) {
            return Err(answers::failure(&Failure::NoSuchKeyspace(given.into())));
        }
        catalog.raise_first_version(&edition, request.first_version);
        Ok(())
    };
    change_catalog(caller, timeout, raise).await.map(|_| api::TrackRestoreResponse {})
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
