//! The limit on connections that have shown a token, of which the last are kept for those who matter most.
//!
//! Players are refused first, and then servers. So a full node still takes the game's own servers, and
//! after those its operators and the other nodes.

use std::net::SocketAddr;
use std::ops::RangeInclusive;
use std::sync::{Arc, Mutex};

use edgeward_api::{Error, Reason};
use edgeward_node::MemoryBudget;

use crate::NodeHandle;
use crate::descriptors::Descriptors;
use crate::listener::{Counted, Throttle};

/// A connection that may have large buffers counts as this many players' WebSockets against the memory.
const HEAVY: u32 = 5;
/// Of each limit, players leave a tenth and servers a hundredth, but no more connections than these.
const KEPT_FROM_PLAYERS: u32 = 512;
const KEPT_FROM_SERVERS: u32 = 32;
/// Those who are refused together must not come back together.
const PLAYERS_WAIT_MS: RangeInclusive<u32> = 5000..=15_000;
const OTHERS_WAIT_MS: RangeInclusive<u32> = 250..=750;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Rank {
    Player { is_websocket: bool },
    Server,
    Operator,
}

#[derive(Clone)]
pub(super) struct Places {
    handle: NodeHandle,
    most: u32,
    memory: MemoryBudget,
    descriptors: Descriptors,
    taken: Arc<Mutex<Taken>>,
}

#[derive(Default)]
struct Taken {
    count: u32,
    weight: u32,
}

pub(super) struct Place {
    taken: Arc<Mutex<Taken>>,
    weight: u32,
    _counted: Counted,
}

impl Places {
    pub(super) fn new(handle: NodeHandle, most: u32, memory: MemoryBudget) -> Self {
        Self { handle, most, memory, descriptors: Descriptors::of_process(), taken: Arc::default() }
    }

    pub(super) fn take(&self, rank: Rank, remote: SocketAddr) -> Result<Place, Error> {
        let share = |most: u32| match rank {
            Rank::Player { .. } => most - (most / 10).min(KEPT_FROM_PLAYERS),
            Rank::Server => most - (most / 100).min(KEPT_FROM_SERVERS),
            Rank::Operator => most,
        };
        let most = self.most.min(self.descriptors.for_clients(&self.handle.catalog().topology));
        let most_weight = share(self.memory.connections()).saturating_mul(HEAVY);
        let weight = if rank == (Rank::Player { is_websocket: true }) { 1 } else { HEAVY };
        let mut taken = self.taken.lock().expect("no holder panics");
        if taken.count >= share(most) || taken.weight + weight > most_weight {
            drop(taken);
            return Err(self.refuse(rank, remote));
        }
        (taken.count, taken.weight) = (taken.count + 1, taken.weight + weight);
        let _counted = Counted::new(&self.handle.metrics().client_connections);
        Ok(Place { taken: self.taken.clone(), weight, _counted })
    }

    fn refuse(&self, rank: Rank, remote: SocketAddr) -> Error {
        static WARNINGS: Throttle = Throttle::new();
        self.handle.metrics().refused_clients.inc();
        if WARNINGS.allows() {
            tracing::warn!(%remote, "refused a client: --max-connections, memory or open files allow no more");
        }
        let wait_ms = if let Rank::Player { .. } = rank { PLAYERS_WAIT_MS } else { OTHERS_WAIT_MS };
        let message = "this node has all the connections that it takes: try another";
        let retry_after_ms = rand::random_range(wait_ms);
        Error { retry_after_ms, ..Error::new(Reason::TooManyConnections, message) }
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        let mut taken = self.taken.lock().expect("no holder panics");
        (taken.count, taken.weight) = (taken.count - 1, taken.weight - self.weight);
    }
}

#[cfg(test)]
mod tests {
    use edgeward_node::Catalog;
    use edgeward_topology::{NodeId, Topology, TopologyFile};

    use super::*;

    /// How many of each rank get in, one rank after the other.
    fn fill<const N: usize>(most: u32, memory: MemoryBudget, ranks: [Rank; N]) -> [usize; N] {
        let file = TopologyFile::grid([1, 1, 3], |_, _| 0, |_| Default::default());
        let catalog = Arc::new(Catalog::founding(Topology::new(file).unwrap()));
        let places = Places::new(NodeHandle::new(NodeId(0), catalog).0, most, memory);
        let take = |rank| places.take(rank, ([127, 0, 0, 1], 1).into());
        let held = ranks.map(|rank| Vec::from_iter(std::iter::from_fn(|| take(rank).ok())));
        assert!(take(ranks[0]).is_err_and(|it| PLAYERS_WAIT_MS.contains(&it.retry_after_ms)));
        let counts = held.map(|it| it.len());
        assert!(take(ranks[0]).is_ok());
        counts
    }

    #[test]
    fn players_leave_places_for_servers_and_those_for_operators() {
        let [light, heavy] = [true, false].map(|is_websocket| Rank::Player { is_websocket });
        let (ranks, small) =
            ([light, Rank::Server, Rank::Operator], MemoryBudget::new(40_000 << 10));
        assert_eq!(fill(300, MemoryBudget::USUAL, ranks), [270, 27, 3]);
        assert_eq!(
            fill(u32::MAX, MemoryBudget::new(20_000 << 10), [light, Rank::Server]),
            [225, 5]
        );
        assert_eq!(fill(u32::MAX, small, [heavy, Rank::Server, Rank::Operator]), [90, 9, 1]);
    }
}
