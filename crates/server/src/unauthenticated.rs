//! Bounds the connections that have not yet shown a token or a node's certificate.
//!
//! Each port has a [`Pool`] of them, apart from the connections that have. A full pool closes an
//! old connection to make room, and never refuses or delays a new one. Holding connections open
//! therefore locks nobody out, not even a client that shares the attacker's address. The client port
//! has two in a row: see `lobby`.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::net::{IpAddr, Ipv6Addr, SocketAddr};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use edgeward_node::MemoryBudget;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::gauge::Gauge;
use tokio::sync::{Notify, oneshot};
use tokio::time::{Instant, sleep, sleep_until, timeout_at};

use crate::NodeHandle;
use crate::listener::{Counted, Throttle};
use crate::regulars::Regulars;

/// How long an overdue connection has to finish a response, such as a scrape, before it is cut.
const CLOSING_TIME: Duration = Duration::from_secs(1);
/// The SDKs give up on a stream that has not opened after this long.
const HANDSHAKE_TIME: Duration = Duration::from_secs(3);
/// For each connection that it has room for, a pool remembers so many marks of regulars, or up to twice that.
const MARKS_PER_CONNECTION: usize = 24;

/// How many unauthenticated connections one port keeps, and for how long.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Limits {
    pub(crate) capacity: usize,
    /// An address may have more than this only for `burst_time`, and only while the pool has room.
    /// A strict limit would fail honest clients that connect at once from behind one NAT.
    pub(crate) per_address: usize,
    pub(crate) burst_time: Duration,
    pub(crate) deadline: Duration,
}

impl Limits {
    /// The usual budget is enough for both lanes of a thousand peers to dial at once.
    pub(crate) fn of(memory: MemoryBudget, descriptors: u64) -> Self {
        let capacity = descriptors.min(memory.unauthenticated_connections() as u64).max(8) as usize;
        // The SDKs give a dial 5 s, so a burst of them is never cut short.
        let (burst_time, deadline) = (Duration::from_secs(5), Duration::from_secs(10));
        Self { capacity, per_address: capacity / 8, burst_time, deadline }
    }
}

impl Default for Limits {
    fn default() -> Self {
        Self::of(MemoryBudget::USUAL, u64::MAX)
    }
}

/// The unauthenticated connections of one port.
#[derive(Clone)]
pub struct Pool {
    limits: Limits,
    members: Arc<Mutex<Members>>,
    departures: Arc<Notify>,
    regulars: Arc<Regulars>,
    connections: Gauge,
    evictions: Counter,
}

/// One connection's membership of a [`Pool`].
#[derive(Clone)]
pub struct Permit {
    pool: Arc<Pool>,
    remote: SocketAddr,
    id: u64,
    accepted: Instant,
}

/// Invariant: all three hold the same connections, and no address has an empty set.
#[derive(Default)]
struct Members {
    /// IDs rise, so the first connection is the oldest.
    all: BTreeMap<u64, Member>,
    by_address: BTreeMap<IpAddr, BTreeSet<u64>>,
    /// Each address, after how many connections it has and the oldest of them.
    ranking: BTreeSet<(usize, Reverse<u64>, IpAddr)>,
    next_id: u64,
}

struct Member {
    address: IpAddr,
    accepted: Instant,
    evict: oneshot::Sender<()>,
    _counted: Counted,
}

impl Pool {
    /// An empty pool, which reports to the node's metrics.
    pub fn new(handle: &NodeHandle) -> Self {
        Self::with_limits(handle, Limits::default())
    }

    pub(crate) fn with_limits(handle: &NodeHandle, limits: Limits) -> Self {
        assert!((1..=limits.capacity).contains(&limits.per_address));
        let connections = handle.metrics().unauthenticated_connections.clone();
        let evictions = handle.metrics().unauthenticated_evictions.clone();
        let (members, departures) = Default::default();
        let regulars = Arc::new(Regulars::new(MARKS_PER_CONNECTION * limits.capacity));
        Self { limits, members, departures, regulars, connections, evictions }
    }

    /// Serves a connection that has just been accepted, in a task of its own. The future must own
    /// the socket: until its permit is released, the pool may drop it to close the connection.
    pub fn spawn<F>(&self, remote: SocketAddr, serve: impl FnOnce(Permit) -> F)
    where
        F: Future<Output = ()> + Send + 'static,
    {
        let (evict, evicted) = oneshot::channel();
        let id = self.insert(remote, evict);
        let permit = Permit { pool: Arc::new(self.clone()), remote, id, accepted: Instant::now() };
        let mut serving = Box::pin(serve(permit.clone()));
        let permit = scopeguard::guard(permit, |permit| permit.release());
        tokio::spawn(async move {
            // Boxed, so that a released connection does not carry it.
            let expired = Box::pin(async {
                permit.overdue().await;
                sleep(CLOSING_TIME).await;
                permit.wait_forever_unless_held().await;
            });
            let is_released = tokio::select! {
                biased;
                // Releasing the permit drops the sender.
                evicted = evicted => evicted.is_err(),
                () = &mut serving => return,
                () = expired => false,
            };
            if is_released {
                serving.await;
            }
        });
    }

    pub(crate) fn len(&self) -> usize {
        self.members().all.len()
    }

    /// Closes a connection, as a full pool does. Returns whether it had one.
    pub(crate) fn evict(&self) -> bool {
        self.evict_from(&mut self.members())
    }

    /// Waits until a newcomer would cost no connection the time for its handshake. One may wait at a time.
    pub(crate) async fn vacancy(&self) {
        let next_due = || {
            let members = self.members();
            let victim = members.victim(self.limits.per_address);
            let victim = victim.filter(|_| members.all.len() >= self.limits.capacity)?;
            Some(members.all[&victim].accepted + HANDSHAKE_TIME).filter(|it| *it > Instant::now())
        };
        while let Some(due) = next_due() {
            timeout_at(due, self.departures.notified()).await.ok();
        }
    }

    /// Those who have left the pool with a token.
    pub(crate) fn regulars(&self) -> &Regulars {
        &self.regulars
    }

    /// How many of its connections share this one's address.
    pub(crate) fn count_at(&self, remote: SocketAddr) -> usize {
        self.members().by_address.get(&address(remote)).map_or(0, BTreeSet::len)
    }

    /// Whether one address has over half of the pool, and this one is within its limit.
    pub(crate) fn is_hogged_against(&self, remote: SocketAddr) -> bool {
        let (own, members) = (self.count_at(remote), self.members());
        own < self.limits.per_address
            && members.ranking.last().is_some_and(|(most, ..)| 2 * most > self.limits.capacity)
    }

    fn insert(&self, remote: SocketAddr, evict: oneshot::Sender<()>) -> u64 {
        let mut members = self.members();
        if members.all.len() == self.limits.capacity {
            self.evict_from(&mut members);
        }
        let (address, _counted) = (address(remote), Counted::new(&self.connections));
        members.insert(Member { address, accepted: Instant::now(), evict, _counted })
    }

    fn evict_from(&self, members: &mut Members) -> bool {
        static WARNINGS: Throttle = Throttle::new();
        let victim = members.victim(self.limits.per_address).and_then(|id| members.remove(id));
        let Some(Member { address, evict, .. }) = victim else { return false };
        // The send fails only if the connection's task has just ended.
        evict.send(()).ok();
        self.evictions.inc();
        if WARNINGS.allows() {
            tracing::warn!(%address, "too many unauthenticated connections: closing the oldest");
        }
        true
    }

    fn members(&self) -> MutexGuard<'_, Members> {
        self.members.lock().expect("no holder panics")
    }
}

impl Permit {
    pub(crate) fn remote(&self) -> SocketAddr {
        self.remote
    }

    /// Runs its TLS handshake, whose tickets will tell that it has shown a token, if it does.
    pub(crate) async fn marking<T>(&self, handshake: impl Future<Output = T>) -> T {
        self.pool.regulars.marking(self.id, handshake).await
    }

    /// Like [`Self::release`], and the client will wait less when it returns.
    pub(crate) fn release_for_token(&self) {
        self.pool.regulars.note_token(self.id, address(self.remote));
        self.release();
    }

    /// Takes the connection out of the pool, once it has authenticated. No deadline applies then.
    pub(crate) fn release(&self) {
        if self.pool.members().remove(self.id).is_some() {
            self.pool.departures.notify_one();
        }
    }

    /// Completes when the connection should close in good order, because it is about to be cut.
    /// It never completes once the permit has been released.
    pub(crate) async fn overdue(&self) {
        let Limits { per_address, burst_time, deadline, .. } = self.pool.limits;
        sleep_until(self.accepted + burst_time).await;
        if !self.pool.members().has_older(self.id, per_address) {
            sleep_until(self.accepted + deadline).await;
        }
        self.wait_forever_unless_held().await;
    }

    async fn wait_forever_unless_held(&self) {
        if !self.pool.members().all.contains_key(&self.id) {
            std::future::pending::<()>().await;
        }
    }
}

impl Members {
    fn insert(&mut self, member: Member) -> u64 {
        self.next_id += 1;
        let id = self.next_id;
        self.change(member.address, |ids| ids.insert(id));
        self.all.insert(id, member);
        id
    }

    fn remove(&mut self, id: u64) -> Option<Member> {
        let member = self.all.remove(&id)?;
        self.change(member.address, |ids| ids.remove(&id));
        Some(member)
    }

    fn change(&mut self, address: IpAddr, change: impl FnOnce(&mut BTreeSet<u64>) -> bool) {
        let rank = |ids: &BTreeSet<u64>| Some((ids.len(), Reverse(*ids.first()?), address));
        let mut ids = self.by_address.remove(&address).unwrap_or_default();
        rank(&ids).map(|it| self.ranking.remove(&it));
        change(&mut ids);
        if let Some(rank) = rank(&ids) {
            self.ranking.insert(rank);
            self.by_address.insert(address, ids);
        }
    }

    /// Whether its address has this many older connections.
    fn has_older(&self, id: u64, count: usize) -> bool {
        let ids = self.all.get(&id).map(|it| &self.by_address[&it.address]);
        ids.is_some_and(|ids| ids.range(..id).nth(count - 1).is_some())
    }

    /// The oldest connection of the address that is furthest over its limit, or else the oldest of
    /// all. Counts under the limit must not matter: an attacker with one connection from each of
    /// many addresses would turn the pool against any address that has two.
    fn victim(&self, per_address: usize) -> Option<u64> {
        match *self.ranking.last()? {
            (count, Reverse(oldest), _) if count > per_address => Some(oldest),
            _ => self.all.keys().next().copied(),
        }
    }
}

/// One IPv6 host usually has a whole /64, so that counts as one address.
pub(crate) fn address(remote: SocketAddr) -> IpAddr {
    match remote.ip().to_canonical() {
        IpAddr::V6(ip) => Ipv6Addr::from_bits(ip.to_bits() >> 64 << 64).into(),
        ip @ IpAddr::V4(_) => ip,
    }
}

#[cfg(test)]
mod tests {
    use edgeward_node::Catalog;
    use edgeward_topology::{NodeId, Topology, TopologyFile};

    use super::*;

    /// A connection that sends nothing. Its task holds the other reference to `socket`.
    struct Idle {
        permit: Permit,
        socket: Arc<()>,
    }

    fn pool() -> Pool {
        let file = TopologyFile::grid([1, 1, 3], |_, _| 0, |_| Default::default());
        let catalog = Arc::new(Catalog::founding(Topology::new(file).unwrap()));
        let limits = Limits { capacity: 6, per_address: 2, ..Limits::default() };
        Pool::with_limits(&NodeHandle::new(NodeId(0), catalog).0, limits)
    }

    fn connect(pool: &Pool, ip: &str) -> Idle {
        let (socket, mut permit) = (Arc::new(()), None);
        pool.spawn(SocketAddr::new(ip.parse().unwrap(), 1), |given| {
            permit = Some(given);
            let socket = socket.clone();
            async move {
                let _socket = socket;
                std::future::pending::<()>().await;
            }
        });
        Idle { permit: permit.unwrap(), socket }
    }

    /// The indexes of the connections that are still open after `millis` more.
    async fn open_after(millis: u64, connections: &[Idle]) -> Vec<usize> {
        sleep(Duration::from_millis(millis)).await;
        (0..connections.len()).filter(|n| Arc::strong_count(&connections[*n].socket) > 1).collect()
    }

    #[tokio::test(start_paused = true)]
    async fn an_address_exceeds_its_limit_briefly_and_only_a_released_permit_outlasts_the_deadline()
    {
        let pool = pool();
        let ips = ["10.0.0.1", "10.0.0.1", "10.0.0.1", "10.0.0.1", "10.0.0.1", "10.0.0.2"];
        let connections = ips.map(|ip| connect(&pool, ip));
        assert_eq!(open_after(5900, &connections).await, [0, 1, 2, 3, 4, 5]);
        connections[4].permit.release();
        assert_eq!(open_after(200, &connections).await, [0, 1, 4, 5]);
        assert_eq!(open_after(4800, &connections).await, [0, 1, 4, 5]);
        assert_eq!(open_after(200, &connections).await, [4]);
        assert_eq!(open_after(3_600_000, &connections).await, [4]);
        assert!(pool.connections.get() == 0 && pool.members().by_address.is_empty());
    }

    #[tokio::test(start_paused = true)]
    async fn a_flood_from_one_host_evicts_only_its_own_oldest() {
        let floods: [fn(u32) -> String; 2] = [|_| "10.0.0.9".into(), |n| format!("fd00::{n}")];
        for flood in floods {
            let pool = pool();
            let honest =
                ["::ffff:10.0.0.1", "::ffff:10.0.0.1", "::ffff:10.0.0.2"].map(String::from);
            let ips = honest.into_iter().chain((3..100).map(flood));
            let connections: Vec<_> = ips.map(|ip| connect(&pool, &ip)).collect();
            assert_eq!(open_after(1, &connections).await, [0, 1, 2, 97, 98, 99]);
            assert_eq!((pool.connections.get(), pool.evictions.get()), (6, 94));
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_flood_from_many_hosts_evicts_the_oldest_of_all() {
        let pool = pool();
        let ips = [1, 2, 3, 4, 5, 6, 99, 99, 7, 8, 9].map(|host| format!("10.0.0.{host}"));
        let connections = ips.map(|ip| connect(&pool, &ip));
        assert_eq!(open_after(1, &connections).await, [5, 6, 7, 8, 9, 10]);
    }

    mod known_issues {
        use super::*;

        #[tokio::test(start_paused = true)]
        #[should_panic(expected = "the honest connection was closed")]
        async fn a_flood_leaves_a_client_at_its_address_the_time_to_show_a_token() {
            let pool = pool();
            let connections = Vec::from_iter((0..100).map(|_| connect(&pool, "10.0.0.1")));
            assert!(
                open_after(1, &connections).await.contains(&50),
                "the honest connection was closed"
            );
        }
    }
}
