//! Where a state meets its journal: what it records there, and what it gives the [feed](crate::feed)'s consumers.

use super::{Contents, Stage, State};
use crate::deadline::Deadline;
use crate::feed::{
    Backlog, GroupId, Kind, Owed, Page, Point, Position, SettingsView, Stretch, pin_in,
};
use crate::history::Edits;
use crate::journal::Journal;
use crate::key_range::{Direction, KeyRange};
use crate::limits::MAX_SCAN_ITEMS;
use crate::paged::Pager;
use crate::{Damage, Finding, Pages, Party, RequestId, Version};

impl State {
    /// That of the [`crate::feed::Terms`] by which it keeps changes, if it does.
    #[inline]
    pub fn feed_revision(&self) -> Option<u64> {
        self.contents.journal.as_deref().map(Journal::revision)
    }

    /// `None` unless some group has yet to acknowledge something, as far as the log says.
    pub fn backlog(&self) -> Option<Backlog> {
        self.contents.journal.as_ref()?.backlog()
    }

    /// A time before which the group lacks no record, as far as the log says. `None` if it lacks none at all.
    pub fn feed_behind_since_ms(&self, group: GroupId) -> Option<u64> {
        Some(self.contents.journal.as_ref()?.behind().find(|it| it.0 == group)?.1)
    }

    /// How far the group has come, if it has acknowledged that much besides what the log says.
    pub fn feed_position(
        &self,
        (group, acknowledged): (GroupId, Option<&Position>),
    ) -> Option<Position> {
        self.contents.journal.as_ref()?.position(group, acknowledged)
    }

    /// Gets ready for [`Self::stretch`].
    pub fn preload_for_stretch(
        &mut self,
        (group, acknowledged): (GroupId, Option<&Position>),
        pages: &mut dyn Pages,
    ) -> Result<(), Damage> {
        let (Contents { journal, keys, .. }, mut pager) = self.parts(pages)?;
        let Some(journal) = journal else { return Ok(()) };
        let Some(from) = journal.position(group, acknowledged) else { return Ok(()) };
        let Position { point, owed } = journal.past_gap(&from);
        journal.records.preload_after(point, &mut pager)?;
        let Owed::From(start) = &owed else { return Ok(()) };
        let rest = KeyRange { start, end: None };
        keys.preload_scan(rest, Direction::Ascending, MAX_SCAN_ITEMS, &mut pager)
    }

    /// What the group is to be told next, if it has acknowledged that much besides what the log says.
    /// `None` if the partition keeps nothing for it.
    pub fn stretch(
        &mut self,
        (group, acknowledged): (GroupId, Option<&Position>),
        pages: &mut dyn Pages,
    ) -> Result<Option<Stretch>, Damage> {
        let (Contents { journal, keys, stage, is_sealed, deadline, note, trades, .. }, mut pager) =
            self.parts(pages)?;
        let Some(journal) = journal else { return Ok(None) };
        let Some(from) = journal.position(group, acknowledged) else { return Ok(None) };
        let mut stretch = journal.after(&from, &mut pager)?;
        // The keys are those of the last version, so a page must follow every change up to that.
        // If a restore has just moved its start, it has not been loaded.
        let is_due =
            stretch.through == Position { point: journal.last(), ..journal.past_gap(&from) };
        if let Owed::From(start) = stretch.through.owed.clone()
            && is_due
            && (*stage == Stage::Open || *is_sealed)
        {
            let rest = KeyRange { start: &start, end: None };
            let (items, end) =
                match keys.scan(rest, Direction::Ascending, MAX_SCAN_ITEMS, &mut pager)? {
                    Finding::Items { items, next } if !*is_sealed => (items, next),
                    _ => (Vec::new(), None),
                };
            stretch.through.owed = end.clone().map_or(Owed::Nothing, Owed::From);
            let ttls_ms = keys.provisional_ttls_ms(&items, &mut pager)?.into_iter();
            let provisional =
                ttls_ms.map(|(at, ms)| (items[at as usize].key.clone(), ms)).collect();
            let sum = trades.as_ref().map_or(0, |it| it.sum);
            let settings = SettingsView(*deadline, pin_in(note), sum).into();
            stretch.page = Some((Page { start, end, items }, settings, provisional));
        }
        Ok(Some(stretch))
    }
}

impl Contents {
    /// The key is about to be put with that deadline, or else removed if it is there.
    #[inline]
    pub(super) fn note_edit(
        &mut self,
        key: &[u8],
        (is_put, deadline): (bool, Option<Deadline>),
        pager: &mut Pager,
    ) -> Result<(), Damage> {
        let version = self.next_version();
        self.spells.iter_mut().filter(|_| is_put).for_each(|it| it.note_put(key, version));
        let Some(journal) = &mut self.journal else { return Ok(()) };
        if let Some(ttl_ms) = deadline.and_then(Deadline::provisional_ttl_ms).filter(|_| is_put) {
            journal.push_provisional(key, ttl_ms);
        }
        if journal.has_old_values() {
            let old = self.keys.record(key, pager)?.map(|it| it.value);
            if is_put || old.is_some() {
                journal.push_old_value(old);
            }
        }
        Ok(())
    }

    /// Gives the partition this expiry.
    pub(super) fn set_deadline(
        &mut self,
        deadline: Option<Deadline>,
        pager: &mut Pager,
    ) -> Result<(), Damage> {
        let is_new = std::mem::replace(&mut self.deadline, deadline) != deadline;
        self.feed_settings(is_new, pager)
    }

    /// Only its record gets `time_ms`. The state's clock stays.
    pub(super) fn set_note(
        &mut self,
        (note, time_ms): (Box<[u8]>, u64),
        pager: &mut Pager,
    ) -> Result<(), Damage> {
        let (before, now_ms) = (std::mem::replace(&mut self.note, note), self.now_ms);
        self.now_ms = now_ms.max(time_ms);
        let fed = self.feed_settings(pin_in(&before) != pin_in(&self.note), pager);
        self.now_ms = now_ms;
        fed
    }

    /// A part of a trade that changes nothing here. A rewind must not keep the trade without what it has read.
    pub(super) fn feed_reading(
        &mut self,
        (attempt, others): (RequestId, &[Party]),
        pager: &mut Pager,
    ) -> Result<(), Damage> {
        let is_fed = self.level.feeds_links() && self.stage == Stage::Open && !others.is_empty();
        let Some(journal) = self.journal.as_mut().filter(|_| is_fed) else { return Ok(()) };
        let mut edits = Edits::default();
        edits.trade(attempt, others);
        journal.push_trade(attempt);
        self.feed(Kind::Settings, &edits, pager)
    }

    /// After a write. A match that has been issued with no keys would have no other record.
    #[inline]
    pub(super) fn feed_birth(&mut self, pager: &mut Pager) -> Result<(), Damage> {
        let is_unheard = |it: &Journal| it.last() == Point::default();
        let is_born = self.ends_ms.is_some()
            && self.level.feeds_links()
            && self.journal.as_deref().is_some_and(is_unheard);
        self.feed_settings(is_born, pager)
    }

    /// What a restore sets comes with the keys that follow it.
    fn feed_settings(&mut self, are_new: bool, pager: &mut Pager) -> Result<(), Damage> {
        match are_new && self.stage == Stage::Open && !self.is_finished() {
            true => self.feed(Kind::Settings, &Edits::default(), pager),
            false => Ok(()),
        }
    }

    /// Records what has made the present version. After a seal, that concerns no consumer.
    #[inline]
    pub(super) fn feed(
        &mut self,
        kind: Kind,
        edits: &Edits,
        pager: &mut Pager,
    ) -> Result<(), Damage> {
        let Some(journal) = self.journal.as_mut().filter(|_| !self.is_sealed) else {
            return Ok(());
        };
        // A seal makes no version, but the next edition's changes begin above the one after this.
        let version = Version(self.version.0 + u64::from(matches!(kind, Kind::Replaced)));
        // A partition's deletion ends its expiry.
        let deadline = self.deadline.filter(|_| !edits.is_deletion_of_partition());
        let sum = self.trades.as_ref().map_or(0, |it| it.sum);
        let partition = (SettingsView(deadline, pin_in(&self.note), sum), self.keys.size() == 0);
        journal.record((kind, version, self.now_ms), partition, edits, pager)
    }

    pub(super) fn is_fed_in_full(&self) -> bool {
        self.journal.as_ref().is_none_or(|it| it.backlog().is_none())
    }
}
