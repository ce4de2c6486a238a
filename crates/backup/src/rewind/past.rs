//! One keyspace of a rewind: all that is read and asked for it, and the images that come of that.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use bytes::Bytes;
use edgeward_client::api::list_partitions_response::Entry;
use edgeward_client::api::{FeedRecord, ends_at_ms, is_registry};
use edgeward_client::{Error, TransferKey};
use futures_util::future::ready;
use futures_util::{Stream, StreamExt, TryStreamExt, stream};
use tokio::time::{Instant, sleep};

use super::choice::{Replacement, Start, Unfit};
use super::course::{Course, Coverage, Now, SKEW_MS};
use super::images::{Images, Outcome};
use super::moment::Moment;
use super::succession::{Service, Side, Succession, Successor, side_of};
use crate::clock::timestamp;
use crate::cut::Name;
use crate::image::{Image, edition_number};
use crate::reach::Span;
use crate::source::{Source, has_ended};
use crate::supply::{About, Supply};
use crate::trail::{Filed, Links};
use crate::{Admin, Backup, Erasures, Manifest, Target, Trail};

/// For how long it waits for a recorder to save what the partitions had when they were asked.
const RECORDER_TIME: Duration = Duration::from_secs(10);
/// The same once the cluster has failed to say how far that has come, as it does for 10 s after a node's restart.
const RECORDER_TIME_IN_TROUBLE: Duration = Duration::from_secs(20);
/// Clients go on writing while a trail's files are listed.
const LISTING_MS: u64 = 60_000;
const PAUSE: Duration = Duration::from_millis(100);

pub(super) struct Past {
    pub(super) name: Arc<str>,
    as_of_ms: u64,
    trail: Trail,
    pub(super) base: Backup,
    /// See [`Start`].
    is_blank: bool,
    /// The one in which the backup was taken.
    span: Span,
    present: Present,
    /// Once it has been surveyed.
    service: Service,
    /// The images that take the place of the backup's. It holds no others in memory.
    changed: BTreeMap<Bytes, Image>,
    pub(super) doubts: Vec<String>,
    later_trades: BTreeMap<Bytes, Vec<String>>,
}

/// What the cluster has of the backup's edition.
#[derive(Default)]
struct Present {
    /// The number of the one that serves. `None` if the backup is another cluster's.
    serving: Option<u64>,
    /// Of the backup's. The trail stands in for the catalog once that is dropped.
    successor: Option<Successor>,
    /// Where each partition is now. `None` if the edition is not there.
    zones: Option<BTreeMap<Bytes, Vec<String>>>,
    /// The registries that have been rebuilt or have lost a match, each with the time of the write-off.
    losses: Vec<(Bytes, u64)>,
    /// When partitions of the directory were begun again.
    refounded_ms: Vec<u64>,
}

impl Past {
    pub(super) async fn ask(
        admin: &Admin,
        Start { trail, base, is_blank }: Start,
        target: &Target,
        moment: &mut Moment,
    ) -> Result<Self> {
        let (name, as_of_ms) = (trail.keyspace().into(), moment.time_ms);
        let span = trail.reach().await?.span_of(&base.manifest);
        let span = span.with_context(|| format!("{} has just been pruned", trail.place))?;
        let (present, changed, doubts, later_trades) = Default::default();
        let mut this = Self {
            name,
            as_of_ms,
            trail,
            base,
            is_blank,
            span,
            present,
            service: Service::Unknown,
            changed,
            doubts,
            later_trades,
        };
        if let Some(serving) = admin.newest_keyspace(&this.name).await?
            && admin.cluster_id(&this.name).await? == this.trail.cluster_id()
        {
            this.present.serving = Some(edition_number(&serving.edition));
            if let Some(own) = admin.newest_keyspace(this.manifest().address()).await? {
                let number = Some(own.replaced_by).filter(|it| *it > 0);
                this.present.successor = number.map(|number| Successor { number, is_sure: true });
                this.ask_partitions(admin, target, moment).await?;
            }
        }
        Ok(this)
    }

    fn manifest(&self) -> &Manifest {
        &self.base.manifest
    }

    /// The number of the edition that it begins from, and whether it begins from nothing.
    pub(super) fn start(&self) -> (u64, bool) {
        (edition_number(self.manifest().address()), self.is_blank)
    }

    /// After its survey: whether it must go with others, whose [starts](Self::start) are among `all`.
    pub(super) fn follow(&mut self, all: &[(u64, bool)]) -> Option<Unfit> {
        match side_of(self.start().0, self.present.successor, all) {
            Side::Before => {}
            Side::After(number) => {
                let (at_ms, successor) = (self.as_of_ms, Some(number));
                return Some(Unfit::Replaced(Replacement { at_ms, successor }));
            }
            Side::Unknown => {
                self.doubt(format!("a whole restore may have been replacing {} then", self.name));
            }
        }
        None
    }

    fn name_of(&self, partition: &Bytes) -> Name {
        Name { keyspace: self.name.clone(), partition: partition.clone() }
    }

    async fn ask_partitions(
        &mut self,
        admin: &Admin,
        target: &Target,
        moment: &mut Moment,
    ) -> Result<()> {
        let edition = self.base.manifest.address();
        self.present.refounded_ms = admin.list_nothing(edition).await?.refounded_ms;
        let (mut entries, mut unread) = (Vec::new(), BTreeSet::new());
        if target.partitions.is_empty() {
            let listing = admin.list(edition, &BTreeSet::new()).await?;
            (entries, unread) = (listing.entries, listing.unread.into_iter().collect());
            for Entry { partition, .. } in
                listing.registries.iter().filter(|it| !unread.contains(&it.partition))
            {
                // A match that is given up ends at the time of that, in microseconds, and its registry may be sound.
                let ended = crate::survey::list(admin, edition, partition.clone()).await?;
                let has_lost_any = ended.entries.iter().any(|it| it.lost_with.is_some());
                let version = ended.highest_version.filter(|_| has_lost_any);
                self.present.losses.extend(version.map(|it| (partition.clone(), it / 1000)));
            }
            entries.retain(|it| !is_registry(&it.partition) || it.lost_with.is_some());
        }
        for name in &target.partitions {
            let (found, silent) = admin.partitions_heard(edition, name.clone()).await?.into_parts();
            entries.extend(found.into_iter().filter(|it| it.partition == name));
            unread.extend(silent.into_iter().filter(|_| ends_at_ms(name).is_some()));
        }
        let (done, total) = (Cell::new(0), entries.len() as u64);
        let ask = async |entry: Entry| {
            admin.pay(0).await;
            let now = match now_of(&Source::new(admin, edition, &entry.partition)).await {
                Ok(now) => now,
                Err(error) if has_ended(&error) => Now::Absent,
                Err(_) => Now::Silent,
            };
            admin.count(&done, total);
            (entry, now)
        };
        let mut zones = BTreeMap::new();
        let mut answers = stream::iter(entries).map(&ask).buffer_unordered(admin.pace.reads);
        while let Some((Entry { partition, zones: own, .. }, now)) = answers.next().await {
            match now {
                _ if !is_registry(&partition) => {
                    moment.course_mut(&self.name_of(&partition)).now = now;
                    zones.insert(partition, own);
                }
                // A generation after a loss begins at the time of the write-off, in microseconds.
                Now::Is { first_version, .. } => {
                    self.present.losses.push((partition, first_version / 1000));
                }
                Now::Absent | Now::Silent => _ = unread.insert(partition),
            }
        }
        let unread = unread.iter().map(|it| format!("{} cannot be read", self.name_of(it)));
        self.doubts.extend(Vec::from_iter(unread));
        self.present.zones = Some(zones);
        Ok(())
    }

    /// Whether the cluster says that the recorder is past the moment. It drops no edition before that is so, unless the group has been removed.
    async fn await_recorder(&self, admin: &Admin) -> Result<bool> {
        let label = self.trail.label().await?.filter(|_| self.span.until_ms.is_none());
        let Some(label) = label else { return Ok(false) };
        if self.present.zones.is_none() {
            let feed = admin.newest_keyspace(&self.name).await?.and_then(|it| it.feed);
            let has_group = feed.is_some_and(|it| it.groups.contains(&label.group));
            return Ok(self.present.serving.is_some() && has_group);
        }
        let feed = admin.client.feed(&*self.name, label.group);
        let age = Duration::from_millis(admin.clock.now().ms.saturating_sub(self.as_of_ms));
        Ok(await_lag(age, async || feed.lag().await.ok()).await)
    }

    /// Shows the records since its backup, of any edition.
    async fn visit(
        &self,
        until_ms: u64,
        progress: impl Fn(u64, u64),
        mut visit: impl FnMut(Filed, FeedRecord),
    ) -> Result<Links> {
        let Span { since_ms, until_ms: end_ms } = self.span;
        let since_ms = since_ms.max(self.trail.unpruned_from_ms(self.manifest()).await?);
        // Each span counts the steps of a version afresh, and one before it has nothing that the backup lacks.
        let visit = |filed @ Filed { file_ms, .. }, it: FeedRecord| {
            let is_later = end_ms.is_some_and(|end_ms| file_ms >= end_ms);
            if file_ms >= since_ms && !(is_later && it.step > 0) {
                visit(filed, it);
            }
        };
        self.trail.visit_filed(self.manifest().trail_from_ms()..until_ms, progress, visit).await
    }

    fn is_own(&self, record: &FeedRecord, target: &Target) -> bool {
        record.edition == edition_number(self.manifest().address())
            && target.wants(&record.partition)
    }

    /// The first reading.
    pub(super) async fn survey(
        &mut self,
        admin: &Admin,
        target: &Target,
        moment: &mut Moment,
        progress: impl Fn(u64, u64),
    ) -> Result<()> {
        let is_recorded = self.await_recorder(admin).await?;
        let saved = |image: &Image| {
            if target.wants(&image.name) {
                let sum = image.moment.trades.as_ref().map_or(0, |it| it.sum);
                moment.course_mut(&self.name_of(&image.name)).begin_at(image.version, sum);
            }
        };
        self.base.verify_each(saved).await?;
        // Before the files, so that those have all that it tells of.
        let passed_ms = self.trail.reach().await?.first_passed(self.span, self.as_of_ms);
        let (name, edition) = (self.name.clone(), edition_number(self.manifest().address()));
        let mut succession = Succession::new(edition, self.as_of_ms);
        moment.present_ms = admin.clock.now().ms + LISTING_MS;
        let note = |filed: Filed, it: FeedRecord| {
            succession.note(filed.written_ms, &it);
            self.is_own(&it, target).then(|| moment.note_filed(&name, (filed, passed_ms), it));
        };
        let Links { missing, are_whole } = self.visit(u64::MAX, progress, note).await?;
        let erasures = self.erasures().await?;
        let may_be_pruned = self.trail.may_be_pruned_past(self.manifest()).await?;
        let stands_alone = are_whole && self.present.zones.is_none();
        moment.close(
            &name,
            Coverage { passed_ms, may_be_pruned, stands_alone },
            |name, version| erasures.took(name, version),
        );
        self.note_service(&succession, moment);
        // A partition that has no record may have had a whole life that the trail lacks.
        if !is_recorded && passed_ms.is_none() && !moment.is_passed_by(&name, &target.partitions) {
            self.doubt(match self.span.until_ms {
                None => format!("the recorder of {name} may have yet to reach that time"),
                Some(_) => {
                    format!("the recorder of {name} may have lost its group before that time")
                }
            });
        }
        let matters = |at_ms: u64| passed_ms.is_none_or(|it| it >= at_ms);
        for (at_ms, file) in missing {
            if at_ms >= self.manifest().started_ms && matters(at_ms) {
                self.doubt(format!("{}/{file} is missing", self.trail.place));
            }
        }
        for (registry, at_ms) in std::mem::take(&mut self.present.losses) {
            if at_ms > self.as_of_ms && matters(at_ms) {
                let registry = self.name_of(&registry);
                self.doubt(format!(
                    "{registry} may have lost a match that the recorder had yet to hear of"
                ));
            }
        }
        if self
            .present
            .refounded_ms
            .iter()
            .any(|&it| it > self.as_of_ms && matters(it.saturating_sub(SKEW_MS)))
        {
            self.doubt(format!(
                "a partition of {name} may have been lost with its entry before the recorder had heard of it"
            ));
        }
        Ok(())
    }

    fn any_course(&self, moment: &Moment, has: fn(&Course) -> bool) -> bool {
        moment.courses().iter().any(|it| it.name.keyspace == self.name && has(it))
    }

    fn note_service(&mut self, succession: &Succession, moment: &Moment) {
        let Present { serving, successor, .. } = self.present;
        let seen = succession.successor(serving).map(|number| Successor { number, is_sure: false });
        self.present.successor = successor.or(seen);
        let is_serving = serving.map(|it| it == self.start().0);
        // Below level 5 no backup says so, but a recorder's own are of the edition that serves.
        let is_own = self.manifest().name.ends_with(&self.trail.suffix_of_own_backups());
        let had_served = self.manifest().serving.unwrap_or(is_own) && !self.is_blank;
        let lacks_seal = self.any_course(moment, Course::lacks_seal);
        self.service = succession.judge(is_serving, had_served, lacks_seal);
    }

    /// The restore that had yet to seal some of it at the moment.
    pub(super) fn open_to(&self) -> Option<u64> {
        self.present.successor.filter(|_| self.service == Service::Open).map(|it| it.number)
    }

    /// Once all keyspaces are surveyed. `open` has the restores that some are [open to](Self::open_to).
    pub(super) fn judge_base(&mut self, open: &[u64], moment: &Moment) -> Option<Unfit> {
        let (edition, successor) =
            (self.manifest().address().to_owned(), self.present.successor.map(|it| it.number));
        let any = |has| self.any_course(moment, has);
        let is_known = match self.service {
            Service::Sealed(_) if successor.is_some_and(|it| open.contains(&it)) => true,
            Service::Sealed(at_ms) | Service::Ended(at_ms) => {
                return Some(Unfit::Replaced(Replacement { at_ms, successor }));
            }
            _ if !self.manifest().agreed_time && any(Course::is_saved_late) => {
                return Some(Unfit::Misdated);
            }
            service => service != Service::Unknown,
        };
        // Only the partitions themselves can show that the trail has all that was loaded.
        let is_loaded =
            !self.is_blank || self.present.zones.is_some() && !any(Course::is_loaded_late);
        if !is_known || !is_loaded {
            self.doubt(format!("nothing shows that {edition} served at that time"));
        }
        None
    }

    fn doubt(&mut self, doubt: String) {
        self.doubts.push(doubt);
    }

    pub(super) fn note_later_trade(&mut self, name: &Name, line: String) {
        if name.keyspace == self.name {
            self.later_trades.entry(name.partition.clone()).or_default().push(line);
        }
    }

    /// The second reading.
    pub(super) async fn replay(
        &mut self,
        admin: &Admin,
        target: &Target,
        moment: &Moment,
        progress: impl Fn(u64, u64),
    ) -> Result<()> {
        let mut images = Images::default();
        let course_of =
            |name: &Bytes| moment.course(&self.name_of(name)).filter(|_| target.wants(name));
        let begin = |image: &Image| {
            course_of(&image.name).into_iter().for_each(|it| images.begin(it, image));
        };
        self.base.verify_each(begin).await?;
        let add = |_, record: FeedRecord| {
            if let Some(course) =
                course_of(&record.partition).filter(|_| self.is_own(&record, target))
            {
                images.add(course, record);
            }
        };
        self.visit(moment.last_file_ms + 1, progress, add).await?;
        let own = |it: &&Course| it.name.keyspace == self.name && target.wants(&it.name.partition);
        let (mut unsure, now) = (Vec::new(), admin.clock.now());
        for course @ Course { name, .. } in moment.courses().iter().filter(own) {
            let Outcome { image, version, breaks } = images.finish(course, self.as_of_ms);
            // No restore loads a match whose lifetime is over.
            let is_over =
                now.is_agreed && ends_at_ms(&name.partition).is_some_and(|it| it <= now.ms);
            unsure.extend(breaks.iter().filter(|_| !is_over).map(|why| {
                format!("the trail may lack changes of {name} from before that time, and gives its version {version}: {why}")
            }));
            self.changed.extend(image.map(|image| (name.partition.clone(), image)));
        }
        match (&self.present.zones, unsure.len()) {
            (None, count @ 1..) => self.doubt(format!(
                "this cluster does not have {}, so nothing shows that the trail has the last changes of {count} partitions",
                self.manifest().address()
            )),
            _ => self.doubts.extend(unsure),
        }
        Ok(())
    }

    /// Its players may have moved since the backup, or it may be new.
    fn place(&self, mut image: Image) -> Image {
        let zones = self.present.zones.as_ref().and_then(|it| it.get(&image.name));
        if let Some(zone) = zones.filter(|it| !it.contains(&image.zone)).and_then(|it| it.first()) {
            (image.zone, image.site) = (zone.clone(), String::new());
        }
        image
    }
}

impl Supply for Past {
    fn about(&self) -> About {
        let name = format!("{} as of {}", self.name, timestamp(self.as_of_ms));
        let (base, deleted) = (self.base.about(), self.changed.values().filter(|it| it.is_deleted));
        // The new edition refuses the IDs from before the moment anyway.
        let ahead = deleted
            .flat_map(|it| &it.issue_times)
            .map(|it| it.end)
            .filter(|it| *it > self.as_of_ms);
        let ids_until_ms = ahead.fold(base.ids_until_ms, u64::max);
        About { name, doubts: self.doubts.clone(), ids_until_ms, ..base }
    }

    fn images(&self) -> impl Stream<Item = Result<Image>> {
        let same =
            self.base.read_all().try_filter(|it| ready(!self.changed.contains_key(&it.name)));
        let changed = self.changed.values().filter(|it| !it.is_deleted).cloned().map(Ok);
        same.chain(stream::iter(changed)).map_ok(|it| self.place(it))
    }

    async fn erasures(&self) -> Result<Erasures> {
        self.base.erasures().await
    }

    fn later_trades(&self, partition: &Bytes) -> &[String] {
        self.later_trades.get(partition).map_or(&[], Vec::as_slice)
    }
}

/// A partition answers only while no trade holds a key to change it.
async fn now_of(source: &Source<'_>) -> Result<Now, Error> {
    let first_version = source.changes(u64::MAX, TransferKey::PREFIX, 0).await?.first_version;
    let page = source.end().await?;
    let summary = page.summary.unwrap_or_default();
    let (version, expires_at_ms) = (summary.version, summary.expires_at_ms);
    Ok(Now::Is { version, first_version, is_deleted: page.deleted, expires_at_ms })
}

/// Waits for a recorder to reach the present. Returns whether any lag put it past the moment that is now `age` old.
pub(super) async fn await_lag(
    age: Duration,
    mut lag: impl AsyncFnMut() -> Option<Duration>,
) -> bool {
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
