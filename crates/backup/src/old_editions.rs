//! Tells a feed of the names that a lost zone had in a replaced edition, which some group has yet to read.
//!
//! **The rule: such a name is written off there, and has a partition in the edition that serves.** A group's first records
//! of that one are then a gap and the keys. If it has none, it is restored to nothing, with an expiry that has passed.
//! What is left to do is read from the directory, so a run that is cut short forgets none.

use std::collections::BTreeSet;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use edgeward_client::api::Keyspace;
use edgeward_client::api::keyspace::State;
use edgeward_client::api::list_partitions_response::Entry;
use edgeward_client::api::restore_partition_request::Replaces;
use futures_util::{StreamExt, stream};

use crate::image::{Expiry, Image, edition_number, public_name};
use crate::loader::Loader;
use crate::registry::is_over;
use crate::survey::list;
use crate::{Admin, Holdings, Recovery, replace, survey};

/// Must follow the recovery of `edition`, so that the names which that has restored are left alone.
pub async fn tell_of_old_editions(admin: &Admin, edition: &str, zone: &str) -> Result<()> {
    let all = admin.client.editions().await?;
    let Some(own) = all.iter().find(|it| it.edition == edition && it.state() == State::Published)
    else {
        return Ok(());
    };
    let is_unread = |it: &&Keyspace| {
        public_name(&it.edition) == own.name && it.feed.as_ref().is_some_and(|it| it.unread)
    };
    for Keyspace { edition: old, .. } in all.iter().filter(is_unread) {
        let told = tell(admin, [old, edition], zone).await;
        told.with_context(|| format!("the feed could not be told what was lost of {old}"))?;
    }
    Ok(())
}

async fn tell(admin: &Admin, [old, edition]: [&str; 2], zone: &str) -> Result<()> {
    let holdings = &Holdings::default();
    let survey = survey(admin, old, zone, holdings).await?;
    ensure!(survey.unread.is_empty(), "one of its registries cannot be read");
    if !(survey.lost.is_empty() && survey.over.is_empty() && survey.awaiting.is_empty()) {
        let recovery =
            Recovery { holdings, empty_if_missing: true, accept_loss: true, sites: Vec::new() };
        replace(admin, &recovery, survey).await?;
    }
    let mut lost = entries(admin, old).await?;
    lost.retain(|it| it.lost_with.as_deref() == Some(zone));
    if lost.is_empty() {
        return Ok(());
    }
    let now_ms = admin.time_to_restore(edition).await?;
    let used =
        BTreeSet::from_iter(entries(admin, edition).await?.into_iter().map(|it| it.partition));
    lost.retain(|it| !used.contains(&it.partition) && !is_over(&it.partition, Some(now_ms)));
    let mut loader = Loader::new(admin, edition, Replaces::Empty, Vec::new(), lost.len() as u64)?;
    // No backup's sum of trades may pass for that of such a partition.
    (loader.least_version, loader.mark) = (now_ms * 1000, edition_number(edition));
    let nothing = |Entry { partition: name, .. }| {
        let expiry = Expiry::new(Some(1), None);
        Ok(Image { name, zone: zone.into(), expiry, ..Image::default() })
    };
    loader.load_stream(stream::iter(lost).map(nothing)).await
}

/// Those of its chosen names and its matches.
async fn entries(admin: &Admin, edition: &str) -> Result<Vec<Entry>> {
    let mut listing = list(admin, edition, Bytes::new()).await?;
    for registry in listing.registries {
        listing.entries.extend(list(admin, edition, registry.partition).await?.entries);
    }
    Ok(listing.entries)
}
