//! One page of keys.
//!
//! Most writes reach a partition that has left the processor's caches, so a leaf is laid out to
//! miss as seldom as it can: a key is found by its hash in one short array, not by a binary search
//! through the keys, and is overwritten where it lies. Order is restored only when it is needed.

use std::num::NonZeroU16;

use crate::codec::{Cursor, Encode};
use crate::deadline::Deadline;
use crate::limits::MAX_KEY_BYTES;
use crate::paged::{Content, Kind};
use crate::{PageId, Version};

/// A longer value gets a page of its own.
pub(crate) const MAX_SMALL_VALUE_BYTES: usize = 8 << 10;
/// A leaf that grows past either of these is split.
const MAX_BYTES: usize = 32 << 10;
const MAX_RECORDS: usize = 512;
/// How much of a record is asked for before its size is known.
const USUAL_RECORD_BYTES: usize = 256;

/// Flags that share two bytes with the key's length.
const EXPIRES: u16 = 1 << 15;
const LARGE: u16 = 1 << 14;
/// From level 5 it can be there without [`EXPIRES`], for a deadline that also lapses.
const PROVISIONAL: u16 = 1 << 13;
const _: () = assert!(MAX_KEY_BYTES < PROVISIONAL as usize);

/// One key. Encoded as the key's length and flags (2 bytes), the value's length (4), the version
/// (8), any deadline (8 for each of its numbers), the key, and then the value or the name of
/// its page.
#[derive(Clone, Copy)]
pub(crate) struct Record<'a> {
    pub(crate) key: &'a [u8],
    pub(crate) value: Value<'a>,
    pub(crate) version: Version,
    pub(crate) deadline: Option<Deadline>,
}

#[derive(Clone, Copy)]
pub(crate) enum Value<'a> {
    Small(&'a [u8]),
    Large { id: PageId, size: u32 },
}

impl Value<'_> {
    pub(crate) fn size(&self) -> usize {
        match *self {
            Self::Small(bytes) => bytes.len(),
            Self::Large { size, .. } => size as usize,
        }
    }
}

/// What has to be accounted for when a record is replaced or removed.
pub(crate) struct Displaced {
    pub(crate) value_size: usize,
    pub(crate) page: Option<PageId>,
    pub(crate) due_ms: Option<u64>,
}

impl<'a> Record<'a> {
    #[inline]
    fn decode(cursor: &mut Cursor<'a>) -> Option<Self> {
        let flags = u16::from_le_bytes(cursor.array()?);
        let size = u32::from_le_bytes(cursor.array()?);
        let version = Version(cursor.u64()?);
        let deadline = match flags & (EXPIRES | PROVISIONAL) {
            0 => None,
            EXPIRES => Some(Deadline::new(cursor.u64()?, None)),
            kind => {
                let (at_ms, ttl_ms) = (cursor.u64()?, cursor.u64()?);
                let counted_ms = if kind == PROVISIONAL { Some(cursor.u64()?) } else { None };
                Some(Deadline::from_numbers(at_ms, Some(ttl_ms), counted_ms))
            }
        };
        let key = cursor.take(usize::from(flags & (PROVISIONAL - 1)))?;
        let value = match flags & LARGE {
            0 => Value::Small(cursor.take(size as usize)?),
            _ => Value::Large { id: PageId(cursor.u128()?), size },
        };
        Some(Self { key, value, version, deadline })
    }

    #[inline]
    fn encoded_size(&self) -> usize {
        let value = match self.value {
            Value::Small(bytes) => bytes.len(),
            Value::Large { .. } => size_of::<PageId>(),
        };
        let deadline = self.deadline.map_or(0, |it| 8 * it.numbers().iter().flatten().count());
        14 + deadline + self.key.len() + value
    }

    #[inline]
    fn encode(&self, mut out: &mut [u8]) {
        let mut put = |bytes: &[u8]| {
            out.split_off_mut(..bytes.len()).expect("room was made").copy_from_slice(bytes);
        };
        let large = if matches!(self.value, Value::Large { .. }) { LARGE } else { 0 };
        let numbers = self.deadline.map(Deadline::numbers).unwrap_or_default();
        let expires = match numbers {
            [None, ..] => 0,
            [_, None, _] => EXPIRES,
            [_, _, None] => EXPIRES | PROVISIONAL,
            _ => PROVISIONAL,
        };
        let flags = self.key.len() as u16 | large | expires;
        put(&flags.to_le_bytes());
        put(&(self.value.size() as u32).to_le_bytes());
        put(&self.version.0.to_le_bytes());
        numbers.into_iter().flatten().for_each(|it| put(&it.to_le_bytes()));
        put(self.key);
        match self.value {
            Value::Small(bytes) => put(bytes),
            Value::Large { id, .. } => put(&id.0.to_le_bytes()),
        }
    }

    pub(crate) fn due_ms(&self) -> Option<u64> {
        self.deadline.map(Deadline::due_ms)
    }

    fn displaced(&self) -> Displaced {
        let page = match self.value {
            Value::Small(_) => None,
            Value::Large { id, .. } => Some(id),
        };
        Displaced { value_size: self.value.size(), page, due_ms: self.due_ms() }
    }
}

/// Where a record starts, and a hash of its key.
#[derive(Clone, Copy)]
struct Pointer {
    /// The hash, and perhaps [`IN_PATCH`].
    tag: u16,
    offset: u16,
}

const IN_PATCH: u16 = 1;

impl Pointer {
    #[inline]
    fn has(self, tag: u16) -> bool {
        self.tag & !IN_PATCH == tag
    }

    fn is_in_patch(self) -> bool {
        self.tag & IN_PATCH != 0
    }

    #[inline]
    fn record(self, bytes: &[u8]) -> Record<'_> {
        Record::decode(&mut Cursor(&bytes[self.offset.into()..])).expect("it points at a record")
    }
}

fn tag(key: &[u8]) -> u16 {
    xxhash_rust::xxh3::xxh3_64(key) as u16 & !IN_PATCH
}

/// Some neighbouring keys. Its page is their records, in order.
#[derive(Default)]
pub(crate) struct Leaf {
    /// Records in any order, with dead ones between them.
    bytes: Vec<u8>,
    pointers: Vec<Pointer>,
    /// How many of `bytes` are dead.
    garbage: u16,
    /// Whether `pointers` may be out of the keys' order.
    shuffled: bool,
    /// The size of its page, while it notes how it differs from that: in its pointers, and in the two fields below.
    page_size: Option<NonZeroU16>,
    /// The size of the records that are in the patch.
    patched: u16,
    /// The keys that have been removed, each after its length. Some may have been put again.
    removed: Box<[u8]>,
}

/// How a leaf differs from its page: one string of the keys to remove, and then the records to put.
#[derive(Clone, Default)]
pub(crate) struct Patch(Box<[u8]>);

impl Patch {
    fn visit(&self, mut change: impl FnMut(&[u8], Option<&Record>)) -> Option<()> {
        let mut records = Cursor(&self.0);
        let mut removed = Cursor(records.string()?);
        while !removed.is_empty() {
            change(removed.string()?, None);
        }
        while !records.is_empty() {
            let record = Record::decode(&mut records)?;
            change(record.key, Some(&record));
        }
        Some(())
    }
}

impl Content for Patch {
    const KIND: Kind = Kind::Patch;

    fn encode(&mut self, out: &mut Vec<u8>) {
        out.extend_from_slice(&self.0);
    }

    fn decode(bytes: &[u8]) -> Option<Self> {
        Some(Self(bytes.into())).filter(|patch| patch.visit(|_, _| ()).is_some())
    }

    fn memory(&self) -> usize {
        self.0.len()
    }
}

impl Leaf {
    #[inline]
    fn find(&self, key: &[u8], tag: u16) -> Option<(usize, Record<'_>)> {
        let mut index = self.next_with(tag, 0)?;
        loop {
            let record = self.pointers[index].record(&self.bytes);
            if record.key == key {
                return Some((index, record));
            }
            index = self.next_with(tag, index + 1)?;
        }
    }

    /// The first pointer from `start` on that has this tag. A test with no early exit compiles to vector instructions.
    #[inline]
    fn next_with(&self, tag: u16, start: usize) -> Option<usize> {
        const AT_ONCE: usize = 16;
        let lacks =
            |all: &&[Pointer; AT_ONCE]| !all.iter().fold(false, |any, it| any | it.has(tag));
        let (chunks, _) = self.pointers[start..].as_chunks();
        let start = start + AT_ONCE * chunks.iter().take_while(lacks).count();
        self.pointers[start..].iter().position(|it| it.has(tag)).map(|at| start + at)
    }

    #[inline]
    pub(crate) fn prefetch_index(&self) {
        edgeward_prefetch::slice(&self.pointers);
    }

    #[inline]
    pub(crate) fn prefetch_key(&self, key: &[u8]) {
        if let Some(index) = self.next_with(tag(key), 0) {
            let rest = &self.bytes[self.pointers[index].offset.into()..];
            edgeward_prefetch::slice(&rest[..rest.len().min(USUAL_RECORD_BYTES)]);
        }
    }

    pub(crate) fn get(&self, key: &[u8]) -> Option<Record<'_>> {
        self.find(key, tag(key)).map(|(_, record)| record)
    }

    #[inline]
    pub(crate) fn put(&mut self, record: &Record) -> Option<Displaced> {
        let (tag, size) = (tag(record.key), record.encoded_size());
        let Some((index, old)) = self.find(record.key, tag) else {
            let offset = self.append(record);
            self.pointers.push(Pointer { tag, offset });
            self.shuffled = true;
            self.add_to_patch(self.pointers.len() - 1, 0, size);
            return None;
        };
        let (displaced, old_size) = (old.displaced(), old.encoded_size());
        self.add_to_patch(index, old_size, size);
        if size <= old_size {
            record.encode(&mut self.bytes[self.pointers[index].offset.into()..]);
            self.discard(old_size - size);
        } else {
            self.pointers[index].offset = self.append(record);
            self.discard(old_size);
        }
        Some(displaced)
    }

    /// Gives a key that is there another deadline.
    pub(crate) fn set_deadline(&mut self, key: &[u8], deadline: Deadline) {
        let (index, _) = self.find(key, tag(key)).expect("the key is there");
        let old = self.encoded(self.pointers[index]).to_vec();
        let old = Record::decode(&mut Cursor(&old)).expect("it is a record");
        self.put(&Record { deadline: Some(deadline), ..old });
    }

    pub(crate) fn remove(&mut self, key: &[u8]) -> Option<Displaced> {
        let (index, old) = self.find(key, tag(key))?;
        let (displaced, size) = (old.displaced(), old.encoded_size());
        if self.page_size.is_some() {
            self.add_to_patch(index, size, 0);
            let mut removed = std::mem::take(&mut self.removed).into_vec();
            removed.string(key);
            self.removed = removed.into();
        }
        self.pointers.remove(index);
        self.discard(size);
        Some(displaced)
    }

    #[inline]
    fn add_to_patch(&mut self, index: usize, old_size: usize, size: usize) {
        if self.page_size.is_some() {
            let pointer = &mut self.pointers[index];
            let replaced = if pointer.is_in_patch() { old_size } else { 0 };
            self.patched = self.patched - replaced as u16 + size as u16;
            pointer.tag |= IN_PATCH;
        }
    }

    /// Notes every change from now on, unless it does already.
    pub(crate) fn start_patch(&mut self) {
        self.page_size = self.page_size.or(NonZeroU16::new(self.size() as u16));
    }

    pub(crate) fn end_patch(&mut self) {
        (self.page_size, self.patched, self.removed) = Default::default();
        self.pointers.iter_mut().for_each(|pointer| pointer.tag &= !IN_PATCH);
    }

    /// About how large [`Self::patch`] is, if it notes its changes.
    pub(crate) fn patch_size(&self) -> Option<usize> {
        self.page_size.map(|_| usize::from(self.patched) + self.removed.len())
    }

    /// Whether its page may have a key that it has not.
    pub(crate) fn has_removed_any(&self) -> bool {
        !self.removed.is_empty()
    }

    /// By how much it is smaller than its page, if it notes its changes.
    pub(crate) fn shrinkage(&self) -> usize {
        self.page_size.map_or(0, |it| usize::from(it.get()).saturating_sub(self.size()))
    }

    pub(crate) fn patch(&self) -> Patch {
        let mut bytes = Vec::with_capacity(2 + self.removed.len() + usize::from(self.patched));
        bytes.string(&self.removed);
        for &pointer in self.pointers.iter().filter(|pointer| pointer.is_in_patch()) {
            bytes.extend_from_slice(self.encoded(pointer));
        }
        Patch(bytes.into())
    }

    pub(crate) fn apply(&mut self, patch: &Patch) {
        self.start_patch();
        let visited = patch.visit(|key, record| match record {
            Some(record) => _ = self.put(record),
            None => _ = self.remove(key),
        });
        visited.expect("a patch is checked when it is decoded");
    }

    fn append(&mut self, record: &Record) -> u16 {
        let (offset, size) = (self.bytes.len(), record.encoded_size());
        // Leaves are most of a node's memory, so they grow by a quarter and not by doubling.
        if self.bytes.capacity() < offset + size {
            self.bytes.reserve_exact(size + offset / 4);
        }
        self.bytes.resize(offset + size, 0);
        record.encode(&mut self.bytes[offset..]);
        offset.try_into().expect("a full leaf and its garbage are well under 64 KiB")
    }

    /// Counts dead bytes, and squeezes them out once they are half as many as the live ones.
    #[inline]
    fn discard(&mut self, size: usize) {
        self.garbage += size as u16;
        if self.garbage as usize > self.size() / 2 {
            let Self { bytes, pointers, .. } = self.copy(&self.pointers);
            (self.bytes, self.pointers, self.garbage) = (bytes, pointers, 0);
        }
    }

    fn copy(&self, pointers: &[Pointer]) -> Self {
        let size = pointers.iter().map(|&pointer| self.encoded(pointer).len()).sum();
        let mut bytes = Vec::with_capacity(size);
        let mut copy = |&pointer: &Pointer| {
            let offset = bytes.len() as u16;
            bytes.extend_from_slice(self.encoded(pointer));
            Pointer { offset, ..pointer }
        };
        let pointers = pointers.iter().map(&mut copy).collect();
        Self { bytes, pointers, shuffled: self.shuffled, ..Self::default() }
    }

    fn encoded(&self, pointer: Pointer) -> &[u8] {
        &self.bytes[pointer.offset.into()..][..pointer.record(&self.bytes).encoded_size()]
    }

    fn sort(&mut self) {
        if std::mem::take(&mut self.shuffled) {
            // This sort is quick on what is sorted but for its end.
            self.pointers.sort_by_key(|pointer| pointer.record(&self.bytes).key);
        }
    }

    /// The records from `start` to just before `end`, in order.
    pub(crate) fn range<'a>(
        &'a mut self,
        start: &[u8],
        end: Option<&[u8]>,
    ) -> impl DoubleEndedIterator<Item = Record<'a>> + ExactSizeIterator + use<'a> {
        self.sort();
        let Self { bytes, pointers, .. } = &*self;
        let position = |key| pointers.partition_point(|pointer| pointer.record(bytes).key < key);
        let first = position(start);
        let past = end.map_or(pointers.len(), position).max(first);
        pointers[first..past].iter().map(|pointer| pointer.record(bytes))
    }

    pub(crate) fn len(&self) -> usize {
        self.pointers.len()
    }

    pub(crate) fn deadlines(&self) -> impl Iterator<Item = Deadline> {
        self.pointers.iter().filter_map(|pointer| pointer.record(&self.bytes).deadline)
    }

    pub(crate) fn size(&self) -> usize {
        self.bytes.len() - self.garbage as usize
    }

    /// How full it is, in hundredths.
    pub(crate) fn fill(&self) -> usize {
        (self.size() * 100 / MAX_BYTES).max(self.pointers.len() * 100 / MAX_RECORDS)
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.pointers.is_empty()
    }

    pub(crate) fn is_overfull(&self) -> bool {
        self.size() > MAX_BYTES || self.pointers.len() > MAX_RECORDS
    }

    /// Gives up the upper half, and the shortest key that divides it from the lower.
    pub(crate) fn split(&mut self) -> (Box<[u8]>, Self) {
        self.end_patch();
        self.sort();
        let mut size = 0;
        let lower = self.pointers.iter().take_while(|&&pointer| {
            size += self.encoded(pointer).len();
            size <= self.size() / 2
        });
        let (lower, upper) = self.pointers.split_at(lower.count().max(1));
        let last = lower[lower.len() - 1].record(&self.bytes).key;
        let first = upper[0].record(&self.bytes).key;
        let shared = last.iter().zip(first).take_while(|(left, right)| left == right).count();
        let divided = (first[..=shared].into(), self.copy(upper));
        *self = self.copy(lower);
        divided
    }

    pub(crate) fn absorb(&mut self, other: &Self) {
        for pointer in &other.pointers {
            self.put(&pointer.record(&other.bytes));
        }
    }
}

impl Content for Leaf {
    const KIND: Kind = Kind::Leaf;

    fn encode(&mut self, out: &mut Vec<u8>) {
        self.sort();
        for &pointer in &self.pointers {
            out.extend_from_slice(self.encoded(pointer));
        }
    }

    fn decode(bytes: &[u8]) -> Option<Self> {
        let mut cursor = Cursor(bytes);
        let mut pointers = Vec::new();
        while !cursor.is_empty() {
            let offset = (bytes.len() - cursor.0.len()).try_into().ok()?;
            pointers.push(Pointer { tag: tag(Record::decode(&mut cursor)?.key), offset });
        }
        Some(Self { bytes: bytes.to_vec(), pointers, ..Self::default() })
    }

    fn memory(&self) -> usize {
        self.bytes.capacity() + self.pointers.capacity() * size_of::<Pointer>() + self.removed.len()
    }
}
