//! The queues in which partitions wait for something from their shard.

use std::cmp::Reverse;
use std::collections::binary_heap::PeekMut;
use std::collections::{BTreeMap, BTreeSet, BinaryHeap, VecDeque};

use edgeward_cluster::{Instant, View};
use edgeward_partition::{DirectoryTask, Effect, Priority};
use edgeward_paxos::PartitionId;
use edgeward_schema::Address;
use edgeward_topology::NodeId;

use super::awaiting::Awaiting;
use super::index::Index;
use super::lines::{InLines, Lines};
use super::snapshot_queue::SnapshotQueue;

/// The time of a timer that is not set. An `Option` would cost eight bytes for every partition.
const UNSET: Instant = Instant(u64::MAX);

/// A partition is in most of these at most once, so the size of the table bounds them.
#[derive(Default)]
pub(crate) struct Queues {
    /// Only partitions with something under way have a timer.
    timers: BinaryHeap<Reverse<(Instant, Index)>>,
    unflushed: Vec<Index>,
    unsaved: Vec<Index>,
    awaiting: Awaiting,
    placements: Lines,
    routine: VecDeque<Index>,
    expiring: VecDeque<Index>,
    snapshots: SnapshotQueue,
    directory_tasks: VecDeque<(DirectoryTask, Index)>,
    /// The names that the node may have forgotten and is asking about, each with the peers whose
    /// messages it has dropped meanwhile. It asks once at a time, or else the name could be taken up and
    /// forgotten between two answers.
    recalls: BTreeMap<PartitionId, BTreeSet<NodeId>>,
    unsent_recalls: Vec<Address>,
    /// For each node, the partitions whose end it has yet to acknowledge.
    ///
    /// This need not be saved. A member that was not told takes this node for its leader. So if this
    /// node restarts, the member holds a pre-vote, and learns of the floor that way.
    deletion_notices: BTreeMap<NodeId, BTreeSet<Index>>,
}

/// One partition's places in the [`Queues`].
pub(super) struct Places {
    /// When its timer fires. Entries in the heap for any other time are void.
    due: Instant,
    in_unflushed: bool,
    in_unsaved: bool,
    in_awaiting: bool,
    in_routine: bool,
    in_expiring: bool,
    /// Whether it is in the table's lists of touched and of untidy partitions.
    in_used: [bool; 2],
    /// Whether the partition has been forgotten, so that another may take its place in the table.
    is_vacant: bool,
    in_placements: InLines,
}

impl Default for Places {
    fn default() -> Self {
        let (in_unflushed, in_unsaved, in_awaiting, in_routine, in_used) = Default::default();
        let (due, is_vacant, in_placements) = (UNSET, false, InLines::default());
        Self {
            due,
            in_unflushed,
            in_unsaved,
            in_awaiting,
            in_routine,
            in_expiring: false,
            in_used,
            is_vacant,
            in_placements,
        }
    }
}

impl Places {
    /// Returns whether the timer that was set for `at` still stands.
    pub(super) fn take_timer(&mut self, at: Instant) -> bool {
        let stands = at == self.due;
        if stands {
            self.due = UNSET;
        }
        stands
    }

    /// Whether `effect` asks for a place that the partition has already. It knows only the frequent ones.
    #[inline]
    pub(super) fn has(&self, effect: &Effect) -> bool {
        match effect {
            Effect::Wake(at) => *at >= self.due,
            Effect::Unsaved => self.in_unsaved,
            Effect::AwaitsAnswers => self.in_awaiting,
            _ => false,
        }
    }

    pub(super) fn is_vacant(&self) -> bool {
        self.is_vacant
    }

    pub(super) fn set_vacant(&mut self, is_vacant: bool) {
        self.is_vacant = is_vacant;
    }

    #[inline]
    pub(super) fn in_used(&mut self) -> &mut [bool; 2] {
        &mut self.in_used
    }

    pub(super) fn leave_unflushed(&mut self) {
        self.in_unflushed = false;
    }

    pub(super) fn leave_unsaved(&mut self) {
        self.in_unsaved = false;
    }

    pub(super) fn leave_awaiting(&mut self) {
        self.in_awaiting = false;
    }

    pub(super) fn leave_routine(&mut self) {
        self.in_routine = false;
    }

    pub(super) fn leave_expiring(&mut self) {
        self.in_expiring = false;
    }

    pub(super) fn is_in_placements(&self) -> bool {
        self.in_placements.is_in_any()
    }

    pub(super) fn leave_placements(&mut self, line: Priority) {
        self.in_placements.leave(line);
    }
}

impl Queues {
    /// Acts on an effect that puts a partition in a queue, and gives any other back.
    #[inline]
    pub(super) fn apply(
        &mut self,
        effect: Effect,
        index: Index,
        places: &mut Places,
        view: View,
    ) -> Option<Effect> {
        let joins = |is_in: &mut bool| !std::mem::replace(is_in, true);
        match effect {
            Effect::Wake(at) if at < places.due => {
                places.due = at;
                self.timers.push(Reverse((at, index)));
            }
            Effect::Flush if joins(&mut places.in_unflushed) => self.unflushed.push(index),
            Effect::Unsaved if joins(&mut places.in_unsaved) => self.unsaved.push(index),
            Effect::AwaitsAnswers if joins(&mut places.in_awaiting) => self.awaiting.join(index),
            Effect::WantsRoutineTurn if joins(&mut places.in_routine) => {
                self.routine.push_back(index);
            }
            Effect::WantsExpiryTurn if joins(&mut places.in_expiring) => {
                self.expiring.push_back(index);
            }
            Effect::WantsPlacementTurn(line) => {
                self.placements.join(line, index, &mut places.in_placements);
            }
            Effect::WantsSnapshotTurn(to, rank, since) => {
                self.snapshots.join(to, rank, since, index);
            }
            Effect::SnapshotCharge { line, bytes, granted } => {
                self.snapshots.charge(line, bytes, granted, view);
            }
            Effect::Directory(task) => self.directory_tasks.push_back((task, index)),
            // The partition is in that queue already.
            Effect::Wake(_) | Effect::Flush | Effect::Unsaved => {}
            Effect::AwaitsAnswers | Effect::WantsRoutineTurn | Effect::WantsExpiryTurn => {}
            other => return Some(other),
        }
        None
    }

    /// A timer that is due. It may be void.
    pub(super) fn pop_timer(&mut self, now: Instant) -> Option<(Instant, Index)> {
        let first = self.timers.peek_mut().filter(|first| first.0.0 <= now)?;
        Some(PeekMut::pop(first).0)
    }

    pub(super) fn awaiting(&mut self) -> &mut Awaiting {
        &mut self.awaiting
    }

    pub(super) fn pop_unflushed(&mut self) -> Option<Index> {
        self.unflushed.pop()
    }

    pub(crate) fn has_unsaved(&self) -> bool {
        !self.unsaved.is_empty()
    }

    /// The partitions that a checkpoint must save. Each keeps its place until it has been saved.
    pub(crate) fn take_unsaved(&mut self) -> Vec<Index> {
        std::mem::take(&mut self.unsaved)
    }

    pub(super) fn pop_placement(&mut self, least: Priority) -> Option<(Priority, Index)> {
        self.placements.next(least)
    }

    /// Whether a partition with a draining member waits for its placement turn.
    pub(crate) fn has_drains(&self) -> bool {
        self.placements.has_line(Priority::Drain)
    }

    pub(super) fn pop_routine(&mut self) -> Option<Index> {
        self.routine.pop_front()
    }

    pub(super) fn pop_expiring(&mut self) -> Option<Index> {
        self.expiring.pop_front()
    }

    pub(crate) fn snapshots(&mut self) -> &mut SnapshotQueue {
        &mut self.snapshots
    }

    pub(crate) fn push_directory_task(&mut self, task: DirectoryTask, index: Index) {
        self.directory_tasks.push_back((task, index));
    }

    pub(crate) fn pop_directory_task(&mut self) -> Option<(DirectoryTask, Index)> {
        self.directory_tasks.pop_front()
    }

    pub(crate) fn push_recall(&mut self, address: Address, sender: Option<NodeId>) {
        let senders = self.recalls.entry(address.id()).or_insert_with(|| {
            self.unsent_recalls.push(address);
            BTreeSet::new()
        });
        senders.extend(sender);
    }

    pub(crate) fn pop_recall(&mut self) -> Option<Address> {
        self.unsent_recalls.pop()
    }

    pub(super) fn end_recall(&mut self, id: PartitionId) -> BTreeSet<NodeId> {
        self.recalls.remove(&id).unwrap_or_default()
    }

    pub(super) fn deletion_notices(&mut self) -> &mut BTreeMap<NodeId, BTreeSet<Index>> {
        &mut self.deletion_notices
    }

    pub(super) fn shrink(&mut self) {
        self.timers.shrink_to_fit();
        self.unsaved.shrink_to_fit();
        self.routine.shrink_to_fit();
        self.expiring.shrink_to_fit();
    }
}
