//! How large things may be.
//!
//! Replicas check these as they apply the log, so every node of a cluster must agree on them.

use crate::Rejection;

/// The longest key. A key must not be empty.
pub const MAX_KEY_BYTES: usize = 1024;
/// The longest value.
pub const MAX_VALUE_BYTES: usize = 1 << 20;
/// The most conditions and actions, together, in one transaction.
pub const MAX_STEPS: usize = 256;
/// The longest encoded transaction.
pub const MAX_TRANSACTION_BYTES: usize = 4 << 20;
/// The most keys and values that a transaction's gets may return: any one key fits.
pub const MAX_TRANSACTION_READ_BYTES: usize = MAX_KEY_BYTES + MAX_VALUE_BYTES;
/// The most that a transaction's gets and ordered comparisons of values may name together. Every
/// replica must have all of it in memory at once.
pub const MAX_TRANSACTION_LOAD_BYTES: usize = 4 << 20;
/// The most that a partition's remembered results may hold of the keys and values that gets
/// returned, beyond [`FREE_READ_BYTES`] each. It is in addition to [`MAX_PARTITION_BYTES`].
pub const MAX_REMEMBERED_READ_BYTES: u64 = 64 << 20;
/// A transaction whose gets return no more than this is never refused for the size of its result.
pub const FREE_READ_BYTES: usize = 256;
/// The most partitions in one trade.
pub const MAX_TRADE_PARTS: usize = 32;
/// The longest that the encoded parts of a trade may be together: any one key fits, with its conditions.
/// Heads keep the parts while they are held. Only its coordinator checks this.
pub const MAX_TRADE_BYTES: usize = MAX_VALUE_BYTES + (64 << 10);
/// The same below level 4.
pub const MAX_SMALL_TRADE_BYTES: usize = 256 << 10;
/// The most keys and values that a trade's gets may return together. With all else that a result
/// has, that fits in one reply of 16 MiB. Only its coordinator checks this.
pub const MAX_TRADE_READ_BYTES: usize = 31 << 19;
/// A partition takes part in no further trade while its holds and decisions take this much. From level 3 on
/// only those of about that trade's time count.
pub const MAX_UNSETTLED_BYTES: usize = 512 << 10;
/// The same for those of any time.
pub const MAX_STRANDED_BYTES: usize = 3 * MAX_UNSETTLED_BYTES;
/// The most keys and values that the gets of a trade's holders may return together. With their other results
/// and a decider's part of [`MAX_SMALL_TRADE_BYTES`], that fits in [`MAX_TRANSACTION_BYTES`]. A larger part leaves
/// them that much less. Only its coordinator checks this.
pub const MAX_HELD_READ_BYTES: usize = 13 << 18;
/// How many of the partitions that it has traded with a partition can name.
pub const MAX_PARTNERS: usize = 16;
/// The most keys in one page of a scan.
pub const MAX_SCAN_ITEMS: usize = 10_000;
/// The most keys and values in one page of a scan: any one key fits.
pub const MAX_SCAN_BYTES: usize = MAX_KEY_BYTES + MAX_VALUE_BYTES;
/// The most keys that one range delete removes.
pub const MAX_RANGE_DELETE_KEYS: usize = 1000;
/// The most range deletes in one transaction.
pub const MAX_RANGE_DELETES: usize = 4;
/// The most that a partition may hold: its keys and values, plus [`KEY_OVERHEAD_BYTES`] a key.
pub const MAX_PARTITION_BYTES: u64 = 256 << 20;
/// What each key counts toward [`MAX_PARTITION_BYTES`], beyond its own bytes and its value's.
pub const KEY_OVERHEAD_BYTES: u64 = 24;
/// How far ahead of the agreed time a request ID may be. Leaders check this before they propose.
pub const MAX_ID_LEAD_MS: u64 = 60_000;
/// The most keys that one command expires. No command can add more, so a backlog never grows.
pub const MAX_EXPIRED_PER_STEP: usize = MAX_STEPS;
/// One answer to a watcher looks at this much history, or at one change if that is larger.
pub const MAX_CHANGES_BYTES: usize = 1 << 20;
/// The most history that a partition keeps for its watchers, and the most that it keeps for its feed.
pub const MAX_HISTORY_BYTES: u64 = 64 << 20;
/// How long a watched partition keeps a change, if [`MAX_HISTORY_BYTES`] allows.
pub const MAX_HISTORY_AGE_MS: u64 = 300_000;
/// A change in a feed has no further old values once they take this much.
pub const MAX_OLD_VALUES_BYTES: usize = 1 << 20;

pub(crate) fn check_key(key: &[u8]) -> Result<(), Rejection> {
    match key.len() {
        0 => Err(Rejection::EmptyKey),
        1..=MAX_KEY_BYTES => Ok(()),
        size => Err(Rejection::KeyTooLarge { size: size as u64, limit: MAX_KEY_BYTES as u64 }),
    }
}

/// A range's bound may be empty, or one byte longer than a key, to say "just after this key".
pub(crate) fn check_range(start: &[u8], end: Option<&[u8]>) -> Result<(), Rejection> {
    let mut bounds = [start].into_iter().chain(end);
    bounds.find(|bound| bound.len() > MAX_KEY_BYTES + 1).map_or(Ok(()), check_key)
}

/// A request's `limit`, in which zero, like too many, stands for the `most`.
pub(crate) fn at_most(limit: u32, most: usize) -> usize {
    if limit == 0 { most } else { most.min(limit as usize) }
}

pub(crate) fn check_value(value: &[u8]) -> Result<(), Rejection> {
    match value.len() {
        0..=MAX_VALUE_BYTES => Ok(()),
        size => Err(Rejection::ValueTooLarge { size: size as u64, limit: MAX_VALUE_BYTES as u64 }),
    }
}

/// How much of [`MAX_PARTITION_BYTES`] this is, rounded down.
pub fn percent_full(bytes: u64) -> u64 {
    bytes * 100 / MAX_PARTITION_BYTES
}
