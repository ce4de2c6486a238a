//! What the trail, a backup and the cluster tell of one partition, without its keys. It does no I/O.
//!
//! **The rule: it has its records up to a limit, and the record at that limit says what the state before must be.**
//! Its *late* records are those from after the moment. The limit is the first of them, unless a trade lowers it.

use std::collections::{BTreeMap, BTreeSet};

use edgeward_client::RequestId;
use edgeward_client::api::edit::Kind;
use edgeward_client::api::feed_record::Event;
use edgeward_client::api::{FeedRecord, ends_at_ms};

use super::sums::Sums;
use crate::chain::{End, Expiry, Next};
use crate::cut::Name;

/// How far the time in a request ID may be ahead of the agreed time.
const ID_LEAD_MS: u64 = 60_000;

/// How far two nodes' agreed times may differ.
pub(super) const SKEW_MS: u64 = 1000;

/// A version and a step.
type Point = (u64, u64);

pub(super) struct Course {
    pub(super) name: Name,
    /// The version in its backup, if that has it.
    base: Option<u64>,
    pub(super) now: Now,
    /// The first late record of each run of versions. [`Self::close`] leaves only the limit.
    late: BTreeMap<Point, Next>,
    /// The last that is known to be from before the moment.
    early: Option<Point>,
    /// The versions that records have made, as ranges from the first to the last.
    versions: BTreeMap<u64, u64>,
    /// The last that each gap has taken.
    gaps: BTreeSet<Point>,
    restores: BTreeMap<u64, Restore>,
    /// The late versions that change all keys.
    wipes: BTreeSet<u64>,
    sums: Sums,
    grafts: BTreeSet<u64>,
    /// Whether it is a match whose birth has a late record.
    is_born_late: bool,
    /// Whether what it had at the moment has been erased since, so that no restore loads it.
    is_erased: bool,
    /// Whether the recorder's word must do in place of the partition's.
    is_vouched_for: bool,
    has_seal: bool,
    dates: Dates,
}

/// When a record was made, as far as its time says.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum When {
    Early,
    Late,
    /// Its time has yet to come, so its leader's clock was wrong.
    Unknown,
}

/// What shows whether the records' times agree with their order.
#[derive(Default)]
struct Dates {
    /// Of the last early record.
    early_ms: u64,
    /// Of each in [`Course::late`].
    late_ms: BTreeMap<Point, u64>,
    /// The records of [`When::Unknown`].
    unknown: BTreeMap<Point, Next>,
    /// The highest version that its backup has, and that has a late time.
    saved_late: Option<u64>,
    /// Whether they leave its limit in doubt.
    are_wrong: bool,
}

/// What the partition says now.
#[derive(Clone, Copy, Debug, Default)]
pub(super) enum Now {
    /// The cluster does not have it.
    #[default]
    Absent,
    Silent,
    /// Its present generation began, empty, at `first_version`.
    Is {
        version: u64,
        first_version: u64,
        is_deleted: bool,
        expires_at_ms: Option<u64>,
    },
}

/// What is known of a trail as a whole.
#[derive(Clone, Copy, Default)]
pub(super) struct Coverage {
    /// When the cluster first said that it had all up to the moment.
    pub(super) passed_ms: Option<u64>,
    /// Whether `bf22d2d2` may have deleted hours since the backup, which left no note of that.
    pub(super) may_be_pruned: bool,
    /// Whether no partition could be asked, since the cluster lacks the edition, but any missing file would show.
    pub(super) stands_alone: bool,
}

#[derive(Clone, Copy)]
struct Restore {
    is_late: bool,
    /// What it has replaced. It is `Lost` until something shows that the feed went on through it.
    next: Next,
}

impl Course {
    pub(super) fn new(name: Name) -> Self {
        let (base, now, late, early, versions, gaps) = Default::default();
        let (restores, wipes, sums, grafts, is_born_late, is_erased) = Default::default();
        Self {
            name,
            base,
            now,
            late,
            early,
            versions,
            gaps,
            restores,
            wipes,
            sums,
            grafts,
            is_born_late,
            is_erased,
            is_vouched_for: false,
            has_seal: false,
            dates: Dates::default(),
        }
    }

    /// What its backup has. Call it before any record is noted.
    pub(super) fn begin_at(&mut self, version: u64, sum: u64) {
        self.base = Some(version);
        self.sums.begin_at(version, sum);
    }

    /// A gap has no time, and a state only that of its file.
    pub(super) fn note(&mut self, record: &FeedRecord, when: When) {
        let (version, event, is_late) = (record.version, record.event(), when != When::Early);
        let point = (version, record.step);
        if matches!(event, Event::Change | Event::Restored | Event::Replaced) {
            self.note_version(version);
        }
        self.has_seal |= event == Event::Replaced;
        if event == Event::Restored {
            self.restores.insert(version, Restore { is_late, next: next_of(record) });
        }
        if version > self.base() {
            self.sums.note(record);
        }
        match event {
            Event::Gap => _ = self.gaps.insert((version, record.step)),
            Event::State if is_late => {}
            // A trade has found no keys. The name may have no partition, and so no chain to that version.
            Event::Settings if !is_late && record.was_empty && !record.partners.is_empty() => {}
            _ if is_late && self.base.is_some_and(|base| point <= (base, 0)) => {
                let late = (when == When::Late).then_some(version);
                self.dates.saved_late = self.dates.saved_late.max(late);
            }
            _ if when == When::Unknown => _ = self.dates.unknown.insert(point, next_of(record)),
            _ if is_late => self.note_late(record),
            _ if Some(point) > self.early => {
                (self.early, self.dates.early_ms) = (Some(point), record.time_ms);
            }
            _ => {}
        }
    }

    fn note_late(&mut self, record: &FeedRecord) {
        let point @ (version, _) = (record.version, record.step);
        let first = self.run_of(version).map_or(version, |(first, _)| first);
        if self.late.range((first, 0)..point).next().is_none() {
            self.late.insert(point, next_of(record));
            self.dates.late_ms.insert(point, record.time_ms);
        }
        if matches!(record.event(), Event::Restored | Event::Replaced) || is_deletion(record) {
            self.wipes.insert(version);
        }
        let id = RequestId::parse_text(record.request_id.as_bytes()).ok();
        self.is_born_late |= matches!(point, (0, 1) | (1, 0))
            && id.is_some_and(|it| Some((it.0 >> 80) as u64) == self.issued_ms());
    }

    fn note_version(&mut self, version: u64) {
        let before = self.run_of(version).or(self.run_of(version.saturating_sub(1)));
        let (first, last) = before.map_or((version, version), |it| (it.0, version.max(it.1)));
        let last = self.versions.remove(&(last + 1)).unwrap_or(last);
        self.versions.insert(first, last);
    }

    fn run_of(&self, version: u64) -> Option<(u64, u64)> {
        let (first, last) = self.versions.range(..=version).next_back()?;
        (*last >= version).then_some((*first, *last))
    }

    /// Sets its limit, once all records are noted.
    pub(super) fn close(&mut self, trail: Coverage, is_erased: impl FnOnce(u64) -> bool) {
        let Coverage { passed_ms, may_be_pruned, stands_alone } = trail;
        let passed_ms = passed_ms.filter(|_| !may_be_pruned);
        self.is_vouched_for = stands_alone && passed_ms.is_some();
        for version in Vec::from_iter(self.restores.keys().copied()) {
            self.link(version, may_be_pruned);
        }
        let first = self.first_standing();
        let limit = self.first_late(first);
        self.late = BTreeMap::from_iter(limit.map(|(point @ (version, step), next)| {
            let restore = self.restores.get(&version).filter(|_| step == 0);
            let next = match (restore.map_or(next, |it| it.next), self.now) {
                // A generation after a loss begins at the time of the write-off, in microseconds.
                (Next::Lost, _) if passed_ms.is_some_and(|it| it < version / 1000) => Next::Nothing,
                // A seal does not say whether there were keys, but the sealed partition does.
                (Next::Names { version, expiry, .. }, Now::Is { version: same, .. })
                    if version == same && restore.is_none() && step == 0 =>
                {
                    Next::Names { version, expiry, was_empty: self.now.may_be_empty() }
                }
                (next, _) => next,
            };
            (point, next)
        }));
        let early = self.early.map_or(0, |it| it.0);
        self.is_erased = match (self.limit(), self.now) {
            (Some(_), _) => is_erased(early.max(self.first_undone() - 1)),
            // Its last change is the erasure, whether or not the recorder has that.
            (None, Now::Is { version: last @ 1.., is_deleted: true, .. }) => {
                early <= last && is_erased(last - 1)
            }
            (None, _) => false,
        };
    }

    /// From this version on. A record with no true time is early if an early one follows it.
    fn first_late(&mut self, version: u64) -> Option<(Point, Next)> {
        let Dates { early_ms, late_ms, unknown, are_wrong, .. } = &mut self.dates;
        let late = self.late.range((version, 0)..).next();
        let unknown = unknown.range((version, 0)..).find(|it| Some(*it.0) > self.early);
        let (point, next) = late.into_iter().chain(unknown).min_by_key(|it| it.0)?;
        *are_wrong = late_ms
            .get(point)
            .is_none_or(|at_ms| Some(*point) < self.early && *at_ms > *early_ms + SKEW_MS);
        Some((*point, *next))
    }

    /// Whether its records' times do not say where the moment is among them.
    pub(super) fn is_misdated(&self) -> bool {
        self.dates.are_wrong && !self.is_erased
    }

    /// Below level 5 a restore does not name the version before it. Its own may follow that, or its generation may have it.
    fn link(&mut self, version: u64, may_be_pruned: bool) {
        let recorded = self.versions.range(..version).next_back().map(|(_, it)| *it);
        let known = recorded.map(|it| it.min(version - 1)).max(self.base);
        let restore = self.restores.get_mut(&version).expect("it was just listed");
        restore.next = match (restore.next, self.now) {
            (Next::Lost, _) if known.is_some_and(|it| it + 1 == version) => {
                Next::Names { version: version - 1, was_empty: false, expiry: Expiry::Untold }
            }
            (Next::Lost, Now::Is { first_version, .. })
                if first_version <= known.unwrap_or(0) && !may_be_pruned =>
            {
                Next::Nothing
            }
            (next, _) => next,
        };
    }

    /// The generations below this had been given up by the moment. One that comes back cut off can still take writes.
    pub(super) fn first_standing(&self) -> u64 {
        let lost = self.restores.iter().rfind(|(_, it)| !it.is_late && it.next == Next::Lost);
        // A gap may have taken the record of the restore, and so may the backup.
        let known = self.early.map_or(0, |it| it.0).max(self.base());
        let present = match self.now {
            Now::Is { first_version, .. } if first_version < known => first_version,
            _ => 0,
        };
        lost.map_or(0, |it| *it.0).max(present)
    }

    fn base(&self) -> u64 {
        self.base.unwrap_or(0)
    }

    fn limit(&self) -> Option<(Point, Next)> {
        self.late.first_key_value().map(|(point, next)| (*point, *next))
    }

    /// Whether the cluster has it, and the trail has no seal of it.
    pub(super) fn lacks_seal(&self) -> bool {
        matches!(self.now, Now::Is { is_deleted: false, .. }) && !self.has_seal
    }

    pub(super) fn has_late_record(&self) -> bool {
        !self.late.is_empty()
    }

    /// Whether its backup has a change from after the moment.
    pub(super) fn is_saved_late(&self) -> bool {
        self.dates.saved_late >= Some(self.first_standing())
    }

    /// Whether its first record is of a restore, and is late.
    pub(super) fn is_loaded_late(&self) -> bool {
        self.early.is_none()
            && self.limit().is_some_and(|(it, _)| it.1 == 0 && self.restores.contains_key(&it.0))
    }

    pub(super) fn is_erased(&self) -> bool {
        self.is_erased
    }

    pub(super) fn is_saved(&self, version: u64) -> bool {
        version <= self.base()
    }

    pub(super) fn is_within(&self, version: u64) -> bool {
        version < self.first_undone()
    }

    /// Undoes this change too, unless the backup has it. Returns whether that is news.
    pub(super) fn lower(&mut self, version: u64, was_empty: bool) -> bool {
        let is_new = self.is_within(version) && !self.is_saved(version);
        if is_new {
            let next = Next::Names { version: version - 1, was_empty, expiry: Expiry::Untold };
            self.late = [((version, 0), next)].into();
        }
        is_new
    }

    /// The first version that is beyond its limit.
    fn first_undone(&self) -> u64 {
        let first = |((version, step), _)| u64::max(version + u64::from(step > 0), self.base() + 1);
        self.limit().map_or(u64::MAX, first)
    }

    pub(super) fn was_ever_lost(&self) -> bool {
        self.restores.values().any(|it| it.next == Next::Lost)
    }

    /// Whether it was lost between its limit and this version.
    pub(super) fn was_lost_before(&self, version: u64) -> bool {
        let later = self.restores.range(self.first_undone()..);
        later.take_while(|it| *it.0 <= version).any(|(_, it)| it.next == Next::Lost)
    }

    /// Whether the trail has every change from the limit up to this one.
    pub(super) fn reaches(&self, version: u64) -> bool {
        self.has_read(self.first_undone(), version) && !self.was_lost_before(version)
    }

    fn has_read(&self, mut first: u64, last: u64) -> bool {
        while first <= last {
            if let Some((_, end)) = self.run_of(first) {
                first = end + 1;
                continue;
            }
            let Some((next, _)) = self.versions.range(first..).next() else { return false };
            match self.restores.get(next).map(|it| it.next) {
                Some(Next::Names { version, .. }) if version < first => {}
                Some(Next::Nothing) if self.gaps.range((first, 0)..(*next, 0)).next().is_none() => {
                }
                _ => return false,
            }
            first = *next;
        }
        true
    }

    /// Whether a part that was under way at the moment would be among its records. No hold outlasts a wipe.
    pub(super) fn is_known_until_now(&self) -> bool {
        match (self.wipes.range(self.first_undone()..).next(), self.now) {
            _ if self.is_erased => true,
            (Some(&version), _) | (None, Now::Is { version, .. }) => self.reaches(version),
            // It may have been born since it was asked for.
            (None, Now::Absent) => {
                matches!(self.limit(), None | Some((_, Next::Names { was_empty: true, .. })))
            }
            (None, Now::Silent) => false,
        }
    }

    /// Whether it has, within its limit, some trade that is neither in its backup nor among its records.
    pub(super) fn has_unread_trades(&self) -> bool {
        let has_read = |first, last| self.has_read(first, last);
        self.sums.has_unread(self.first_undone(), !self.gaps.is_empty(), has_read)
    }

    /// The sum of its trades at its limit, if a later record tells that.
    pub(super) fn sum_at_limit(&self) -> Option<u64> {
        self.sums.before(self.first_undone())
    }

    /// Whether its backup may not be what it has at the moment.
    pub(super) fn has_changed(&self) -> bool {
        self.early >= Some((self.base(), 0)) || !self.grafts.is_empty()
    }

    /// Whether the record is within its limit. A state has no time, so another record must show that it is early.
    pub(super) fn takes(&self, record: &FeedRecord) -> bool {
        let point @ (version, step) = (record.version, record.step);
        let same =
            Next::Names { version, was_empty: false, expiry: Expiry::Was(record.expires_at_ms) };
        // A trade's reading leaves a state as good as one from before it.
        if record.event() == Event::State && step > 0 && self.limit() == Some((point, same)) {
            return Some((version, step - 1)) <= self.early;
        }
        self.limit().is_none_or(|(limit, _)| point < limit) && Some(point) <= self.early
    }

    pub(super) fn graft(&mut self, version: u64) {
        self.grafts.insert(version);
    }

    pub(super) fn grafts(&self, version: u64) -> bool {
        self.grafts.contains(&version)
    }

    /// What the records that it takes must lead to.
    pub(super) fn end(&self) -> End {
        let limit = self.limit().map_or((u64::MAX, 0), |it| it.0);
        let gap = self.gaps.range(..limit).next_back().copied();
        let least = self.early.filter(|it| *it < limit).max(gap).map_or(0, |it| it.0);
        let lacks_settings = gap.is_some_and(|it| it > (self.base(), 0) && Some(it) > self.early);
        let next = match (self.limit(), self.now) {
            (Some((_, next)), _) => next,
            (None, Now::Absent) if self.is_vouched_for => Next::Nothing,
            (None, Now::Absent) => Next::Gone,
            (None, Now::Silent) => Next::Silent,
            (None, Now::Is { version, expires_at_ms, .. }) => {
                let (was_empty, expiry) = (self.now.may_be_empty(), Expiry::Was(expires_at_ms));
                Next::Names { version, was_empty, expiry }
            }
        };
        End { least, lacks_settings, next }
    }

    /// For an image that has no keys: those that follow a gap do not say whether it was deleted. `None` if it is a match,
    /// which that would have finished, and nothing else says so either.
    pub(super) fn was_deleted_in_gap(&self, version: u64) -> Option<bool> {
        if self.gaps.last().is_none_or(|it| it.0 != version) {
            return Some(false);
        }
        match (self.now, self.limit()) {
            (Now::Is { version: own, is_deleted, .. }, _) => Some(is_deleted && own == version),
            (Now::Absent, None) if !self.is_vouched_for => Some(true),
            _ => self.issued_ms().is_none().then_some(false),
        }
    }

    /// Whether it is a match that may have been issued by then, with no keys. Below level 5 that has no record.
    /// One too many is only an empty match whose name nobody has.
    pub(super) fn may_be_unrecorded_match(&self, time_ms: u64) -> bool {
        let was_unwritten = match (self.limit(), self.now) {
            (Some((point, _)), _) => point <= (1, 0),
            (None, Now::Is { version, is_deleted, .. }) => version == 0 && !is_deleted,
            (None, _) => false,
        };
        (was_unwritten && self.base.is_none() && self.early.is_none() && !self.is_born_late)
            && self.issued_ms().is_some_and(|it| it <= time_ms + ID_LEAD_MS)
    }

    /// For a match, the time in the ID that its name ends with.
    fn issued_ms(&self) -> Option<u64> {
        let name = &self.name.partition;
        let (_, id) = ends_at_ms(name).and(name.split_last_chunk::<32>())?;
        u64::from_str_radix(str::from_utf8(&id[..12]).ok()?, 16).ok()
    }

    /// How many of its changes are known to be undone.
    pub(super) fn undone(&self) -> u64 {
        let first = self.first_undone();
        let undone =
            self.versions.iter().map(|(start, last)| (last + 1).saturating_sub(first.max(*start)));
        undone.sum::<u64>() - self.grafts.len() as u64
    }
}

impl Now {
    fn may_be_empty(self) -> bool {
        match self {
            Self::Is { version, first_version, is_deleted, .. } => {
                is_deleted || version == first_version
            }
            Self::Absent | Self::Silent => true,
        }
    }
}

/// What a record says of the state just before it.
fn next_of(record: &FeedRecord) -> Next {
    let &FeedRecord { version, after, was_empty, .. } = record;
    let (same, before) = (Expiry::Was(record.expires_at_ms), version.saturating_sub(1));
    let (version, was_empty, expiry) = match record.event() {
        Event::Restored if after == 0 && !was_empty => return Next::Lost,
        Event::Restored => (after, was_empty, Expiry::Untold),
        Event::Replaced => (before, true, same),
        Event::Change if is_deletion(record) => (before, was_empty, Expiry::Untold),
        Event::Change => (before, was_empty, same),
        _ if record.partners.is_empty() => (version, was_empty, Expiry::Untold),
        _ => (version, was_empty, same),
    };
    Next::Names { version, was_empty, expiry }
}

fn is_deletion(record: &FeedRecord) -> bool {
    record.edits.iter().any(|it| it.kind() == Kind::PartitionDeleted)
}
