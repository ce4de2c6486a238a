//! Erases partitions in every edition of their keyspace, and then notes that beside the backups.
//!
//! A whole restore begins its editions and then reads the notes. This writes the notes and then lists the editions.
//! So either the restore leaves the partition out, or this fails.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use edgeward_client::api::keyspace::State;
use edgeward_client::api::list_partitions_response::Entry;
use edgeward_client::api::{
    ErasePartitionRequest, Keyspace, ListKeyspacesRequest, ListPartitionsRequest, ends_at_ms,
    registry_of,
};
use edgeward_client::{Error, Reason, RequestId};
use futures_util::{StreamExt, TryStreamExt, stream};

use crate::unerased::Search;
use crate::{Admin, Backup, Erasures, Place};

/// What an erasure has reached, and what it could not.
pub struct Erased {
    /// Those of the keyspace.
    pub editions: Vec<String>,
    /// The backups in those locations that are of another cluster's keyspace of that name, and so heed no note.
    /// For one that may be, it has why its manifest cannot be read.
    pub foreign: Vec<String>,
    /// The copies of those partitions that are or will be forks, which nothing changes until they are released.
    pub forks: Vec<String>,
}

/// It may be run again. That erases what has been written since, unless it has the same `id`.
pub async fn erase(
    admin: &Admin,
    (keyspace, names): (&str, &BTreeSet<Bytes>),
    roots: &[Place],
    id: Option<RequestId>,
) -> Result<Erased> {
    ensure!(!keyspace.contains('@'), "name the keyspace: all its editions are erased");
    let cluster_id = admin.cluster_id(keyspace).await?;
    let editions = editions_of(admin, keyspace).await?;
    let mut foreign = Vec::new();
    for root in roots {
        foreign.extend(foreign_backups(root, keyspace, &cluster_id).await?);
    }
    let places = Vec::from_iter(roots.iter().map(|it| Erasures::place(it, keyspace, &cluster_id)));
    let (done, reached) = (Cell::new(0), RefCell::new(BTreeSet::new()));
    let erase = async |name: &Bytes| {
        // A match's name is never used again.
        let mut version = if ends_at_ms(name).is_some() { u64::MAX } else { 0 };
        for it @ Keyspace { edition, .. } in &editions {
            if it.state() != State::Published && is_written_off(admin, edition, name).await? {
                continue;
            }
            let erased = erase_in(admin, edition, name, id).await;
            let erased = erased
                .with_context(|| format!("cannot erase {edition}/{}", name.escape_ascii()))?;
            reached.borrow_mut().extend((erased > 0).then(|| (edition.clone(), name.clone())));
            // No backup is of an edition that was never published, and its versions are above the name's next ones.
            if it.state() != State::Abandoned {
                version = version.max(erased);
            }
        }
        for place in &places {
            Erasures::note(place, name, version).await?;
        }
        admin.count(&done, names.len() as u64);
        anyhow::Ok(())
    };
    stream::iter(names).map(Ok).try_for_each_concurrent(admin.pace.parallel, &erase).await?;
    let editions = Vec::from_iter(editions.into_iter().map(|it| it.edition));
    let is_known =
        editions_of(admin, keyspace).await?.iter().all(|it| editions.contains(&it.edition));
    ensure!(is_known, "a restore has replaced {keyspace} meanwhile: run this again");
    let mut fenced = BTreeSet::new();
    for edition in &editions {
        let listed = admin.list_nothing(edition).await?;
        fenced.extend([listed.fenced_zones, listed.open_fences, listed.settled_fences].concat());
    }
    let search = Search { admin, keyspace, names, erased: reached.into_inner(), fenced };
    let forks = search.run().await.context("cannot look for forks")?;
    Ok(Erased { editions, foreign, forks })
}

/// Fails while a restore is filling one.
async fn editions_of(admin: &Admin, keyspace: &str) -> Result<Vec<Keyspace>> {
    let request = ListKeyspacesRequest { all_editions: true, newest: true };
    let mut all = admin.call(async |mut it| it.list_keyspaces(request).await).await?.keyspaces;
    all.retain(|it| it.name == keyspace || it.edition.starts_with(&format!("{keyspace}@")));
    ensure!(!all.is_empty(), "there is no keyspace named {keyspace}");
    ensure!(
        all.iter().all(|it| !it.edition.is_empty()),
        "an erasure needs level 4: finalize the upgrade"
    );
    ensure!(
        all.iter().all(|it| !matches!(it.state(), State::Hidden | State::Sealing)),
        "a restore is replacing {keyspace}: finish that or drop its edition, and run this again"
    );
    Ok(all)
}

/// Also fails if the location has nothing of the keyspace, as when it is misspelt.
async fn foreign_backups(root: &Place, keyspace: &str, cluster_id: &str) -> Result<Vec<String>> {
    let mut places = root.children().await?;
    places.retain(|it| it.file_name().starts_with(&format!("{keyspace}-")));
    ensure!(
        !places.is_empty(),
        "{root} has no backup of {keyspace}, so nothing was erased. Give what `backup create` had as --to"
    );
    let found = stream::iter(places).map(Backup::find).buffered(16);
    let foreign = found.filter_map(async |it| match it {
        Ok(found) => {
            let Backup { place, manifest } = found?;
            let is_foreign = manifest.cluster_id.is_some_and(|it| it != cluster_id);
            (manifest.keyspace == keyspace && is_foreign).then(|| place.to_string())
        }
        Err(error) => Some(format!("{error:#}")),
    });
    Ok(foreign.collect().await)
}

/// Nothing is restored into an edition that does not serve, so no node will have such a partition again.
async fn is_written_off(admin: &Admin, edition: &str, name: &Bytes) -> Result<bool> {
    let mut request = ListPartitionsRequest {
        keyspace: edition.into(),
        prefix: name.clone(),
        ..Default::default()
    };
    let has_no_members = |all: &[Entry], name: &[u8]| {
        all.iter().any(|it| it.partition == name && it.zones.is_empty())
    };
    let mut listing = admin.list_pages(request.clone()).await?;
    if let Some(registry) = registry_of(name) {
        if has_no_members(&listing.registries, &registry) {
            return Ok(true);
        }
        if listing.registries.iter().any(|it| it.partition == registry) {
            request.registry = registry.into();
            listing = admin.list_pages(request).await?;
        }
    }
    Ok(has_no_members(&listing.entries, name))
}

async fn erase_in(
    admin: &Admin,
    edition: &str,
    name: &Bytes,
    given: Option<RequestId>,
) -> Result<u64, Error> {
    let id = Cell::new(given.unwrap_or_else(RequestId::generate));
    let attempt = async |mut node: edgeward_client::ClusterClient| {
        let (keyspace, partition, request_id) = (edition.into(), name.clone(), id.get().to_bytes());
        let answer =
            node.erase_partition(ErasePartitionRequest { keyspace, partition, request_id }).await;
        let error = answer.as_ref().err().cloned().map(Error::from);
        // An earlier erasure or a restore refuses the IDs up to its own time.
        if given.is_none() && error.is_some_and(|it| it.reason() == Reason::RequestIdExpired) {
            id.set(RequestId::generate());
        }
        answer
    };
    Ok(admin.change(attempt).await?.version)
}
