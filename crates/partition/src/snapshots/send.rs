//! The sender's side of a snapshot: it offers the head, and sends the pages that are asked for, one
//! piece in each turn that the shard gives it.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use edgeward_cluster::{Instant, View};
use edgeward_paxos::{Ballot, Member, Replica, Snapshot};
use edgeward_schema::{Lane, SnapshotStep};
use edgeward_store::PageId;

use super::timing::{RECEIVER_GIVES_UP, RETRY_AFTER, SENDER_GIVES_UP, WINDOW_PAGES};
use crate::effect::Effect;
use crate::env::{Env, Item};
use crate::priority::Priority;

/// A state of up to this many pages goes with its offer, in one message.
const INLINE_PAGES: usize = 16;
/// Pages are sent in pieces of about this size.
const PIECE_BYTES: usize = 256 << 10;
/// What a snapshot is charged besides its bytes, for the work at both ends.
const OVERHEAD_BYTES: usize = 8 << 10;
/// A receiver is passed over for no longer than this, so that it does not give up.
const LONGEST_YIELD: Duration = RECEIVER_GIVES_UP.checked_div(2).expect("two is not zero");

/// Which of the wanted snapshots to offer.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Offers {
    /// Only those that a client or an election waits for, which need no turn.
    Awaited,
    All,
}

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

impl Sender {
    /// Sends one piece. The receivers take turns, but members go first, because the partition is
    /// exposed until they have its state. The others get enough not to give up.
    pub(crate) fn on_turn(&mut self, replica: &Replica, env: &mut Env) {
        let goes_first = |it: &Outgoing| {
            it.is_waiting() && (it.fills(replica) || env.now() - it.served_at > LONGEST_YIELD)
        };
        let first = self.outgoing.iter().position(goes_first);
        let Some(at) = first.or_else(|| self.outgoing.iter().position(Outgoing::is_waiting)) else {
            return;
        };
        self.outgoing[at].send_piece(env);
        self.outgoing.rotate_left(at + 1);
        if self.outgoing.iter().any(Outgoing::is_waiting) {
            env.push(Effect::WantsSnapshotTurn(self.priority(replica, env.view())));
        }
    }

    /// Sends one piece to the candidate that is fetching a snapshot.
    pub(crate) fn on_fetch_turn(&mut self, promised: Ballot, env: &mut Env) {
        let is_due = |it: &&mut Outgoing| it.is_fetch(promised) && it.is_waiting();
        if let Some(outgoing) = self.outgoing.iter_mut().find(is_due) {
            outgoing.send_piece(env);
            env.push(Effect::WantsFetchTurn);
        }
    }

    /// Sends a head that the outbox has released, with its pages if they are few.
    pub(crate) fn on_released(&mut self, to: Member, snapshot: Box<Snapshot>, env: &mut Env) {
        let Some(Outgoing { pages: Some(ids), is_awaited, .. }) = self.outgoing_to(to) else {
            return;
        };
        let (mut pages, mut bytes) = (Vec::new(), snapshot.image.len());
        for id in ids.iter().filter(|_| ids.len() <= INLINE_PAGES) {
            if bytes >= PIECE_BYTES {
                break;
            }
            let Some(page) = env.read(Item::Page(*id)) else { return };
            bytes += page.len();
            pages.push(page);
        }
        let lane = if *is_awaited && bytes < PIECE_BYTES { Lane::Commit } else { Lane::Bulk };
        env.push(Effect::SnapshotSent(bytes));
        env.send_snapshot_step(to.node, lane, SnapshotStep::Offer { snapshot, pages });
    }

    /// The place of its next turn in the shard's queue.
    pub(crate) fn priority(&self, replica: &Replica, view: View) -> Priority {
        let fills = self.outgoing.iter().any(|it| it.fills(replica));
        let least = if fills { Priority::Unfilled } else { Priority::Routine };
        Priority::of(replica.acceptor().intents(), view).max(least)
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
            pages: None,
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

    pub(super) fn has_offers(&self, which: Offers) -> bool {
        self.outgoing.iter().any(|it| it.needs_offer(which))
    }

    pub(super) fn make_offers(
        &mut self,
        which: Offers,
        replica: &Replica,
        (head, pages, size): (&Bytes, &[PageId], usize),
        env: &mut Env,
    ) {
        for outgoing in self.outgoing.iter_mut().filter(|it| it.needs_offer(which)) {
            outgoing.pages = Some(pages.iter().copied().collect());
            outgoing.active_at = env.now();
            replica.send_snapshot(outgoing.to, outgoing.ballot, head.clone(), env.outbox());
            if !outgoing.is_awaited {
                // Pages that do not go with the offer are charged for when they are sent.
                let inline = if pages.len() <= INLINE_PAGES { size.min(PIECE_BYTES) } else { 0 };
                env.push(Effect::SnapshotCharge(OVERHEAD_BYTES + inline));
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
        let Some(offered) = outgoing.pages.as_ref().filter(|_| asked_us > outgoing.asked_us) else {
            return;
        };
        // So does a question that crossed a piece on its way.
        let flight = RETRY_AFTER / 2 + view.peers().round_trip(from.node);
        outgoing.in_flight.retain(|(left_at, _)| now - *left_at < flight);
        let is_in_flight = |page| outgoing.in_flight.iter().any(|(_, other)| *other == page);
        let pages = pages.into_iter().take(WINDOW_PAGES);
        outgoing.wanted = pages.filter(|it| offered.contains(it) && !is_in_flight(*it)).collect();
        (outgoing.asked_us, outgoing.active_at) = (asked_us, now);
        if outgoing.is_fetch(replica.acceptor().promised()) {
            env.push(Effect::WantsFetchTurn);
        }
        // A fetch joins this queue too. It is an ordinary snapshot once its candidate is outbid.
        env.push(Effect::WantsSnapshotTurn(self.priority(replica, view)));
    }

    pub(super) fn retain(&mut self, keep: impl Fn(Member) -> bool) {
        self.outgoing.retain(|outgoing| keep(outgoing.to));
    }

    pub(super) fn forget_silent_receivers(&mut self, now: Instant) {
        self.outgoing.retain(|outgoing| outgoing.is_alive(SENDER_GIVES_UP, now));
    }

    fn outgoing_to(&mut self, to: Member) -> Option<&mut Outgoing> {
        self.outgoing.iter_mut().find(|outgoing| outgoing.to == to)
    }
}

impl Outgoing {
    fn needs_offer(&self, which: Offers) -> bool {
        self.pages.is_none() && (self.is_awaited || which == Offers::All)
    }

    fn is_waiting(&self) -> bool {
        !self.wanted.is_empty()
    }

    /// Whether it waits for its turn here, or its receiver was heard from within `patience`.
    fn is_alive(&self, patience: Duration, now: Instant) -> bool {
        self.pages.is_none() || self.is_waiting() || now - self.active_at < patience
    }

    /// Whether it goes to a member, and not to a learner or a candidate.
    fn fills(&self, replica: &Replica) -> bool {
        replica.leader().is_some_and(|leader| leader.configuration().holds_data(self.to))
    }

    /// Whether it goes to the candidate that this node has promised, which cannot lead without it.
    fn is_fetch(&self, promised: Ballot) -> bool {
        self.ballot == promised && promised.candidate == self.to && promised.hop == 0
    }

    fn send_piece(&mut self, env: &mut Env) {
        let (mut pages, mut bytes) = (Vec::new(), 0);
        while let Some(id) = self.wanted.pop_front_if(|_| bytes < PIECE_BYTES) {
            let Some(page) = env.read(Item::Page(id)) else { return };
            self.in_flight.push_back((env.now(), id));
            bytes += page.len();
            pages.push(page);
        }
        (self.active_at, self.served_at) = (env.now(), env.now());
        env.push(Effect::SnapshotSent(bytes));
        env.push(Effect::SnapshotCharge(bytes));
        env.send_snapshot_step(self.to.node, Lane::Bulk, SnapshotStep::Pages(pages));
    }
}
