//! A watched partition's recent changes, one for each version.
//!
//! They are replicated state, so a watch can resume at any later leader. A partition that nobody
//! watches has no history at all, and pays nothing for it. A feed's journal keeps its records in another of these.

use std::collections::VecDeque;

use bytes::Bytes;

use crate::codec::{Cursor, Encode};
use crate::deadline::Deadline;
use crate::erasures::Erasures;
use crate::feed_terms::Point;
use crate::limits::{MAX_CHANGES_BYTES, MAX_HISTORY_AGE_MS, MAX_HISTORY_BYTES};
use crate::paged::{Content, Kind, Ledger, Paged, Pager, Sealer};
use crate::{Change, Changes, Damage, Edit, PageId, Party, RequestId, Version};

/// A chunk takes no more changes once it is this long.
const CHUNK_BYTES: u64 = 16 << 10;

const PUT: u8 = 0;
const DELETED: u8 = 1;
const EXPIRED: u8 = 2;
const PARTITION_DELETED: u8 = 3;
const PARTITION_EXPIRED: u8 = 4;
/// Has its time of expiry after the value.
const PUT_EXPIRING: u8 = 5;
/// Has the attempt for its key, and the other partitions for its value.
const TRADED: u8 = 6;
/// Has the partition's deadline after its empty key and value.
const EXPIRY_BEFORE: u8 = 7;
/// Has the sum for its value.
const SUM_BEFORE: u8 = 8;

/// The edits of one change, each a kind, a key and a value.
#[derive(Default)]
pub(crate) struct Edits(Vec<u8>);

impl Edits {
    pub(crate) fn put(&mut self, key: &[u8], value: &[u8], expires_at_ms: Option<u64>) {
        self.push(if expires_at_ms.is_some() { PUT_EXPIRING } else { PUT }, key, value);
        expires_at_ms.into_iter().for_each(|at| self.0.number(at));
    }

    pub(crate) fn delete(&mut self, key: &[u8], expired: bool) {
        self.push(if expired { EXPIRED } else { DELETED }, key, &[]);
    }

    pub(crate) fn delete_partition(&mut self, expired: bool) {
        self.push(if expired { PARTITION_EXPIRED } else { PARTITION_DELETED }, &[], &[]);
    }

    pub(crate) fn is_deletion_of_partition(&self) -> bool {
        matches!(self.0.first(), Some(&(PARTITION_DELETED | PARTITION_EXPIRED)))
    }

    pub(crate) fn trade(&mut self, attempt: RequestId, others: &[Party]) {
        let others = postcard::to_stdvec(others).expect("writing to memory cannot fail");
        self.push(TRADED, &attempt.0.to_be_bytes(), &others);
    }

    pub(crate) fn sum_before(&mut self, sum: u64) {
        self.push(SUM_BEFORE, &[], &sum.to_le_bytes());
    }

    pub(crate) fn expiry_before(&mut self, deadline: Option<Deadline>) {
        self.push(EXPIRY_BEFORE, &[], &[]);
        Deadline::seal(deadline, &mut self.0);
    }

    fn push(&mut self, kind: u8, key: &[u8], value: &[u8]) {
        self.0.reserve(key.len() + value.len() + 6);
        self.0.push(kind);
        self.0.string(key);
        self.0.string(value);
    }
}

/// Those of a change's edits that concern keys starting with `prefix`.
pub(crate) fn decode_edits(bytes: &[u8], prefix: &[u8]) -> Option<Vec<Edit>> {
    let (mut cursor, mut edits) = (Cursor(bytes), Vec::new());
    let copy = Bytes::copy_from_slice;
    while !cursor.is_empty() {
        let (kind, key, value) = (cursor.byte()?, cursor.string()?, cursor.string()?);
        let expires_at_ms = if kind == PUT_EXPIRING { Some(cursor.number()?) } else { None };
        edits.push(match kind {
            PUT | PUT_EXPIRING | DELETED | EXPIRED if !key.starts_with(prefix) => continue,
            PUT | PUT_EXPIRING => Edit::Put { key: copy(key), value: copy(value), expires_at_ms },
            DELETED | EXPIRED => Edit::Deleted { key: copy(key), expired: kind == EXPIRED },
            PARTITION_DELETED => Edit::PartitionDeleted { expired: false },
            PARTITION_EXPIRED => Edit::PartitionDeleted { expired: true },
            TRADED => Edit::Traded {
                attempt: key.try_into().ok()?,
                others: postcard::from_bytes(value).ok()?,
            },
            SUM_BEFORE => Edit::SumBefore(Cursor(value).u64()?),
            EXPIRY_BEFORE => match Deadline::open(&mut cursor)? {
                _ if !prefix.is_empty() => continue,
                deadline => Edit::ExpiryBefore {
                    expires_at_ms: deadline.map(Deadline::at_ms),
                    provisional_ttl_ms: deadline.and_then(Deadline::provisional_ttl_ms),
                },
            },
            _ => return None,
        });
    }
    Some(edits)
}

/// What a [`History`] keeps its records in the order of.
pub(crate) trait Order: Copy + Default + Ord {
    fn write(self, bytes: &mut Vec<u8>);
    fn read(bytes: &mut Cursor) -> Option<Self>;
}

impl Order for Version {
    fn write(self, bytes: &mut Vec<u8>) {
        bytes.number(self.0);
    }

    fn read(bytes: &mut Cursor) -> Option<Self> {
        bytes.number().map(Self)
    }
}

impl Order for Point {
    fn write(self, bytes: &mut Vec<u8>) {
        self.version.write(bytes);
        bytes.number(self.step);
    }

    fn read(bytes: &mut Cursor) -> Option<Self> {
        Some(Self { version: Version::read(bytes)?, step: bytes.number()? })
    }
}

/// Consecutive changes, each its version and then its edits.
#[derive(Default)]
struct Chunk(Vec<u8>);

impl Content for Chunk {
    const KIND: Kind = Kind::Chunk;

    fn encode(&mut self, out: &mut Vec<u8>) {
        out.extend_from_slice(&self.0);
    }

    fn decode(bytes: &[u8]) -> Option<Self> {
        Some(Self(bytes.to_vec()))
    }

    fn memory(&self) -> usize {
        self.0.capacity()
    }
}

/// A chunk, and what is known of it without loading it.
#[derive(Default)]
struct Stretch<O> {
    last: O,
    last_at_ms: u64,
    size: u64,
    chunk: Paged<Chunk>,
}

/// Chunks are cut by size alone, never by a seal, so all replicas keep the same changes.
pub(crate) struct History<O = Version> {
    /// It is dropped when the state's clock gets here.
    pub(crate) until_ms: u64,
    /// Whether the time of the present command tells how old changes are. Each command sets it, so it is not sealed.
    pub(crate) may_age: bool,
    /// The head has them apart, and only from level 4 on.
    pub(crate) erasures: Erasures,
    /// It holds every change after this version.
    oldest: O,
    size: u64,
    stretches: VecDeque<Stretch<O>>,
}

impl History {
    /// The caller has checked that `after` is not before [`History::oldest`].
    pub(crate) fn after(
        &mut self,
        after: Version,
        prefix: &[u8],
        pager: &mut Pager,
    ) -> Result<Changes, Damage> {
        let mut answer = Changes { changes: Vec::new(), through: after };
        self.visit_after(after, pager, |version, edits| {
            let edits = decode_edits(edits, prefix)?;
            answer.changes.extend((!edits.is_empty()).then_some(Change { version, edits }));
            answer.through = version;
            Some(())
        })?;
        Ok(answer)
    }
}

impl<O: Order> History<O> {
    pub(crate) fn new(version: O) -> Self {
        let (erasures, stretches) = Default::default();
        Self { until_ms: 0, may_age: false, erasures, oldest: version, size: 0, stretches }
    }

    pub(crate) fn oldest(&self) -> O {
        self.oldest
    }

    pub(crate) fn size(&self) -> u64 {
        self.size
    }

    /// Whether the latest changes are in memory.
    pub(crate) fn is_resident(&self) -> bool {
        self.stretches.back().is_none_or(|stretch| stretch.chunk.is_loaded())
    }

    pub(crate) fn preload_latest(&mut self, pager: &mut Pager) -> Result<(), Damage> {
        self.stretches.back_mut().map_or(Ok(()), |stretch| stretch.chunk.preload(pager).map(drop))
    }

    /// Follows [`Self::after`], which counts each change as no less than its size in a chunk.
    pub(crate) fn preload_after(&mut self, after: O, pager: &mut Pager) -> Result<(), Damage> {
        let first = self.stretches.partition_point(|stretch| stretch.last <= after);
        let mut examined = 0;
        for (index, stretch) in self.stretches.range_mut(first..).enumerate() {
            stretch.chunk.preload(pager)?;
            // The watcher may have seen nearly all of the first chunk.
            examined += if index == 0 { 0 } else { stretch.size as usize };
            if examined > MAX_CHANGES_BYTES {
                break;
            }
        }
        Ok(())
    }

    /// A journal has a `head` before the edits.
    pub(crate) fn record(
        &mut self,
        version: O,
        head: &[u8],
        edits: &Edits,
        now_ms: u64,
        pager: &mut Pager,
    ) -> Result<(), Damage> {
        if self.stretches.back().is_none_or(|stretch| stretch.size >= CHUNK_BYTES) {
            self.stretches.push_back(Stretch::default());
        }
        let stretch = self.stretches.back_mut().expect("one was just made sure of");
        let size = stretch.chunk.edit(pager, |Chunk(bytes)| {
            version.write(bytes);
            bytes.number((head.len() + edits.0.len()) as u64);
            bytes.extend_from_slice(head);
            bytes.extend_from_slice(&edits.0);
            bytes.len() as u64
        })?;
        self.size += size - stretch.size;
        (stretch.last, stretch.last_at_ms, stretch.size) = (version, now_ms, size);
        while let Some(old) = self.stretches.pop_front_if(|old| {
            self.size > MAX_HISTORY_BYTES
                || self.may_age && now_ms.saturating_sub(old.last_at_ms) > MAX_HISTORY_AGE_MS
        }) {
            self.oldest = self.oldest.max(old.last);
            self.size -= old.size;
            old.chunk.discard(pager.ledger);
        }
        Ok(())
    }

    /// Loads no page.
    pub(crate) fn forget_through(&mut self, version: O, ledger: &mut Ledger) {
        self.oldest = self.oldest.max(version);
        while let Some(old) = self.stretches.pop_front_if(|old| old.last <= self.oldest) {
            self.size -= old.size;
            old.chunk.discard(ledger);
        }
    }

    /// Shows `visit` as many changes as one answer looks at. It gives `None` for one that is malformed.
    pub(crate) fn visit_after(
        &mut self,
        after: O,
        pager: &mut Pager,
        mut visit: impl FnMut(O, &[u8]) -> Option<()>,
    ) -> Result<(), Damage> {
        let damage = || Damage::Undecodable("a change".into());
        // What the prefix leaves out counts too, so that the work is bounded as well as the answer.
        let mut examined = 0;
        let first = self.stretches.partition_point(|stretch| stretch.last <= after);
        for stretch in self.stretches.range_mut(first..) {
            let mut cursor = Cursor(&stretch.chunk.load(pager)?.0);
            while !cursor.is_empty() {
                let version = O::read(&mut cursor).ok_or_else(damage)?;
                let edits = cursor.string().ok_or_else(damage)?;
                if version <= after {
                    continue;
                }
                let is_first = examined == 0;
                examined += edits.len() + size_of::<Change>();
                if examined > MAX_CHANGES_BYTES && !is_first {
                    return Ok(());
                }
                visit(version, edits).ok_or_else(damage)?;
            }
        }
        Ok(())
    }

    pub(crate) fn discard(self, ledger: &mut Ledger) {
        self.stretches.into_iter().for_each(|stretch| stretch.chunk.discard(ledger));
    }

    pub(crate) fn page_ids(&self) -> impl Iterator<Item = PageId> {
        self.stretches.iter().filter_map(|stretch| stretch.chunk.id())
    }

    /// What the list takes; the ledger counts the chunks.
    pub(crate) fn memory(&self) -> usize {
        size_of::<Self>() + self.stretches.capacity() * size_of::<Stretch<O>>()
    }

    pub(crate) fn shed(&mut self, ledger: &mut Ledger) {
        self.stretches.iter_mut().for_each(|stretch| stretch.chunk.shed(ledger));
    }

    pub(crate) fn seal(&mut self, sealer: &mut Sealer) {
        sealer.head.number(self.until_ms);
        self.oldest.write(&mut sealer.head);
        sealer.head.number(self.stretches.len() as u64);
        for stretch in &mut self.stretches {
            stretch.last.write(&mut sealer.head);
            sealer.head.number(stretch.last_at_ms);
            sealer.head.number(stretch.size);
            stretch.chunk.seal(sealer, true);
            // Only a watcher that has fallen behind looks at a finished chunk.
            if stretch.size >= CHUNK_BYTES {
                stretch.chunk.shed(sealer.ledger);
            }
        }
    }

    pub(crate) fn open(head: &mut Cursor, ledger: &mut Ledger) -> Option<Self> {
        let (until_ms, oldest) = (head.number()?, O::read(head)?);
        let stretches: VecDeque<_> = head.list(|head| {
            let (last, last_at_ms, size) = (O::read(head)?, head.number()?, head.number()?);
            Some(Stretch { last, last_at_ms, size, chunk: Paged::open(head, ledger)? })
        })?;
        let size = stretches.iter().map(|stretch| stretch.size).sum();
        Some(Self {
            until_ms,
            may_age: false,
            erasures: Erasures::default(),
            oldest,
            size,
            stretches,
        })
    }
}
