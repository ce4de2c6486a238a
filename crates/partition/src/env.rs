//! All that a partition can reach during one call.

use std::time::Duration;

use bytes::Bytes;
use edgeward_cluster::{Instant, Limits, Quota, Trace, View};
use edgeward_paxos::{Ballot, Outbox, PartitionId, Record};
use edgeward_schema::{
    Answer, Failure, KnownLeader, Lane, Pace, PeerMessage, PreVote, Request, SnapshotStep,
};
use edgeward_storage::Lsn;
use edgeward_store::{Damage, PageId, Pages};
use edgeward_topology::NodeId;
use rand::rngs::SmallRng;

use crate::effect::{Effect, Effects, RequestKey};

/// What a partition may read of its shard.
pub trait ShardView {
    /// The request, unless it has been answered.
    fn request(&self, key: RequestKey) -> Option<&Request>;

    /// When the request came to this node, unless it has been answered.
    fn arrived_at(&self, key: RequestKey) -> Option<Instant>;

    /// When the request times out, unless it has been answered.
    fn deadline(&self, key: RequestKey) -> Option<Instant>;

    /// The ballot that the request's sender believes the partition to have reached.
    fn ballot_heard_of(&self, key: RequestKey) -> Option<Ballot>;

    /// Whether this node may pass the request on, and has not yet tried to in vain.
    fn is_untried(&self, key: RequestKey) -> bool;

    /// The moves that the shard may still start in this second to even out load.
    fn quota(&self) -> &Quota;

    /// About how many of the shard's replicas have a disk to replace.
    fn endangered(&self) -> u32;

    /// Whether the shard has the memory to read another partition into its cache.
    fn has_room_to_load(&self) -> bool;

    /// Whether the cache is so far over its size that partitions in use must give their pages back.
    fn is_cache_crowded(&self) -> bool;

    /// Whether it has the memory to read back the values that a replica has offloaded.
    fn has_room_to_reload(&self) -> bool;

    /// Whether it is time for another election that needs offloaded values.
    fn may_begin_large_election(&self) -> bool;

    /// What the shard's leaders may still reserve for the results of writes that are not yet applied.
    fn free_result_bytes(&self) -> usize;

    /// Whether large answers have used up their share of the thread, given `more` that this call
    /// has spent on them.
    fn is_out_of_answer_time(&self, more: Duration) -> bool;
}

/// One partition's part of the disk. It cannot name another partition's records or pages.
pub trait Disk: Pages {
    /// Appends a record to the write-ahead log.
    fn append(&mut self, record: StoredRecord) -> Lsn;

    /// Whether [`Self::get`] would find `item` in memory. If not, the shard reads it in the
    /// background, and gives the partition [`crate::Input::PagesRead`] afterwards.
    fn ask(&mut self, item: Item) -> bool;

    /// Gives something that must exist. Panics unless [`Self::ask`] has said yes in this call.
    fn get(&mut self, item: Item) -> Result<Bytes, Damage>;

    /// Writes an item, or deletes it with `None`. The changes of one call are saved atomically,
    /// unless it [ends a save](Self::end_save).
    fn set(&mut self, item: Item, value: Option<Bytes>);

    /// Lets what has been set be saved ahead of what follows. The partition must have just been saved.
    fn end_save(&mut self);

    /// Has all that has been set made durable, within about a second.
    fn flush(&mut self) -> Flush;

    /// Whether that is done, so that no crash can undo it.
    fn is_flushed(&self, flush: Flush) -> bool;

    /// The size of a save for which the disk has ample room.
    fn largest_save(&self) -> usize;

    /// How much has been set and has yet to reach the disk, for all partitions.
    fn save_backlog(&self) -> usize;

    /// Whether something that was [set](Self::set) has yet to reach the disk.
    fn is_saving(&self, item: Item) -> bool;

    /// How often [`Self::ask`] has said no.
    fn misses(&self) -> u64;

    /// Whether the partition is waiting for something that it asked for.
    fn is_waiting(&self) -> bool;

    /// Has [`crate::Input::PagesRead`] follow the next save that is made. One must be under way.
    fn await_save(&mut self);

    /// Lets another partition read, if they take turns because the cache is crowded.
    fn end_turn(&mut self);

    /// How many background reads are queued or under way, for all partitions.
    fn read_backlog(&self) -> usize;

    /// Stops the node, and leaves its disk as it is, because this release cannot decode `what`.
    fn stop_at_undecodable(&mut self, what: String);

    /// Has the disk given up as soon as no group needs it.
    fn condemn(&mut self, why: String);

    /// Whether the node is stopping, because its disk is old or cannot be read.
    fn is_untrusted(&self) -> bool;
}

/// A point in what has been written to the state engine.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Flush(pub u64);

/// What a partition keeps in the state engine.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Item {
    /// Its acceptor, and its place in the log.
    Row,
    /// The root of its state, which names the pages.
    Head,
    /// One page of its state.
    Page(PageId),
    /// The values of its unapplied slots, while they are offloaded.
    Values,
    /// The names of all its pages in the engine. It can only be read, and that is slow.
    PageList,
}

/// What a partition keeps in the write-ahead log.
#[derive(Clone, Debug)]
pub enum StoredRecord {
    /// A change to its acceptor.
    Paxos(Record),
    /// A page of a snapshot that is arriving.
    Page(Bytes),
    /// Such pages that go to the engine alone. A restart deletes them, unless their snapshot was installed.
    PageNames(Vec<PageId>),
    /// Who leads, so that a restart need not ask about every partition.
    Following(KnownLeader),
}

impl StoredRecord {
    /// Whether replaying it replaces the partition's state by a snapshot.
    pub fn installs_snapshot(&self) -> bool {
        matches!(self, Self::Paxos(Record::Installed { .. }))
    }
}

/// The surroundings of one call: two read-only views, the partition's own disk, and two queues that
/// it can append to. Paxos fills the outbox, which holds each vote until its record is synced.
pub struct Env<'a> {
    partition: PartitionId,
    view: View<'a>,
    shard: &'a dyn ShardView,
    disk: &'a mut dyn Disk,
    outbox: &'a mut Outbox,
    effects: &'a mut Effects,
    rng: &'a mut SmallRng,
    /// What this call has spent on large answers, which the shard has yet to hear of.
    answer_time: Duration,
    /// The first damage that this call has met. It leaves the state alone from then on.
    damage: Option<String>,
}

impl<'a> Env<'a> {
    /// Gathers the surroundings for one call to `partition`.
    #[inline]
    pub fn new(
        partition: PartitionId,
        view: View<'a>,
        shard: &'a dyn ShardView,
        disk: &'a mut dyn Disk,
        outbox: &'a mut Outbox,
        effects: &'a mut Effects,
        rng: &'a mut SmallRng,
    ) -> Self {
        let (answer_time, damage) = Default::default();
        Self { partition, view, shard, disk, outbox, effects, rng, answer_time, damage }
    }

    /// The damage that the call has met, for which the partition must be given
    /// [`crate::Input::Damaged`] before anything else.
    #[inline]
    pub fn take_damage(&mut self) -> Option<String> {
        self.damage.take()
    }

    /// Whether the state must be neither used nor saved.
    #[inline]
    pub(crate) fn has_met_damage(&self) -> bool {
        self.damage.is_some() || self.disk.is_untrusted()
    }

    pub(crate) fn view(&self) -> View<'a> {
        self.view
    }

    pub(crate) fn limits(&self) -> &'a Limits {
        &self.view.settings().limits
    }

    pub(crate) fn now(&self) -> Instant {
        self.view.now()
    }

    pub(crate) fn shard(&self) -> &'a dyn ShardView {
        self.shard
    }

    pub(crate) fn disk(&mut self) -> &mut dyn Disk {
        self.disk
    }

    pub(crate) fn outbox(&mut self) -> &mut Outbox {
        self.outbox
    }

    pub(crate) fn rng(&mut self) -> &mut SmallRng {
        self.rng
    }

    #[inline]
    pub(crate) fn push(&mut self, effect: Effect) {
        self.effects.push(effect);
    }

    pub(crate) fn wake(&mut self, at: Instant) {
        self.push(Effect::Wake(at));
    }

    pub(crate) fn wake_now(&mut self) {
        self.wake(self.now());
    }

    pub(crate) fn send(&mut self, to: NodeId, message: PeerMessage) {
        self.push(Effect::Send(to, Lane::Commit, message));
    }

    pub(crate) fn send_pre_vote(&mut self, to: NodeId, message: PreVote) {
        self.send(to, PeerMessage::Failover(self.partition, Box::new(message)));
    }

    pub(crate) fn send_snapshot_step(&mut self, to: NodeId, lane: Lane, step: SnapshotStep) {
        self.push(Effect::Send(
            to,
            lane,
            PeerMessage::SnapshotStep(self.partition, Box::new(step)),
        ));
    }

    pub(crate) fn monitor(&mut self, node: NodeId, pace: Pace) {
        self.push(Effect::Monitor(node, pace));
    }

    #[inline]
    pub(crate) fn answer(&mut self, key: RequestKey, result: Result<Answer, Failure>) {
        self.push(Effect::Answer(key, result));
    }

    pub(crate) fn reroute(&mut self, keys: impl IntoIterator<Item = RequestKey>) {
        keys.into_iter().for_each(|key| self.push(Effect::Reroute(key)));
    }

    #[inline]
    pub(crate) fn trace(&mut self, trace: impl FnOnce() -> Trace) {
        if self.view.settings().trace {
            self.push(Effect::Trace(Box::new(trace())));
        }
    }

    /// Passes on what was read from the disk. If it was damaged, it notes that instead.
    pub(crate) fn intact<T>(&mut self, read: Result<T, Damage>) -> Option<T> {
        let note = |damage| match damage {
            Damage::Bytes(why) => _ = self.damage.get_or_insert(why),
            Damage::Undecodable(what) => self.disk.stop_at_undecodable(what),
        };
        read.map_err(note).ok()
    }

    /// Gives something that must exist. `None` means that it is being read, and that
    /// [`crate::Input::PagesRead`] follows, or else that it is damaged.
    pub(crate) fn read(&mut self, item: Item) -> Option<Bytes> {
        let read = self.disk.ask(item).then(|| self.disk.get(item))?;
        self.intact(read)
    }

    /// Like [`Self::read`], for pages that are read at the same time. It gives all of them or none.
    pub(crate) fn read_pages<'p>(
        &mut self,
        pages: impl IntoIterator<Item = &'p PageId>,
    ) -> Option<Vec<Bytes>> {
        let read: Vec<_> = pages.into_iter().map(|page| self.read(Item::Page(*page))).collect();
        read.into_iter().collect()
    }

    pub(crate) fn spend_answer_time(&mut self, cost: Duration) {
        self.answer_time += cost;
        self.push(Effect::LargeAnswer(cost));
    }

    pub(crate) fn is_out_of_answer_time(&self) -> bool {
        self.shard.is_out_of_answer_time(self.answer_time)
    }
}
