//! When timers come that were set after an outage whose length nobody has accepted yet.
//!
//! Their keys bear the time of day, and the time reached lags behind that by the outage.
//! **The rule: such a timer is due once the time reached has counted its delay, and most zones' clocks say so too.**
//! Any other goes by the time reached alone, and so is late until there is an agreed time.

use crate::codec::{Cursor, Encode};
use crate::{Clock, Version, timers};

/// The timers of older spells go by the time reached alone.
const MOST: usize = 8;
/// Nodes measure one lag this differently.
const SAME_LAG_MS: u64 = 1000;

/// How far the time reached lagged when each timer was set. It needs level 5.
#[derive(Default)]
pub(crate) struct Spells {
    /// The first version of each spell and its lag, the oldest first.
    lags: Vec<(Version, u64)>,
    /// No timer that has a lag is due earlier.
    earliest_ms: u64,
    /// That of the present command. Each command sets it, so it is not sealed.
    clock: Clock,
}

impl Spells {
    /// Takes the clock of the next command. An agreed time ends them all.
    #[inline]
    pub(crate) fn set_clock(this: &mut Option<Box<Self>>, clock: Clock) {
        if clock.is_agreed {
            *this = None;
        } else if this.is_some() || clock.vouched_ms != 0 {
            this.get_or_insert_default().clock = clock;
        }
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.lags.is_empty()
    }

    /// The present command puts a key at this version.
    #[cold]
    pub(crate) fn note_put(&mut self, key: &[u8], version: Version) {
        let Some(due_ms) = timers::due_ms(key) else { return };
        let Clock { vouched_ms, reached_ms, .. } = self.clock;
        let is_timely = timers::set_ms(key).unwrap_or(due_ms) + timers::SAME_CLOCK_MS >= vouched_ms;
        let lag_ms = if is_timely { vouched_ms.saturating_sub(reached_ms) } else { 0 };
        if lag_ms > 0 {
            self.earliest_ms = if self.is_empty() { due_ms } else { self.earliest_ms.min(due_ms) };
        }
        match self.lags.last_mut() {
            None if lag_ms == 0 => {}
            Some(last) if last.0 == version || last.1.abs_diff(lag_ms) <= SAME_LAG_MS => {
                last.1 = last.1.min(lag_ms);
            }
            _ => {
                self.lags.drain(..self.lags.len().saturating_sub(MOST - 1));
                self.lags.push((version, lag_ms));
            }
        }
    }

    /// No timer that has a lag is due before this. `None` if there is none.
    pub(crate) fn earliest_ms(&self) -> Option<u64> {
        (!self.is_empty()).then_some(self.earliest_ms)
    }

    /// The time reached at which a timer comes, if it was put at `version`.
    pub(crate) fn counted_due_ms(&self, due_ms: u64, version: Version) -> u64 {
        let spell = self.lags.iter().rfind(|it| it.0 <= version);
        due_ms.saturating_sub(spell.map_or(0, |it| it.1))
    }

    pub(crate) fn memory(&self) -> usize {
        size_of::<Self>() + self.lags.capacity() * size_of::<(Version, u64)>()
    }

    pub(crate) fn seal(&self, head: &mut Vec<u8>) {
        head.number(self.earliest_ms);
        head.number(self.lags.len() as u64);
        self.lags.iter().flat_map(|it| [it.0.0, it.1]).for_each(|it| head.number(it));
    }

    pub(crate) fn open(head: &mut Cursor) -> Option<Self> {
        let earliest_ms = head.number()?;
        let lags = head.list(|head| Some((Version(head.number()?), head.number()?)))?;
        Some(Self { lags, earliest_ms, clock: Clock::default() })
    }
}
