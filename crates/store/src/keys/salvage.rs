//! Reads the keys that damage has spared, and says which ranges it has not.

use bytes::Bytes;

use super::{Branch, Keys};
use crate::deadline::Deadline;
use crate::leaf::Value;
use crate::limits::{MAX_SCAN_BYTES, MAX_SCAN_ITEMS};
use crate::paged::Pager;
use crate::patched::PatchedLeaf;
use crate::{Item, PageId};

const LEAVES_AT_ONCE: usize = 32;

/// The keys from a start, up to but not including an end if there is one.
pub type Gap = (Bytes, Option<Bytes>);

/// One page of what can be read.
#[derive(Default)]
pub(crate) struct Spared {
    /// Each with its time to live, if its deadline is provisional.
    pub(crate) items: Vec<(Item, Option<u64>)>,
    pub(crate) gaps: Vec<Gap>,
    pub(crate) next: Option<Bytes>,
}

impl Keys {
    /// A map of this one page, which may not be a leaf at all.
    pub(crate) fn of_page(id: PageId, pager: &mut Pager) -> Self {
        let mut keys = Self::default();
        keys.branches[0] = Branch { leaf: PatchedLeaf::of_page(id, pager), ..Branch::default() };
        keys
    }

    /// It passes over the pages that are not at hand, so the result holds only if there were none.
    pub(crate) fn scan_spared(&mut self, start: &[u8], pager: &mut Pager) -> Spared {
        let (first, mut spared, mut size) = (self.locate(start), Spared::default(), 0);
        let copy = Bytes::copy_from_slice;
        for index in first..self.branches.len().min(first + LEAVES_AT_ONCE) {
            spared.next = self.branches.get(index + 1).map(|next| copy(&next.start));
            let branch = &mut self.branches[index];
            let Ok(leaf) = branch.leaf.preload(pager) else {
                let from = if index == first { start } else { &branch.start };
                spared.gaps.push((copy(from), spared.next.clone()));
                continue;
            };
            for record in leaf.into_iter().flat_map(|leaf| leaf.range(start, None)) {
                let key = copy(record.key);
                size += key.len() + record.value.size();
                if spared.items.len() == MAX_SCAN_ITEMS || size > MAX_SCAN_BYTES {
                    return Spared { next: Some(key), ..spared };
                }
                let value = match record.value {
                    Value::Small(bytes) => Ok(Some(copy(bytes))),
                    Value::Large { id, .. } => self.large.get_if_at_hand(id, pager),
                };
                let Ok(value) = value else {
                    spared.gaps.push((key, Some([record.key, &[0]].concat().into())));
                    continue;
                };
                let (version, deadline) = (record.version, record.deadline);
                let expires_at_ms = deadline.map(Deadline::at_ms);
                let item = value.map(|value| Item { key, value, version, expires_at_ms });
                let ttl_ms = deadline.and_then(Deadline::provisional_ttl_ms);
                spared.items.extend(item.map(|item| (item, ttl_ms)));
            }
        }
        spared
    }
}
