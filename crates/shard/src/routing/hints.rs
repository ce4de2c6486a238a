//! What a node remembers about partitions that it has no part in.

use std::collections::BTreeSet;
use std::num::NonZeroU64;

use edgeward_cluster::View;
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
    /// False only if no cached hint has an end.
    has_cached_ends: bool,
}

struct Cached {
    hint: Hint,
    /// For a partition that has had no leader yet, whose members may not know that it exists.
    first_floor: Option<Box<Floor>>,
    /// For an issued name, when its lifetime is over.
    ends_ms: Option<NonZeroU64>,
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
            let known = self.cached[0].remove(&id).map(|known| (known.first_floor, known.ends_ms));
            let (first_floor, ends_ms) = known.unwrap_or_default();
            let first_floor = first_floor.filter(|floor| floor.ballot == hint.ballot);
            self.put(id, Cached { hint, first_floor, ends_ms });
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

    /// Has the hints that it now holds for an issued name dropped when its lifetime is over.
    pub(super) fn set_end(&mut self, id: PartitionId, ends_ms: Option<u64>) {
        let Some(ends_ms) = ends_ms else { return };
        if let Some(cached) = self.cached[0].get_mut(&id) {
            (cached.ends_ms, self.has_cached_ends) = (NonZeroU64::new(ends_ms), true);
        }
        if self.registered.contains_key(&id) {
            self.ending.insert((ends_ms, id));
        }
    }

    /// Drops the hints for the issued names whose lifetime is over.
    pub(super) fn expire(&mut self, now_ms: u64) {
        for (_, id) in self.ending.extract_if(..(now_ms, PartitionId(0, 0)), |_| true) {
            self.registered.remove(&id);
        }
        if std::mem::take(&mut self.has_cached_ends) {
            for generation in &mut self.cached {
                generation.retain(|_, cached| {
                    self.has_cached_ends |= cached.ends_ms.is_some();
                    cached.ends_ms.is_none_or(|ends_ms| ends_ms.get() >= now_ms)
                });
            }
        }
    }

    fn put(&mut self, id: PartitionId, cached: Cached) {
        if self.cached[0].len() >= GENERATION {
            self.cached[1] = std::mem::take(&mut self.cached[0]);
        }
        self.cached[0].insert(id, cached);
    }
}

/// Takes `hint` for fresh if an `other` that is fresh leads to the same zone, even by an older ballot. Other zones are not
/// told of moves inside a zone, so a fresh hint vouches for no more than that, and the nodes there pass a request on.
pub(super) fn vouched_by(hint: Hint, other: Option<&Hint>, view: View) -> Hint {
    let zone = |it: &Hint| view.zone_of(it.leader?);
    let vouches = |it: &Hint| {
        (it.fresh && it.ballot.generation == hint.ballot.generation)
            && zone(it).is_some_and(|it| zone(&hint) == Some(it) && it != view.zone())
    };
    Hint { fresh: hint.fresh || other.is_some_and(vouches) && !edgeward_topology::xset("nohints"), ..hint }
}

/// Whether its members have all been removed. The partition left them first, so it is elsewhere.
pub(super) fn is_defunct(hint: &Hint, topology: &Topology) -> bool {
    hint.configuration.data_members().iter().all(|member| topology.is_removed(member.node))
}

#[cfg(test)]
mod tests {
    use edgeward_paxos::{Ballot, Configuration, Member};

    use super::*;

    #[test]
    fn hints_for_an_issued_name_go_when_its_lifetime_is_over() {
        let configuration = Configuration::new(vec![vec![Member::founding(NodeId(1))]]);
        let hint = Hint { ballot: Ballot::origin(0), leader: None, configuration, fresh: true };
        let (mut hints, ids) = (Hints::default(), [1, 2, 3].map(|it| PartitionId(it, it)));
        let [chosen, cached, registered] = ids;
        hints.register(registered, hint.clone(), true);
        for id in [chosen, cached] {
            hints.insert(id, hint.clone());
        }
        for id in [cached, registered] {
            hints.set_end(id, Some(100));
        }
        hints.insert(cached, hint);
        for (now_ms, held) in [(100, [true; 3]), (101, [true, false, false])] {
            hints.expire(now_ms);
            assert_eq!(ids.map(|id| hints.get(id).is_some()), held);
        }
    }
}
