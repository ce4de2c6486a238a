//! A scan of more than one page.
//!
//! **Its items are those of the one version that it names.** Pages are read at different versions, so the
//! changes from the first page's to the last one's are applied to them.

use std::collections::BTreeMap;

use bytes::Bytes;
use edgeward_client::api::{Change, Edit, Item, ScanResponse, edit};
use edgeward_client::{Error, Operation, Partition};

use super::nearby::Nearby;

const PAGE_KEYS: u32 = 1000;

pub(super) struct LongScan {
    pub(super) prefix: Bytes,
    pub(super) start: Bytes,
    pub(super) end: Option<Bytes>,
    pub(super) reverse: bool,
    pub(super) limit: u32,
}

impl LongScan {
    pub(super) async fn read(
        &self,
        partition: &Partition,
        nearby: &Nearby,
    ) -> Result<ScanResponse, Error> {
        let only = nearby.allow(self.page(partition, None, self.limit)).await?;
        if only.next.is_none() || only.items.len() >= self.limit as usize {
            return Ok(only);
        }
        self.read_pages(partition, false).await
    }

    /// The partition then keeps the changes after the version that it gives.
    pub(super) async fn read_watched(&self, partition: &Partition) -> Result<ScanResponse, Error> {
        self.read_pages(partition, true).await
    }

    async fn read_pages(
        &self,
        partition: &Partition,
        is_patient: bool,
    ) -> Result<ScanResponse, Error> {
        let (mut items, mut version, mut next) = (BTreeMap::new(), None, None);
        loop {
            // A partition keeps its changes only for a while after somebody has asked for them.
            partition.changes(self.prefix.clone(), None).await?;
            let page = self.page(partition, next, self.limit - items.len() as u32);
            let page = if is_patient { page.patiently() } else { page }.await?;
            items.extend(page.items.into_iter().map(|item| (item.key.clone(), item)));
            next = page.next;
            let version = version.get_or_insert(page.version);
            while *version < page.version {
                let step = partition.changes(self.prefix.clone(), Some(*version)).await?;
                for change in step.changes.into_iter().filter(|it| it.version <= page.version) {
                    self.apply(change, next.as_ref(), &mut items);
                }
                *version = step.through.clamp(*version, page.version);
            }
            if next.is_none() || items.len() >= self.limit as usize {
                let (items, next) = self.cut(items, next);
                return Ok(ScanResponse { items, next, ..page });
            }
        }
    }

    fn page(
        &self,
        partition: &Partition,
        from: Option<Bytes>,
        most: u32,
    ) -> Operation<ScanResponse> {
        let (start, end) = match self.reverse {
            true => (self.start.clone(), from.or(self.end.clone())),
            false => (from.unwrap_or(self.start.clone()), self.end.clone()),
        };
        let scan = partition.scan(self.prefix.clone()).start(start).limit(most.min(PAGE_KEYS));
        let scan = end.into_iter().fold(scan, |scan, end| scan.end(end));
        if self.reverse { scan.reverse() } else { scan }
    }

    /// Applies it to the part of the range that has been read, which ends at `next`.
    fn apply(&self, change: Change, next: Option<&Bytes>, items: &mut BTreeMap<Bytes, Item>) {
        let Change { version, edits } = change;
        for edit in edits {
            let (kind, Edit { key, value, expires_at_ms, .. }) = (edit.kind(), edit);
            let is_read = key >= self.start
                && self.end.as_ref().is_none_or(|end| key < end)
                && next.is_none_or(|next| (key < next) != self.reverse);
            match kind {
                edit::Kind::Put if is_read => {
                    items.insert(key.clone(), Item { key, value, version, expires_at_ms });
                }
                edit::Kind::Put => {}
                edit::Kind::Deleted => drop(items.remove(&key)),
                edit::Kind::PartitionDeleted => items.clear(),
            }
        }
    }

    /// Puts them in order, and leaves to the next scan what changes have added beyond the limit.
    fn cut(&self, items: BTreeMap<Bytes, Item>, next: Option<Bytes>) -> (Vec<Item>, Option<Bytes>) {
        let (mut items, limit) = (Vec::from_iter(items.into_values()), self.limit as usize);
        if self.reverse {
            items.reverse();
        }
        // A start is part of its range, and an end is not.
        let edge =
            (items.len() > limit).then(|| items[limit - usize::from(self.reverse)].key.clone());
        items.truncate(limit);
        (items, edge.or(next))
    }
}
