//! What a request does, whoever sends it. It needs level 5.
//!
//! **The rule: the very same write under one client's ID changes a partition once, whoever sends it.** A player's
//! result is under its [private ID](crate::remembered), where nobody else looks. So its change also leaves a receipt under
//! a hash of the shared ID and the write, which refuses that write from everybody else.
//!
//! That uses up nobody's ID. Any other write under it goes through, and so does this one if it changed nothing.
//! The hash is a strong one, or a player could make a write of its own pass for a server's.
//!
//! The attempts at a birth differ, so it *names* its deed, by ending with an add to a key that holds the name and a delete of that.
//! Its receipt has the private ID, by which others find the player's match.

use std::ops::RangeInclusive;

use bytes::Bytes;

use crate::body::{ActionView, WriteView};
use crate::{ActionResult, Rejection, RequestId, Sender, Version, Written};

/// The key that names a deed is this, and then a hash.
const NAME_PREFIX: &[u8] = b"~deed~";
const NAME_BYTES: usize = NAME_PREFIX.len() + 16;

/// Each millisecond's IDs end with its receipts, so one look shows that it has none, and saves the hash.
const RECEIPT_BITS: u128 = 0xffff << 64;

/// One write or trade under one ID of a client's.
#[derive(Clone, Copy)]
pub(crate) struct Deed<'a> {
    id: RequestId,
    sender: Sender,
    kind: Kind<'a>,
}

#[derive(Clone, Copy)]
pub(crate) enum Kind<'a> {
    /// With its body.
    Write(&'a [u8]),
    /// With its fingerprint, which is a strong hash already. Only its decider keeps the receipt.
    Trade(u64),
}

impl<'a> Deed<'a> {
    #[inline]
    pub(crate) fn new(id: RequestId, sender: Sender, kind: Kind<'a>) -> Self {
        Self { id, sender, kind }
    }

    /// Whether its sender's result is hidden from others, so that it needs a receipt.
    #[inline]
    pub(crate) fn is_private(self) -> bool {
        self.id.is_private()
    }

    /// Where its receipt would be.
    #[inline]
    pub(crate) fn receipt_range(self) -> RangeInclusive<RequestId> {
        receipt_at(self.id, 0)..=receipt_at(self.id, u64::MAX)
    }

    pub(crate) fn receipt_id(self) -> RequestId {
        let shared = if self.is_private() { self.sender.other_id } else { self.id };
        match self.kind {
            Kind::Write(body) if let Some(name) = name_in(body) => receipt_of_named(shared, name),
            Kind::Write(body) => {
                receipt(shared, 0, &crate::timers::as_shared(body, self.id, Some(self.sender)))
            }
            Kind::Trade(fingerprint) => receipt(shared, 1, &fingerprint.to_le_bytes()),
        }
    }

    /// What is stored under that ID.
    pub(crate) fn receipt(self) -> Result<Written, Rejection> {
        if !matches!(self.kind, Kind::Write(body) if name_in(body).is_some()) {
            return Err(Rejection::MadeByAnother);
        }
        let halves = [self.id.0 >> 64, self.id.0].map(|it| ActionResult::Added { sum: it as i64 });
        Ok(Written { version: Version(0), failed_condition: None, results: halves.into() })
    }
}

/// The key by which a write names its deed. `hash` must be a strong one, of all that makes two such writes the same.
pub fn name(hash: &[u8; 16]) -> Bytes {
    [NAME_PREFIX, hash].concat().into()
}

/// The ID whose outcome is the receipt of the deed with that [`name`], under a client's `shared` ID.
pub fn receipt_of_named(shared: RequestId, name: &[u8]) -> RequestId {
    receipt(shared, 2, name)
}

/// The private ID in such a receipt.
pub fn done_under(receipt: &Written) -> Option<RequestId> {
    let [ActionResult::Added { sum: high }, ActionResult::Added { sum: low }] = receipt.results[..]
    else {
        return None;
    };
    Some(RequestId(u128::from(high.cast_unsigned()) << 64 | u128::from(low.cast_unsigned())))
}

fn name_in(body: &[u8]) -> Option<&[u8]> {
    let name = body.last_chunk::<NAME_BYTES>().filter(|it| it.starts_with(NAME_PREFIX))?;
    match WriteView::steps(body).1[..] {
        [.., ActionView::Add { key, .. }, ActionView::Delete { key: last }] => {
            (key == name && last == name).then_some(name)
        }
        _ => None,
    }
}

fn receipt(shared: RequestId, kind: u8, what: &[u8]) -> RequestId {
    let hash = blake3::Hasher::new()
        .update(&shared.0.to_le_bytes())
        .update(&[kind])
        .update(what)
        .finalize();
    receipt_at(shared, u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("it has 32 bytes")))
}

#[inline]
fn receipt_at(id: RequestId, hash: u64) -> RequestId {
    RequestId::new(id.issued_ms(), RECEIPT_BITS | u128::from(hash))
}
