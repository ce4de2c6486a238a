//! Unpacks a peer's frame, and gives each message to the part of the node that it is for.

use edgeward_paxos::{Message, PartitionId};

use super::{MAX_ENGINE_BACKLOG, MAX_LOG_BACKLOG, Node};
use crate::context::ReplyTo;
use crate::disk::LogRecord;
use crate::frame::{
    Forward, Header, Health, IncarnationRecord, Outcome, PeerMessage, PreVote, PreVoteReply, Reply,
    Scrub, SnapshotStep,
};
use crate::peers::{Arrival, Route};
use crate::{Catalog, Event, Failure, Frame, Lane, Operation, Phase};

impl Node {
    pub(super) fn receive(&mut self, frame: Frame, route: Route) {
        let Frame { header, mut messages } = frame;
        let news = self.cx.peers.compare_incarnations(&header, &messages, self.cx.clock);
        self.save_incarnations(news);
        let arrival = self.cx.peers.handle_header(&header, route, self.cx.clock);
        // Before anything in the frame is counted: a vote must not be relied on unwitnessed.
        if self.cx.witnessed.see(&header) {
            self.cx.wal.push(&LogRecord::Witnessed(self.cx.witnessed.take_unsaved()));
        }
        if arrival == Arrival::Ignored && header.catalog_version < self.cx.catalog.version {
            self.cx.peers.tell_if_removed(header.from.node, &self.cx.catalog);
        }
        if arrival == Arrival::Ignored || self.cx.is_untrusted() {
            return;
        }
        self.cx.catalog_version_heard =
            self.cx.catalog_version_heard.max(Some(header.catalog_version));
        self.founding.on_header(&header);
        self.boot_check.handle_catalog_version(header.catalog_version, &self.cx);
        if header.catalog_version > self.cx.catalog.version {
            self.upkeep.want_catalog(header.from.node, &mut self.cx);
        }
        for message in messages.extract_if(.., |message| is_for_node(message)) {
            // A relayed frame holds no others, so none can go round in circles.
            if route == Route::Direct || !matches!(message, PeerMessage::Relay { .. }) {
                self.handle_peer_message(&header, arrival, message);
            }
        }
        self.put_off_surplus(&header, &mut messages);
        self.take_each(messages, |node, message| {
            node.handle_peer_message(&header, arrival, message)
        });
    }

    pub(super) fn save_incarnations(&mut self, news: Vec<IncarnationRecord>) {
        if self.cx.phase == Phase::Serving && news.iter().any(|it| it.member == self.cx.me) {
            self.cx.report(Event::Contested);
        }
        if !news.is_empty() {
            self.cx.wal.push(&LogRecord::Incarnations(news));
        }
    }

    /// Passes messages to `take` in order, having asked for their partitions' memory a
    /// little before.
    pub(super) fn take_each(
        &mut self,
        messages: Vec<PeerMessage>,
        mut take: impl FnMut(&mut Self, PeerMessage),
    ) {
        let find = |message: &PeerMessage| match message {
            PeerMessage::Paxos(id, _) => self.partitions.guess(*id),
            _ => None,
        };
        let indexes: Vec<_> = messages.iter().map(find).collect();
        let mut messages = messages.into_iter();
        for at in 0..indexes.len() {
            self.partitions.look_ahead(&indexes, at, |partition, later, step| {
                if let PeerMessage::Paxos(_, message) = &messages.as_slice()[later - at] {
                    partition.prefetch_for(message, step);
                }
            });
            take(self, messages.next().expect("there is an index for each"));
        }
    }

    pub(super) fn handle_peer_message(
        &mut self,
        header: &Header,
        arrival: Arrival,
        message: PeerMessage,
    ) {
        let (from, cx) = (header.from, &mut self.cx);
        match message {
            PeerMessage::WitnessWanted => {
                let (run_id, position) = (header.run_id, cx.witnessed.before(from, header.run_id));
                let unbroken_since = cx.witnessed.unbroken_since;
                cx.send(from.node, PeerMessage::Witness { run_id, position, unbroken_since });
            }
            PeerMessage::Witness { run_id, position, unbroken_since } if run_id == self.run_id => {
                self.boot_check.handle_witness(from, position, unbroken_since, cx);
            }
            PeerMessage::TimeRequest(asked_at_us) => {
                let reply = Box::new(cx.time.reply(asked_at_us, cx.clock));
                cx.send(from.node, PeerMessage::TimeReply { run_id: header.run_id, reply });
            }
            PeerMessage::TimeReply { run_id, reply } if run_id == self.run_id => {
                cx.time.handle_reply(from.node, *reply, cx.clock.instant);
            }
            PeerMessage::Witness { .. } | PeerMessage::TimeReply { .. } => {}
            PeerMessage::Relay { to, frame, .. } if to == cx.me.node => {
                Frame::decode(&frame).into_iter().for_each(|it| self.receive(it, Route::Relayed));
            }
            PeerMessage::Relay { to, lane, .. } if cx.zone_of(to) == Some(cx.zone) => {
                cx.peers.send(to, lane, message);
            }
            PeerMessage::Relay { to, lane, .. } if cx.is_near(from.node) => {
                cx.peers.pass_out(to, lane, message);
            }
            PeerMessage::Relay { .. } => {}
            PeerMessage::CatalogWanted => {
                let catalog = Box::new(Catalog::clone(&cx.catalog));
                cx.peers.send(from.node, Lane::Bulk, PeerMessage::Catalog(catalog));
            }
            PeerMessage::Catalog(catalog) => cx.adopt_catalog(*catalog),
            // It was taken in before the header.
            PeerMessage::Incarnations(_) => {}
            // It may speak for partitions that have been replaced.
            _ if cx.catalog.has_fenced_since(header.catalog_version, from.node) => {}
            // Served twice, a request could be refused once and applied once.
            PeerMessage::Forward(_) | PeerMessage::Reply(_) if arrival == Arrival::Repeated => {}
            PeerMessage::Forward(forward) => self.handle_forward(header, *forward),
            PeerMessage::Reply(reply) => self.router.handle_reply(from.node, *reply, cx),
            PeerMessage::Register(id, hint) => self.router.handle_register(id, *hint, cx),
            PeerMessage::There(id, hint) => self.router.handle_there(id, hint.map(|it| *it), cx),
            PeerMessage::Intents(id, intents) => {
                self.boot_check.handle_intents(id, *intents, &self.partitions);
            }
            // An unchecked or stalled disk must not vote, and a log that is behind must not grow.
            _ if self.upkeep.health() == Health::Unwell => {}
            _ if cx.is_untrusted() || cx.wal.backlog() > 4 * MAX_LOG_BACKLOG => {}
            // Other nodes' leaders do not feel this engine's backlog, so refusals cannot bound it.
            _ if cx.engine.unsaved_bytes() > 2 * MAX_ENGINE_BACKLOG => {}
            PeerMessage::SnapshotStep(id, _) | PeerMessage::Scrub(id, _)
                if self.must_wait(id, &message) =>
            {
                self.waiting.hold(id, Some(header), message);
            }
            message => self.give_to_partition(header, message),
        }
    }

    fn give_to_partition(&mut self, header: &Header, message: PeerMessage) {
        let (from, cx) = (header.from, &mut self.cx);
        match message {
            PeerMessage::IntentsWanted(id) => {
                if let Some(partition) = self.partitions.get(id) {
                    let intents = partition.replica().acceptor().intents().clone();
                    cx.send(from.node, PeerMessage::Intents(id, Box::new(intents)));
                }
            }
            PeerMessage::Where(id) => self.router.handle_where(from.node, id, &self.partitions, cx),
            PeerMessage::Ended(id, floor) => {
                self.router.handle_ended(id, &floor, &mut self.partitions, cx);
                cx.send(from.node, PeerMessage::Noted(id));
            }
            PeerMessage::Noted(id) => {
                self.partitions
                    .find(id)
                    .inspect(|it| cx.deletion_notices.cross_off(from.node, *it));
            }
            PeerMessage::Paxos(id, message) => self.handle_message(Some(header), id, message),
            PeerMessage::Failover(id, pre_vote) => match (self.partitions.get_mut(id), *pre_vote) {
                (Some(partition), pre_vote) => partition.handle_pre_vote(from, pre_vote, cx),
                (None, PreVote::Question { number, .. }) => {
                    let answer =
                        PreVote::Answer(PreVoteReply { number, ..PreVoteReply::default() });
                    cx.send(from.node, PeerMessage::Failover(id, Box::new(answer)));
                }
                (None, PreVote::Answer(_) | PreVote::Check(_) | PreVote::Ended(_)) => {}
            },
            PeerMessage::SnapshotStep(id, step) => {
                let floor = match &*step {
                    SnapshotStep::Offer { snapshot, .. } => Some(snapshot.intents.floor()),
                    SnapshotStep::Want { .. } | SnapshotStep::Pages(_) => None,
                };
                if let Some(index) = self.partitions.find_or_add(id, floor, cx) {
                    self.partitions[index].handle_snapshot_step(from, *step, cx);
                }
            }
            PeerMessage::Scrub(id, scrub) => {
                self.upkeep.scrubber.handle_scrub(from, id, *scrub, &mut self.partitions, cx);
            }
            PeerMessage::TransferReason(id, transfer_reason) => {
                if let Some(partition) = self.partitions.get_mut(id) {
                    partition.handle_transfer_reason(*transfer_reason, cx);
                }
            }
            _ => unreachable!("the node itself takes the others"),
        }
    }

    /// Whether the partition must first read its disk.
    fn must_wait(&mut self, id: PartitionId, message: &PeerMessage) -> bool {
        let (Some(partition), cx) = (self.partitions.get_mut(id), &mut self.cx) else {
            return false;
        };
        self.waiting.has_line(id)
            || match message {
                PeerMessage::SnapshotStep(_, step) => {
                    matches!(**step, SnapshotStep::Offer { .. }) && !partition.has_state_ready(cx)
                }
                PeerMessage::Scrub(_, scrub) => match &**scrub {
                    Scrub::Question(stretch) => !partition.is_ready_to_sum(&stretch.start, cx),
                    Scrub::Answer { .. } | Scrub::Outvoted { .. } => false,
                },
                _ => false,
            }
    }

    /// The node's own votes have no header.
    pub(super) fn handle_message(
        &mut self,
        header: Option<&Header>,
        id: PartitionId,
        message: Message,
    ) {
        let from = header.map_or(self.cx.me, |header| header.from);
        if let Message::Accepted { end, .. } = message {
            self.cx.lag.handle_accepted(from.node, id, end);
        }
        // A snapshot counts only once its pages are here, so it must come as an offer.
        if !matches!(message, Message::Snapshot(_))
            && let Some(index) = self.partitions.find_or_add(id, message.floor(), &mut self.cx)
        {
            let partition = &mut self.partitions[index];
            if self.waiting.has_line(id) || !partition.is_ready_for(&message, &mut self.cx) {
                return self.waiting.hold(id, header, PeerMessage::Paxos(id, message));
            }
            partition.handle_message(from, message, &mut self.cx);
        }
    }

    fn handle_forward(&mut self, header: &Header, forward: Forward) {
        let Forward { request_key, request, run_id, ballot, relay, floor, fence } = forward;
        // An earlier run may have had this very frame, and refused the write or proposed it.
        if matches!(request.operation, Operation::Write { .. })
            && run_id.is_some_and(|it| it != self.run_id)
        {
            let outcome = Outcome::Redirect { hint: None, proposed: true };
            let reply = Box::new(Reply { run_id: header.run_id, request_key, outcome });
            return self.cx.send(header.from.node, PeerMessage::Reply(reply));
        }
        let reply_to =
            ReplyTo::Peer { node: header.from.node, run_id: header.run_id, request_key, relay };
        if let Some(failure) = self.refusal(&request) {
            return self.refuse(reply_to, failure);
        }
        if fence > self.cx.catalog.version {
            return self.refuse(reply_to, Failure::NotServing);
        }
        if let Some(floor) = floor {
            self.partitions.learn(request.address.id(), &floor, &mut self.cx);
        }
        let key = self.cx.requests.insert(reply_to, request, self.cx.now());
        self.cx.requests.get_mut(key).expect("just added").heard_of = ballot;
        self.router.route(key, &mut self.partitions, &mut self.cx);
    }
}

/// Whether a message concerns the node as a whole, and not one of its partitions.
fn is_for_node(message: &PeerMessage) -> bool {
    use PeerMessage as M;
    matches!(
        message,
        M::WitnessWanted
            | M::Witness { .. }
            | M::Intents(..)
            | M::Relay { .. }
            | M::CatalogWanted
            | M::Catalog(_)
            | M::Incarnations(_)
            | M::TimeRequest(_)
            | M::TimeReply { .. }
    )
}
