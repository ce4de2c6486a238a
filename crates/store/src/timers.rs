//! **A timer is a key, `~wake/QUEUE/TIME-NAME`, and is due once that time has come.** Deleting it acknowledges it.
//!
//! So transactions, trades, backups and feeds treat timers as they do any key.
//!
//! **A timer belongs to one request of one subject:** its name has the ID under which the partition remembers that
//! request. A retry may bear the [other ID](Sender), so two writes are compared as if both had the shared one.
//!
//! **Its delay counts from when a node got the attempt that set it,** if that is later than the ID's time. Such a *late* key
//! bears that time in its name, so two writes are also compared as if neither had been late.

use std::borrow::Cow;

use bytes::Bytes;
use xxhash_rust::xxh3::xxh3_128;

use crate::body::{ActionView, WriteView, own_part, visit_keys_put};
use crate::{Item, RequestId, Sender};

/// How every timer's key begins.
pub const PREFIX: &str = "~wake/";
/// The longest payload. It lies in its leaf, so looking for due timers reads no other page.
pub const MAX_PAYLOAD_BYTES: usize = crate::leaf::MAX_SMALL_VALUE_BYTES;
/// The longest delay: ten years.
pub const MAX_DELAY_MS: u64 = 3653 * 86_400_000;
/// Times have this many digits, so that keys are in their order.
const DIGITS: usize = 13;
/// A caller whose clock is further behind the nodes' does not go by theirs, unless they have an agreed time.
pub const SAME_CLOCK_MS: u64 = 60_000;
/// What follows the ID in a late key, in place of a dash.
const LATE: char = '.';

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

/// For the action at this place in a request, whose delay counts from the time in its ID.
pub fn key(queue: &str, delay_ms: u64, action: (RequestId, usize)) -> Bytes {
    key_from(0, queue, delay_ms, action)
}

/// Like [`key`], but the delay counts from `now_ms` if that is later. That needs level 5.
pub fn key_from(now_ms: u64, queue: &str, delay_ms: u64, (id, place): (RequestId, usize)) -> Bytes {
    let from_ms = now_ms.max(id.issued_ms());
    let (name, mark) =
        if from_ms > id.issued_ms() { (redate(id, from_ms), LATE) } else { (id, '-') };
    let stamp = spell(from_ms.saturating_add(delay_ms), name, mark);
    format!("{PREFIX}{queue}/{stamp}{place:03}").into()
}

fn spell(due_ms: u64, name: RequestId, mark: char) -> String {
    format!("{due_ms:0DIGITS$}-{:032x}{mark}", name.0)
}

/// It undoes itself, and two IDs that differ only in their times stay apart.
fn redate(id: RequestId, to_ms: u64) -> RequestId {
    RequestId::new(to_ms, id.0 ^ xxh3_128(&to_ms.abs_diff(id.issued_ms()).to_le_bytes()))
}

/// The write as a server would have sent it at the time in `id`. It is borrowed unless that changes a timer's key.
#[inline]
pub(crate) fn as_shared(body: &[u8], id: RequestId, sender: Option<Sender>) -> Cow<'_, [u8]> {
    let mut shared = Cow::Borrowed(body);
    visit_keys_put(body, |key| {
        if let Some((sent, stamp)) =
            key.starts_with(PREFIX.as_bytes()).then(|| shared_stamp(key, id, sender)).flatten()
        {
            let at = sent.as_ptr().addr() - body.as_ptr().addr();
            shared.to_mut()[at..][..sent.len()].copy_from_slice(stamp.as_bytes());
        }
    });
    shared
}

/// The time and the ID in a timer's key, and what takes their place, if that differs.
#[cold]
fn shared_stamp(key: &[u8], id: RequestId, sender: Option<Sender>) -> Option<(&[u8], String)> {
    let (mut due_ms, mut name) = (due_ms(key)?, name_in(key)?);
    let spelt =
        |stamp: String| after_queue(key)?.get(..stamp.len()).filter(|it| *it == stamp.as_bytes());
    let late = spelt(spell(due_ms, name, LATE)).filter(|_| name.issued_ms() > id.issued_ms());
    let sent = late.or_else(|| spelt(spell(due_ms, name, '-')))?;
    if late.is_some() {
        due_ms = due_ms.checked_sub(name.issued_ms() - id.issued_ms())?;
        name = redate(name, id.issued_ms());
    }
    let name = sender.filter(|_| name == id && id.is_private()).map_or(name, |it| it.other_id);
    let stamp = spell(due_ms, name, '-');
    (stamp.as_bytes() != sent).then_some((sent, stamp))
}

pub(crate) fn is_set_by(body: &[u8]) -> bool {
    let sets = |it: &ActionView| matches!(it, ActionView::Put(put) if put.key.starts_with(PREFIX.as_bytes()));
    WriteView::steps(own_part(body)).1.iter().any(sets)
}

fn name_in(key: &[u8]) -> Option<RequestId> {
    let digits = str::from_utf8(after_queue(key)?.get(DIGITS + 1..)?.get(..32)?).ok()?;
    u128::from_str_radix(digits, 16).ok().map(RequestId)
}

fn after_queue(key: &[u8]) -> Option<&[u8]> {
    let rest = key.strip_prefix(PREFIX.as_bytes())?;
    Some(&rest[rest.iter().position(|it| *it == b'/')? + 1..])
}

/// `None` if the key is no timer's.
pub fn due_ms(key: &[u8]) -> Option<u64> {
    str::from_utf8(after_queue(key)?.get(..DIGITS)?).ok()?.parse().ok()
}

/// From when a timer's delay counts. `None` if its key was made by hand.
pub(crate) fn set_ms(key: &[u8]) -> Option<u64> {
    name_in(key).map(RequestId::issued_ms)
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Action, Body, Transaction, Write};

    const NOW_MS: u64 = 1_800_000_000_000;

    #[test]
    fn attempts_are_one_write_however_late_they_come_and_whichever_id_they_bear() {
        let [shared, private] = [7, RequestId::PRIVATE_BITS].map(|it| RequestId::new(NOW_MS, it));
        let write = |id, late_ms, delay_ms| {
            let key = key_from(NOW_MS + late_ms, "q", delay_ms, (id, 0));
            assert_eq!(due_ms(&key), Some(NOW_MS + late_ms + delay_ms));
            let actions = vec![Action::Put { key, value: Bytes::new(), ttl_ms: None }];
            let write = Write::Transaction(Transaction { conditions: Vec::new(), actions });
            let body = Body::encode(&write).unwrap();
            let other_id = if id == shared { private } else { shared };
            body.as_shared(id, Some(Sender { subject: 1, other_id })).unwrap_or(body).fingerprint()
        };
        for (id, late_ms) in [(shared, 1), (shared, 90_000), (private, 0), (private, 5)] {
            assert_eq!(write(id, late_ms, 1000), write(shared, 0, 1000));
        }
        assert_ne!(write(shared, 1, 999), write(shared, 0, 1000));
    }

    #[test]
    fn ids_that_differ_only_in_time_and_come_together_get_a_key_each() {
        let key = |age_ms| key_from(NOW_MS, "q", 0, (RequestId::new(NOW_MS - age_ms, 7), 0));
        assert_eq!(std::collections::BTreeSet::from_iter((0..1000).map(key)).len(), 1000);
    }
}
