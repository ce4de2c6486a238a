//! Sends images to a keyspace, each in parts.
//!
//! **The rule: an image alone says which part has which key,** since a partition skips the parts that an earlier
//! run has loaded.

use std::cell::{Cell, RefCell};

use anyhow::{Result, anyhow, bail, ensure};
use bytes::Bytes;
use edgeward_client::api::restore_partition_request::{Guard, Replaces};
use edgeward_client::api::restore_partition_response::Outcome;
use edgeward_client::api::topology::{Site, Zone};
use edgeward_client::api::{
    Item, PartitionSummary, RebuiltEntry, RestorePartitionRequest, RestorePartitionResponse,
    TimeRange,
};
use edgeward_client::{Error, Reason};
use futures_util::{Stream, StreamExt, TryStreamExt, stream};
use tokio::sync::Semaphore;

use crate::Admin;
use crate::admin::size;
use crate::image::{Expiry, Held, Image, public_name};
use crate::sites::{Sites, Unpinned};

/// A part ends with the key that takes it past this. Small parts keep other commits flowing.
pub(crate) const PART_BYTES: usize = 256 << 10;
/// What a key counts toward that, besides its bytes and its value's.
const KEY_OVERHEAD_BYTES: usize = 32;

/// The images that are being loaded take about this much together, or else there is only one.
const LOADING_BYTES: usize = 64 << 20;

/// An entry takes a few hundred bytes.
const ENTRIES_PER_PART: usize = 500;

/// What became of the images so far.
#[derive(Debug, Default)]
pub struct Tally {
    /// Partitions that this run loaded.
    pub loaded: u64,
    /// Those that an earlier run had.
    pub done_before: u64,
    /// The matches that were left out, since their lifetime is over, or since they have finished here.
    pub finished: u64,
    /// Those that were left out, since they have been erased.
    pub erased: u64,
    /// Those that are in use, and were left alone.
    pub occupied: Vec<Bytes>,
    /// Those that have made other trades than their images, and were left alone.
    pub traded: Vec<Bytes>,
    /// Those whose sites were down.
    pub unpinned: Unpinned,
    pub(crate) dropped_trades: Vec<Bytes>,
}

impl Tally {
    /// For another keyspace of a whole restore, which leaves nothing alone.
    pub(crate) fn add(&mut self, other: Self) {
        self.loaded += other.loaded;
        self.done_before += other.done_before;
        self.finished += other.finished;
        self.erased += other.erased;
        self.unpinned.extend(other.unpinned);
    }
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
    pub(crate) least_version: u64,
    /// Whether the images are of this very keyspace, so that their versions compare with its own.
    pub(crate) is_at_home: bool,
    pub(crate) guard: Guard,
    /// Whether no first part has keys, so that [`Self::close`] can send it ahead.
    pub(crate) closes_first: bool,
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
        check_sites(admin, &sites)?;
        let (mark, least_version, is_at_home, pins, done, restored) = Default::default();
        let guard = Guard::None;
        Ok(Self {
            admin,
            keyspace,
            replaces,
            sites,
            mark,
            least_version,
            is_at_home,
            guard,
            closes_first: false,
            pins,
            done,
            total,
            restored,
        })
    }

    pub(crate) async fn load_stream(
        &self,
        images: impl Stream<Item = Result<Image>>,
    ) -> Result<()> {
        let room = Semaphore::new(LOADING_BYTES);
        let admit = async |image: Image| {
            let bytes: usize = image.keys.iter().map(weight).sum();
            Ok((room.acquire_many(bytes.min(LOADING_BYTES) as u32).await?, image))
        };
        let load = async |(_room, image): (_, Image)| {
            let name = format!("{}/{}", public_name(self.keyspace), image.name.escape_ascii());
            let outcome = self.load(&image).await;
            let mut restored = self.restored.borrow_mut();
            match outcome {
                Ok(Outcome::Loaded) => restored.loaded += 1,
                Ok(Outcome::Done | Outcome::Undone) => restored.done_before += 1,
                Ok(Outcome::Occupied) => restored.occupied.push(image.name),
                Ok(Outcome::Traded) => restored.traded.push(image.name),
                Ok(Outcome::Finished) => restored.finished += 1,
                Ok(Outcome::Overtaken) => bail!("somebody else is restoring {name}"),
                Err(error) if error.reason() == Reason::Finished => restored.finished += 1,
                Err(error) => {
                    bail!("cannot restore {name}: {error}. Run the same command again to resume")
                }
            }
            self.admin.count(&self.done, self.total);
            Ok(())
        };
        images.and_then(&admit).try_for_each_concurrent(self.admin.pace.reads, &load).await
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
            let image = Image { name: name.clone(), ..Image::default() };
            Ok(matches!(self.probe(&image).await?.outcome(), Outcome::Done | Outcome::Undone))
        };
        let answers = stream::iter(names).map(&ask).buffer_unordered(self.admin.pace.parallel);
        let any = answers.try_any(async |is_done| is_done).await;
        any.map_err(|error| anyhow!("cannot tell what an earlier run restored: {error}"))
    }

    /// Sends a part that is never loaded. A restore that is done says so, one under way says `Loaded`, and
    /// the guard says what it would to the first part.
    pub(crate) async fn probe(&self, image: &Image) -> Result<RestorePartitionResponse, Error> {
        let part = RestorePartitionRequest { number: u32::MAX, ..self.first_part(image) };
        self.admin.pay(0).await;
        match self.admin.call(async |mut it| it.restore_partition(part.clone()).await).await {
            Err(error) if error.reason() == Reason::Finished => {
                Ok(RestorePartitionResponse { outcome: Outcome::Finished.into(), trades: None })
            }
            response => response,
        }
    }

    pub(crate) fn finish(self) -> Tally {
        let mut restored = self.restored.into_inner();
        restored.occupied.sort();
        restored.traded.sort();
        Tally { unpinned: self.pins.finish(), ..restored }
    }

    /// With no keys yet.
    fn first_part(&self, image: &Image) -> RestorePartitionRequest {
        // An empty partition whose time is up is deleted before it takes any write.
        let is_over = image.is_deleted && !image.has_trades();
        let expiry = image.expiry.or(Expiry::new(is_over.then_some(1), None));
        // The version of an image with no sum stands for one, which must match no other keyspace's by chance.
        let is_sum =
            image.moment.trades.is_none() && self.is_at_home && self.guard == Guard::SameTrades;
        let version = image.version.max(if is_sum { 0 } else { self.least_version });
        let expires_at_ms = expiry.map(|it| it.at_ms);
        let provisional_ttl_ms = expiry.and_then(|it| it.provisional_ttl_ms);
        let issue_times = image.issue_times.iter();
        let issue_times =
            issue_times.map(|it| TimeRange { start_ms: it.start, end_ms: it.end }).collect();
        RestorePartitionRequest {
            keyspace: self.keyspace.into(),
            partition: image.name.clone(),
            site: self.site_for(image),
            mark: self.mark,
            guard: self.guard.into(),
            replaces: self.replaces.into(),
            source: Some(PartitionSummary {
                version,
                expires_at_ms,
                provisional_ttl_ms,
                issue_times,
                trades: image.moment.trades.clone().map(Into::into),
            }),
            ..RestorePartitionRequest::default()
        }
    }

    /// Sends only the first part, after which the partition refuses its clients.
    pub(crate) async fn close(&self, image: &Image) -> Result<Outcome, Error> {
        assert!(self.closes_first, "its first part may have keys");
        let unsettled = image.moment.unsettled.clone();
        self.send(&RestorePartitionRequest { unsettled, ..self.first_part(image) }).await
    }

    /// A partition that is overwritten keeps no pin but its image's. This comes before the first part, so that a
    /// run that is cut short cannot leave the pin, and a later run cannot undo a later one.
    async fn drop_other_pin(&self, image: &Image) -> Result<(), Error> {
        if !matches!(self.probe(image).await?.outcome(), Outcome::Overtaken | Outcome::Loaded) {
            return Ok(());
        }
        let partition = self.admin.client.partition(self.keyspace, image.name.clone());
        match partition.locate().await {
            Ok(it) if it.pinned.is_some() && it.pinned != image.pinned => {
                partition.unpin().await.map(drop)
            }
            Err(error) if !matches!(error.reason(), Reason::NoSuchPartition | Reason::Finished) => {
                Err(error)
            }
            _ => Ok(()),
        }
    }

    pub(crate) async fn load(&self, image: &Image) -> Result<Outcome, Error> {
        if self.replaces == Replaces::Anything {
            self.drop_other_pin(image).await?;
        }
        let closing = (image.has_trades() || self.closes_first).then_some(&[][..]).into_iter();
        let (mut part, mut chunks) =
            (self.first_part(image), closing.chain(divide(&image.keys)).peekable());
        loop {
            for (key, Held { value, expiry }) in chunks.next().into_iter().flatten().cloned() {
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
            // The first part announces them, so that the partition does not deny them meanwhile.
            if (part.last || part.number == 0) && image.has_trades() {
                match self.admin.has_third_level(self.keyspace).await? {
                    true => part.unsettled = image.moment.unsettled.clone(),
                    false if !part.last => {}
                    false => self.restored.borrow_mut().dropped_trades.push(image.name.clone()),
                }
            }
            let outcome = self.send(&part).await?;
            if part.last || outcome != Outcome::Loaded {
                return Ok(outcome);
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
    keys.split_inclusive(move |key| {
        bytes += weight(key);
        let is_full = bytes >= PART_BYTES;
        bytes = if is_full { 0 } else { bytes };
        is_full
    })
}

fn weight((key, held): &(Bytes, Held)) -> usize {
    key.len() + held.value.len() + KEY_OVERHEAD_BYTES
}

/// Fails unless the cluster takes partitions, and at each of these sites.
pub(crate) fn check_sites(admin: &Admin, sites: &[String]) -> Result<()> {
    let known = usable_sites(&admin.client.topology().zones);
    if let Some(site) = sites.iter().find(|site| !known.contains(site)) {
        bail!("there is no site named {site:?} that takes partitions");
    }
    ensure!(!known.is_empty(), "no site takes partitions");
    Ok(())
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
