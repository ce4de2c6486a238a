//! When a watched partition was deleted, so that nobody who came later is shown what it held.
//!
//! **The rule: no deletion is dated by a leader's guess.** Without an agreed time it has the time of its
//! request ID, which the deleter's clock gave, or else the time reached.
//!
//! From level 5 each deletion has its date in its own change, and [`Erasures`] spares a search of later chunks.

use crate::codec::{Cursor, Encode};
use crate::{Clock, Level, RequestId, Version};

/// Below level 5 and beyond so many, the two oldest count as one, which has the later version and the earlier time.
const MOST: usize = 8;
/// An ID that is no further ahead of the time reached may have been made from that.
const SAME_TIME_MS: u64 = 1000;
const IS_COUNTED: u64 = 1 << 63;

/// When something happened.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Date {
    /// By the time of day.
    At(u64),
    /// From level 5: by the time reached, which may be behind by any amount.
    Counted(u64),
}

impl Default for Date {
    fn default() -> Self {
        Self::At(0)
    }
}

impl Date {
    /// For a command with no agreed time, which may be the write `id`.
    pub(crate) fn without_agreed_time(clock: Clock, id: Option<RequestId>) -> Self {
        let id = id.filter(|it| *it != RequestId::REPEATABLE);
        match id.map_or(clock.vouched_ms, RequestId::issued_ms) {
            at_ms if at_ms > clock.reached_ms.saturating_add(SAME_TIME_MS) => Self::At(at_ms),
            _ => Self::Counted(clock.reached_ms),
        }
    }

    pub(crate) fn to_number(self) -> u64 {
        match self {
            Self::At(at_ms) => at_ms & !IS_COUNTED,
            Self::Counted(at_ms) => at_ms | IS_COUNTED,
        }
    }

    pub(crate) fn from_number(number: u64) -> Self {
        if number & IS_COUNTED == 0 { Self::At(number) } else { Self::Counted(number ^ IS_COUNTED) }
    }

    fn ms(self) -> u64 {
        let (Self::At(at_ms) | Self::Counted(at_ms)) = self;
        at_ms
    }
}

/// The version and the date of the first deletion in each chunk of a history, the oldest first.
#[derive(Default)]
pub(crate) struct Erasures(Vec<(Version, Date)>);

impl Erasures {
    pub(crate) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The history holds the changes after `oldest`, and the new one's chunk those after `chunk_after`.
    pub(crate) fn record(
        &mut self,
        new: (Version, Date),
        [oldest, chunk_after]: [Version; 2],
        level: Level,
    ) {
        self.0.retain(|it| it.0 > oldest);
        if level.distrusts_guesses() {
            let is_first = self.0.last().is_none_or(|it| it.0 <= chunk_after);
            return self.0.extend(is_first.then_some(new));
        }
        if self.0.len() == MOST {
            let (_, first) = self.0.remove(0);
            self.0[0].1 = first;
        }
        self.0.push(new);
    }

    /// None was later than this, whatever its ID said.
    pub(crate) fn bound(&mut self, agreed_ms: u64) {
        let later = self.0.iter_mut().filter(|it| it.1.ms() > agreed_ms);
        later.for_each(|it| it.1 = Date::At(agreed_ms));
    }

    /// The first of these after a version.
    pub(crate) fn after(&self, version: Version) -> Option<(Version, Date)> {
        self.0.iter().find(|it| it.0 > version).copied()
    }

    pub(crate) fn memory(&self) -> usize {
        self.0.capacity() * size_of::<(Version, Date)>()
    }

    pub(crate) fn seal(&self, head: &mut Vec<u8>) {
        head.number(self.0.len() as u64);
        self.0.iter().flat_map(|it| [it.0.0, it.1.to_number()]).for_each(|it| head.number(it));
    }

    pub(crate) fn open(head: &mut Cursor) -> Option<Self> {
        head.list(|head| Some((Version(head.number()?), Date::from_number(head.number()?))))
            .map(Self)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_change_seems_to_have_been_erased_later_than_it_was() {
        let (mut erasures, mut head) = (Erasures::default(), Vec::new());
        for it in 1..=10 {
            erasures.record(
                (Version(10 * it), Date::At(1000 * it)),
                [Version(0); 2],
                Level::FOURTH,
            );
        }
        erasures.seal(&mut head);
        let erasures = Erasures::open(&mut Cursor(&head)).unwrap();
        let erased_ms = [1, 25, 30, 99, 100].map(|it| Some(erasures.after(Version(it))?.1.ms()));
        assert_eq!(erased_ms, [Some(1000), Some(1000), Some(4000), Some(10_000), None]);
    }
}
