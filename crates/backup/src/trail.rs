//! A keyspace's **trail**: the records of its feed, in a folder beside its backups. These files are stored.
//!
//! Each file is one write of a recorder, in a folder for its hour. Records may repeat. Nothing lists the files, since
//! each record says by its version whether any before it is missing.

use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use edgeward_client::api::{FeedRecord, FeedResponse};
use futures_util::{Stream, StreamExt, TryStreamExt, stream};
use prost::Message;
use serde::{Deserialize, Serialize};

use crate::Place;
use crate::clock::unix_ms;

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

    /// Each file that may have something which a backup from `started_ms` lacks, oldest first.
    pub(crate) async fn read(
        &self,
        started_ms: u64,
    ) -> Result<impl Stream<Item = Result<Vec<FeedRecord>>>> {
        let (since_ms, mut files) = (started_ms.saturating_sub(SKEW_MS), Vec::new());
        for hour in self.place.children().await? {
            if *hour.file_name() >= *hour_of(since_ms) {
                let wanted =
                    hour.files().await?.into_iter().filter(|it| time_of(it) >= Some(since_ms));
                files.extend(wanted.map(|file| (hour.clone(), file)));
            }
        }
        let read = async |(hour, file): (Place, String)| {
            let records = hour.read(&file).await?.as_ref().map(decode).transpose();
            records.map(Option::unwrap_or_default).with_context(|| {
                format!("{hour}/{file} is damaged. Move it away, to go on without its changes")
            })
        };
        Ok(stream::iter(files).map(read).buffered(READS_AT_ONCE))
    }

    /// Reads every file, and returns the number of records.
    pub async fn verify(&self) -> Result<u64> {
        ensure!(self.label().await?.is_some(), "{} has no {LABEL}", self.place);
        self.read(0).await?.try_fold(0, async |sum, it| Ok(sum + it.len() as u64)).await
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
        assert_eq!(trail.end_ms().await?, None);
        trail.append(vec![FeedRecord::default(); 2]).await?;
        let end_ms = trail.end_ms().await?.expect("it has a file");
        assert_eq!(trail.read(end_ms + SKEW_MS).await?.count().await, 1);
        assert_eq!(trail.read(end_ms + SKEW_MS + 1).await?.count().await, 0);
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
