//! A backup's files: segments of whole partitions, and a manifest with the hash of each.
//!
//! The manifest is written last, so a backup that has one is complete. Nothing in the files depends
//! on the cluster's shape, or on how nodes store their state.

use std::ops::Range;

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use edgeward_client::api;
use serde::{Deserialize, Serialize};

use crate::evidence::{Rank, rank};
use crate::{Damaged, Place};

pub(crate) const FORMAT: u32 = 3;
/// It has no cluster ID, and its images are [`OldImage`]s. It is read, but not written.
const OLD_FORMAT: u32 = 2;
const MANIFEST: &str = "manifest.json";
/// A segment ends with the partition that takes it past this.
const SEGMENT_BYTES: usize = 16 << 20;

/// What a backup holds. Times are in milliseconds since 1970.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
#[allow(missing_docs, reason = "the names say it")]
pub struct Manifest {
    pub format: u32,
    pub name: String,
    pub cluster: String,
    /// What tells that cluster from others of the same name, if it was known.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub cluster_id: Option<String>,
    pub keyspace: String,
    pub f_d: u32,
    pub f_z: u32,
    pub result_ttl_ms: u64,
    pub zones: Vec<String>,
    /// Every write that was acknowledged before this is in it, unless its partition is missing
    /// or the backup is salvaged.
    pub started_ms: u64,
    pub finished_ms: u64,
    /// The lost zone, if it holds only what other zones had of the partitions lost there.
    pub salvaged: Option<String>,
    pub partitions: u64,
    pub keys: u64,
    /// Of the segments.
    pub bytes: u64,
    /// The partitions that could not be read, with their names escaped.
    pub missing: Vec<String>,
    /// The BLAKE3 hash of each segment.
    pub segments: Vec<String>,
    /// What a salvage has saved of damaged replicas, apart from the segments.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub fragments: Vec<Fragment>,
}

/// What could be read of one damaged replica. It may be no state that its partition ever had, and could
/// hold half of a transaction if it were laid over a backup. So it is for an operator, and no restore uses it.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Fragment {
    /// Escaped.
    pub partition: String,
    /// Whose it is.
    pub replica: Damaged,
    /// The version that its keys are of, or zero if that is not known.
    pub version: u64,
    /// How many it has.
    pub keys: u64,
    /// The ranges whose keys may be missing or out of date, escaped: each from a key up to but not
    /// including another, or else to the last.
    pub gaps: Vec<(String, Option<String>)>,
    /// How many later slots the replica had, which only its pieces hold.
    pub unapplied: u64,
    /// The names and BLAKE3 hashes of two files: its keys as JSON lines, and its pieces.
    pub files: [(String, String); 2],
}

/// The manifest's file.
#[derive(Serialize, Deserialize)]
struct Sealed<T> {
    /// Of the manifest as compact JSON.
    blake3: String,
    manifest: T,
}

/// One partition, as it was at one version.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Image {
    pub(crate) name: Bytes,
    /// It has every write that was acknowledged before this. Zero for one that was salvaged.
    pub(crate) read_at_ms: u64,
    pub(crate) generation: u32,
    pub(crate) version: u64,
    /// How many of its last versions may never have been committed. Only a salvaged one has any.
    pub(crate) unsure: u64,
    /// The last ballot in which the node that gave it had accepted writes, if that is known.
    pub(crate) stamp: Option<Rank>,
    /// Only a salvaged backup has such images.
    pub(crate) is_deleted: bool,
    pub(crate) expiry: Option<Expiry>,
    pub(crate) issue_times: Vec<Range<u64>>,
    pub(crate) site: String,
    pub(crate) zone: String,
    pub(crate) pinned: Option<String>,
    /// In order.
    pub(crate) keys: Vec<(Bytes, Held)>,
}

/// What a key holds.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Held {
    pub(crate) value: Bytes,
    pub(crate) expiry: Option<Expiry>,
}

/// When a key or a partition expires.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Expiry {
    pub(crate) at_ms: u64,
    /// If it was set without an agreed time, it must also live this long once there is one.
    pub(crate) provisional_ttl_ms: Option<u64>,
}

/// An [`Image`] of [`OLD_FORMAT`].
#[derive(Deserialize)]
struct OldImage {
    name: Bytes,
    read_at_ms: u64,
    version: u64,
    expires_at_ms: Option<u64>,
    issue_times: Vec<Range<u64>>,
    site: String,
    zone: String,
    pinned: Option<String>,
    /// Each with its value and its expiry.
    keys: Vec<(Bytes, Bytes, Option<u64>)>,
}

/// A finished backup, whose manifest is sound.
pub struct Backup {
    /// Where it is.
    pub place: Place,
    /// What it holds.
    pub manifest: Manifest,
}

/// A backup that is being written.
pub(crate) struct Writer {
    place: Place,
    pub(crate) manifest: Manifest,
    segment: Vec<u8>,
}

impl Backup {
    /// `None` if there is no manifest, as for a backup that was never finished.
    pub async fn find(place: Place) -> Result<Option<Self>> {
        let Some(bytes) = place.read(MANIFEST).await? else { return Ok(None) };
        let manifest = unseal(&bytes).with_context(|| format!("cannot use {place}/{MANIFEST}"))?;
        Ok(Some(Self { place, manifest }))
    }

    /// Like [`Self::find`], for a backup that should be there.
    pub async fn open(place: Place) -> Result<Self> {
        let absent = format!(
            "{place} has no {MANIFEST}: it is no backup, or was never finished. \
             `edgeward backup list` shows the backups in a folder"
        );
        Self::find(place).await?.context(absent)
    }

    /// The salvages of `zone` in the same folder as one of `given`, of its keyspace and cluster, and
    /// begun after all that are of that keyspace, or after the first if those are all salvages. They may
    /// have the only copy of what was written off. Earlier ones may be of an earlier loss.
    pub async fn salvages_beside(given: &[Self], zone: &str) -> Result<Vec<Self>> {
        let mut found: Vec<Self> = Vec::new();
        for Self { place, manifest } in given {
            let same = || {
                given.iter().map(|it| &it.manifest).filter(|it| it.keyspace == manifest.keyspace)
            };
            let full_ms = same().filter(|it| it.salvaged.is_none()).map(|it| it.started_ms).max();
            let since_ms = full_ms.or_else(|| same().map(|it| it.started_ms).min()).unwrap_or(0);
            for place in place.siblings().await? {
                // A folder that cannot be used may be anything, and `lost salvage` can be run again.
                let Some(bytes) = place.read(MANIFEST).await? else { continue };
                let Ok(its) = unseal(&bytes) else { continue };
                if its.salvaged.as_deref() == Some(zone)
                    && (its.cluster_id.is_some() && its.cluster_id == manifest.cluster_id)
                    && (its.keyspace == manifest.keyspace && its.started_ms >= since_ms)
                    && given.iter().chain(&found).all(|it| it.manifest.name != its.name)
                {
                    found.push(Self { place, manifest: its });
                }
            }
        }
        Ok(found)
    }

    /// The manifest goes first, so that a backup which is half deleted never looks complete.
    pub(crate) async fn delete(place: &Place) -> Result<()> {
        place.clear(MANIFEST).await
    }

    /// Reads every byte, and checks it against the manifest.
    pub async fn verify(&self) -> Result<()> {
        self.verify_each(|_| {}).await
    }

    pub(crate) async fn verify_each(&self, mut visit: impl FnMut(&Image)) -> Result<()> {
        let (mut partitions, mut keys) = (0, 0);
        for number in 0..self.manifest.segments.len() {
            for image in self.segment(number).await? {
                (partitions, keys) = (partitions + 1, keys + image.keys.len() as u64);
                visit(&image);
            }
        }
        let is_whole = (partitions, keys) == (self.manifest.partitions, self.manifest.keys);
        ensure!(is_whole, "{} is damaged: it does not hold what its manifest says", self.place);
        for (file, hash) in self.manifest.fragments.iter().flat_map(|it| &it.files) {
            self.read(file, hash).await?;
        }
        Ok(())
    }

    /// Checks the hash each time, since the file may have changed since it was verified.
    pub(crate) async fn segment(&self, number: usize) -> Result<Vec<Image>> {
        let (place, file) = (&self.place, segment_name(number));
        let bytes = self.read(&file, &self.manifest.segments[number]).await?;
        let (mut images, mut rest) = (Vec::new(), &bytes[..]);
        while !rest.is_empty() {
            let unreadable = || format!("{place} is damaged: {file} cannot be decoded");
            let image;
            (image, rest) = match self.manifest.format {
                OLD_FORMAT => postcard::take_from_bytes::<OldImage>(rest)
                    .map(|(old, rest)| (old.into(), rest)),
                _ => postcard::take_from_bytes(rest),
            }
            .with_context(unreadable)?;
            images.push(image);
        }
        Ok(images)
    }

    async fn read(&self, file: &str, its_hash: &str) -> Result<Bytes> {
        let place = &self.place;
        let Some(bytes) = place.read(file).await? else {
            bail!("{place} is damaged: {file} is missing");
        };
        ensure!(hash(&bytes) == its_hash, "{place} is damaged: {file} fails its checksum");
        Ok(bytes)
    }
}

impl Writer {
    pub(crate) fn new(root: &Place, manifest: Manifest) -> Self {
        Self { place: root.child(&manifest.name), manifest, segment: Vec::new() }
    }

    pub(crate) async fn add(&mut self, image: &Image) -> Result<()> {
        postcard::to_io(image, &mut self.segment)?;
        self.manifest.partitions += 1;
        self.manifest.keys += image.keys.len() as u64;
        if self.segment.len() >= SEGMENT_BYTES { self.end_segment().await } else { Ok(()) }
    }

    /// Writes a file of the next fragment, and returns its name and its hash.
    pub(crate) async fn add_file(&self, kind: &str, bytes: Vec<u8>) -> Result<(String, String)> {
        let file = format!("fragment-{:06}-{kind}.jsonl", self.manifest.fragments.len());
        let hash = hash(&bytes);
        self.place.write(&file, bytes.into()).await.map(|()| (file, hash))
    }

    pub(crate) async fn finish(mut self) -> Result<Backup> {
        if !self.segment.is_empty() {
            self.end_segment().await?;
        }
        let Self { place, manifest, .. } = self;
        let sealed = Sealed { blake3: hash(&serde_json::to_vec(&manifest)?), manifest: &manifest };
        place.write(MANIFEST, serde_json::to_vec_pretty(&sealed)?.into()).await?;
        Ok(Backup { place, manifest })
    }

    async fn end_segment(&mut self) -> Result<()> {
        let bytes = Bytes::from(std::mem::take(&mut self.segment));
        let file = segment_name(self.manifest.segments.len());
        self.manifest.bytes += bytes.len() as u64;
        self.manifest.segments.push(hash(&bytes));
        self.place.write(&file, bytes).await
    }
}

impl Image {
    /// From one page of the partition, whose keys alone it has.
    pub(crate) fn of(name: Bytes, read_at_ms: u64, mut page: api::ExportPartitionResponse) -> Self {
        let api::PartitionSummary { version, expires_at_ms, provisional_ttl_ms, issue_times } =
            page.summary.take().unwrap_or_default();
        let key = |(at, item): (u32, api::Item)| {
            let expiry =
                Expiry::new(item.expires_at_ms, page.provisional_ttls_ms.get(&at).copied());
            (item.key, Held { value: item.value, expiry })
        };
        Self {
            name,
            read_at_ms,
            generation: page.generation,
            version,
            unsure: 0,
            stamp: page.stamp.map(|it| rank(Some(it))),
            is_deleted: page.deleted,
            expiry: Expiry::new(expires_at_ms, provisional_ttl_ms),
            issue_times: issue_times.iter().map(|it| it.start_ms..it.end_ms).collect(),
            site: page.site,
            zone: page.zone,
            pinned: page.pinned,
            keys: (0..).zip(page.items).map(key).collect(),
        }
    }
}

impl From<OldImage> for Image {
    fn from(old: OldImage) -> Self {
        let OldImage { name, read_at_ms, version, issue_times, site, zone, pinned, .. } = old;
        let key = |(key, value, at_ms)| (key, Held { value, expiry: Expiry::new(at_ms, None) });
        let (expiry, keys) =
            (Expiry::new(old.expires_at_ms, None), old.keys.into_iter().map(key).collect());
        Self {
            name,
            read_at_ms,
            version,
            expiry,
            issue_times,
            site,
            zone,
            pinned,
            keys,
            ..Self::default()
        }
    }
}

impl Expiry {
    pub(crate) fn new(at_ms: Option<u64>, provisional_ttl_ms: Option<u64>) -> Option<Self> {
        at_ms.map(|at_ms| Self { at_ms, provisional_ttl_ms })
    }

    /// How long it has left at `now_ms`.
    pub(crate) fn left_ms(self, now_ms: u64) -> u64 {
        self.at_ms.saturating_sub(now_ms).max(self.provisional_ttl_ms.unwrap_or(0))
    }
}

fn unseal(bytes: &[u8]) -> Result<Manifest> {
    let sealed: Sealed<serde_json::Value> =
        serde_json::from_slice(bytes).context("it is damaged")?;
    let format = &sealed.manifest["format"];
    ensure!(
        *format == FORMAT || *format == OLD_FORMAT,
        "it has format {format}, and this program knows only {OLD_FORMAT} and {FORMAT}"
    );
    let manifest: Manifest = serde_json::from_value(sealed.manifest).context("it is damaged")?;
    let is_sound = hash(&serde_json::to_vec(&manifest)?) == sealed.blake3;
    ensure!(is_sound, "it is damaged: it fails its checksum");
    Ok(manifest)
}

fn hash(bytes: &[u8]) -> String {
    blake3::hash(bytes).to_hex().to_string()
}

fn segment_name(number: usize) -> String {
    format!("segment-{number:06}")
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    #[tokio::test]
    async fn no_salvage_is_picked_up_that_is_older_than_all_that_was_given() -> Result<()> {
        let folder = tempfile::tempdir()?;
        let root = Place::open(&folder.path().to_string_lossy())?;
        for (started_ms, name) in (1..).zip(["earlier", "full", "first", "second"]) {
            let (salvaged, cluster_id) =
                ((name != "full").then(|| "oslo".into()), Some("id".into()));
            let blank = Manifest { format: FORMAT, name: name.into(), ..Manifest::default() };
            Writer::new(&root, Manifest { started_ms, salvaged, cluster_id, ..blank })
                .finish()
                .await?;
        }
        let all: [(_, &[&str]); 3] =
            [("full", &["first", "second"]), ("first", &["second"]), ("second", &[])];
        for (given, expected) in all {
            let given = Backup::open(root.child(given)).await?;
            let found = Backup::salvages_beside(&[given], "oslo").await?;
            let mut names: Vec<_> = found.iter().map(|it| &it.manifest.name).collect();
            names.sort();
            assert_eq!(names, expected);
        }
        Ok(())
    }

    #[tokio::test]
    async fn any_flipped_cut_or_missing_byte_is_noticed() -> Result<()> {
        let folder = tempfile::tempdir()?;
        let root = Place::open(&folder.path().to_string_lossy())?;
        let manifest = Manifest { format: FORMAT, name: "b".into(), ..Manifest::default() };
        let mut writer = Writer::new(&root, manifest);
        let keys =
            vec![("gold".into(), Held { value: "12".into(), expiry: Expiry::new(Some(5), None) })];
        let image = Image { name: "ada".into(), keys, ..Image::default() };
        writer.add(&image).await?;
        assert!(Backup::find(root.child("b")).await?.is_none());
        assert_eq!(writer.finish().await?.segment(0).await?, [image]);

        let verify = async || Backup::open(root.child("b")).await?.verify().await;
        for file in [MANIFEST, "segment-000000"] {
            let path = folder.path().join("b").join(file);
            let sound = fs::read(&path)?;
            for at in 0..sound.len() {
                let mut flipped = sound.clone();
                flipped[at] ^= 1;
                for damaged in [&flipped[..], &sound[..at]] {
                    fs::write(&path, damaged)?;
                    assert!(verify().await.is_err(), "byte {at} of {file}");
                }
            }
            fs::remove_file(&path)?;
            assert!(verify().await.is_err());
            fs::write(&path, sound)?;
            verify().await?;
        }
        Ok(())
    }
}
