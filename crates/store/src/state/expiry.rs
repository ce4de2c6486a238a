//! What expires when its time has come, and what a trade's hold does to that.
//!
//! **The rule: what is due is seen only by the trades that held it at its time.** Those come just before the
//! expiry, and every other request comes after it.
//!
//! - A held key stays, and its holds shut everybody else out until they have ended.
//! - A partition or a match outlasts its holds, and serves nobody else meanwhile.
//!   If it expired at once, a trade could be decided after somebody had seen that.
//! - One command expires only so many keys, and begins with those that it names. If any of them is left, it waits.
//!
//! Below [`Level::THIRD`] a hold only puts expiry off, and leaders keep back the writes that this endangers.

use std::collections::BTreeSet;

use super::{Contents, State};
use crate::body::{WriteView, own_part};
use crate::deadline::{Deadline, Due, NEVER};
use crate::holds::{Claim, Holds};
use crate::key_range::KeyRange;
use crate::limits::MAX_EXPIRED_PER_STEP;
use crate::paged::Pager;
use crate::{Clock, Damage, Item, Level, Pages, Read};

impl State {
    /// When the whole partition expires, if that is known.
    #[inline]
    pub fn end_ms(&self) -> Option<u64> {
        let is_open = self.contents.stage == super::Stage::Open && !self.is_sealed();
        Some(self.contents.deletion_ms()).filter(|it| *it != NEVER && is_open)
    }

    /// Like [`Self::next_expiry_ms`], for [`crate::Command::Lapse`]. What is due may be held.
    #[inline]
    pub fn next_lapse_ms(&self) -> Option<u64> {
        let Self { contents, .. } = self;
        let end_ms = contents.deadline.map_or(NEVER, Deadline::lapse_ms);
        let at_ms = end_ms.min(contents.lifetime_end_ms()).min(contents.keys.next_final_ms());
        Some(at_ms).filter(|it| *it != NEVER && contents.stage == super::Stage::Open)
    }

    /// Whether any trade holds keys here.
    #[inline]
    pub fn holds_any(&self) -> bool {
        self.contents.holds_any()
    }

    /// Whether only its holds keep the partition from expiring at this time.
    pub fn is_end_put_off(&self, now_ms: u64) -> bool {
        self.contents.is_end_put_off(now_ms)
    }

    /// Whether a `read`, or else a page of an export, that has just found `items` shows anything that is due at
    /// the agreed time `now_ms`. It needs no page that those did not.
    #[inline]
    pub fn shows_due(
        &mut self,
        (read, items): (Option<&Read>, &[Item]),
        now_ms: u64,
        pages: &mut dyn Pages,
    ) -> Result<bool, Damage> {
        let (contents, mut pager) = self.parts(pages)?;
        if contents.next_expiry_ms() > now_ms || read.and_then(Read::request_id).is_some() {
            return Ok(false);
        }
        let past_last;
        let range = match (read, items.first().zip(items.last())) {
            _ if contents.deletion_ms() <= now_ms => return Ok(true),
            (Some(Read::Count { start, end }), _) => KeyRange::new(start, end),
            (_, Some((Item { key: one, .. }, Item { key: other, .. }))) => {
                past_last = [&one.max(other)[..], &[0]].concat();
                KeyRange { start: one.min(other), end: Some(&past_last) }
            }
            _ => return Ok(false),
        };
        contents.keys.has_due(now_ms, range, &mut pager)
    }

    /// How many leaves have keys that the last command left although they were due, up to `limit`.
    /// Each takes about one more step. It loads no page.
    pub fn overdue_leaves(&self, limit: usize) -> usize {
        self.contents.keys.due_leaves(self.contents.now_ms, limit)
    }
}

impl Contents {
    /// Deletes what is due, except that a provisional deadline is only made final.
    #[cold]
    pub(super) fn expire(&mut self, by: Due, body: &[u8], pager: &mut Pager) -> Result<(), Damage> {
        let (level, shuts_out) = (self.level, self.level >= Level::THIRD);
        let mut has_lapsed = false;
        if let Some(deadline) = self.deadline.filter(|it| by.takes(*it)) {
            let renewed = deadline.renew(by, level);
            has_lapsed = renewed.is_none();
            self.set_deadline(renewed.or(Some(deadline)), pager)?;
        }
        if (has_lapsed || self.final_deletion_ms() <= by.ms()) && !self.holds_any() {
            return self.delete_partition(true, pager);
        }
        let (mut expired, named) = (Vec::new(), Claim::of_write(own_part(body)));
        let ranges = searched(self.holds.as_deref(), self.level);
        let first = searched_first(&named, &ranges, self.level);
        let mut due =
            BTreeSet::from_iter(self.keys.due(by, &first, MAX_EXPIRED_PER_STEP, pager)?);
        if let room @ 1.. = MAX_EXPIRED_PER_STEP - due.len() {
            let others = self.keys.due(by, &ranges, MAX_EXPIRED_PER_STEP, pager)?.into_iter();
            due.extend(Vec::from_iter(others.filter(|it| !due.contains(it)).take(room)));
        }
        for key in due {
            let is_held = self.is_held(|| Some(Claim::key(&key, true)));
            if is_held && !shuts_out || self.keys.renew_deadline(&key, by, self.level, pager)? {
                continue;
            }
            if is_held {
                self.change_holds(|it| it.shut(&key));
            } else {
                self.note_edit(&key, (false, None), pager)?;
                self.keys.remove(&key, pager)?;
                expired.push(key);
            }
        }
        if expired.is_empty() {
            return Ok(());
        }
        self.finish_change(pager, |edits| expired.iter().for_each(|key| edits.delete(key, true)))
    }

    /// For [`Self::expire`], in a command with this clock.
    pub(super) fn preload_expiry(
        &mut self,
        (clock, by): (Clock, Due),
        body: &[u8],
        pager: &mut Pager,
    ) -> Result<(), Damage> {
        if self.keys.next_expiry_ms() > clock.now_ms {
            return Ok(());
        }
        let (level, named) = (self.level.max(clock.level), Claim::of_write(own_part(body)));
        let ranges = searched(self.holds.as_deref(), level);
        named.iter().try_for_each(|it| self.keys.preload_count(it.keys(), pager))?;
        self.keys.preload_due(by, &searched_first(&named, &ranges, level), pager)?;
        self.keys.preload_due(by, &ranges, pager)
    }

    /// Whether a write names a key that is still due after its own step of expiry.
    #[inline]
    pub(super) fn names_due(
        &mut self,
        body: &[u8],
        clock: Clock,
        pager: &mut Pager,
    ) -> Result<bool, Damage> {
        if self.keys.next_expiry_ms() > self.now_ms
            || !clock.is_agreed
            || self.level < Level::THIRD
            || self.is_sealed
        {
            return Ok(false);
        }
        let part = own_part(body);
        if matches!(WriteView::parse(part), Ok(WriteView::Transaction { .. })) {
            for claim in Claim::of_write(part) {
                if self.keys.has_due(self.now_ms, claim.keys(), pager)? {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }

    /// Whether only its holds keep the partition from being deleted, with whatever is written meanwhile.
    pub(super) fn is_end_put_off(&self, now_ms: u64) -> bool {
        self.holds_any() && self.final_deletion_ms() <= now_ms
    }

    fn final_deletion_ms(&self) -> u64 {
        let deadline = self.deadline.filter(|it| it.provisional_ttl_ms().is_none());
        deadline.map_or(NEVER, Deadline::at_ms).min(self.lifetime_end_ms())
    }
}

/// Where expiry looks. Keys that are shut already must not use up its step.
fn searched(holds: Option<&Holds>, level: Level) -> Vec<KeyRange<'_>> {
    match holds {
        Some(holds) if level >= Level::THIRD => holds.readable_ranges(),
        _ => vec![KeyRange { start: &[], end: None }],
    }
}

/// The parts of `ranges` that a write names. They may overlap.
fn searched_first<'a>(
    named: &'a [Claim],
    ranges: &[KeyRange<'a>],
    level: Level,
) -> Vec<KeyRange<'a>> {
    let named = named.iter().filter(|_| level >= Level::THIRD);
    named.flat_map(|it| ranges.iter().filter_map(|range| range.common(it.keys()))).collect()
}
