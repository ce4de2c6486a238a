//! Replaces the partitions that went with a zone: fence the zone, write them off, restore them.
//!
//! The fence comes first and is settled last, so that a zone which returns in the middle cannot
//! find a partition still in the directory, and go on serving it after it has been written off.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, anyhow, bail, ensure};
use bytes::Bytes;
use edgeward_client::api::restore_partition_request::Replaces;
use edgeward_client::api::{FenceZoneRequest, WriteOffPartitionRequest};
use futures_util::{StreamExt, TryStreamExt, stream};

use crate::format::Image;
use crate::restore::{Loader, hash, usable_sites};
use crate::survey::{judge, tolerance};
use crate::{Admin, Backup, Loss, Survey};

/// What is to be replaced, and with what.
pub struct Recovery<'a> {
    /// It must not survive the loss of a zone by itself.
    pub keyspace: &'a str,
    /// The zone that is gone.
    pub zone: &'a str,
    /// A backup of the keyspace.
    pub backup: Option<&'a Backup>,
    /// Whether a partition that the backup lacks starts again empty. Otherwise nothing is done.
    pub empty_if_missing: bool,
    /// Where the partitions go. If empty, to the nearest zone that the keyspace allows.
    pub sites: Vec<String>,
}

/// One partition that was replaced.
#[derive(Debug)]
pub struct Replacement {
    /// Its name.
    pub partition: Bytes,
    /// Writes that were acknowledged after this may be lost. `None` if it starts again empty.
    pub backed_up_ms: Option<u64>,
}

/// Verifies the backup, and only then gives up what `survey` found lost and restores it.
pub async fn replace(
    admin: &Admin,
    recovery: &Recovery<'_>,
    survey: Survey,
) -> Result<Vec<Replacement>> {
    let Survey { answering, lost, awaiting, is_fence_open, .. } = survey;
    if let Some(node) = answering.first().filter(|_| awaiting.is_empty() && !is_fence_open) {
        bail!("n{node} of zone {} answers, so the zone is not gone", recovery.zone);
    }
    let names = lost.iter().map(|loss| &loss.partition).chain(&awaiting);
    let times = recovery.check(admin, &names.cloned().collect()).await?;
    let (sites, total) = (recovery.sites(admin).await?, (lost.len() + awaiting.len()) as u64);
    let mut loader = Loader::new(admin, recovery.keyspace, Replaces::Unfinished, sites, total)?;
    loader.mark = hash(recovery.backup.map_or("", |backup| &backup.manifest.name).as_bytes());

    let mut names: BTreeSet<_> = awaiting.into_iter().collect();
    if !lost.is_empty() {
        names.extend(recovery.write_off(admin, lost).await?);
    } else if is_fence_open {
        recovery.fence(admin, true).await?;
    }
    if let Some(backup) = recovery.backup.filter(|_| !names.is_empty()) {
        for number in 0..backup.manifest.segments.len() {
            let images = backup.segment(number).await?.into_iter();
            loader.load_all(images.filter(|image| names.contains(&image.name))).await?;
        }
    }
    let lacking = names.iter().filter(|name| !times.contains_key(*name));
    loader.load_all(lacking.map(|name| Image { name: name.clone(), ..Image::default() })).await?;
    loader.finish().occupied.iter().for_each(|name| _ = names.remove(name));
    let replacement =
        |partition| Replacement { backed_up_ms: times.get(&partition).copied(), partition };
    Ok(names.into_iter().map(replacement).collect())
}

impl Backup {
    /// Verifies the backup, and says when each of these partitions was read, if it has them.
    pub async fn times_of(&self, names: &BTreeSet<Bytes>) -> Result<BTreeMap<Bytes, u64>> {
        let mut times = BTreeMap::new();
        let note = |image: &Image| {
            times.extend(names.get(&image.name).map(|name| (name.clone(), image.read_at_ms)));
        };
        self.verify_each(note).await?;
        Ok(times)
    }
}

impl Recovery<'_> {
    async fn check(&self, admin: &Admin, names: &BTreeSet<Bytes>) -> Result<BTreeMap<Bytes, u64>> {
        let mut times = BTreeMap::new();
        if let Some(backup @ Backup { manifest, place }) = self.backup {
            let (cluster, keyspace) = (&manifest.cluster, &manifest.keyspace);
            let is_ours = *cluster == admin.client.topology().cluster && keyspace == self.keyspace;
            ensure!(is_ours, "{place} is a backup of keyspace {keyspace} in cluster {cluster}");
            times = backup.times_of(names).await?;
        }
        let mut lacking = names.iter().filter(|name| !times.contains_key(*name));
        if let Some(first) = lacking.next().filter(|_| !self.empty_if_missing) {
            let (first, count) = (first.escape_ascii(), lacking.count() + 1);
            bail!(
                "the backup lacks {count} of the partitions, such as {first}. Nothing was changed: \
                 use a newer backup, or --empty-if-missing to start them again with no keys"
            );
        }
        Ok(times)
    }

    async fn sites(&self, admin: &Admin) -> Result<Vec<String>> {
        let topology = admin.client.topology();
        let gone = topology.zones.iter().find(|zone| zone.name == self.zone);
        let gone = gone.context("the zone has left the topology")?;
        if !self.sites.is_empty() {
            let is_gone = gone.sites.iter().any(|site| self.sites.contains(&site.name));
            ensure!(!is_gone, "the partitions cannot be restored in the zone that is gone");
            return Ok(self.sites.clone());
        }
        let allowed = admin.keyspace(self.keyspace).await?.unwrap_or_default().zones;
        let mut zones: Vec<_> = topology.zones.iter().zip(&gone.round_trips_ms).collect();
        zones.retain(|(it, _)| it.name != self.zone);
        zones.retain(|(it, _)| allowed.is_empty() || allowed.contains(&it.name));
        zones.sort_by_key(|(_, round_trip_ms)| **round_trip_ms);
        let mut sites = zones.into_iter().map(|(zone, _)| usable_sites([zone]));
        sites.find(|sites| !sites.is_empty()).context("no other zone can hold the keyspace")
    }

    /// Returns the names of those that were written off.
    async fn write_off(&self, admin: &Admin, lost: Vec<Loss>) -> Result<Vec<Bytes>> {
        let edition = self.fence(admin, false).await?;
        // Judged again, now that nothing more can move out of the zone.
        let entries = lost.into_iter().map(|loss| loss.entry).collect();
        let f_d = tolerance(admin, self.keyspace).await?;
        let lost = judge(admin, self.keyspace, self.zone, entries, (f_d, edition)).await?;
        let names = RefCell::new(Vec::new());
        let write_off = async |Loss { partition, entry, .. }| {
            let (keyspace, zone) = (self.keyspace.into(), self.zone.into());
            let entry_version = entry.entry_version;
            let request = WriteOffPartitionRequest { keyspace, partition, zone, entry_version };
            let call = admin.call(async |mut it| it.write_off_partition(request.clone()).await);
            let response = call.await.map_err(|error| {
                let name = request.partition.escape_ascii();
                anyhow!("cannot write off {name}: {error}. Run the same command again to resume")
            })?;
            names.borrow_mut().extend(response.written_off.then_some(request.partition));
            anyhow::Ok(())
        };
        let lost = stream::iter(lost).map(Ok);
        lost.try_for_each_concurrent(admin.pace.parallel, &write_off).await?;
        self.fence(admin, true).await?;
        Ok(names.take())
    }

    async fn fence(&self, admin: &Admin, settled: bool) -> Result<u64> {
        let (keyspace, zone) = (self.keyspace.into(), self.zone.into());
        let request = FenceZoneRequest { keyspace, zone, settled };
        let fenced = admin.call(async |mut it| it.fence_zone(request.clone()).await).await;
        Ok(fenced.map_err(|error| anyhow!("cannot fence the zone: {error}"))?.edition)
    }
}
