//! What the catalog keeps of restores, since it must outlast every partition that they load.

use std::time::Duration;

use edgeward_api::{self as api, Error, Reason};
use edgeward_node::{Catalog, Failure};
use edgeward_store::Level;

use super::catalog::change_catalog;
use crate::frontend::caller::Caller;
use crate::frontend::{answers, requests};

pub(super) async fn track(
    caller: &Caller,
    timeout: Duration,
    request: &api::TrackRestoreRequest,
) -> Result<api::TrackRestoreResponse, Error> {
    let (name, mark) = (&*request.keyspace, request.mark);
    caller.admin(Some(name), &format!("restore into keyspace {name:.64}"))?;
    requests::check_keyspace_name(name)?;
    // These are never dropped, so their restores can do without the root partition.
    let built_in = Catalog::founding(caller.handle.catalog().topology.clone()).keyspaces;
    if mark.is_none() && built_in.contains_key(name) {
        return Ok(api::TrackRestoreResponse::default());
    }
    let note = |catalog: &mut Catalog| {
        check_level(catalog)?;
        if !catalog.keyspaces.contains_key(name) {
            return Err(answers::failure(&Failure::NoSuchKeyspace(name.into())));
        }
        if let Some(mark) = mark.filter(|_| request.others_deleted) {
            catalog.note_clearing(name, mark);
        }
        Ok(())
    };
    let catalog = change_catalog(caller, timeout, note).await?;
    Ok(api::TrackRestoreResponse {
        keyspace_birth: catalog.birth(name),
        others_deleted: mark.is_some_and(|mark| catalog.is_cleared_by(name, mark)),
    })
}

fn check_level(catalog: &Catalog) -> Result<(), Error> {
    let too_low = || Error::new(Reason::Unavailable, "this needs level 3: finalize the upgrade");
    (catalog.level >= Level::THIRD).then_some(()).ok_or_else(too_low)
}
