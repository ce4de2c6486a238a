//! A range of keys, and the two ways to walk it.

use bytes::Bytes;
use serde::Deserialize;

/// The keys from `start` to just before `end`. It is empty if `end` is not above `start`.
#[derive(Clone, Copy, Deserialize)]
pub(crate) struct KeyRange<'a> {
    pub(crate) start: &'a [u8],
    pub(crate) end: Option<&'a [u8]>,
}

impl<'a> KeyRange<'a> {
    pub(crate) fn new(start: &'a Bytes, end: &'a Option<Bytes>) -> Self {
        Self { start, end: end.as_deref() }
    }

    pub(crate) fn is_within(self, outer: KeyRange) -> bool {
        outer.start <= self.start
            && outer.end.is_none_or(|it| self.end.is_some_and(|end| end <= it))
    }

    /// The keys that are in both, if there can be any.
    pub(crate) fn common(self, other: Self) -> Option<Self> {
        let (start, end) =
            (self.start.max(other.start), self.end.into_iter().chain(other.end).min());
        end.is_none_or(|end| start < end).then_some(Self { start, end })
    }

    pub(crate) fn contains(self, key: &[u8]) -> bool {
        self.start <= key && self.end.is_none_or(|end| key < end)
    }
}

/// The lowest key above all that begin with `prefix`, if there is one.
pub fn past_prefix(prefix: &[u8]) -> Option<Vec<u8>> {
    let last = prefix.iter().rposition(|byte| *byte != u8::MAX)?;
    Some([&prefix[..last], &[prefix[last] + 1]].concat())
}

/// The order in which a scan visits keys.
#[derive(Clone, Copy)]
pub(crate) enum Direction {
    Ascending,
    Descending,
}

impl Direction {
    /// Yields `ascending` in this direction.
    pub(crate) fn order<I: DoubleEndedIterator>(
        self,
        mut ascending: I,
    ) -> impl Iterator<Item = I::Item> {
        std::iter::from_fn(move || match self {
            Self::Ascending => ascending.next(),
            Self::Descending => ascending.next_back(),
        })
    }
}
