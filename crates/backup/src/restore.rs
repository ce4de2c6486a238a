//! Loads a backup into a cluster of any shape.
//!
//! A partition goes in parts, and serves nobody from the first to the last. It remembers the mark
//! of its restore, so there is no list of what is done: to resume, everything is sent again.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;

use anyhow::{Result, anyhow, bail, ensure};
use bytes::Bytes;
use edgeward_client::api::restore_partition_request::Replaces;
use edgeward_client::api::restore_partition_response::Outcome;
use edgeward_client::api::topology::{Site, Zone};
use edgeward_client::api::{
    Item, Keyspace, PartitionSummary, RebuiltEntry, RestorePartitionRequest, TimeRange, is_registry,
};
use edgeward_client::{Error, Reason};
use futures_util::{StreamExt, TryStreamExt, stream};

use crate::admin::size;
use crate::image::{Held, Image};
use crate::parcels::Parcels;
use crate::rejoin::{Extent, Rejoin};
use crate::source::has_ended;
use crate::{Admin, Backup, LooseEnds, StrayTransfers, transfers};

/// A part ends with the key that takes it past this. Small parts keep other commits flowing.
pub(crate) const PART_BYTES: usize = 256 << 10;
/// What a key counts toward that, besides its bytes and its value's.
const KEY_OVERHEAD_BYTES: usize = 32;

/// An entry takes a few hundred bytes.
const ENTRIES_PER_PART: usize = 500;

/// Where and how a backup is restored.
pub struct Target {
    /// It is created with the backup's settings if need be.
    pub keyspace: String,
    /// Whether partitions that have keys are replaced. Otherwise they are left alone.
    pub overwrite: bool,
    /// Whether the partitions that the backup lacks are deleted, so that the keyspace is the cut and no more.
    pub delete_others: bool,
    /// Runs with the same backup and label are one restore, which loads no partition twice.
    pub label: String,
    /// Where new partitions go. If empty, to their old site or zone if there is one of that name,
    /// and otherwise anywhere.
    pub sites: Vec<String>,
    /// The partitions to restore. If empty, all that the backup has.
    pub partitions: BTreeSet<Bytes>,
}

impl Target {
    /// A restore that goes further or less far is another than the one that may have loaded the whole backup.
    fn mark(&self, backup: &Backup) -> u64 {
        let extent = match (self.partitions.is_empty(), self.delete_others) {
            (false, _) => "+partitions",
            (true, true) => "+others",
            (true, false) => "",
        };
        hash(format!("{}{extent}/{}", backup.manifest.name, self.label).as_bytes())
    }
}

/// What a restore did.
#[derive(Debug, Default)]
pub struct Restored {
    /// Partitions that this run loaded.
    pub loaded: u64,
    /// Those that an earlier run had.
    pub done_before: u64,
    /// Those with issued names whose lifetime is over, which were left out.
    pub finished: u64,
    /// Those that are in use, and were left alone.
    pub occupied: Vec<Bytes>,
    /// Those that a backup of the whole keyspace lacks, and were left alone. They may hold its items too.
    pub others: Vec<Bytes>,
    /// How many of those were deleted instead.
    pub deleted: usize,
    /// After a restore into another keyspace than the backup's: the transfers that do not name it.
    pub stray_transfers: StrayTransfers,
    /// Otherwise: what may be amiss between the restored partitions and the rest.
    pub loose_ends: LooseEnds,
}

/// Verifies the whole backup, and only then restores it.
pub async fn restore(admin: &Admin, backup: &Backup, target: &Target) -> Result<Restored> {
    let replaces = if target.overwrite { Replaces::Anything } else { Replaces::Empty };
    // A registry says where partitions were. Each restored partition makes a new entry instead.
    let is_wanted = |name: &Bytes| {
        !is_registry(name) && (target.partitions.is_empty() || target.partitions.contains(name))
    };
    let is_whole = target.partitions.is_empty() && backup.manifest.salvaged.is_none();
    ensure!(
        !target.delete_others || is_whole && backup.manifest.missing.is_empty(),
        "{} is not of a whole keyspace, so --delete-others would delete partitions that were never saved",
        backup.place
    );
    let (mut names, mut absent) = (BTreeSet::new(), target.partitions.clone());
    let (mut stray_transfers, mut parcels) = (StrayTransfers::new(), Parcels::default());
    let is_copy = target.keyspace != backup.manifest.keyspace;
    let visit = |image: &Image| {
        parcels.note(&backup.manifest, image);
        if is_wanted(&image.name) && is_copy {
            for (key, held) in &image.keys {
                transfers::note(&mut stray_transfers, &target.keyspace, (key, held));
            }
        }
        if is_wanted(&image.name) && !image.is_deleted {
            names.insert(image.name.clone());
        }
        absent.remove(&image.name);
    };
    backup.verify_each(visit).await?;
    parcels.complete(&backup.manifest);
    if let Some(name) = absent.first() {
        bail!("{} has no partition named {}", backup.place, name.escape_ascii());
    }
    let total = names.len() as u64;
    let mut loader = Loader::new(admin, &target.keyspace, replaces, target.sites.clone(), total)?;
    loader.mark = target.mark(backup);
    if admin.keyspace(&target.keyspace).await?.is_none() {
        create_keyspace(admin, target.keyspace.clone(), backup).await?;
    }
    let now_ms = admin.check_time(&target.keyspace).await;
    loader.least_version = now_ms.map_err(|error| anyhow!("cannot restore: {error}"))? * 1000;
    let (mut others, mut deleted) = (Vec::new(), 0);
    if target.delete_others {
        deleted = loader.delete_all_but(&names).await?;
    } else if is_whole {
        let (listed, _) = admin.partitions(&target.keyspace, Bytes::new()).await?;
        others.extend(listed.into_iter().map(|it| it.partition).filter(|it| !names.contains(it)));
    }
    // No transfer names a copy.
    let named = if is_copy { &BTreeSet::new() } else { &names };
    let extent = Extent { names: named, are_replaced: target.overwrite, gone_zone: None };
    let mut rejoin = Rejoin::survey(admin, &target.keyspace, (&[backup], parcels), extent).await;
    for number in 0..backup.manifest.segments.len() {
        let images = backup.segment(number).await?.into_iter();
        let images = images.filter(|image| is_wanted(&image.name) && !image.is_deleted);
        loader.load_all(images.map(|it| rejoin.mend(it, Some(&backup.manifest)))).await?;
    }
    let loose_ends = rejoin.finish().await;
    Ok(Restored { stray_transfers, loose_ends, others, deleted, ..loader.finish() })
}

async fn create_keyspace(admin: &Admin, name: String, like: &Backup) -> Result<()> {
    let it = like.manifest.clone();
    let (f_d, f_z, result_ttl_ms, zones) = (it.f_d, it.f_z, it.result_ttl_ms, it.zones);
    let keyspace = Keyspace { name, f_d, f_z, result_ttl_ms, zones };
    let created = admin.change(async |mut it| it.create_keyspace(keyspace.clone()).await).await;
    let advice = "create it by hand, with settings that suit this cluster";
    created.map(drop).map_err(|error| anyhow!("cannot create {}: {error}; {advice}", keyspace.name))
}

/// Sends images to one keyspace.
pub(crate) struct Loader<'a> {
    admin: &'a Admin,
    keyspace: &'a str,
    replaces: Replaces,
    sites: Vec<String>,
    pub(crate) mark: u64,
    /// Clients may have seen later versions than the backup's, in a cluster that is gone. But no partition
    /// outruns the count of microseconds.
    least_version: u64,
    done: Cell<u64>,
    total: u64,
    restored: RefCell<Restored>,
}

impl<'a> Loader<'a> {
    pub(crate) fn new(
        admin: &'a Admin,
        keyspace: &'a str,
        replaces: Replaces,
        sites: Vec<String>,
        total: u64,
    ) -> Result<Self> {
        let known = usable_sites(&admin.client.topology().zones);
        if let Some(site) = sites.iter().find(|site| !known.contains(site)) {
            bail!("there is no site named {site:?} that takes partitions");
        }
        ensure!(!known.is_empty(), "no site takes partitions");
        let (mark, least_version, done, restored) = Default::default();
        Ok(Self { admin, keyspace, replaces, sites, mark, least_version, done, total, restored })
    }

    /// Each image comes with the tickets that it lacks.
    pub(crate) async fn load_all(
        &self,
        images: impl IntoIterator<Item = (Image, Vec<Item>)>,
    ) -> Result<()> {
        let load = async |(image, tickets): (Image, Vec<Item>)| {
            let name = format!("{}/{}", self.keyspace, image.name.escape_ascii());
            let outcome = self.load(&image, &tickets).await;
            let mut restored = self.restored.borrow_mut();
            match outcome {
                Ok(Outcome::Loaded) => restored.loaded += 1,
                Ok(Outcome::Done) => restored.done_before += 1,
                Ok(Outcome::Occupied) => restored.occupied.push(image.name),
                Ok(Outcome::Overtaken) => bail!("somebody else is restoring {name}"),
                Err(error) if error.reason() == Reason::Finished => restored.finished += 1,
                Err(error) => {
                    bail!("cannot restore {name}: {error}. Run the same command again to resume")
                }
            }
            self.admin.count(&self.done, self.total);
            Ok(())
        };
        let images = stream::iter(images).map(Ok);
        images.try_for_each_concurrent(self.admin.pace.parallel, &load).await
    }

    /// Loads a registry that has been written off. Two runs may find different entries, so each has a
    /// mark of its own, and begins afresh.
    pub(crate) async fn rebuild(&self, registry: &Image, entries: &[RebuiltEntry]) -> Result<()> {
        let first = RestorePartitionRequest { mark: rand::random(), ..self.first_part(registry) };
        for (number, entries) in (0..).zip(entries.chunks(ENTRIES_PER_PART).chain([&[][..]])) {
            let (last, entries) = (entries.is_empty(), entries.to_vec());
            let part = RestorePartitionRequest { number, last, entries, ..first.clone() };
            let is_ours = matches!(self.send(&part).await?, Outcome::Loaded | Outcome::Done);
            ensure!(is_ours, "another run has done so, or is doing so");
        }
        self.admin.count(&self.done, self.total);
        Ok(())
    }

    /// Whether any image so far has been loaded, by this run or by an earlier one with its mark.
    pub(crate) fn has_found_its_own(&self) -> bool {
        let Restored { loaded, done_before, .. } = *self.restored.borrow();
        loaded + done_before > 0
    }

    /// Whether a restore with this mark was the last to load any of these. It changes none of them.
    pub(crate) async fn has_loaded_any(&self, names: &[Bytes]) -> Result<bool> {
        let ask = async |name: &Bytes| {
            // A part that is out of turn is never loaded, but a restore that is done says so first.
            let first = self.first_part(&Image { name: name.clone(), ..Image::default() });
            match self.send(&RestorePartitionRequest { number: u32::MAX, ..first }).await {
                Err(error) if error.reason() == Reason::Finished => Ok(Outcome::Overtaken),
                outcome => outcome,
            }
        };
        let outcomes = stream::iter(names).map(&ask).buffer_unordered(self.admin.pace.parallel);
        let any = outcomes.try_any(async |outcome| outcome == Outcome::Done).await;
        any.map_err(|error| anyhow!("cannot tell what an earlier run restored: {error}"))
    }

    /// Deletes the keyspace's other partitions, and counts them. Call it before loading any: it does nothing
    /// if an earlier run has got that far, since clients may have created those that there are now.
    async fn delete_all_but(&self, names: &BTreeSet<Bytes>) -> Result<usize> {
        let (admin, keyspace) = (self.admin, self.keyspace);
        let (listed, unread) = admin.partitions(keyspace, Bytes::new()).await?;
        let (own, others): (Vec<_>, Vec<_>) =
            listed.into_iter().map(|it| it.partition).partition(|it| names.contains(it));
        if self.has_loaded_any(&own).await? {
            return Ok(0);
        }
        if let Some(name) = unread.first().map(|it| it.escape_ascii()) {
            bail!("cannot read {keyspace}/{name}, which lists the names that its zone has issued");
        }
        let delete = async |name: &Bytes| match admin
            .client
            .partition(keyspace, name.clone())
            .delete_partition()
            .await
        {
            Err(error) if !has_ended(&error) => bail!(
                "cannot delete {keyspace}/{}: {error}. Run the same command again to resume",
                name.escape_ascii()
            ),
            _ => Ok(()),
        };
        stream::iter(&others).map(Ok).try_for_each_concurrent(admin.pace.parallel, &delete).await?;
        Ok(others.len())
    }

    pub(crate) fn finish(self) -> Restored {
        let mut restored = self.restored.into_inner();
        restored.occupied.sort();
        restored
    }

    /// With no keys yet.
    fn first_part(&self, image: &Image) -> RestorePartitionRequest {
        let (version, expires_at_ms) =
            (image.version.max(self.least_version), image.expiry.map(|it| it.at_ms));
        let provisional_ttl_ms = image.expiry.and_then(|it| it.provisional_ttl_ms);
        let issue_times = image.issue_times.iter();
        let issue_times =
            issue_times.map(|it| TimeRange { start_ms: it.start, end_ms: it.end }).collect();
        RestorePartitionRequest {
            keyspace: self.keyspace.into(),
            partition: image.name.clone(),
            site: self.site_for(image),
            mark: self.mark,
            replaces: self.replaces.into(),
            source: Some(PartitionSummary {
                version,
                expires_at_ms,
                provisional_ttl_ms,
                issue_times,
            }),
            ..RestorePartitionRequest::default()
        }
    }

    pub(crate) async fn load(&self, image: &Image, tickets: &[Item]) -> Result<Outcome, Error> {
        let mut part = self.first_part(image);
        let mut keys = image.keys.iter().cloned().peekable();
        loop {
            let mut bytes = 0;
            while let Some((key, Held { value, expiry })) = keys.next_if(|_| bytes < PART_BYTES) {
                bytes += key.len() + value.len() + KEY_OVERHEAD_BYTES;
                let ttl_ms = expiry.and_then(|it| it.provisional_ttl_ms);
                part.provisional_ttls_ms.extend(ttl_ms.map(|ms| (part.items.len() as u32, ms)));
                let expires_at_ms = expiry.map(|it| it.at_ms);
                part.items.push(Item { key, value, version: image.version, expires_at_ms });
            }
            // The pin is set before the last part, so that a later run cannot undo a later pin.
            let pin = image.pinned.as_ref().filter(|_| part.number == 0);
            part.last = keys.peek().is_none() && pin.is_none();
            // A resumed run may have other tickets, and must still divide the image into the same parts.
            part.items.extend(tickets.iter().filter(|_| part.last).cloned());
            let outcome = self.send(&part).await?;
            if part.last || outcome != Outcome::Loaded {
                return Ok(outcome);
            }
            if pin == Some(&part.site) {
                self.pin(&image.name, &part.site).await?;
            }
            (part.number, part.items) = (part.number + 1, Vec::new());
            part.provisional_ttls_ms.clear();
        }
    }

    async fn send(&self, part: &RestorePartitionRequest) -> Result<Outcome, Error> {
        self.admin.pay(size(&part.items)).await;
        let response = self.admin.change_if(
            async |mut it| it.restore_partition(part.clone()).await,
            |it| it.outcome() == Outcome::Loaded,
        );
        Ok(response.await?.outcome())
    }

    async fn pin(&self, name: &Bytes, site: &str) -> Result<(), Error> {
        match self.admin.client.partition(self.keyspace, name.clone()).pin(site).await {
            // This keyspace may not be allowed where that one was.
            Err(error) if error.reason() != Reason::CannotPlace => Err(error),
            _ => Ok(()),
        }
    }

    fn site_for(&self, image: &Image) -> String {
        let topology = self.admin.client.topology();
        let all = usable_sites(&topology.zones);
        let home = image.pinned.as_ref().unwrap_or(&image.site);
        let same_site = all.iter().filter(|site| *site == home).cloned().collect();
        let same_zone = usable_sites(topology.zones.iter().filter(|zone| zone.name == image.zone));
        let mut choices = [self.sites.clone(), same_site, same_zone, all].into_iter();
        let sites = choices.find(|sites| !sites.is_empty()).unwrap_or_else(|| vec![home.clone()]);
        sites[(hash(&image.name) % sites.len() as u64) as usize].clone()
    }
}

/// The names of the sites that take partitions.
pub(crate) fn usable_sites<'a>(zones: impl IntoIterator<Item = &'a Zone>) -> Vec<String> {
    let is_usable = |site: &&Site| site.nodes.iter().any(|node| !node.draining);
    let sites = zones.into_iter().flat_map(|zone| &zone.sites);
    sites.filter(is_usable).map(|site| site.name.clone()).collect()
}

pub(crate) fn hash(bytes: &[u8]) -> u64 {
    u64::from_le_bytes(*blake3::hash(bytes).as_bytes().first_chunk().expect("it has 32 bytes"))
}
