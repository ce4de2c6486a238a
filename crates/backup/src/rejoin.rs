//! Keeps the transfers that are under way whole, when a restore takes only one of their ends back.
//!
//! | what is left | left alone, it would | so the restore |
//! |---|---|---|
//! | a ticket and its parcel in the backup | be lost, if the live source has cleared the parcel | delivers the item in the image |
//! | a live parcel, whose ticket is newer than the backup | be dropped as an empty wrapper | loads a ticket with the image |
//! | a live ticket, whose parcel the restore undoes | be doubled by whoever has read the parcel | sweeps the ticket |
//!
//! The first two are part of the load, so no client can come between. What a record shows and cannot mend is a
//! [`Doubt`]. A transfer that began and ended since the backup has left no record: see `journal/bugs/restores-beside-live-partitions.md`.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use bytes::Bytes;
use edgeward_client::api::{Item, TransferRecord};
use edgeward_client::{Partition, Transaction, TransferKey};
use futures_util::{StreamExt, stream};
use tokio::time::timeout;

use crate::admin::ATTEMPT;
use crate::cut::Name;
use crate::doubt::{Doubt, LooseEnds, Risk};
use crate::image::{Held, Image};
use crate::parcels::{Arrival, Parcel, Parcels};
use crate::source::has_ended;
use crate::transfers::is_ticket;
use crate::{Admin, Backup, Crossing, Manifest};

/// A partition's limit, and what each key counts towards it besides its bytes and its value's.
const MAX_PARTITION_BYTES: usize = 256 << 20;
const KEY_OVERHEAD_BYTES: usize = 24;

/// What is known of the transfers to and from the partitions that one restore loads.
pub(crate) struct Rejoin<'a> {
    admin: &'a Admin,
    keyspace: &'a str,
    extent: Extent<'a>,
    saved: Parcels,
    live: Live,
    /// The items that images have been given, by their transfers' IDs.
    delivered: BTreeMap<Bytes, TransferRecord>,
    /// The transfers that are in doubt unless their other ends show otherwise.
    leads: BTreeMap<Bytes, Lead>,
    doubts: BTreeMap<Bytes, Doubt>,
    loose_ends: LooseEnds,
}

/// What the cluster holds before the restore.
#[derive(Default)]
struct Live {
    /// Those of the restore's partitions that exist.
    names: BTreeSet<Bytes>,
    /// The IDs of the tickets in those, as far as they were read.
    tickets: BTreeSet<Bytes>,
    /// The parcels that outlast the restore, by their destinations and IDs.
    surviving: BTreeMap<Bytes, BTreeMap<Bytes, Parcel>>,
    /// The partitions that have a ticket for an item of a restored one.
    expecting: BTreeSet<Name>,
}

/// All is well if the other end has this key, at this version if there is one.
struct Lead {
    doubt: Doubt,
    other: Name,
    key: Bytes,
    version: Option<u64>,
}

/// The partitions of a restore.
#[derive(Clone, Copy)]
pub(crate) struct Extent<'a> {
    pub(crate) names: &'a BTreeSet<Bytes>,
    /// Those of them that are lost or half loaded, and so cannot be read.
    pub(crate) closed: &'a BTreeSet<Bytes>,
    /// Whether all of them lose what they hold now.
    pub(crate) are_replaced: bool,
    /// Whether they are all that a backup has, so that the rest of its cut is expected to go back too.
    pub(crate) is_whole: bool,
    pub(crate) deletes_others: bool,
    /// A zone that is gone, where other keyspaces' partitions have yet to be restored.
    pub(crate) gone_zone: Option<&'a str>,
}

/// An image as it is to be loaded.
#[derive(Default)]
pub(crate) struct Mended {
    /// Without its tickets.
    pub(crate) image: Image,
    /// For each of those, what takes its place.
    pub(crate) arrivals: Vec<Vec<(Bytes, Held)>>,
    /// The tickets that it lacks.
    pub(crate) tickets: Vec<Item>,
}

impl<'a> Rejoin<'a> {
    /// Reads the rest of the cuts that `backups` belong to, and the records in their keyspaces' live partitions.
    /// `saved` has the parcels of `backups` themselves.
    pub(crate) async fn survey(
        admin: &'a Admin,
        keyspace: &'a str,
        (backups, saved): (&[&Backup], Parcels),
        extent: Extent<'a>,
    ) -> Self {
        let (live, delivered, leads, doubts, loose_ends) = Default::default();
        let mut this =
            Self { admin, keyspace, extent, saved, live, delivered, leads, doubts, loose_ends };
        if extent.names.is_empty() {
            return this;
        }
        for backup in backups {
            for name in &backup.manifest.cut_with {
                if !this.read_beside(backup, name).await.unwrap_or(false) {
                    this.loose_ends.unchecked.push(format!("the backup {name}"));
                }
            }
        }
        let salvaged = this.saved.salvaged().map(|(id, parcel)| (id.clone(), parcel.clone()));
        Vec::from_iter(salvaged).into_iter().for_each(|(id, it)| this.add_surviving(id, it));
        let others = this.saved.manifests().iter().map(|it| it.keyspace.clone());
        for keyspace in BTreeSet::from_iter(others.chain([keyspace.to_owned()])) {
            if this.read_live(&keyspace).await.is_err() {
                this.loose_ends.unchecked.push(format!("the keyspace {keyspace}"));
            }
        }
        this
    }

    pub(crate) fn has_parcels_coming(&self) -> bool {
        !self.live.surviving.is_empty()
    }

    pub(crate) fn is_live(&self, name: &Bytes) -> bool {
        self.live.names.contains(name)
    }

    /// Those so far, of the partitions that are sure to be loaded, which the rest of the cut will not settle.
    pub(crate) fn doubts(&self) -> impl Iterator<Item = &Doubt> {
        let is_cut =
            self.extent.is_whole && self.saved.manifests().iter().all(Manifest::is_complete);
        self.doubts
            .values()
            .filter(move |it| {
                !(it.risk == Risk::MayHaveArrived && is_cut && self.goes_back(&it.other))
            })
            .filter(|it| self.extent.are_replaced || !self.is_live(&it.restored))
    }

    /// Delivers the items for which an image of `backup` has tickets, if the backups have their parcels
    /// and it has room. With no backup it is blank. It may be called again for the same image.
    pub(crate) fn mend(&mut self, mut image: Image, backup: Option<&Manifest>) -> Mended {
        let own = Name { keyspace: self.keyspace.into(), partition: image.name.clone() };
        if !self.is_restored(&own) {
            image.moment.unsettled.clear();
        }
        let mut room = room_in(&image);
        let mut fits = |bytes| room.checked_sub(bytes).map(|left| room = left).is_some();
        let mut surviving = self.live.surviving.get(&image.name).cloned().unwrap_or_default();
        let (mut arrivals, mut claimed) = (Vec::new(), BTreeSet::new());
        for ticket in Vec::from_iter(image.keys.extract_if(.., |(key, _)| is_ticket(key))) {
            let id = TransferKey::parse(&ticket.0).expect("it is a ticket").id;
            let (left, mut keys) = (surviving.remove(&id), vec![ticket]);
            let saved = self.saved.get(&id).filter(|it| names(&it.record, &own)).cloned();
            // An earlier run may have delivered what only a live parcel shows now, so that takes its key and its room too.
            if let Some(Parcel { source, record }) = saved.as_ref().or(left.as_ref()) {
                let is_free = image.keys.binary_search_by_key(&&record.key, |it| &it.0).is_err();
                let delivery =
                    delivery(&id, &own, record, is_free && claimed.insert(record.key.clone()));
                if !fits(weight(&delivery).saturating_sub(weight(&keys))) {
                    if left.is_none() && !self.is_sure_to_go_back(source) {
                        self.doubts.insert(id.clone(), doubt(&id, source, &own, Risk::NoRoom));
                    }
                } else if saved.is_some() {
                    self.delivered.insert(id, record.clone());
                    keys = delivery;
                }
            } else if let Some(record) = TransferKey::record(&keys[0].1.value) {
                let other = other_end(&record);
                if !self.goes_back(&other) && !self.live.tickets.contains(&id) {
                    let (doubt, version) =
                        (doubt(&id, &other, &own, Risk::Gone), Some(record.version));
                    self.leads.insert(id, Lead { doubt, other, key: record.key, version });
                }
            }
            arrivals.push(keys);
        }
        let mut tickets = Vec::new();
        for (id, Parcel { source, .. }) in surviving {
            let ticket = ticket(&id, &source);
            let risk =
                match backup.map_or(Arrival::After, |it| self.saved.arrival(&id, &source, it)) {
                    Arrival::Before => continue,
                    Arrival::After
                        if fits(ticket.key.len() + ticket.value.len() + KEY_OVERHEAD_BYTES) =>
                    {
                        tickets.push(ticket);
                        continue;
                    }
                    Arrival::After => Risk::NoRoom,
                    Arrival::Unknown => Risk::MayHaveArrived,
                };
            self.doubts.insert(id.clone(), doubt(&id, &source, &own, risk));
        }
        Mended { image, arrivals, tickets }
    }

    /// Asks the other ends of the transfers that may have gone on since the backup.
    pub(crate) async fn follow_leads(&mut self) {
        let admin = self.admin;
        let follow = async |(id, Lead { doubt, other, key, version })| {
            let item = read_key(admin, &other, key).await;
            let is_well = item.is_some_and(|item| version.is_none_or(|it| it == item.version))
                // The survey reads no parcels outside the cut.
                || doubt.risk == Risk::Gone && read_key(admin, &other, parcel_key(&id)).await.is_some();
            (!is_well).then_some((id, doubt))
        };
        let leads = stream::iter(std::mem::take(&mut self.leads)).map(&follow);
        let doubts: Vec<_> = leads.buffered(admin.pace.reads).collect().await;
        self.doubts.extend(doubts.into_iter().flatten());
    }

    /// In place of a load: what one would leave in doubt.
    pub(crate) async fn foresee(mut self) -> LooseEnds {
        self.follow_leads().await;
        LooseEnds { doubts: self.doubts.into_values().collect(), ..self.loose_ends }
    }

    /// Call it once all is loaded, but for the partitions that were `occupied`, which are in order.
    pub(crate) async fn finish(mut self, occupied: &[Bytes]) -> LooseEnds {
        let (admin, is_loaded) = (self.admin, |name: &Bytes| occupied.binary_search(name).is_err());
        self.follow_leads().await;
        // An earlier run may have loaded a ticket without knowing of its parcel.
        let deliver = async |(id, parcel): (&Bytes, &TransferRecord)| {
            let own = other_end(parcel);
            let ticket = read_key(admin, &own, ticket(id, &own).key).await?;
            let from = TransferKey::record(&ticket.value).filter(|it| !names(it, &own))?;
            // Or the restore of an older backup has brought the ticket back, and the item to its source.
            let kept = read_key(admin, &other_end(&from), from.key).await;
            if kept.is_some_and(|it| it.value == parcel.value) {
                return Some(own.to_string());
            }
            let arrive =
                Transaction::new().if_exists(ticket.key.clone()).if_absent(parcel.key.clone());
            let arrive = arrive.delete(ticket.key).put(parcel.key.clone(), parcel.value.clone());
            let arrived = partition(admin, &own).transact(arrive).await;
            (!arrived.is_ok_and(|it| it.failed_condition != Some(1))).then(|| own.to_string())
        };
        let sweep = async |name: &Name| {
            let swept = partition(admin, name).sweep_tickets().await;
            swept.is_err_and(|error| !has_ended(&error)).then(|| name.to_string())
        };
        let delivered = self.delivered.iter().filter(|(_, it)| is_loaded(&it.partition));
        let undelivered = stream::iter(delivered).map(&deliver).buffered(admin.pace.parallel);
        let unswept = stream::iter(&self.live.expecting).map(&sweep).buffered(admin.pace.parallel);
        let failed: Vec<_> = undelivered.chain(unswept).collect().await;
        self.loose_ends.unchecked.extend(failed.into_iter().flatten());
        let doubts = self.doubts.into_values().filter(|it| is_loaded(&it.restored)).collect();
        LooseEnds { doubts, ..self.loose_ends }
    }

    fn is_restored(&self, name: &Name) -> bool {
        *name.keyspace == *self.keyspace && self.extent.names.contains(&name.partition)
    }

    /// By this restore, or by that of the rest of its cut.
    fn goes_back(&self, name: &Name) -> bool {
        let is_in_cut = self.saved.manifests().iter().any(|it| *it.keyspace == *name.keyspace);
        self.is_restored(name) || self.extent.is_whole && is_in_cut
    }

    /// Whether one that this restore does not load keeps what it has.
    fn stays(&self, name: &Name) -> bool {
        match *name.keyspace == *self.keyspace {
            true => !self.extent.deletes_others,
            false => !self.goes_back(name),
        }
    }

    fn is_sure_to_go_back(&self, name: &Name) -> bool {
        let may_be_occupied = self.is_restored(name) && self.is_live(&name.partition);
        self.goes_back(name) && (self.extent.are_replaced || !may_be_occupied)
    }

    /// Returns whether the backup of this name is in the same folder as `backup`.
    async fn read_beside(&mut self, backup: &Backup, name: &str) -> Result<bool> {
        let siblings = backup.place.siblings().await?;
        let Some(place) = siblings.into_iter().find(|it| it.file_name() == name) else {
            return Ok(false);
        };
        let other = Backup::open(place).await?;
        other.verify_each(|image| self.saved.note(&other.manifest, image)).await?;
        self.saved.complete(&other.manifest);
        Ok(true)
    }

    async fn read_live(&mut self, keyspace: &str) -> Result<()> {
        let (admin, extent, is_own) = (self.admin, self.extent, keyspace == self.keyspace);
        if !is_own && admin.keyspace(keyspace).await?.is_none() {
            return Ok(());
        }
        let (mut entries, unread) = admin.partitions(keyspace, Bytes::new()).await?;
        let full_name = |partition| Name { keyspace: keyspace.into(), partition };
        self.loose_ends.unchecked.extend(unread.into_iter().map(|it| full_name(it).to_string()));
        entries.retain(|it| {
            it.zones.iter().any(|zone| is_own || Some(zone.as_str()) != extent.gone_zone)
        });
        let is_restored = |name: &Bytes| is_own && extent.names.contains(name);
        self.live.names.extend(entries.iter().map(|it| it.partition.clone()).filter(is_restored));
        let stays = |name: &Bytes| {
            !(extent.are_replaced && is_restored(name) || is_own && extent.deletes_others)
        };
        self.loose_ends.live += entries.iter().filter(|it| stays(&it.partition)).count();
        entries.retain(|it| !(is_own && extent.closed.contains(&it.partition)));
        let read = async |name: Name| {
            admin.pay(0).await;
            let records = timeout(ATTEMPT, partition(admin, &name).transfer_records()).await;
            (name, records)
        };
        let names = stream::iter(entries).map(|it| full_name(it.partition));
        let mut reads = names.map(&read).buffer_unordered(admin.pace.reads);
        while let Some((name, records)) = reads.next().await {
            match records {
                Ok(Ok(records)) => self.add_live(&name, records),
                Ok(Err(error)) if has_ended(&error) => {}
                // It may be half loaded.
                _ if extent.are_replaced && self.is_restored(&name) => {}
                _ => self.loose_ends.unchecked.push(name.to_string()),
            }
        }
        Ok(())
    }

    fn add_live(&mut self, name: &Name, records: Vec<(TransferKey, TransferRecord)>) {
        let is_replaced = self.extent.are_replaced && self.is_restored(name);
        for (TransferKey { id, is_parcel }, record) in records {
            let other = other_end(&record);
            match (is_replaced, self.is_restored(&other), is_parcel) {
                (false, true, true) => {
                    self.add_surviving(id, Parcel { source: name.clone(), record });
                }
                (false, true, false) => _ = self.live.expecting.insert(name.clone()),
                (true, _, false) => _ = self.live.tickets.insert(id),
                (true, false, true) if self.saved.get(&id).is_none() && self.stays(&other) => {
                    let (doubt, key) =
                        (doubt(&id, name, &other, Risk::Arrived), ticket(&id, name).key);
                    self.leads.insert(id, Lead { doubt, other, key, version: None });
                }
                _ => {}
            }
        }
    }

    fn add_surviving(&mut self, id: Bytes, parcel: Parcel) {
        if parcel.record.keyspace == self.keyspace {
            self.live
                .surviving
                .entry(parcel.record.partition.clone())
                .or_default()
                .insert(id, parcel);
        }
    }
}

/// What a ticket is swapped for: its item. If the key is in use, the image takes the parcel over instead, as a
/// blocked transfer to itself. There is still only the one ticket.
fn delivery(id: &Bytes, own: &Name, parcel: &TransferRecord, is_free: bool) -> Vec<(Bytes, Held)> {
    let lasting = |value| Held { value, expiry: None };
    if is_free {
        return vec![(parcel.key.clone(), lasting(parcel.value.clone()))];
    }
    let parcel = TransferKey { id: id.clone(), is_parcel: true }.item(parcel);
    [ticket(id, own), parcel].map(|it| (it.key, lasting(it.value))).into()
}

pub(crate) fn room_in(image: &Image) -> usize {
    MAX_PARTITION_BYTES.saturating_sub(weight(&image.keys))
}

fn weight(keys: &[(Bytes, Held)]) -> usize {
    keys.iter().map(|(key, held)| key.len() + held.value.len() + KEY_OVERHEAD_BYTES).sum()
}

fn doubt(id: &Bytes, from: &Name, to: &Name, risk: Risk) -> Doubt {
    let (restored, other) = if risk == Risk::Arrived { (from, to) } else { (to, from) };
    let (restored, other) = (restored.partition.clone(), other.clone());
    let (id, from, to) = (id.escape_ascii().to_string(), from.to_string(), to.to_string());
    Doubt { transfer: Crossing { id, from, to }, risk, restored, other }
}

fn other_end(record: &TransferRecord) -> Name {
    Name { keyspace: record.keyspace.as_str().into(), partition: record.partition.clone() }
}

/// `None` also if it cannot be read.
async fn read_key(admin: &Admin, name: &Name, key: Bytes) -> Option<Item> {
    timeout(ATTEMPT, partition(admin, name).get(key)).await.ok()?.ok()?.item
}

/// For an item that has left `source`. Its old key is not known, so the ticket names one that is at no version.
fn ticket(id: &Bytes, source: &Name) -> Item {
    let (keyspace, partition) = (source.keyspace.to_string(), source.partition.clone());
    let key = TransferKey::PREFIX.into();
    let record = TransferRecord { keyspace, partition, key, ..TransferRecord::default() };
    TransferKey { id: id.clone(), is_parcel: false }.item(&record)
}

fn parcel_key(id: &Bytes) -> Bytes {
    TransferKey { id: id.clone(), is_parcel: true }.item(&TransferRecord::default()).key
}

fn names(record: &TransferRecord, name: &Name) -> bool {
    *record.keyspace == *name.keyspace && record.partition == name.partition
}

fn partition(admin: &Admin, name: &Name) -> Partition {
    admin.client.partition(&*name.keyspace, name.partition.clone())
}
