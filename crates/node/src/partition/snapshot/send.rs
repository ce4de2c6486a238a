//! The sender's side: offers a snapshot, and sends the pages that are asked for, at the
//! node's pace.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use edgeward_paxos::{Ballot, Member, PartitionId, Replica, Snapshot};
use edgeward_store::PageId;

use super::{GIVE_UP_AFTER, RETRY_AFTER, WINDOW_PAGES, read_page};
use crate::Instant;
use crate::context::{Context, Priority};
use crate::disk::Key;
use crate::frame::{Lane, PeerMessage, SnapshotStep};
use crate::partition::Partition;

/// A state of up to this many pages goes with its offer, in one message.
const INLINE_PAGES: usize = 16;
/// Pages are sent in pieces of about this size.
const PIECE_BYTES: usize = 256 << 10;
/// What a snapshot is charged besides its bytes, for the work at both ends.
const OVERHEAD_BYTES: usize = 8 << 10;
/// Half of the time after which a receiver that gets nothing gives up.
const LONGEST_YIELD: Duration = GIVE_UP_AFTER.saturating_mul(2);

pub(super) struct Outgoing {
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
    /// When it began, or was last sent a piece.
    served_at: Instant,
}

impl Partition {
    /// Its turn in the node's queue of snapshots. Its receivers take turns too, but members go
    /// first: the partition is exposed until they are whole. The others get enough not to give up.
    pub(crate) fn send_snapshots(&mut self, line: Priority, cx: &mut Context) {
        self.in_snapshot_queue.leave(line);
        let Some(snapshots) = &mut self.snapshots else { return };
        let is_waiting = |it: &Outgoing| !it.wanted.is_empty();
        let goes_first = |it: &Outgoing| {
            is_waiting(it) && (it.fills(&self.replica) || cx.now() - it.served_at > LONGEST_YIELD)
        };
        let first = snapshots.outgoing.iter().position(goes_first);
        if let Some(at) = first.or_else(|| snapshots.outgoing.iter().position(is_waiting)) {
            snapshots.outgoing.rotate_left(at + 1);
            let has_more = snapshots.outgoing.iter().rev().skip(1).any(is_waiting);
            let outgoing = snapshots.outgoing.last_mut().expect("just found");
            outgoing.send_piece(self.replica.id(), cx);
            if has_more || !outgoing.wanted.is_empty() {
                self.queue_snapshots(cx);
            }
        }
        self.make_offers(|_| true, cx);
    }

    /// Its turn in the node's queue of snapshots that candidates wait for.
    pub(crate) fn send_fetched(&mut self, cx: &mut Context) {
        let (id, promised) = (self.id(), self.replica.acceptor().promised());
        self.in_fetched = false;
        let Some(snapshots) = &mut self.snapshots else { return };
        let is_due = |it: &&mut Outgoing| it.is_fetch(promised) && !it.wanted.is_empty();
        if let Some(outgoing) = snapshots.outgoing.iter_mut().find(is_due) {
            outgoing.send_piece(id, cx);
            self.queue_for_fetch(cx);
        }
    }

    /// Sends a snapshot that has come through the outbox, with its pages if they are few.
    pub(crate) fn offer(&mut self, to: Member, snapshot: Box<Snapshot>, cx: &mut Context) {
        let id = self.id();
        let Some(Outgoing { pages: Some(ids), is_urgent, .. }) = self.outgoing_to(to) else {
            return;
        };
        let (mut pages, mut bytes) = (Vec::new(), snapshot.image.len());
        for page in ids.iter().filter(|_| ids.len() <= INLINE_PAGES) {
            if bytes >= PIECE_BYTES {
                break;
            }
            let Some(page) = read_page(Key::Page(id, *page), cx) else { return };
            bytes += page.len();
            pages.push(page);
        }
        let lane = if *is_urgent && bytes < PIECE_BYTES { Lane::Commit } else { Lane::Bulk };
        cx.totals.snapshot_bytes += bytes as u64;
        cx.peers.send(
            to.node,
            lane,
            PeerMessage::SnapshotStep(id, Box::new(SnapshotStep::Offer { snapshot, pages })),
        );
    }

    pub(in crate::partition) fn want_snapshot(
        &mut self,
        to: Member,
        ballot: Ballot,
        cx: &mut Context,
    ) {
        let now = cx.now();
        let patience = RETRY_AFTER + cx.timeout_margin(&[to]) + cx.peers.round_trip(to.node) * 2;
        let is_under_way = |it: &&mut Outgoing| {
            let is_queued = it.pages.is_none() || !it.wanted.is_empty();
            it.ballot == ballot && (is_queued || now - it.active_at < patience)
        };
        if self.outgoing_to(to).filter(is_under_way).is_some() {
            return;
        }
        let is_urgent = self.is_snapshot_awaited();
        let outgoing = &mut self.snapshots.get_or_insert_default().outgoing;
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
            served_at: now,
        });
        if is_urgent {
            self.flush_soon(cx);
        } else {
            self.queue_snapshots(cx);
        }
        self.wake(now + GIVE_UP_AFTER, cx);
    }

    /// Whether `member` is a candidate that waits for a snapshot from this node.
    pub(in crate::partition) fn is_sending_fetch_to(&self, member: Member) -> bool {
        let promised = self.replica.acceptor().promised();
        let mut outgoing = self.snapshots.iter().flat_map(|snapshots| &snapshots.outgoing);
        outgoing.any(|it| it.to == member && it.is_fetch(promised))
    }

    pub(in crate::partition) fn make_urgent_offers(&mut self, cx: &mut Context) {
        if self.snapshots.is_some() {
            self.make_offers(|outgoing| outgoing.is_urgent, cx);
        }
    }

    /// Moves its waiting snapshots ahead, if a disk was lost since they joined their line.
    pub(in crate::partition) fn hasten_snapshots(&mut self, cx: &mut Context) {
        if self.snapshots.is_some() && self.in_snapshot_queue.is_waiting() {
            self.queue_snapshots(cx);
        }
    }

    pub(in crate::partition) fn cancel_outgoing_snapshots(&mut self) {
        if let Some(snapshots) = &mut self.snapshots {
            snapshots.outgoing.clear();
        }
    }

    /// Stops sending snapshots to nodes that are no longer the leader's learners.
    pub(in crate::partition) fn cancel_unwanted_snapshots(&mut self) {
        if let (Some(snapshots), Some(leader)) = (&mut self.snapshots, self.replica.leader()) {
            snapshots.outgoing.retain(|outgoing| leader.sends_to(outgoing.to));
        }
    }

    pub(super) fn handle_want(
        &mut self,
        from: Member,
        pages: Vec<PageId>,
        asked_us: u64,
        cx: &mut Context,
    ) {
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
        // Also a fetch, which is an ordinary snapshot once its candidate has been outbid.
        self.queue_snapshots(cx);
    }

    fn make_offers(&mut self, is_due: impl Fn(&Outgoing) -> bool, cx: &mut Context) {
        let is_due = |outgoing: &Outgoing| outgoing.pages.is_none() && is_due(outgoing);
        if !self.snapshots.as_ref().is_some_and(|it| it.outgoing.iter().any(is_due)) {
            return;
        }
        let Some((head, pages, size)) = self.sealed_state(cx) else { return };
        let snapshots = self.snapshots.as_mut().expect("it has an outgoing snapshot");
        for outgoing in snapshots.outgoing.iter_mut().filter(|it| is_due(it)) {
            (outgoing.pages, outgoing.active_at) =
                (Some(pages.iter().copied().collect()), cx.now());
            self.replica.send_snapshot(outgoing.to, outgoing.ballot, head.clone(), &mut cx.outbox);
            if !outgoing.is_urgent {
                // Pages that do not go with the offer are charged for when they are sent.
                let inline = if pages.len() <= INLINE_PAGES { size.min(PIECE_BYTES) } else { 0 };
                let bytes = OVERHEAD_BYTES + inline;
                cx.snapshot_pacer.book(cx.now(), time_to_send(bytes, cx));
            }
        }
    }

    /// Saves the state, so that its pages can be read back one by one while it goes on changing.
    fn sealed_state(&mut self, cx: &mut Context) -> Option<(Bytes, Vec<PageId>, usize)> {
        self.save(cx);
        self.with_state(cx, |state, _| {
            Ok((state.seal().head, state.page_ids(), state.snapshot_bytes() as usize))
        })
    }

    fn queue_snapshots(&mut self, cx: &mut Context) {
        let is_member = |it: &Outgoing| it.fills(&self.replica);
        let fills = self.snapshots.as_ref().is_some_and(|it| it.outgoing.iter().any(is_member));
        let line =
            self.priority(cx).max(if fills { Priority::Unfilled } else { Priority::Routine });
        let places = &mut self.in_snapshot_queue;
        cx.snapshot_queue.join(line, self.index, places, cx.now());
    }

    fn queue_for_fetch(&mut self, cx: &mut Context) {
        if !std::mem::replace(&mut self.in_fetched, true) {
            cx.fetched.push_back(self.index);
        }
    }

    fn outgoing_to(&mut self, to: Member) -> Option<&mut Outgoing> {
        self.snapshots.as_mut()?.outgoing.iter_mut().find(|outgoing| outgoing.to == to)
    }
}

impl Outgoing {
    /// Whether it still waits for its turn here, or its receiver has been heard from lately.
    pub(super) fn is_alive(&self, now: Instant) -> bool {
        self.pages.is_none() || !self.wanted.is_empty() || now - self.active_at < GIVE_UP_AFTER
    }

    /// Whether it goes to a member, and not to a learner or to a candidate.
    fn fills(&self, replica: &Replica) -> bool {
        replica.leader().is_some_and(|leader| leader.configuration().holds_data(self.to))
    }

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
        (self.active_at, self.served_at) = (cx.now(), cx.now());
        charge(bytes, cx);
        let message = PeerMessage::SnapshotStep(id, Box::new(SnapshotStep::Pages(pages)));
        cx.peers.send(self.to.node, Lane::Bulk, message);
    }
}

fn charge(bytes: usize, cx: &mut Context) {
    cx.totals.snapshot_bytes += bytes as u64;
    cx.snapshot_pacer.book(cx.now(), time_to_send(bytes, cx));
}

fn time_to_send(bytes: usize, cx: &Context) -> Duration {
    Duration::from_micros(bytes as u64 * 1_000_000 / cx.settings.snapshot_bytes_per_second)
}
