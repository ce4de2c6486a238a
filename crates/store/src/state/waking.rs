//! Where a state's [timers](crate::timers) are found. Holds are ignored, since an acknowledgement waits for those.

use super::{Contents, Stage, State};
use crate::key_range::{Direction, KeyRange};
use crate::paged::Pager;
use crate::timers::{PREFIX, Search, Sight, due_ms};
use crate::{Damage, Finding, Pages};

const ALL: KeyRange = KeyRange { start: PREFIX.as_bytes(), end: Some(b"~wake0") };
/// A search for the timers since an outage passes so many older ones that are not due yet. Those behind them are late too.
const MOST_PASSED: usize = 1024;

impl State {
    /// Whether a timer has been put since [`Self::take_timer_news`].
    #[inline]
    pub fn has_timer_news(&self) -> bool {
        self.contents.keys.has_new_timer
    }

    /// Whether it has any timer. `None` if only a page can tell, since it reads none.
    pub fn take_timer_news(&mut self, pages: &mut dyn Pages) -> Result<Option<bool>, Damage> {
        let (contents, mut pager) = self.parts(pages)?;
        match std::mem::take(&mut contents.keys.has_new_timer) {
            true => Ok(Some(true)),
            false => contents.keys.has_any_at_hand(ALL, &mut pager),
        }
    }

    /// Gets ready for [`Self::timers`].
    pub fn preload_for_timers(
        &mut self,
        search @ Search { limit, .. }: Search,
        pages: &mut dyn Pages,
    ) -> Result<(), Damage> {
        let ((contents, mut pager), [start, now, end]) = (self.parts(pages)?, search.bounds());
        contents.keys.preload_scan(range(&start, &now), Direction::Ascending, limit, &mut pager)?;
        contents.keys.preload_lowest(range(&now, &end), 1, &mut pager)?;
        if let Some([start, now, end]) = contents.bounds_since_outage(search) {
            let limit = limit + MOST_PASSED;
            contents.keys.preload_scan(
                range(&start, &now),
                Direction::Ascending,
                limit,
                &mut pager,
            )?;
            contents.keys.preload_lowest(range(&now, &end), 1, &mut pager)?;
        }
        contents.keys.preload_count(ALL, &mut pager)
    }

    /// What a queue has. `None` until its restore has ended.
    pub fn timers(
        &mut self,
        search @ Search { now_ms, limit, .. }: Search,
        pages: &mut dyn Pages,
    ) -> Result<Option<Sight>, Damage> {
        let ((contents, mut pager), [start, now, end]) = (self.parts(pages)?, search.bounds());
        if contents.is_sealed || contents.stage != Stage::Open {
            let has_ended = contents.is_sealed || contents.stage == Stage::Retired;
            return Ok(has_ended.then(Sight::default));
        }
        let keys = &mut contents.keys;
        let found = keys.scan(range(&start, &now), Direction::Ascending, limit, &mut pager)?;
        let Finding::Items { items: due, next } = found else { unreachable!("a scan finds items") };
        let first = keys.lowest(range(&now, &end), 1, &mut pager)?.into_keys().next();
        // A key that was put by hand may have no time, and must not hide those behind it.
        let next_ms = first.map(|key| due_ms(&key).unwrap_or(now_ms + 1000));
        let has_any = keys.count(ALL, &mut pager)? > 0;
        let mut sight = Sight { due, has_more: next.is_some(), next_ms, has_any };
        contents.add_timers_since_outage(&mut sight, search, &mut pager)?;
        Ok(Some(sight))
    }
}

impl Contents {
    /// Like [`Search::bounds`], for the timers that are due by the vouched time alone. See [`crate::spells`].
    fn bounds_since_outage(&self, search: Search) -> Option<[Vec<u8>; 3]> {
        let (vouched_ms, spells) = search.vouched_ms.zip(self.spells.as_ref())?;
        let after_ms = search.now_ms.max(spells.earliest_ms()?.saturating_sub(1)).min(vouched_ms);
        let [_, first, _] = Search { now_ms: after_ms, ..search }.bounds();
        let [start, now, end] = Search { now_ms: vouched_ms, ..search }.bounds();
        Some([start.max(first), now, end])
    }

    fn add_timers_since_outage(
        &mut self,
        sight: &mut Sight,
        search @ Search { now_ms, limit, .. }: Search,
        pager: &mut Pager,
    ) -> Result<(), Damage> {
        let bounds = self.bounds_since_outage(search).filter(|_| !sight.has_more);
        let (Some([start, now, end]), Some(spells)) = (bounds, &self.spells) else { return Ok(()) };
        let found = self.keys.scan(
            range(&start, &now),
            Direction::Ascending,
            limit + MOST_PASSED,
            pager,
        )?;
        let Finding::Items { items, next } = found else { unreachable!("a scan finds items") };
        let later = self.keys.lowest(range(&now, &end), 1, pager)?.into_keys().next();
        let later_ms = later.and_then(|key| due_ms(&key)?.checked_sub(search.vouched_ms?));
        let mut times_ms =
            Vec::from_iter(later_ms.map(|it| now_ms + it).into_iter().chain(sight.next_ms));
        let found_before = sight.due.len();
        for item in items {
            match due_ms(&item.key).map(|it| spells.counted_due_ms(it, item.version)) {
                Some(at_ms) if at_ms <= now_ms => sight.due.push(item),
                at_ms => times_ms.extend(at_ms),
            }
        }
        sight.has_more =
            sight.due.len() > limit || next.is_some() && sight.due.len() > found_before;
        sight.due.truncate(limit);
        sight.next_ms = times_ms.into_iter().min();
        Ok(())
    }
}

fn range<'a>(start: &'a [u8], end: &'a [u8]) -> KeyRange<'a> {
    KeyRange { start, end: Some(end) }
}
