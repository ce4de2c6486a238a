//! Snapshots of a partition's state: its head, then its pages.
//!
//! Pages are named by their hash, so each checks itself, and a snapshot that starts again skips
//! those that the receiver has. The protocol sees the snapshot only once every page is in the log.

mod receive;
mod send;

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use edgeward_paxos::Member;
use edgeward_store::PageId;

use receive::Incoming;
use send::Outgoing;

use super::Partition;
use crate::Phase;
use crate::context::Context;
use crate::disk::Key;
use crate::frame::SnapshotStep;
use crate::time::ms;

/// How many pages a receiver asks for at once.
const WINDOW_PAGES: usize = 64;
/// After this long with no sign of life, a receiver asks again and a sender may offer again.
const RETRY_AFTER: Duration = ms(700);
const GIVE_UP_AFTER: Duration = ms(5000);

#[derive(Default)]
pub(super) struct Snapshots {
    outgoing: Vec<Outgoing>,
    incoming: Option<Incoming>,
    /// Pages in the engine that the state may not need. They stay while a snapshot might.
    spare: BTreeSet<PageId>,
}

impl Partition {
    pub(crate) fn handle_snapshot_step(
        &mut self,
        from: Member,
        step: SnapshotStep,
        cx: &mut Context,
    ) {
        match step {
            SnapshotStep::Offer { snapshot, pages } => self.handle_offer(from, snapshot, pages, cx),
            SnapshotStep::Pages(pages) => self.handle_pages(pages, cx),
            SnapshotStep::Want { pages, asked_us } => self.handle_want(from, pages, asked_us, cx),
        }
    }

    pub(super) fn has_active_snapshots(&self) -> bool {
        let is_active = |it: &Snapshots| !it.outgoing.is_empty() || it.incoming.is_some();
        self.snapshots.as_deref().is_some_and(is_active)
    }

    /// A replay cannot tell whether a later record installs the snapshot whose pages it has met.
    pub(super) fn may_need_spare_pages(&self, cx: &Context) -> bool {
        self.has_active_snapshots() || self.snapshots.is_some() && cx.phase == Phase::Checking
    }

    /// Asks again for pages that have not come, and forgets snapshots that have ended.
    pub(super) fn on_snapshot_timer(&mut self, cx: &mut Context) {
        let Some(snapshots) = &mut self.snapshots else { return };
        let now = cx.now();
        snapshots.outgoing.retain(|outgoing| outgoing.is_alive(now));
        self.on_incoming_snapshot_timer(cx);
        if self.has_active_snapshots() {
            self.wake(now + RETRY_AFTER, cx);
        } else if self.spare_pages().is_empty() {
            self.snapshots = None;
        } else {
            cx.has_spare_pages = true;
            self.mark_unsaved(cx);
        }
    }

    pub(super) fn spare_pages(&self) -> Vec<PageId> {
        self.snapshots.iter().flat_map(|snapshots| snapshots.spare.iter().copied()).collect()
    }

    pub(super) fn add_spare_pages(&mut self, pages: Vec<PageId>) {
        if !pages.is_empty() {
            self.snapshots.get_or_insert_default().spare.extend(pages);
        }
    }

    /// Only as part of a save, so that no saved head outlives its pages.
    pub(super) fn delete_spare_pages(&mut self, cx: &mut Context) {
        if self.snapshots.is_none() || self.may_need_spare_pages(cx) {
            return;
        }
        let Some(needed) = self.with_state(cx, |state, _| Ok(state.page_ids())) else { return };
        let mut spare = self.snapshots.take().expect("checked above").spare;
        needed.iter().for_each(|page| _ = spare.remove(page));
        spare.into_iter().for_each(|page| cx.engine.set(Key::Page(self.id(), page), None));
    }

    pub(super) fn store_page(&mut self, page: Bytes, cx: &mut Context) -> PageId {
        let id = PageId::of(&page);
        cx.engine.set(Key::Page(self.id(), id), Some(page));
        self.add_spare_pages(vec![id]);
        id
    }
}

fn read_page(key: Key, cx: &mut Context) -> Option<Bytes> {
    let page = cx.engine.get(key);
    cx.intact(page)
}
