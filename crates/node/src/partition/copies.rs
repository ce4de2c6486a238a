//! Copies of a partition's state: its head, then its pages.
//!
//! Pages are named by their hash, so each checks itself, and a copy that starts again skips those
//! that have arrived. The protocol sees the copy only once every page is in the log.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use edgeward_paxos::{Ballot, Copy, Member, Message};
use edgeward_store::{PageId, State};

use super::Partition;
use crate::Instant;
use crate::context::Context;
use crate::disk::{Key, LogRecord};
use crate::frame::{Lane, Parcel, Transfer};
use crate::time::ms;

/// A state of up to this many pages goes with its offer, in one message.
const INLINE_PAGES: usize = 16;
/// Pages are sent in pieces of about this size.
const PIECE_BYTES: usize = 256 << 10;
/// How many pages a receiver asks for at once.
const WINDOW_PAGES: usize = 64;
/// What a copy is charged besides its bytes, for the work at both ends.
const OVERHEAD_BYTES: usize = 8 << 10;
/// After this long with no sign of life, a receiver asks again and a sender may offer again.
const RETRY_AFTER: Duration = ms(700);
const GIVE_UP_AFTER: Duration = ms(5000);

#[derive(Default)]
pub(super) struct Transfers {
    outgoing: Vec<Outgoing>,
    incoming: Option<Incoming>,
    /// Pages in the engine that the state may not need. They stay while a copy might.
    spare: BTreeSet<PageId>,
    in_queue: bool,
}

struct Outgoing {
    to: Member,
    ballot: Ballot,
    /// Whether somebody is waiting for it, so that it skips the queue if it is small.
    is_urgent: bool,
    /// `None` until it has been offered.
    pages: Option<BTreeSet<PageId>>,
    wanted: VecDeque<PageId>,
    active_at: Instant,
}

struct Incoming {
    from: Member,
    copy: Box<Copy>,
    missing: BTreeSet<PageId>,
    arrived: BTreeSet<PageId>,
    /// How many of the pages last asked for are still to come.
    awaited: usize,
    active_at: Instant,
}

impl Partition {
    pub(crate) fn handle_transfer(&mut self, from: Member, transfer: Transfer, cx: &mut Context) {
        match transfer {
            Transfer::Offer { copy, pages } => self.handle_offer(from, copy, pages, cx),
            Transfer::Pages(pages) => self.handle_pages(pages, cx),
            Transfer::Want(wanted) => {
                let Some(outgoing) = self.outgoing_to(from) else { return };
                let Some(pages) = &outgoing.pages else { return };
                let wanted = wanted.into_iter().filter(|page| pages.contains(page));
                outgoing.wanted = wanted.take(WINDOW_PAGES).collect();
                outgoing.active_at = cx.now();
                self.queue_for_copying(cx);
            }
        }
    }

    /// Its turn to send, in the node's queue of copies.
    pub(crate) fn send_copies(&mut self, cx: &mut Context) {
        let Some(transfers) = &mut self.transfers else { return };
        transfers.in_queue = false;
        let id = self.replica.id();
        let mut has_more = false;
        for outgoing in transfers.outgoing.iter_mut().filter(|it| !it.wanted.is_empty()) {
            let (mut pages, mut bytes) = (Vec::new(), 0);
            while bytes < PIECE_BYTES
                && let Some(page) = outgoing.wanted.pop_front()
            {
                let Some(page) = read_page(Key::Page(id, page), cx) else { return };
                bytes += page.len();
                pages.push(page);
            }
            (outgoing.active_at, has_more) = (cx.now(), has_more || !outgoing.wanted.is_empty());
            charge(bytes, cx);
            let parcel = Parcel::Transfer(id, Box::new(Transfer::Pages(pages)));
            cx.peers.send(outgoing.to.node, Lane::Bulk, parcel);
        }
        if has_more {
            self.queue_for_copying(cx);
        }
        self.make_offers(|_| true, cx);
    }

    /// Sends a copy that has come through the outbox, with its pages if they are few.
    pub(crate) fn offer(&mut self, to: Member, copy: Box<Copy>, cx: &mut Context) {
        let id = self.id();
        let Some(Outgoing { pages: Some(ids), is_urgent, .. }) = self.outgoing_to(to) else {
            return;
        };
        let (mut pages, mut bytes) = (Vec::new(), copy.image.len());
        for page in ids.iter().filter(|_| ids.len() <= INLINE_PAGES) {
            if bytes >= PIECE_BYTES {
                break;
            }
            let Some(page) = read_page(Key::Page(id, *page), cx) else { return };
            bytes += page.len();
            pages.push(page);
        }
        let lane = if *is_urgent && bytes < PIECE_BYTES { Lane::Commit } else { Lane::Bulk };
        cx.totals.copied_bytes += bytes as u64;
        cx.peers.send(
            to.node,
            lane,
            Parcel::Transfer(id, Box::new(Transfer::Offer { copy, pages })),
        );
    }

    pub(super) fn want_copy(&mut self, to: Member, ballot: Ballot, cx: &mut Context) {
        let now = cx.now();
        let patience = RETRY_AFTER + cx.peers.round_trip(to.node) * 2;
        let is_under_way = |it: &&mut Outgoing| {
            let is_queued = it.pages.is_none() || !it.wanted.is_empty();
            it.ballot == ballot && (is_queued || now - it.active_at < patience)
        };
        if self.outgoing_to(to).filter(is_under_way).is_some() {
            return;
        }
        let is_urgent = self.is_copy_awaited();
        let outgoing = &mut self.transfers.get_or_insert_default().outgoing;
        outgoing.retain(|other| other.to.node != to.node);
        let wanted = VecDeque::new();
        outgoing.push(Outgoing { to, ballot, is_urgent, pages: None, wanted, active_at: now });
        if is_urgent {
            self.flush_soon(cx);
        } else {
            self.queue_for_copying(cx);
        }
        self.wake(now + GIVE_UP_AFTER, cx);
    }

    pub(super) fn make_urgent_offers(&mut self, cx: &mut Context) {
        if self.transfers.is_some() {
            self.make_offers(|outgoing| outgoing.is_urgent, cx);
        }
    }

    pub(super) fn is_copying(&self) -> bool {
        let is_active = |it: &Transfers| !it.outgoing.is_empty() || it.incoming.is_some();
        self.transfers.as_deref().is_some_and(is_active)
    }

    pub(super) fn is_receiving_copy(&self) -> bool {
        self.transfers.as_ref().is_some_and(|transfers| transfers.incoming.is_some())
    }

    pub(super) fn is_copy_arriving(&self, cx: &Context) -> bool {
        let incoming = self.transfers.as_ref().and_then(|transfers| transfers.incoming.as_ref());
        incoming.is_some_and(|incoming| cx.now() - incoming.active_at < RETRY_AFTER * 3)
    }

    pub(super) fn cancel_outgoing_copies(&mut self) {
        if let Some(transfers) = &mut self.transfers {
            transfers.outgoing.clear();
        }
    }

    /// Stops copying to nodes that the leader no longer warms.
    pub(super) fn cancel_unwanted_copies(&mut self) {
        if let (Some(transfers), Some(leader)) = (&mut self.transfers, self.replica.leader()) {
            transfers.outgoing.retain(|outgoing| leader.sends_to(outgoing.to));
        }
    }

    /// Asks again for pages that have not come, and forgets copies that have ended.
    pub(super) fn tend_transfers(&mut self, cx: &mut Context) {
        let Some(transfers) = &mut self.transfers else { return };
        let now = cx.now();
        let is_alive = |it: &Outgoing| {
            it.pages.is_none() || !it.wanted.is_empty() || now - it.active_at < GIVE_UP_AFTER
        };
        transfers.outgoing.retain(is_alive);
        // A sender with a long queue is slow but alive, and what has arrived is worth keeping.
        transfers.incoming.take_if(|incoming| now - incoming.active_at > GIVE_UP_AFTER * 4);
        if transfers.incoming.as_ref().is_some_and(|it| now - it.active_at > RETRY_AFTER) {
            self.ask_for_pages(cx);
        }
        if self.is_copying() {
            self.wake(now + RETRY_AFTER, cx);
        } else if self.spare_pages().is_empty() {
            self.transfers = None;
        } else {
            cx.has_spare_pages = true;
            self.mark_unsaved(cx);
        }
    }

    pub(super) fn spare_pages(&self) -> Vec<PageId> {
        self.transfers.iter().flat_map(|transfers| transfers.spare.iter().copied()).collect()
    }

    pub(super) fn add_spare_pages(&mut self, pages: Vec<PageId>) {
        if !pages.is_empty() {
            self.transfers.get_or_insert_default().spare.extend(pages);
        }
    }

    /// Only as part of a save, so that no saved head outlives its pages.
    pub(super) fn delete_spare_pages(&mut self, cx: &mut Context) {
        if self.transfers.is_none() || self.is_copying() {
            return;
        }
        let Some(needed) = self.with_state(cx, |state, _| Ok(state.page_ids())) else { return };
        let mut spare = self.transfers.take().expect("checked above").spare;
        needed.iter().for_each(|page| _ = spare.remove(page));
        spare.into_iter().for_each(|page| cx.shelf.set(Key::Page(self.id(), page), None));
    }

    pub(super) fn shelve_page(&mut self, page: Bytes, cx: &mut Context) -> PageId {
        let id = PageId::of(&page);
        cx.shelf.set(Key::Page(self.id(), id), Some(page));
        self.add_spare_pages(vec![id]);
        id
    }

    fn make_offers(&mut self, is_due: impl Fn(&Outgoing) -> bool, cx: &mut Context) {
        let is_due = |outgoing: &Outgoing| outgoing.pages.is_none() && is_due(outgoing);
        if !self.transfers.as_ref().is_some_and(|it| it.outgoing.iter().any(is_due)) {
            return;
        }
        let Some((head, pages, size)) = self.sealed_state(cx) else { return };
        let transfers = self.transfers.as_mut().expect("it has an outgoing copy");
        for outgoing in transfers.outgoing.iter_mut().filter(|it| is_due(it)) {
            (outgoing.pages, outgoing.active_at) =
                (Some(pages.iter().copied().collect()), cx.now());
            self.replica.send_copy(outgoing.to, outgoing.ballot, head.clone(), &mut cx.outbox);
            if !outgoing.is_urgent {
                let bytes = OVERHEAD_BYTES + size.min(PIECE_BYTES);
                cx.copies.book(cx.now(), time_to_send(bytes, cx));
            }
        }
    }

    /// Saves the state, so that its pages can be read back one by one while it goes on changing.
    fn sealed_state(&mut self, cx: &mut Context) -> Option<(Bytes, Vec<PageId>, usize)> {
        self.save(cx);
        self.with_state(cx, |state, _| {
            Ok((state.seal().head, state.page_ids(), state.size() as usize))
        })
    }

    fn handle_offer(&mut self, from: Member, copy: Box<Copy>, pages: Vec<Bytes>, cx: &mut Context) {
        let acceptor = self.replica.acceptor();
        let is_same_generation = copy.ballot.generation == acceptor.log().stamp().generation;
        let is_news = copy.chosen.through > acceptor.log().commit() || !is_same_generation;
        // The floor that a copy brings may drop the slots that made it look like old news.
        let brings_floor = copy.intents.floor().ballot > acceptor.intents().floor().ballot;
        if copy.ballot < acceptor.promised() || !is_news && !brings_floor {
            return self.handle_message(from, Message::Copy(copy), cx);
        }
        let Ok(state) = State::open(&copy.image) else { return };
        let transfers = self.transfers.get_or_insert_default();
        let rank = |copy: &Copy| (copy.ballot, copy.chosen.through);
        if transfers.incoming.as_ref().is_some_and(|under_way| rank(&under_way.copy) > rank(&copy))
        {
            return;
        }
        let arrived = transfers.incoming.take().map(|earlier| earlier.arrived).unwrap_or_default();
        let missing = state.page_ids().into_iter().filter(|page| !arrived.contains(page)).collect();
        let active_at = cx.now();
        transfers.incoming = Some(Incoming { from, copy, missing, arrived, awaited: 0, active_at });
        self.wake(active_at + RETRY_AFTER, cx);
        self.handle_pages(pages, cx);
    }

    fn handle_pages(&mut self, pages: Vec<Bytes>, cx: &mut Context) {
        for page in pages {
            let Some(incoming) = self.incoming() else { return };
            let id = PageId::of(&page);
            if incoming.missing.remove(&id) {
                incoming.arrived.insert(id);
                (incoming.awaited, incoming.active_at) =
                    (incoming.awaited.saturating_sub(1), cx.now());
                self.log(&LogRecord::Page(self.id(), page.clone()), cx);
                self.shelve_page(page, cx);
            }
        }
        let Some(transfers) = &mut self.transfers else { return };
        if let Some(done) = transfers.incoming.take_if(|incoming| incoming.missing.is_empty()) {
            self.handle_message(done.from, Message::Copy(done.copy), cx);
        } else if transfers.incoming.as_ref().is_some_and(|incoming| incoming.awaited == 0) {
            self.ask_for_pages(cx);
        }
    }

    fn ask_for_pages(&mut self, cx: &mut Context) {
        let id = self.id();
        let Some(incoming) = self.incoming() else { return };
        let wanted: Vec<_> = incoming.missing.iter().copied().take(WINDOW_PAGES).collect();
        incoming.awaited = wanted.len();
        cx.send(incoming.from.node, Parcel::Transfer(id, Box::new(Transfer::Want(wanted))));
    }

    fn queue_for_copying(&mut self, cx: &mut Context) {
        if !std::mem::replace(&mut self.transfers.get_or_insert_default().in_queue, true) {
            cx.copying.push_back(self.index);
        }
    }

    fn incoming(&mut self) -> Option<&mut Incoming> {
        self.transfers.as_mut()?.incoming.as_mut()
    }

    fn outgoing_to(&mut self, to: Member) -> Option<&mut Outgoing> {
        self.transfers.as_mut()?.outgoing.iter_mut().find(|outgoing| outgoing.to == to)
    }
}

fn read_page(key: Key, cx: &mut Context) -> Option<Bytes> {
    let page = cx.shelf.get(key);
    cx.intact(page)
}

fn charge(bytes: usize, cx: &mut Context) {
    cx.totals.copied_bytes += bytes as u64;
    cx.copies.book(cx.now(), time_to_send(bytes, cx));
}

fn time_to_send(bytes: usize, cx: &Context) -> Duration {
    Duration::from_micros(bytes as u64 * 1_000_000 / cx.settings.copy_bytes_per_second)
}
