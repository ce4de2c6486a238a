//! **A timer is a key, `~wake/QUEUE/TIME-NAME`, and is due once that time has come.** Deleting it acknowledges it.
//!
//! So transactions, trades, backups and feeds treat timers as they do any key.
//!
//! **A timer belongs to one request of one subject:** its name has the ID under which the partition remembers that
//! request. A retry may bear the [other ID](Sender), so two writes are compared as if both had the shared one.

use std::borrow::Cow;

use bytes::Bytes;

use crate::body::{ActionView, PutView, WriteView, own_part};
use crate::{Item, RequestId, Sender};

/// How every timer's key begins.
pub const PREFIX: &str = "~wake/";
/// The longest payload. It lies in its leaf, so looking for due timers reads no other page.
pub const MAX_PAYLOAD_BYTES: usize = crate::leaf::MAX_SMALL_VALUE_BYTES;
/// The longest delay: ten years.
pub const MAX_DELAY_MS: u64 = 3653 * 86_400_000;
/// Times have this many digits, so that keys are in their order.
const DIGITS: usize = 13;

/// Which of a partition's timers to look at.
#[derive(Clone, Copy, Debug)]
pub struct Search<'a> {
    /// Its name.
    pub queue: &'a str,
    /// Those up to this time are due.
    pub now_ms: u64,
    /// What most zones' clocks show, if that time lags by an outage. Timers that were set since then go by both.
    pub vouched_ms: Option<u64>,
    /// Due ones up to this key are passed over.
    pub after: Option<&'a [u8]>,
    /// The most due ones to give.
    pub limit: usize,
}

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
    format!("{PREFIX}{queue}/{due_ms:0DIGITS$}-{}-{place:03}", spell(id)).into()
}

fn spell(id: RequestId) -> String {
    format!("{:032x}", id.0)
}

/// The write as a server would have sent it. It is borrowed unless it names a timer after a private `id`.
#[inline]
pub(crate) fn as_shared(body: &[u8], id: RequestId, sender: Option<Sender>) -> Cow<'_, [u8]> {
    let mut shared = Cow::Borrowed(body);
    let Some(sender) = sender.filter(|_| id.is_private()) else { return shared };
    for action in WriteView::steps(body).1 {
        if let ActionView::Put(PutView { key, .. }) = action
            && let Some(name) = id_in(key).filter(|it| *it == spell(id).as_bytes())
        {
            let at = name.as_ptr().addr() - body.as_ptr().addr();
            shared.to_mut()[at..][..name.len()].copy_from_slice(spell(sender.other_id).as_bytes());
        }
    }
    shared
}

pub(crate) fn is_set_by(body: &[u8]) -> bool {
    let sets = |it: &ActionView| matches!(it, ActionView::Put(put) if put.key.starts_with(PREFIX.as_bytes()));
    WriteView::steps(own_part(body)).1.iter().any(sets)
}

/// The place in a timer's key where its request's ID is spelt.
fn id_in(key: &[u8]) -> Option<&[u8]> {
    after_queue(key)?.get(DIGITS + 1..)?.get(..32)
}

fn after_queue(key: &[u8]) -> Option<&[u8]> {
    let rest = key.strip_prefix(PREFIX.as_bytes())?;
    Some(&rest[rest.iter().position(|it| *it == b'/')? + 1..])
}

/// `None` if the key is no timer's.
pub fn due_ms(key: &[u8]) -> Option<u64> {
    str::from_utf8(after_queue(key)?.get(..DIGITS)?).ok()?.parse().ok()
}

/// When a timer was set, by its caller's clock. `None` if its key was made by hand.
pub(crate) fn set_ms(key: &[u8]) -> Option<u64> {
    Some(RequestId(u128::from_str_radix(str::from_utf8(id_in(key)?).ok()?, 16).ok()?).issued_ms())
}

impl Search<'_> {
    /// The due timers that it wants lie between the first two, and those that are not due between the last two.
    pub(crate) fn bounds(self) -> [Vec<u8>; 3] {
        let now_ms = self.now_ms.min(10_u64.pow(DIGITS as u32) - 2);
        let [first, now, end] = ["0".into(), format!("{:0DIGITS$}", now_ms + 1), ":".into()]
            .map(|time: String| format!("{PREFIX}{}/{time}", self.queue).into_bytes());
        let start = self.after.map_or(first, |key| [key, &[0]].concat().min(now.clone()));
        [start, now, end]
    }
}
