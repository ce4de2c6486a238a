//! Matches one partition's writes with their deliveries, either of which may come first.

use std::cell::RefCell;
use std::collections::VecDeque;

#[derive(Default)]
pub(super) struct Watcher(RefCell<Progress>);

#[derive(Default)]
struct Progress {
    /// The version that the watch began after.
    began_after: Option<u64>,
    /// How far recent deliveries went, and when each came.
    deliveries: VecDeque<(u64, u64)>,
    /// The versions of writes that are acknowledged but not delivered, and when each was due.
    awaited: Vec<(u64, u64)>,
}

impl Watcher {
    pub(super) fn is_owed(&self) -> bool {
        !self.0.borrow().awaited.is_empty()
    }

    /// Takes an acknowledged write, and says how long its delivery took if that came first.
    pub(super) fn expect(&self, version: u64, due_us: u64) -> Option<u64> {
        let mut progress = self.0.borrow_mut();
        progress.began_after.filter(|after| *after < version)?;
        let earlier = progress.deliveries.partition_point(|it| it.0 < version);
        let took_us = progress.deliveries.get(earlier).map(|it| it.1.saturating_sub(due_us));
        if took_us.is_none() {
            progress.awaited.push((version, due_us));
        }
        took_us
    }

    /// Takes a delivery, and says how long each write took that was waiting for it.
    pub(super) fn delivered(
        &self,
        after: u64,
        through: u64,
        now_us: u64,
        deadline_us: u64,
    ) -> Vec<u64> {
        let mut progress = self.0.borrow_mut();
        progress.began_after.get_or_insert(after);
        // No write that is still to be acknowledged can have been delivered longer ago than this.
        let oldest_us = now_us.saturating_sub(deadline_us);
        while progress.deliveries.pop_front_if(|it| it.1 < oldest_us).is_some() {}
        progress.deliveries.push_back((through, now_us));
        let arrived = progress.awaited.extract_if(.., |it| it.0 <= through);
        arrived.map(|(_, due_us)| now_us - due_us).collect()
    }

    /// Starts afresh, and says how many writes will never be delivered.
    pub(super) fn give_up(&self) -> usize {
        self.0.take().awaited.len()
    }
}
