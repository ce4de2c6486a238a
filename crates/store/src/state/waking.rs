//! Where a state's [timers](crate::timers) are found. Holds are ignored, since an acknowledgement waits for those.

use super::{Stage, State};
use crate::key_range::{Direction, KeyRange};
use crate::timers::{PREFIX, Search, Sight, due_ms};
use crate::{Damage, Finding, Pages};

const ALL: KeyRange = KeyRange { start: PREFIX.as_bytes(), end: Some(b"~wake0") };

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
        Ok(Some(Sight { due, has_more: next.is_some(), next_ms, has_any }))
    }
}

fn range<'a>(start: &'a [u8], end: &'a [u8]) -> KeyRange<'a> {
    KeyRange { start, end: Some(end) }
}
