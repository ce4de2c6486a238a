//! Loads a backup into a cluster of any shape.
//!
//! **The rule: a restore checks all that it can before its first change, and makes no change twice.**
//!
//! All its runs have one mark. A partition remembers that once it is loaded or deleted, even after it has retired,
//! so to resume, everything is sent again. The catalog remembers that no more partitions are to be deleted.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, anyhow, bail, ensure};
use bytes::Bytes;
use edgeward_client::api::restore_partition_request::Replaces;
use edgeward_client::api::restore_partition_response::Outcome;
use edgeward_client::api::{Keyspace, TrackRestoreRequest, is_registry};
use futures_util::{StreamExt, TryStreamExt, stream};

use crate::image::Image;
use crate::loader::{Loader, Tally, hash};
use crate::parcels::Parcels;
use crate::rejoin::{Extent, Mended, Rejoin, room_in};
use crate::source::has_ended;
use crate::transfers::Records;
use crate::{Admin, Backup, LooseEnds, Manifest, StrayTransfers, transfers};

/// Where and how a backup is restored.
pub struct Target {
    /// It is created with the backup's settings if need be.
    pub keyspace: String,
    /// Whether partitions that have keys are replaced. Otherwise they are left alone.
    pub overwrite: bool,
    /// Whether the partitions that the backup lacks are deleted, so that the keyspace is the cut and no more.
    pub delete_others: bool,
    /// Whether to go on although a record shows that an item may be lost or doubled.
    pub accept_loss: bool,
    /// Runs with the same backup and label are one restore, which loads no partition twice.
    pub label: String,
    /// Where new partitions go. If empty, to their old site or zone if there is one of that name,
    /// and otherwise anywhere.
    pub sites: Vec<String>,
    /// The partitions to restore. If empty, all that the backup has.
    pub partitions: BTreeSet<Bytes>,
}

impl Target {
    /// A registry says where partitions were. Each restored partition makes a new entry instead.
    fn wants(&self, name: &Bytes) -> bool {
        !is_registry(name) && (self.partitions.is_empty() || self.partitions.contains(name))
    }

    /// A restore that goes further or less far is another than the one that may have loaded the whole backup.
    fn mark(&self, backup: &Backup) -> u64 {
        let extent = match (self.partitions.is_empty(), self.delete_others) {
            (false, _) => "+partitions",
            (true, true) => "+others",
            (true, false) => "",
        };
        hash(format!("{}{extent}/{}", backup.manifest.name, self.label).as_bytes())
    }

    async fn loader<'a>(
        &'a self,
        admin: &'a Admin,
        backup: &Backup,
        total: u64,
    ) -> Result<Loader<'a>> {
        let replaces = if self.overwrite { Replaces::Anything } else { Replaces::Empty };
        let mut loader = Loader::new(admin, &self.keyspace, replaces, self.sites.clone(), total)?;
        if admin.keyspace(&self.keyspace).await?.is_none() {
            create_keyspace(admin, self.keyspace.clone(), backup).await?;
        }
        let now_ms = admin.check_time(&self.keyspace).await;
        loader.least_version = now_ms.map_err(|error| anyhow!("cannot restore: {error}"))? * 1000;
        // The tombstones of a keyspace that was dropped still have its marks.
        let request = TrackRestoreRequest { keyspace: self.keyspace.clone(), ..Default::default() };
        loader.mark = self.mark(backup) ^ admin.track_restore(request).await?.keyspace_birth;
        Ok(loader)
    }
}

/// What a restore did.
#[derive(Debug, Default)]
pub struct Restored {
    /// To the backup's partitions.
    pub tally: Tally,
    /// Those that a backup of the whole keyspace lacks, and were left alone. They may hold its items too.
    pub others: Vec<Bytes>,
    /// How many of those were deleted instead.
    pub deleted: usize,
    /// After a restore into another keyspace than the backup's: the transfers that do not name it.
    pub stray_transfers: StrayTransfers,
    /// Otherwise: what may be amiss between the restored partitions and the rest.
    pub loose_ends: LooseEnds,
}

/// What a backup has for a target.
struct Contents {
    names: BTreeSet<Bytes>,
    parcels: Parcels,
    has_tickets: bool,
    /// The partitions that have trades under way.
    trading: BTreeSet<Bytes>,
    /// The tickets and parcels that a copy may have to redirect.
    records: Records,
    /// The partitions that have no room for that.
    full: BTreeSet<Bytes>,
}

impl Contents {
    async fn read(backup: &Backup, target: &Target) -> Result<Self> {
        let (mut names, mut absent) = (BTreeSet::new(), target.partitions.clone());
        let (mut records, mut parcels) = (Records::new(), Parcels::default());
        let (mut has_tickets, mut trading, mut full) = (false, BTreeSet::new(), BTreeSet::new());
        let is_copy = target.keyspace != backup.manifest.keyspace;
        let visit = |image: &Image| {
            parcels.note(&backup.manifest, image);
            if target.wants(&image.name) && is_copy {
                let keys = image
                    .keys
                    .iter()
                    .filter(|(key, held)| transfers::names_another(&target.keyspace, key, held));
                let keys = BTreeMap::from_iter(keys.cloned());
                if keys.len() * target.keyspace.len() > room_in(image) {
                    full.insert(image.name.clone());
                }
                records.extend((!keys.is_empty()).then(|| (image.name.clone(), keys)));
            }
            if target.wants(&image.name) {
                has_tickets |= image.keys.iter().any(|(key, _)| transfers::is_ticket(key));
                trading.extend(image.has_trades().then(|| image.name.clone()));
                names.insert(image.name.clone());
            }
            absent.remove(&image.name);
        };
        backup.verify_each(visit).await?;
        parcels.complete(&backup.manifest);
        if let Some(name) = absent.first() {
            bail!("{} has no partition named {}", backup.place, name.escape_ascii());
        }
        Ok(Self { names, parcels, has_tickets, trading, records, full })
    }
}

/// Verifies the whole backup, and only then restores it.
pub async fn restore(admin: &Admin, backup: &Backup, target: &Target) -> Result<Restored> {
    let is_whole = target.partitions.is_empty() && backup.manifest.salvaged.is_none();
    ensure!(
        !target.delete_others || is_whole && backup.manifest.missing.is_empty(),
        "{} is not of a whole keyspace, so --delete-others would delete partitions that were never saved",
        backup.place
    );
    let Contents { names, parcels, has_tickets, trading, mut records, full } =
        Contents::read(backup, target).await?;
    let is_copy = target.keyspace != backup.manifest.keyspace;
    let mut loader = target.loader(admin, backup, names.len() as u64).await?;
    // No transfer or trade names a copy.
    let named = if is_copy { &BTreeSet::new() } else { &names };
    let (are_replaced, deletes_others) = (target.overwrite, target.delete_others);
    let extent = Extent {
        names: named,
        are_replaced,
        is_whole,
        deletes_others,
        are_lost: false,
        gone_zone: None,
    };
    let mut rejoin = Rejoin::survey(admin, &target.keyspace, (&[backup], parcels), extent).await;
    let mend = async |rejoin: &mut Rejoin<'_>, number| {
        let images = backup.segment(number).await?.into_iter().filter(|it| target.wants(&it.name));
        anyhow::Ok(Vec::from_iter(images.map(|it| rejoin.mend(it, Some(&backup.manifest)))))
    };
    if has_tickets || rejoin.has_parcels_coming() {
        for number in 0..backup.manifest.segments.len() {
            mend(&mut rejoin, number).await?;
        }
    }
    rejoin.follow_leads().await;
    if !target.accept_loss && !is_copy {
        refuse_losses(&loader, &rejoin, (&backup.manifest, is_whole), &trading).await?;
    }
    let (mut others, mut deleted) = (Vec::new(), 0);
    if target.delete_others {
        deleted = delete_all_but(admin, &target.keyspace, &loader, &names).await?;
    } else if is_whole {
        let (listed, _) = admin.partitions(&target.keyspace, Bytes::new()).await?;
        others.extend(listed.into_iter().map(|it| it.partition).filter(|it| !names.contains(it)));
    }
    let (segments, mut segment) =
        (backup.manifest.segments.len(), async |number| mend(&mut rejoin, number).await);
    let apart =
        reserve(admin, &loader, &target.keyspace, (segments, &mut segment), &records).await?;
    let takes = |name: &Bytes, key: &Bytes| !full.contains(name) && !apart.contains(key);
    let stray_transfers = transfers::redirect(&mut records, &target.keyspace, takes);
    loader.redirected = records;
    load(admin, &loader, (segments, segment), !trading.is_empty()).await?;
    let tally = loader.finish();
    let mut loose_ends = rejoin.finish(&tally.occupied).await;
    loose_ends.dropped_trades =
        if is_copy { Vec::from_iter(trading) } else { tally.dropped_trades.clone() };
    Ok(Restored { stray_transfers, loose_ends, others, deleted, tally })
}

/// Closes a copy's partitions that have tickets, since a parcel that is found before its ticket counts as delivered.
/// Returns the keys of the `records` that cannot be redirected: their partitions are left alone, or an earlier
/// run has loaded them as they were.
async fn reserve(
    admin: &Admin,
    loader: &Loader<'_>,
    keyspace: &str,
    (segments, mut segment): (usize, impl AsyncFnMut(usize) -> Result<Vec<Mended>>),
    records: &Records,
) -> Result<BTreeSet<Bytes>> {
    let keys_apart = async |it: &Mended| {
        let name = &it.image.name;
        let is_done = match it.arrivals.is_empty() {
            true => loader.has_loaded_any(std::slice::from_ref(name)).await?,
            false => match loader.close(it).await {
                Ok(Outcome::Occupied) => return Ok(Vec::from_iter(records[name].keys().cloned())),
                Err(error) if has_ended(&error) => false,
                outcome => outcome? == Outcome::Done,
            },
        };
        if !is_done {
            return anyhow::Ok(Vec::new());
        }
        let live = match admin.client.partition(keyspace, name.clone()).transfer_records().await {
            Err(error) if has_ended(&error) => Vec::new(),
            live => live?,
        };
        let strays = live.iter().filter(|(_, record)| record.keyspace != keyspace);
        Ok(strays.map(|(key, record)| key.item(record).key).collect())
    };
    let judge = async |it: Mended| {
        keys_apart(&it).await.map_err(|error| {
            let name = it.image.name.escape_ascii();
            anyhow!(
                "cannot restore {keyspace}/{name}: {error}. Run the same command again to resume"
            )
        })
    };
    let mut apart = BTreeSet::new();
    for number in (0..segments).filter(|_| !records.is_empty()) {
        let images = segment(number).await?.into_iter();
        let images = images.filter(|it| records.contains_key(&it.image.name));
        let answers = stream::iter(images).map(&judge).buffer_unordered(admin.pace.parallel);
        apart.extend(answers.try_collect::<Vec<_>>().await?.into_iter().flatten());
    }
    Ok(apart)
}

/// Both ends of a trade are closed before either opens, or the first would settle with the other's live state.
/// One that cannot be closed may hold keys for one that has been, so it comes later. A copy's tickets come
/// last, since a sweep removes one whose parcel is not there.
async fn load(
    admin: &Admin,
    loader: &Loader<'_>,
    (segments, mut segment): (usize, impl AsyncFnMut(usize) -> Result<Vec<Mended>>),
    has_trades: bool,
) -> Result<()> {
    let mut closed = BTreeSet::new();
    let close = async |it: Mended| loader.close(&it).await.ok().map(|_| it.image.name);
    for number in (0..segments).filter(|_| has_trades) {
        let images = segment(number).await?.into_iter().filter(|it| it.image.has_trades());
        let closings = stream::iter(images).map(&close).buffer_unordered(admin.pace.parallel);
        closed.extend(closings.collect::<Vec<_>>().await.into_iter().flatten());
    }
    let turn = |it: &Mended| match &it.image.name {
        name if closed.contains(name) => 0,
        name if !it.arrivals.is_empty() && loader.redirected.contains_key(name) => 2,
        _ => 1,
    };
    for now in u8::from(closed.is_empty())..=1 + u8::from(!loader.redirected.is_empty()) {
        for number in 0..segments {
            loader
                .load_all(segment(number).await?.into_iter().filter(|it| turn(it) == now))
                .await?;
        }
    }
    Ok(())
}

async fn refuse_losses(
    loader: &Loader<'_>,
    rejoin: &Rejoin<'_>,
    (manifest, is_whole): (&Manifest, bool),
    trading: &BTreeSet<Bytes>,
) -> Result<()> {
    let mut lines = String::new();
    for name in trading.iter().map(|it| it.escape_ascii()) {
        lines += &format!(
            "\n  {name} had trades under way, which end whole only if all their partitions go back with it"
        );
    }
    for name in manifest.unsettled.iter().filter(|_| is_whole) {
        lines += &format!("\n  the backup could not follow the trades and transfers of {name}");
    }
    for doubt in rejoin.doubts() {
        let name = std::slice::from_ref(&doubt.restored);
        if !(rejoin.is_live(&doubt.restored) && loader.has_loaded_any(name).await?) {
            lines += &format!("\n  {doubt}");
        }
    }
    ensure!(
        lines.is_empty(),
        "this may lose or double items, so no partition was changed. To go on, and mend these by hand, \
         add --accept-loss{lines}"
    );
    Ok(())
}

/// Deletes the keyspace's other partitions, and counts them. It does nothing if an earlier run has got
/// past this, since clients may have created those that there are now.
async fn delete_all_but(
    admin: &Admin,
    keyspace: &str,
    loader: &Loader<'_>,
    names: &BTreeSet<Bytes>,
) -> Result<usize> {
    let track = |others_deleted| {
        let (keyspace, mark) = (keyspace.into(), Some(loader.mark));
        admin.track_restore(TrackRestoreRequest { keyspace, mark, others_deleted })
    };
    // Listed first, in case another run gets past this meanwhile.
    let (listed, unread) = admin.partitions(keyspace, Bytes::new()).await?;
    let (own, others): (Vec<_>, Vec<_>) =
        listed.into_iter().map(|it| it.partition).partition(|it| names.contains(it));
    // Only the partitions know of a run below level 3.
    if track(false).await?.others_deleted || loader.has_loaded_any(&own).await? {
        return Ok(0);
    }
    if let Some(name) = unread.first().map(|it| it.escape_ascii()) {
        bail!("cannot read {keyspace}/{name}, which lists the names that its zone has issued");
    }
    let delete = async |name: &Bytes| {
        loader.delete(name).await.map_err(|error| {
            let name = name.escape_ascii();
            anyhow!(
                "cannot delete {keyspace}/{name}: {error}. Run the same command again to resume"
            )
        })
    };
    let deletions = stream::iter(&others).map(&delete).buffer_unordered(admin.pace.parallel);
    let count =
        deletions.try_fold(0, async |count, is_new| Ok(count + usize::from(is_new))).await?;
    track(true).await.map(|_| count)
}

async fn create_keyspace(admin: &Admin, name: String, like: &Backup) -> Result<()> {
    let it = like.manifest.clone();
    let (f_d, f_z, result_ttl_ms, zones) = (it.f_d, it.f_z, it.result_ttl_ms, it.zones);
    let keyspace = Keyspace { name, f_d, f_z, result_ttl_ms, zones };
    let created = admin.change(async |mut it| it.create_keyspace(keyspace.clone()).await).await;
    let advice = "create it by hand, with settings that suit this cluster";
    created.map(drop).map_err(|error| anyhow!("cannot create {}: {error}; {advice}", keyspace.name))
}
