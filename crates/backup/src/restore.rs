//! Loads a backup into a cluster of any shape.
//!
//! **The rule: a restore checks all that it can before its first change, and makes no change twice.**
//!
//! All its runs have one mark. A partition remembers that once it is loaded or deleted, even after it has retired,
//! so to resume, everything is sent again. The catalog remembers that no more partitions are to be deleted.
//!
//! **No partition opens until all are closed,** so none that has gone back can trade with one that has yet to.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, anyhow, bail, ensure};
use bytes::Bytes;
use edgeward_client::api::restore_partition_request::Replaces;
use edgeward_client::api::restore_partition_response::Outcome;
use edgeward_client::api::{Keyspace, TrackRestoreRequest, is_registry};
use edgeward_client::{Error, TransferKey};
use futures_util::{StreamExt, TryStreamExt, stream};

use crate::clearing::Clearing;
use crate::doubt::refuse_losses;
use crate::image::Image;
use crate::loader::{Loader, Tally, hash};
use crate::parcels::{FIRST_CUT_FORMAT, Parcels};
use crate::rejoin::{Extent, Mended, Rejoin, room_in};
use crate::sides::{Comparison, Versions};
use crate::source::has_ended;
use crate::transfers::Records;
use crate::{Admin, Backup, LooseEnds, Manifest, StrayTransfers, Target, transfers};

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

    pub(crate) async fn loader<'a>(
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
        (loader.is_copy, loader.closes_first) = (self.keyspace != backup.manifest.keyspace, true);
        // The tombstones of a keyspace that was dropped still have its marks.
        let request = TrackRestoreRequest { keyspace: self.keyspace.clone(), ..Default::default() };
        let birth = admin.track_restore(request).await?.keyspace_birth;
        (loader.mark, loader.keyspace_birth) = (self.mark(backup) ^ birth, Some(birth));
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
#[derive(Default)]
struct Contents {
    names: BTreeSet<Bytes>,
    versions: Versions,
    parcels: Parcels,
    /// The IDs of the tickets, and of the parcels.
    tickets: BTreeSet<Bytes>,
    sent: BTreeSet<Bytes>,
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
        let [mut tickets, mut sent, mut trading, mut full] = [const { BTreeSet::new() }; 4];
        let is_copy = target.keyspace != backup.manifest.keyspace;
        let mut versions = Versions::default();
        let visit = |image: &Image| {
            versions.note(image);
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
                for key in image.keys.iter().filter_map(|(key, _)| TransferKey::parse(key)) {
                    if key.is_parcel { &mut sent } else { &mut tickets }.insert(key.id);
                }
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
        Ok(Self { names, versions, parcels, tickets, sent, trading, records, full })
    }

    /// What is at risk wherever it is restored.
    fn risks(&self, manifest: &Manifest, is_whole: bool) -> Vec<String> {
        let mut risks = Vec::new();
        for name in self.trading.iter().map(|it| it.escape_ascii()) {
            risks.push(format!(
                "{name} had trades under way, which end whole only if all their partitions go back with it"
            ));
        }
        for name in manifest.unsettled.iter().filter(|_| is_whole) {
            risks.push(format!("the backup could not follow the trades and transfers of {name}"));
        }
        for name in &manifest.without_expiry {
            if self.names.iter().any(|it| it.escape_ascii().to_string() == *name) {
                risks.push(format!(
                    "the backup lacks the expiry of {name}, so it would never expire"
                ));
            }
        }
        for id in self.sent.difference(&self.tickets).filter(|_| manifest.format < FIRST_CUT_FORMAT)
        {
            let id = id.escape_ascii();
            risks.push(format!("the backup is no cut, so the parcel of transfer {id} may have the only copy of its item"));
        }
        risks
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
    let contents = Contents::read(backup, target).await?;
    let mut risks = contents.risks(&backup.manifest, is_whole);
    let Contents { names, versions, parcels, tickets, trading, records, full, .. } = contents;
    if !target.accept_loss && admin.keyspace(&target.keyspace).await?.is_none() {
        let of_copy = transfers::risks_of_copy(&records, |name, _| !full.contains(name));
        refuse_losses("nothing was changed", &[&risks[..], &of_copy].concat())?;
    }
    let (keyspace, manifest, names) = (&target.keyspace, &backup.manifest, &names);
    let mut loader = target.loader(admin, backup, names.len() as u64).await?;
    let clearing = match target.delete_others {
        true => Clearing::plan(admin, keyspace, &loader, names).await?,
        false => Clearing::default(),
    };
    let here = admin.cluster_id(keyspace).await?;
    let is_foreign = loader.is_copy || manifest.cluster_id.as_ref().is_some_and(|it| *it != here);
    let (saved, clearing) = (&versions, &clearing);
    let comparison = Comparison { admin, backup, target, is_foreign, saved, names, clearing };
    let sides = comparison.sides(&loader).await?;
    let extent = Extent {
        // No transfer or trade names a copy.
        names: if loader.is_copy { &BTreeSet::new() } else { names },
        closed: &sides.closed,
        are_replaced: target.overwrite,
        is_whole,
        deletes_others: target.delete_others,
        gone_zone: None,
    };
    let mut rejoin = Rejoin::survey(admin, keyspace, (&[backup], parcels), extent).await;
    let mend = async |rejoin: &mut Rejoin<'_>, number| {
        let images = backup.segment(number).await?.into_iter().filter(|it| target.wants(&it.name));
        anyhow::Ok(Vec::from_iter(images.map(|it| rejoin.mend(it, Some(manifest)))))
    };
    let segments = manifest.segments.len();
    if !tickets.is_empty() || rejoin.has_parcels_coming() {
        for number in 0..segments {
            mend(&mut rejoin, number).await?;
        }
    }
    rejoin.follow_leads().await;
    if !target.accept_loss {
        risks.extend(doubts(&loader, &rejoin).await?);
        let takes = |name: &Bytes, _: &Bytes| !full.contains(name) && !sides.kept.contains(name);
        risks.extend(transfers::risks_of_copy(&records, takes));
        risks.extend(comparison.risk(&sides, &loader).await?);
        refuse_losses("no partition was changed", &risks)?;
    }
    if manifest.cluster_id != Some(here) {
        admin.raise_first_version(keyspace, loader.least_version).await?;
    }
    let deleted = clearing.carry_out(admin, &loader).await?;
    let segment = async |number| mend(&mut rejoin, number).await;
    let stray_transfers =
        load(admin, &mut loader, (segments, segment), (records, &full), !trading.is_empty())
            .await?;
    let (is_copy, tally) = (loader.is_copy, loader.finish());
    let mut loose_ends = rejoin.finish(&tally.occupied).await;
    loose_ends.dropped_trades =
        if is_copy { Vec::from_iter(trading) } else { tally.dropped_trades.clone() };
    let are_named = is_whole && (clearing.is_due() || !target.delete_others);
    let others = sides.kept.difference(names).filter(|it| are_named && !is_registry(it));
    Ok(Restored { stray_transfers, loose_ends, others: others.cloned().collect(), deleted, tally })
}

/// Closes every partition, redirects a copy's `records` unless their partitions are `full`, and then loads them all.
async fn load(
    admin: &Admin,
    loader: &mut Loader<'_>,
    (segments, mut segment): (usize, impl AsyncFnMut(usize) -> Result<Vec<Mended>>),
    (mut records, full): (Records, &BTreeSet<Bytes>),
    has_trades: bool,
) -> Result<StrayTransfers> {
    // A closed decider may then answer no inquiry, so one that holds keys for it can only come afterwards.
    let may_be_held = has_trades || !admin.has_third_level(loader.keyspace).await?;
    let (keyspace, mut apart, mut late) = (loader.keyspace, BTreeSet::new(), BTreeSet::new());
    for number in 0..segments {
        let close = async |it: Mended| {
            let (name, is_held) = (&it.image.name, may_be_held && !loader.is_copy);
            match close(admin, loader, &it, &records).await {
                Ok(keys) => Ok((keys, None)),
                Err(_) if is_held => Ok((Vec::new(), Some(name.clone()))),
                Err(error) => Err(anyhow!(
                    "cannot restore {keyspace}/{}: {error}. Run the same command again to resume",
                    name.escape_ascii()
                )),
            }
        };
        let closings = stream::iter(segment(number).await?).map(&close);
        let mut closings = closings.buffer_unordered(admin.pace.parallel);
        while let Some((keys, name)) = closings.try_next().await? {
            apart.extend(keys);
            late.extend(name);
        }
    }
    let takes = |name: &Bytes, key: &Bytes| !full.contains(name) && !apart.contains(key);
    let strays = transfers::redirect(&mut records, keyspace, takes);
    loader.redirected = records;
    for are_late in [false].into_iter().chain((!late.is_empty()).then_some(true)) {
        for number in 0..segments {
            let images = segment(number).await?.into_iter();
            loader.load_all(images.filter(|it| late.contains(&it.image.name) == are_late)).await?;
        }
    }
    Ok(strays)
}

/// Closes one partition. Returns the keys of its `records` that cannot be redirected: it is left alone, or an
/// earlier run has loaded them as they were.
async fn close(
    admin: &Admin,
    loader: &Loader<'_>,
    mended: &Mended,
    records: &Records,
) -> Result<Vec<Bytes>, Error> {
    let (keyspace, name) = (loader.keyspace, &mended.image.name);
    let live = match (loader.close(mended).await, records.get(name)) {
        (Ok(Outcome::Occupied), Some(own)) => return Ok(own.keys().cloned().collect()),
        (Ok(Outcome::Done), Some(_)) => {
            admin.client.partition(keyspace, name.clone()).transfer_records().await
        }
        (outcome, _) => outcome.map(|_| Vec::new()),
    };
    let live = live.or_else(|error| if has_ended(&error) { Ok(Vec::new()) } else { Err(error) })?;
    let strays = live.iter().filter(|(_, record)| record.keyspace != keyspace);
    Ok(strays.map(|(key, record)| key.item(record).key).collect())
}

/// What the records of transfers show to be at risk, unless an earlier run has taken that risk.
async fn doubts(loader: &Loader<'_>, rejoin: &Rejoin<'_>) -> Result<Vec<String>> {
    let mut risks = Vec::new();
    for doubt in rejoin.doubts() {
        let name = std::slice::from_ref(&doubt.restored);
        if !(rejoin.is_live(&doubt.restored) && loader.has_loaded_any(name).await?) {
            risks.push(doubt.to_string());
        }
    }
    Ok(risks)
}

async fn create_keyspace(admin: &Admin, name: String, like: &Backup) -> Result<()> {
    let it = like.manifest.clone();
    let (f_d, f_z, result_ttl_ms, zones) = (it.f_d, it.f_z, it.result_ttl_ms, it.zones);
    let keyspace = Keyspace { name, f_d, f_z, result_ttl_ms, zones, ..Keyspace::default() };
    let created = admin.change(async |mut it| it.create_keyspace(keyspace.clone()).await).await;
    let advice = "create it by hand, with settings that suit this cluster";
    created.map(drop).map_err(|error| anyhow!("cannot create {}: {error}; {advice}", keyspace.name))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_cut_shows_that_a_parcel_with_no_ticket_has_been_delivered() {
        let (sent, tickets) =
            (["lone", "paired"].map(Bytes::from).into(), ["paired".into()].into());
        let contents = Contents { sent, tickets, ..Contents::default() };
        let risks = |format| contents.risks(&Manifest { format, ..Manifest::default() }, true);
        assert!(matches!(&risks(3)[..], [risk] if risk.contains("transfer lone")));
        assert!(risks(4).is_empty());
    }

    #[test]
    fn a_backup_that_lacks_an_expiry_is_not_complete_and_puts_that_partition_at_risk() {
        let manifest = Manifest { without_expiry: vec!["guest".into()], ..Manifest::default() };
        assert!(!manifest.is_complete());
        for (name, count) in [("guest", 1), ("ada", 0)] {
            let contents = Contents { names: [name.into()].into(), ..Contents::default() };
            assert_eq!(contents.risks(&manifest, false).len(), count);
        }
    }
}
