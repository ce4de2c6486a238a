//! Imports JSON lines.
//!
//! Unlike a restore, an import is made of ordinary writes: it adds to what is there, and the partitions
//! stay in use. So a partition's own line counts only while the partition has no keys, and is applied
//! before them, where a second run will find it done.
//!
//! **The rule: no write revives a partition that has expired,** since it would then live for ever.
//! So each write depends on a key that is there, but for the first of a partition that is far from its end.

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

use crate::cut::Name;
use crate::image::{Expiry, Held, Image};
use crate::lines::{Line, origin, parse};
use crate::loader::{Loader, PART_BYTES, hash, usable_sites};
use crate::sites::Sites;
use crate::source::has_ended;
use crate::target::refuse_losses;
use crate::transfers::{self, Delivery, End, Records};
use crate::{Admin, Copied};

/// An import reads this much, and writes it all before it reads on.
const WINDOW_BYTES: usize = 1 << 20;
/// One less than the most actions that a transaction may have.
const KEYS_PER_WRITE: usize = 255;
/// A partition with less time than this may expire before a write that is sent now arrives.
const NEAR: Duration = Duration::from_secs(600);
/// What the first write to such a partition depends on, and deletes.
const FIRST_WITNESS: &str = "~transfer/import";
/// How many keys are read to find one that lasts.
const WITNESSES: u32 = 16;

/// What one window has of one partition.
#[derive(Default)]
struct Batch {
    /// The partition's own line.
    line: Option<Line>,
    keys: BTreeMap<Bytes, Held>,
    /// The expiry in its line, which may have been in an earlier window.
    life: Option<Expiry>,
}

/// Writes every key of `input`. Of two lines for one key, the later wins. Unless `accept_loss` is set, it
/// writes no record of a transfer if the input has only one end of any.
pub async fn import(
    admin: &Admin,
    keyspace: &str,
    input: impl BufRead,
    accept_loss: bool,
) -> Result<Copied> {
    admin.now(keyspace).await?;
    let (lives, left_out, sites, copied) = Default::default();
    let mut importer = Importer { admin, keyspace, lives, left_out, sites, copied };
    // Only the end of the input shows which transfers have both their records in it.
    let (mut lines, mut records) = (parse(input).peekable(), Records::default());
    while lines.peek().is_some() {
        let (mut window, mut bytes) = (BTreeMap::<Bytes, Batch>::new(), 0);
        while let Some(parsed) = lines.next_if(|_| bytes < WINDOW_BYTES) {
            let (line, size) = parsed?;
            bytes += size;
            window.entry(line.partition.0.clone()).or_default().add(line);
        }
        window.iter_mut().for_each(|(name, batch)| batch.hold_back(name, &mut records));
        if lines.peek().is_none() && !accept_loss {
            refuse_lone("no record of a transfer was copied", &records)?;
        }
        importer.write(window).await?;
    }
    importer.write_records(pair(&records)).await?;
    let Importer { left_out, sites, copied, .. } = importer;
    Ok(Copied { left_out: Vec::from_iter(left_out), unpinned: sites.finish(), ..copied })
}

/// Reads all of `input`, and fails where [`import`] would. It needs no cluster.
pub fn check_import(input: impl BufRead, accept_loss: bool) -> Result<()> {
    let mut records = Records::default();
    for parsed in parse(input) {
        let (line, mut batch) = (parsed?.0, Batch::default());
        let name = line.partition.0.clone();
        batch.add(line);
        batch.hold_back(&name, &mut records);
    }
    if accept_loss { Ok(()) } else { refuse_lone("nothing was changed", &records) }
}

/// Each item stays in a parcel. A second run could not tell one that the first had delivered from a key in its way.
fn pair(records: &Records) -> Delivery {
    records.deliver(&BTreeSet::new(), |_| false)
}

fn refuse_lone(state: &str, records: &Records) -> Result<()> {
    refuse_losses(state, &Vec::from_iter(pair(records).lone.iter().map(End::to_string)))
}

struct Importer<'a> {
    admin: &'a Admin,
    keyspace: &'a str,
    /// A partition's keys may go on in later windows.
    lives: BTreeMap<Bytes, Expiry>,
    left_out: BTreeSet<String>,
    sites: Sites,
    copied: Copied,
}

impl Importer<'_> {
    async fn write_records(&mut self, Delivery { edits, lone }: Delivery) -> Result<()> {
        let mut window = BTreeMap::<Bytes, Batch>::new();
        let mut put = |name: &Name, key, value| {
            window
                .entry(name.partition.clone())
                .or_default()
                .keys
                .insert(key, Held { value, expiry: None });
        };
        for End { at, key, record } in lone {
            let item = key.item(&record);
            put(&at, item.key, item.value);
            if record.keyspace != self.keyspace {
                *self.copied.stray_transfers.entry(record.keyspace).or_default() += 1;
            }
        }
        for (at, edits) in edits {
            let partition = self.admin.client.partition(self.keyspace, at.partition.clone());
            for (key, value) in edits {
                match value {
                    Some(value) => put(&at, key, value),
                    // The keyspace that was exported may still have the pair.
                    None if *at.keyspace == *self.keyspace => {
                        let delete = Transaction::new().if_exists(key.clone()).delete(key);
                        match apply(self.admin, &partition, delete).await {
                            Err(error) if !has_ended(&error) => {
                                bail!("cannot write to {partition:?}: {error}")
                            }
                            _ => {}
                        }
                    }
                    None => {}
                }
            }
        }
        self.write(window).await
    }

    async fn write(&mut self, mut window: BTreeMap<Bytes, Batch>) -> Result<()> {
        let Self { admin, keyspace, ref mut lives, ref mut left_out, ref sites, ref mut copied } =
            *self;
        let now_ms = admin.clock.now().ms;
        let is_live = |expiry: Option<Expiry>| expiry.is_none_or(|it| it.left_ms(now_ms) > 0);
        window.retain(|name, Batch { line, keys, life }| {
            match line.as_ref().map(Line::expiry) {
                Some(Some(expiry)) => _ = lives.insert(name.clone(), expiry),
                Some(None) => _ = lives.remove(name),
                None => {}
            }
            *life = lives.get(name).copied();
            let (all, is_kept) = (keys.len(), is_live(*life));
            keys.retain(|_, held| is_kept && is_live(held.expiry));
            copied.expired += (all - keys.len()) as u64;
            is_kept
        });
        let load = async |(name, batch): (Bytes, Batch)| {
            let (partition, keys) = (admin.client.partition(keyspace, name), batch.keys.len());
            (batch.load(admin, sites, &partition).await, partition, keys as u64)
        };
        let mut loads = stream::iter(window).map(&load).buffer_unordered(admin.pace.parallel);
        while let Some((written, partition, keys)) = loads.next().await {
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
        Ok(())
    }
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

    /// Moves the tickets and parcels to `records`. No line names its keyspace, but both halves of a pair do.
    fn hold_back(&mut self, name: &Bytes, records: &mut Records) {
        self.keys.retain(|key, held| {
            let Some((key, record)) = transfers::parse(key, held) else { return true };
            let at = Name { keyspace: record.keyspace.as_str().into(), partition: name.clone() };
            records.add(at, key, record);
            false
        });
    }

    /// Returns how many keys it wrote. The rest came too late.
    async fn load(self, admin: &Admin, sites: &Sites, partition: &Partition) -> Result<u64, Error> {
        let mut is_new = match &self.line {
            Some(line) => set_up(admin, sites, partition, line).await?,
            None => false,
        };
        let mut keys = Vec::from_iter(self.keys);
        keys.sort_by_key(|(_, held)| held.expiry.map(|it| Reverse(it.at_ms)));
        let (count, mut due) = (keys.len(), transactions(admin, keys));
        let Some(expiry) = self.life else {
            return write_all(admin, partition, due, None).await.map(|_| count as u64);
        };
        while is_new || !due.is_empty() && !time_left(admin, expiry).is_zero() {
            let witness =
                if std::mem::take(&mut is_new) { None } else { find_witness(partition).await? };
            if witness.is_some() {
                due = write_all(admin, partition, due, witness).await?;
            } else if begin_life(admin, partition, expiry, due.first()).await? {
                drop(due.remove(0));
            }
        }
        Ok((count - due.iter().map(|(it, _)| it.actions.len()).sum::<usize>()) as u64)
    }
}

async fn find_witness(partition: &Partition) -> Result<Option<Bytes>, Error> {
    let items = partition.scan("").limit(WITNESSES).await?.items.into_iter();
    // A run that was stopped may have left that one without the expiry.
    let items = items.filter(|it| it.key != FIRST_WITNESS);
    Ok(items.max_by_key(|it| it.expires_at_ms.unwrap_or(u64::MAX)).map(|it| it.key))
}

/// Returns the writes that found their `witness` gone.
async fn write_all(
    admin: &Admin,
    partition: &Partition,
    writes: Vec<(Transaction, usize)>,
    witness: Option<Bytes>,
) -> Result<Vec<(Transaction, usize)>, Error> {
    let write = async |(puts, bytes): (Transaction, usize)| {
        admin.pay(bytes).await;
        let guarded = witness.iter().cloned().fold(puts.clone(), Transaction::if_exists);
        Ok::<_, Error>((!apply(admin, partition, guarded).await?).then_some((puts, bytes)))
    };
    Ok(try_join_all(writes.into_iter().map(write)).await?.into_iter().flatten().collect())
}

/// Gives an empty partition its expiry and then its `first` keys, and returns whether those came in time.
/// From then on the expiry is the clients' to change.
async fn begin_life(
    admin: &Admin,
    partition: &Partition,
    expiry: Expiry,
    first: Option<&(Transaction, usize)>,
) -> Result<bool, Error> {
    let expire =
        with_fresh_ids(admin, async || partition.expire(Some(time_left(admin, expiry))).await);
    let Some((puts, bytes)) = first.cloned() else { return expire.await.map(|_| false) };
    admin.pay(bytes).await;
    let is_far = || time_left(admin, expiry) > NEAR + admin.client.timeout();
    if is_far() {
        expire.await?;
        return Ok(is_far() && apply(admin, partition, puts).await?);
    }
    apply(
        admin,
        partition,
        Transaction::new().put_for(FIRST_WITNESS, "", time_left(admin, expiry)),
    )
    .await?;
    expire.await?;
    apply(admin, partition, puts.if_exists(FIRST_WITNESS).delete(FIRST_WITNESS)).await
}

async fn apply(admin: &Admin, partition: &Partition, write: Transaction) -> Result<bool, Error> {
    Ok(with_fresh_ids(admin, async || partition.transact(write.clone()).await).await?.applied)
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
    if line.expiry().is_none() && line.pinned.is_none() {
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
    } else if let Some(site) = line.pinned.as_ref().filter(|_| !is_pinned) {
        sites.pass_over(admin, partition.name(), site);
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
    loader.load(&image).await.map(drop)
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
fn transactions(admin: &Admin, keys: Vec<(Bytes, Held)>) -> Vec<(Transaction, usize)> {
    let mut all = Vec::<(Transaction, usize)>::new();
    for (key, Held { value, expiry }) in keys {
        let has_room = |(it, bytes): &mut (Transaction, usize)| {
            it.actions.len() < KEYS_PER_WRITE && *bytes < PART_BYTES
        };
        let (transaction, bytes) = all.pop_if(has_room).unwrap_or_default();
        let bytes = bytes + key.len() + value.len();
        all.push(match expiry {
            Some(expiry) => (transaction.put_for(key, value, time_left(admin, expiry)), bytes),
            None => (transaction.put(key, value), bytes),
        });
    }
    all
}

fn time_left(admin: &Admin, expiry: Expiry) -> Duration {
    Duration::from_millis(expiry.left_ms(admin.clock.now().ms))
}
