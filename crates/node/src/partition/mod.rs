//! One partition on one node: its replica, its state, and whatever it has under way.
//!
//! A settled partition is only a replica and a note of who leads it. The rest is boxed, and exists
//! only while it is needed: a [`Leading`] while leading, an [`Election`] while something is amiss,
//! and [`Snapshots`] while it sends or receives a snapshot.

mod content;
mod controls;
mod failover;
mod generation;
mod large_answers;
mod leading;
mod moves;
mod pending_results;
mod prefetch;
mod registration;
mod residency;
mod review;
mod scrub;
mod serve;
mod snapshot;
mod table;
mod watch;

use std::cmp::Reverse;
use std::ops::Range;

use edgeward_paxos::{Intents, Member, Message, Notice, PartitionId, Reach, Replica};
use edgeward_storage::Lsn;
use edgeward_topology::NodeId;

use content::Content;
use failover::Election;
use leading::Leading;
use snapshot::Snapshots;
pub(crate) use table::Partitions;
pub(crate) use watch::{KEEP_CHANGES_MS, WATCH_WAIT};

use crate::context::{Context, Index, Places};
use crate::descriptor::Descriptor;
use crate::disk::LogRecord;
use crate::frame::{Hint, KnownLeader};
use crate::{Instant, Stats, Trace};

pub(crate) struct Partition {
    index: Index,
    replica: Replica,
    content: Content,
    /// Who was last known to lead.
    known_leader: Option<KnownLeader>,
    leading: Option<Box<Leading>>,
    election: Option<Box<Election>>,
    snapshots: Option<Box<Snapshots>>,
    /// Its last record in the log.
    through: Lsn,
    /// When its timer fires. Entries in the heap for any other time are void.
    due: Instant,
    /// Whether it has changed since it was saved.
    is_unsaved: bool,
    /// Whether it is in the context's list of that name.
    in_dirty: bool,
    in_unflushed: bool,
    in_fetched: bool,
    in_repair_lines: Places,
    in_snapshot_queue: Places,
}

/// What a sweep does at each partition, besides counting it and waking it if need be.
#[derive(Default)]
pub(crate) struct Purpose {
    pub(crate) is_urgent: bool,
    pub(crate) tidy: bool,
    /// Whether state leaves memory even if it was used since the last tidying.
    pub(crate) clear_out: bool,
    /// The partitions whose turn it is to ask their leader whether it still leads.
    pub(crate) to_check: Range<u32>,
    /// Registrars that may have lost or missed what they were told.
    pub(crate) register_with: Vec<NodeId>,
    pub(crate) register_all: bool,
}

impl Partition {
    pub(crate) fn new(index: Index, replica: Replica) -> Self {
        Self {
            index,
            replica,
            content: Content::default(),
            known_leader: None,
            leading: None,
            election: None,
            snapshots: None,
            through: Lsn(0),
            due: Instant::NEVER,
            is_unsaved: false,
            in_dirty: false,
            in_unflushed: false,
            in_fetched: false,
            in_repair_lines: Places::default(),
            in_snapshot_queue: Places::default(),
        }
    }

    pub(crate) fn replica(&self) -> &Replica {
        &self.replica
    }

    pub(crate) fn is_leading(&self) -> bool {
        self.leading.is_some()
    }

    /// Whether no election or handoff is due, under way, or still to be collected.
    pub(crate) fn is_settled(&self) -> bool {
        self.election.is_none() && self.intents().above().is_empty()
    }

    /// Roughly what a timer or a sweep costs here, where a settled partition costs one.
    pub(crate) fn weight(&self) -> usize {
        if self.is_settled() { 1 } else { 6 }
    }

    pub(crate) fn handle_message(&mut self, from: Member, message: Message, cx: &mut Context) {
        // The stream of commits and reads changes nothing that a follower would have to act on.
        let is_routine = match &message {
            Message::Accept(accept) => accept.introduction.is_none(),
            Message::Accepted { .. } | Message::Confirm { .. } | Message::Confirmed { .. } => true,
            _ => false,
        };
        if matches!(message, Message::Prepare { .. }) {
            cx.storm.note_candidate(cx.now());
        }
        let is_promise = matches!(message, Message::Promise(_));
        if is_routine && self.may_put_off() && !self.is_questioned(cx) {
            let before = self.replica.acceptor().log().bytes();
            self.replica.handle(from, message, &mut cx.outbox);
            self.take_output(cx);
            return self.put_off(self.replica.acceptor().log().bytes().saturating_sub(before), cx);
        }
        // Applied first, what was put off leaves the log while it is still in the processor's cache.
        self.apply_committed(cx);
        self.replica.handle(from, message, &mut cx.outbox);
        self.drain_outbox(cx);
        // Nor does a promise that leaves it campaigning, whose timer is set.
        if !(is_routine || is_promise && self.replica.is_candidate()) {
            self.on_state_change(cx);
        }
    }

    pub(crate) fn learn(&mut self, intents: &Intents, cx: &mut Context) {
        self.apply_committed(cx);
        self.replica.learn(intents, &mut cx.outbox);
        self.drain_outbox(cx);
        self.on_state_change(cx);
    }

    pub(crate) fn handle_timer(&mut self, at: Instant, cx: &mut Context) {
        if at == self.due {
            self.due = Instant::NEVER;
            self.on_snapshot_timer(cx);
            self.on_leader_timer(cx);
            self.on_state_change(cx);
        }
    }

    /// Sends what has been proposed or read since the last flush.
    pub(crate) fn flush(&mut self, cx: &mut Context) {
        self.in_unflushed = false;
        self.replica.flush(&mut cx.outbox);
        self.drain_outbox(cx);
        self.make_urgent_offers(cx);
        self.expect_answers(cx);
    }

    /// One visit of a sweep.
    pub(crate) fn survey(&mut self, purpose: &Purpose, stats: &mut Stats, cx: &mut Context) {
        let floor = &self.intents().floor().configuration;
        if self.holds_data(cx) {
            stats.replicas += 1;
            self.survey_members(stats, cx);
        } else if floor.members().contains(&cx.me) {
            stats.witnessing += 1;
        } else {
            stats.tombstones += 1;
        }
        if self.is_leading() {
            self.survey_leading(purpose, stats, cx);
        } else {
            self.survey_leader(stats, cx);
        }
        if purpose.to_check.contains(&self.index.0) {
            self.check_known_leader(cx);
        }
        if purpose.tidy || purpose.clear_out {
            self.tidy(purpose.clear_out, cx);
        }
    }

    fn survey_members(&self, stats: &mut Stats, cx: &Context) {
        let mut is_exposed = false;
        for member in self.intents().live().flat_map(|live| live.members()) {
            let reach = cx.peers.reach(*member);
            is_exposed |= reach != Reach::Up;
            if reach == Reach::Gone || !cx.catalog.topology.is_active(member.node) {
                *stats.stranded.entry(*member).or_default() += 1;
            }
        }
        stats.exposed += u64::from(is_exposed);
    }

    /// Where the partition is, as far as this node knows.
    pub(crate) fn hint(&self, cx: &Context) -> Hint {
        let (intents, promised) = (self.intents(), self.replica.acceptor().promised());
        let known = self.known_leader.filter(|known| known.ballot >= promised);
        let ballot = known.map_or(promised, |known| known.ballot);
        let ours = intents.above().iter().find(|it| (it.lowest..=it.highest).contains(&ballot));
        let configuration = ours.map_or(&intents.floor().configuration, |it| &it.configuration);
        let is_told = intents.live().any(|live| live.members().contains(&cx.me));
        let leader = known.map(|known| known.member.node);
        // If the known leader is this node, that is out of date unless it still leads.
        let leader = leader.filter(|node| *node != cx.me.node || self.is_leading());
        Hint { ballot, leader, configuration: configuration.clone(), fresh: is_told }
    }

    /// Acts on all that the replica has put out. Called after every call that gives it the outbox.
    pub(crate) fn drain_outbox(&mut self, cx: &mut Context) {
        self.take_output(cx);
        self.apply_committed(cx);
        if self.is_leading() {
            self.advance_leading(cx);
        }
    }

    fn id(&self) -> PartitionId {
        self.replica.id()
    }

    fn intents(&self) -> &Intents {
        self.replica.acceptor().intents()
    }

    fn descriptor(&self) -> Descriptor<'_> {
        Descriptor::of(self.intents().floor())
    }

    /// Whether some live intent makes this node a data member.
    fn holds_data(&self, cx: &Context) -> bool {
        self.intents().live().any(|live| live.holds_data(cx.me))
    }

    /// The first half of `drain_outbox`, which is enough after a call that commits nothing.
    fn take_output(&mut self, cx: &mut Context) {
        while let Some((partition, record)) = cx.outbox.poll_record() {
            assert_eq!(partition, self.id(), "another replica's output was left in the outbox");
            let lsn = Lsn(cx.wal.last().0 + 1);
            cx.trace(|| Trace::Wrote { lsn, partition, record: record.clone() });
            self.log(&LogRecord::Paxos(partition, record), cx);
        }
        while let Some(notice) = cx.outbox.poll_notice() {
            self.handle_notice(notice, cx);
        }
    }

    fn log(&mut self, record: &LogRecord, cx: &mut Context) {
        self.through = cx.wal.push(record);
        self.mark_unsaved(cx);
    }

    fn mark_unsaved(&mut self, cx: &mut Context) {
        self.is_unsaved = true;
        if !std::mem::replace(&mut self.in_dirty, true) {
            cx.dirty.push(self.index);
        }
    }

    /// Handlers here must not call the replica with the outbox, or they would meet the notices that
    /// are still to come. What follows from a notice is done by `advance_leading` and
    /// `on_state_change`.
    fn handle_notice(&mut self, notice: Notice, cx: &mut Context) {
        cx.stats_are_stale |= !matches!(notice, Notice::Probe(_) | Notice::SnapshotWanted { .. });
        match notice {
            Notice::Leading(origin) => self.begin_leading(&origin, cx),
            Notice::Outbid => {
                self.end_leading(cx);
                self.wake(cx.now(), cx);
            }
            Notice::HandedOff { transferee, ballot } => {
                self.send_transfer_reason(transferee.node, cx);
                self.end_leading(cx);
                self.set_known_leader(transferee, ballot, cx);
                self.tell_old_registrars(transferee.node, cx);
            }
            Notice::Following { leader, ballot } => self.set_known_leader(leader, ballot, cx),
            Notice::Collected => self.note_collected(cx),
            Notice::SnapshotWanted { to, ballot } => self.want_snapshot(to, ballot, cx),
            Notice::Installed(image) => self.replace_content(Some(&image), cx),
            Notice::Dropped => self.replace_content(None, cx),
            Notice::Probe(probe) => cx.trace(|| Trace::Probe(probe)),
        }
    }

    fn set_known_leader(
        &mut self,
        member: Member,
        ballot: edgeward_paxos::Ballot,
        cx: &mut Context,
    ) {
        let boot = boot_of(member.node, cx).unwrap_or_default();
        let known = KnownLeader { member, boot, ballot };
        if self.known_leader != Some(known)
            && self.known_leader.is_none_or(|known| known.ballot <= ballot)
        {
            self.known_leader = Some(known);
            self.log(&LogRecord::Following(self.id(), known), cx);
            self.watch_leader(cx);
        }
    }

    /// Makes sure that the timer fires by `at`.
    fn wake(&mut self, at: Instant, cx: &mut Context) {
        if at < self.due {
            self.due = at;
            cx.timers.push(Reverse((at, self.index)));
        }
    }

    fn flush_soon(&mut self, cx: &mut Context) {
        if !std::mem::replace(&mut self.in_unflushed, true) {
            cx.unflushed.push(self.index);
        }
    }
}

fn boot_of(node: NodeId, cx: &Context) -> Option<u32> {
    if node == cx.me.node { Some(cx.wal.position().boot) } else { cx.peers.boot(node) }
}
