//! Restores keyspaces as they were at a moment, from their backups and their trails.
//!
//! **The rule: a partition is taken to be as it was only if something shows that no earlier change is missing:** its next
//! record, or else its version now. Silence shows nothing. Any other is a risk, which the operator must accept.
//!
//! All keyspaces begin from the backups of one cut, which have no half of a trade, so what is older need not be read.
//!
//! It asks every partition for its version, and reads the trails twice: for `moment` to choose, and then to `replay` what that chose.

mod moment;
#[cfg(test)]
mod tests;

use std::cell::Cell;
use std::collections::BTreeMap;
use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use bytes::Bytes;
use edgeward_client::TransferKey;
use edgeward_client::api::feed_record::Event;
use edgeward_client::api::list_partitions_response::Entry;
use edgeward_client::api::{FeedRecord, ends_at_ms};
use futures_util::future::ready;
use futures_util::{Stream, StreamExt, TryStreamExt, stream};
use serde::Serialize;
use tokio::time::{Instant, sleep};

use self::moment::{Course, Moment};
use crate::clock::{timestamp, unix_ms};
use crate::cut::Name;
use crate::image::{Image, edition_number};
use crate::replay::Track;
use crate::restore::restore_from;
use crate::source::{Source, has_ended};
use crate::supply::{About, Cut, Supply};
use crate::{Admin, Backup, Manifest, Place, Restored, Target, Trail};

/// For how long it waits for a recorder to save what the partitions had when they were asked.
const RECORDER_TIME: Duration = Duration::from_secs(10);
/// The same once the cluster has failed to say how far that has come, as it does for 10 s after a node's restart.
const RECORDER_TIME_IN_TROUBLE: Duration = Duration::from_secs(20);
const PAUSE: Duration = Duration::from_millis(100);

/// Keyspaces as they were at one moment.
pub struct Rewind {
    /// What going back there undoes.
    pub undone: Undone,
    /// The first is the one that the operator has named.
    keyspaces: Vec<Past>,
    /// Why the others that are followed cannot go back.
    absent: Vec<String>,
}

/// What has happened since a moment, as far as the trails tell.
#[derive(Clone, Copy, Debug, Default, Serialize)]
#[allow(missing_docs, reason = "the names say it")]
pub struct Undone {
    pub as_of_ms: u64,
    pub changes: u64,
    pub partitions: u64,
    pub trades: u64,
}

/// One keyspace.
struct Past {
    name: Arc<str>,
    as_of_ms: u64,
    trail: Trail,
    base: Backup,
    /// The images that take the place of the backup's. It holds no others in memory.
    changed: BTreeMap<Bytes, Image>,
    /// Where each partition is now. `None` if its edition cannot be asked.
    zones: Option<BTreeMap<Bytes, Vec<String>>>,
    doubts: Vec<String>,
    later_trades: BTreeMap<Bytes, Vec<String>>,
}

/// The partitions of one keyspace that differ from their backup.
#[derive(Default)]
struct Replay {
    tracks: BTreeMap<Bytes, Track>,
    grafts: BTreeMap<Bytes, BTreeMap<u64, FeedRecord>>,
}

impl Rewind {
    /// Changes nothing. `progress` is told how many of a trail's files have been read, and of how many.
    pub async fn plan(
        admin: &Admin,
        (root, named): (&Place, Option<&str>),
        as_of_ms: u64,
        target: &Target,
        progress: impl Fn(u64, u64),
    ) -> Result<Self> {
        ensure!(as_of_ms <= unix_ms(), "{} has yet to come", timestamp(as_of_ms));
        let (mut keyspaces, absent) = choose(admin, (root, named), as_of_ms, target).await?;
        let mut moment = Moment::new(as_of_ms);
        for past in &mut keyspaces {
            past.ask(admin, target, &mut moment).await?;
        }
        for past in &mut keyspaces {
            let is_recorded = past.await_recorder(admin).await?;
            past.survey(target, &mut moment, &progress).await?;
            // A partition's version does not show that its expiry has changed.
            if !is_recorded && !moment.is_passed_by(&past.name, &target.partitions) {
                let name = &past.name;
                past.doubts.push(format!("the recorder of {name} may have yet to reach that time"));
            }
        }
        let is_wanted = |it: &Name| {
            target.wants(&it.partition) && keyspaces.iter().any(|past| past.name == it.keyspace)
        };
        let doubts = moment.settle(is_wanted);
        keyspaces[0].doubts.extend(doubts);
        let mut undone = Undone { as_of_ms, ..Undone::default() };
        for changes in moment.courses().iter().map(Course::undone).filter(|it| *it > 0) {
            (undone.changes, undone.partitions) = (undone.changes + changes, undone.partitions + 1);
        }
        for parts in moment.undone_trades() {
            undone.trades += 1;
            let Past { name: own, later_trades, .. } = &mut keyspaces[0];
            // A whole restore cuts none.
            for (name, line) in parts.take_while(|_| !target.delete_others) {
                let lines =
                    (name.keyspace == *own).then(|| later_trades.entry(name.partition.clone()));
                lines.into_iter().for_each(|it| it.or_default().push(line.clone()));
            }
        }
        for past in &mut keyspaces {
            past.replay(target, &moment, &progress).await?;
        }
        Ok(Self { undone, keyspaces, absent })
    }

    /// The same as a restore of backups from that moment.
    pub async fn restore(&self, admin: &Admin, target: &Target) -> Result<Restored> {
        let (named, rest) = self.keyspaces.split_first().expect("one was named");
        restore_from(admin, Cut { named, rest, absent: &self.absent }, target).await
    }
}

/// The keyspaces that are to go back, and why others cannot.
async fn choose(
    admin: &Admin,
    (root, named): (&Place, Option<&str>),
    as_of_ms: u64,
    target: &Target,
) -> Result<(Vec<Past>, Vec<String>)> {
    let identify = async |_: &str| Ok(admin.cluster_id(named.unwrap_or("local")).await?);
    let mut trails = Trail::all_in(root, identify).await?;
    let is_all = target.takes_cut() && target.delete_others;
    let named = match (named, &trails[..]) {
        (Some(name), _) => name.to_owned(),
        (None, all) if all.iter().any(|it| it.keyspace() == "local") => "local".into(),
        (None, [first, rest @ ..]) if rest.is_empty() || is_all => first.keyspace().into(),
        (None, _) => bail!("{root} follows several keyspaces: name one with --keyspace"),
    };
    trails.retain(|it| it.keyspace() == named || target.takes_cut());
    trails.sort_by_key(|it| it.keyspace() != named);
    let has_named = trails.first().is_some_and(|it| it.keyspace() == named);
    ensure!(has_named, "{root} has no continuous backup of {named}");
    let (mut keyspaces, mut absent) = (Vec::new(), Vec::new());
    let is_early = |it: &Manifest| it.finished_ms <= as_of_ms;
    for trail in trails {
        let name = Arc::<str>::from(trail.keyspace());
        let is_ours = admin.cluster_id("local").await.is_ok_and(|it| it == trail.cluster_id());
        if *name != *named && is_ours && admin.newest_keyspace(&name).await?.is_none() {
            continue;
        }
        let Some(base) = trail.base(is_early).await? else {
            let time = timestamp(as_of_ms);
            let why = format!(
                "{root} has no backup of {name} from before {time} that its recorder goes on from"
            );
            ensure!(*name != *named, why);
            absent.push(why);
            continue;
        };
        let (changed, zones, doubts, later_trades) = Default::default();
        keyspaces.push(Past { name, as_of_ms, trail, base, changed, zones, doubts, later_trades });
    }
    if keyspaces.len() > 1 {
        match Trail::bases(&Vec::from_iter(keyspaces.iter().map(|it| &it.trail)), is_early).await? {
            Some(bases) => keyspaces.iter_mut().zip(bases).for_each(|(it, base)| it.base = base),
            None => absent.push(format!(
                "{root} has no backup of all its followed keyspaces together from before {}",
                timestamp(as_of_ms)
            )),
        }
    }
    Ok((keyspaces, absent))
}

/// Waits for a recorder to reach the present. Returns whether any lag put it past the moment that is now `age` old.
async fn await_lag(age: Duration, mut lag: impl AsyncFnMut() -> Option<Duration>) -> bool {
    let (began, mut patience, mut is_past) = (Instant::now(), RECORDER_TIME, false);
    loop {
        let waited = began.elapsed();
        match lag().await {
            Some(lag) if lag <= waited => return true,
            Some(lag) => is_past |= lag <= waited + age,
            None => patience = RECORDER_TIME_IN_TROUBLE,
        }
        if waited > patience {
            return is_past;
        }
        sleep(PAUSE).await;
    }
}

impl Past {
    fn name_of(&self, partition: &Bytes) -> Name {
        Name { keyspace: self.name.clone(), partition: partition.clone() }
    }

    fn is_own(&self, record: &FeedRecord, target: &Target) -> bool {
        record.edition == edition_number(self.base.manifest.address())
            && target.wants(&record.partition)
    }

    /// A partition answers only while no trade holds a key to change it.
    async fn ask(&mut self, admin: &Admin, target: &Target, moment: &mut Moment) -> Result<()> {
        let edition = self.base.manifest.address();
        if admin.newest_keyspace(edition).await?.is_none()
            || admin.cluster_id(&self.name).await? != self.trail.cluster_id()
        {
            return Ok(());
        }
        let mut entries = Vec::new();
        let all = target.partitions.is_empty().then(Bytes::new);
        for prefix in target.partitions.iter().cloned().chain(all) {
            let (found, unread) = admin.partitions_heard(edition, prefix).await?.into_parts();
            entries.extend(found.into_iter().filter(|it| target.wants(&it.partition)));
            let unread = unread.iter().map(|it| format!("{} cannot be read", self.name_of(it)));
            self.doubts.extend(Vec::from_iter(unread));
        }
        let (done, total) = (Cell::new(0), entries.len() as u64);
        let ask = async |entry: Entry| {
            admin.pay(0).await;
            let source = Source::new(admin, edition, &entry.partition);
            let answer = source.changes(u64::MAX, TransferKey::PREFIX, 0).await;
            admin.count(&done, total);
            (entry, answer)
        };
        let mut zones = BTreeMap::new();
        let mut answers = stream::iter(entries).map(&ask).buffer_unordered(admin.pace.reads);
        while let Some((entry, answer)) = answers.next().await {
            moment.course_mut(&self.name_of(&entry.partition)).live = match answer {
                Ok(it) => Some(it.version).filter(|version| *version > it.first_version),
                Err(error) if has_ended(&error) => None,
                // Only its next record can then show that none is missing.
                Err(_) => Some(u64::MAX),
            };
            zones.insert(entry.partition, entry.zones);
        }
        self.zones = Some(zones);
        Ok(())
    }

    /// Returns false if the cluster is there, and has not said that the recorder is past the moment.
    async fn await_recorder(&self, admin: &Admin) -> Result<bool> {
        let Some(label) = self.trail.label().await?.filter(|_| self.zones.is_some()) else {
            return Ok(true);
        };
        let feed = admin.client.feed(&*self.name, label.group);
        let age = Duration::from_millis(unix_ms().saturating_sub(self.as_of_ms));
        Ok(await_lag(age, async || feed.lag().await.ok()).await)
    }

    async fn survey(
        &self,
        target: &Target,
        moment: &mut Moment,
        progress: impl Fn(u64, u64),
    ) -> Result<()> {
        let saved = |image: &Image| {
            if target.wants(&image.name) {
                let sum = image.moment.trades.as_ref().map_or(0, |it| it.sum);
                moment.course_mut(&self.name_of(&image.name)).begin_at(image.version, sum);
            }
        };
        self.base.verify_each(saved).await?;
        let (edition, mut replaced_ms) = (edition_number(self.base.manifest.address()), u64::MAX);
        let note = |file_ms, it: FeedRecord| {
            let has_ended = it.edition == edition && it.event() == Event::Replaced;
            if has_ended || it.edition > edition && it.event() == Event::Change {
                replaced_ms = replaced_ms.min(it.time_ms);
            }
            self.is_own(&it, target).then(|| moment.note(&self.name, file_ms, &it));
        };
        self.trail.visit(self.base.manifest.started_ms..u64::MAX, progress, note).await?;
        ensure!(
            replaced_ms > self.as_of_ms,
            "a whole restore replaced {} at {}, and no backup was taken between that and {}",
            self.name,
            timestamp(replaced_ms),
            timestamp(self.as_of_ms)
        );
        Ok(())
    }

    async fn replay(
        &mut self,
        target: &Target,
        moment: &Moment,
        progress: impl Fn(u64, u64),
    ) -> Result<()> {
        let (mut replay, mut states) = (Replay::default(), BTreeMap::new());
        let begin = |image: &Image| match moment.course(&self.name_of(&image.name)) {
            Some(course) if target.wants(&image.name) && course.has_changed() => {
                replay.begin(image);
            }
            _ => _ = states.insert(image.name.clone(), (image.version, image.keys.is_empty())),
        };
        self.base.verify_each(begin).await?;
        let add = |_, it: FeedRecord| {
            let course = moment.course(&self.name_of(&it.partition));
            course
                .filter(|_| self.is_own(&it, target))
                .into_iter()
                .for_each(|course| replay.add(course, &it));
        };
        let times_ms = self.base.manifest.started_ms..moment.last_file_ms + 1;
        self.trail.visit(times_ms, progress, add).await?;
        let own = |it: &&Course| it.name.keyspace == self.name && target.wants(&it.name.partition);
        let mut unsure = Vec::new();
        for course @ Course { name, .. } in moment.courses().iter().filter(own) {
            let image = replay.finish(course);
            let state = image.as_ref().map(|(image, is_empty)| (image.version, *is_empty));
            let (version, is_empty) =
                state.or(states.get(&name.partition).copied()).unwrap_or((0, true));
            let is_over = ends_at_ms(&name.partition).is_some_and(|it| it <= unix_ms());
            unsure.extend(
                (!is_over && !course.is_complete(version, is_empty)).then_some((name, version)),
            );
            self.changed.extend(image.map(|(image, _)| (name.partition.clone(), image)));
        }
        let doubt = |(name, version)| {
            format!(
                "the trail may lack changes of {name} from before that time, and gives its version {version}"
            )
        };
        match (&self.zones, unsure.len()) {
            (None, count @ 1..) => self.doubts.push(format!(
                "this cluster does not have {}, so nothing shows that the trail has the last changes of {count} partitions",
                self.base.manifest.address()
            )),
            _ => self.doubts.extend(unsure.into_iter().map(doubt)),
        }
        Ok(())
    }

    /// Its players may have moved since the backup, or it may be new.
    fn place(&self, mut image: Image) -> Image {
        let zones = self.zones.as_ref().and_then(|it| it.get(&image.name));
        if let Some(zone) = zones.filter(|it| !it.contains(&image.zone)).and_then(|it| it.first()) {
            (image.zone, image.site) = (zone.clone(), String::new());
        }
        image
    }
}

impl Supply for Past {
    fn about(&self) -> About {
        let name = format!("{} as of {}", self.name, timestamp(self.as_of_ms));
        About { name, doubts: self.doubts.clone(), ..self.base.about() }
    }

    fn images(&self) -> impl Stream<Item = Result<Image>> {
        let same =
            self.base.read_all().try_filter(|it| ready(!self.changed.contains_key(&it.name)));
        let changed = self.changed.values().filter(|it| !it.is_deleted).cloned().map(Ok);
        same.chain(stream::iter(changed)).map_ok(|it| self.place(it))
    }

    async fn erasures(&self) -> Result<crate::Erasures> {
        self.base.erasures().await
    }

    fn later_trades(&self, partition: &Bytes) -> &[String] {
        self.later_trades.get(partition).map_or(&[], Vec::as_slice)
    }
}

impl Replay {
    fn begin(&mut self, image: &Image) {
        self.tracks.insert(image.name.clone(), Track::new(image.clone()));
    }

    fn add(&mut self, course: &Course, record: &FeedRecord) {
        let name = || course.name.partition.clone();
        if record.event() == Event::Change && course.grafts(record.version) {
            self.tracks.entry(name()).or_default();
            self.grafts.entry(name()).or_default().insert(record.version, record.clone());
        } else if course.has_changed() && course.takes(record) {
            self.tracks.entry(name()).or_default().add(record.clone());
        }
    }

    /// Also says whether it had no keys before its grafts. `None` if it is as in the backup.
    fn finish(&mut self, course: &Course) -> Option<(Image, bool)> {
        let (name, mut track) = self.tracks.remove_entry(&course.name.partition)?;
        let is_empty = track.is_empty();
        let grafts = self.grafts.remove(&name).unwrap_or_default();
        grafts.values().for_each(|part| track.graft(part));
        Some((track.finish(name, "", &BTreeMap::new()), is_empty))
    }
}

impl fmt::Display for Undone {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { as_of_ms, changes, partitions, trades } = *self;
        let some = |count, thing| format!("{count} {thing}{}", if count == 1 { "" } else { "s" });
        let (changes, trades) = (some(changes, "change"), some(trades, "trade"));
        let (time, partitions) = (timestamp(as_of_ms), some(partitions, "partition"));
        write!(formatter, "Going back to {time} undoes {changes} in {partitions}, and so {trades}.")
    }
}
