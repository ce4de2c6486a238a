//! The keys that simulated clients use, and the numbers by which a history knows them.

use bytes::Bytes;
use edgeward_history::Key;

/// Key number `number`, of a hundred.
pub(crate) fn key(number: u64) -> Bytes {
    format!("k{number:02}").into()
}

/// What ten keys begin with.
pub(crate) fn key_prefix(tens: u64) -> Bytes {
    format!("k{tens}").into()
}

/// Undoes [`key`].
pub(crate) fn number(key: &Bytes) -> Key {
    let digits = str::from_utf8(&key[1..]).ok();
    digits.and_then(|digits| digits.parse().ok()).expect("a key that a client made")
}
