//! What a node remembers about partitions that it has no part in.

use std::collections::BTreeSet;

use edgeward_paxos::{Floor, PartitionId};
use edgeward_schema::{Hint, is_directory_tombstone};
use edgeward_topology::{NodeId, Topology};
use rustc_hash::FxHashMap;

/// The cache holds at most twice this.
const GENERATION: usize = 14_000;
/// Beyond this a registrar's entries are only cached, and the directory is asked more often.
const MAX_REGISTERED: usize = 1 << 20;
/// From this size on, it takes no more partitions of other zones. Its share of those grows with the
/// cluster, and the directory can stand in for it.
const MAX_WITH_OTHER_ZONES: usize = 28_000;

#[derive(Default)]
pub(super) struct Hints {
    /// The partitions whose registrar this node is: all that are led in this zone, whose leaders
    /// tell it again when it restarts, and those of other zones that it has heard of and has room for.
    registered: FxHashMap<PartitionId, Hint>,
    /// The issued names among those, by when they end. Only their last zone is told that they have.
    ending: BTreeSet<(u64, PartitionId)>,
    /// When the first is full it becomes the second, and the second is forgotten.
    cached: [FxHashMap<PartitionId, Cached>; 2],
}

struct Cached {
    hint: Hint,
    /// For a partition that has had no leader yet, whose members may not know that it exists.
    first_floor: Option<Box<Floor>>,
}

impl Hints {
    pub(super) fn get(&mut self, id: PartitionId) -> Option<&Hint> {
        if let Some(older) = self.cached[1].remove(&id) {
            self.put(id, older);
        }
        let cached = self.cached[0].get(&id).map(|cached| &cached.hint);
        cached.into_iter().chain(self.registered.get(&id)).max_by_key(|hint| hint.ballot)
    }

    pub(super) fn first_floor(&self, id: PartitionId) -> Option<&Floor> {
        self.cached[0].get(&id)?.first_floor.as_deref()
    }

    pub(super) fn insert(&mut self, id: PartitionId, hint: Hint) {
        if self.get(id).is_none_or(|known| known.ballot <= hint.ballot) {
            let first_floor = self.cached[0].remove(&id).and_then(|known| known.first_floor);
            let first_floor = first_floor.filter(|floor| floor.ballot == hint.ballot);
            self.put(id, Cached { hint, first_floor });
        }
    }

    pub(super) fn set_first_floor(&mut self, id: PartitionId, floor: Floor) {
        if let Some(cached) = self.cached[0].get_mut(&id) {
            cached.first_floor = Some(Box::new(floor));
        }
    }

    pub(super) fn set_leader(&mut self, id: PartitionId, leader: NodeId) {
        if let Some(cached) = self.cached[0].get_mut(&id) {
            (cached.hint.leader, cached.first_floor) = (Some(leader), None);
        }
    }

    /// Forgets a cached hint that led nowhere. A registration is only ever replaced by a newer one:
    /// a zone that is cut off has no other way to find the partition.
    pub(super) fn remove(&mut self, id: PartitionId) {
        self.cached.iter_mut().for_each(|generation| _ = generation.remove(&id));
    }

    /// Forgets the cached hints that pass `test`.
    pub(super) fn forget(&mut self, test: impl Fn(PartitionId, &Hint) -> bool) {
        for generation in &mut self.cached {
            generation.retain(|id, cached| !test(*id, &cached.hint));
            generation.shrink_to_fit();
        }
    }

    #[allow(clippy::disallowed_methods, reason = "what is done to them shows in no order")]
    pub(super) fn all_mut(&mut self) -> impl Iterator<Item = &mut Hint> {
        let cached = self.cached.iter_mut().flat_map(|generation| generation.values_mut());
        cached.map(|cached| &mut cached.hint).chain(self.registered.values_mut())
    }

    pub(super) fn register(&mut self, id: PartitionId, hint: Hint, is_here: bool) {
        if self.registered.get(&id).is_some_and(|known| known.ballot > hint.ballot) {
            return;
        }
        self.registered.remove(&id);
        if is_directory_tombstone(&hint.configuration) {
            return;
        }
        if self.registered.len() < if is_here { MAX_REGISTERED } else { MAX_WITH_OTHER_ZONES } {
            self.registered.insert(id, hint);
        } else if is_here {
            self.insert(id, hint);
        }
    }

    pub(super) fn set_end(&mut self, id: PartitionId, ends_ms: u64) {
        if self.registered.contains_key(&id) {
            self.ending.insert((ends_ms, id));
        }
    }

    /// Drops the registrations of the issued names whose lifetime is over.
    pub(super) fn expire(&mut self, now_ms: u64) {
        for (_, id) in self.ending.extract_if(..(now_ms, PartitionId(0, 0)), |_| true) {
            self.registered.remove(&id);
        }
    }

    fn put(&mut self, id: PartitionId, cached: Cached) {
        if self.cached[0].len() >= GENERATION {
            self.cached[1] = std::mem::take(&mut self.cached[0]);
        }
        self.cached[0].insert(id, cached);
    }
}

/// Whether its members have all been removed. The partition left them first, so it is elsewhere.
pub(super) fn is_defunct(hint: &Hint, topology: &Topology) -> bool {
    hint.configuration.data_members().iter().all(|member| topology.is_removed(member.node))
}
