//! Which continuous backups lack a backup to go on from. Only a recorder can tell, and the catalog remembers it
//! for `edgeward status`, also while the recorder is down.

use std::collections::BTreeSet;
use std::time::Duration;

use edgeward_api::{self as api, Error};
use edgeward_node::Catalog;
use edgeward_node::edition::public_name;
use edgeward_store::feed::GroupId;

use super::catalog::change_catalog;
use crate::frontend::caller::Caller;
use crate::frontend::requests;

/// Among the catalog's extras: those groups, each after its keyspace.
const LACKING: &str = "groups-without-backup";

pub(super) async fn mark(
    caller: &Caller,
    timeout: Duration,
    request: &api::MarkRecorderRequest,
) -> Result<api::MarkRecorderResponse, Error> {
    let api::MarkRecorderRequest { keyspace, group, lacks_backup } = request;
    caller.admin(Some(keyspace), &format!("mark a recorder of keyspace {keyspace:.64}"))?;
    requests::check_keyspace_name(keyspace)?;
    let mark = |catalog: &mut Catalog| {
        let id = catalog.feeds.get(keyspace).and_then(|it| it.groups.get(group));
        let Some(id) = id.filter(|_| catalog.level.marks_recorders()) else { return Ok(()) };
        let (own, mut all) = ((keyspace.clone(), *id), lacking(catalog));
        all.retain(|(name, id)| {
            catalog.feeds.get(name).is_some_and(|it| it.groups.values().any(|it| it == id))
        });
        _ = if *lacks_backup { all.insert(own) } else { all.remove(&own) };
        let bytes = postcard::to_stdvec(&all).expect("writing to memory cannot fail");
        _ = match all.is_empty() {
            true => catalog.extras.remove(LACKING),
            false => catalog.extras.insert(LACKING.into(), bytes.into()),
        };
        Ok(())
    };
    change_catalog(caller, timeout, mark).await.map(|_| api::MarkRecorderResponse {})
}

/// Of the edition's feed.
pub(super) fn groups_without_backup(catalog: &Catalog, edition: &str) -> Vec<String> {
    let (name, all) = (public_name(edition), lacking(catalog));
    let groups = catalog.feeds.get(name).into_iter().flat_map(|it| &it.groups);
    groups.filter(|(_, id)| all.contains(&(name.into(), **id))).map(|it| it.0.clone()).collect()
}

fn lacking(catalog: &Catalog) -> BTreeSet<(String, GroupId)> {
    catalog.extras.get(LACKING).and_then(|it| postcard::from_bytes(it).ok()).unwrap_or_default()
}
