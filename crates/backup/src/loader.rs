//! Sends images to a keyspace, each in parts.
//!
//! **The rule: the backup alone says which part has which key.** A partition skips the parts that an earlier
//! run has loaded, and that run may have known more or less of the transfers. So each of the backup's tickets,
//! or what takes its place, has a part to itself, and new tickets go in the last.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use anyhow::{Result, anyhow, bail, ensure};
use bytes::Bytes;
use edgeward_client::api::restore_partition_request::Replaces;
use edgeward_client::api::restore_partition_response::Outcome;
use edgeward_client::api::topology::{Site, Zone};
use edgeward_client::api::{
    Item, PartitionSummary, RebuiltEntry, RestorePartitionRequest, TimeRange, registry_of,
};
use edgeward_client::{Error, Reason, TransferKey};
use futures_util::{StreamExt, TryStreamExt, stream};

use crate::Admin;
use crate::admin::size;
use crate::image::{Expiry, Held, Image};
use crate::rejoin::Mended;
use crate::sites::{Sites, Unpinned};
use crate::source::has_ended;
use crate::transfers::Records;

/// A part ends with the key that takes it past this. Small parts keep other commits flowing.
pub(crate) const PART_BYTES: usize = 256 << 10;
/// What a key counts toward that, besides its bytes and its value's.
const KEY_OVERHEAD_BYTES: usize = 32;

/// An entry takes a few hundred bytes.
const ENTRIES_PER_PART: usize = 500;

/// What became of the images so far.
#[derive(Debug, Default)]
pub struct Tally {
    /// Partitions that this run loaded.
    pub loaded: u64,
    /// Those that an earlier run had.
    pub done_before: u64,
    /// Those with issued names whose lifetime is over, which were left out.
    pub finished: u64,
    /// Those that are in use, and were left alone.
    pub occupied: Vec<Bytes>,
    /// Those whose sites were down.
    pub unpinned: Unpinned,
    pub(crate) dropped_trades: Vec<Bytes>,
}

/// How far the runs of a restore have come with one partition.
pub(crate) enum Stage {
    Due,
    Closed,
    Done,
}

/// Sends images to one keyspace.
pub(crate) struct Loader<'a> {
    admin: &'a Admin,
    pub(crate) keyspace: &'a str,
    replaces: Replaces,
    sites: Vec<String>,
    pub(crate) mark: u64,
    /// Clients may have seen later versions than the backup's, in a cluster that is gone. But no partition
    /// outruns the count of microseconds.
    pub(crate) least_version: u64,
    /// What a copy has in place of the backup's values.
    pub(crate) redirected: Records,
    pub(crate) is_copy: bool,
    pub(crate) keyspace_birth: Option<u64>,
    /// Whether a first part is never the last, so that it can [`Self::close`] its partition.
    pub(crate) closes_first: bool,
    /// Those that this run has closed, and not yet loaded.
    closed: RefCell<BTreeSet<Bytes>>,
    pins: Sites,
    done: Cell<u64>,
    total: u64,
    restored: RefCell<Tally>,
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
        let (mark, least_version, redirected, pins, done, restored) = Default::default();
        Ok(Self {
            admin,
            keyspace,
            replaces,
            sites,
            mark,
            least_version,
            redirected,
            is_copy: false,
            keyspace_birth: None,
            closes_first: false,
            closed: RefCell::default(),
            pins,
            done,
            total,
            restored,
        })
    }

    pub(crate) async fn load_all(&self, images: impl IntoIterator<Item = Mended>) -> Result<()> {
        let load = async |mended: Mended| {
            let name = format!("{}/{}", self.keyspace, mended.image.name.escape_ascii());
            let outcome = self.load(&mended).await;
            let mut restored = self.restored.borrow_mut();
            match outcome {
                Ok(Outcome::Loaded) => restored.loaded += 1,
                Ok(Outcome::Done) => restored.done_before += 1,
                Ok(Outcome::Occupied) => restored.occupied.push(mended.image.name),
                Ok(Outcome::Overtaken) => bail!("somebody else is restoring {name}"),
                Ok(Outcome::Traded | Outcome::Finished) => {
                    bail!("a guard has kept {name} as it was")
                }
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
        let Tally { loaded, done_before, .. } = *self.restored.borrow();
        loaded + done_before > 0
    }

    /// Whether a restore with this mark was the last to load any of these. It changes none of them.
    pub(crate) async fn has_loaded_any(&self, names: &[Bytes]) -> Result<bool> {
        let ask = async |name: &Bytes| -> Result<bool, Error> {
            let image = &Image { name: name.clone(), ..Image::default() };
            Ok(self.is_done(image, self.mark).await?
                || self.is_done(image, self.mark_with_tickets()).await?)
        };
        let answers = stream::iter(names).map(&ask).buffer_unordered(self.admin.pace.parallel);
        let any = answers.try_any(async |is_done| is_done).await;
        any.map_err(|error| anyhow!("cannot tell what an earlier run restored: {error}"))
    }

    /// Below level 3, one that is closed counts as due.
    pub(crate) async fn stage(&self, name: &Bytes) -> Result<Stage, Error> {
        let image = &Image { name: name.clone(), ..Image::default() };
        for mark in [self.mark, self.mark_with_tickets()] {
            match self.probe(image, mark).await? {
                Outcome::Done => return Ok(Stage::Done),
                Outcome::Loaded => return Ok(Stage::Closed),
                Outcome::Occupied | Outcome::Overtaken | Outcome::Traded | Outcome::Finished => {}
            }
        }
        Ok(Stage::Due)
    }

    /// Fails if no part could get to that name.
    pub(crate) async fn reach(&self, name: &Bytes) -> Result<(), Error> {
        self.probe(&Image { name: name.clone(), ..Image::default() }, self.mark).await.map(drop)
    }

    async fn is_done(&self, image: &Image, mark: u64) -> Result<bool, Error> {
        Ok(self.probe(image, mark).await? == Outcome::Done)
    }

    /// Sends a part that is never loaded. A restore that is done says so, and one under way says `Loaded`.
    async fn probe(&self, image: &Image, mark: u64) -> Result<Outcome, Error> {
        let part = RestorePartitionRequest { mark, number: u32::MAX, ..self.first_part(image) };
        self.admin.pay(0).await;
        match self.admin.call(async |mut it| it.restore_partition(part.clone()).await).await {
            Err(error) if error.reason() == Reason::Finished => Ok(Outcome::Overtaken),
            response => Ok(response?.outcome()),
        }
    }

    /// A mark stands for one way to divide an image, and 559070fa gave tickets no parts of their own.
    fn mark_with_tickets(&self) -> u64 {
        hash(&self.mark.to_le_bytes())
    }

    /// Deletes a partition, unless an earlier run has. Returns whether this one did.
    pub(crate) async fn delete(&self, name: &Bytes) -> Result<bool, Error> {
        // A match needs no mark, since no client can revive it. But only a restore ends one that is half loaded.
        if registry_of(name).is_some() {
            let game = self.admin.client.partition(self.keyspace, name.clone());
            match game.delete_partition().await {
                Err(error) if error.reason() == Reason::Unavailable => {}
                Err(error) if !has_ended(&error) => return Err(error),
                _ => return Ok(true),
            }
        }
        let image = Image { name: name.clone(), is_deleted: true, ..Image::default() };
        let whole = RestorePartitionRequest { last: true, ..self.first_part(&image) };
        Ok(self.send(&whole).await? == Outcome::Loaded)
    }

    pub(crate) fn finish(self) -> Tally {
        let mut restored = self.restored.into_inner();
        restored.occupied.sort();
        Tally { unpinned: self.pins.finish(), ..restored }
    }

    /// With no keys yet.
    fn first_part(&self, image: &Image) -> RestorePartitionRequest {
        // An empty partition whose time is up is deleted before it takes any write.
        let is_over = image.is_deleted && !image.has_trades();
        let expiry = image.expiry.or(Expiry::new(is_over.then_some(1), None));
        let (version, expires_at_ms) =
            (image.version.max(self.least_version), expiry.map(|it| it.at_ms));
        let provisional_ttl_ms = expiry.and_then(|it| it.provisional_ttl_ms);
        let issue_times = image.issue_times.iter();
        let issue_times =
            issue_times.map(|it| TimeRange { start_ms: it.start, end_ms: it.end }).collect();
        RestorePartitionRequest {
            keyspace: self.keyspace.into(),
            partition: image.name.clone(),
            site: self.site_for(image),
            mark: self.mark,
            keyspace_birth: self.keyspace_birth,
            replaces: self.replaces.into(),
            source: Some(PartitionSummary {
                version,
                expires_at_ms,
                provisional_ttl_ms,
                issue_times,
                trades: None,
            }),
            guard: edgeward_client::api::restore_partition_request::Guard::None.into(),
            ..RestorePartitionRequest::default()
        }
    }

    /// Sends only an image's first part, after which its partition refuses clients.
    pub(crate) async fn close(&self, mended: &Mended) -> Result<Outcome, Error> {
        assert!(self.closes_first, "its first part could open it again");
        let outcome = self.send_parts(mended, 0..=0).await?;
        if outcome == Outcome::Loaded {
            self.closed.borrow_mut().insert(mended.image.name.clone());
        }
        Ok(outcome)
    }

    pub(crate) async fn load(&self, mended: &Mended) -> Result<Outcome, Error> {
        let is_closed = self.closed.borrow_mut().remove(&mended.image.name);
        self.send_parts(mended, u32::from(is_closed)..=u32::MAX).await
    }

    async fn send_parts(
        &self,
        mended: &Mended,
        numbers: RangeInclusive<u32>,
    ) -> Result<Outcome, Error> {
        let (Mended { image, arrivals, tickets }, mut part) =
            (mended, self.first_part(&mended.image));
        let has_parcels = || image.keys.iter().any(|(key, _)| TransferKey::parse(key).is_some());
        // Which of a copy's records are redirected is known only once all its partitions are closed.
        let has_records = !arrivals.is_empty() || self.is_copy && has_parcels();
        if has_records {
            if numbers.contains(&0) && self.is_done(image, self.mark).await? {
                return Ok(Outcome::Done);
            }
            part.mark = self.mark_with_tickets();
        }
        let closing =
            (image.has_trades() || self.is_copy && has_records).then_some(&[][..]).into_iter();
        let chunks = closing.chain(arrivals.iter().map(Vec::as_slice)).chain(divide(&image.keys));
        let (mut chunks, redirected) = (chunks.peekable(), self.redirected.get(&image.name));
        loop {
            for (key, held) in chunks.next().into_iter().flatten().cloned() {
                let Held { value, expiry } =
                    redirected.and_then(|it| it.get(&key).cloned()).unwrap_or(held);
                let ttl_ms = expiry.and_then(|it| it.provisional_ttl_ms);
                part.provisional_ttls_ms.extend(ttl_ms.map(|ms| (part.items.len() as u32, ms)));
                let expires_at_ms = expiry.map(|it| it.at_ms);
                part.items.push(Item { key, value, version: image.version, expires_at_ms });
            }
            // The pin is set before the last part, so that a later run cannot undo a later pin.
            let pin = image.pinned.as_ref().filter(|_| part.number == 0);
            part.last = chunks.peek().is_none()
                && pin.is_none()
                && !(self.closes_first && part.number == 0);
            part.items.extend(tickets.iter().filter(|_| part.last).cloned());
            // The first part announces them, so that the partition does not deny them meanwhile.
            if (part.last || part.number == 0) && image.has_trades() {
                match self.admin.has_third_level(self.keyspace).await? {
                    true => part.unsettled = image.moment.unsettled.clone(),
                    false if !part.last => {}
                    false => self.restored.borrow_mut().dropped_trades.push(image.name.clone()),
                }
            }
            if numbers.contains(&part.number) {
                let outcome = self.send(&part).await?;
                if part.last || part.number == *numbers.end() || outcome != Outcome::Loaded {
                    return Ok(outcome);
                }
            }
            if pin == Some(&part.site) {
                let partition = self.admin.client.partition(self.keyspace, image.name.clone());
                self.pins.pin(self.admin, &partition, &part.site).await?;
            } else if let Some(site) = pin.filter(|_| self.sites.is_empty()) {
                self.pins.pass_over(self.admin, &image.name, site);
            }
            (part.number, part.items) = (part.number + 1, Vec::new());
            part.provisional_ttls_ms.clear();
            part.unsettled.clear();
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

fn divide(keys: &[(Bytes, Held)]) -> impl Iterator<Item = &[(Bytes, Held)]> {
    let mut bytes = 0;
    keys.split_inclusive(move |(key, held)| {
        bytes += key.len() + held.value.len() + KEY_OVERHEAD_BYTES;
        let is_full = bytes >= PART_BYTES;
        bytes = if is_full { 0 } else { bytes };
        is_full
    })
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
