//! What a request does, whoever sends it. It needs level 5.
//!
//! **The rule: the very same write under one client's ID changes a partition once, whoever sends it.** A player's
//! result is under its [private ID](crate::remembered), where nobody else looks. So its change also leaves a receipt under
//! a hash of the shared ID and the write, which refuses that write from everybody else.
//!
//! That uses up nobody's ID. Any other write under it goes through, and so does this one if it changed nothing.
//! The hash is a strong one, or a player could make a write of its own pass for a server's.

use std::ops::RangeInclusive;

use crate::{RequestId, Sender};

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
        self.receipt_at(0)..=self.receipt_at(u64::MAX)
    }

    pub(crate) fn receipt_id(self) -> RequestId {
        let shared = if self.is_private() { self.sender.other_id } else { self.id };
        let mut hasher = blake3::Hasher::new();
        hasher.update(&shared.0.to_le_bytes());
        match self.kind {
            Kind::Write(body) => hasher.update(&[0]).update(&crate::timers::as_shared(
                body,
                self.id,
                Some(self.sender),
            )),
            Kind::Trade(fingerprint) => hasher.update(&[1]).update(&fingerprint.to_le_bytes()),
        };
        let hash = hasher.finalize();
        self.receipt_at(u64::from_le_bytes(
            *hash.as_bytes().first_chunk().expect("it has 32 bytes"),
        ))
    }

    #[inline]
    fn receipt_at(self, hash: u64) -> RequestId {
        RequestId::new(self.id.issued_ms(), RECEIPT_BITS | u128::from(hash))
    }
}
