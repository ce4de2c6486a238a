//! The sender's side of a snapshot: it offers the head, and sends the pages that are asked for, one
//! piece in each turn that the shard gives it.
//!
//! A turn may have to wait for the disk. It is charged to the node's rate when it is given, by an
//! estimate, so that the shard does not give out turns faster than their pieces may leave. Only one
//! piece is read for each receiver at a time, and it leaves as soon as it has been read.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use edgeward_cluster::{Instant, View};
use edgeward_paxos::{Ballot, Member, Replica, Snapshot};
use edgeward_schema::{Lane, SnapshotStep};
use edgeward_store::PageId;

use super::timing::{RECEIVER_GIVES_UP, RETRY_AFTER, SENDER_GIVES_UP, WINDOW_PAGES, pages_to_read};
use crate::effect::Effect;
use crate::env::Env;
use crate::priority::Priority;

/// A state of up to this many pages goes with its offer, in one message.
const INLINE_PAGES: usize = 16;
/// Pages are sent in pieces of about this size.
const PIECE_BYTES: usize = 256 << 10;
/// What a snapshot is charged besides its bytes, for the work at both ends.
const OVERHEAD_BYTES: usize = 8 << 10;
/// A receiver is passed over for no longer than this, so that it does not give up.
const LONGEST_YIELD: Duration = RECEIVER_GIVES_UP.checked_div(2).expect("two is not zero");

/// The snapshots that a partition is sending, at most one to each node.
#[derive(Default)]
pub(crate) struct Sender {
    outgoing: Vec<Outgoing>,
}

struct Outgoing {
    to: Member,
    ballot: Ballot,
    /// Whether a client or an election waits for it, so that it skips the queue if it is small.
    is_awaited: bool,
    /// `None` until it has been offered.
    offer: Option<Offer>,
    /// Whether it was given a turn that it has not used yet, because it waits for the disk.
    has_turn: bool,
    /// What has been charged to the node's rate for bytes that have not left yet.
    prepaid: usize,
    wanted: VecDeque<PageId>,
    /// When the receiver asked for those, by its own clock.
    asked_us: u64,
    /// The pages that may still be on their way, and when each left.
    in_flight: VecDeque<(Instant, PageId)>,
    active_at: Instant,
    /// When it began, or was last sent a piece.
    served_at: Instant,
}

/// The sealed state that a receiver is being sent. Its pages stay in the engine meanwhile.
struct Offer {
    pages: BTreeSet<PageId>,
    size: usize,
    /// The head, from when the outbox releases it until the pages that go with it have been read.
    released: Option<Box<Snapshot>>,
}

impl Sender {
    /// Lets the queued offers be made, and sends one piece. The state takes about `size` bytes.
    ///
    /// The receivers take turns, but members go first, because the partition is exposed until they
    /// have its state. The others get enough not to give up.
    pub(crate) fn on_turn(&mut self, replica: &Replica, size: usize, env: &mut Env) {
        for queued in self.outgoing.iter_mut().filter(|it| it.offer.is_none() && !it.is_offer_due())
        {
            env.push(Effect::SnapshotCharge(OVERHEAD_BYTES));
            // The size may be twice too much.
            queued.take_turn((size / 2).min(PIECE_BYTES), env);
        }
        let goes_first = |it: &Outgoing| {
            it.wants_turn() && (it.fills(replica) || env.now() - it.served_at > LONGEST_YIELD)
        };
        let first = self.outgoing.iter().position(goes_first);
        let Some(at) = first.or_else(|| self.outgoing.iter().position(Outgoing::wants_turn)) else {
            return;
        };
        self.outgoing[at].begin_piece(env);
        self.outgoing.rotate_left(at + 1);
        if self.outgoing.iter().any(Outgoing::wants_turn) {
            env.push(Effect::WantsSnapshotTurn(self.priority(replica, env.view())));
        }
    }

    /// Sends one piece to the candidate that is fetching a snapshot.
    pub(crate) fn on_fetch_turn(&mut self, promised: Ballot, env: &mut Env) {
        let is_due = |it: &&mut Outgoing| it.is_fetch(promised) && it.wants_turn();
        if let Some(outgoing) = self.outgoing.iter_mut().find(is_due) {
            outgoing.begin_piece(env);
            env.push(Effect::WantsFetchTurn);
        }
    }

    /// Sends a head that the outbox has released, with its pages if they are few.
    pub(crate) fn on_released(&mut self, to: Member, snapshot: Box<Snapshot>, env: &mut Env) {
        if let Some(outgoing) = self.outgoing_to(to)
            && let Some(offer) = &mut outgoing.offer
        {
            offer.released = Some(snapshot);
            outgoing.send_head(env);
        }
    }

    /// The place of its next turn in the shard's queue.
    pub(crate) fn priority(&self, replica: &Replica, view: View) -> Priority {
        let fills = self.outgoing.iter().any(|it| it.fills(replica));
        let least = if fills { Priority::Unfilled } else { Priority::Routine };
        Priority::of(replica.acceptor().intents(), view).max(least)
    }

    /// Sends the heads and the pieces that were waiting for the disk.
    pub(super) fn on_pages_read(&mut self, replica: &Replica, env: &mut Env) {
        for at in 0..self.outgoing.len() {
            let outgoing = &mut self.outgoing[at];
            outgoing.send_head(env);
            if outgoing.send_piece(env) && outgoing.wants_turn() {
                let is_fetch = outgoing.is_fetch(replica.acceptor().promised());
                self.ask_for_turn(is_fetch, replica, env);
            }
        }
    }

    pub(super) fn is_empty(&self) -> bool {
        self.outgoing.is_empty()
    }

    pub(super) fn is_fetched_by(&self, member: Member, promised: Ballot) -> bool {
        self.outgoing.iter().any(|it| it.to == member && it.is_fetch(promised))
    }

    pub(super) fn want(
        &mut self,
        replica: &Replica,
        to: Member,
        ballot: Ballot,
        is_awaited: bool,
        env: &mut Env,
    ) {
        let (view, now) = (env.view(), env.now());
        let patience = RETRY_AFTER + view.margin(&[to]) + view.peers().round_trip(to.node) * 2;
        if self.outgoing_to(to).is_some_and(|it| it.ballot == ballot && it.is_alive(patience, now))
        {
            return;
        }
        self.outgoing.retain(|other| other.to.node != to.node);
        self.outgoing.push(Outgoing {
            to,
            ballot,
            is_awaited,
            offer: None,
            has_turn: false,
            prepaid: 0,
            wanted: VecDeque::new(),
            asked_us: 0,
            in_flight: VecDeque::new(),
            active_at: now,
            served_at: now,
        });
        env.push(match is_awaited {
            true => Effect::Flush,
            false => Effect::WantsSnapshotTurn(self.priority(replica, view)),
        });
        env.wake(now + SENDER_GIVES_UP);
    }

    pub(super) fn has_offers_due(&self) -> bool {
        self.outgoing.iter().any(Outgoing::is_offer_due)
    }

    /// Offers the sealed state, given as its head, its pages and its size.
    pub(crate) fn make_offers(
        &mut self,
        replica: &Replica,
        (head, pages, size): (&Bytes, &[PageId], usize),
        env: &mut Env,
    ) {
        for outgoing in self.outgoing.iter_mut().filter(|it| it.is_offer_due()) {
            outgoing.offer =
                Some(Offer { pages: pages.iter().copied().collect(), size, released: None });
            (outgoing.has_turn, outgoing.active_at) = (false, env.now());
            replica.send_snapshot(outgoing.to, outgoing.ballot, head.clone(), env.outbox());
            if !outgoing.is_awaited {
                // Pages that do not go with the offer are charged for when they are sent.
                let inline = if pages.len() <= INLINE_PAGES { size.min(PIECE_BYTES) } else { 0 };
                outgoing.pay(inline, env);
            }
        }
    }

    pub(super) fn on_want(
        &mut self,
        replica: &Replica,
        from: Member,
        pages: Vec<PageId>,
        asked_us: u64,
        env: &mut Env,
    ) {
        let (view, now) = (env.view(), env.now());
        let Some(outgoing) = self.outgoing_to(from) else { return };
        // A question that is late or repeated names pages that have arrived since.
        let Some(offer) = outgoing.offer.as_ref().filter(|_| asked_us > outgoing.asked_us) else {
            return;
        };
        // So does a question that crossed a piece on its way.
        let flight = RETRY_AFTER / 2 + view.peers().round_trip(from.node);
        outgoing.in_flight.retain(|(left_at, _)| now - *left_at < flight);
        let is_in_flight = |page| outgoing.in_flight.iter().any(|(_, other)| *other == page);
        let pages = pages.into_iter().take(WINDOW_PAGES);
        outgoing.wanted =
            pages.filter(|it| offer.pages.contains(it) && !is_in_flight(*it)).collect();
        (outgoing.asked_us, outgoing.active_at) = (asked_us, now);
        let is_fetch = outgoing.is_fetch(replica.acceptor().promised());
        // The piece that was being read may have become another.
        outgoing.send_piece(env);
        self.ask_for_turn(is_fetch, replica, env);
    }

    pub(super) fn retain(&mut self, keep: impl Fn(Member) -> bool) {
        self.outgoing.retain(|outgoing| keep(outgoing.to));
    }

    pub(super) fn forget_silent_receivers(&mut self, now: Instant) {
        self.outgoing.retain(|outgoing| outgoing.is_alive(SENDER_GIVES_UP, now));
    }

    fn ask_for_turn(&self, is_fetch: bool, replica: &Replica, env: &mut Env) {
        if is_fetch {
            env.push(Effect::WantsFetchTurn);
        }
        // A fetch joins this queue too. It is an ordinary snapshot once its candidate is outbid.
        env.push(Effect::WantsSnapshotTurn(self.priority(replica, env.view())));
    }

    fn outgoing_to(&mut self, to: Member) -> Option<&mut Outgoing> {
        self.outgoing.iter_mut().find(|outgoing| outgoing.to == to)
    }
}

impl Outgoing {
    fn is_offer_due(&self) -> bool {
        self.offer.is_none() && (self.is_awaited || self.has_turn)
    }

    fn wants_turn(&self) -> bool {
        !self.wanted.is_empty() && !self.has_turn
    }

    /// Whether it waits for its turn or its disk here, or its receiver was heard from within
    /// `patience`.
    fn is_alive(&self, patience: Duration, now: Instant) -> bool {
        self.offer.as_ref().is_none_or(|offer| offer.released.is_some())
            || !self.wanted.is_empty()
            || now - self.active_at < patience
    }

    /// Whether it goes to a member, and not to a learner or a candidate.
    fn fills(&self, replica: &Replica) -> bool {
        replica.leader().is_some_and(|leader| leader.configuration().holds_data(self.to))
    }

    /// Whether it goes to the candidate that this node has promised, which cannot lead without it.
    fn is_fetch(&self, promised: Ballot) -> bool {
        self.ballot == promised && promised.candidate == self.to && promised.hop == 0
    }

    fn take_turn(&mut self, estimate: usize, env: &mut Env) {
        env.push(Effect::SnapshotCharge(estimate.saturating_sub(self.prepaid)));
        (self.has_turn, self.prepaid) = (true, self.prepaid.max(estimate));
    }

    fn pay(&mut self, bytes: usize, env: &mut Env) {
        env.push(Effect::SnapshotCharge(bytes.saturating_sub(self.prepaid)));
        self.prepaid = self.prepaid.saturating_sub(bytes);
    }

    /// Sends a released head, unless the pages that go with it are being read.
    fn send_head(&mut self, env: &mut Env) {
        let Some(offer) = self.offer.as_mut().filter(|it| it.released.is_some()) else { return };
        let inline = if offer.pages.len() <= INLINE_PAGES { offer.piece_pages() } else { 0 };
        let Some(mut pages) = env.read_pages(offer.pages.iter().take(inline)) else { return };
        let snapshot = offer.released.take().expect("it was just seen");
        let bytes = cut_to_piece(&mut pages, snapshot.image.len());
        let lane = if self.is_awaited && bytes < PIECE_BYTES { Lane::Commit } else { Lane::Bulk };
        self.active_at = env.now();
        env.push(Effect::SnapshotSent(bytes));
        env.send_snapshot_step(self.to.node, lane, SnapshotStep::Offer { snapshot, pages });
    }

    fn begin_piece(&mut self, env: &mut Env) {
        let offer = self.offer.as_ref().expect("only offered pages are wanted");
        let estimate = offer.size * self.wanted.len() / offer.pages.len();
        self.take_turn(estimate.min(PIECE_BYTES), env);
        self.send_piece(env);
    }

    /// Uses its turn, unless it has none or the piece is being read. Returns whether it did.
    fn send_piece(&mut self, env: &mut Env) -> bool {
        let Some(offer) = self.offer.as_ref().filter(|_| self.has_turn) else { return false };
        let Some(mut pages) = env.read_pages(self.wanted.iter().take(offer.piece_pages())) else {
            return false;
        };
        let (bytes, now) = (cut_to_piece(&mut pages, 0), env.now());
        self.in_flight.extend(self.wanted.drain(..pages.len()).map(|page| (now, page)));
        (self.has_turn, self.active_at, self.served_at) = (false, now, now);
        self.pay(bytes, env);
        env.push(Effect::SnapshotSent(bytes));
        env.send_snapshot_step(self.to.node, Lane::Bulk, SnapshotStep::Pages(pages));
        true
    }
}

impl Offer {
    fn piece_pages(&self) -> usize {
        pages_to_read(PIECE_BYTES, self.size, self.pages.len())
    }
}

/// Drops the pages after the one that fills a message which has `bytes` already. Returns its size.
fn cut_to_piece(pages: &mut Vec<Bytes>, mut bytes: usize) -> usize {
    pages.retain(|page| {
        let has_room = bytes < PIECE_BYTES;
        bytes += if has_room { page.len() } else { 0 };
        has_room
    });
    bytes
}
