//! Finishes a whole restore whose command has stopped, since its keyspaces refuse their clients until then.
//!
//! **The rule: a node takes only the steps that another run of the same command would, and only once a run has said that
//! everything is loaded.** Runs may overlap, so this needs no lock. The root partition's leader does it, to spare the rest.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use edgeward_api::{Error, Reason};
use edgeward_node::edition::{self, Stage, public_name};
use edgeward_node::{
    Address, Catalog, Failure, Listing, Operation, Request, SYSTEM_KEYSPACE, homes, is_registry,
};
use edgeward_topology::NodeId;
use futures_util::future::try_join_all;
use tokio::time::{Instant, sleep};

use super::catalog::{change_catalog_as_node, newest_catalog};
use super::directory_reader::DirectoryReader;
use super::editions::{lift_markers, predecessors, put_markers, refusal, seal_one};
use super::outcomes::{loaded, note_published};
use super::recovery::decode;
use crate::NodeHandle;
use crate::frontend::answers;

/// For how long a command is left to finish by itself.
const PATIENCE: Duration = Duration::from_secs(10);
const STEP: Duration = Duration::from_secs(5);
const ENTRIES_AT_ONCE: u32 = 4096;
const SEALED_AT_ONCE: usize = 1000;

/// What some partitions of the directory, or some registries, list.
#[derive(Default)]
struct Listed {
    /// The partitions of the editions that were asked for.
    addresses: Vec<Address>,
    highest_version: u64,
    /// Every edition that has an entry.
    used: BTreeSet<String>,
}

pub(crate) async fn finish_restores(handle: NodeHandle) {
    let mut catalogs = handle.watch_synced_catalog();
    while let Ok(due) = catalogs.wait_for(|it| !loaded(it).is_empty()).await.map(|it| loaded(&it)) {
        sleep(PATIENCE).await;
        let still = loaded(&handle.catalog());
        for (number, despite_others) in still.into_iter().filter(|it| due.contains_key(&it.0)) {
            if leads_root(&handle).await {
                match finish(&handle, number, despite_others).await {
                    Ok(stage) => tracing::info!(number, ?stage, "ended a restore that had stopped"),
                    Err(error) => tracing::warn!(number, %error, "cannot yet end a restore"),
                }
            }
        }
    }
}

async fn leads_root(handle: &NodeHandle) -> bool {
    let (address, origin, timeout_ms) = (Address::root(), NodeId::NOBODY, STEP.as_millis() as u32);
    let locate =
        Request { address, origin, player: None, timeout_ms, operation: Operation::Locate };
    handle.call(locate).await.leader == Some(handle.me())
}

async fn finish(handle: &NodeHandle, number: u64, despite_others: bool) -> Result<Stage, Error> {
    let (mut catalog, _) = newest_catalog(handle, Instant::now() + STEP).await?;
    let old = predecessors(&catalog, number);
    if !loaded(&catalog).contains_key(&number) {
        return Ok(catalog.stage(number));
    }
    put_markers(handle, &catalog, number, STEP).await?;
    let directory = Vec::from_iter((0..homes::count(&catalog)).map(Address::directory));
    let mut listed = list(handle, &directory, &old).await?;
    // It has stopped while it made sure that its keyspaces had never had a partition.
    if catalog.stage(number) == Stage::Loading {
        let is_used = old.iter().any(|it| listed.used.contains(it));
        let decide = |it: &mut Catalog| {
            if is_used { it.abandon(number) } else { it.begin_sealing(number) }.map_err(refusal)
        };
        catalog = change_catalog_as_node(handle, STEP, decide).await?;
        if is_used {
            return lift_markers(handle, &catalog, STEP).await.map(|()| catalog.stage(number));
        }
        put_markers(handle, &catalog, number, STEP).await?;
        listed = list(handle, &directory, &old).await?;
    }
    let registries = Vec::from_iter(listed.addresses.extract_if(.., |it| is_registry(it.name())));
    seal(handle, registries.clone()).await?;
    let issued = list(handle, &registries, &old).await?;
    let sealed = seal(handle, [listed.addresses, issued.addresses].concat()).await?;
    let highest_version = sealed.max(listed.highest_version).max(issued.highest_version);
    let used =
        if despite_others { BTreeSet::new() } else { list(handle, &directory, &[]).await?.used };
    let publish = |catalog: &mut Catalog| {
        if let Some(other) = used.iter().find(|it| {
            catalog.is_published(it) && !old.contains(it) && is_outside(catalog, it, number)
        }) {
            let why =
                format!("{} may have traded with its keyspaces: run it again", public_name(other));
            return Err(Error::new(Reason::Unavailable, why));
        }
        if catalog.stage(number) == Stage::Sealing && !loaded(catalog).contains_key(&number) {
            return Err(Error::new(
                Reason::Unavailable,
                "what it has loaded may be lost: run it again",
            ));
        }
        catalog.publish(number, highest_version, handle.unix_ms()).map_err(refusal)?;
        note_published(catalog, number);
        Ok(())
    };
    if !handle.has_agreed_time() {
        return Err(answers::failure(&Failure::no_agreed_time()));
    }
    Ok(change_catalog_as_node(handle, STEP, publish).await?.stage(number))
}

fn is_outside(catalog: &Catalog, it: &str, number: u64) -> bool {
    catalog.keyspaces.contains_key(it) && it != SYSTEM_KEYSPACE && edition::number(it) != number
}

async fn list(
    handle: &NodeHandle,
    homes: &[Address],
    editions: &[String],
) -> Result<Listed, Error> {
    let mut all = Listed::default();
    for home in homes {
        let reader =
            DirectoryReader { handle, home: home.clone(), timeout_ms: STEP.as_millis() as u32 };
        let mut next = Some(Bytes::new());
        while let Some(start) = next {
            let items;
            (items, next) = reader.all(start, ENTRIES_AT_ONCE).await?;
            for item in items.iter().filter(|it| Listing::is_entry(it)) {
                all.add(decode(item)?, editions)?;
            }
        }
    }
    Ok(all)
}

impl Listed {
    fn add(&mut self, listing: Listing, editions: &[String]) -> Result<(), Error> {
        let (keyspace, is_registry) =
            (listing.address.keyspace().to_string(), is_registry(listing.address.name()));
        if editions.contains(&keyspace) {
            if is_registry && listing.members.is_empty() && listing.lost_with.is_some() {
                return Err(Error::new(Reason::Unavailable, "a registry has been written off"));
            }
            // Clients see no version of a registry.
            let version = if is_registry { 0 } else { listing.first_version.0 };
            self.highest_version = self.highest_version.max(version);
            self.addresses.extend((!listing.members.is_empty()).then_some(listing.address));
        }
        self.used.insert(keyspace);
        Ok(())
    }
}

/// Returns the highest version that clients can have seen.
async fn seal(handle: &NodeHandle, addresses: Vec<Address>) -> Result<u64, Error> {
    let mut highest = 0;
    for some in addresses.chunks(SEALED_AT_ONCE) {
        let seals = some.iter().map(|it| seal_one(handle, it.clone(), false, STEP));
        let versions = try_join_all(seals).await.map_err(|it| answers::failure(&it))?;
        highest = versions.into_iter().fold(highest, u64::max);
    }
    Ok(highest)
}
