//! A partition's ordered map: a flat list of leaves, which the head names one by one.

mod preload;
mod ranges;
mod salvage;

use bytes::Bytes;
use smallvec::{SmallVec, smallvec};

pub use self::salvage::Gap;
use crate::codec::{Cursor, Encode};
use crate::deadline::{Deadline, Due, NEVER};
use crate::large::LargeValues;
use crate::leaf::{Displaced, Leaf, MAX_SMALL_VALUE_BYTES, Record, Value};
use crate::limits::{KEY_OVERHEAD_BYTES, MAX_PARTITION_BYTES};
use crate::paged::{Ledger, Pager, Sealer};
use crate::patched::PatchedLeaf;
use crate::{Damage, Item, Level, PageId, Version};

/// A leaf less full than this joins a neighbour, if together they are at most [`MERGED_FILL`].
const SPARSE_FILL: usize = 20;
const MERGED_FILL: usize = 75;

/// From level 4, a stored count has this bit if the leaf has a provisional deadline beside the stored one.
const HAS_PROVISIONAL: u64 = 1 << 32;

/// A leaf, and what is known of it without loading it.
struct Branch {
    /// It holds the keys from here to the next branch's start. The first branch's is ignored.
    start: Box<[u8]>,
    /// The earliest [`Deadline::lapse_ms`] in the leaf, or zero if a head from below level 4 did not say.
    /// This and the next are the only index that expiry has.
    next_final_ms: u64,
    has_provisional: bool,
    /// How many keys the leaf holds, so that a count loads only the leaves at the ends of its range.
    count: u32,
    leaf: PatchedLeaf,
}

impl Default for Branch {
    fn default() -> Self {
        let (start, leaf) = Default::default();
        Self { start, next_final_ms: NEVER, has_provisional: false, count: 0, leaf }
    }
}

impl Branch {
    fn next_expiry_ms(&self) -> u64 {
        if self.has_provisional { 0 } else { self.next_final_ms }
    }

    fn may_have(&self, due: Due) -> bool {
        match due {
            Due::Agreed(now_ms) => self.next_expiry_ms() <= now_ms,
            Due::Counted(now_ms, _) => self.next_final_ms <= now_ms,
        }
    }

    fn index_again(&mut self, pager: &mut Pager) -> Result<(), Damage> {
        (self.next_final_ms, self.has_provisional) =
            self.leaf.load(pager)?.deadlines().fold((NEVER, false), |(next_ms, has_any), it| {
                (next_ms.min(it.lapse_ms()), has_any || it.due_ms() == 0)
            });
        Ok(())
    }
}

/// A key's value with what goes with it, wherever that is held.
#[derive(Clone, Copy)]
pub(crate) struct Entry<'a> {
    pub(crate) value: &'a [u8],
    pub(crate) version: Version,
    pub(crate) deadline: Option<Deadline>,
}

pub(crate) struct Keys {
    /// Never empty. Most partitions have one.
    branches: SmallVec<[Branch; 1]>,
    large: LargeValues,
    /// The bytes of all keys and values.
    size: u64,
    count: u32,
    /// The room that is kept for held parts.
    reserved: u32,
    /// The earliest of the branches'.
    next_expiry_ms: u64,
    /// Only a leader looks at it, and it is not stored.
    pub(crate) has_new_timer: bool,
}

impl Default for Keys {
    fn default() -> Self {
        let branches = smallvec![Branch::default()];
        Self {
            reserved: 0,
            branches,
            large: LargeValues::default(),
            size: 0,
            count: 0,
            next_expiry_ms: NEVER,
            has_new_timer: false,
        }
    }
}

/// What a key counts toward the partition's limit.
pub(crate) fn weight(key: &[u8], value_size: usize) -> u64 {
    (key.len() + value_size) as u64 + KEY_OVERHEAD_BYTES
}

impl Keys {
    /// For each of these whose deadline is provisional: its place among them, and its time to live.
    pub(crate) fn provisional_ttls_ms(
        &mut self,
        items: &[Item],
        pager: &mut Pager,
    ) -> Result<std::collections::BTreeMap<u32, u64>, Damage> {
        let mut ttls_ms = std::collections::BTreeMap::new();
        for (at, item) in (0..).zip(items).filter(|(_, item)| item.expires_at_ms.is_some()) {
            let deadline = self.record(&item.key, pager)?.and_then(|it| it.deadline);
            ttls_ms.extend(deadline.and_then(Deadline::provisional_ttl_ms).map(|ms| (at, ms)));
        }
        Ok(ttls_ms)
    }

    pub(crate) fn size(&self) -> u64 {
        self.size
    }

    /// How much more [`weight`] the partition may take.
    pub(crate) fn room(&self) -> u64 {
        MAX_PARTITION_BYTES.saturating_sub(
            self.size + u64::from(self.count) * KEY_OVERHEAD_BYTES + u64::from(self.reserved),
        )
    }

    pub(crate) fn reserve(&mut self, bytes: u64) {
        self.reserved = bytes as u32;
    }

    pub(crate) fn next_expiry_ms(&self) -> u64 {
        self.next_expiry_ms
    }

    /// No deadline lapses earlier.
    pub(crate) fn next_final_ms(&self) -> u64 {
        match self.next_expiry_ms {
            0 => self.branches.iter().map(|it| it.next_final_ms).min().unwrap_or(NEVER),
            at_ms => at_ms,
        }
    }

    #[inline]
    fn locate(&self, key: &[u8]) -> usize {
        self.branches[1..].partition_point(|branch| *branch.start <= *key)
    }

    #[inline]
    pub(crate) fn prefetch_index(&self) {
        match &self.branches[..] {
            [only] => only.leaf.cached().prefetch_index(),
            several => edgeward_prefetch::slice(several),
        }
    }

    /// With several leaves, finding the key would itself wait for memory.
    #[inline]
    pub(crate) fn prefetch_key(&self, key: &[u8]) {
        if let [only] = &self.branches[..] {
            only.leaf.cached().prefetch_key(key);
        }
    }

    /// Reads no large value.
    pub(crate) fn record(
        &mut self,
        key: &[u8],
        pager: &mut Pager,
    ) -> Result<Option<Record<'_>>, Damage> {
        let index = self.locate(key);
        Ok(self.branches[index].leaf.load(pager)?.get(key))
    }

    pub(crate) fn get(&mut self, key: &[u8], pager: &mut Pager) -> Result<Option<Item>, Damage> {
        let index = self.locate(key);
        let record = self.branches[index].leaf.load(pager)?.get(key);
        record.map(|record| item(&record, &self.large, pager)).transpose()
    }

    /// The size of a key's value, or of all values if its leaf is not in memory.
    pub(crate) fn value_size_bound(&self, key: &[u8]) -> usize {
        self.known_value_size(key).unwrap_or(self.size() as usize)
    }

    /// `None` if its leaf is not in memory.
    pub(crate) fn known_value_size(&self, key: &[u8]) -> Option<usize> {
        let leaf = &self.branches[self.locate(key)].leaf;
        leaf.is_loaded().then(|| leaf.cached().get(key).map_or(0, |record| record.value.size()))
    }

    #[inline]
    pub(crate) fn put(&mut self, key: &[u8], new: Entry, pager: &mut Pager) -> Result<(), Damage> {
        let Entry { value, version, deadline } = new;
        self.size += (key.len() + value.len()) as u64;
        self.count += 1;
        self.has_new_timer |= key.starts_with(crate::timers::PREFIX.as_bytes());
        let value = match value.len() {
            0..=MAX_SMALL_VALUE_BYTES => Value::Small(value),
            size => Value::Large { id: self.large.insert(value, pager.ledger), size: size as u32 },
        };
        let record = Record { key, value, version, deadline };
        let index = self.locate(key);
        let branch = &mut self.branches[index];
        let (old, overfull) =
            branch.leaf.edit(pager, |leaf| (leaf.put(&record), leaf.is_overfull()))?;
        branch.count += 1;
        if let Some(deadline) = deadline {
            branch.has_provisional |= deadline.due_ms() == 0;
            branch.next_final_ms = branch.next_final_ms.min(deadline.lapse_ms());
            self.next_expiry_ms = self.next_expiry_ms.min(deadline.due_ms());
        }
        if let Some(old) = old {
            self.forget(index, key, &old, pager)?;
            // The head has a key for each leaf, and every save writes all of it.
            if old.value_size > 2 * new.value.len() && !overfull {
                return self.merge_if_sparse(index, pager);
            }
        }
        if overfull { self.split(index, pager) } else { Ok(()) }
    }

    /// Gives a key that a step of expiry has taken its next deadline. Returns whether it has one.
    pub(crate) fn renew_deadline(
        &mut self,
        key: &[u8],
        by: Due,
        level: Level,
        pager: &mut Pager,
    ) -> Result<bool, Damage> {
        let deadline = self.record(key, pager)?.and_then(|record| record.deadline);
        let Some(deadline) = deadline.and_then(|it| it.renew(by, level)) else {
            return Ok(false);
        };
        let index = self.locate(key);
        let branch = &mut self.branches[index];
        branch.leaf.edit(pager, |leaf| leaf.set_deadline(key, deadline))?;
        branch.index_again(pager)?;
        if branch.next_expiry_ms() > self.next_expiry_ms {
            self.next_expiry_ms = earliest_expiry_ms(&self.branches);
        }
        Ok(true)
    }

    /// Returns whether the key was there.
    pub(crate) fn remove(&mut self, key: &[u8], pager: &mut Pager) -> Result<bool, Damage> {
        let index = self.locate(key);
        let leaf = &mut self.branches[index].leaf;
        if leaf.load(pager)?.get(key).is_none() {
            return Ok(false);
        }
        let old = leaf.edit(pager, |leaf| leaf.remove(key))?.expect("it was just found");
        self.forget(index, key, &old, pager)?;
        self.merge_if_sparse(index, pager)?;
        Ok(true)
    }

    /// Loads no page.
    pub(crate) fn clear(&mut self, ledger: &mut Ledger) {
        let Self { branches, mut large, .. } = std::mem::take(self);
        for branch in branches {
            ledger.memory -= branch.start.len();
            branch.leaf.discard(ledger);
        }
        large.clear(ledger);
        self.large = large;
    }

    /// Accounts for a record that has left the leaf at `index`.
    #[inline]
    fn forget(
        &mut self,
        index: usize,
        key: &[u8],
        old: &Displaced,
        pager: &mut Pager,
    ) -> Result<(), Damage> {
        self.size -= (key.len() + old.value_size) as u64;
        self.count -= 1;
        if let Some(id) = old.page {
            self.large.remove(id, pager.ledger);
        }
        let branch = &mut self.branches[index];
        branch.count -= 1;
        if let Some(old_ms) = old.due_ms.filter(|&at| at <= branch.next_final_ms) {
            branch.index_again(pager)?;
            if old_ms == self.next_expiry_ms && old_ms != branch.next_expiry_ms() {
                self.next_expiry_ms = earliest_expiry_ms(&self.branches);
            }
        }
        Ok(())
    }

    #[cold]
    fn split(&mut self, index: usize, pager: &mut Pager) -> Result<(), Damage> {
        let branch = &mut self.branches[index];
        let (start, upper) = branch.leaf.edit(pager, Leaf::split)?;
        branch.index_again(pager)?;
        pager.ledger.memory += start.len();
        let count = upper.len() as u32;
        branch.count -= count;
        let leaf = PatchedLeaf::new(upper, pager.ledger);
        self.branches.insert(index + 1, Branch { start, count, leaf, ..Branch::default() });
        self.branches[index + 1].index_again(pager)
    }

    /// It leaves a neighbour alone that is not in memory, so a command needs only its own leaves.
    fn merge_if_sparse(&mut self, index: usize, pager: &mut Pager) -> Result<(), Damage> {
        let other = if index == 0 { 1 } else { index - 1 };
        if !self.branches.get(other).is_some_and(|branch| branch.leaf.is_loaded()) {
            return Ok(());
        }
        let leaf = self.branches[index].leaf.load(pager)?;
        let fill = leaf.fill();
        if fill >= SPARSE_FILL {
            return Ok(());
        }
        if !leaf.is_empty() {
            let [from, into] = self.branches.get_disjoint_mut([index, other]).expect("they differ");
            if fill + into.leaf.load(pager)?.fill() > MERGED_FILL {
                return Ok(());
            }
            let sparse = from.leaf.load(pager)?;
            into.leaf.edit(pager, |leaf| leaf.absorb(sparse))?;
            into.next_final_ms = into.next_final_ms.min(from.next_final_ms);
            into.has_provisional |= from.has_provisional;
            into.count += from.count;
        }
        self.remove_branch(index, pager.ledger);
        Ok(())
    }

    /// Its range falls to the branch before it or, if it was the first, to the one after.
    fn remove_branch(&mut self, index: usize, ledger: &mut Ledger) {
        let branch = self.branches.remove(index);
        ledger.memory -= branch.start.len();
        branch.leaf.discard(ledger);
    }

    pub(crate) fn page_ids(&self) -> impl Iterator<Item = PageId> {
        self.branches.iter().flat_map(|branch| branch.leaf.page_ids()).chain(self.large.page_ids())
    }

    /// What the lists take; the ledger counts what they lead to.
    pub(crate) fn memory(&self) -> usize {
        let spilled = if self.branches.spilled() { self.branches.capacity() } else { 0 };
        spilled * size_of::<Branch>() + self.large.memory()
    }

    pub(crate) fn shed(&mut self, ledger: &mut Ledger) {
        self.branches.iter_mut().for_each(|branch| branch.leaf.shed(ledger));
    }

    pub(crate) fn seal(&mut self, level: Level, sealer: &mut Sealer) {
        // A leaf that was emptied beside a stored neighbour is still here.
        for index in (0..self.branches.len()).rev() {
            let leaf = &self.branches[index].leaf;
            if self.branches.len() > 1 && leaf.is_loaded() && leaf.cached().is_empty() {
                self.remove_branch(index, sealer.ledger);
            }
        }
        sealer.head.number(self.size);
        sealer.head.number(self.count.into());
        sealer.head.number(self.branches.len() as u64);
        let alone = self.branches.len() == 1;
        for branch in &mut self.branches {
            sealer.head.string(&branch.start);
            let (next_ms, flag) = match branch.has_provisional && level >= Level::FOURTH {
                true => (branch.next_final_ms, HAS_PROVISIONAL),
                false => (branch.next_expiry_ms(), 0),
            };
            sealer.head.number(next_ms.wrapping_add(1)); // "Never" takes one byte.
            sealer.head.number(u64::from(branch.count) | flag);
            branch.leaf.seal(sealer, alone);
        }
        self.large.seal(sealer);
    }

    pub(crate) fn open(head: &mut Cursor, ledger: &mut Ledger) -> Option<Self> {
        let (size, count) = (head.number()?, head.number()?.try_into().ok()?);
        let branches: SmallVec<_> = head.list(|head| {
            let start: Box<[u8]> = head.string()?.into();
            ledger.memory += start.len();
            let (next_final_ms, count) = (head.number()?.wrapping_sub(1), head.number()?);
            let has_provisional = next_final_ms == 0 || count & HAS_PROVISIONAL != 0;
            let count = (count & !HAS_PROVISIONAL).try_into().ok()?;
            let leaf = PatchedLeaf::open(head, ledger)?;
            Some(Branch { start, next_final_ms, has_provisional, count, leaf })
        })?;
        let (large, next_expiry_ms) = (LargeValues::open(head)?, earliest_expiry_ms(&branches));
        (!branches.is_empty()).then_some(Self {
            reserved: 0,
            branches,
            large,
            size,
            count,
            next_expiry_ms,
            has_new_timer: false,
        })
    }
}

fn earliest_expiry_ms(branches: &[Branch]) -> u64 {
    branches.iter().map(Branch::next_expiry_ms).min().unwrap_or(NEVER)
}

fn item(record: &Record, large: &LargeValues, pager: &mut Pager) -> Result<Item, Damage> {
    let value = match record.value {
        Value::Small(bytes) => Bytes::copy_from_slice(bytes),
        Value::Large { id, .. } => large.get(id, pager)?,
    };
    let Record { key, version, deadline, .. } = *record;
    let expires_at_ms = deadline.map(Deadline::at_ms);
    Ok(Item { key: Bytes::copy_from_slice(key), value, version, expires_at_ms })
}
