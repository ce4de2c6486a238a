//! The table of every partition that a shard has a record of.

use std::cmp::Reverse;
use std::collections::binary_heap::PeekMut;
use std::collections::{BTreeMap, BinaryHeap};
use std::hash::BuildHasher;

use edgeward_cluster::View;
use edgeward_partition::{Likeness, Partition};
use edgeward_paxos::{Floor, Member, Neighbours, PartitionId, Report};
use edgeward_prefetch::{self as prefetch, Step};
use edgeward_schema::creation::{is_birth, is_issued_generation};
use edgeward_schema::issued::{Forgotten, is_registry};
use edgeward_schema::{Address, Descriptor, Fence, SYSTEM_KEYSPACE, is_directory_tombstone};
use edgeward_topology::NodeId;
use hashbrown::HashTable;
use rustc_hash::{FxBuildHasher, FxHashSet};

use super::cohorts::Cohorts;
use super::index::Index;
use super::queues::Places;

/// Chunks keep the table from being copied as it grows, which would be a pause. Each fills one of
/// the allocator's sizes, so that nothing is lost to rounding.
const CHUNK: usize = (1 << 20) / size_of::<(Partition, Places)>();

/// A keyspace may come to keep its results for less long, so a name that has ended is looked at this often.
const LOOK_AGAIN_MS: u64 = 10_000;

/// Each partition, with its places in the shard's queues.
///
/// A new partition takes over the index of a forgotten one, and its places. So a queue may give a
/// partition a turn that it did not ask for, which is always harmless.
#[derive(Default)]
pub(crate) struct Table {
    chunks: Vec<Vec<(Partition, Places)>>,
    /// Each with a short hash of its ID. That keeps this small, and lets it grow without a visit
    /// to every record.
    by_id: HashTable<(u32, Index)>,
    vacant: Vec<Index>,
    cohorts: Cohorts,
    /// Those that have been called since a census last began, and so may no longer be like their cohorts.
    touched: Vec<Index>,
    /// Those that have been called since they last gave their memory back.
    untidy: Vec<Index>,
    /// When the issued names end and retire, which they do with no call.
    endings: BinaryHeap<Reverse<(u64, Index)>>,
    /// How many of the partitions have issued names.
    issued: usize,
    /// Those that [list others](lists_others). None of them is ever forgotten.
    lists: FxHashSet<PartitionId>,
    forgotten: Forgotten,
    /// What each neighbour had forgotten when it reported. An old disk may have lost those records too.
    forgotten_by: BTreeMap<NodeId, Forgotten>,
    /// What neighbours have reported of names in that set which they believed to be live. There is
    /// at most one report from each disk for each of its records.
    reports: BTreeMap<PartitionId, BTreeMap<Member, Report>>,
}

impl Table {
    pub(super) fn new(forgotten: Forgotten) -> Self {
        Self { forgotten, ..Self::default() }
    }

    /// Every index is below this.
    pub(crate) fn len(&self) -> usize {
        self.by_id.len() + self.vacant.len()
    }

    pub(crate) fn cohorts(&self) -> &Cohorts {
        &self.cohorts
    }

    pub(crate) fn cohorts_mut(&mut self) -> &mut Cohorts {
        &mut self.cohorts
    }

    /// The partition, for a call that may change it.
    #[inline]
    pub(super) fn touch(&mut self, index: Index) -> &mut Partition {
        let (partition, places) =
            &mut self.chunks[index.0 as usize / CHUNK][index.0 as usize % CHUNK];
        let [is_touched, is_untidy] = std::mem::replace(places.in_used(), [true; 2]);
        if !is_touched {
            self.touched.push(index);
        }
        if !is_untidy {
            self.untidy.push(index);
        }
        partition
    }

    /// The partitions that may have changed since the last call.
    pub(crate) fn take_touched(&mut self, view: View) -> Vec<Index> {
        let has_ended = |it: &PeekMut<Reverse<(u64, Index)>>| it.0.0 < view.surely_past_ms();
        while let Some(Reverse((_, index))) =
            self.endings.peek_mut().filter(has_ended).map(PeekMut::pop)
        {
            let retires_ms = retires_ms(self.touch(index), view);
            let later = retires_ms.filter(|it| *it >= view.surely_past_ms());
            let look_at = later.map(|it| it.min(view.surely_past_ms() + LOOK_AGAIN_MS));
            self.endings.extend(look_at.map(|at| Reverse((at, index))));
        }
        std::mem::take(&mut self.touched)
    }

    /// For each partition that [`Self::take_touched`] has given. Returns whether it is in a cohort.
    pub(crate) fn end_touch(&mut self, index: Index) -> bool {
        self.entry_mut(index).1.in_used()[0] = false;
        self.cohorts.of(index).is_some()
    }

    /// Each keeps its place until [`Self::end_tidying`].
    pub(crate) fn take_untidy(&mut self) -> Vec<Index> {
        std::mem::take(&mut self.untidy)
    }

    pub(super) fn end_tidying(&mut self, index: Index, is_tidy: bool) {
        match is_tidy {
            true => self.entry_mut(index).1.in_used()[1] = false,
            false => self.untidy.push(index),
        }
    }

    pub(super) fn file(&mut self, index: Index, neighbours: &Neighbours, view: View) {
        let (partition, _) = &self.chunks[index.0 as usize / CHUNK][index.0 as usize % CHUNK];
        self.cohorts.file(index, likeness(partition, neighbours, view));
    }

    pub(crate) fn awaits_placement(&self, index: Index) -> bool {
        self.entry(index).1.is_in_placements()
    }

    pub(crate) fn is_vacant(&self, index: Index) -> bool {
        self.entry(index).1.is_vacant()
    }

    /// The partition's address, if there is one here and this node leads it.
    pub(crate) fn led_address(&self, index: Index) -> Option<Address> {
        let floor = || self[index].replica().acceptor().intents().floor();
        (!self.is_vacant(index) && self[index].is_leading())
            .then(|| Descriptor::of(floor()).address())
    }

    /// Whether it has a record of this partition, and that [lists others](lists_others).
    #[inline]
    pub(crate) fn is_list(&self, id: PartitionId) -> bool {
        self.lists.contains(&id)
    }

    pub(crate) fn has_issued_names(&self) -> bool {
        self.issued > 0
    }

    pub(crate) fn forgotten(&self) -> &Forgotten {
        &self.forgotten
    }

    /// Whether it makes a record for this floor only once the registry lists the name.
    ///
    /// A lost registry is rebuilt from the nodes that answer, so it lacks a birth that only a silent one
    /// knew of. The fence stops those in the lost zone, and this stops those that were retried elsewhere.
    pub(super) fn must_ask_registry(&self, floor: &Floor, view: View) -> bool {
        let is_born_outside = |fence: &Fence| {
            let (descriptor, first) = (Descriptor::of(floor), floor.configuration.members()[0]);
            (is_birth(floor) && fence.keyspace == descriptor.keyspace)
                && descriptor.issued_name().is_some_and(|name| name.zone == fence.zone)
                && !fence.encloses(first.node, view.topology())
        };
        self.may_have_forgotten(floor) || view.catalog().fences.iter().any(is_born_outside)
    }

    /// Whether it has no record only because it may have forgotten the name that has this floor.
    pub(super) fn may_have_forgotten(&self, floor: &Floor) -> bool {
        Descriptor::of(floor).issued_name().is_some_and(|name| {
            self.forgotten.contains(&name)
                || is_issued_generation(floor)
                    && self.forgotten_by.values().any(|set| set.contains(&name))
        })
    }

    /// Returns the names in that set which this node still believes to be live.
    pub(super) fn note_forgotten_by(&mut self, node: NodeId, set: Forgotten) -> Vec<PartitionId> {
        let is_in_set = |it: &&Partition| {
            it.issued_name().is_some_and(|name| set.contains(&name))
                && is_issued_generation(it.replica().acceptor().intents().floor())
        };
        let all = self.iter().take(if self.has_issued_names() { usize::MAX } else { 0 });
        let names = all.filter(is_in_set).map(|it| it.replica().id()).collect();
        self.forgotten_by.insert(node, set);
        names
    }

    /// Keeps a report about such a name, in case the name turns out to be live.
    pub(super) fn keep_report(&mut self, id: PartitionId, from: Member, report: Report) {
        if !is_directory_tombstone(&report.intents().floor().configuration) {
            self.reports.entry(id).or_default().insert(from, report);
        }
    }

    pub(super) fn forgotten_mut(&mut self) -> &mut Forgotten {
        &mut self.forgotten
    }

    pub(super) fn forgotten_by_any(&self) -> Forgotten {
        let mut all = Forgotten::default();
        self.forgotten_by.values().for_each(|set| all.merge(set));
        all
    }

    /// The highest floor of each name that it keeps reports of because it may have forgotten it.
    pub(super) fn doubtful_floors(&self) -> Vec<(PartitionId, Floor)> {
        let floors = self.reports.iter().filter_map(|(id, reports)| {
            let floors = reports.values().map(|it| it.intents().floor());
            Some((*id, floors.max_by_key(|it| it.ballot)?.clone()))
        });
        floors.filter(|(_, it)| is_issued_generation(it) && self.may_have_forgotten(it)).collect()
    }

    pub(crate) fn kept_reports(&self) -> impl Iterator<Item = &Report> {
        self.reports.values().flat_map(BTreeMap::values)
    }

    pub(super) fn take_reports(&mut self, id: PartitionId) -> BTreeMap<Member, Report> {
        self.reports.remove(&id).unwrap_or_default()
    }

    pub(crate) fn iter(&self) -> impl Iterator<Item = &Partition> + Clone {
        self.chunks
            .iter()
            .flatten()
            .filter(|(_, it)| !it.is_vacant())
            .map(|(partition, _)| partition)
    }

    #[inline]
    pub(crate) fn find(&self, id: PartitionId) -> Option<Index> {
        let short = short_hash(id);
        let is_it = |it: &(u32, Index)| it.0 == short && self[it.1].replica().id() == id;
        self.by_id.find(spread(short), is_it).map(|it| it.1)
    }

    /// Nearly always the same as `find`, and it reads no record.
    #[inline]
    pub(crate) fn guess(&self, id: PartitionId) -> Option<Index> {
        let short = short_hash(id);
        self.by_id.find(spread(short), |it| it.0 == short).map(|it| it.1)
    }

    pub(crate) fn get(&self, id: PartitionId) -> Option<&Partition> {
        self.find(id).map(|index| &self[index])
    }

    /// Call it before working on the partition at `at` in `list`. `visit` is given later ones, by
    /// their place in the list, to ask for the memory that they will need.
    #[inline]
    pub(crate) fn look_ahead(
        &self,
        list: &[Option<Index>],
        at: usize,
        visit: impl Fn(&Partition, usize, Step),
    ) {
        prefetch::ahead(at, |later, step| match (list.get(later), step) {
            (Some(Some(index)), Step::Record) => prefetch::value(self.entry(*index)),
            (Some(Some(index)), _) => visit(&self[*index], later, step),
            _ => {}
        });
    }

    pub(super) fn insert(&mut self, partition: Partition) -> Index {
        let (id, end) = (partition.replica().id(), self.len());
        assert!(self.find(id).is_none(), "{id} was added twice");
        self.issued += usize::from(partition.issued_name().is_some());
        let descriptor = Descriptor::of(partition.replica().acceptor().intents().floor());
        self.lists.extend(lists_others(descriptor.keyspace, descriptor.name).then_some(id));
        let index = self.vacant.pop().unwrap_or(Index(end as u32));
        self.endings.extend(partition.issued_name().map(|it| Reverse((it.ends_ms(), index))));
        self.cohorts.file(index, None);
        if (index.0 as usize) < end {
            let (old, places) = self.entry_mut(index);
            *old = partition;
            places.set_vacant(false);
        } else {
            if end.is_multiple_of(CHUNK) {
                self.chunks.push(Vec::with_capacity(end.min(CHUNK)));
            }
            let chunk = self.chunks.last_mut().expect("a chunk was just added");
            chunk.push((partition, Places::default()));
        }
        let short = short_hash(id);
        self.by_id.insert_unique(spread(short), (short, index), |it| spread(it.0));
        index
    }

    /// Drops the record of an issued name, and never takes another for it.
    pub(super) fn forget(&mut self, index: Index) {
        let (partition, places) =
            &mut self.chunks[index.0 as usize / CHUNK][index.0 as usize % CHUNK];
        self.forgotten.insert(&partition.issued_name().expect("a chosen name is never forgotten"));
        places.set_vacant(true);
        let hash = spread(short_hash(partition.replica().id()));
        self.by_id.find_entry(hash, |it| it.1 == index).expect("it is forgotten once").remove();
        self.vacant.push(index);
        self.issued -= 1;
    }

    /// Each of the entries at `indexes`, which must rise. It reads none of them.
    pub(super) fn lend(
        &mut self,
        indexes: impl Iterator<Item = Index>,
    ) -> Vec<&mut (Partition, Places)> {
        let (mut chunks, mut rest) = (self.chunks.iter_mut(), [].iter_mut());
        let (mut next_chunk, mut next) = (0, 0);
        let lend = |Index(at): Index| {
            let (chunk, place) = (at as usize / CHUNK, at as usize % CHUNK);
            if chunk >= next_chunk {
                rest = chunks.nth(chunk - next_chunk).expect("it is in the table").iter_mut();
                (next_chunk, next) = (chunk + 1, 0);
            }
            let skipped = place - std::mem::replace(&mut next, place + 1);
            rest.nth(skipped).expect("it is in the table")
        };
        indexes.map(lend).collect()
    }

    #[inline]
    pub(super) fn entry_mut(&mut self, Index(at): Index) -> &mut (Partition, Places) {
        &mut self.chunks[at as usize / CHUNK][at as usize % CHUNK]
    }

    #[inline]
    fn entry(&self, Index(at): Index) -> &(Partition, Places) {
        &self.chunks[at as usize / CHUNK][at as usize % CHUNK]
    }
}

impl std::ops::Index<Index> for Table {
    type Output = Partition;

    #[inline]
    fn index(&self, index: Index) -> &Partition {
        &self.entry(index).0
    }
}

/// Whether it is the root, a part of the directory or a registry. Repairs and other partitions' requests wait for those.
#[inline]
pub(crate) fn lists_others(keyspace: &str, name: &[u8]) -> bool {
    keyspace == SYSTEM_KEYSPACE || is_registry(name)
}

/// When the results of an issued name expire, at the latest.
pub(crate) fn retires_ms(partition: &Partition, view: View) -> Option<u64> {
    let descriptor = Descriptor::of(partition.replica().acceptor().intents().floor());
    let ends_ms = descriptor.issued_name()?.ends_ms();
    Some(ends_ms.saturating_add(view.catalog().result_ttl_ms(descriptor.keyspace)))
}

/// A name that is withheld, or should have retired, has business of its own with its registry. So has the leader of
/// one whose lifetime is over.
pub(super) fn likeness<'a>(
    partition: &'a Partition,
    neighbours: &Neighbours,
    view: View,
) -> Option<Likeness<'a>> {
    let likeness = partition.survey().likeness(view)?;
    let apart_ms = match partition.is_leading() {
        true => partition.issued_name().map(|it| it.ends_ms()),
        false => retires_ms(partition, view),
    };
    // No time is sure until one is agreed, and by then its ending may have been taken from the heap.
    let is_past = |at_ms| at_ms < view.agreed_ms().max(view.surely_past_ms());
    let is_apart =
        neighbours.is_withheld(partition.replica().id()) || apart_ms.is_some_and(is_past);
    (!is_apart).then_some(likeness)
}

fn short_hash(id: PartitionId) -> u32 {
    FxBuildHasher.hash_one(id) as u32
}

/// The table uses both ends of a hash.
fn spread(short: u32) -> u64 {
    u64::from(short) << 32 | u64::from(short)
}
