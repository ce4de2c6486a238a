//! The table of every partition that this node has a record of.

use std::hash::BuildHasher;

use edgeward_paxos::{Floor, Intents, PartitionId, Replica};
use edgeward_prefetch::{self as prefetch, Step};
use hashbrown::HashTable;
use rustc_hash::FxBuildHasher;

use super::Partition;
use crate::context::{Context, Index};

/// Chunks keep the table from being copied as it grows, which would be a pause. Each fills one of
/// the allocator's sizes, so that nothing is lost to rounding.
const CHUNK: usize = (1 << 20) / size_of::<Partition>();

#[derive(Default)]
pub(crate) struct Partitions {
    chunks: Vec<Vec<Partition>>,
    /// Each with a short hash of its ID. That keeps this small, and lets it grow without a visit
    /// to every record.
    by_id: HashTable<(u32, Index)>,
}

impl Partitions {
    pub(crate) fn len(&self) -> usize {
        self.by_id.len()
    }

    pub(crate) fn indexes(&self) -> impl Iterator<Item = Index> + use<> {
        (0..self.len() as u32).map(Index)
    }

    pub(crate) fn iter(&self) -> impl Iterator<Item = &Partition> {
        self.chunks.iter().flatten()
    }

    pub(crate) fn find(&self, id: PartitionId) -> Option<Index> {
        let short = short_hash(id);
        let is_it = |it: &(u32, Index)| it.0 == short && self[it.1].replica().id() == id;
        self.by_id.find(spread(short), is_it).map(|it| it.1)
    }

    /// Nearly always the same as `find`, and it reads no record.
    pub(crate) fn guess(&self, id: PartitionId) -> Option<Index> {
        let short = short_hash(id);
        self.by_id.find(spread(short), |it| it.0 == short).map(|it| it.1)
    }

    pub(crate) fn get(&self, id: PartitionId) -> Option<&Partition> {
        self.find(id).map(|index| &self[index])
    }

    pub(crate) fn get_mut(&mut self, id: PartitionId) -> Option<&mut Partition> {
        self.find(id).map(|index| &mut self[index])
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
            (Some(Some(index)), Step::Record) => prefetch::value(&self[*index]),
            (Some(Some(index)), _) => visit(&self[*index], later, step),
            _ => {}
        });
    }

    /// A node with no record of a partition takes part as an empty acceptor, given a floor.
    pub(crate) fn find_or_add(
        &mut self,
        id: PartitionId,
        floor: Option<&Floor>,
        cx: &mut Context,
    ) -> Option<Index> {
        self.find(id).or_else(|| {
            let replica = Replica::new(id, floor?.clone(), &mut cx.outbox);
            let index = self.insert(id, |index| Partition::new(index, replica));
            self[index].drain_outbox(cx);
            Some(index)
        })
    }

    /// Takes a floor that came from outside the protocol.
    pub(crate) fn learn(&mut self, id: PartitionId, floor: &Floor, cx: &mut Context) {
        let index = self.find_or_add(id, Some(floor), cx).expect("there is a floor");
        self[index].learn(&Intents::new(floor.clone()), cx);
    }

    pub(crate) fn insert(
        &mut self,
        id: PartitionId,
        make: impl FnOnce(Index) -> Partition,
    ) -> Index {
        assert!(self.find(id).is_none(), "{id} was added twice");
        let index = Index(self.len() as u32);
        if self.len().is_multiple_of(CHUNK) {
            self.chunks.push(Vec::with_capacity(self.len().min(CHUNK)));
        }
        self.chunks.last_mut().expect("a chunk was just added").push(make(index));
        let short = short_hash(id);
        self.by_id.insert_unique(spread(short), (short, index), |it| spread(it.0));
        index
    }
}

fn short_hash(id: PartitionId) -> u32 {
    FxBuildHasher.hash_one(id) as u32
}

/// The table uses both ends of a hash.
fn spread(short: u32) -> u64 {
    u64::from(short) << 32 | u64::from(short)
}

impl std::ops::Index<Index> for Partitions {
    type Output = Partition;

    fn index(&self, Index(at): Index) -> &Partition {
        &self.chunks[at as usize / CHUNK][at as usize % CHUNK]
    }
}

impl std::ops::IndexMut<Index> for Partitions {
    fn index_mut(&mut self, Index(at): Index) -> &mut Partition {
        &mut self.chunks[at as usize / CHUNK][at as usize % CHUNK]
    }
}
