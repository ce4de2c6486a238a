//! Replaces the partitions that went with a zone: fence the zone, write them off, restore them.
//!
//! The fence comes first and is settled last, so that a zone which returns in the middle cannot
//! find a partition still in the directory, and go on serving it after it has been written off.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, anyhow, bail, ensure};
use bytes::Bytes;
use edgeward_client::api::restore_partition_request::Replaces;
use edgeward_client::api::{FenceZoneRequest, WriteOffPartitionRequest, is_registry};
use futures_util::{StreamExt, TryStreamExt, stream};

use crate::format::Image;
use crate::restore::{Loader, hash, usable_sites};
use crate::survey::{judge, tolerance};
use crate::{Admin, Backup, Loss, Manifest, Remnant, Survey};

/// What is to be replaced, and with what.
pub struct Recovery<'a> {
    /// It must not survive the loss of a zone by itself.
    pub keyspace: &'a str,
    /// The zone that is gone.
    pub zone: &'a str,
    /// Of the keyspace. Each partition comes from the one that has its highest version.
    pub backups: &'a [Backup],
    /// Whether a partition that they all lack starts again empty. Otherwise nothing is done.
    pub empty_if_missing: bool,
    /// Where the partitions go. If empty, to the nearest zone that the keyspace allows.
    pub sites: Vec<String>,
}

/// One partition that was replaced.
#[derive(Debug)]
pub struct Replacement {
    /// Its name.
    pub partition: Bytes,
    /// What it was restored to. `None` if it starts again empty.
    pub saved: Option<Saved>,
}

/// The best that some backups have of one partition.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Saved {
    /// Later versions are lost.
    pub version: u64,
    /// It has every write that was acknowledged before this, if any such time is known.
    pub complete_ms: Option<u64>,
    backup: usize,
}

/// Verifies the backup, and only then gives up what `survey` found lost and restores it.
pub async fn replace(
    admin: &Admin,
    recovery: &Recovery<'_>,
    survey: Survey,
) -> Result<Vec<Replacement>> {
    let mut replaced = replace_listed(admin, recovery, survey).await?;
    // The names that the zone issued can be listed only now that its registry is back.
    if replaced.iter().any(|it| is_registry(&it.partition)) {
        let rest = crate::survey(admin, recovery.keyspace, recovery.zone).await?;
        if !rest.lost.is_empty() {
            replaced.extend(replace_listed(admin, recovery, rest).await?);
        }
    }
    Ok(replaced)
}

async fn replace_listed(
    admin: &Admin,
    recovery: &Recovery<'_>,
    survey: Survey,
) -> Result<Vec<Replacement>> {
    let Survey { answering, lost, awaiting, replaced, issued, is_fence_open, .. } = survey;
    // A zone that answers is not given up. But a run that was begun before it came back is
    // finished, and one that had finished is repeated, since it may never have said what it did.
    let alive = answering.first().filter(|_| !is_fence_open);
    if let Some(node) = alive.filter(|_| awaiting.is_empty() && replaced.is_empty()) {
        return Err(not_gone(*node, recovery.zone, &replaced));
    }
    let names = lost.iter().map(|loss| &loss.partition).chain(&awaiting);
    let saved = recovery.check(admin, &names.cloned().collect(), &issued).await?;
    check_salvaged(&lost, &saved)?;
    let (sites, total) = (recovery.sites(admin).await?, (lost.len() + awaiting.len()) as u64);
    let mut loader = Loader::new(admin, recovery.keyspace, Replaces::Unfinished, sites, total)?;
    let sources = recovery.backups.iter().map(|backup| backup.manifest.name.as_str());
    loader.mark = hash(sources.collect::<String>().as_bytes());

    let mut names: BTreeSet<_> = awaiting.into_iter().collect();
    if !lost.is_empty() {
        names.extend(recovery.write_off(admin, lost, &saved).await?);
    } else if is_fence_open {
        recovery.fence(admin, true).await?;
    }
    for (at, backup) in recovery.backups.iter().enumerate().filter(|_| !names.is_empty()) {
        let is_best =
            |image: &Image| names.contains(&image.name) && saved[&image.name].backup == at;
        for number in 0..backup.manifest.segments.len() {
            loader.load_all(backup.segment(number).await?.into_iter().filter(is_best)).await?;
        }
    }
    // An issued name never starts again empty. It refuses until its lifetime is over.
    names.retain(|name| saved.contains_key(name) || !issued.contains(name));
    let lacking = names.iter().filter(|name| !saved.contains_key(*name));
    loader.load_all(lacking.map(|name| Image { name: name.clone(), ..Image::default() })).await?;
    if let Some(node) = alive.filter(|_| !loader.has_found_its_own())
        && !loader.has_loaded_any(&replaced).await?
    {
        return Err(not_gone(*node, recovery.zone, &replaced));
    }
    loader.finish().occupied.iter().for_each(|name| _ = names.remove(name));
    let replacement = |partition| Replacement { saved: saved.get(&partition).copied(), partition };
    Ok(names.into_iter().map(replacement).collect())
}

/// It names what was given up before, lest it read as if nothing ever had been.
fn not_gone(node: u32, zone: &str, replaced: &[Bytes]) -> anyhow::Error {
    let earlier = replaced.first().map(|first| {
        let (count, first) = (replaced.len(), first.escape_ascii());
        format!(
            ". An earlier recovery gave up {count} partitions, such as {first}, but they were last \
             restored from other backups than these, so this is no repeat of it"
        )
    });
    let earlier = earlier.unwrap_or_default();
    anyhow!("n{node} of zone {zone} answers, so the zone is not gone. Nothing was changed{earlier}")
}

/// Verifies the backups, and says what they have of these partitions of the keyspace.
pub async fn saved(
    admin: &Admin,
    keyspace: &str,
    backups: &[Backup],
    names: &BTreeSet<Bytes>,
) -> Result<BTreeMap<Bytes, Saved>> {
    let cluster = &admin.client.topology().cluster;
    for Backup { manifest, place } in backups {
        let Manifest { cluster: its_cluster, keyspace: its_keyspace, .. } = manifest;
        ensure!(
            its_cluster == cluster && its_keyspace == keyspace,
            "{place} is a backup of keyspace {its_keyspace} in cluster {its_cluster}, and not of \
             {keyspace} in {cluster}"
        );
        if let Some(its_id) = &manifest.cluster_id {
            let id = admin.cluster_id(keyspace).await.context("cannot identify the cluster")?;
            ensure!(
                id == *its_id,
                "{place} is a backup of another cluster that is named {cluster}"
            );
        }
    }
    let mut all = BTreeMap::<Bytes, Saved>::new();
    for (at, backup) in backups.iter().enumerate() {
        let note = |image: &Image| {
            let Some(name) = names.get(&image.name) else { return };
            let read_ms = Some(image.read_at_ms).filter(|ms| *ms > 0);
            let this = Saved { version: image.version, complete_ms: read_ms, backup: at };
            let best = all.entry(name.clone()).or_insert(this);
            // A later version has all that an earlier one had, so it is complete for as long.
            *best = Saved { complete_ms: best.complete_ms.max(read_ms), ..this.max(*best) };
        };
        backup.verify_each(note).await?;
    }
    Ok(all)
}

/// Writing a partition off deletes its remnants, so none may be the best there is.
fn check_salvaged(lost: &[Loss], saved: &BTreeMap<Bytes, Saved>) -> Result<()> {
    for Loss { partition, remnant, .. } in lost {
        let version = saved.get(partition).map_or(0, |saved| saved.version);
        if let Some(Remnant { node, .. }) = remnant.filter(|it| it.version > version) {
            bail!(
                "n{node} has a newer copy of {} than any backup. Save it with `edgeward lost \
                 salvage`, and give that backup too, with another --from",
                partition.escape_ascii()
            );
        }
    }
    Ok(())
}

impl Recovery<'_> {
    async fn check(
        &self,
        admin: &Admin,
        names: &BTreeSet<Bytes>,
        issued: &BTreeSet<Bytes>,
    ) -> Result<BTreeMap<Bytes, Saved>> {
        let saved = saved(admin, self.keyspace, self.backups, names).await?;
        let mut lacking = names.difference(issued).filter(|name| !saved.contains_key(*name));
        if let Some(first) = lacking.next().filter(|_| !self.empty_if_missing) {
            let (first, count) = (first.escape_ascii(), lacking.count() + 1);
            bail!(
                "the backup lacks {count} of the partitions, such as {first}. Nothing was changed: \
                 use a newer backup, or --empty-if-missing to start them again with no keys"
            );
        }
        Ok(saved)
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
    async fn write_off(
        &self,
        admin: &Admin,
        lost: Vec<Loss>,
        saved: &BTreeMap<Bytes, Saved>,
    ) -> Result<Vec<Bytes>> {
        let catalog_version = self.fence(admin, false).await?;
        let f_d = tolerance(admin, self.keyspace).await?;
        let mut entries: Vec<_> = lost.into_iter().map(|loss| loss.entry).collect();
        let mut written_off = Vec::new();
        // Only an entry that changes keeps this going, and a zone that is gone sends few more.
        while !entries.is_empty() {
            // Judged again, now that nothing more can move out of the zone.
            let lost =
                judge(admin, self.keyspace, self.zone, entries, (f_d, catalog_version)).await?;
            check_salvaged(&lost, saved)?;
            let calls = stream::iter(lost).map(|loss| self.write_off_one(admin, loss));
            let results: Vec<_> = calls.buffered(admin.pace.parallel).try_collect().await?;
            let mut changed = BTreeSet::new();
            for (name, is_done) in results {
                if is_done { written_off.push(name) } else { changed.extend([name]) }
            }
            entries = Vec::new();
            if !changed.is_empty() {
                entries = admin.list(self.keyspace).await?.entries;
                entries.retain(|entry| changed.contains(&entry.partition));
            }
        }
        self.fence(admin, true).await?;
        Ok(written_off)
    }

    /// It is not done if the directory's entry has changed since the partition was judged.
    async fn write_off_one(&self, admin: &Admin, loss: Loss) -> Result<(Bytes, bool)> {
        let (keyspace, zone) = (self.keyspace.into(), self.zone.into());
        let (partition, entry_version) = (loss.partition, loss.entry.entry_version);
        let request = WriteOffPartitionRequest { keyspace, partition, zone, entry_version };
        let call = admin.change_if(
            async |mut it| it.write_off_partition(request.clone()).await,
            |it| it.written_off,
        );
        let response = call.await.map_err(|error| {
            let name = request.partition.escape_ascii();
            anyhow!("cannot write off {name}: {error}. Run the same command again to resume")
        })?;
        Ok((request.partition, response.written_off))
    }

    async fn fence(&self, admin: &Admin, settled: bool) -> Result<u64> {
        let (keyspace, zone) = (self.keyspace.into(), self.zone.into());
        let request = FenceZoneRequest { keyspace, zone, settled };
        let fenced = admin.change(async |mut it| it.fence_zone(request.clone()).await).await;
        Ok(fenced.map_err(|error| anyhow!("cannot fence the zone: {error}"))?.catalog_version)
    }
}
