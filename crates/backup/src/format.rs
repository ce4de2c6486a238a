//! A backup's files: segments of whole partitions, amendments to those, and a manifest with the hash of each.
//!
//! The manifest is written last, so a backup that has one is complete. Nothing in the files depends
//! on the cluster's shape, or on how nodes store their state.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use futures_util::{Stream, StreamExt, TryStreamExt, stream};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::amendment::{Amendment, Base};
use crate::image::{Image, Moment, OldImage, public_name};
use crate::{Damaged, Place};

/// Format 5 has no edition and no trade sums, and format 4 no moments. Format 3 has no amendments either, and is no consistent cut.
pub(crate) const FORMAT: u32 = 7;
/// It is written at level 4, where the cluster may yet go back to a release that reads no later one.
pub(crate) const FORMAT_WITHOUT_DATES: u32 = 6;
/// Likewise below level 4.
pub(crate) const FORMAT_WITHOUT_EDITIONS: u32 = 5;
const FIRST_FORMAT_WITH_MOMENTS: u32 = 5;
/// It has no cluster ID, and its images are [`OldImage`]s. It is read, but not written.
const OLD_FORMAT: u32 = 2;
const MANIFEST: &str = "manifest.json";
const LISTED: &str = "directory.jsonl";
/// What follows the keyspace in a backup's name: a time and a random number.
const STAMP_BYTES: usize = "20270101T040500Z-9f2c41d7".len();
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
    /// The keyspace's, such as `local@17`. A backup from below level 4 names none, and is of the first.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub edition: Option<String>,
    pub f_d: u32,
    pub f_z: u32,
    pub result_ttl_ms: u64,
    pub zones: Vec<String>,
    /// Every write that was acknowledged before this is in it, unless its partition is missing
    /// or the backup is salvaged.
    pub started_ms: u64,
    pub finished_ms: u64,
    /// Whether its times are known to be the cluster's agreed ones. Otherwise they may be any machine's.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub agreed_time: bool,
    /// Whether its edition was still the published one at its end, if that is known.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub serving: Option<bool>,
    /// The partitions that it lacks because they had ended may have applied requests whose IDs are up to this time.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub ended_ids_until_ms: Option<u64>,
    /// The lost zone, if it holds only what other zones had of the partitions lost there.
    pub salvaged: Option<String>,
    pub partitions: u64,
    /// Before the amendments.
    pub keys: u64,
    /// Of the segments and the amendments.
    pub bytes: u64,
    /// The partitions that could not be read, with their names escaped.
    pub missing: Vec<String>,
    /// The BLAKE3 hash of each segment.
    pub segments: Vec<String>,
    /// What a salvage has saved of damaged replicas, apart from the segments.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub fragments: Vec<Fragment>,
    /// The BLAKE3 hash of the file in which a salvage has the names that a lost directory's last copies list.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub listed: Option<String>,
    /// The BLAKE3 hash of each file of amendments, in order, with the segments that it amends.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub amendments: Vec<(String, BTreeSet<usize>)>,
    /// The backups of other keyspaces that make one cut with this one.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub cut_with: Vec<String>,
    /// The transfers under way whose other end is outside the cut.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub crossings: Vec<Crossing>,
    /// The partitions whose transfers could not be followed, and may be cut in two: escaped, and each
    /// after its keyspace and a slash.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub unsettled: Vec<String>,
    /// The partitions that are saved with no expiry, escaped, because below level 3 nothing showed which they had.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub without_expiry: Vec<String>,
}

/// A transfer of which a backup has only one end. Its names are escaped.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Crossing {
    /// The transfer's.
    pub id: String,
    /// The source, as `KEYSPACE/PARTITION`.
    pub from: String,
    /// The destination, likewise.
    pub to: String,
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

/// A finished backup, whose manifest is sound.
#[derive(Clone)]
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
    /// The segment of each partition that was added, and whether an amendment has deleted it.
    homes: BTreeMap<Bytes, (usize, bool)>,
    /// The next file of amendments, and the segments that it amends.
    amendments: (Vec<u8>, BTreeSet<usize>),
}

impl Manifest {
    /// Whether it lacks no partition, no step of a transfer, and no expiry.
    pub fn is_complete(&self) -> bool {
        self.missing.is_empty() && self.unsettled.is_empty() && self.without_expiry.is_empty()
    }

    /// Any edition that is restored from it refuses the IDs from before its start anyway.
    pub(crate) fn note_ended_ids(&mut self, until_ms: u64) {
        if self.format == FORMAT && until_ms > self.started_ms {
            self.ended_ids_until_ms = self.ended_ids_until_ms.max(Some(until_ms));
        }
    }

    /// A trail's files from before this time have nothing that it lacks.
    pub(crate) fn trail_from_ms(&self) -> u64 {
        if self.agreed_time { self.started_ms } else { 0 }
    }

    /// What to call its keyspace in requests, so that they reach no other edition.
    pub(crate) fn address(&self) -> &str {
        self.edition.as_ref().unwrap_or(&self.keyspace)
    }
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

    /// The backups in the same folder that make one cut with this one, and why the others cannot be had.
    pub(crate) async fn rest_of_cut(&self) -> (Vec<Self>, Vec<String>) {
        let (mut found, mut absent) = (Vec::new(), Vec::new());
        for name in &self.manifest.cut_with {
            match self.beside(name).await {
                Ok(backup) => found.push(backup),
                Err(error) => absent.push(format!("{error:#}")),
            }
        }
        (found, absent)
    }

    async fn beside(&self, name: &str) -> Result<Self> {
        let place = self.place.siblings().await?.into_iter().find(|it| it.file_name() == name);
        let other =
            Self::open(place.with_context(|| format!("{name} is not beside {}", self.place))?)
                .await?;
        ensure!(other.manifest.name == name, "{} holds another backup", other.place);
        Ok(other)
    }

    /// The newest backup in the same folder, and of the same cluster, that is of one of these editions.
    pub(crate) async fn newest_beside(&self, editions: &[String]) -> Result<Option<Self>> {
        let is_named = |place: &Place| {
            editions
                .iter()
                .any(|it| place.file_name().starts_with(&format!("{}-", public_name(it))))
        };
        for place in self.place.siblings().await?.into_iter().rev().filter(is_named) {
            if let Some(other @ Self { manifest: it, .. }) = &Self::find(place).await?
                && (it.salvaged.is_none() && it.cluster_id == self.manifest.cluster_id)
                && editions.iter().any(|edition| {
                    [it.address(), &format!("{}@0", it.address())].contains(&&**edition)
                })
            {
                return Ok(Some(other.clone()));
            }
        }
        Ok(None)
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
                let bytes = match place.read(MANIFEST).await {
                    Ok(Some(bytes)) => bytes,
                    Err(error)
                        if is_named_since(place.file_name(), &manifest.keyspace, since_ms) =>
                    {
                        return Err(error.context(format!(
                            "{place} may be a salvage: make it readable, or move it away"
                        )));
                    }
                    _ => continue,
                };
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

    pub(crate) async fn write_manifest(&self) -> Result<()> {
        let Self { place, manifest } = self;
        let sealed = Sealed { blake3: hash(&serde_json::to_vec(manifest)?), manifest };
        place.write(MANIFEST, serde_json::to_vec_pretty(&sealed)?.into()).await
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
        self.read_all().map_ok(|image| visit(&image)).try_collect().await
    }

    /// Holds one segment at a time. It ends with an error unless every byte is as the manifest says.
    pub(crate) fn read_all(&self) -> impl Stream<Item = Result<Image>> {
        let next = move |(number, partitions, keys): (usize, u64, u64)| async move {
            if number == self.manifest.segments.len() {
                return self.check_rest(partitions, keys).await.map(|()| None);
            }
            let images = self.segment(number).await?;
            let keys = keys + images.iter().map(|it| it.keys.len() as u64).sum::<u64>();
            let counts = (number + 1, partitions + images.len() as u64, keys);
            Ok(Some((stream::iter(images).map(Ok), counts)))
        };
        stream::try_unfold((0, 0, 0), next).try_flatten()
    }

    /// Checks what the segments added up to, and the files that are no segments.
    async fn check_rest(&self, partitions: u64, keys: u64) -> Result<()> {
        let has_keys = keys == self.manifest.keys || !self.manifest.amendments.is_empty();
        let is_whole = partitions == self.manifest.partitions && has_keys;
        ensure!(is_whole, "{} is damaged: it does not hold what its manifest says", self.place);
        for (file, hash) in self.manifest.fragments.iter().flat_map(|it| &it.files) {
            self.read(file, hash).await?;
        }
        self.listed().await.map(drop)
    }

    /// The file of [`Manifest::listed`], or nothing.
    pub(crate) async fn listed(&self) -> Result<Bytes> {
        match &self.manifest.listed {
            Some(hash) => self.read(LISTED, hash).await,
            None => Ok(Bytes::new()),
        }
    }

    /// With its amendments made. It checks the hashes each time, since a file may have changed since
    /// it was verified.
    pub(crate) async fn segment(&self, number: usize) -> Result<Vec<Image>> {
        let (file, hash) = (segment_name(number), &self.manifest.segments[number]);
        let images: Vec<Image> = match self.manifest.format {
            OLD_FORMAT => self
                .decode::<OldImage>(&file, hash, |_, _| {})
                .await?
                .into_iter()
                .map(Image::from)
                .collect(),
            _ => self.decode(&file, hash, |it: &mut Image, moment| it.moment = moment).await?,
        };
        let mut amendments = BTreeMap::<Bytes, Vec<Amendment>>::new();
        let files = self.manifest.amendments.iter().enumerate();
        for (at, (hash, _)) in files.filter(|(_, (_, amended))| amended.contains(&number)) {
            let set = |it: &mut Amendment, moment| it.image.moment = moment;
            for amendment in self.decode(&amendments_name(at), hash, set).await? {
                amendments.entry(amendment.image.name.clone()).or_default().push(amendment);
            }
            let names: BTreeSet<_> = images.iter().map(|it| &it.name).collect();
            amendments.retain(|name, _| names.contains(name));
        }
        let amend = |image: Image| match amendments.remove(&image.name) {
            None => Some(image),
            Some(all) => Some(all.into_iter().fold(image, |image, it| it.amend(image)))
                .filter(|it| !it.is_deleted),
        };
        Ok(images.into_iter().filter_map(amend).collect())
    }

    async fn decode<T: DeserializeOwned>(
        &self,
        file: &str,
        its_hash: &str,
        set_moment: fn(&mut T, Moment),
    ) -> Result<Vec<T>> {
        let bytes = self.read(file, its_hash).await?;
        let (mut all, mut rest) = (Vec::new(), &bytes[..]);
        while !rest.is_empty() {
            let unreadable = || format!("{} is damaged: {file} cannot be decoded", self.place);
            let mut one;
            (one, rest) = postcard::take_from_bytes(rest).with_context(unreadable)?;
            if self.manifest.format >= FIRST_FORMAT_WITH_MOMENTS {
                let mut moment: Moment;
                (moment, rest) = postcard::take_from_bytes(rest).with_context(unreadable)?;
                if self.manifest.format > FORMAT_WITHOUT_EDITIONS {
                    (moment.trades, rest) =
                        postcard::take_from_bytes(rest).with_context(unreadable)?;
                }
                set_moment(&mut one, moment);
            }
            all.push(one);
        }
        Ok(all)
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
        let (segment, homes, amendments) = Default::default();
        Self { place: root.child(&manifest.name), manifest, segment, homes, amendments }
    }

    pub(crate) async fn add(&mut self, image: &Image) -> Result<()> {
        encode(image, &image.moment, self.manifest.format, &mut self.segment)?;
        self.homes.insert(image.name.clone(), (self.manifest.segments.len(), false));
        self.manifest.partitions += 1;
        self.manifest.keys += image.keys.len() as u64;
        if self.segment.len() >= SEGMENT_BYTES { self.end_segment().await } else { Ok(()) }
    }

    pub(crate) fn has(&self, name: &Bytes) -> bool {
        self.homes.get(name).is_some_and(|(_, is_deleted)| !is_deleted)
    }

    /// A partition that has not been added counts as empty.
    pub(crate) async fn amend(&mut self, amendment: Amendment) -> Result<()> {
        let image = &amendment.image;
        let Some((segment, is_deleted)) = self.homes.get_mut(&image.name) else {
            return if image.is_deleted { Ok(()) } else { self.add(image).await };
        };
        self.manifest.partitions += u64::from(std::mem::replace(is_deleted, image.is_deleted));
        self.manifest.partitions -= u64::from(image.is_deleted);
        let (bytes, segments) = &mut self.amendments;
        segments.insert(*segment);
        encode(&amendment, &image.moment, self.manifest.format, bytes)?;
        if bytes.len() >= SEGMENT_BYTES { self.end_amendments().await } else { Ok(()) }
    }

    pub(crate) async fn remove(&mut self, name: Bytes) -> Result<()> {
        let image = Image { name, is_deleted: true, ..Image::default() };
        self.amend(Amendment { image, base: Base::Nothing }).await
    }

    /// Writes a file of the next fragment, and returns its name and its hash.
    pub(crate) async fn add_file(&self, kind: &str, bytes: Vec<u8>) -> Result<(String, String)> {
        let file = format!("fragment-{:06}-{kind}.jsonl", self.manifest.fragments.len());
        let hash = hash(&bytes);
        self.place.write(&file, bytes.into()).await.map(|()| (file, hash))
    }

    pub(crate) async fn add_listed(&mut self, bytes: Vec<u8>) -> Result<()> {
        self.manifest.listed = Some(hash(&bytes));
        self.place.write(LISTED, bytes.into()).await
    }

    pub(crate) async fn finish(self) -> Result<Backup> {
        let backup = self.end().await?;
        backup.write_manifest().await.map(|()| backup)
    }

    /// Writes all but the manifest, without which nobody takes it for a backup.
    pub(crate) async fn end(mut self) -> Result<Backup> {
        if !self.segment.is_empty() {
            self.end_segment().await?;
        }
        if !self.amendments.0.is_empty() {
            self.end_amendments().await?;
        }
        let Self { place, manifest, .. } = self;
        Ok(Backup { place, manifest })
    }

    async fn end_amendments(&mut self) -> Result<()> {
        let (bytes, segments) = std::mem::take(&mut self.amendments);
        let file = amendments_name(self.manifest.amendments.len());
        self.manifest.bytes += bytes.len() as u64;
        self.manifest.amendments.push((hash(&bytes), segments));
        self.place.write(&file, bytes.into()).await
    }

    async fn end_segment(&mut self) -> Result<()> {
        let bytes = Bytes::from(std::mem::take(&mut self.segment));
        let file = segment_name(self.manifest.segments.len());
        self.manifest.bytes += bytes.len() as u64;
        self.manifest.segments.push(hash(&bytes));
        self.place.write(&file, bytes).await
    }
}

fn encode(one: &impl Serialize, moment: &Moment, format: u32, bytes: &mut Vec<u8>) -> Result<()> {
    postcard::to_io(&(one, moment), &mut *bytes)?;
    if format > FORMAT_WITHOUT_EDITIONS {
        postcard::to_io(&moment.trades, bytes)?;
    }
    Ok(())
}

/// The name of a backup that begins at `unix_ms`.
pub(crate) fn name_of(keyspace: &str, unix_ms: u64, random: u32) -> String {
    format!("{keyspace}-{}-{random:08x}", time_in_name(unix_ms))
}

pub(crate) fn time_in_name(unix_ms: u64) -> String {
    let time = humantime::format_rfc3339_seconds(UNIX_EPOCH + Duration::from_millis(unix_ms));
    time.to_string().replace(['-', ':'], "")
}

/// The time and the random number in a backup's name, if it is of this keyspace and ends so.
pub(crate) fn stamp_in<'a>(name: &'a str, keyspace: &str, suffix: &str) -> Option<&'a str> {
    let stamp = name.strip_prefix(keyspace)?.strip_prefix('-')?.strip_suffix(suffix)?;
    (stamp.len() == STAMP_BYTES).then_some(stamp)
}

fn is_named_since(name: &str, keyspace: &str, since_ms: u64) -> bool {
    let first = name_of(keyspace, since_ms, 0);
    name.len() == first.len() && name.starts_with(&format!("{keyspace}-")) && *name >= *first
}

fn unseal(bytes: &[u8]) -> Result<Manifest> {
    let sealed: Sealed<serde_json::Value> =
        serde_json::from_slice(bytes).context("it is damaged")?;
    let format = &sealed.manifest["format"];
    ensure!(
        (OLD_FORMAT..=FORMAT).any(|known| *format == known),
        "it has format {format}, and this program knows only {OLD_FORMAT} to {FORMAT}"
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

fn amendments_name(number: usize) -> String {
    format!("amendments-{number:06}")
}

#[cfg(test)]
mod tests {
    use std::fs;
    use std::os::unix::fs::symlink;

    use super::*;
    use crate::image::{Expiry, Held, Trades};

    #[tokio::test]
    async fn amendments_are_made_in_order_and_checked() -> Result<()> {
        let folder = tempfile::tempdir()?;
        let root = Place::open(&folder.path().to_string_lossy())?;
        let manifest = Manifest { format: FORMAT, name: "b".into(), ..Manifest::default() };
        let mut writer = Writer::new(&root, manifest);
        let image = |name: &'static str, version, keys: &[&'static str]| {
            let key =
                |key: &&'static str| ((*key).into(), Held { value: "1".into(), expiry: None });
            Image {
                name: name.into(),
                version,
                keys: keys.iter().map(key).collect(),
                ..Image::default()
            }
        };
        for name in ["rolled", "ended", "reborn"] {
            writer.add(&image(name, 1, &["b", "c"])).await?;
        }
        for name in ["ended", "reborn", "unknown"] {
            writer.remove(name.into()).await?;
        }
        for name in ["rolled", "reborn", "new"] {
            let base = Base::AllBut(vec!["c".into()]);
            writer.amend(Amendment { image: image(name, 2, &["a"]), base }).await?;
        }
        let backup = writer.finish().await?;
        let expected =
            [image("rolled", 2, &["a", "b"]), image("reborn", 2, &["a"]), image("new", 2, &["a"])];
        assert_eq!(backup.segment(0).await?, expected);
        backup.verify().await?;
        fs::write(folder.path().join("b/amendments-000000"), "")?;
        assert!(backup.verify().await.is_err());
        Ok(())
    }

    #[tokio::test]
    async fn only_the_format_with_editions_keeps_an_images_trades() -> Result<()> {
        let folder = tempfile::tempdir()?;
        let root = Place::open(&folder.path().to_string_lossy())?;
        let trades = |sum| Some(Trades { sum, ..Trades::default() });
        let image = |name: &'static str, sum| Image {
            name: name.into(),
            moment: Moment { trades: trades(sum), ..Moment::default() },
            ..Image::default()
        };
        for (format, expected) in
            [(FORMAT, [trades(1), trades(3)]), (FORMAT_WITHOUT_EDITIONS, [None, None])]
        {
            let manifest = Manifest { format, name: format.to_string(), ..Manifest::default() };
            let mut writer = Writer::new(&root, manifest);
            writer.add(&image("still", 1)).await?;
            writer.add(&image("rolled", 2)).await?;
            writer
                .amend(Amendment { image: image("rolled", 3), base: Base::AllBut(Vec::new()) })
                .await?;
            let images = writer.finish().await?.segment(0).await?;
            assert_eq!(Vec::from_iter(images.into_iter().map(|it| it.moment.trades)), expected);
        }
        Ok(())
    }

    #[test]
    fn a_backup_that_lacks_an_expiry_is_not_complete() {
        assert!(
            !Manifest { without_expiry: vec!["guest".into()], ..Manifest::default() }.is_complete()
        );
    }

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
    async fn a_neighbour_that_cannot_be_read_matters_only_if_it_may_be_a_salvage() -> Result<()> {
        let folder = tempfile::tempdir()?;
        let root = Place::open(&folder.path().to_string_lossy())?;
        let (name, keyspace) = (name_of("local", 5000, 1), "local".into());
        let manifest =
            Manifest { format: FORMAT, name, keyspace, started_ms: 5000, ..Manifest::default() };
        let given = [Writer::new(&root, manifest).finish().await?];
        // Permissions would not stop root.
        let add_unreadable = |name: &str| {
            fs::create_dir(folder.path().join(name))?;
            symlink(MANIFEST, folder.path().join(name).join(MANIFEST))
        };
        for name in
            ["lost+found", "two\nlines", &name_of("local", 0, 1), &name_of("other", 9000, 1)]
        {
            add_unreadable(name)?;
        }
        symlink("loop", folder.path().join("loop"))?;
        assert!(Backup::salvages_beside(&given, "oslo").await?.is_empty());
        add_unreadable(&name_of("local", 9000, 1))?;
        assert!(Backup::salvages_beside(&given, "oslo").await.is_err());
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
