//! Where clients' connections wait for their handshakes, before any cryptography is done for them.
//!
//! No handshake is closed for a newcomer before it has had its time. The newcomer waits in the
//! lobby instead, which costs a descriptor and little else, and nothing is lost if it is closed there.
//! The lobby has all the descriptors that clients are not using, so a crowd that fits can wait.

use std::net::SocketAddr;
use std::sync::Arc;

use prometheus_client::metrics::gauge::Gauge;
use tokio::sync::Mutex;

use crate::NodeHandle;
use crate::unauthenticated::{Limits, Permit, Pool};

/// A connection that waits takes about this many times less memory than one in a handshake may.
const WAITING_PER_HANDSHAKE: usize = 32;

#[derive(Clone)]
pub(crate) struct Lobby {
    waiting: Pool,
    handshakes: Pool,
    line: Arc<Mutex<()>>,
    authenticated: Gauge,
}

impl Lobby {
    pub(crate) fn new(handle: &NodeHandle, limits: Limits) -> Self {
        let capacity = WAITING_PER_HANDSHAKE * limits.capacity;
        Self {
            waiting: Pool::with_limits(handle, Limits { capacity, ..limits }),
            handshakes: Pool::with_limits(handle, limits),
            line: Arc::default(),
            authenticated: handle.metrics().client_connections.clone(),
        }
    }

    /// Takes a connection that has just been accepted. The port may have `descriptors` in all.
    /// `wait` must own the socket, and pass it to [`Self::admit`] once the client has spoken.
    pub(crate) fn enter<F>(
        &self,
        remote: SocketAddr,
        descriptors: usize,
        wait: impl FnOnce(Permit) -> F,
    ) where
        F: Future<Output = ()> + Send + 'static,
    {
        let open = self.waiting.len() + self.handshakes.len() + self.authenticated.get() as usize;
        if open >= descriptors && !self.waiting.evict() {
            self.handshakes.evict();
        }
        self.waiting.spawn(remote, wait);
    }

    /// Waits for the connection's turn, and serves it as [`Pool::spawn`] does.
    pub(crate) async fn admit<F>(&self, waiting: &Permit, serve: impl FnOnce(Permit) -> F)
    where
        F: Future<Output = ()> + Send + 'static,
    {
        let remote = waiting.remote();
        let front = match self.handshakes.is_hogged_against(remote) {
            true => None,
            false => Some(self.line.lock().await),
        };
        if front.is_some() {
            self.handshakes.vacancy().await;
        }
        waiting.release();
        self.handshakes.spawn(remote, serve);
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::AtomicUsize;
    use std::sync::atomic::Ordering::Relaxed;
    use std::time::Duration;

    use edgeward_node::Catalog;
    use edgeward_topology::{NodeId, Topology, TopologyFile};
    use tokio::time::sleep;

    use super::*;

    const NEVER: u64 = 1 << 30;

    fn lobby() -> Lobby {
        let file = TopologyFile::grid([1, 1, 3], |_, _| 0, |_| Default::default());
        let catalog = Arc::new(Catalog::founding(Topology::new(file).unwrap()));
        let limits = Limits { capacity: 8, per_address: 2, ..Limits::default() };
        Lobby::new(&NodeHandle::new(NodeId(0), catalog).0, limits)
    }

    /// Connects from each host, and counts the handshakes that end. Each takes `millis`.
    fn connect(lobby: &Lobby, hosts: impl Iterator<Item = u8>, millis: u64) -> Arc<AtomicUsize> {
        let ended = Arc::new(AtomicUsize::new(0));
        for host in hosts {
            let (own, ended) = (lobby.clone(), ended.clone());
            let shake_hands = async move |_| {
                sleep(Duration::from_millis(millis)).await;
                ended.fetch_add(1, Relaxed);
            };
            let wait = async move |waiting| own.admit(&waiting, shake_hands).await;
            lobby.enter(([10, 0, 0, host], 1).into(), 120, wait);
        }
        ended
    }

    async fn after(millis: u64, ended: &AtomicUsize) -> usize {
        sleep(Duration::from_millis(millis)).await;
        ended.load(Relaxed)
    }

    #[tokio::test(start_paused = true)]
    async fn a_crowd_gets_in_at_the_first_attempt_even_from_one_address() {
        for hosts in [100, 1] {
            let ended = connect(&lobby(), (0..100).map(|it| it % hosts), 300);
            assert_eq!([after(310, &ended).await, after(3700, &ended).await], [8, 100]);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_crowd_beyond_the_descriptors_loses_only_its_surplus() {
        assert_eq!(after(9000, &connect(&lobby(), 0..200, 300)).await, 120);
    }

    #[tokio::test(start_paused = true)]
    async fn stalled_handshakes_hold_a_newcomer_up_briefly_and_not_at_all_from_one_other_address() {
        let many = lobby();
        connect(&many, 0..8, NEVER);
        let ended = connect(&many, 99..100, 10);
        assert_eq!([after(2900, &ended).await, after(200, &ended).await], [0, 1]);

        let one = lobby();
        after(1, &connect(&one, [0; 100].into_iter(), NEVER)).await;
        assert_eq!(after(20, &connect(&one, 99..100, 10)).await, 1);
    }
}
