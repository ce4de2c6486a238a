//! When a key or a partition expires.
//!
//! A leader that has no agreed time may be wrong by any amount, so a deadline that it sets could
//! already lie in the past. Such a deadline is provisional: it keeps its time to live, which starts
//! again at the first agreed time.

use std::num::NonZeroU64;

use crate::codec::{Cursor, Encode};
use crate::{Clock, Level};

/// Stands for "no expiry" where the earliest of several is kept.
pub(crate) const NEVER: u64 = u64::MAX;

/// The time by which a step of expiry goes.
#[derive(Clone, Copy)]
pub(crate) enum Due {
    /// It takes provisional deadlines too, to make them final.
    Agreed(u64),
    /// It may be behind by any amount, so it starts no time to live.
    Counted(u64),
}

impl Due {
    /// Whether the step takes a deadline with this [`Deadline::due_ms`].
    pub(crate) fn takes(self, due_ms: u64) -> bool {
        match self {
            Self::Agreed(now_ms) => due_ms <= now_ms,
            Self::Counted(now_ms) => (1..=now_ms).contains(&due_ms),
        }
    }
}

/// Every partition has room for one, so its fields are chosen to keep an `Option` of it at 16 bytes.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Deadline {
    /// What clients are shown. It is only a guess while the deadline is provisional.
    at_ms: NonZeroU64,
    /// [`NEVER`] unless the deadline is provisional.
    ttl_ms: u64,
}

impl Deadline {
    #[inline]
    pub(crate) fn new(at_ms: u64, provisional_ttl_ms: Option<u64>) -> Self {
        let at_ms = NonZeroU64::new(at_ms.min(NEVER - 1)).unwrap_or(NonZeroU64::MIN);
        Self { at_ms, ttl_ms: provisional_ttl_ms.unwrap_or(NEVER) }
    }

    /// For a write that may have a time to live.
    #[inline]
    pub(crate) fn after(ttl_ms: Option<u64>, clock: Clock) -> Option<Self> {
        Some(Self::new(clock.now_ms.saturating_add(ttl_ms?), ttl_ms.filter(|_| !clock.is_agreed)))
    }

    pub(crate) fn at_ms(self) -> u64 {
        self.at_ms.get()
    }

    pub(crate) fn provisional_ttl_ms(self) -> Option<u64> {
        (self.ttl_ms != NEVER).then_some(self.ttl_ms)
    }

    /// When expiry must look at it, which for a provisional deadline is as soon as it can.
    pub(crate) fn due_ms(self) -> u64 {
        if self.ttl_ms == NEVER { self.at_ms() } else { 0 }
    }

    /// What a provisional deadline becomes at the agreed time `now_ms`, or `None` if it was final.
    pub(crate) fn confirm(self, now_ms: u64, level: Level) -> Option<Self> {
        let earliest_ms = if level < Level::THIRD { self.at_ms() } else { 0 };
        Some(Self::new(now_ms.saturating_add(self.provisional_ttl_ms()?).max(earliest_ms), None))
    }

    /// It takes one byte if there is no deadline.
    pub(crate) fn seal(deadline: Option<Self>, head: &mut Vec<u8>) {
        let numbers =
            deadline.iter().flat_map(|it| [Some(it.at_ms()), it.provisional_ttl_ms()]).flatten();
        head.push(numbers.clone().count() as u8);
        numbers.for_each(|number| head.number(number));
    }

    pub(crate) fn open(head: &mut Cursor) -> Option<Option<Self>> {
        match head.byte()? {
            0 => Some(None),
            1 => Some(Some(Self::new(head.number()?, None))),
            2 => Some(Some(Self::new(head.number()?, Some(head.number()?)))),
            _ => None,
        }
    }
}
