//! The answers that a node keeps. Those that were read longest ago go first.

use std::num::NonZeroUsize;

use bytes::Bytes;
use edgeward_paxos::PartitionId;
use edgeward_schema::Address;
use edgeward_store::{Finding, Found, Item, Read, Version};
use lru::LruCache;

use crate::copies::Shared;

/// An answer that nobody reads is kept for so long. A zone that is cut off has no others.
const KEPT_US: u64 = 3_600_000_000;
/// What an answer takes besides its names, keys and values, with its reminder and its partition's proof.
const ENTRY_BYTES: usize = 1024;

/// What was asked, and of which partition.
pub(crate) type Subject = (PartitionId, Read);

/// A linearizable read that began at `asked_us` gave this version.
#[derive(Clone, Copy)]
pub(crate) struct Proof {
    pub(crate) asked_us: u64,
    pub(crate) version: Version,
    /// Whether this node led the partition then.
    pub(crate) is_led_here: bool,
}

pub(crate) struct Kept {
    pub(crate) address: Address,
    pub(crate) answer: Shared,
    /// It has every write that was acknowledged before then.
    pub(crate) as_of_us: u64,
    pub(crate) warmth: Warmth,
    /// Whether it shows no key that may expire. Only a read of such a key waits for its expiry to be logged.
    is_timeless: bool,
    read_us: u64,
    bytes: usize,
}

/// How an answer is renewed before it is too old for its readers.
#[derive(Default)]
pub(crate) struct Warmth {
    pub(crate) period_us: u64,
    pub(crate) renewals_left: u8,
    /// The key of its reminder.
    pub(crate) reminder: Option<(u64, u64)>,
    pub(crate) renewed_us: u64,
}

/// Invariant: `bytes` is the sum over `answers`, and at most `most_bytes`.
pub(crate) struct Shelf {
    answers: LruCache<Subject, Kept>,
    proofs: LruCache<PartitionId, Proof>,
    bytes: usize,
    most_bytes: usize,
}

impl Shelf {
    pub(crate) fn new(most_bytes: usize) -> Self {
        Self { answers: LruCache::unbounded(), proofs: LruCache::unbounded(), bytes: 0, most_bytes }
    }

    /// The most answers that it can hold.
    pub(crate) fn capacity(&self) -> NonZeroUsize {
        NonZeroUsize::MIN.saturating_add(self.most_bytes / ENTRY_BYTES)
    }

    pub(crate) fn clear(&mut self) {
        *self = Self::new(self.most_bytes);
    }

    pub(crate) fn proof(&self, id: PartitionId) -> Option<Proof> {
        self.proofs.peek(&id).copied()
    }

    pub(crate) fn prove(&mut self, id: PartitionId, proof: Proof) {
        if self.proof(id).is_none_or(|it| it.asked_us <= proof.asked_us) {
            self.proofs.put(id, proof);
        }
        if self.proofs.len() > self.capacity().get() {
            self.proofs.pop_lru();
        }
    }

    /// The answer, made as young as its partition's proof allows.
    pub(crate) fn peek(&mut self, subject: &Subject) -> Option<&mut Kept> {
        let proof = self.proof(subject.0);
        self.answers.peek_mut(subject).map(|it| it.proven_by(proof))
    }

    /// Likewise, for a client.
    pub(crate) fn read(&mut self, subject: &Subject, now_us: u64) -> Option<&mut Kept> {
        let proof = self.proof(subject.0);
        let kept = self.answers.get_mut(subject)?;
        kept.read_us = now_us;
        Some(kept.proven_by(proof))
    }

    /// Answers may arrive in any order. The higher version has all the writes that the lower has.
    pub(crate) fn keep(
        &mut self,
        (subject, address): (&Subject, &Address),
        found: &Found,
        as_of_us: u64,
        now_us: u64,
    ) {
        let (copy, bytes) = detached(found);
        let copy = Shared::new(copy);
        let bytes = ENTRY_BYTES + bytes + 2 * subject.1.key_bytes() + address.name().len();
        // One answer must not push most others out.
        if bytes > self.most_bytes / 4 {
            return self.forget(subject);
        }
        let kept = match self.answers.peek_mut(subject) {
            Some(kept) => kept,
            None => self.answers.get_or_insert_mut(subject.clone(), || Kept {
                address: address.clone(),
                answer: copy.clone(),
                as_of_us,
                warmth: Warmth::default(),
                is_timeless: false,
                read_us: now_us,
                bytes: 0,
            }),
        };
        kept.as_of_us = kept.as_of_us.max(as_of_us);
        if kept.answer.found.version <= copy.found.version {
            self.bytes = self.bytes + bytes - kept.bytes;
            (kept.is_timeless, kept.answer, kept.bytes) = (is_timeless(&copy.found), copy, bytes);
        }
        self.trim(now_us);
    }

    pub(crate) fn forget(&mut self, subject: &Subject) {
        self.bytes -= self.answers.pop(subject).map_or(0, |it| it.bytes);
    }

    /// When [`Self::trim`] will have something to do.
    pub(crate) fn next_end_us(&self) -> Option<u64> {
        self.answers.peek_lru().map(|(_, it)| it.read_us + KEPT_US)
    }

    pub(crate) fn trim(&mut self, now_us: u64) {
        while self.bytes > self.most_bytes || self.next_end_us().is_some_and(|it| it <= now_us) {
            self.bytes -= self.answers.pop_lru().expect("the bytes are its answers'").1.bytes;
        }
    }
}

impl Kept {
    fn proven_by(&mut self, proof: Option<Proof>) -> &mut Self {
        if let Some(proof) =
            proof.filter(|it| it.version <= self.answer.found.version && self.is_timeless)
        {
            self.as_of_us = self.as_of_us.max(proof.asked_us);
        }
        self
    }
}

fn is_timeless(found: &Found) -> bool {
    match &found.finding {
        Finding::Item(item) => item.iter().all(|it| it.expires_at_ms.is_none()),
        Finding::Items { items, .. } => items.iter().all(|it| it.expires_at_ms.is_none()),
        Finding::Count(_) | Finding::Outcome(_) => false,
    }
}

/// A copy and its size. The original's values may be slices of a whole frame or page, and would keep that in memory.
fn detached(found: &Found) -> (Found, usize) {
    let (mut copy, mut size) = (found.clone(), 0);
    let (items, next) = match &mut copy.finding {
        Finding::Item(item) => (item.as_mut_slice(), None),
        Finding::Items { items, next } => (&mut items[..], next.as_mut()),
        Finding::Count(_) | Finding::Outcome(_) => (&mut [][..], None),
    };
    for bytes in items.iter_mut().flat_map(|it| [&mut it.key, &mut it.value]).chain(next) {
        size += bytes.len() + size_of::<Item>();
        *bytes = Bytes::copy_from_slice(bytes);
    }
    (copy, size)
}
