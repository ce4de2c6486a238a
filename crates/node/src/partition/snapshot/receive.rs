//! The receiver's side: asks for the pages that it lacks, and logs each as it comes.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use edgeward_paxos::{Member, Message, Snapshot};
use edgeward_store::{PageId, State};

use super::{GIVE_UP_AFTER, RETRY_AFTER, WINDOW_PAGES, read_page};
use crate::Instant;
use crate::context::Context;
use crate::disk::{Key, LogRecord};
use crate::frame::{PeerMessage, SnapshotStep};
use crate::partition::Partition;
use crate::time::ms;

/// A receiver takes this much at a time from its own disk, with a pause between.
const REUSE_BYTES: usize = 1 << 20;
const REUSE_PAUSE: Duration = ms(10);

pub(super) struct Incoming {
    from: Member,
    snapshot: Box<Snapshot>,
    missing: BTreeSet<PageId>,
    /// Pages that are not in the log yet, but need not be asked for.
    on_disk: Vec<PageId>,
    arrived: BTreeSet<PageId>,
    /// How many of the pages last asked for are still to come.
    awaited: usize,
    active_at: Instant,
}

impl Partition {
    pub(in crate::partition) fn is_receiving_snapshot(&self) -> bool {
        self.snapshots.as_ref().is_some_and(|snapshots| snapshots.incoming.is_some())
    }

    pub(in crate::partition) fn is_snapshot_arriving(&self, cx: &Context) -> bool {
        let incoming = self.snapshots.as_ref().and_then(|snapshots| snapshots.incoming.as_ref());
        incoming.is_some_and(|incoming| cx.now() - incoming.active_at < RETRY_AFTER * 3)
    }

    pub(super) fn on_incoming_snapshot_timer(&mut self, cx: &mut Context) {
        let Some(snapshots) = &mut self.snapshots else { return };
        let now = cx.now();
        // A sender with a long queue is slow but alive, and what has arrived is worth keeping.
        snapshots.incoming.take_if(|incoming| now - incoming.active_at > GIVE_UP_AFTER * 4);
        if snapshots.incoming.as_ref().is_some_and(|it| now - it.active_at > RETRY_AFTER) {
            self.ask_for_pages(cx);
        }
        if self.incoming().is_some_and(|incoming| !incoming.on_disk.is_empty()) {
            self.reuse_pages(cx);
            self.advance_incoming(cx);
        }
    }

    pub(super) fn handle_offer(
        &mut self,
        from: Member,
        snapshot: Box<Snapshot>,
        pages: Vec<Bytes>,
        cx: &mut Context,
    ) {
        let acceptor = self.replica.acceptor();
        let is_same_generation = snapshot.ballot.generation == acceptor.log().stamp().generation;
        let is_news = snapshot.chosen.through > acceptor.log().commit() || !is_same_generation;
        // The floor that a snapshot brings may drop the slots that made it look like old news.
        let brings_floor = snapshot.intents.floor().ballot > acceptor.intents().floor().ballot;
        if snapshot.ballot < acceptor.promised() || !is_news && !brings_floor {
            return self.handle_message(from, Message::Snapshot(snapshot), cx);
        }
        let Ok(state) = State::open(&snapshot.image) else { return };
        let snapshots = self.snapshots.get_or_insert_default();
        let rank = |snapshot: &Snapshot| (snapshot.ballot, snapshot.chosen.through);
        if snapshots
            .incoming
            .as_ref()
            .is_some_and(|under_way| rank(&under_way.snapshot) > rank(&snapshot))
        {
            return;
        }
        let arrived = snapshots.incoming.take().map(|earlier| earlier.arrived).unwrap_or_default();
        let missing = state.page_ids().into_iter().filter(|page| !arrived.contains(page)).collect();
        let active_at = cx.now();
        let (on_disk, awaited) = (Vec::new(), 0);
        snapshots.incoming =
            Some(Incoming { from, snapshot, missing, on_disk, arrived, awaited, active_at });
        self.wake(active_at + RETRY_AFTER, cx);
        pages.into_iter().for_each(|page| _ = self.take_page(page, cx));
        if self.incoming().is_some_and(|incoming| !incoming.missing.is_empty()) {
            self.find_pages_on_disk(cx);
            self.reuse_pages(cx);
        }
        self.advance_incoming(cx);
    }

    pub(super) fn handle_pages(&mut self, pages: Vec<Bytes>, cx: &mut Context) {
        let taken: usize = pages.into_iter().map(|it| usize::from(self.take_page(it, cx))).sum();
        if let Some(incoming) = self.incoming() {
            incoming.awaited = incoming.awaited.saturating_sub(taken);
        }
        self.advance_incoming(cx);
    }

    /// An older state, or a snapshot that was given up, shares most of its pages with the new one.
    fn find_pages_on_disk(&mut self, cx: &mut Context) {
        let mut own = self.peek(cx, |state, _| Ok(state.page_ids())).unwrap_or_default();
        own.extend(self.spare_pages());
        let Some(incoming) = self.incoming() else { return };
        own.retain(|page| incoming.missing.remove(page));
        incoming.on_disk = own;
    }

    /// Logs them like any others. The engine alone will not do: it may not have saved them yet, and
    /// after a crash the state might be sealed into different pages.
    fn reuse_pages(&mut self, cx: &mut Context) {
        let (id, mut bytes) = (self.id(), 0);
        while let Some(incoming) = self.incoming().filter(|it| !it.on_disk.is_empty()) {
            if bytes >= REUSE_BYTES {
                return self.wake(cx.now() + REUSE_PAUSE, cx);
            }
            // One that has rotted does not match its name, so it stays missing and is asked for.
            let page = incoming.on_disk.pop().expect("just checked");
            incoming.missing.insert(page);
            let Some(page) = read_page(Key::Page(id, page), cx) else { return };
            bytes += page.len();
            self.take_page(page, cx);
        }
    }

    /// Says whether the page was missing.
    fn take_page(&mut self, page: Bytes, cx: &mut Context) -> bool {
        let id = PageId::of(&page);
        let Some(incoming) = self.incoming() else { return false };
        if !incoming.missing.remove(&id) {
            return false;
        }
        incoming.arrived.insert(id);
        incoming.active_at = cx.now();
        self.log(&LogRecord::Page(self.id(), page.clone()), cx);
        self.store_page(page, cx);
        true
    }

    /// Hands a whole snapshot to the protocol, or asks for more of it.
    fn advance_incoming(&mut self, cx: &mut Context) {
        let Some(snapshots) = &mut self.snapshots else { return };
        let is_whole = |it: &mut Incoming| it.missing.is_empty() && it.on_disk.is_empty();
        if let Some(done) = snapshots.incoming.take_if(is_whole) {
            self.handle_message(done.from, Message::Snapshot(done.snapshot), cx);
        } else if snapshots.incoming.as_ref().is_some_and(|incoming| incoming.awaited == 0) {
            self.ask_for_pages(cx);
        }
    }

    /// Asking for none tells the sender that the snapshot is still under way.
    fn ask_for_pages(&mut self, cx: &mut Context) {
        let id = self.id();
        let Some(incoming) = self.incoming() else { return };
        let pages: Vec<_> = incoming.missing.iter().copied().take(WINDOW_PAGES).collect();
        incoming.awaited = pages.len();
        let want = SnapshotStep::Want { pages, asked_us: cx.now().0 };
        cx.send(incoming.from.node, PeerMessage::SnapshotStep(id, Box::new(want)));
    }

    fn incoming(&mut self) -> Option<&mut Incoming> {
        self.snapshots.as_mut()?.incoming.as_mut()
    }
}
