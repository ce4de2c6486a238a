//! Exports a keyspace as JSON lines, and imports such lines.
//!
//! A line with a `key` is that key. A line without one describes its partition. Bytes are written as
//! the HTTP API writes them. Unlike a restore, an import is made of ordinary writes: it adds to what
//! is there, and the partitions stay in use.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::io::{BufRead, Write};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail};
use bytes::Bytes;
use edgeward_client::api::json;
use edgeward_client::{Error, Partition, Reason, Transaction};
use futures_util::future::try_join_all;
use futures_util::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};

use crate::Admin;
use crate::format::{Held, Image};
use crate::restore::{PART_BYTES, usable_sites};
use crate::take::{Source, unix_ms};

/// An import reads this much, and writes it all before it reads on.
const WINDOW_BYTES: usize = 1 << 20;
/// The most actions that a transaction may have.
const KEYS_PER_WRITE: usize = 256;

/// How much was exported or imported.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct Copied {
    /// The keys that were written.
    pub keys: u64,
    /// The keys that an import left out, because their time had run out.
    pub expired: u64,
}

#[derive(Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Line {
    partition: Text,
    #[serde(skip_serializing_if = "Option::is_none")]
    key: Option<Text>,
    #[serde(skip_serializing_if = "Option::is_none")]
    value: Option<Text>,
    #[serde(skip_serializing_if = "Option::is_none")]
    site: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pinned: Option<String>,
    /// The key's, or else the partition's.
    #[serde(skip_serializing_if = "Option::is_none")]
    expires_at_ms: Option<u64>,
}

/// Bytes, as plain text if they are UTF-8 and otherwise as `{"base64": ...}`.
#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(into = "serde_json::Value", try_from = "serde_json::Value")]
struct Text(Bytes);

impl From<Text> for serde_json::Value {
    fn from(text: Text) -> Self {
        json::write_bytes(&text.0)
    }
}

impl TryFrom<serde_json::Value> for Text {
    type Error = &'static str;

    fn try_from(value: serde_json::Value) -> Result<Self, Self::Error> {
        json::read_bytes(&value).map(Self).ok_or("expected a string, or {\"base64\": \"...\"}")
    }
}

/// Writes the named partitions in the order given, each as it was at one version.
pub async fn export(
    admin: &Admin,
    keyspace: &str,
    names: &[Bytes],
    out: &mut dyn Write,
) -> Result<Copied> {
    let (mut copied, done) = (Copied::default(), Cell::new(0));
    let mut rest = names;
    while let Some(chunk) =
        rest.split_off(..admin.pages_at_once().min(rest.len())).filter(|it| !it.is_empty())
    {
        let sources: Vec<_> = chunk.iter().map(|name| Source::new(admin, keyspace, name)).collect();
        let firsts = try_join_all(sources.iter().map(async |it| found(it, it.first_page().await)));
        for (source, first) in sources.iter().zip(firsts.await?) {
            let whole = match first {
                Some(page) if page.next.is_some() => found(source, source.read_large().await)?,
                small => small,
            };
            if let Some(page) = whole.filter(|page| !page.deleted) {
                copied.keys += page.items.len() as u64;
                write_image(Image::of(source.name().clone(), 0, page), out)?;
            }
            admin.count(&done, names.len() as u64);
        }
    }
    out.flush()?;
    Ok(copied)
}

/// `None` for a partition that has been deleted, and has retired since it was listed.
fn found<T>(source: &Source, result: Result<T, Error>) -> Result<Option<T>> {
    match result {
        Err(error) if error.reason() == Reason::NoSuchPartition => Ok(None),
        Err(error) => bail!("cannot read {}: {error}", source.name().escape_ascii()),
        Ok(page) => Ok(Some(page)),
    }
}

fn write_image(image: Image, out: &mut dyn Write) -> std::io::Result<()> {
    let Image { name, site, pinned, expires_at_ms, keys, .. } = image;
    let blank = || Line { partition: Text(name.clone()), ..Line::default() };
    let keys = keys.into_iter().map(|(key, Held { value, expires_at_ms })| Line {
        key: Some(Text(key)),
        value: Some(Text(value)),
        expires_at_ms,
        ..blank()
    });
    for line in
        [Line { site: Some(site), pinned, expires_at_ms, ..blank() }].into_iter().chain(keys)
    {
        serde_json::to_writer(&mut *out, &line)?;
        out.write_all(b"\n")?;
    }
    Ok(())
}

/// Checks the form of every line, and changes nothing.
pub fn check_lines(input: impl BufRead) -> Result<()> {
    parse(input).try_for_each(|line| line.map(drop))
}

/// Writes every key of `input`. Of two lines for one key, the later wins.
pub async fn import(admin: &Admin, keyspace: &str, input: impl BufRead) -> Result<Copied> {
    let (mut lines, mut copied) = (parse(input).peekable(), Copied::default());
    while lines.peek().is_some() {
        let (mut window, mut bytes) = (BTreeMap::<Bytes, Image>::new(), 0);
        while let Some(parsed) = lines.next_if(|_| bytes < WINDOW_BYTES) {
            let (line, size) = parsed?;
            bytes += size;
            line.add_to(&mut window);
        }
        let (now_ms, mut writes) = (unix_ms(), Vec::new());
        for (name, image) in &mut window {
            let mut keys: BTreeMap<_, _> = image.keys.drain(..).collect();
            let all = keys.len() as u64;
            keys.retain(|_, held| held.expires_at_ms.is_none_or(|at_ms| at_ms > now_ms));
            copied.keys += keys.len() as u64;
            copied.expired += all - keys.len() as u64;
            writes.push((admin.client.partition(keyspace, name.clone()), &*image, keys));
        }
        let load = async |(partition, image, keys): (Partition, &Image, _)| {
            let loaded = load(admin, &partition, image, keys).await;
            loaded.map_err(|error| anyhow!("cannot write to {partition:?}: {error}"))
        };
        stream::iter(writes).map(Ok).try_for_each_concurrent(admin.pace.parallel, load).await?;
    }
    Ok(copied)
}

/// Each line that is not blank, with its size.
fn parse(input: impl BufRead) -> impl Iterator<Item = Result<(Line, usize)>> {
    let parse_one = |text: std::io::Result<String>| {
        let text = text?;
        let line: Line = serde_json::from_str(&text)?;
        match (&line.key, &line.value, line.site.as_ref().or(line.pinned.as_ref())) {
            (Some(_), Some(_), None) | (None, None, _) => Ok((line, text.len())),
            _ => bail!("a line has either a key and a value, or else a site or a pin"),
        }
    };
    let lines = input.lines().zip(1..);
    let filled = lines.filter(|(text, _)| !text.as_ref().is_ok_and(|it| it.trim().is_empty()));
    filled.map(move |(text, number)| parse_one(text).with_context(|| format!("in line {number}")))
}

impl Line {
    fn add_to(self, images: &mut BTreeMap<Bytes, Image>) {
        let Self { partition, key, value, site, pinned, expires_at_ms } = self;
        let image = images.entry(partition.0).or_default();
        if let Some((key, value)) = key.zip(value) {
            image.keys.push((key.0, Held { value: value.0, expires_at_ms }));
        } else {
            (image.site, image.pinned) = (site.unwrap_or_default(), pinned);
            image.expires_at_ms = expires_at_ms;
        }
    }
}

/// A site that this cluster lacks, or that the keyspace may not use, is ignored.
async fn load(
    admin: &Admin,
    partition: &Partition,
    image: &Image,
    keys: BTreeMap<Bytes, Held>,
) -> Result<(), Error> {
    let sites = usable_sites(&admin.client.topology().zones);
    let unless_forbidden = |placed: Result<_, Error>| match placed {
        Err(error) if error.reason() != Reason::CannotPlace => Err(error),
        _ => Ok(()),
    };
    if sites.contains(&image.site) {
        unless_forbidden(partition.create(&image.site).await)?;
    }
    let write = async |(transaction, bytes)| {
        admin.pay(bytes).await;
        partition.transact(transaction).await
    };
    try_join_all(transactions(keys).into_iter().map(write)).await?;
    if let Some(at_ms) = image.expires_at_ms {
        partition.expire(Some(time_until(at_ms))).await?;
    }
    match image.pinned.as_ref().filter(|site| sites.contains(site)) {
        Some(site) => unless_forbidden(partition.pin(site).await),
        None => Ok(()),
    }
}

/// Puts of all the keys, each with the bytes that it carries.
fn transactions(keys: BTreeMap<Bytes, Held>) -> Vec<(Transaction, usize)> {
    let mut all = Vec::<(Transaction, usize)>::new();
    for (key, Held { value, expires_at_ms }) in keys {
        let has_room = |(it, bytes): &mut (Transaction, usize)| {
            it.actions.len() < KEYS_PER_WRITE && *bytes < PART_BYTES
        };
        let (transaction, bytes) = all.pop_if(has_room).unwrap_or_default();
        let bytes = bytes + key.len() + value.len();
        all.push(match expires_at_ms {
            Some(at_ms) => (transaction.put_for(key, value, time_until(at_ms)), bytes),
            None => (transaction.put(key, value), bytes),
        });
    }
    all
}

fn time_until(at_ms: u64) -> Duration {
    Duration::from_millis(at_ms.saturating_sub(unix_ms()))
}
