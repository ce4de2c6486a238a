//! The sender's side of a snapshot: it offers the head, and sends the pages that are asked for, one
//! piece in each turn that the shard gives it.
//!
//! **Nothing leaves without a turn, and all that leaves is charged to the line that gave the turn.** A repeated offer
//! brings no pages, unless they are very few, since most repeats are of offers that did arrive.
//!
//! A turn may have to wait for the disk. It is charged to the rates when it is given, by an
//! estimate, so that the shard does not give out turns faster than their pieces may leave. Only one
//! piece is read for each receiver at a time, and it leaves as soon as it has been read.

use std::collections::{BTreeSet, VecDeque};

use bytes::Bytes;
use edgeward_cluster::{Instant, Limits, View};
use edgeward_paxos::{Ballot, Leader, Member, Replica, Slot, Snapshot};
use edgeward_schema::{Lane, SnapshotStep};
use edgeward_store::PageId;
use edgeward_topology::NodeId;

use super::slices::Head;
use super::timing::{CHECK_EVERY, OVERHEAD_BYTES, SENDER_GIVES_UP, pages_to_read};
use crate::effect::{Effect, Haste, Line, Rank};
use crate::env::Env;
use crate::priority::Priority;

/// A partition is in use once it has committed so many slots while its snapshot waited. An election takes fewer.
const SLOTS_IN_USE: u64 = 4;

/// The snapshots that a partition is sending, at most one to each node.
#[derive(Default)]
pub(crate) struct Sender {
    outgoing: Vec<Outgoing>,
}

struct Outgoing {
    to: Member,
    ballot: Ballot,
    /// Whether a client or an election waits for it.
    is_awaited: bool,
    /// When it was first wanted, which gives its place among those of its rank, and what was committed by then.
    since: (Instant, Slot),
    /// How many snapshots in a row have arrived too late, since the log had moved on meanwhile.
    outrun: u8,
    /// `None` until it has been offered.
    offer: Option<Offer>,
    turn: Option<Turn>,
    wanted: VecDeque<PageId>,
    /// When the receiver asked for those, by its own clock.
    asked_us: u64,
    active_at: Instant,
    /// How it last joined the shard's queue, if it ever has.
    place: Option<(Line, Rank)>,
}

/// The last turn that a snapshot was given.
#[derive(Clone, Copy)]
struct Turn {
    line: Line,
    /// Whether it has yet to be used, because it waits for the disk.
    is_unused: bool,
    /// What has been charged for bytes that have not left yet.
    prepaid: usize,
}

/// The sealed state that a receiver is being sent. Its pages stay in the engine meanwhile.
struct Offer {
    pages: BTreeSet<PageId>,
    size: usize,
    /// The last slot that it includes.
    through: Slot,
    /// By which its snapshot is told from that of an earlier offer, which the outbox may still hold.
    image: Bytes,
    /// `None` until the outbox releases it.
    head: Option<Head>,
    /// Whether the head is to be sent, once the pages that go with it have been read.
    is_head_due: bool,
    /// Whether a first piece goes with it.
    brings_pages: bool,
    has_left: bool,
    /// Whether the head may have been lost, and is to be sent again in the next turn.
    must_repeat: bool,
    /// The run of the receiver that has asked for pages, if any has.
    answered_by: Option<u32>,
}

impl Sender {
    /// Lets the offer to the line's node be made, or sends that one piece. The state takes about `size` bytes.
    pub(crate) fn on_turn(&mut self, line: Line, replica: &Replica, size: usize, env: &mut Env) {
        self.forget(|it| it.is_over(replica), env);
        let is_its = |it: &&mut Outgoing| it.to.node == line.to && it.wants_turn();
        let Some(outgoing) = self.outgoing.iter_mut().find(is_its) else { return };
        let (piece, is_express) = (env.limits().piece_bytes, line.haste == Haste::Express);
        match &outgoing.offer {
            None if is_express => {
                outgoing.take_turn(line, if size <= piece { size } else { OVERHEAD_BYTES }, env);
            }
            None => {
                // The size may be twice too much.
                outgoing.take_turn(line, (size / 2).min(piece), env);
                outgoing.charge(OVERHEAD_BYTES, env);
            }
            Some(offer) if offer.must_repeat => outgoing.repeat_offer(line, replica, env),
            // Its offer has been answered since it joined that line.
            Some(_) if is_express => outgoing.ask_for_turn(replica, env),
            Some(offer) => {
                let pages = outgoing.wanted.len().min(offer.piece_pages(env.limits()));
                let slice = offer.slice(outgoing.wanted.front()).map(Bytes::len);
                let estimate = slice.unwrap_or_else(|| offer.size * pages / offer.pages.len());
                outgoing.take_turn(line, estimate, env);
                outgoing.send_piece(replica, env);
            }
        }
    }

    /// Sends a head that the outbox has released, with its pages if they are few.
    pub(crate) fn on_released(&mut self, to: Member, snapshot: Box<Snapshot>, env: &mut Env) {
        if let Some(outgoing) = self.outgoing_to(to).filter(|it| it.ballot == snapshot.ballot)
            && let Some(offer) = &mut outgoing.offer
            && (offer.through, &offer.image) == (snapshot.chosen.through, &snapshot.image)
        {
            let slices_heads = env.view().catalog().level.slices_heads();
            let most_bytes = if slices_heads { env.limits().piece_bytes } else { usize::MAX };
            (offer.head, offer.is_head_due) = (Some(Head::new(snapshot, most_bytes)), true);
            outgoing.send_head(env);
        }
    }

    /// A client now waits for the snapshot to `to`, which may be queued behind all that `to` missed.
    pub(crate) fn hurry(&mut self, to: NodeId, replica: &Replica, env: &mut Env) {
        for outgoing in self.outgoing.iter_mut().filter(|it| it.to.node == to && !it.is_awaited) {
            outgoing.is_awaited = true;
            outgoing.ask_for_turn(replica, env);
        }
    }

    /// A disk may have been lost since the snapshots were queued, or their ballot may have ended.
    pub(crate) fn on_sweep(&mut self, replica: &Replica, env: &mut Env) {
        let (promised, view) = (replica.acceptor().promised(), env.view());
        self.forget(|it| it.offer.is_none() && it.ballot < promised, env);
        let has_moved = |it: &&mut Outgoing| it.place != Some(it.place_now(replica, view));
        self.outgoing.iter_mut().filter(has_moved).for_each(|it| it.ask_for_turn(replica, env));
    }

    /// Sends the heads and the pieces that were waiting for the disk.
    pub(super) fn on_pages_read(&mut self, replica: &Replica, env: &mut Env) {
        for outgoing in &mut self.outgoing {
            outgoing.send_head(env);
            outgoing.send_piece(replica, env);
        }
    }

    /// Repeats the offers that these peers have not answered, or have forgotten in a restart. A
    /// receiver that has answered asks again for lost pieces by itself.
    pub(super) fn on_lost(&mut self, peers: &[NodeId], replica: &Replica, env: &mut Env) {
        self.forget(|it| it.is_over(replica), env);
        for outgoing in self.outgoing.iter_mut().filter(|it| !it.has_arrived(replica)) {
            let Some(offer) = &mut outgoing.offer else { continue };
            let run_id = env.view().peers().run_id(outgoing.to.node);
            let is_answered = offer.answered_by.is_some() && offer.answered_by == run_id;
            if peers.contains(&outgoing.to.node) && offer.has_left && !is_answered {
                offer.must_repeat = true;
                outgoing.ask_for_turn(replica, env);
            }
            env.push(Effect::AwaitsAnswers);
        }
    }

    pub(super) fn is_empty(&self) -> bool {
        self.outgoing.is_empty()
    }

    pub(super) fn has_offers(&self) -> bool {
        self.outgoing.iter().any(|outgoing| outgoing.offer.is_some())
    }

    pub(super) fn has_offered(&self, page: PageId) -> bool {
        self.outgoing.iter().flat_map(|it| &it.offer).any(|offer| offer.pages.contains(&page))
    }

    pub(super) fn is_filling(&self, member: Member, replica: &Replica) -> bool {
        self.outgoing.iter().any(|it| it.to == member && !it.has_arrived(replica))
    }

    pub(super) fn is_in_line(&self, member: Member) -> bool {
        self.outgoing.iter().any(|it| it.to == member && it.offer.is_none() && it.wants_turn())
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
        let now = (env.now(), replica.acceptor().log().commit());
        let (since, outrun) = match self.outgoing_to(to) {
            None => (now, 0),
            Some(last) if last.has_arrived(replica) => (now, last.outrun.saturating_add(1)),
            Some(last) if last.ballot == ballot => return,
            Some(last) => (last.since, last.outrun),
        };
        let mut new = Outgoing {
            to,
            ballot,
            is_awaited,
            since,
            outrun,
            offer: None,
            turn: None,
            wanted: VecDeque::new(),
            asked_us: 0,
            active_at: env.now(),
            place: None,
        };
        new.ask_for_turn(replica, env);
        self.outgoing.retain(|other| other.to.node != to.node);
        self.outgoing.push(new);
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
            let turn = outgoing.turn.expect("it is due only in a turn");
            // An express turn is for what was known to be small. It may have grown a little since.
            let is_covered =
                turn.line.haste != Haste::Express || size <= (2 * turn.prepaid).max(OVERHEAD_BYTES);
            let brings_pages = is_covered && pages.len() <= env.limits().inline_pages;
            let piece = env.limits().piece_bytes;
            outgoing.offer = Some(Offer {
                pages: pages.iter().copied().collect(),
                size,
                through: replica.acceptor().log().commit(),
                image: head.clone(),
                head: None,
                is_head_due: false,
                brings_pages,
                has_left: false,
                must_repeat: false,
                answered_by: None,
            });
            env.wake(env.now() + CHECK_EVERY);
            outgoing.take_turn(turn.line, if brings_pages { size.min(piece) } else { 0 }, env);
            outgoing.end_turn(env);
            replica.send_snapshot(outgoing.to, outgoing.ballot, head.clone(), env.outbox());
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
        let Some(outgoing) = self.outgoing_to(from) else { return };
        // A question that has been overtaken names pages that have arrived since.
        let Some(offer) = outgoing.offer.as_mut().filter(|_| asked_us >= outgoing.asked_us) else {
            return;
        };
        let is_first = offer.answered_by.is_none();
        offer.must_repeat = false;
        offer.answered_by = env.view().peers().run_id(from.node);
        let pages = pages.into_iter().take(env.limits().window_pages);
        outgoing.wanted = pages
            .filter(|it| offer.pages.contains(it) || offer.slice(Some(it)).is_some())
            .collect();
        (outgoing.asked_us, outgoing.active_at) = (asked_us, env.now());
        // The offer's turn has paid for a first piece, unless that went with the offer.
        if let Some(turn) = outgoing.turn.as_mut().filter(|it| it.line.haste != Haste::Express) {
            turn.is_unused |= is_first && turn.prepaid > 0 && !outgoing.wanted.is_empty();
        }
        outgoing.ask_for_turn(replica, env);
        // The piece that was being read may have become another.
        outgoing.send_piece(replica, env);
    }

    pub(super) fn retain(&mut self, keep: impl Fn(Member) -> bool) {
        self.outgoing.retain(|outgoing| keep(outgoing.to));
    }

    pub(super) fn forget_silent_receivers(&mut self, view: View) -> Vec<NodeId> {
        self.outgoing.extract_if(.., |it| it.is_silent(view)).map(|it| it.to.node).collect()
    }

    fn forget(&mut self, is_useless: impl Fn(&Outgoing) -> bool, env: &mut Env) {
        if self.outgoing.extract_if(.., |it| is_useless(it)).count() > 0 {
            env.wake_now();
        }
    }

    fn outgoing_to(&mut self, to: Member) -> Option<&mut Outgoing> {
        self.outgoing.iter_mut().find(|outgoing| outgoing.to == to)
    }
}

impl Outgoing {
    fn is_offer_due(&self) -> bool {
        self.offer.is_none() && self.has_turn()
    }

    fn has_turn(&self) -> bool {
        self.turn.is_some_and(|it| it.is_unused)
    }

    fn is_head_next(&self) -> bool {
        self.offer.as_ref().is_none_or(|it| it.must_repeat)
    }

    fn wants_turn(&self) -> bool {
        !self.has_turn() && (!self.wanted.is_empty() || self.is_head_next())
    }

    /// Whether this node has stopped leading the ballot, or the candidate that it was for has begun to.
    fn is_over(&self, replica: &Replica) -> bool {
        replica.leader().is_none() && self.ballot <= replica.acceptor().log().stamp()
    }

    /// Whether its receiver has voted for all that was offered.
    fn has_arrived(&self, replica: &Replica) -> bool {
        let offered = replica.leader().zip(self.offer.as_ref());
        offered.is_some_and(|(leader, offer)| leader.holds(self.to, offer.through))
    }

    /// Whether it has long stood still, and not because it waits for its turn or its disk here.
    fn is_silent(&self, view: View) -> bool {
        self.offer.as_ref().is_some_and(|offer| !offer.is_head_due)
            && (self.wanted.is_empty() || !view.is_up(self.to))
            && view.now() - self.active_at >= SENDER_GIVES_UP
    }

    /// Whether it goes to the candidate that this node has promised, which cannot lead without it.
    fn is_fetch(&self, promised: Ballot) -> bool {
        self.ballot == promised && promised.candidate == self.to && promised.hop == 0
    }

    fn place_now(&self, replica: &Replica, view: View) -> (Line, Rank) {
        let is_member = replica.leader().is_some_and(|it| it.configuration().holds_data(self.to));
        // A repair may replace a lost disk before its snapshot has arrived. No intent names that disk
        // afterwards, but the partition is still short of a copy, unless it had nothing to inherit.
        let is_empty = |it: &Leader| it.inherited() > Slot(0) && !it.holds(self.to, Slot(1));
        let is_refill = is_member && replica.leader().is_some_and(is_empty);
        let least = if is_refill { Priority::DiskLost } else { Priority::Routine };
        let is_in_use = replica.acceptor().log().commit() >= Slot(self.since.1.0 + SLOTS_IN_USE);
        // A partition that takes writes faster than any snapshot travels must not hold up the others.
        let (priority, is_in_use) = match self.outrun {
            _ if self.holds_up(replica, view) => (Priority::Critical, is_in_use),
            0 | 1 => (Priority::of(replica.acceptor().intents(), view).max(least), is_in_use),
            _ => (Priority::Routine, false),
        };
        let rank = match self.is_fetch(replica.acceptor().promised()) {
            true => Rank::Candidate,
            false => Rank::Follower { priority, is_member, is_in_use },
        };
        let haste = match self.is_awaited {
            true if self.is_head_next() => Haste::Express,
            true => Haste::Awaited,
            false => Haste::None,
        };
        (Line { to: self.to.node, haste }, rank)
    }

    /// Whether its receiver's group has no majority without it. Writes then pile up in the receiver's
    /// memory, until it drops them and the partition stands still.
    fn holds_up(&self, replica: &Replica, view: View) -> bool {
        let needs_it = |group: &[Member]| {
            let others = group.iter().filter(|it| **it != self.to && view.is_up(**it));
            group.contains(&self.to) && group.len() > 1 && 2 * others.count() < group.len()
        };
        replica.leader().is_some_and(|it| it.configuration().data_groups().any(needs_it))
    }

    fn ask_for_turn(&mut self, replica: &Replica, env: &mut Env) {
        if self.wants_turn() {
            let (line, rank) = *self.place.insert(self.place_now(replica, env.view()));
            env.push(Effect::WantsSnapshotTurn(line, rank, self.since.0));
        }
    }

    /// A snapshot that follows one which came too late mostly stands in for Accepts, which need no grant. If it were
    /// charged in full, a partition that is written faster than the grant could never catch up.
    fn charge(&self, bytes: usize, env: &mut Env) {
        if let Some(Turn { line, .. }) = self.turn.filter(|_| bytes > 0) {
            let granted = bytes >> (2 * self.outrun.min(3));
            env.push(Effect::SnapshotCharge { line, bytes, granted });
        }
    }

    fn take_turn(&mut self, line: Line, estimate: usize, env: &mut Env) {
        let prepaid = self.turn.filter(|it| it.line == line).map_or(0, |it| it.prepaid);
        self.turn = Some(Turn { line, is_unused: true, prepaid: prepaid.max(estimate) });
        self.charge(estimate.saturating_sub(prepaid), env);
    }

    fn end_turn(&mut self, env: &mut Env) {
        self.turn.iter_mut().for_each(|turn| turn.is_unused = false);
        self.active_at = env.now();
    }

    /// The one way out, so that no byte goes uncharged.
    fn send(&mut self, step: SnapshotStep, bytes: usize, env: &mut Env) {
        let turn = self.turn.as_mut().expect("nothing is sent without a turn");
        let unpaid = bytes.saturating_sub(turn.prepaid);
        turn.prepaid = turn.prepaid.saturating_sub(bytes);
        // What is granted stays in the lane of the marks that measure it.
        let is_express = turn.line.haste == Haste::Express && bytes < env.limits().piece_bytes;
        self.charge(unpaid, env);
        env.push(Effect::SnapshotSent(bytes));
        let lane = if is_express { Lane::Commit } else { Lane::Bulk };
        env.send_snapshot_step(self.to.node, lane, step);
    }

    /// Sends the head again, unless the receiver has voted for the snapshot meanwhile.
    fn repeat_offer(&mut self, line: Line, replica: &Replica, env: &mut Env) {
        let has_arrived = self.has_arrived(replica);
        let offer = self.offer.as_mut().expect("only an offer is repeated");
        offer.must_repeat = false;
        if !has_arrived {
            offer.is_head_due = true;
            offer.brings_pages &= offer.size <= OVERHEAD_BYTES;
            self.turn = Some(Turn { line, is_unused: false, prepaid: 0 });
            self.charge(OVERHEAD_BYTES, env);
            self.send_head(env);
        }
        self.ask_for_turn(replica, env);
    }

    /// Sends a head that is due, unless the pages that go with it are being read.
    fn send_head(&mut self, env: &mut Env) {
        let Some(offer) = self.offer.as_mut().filter(|it| it.is_head_due) else { return };
        let Some((step, bytes)) = offer.first_step(env) else { return };
        if !offer.has_left {
            self.active_at = env.now();
        }
        // A receiver that has restarted has another clock.
        (offer.is_head_due, offer.has_left, self.asked_us) = (false, true, 0);
        env.push(Effect::AwaitsAnswers);
        self.send(step, bytes, env);
    }

    /// Uses its turn and asks for the next, unless it has none or the piece is being read.
    fn send_piece(&mut self, replica: &Replica, env: &mut Env) {
        let Some(offer) = self.offer.as_ref().filter(|_| self.has_turn()) else { return };
        let pages = self.wanted.iter().take_while(|it| offer.pages.contains(it));
        let slice = offer.slice(self.wanted.front()).map(|it| vec![it.clone()]);
        let read = || env.read_pages(pages.take(offer.piece_pages(env.limits())));
        let Some(mut pages) = slice.or_else(read) else { return };
        let bytes = cut_to_piece(&mut pages, 0, env.limits());
        self.wanted.drain(..pages.len());
        self.end_turn(env);
        self.send(SnapshotStep::Pages(pages), bytes, env);
        self.ask_for_turn(replica, env);
    }
}

impl Offer {
    /// The message that offers it, and its size. `None` while the pages that go with that are being read.
    fn first_step(&self, env: &mut Env) -> Option<(SnapshotStep, usize)> {
        let head = self.head.as_ref().expect("it is due only once it has been released");
        let (snapshot, slices) = head.offered();
        if let Some(slices) = slices {
            let bytes = size_of_val(&slices[..]);
            return Some((SnapshotStep::Outline { snapshot, slices }, bytes));
        }
        let inline = if self.brings_pages { self.piece_pages(env.limits()) } else { 0 };
        let mut pages = env.read_pages(self.pages.iter().take(inline))?;
        let bytes = cut_to_piece(&mut pages, snapshot.image.len(), env.limits());
        Some((SnapshotStep::Offer { snapshot, pages }, bytes))
    }

    fn slice(&self, id: Option<&PageId>) -> Option<&Bytes> {
        self.head.as_ref()?.slice(id?)
    }

    fn piece_pages(&self, limits: &Limits) -> usize {
        pages_to_read(limits.piece_bytes, self.size, self.pages.len())
    }
}

/// Drops the pages after the one that fills a message which has `bytes` already. Returns its size.
fn cut_to_piece(pages: &mut Vec<Bytes>, mut bytes: usize, limits: &Limits) -> usize {
    pages.retain(|page| {
        let has_room = bytes < limits.piece_bytes;
        bytes += if has_room { page.len() } else { 0 };
        has_room
    });
    bytes
}
