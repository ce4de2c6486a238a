//! Imports JSON lines.
//!
//! Unlike a restore, an import is made of ordinary writes: it adds to what is there, and the partitions
//! stay in use. So a partition's own line counts only while the partition has no keys, and is applied
//! before them, where a second run will find it done.
//!
//! **The rule: no write revives a partition that has expired,** since it would then live for ever.
//! So near its end, each write but the first depends on a key that is there.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::io::BufRead;
use std::time::Duration;

use anyhow::{Result, bail};
use bytes::Bytes;
use edgeward_client::api::registry_of;
use edgeward_client::api::restore_partition_request::Replaces;
use edgeward_client::{Error, Partition, Reason, Transaction};
use futures_util::future::try_join_all;
use futures_util::{StreamExt, stream};
use tokio::time::{Instant, sleep};

use crate::clock::unix_ms;
use crate::image::{Expiry, Held, Image};
use crate::lines::{Line, origin, parse};
use crate::loader::{Loader, PART_BYTES, hash, usable_sites};
use crate::rejoin::Mended;
use crate::sites::Sites;
use crate::transfers::Records;
use crate::{Admin, Copied, transfers};

/// An import reads this much, and writes it all before it reads on.
const WINDOW_BYTES: usize = 1 << 20;
/// The most actions that a transaction may have.
const KEYS_PER_WRITE: usize = 256;
/// A partition with less time than this may expire while a window is written.
const NEAR: Duration = Duration::from_secs(60);
/// An empty partition is given at least this long for its first write.
const GRACE: Duration = Duration::from_secs(5);
/// How many keys are read to find one that lasts.
const WITNESSES: u32 = 16;

/// What one window has of one partition.
#[derive(Default)]
struct Batch {
    /// The partition's own line.
    line: Option<Line>,
    keys: BTreeMap<Bytes, Held>,
    life: Option<Life>,
}

/// The expiry in a partition's line.
#[derive(Clone, Copy)]
struct Life {
    expiry: Expiry,
    /// Otherwise the partition had keys, and keeps its own.
    is_applied: bool,
}

/// Writes every key of `input`. Of two lines for one key, the later wins.
pub async fn import(admin: &Admin, keyspace: &str, input: impl BufRead) -> Result<Copied> {
    let (mut lines, mut copied) = (parse(input).peekable(), Copied::default());
    // A partition's keys may go on in later windows.
    let (mut lives, mut left_out) = (BTreeMap::new(), BTreeSet::new());
    // Only the end of the input shows which transfers have both their records in it.
    let (mut records, sites) = (Records::new(), Sites::default());
    let mut parcels = Records::new();
    while lines.peek().is_some() || !parcels.is_empty() {
        let (mut window, mut bytes) = (BTreeMap::<Bytes, Batch>::new(), 0);
        while let Some(parsed) = lines.next_if(|_| bytes < WINDOW_BYTES) {
            let (line, size) = parsed?;
            bytes += size;
            window.entry(line.partition.0.clone()).or_default().add(line);
        }
        window.iter_mut().for_each(|(name, batch)| batch.hold_back((keyspace, name), &mut records));
        // A parcel that is found before its ticket counts as delivered, so parcels have a last window to themselves.
        let mut due = std::mem::take(&mut parcels);
        if lines.peek().is_none() && !records.is_empty() {
            copied.stray_transfers = transfers::redirect(&mut records, keyspace, |_, _| true);
            parcels = transfers::take_parcels(&mut records);
            due = std::mem::take(&mut records);
        }
        for (name, keys) in due {
            window.entry(name).or_default().keys.extend(keys);
        }
        let now_ms = unix_ms();
        let is_live = |expiry: Option<Expiry>| expiry.is_none_or(|it| it.left_ms(now_ms) > 0);
        window.retain(|name, Batch { line, keys, life }| {
            match line.as_ref().map(Line::expiry) {
                Some(Some(expiry)) => {
                    _ = lives.insert(name.clone(), Life { expiry, is_applied: false });
                }
                Some(None) => _ = lives.remove(name),
                None => {}
            }
            *life = lives.get(name).copied();
            let (all, is_kept) = (keys.len(), is_live(life.map(|it| it.expiry)));
            keys.retain(|_, held| is_kept && is_live(held.expiry));
            copied.expired += (all - keys.len()) as u64;
            is_kept
        });
        let load = async |(name, mut batch): (Bytes, Batch)| {
            let (partition, keys) = (admin.client.partition(keyspace, name), batch.keys.len());
            (batch.load(admin, &sites, &partition).await, partition, keys as u64, batch.life)
        };
        let mut loads = stream::iter(window).map(&load).buffer_unordered(admin.pace.parallel);
        while let Some((written, partition, keys, life)) = loads.next().await {
            lives.extend(life.map(|it| (partition.name().clone(), it)));
            match written {
                Ok(written) => {
                    copied.keys += written;
                    copied.expired += keys - written;
                }
                Err(error) if error.reason() == Reason::Finished => {
                    left_out.insert(partition.name().escape_ascii().to_string());
                }
                Err(error) => bail!("cannot write to {partition:?}: {error}"),
            }
        }
    }
    Ok(Copied { left_out: left_out.into_iter().collect(), unpinned: sites.finish(), ..copied })
}

impl Batch {
    fn add(&mut self, mut line: Line) {
        match line.key.take().zip(line.value.take()) {
            Some((key, value)) => {
                _ = self.keys.insert(key.0, Held { value: value.0, expiry: line.expiry() });
            }
            None => self.line = Some(line),
        }
    }

    /// Moves the tickets and parcels that name another keyspace to `records`.
    fn hold_back(&mut self, (keyspace, name): (&str, &Bytes), records: &mut Records) {
        let mut own = records.remove(name).unwrap_or_default();
        own.retain(|key, _| !self.keys.contains_key(key));
        own.extend(self.keys.extract_if(.., |key, it| transfers::names_another(keyspace, key, it)));
        records.extend((!own.is_empty()).then(|| (name.clone(), own)));
    }

    /// Returns how many keys it wrote. The rest came too late.
    async fn load(
        &mut self,
        admin: &Admin,
        sites: &Sites,
        partition: &Partition,
    ) -> Result<u64, Error> {
        if let Some(line) = &self.line {
            let is_applied = set_up(admin, sites, partition, line).await?;
            self.life = self.life.map(|it| Life { is_applied, ..it });
        }
        let life = self.life;
        let is_near = life.is_some_and(|it| time_left(it.expiry) < NEAR);
        let is_live = || life.is_none_or(|it| !time_left(it.expiry).is_zero());
        let mut witness = None;
        if is_near {
            let items = partition.scan("").limit(WITNESSES).await?.items.into_iter();
            witness = items.max_by_key(|it| it.expires_at_ms.unwrap_or(u64::MAX)).map(|it| it.key);
        }
        let mut keys = Vec::from_iter(std::mem::take(&mut self.keys));
        keys.sort_by_key(|(_, held)| held.expiry.map(|it| Reverse(it.at_ms)));
        let lasting = keys.first().map(|(key, _)| key.clone());
        let (mut all, mut first) = (transactions(keys).into_iter(), 0);
        let is_first = witness.is_none() && (self.line.is_some() || is_near);
        if let Some(life) = life.filter(|it| it.is_applied && is_first) {
            first = begin_life(admin, partition, life.expiry, all.next()).await?;
            witness = lasting;
        } else if !is_live() {
            return Ok(0);
        }
        let transact = async |it: &Transaction| {
            with_fresh_ids(admin, async || partition.transact(it.clone()).await).await
        };
        let write = async |(puts, bytes): (Transaction, usize)| -> Result<u64, Error> {
            admin.pay(bytes).await;
            let guarded = witness.iter().cloned().fold(puts.clone(), Transaction::if_exists);
            let is_written =
                transact(&guarded).await?.applied || is_live() && transact(&puts).await?.applied;
            Ok(if is_written { puts.actions.len() as u64 } else { 0 })
        };
        Ok(first + try_join_all(all.map(write)).await?.into_iter().sum::<u64>())
    }
}

/// Gives an empty partition its expiry and then its first keys, which it counts. From then on the expiry is
/// the clients' to change.
async fn begin_life(
    admin: &Admin,
    partition: &Partition,
    expiry: Expiry,
    first: Option<(Transaction, usize)>,
) -> Result<u64, Error> {
    let expire = async |least| {
        with_fresh_ids(admin, async || partition.expire(Some(time_left(expiry).max(least))).await)
            .await
    };
    let Some((puts, bytes)) = first else { return expire(Duration::ZERO).await.map(|_| 0) };
    admin.pay(bytes).await;
    let (end, count) = (Instant::now() + GRACE, puts.actions.len() as u64);
    expire(GRACE).await?;
    let written = with_fresh_ids(admin, async || partition.transact(puts.clone()).await).await?;
    let may_have_revived = Instant::now() >= end && time_left(expiry).is_zero();
    if may_have_revived && partition.count("").await?.version == written.version {
        expire(Duration::ZERO).await?;
    }
    Ok(count)
}

/// Creates and pins a partition as its own line says. A site that this cluster lacks is ignored.
/// Returns whether the line's expiry counts.
async fn set_up(
    admin: &Admin,
    sites: &Sites,
    partition: &Partition,
    line: &Line,
) -> Result<bool, Error> {
    let known = usable_sites(&admin.client.topology().zones);
    let usable = |site: &Option<String>| site.clone().filter(|site| known.contains(site));
    if registry_of(partition.name()).is_some() {
        copy_issued_name(admin, partition, line).await?;
    } else if let Some(site) = usable(&line.site) {
        sites.create(partition, &site).await?;
    }
    let pin = usable(&line.pinned);
    if line.expiry().is_none() && pin.is_none() {
        return Ok(false);
    }
    let is_pinned = match partition.locate().await {
        Ok(location) if location.bytes > 0 => return Ok(false),
        Ok(location) => location.pinned.is_some(),
        Err(error) if error.reason() == Reason::NoSuchPartition => false,
        Err(error) => return Err(error),
    };
    if let Some(site) = pin.filter(|_| !is_pinned) {
        sites.pin(admin, partition, &site).await?;
    }
    Ok(true)
}

/// Only a restore creates an issued name, so this restores it with no keys, unless it is here or has
/// been. The keyspace that issued it keeps no trace of it once it has finished, so that one is left alone.
async fn copy_issued_name(admin: &Admin, partition: &Partition, line: &Line) -> Result<(), Error> {
    match partition.locate().await {
        Err(error) if error.reason() == Reason::Finished => {}
        found => return found.map(drop),
    }
    let here = match origin(admin, partition.keyspace()).await {
        Err(error) if error.reason() == Reason::Forbidden => return Ok(()),
        here => here?,
    };
    if line.exported_from.as_ref().is_none_or(|from| *from == here) {
        return Ok(());
    }
    admin.check_time(partition.keyspace()).await?;
    let loader = Loader::new(admin, partition.keyspace(), Replaces::Unfinished, Vec::new(), 1);
    let mut loader = loader.map_err(|error| Error::new(Reason::CannotPlace, error.to_string()))?;
    loader.mark = hash(b"import");
    let (name, site) = (partition.name().clone(), line.site.clone().unwrap_or_default());
    let image = Image { name, site, ..Image::default() };
    loader.load(&Mended { image, ..Mended::default() }).await.map(drop)
}

/// A partition that has just been restored refuses the IDs of a clock that is a little behind its own.
/// These writes may be repeated, so they are tried again with later ones.
async fn with_fresh_ids<T>(
    admin: &Admin,
    write: impl AsyncFn() -> Result<T, Error>,
) -> Result<T, Error> {
    let deadline = Instant::now() + admin.client.timeout();
    loop {
        match write().await {
            Err(error)
                if error.reason() == Reason::RequestIdExpired && Instant::now() < deadline =>
            {
                sleep(Duration::from_millis(50)).await;
            }
            result => return result,
        }
    }
}

/// Puts of all the keys, each with the bytes that it carries.
fn transactions(keys: Vec<(Bytes, Held)>) -> Vec<(Transaction, usize)> {
    let mut all = Vec::<(Transaction, usize)>::new();
    for (key, Held { value, expiry }) in keys {
        let has_room = |(it, bytes): &mut (Transaction, usize)| {
            it.actions.len() < KEYS_PER_WRITE && *bytes < PART_BYTES
        };
        let (transaction, bytes) = all.pop_if(has_room).unwrap_or_default();
        let bytes = bytes + key.len() + value.len();
        all.push(match expiry {
            Some(expiry) => (transaction.put_for(key, value, time_left(expiry)), bytes),
            None => (transaction.put(key, value), bytes),
        });
    }
    all
}

fn time_left(expiry: Expiry) -> Duration {
    Duration::from_millis(expiry.left_ms(unix_ms()))
}
