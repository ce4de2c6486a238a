//! When a key or a partition expires.
//!
//! A leader that has no agreed time may be wrong by any amount, so a deadline that it sets could
//! already lie in the past. Such a deadline is provisional: it keeps its time to live, which starts
//! again at the first agreed time.
//!
//! After an outage of the whole cluster that may take long. So if most zones vouch for the leader's guess, the
//! deadline also *lapses*: once the time reached has counted its time to live, and their clocks say so too.

use std::num::NonZeroU64;

use crate::codec::{Cursor, Encode};
use crate::{Clock, Level};

/// Stands for "no expiry" where the earliest of several is kept.
pub(crate) const NEVER: u64 = u64::MAX;

/// A deadline whose lapse no zones' clocks can confirm is looked at again this much later, at least.
const LAPSE_AGAIN_MS: u64 = 10_000;

/// The time by which a step of expiry goes.
#[derive(Clone, Copy)]
pub(crate) enum Due {
    /// It takes provisional deadlines too, to make them final.
    Agreed(u64),
    /// It may be behind by any amount, so it starts no time to live. Beside it is [`Clock::vouched_ms`].
    Counted(u64, u64),
}

impl Due {
    pub(crate) fn of_lapse(clock: Clock) -> Self {
        Self::Counted(clock.now_ms.min(NEVER - 1), clock.vouched_ms)
    }

    pub(crate) fn ms(self) -> u64 {
        let (Self::Agreed(now_ms) | Self::Counted(now_ms, _)) = self;
        now_ms
    }

    /// Whether the step looks at a deadline.
    pub(crate) fn takes(self, deadline: Deadline) -> bool {
        match self {
            Self::Agreed(now_ms) => deadline.due_ms() <= now_ms,
            Self::Counted(now_ms, _) => deadline.lapse_ms() <= now_ms,
        }
    }
}

/// When something expires.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Deadline {
    /// What clients are shown. It is only a guess while the deadline is provisional.
    at_ms: NonZeroU64,
    /// [`NEVER`] unless the deadline is provisional.
    ttl_ms: u64,
    /// From level 5: the time reached at which a provisional one lapses, or else [`NEVER`].
    counted_ms: u64,
}

impl Deadline {
    #[inline]
    pub(crate) fn new(at_ms: u64, provisional_ttl_ms: Option<u64>) -> Self {
        let at_ms = NonZeroU64::new(at_ms.min(NEVER - 1)).unwrap_or(NonZeroU64::MIN);
        Self { at_ms, ttl_ms: provisional_ttl_ms.unwrap_or(NEVER), counted_ms: NEVER }
    }

    /// The reverse of [`Self::numbers`].
    #[inline]
    pub(crate) fn from_numbers(at_ms: u64, ttl_ms: Option<u64>, counted_ms: Option<u64>) -> Self {
        Self { counted_ms: counted_ms.unwrap_or(NEVER), ..Self::new(at_ms, ttl_ms) }
    }

    /// What is stored of it. None of them is there without those before it.
    #[inline]
    pub(crate) fn numbers(self) -> [Option<u64>; 3] {
        let counted_ms = (self.counted_ms != NEVER).then_some(self.counted_ms);
        [Some(self.at_ms()), self.provisional_ttl_ms(), counted_ms]
    }

    /// For a write that may have a time to live.
    #[inline]
    pub(crate) fn after(ttl_ms: Option<u64>, clock: Clock) -> Option<Self> {
        Some(match clock.vouched_ms {
            0 => {
                Self::new(clock.now_ms.saturating_add(ttl_ms?), ttl_ms.filter(|_| !clock.is_agreed))
            }
            vouched_ms => Self::lapsing(ttl_ms?, clock.reached_ms, vouched_ms),
        })
    }

    fn lapsing(ttl_ms: u64, reached_ms: u64, vouched_ms: u64) -> Self {
        let counted_ms = Some(reached_ms.saturating_add(ttl_ms));
        Self::from_numbers(vouched_ms.saturating_add(ttl_ms), Some(ttl_ms), counted_ms)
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

    /// The same by the time reached.
    pub(crate) fn lapse_ms(self) -> u64 {
        if self.ttl_ms == NEVER { self.at_ms() } else { self.counted_ms }
    }

    /// What a step that takes it makes of it, or `None` if it has come.
    pub(crate) fn renew(self, by: Due, level: Level) -> Option<Self> {
        let Due::Counted(now_ms, vouched_ms) = by else { return self.confirm(by.ms(), level) };
        let (ttl_ms, left_ms) =
            (self.provisional_ttl_ms()?, self.at_ms().saturating_sub(vouched_ms));
        let later = |ms| Some(Self { counted_ms: now_ms.saturating_add(ms), ..self });
        match left_ms {
            0 => None,
            _ if vouched_ms == 0 => later(ttl_ms.max(LAPSE_AGAIN_MS)),
            // The time reached has jumped, as when a zone returns that ran for longer.
            _ if left_ms <= ttl_ms => later(left_ms),
            // The clocks have been set back.
            _ => Some(Self::lapsing(ttl_ms.max(1), now_ms, vouched_ms)),
        }
    }

    /// What a provisional deadline becomes at the agreed time `now_ms`, or `None` if it was final.
    fn confirm(self, now_ms: u64, level: Level) -> Option<Self> {
        let earliest_ms = if level < Level::THIRD { self.at_ms() } else { 0 };
        Some(Self::new(now_ms.saturating_add(self.provisional_ttl_ms()?).max(earliest_ms), None))
    }

    /// It takes one byte if there is no deadline.
    pub(crate) fn seal(deadline: Option<Self>, head: &mut Vec<u8>) {
        let numbers = deadline.iter().flat_map(|it| it.numbers()).flatten();
        head.push(numbers.clone().count() as u8);
        numbers.for_each(|number| head.number(number));
    }

    pub(crate) fn open(head: &mut Cursor) -> Option<Option<Self>> {
        match head.byte()? {
            0 => Some(None),
            1 => Some(Some(Self::new(head.number()?, None))),
            2 => Some(Some(Self::new(head.number()?, Some(head.number()?)))),
            3 => Some(Some(Self::from_numbers(
                head.number()?,
                Some(head.number()?),
                Some(head.number()?),
            ))),
            _ => None,
        }
    }
}
