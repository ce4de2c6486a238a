//! The two stages in which a partition takes no requests: while it is restored, and once retired.
//!
//! **The rule: a partition that is being restored still settles trades, unless it lacks some that it will have.**
//! A restore keeps its decisions and records, and the holders that wait for those cannot be closed until they hear.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{Contents, State};
use crate::body::{WriteView, is_restore};
use crate::deadline::Deadline;
use crate::feed::Kind;
use crate::history::Edits;
use crate::key_range::{Direction, KeyRange};
use crate::keys::{Entry, Gap, Keys, weight};
use crate::limits::{MAX_PARTITION_BYTES, MAX_SCAN_ITEMS};
use crate::paged::Pager;
use crate::result_run::Outcome;
use crate::{
    Damage, Finding, Item, Obstacle, PageId, Pages, Rejection, Replaces, RequestId, Restore,
    RestoreTime, Retention, Summary, TradeRecord, Version, Written,
};

/// How many finished restores a partition knows again, so that running one again undoes nothing.
const REMEMBERED_RESTORES: usize = 16;

/// Whether a partition takes requests.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Stage {
    /// It does.
    #[default]
    Open,
    /// Only the parts of a restore and the steps that settle trades, until the last part has come.
    Restoring,
    /// Nothing changes it any more. Its name goes on in a later generation.
    Retired,
}

/// A page of a scan, with what else a backup needs.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Export {
    /// The partition when the page was read.
    pub summary: Summary,
    /// Whether it is deleted.
    pub deleted: bool,
    /// In order.
    pub items: Vec<Item>,
    /// The time to live of each item whose deadline is provisional, by its place in `items`.
    pub provisional_ttls_ms: BTreeMap<u32, u64>,
    /// Where the next page begins, if there is more.
    pub next: Option<Bytes>,
    /// Its holds and decisions, encoded, in the last page. Only the node that has read it has this.
    #[serde(skip)]
    pub unsettled: Bytes,
    /// If the state counts them. Likewise.
    #[serde(skip)]
    pub trades: Option<TradeRecord>,
}

/// The restores that a partition has taken. Few have any, so it is boxed.
#[derive(Default)]
pub(super) struct Restores {
    /// Of the last one, finished or not.
    pub(super) mark: u64,
    /// How many of its parts have been applied. Zero if it was in an earlier generation.
    pub(super) parts: u32,
    /// Of those that finished before it, oldest first.
    pub(super) earlier_marks: Vec<u64>,
    pub(super) time: RestoreTime,
    /// Whether the last part, which is yet to come, brings holds or decisions.
    pub(super) awaits_trades: bool,
}

impl Restore {
    /// The number of a part that loads nothing. From level 3, it succeeds if its restore is under way there.
    /// Otherwise it meets the guard's objection, if a first part would.
    pub const PROBE: u32 = u32::MAX;

    /// Whether an earlier run left alone the partition that has these `marks`. It left its mark there, inverted.
    pub fn has_passed_over(&self, marks: &[u64]) -> bool {
        marks.contains(&!self.mark)
    }
}

impl State {
    /// Like [`State::new`], for a partition whose keys were lost and must first be restored.
    pub fn awaiting_restore(version: Version, retention: Retention) -> Self {
        let mut state = Self::new(version, retention);
        state.contents.stage = Stage::Restoring;
        state
    }

    /// Like [`State::new`], for a partition that is to retire unless something changes it.
    pub fn deleted(version: Version, retention: Retention) -> Self {
        let mut state = Self::new(version, retention);
        state.contents.deleted = true;
        state
    }

    /// The same state, as if the restores with these marks had finished, the last at `time`.
    pub fn restored_by(mut self, marks: &[u64], time: RestoreTime) -> Self {
        let restores =
            || Box::new(Restores { earlier_marks: marks.into(), time, ..Restores::default() });
        self.contents.restores = (!marks.is_empty()).then(restores);
        self
    }

    /// The marks of the last few restores that have finished, oldest first.
    pub fn restore_marks(&self) -> Vec<u64> {
        self.contents.restore_marks()
    }

    /// When the last restore began.
    pub fn restore_time(&self) -> RestoreTime {
        self.contents.restores.as_ref().map(|it| it.time).unwrap_or_default()
    }

    /// Whether it takes requests.
    pub fn stage(&self) -> Stage {
        self.contents.stage
    }

    /// Whether a restore is under way that will add nothing to what it knows of trades.
    pub fn settles_while_restored(&self) -> bool {
        let Contents { stage, restores, .. } = &self.contents;
        *stage == Stage::Restoring
            && restores.as_ref().is_some_and(|it| it.parts > 0 && !it.awaits_trades)
    }

    /// When [`crate::Command::Retire`] will succeed, if results are kept for `result_ttl_ms` and
    /// nothing else happens first.
    pub fn retirement_ms(&self, result_ttl_ms: u64) -> Option<u64> {
        let kept_until_ms = || self.contents.retention.kept_until_ms();
        let results_ms = || kept_until_ms().map_or(0, |ms| ms.saturating_add(result_ttl_ms));
        // One that began as deleted waits for the write that it was created for.
        let is_due = self.contents.is_deleted_and_still() && self.contents.now_ms > 0;
        is_due.then(|| results_ms().max(self.changes_kept_until_ms()))
    }

    /// The keys from `start` on, as far as one page of a scan goes. A state that has retired shows
    /// that it is deleted, since its last replica may be all that knows.
    pub fn export(
        &mut self,
        start: &[u8],
        pages: &mut dyn Pages,
    ) -> Result<Result<Export, Rejection>, Damage> {
        let (contents, mut pager) = self.parts(pages)?;
        if contents.stage == Stage::Restoring {
            return Ok(Err(Rejection::Closed));
        }
        let rest = KeyRange { start, end: None };
        let page = contents.keys.scan(rest, Direction::Ascending, MAX_SCAN_ITEMS, &mut pager)?;
        let Finding::Items { items, next } = page else { unreachable!("a scan gives items") };
        let provisional_ttls_ms = contents.keys.provisional_ttls_ms(&items, &mut pager)?;
        let summary = contents.summary();
        let unsettled = if next.is_none() { contents.export_unsettled() } else { Bytes::new() };
        Ok(Ok(Export {
            summary,
            deleted: contents.deleted,
            items,
            provisional_ttls_ms,
            next,
            unsettled,
            trades: contents.counted_trades(),
        }))
    }

    /// Like [`State::export`] of a damaged state: the keys that can be read, and the ranges that cannot.
    /// The result holds only if every page that it asked for was at hand.
    pub fn export_spared(&mut self, start: &[u8], pages: &mut dyn Pages) -> (Export, Vec<Gap>) {
        let (contents, mut pager) = self.parts_even_if_torn(pages);
        let spared = contents.keys.scan_spared(start, &mut pager);
        let ttls = (0..).zip(&spared.items).filter_map(|(at, (_, ttl_ms))| Some((at, (*ttl_ms)?)));
        let provisional_ttls_ms = ttls.collect();
        let items = spared.items.into_iter().map(|(item, _)| item).collect();
        let (summary, deleted, next) = (contents.summary(), contents.deleted, spared.next);
        (
            Export { summary, deleted, items, provisional_ttls_ms, next, ..Export::default() },
            spared.gaps,
        )
    }

    /// For [`State::export_spared`] alone: the keys in one page of a state whose head is lost.
    pub fn of_page(id: PageId, pages: &mut dyn Pages) -> Self {
        let mut state = Self::new(Version(0), Retention::default());
        let (contents, mut pager) = state.parts_even_if_torn(pages);
        contents.keys = Keys::of_page(id, &mut pager);
        state
    }
}

impl Contents {
    fn summary(&self) -> Summary {
        Summary {
            version: self.version,
            expires_at_ms: self.deadline.map(Deadline::at_ms),
            provisional_ttl_ms: self.deadline.and_then(Deadline::provisional_ttl_ms),
            issue_times: self.retention.issue_times(),
        }
    }

    /// Retires the partition if its version and its retention are all that is left of it.
    pub(super) fn retire_if_spent(&mut self) {
        if self.is_deleted_and_still()
            && self.history.is_none()
            && self.retention.kept_until_ms().is_none()
        {
            (self.stage, self.holds) = (Stage::Retired, None);
        }
    }

    pub(super) fn restore(&mut self, part: &Restore, pager: &mut Pager) -> Result<Outcome, Damage> {
        if let Some(obstacle) = self.obstacle(part) {
            if obstacle == Obstacle::Occupied && self.level >= crate::Level::THIRD {
                self.note_passing_over(part);
            }
            return Ok(Err(Rejection::NotRestored(obstacle)));
        }
        let applied = self.parts_applied(part.mark);
        let is_under_way = applied > 0;
        if part.number == applied {
            let items = part.items.iter().map(|item| weight(&item.key, item.value.len()));
            let room = if is_under_way { self.keys.room() } else { MAX_PARTITION_BYTES };
            if items.sum::<u64>() > room {
                return Ok(Err(Rejection::PartitionFull { limit: MAX_PARTITION_BYTES }));
            }
            if !is_under_way {
                let is_linked = self.level.feeds_links() && !self.is_lost();
                self.begin_restore(part, pager);
                if let Some(journal) = self.journal.as_mut().filter(|_| is_linked) {
                    journal.push_restore(self.version);
                }
                self.feed(Kind::Restored, &Edits::default(), pager)?;
            }
            self.load(part, pager)?;
        }
        if let Some(it) = self.restores.as_mut().filter(|_| self.level >= crate::Level::THIRD) {
            it.awaits_trades =
                self.stage == Stage::Restoring && (it.awaits_trades || !part.unsettled.is_empty());
        }
        Ok(Ok(Written::nothing(self.version)))
    }

    /// The answer to a request that finished the last restore, if it comes again. That restore made its ID
    /// too old to keep. A retry under a new ID could only be told that some run had finished.
    #[cold]
    pub(super) fn repeated_restore(&self, id: RequestId, body: &[u8]) -> Option<Written> {
        let last = self.restores.as_deref().filter(|it| it.time.refuses(id) && is_restore(body))?;
        let WriteView::Restore(part) = WriteView::parse(body).ok()? else { return None };
        let is_same = part.mark == last.mark && part.number.checked_add(1) == Some(last.parts);
        (is_same && part.is_last && self.stage == Stage::Open)
            .then(|| Written::nothing(self.version))
    }

    fn restore_marks(&self) -> Vec<u64> {
        let Some(Restores { mark, parts, earlier_marks, .. }) = self.restores.as_deref() else {
            return Vec::new();
        };
        let last = (*parts > 0 && self.stage != Stage::Restoring).then_some(mark);
        let mut marks: Vec<_> = earlier_marks.iter().chain(last).copied().collect();
        marks.split_off(marks.len().saturating_sub(REMEMBERED_RESTORES))
    }

    /// A restore judges a partition once: if clients empty it later, that is their write.
    fn note_passing_over(&mut self, part: &Restore) {
        if part.replaces == Replaces::Empty && !part.has_passed_over(&self.restore_marks()) {
            let marks = &mut self.restores.get_or_insert_default().earlier_marks;
            marks.push(!part.mark);
            marks.drain(..marks.len().saturating_sub(REMEMBERED_RESTORES));
        }
    }

    fn parts_applied(&self, mark: u64) -> u32 {
        self.restores.as_ref().filter(|it| it.mark == mark).map_or(0, |it| it.parts)
    }

    pub(super) fn obstacle(&self, part: &Restore) -> Option<Obstacle> {
        let is_allowed = match part.replaces {
            Replaces::Unfinished => false,
            Replaces::Empty => {
                self.keys.size() == 0 && !part.has_passed_over(&self.restore_marks())
            }
            Replaces::Anything => true,
        };
        let has_later =
            || self.restores.as_ref().is_some_and(|it| it.parts > 0 && it.mark != part.mark);
        match self.stage {
            _ if (part.number == Restore::PROBE && self.level.tells_of_undone_restores())
                && (has_later() && self.restore_marks().contains(&part.mark)) =>
            {
                Some(Obstacle::Undone)
            }
            // Clients may have written since, so not even `Anything` lets it begin again.
            Stage::Open if self.restore_marks().contains(&part.mark) => Some(Obstacle::Done),
            // Nor may a run that has stalled take over from a later restore.
            _ if self.counts_trades() && self.restore_marks().contains(&part.mark) => {
                Some(Obstacle::Done)
            }
            Stage::Restoring
                if part.number == Restore::PROBE
                    && self.level >= crate::Level::THIRD
                    && self.parts_applied(part.mark) > 0 =>
            {
                None
            }
            _ if (is_allowed || self.stage != Stage::Open)
                && let Some(objection) = self.objection_to(part) =>
            {
                Some(objection)
            }
            _ if part.number > self.parts_applied(part.mark) => Some(Obstacle::Overtaken),
            Stage::Open if !is_allowed => Some(Obstacle::Occupied),
            _ => None,
        }
    }

    /// Whether it awaits its first restore, and has nothing of the generation before.
    fn is_lost(&self) -> bool {
        self.stage == Stage::Restoring && self.restores.as_ref().is_none_or(|it| it.parts == 0)
    }

    /// One that has yet to load anything has lost its trades with its keys, so there is nothing to compare.
    fn objection_to(&self, part: &Restore) -> Option<Obstacle> {
        let is_first =
            [0, Restore::PROBE].contains(&part.number) && self.parts_applied(part.mark) == 0;
        (is_first && !self.is_lost())
            .then(|| part.objection(self.trade_record(self.now_ms), self.is_finished()))?
    }

    fn begin_restore(&mut self, part: &Restore, pager: &mut Pager) {
        let earlier_marks = self.restore_marks();
        self.keys.clear(pager.ledger);
        if self.counts_trades() || part.terms.is_some() {
            self.set_trades(&part.trades(self.now_ms));
        }
        // An issued name that has finished leaves no trace, so nobody knows what it had applied.
        if self.ends_ms.is_some() && self.version == Version(0) {
            self.retention.refuse(0..self.now_ms, self.now_ms);
        }
        // Every key gets this version. Keeping their old ones would make those go back.
        self.version = Version(self.version.max(part.source.version).0 + 1);
        // What the requests so far did is being undone, so their results would mislead.
        self.retention.forget_before(self.now_ms);
        let time = RestoreTime(self.restores.as_ref().map_or(0, |it| it.time.0).max(self.now_ms));
        (self.stage, self.deleted, self.deadline) = (Stage::Restoring, false, None);
        self.restores = Some(Box::new(Restores {
            mark: part.mark,
            earlier_marks,
            time,
            ..Restores::default()
        }));
    }

    fn load(&mut self, part: &Restore, pager: &mut Pager) -> Result<(), Damage> {
        // A restore is no change that a watcher could follow, so watchers must scan again.
        if let Some(history) = self.history.take() {
            history.discard(pager.ledger);
        }
        for (at, Item { key, value, expires_at_ms, .. }) in (0..).zip(&part.items) {
            let ttl_ms = part.provisional_ttls_ms.get(&at).copied();
            let deadline = expires_at_ms.map(|at_ms| Deadline::new(at_ms, ttl_ms));
            self.keys.put(key, Entry { value, version: self.version, deadline }, pager)?;
        }
        self.restores.as_mut().expect("the restore has begun").parts += 1;
        if part.is_last {
            self.stage = Stage::Open;
            let Summary { expires_at_ms, provisional_ttl_ms, .. } = part.source;
            self.deadline = expires_at_ms.map(|at_ms| Deadline::new(at_ms, provisional_ttl_ms));
            // The keys may show writes whose IDs are from clocks that were ahead, by any amount.
            for times in &part.source.issue_times {
                self.retention.refuse(times.clone(), self.now_ms);
            }
            self.restore_unsettled(part, pager)?;
        }
        Ok(())
    }

    /// Deleted, with no restore, expiry or trade under way, and nothing left to feed: only a new write could change it. The records of
    /// its commits do not count, since nothing is left of those parts for others to agree with.
    fn is_deleted_and_still(&self) -> bool {
        self.deleted
            && self.stage == Stage::Open
            && self.deadline.is_none()
            && self.is_fed_in_full()
            && self.holds.as_ref().is_none_or(|it| it.has_only_records())
    }
}
