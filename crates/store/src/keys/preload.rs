//! Which leaves and large values an operation on the keys will need.

use super::Keys;
use crate::Damage;
use crate::deadline::Due;
use crate::key_range::{Direction, KeyRange};
use crate::leaf::{Record, Value};
use crate::limits::{MAX_EXPIRED_PER_STEP, MAX_SCAN_BYTES};
use crate::paged::Pager;

impl Keys {
    pub(crate) fn has_large_values(&self) -> bool {
        !self.large.is_empty()
    }

    /// Returns whether it is in memory now.
    pub(crate) fn preload_leaf(&mut self, key: &[u8], pager: &mut Pager) -> Result<bool, Damage> {
        let index = self.locate(key);
        Ok(self.branches[index].leaf.preload(pager)?.is_some())
    }

    pub(crate) fn preload_value(&mut self, key: &[u8], pager: &mut Pager) -> Result<(), Damage> {
        let index = self.locate(key);
        let record = self.branches[index].leaf.preload(pager)?.and_then(|leaf| leaf.get(key));
        if let Some(Record { value: Value::Large { id, .. }, .. }) = record {
            self.large.preload(id, pager)?;
        }
        Ok(())
    }

    /// Follows [`Self::scan`]. A leaf that is not at hand is taken to have values of the average
    /// size, so that those after it are read at the same time.
    pub(crate) fn preload_scan(
        &mut self,
        range: KeyRange,
        direction: Direction,
        limit: usize,
        pager: &mut Pager,
    ) -> Result<(), Damage> {
        let leaf_size = self.size as usize / self.branches.len();
        let (mut items, mut size, span) = (0, 0, self.span(range));
        for branch in direction.order(self.branches[span].iter_mut()) {
            if items > limit || size > MAX_SCAN_BYTES {
                break;
            }
            let Some(leaf) = branch.leaf.preload(pager)? else {
                (items, size) = (items + branch.count as usize, size + leaf_size);
                continue;
            };
            for record in direction.order(leaf.range(range.start, range.end)) {
                (items, size) = (items + 1, size + record.key.len() + record.value.size());
                if items > limit || size > MAX_SCAN_BYTES {
                    break;
                }
                if let Value::Large { id, .. } = record.value {
                    self.large.preload(id, pager)?;
                }
            }
        }
        Ok(())
    }

    /// Follows [`Self::count`].
    pub(crate) fn preload_count(
        &mut self,
        range: KeyRange,
        pager: &mut Pager,
    ) -> Result<(), Damage> {
        let span = self.span(range);
        self.branches[span.start].leaf.preload(pager)?;
        self.branches[span.end - 1].leaf.preload(pager).map(drop)
    }

    /// Follows [`Self::lowest`].
    pub(crate) fn preload_lowest(
        &mut self,
        range: KeyRange,
        limit: usize,
        pager: &mut Pager,
    ) -> Result<(), Damage> {
        let (mut keys, span) = (0, self.span(range));
        for branch in &mut self.branches[span] {
            keys += match branch.leaf.preload(pager)? {
                Some(leaf) => leaf.range(range.start, range.end).len(),
                None => branch.count as usize,
            };
            if keys >= limit {
                break;
            }
        }
        Ok(())
    }

    /// Follows [`Self::due`], for one step of expiry. A leaf that is not at hand is taken to have one such key.
    pub(crate) fn preload_due(
        &mut self,
        due: Due,
        ranges: &[KeyRange],
        pager: &mut Pager,
    ) -> Result<(), Damage> {
        let mut keys = 0;
        for &range in ranges {
            let span = self.span(range);
            for branch in self.branches[span].iter_mut().filter(|it| it.may_have(due)) {
                keys += branch.leaf.preload(pager)?.map_or(1, |leaf| {
                    let records = leaf.range(range.start, range.end);
                    records.filter(|it| it.deadline.is_some_and(|it| due.takes(it))).count()
                });
                if keys >= MAX_EXPIRED_PER_STEP {
                    return Ok(());
                }
            }
        }
        Ok(())
    }
}
