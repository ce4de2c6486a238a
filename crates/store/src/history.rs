//! A watched partition's recent changes, one for each version.
//!
//! They are replicated state, so a watch can resume at any later leader. A partition that nobody
//! watches has no history at all, and pays nothing for it. A feed's journal keeps its records in another of these.

use std::collections::VecDeque;

use bytes::Bytes;

use crate::codec::{Cursor, Encode};
use crate::deadline::{Deadline, NEVER};
use crate::erasures::{Date, Erasures};
use crate::feed_terms::Point;
use crate::limits::{MAX_CHANGES_BYTES, MAX_HISTORY_AGE_MS, MAX_HISTORY_BYTES};
use crate::paged::{Content, Kind, Ledger, Paged, Pager, Sealer};
use crate::{
    Change, Changes, Clock, Damage, Edit, Lease, Level, PageId, Party, RequestId, Version,
};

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
/// From level 5: like [`PUT_EXPIRING`], and then the time to live of a deadline that is provisional.
const PUT_PROVISIONAL: u8 = 16;
/// The time of a chunk whose last change was made with no agreed time.
const UNDATED: u64 = NEVER;

/// The edits of one change, each a kind, a key and a value.
#[derive(Default)]
pub(crate) struct Edits(Vec<u8>);

impl Edits {
    pub(crate) fn put(
        &mut self,
        key: &[u8],
        value: &[u8],
        deadline: Option<Deadline>,
        level: Level,
    ) {
        let Some(deadline) = deadline else { return self.push(PUT, key, value) };
        let ttl_ms = deadline.provisional_ttl_ms().filter(|_| level.distrusts_guesses());
        self.push(if ttl_ms.is_some() { PUT_PROVISIONAL } else { PUT_EXPIRING }, key, value);
        self.0.number(deadline.at_ms());
        ttl_ms.into_iter().for_each(|it| self.0.number(it));
    }

    pub(crate) fn delete(&mut self, key: &[u8], expired: bool) {
        self.push(if expired { EXPIRED } else { DELETED }, key, &[]);
    }

    /// Its date, if it has one, is the edit's value.
    pub(crate) fn delete_partition(&mut self, expired: bool, date: Option<Date>) {
        let date = date.map(|it| it.to_number().to_le_bytes());
        let kind = if expired { PARTITION_EXPIRED } else { PARTITION_DELETED };
        self.push(kind, &[], date.as_ref().map_or(&[], |it| it));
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

fn date_of_deletion(edits: &[u8]) -> Option<Date> {
    let mut cursor = Cursor(edits);
    cursor.byte().filter(|it| matches!(*it, PARTITION_DELETED | PARTITION_EXPIRED))?;
    let (_, value) = (cursor.string()?, cursor.string()?);
    Cursor(value).u64().map(Date::from_number)
}

/// Those of a change's edits that concern keys starting with `prefix`.
/// An edit's kind, key and value, and any deadline and provisional time to live.
type StoredEdit<'a> = (u8, &'a [u8], &'a [u8], Option<u64>, Option<u64>);

fn read_edit<'a>(cursor: &mut Cursor<'a>) -> Option<StoredEdit<'a>> {
    let (kind, key, value) = (cursor.byte()?, cursor.string()?, cursor.string()?);
    let expires = matches!(kind, PUT_EXPIRING | PUT_PROVISIONAL);
    let expires_at_ms = if expires { Some(cursor.number()?) } else { None };
    let ttl_ms = if kind == PUT_PROVISIONAL { Some(cursor.number()?) } else { None };
    Some((kind, key, value, expires_at_ms, ttl_ms))
}

/// It copies nothing, and so takes a small part of the time of [`decode_edits`].
pub(crate) fn count_edits(bytes: &[u8]) -> Option<usize> {
    let (mut cursor, mut count) = (Cursor(bytes), 0);
    while !cursor.is_empty() {
        if read_edit(&mut cursor)?.0 == EXPIRY_BEFORE {
            Deadline::open(&mut cursor)?;
        }
        count += 1;
    }
    Some(count)
}

pub(crate) fn decode_edits(bytes: &[u8], prefix: &[u8]) -> Option<Vec<Edit>> {
    let (mut cursor, mut edits) = (Cursor(bytes), Vec::new());
    let copy = Bytes::copy_from_slice;
    while !cursor.is_empty() {
        let (kind, key, value, expires_at_ms, ttl_ms) = read_edit(&mut cursor)?;
        edits.push(match kind {
            PUT | PUT_EXPIRING | PUT_PROVISIONAL | DELETED | EXPIRED
                if !key.starts_with(prefix) =>
            {
                continue;
            }
            PUT | PUT_EXPIRING | PUT_PROVISIONAL => {
                Edit::Put { key: copy(key), value: copy(value), expires_at_ms }
            }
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
        edits.extend(ttl_ms.map(|ttl_ms| Edit::Provisional { ttl_ms }));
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
    /// It is dropped when that ends.
    pub(crate) lease: Lease,
    /// Whether the time of the present command tells how old changes are. Each command sets it, so it is not sealed.
    may_age: bool,
    /// The date of the present command, if its time is a guess that must not be kept. Nor is this sealed.
    guessed: Option<Date>,
    /// The head has them apart, and only from level 4 on.
    pub(crate) erasures: Erasures,
    /// It holds every change after this version.
    oldest: O,
    size: u64,
    stretches: VecDeque<Stretch<O>>,
}

impl History {
    /// Takes the clock of the next command, which may be the write `id`. An agreed time dates what was done without one.
    #[inline]
    pub(crate) fn set_clock(&mut self, clock: Clock, id: Option<RequestId>) {
        self.may_age = clock.is_agreed && !clock.has_jumped;
        self.guessed = (!clock.is_agreed && clock.level.distrusts_guesses())
            .then(|| Date::without_agreed_time(clock, id));
        if !clock.is_agreed {
            return;
        }
        self.lease.start(clock.now_ms);
        if self.stretches.back().is_some_and(|it| it.last_at_ms == UNDATED) {
            let undated = self.stretches.iter_mut().filter(|it| it.last_at_ms == UNDATED);
            undated.for_each(|it| it.last_at_ms = clock.now_ms);
            self.erasures.bound(clock.now_ms);
        }
    }

    /// Whether the present command drops it.
    pub(crate) fn has_ended(&self, now_ms: u64) -> bool {
        self.may_age && self.lease.left_ms(Some(now_ms)) == 0
    }

    /// That of the present command, whose state's clock shows `now_ms`.
    pub(crate) fn date(&self, now_ms: u64) -> Date {
        self.guessed.unwrap_or(Date::At(now_ms))
    }

    /// The last change, which made `version`, has deleted the partition.
    pub(crate) fn note_erasure(&mut self, version: Version, date: Date, level: Level) {
        let chunk_after = self.stretches.iter().nth_back(1).map_or(self.oldest, |it| it.last);
        self.erasures.record((version, date), [self.oldest, chunk_after], level);
    }

    /// When what this version wrote was erased, if it was. It needs only the chunk of that change.
    pub(crate) fn erasure_after(
        &mut self,
        version: Version,
        pager: &mut Pager,
    ) -> Result<Option<Date>, Damage> {
        let listed = self.erasures.after(version);
        let first = self.stretches.partition_point(|stretch| stretch.last < version);
        if let Some(stretch) = self.stretches.get_mut(first).filter(|_| !self.erasures.is_empty()) {
            let mut cursor = Cursor(&stretch.chunk.load(pager)?.0);
            let changes = std::iter::from_fn(|| Version::read(&mut cursor).zip(cursor.string()));
            let found = changes
                .take_while(|(at, _)| listed.is_none_or(|it| *at < it.0))
                .find_map(|(at, edits)| date_of_deletion(edits).filter(|_| at > version));
            if found.is_some() {
                return Ok(found);
            }
        }
        Ok(listed.map(|it| it.1))
    }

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
        let (lease, guessed, erasures, stretches) = Default::default();
        Self { lease, may_age: false, guessed, erasures, oldest: version, size: 0, stretches }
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
        let at_ms = if self.guessed.is_some() { UNDATED } else { now_ms };
        (stretch.last, stretch.last_at_ms, stretch.size) = (version, at_ms, size);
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
        size_of::<Self>()
            + self.stretches.capacity() * size_of::<Stretch<O>>()
            + self.erasures.memory()
    }

    pub(crate) fn shed(&mut self, ledger: &mut Ledger) {
        self.stretches.iter_mut().for_each(|stretch| stretch.chunk.shed(ledger));
    }

    pub(crate) fn seal(&mut self, sealer: &mut Sealer) {
        self.lease.seal(&mut sealer.head);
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
        let (lease, oldest) = (Lease::open(head)?, O::read(head)?);
        let stretches: VecDeque<_> = head.list(|head| {
            let (last, last_at_ms, size) = (O::read(head)?, head.number()?, head.number()?);
            Some(Stretch { last, last_at_ms, size, chunk: Paged::open(head, ledger)? })
        })?;
        let size = stretches.iter().map(|stretch| stretch.size).sum();
        Some(Self { lease, size, stretches, ..Self::new(oldest) })
    }
}
