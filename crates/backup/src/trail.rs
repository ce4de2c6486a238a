//! A keyspace's **trail**: the records of its feed, in a folder beside its backups. These files are stored.
//!
//! Each file is one write of a recorder, in a folder for its hour. Records may repeat. Each file names the one
//! before it, since no version shows that a partition's whole life is missing. `reach` says which times it has.
//!
//! **The rule: a file is passed over for its date only if that is the cluster's.** The name of such an hour ends in `Z`.
//! `dating` has the others.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::pin::pin;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use edgeward_client::api::feed_record::Event;
use edgeward_client::api::{FeedRecord, FeedResponse};
use futures_util::{StreamExt, TryStreamExt, stream};
use prost::Message;
use serde::{Deserialize, Serialize};

use crate::clock::{Clock, Now};
use crate::dating::{SKEW_MS, Unagreed};
use crate::image::edition_number;
use crate::reach::{Note, Reach};
use crate::replay::copy;
use crate::{Backup, Erasures, Manifest, Place};

const SUFFIX: &str = "-followed";
const LABEL: &str = "recorder.json";
/// A file has this, the BLAKE3 hash of the rest, and a [`FeedResponse`], whose receipt is the name of the file before.
/// Its lag is how far the date in the file's name was ahead of the agreed time.
const MAGIC: &[u8] = b"edgeward trail 1\n";
/// What the first file has in place of that name.
const FIRST: &str = "none";
/// What is kept besides, where a date is some machine's.
const UNSURE_MS: u64 = 24 * HOUR_MS;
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
    /// Only `bf22d2d2` wrote this: the start of its one span, by the recorder's clock.
    pub(crate) since_ms: Option<u64>,
}

/// The times of the file that a record is in.
#[derive(Clone, Copy)]
pub(crate) struct Filed {
    /// The one in its name, which no record in it is after.
    pub(crate) file_ms: u64,
    /// The agreed time at which it was written, or the other if that is not known.
    pub(crate) written_ms: u64,
}

/// What some files say of the ones before them.
pub(crate) struct Links {
    /// Those that are named, and are not there, each with its time.
    pub(crate) missing: Vec<(u64, String)>,
    /// Whether each names one, or is the trail's first. Those of `bf22d2d2` name none.
    pub(crate) are_whole: bool,
}

impl Trail {
    pub(crate) fn new(root: &Place, keyspace: &str, cluster_id: &str) -> Self {
        Self { place: root.child(&format!("{keyspace}-{cluster_id}{SUFFIX}")) }
    }

    /// `None` if that is no trail's name.
    pub fn at(place: &Place) -> Option<Self> {
        place.file_name().ends_with(SUFFIX).then(|| Self { place: place.clone() })
    }

    /// Those in a location, of any cluster. It fails if there are none.
    pub(crate) async fn every_in(root: &Place) -> Result<Vec<Self>> {
        let all = Vec::from_iter(root.children().await?.iter().filter_map(Self::at));
        ensure!(
            !all.is_empty(),
            "{root} has no continuous backup. Give what `edgeward backup follow` has as --to"
        );
        Ok(all)
    }

    /// Those in a location. If they are of several clusters, it takes the ones of that which `identify` gives.
    pub async fn all_in(
        root: &Place,
        identify: impl AsyncFnOnce(&str) -> Result<String>,
    ) -> Result<Vec<Self>> {
        let mut all = Self::every_in(root).await?;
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

    /// Ends the name of each backup that is deleted with its hours.
    pub(crate) fn suffix_of_own_backups(&self) -> String {
        format!("-{}-recorded", self.cluster_id())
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
        let (Some(first), mut reaches) = (trails.first(), Vec::new()) else { return Ok(None) };
        for trail in trails {
            reaches.push(trail.reach().await?);
        }
        let is_base = |at: usize, it: &Manifest| {
            let (keyspace, cluster_id) = trails[at].names();
            (it.keyspace == keyspace && it.cluster_id.as_deref() == Some(cluster_id))
                && (it.salvaged.is_none() && it.is_complete() && it.serving != Some(false))
                && (reaches[at].span_of(it).is_some() && suits(it))
        };
        let mut places = first.place.siblings().await?;
        places.retain(|it| trails.iter().any(|trail| it.file_name().starts_with(trail.keyspace())));
        // Without one that cannot be read, an earlier one is as right.
        let found = stream::iter(places).map(Backup::find).buffered(READS_AT_ONCE);
        let mut all: Vec<_> = found.filter_map(async |it| it.ok()?).collect().await;
        let order = |it: &Manifest| (edition_number(it.address()), it.started_ms);
        all.sort_by_key(|it| Reverse(order(&it.manifest)));
        let cut_of = |Backup { manifest: own, .. }: &Backup| {
            let of_cut = |it: &Manifest| it.name == own.name || own.cut_with.contains(&it.name);
            let find = |at| all.iter().find(|it| of_cut(&it.manifest) && is_base(at, &it.manifest));
            (0..trails.len()).map(|at| find(at).cloned()).collect()
        };
        Ok(all.iter().filter(|it| is_base(0, &it.manifest)).find_map(cut_of))
    }

    pub(crate) async fn reach(&self) -> Result<Reach> {
        let (label, notes) = self.notes().await?;
        Ok(Reach::of(&notes, label.as_ref().map(|it| &*it.group)))
    }

    /// The label is read after the notes.
    pub(crate) async fn notes(&self) -> Result<(Option<Label>, Vec<Note>)> {
        let files = self.place.files().await?;
        let (mut notes, label) =
            (Vec::from_iter(files.iter().filter_map(|it| Note::parse(it))), self.label().await?);
        let is_listed = files.iter().any(|it| it == LABEL);
        ensure!(
            label.is_some() || !is_listed,
            "{}/{LABEL} is listed, but cannot be read",
            self.place
        );
        notes.extend(
            label.as_ref().and_then(|it| Some(Note::Joined(0, it.group.clone(), it.since_ms?))),
        );
        Ok((label, notes))
    }

    /// It is durable on return.
    pub(crate) async fn note(&self, note: &Note) -> Result<()> {
        self.place.write(&note.to_string(), Bytes::new()).await
    }

    pub(crate) async fn label(&self) -> Result<Option<Label>> {
        let label = self.place.read(LABEL).await?.map(|it| serde_json::from_slice(&it));
        label.transpose().with_context(|| format!("cannot use {}/{LABEL}", self.place))
    }

    pub(crate) async fn set_label(&self, label: &Label) -> Result<()> {
        self.place.write(LABEL, serde_json::to_vec(label)?.into()).await
    }

    /// They are durable on return. Returns the file's name within the trail.
    pub(crate) async fn append(
        &self,
        records: Vec<FeedRecord>,
        now: Now,
        previous: String,
    ) -> Result<String> {
        let time_ms = records.iter().map(|it| it.time_ms).fold(now.ms, u64::max);
        let previous = if previous.is_empty() { FIRST.into() } else { previous };
        let (receipt, lag_ms) = (previous.into(), if now.is_agreed { time_ms - now.ms } else { 0 });
        let bytes = encode(&FeedResponse { records, receipt, lag_ms, ..FeedResponse::default() });
        let hour = hour_of(time_ms) + if now.is_agreed { "Z" } else { "" };
        let file = format!("{time_ms:015}-{:08x}", rand::random::<u32>());
        self.place.child(&hour).write(&file, bytes).await.map(|()| format!("{hour}/{file}"))
    }

    /// When its last file was written.
    pub async fn end_ms(&self) -> Result<Option<u64>> {
        Ok(self.last_file().await?.map(|it| it.0))
    }

    /// Whether it has a file from after this time, or a note that it has every change up to then.
    pub(crate) async fn goes_beyond(&self, time_ms: u64) -> Result<bool> {
        let has_passed = |it: &Note| matches!(it, Note::Passed(_, ms, _) if *ms >= time_ms);
        Ok(self.notes().await?.1.iter().any(has_passed) || self.end_ms().await? > Some(time_ms))
    }

    /// Its time, and its name within the trail.
    pub(crate) async fn last_file(&self) -> Result<Option<(u64, String)>> {
        for hour in self.place.children().await?.iter().rev() {
            if let Some((time_ms, file)) = files_of(hour).await?.map(|it| (it.0, it.2)).max() {
                return Ok(Some((time_ms, format!("{}/{file}", hour.file_name()))));
            }
        }
        Ok(None)
    }

    /// Shows each record, with the time of its file, oldest file first. It reads those that may have something which
    /// a backup from the start of `times_ms` lacks, up to the end. `progress` is told how many it has read, and of how many.
    /// Returns the files from that start on which others name, and which are not there, each with its time.
    pub(crate) async fn visit(
        &self,
        times_ms: Range<u64>,
        progress: impl Fn(u64, u64),
        mut visit: impl FnMut(u64, FeedRecord),
    ) -> Result<Vec<(u64, String)>> {
        let visit = |filed: Filed, it| visit(filed.file_ms, it);
        Ok(self.visit_filed(times_ms, progress, visit).await?.missing)
    }

    /// The same, with both times of each file.
    pub(crate) async fn visit_filed(
        &self,
        times_ms: Range<u64>,
        progress: impl Fn(u64, u64),
        mut visit: impl FnMut(Filed, FeedRecord),
    ) -> Result<Links> {
        let (start_ms, (_, notes)) = (times_ms.start, self.notes().await?);
        let (times_ms, mut files) =
            (times_ms.start.saturating_sub(SKEW_MS)..times_ms.end, Vec::new());
        let (agreed, others): (Vec<_>, Vec<_>) =
            self.place.children().await?.into_iter().partition(is_agreed);
        for hour in &others {
            files.extend(files_of(hour).await?);
        }
        let tail =
            Unagreed::new(files.iter().map(|it| it.0).collect(), &notes).tail(times_ms.start);
        files.retain(|it| it.0 >= tail.unagreed_from_ms);
        for hour in agreed.iter().filter(|it| *it.file_name() >= *hour_of(tail.agreed_from_ms)) {
            files.extend(files_of(hour).await?.filter(|it| it.0 >= tail.agreed_from_ms));
        }
        files.retain(|it| it.0 < times_ms.end);
        files.sort_by_key(|(time_ms, ..)| *time_ms);
        let read = async |(time_ms, hour, file): (u64, Place, String)| {
            let bytes = hour.read(&file).await?;
            let bytes =
                bytes.with_context(|| format!("{hour}/{file} has gone since it was listed"))?;
            decode(&bytes).map(|it| (time_ms, it)).with_context(|| {
                format!("{hour}/{file} is damaged. Move it away, to go on without its changes")
            })
        };
        let (total, mut done, mut unlisted) = (files.len() as u64, 0, BTreeSet::new());
        let listed = BTreeSet::from_iter(files.iter().map(|it| it.2.clone()));
        let mut expect = |name: &str| {
            if let Some((hour, file)) = name.split_once('/')
                && let Some(time_ms) =
                    time_of(file).filter(|it| (start_ms..times_ms.end).contains(it))
                && !listed.contains(file)
            {
                unlisted.insert((time_ms, hour.to_owned(), file.to_owned()));
            }
        };
        for note in notes {
            if let Note::Passed(.., last) = note {
                expect(&last);
            }
        }
        let mut files = pin!(stream::iter(files).map(read).buffered(READS_AT_ONCE));
        let mut are_whole = true;
        while let Some((file_ms, file)) = files.try_next().await? {
            are_whole &= !file.receipt.is_empty();
            expect(&String::from_utf8_lossy(&file.receipt));
            let filed = Filed { file_ms, written_ms: file_ms.saturating_sub(file.lag_ms) };
            file.records.into_iter().for_each(|it| visit(filed, it));
            done += 1;
            progress(done, total);
        }
        let mut missing = Vec::new();
        for (time_ms, hour, file) in unlisted {
            // A listing can pass over a file that is written meanwhile.
            if self.place.child(&hour).read(&file).await?.is_none() {
                missing.push((time_ms, format!("{hour}/{file}")));
            }
        }
        Ok(Links { missing, are_whole })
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

    /// The oldest hour that `bf22d2d2` has left, if this backup may be of that release. It deletes none that ends in `Z`.
    async fn first_old_hour(&self, base: &Manifest) -> Result<Option<Option<Place>>> {
        if base.agreed_time || self.label().await?.is_none_or(|it| it.since_ms.is_none()) {
            return Ok(None);
        }
        Ok(Some(self.place.children().await?.into_iter().min_by_key(is_agreed)))
    }

    /// Whether `bf22d2d2` may have deleted hours that this backup needs. It left no note, but began with the oldest.
    pub(crate) async fn may_be_pruned_past(&self, base: &Manifest) -> Result<bool> {
        let is_after =
            |it: Place| *it.file_name().trim_end_matches('Z') > *hour_of(base.started_ms);
        let is_late = |first: Option<Place>| first.is_none_or(is_after);
        Ok(self.first_old_hour(base).await?.is_some_and(is_late))
    }

    /// Files from before this time are older than the backup, and `bf22d2d2` may have deleted those that followed them.
    pub(crate) async fn unpruned_from_ms(&self, base: &Manifest) -> Result<u64> {
        let first = self.first_old_hour(base).await?.flatten().filter(|it| !is_agreed(it));
        let Some(first) = first else { return Ok(0) };
        let latest_ms = base.started_ms.saturating_sub(SKEW_MS);
        Ok(files_of(&first).await?.map(|it| it.0).fold(latest_ms, u64::min))
    }

    /// Reads every file, and returns the number of records.
    pub async fn verify(&self) -> Result<u64> {
        ensure!(self.label().await?.is_some(), "{} has no {LABEL}", self.place);
        let mut count = 0;
        let missing = self.visit(0..u64::MAX, |_, _| {}, |_, _| count += 1).await?;
        let pruned_ms = self.reach().await?.pruned_ms;
        match missing.iter().find(|(time_ms, _)| *time_ms >= pruned_ms) {
            Some((_, file)) => bail!("{}/{file} is missing", self.place),
            None => Ok(count),
        }
    }

    /// Shows each record, and writes a file again if `change` says that it has changed any. It deletes the unfinished
    /// files of the hours that are over.
    pub(crate) async fn rewrite(
        &self,
        now_ms: u64,
        change: impl Fn(&mut FeedRecord) -> bool,
    ) -> Result<()> {
        let present = hour_of(now_ms.saturating_sub(SKEW_MS));
        for hour in &self.place.children().await? {
            let rewrite = async |file: String| {
                let Some(bytes) = hour.read(&file).await? else { return Ok(()) };
                let mut all =
                    decode(&bytes).with_context(|| format!("{hour}/{file} is damaged"))?;
                match all.records.iter_mut().map(&change).filter(|it| *it).count() {
                    0 => Ok(()),
                    _ => hour.write(&file, encode(&all)).await,
                }
            };
            let files = hour.files().await?.into_iter().filter(|it| time_of(it).is_some());
            stream::iter(files).map(Ok).try_for_each_concurrent(READS_AT_ONCE, &rewrite).await?;
            if *hour.file_name() < *present {
                hour.clear_unfinished().with_context(|| format!("cannot clear {hour}"))?;
            }
        }
        Ok(())
    }

    /// Notes that the files which have no agreed time are there by now.
    pub(crate) async fn date(&self, clock: &Clock) -> Result<()> {
        let (mut hours, (_, notes)) = (self.place.children().await?, self.notes().await?);
        hours.retain(|it| !is_agreed(it));
        let noted = BTreeSet::from_iter(notes.iter().filter_map(hour_dated_by));
        // Only the last two can have grown, unless a clock has gone back. What stays undated is read.
        for (at, hour) in hours.iter().enumerate() {
            if at + 2 >= hours.len() || !noted.contains(hour.file_name()) {
                let files = Unagreed::new(files_of(hour).await?.map(|it| it.0).collect(), &notes);
                let now = clock.now();
                if let Some(note) = files.note(now.ms).filter(|_| now.is_agreed) {
                    self.note(&note).await?;
                }
            }
        }
        Ok(())
    }

    /// The hours that this backup has no use for, oldest first.
    async fn spent(&self, base: &Manifest) -> Result<Vec<Place>> {
        let unsure_ms = base.started_ms.saturating_sub(UNSURE_MS);
        let from_ms = base.trail_from_ms().saturating_sub(SKEW_MS).max(unsure_ms);
        let (mut hours, mut named_ms) = (self.place.children().await?, BTreeMap::new());
        if !hours.iter().any(|it| is_before(it, from_ms)) {
            return Ok(Vec::new());
        }
        for hour in hours.iter().filter(|it| !is_agreed(it) && !is_before(it, unsure_ms)) {
            let times_ms = Vec::from_iter(files_of(hour).await?.map(|it| it.0));
            named_ms.insert(hour.file_name().to_owned(), times_ms);
        }
        let all_ms = named_ms.values().flatten().copied().collect();
        let tail = Unagreed::new(all_ms, &self.notes().await?.1).tail(from_ms);
        hours.retain(|hour| match named_ms.get(hour.file_name()) {
            Some(own) => {
                is_before(hour, from_ms) && own.iter().all(|it| *it < tail.unagreed_from_ms)
            }
            None => is_before(hour, tail.agreed_from_ms.max(unsure_ms)),
        });
        Ok(hours)
    }

    /// Deletes the hours that this backup has no use for, and returns them.
    pub(crate) async fn prune(&self, base: &Manifest) -> Result<Vec<Place>> {
        let hours = self.spent(base).await?;
        if !hours.is_empty() {
            self.note(&Note::Pruned(base.started_ms)).await?;
        }
        for hour in &hours {
            hour.clear("").await?;
        }
        for note in self.notes().await?.1.into_iter().filter(|_| !hours.is_empty()) {
            if matches!(note, Note::Gap(ms) | Note::Pruned(ms) | Note::Scrubbed(ms, _) | Note::Passed(ms, ..) if ms < base.started_ms)
                || matches!(note, Note::Dated { at_ms, last_ms, .. } if at_ms.max(last_ms) + UNSURE_MS + HOUR_MS < base.started_ms)
            {
                self.place.delete(&note.to_string()).await?;
            }
        }
        Ok(hours)
    }
}

fn is_agreed(hour: &Place) -> bool {
    hour.file_name().ends_with('Z')
}

fn is_before(hour: &Place, time_ms: u64) -> bool {
    let (name, first) = (hour.file_name().trim_end_matches('Z'), hour_of(time_ms));
    name.len() == first.len() && *name < *first
}

fn hour_dated_by(note: &Note) -> Option<String> {
    let Note::Dated { first_ms, .. } = note else { return None };
    Some(hour_of(*first_ms))
}

/// Each with the time in its name.
async fn files_of(hour: &Place) -> Result<impl Iterator<Item = (u64, Place, String)>> {
    Ok(hour.files().await?.into_iter().filter_map(|it| Some((time_of(&it)?, hour.clone(), it))))
}

/// Such as `20270101T04`.
fn hour_of(unix_ms: u64) -> String {
    let start = UNIX_EPOCH + Duration::from_millis(unix_ms / HOUR_MS * HOUR_MS);
    humantime::format_rfc3339_seconds(start).to_string()[..13].replace('-', "")
}

fn time_of(file: &str) -> Option<u64> {
    file.split_once('-').filter(|(_, random)| random.len() == 8)?.0.parse().ok()
}

fn encode(all: &FeedResponse) -> Bytes {
    let mut bytes = [MAGIC, &[0; blake3::OUT_LEN]].concat();
    bytes.reserve_exact(all.encoded_len());
    all.encode(&mut bytes).expect("a vector has room");
    let (hash, body) = bytes[MAGIC.len()..].split_at_mut(blake3::OUT_LEN);
    hash.copy_from_slice(blake3::hash(body).as_bytes());
    bytes.into()
}

fn decode(bytes: &Bytes) -> Result<FeedResponse> {
    let rest = bytes.strip_prefix(MAGIC).and_then(|it| it.split_first_chunk());
    let (hash, body) = rest.context("it has no known format")?;
    ensure!(blake3::hash(body) == *hash, "it fails its checksum");
    Ok(FeedResponse::decode(bytes.slice_ref(body))?)
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOW_MS: u64 = 500_000 * HOUR_MS;

    fn base(started_ms: u64) -> Manifest {
        Manifest { started_ms, agreed_time: true, ..Manifest::default() }
    }

    async fn with_two_records(folder: &tempfile::TempDir, now: Now) -> Result<Trail> {
        let trail = Trail::new(&Place::open(&folder.path().to_string_lossy())?, "local", "ours");
        trail.set_label(&Label { group: "it".into(), since_ms: None }).await?;
        assert_eq!((trail.names(), trail.end_ms().await?), (("local", "ours"), None));
        trail.append(vec![FeedRecord::default(); 2], now, String::new()).await.map(|_| trail)
    }

    async fn count_from(trail: &Trail, started_ms: u64) -> Result<u32> {
        let mut count = 0;
        trail.visit(started_ms..u64::MAX, |_, _| {}, |_, _| count += 1).await.map(|_| count)
    }

    #[tokio::test]
    async fn it_keeps_what_a_backup_may_lack_and_notices_damage() -> Result<()> {
        let folder = tempfile::tempdir()?;
        let trail = with_two_records(&folder, Now { ms: NOW_MS, is_agreed: true }).await?;
        assert_eq!(trail.end_ms().await?, Some(NOW_MS));
        assert_eq!(count_from(&trail, NOW_MS + SKEW_MS).await?, 2);
        assert_eq!(count_from(&trail, NOW_MS + SKEW_MS + 1).await?, 0);
        assert!(trail.prune(&base(NOW_MS + SKEW_MS)).await?.is_empty());
        assert_eq!(trail.verify().await?, 2);

        let hour = trail.place.children().await?.remove(0);
        let file = hour.files().await?.remove(0);
        let bytes = hour.read(&file).await?.expect("it was listed");
        hour.write(&file, bytes.slice(..bytes.len() - 2)).await?;
        assert!(trail.verify().await.is_err());
        std::fs::write(format!("{hour}/{file}#1"), "what a killed recorder was writing")?;
        let later = base(NOW_MS + SKEW_MS + HOUR_MS);
        assert_eq!(trail.prune(&later).await?.len(), 1);
        assert!(trail.place.children().await?.is_empty());
        assert_eq!((trail.verify().await?, trail.reach().await?.pruned_ms), (0, later.started_ms));
        Ok(())
    }

    #[tokio::test]
    async fn a_file_that_a_recorders_own_clock_has_dated_is_never_passed_over() -> Result<()> {
        let folder = tempfile::tempdir()?;
        let slow = Now { ms: NOW_MS - 3 * HOUR_MS, is_agreed: false };
        let trail = with_two_records(&folder, slow).await?;
        assert!(trail.prune(&base(NOW_MS)).await?.is_empty());
        assert_eq!(count_from(&trail, NOW_MS).await?, 2);
        Ok(())
    }

    /// Files are written at these true minutes. A recorder's clock is that many off, or it has the agreed time.
    /// Returns the minutes of those that are read for a backup at `base_min`, which is the same after pruning.
    async fn read_of(files: &[(i64, Option<i64>)], base_min: i64, dates: bool) -> Result<Vec<i64>> {
        let (folder, clock) = (tempfile::tempdir()?, Clock::default());
        let trail = Trail::new(&Place::open(&folder.path().to_string_lossy())?, "local", "ours");
        let ms = |minute: i64| NOW_MS.saturating_add_signed(minute * 60_000);
        for &(minute, error) in files {
            let now = Now { ms: ms(minute + error.unwrap_or(0)), is_agreed: error.is_none() };
            if now.is_agreed && dates {
                clock.set(now.ms);
                trail.date(&clock).await?;
            }
            let record = FeedRecord { version: minute as u64, ..FeedRecord::default() };
            trail.append(vec![record], now, String::new()).await?;
        }
        let read = async || {
            let mut all = BTreeSet::new();
            let keep = |_, it: FeedRecord| _ = all.insert(it.version as i64);
            trail.visit(ms(base_min)..u64::MAX, |_, _| {}, keep).await.map(|_| Vec::from_iter(all))
        };
        let before = read().await?;
        trail.prune(&base(ms(base_min))).await?;
        assert_eq!(read().await?, before, "{files:?}, pruned for {base_min}");
        Ok(before)
    }

    #[tokio::test]
    async fn what_is_read_is_all_that_was_written_from_some_moment_on() -> Result<()> {
        let minutes = [0, 15, 30, 45, 70, 130, 200];
        for (unagreed, error) in (0..32).flat_map(|it| [(it, 0), (it, -180), (it, 180)]) {
            let file = |(at, it)| (it, (unagreed & (1 << at) != 0).then_some(error));
            let files = Vec::from_iter(minutes.into_iter().enumerate().map(file));
            for (base_min, dates) in [(28, true), (60, true), (190, true), (190, error > 0)] {
                let read = read_of(&files, base_min, dates).await?;
                let has_all = minutes.iter().all(|it| *it < base_min || read.contains(it));
                assert!(has_all && minutes.ends_with(&read), "{files:?} at {base_min}: {read:?}");
            }
        }
        Ok(())
    }

    #[tokio::test]
    async fn files_that_a_note_has_dated_are_not_read_for_a_later_backup() -> Result<()> {
        let files = [(0, Some(0)), (1, Some(0)), (2, None), (100, None), (200, None)];
        assert_eq!(read_of(&files, 190, true).await?, [200]);
        Ok(())
    }

    #[tokio::test]
    async fn no_file_is_passed_over_after_one_that_is_read() -> Result<()> {
        let folder = tempfile::tempdir()?;
        let trail = Trail::new(&Place::open(&folder.path().to_string_lossy())?, "local", "ours");
        let [first_ms, last_ms, at_ms, base_ms] = [0, 1, 2, 3].map(|it| NOW_MS + it * HOUR_MS);
        for ms in [first_ms, last_ms] {
            let now = Now { ms, is_agreed: false };
            trail.append(vec![FeedRecord::default()], now, String::new()).await?;
        }
        trail.note(&Note::Dated { at_ms, first_ms: last_ms, last_ms, count: 1 }).await?;
        assert!(trail.prune(&base(base_ms)).await?.is_empty());
        assert_eq!(count_from(&trail, base_ms).await?, 2);
        // One of the first hour's files has been moved away since.
        trail.note(&Note::Dated { at_ms, first_ms, last_ms: first_ms + 1, count: 2 }).await?;
        assert_eq!(count_from(&trail, base_ms).await?, 0);
        Ok(())
    }

    #[tokio::test]
    async fn the_hours_that_the_last_release_could_not_prune_do_not_count() -> Result<()> {
        let folder = tempfile::tempdir()?;
        let trail = with_two_records(&folder, Now { ms: NOW_MS, is_agreed: true }).await?;
        trail.set_label(&Label { group: "it".into(), since_ms: Some(1) }).await?;
        let ms = NOW_MS + 5 * HOUR_MS;
        trail.append(Vec::new(), Now { ms, is_agreed: false }, String::new()).await?;
        let old = |started_ms| Manifest { started_ms, ..Manifest::default() };
        assert_eq!(trail.unpruned_from_ms(&old(ms + HOUR_MS)).await?, ms);
        assert!(trail.unpruned_from_ms(&old(ms - HOUR_MS)).await? > NOW_MS);
        assert_eq!(trail.unpruned_from_ms(&base(ms + 1)).await?, 0);
        assert!(!trail.may_be_pruned_past(&old(ms + 1)).await?);
        assert!(trail.may_be_pruned_past(&old(NOW_MS + HOUR_MS)).await?);
        Ok(())
    }

    #[tokio::test]
    async fn a_file_that_goes_while_it_is_read_is_not_taken_for_empty() -> Result<()> {
        let (folder, now) = (tempfile::tempdir()?, Now { ms: NOW_MS, is_agreed: true });
        let trail = with_two_records(&folder, now).await?;
        for ms in 1..=2 * READS_AT_ONCE as u64 {
            trail.append(Vec::new(), Now { ms: NOW_MS + ms, ..now }, String::new()).await?;
        }
        let remove = |_, _| drop(std::fs::remove_dir_all(folder.path()));
        assert!(trail.visit(0..u64::MAX, |_, _| {}, remove).await.is_err());
        Ok(())
    }
}
