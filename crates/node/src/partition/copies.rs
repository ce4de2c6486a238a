//! Copies of a partition's state: its head, then its pages.
//!
//! Pages are named by their hash, so each checks itself, and a copy that starts again skips those
//! that the receiver has. The protocol sees the copy only once every page is in the log.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use edgeward_paxos::{Ballot, Copy, Member, Message, PartitionId};
use edgeward_store::{PageId, State};

use super::Partition;
use crate::Instant;
use crate::context::{Context, Places, Urgency};
use crate::disk::{Key, LogRecord};
use crate::frame::{CopyStep, Lane, Parcel};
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
/// A receiver takes this much at a time from its own disk, with a pause between.
const REUSE_BYTES: usize = 1 << 20;
const REUSE_PAUSE: Duration = ms(10);

#[derive(Default)]
pub(super) struct Copies {
    outgoing: Vec<Outgoing>,
    incoming: Option<Incoming>,
    /// Pages in the engine that the state may not need. They stay while a copy might.
    spare: BTreeSet<PageId>,
    in_copying: Places,
    /// Whether it is in the context's list of that name.
    in_fetched: bool,
}

struct Outgoing {
    to: Member,
    ballot: Ballot,
    /// Whether somebody is waiting for it, so that it skips the queue if it is small.
    is_urgent: bool,
    /// `None` until it has been offered.
    pages: Option<BTreeSet<PageId>>,
    wanted: VecDeque<PageId>,
    /// When the receiver asked for those, by its own clock.
    asked_us: u64,
    /// The pages that may still be on their way, and when each left.
    in_flight: VecDeque<(Instant, PageId)>,
    active_at: Instant,
}

struct Incoming {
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
    pub(crate) fn handle_copy_step(&mut self, from: Member, step: CopyStep, cx: &mut Context) {
        match step {
            CopyStep::Offer { copy, pages } => self.handle_offer(from, copy, pages, cx),
            CopyStep::Pages(pages) => self.handle_pages(pages, cx),
            CopyStep::Want { pages, asked_us } => self.handle_want(from, pages, asked_us, cx),
        }
    }

    /// Its turn in the node's queue of copies. Its receivers take turns too.
    pub(crate) fn send_copies(&mut self, line: Urgency, cx: &mut Context) {
        let Some(copies) = &mut self.copies else { return };
        copies.in_copying.leave(line);
        if let Some(at) = copies.outgoing.iter().position(|it| !it.wanted.is_empty()) {
            copies.outgoing.rotate_left(at + 1);
            let has_more = copies.outgoing.iter().rev().skip(1).any(|it| !it.wanted.is_empty());
            let outgoing = copies.outgoing.last_mut().expect("just found");
            outgoing.send_piece(self.replica.id(), cx);
            if has_more || !outgoing.wanted.is_empty() {
                self.queue_for_copying(cx);
            }
        }
        self.make_offers(|_| true, cx);
    }

    /// Its turn in the node's queue of copies that candidates wait for.
    pub(crate) fn send_fetched(&mut self, cx: &mut Context) {
        let (id, promised) = (self.id(), self.replica.acceptor().promised());
        let Some(copies) = &mut self.copies else { return };
        copies.in_fetched = false;
        let is_due = |it: &&mut Outgoing| it.is_fetch(promised) && !it.wanted.is_empty();
        if let Some(outgoing) = copies.outgoing.iter_mut().find(is_due) {
            outgoing.send_piece(id, cx);
            self.queue_for_fetch(cx);
        }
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
            Parcel::CopyStep(id, Box::new(CopyStep::Offer { copy, pages })),
        );
    }

    pub(super) fn want_copy(&mut self, to: Member, ballot: Ballot, cx: &mut Context) {
        let now = cx.now();
        let patience = RETRY_AFTER + cx.slack(&[to]) + cx.peers.round_trip(to.node) * 2;
        let is_under_way = |it: &&mut Outgoing| {
            let is_queued = it.pages.is_none() || !it.wanted.is_empty();
            it.ballot == ballot && (is_queued || now - it.active_at < patience)
        };
        if self.outgoing_to(to).filter(is_under_way).is_some() {
            return;
        }
        let is_urgent = self.is_copy_awaited();
        let outgoing = &mut self.copies.get_or_insert_default().outgoing;
        outgoing.retain(|other| other.to.node != to.node);
        outgoing.push(Outgoing {
            to,
            ballot,
            is_urgent,
            pages: None,
            wanted: VecDeque::new(),
            asked_us: 0,
            in_flight: VecDeque::new(),
            active_at: now,
        });
        if is_urgent {
            self.flush_soon(cx);
        } else {
            self.queue_for_copying(cx);
        }
        self.wake(now + GIVE_UP_AFTER, cx);
    }

    pub(super) fn make_urgent_offers(&mut self, cx: &mut Context) {
        if self.copies.is_some() {
            self.make_offers(|outgoing| outgoing.is_urgent, cx);
        }
    }

    /// Moves its waiting copies ahead, if a disk was lost since they joined their line.
    pub(super) fn hasten_copies(&mut self, cx: &mut Context) {
        if self.copies.as_ref().is_some_and(|it| it.in_copying.is_waiting()) {
            self.queue_for_copying(cx);
        }
    }

    pub(super) fn is_copying(&self) -> bool {
        let is_active = |it: &Copies| !it.outgoing.is_empty() || it.incoming.is_some();
        self.copies.as_deref().is_some_and(is_active)
    }

    pub(super) fn is_receiving_copy(&self) -> bool {
        self.copies.as_ref().is_some_and(|copies| copies.incoming.is_some())
    }

    pub(super) fn is_copy_arriving(&self, cx: &Context) -> bool {
        let incoming = self.copies.as_ref().and_then(|copies| copies.incoming.as_ref());
        incoming.is_some_and(|incoming| cx.now() - incoming.active_at < RETRY_AFTER * 3)
    }

    pub(super) fn cancel_outgoing_copies(&mut self) {
        if let Some(copies) = &mut self.copies {
            copies.outgoing.clear();
        }
    }

    /// Stops copying to nodes that the leader no longer warms.
    pub(super) fn cancel_unwanted_copies(&mut self) {
        if let (Some(copies), Some(leader)) = (&mut self.copies, self.replica.leader()) {
            copies.outgoing.retain(|outgoing| leader.sends_to(outgoing.to));
        }
    }

    /// Asks again for pages that have not come, and forgets copies that have ended.
    pub(super) fn tend_copies(&mut self, cx: &mut Context) {
        let Some(copies) = &mut self.copies else { return };
        let now = cx.now();
        let is_alive = |it: &Outgoing| {
            it.pages.is_none() || !it.wanted.is_empty() || now - it.active_at < GIVE_UP_AFTER
        };
        copies.outgoing.retain(is_alive);
        // A sender with a long queue is slow but alive, and what has arrived is worth keeping.
        copies.incoming.take_if(|incoming| now - incoming.active_at > GIVE_UP_AFTER * 4);
        if copies.incoming.as_ref().is_some_and(|it| now - it.active_at > RETRY_AFTER) {
            self.ask_for_pages(cx);
        }
        if self.incoming().is_some_and(|incoming| !incoming.on_disk.is_empty()) {
            self.reuse_pages(cx);
            self.advance_incoming(cx);
        }
        if self.is_copying() {
            self.wake(now + RETRY_AFTER, cx);
        } else if self.spare_pages().is_empty() {
            self.copies = None;
        } else {
            cx.has_spare_pages = true;
            self.mark_unsaved(cx);
        }
    }

    pub(super) fn spare_pages(&self) -> Vec<PageId> {
        self.copies.iter().flat_map(|copies| copies.spare.iter().copied()).collect()
    }

    pub(super) fn add_spare_pages(&mut self, pages: Vec<PageId>) {
        if !pages.is_empty() {
            self.copies.get_or_insert_default().spare.extend(pages);
        }
    }

    /// Only as part of a save, so that no saved head outlives its pages.
    pub(super) fn delete_spare_pages(&mut self, cx: &mut Context) {
        if self.copies.is_none() || self.is_copying() {
            return;
        }
        let Some(needed) = self.with_state(cx, |state, _| Ok(state.page_ids())) else { return };
        let mut spare = self.copies.take().expect("checked above").spare;
        needed.iter().for_each(|page| _ = spare.remove(page));
        spare.into_iter().for_each(|page| cx.engine.set(Key::Page(self.id(), page), None));
    }

    pub(super) fn store_page(&mut self, page: Bytes, cx: &mut Context) -> PageId {
        let id = PageId::of(&page);
        cx.engine.set(Key::Page(self.id(), id), Some(page));
        self.add_spare_pages(vec![id]);
        id
    }

    fn make_offers(&mut self, is_due: impl Fn(&Outgoing) -> bool, cx: &mut Context) {
        let is_due = |outgoing: &Outgoing| outgoing.pages.is_none() && is_due(outgoing);
        if !self.copies.as_ref().is_some_and(|it| it.outgoing.iter().any(is_due)) {
            return;
        }
        let Some((head, pages, size)) = self.sealed_state(cx) else { return };
        let copies = self.copies.as_mut().expect("it has an outgoing copy");
        for outgoing in copies.outgoing.iter_mut().filter(|it| is_due(it)) {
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

    fn handle_pages(&mut self, pages: Vec<Bytes>, cx: &mut Context) {
        let taken: usize = pages.into_iter().map(|it| usize::from(self.take_page(it, cx))).sum();
        if let Some(incoming) = self.incoming() {
            incoming.awaited = incoming.awaited.saturating_sub(taken);
        }
        self.advance_incoming(cx);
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

    fn handle_want(&mut self, from: Member, pages: Vec<PageId>, asked_us: u64, cx: &mut Context) {
        let (now, promised) = (cx.now(), self.replica.acceptor().promised());
        let Some(outgoing) = self.outgoing_to(from) else { return };
        // A question that is late or repeated names pages that have arrived since.
        let Some(offered) = outgoing.pages.as_ref().filter(|_| asked_us > outgoing.asked_us) else {
            return;
        };
        // So does one that crossed a piece on its way.
        let flight = RETRY_AFTER / 2 + cx.peers.round_trip(from.node);
        outgoing.in_flight.retain(|(left_at, _)| now - *left_at < flight);
        let is_in_flight = |page| outgoing.in_flight.iter().any(|(_, other)| *other == page);
        let pages = pages.into_iter().take(WINDOW_PAGES);
        outgoing.wanted = pages.filter(|it| offered.contains(it) && !is_in_flight(*it)).collect();
        (outgoing.asked_us, outgoing.active_at) = (asked_us, now);
        if outgoing.is_fetch(promised) {
            self.queue_for_fetch(cx);
        }
        // Also a fetch, which is an ordinary copy once its candidate has been outbid.
        self.queue_for_copying(cx);
    }

    fn queue_for_copying(&mut self, cx: &mut Context) {
        let is_member = |it: &Outgoing| {
            self.replica.leader().is_some_and(|leader| leader.configuration().holds_data(it.to))
        };
        let fills = self.copies.as_ref().is_some_and(|it| it.outgoing.iter().any(is_member));
        let line = self.urgency(cx).max(if fills { Urgency::Unfilled } else { Urgency::Routine });
        let places = &mut self.copies.get_or_insert_default().in_copying;
        cx.copying.join(line, self.index, places, cx.now());
    }

    fn queue_for_fetch(&mut self, cx: &mut Context) {
        if !std::mem::replace(&mut self.copies.get_or_insert_default().in_fetched, true) {
            cx.fetched.push_back(self.index);
        }
    }

    fn incoming(&mut self) -> Option<&mut Incoming> {
        self.copies.as_mut()?.incoming.as_mut()
    }

    fn outgoing_to(&mut self, to: Member) -> Option<&mut Outgoing> {
        self.copies.as_mut()?.outgoing.iter_mut().find(|outgoing| outgoing.to == to)
    }
}

impl Outgoing {
    /// Whether it goes to the candidate that this node has promised to, which cannot lead without it.
    fn is_fetch(&self, promised: Ballot) -> bool {
        self.ballot == promised && promised.candidate == self.to && promised.hop == 0
    }

    fn send_piece(&mut self, id: PartitionId, cx: &mut Context) {
        let (mut pages, mut bytes) = (Vec::new(), 0);
        while bytes < PIECE_BYTES
            && let Some(name) = self.wanted.pop_front()
        {
            let Some(page) = read_page(Key::Page(id, name), cx) else { return };
            self.in_flight.push_back((cx.now(), name));
            bytes += page.len();
            pages.push(page);
        }
        self.active_at = cx.now();
        charge(bytes, cx);
        let parcel = Parcel::CopyStep(id, Box::new(CopyStep::Pages(pages)));
        cx.peers.send(self.to.node, Lane::Bulk, parcel);
    }
}

fn read_page(key: Key, cx: &mut Context) -> Option<Bytes> {
    let page = cx.engine.get(key);
    cx.intact(page)
}

fn charge(bytes: usize, cx: &mut Context) {
    cx.totals.copied_bytes += bytes as u64;
    cx.copies.book(cx.now(), time_to_send(bytes, cx));
}

fn time_to_send(bytes: usize, cx: &Context) -> Duration {
    Duration::from_micros(bytes as u64 * 1_000_000 / cx.settings.copy_bytes_per_second)
}
