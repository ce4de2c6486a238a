//! A keyspace's **trail**: the records of its feed, in a folder beside its backups. These files are stored.
//!
//! Each file is one write of a recorder, in a folder for its hour. Records may repeat. Nothing lists the files, since
//! each record says by its version whether any before it is missing.

use std::collections::BTreeMap;
use std::ops::Range;
use std::pin::pin;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use edgeward_client::api::feed_record::Event;
use edgeward_client::api::{FeedRecord, FeedResponse};
use futures_util::{StreamExt, TryStreamExt, stream};
use prost::Message;
use serde::{Deserialize, Serialize};

use crate::clock::unix_ms;
use crate::replay::copy;
use crate::{Backup, Erasures, Manifest, Place};

const SUFFIX: &str = "-followed";
const LABEL: &str = "recorder.json";
/// A file has this, the BLAKE3 hash of the rest, and a [`FeedResponse`].
const MAGIC: &[u8] = b"edgeward trail 1\n";
/// How far a recorder's clock may be behind that of whoever takes a backup.
const SKEW_MS: u64 = 600_000;
const HOUR_MS: u64 = 3_600_000;
const READS_AT_ONCE: usize = 16;

/// The trail of one keyspace of one cluster.
pub struct Trail {
    pub(crate) place: Place,
}

/// Each trail has a group of its own, so that recorders in two locations never share the changes.
#[derive(Serialize, Deserialize)]
pub(crate) struct Label {
    pub(crate) group: String,
    /// It is owed every change from this time on. Absent until the group is known to exist.
    pub(crate) since_ms: Option<u64>,
}

impl Trail {
    pub(crate) fn new(root: &Place, keyspace: &str, cluster_id: &str) -> Self {
        Self { place: root.child(&format!("{keyspace}-{cluster_id}{SUFFIX}")) }
    }

    /// `None` if that is no trail's name.
    pub fn at(place: &Place) -> Option<Self> {
        place.file_name().ends_with(SUFFIX).then(|| Self { place: place.clone() })
    }

    /// Those in a location. If they are of several clusters, it takes the ones of that which `identify` gives.
    pub async fn all_in(
        root: &Place,
        identify: impl AsyncFnOnce(&str) -> Result<String>,
    ) -> Result<Vec<Self>> {
        let mut all = Vec::from_iter(root.children().await?.iter().filter_map(Self::at));
        ensure!(
            !all.is_empty(),
            "{root} has no continuous backup. Give what `edgeward backup follow` has as --to"
        );
        if all.iter().any(|it| it.cluster_id() != all[0].cluster_id()) {
            let id = identify(all[0].keyspace()).await?;
            all.retain(|it| it.cluster_id() == id);
            ensure!(!all.is_empty(), "{root} has continuous backups of several other clusters");
        }
        Ok(all)
    }

    /// The one that it follows.
    pub fn keyspace(&self) -> &str {
        self.names().0
    }

    pub(crate) fn cluster_id(&self) -> &str {
        self.names().1
    }

    fn names(&self) -> (&str, &str) {
        let both = self.place.file_name().strip_suffix(SUFFIX).unwrap_or_default();
        both.rsplit_once('-').unwrap_or_default()
    }

    /// The newest complete backup beside it that it is meant to go on from, and that `suits`.
    pub(crate) async fn base(&self, suits: impl Fn(&Manifest) -> bool) -> Result<Option<Backup>> {
        Ok(Self::bases(&[self], suits).await?.and_then(|mut it| it.pop()))
    }

    /// The same for each of the trails of one location, in their order and all of one cut.
    pub(crate) async fn bases(
        trails: &[&Self],
        suits: impl Fn(&Manifest) -> bool,
    ) -> Result<Option<Vec<Backup>>> {
        let (Some(first), mut starts_ms) = (trails.first(), Vec::new()) else { return Ok(None) };
        for trail in trails {
            starts_ms.push(trail.label().await?.and_then(|it| it.since_ms).unwrap_or(u64::MAX));
        }
        let is_base = |at: usize, it: &Manifest| {
            let (keyspace, cluster_id) = trails[at].names();
            (it.keyspace == keyspace && it.cluster_id.as_deref() == Some(cluster_id))
                && (it.salvaged.is_none() && it.missing.is_empty())
                && (it.started_ms >= starts_ms[at] && suits(it))
        };
        // Their names have their times.
        for place in first.place.siblings().await?.into_iter().rev() {
            if place.file_name().starts_with(first.keyspace())
                && let Ok(Some(backup)) = Backup::find(place).await
                && is_base(0, &backup.manifest)
            {
                let mut cut =
                    if trails.len() > 1 { backup.rest_of_cut().await.0 } else { Vec::new() };
                cut.push(backup);
                let take = |at| cut.extract_if(.., |it| is_base(at, &it.manifest)).next();
                if let Some(bases) = (0..trails.len()).map(take).collect() {
                    return Ok(Some(bases));
                }
            }
        }
        Ok(None)
    }

    pub(crate) async fn label(&self) -> Result<Option<Label>> {
        let label = self.place.read(LABEL).await?.map(|it| serde_json::from_slice(&it));
        label.transpose().with_context(|| format!("cannot use {}/{LABEL}", self.place))
    }

    pub(crate) async fn set_label(&self, label: &Label) -> Result<()> {
        self.place.write(LABEL, serde_json::to_vec(label)?.into()).await
    }

    /// They are durable on return.
    pub(crate) async fn append(&self, records: Vec<FeedRecord>) -> Result<()> {
        let body = FeedResponse { records, ..FeedResponse::default() }.encode_to_vec();
        let (now_ms, bytes) = (unix_ms(), [MAGIC, blake3::hash(&body).as_bytes(), &body].concat());
        let file = format!("{now_ms:015}-{:08x}", rand::random::<u32>());
        self.place.child(&hour_of(now_ms)).write(&file, bytes.into()).await
    }

    /// When its last file was written.
    pub async fn end_ms(&self) -> Result<Option<u64>> {
        for hour in self.place.children().await?.iter().rev() {
            if let Some(last_ms) = hour.files().await?.iter().filter_map(|it| time_of(it)).max() {
                return Ok(Some(last_ms));
            }
        }
        Ok(None)
    }

    /// Shows each record, with the time of its file, oldest file first. It reads those that may have something which
    /// a backup from the start of `times_ms` lacks, up to the end. `progress` is told how many it has read, and of how many.
    pub(crate) async fn visit(
        &self,
        times_ms: Range<u64>,
        progress: impl Fn(u64, u64),
        mut visit: impl FnMut(u64, FeedRecord),
    ) -> Result<()> {
        let (times_ms, mut files) =
            (times_ms.start.saturating_sub(SKEW_MS)..times_ms.end, Vec::new());
        for hour in self.place.children().await? {
            if *hour.file_name() >= *hour_of(times_ms.start) {
                let timed =
                    hour.files().await?.into_iter().filter_map(|it| Some((time_of(&it)?, it)));
                let wanted = timed.filter(|(time_ms, _)| times_ms.contains(time_ms));
                files.extend(wanted.map(|(time_ms, file)| (time_ms, hour.clone(), file)));
            }
        }
        let read = async |(time_ms, hour, file): (u64, Place, String)| {
            let records = hour.read(&file).await?.as_ref().map(decode).transpose();
            records.map(|it| (time_ms, it.unwrap_or_default())).with_context(|| {
                format!("{hour}/{file} is damaged. Move it away, to go on without its changes")
            })
        };
        let (total, mut done) = (files.len() as u64, 0);
        let mut files = pin!(stream::iter(files).map(read).buffered(READS_AT_ONCE));
        while let Some((time_ms, records)) = files.try_next().await? {
            records.into_iter().for_each(|it| visit(time_ms, it));
            done += 1;
            progress(done, total);
        }
        Ok(())
    }

    /// What it has of one partition from a time on, in order and with no repeats.
    pub async fn history(
        &self,
        partition: &[u8],
        times_ms: Range<u64>,
        progress: impl Fn(u64, u64),
    ) -> Result<Vec<FeedRecord>> {
        let (mut found, mut erasures) = (BTreeMap::new(), Erasures::default());
        if let Some(root) = self.place.parent() {
            erasures.add_from(&Erasures::place(&root, self.keyspace(), self.cluster_id())).await?;
        }
        let keep = |file_ms, it: FeedRecord| {
            let time_ms = if it.time_ms == 0 { file_ms } else { it.time_ms };
            if it.partition == partition
                && times_ms.contains(&time_ms)
                && !erasures.took(partition, it.version)
            {
                let is_timeless = matches!(it.event(), Event::Gap | Event::State);
                let place = (it.version, it.step, is_timeless, it.event, copy(&it.start));
                // Or it would keep the whole file that it came in.
                found.entry(place).or_insert_with(|| it.encode_to_vec());
            }
        };
        self.visit(times_ms.start..u64::MAX, progress, keep).await?;
        Ok(found.into_values().map(|it| FeedRecord::decode(&it[..])).collect::<Result<_, _>>()?)
    }

    /// Reads every file, and returns the number of records.
    pub async fn verify(&self) -> Result<u64> {
        ensure!(self.label().await?.is_some(), "{} has no {LABEL}", self.place);
        let mut count = 0;
        self.visit(0..u64::MAX, |_, _| {}, |_, _| count += 1).await.map(|()| count)
    }

    /// Deletes the hours that a backup from `started_ms` has no use for, and returns them.
    pub(crate) async fn prune(&self, started_ms: u64) -> Result<Vec<Place>> {
        let (first, mut hours) =
            (hour_of(started_ms.saturating_sub(SKEW_MS)), self.place.children().await?);
        hours.retain(|it| it.file_name().len() == first.len() && *it.file_name() < *first);
        for hour in &hours {
            hour.clear("").await?;
        }
        Ok(hours)
    }
}

/// Such as `20270101T04`.
fn hour_of(unix_ms: u64) -> String {
    let start = UNIX_EPOCH + Duration::from_millis(unix_ms / HOUR_MS * HOUR_MS);
    humantime::format_rfc3339_seconds(start).to_string()[..13].replace('-', "")
}

fn time_of(file: &str) -> Option<u64> {
    file.split_once('-').filter(|(_, random)| random.len() == 8)?.0.parse().ok()
}

fn decode(bytes: &Bytes) -> Result<Vec<FeedRecord>> {
    let rest = bytes.strip_prefix(MAGIC).and_then(|it| it.split_first_chunk());
    let (hash, body) = rest.context("it has no known format")?;
    ensure!(blake3::hash(body) == *hash, "it fails its checksum");
    Ok(FeedResponse::decode(bytes.slice_ref(body))?.records)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn it_keeps_what_a_backup_may_lack_and_notices_damage() -> Result<()> {
        let folder = tempfile::tempdir()?;
        let trail = Trail::new(&Place::open(&folder.path().to_string_lossy())?, "local", "ours");
        trail.set_label(&Label { group: "it".into(), since_ms: None }).await?;
        assert_eq!((trail.names(), trail.end_ms().await?), (("local", "ours"), None));
        trail.append(vec![FeedRecord::default(); 2]).await?;
        let end_ms = trail.end_ms().await?.expect("it has a file");
        for (started_ms, records) in [(end_ms + SKEW_MS, 2), (end_ms + SKEW_MS + 1, 0)] {
            let mut count = 0;
            trail.visit(started_ms..u64::MAX, |_, _| {}, |_, _| count += 1).await?;
            assert_eq!(count, records);
        }
        assert!(trail.prune(end_ms + SKEW_MS).await?.is_empty());
        assert_eq!(trail.verify().await?, 2);

        let hour = trail.place.child(&hour_of(end_ms));
        let file = hour.files().await?.remove(0);
        let bytes = hour.read(&file).await?.expect("it was listed");
        hour.write(&file, bytes.slice(..bytes.len() - 2)).await?;
        assert!(trail.verify().await.is_err());
        assert_eq!(trail.prune(end_ms + SKEW_MS + HOUR_MS).await?.len(), 1);
        assert_eq!(trail.verify().await?, 0);
        Ok(())
    }
}
