//! What a partition has in every role: its Paxos replica, its state, and its snapshots.

use std::sync::LazyLock;

use bytes::Bytes;
use edgeward_cluster::{Event, Phase, Trace, View};
use edgeward_paxos::{
    Ballot, Configuration, Intents, Leader, Log, Member, Notice, PartitionId, Record, Replica,
    Slot, Snapshot,
};
use edgeward_schema::{
    Address, CATALOG_KEY, Catalog, Descriptor, Hint, KnownLeader, Row, SnapshotStep, Stretch,
    encode,
};
use edgeward_storage::Lsn;
use edgeward_store::{Damage, Finding, Pages, Read, Rejection, State, Written};
use edgeward_topology::NodeId;
use thin_vec::ThinVec;

use crate::content::Content;
use crate::effect::Effect;
use crate::env::{Env, Item, StoredRecord};
use crate::marks::Mark;
use crate::snapshots::Snapshots;

/// How many committed slots a follower may leave unapplied, while its log is under this size.
pub(crate) const MOST_DEFERRED: usize = 14;
pub(crate) const MOST_DEFERRED_BYTES: usize = 16 << 10;

static ROOT: LazyLock<PartitionId> = LazyLock::new(|| Address::root().id());

pub(crate) struct Core {
    replica: Replica,
    content: Content,
    /// Who was last known to lead.
    known_leader: Option<KnownLeader>,
    snapshots: Snapshots,
    /// Requests for a checksum that wait for their slot to be applied, at most one from each node.
    checksums_wanted: ThinVec<(NodeId, Stretch)>,
}

impl Core {
    pub(crate) fn new(replica: Replica) -> Self {
        let (content, snapshots, checksums_wanted) = Default::default();
        Self { replica, content, known_leader: None, snapshots, checksums_wanted }
    }

    pub(crate) fn from_row(id: PartitionId, row: Row) -> Self {
        let content = Content::saved(&row);
        let mut replica = Replica::restore(id, row.acceptor);
        replica.set_has_state(!content.is_damaged());
        replica.restore_fork(row.is_forked);
        replica.restore_debts(row.debts);
        let mut core = Self { content, known_leader: row.leader, ..Self::new(replica) };
        core.snapshots.add_spare_pages(row.spare);
        core
    }

    pub(crate) fn replica(&self) -> &Replica {
        &self.replica
    }

    /// After a call that gives it the outbox, the caller must take the output.
    pub(crate) fn replica_mut(&mut self) -> &mut Replica {
        &mut self.replica
    }

    pub(crate) fn content(&self) -> &Content {
        &self.content
    }

    pub(crate) fn content_mut(&mut self) -> (&mut Content, &Replica) {
        (&mut self.content, &self.replica)
    }

    pub(crate) fn snapshots(&self) -> &Snapshots {
        &self.snapshots
    }

    pub(crate) fn snapshots_mut(&mut self) -> (&mut Snapshots, &Replica) {
        (&mut self.snapshots, &self.replica)
    }

    pub(crate) fn checksums_wanted(&mut self) -> &mut ThinVec<(NodeId, Stretch)> {
        &mut self.checksums_wanted
    }

    pub(crate) fn id(&self) -> PartitionId {
        self.replica.id()
    }

    pub(crate) fn intents(&self) -> &Intents {
        self.replica.acceptor().intents()
    }

    pub(crate) fn log(&self) -> &Log {
        self.replica.acceptor().log()
    }

    pub(crate) fn promised(&self) -> Ballot {
        self.replica.acceptor().promised()
    }

    pub(crate) fn descriptor(&self) -> Descriptor<'_> {
        Descriptor::of(self.intents().floor())
    }

    /// Panics unless the replica leads, as it does whenever the role is `Leading`.
    pub(crate) fn leader(&self) -> &Leader {
        self.replica.leader().expect("it leads")
    }

    /// Whether some live intent makes `member` a data member.
    pub(crate) fn holds_data(&self, member: Member) -> bool {
        self.intents().live().any(|live| live.holds_data(member))
    }

    pub(crate) fn known_leader(&self) -> Option<KnownLeader> {
        self.known_leader
    }

    /// The known leader, unless it is this node, or has been outbid, failed or restarted since.
    pub(crate) fn live_leader(&self, view: View) -> Option<KnownLeader> {
        self.last_leader(view).filter(|known| !view.has_failed(known.member))
    }

    /// The same, even if its node has failed.
    pub(crate) fn last_leader(&self, view: View) -> Option<KnownLeader> {
        self.known_leader.filter(|known| {
            known.member != view.me()
                && !self.replica.acceptor().is_forked()
                && known.ballot >= self.promised()
                && view.boot_of(known.member.node).is_none_or(|boot| boot == known.boot)
        })
    }

    /// Returns whether this is news, which is then logged.
    pub(crate) fn set_known_leader(
        &mut self,
        member: Member,
        ballot: Ballot,
        env: &mut Env,
    ) -> bool {
        let boot = env.view().boot_of(member.node).unwrap_or_default();
        let new = KnownLeader { member, boot, ballot };
        let is_news = self.known_leader.is_none_or(|old| old != new && old.ballot <= ballot);
        if is_news {
            self.known_leader = Some(new);
            self.content.append(StoredRecord::Following(new), env);
        }
        is_news
    }

    /// Stops believing that the known leader leads, if `has_stopped` says so. Its name is kept,
    /// because the last leader ranks last among the successors.
    pub(crate) fn doubt_leader(
        &mut self,
        has_stopped: impl Fn(&KnownLeader) -> bool,
        env: &mut Env,
    ) {
        if let Some(known) = self.known_leader.as_mut().filter(|known| has_stopped(known)) {
            known.ballot = Ballot::default();
            env.wake_now();
        }
    }

    /// Where the partition is, as far as `me` knows.
    pub(crate) fn hint(&self, me: Member) -> Hint {
        let (intents, promised) = (self.intents(), self.promised());
        let known = self.known_leader.filter(|known| known.ballot >= promised);
        let ballot = known.map_or(promised, |known| known.ballot);
        let ours = intents.above().iter().find(|it| (it.lowest..=it.highest).contains(&ballot));
        let configuration = ours.map_or(&intents.floor().configuration, |it| &it.configuration);
        let fresh = intents.live().any(|live| live.members().contains(&me));
        // This node stays the known leader after it has stepped down.
        let leader = known.map(|known| known.member.node);
        let leader = leader.filter(|node| *node != me.node || self.replica.leader().is_some());
        Hint { ballot, leader, configuration: configuration.clone(), fresh }
    }

    /// Whether the state includes every slot that this replica knows to be committed.
    #[inline]
    pub(crate) fn is_applied(&self) -> bool {
        self.log().applied() == self.log().commit()
    }

    /// Whether it leads, and its state includes every slot that is committed in any ballot.
    #[inline]
    pub(crate) fn is_current(&self) -> bool {
        self.leader().is_current() && self.is_applied()
    }

    /// See [`Content::with_state`].
    pub(crate) fn with_state<T>(
        &mut self,
        env: &mut Env,
        action: impl FnOnce(&mut State, &mut dyn Pages) -> Result<T, Damage>,
    ) -> Option<T> {
        self.content.with_state(&self.replica, env, |state, _, pages| action(state, pages))
    }

    /// Logs the replica's records and acts on its notices, up to the first that concerns the role.
    /// `is_awaited` says whether a client or an election would wait for a snapshot.
    pub(crate) fn poll_role_notice(&mut self, is_awaited: bool, env: &mut Env) -> Option<Notice> {
        while let Some((partition, record)) = env.outbox().poll_record() {
            assert_eq!(partition, self.id(), "another replica's output was left in the outbox");
            if matches!(record, Record::Accepted { .. } | Record::Installed { .. }) {
                self.content.set(Mark::Salvaged, false);
            }
            let traced = env.view().settings().trace.then(|| record.clone());
            let lsn = self.content.append(StoredRecord::Paxos(record), env);
            if let Some(record) = traced {
                env.trace(|| Trace::Wrote { lsn, partition, record });
            }
        }
        while let Some(notice) = env.outbox().poll_notice() {
            if !matches!(notice, Notice::Probe(_) | Notice::SnapshotWanted { .. }) {
                env.push(Effect::StatsChanged);
            }
            match notice {
                Notice::SnapshotWanted { .. } if self.content.is_damaged() => {}
                Notice::SnapshotWanted { to, ballot } => {
                    self.snapshots.want(&self.replica, to, ballot, is_awaited, env);
                }
                Notice::Installed(head) => self.replace_state(Some(&head), env),
                Notice::Dropped => self.replace_state(None, env),
                Notice::Forked => {
                    env.push(Effect::Event(Event::Forked { address: self.descriptor().address() }));
                }
                Notice::Probe(probe) => env.trace(|| Trace::Probe(probe)),
                Notice::Leading(_)
                | Notice::Outbid
                | Notice::HandedOff { .. }
                | Notice::Following { .. }
                | Notice::Collected => return Some(notice),
            }
        }
        None
    }

    /// Takes the output of a leader's own call, which needs votes before it can change the role.
    pub(crate) fn take_output(&mut self, is_awaited: bool, env: &mut Env) {
        let notice = self.poll_role_notice(is_awaited, env);
        assert!(notice.is_none(), "{notice:?} came before any vote");
    }

    /// Applies the next committed slot, unless it must wait for the disk, and gives its result if it
    /// is a write.
    pub(crate) fn apply_next(
        &mut self,
        env: &mut Env,
    ) -> Option<(Slot, Option<Result<Written, Rejection>>)> {
        let is_ready = self.content.load_next_slot(&self.replica, env);
        let (slot, _) = is_ready.then(|| self.replica.next_committed())??;
        Some((slot, self.content.apply(&self.replica, slot, env)))
    }

    /// Whether the slots that the leader's next routine message commits may wait to be applied.
    ///
    /// Nobody reads a follower's state, and fetching it from memory costs more than applying to it.
    /// So a follower applies several slots at once. Whatever does look at the state applies them
    /// first, and so does the checkpoint that every unsaved partition gets.
    #[inline]
    pub(crate) fn may_defer_applying(&self) -> bool {
        let log = self.log();
        log.commit().since(log.applied()) < MOST_DEFERRED
            && log.bytes() < MOST_DEFERRED_BYTES
            && (self.content.is_unsaved() && self.content.cached().is_some())
            && !(self.replica.leader().is_some() || self.replica.is_candidate())
            && self.snapshots.is_empty()
            && self.checksums_wanted.is_empty()
            && self.id() != *ROOT
    }

    /// Called after slots were applied, and after pages were read.
    pub(crate) fn publish_catalog_if_root(&mut self, env: &mut Env) {
        // During a replay the log cannot be written, and it has the catalog in a record of its own.
        let is_replaying = *env.view().phase() == Phase::Checking;
        if self.id() != *ROOT || is_replaying || self.content.cached().is_none() {
            return;
        }
        let read = Read::Get { key: Bytes::from_static(CATALOG_KEY) };
        if self
            .content
            .preload(&self.replica, env, |it, _, pages| it.preload_for_read(&read, pages))
            && let Some(Ok(found)) = self.with_state(env, |state, pages| state.read(&read, pages))
            && let Finding::Item(Some(item)) = found.finding
            && let Some(catalog) = Catalog::decode(&item.value)
        {
            env.push(Effect::Catalog(Box::new(catalog)));
        }
    }

    /// Repeats a change from before a restart. Returns whether it may have committed slots.
    pub(crate) fn replay(&mut self, lsn: Lsn, record: StoredRecord, env: &mut Env) -> bool {
        self.content.include(lsn, env);
        match record {
            StoredRecord::Paxos(record) => match self.replica.replay(&record) {
                Some(Notice::Installed(head)) => self.replace_state(Some(&head), env),
                Some(Notice::Dropped) => self.replace_state(None, env),
                _ => return true,
            },
            StoredRecord::Page(page) => self.snapshots.store_page(page, env),
            StoredRecord::PageNames(pages) => self.snapshots.add_spare_pages(pages),
            StoredRecord::Following(known) => self.known_leader = Some(known),
        }
        false
    }

    /// Hands the partition to the engine: its changed pages, its head and its row.
    pub(crate) fn save(&mut self, env: &mut Env) {
        if env.has_met_damage() || !self.content.take_unsaved() {
            return;
        }
        let removed = self.content.seal(&self.replica, env);
        self.snapshots.discard_pages(removed, &mut self.content, &self.replica, env);
        let costly = env.limits().costly_snapshot_bytes as u64;
        if self.content.cached().is_none_or(|state| state.snapshot_bytes() < costly) {
            self.replica.shrink();
        }
        let row = Row {
            through: self.content.through(),
            acceptor: self.replica.to_save(),
            leader: self.known_leader,
            spare: self.snapshots.spare_pages(),
            has_orphaned_head: self.content.has_orphaned_head(),
            is_damaged: self.content.is_damaged(),
            is_wrong: self.content.has(Mark::Wrong),
            is_forked: self.replica.acceptor().is_forked() && !self.content.has(Mark::MayBeGivenUp),
            debts: self.replica.acceptor().carried_debts().collect(),
            has_timers: self.content.has(Mark::HasTimers)
                && env.view().catalog().level.saves_timer_marks(),
        };
        env.disk().set(Item::Row, Some(encode(&row)));
    }

    /// Returns a snapshot that Paxos should now be given, with its sender.
    pub(crate) fn on_snapshot_step(
        &mut self,
        from: Member,
        step: SnapshotStep,
        env: &mut Env,
    ) -> Option<(Member, Box<Snapshot>)> {
        let snapshot = self.snapshots.on_step(from, step, &mut self.content, &self.replica, env);
        flush_arrived_pages(self, env);
        snapshot
    }

    /// Returns a snapshot that Paxos should now be given, with its sender.
    pub(crate) fn retry_snapshots(&mut self, env: &mut Env) -> Option<(Member, Box<Snapshot>)> {
        let snapshot = self.snapshots.on_timer(&mut self.content, &self.replica, env);
        flush_arrived_pages(self, env);
        snapshot
    }

    pub(crate) fn close_idle_snapshots(&mut self, env: &mut Env) {
        self.snapshots.close_if_idle(&mut self.content, env);
    }

    /// Starts the snapshots that are due, unless the state waits for the disk. The state is saved
    /// first, so that its pages can be read back one by one while it goes on changing.
    pub(crate) fn make_offers(&mut self, env: &mut Env) {
        if !self.snapshots.has_offers_due()
            || !self.is_applied()
            || !self.content.load_head(&self.replica, env)
        {
            return;
        }
        self.save(env);
        let sealed = self.with_state(env, |state, _| {
            Ok((state.seal().head, state.page_ids(), state.snapshot_bytes() as usize))
        });
        if let (Some((head, pages, size)), Some(sender)) = (sealed, self.snapshots.sender()) {
            sender.make_offers(&self.replica, (&head, &pages, size), env);
        }
    }

    /// Has the pages of a state that was dropped while evicted deleted, once its head has been read.
    pub(crate) fn release_orphaned_pages(&mut self, env: &mut Env) {
        if let Some(pages) = self.content.take_orphaned_pages(env) {
            self.snapshots.add_spare_pages(pages);
            env.wake_now();
        }
    }

    /// Carries on with the snapshots that waited for the disk. Returns one that Paxos should now be
    /// given, with its sender.
    pub(crate) fn resume_snapshots(&mut self, env: &mut Env) -> Option<(Member, Box<Snapshot>)> {
        if self.snapshots.is_discard_due() && self.content.load_head(&self.replica, env) {
            self.content.mark_unsaved(env);
            self.save(env);
        }
        self.make_offers(env);
        let snapshot = self.snapshots.on_pages_read(&mut self.content, &self.replica, env);
        flush_arrived_pages(self, env);
        snapshot
    }

    /// Forgets the applied slots if `next` has new data members. Those slots would all be sent at
    /// once, whereas a snapshot waits for its turn.
    pub(crate) fn leave_holes_to_snapshots(&mut self, next: &Configuration) {
        let floor = &self.intents().floor().configuration;
        if !next.data_members().iter().all(|member| floor.holds_data(*member)) {
            self.replica.shrink();
        }
    }

    fn replace_state(&mut self, head: Option<&Bytes>, env: &mut Env) {
        if self.log().offloaded_bytes() > 0 && self.log().is_empty() {
            self.replica.reload(Vec::new());
            self.content.set_values_spare(true, env);
        }
        let old_pages = self.content.replace(head, env);
        self.snapshots.add_spare_pages(old_pages);
        self.release_orphaned_pages(env);
        self.snapshots.retain_receivers(|_| false);
        env.wake_now();
    }
}

/// Makes the pages of a snapshot durable that are not in the log. The row goes with them, and names them as
/// spare. A replay from an earlier row could delete one, if the old state had had it too.
fn flush_arrived_pages(core: &mut Core, env: &mut Env) {
    if core.snapshots.needs_flush() && !env.has_met_damage() {
        core.content.mark_unsaved(env);
        core.save(env);
        core.snapshots.flush(env);
    }
}
