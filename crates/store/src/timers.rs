//! **A timer is a key, `~wake/QUEUE/TIME-NAME`, and is due once that time has come.** Deleting it acknowledges it.
//!
//! So no command knows of timers, and transactions, trades, backups and feeds treat them as they do any key.

use bytes::Bytes;

use crate::{Item, RequestId};

/// How every timer's key begins.
pub const PREFIX: &str = "~wake/";
/// The longest payload. It lies in its leaf, so looking for due timers reads no other page.
pub const MAX_PAYLOAD_BYTES: usize = crate::leaf::MAX_SMALL_VALUE_BYTES;
/// The longest delay: ten years.
pub const MAX_DELAY_MS: u64 = 3653 * 86_400_000;
/// Times have this many digits, so that keys are in their order.
const DIGITS: usize = 13;

/// What a partition has in one queue.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Sight {
    /// The earliest that are due.
    pub due: Vec<Item>,
    /// Whether later ones are due too.
    pub has_more: bool,
    /// The time of the first that is not due.
    pub next_ms: Option<u64>,
    /// Whether it has a timer in any queue.
    pub has_any: bool,
}

/// For the action at this place in a request. Every attempt at the request gives the same.
pub fn key(queue: &str, delay_ms: u64, (id, place): (RequestId, usize)) -> Bytes {
    let due_ms = id.issued_ms().saturating_add(delay_ms);
    format!("{PREFIX}{queue}/{due_ms:0DIGITS$}-{:032x}-{place:03}", id.0).into()
}

/// `None` if the key is no timer's.
pub fn due_ms(key: &[u8]) -> Option<u64> {
    let rest = key.strip_prefix(PREFIX.as_bytes())?;
    let time = &rest[rest.iter().position(|it| *it == b'/')? + 1..];
    str::from_utf8(time.get(..DIGITS)?).ok()?.parse().ok()
}

/// A queue's due timers lie between the first two, and its others between the last two.
pub(crate) fn bounds(queue: &str, now_ms: u64) -> [String; 3] {
    let now_ms = now_ms.min(10_u64.pow(DIGITS as u32) - 2);
    ["0".into(), format!("{:0DIGITS$}", now_ms + 1), ":".into()]
        .map(|time: String| format!("{PREFIX}{queue}/{time}"))
}
