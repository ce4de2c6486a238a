//! For how long a partition keeps its changes.
//!
//! **The rule: only an agreed time ends a lease, and one that was asked for without it starts at the next.**
//! A guess may be slow by any amount, so no end is ever counted from one.

use crate::codec::{Cursor, Encode};

/// A number has these upper bits if its lower ones are a span, and not a time.
const IS_SPAN: u64 = 1 << 63;

/// A promise to keep changes. The default promises nothing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Lease {
    /// By the agreed time.
    until_ms: u64,
    /// From level 5: it also lasts so long from the state's next agreed time.
    then_for_ms: u32,
}

impl Lease {
    /// One that ends at an agreed time.
    pub fn until(until_ms: u64) -> Self {
        Self { until_ms, then_for_ms: 0 }
    }

    /// One that has yet to start. It needs level 5.
    pub fn provisional(keep_ms: u64) -> Self {
        Self { until_ms: 0, then_for_ms: keep_ms.try_into().unwrap_or(u32::MAX) }
    }

    /// For how long it surely lasts from now, given the agreed time if there is one.
    pub fn left_ms(self, agreed_ms: Option<u64>) -> u64 {
        let left_ms = agreed_ms.map_or(0, |now_ms| self.until_ms.saturating_sub(now_ms));
        left_ms.max(self.then_for_ms.into())
    }

    /// The agreed time at which a command should next look at it.
    pub(crate) fn until_ms(self) -> u64 {
        self.until_ms.max(u64::from(self.is_provisional()))
    }

    pub(crate) fn is_provisional(self) -> bool {
        self.then_for_ms > 0
    }

    pub(crate) fn extend(&mut self, other: Self) {
        self.until_ms = self.until_ms.max(other.until_ms);
        self.then_for_ms = self.then_for_ms.max(other.then_for_ms);
    }

    pub(crate) fn start(&mut self, agreed_ms: u64) {
        if self.is_provisional() {
            *self = Self::until(agreed_ms.saturating_add(self.left_ms(Some(agreed_ms))));
        }
    }

    /// As a command or a descriptor has it. Those are made with one of its two parts.
    pub fn to_number(self) -> u64 {
        if self.is_provisional() { IS_SPAN | u64::from(self.then_for_ms) } else { self.until_ms }
    }

    /// The reverse of [`Self::to_number`].
    pub fn from_number(number: u64) -> Self {
        match u32::try_from(number ^ IS_SPAN) {
            Ok(then_for_ms @ 1..) => Self { until_ms: 0, then_for_ms },
            _ => Self::until(number),
        }
    }

    pub(crate) fn seal(self, head: &mut Vec<u8>) {
        head.number(self.to_number());
        if self.is_provisional() {
            head.number(self.until_ms);
        }
    }

    pub(crate) fn open(head: &mut Cursor) -> Option<Self> {
        let first = Self::from_number(head.number()?);
        Some(if first.is_provisional() {
            Self { until_ms: head.number()?, ..first }
        } else {
            first
        })
    }
}
