//! Loading the pages that a command or a read will need, without waiting for any.
//!
//! Each call loads what [`Pages::is_at_hand`] allows, and so tells the owner what else to read. A
//! leaf must be loaded before its large values are known, so it can take a few calls. All this is
//! only foresight: it changes no result, and a page that it overlooks is read when it is needed.

use super::{Contents, State};
use crate::body::{ActionView, TestView, WriteView};
use crate::command::CommandView;
use crate::limits::MAX_SCAN_ITEMS;
use crate::paged::Pager;
use crate::{Damage, Pages, Read};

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
    pub fn preload_for_command(
        &mut self,
        command: &[u8],
        pages: &mut dyn Pages,
    ) -> Result<(), Damage> {
        self.preload_for_changes(pages)?;
        let (contents, mut pager) = self.parts(pages)?;
        match CommandView::parse(command) {
            Some(CommandView::Write { id, body, clock }) => {
                contents.keys.preload_due(clock.now_ms, &mut pager)?;
                contents.results.preload(id, &mut pager)?;
                contents.preload_for_write(body, &mut pager)
            }
            Some(CommandView::Tick(clock) | CommandView::Retire(clock)) => {
                contents.keys.preload_due(clock.now_ms, &mut pager)
            }
            Some(CommandView::Annotate(_) | CommandView::KeepChanges { .. }) | None => Ok(()),
        }
    }

    /// Gets ready to answer `read`.
    pub fn preload_for_read(&mut self, read: &Read, pages: &mut dyn Pages) -> Result<(), Damage> {
        let (contents, mut pager) = self.parts(pages)?;
        match read {
            Read::Get { key } => contents.keys.preload_value(key, &mut pager),
            Read::Scan { start, end, limit } => {
                contents.keys.preload_range(start, end.as_deref(), scan_limit(*limit), &mut pager)
            }
            Read::Outcome(id) => contents.results.preload(*id, &mut pager),
        }
    }

    /// Gets ready to add to the latest changes, or to tell of them.
    pub fn preload_for_changes(&mut self, pages: &mut dyn Pages) -> Result<(), Damage> {
        let (contents, mut pager) = self.parts(pages)?;
        contents.history.as_mut().map_or(Ok(()), |history| history.preload(&mut pager))
    }
}

impl Contents {
    fn preload_for_write(&mut self, body: &[u8], pager: &mut Pager) -> Result<(), Damage> {
        let keys = &mut self.keys;
        let (conditions, actions) = match WriteView::parse(body) {
            Ok(WriteView::Put(put)) => return keys.preload_leaf(put.key, pager),
            Ok(WriteView::Transaction { conditions, actions }) => (conditions, actions),
            _ => return Ok(()),
        };
        for (key, test) in conditions {
            match test {
                TestView::Value(..) => keys.preload_value(key, pager)?,
                _ => keys.preload_leaf(key, pager)?,
            }
        }
        actions.into_iter().try_for_each(|action| match action {
            ActionView::Put(put) => keys.preload_leaf(put.key, pager),
            ActionView::Delete { key } | ActionView::Add { key, .. } => {
                keys.preload_leaf(key, pager)
            }
            ActionView::Get { key } => keys.preload_value(key, pager),
        })
    }
}

/// Zero, like too many, stands for the most.
pub(super) fn scan_limit(limit: u32) -> usize {
    match limit as usize {
        limit @ 1..MAX_SCAN_ITEMS => limit,
        _ => MAX_SCAN_ITEMS,
    }
}
