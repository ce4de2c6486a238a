//! Loading the pages that a command or a read will need, without waiting for any.
//!
//! Each call loads what [`Pages::is_at_hand`] allows, and so tells the owner what else to read. A
//! leaf must be loaded before its large values are known, so it can take a few calls.
//!
//! Once a call finds everything at hand, the command or read that follows reads no other page. A
//! node counts on that, because it cannot wait for the disk halfway through a command.

use super::request_ids::deed;
use super::{Contents, State, direction};
use crate::body::{ActionView, PutView, TestView, WriteView, is_trade, own_part};
use crate::command::CommandView;
use crate::deadline::Due;
use crate::key_range::{KeyRange, past_prefix};
use crate::limits::{MAX_EXPIRED_PER_STEP, MAX_RANGE_DELETE_KEYS, MAX_SCAN_ITEMS, at_most};
use crate::paged::Pager;
use crate::transaction::{check_load, needs_value};
use crate::{Clock, Damage, Pages, Read, RequestId, Sender, TradeStep, Version};

#[derive(Clone, Copy, PartialEq)]
enum Turn {
    Next,
    Later,
}

impl State {
    /// Whether every key and value is in memory, and all that a new write needs.
    #[inline]
    pub fn is_resident(&self) -> bool {
        let Contents { keys, history, journal, .. } = &self.contents;
        self.ledger.stored_leaves == 0
            && !keys.has_large_values()
            && history.as_ref().is_none_or(|history| history.is_resident())
            && journal.as_ref().is_none_or(|journal| journal.records.is_resident())
    }

    /// Gets ready to apply `command`.
    #[inline]
    pub fn preload_for_command(
        &mut self,
        command: &[u8],
        pages: &mut dyn Pages,
    ) -> Result<(), Damage> {
        self.preload(command, Turn::Next, pages)
    }

    /// Starts on a command that others come before. Its large values are left until its turn, since
    /// those of many commands would not fit in memory together.
    pub fn preload_ahead(&mut self, command: &[u8], pages: &mut dyn Pages) -> Result<(), Damage> {
        self.preload(command, Turn::Later, pages)
    }

    #[inline]
    fn preload(&mut self, command: &[u8], turn: Turn, pages: &mut dyn Pages) -> Result<(), Damage> {
        let is_resident = self.is_resident();
        let (contents, mut pager) = self.parts(pages)?;
        let command = CommandView::parse(command);
        if let Some(CommandView::Write { id, body, clock, .. }) = command
            && crate::body::is_erasure(body)
        {
            contents.preload_for_erasure(id, clock, &mut pager)?;
        }
        match command {
            // Results leave memory when they are sealed, even if all the keys stay.
            Some(CommandView::Write { id, sender, body, clock, .. }) if is_resident => {
                contents.preload_results((id, sender), body, clock, &mut pager)
            }
            Some(CommandView::Write { id, sender, body, clock, .. }) => {
                contents.preload_for_clock((clock, Due::Agreed(clock.now_ms)), body, &mut pager)?;
                contents.preload_results((id, sender), body, clock, &mut pager)?;
                // A commit reads no value.
                if let Some(part) =
                    contents.holds.as_ref().and_then(|it| Some(it.held(id)?.part.clone()))
                {
                    contents.preload_for_write(&part, Turn::Later, &mut pager)?;
                }
                contents.preload_for_write(own_part(body), turn, &mut pager)
            }
            Some(CommandView::Tick(clock) | CommandView::Retire(clock)) => {
                contents.preload_for_clock((clock, Due::Agreed(clock.now_ms)), &[], &mut pager)
            }
            Some(CommandView::Lapse(clock)) => {
                contents.preload_for_clock((clock, Due::of_lapse(clock)), &[], &mut pager)
            }
            Some(CommandView::Annotate { .. }) => {
                contents.journal.as_mut().map_or(Ok(()), |it| it.records.preload_latest(&mut pager))
            }
            Some(
                CommandView::KeepChanges { .. } | CommandView::Feed(_) | CommandView::Establish(_),
            )
            | None => Ok(()),
        }
    }

    /// Gets ready to answer `read`.
    pub fn preload_for_read(&mut self, read: &Read, pages: &mut dyn Pages) -> Result<(), Damage> {
        let (contents, mut pager) = self.parts(pages)?;
        match read {
            Read::Get { key } => contents.keys.preload_value(key, &mut pager),
            Read::GetBoth { key, other } => {
                contents.keys.preload_value(key, &mut pager)?;
                contents.keys.preload_value(other, &mut pager)
            }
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

    /// Gets ready for [`Self::size_of`]. It loads no large value.
    pub fn preload_for_sizes(
        &mut self,
        keys: &[&[u8]],
        pages: &mut dyn Pages,
    ) -> Result<(), Damage> {
        let (contents, mut pager) = self.parts(pages)?;
        keys.iter().try_for_each(|key| contents.keys.preload_leaf(key, &mut pager).map(drop))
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
    fn preload_for_clock(
        &mut self,
        time: (Clock, Due),
        body: &[u8],
        pager: &mut Pager,
    ) -> Result<(), Damage> {
        self.history.as_mut().map_or(Ok(()), |history| history.preload_latest(pager))?;
        self.journal.as_mut().map_or(Ok(()), |journal| journal.records.preload_latest(pager))?;
        self.preload_expiry(time, body, pager)
    }

    #[inline]
    fn preload_results(
        &mut self,
        (id, sender): (RequestId, Option<Sender>),
        body: &[u8],
        clock: Clock,
        pager: &mut Pager,
    ) -> Result<(), Damage> {
        if let Some(deed) = deed((id, sender), body, self.level.max(clock.level)) {
            self.results.preload_receipt(deed, pager)?;
        }
        self.results.preload(id, sender, pager)?;
        self.preload_other_results(id, body, pager)
    }

    /// A decision looks for a result under its attempt's ID too, and its end and a preparation for those under the client's.
    #[inline]
    fn preload_other_results(
        &mut self,
        id: RequestId,
        body: &[u8],
        pager: &mut Pager,
    ) -> Result<(), Damage> {
        let Some(Ok(WriteView::Trade { step, .. })) =
            is_trade(body).then(|| WriteView::parse(body))
        else {
            return Ok(());
        };
        let ids = match *step {
            TradeStep::Prepare { request: Some(it), .. } => {
                return self.results.preload(it.id, it.sender, pager);
            }
            TradeStep::Decide(decision) => vec![decision.attempt],
            TradeStep::Clear | TradeStep::Conclude(_) => self.requests_of(id),
            _ => Vec::new(),
        };
        ids.into_iter().try_for_each(|id| self.results.preload(id, None, pager))
    }

    fn preload_for_write(
        &mut self,
        body: &[u8],
        turn: Turn,
        pager: &mut Pager,
    ) -> Result<(), Damage> {
        let keys = &mut self.keys;
        let (conditions, actions) = match WriteView::parse(body) {
            Ok(WriteView::Put(put)) => return keys.preload_leaf(put.key, pager).map(drop),
            Ok(WriteView::Transaction { conditions, actions }) => (conditions, actions),
            Ok(WriteView::Restore(part)) => {
                let (mut items, holds) = (part.items.iter(), part.holds().unwrap_or_default());
                items.try_for_each(|item| keys.preload_leaf(&item.key, pager).map(drop))?;
                let mut held = holds.unsettled().filter_map(|(attempt, _)| holds.held(attempt));
                return held.try_for_each(|it| self.preload_for_write(&it.part, turn, pager));
            }
            Ok(
                WriteView::DeletePartition
                | WriteView::ExpirePartition(_)
                | WriteView::Trade { .. }
                | WriteView::Seal
                | WriteView::Drop
                | WriteView::Erase { .. },
            )
            | Err(_) => {
                return Ok(());
            }
        };
        let mut has_leaves = true;
        for (key, test) in &conditions {
            has_leaves &= keys.preload_leaf(key, pager)?;
            if let TestView::FewerKeys(_) | TestView::RoomOrFewerKeys(..) = test {
                let end = past_prefix(key);
                keys.preload_count(KeyRange { start: key, end: end.as_deref() }, pager)?;
            }
        }
        // A range delete looks past every key that expiry or an earlier action has removed.
        let mut removed = MAX_EXPIRED_PER_STEP + actions.len();
        for action in &actions {
            match *action {
                ActionView::Put(PutView { key, .. })
                | ActionView::Delete { key }
                | ActionView::Add { key, .. }
                | ActionView::Max { key, .. }
                | ActionView::Get { key } => has_leaves &= keys.preload_leaf(key, pager)?,
                ActionView::DeleteRange { range, limit } => {
                    removed += at_most(limit, MAX_RANGE_DELETE_KEYS);
                    keys.preload_lowest(range, removed + 1, pager)?;
                }
            }
        }
        // The leaves have the values' sizes, which decide whether any value may be loaded.
        let wants_values = turn == Turn::Next && has_leaves && keys.has_large_values();
        if !wants_values || check_load(&conditions, &actions, keys, pager)?.is_err() {
            return Ok(());
        }
        for (key, test) in conditions {
            if let TestView::Value(compare, given) = test
                && needs_value(compare, given, keys.value_size_bound(key))
            {
                keys.preload_value(key, pager)?;
            }
        }
        actions.into_iter().try_for_each(|action| match action {
            ActionView::Get { key } => keys.preload_value(key, pager),
            _ => Ok(()),
        })
    }
}
