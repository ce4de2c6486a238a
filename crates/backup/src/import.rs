//! Imports JSON lines.
//!
//! Unlike a restore, an import is made of ordinary writes: it adds to what is there, and the partitions
//! stay in use. So a partition's own line counts only while the partition has no keys, and is applied
//! before them, where a second run will find it done.

use std::collections::{BTreeMap, BTreeSet};
use std::io::BufRead;
use std::time::Duration;

use anyhow::{Result, anyhow};
use bytes::Bytes;
use edgeward_client::api::registry_of;
use edgeward_client::api::restore_partition_request::Replaces;
use edgeward_client::{Error, Partition, Reason, Transaction};
use futures_util::future::try_join_all;
use futures_util::{StreamExt, TryStreamExt, stream};
use tokio::time::{Instant, sleep};

use crate::clock::unix_ms;
use crate::image::{Expiry, Held, Image};
use crate::lines::{Line, origin, parse};
use crate::loader::{Loader, PART_BYTES, hash, usable_sites};
use crate::rejoin::Mended;
use crate::{Admin, Copied, transfers};

/// An import reads this much, and writes it all before it reads on.
const WINDOW_BYTES: usize = 1 << 20;
/// The most actions that a transaction may have.
const KEYS_PER_WRITE: usize = 256;

/// What one window has of one partition.
#[derive(Default)]
struct Batch {
    /// The partition's own line.
    line: Option<Line>,
    keys: BTreeMap<Bytes, Held>,
}

/// Writes every key of `input`. Of two lines for one key, the later wins.
pub async fn import(admin: &Admin, keyspace: &str, input: impl BufRead) -> Result<Copied> {
    let (mut lines, mut copied) = (parse(input).peekable(), Copied::default());
    // A partition's keys may go on in later windows.
    let (mut expiries, mut left_out) = (BTreeMap::new(), BTreeSet::new());
    while lines.peek().is_some() {
        let (mut window, mut bytes) = (BTreeMap::<Bytes, Batch>::new(), 0);
        while let Some(parsed) = lines.next_if(|_| bytes < WINDOW_BYTES) {
            let (line, size) = parsed?;
            bytes += size;
            window.entry(line.partition.0.clone()).or_default().add(line);
        }
        let now_ms = unix_ms();
        let is_live = |expiry: Option<Expiry>| expiry.is_none_or(|it| it.left_ms(now_ms) > 0);
        window.retain(|name, Batch { line, keys }| {
            match line.as_ref().map(Line::expiry) {
                Some(Some(expiry)) => _ = expiries.insert(name.clone(), expiry),
                Some(None) => _ = expiries.remove(name),
                None => {}
            }
            let (all, is_kept) = (keys.len(), is_live(expiries.get(name).copied()));
            keys.retain(|_, held| is_kept && is_live(held.expiry));
            keys.iter().for_each(|it| transfers::note(&mut copied.stray_transfers, keyspace, it));
            copied.expired += (all - keys.len()) as u64;
            is_kept
        });
        let load = async |(name, batch): (Bytes, Batch)| {
            let (partition, keys) = (admin.client.partition(keyspace, name), batch.keys.len());
            match batch.load(admin, &partition).await {
                Ok(()) => Ok((keys as u64, None)),
                Err(error) if error.reason() == Reason::Finished => Ok((0, Some(partition))),
                Err(error) => Err(anyhow!("cannot write to {partition:?}: {error}")),
            }
        };
        let mut loads = stream::iter(window).map(&load).buffer_unordered(admin.pace.parallel);
        while let Some((keys, finished)) = loads.try_next().await? {
            copied.keys += keys;
            left_out.extend(finished.map(|it| it.name().escape_ascii().to_string()));
        }
    }
    Ok(Copied { left_out: left_out.into_iter().collect(), ..copied })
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

    async fn load(self, admin: &Admin, partition: &Partition) -> Result<(), Error> {
        if let Some(line) = &self.line {
            set_up(admin, partition, line).await?;
        }
        let write = async |(transaction, bytes): (Transaction, usize)| {
            admin.pay(bytes).await;
            with_fresh_ids(admin, async || partition.transact(transaction.clone()).await).await
        };
        try_join_all(transactions(self.keys).into_iter().map(write)).await.map(drop)
    }
}

/// Applies a partition's own line. A site that this cluster lacks, or that the keyspace may not use,
/// is ignored.
async fn set_up(admin: &Admin, partition: &Partition, line: &Line) -> Result<(), Error> {
    let sites = usable_sites(&admin.client.topology().zones);
    let usable = |site: &Option<String>| site.clone().filter(|site| sites.contains(site));
    let unless_forbidden = |placed: Result<_, Error>| match placed {
        Err(error) if error.reason() != Reason::CannotPlace => Err(error),
        _ => Ok(()),
    };
    if registry_of(partition.name()).is_some() {
        copy_issued_name(admin, partition, line).await?;
    } else if let Some(site) = usable(&line.site) {
        unless_forbidden(partition.create(site).await)?;
    }
    let (expiry, pin) = (line.expiry(), usable(&line.pinned));
    if expiry.is_none() && pin.is_none() {
        return Ok(());
    }
    let is_pinned = match partition.locate().await {
        Ok(location) if location.bytes > 0 => return Ok(()),
        Ok(location) => location.pinned.is_some(),
        Err(error) if error.reason() == Reason::NoSuchPartition => false,
        Err(error) => return Err(error),
    };
    if let Some(expiry) = expiry {
        with_fresh_ids(admin, async || partition.expire(Some(time_left(expiry))).await).await?;
    }
    match pin.filter(|_| !is_pinned) {
        Some(site) => {
            unless_forbidden(partition.create(&site).await)?;
            unless_forbidden(partition.pin(site).await)
        }
        None => Ok(()),
    }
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
fn transactions(keys: BTreeMap<Bytes, Held>) -> Vec<(Transaction, usize)> {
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
