//! Which leaves and large values an operation on the keys will need.

use super::Keys;
use crate::Damage;
use crate::leaf::{Record, Value};
use crate::limits::{MAX_EXPIRED_PER_STEP, MAX_SCAN_BYTES};
use crate::paged::Pager;

impl Keys {
    pub(crate) fn has_large_values(&self) -> bool {
        !self.large.is_empty()
    }

    pub(crate) fn preload_leaf(&mut self, key: &[u8], pager: &mut Pager) -> Result<(), Damage> {
        let index = self.locate(key);
        self.branches[index].leaf.preload(pager).map(drop)
    }

    pub(crate) fn preload_value(&mut self, key: &[u8], pager: &mut Pager) -> Result<(), Damage> {
        let index = self.locate(key);
        let record = self.branches[index].leaf.preload(pager)?.and_then(|leaf| leaf.get(key));
        if let Some(Record { value: Value::Large { id, .. }, .. }) = record {
            self.large.preload(id, pager);
        }
        Ok(())
    }

    /// Follows [`Self::scan`]. A leaf that is not at hand is taken to be an average one, so that
    /// those after it are read at the same time.
    pub(crate) fn preload_range(
        &mut self,
        start: &[u8],
        end: Option<&[u8]>,
        limit: usize,
        pager: &mut Pager,
    ) -> Result<(), Damage> {
        let before_end = |key: &[u8]| end.is_none_or(|end| key < end);
        let average = |total: u64| total as usize / self.branches.len();
        let (leaf_items, leaf_size) = (average(self.count).max(1), average(self.size));
        let (mut items, mut size, first) = (0, 0, self.locate(start));
        for (index, branch) in self.branches.iter_mut().enumerate().skip(first) {
            if index > first && !before_end(&branch.start) || items > limit || size > MAX_SCAN_BYTES
            {
                break;
            }
            let Some(leaf) = branch.leaf.preload(pager)? else {
                (items, size) = (items + leaf_items, size + leaf_size);
                continue;
            };
            for record in leaf.range(start).take_while(|record| before_end(record.key)) {
                (items, size) = (items + 1, size + record.key.len() + record.value.size());
                if items > limit || size > MAX_SCAN_BYTES {
                    break;
                }
                if let Value::Large { id, .. } = record.value {
                    self.large.preload(id, pager);
                }
            }
        }
        Ok(())
    }

    /// For one step of expiry.
    pub(crate) fn preload_due(&mut self, now_ms: u64, pager: &mut Pager) -> Result<(), Damage> {
        if self.next_expiry_ms > now_ms {
            return Ok(());
        }
        let due = self.branches.iter_mut().filter(|branch| branch.next_expiry_ms <= now_ms);
        due.take(MAX_EXPIRED_PER_STEP).try_for_each(|branch| branch.leaf.preload(pager).map(drop))
    }
}
