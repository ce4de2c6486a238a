//! Operations on a range of keys. Each loads a bounded number of leaves, however wide the range is.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;

use super::{Keys, item};
use crate::deadline::Due;
use crate::key_range::{Direction, KeyRange};
use crate::limits::MAX_SCAN_BYTES;
use crate::paged::Pager;
use crate::{Damage, Finding, Item};

impl Keys {
    /// The indexes of the branches that may hold keys of `range`. There is at least one.
    pub(super) fn span(&self, range: KeyRange) -> Range<usize> {
        let (first, others) = (self.locate(range.start), &self.branches[1..]);
        let below = |end: &[u8]| others.partition_point(|branch| *branch.start < *end);
        first..range.end.map_or(others.len(), below).max(first) + 1
    }

    /// The first `limit` keys of these ascending ranges that are due. They come in the keys' order,
    /// which is the same on every replica however its leaves are cut.
    pub(crate) fn due(
        &mut self,
        due: Due,
        ranges: &[KeyRange],
        limit: usize,
        pager: &mut Pager,
    ) -> Result<Vec<Vec<u8>>, Damage> {
        let mut keys = Vec::new();
        for &range in ranges {
            let span = self.span(range);
            for branch in self.branches[span].iter_mut().filter(|it| it.may_have(due)) {
                if branch.next_final_ms == 0 {
                    branch.index_again(pager)?;
                }
                let records = branch.leaf.load(pager)?.range(range.start, range.end);
                let taken = records.filter(|it| it.deadline.is_some_and(|it| due.takes(it)));
                keys.extend(taken.take(limit - keys.len()).map(|record| record.key.to_vec()));
                if keys.len() == limit {
                    return Ok(keys);
                }
            }
        }
        Ok(keys)
    }

    /// How many leaves have a key that is due, up to `limit`.
    pub(crate) fn due_leaves(&self, now_ms: u64, limit: usize) -> usize {
        if self.next_expiry_ms() > now_ms {
            return 0;
        }
        self.branches.iter().filter(|it| it.next_expiry_ms() <= now_ms).take(limit).count()
    }

    /// Whether any key of the range is due. It loads no leaf but the first and the last.
    pub(crate) fn has_due(
        &mut self,
        now_ms: u64,
        range: KeyRange,
        pager: &mut Pager,
    ) -> Result<bool, Damage> {
        let span = self.span(range);
        let mut branches = self.branches[span].iter_mut();
        let ends = [branches.next(), branches.next_back()].into_iter().flatten();
        for branch in ends.filter(|it| it.next_expiry_ms() <= now_ms) {
            let mut records = branch.leaf.load(pager)?.range(range.start, range.end);
            if records.any(|record| record.due_ms().is_some_and(|at| at <= now_ms)) {
                return Ok(true);
            }
        }
        Ok(branches.any(|it| it.next_expiry_ms() <= now_ms))
    }

    pub(crate) fn scan(
        &mut self,
        range: KeyRange,
        direction: Direction,
        limit: usize,
        pager: &mut Pager,
    ) -> Result<Finding, Damage> {
        let (mut items, mut size, span) = (Vec::<Item>::new(), 0, self.span(range));
        for branch in direction.order(self.branches[span].iter_mut()) {
            for record in direction.order(branch.leaf.load(pager)?.range(range.start, range.end)) {
                size += record.key.len() + record.value.size();
                if items.len() == limit || size > MAX_SCAN_BYTES {
                    let next = match direction {
                        Direction::Ascending => Bytes::copy_from_slice(record.key),
                        Direction::Descending => items.last().expect("any key fits").key.clone(),
                    };
                    return Ok(Finding::Items { items, next: Some(next) });
                }
                items.push(item(&record, &self.large, pager)?);
            }
        }
        Ok(Finding::Items { items, next: None })
    }

    /// Loads only the first and the last leaf of the range.
    pub(crate) fn count(&mut self, range: KeyRange, pager: &mut Pager) -> Result<u64, Damage> {
        let span = self.span(range);
        let mut branches = self.branches[span].iter_mut();
        let mut count = 0;
        for branch in [branches.next(), branches.next_back()].into_iter().flatten() {
            count += branch.leaf.load(pager)?.range(range.start, range.end).len() as u64;
        }
        Ok(count + branches.map(|branch| u64::from(branch.count)).sum::<u64>())
    }

    /// `None` if that would take a leaf that is not in memory.
    pub(crate) fn has_any_at_hand(
        &mut self,
        range: KeyRange,
        pager: &mut Pager,
    ) -> Result<Option<bool>, Damage> {
        let span = self.span(range);
        let is_at_hand =
            [span.start, span.end - 1].iter().all(|it| self.branches[*it].leaf.is_loaded());
        is_at_hand.then(|| Ok(self.count(range, pager)? > 0)).transpose()
    }

    /// The lowest `limit` keys of the range, with the sizes of their values. It reads no large value.
    pub(crate) fn lowest(
        &mut self,
        range: KeyRange,
        limit: usize,
        pager: &mut Pager,
    ) -> Result<BTreeMap<Vec<u8>, usize>, Damage> {
        let (mut keys, span) = (Vec::new(), self.span(range));
        for branch in &mut self.branches[span] {
            let records = branch.leaf.load(pager)?.range(range.start, range.end);
            let records = records.take(limit - keys.len());
            keys.extend(records.map(|record| (record.key.to_vec(), record.value.size())));
            if keys.len() == limit {
                break;
            }
        }
        Ok(keys.into_iter().collect())
    }
}
