//! The receiver's side: asks for the pages that it lacks, and logs each as it comes.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use edgeward_paxos::{Copy, Member, Message};
use edgeward_store::{PageId, State};

use super::{GIVE_UP_AFTER, RETRY_AFTER, WINDOW_PAGES, read_page};
use crate::Instant;
use crate::context::Context;
use crate::disk::{Key, LogRecord};
use crate::frame::{CopyStep, Parcel};
use crate::partition::Partition;
use crate::time::ms;

/// A receiver takes this much at a time from its own disk, with a pause between.
const REUSE_BYTES: usize = 1 << 20;
const REUSE_PAUSE: Duration = ms(10);

pub(super) struct Incoming {
    from: Member,
    copy: Box<Copy>,
    missing: BTreeSet<PageId>,
    /// Pages that are not in the log yet, but need not be asked for.
    on_disk: Vec<PageId>,
    arrived: BTreeSet<PageId>,
    /// How many of the pages last asked for are still to come.
    awaited: usize,
    active_at: Instant,
}

impl Partition {
    pub(in crate::partition) fn is_receiving_copy(&self) -> bool {
        self.copies.as_ref().is_some_and(|copies| copies.incoming.is_some())
    }

    pub(in crate::partition) fn is_copy_arriving(&self, cx: &Context) -> bool {
        let incoming = self.copies.as_ref().and_then(|copies| copies.incoming.as_ref());
        incoming.is_some_and(|incoming| cx.now() - incoming.active_at < RETRY_AFTER * 3)
    }

    pub(super) fn tend_incoming(&mut self, cx: &mut Context) {
        let Some(copies) = &mut self.copies else { return };
        let now = cx.now();
        // A sender with a long queue is slow but alive, and what has arrived is worth keeping.
        copies.incoming.take_if(|incoming| now - incoming.active_at > GIVE_UP_AFTER * 4);
        if copies.incoming.as_ref().is_some_and(|it| now - it.active_at > RETRY_AFTER) {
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
        copy: Box<Copy>,
        pages: Vec<Bytes>,
        cx: &mut Context,
    ) {
        let acceptor = self.replica.acceptor();
        let is_same_generation = copy.ballot.generation == acceptor.log().stamp().generation;
        let is_news = copy.chosen.through > acceptor.log().commit() || !is_same_generation;
        // The floor that a copy brings may drop the slots that made it look like old news.
        let brings_floor = copy.intents.floor().ballot > acceptor.intents().floor().ballot;
        if copy.ballot < acceptor.promised() || !is_news && !brings_floor {
            return self.handle_message(from, Message::Copy(copy), cx);
        }
        let Ok(state) = State::open(&copy.image) else { return };
        let copies = self.copies.get_or_insert_default();
        let rank = |copy: &Copy| (copy.ballot, copy.chosen.through);
        if copies.incoming.as_ref().is_some_and(|under_way| rank(&under_way.copy) > rank(&copy)) {
            return;
        }
        let arrived = copies.incoming.take().map(|earlier| earlier.arrived).unwrap_or_default();
        let missing = state.page_ids().into_iter().filter(|page| !arrived.contains(page)).collect();
        let active_at = cx.now();
        let (on_disk, awaited) = (Vec::new(), 0);
        copies.incoming =
            Some(Incoming { from, copy, missing, on_disk, arrived, awaited, active_at });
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

    /// An older state, or a copy that was given up, shares most of its pages with the new one.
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

    /// Hands a whole copy to the protocol, or asks for more of it.
    fn advance_incoming(&mut self, cx: &mut Context) {
        let Some(copies) = &mut self.copies else { return };
        let is_whole = |it: &mut Incoming| it.missing.is_empty() && it.on_disk.is_empty();
        if let Some(done) = copies.incoming.take_if(is_whole) {
            self.handle_message(done.from, Message::Copy(done.copy), cx);
        } else if copies.incoming.as_ref().is_some_and(|incoming| incoming.awaited == 0) {
            self.ask_for_pages(cx);
        }
    }

    /// Asking for none tells the sender that the copy is still under way.
    fn ask_for_pages(&mut self, cx: &mut Context) {
        let id = self.id();
        let Some(incoming) = self.incoming() else { return };
        let pages: Vec<_> = incoming.missing.iter().copied().take(WINDOW_PAGES).collect();
        incoming.awaited = pages.len();
        let want = CopyStep::Want { pages, asked_us: cx.now().0 };
        cx.send(incoming.from.node, Parcel::CopyStep(id, Box::new(want)));
    }

    fn incoming(&mut self) -> Option<&mut Incoming> {
        self.copies.as_mut()?.incoming.as_mut()
    }
}
