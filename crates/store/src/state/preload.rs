//! Loading the pages that a command or a read will need, without waiting for any.
//!
//! Each call loads what [`Pages::is_at_hand`] allows, and so tells the owner what else to read. A
//! leaf must be loaded before its large values are known, so it can take a few calls.
//!
//! Once a call finds everything at hand, the command or read that follows reads no other page. A
//! node counts on that, because it cannot wait for the disk halfway through a command.

use super::{Contents, State, direction};
use crate::body::{ActionView, TestView, WriteView};
use crate::command::CommandView;
use crate::key_range::KeyRange;
use crate::limits::{MAX_EXPIRED_PER_STEP, MAX_RANGE_DELETE_KEYS, MAX_SCAN_ITEMS, at_most};
use crate::paged::Pager;
use crate::{Clock, Damage, Pages, Read, Version};

impl State {
    /// Whether every key and value is in memory, and all that a new write needs.
    #[inline]
    pub fn is_resident(&self) -> bool {
        let Contents { keys, history, .. } = &self.contents;
        self.ledger.stored_leaves == 0
            && !keys.has_large_values()
            && history.as_ref().is_none_or(|history| history.is_resident())
    }

    /// Gets ready to apply `command`.
    #[inline]
    pub fn preload_for_command(
        &mut self,
        command: &[u8],
        pages: &mut dyn Pages,
    ) -> Result<(), Damage> {
        let is_resident = self.is_resident();
        let (contents, mut pager) = self.parts(pages)?;
        match CommandView::parse(command) {
            // Results leave memory when they are sealed, even if all the keys stay.
            Some(CommandView::Write { id, sender, .. }) if is_resident => {
                contents.results.preload(id, sender, &mut pager)
            }
            Some(CommandView::Write { id, sender, body, clock }) => {
                contents.preload_for_clock(clock, &mut pager)?;
                contents.results.preload(id, sender, &mut pager)?;
                contents.preload_for_write(body, &mut pager)
            }
            Some(CommandView::Tick(clock) | CommandView::Retire(clock)) => {
                contents.preload_for_clock(clock, &mut pager)
            }
            Some(CommandView::Annotate { .. } | CommandView::KeepChanges { .. }) | None => Ok(()),
        }
    }

    /// Gets ready to answer `read`.
    pub fn preload_for_read(&mut self, read: &Read, pages: &mut dyn Pages) -> Result<(), Damage> {
        let (contents, mut pager) = self.parts(pages)?;
        match read {
            Read::Get { key } => contents.keys.preload_value(key, &mut pager),
            Read::Scan { start, end, limit } | Read::ReverseScan { start, end, limit } => {
                let (range, limit) = (KeyRange::new(start, end), at_most(*limit, MAX_SCAN_ITEMS));
                contents.keys.preload_scan(range, direction(read), limit, &mut pager)
            }
            Read::Count { start, end } => {
                contents.keys.preload_count(KeyRange::new(start, end), &mut pager)
            }
            Read::Outcome(id) | Read::OutcomeFor(id, _) => {
                contents.results.preload(*id, read.sender(), &mut pager)
            }
        }
    }

    /// Gets ready to tell of the changes after version `after`.
    pub fn preload_for_changes(
        &mut self,
        after: Version,
        pages: &mut dyn Pages,
    ) -> Result<(), Damage> {
        let (contents, mut pager) = self.parts(pages)?;
        let history = contents.history.as_mut().filter(|history| history.oldest() <= after);
        history.map_or(Ok(()), |history| history.preload_after(after, &mut pager))
    }
}

impl Contents {
    /// For the keys that expire at this time, and for the record of any change.
    fn preload_for_clock(&mut self, clock: Clock, pager: &mut Pager) -> Result<(), Damage> {
        self.history.as_mut().map_or(Ok(()), |history| history.preload_latest(pager))?;
        self.keys.preload_due(clock.now_ms, pager)
    }

    fn preload_for_write(&mut self, body: &[u8], pager: &mut Pager) -> Result<(), Damage> {
        let keys = &mut self.keys;
        let (conditions, actions) = match WriteView::parse(body) {
            Ok(WriteView::Put(put)) => return keys.preload_leaf(put.key, pager),
            Ok(WriteView::Transaction { conditions, actions }) => (conditions, actions),
            Ok(WriteView::Restore(part)) => {
                return part.items.iter().try_for_each(|item| keys.preload_leaf(&item.key, pager));
            }
            Ok(WriteView::DeletePartition | WriteView::ExpirePartition(_)) | Err(_) => {
                return Ok(());
            }
        };
        for (key, test) in conditions {
            match test {
                TestView::Value(..) => keys.preload_value(key, pager)?,
                _ => keys.preload_leaf(key, pager)?,
            }
        }
        // A range delete looks past every key that expiry or an earlier action has removed.
        let mut removed = MAX_EXPIRED_PER_STEP + actions.len();
        actions.into_iter().try_for_each(|action| match action {
            ActionView::Put(put) => keys.preload_leaf(put.key, pager),
            ActionView::Delete { key }
            | ActionView::Add { key, .. }
            | ActionView::Max { key, .. } => keys.preload_leaf(key, pager),
            ActionView::Get { key } => keys.preload_value(key, pager),
            ActionView::DeleteRange { range, limit } => {
                removed += at_most(limit, MAX_RANGE_DELETE_KEYS);
                keys.preload_lowest(range, removed + 1, pager)
            }
        })
    }
}
