//! The node's inputs and outputs, and the order in which a flush does its work.

mod backlog;
mod peer_messages;
mod waiting;

use std::collections::BTreeSet;
use std::sync::Arc;

use edgeward_paxos::{Envelope, Incarnation, Member, Message, PartitionId, Reach, Replica};
use edgeward_storage::{Batch, Error, Lsn, Recovered, Save};
use edgeward_topology::{NodeId, Topology};
use rand::Rng;

use backlog::Backlog;
use waiting::Waiting;

use crate::boot::{BootCheck, Copied, Founding, recover};
use crate::context::{Context, ReplyTo};
use crate::frame::{Header, Pace, PeerMessage};
use crate::partition::{Partition, Partitions};
use crate::peers::Route;
use crate::routing::{Router, founding_floors};
use crate::upkeep::Upkeep;
use crate::{
    Catalog, Event, Failure, Frame, Instant, Lane, Now, PageRead, PageReadResult, Phase, Request,
    Response, SYSTEM_KEYSPACE, Settings, Status, Ticket, Totals, Trace,
};

/// Requests are refused while this much waits for the log, or for the state engine.
const MAX_LOG_BACKLOG: usize = 32 << 20;
const MAX_ENGINE_BACKLOG: usize = 512 << 20;

/// One node of the cluster.
///
/// Its driver calls any number of `handle_*` methods, then [`Self::flush`], then each `poll_*`
/// until it gives `None`; and flushes again by [`Self::next_deadline`] at the latest. The more
/// input there is between two flushes, the fewer frames and syncs it costs.
pub struct Node {
    cx: Context,
    partitions: Partitions,
    router: Router,
    upkeep: Upkeep,
    backlog: Backlog,
    waiting: Waiting,
    boot_check: BootCheck,
    founding: Founding,
    run_id: u32,
}

impl Node {
    /// Starts from what is on disk. `topology` is used until the root partition has a newer one.
    /// If the log touches more than the cache holds, `save` is called, and must finish the save.
    ///
    /// Panics if `settings.me` is not in the topology.
    pub fn start(
        settings: Settings,
        topology: Topology,
        recovered: Recovered,
        mut save: impl FnMut(Save) -> Result<(), Error>,
        seed: u64,
        now: Now,
    ) -> Result<Self, Error> {
        let Recovered { label, files_are_original, reader, records, last } = recovered;
        let me = Member { node: settings.me, incarnation: Incarnation(label.incarnation) };
        let mut cx = Context::new(settings, me, Catalog::founding(topology), reader, (seed, now));
        let (mut partitions, stopped_cleanly) = recover(&records, last, &mut save, &mut cx)?;
        for (id, floor) in founding_floors(&cx.catalog.topology, |_| true) {
            if floor.configuration.members().contains(&me) {
                partitions.learn(id, &floor, &mut cx);
            }
        }
        // Even an empty log is checked: a rollback can reach back to the day the disk was made.
        let witnesses = witnesses(&partitions, &cx);
        let run_id: u32 = cx.rng.random();
        let found = cx.wal.position();
        let copied =
            (!files_are_original).then(|| Copied::new(stopped_cleanly, run_id.into(), &cx));
        let boot_check = BootCheck::new(found, copied, witnesses, now.instant);
        let founding = Founding::from_disk(&cx.catalog, partitions.iter().map(Partition::replica));
        let (router, upkeep) = (Router::new(run_id), Upkeep::new(now.instant));
        let (backlog, waiting) = (Backlog::default(), Waiting::default());
        let own = cx.peers.record_own_incarnation(now);
        let mut node =
            Self { cx, partitions, router, upkeep, backlog, waiting, boot_check, founding, run_id };
        node.save_incarnations(own);
        Ok(node)
    }

    /// Takes a frame from a peer.
    pub fn handle_frame(&mut self, now: Now, frame: Frame) {
        self.cx.clock = now;
        self.receive(frame, Route::Direct);
    }

    /// Takes a client's request, which [`Self::poll_response`] will answer exactly once.
    pub fn handle_request(&mut self, now: Now, ticket: Ticket, request: Request) {
        self.cx.clock = now;
        match self
            .boot_check
            .lacks_catalog()
            .then_some(Failure::NotServing)
            .or_else(|| self.refusal(&request))
            .or_else(|| self.upkeep.must_put_repairs_first(&self.cx).then_some(Failure::Overloaded))
        {
            Some(failure) => self.refuse(ReplyTo::Client(ticket), failure),
            None => {
                let key = self.cx.requests.insert(ReplyTo::Client(ticket), request, now.instant);
                self.router.route(key, &mut self.partitions, &mut self.cx);
            }
        }
    }

    /// Takes many requests, which is quicker than taking them one by one.
    pub fn handle_requests(&mut self, now: Now, requests: Vec<(Ticket, Request)>) {
        let find = |(_, request): &(_, Request)| self.partitions.guess(request.address.id());
        let indexes: Vec<_> = requests.iter().map(find).collect();
        let mut requests = requests.into_iter();
        for at in 0..indexes.len() {
            self.partitions.look_ahead(&indexes, at, |partition, later, step| {
                partition.prefetch(step);
                requests.as_slice()[later - at].1.prefetch(step);
            });
            let (ticket, request) = requests.next().expect("there is an index for each");
            self.handle_request(now, ticket, request);
        }
    }

    /// Says that the batches up to `through` are on disk.
    pub fn handle_synced(&mut self, now: Now, through: Lsn) {
        self.cx.clock = now;
        if let Some(write) = self.cx.wal.handle_synced(through) {
            self.cx.outbox.handle_synced(write);
        }
    }

    /// Says that the state engine shows the saves up to `id`.
    pub fn handle_saved(&mut self, now: Now, id: u64) {
        self.cx.clock = now;
        self.cx.engine.handle_saved(id);
    }

    /// Takes the result of a [`PageRead`].
    pub fn handle_page_read(&mut self, now: Now, finished: PageReadResult) {
        self.cx.clock = now;
        self.cx.engine.page_reads.handle_page_read(finished, now.instant);
    }

    /// While its disk is nearly full, the node steps aside as if it were dead.
    pub fn set_disk_low(&mut self, is_low: bool) {
        self.upkeep.disk_is_low = is_low;
    }

    /// Starts handing off what it leads. The phase becomes [`Phase::Left`] when that is done.
    pub fn leave(&mut self, now: Now) {
        self.cx.clock = now;
        self.upkeep.leave(&mut self.cx);
    }

    /// Gives up on the handoffs of a node that is leaving. [`Phase::Left`] follows after one sync.
    pub fn stop(&mut self, now: Now) {
        self.cx.clock = now;
        self.upkeep.stop(&mut self.cx);
    }

    /// Runs the timers that are due, and turns all that has gathered into frames.
    pub fn flush(&mut self, now: Now) {
        self.cx.clock = now;
        self.boot_check.advance(&self.partitions, &mut self.cx);
        let is_checked = self.boot_check.is_done(&self.cx) && self.cx.is_admitted();
        if self.cx.phase == Phase::Checking
            && is_checked
            && !self.cx.time.is_worth_waiting_for(now.instant)
            && !self.boot_check.awaits_catalog(&self.cx)
        {
            self.cx.phase = Phase::Serving;
        }
        self.boot_check.note_catalog(&self.cx);
        self.work_off_backlog();
        self.upkeep.run(&mut self.partitions, &mut self.router, &mut self.cx);
        self.resume_waiting();
        self.start_pre_votes();
        while !self.cx.is_untrusted() && self.do_queued_work() {}
        self.cx.engine.close(self.cx.wal.last(), None);
        if self.cx.partitions_led > 0 {
            self.founding = Founding::Proven;
        }
        let header = self.header();
        self.cx.peers.seal_frames(header, now.instant, &mut self.cx.totals);
    }

    /// When [`Self::flush`] must next be called, even with no input.
    pub fn next_deadline(&self) -> Instant {
        if self.has_work_left() { self.cx.now() } else { self.upkeep.next_deadline(&self.cx) }
    }

    /// Whether a follower in this zone is behind, so that whoever sends a lot should be held back.
    pub fn has_late_follower(&self) -> bool {
        self.cx.lag.is_late(self.cx.now())
    }

    /// The next frame to send.
    pub fn poll_frame(&mut self) -> Option<(NodeId, Lane, Frame)> {
        self.cx.peers.poll_frame().filter(|_| !self.cx.is_untrusted())
    }

    /// The next answer to a client.
    pub fn poll_response(&mut self) -> Option<(Ticket, Response)> {
        if self.cx.is_untrusted() && self.cx.requests.responses.is_empty() {
            let keys = self.cx.requests.select(|_| true);
            keys.into_iter().for_each(|key| self.cx.fail(key, Failure::NotServing));
        }
        self.cx.requests.responses.pop_front()
    }

    /// Everything to append to the log. Calling this only while the log is idle is group commit.
    pub fn poll_batch(&mut self) -> Option<Batch> {
        // A disk that wrote before its check, and then restarted, could outgrow what it had lost.
        // A removed one never votes again, and must not forget that.
        if !self.boot_check.has_passed() && !self.cx.catalog.topology.is_removed(self.cx.me.node) {
            return None;
        }
        self.cx.wal.take_batch(self.cx.outbox.polled(), self.cx.now())
    }

    /// The next save for the state engine. Saves must be made in order.
    pub fn poll_save(&mut self) -> Option<Save> {
        self.cx.engine.poll_save(self.cx.wal.synced()).filter(|_| !self.cx.is_untrusted())
    }

    /// The next read of the state engine, which a partition waits for. Each must be made.
    pub fn poll_page_read(&mut self) -> Option<PageRead> {
        self.cx.engine.poll_page_read(self.cx.now())
    }

    /// The next thing worth logging or counting.
    pub fn poll_event(&mut self) -> Option<Event> {
        self.cx.events.pop_front()
    }

    /// The next step, if [`Settings::trace`] is set.
    pub fn poll_trace(&mut self) -> Option<Trace> {
        self.cx.traces.pop_front()
    }

    /// Where it is in its life.
    pub fn phase(&self) -> &Phase {
        &self.cx.phase
    }

    /// Why it is [`Phase::Untrusted`]. Only [`Error::Damaged`] calls for setting the disk aside: a
    /// read that failed for lack of descriptors or memory says nothing about the bytes.
    pub fn disk_error(&self) -> Option<Error> {
        let Phase::Untrusted(why) = &self.cx.phase else { return None };
        Some(self.cx.engine.verdict(why))
    }

    /// The newest catalog that it knows.
    pub fn catalog(&self) -> &Arc<Catalog> {
        &self.cx.catalog
    }

    /// The time that most zones agree on, in milliseconds since 1970, once they have answered.
    pub fn agreed_ms(&self, now: Instant) -> Option<u64> {
        self.cx.time.is_agreed().then(|| self.cx.time.now_ms(now))
    }

    /// Its view of itself.
    pub fn status(&self) -> Status {
        let mut stats = self.upkeep.stats().clone();
        (stats.leading, stats.cached_bytes) =
            (self.cx.partitions_led.into(), self.cx.cached_bytes as u64);
        let (page_reads, blocking_reads) = self.cx.engine.reads();
        let saved_bytes = self.cx.engine.bytes_written();
        Status {
            member: self.cx.me,
            phase: self.cx.phase.clone(),
            doubt: self.boot_check.doubt(),
            disk_stalled: self.upkeep.disk_is_stalled(),
            lacks_catalog: self.boot_check.lacks_catalog(),
            is_unfounded: self.founding.has_failed(&self.cx.catalog, &self.cx.peers),
            peers: self.cx.peers.watched().collect(),
            stats,
            totals: Totals { saved_bytes, page_reads, blocking_reads, ..self.cx.totals.clone() },
        }
    }

    /// Its part in one partition, for checks.
    pub fn replica(&self, id: PartitionId) -> Option<&Replica> {
        self.partitions.get(id).map(Partition::replica)
    }

    /// Its part in every partition that it has a record of, for checks.
    pub fn replicas(&self) -> impl Iterator<Item = &Replica> {
        self.partitions.iter().map(Partition::replica)
    }

    /// Makes its replicas commit a mistake, to show that a check can fail.
    #[cfg(feature = "mistakes")]
    pub fn plant(&mut self, mistake: edgeward_paxos::Mistake) {
        self.cx.outbox.plant(mistake);
    }

    fn refusal(&self, request: &Request) -> Option<Failure> {
        let cx = &self.cx;
        if !self.upkeep.takes_requests(cx) {
            return Some(Failure::NotServing);
        }
        let is_behind =
            cx.wal.backlog() > MAX_LOG_BACKLOG || cx.engine.unsaved_bytes() > MAX_ENGINE_BACKLOG;
        // The directory is small, and nodes that have memory to spare wait for it too.
        let is_overfull = cx.cache_excess() > cx.settings.cache_slack_bytes
            && **request.address.keyspace() != *SYSTEM_KEYSPACE;
        (is_behind || is_overfull || !cx.requests.has_room()).then_some(Failure::Overloaded)
    }

    fn refuse(&mut self, reply_to: ReplyTo, failure: Failure) {
        self.cx.totals.overloads += u64::from(failure == Failure::Overloaded);
        self.cx.respond(reply_to, Response { leader: None, result: Err(failure) });
    }

    /// Empties each queue once, and says whether there was anything, since one may fill another.
    fn do_queued_work(&mut self) -> bool {
        let mut worked = self.router.do_queued_work(&mut self.partitions, &mut self.cx);
        while let Some(index) = self.cx.unflushed.pop() {
            self.partitions[index].flush(&mut self.cx);
            worked = true;
        }
        let mut own_votes = Vec::new();
        while let Some(Envelope { to, partition, message }) = self.cx.outbox.poll_send() {
            match message {
                _ if to == self.cx.me => own_votes.push(PeerMessage::Paxos(partition, message)),
                _ if self.cx.peers.reach(to) == Reach::Gone => {}
                _ if self.is_needless(to, partition, &message) => {}
                Message::Snapshot(snapshot) => {
                    let partition = self.partitions.get_mut(partition).expect("it sent a snapshot");
                    partition.offer(to, snapshot, &mut self.cx);
                }
                message => self.cx.send_message(to, partition, message),
            }
            worked = true;
        }
        self.take_each(own_votes, |node, message| {
            let PeerMessage::Paxos(id, message) = message else {
                unreachable!("it was put there above")
            };
            node.handle_message(None, id, message);
        });
        worked
    }

    /// Whether a message is better lost than sent, which the protocol always allows.
    fn is_needless(&self, to: Member, id: PartitionId, message: &Message) -> bool {
        let is_wasted = || self.cx.is_in_storm() && !self.cx.peers.is_up(to);
        match message {
            Message::Prepare { .. } | Message::Declare { .. } | Message::Collect(_) => is_wasted(),
            Message::Accept(accept) if accept.introduction.is_some() => {
                let is_superseded = |partition: &Partition| partition.has_superseded(accept);
                is_wasted()
                    || accept.values.is_empty()
                        && self.partitions.get(id).is_some_and(is_superseded)
            }
            _ => false,
        }
    }

    fn header(&self) -> Header {
        Header {
            from: self.cx.me,
            run_id: self.run_id,
            position: self.cx.wal.position(),
            sequence: 0,
            health: self.upkeep.health(),
            in_doubt: self.boot_check.is_in_doubt(),
            is_founded: self.founding == Founding::Proven,
            wants: Pace::None,
            margin_ms: 0,
            deaf: false,
            hears: false,
            catalog_version: self.cx.catalog.version,
            incarnation_number: self.cx.peers.incarnations.latest(self.cx.me.node).number,
            incarnations_checksum: self.cx.peers.incarnations.checksum(),
            load: self.upkeep.load(&self.cx),
        }
    }
}

/// The node's zone, and every node that it shares a partition with.
fn witnesses(partitions: &Partitions, cx: &Context) -> BTreeSet<NodeId> {
    let mut nodes: BTreeSet<_> = cx.catalog.topology.zone(cx.zone).nodes.iter().copied().collect();
    let live = partitions.iter().flat_map(|it| it.replica().acceptor().intents().live());
    for configuration in live.filter(|it| it.members().contains(&cx.me)) {
        nodes.extend(configuration.members().iter().map(|member| member.node));
    }
    nodes.remove(&cx.me.node);
    nodes
}
