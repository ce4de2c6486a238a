//! Where clients' connections wait for their handshakes, before any cryptography is done for them.
//!
//! No handshake is closed for a newcomer before it has had its time. The newcomer waits in the
//! lobby instead, which costs a descriptor and little else, and nothing is lost if it is closed there.
//! The lobby has all the descriptors that clients are not using, so a crowd that fits can wait.

use std::net::SocketAddr;
use std::sync::Arc;

use prometheus_client::metrics::gauge::Gauge;

use crate::NodeHandle;
use crate::line::{Line, Rank};
use crate::unauthenticated::{Limits, Permit, Pool, address};

/// A connection that waits takes about this many times less memory than one in a handshake may.
const WAITING_PER_HANDSHAKE: usize = 32;
/// So many connections may wait at one address before it counts as crowded. A server opens a few at once.
const FEW: usize = 8;

#[derive(Clone)]
pub(crate) struct Lobby {
    waiting: Pool,
    handshakes: Pool,
    line: Arc<Line>,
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

    /// Where a connection that began with these bytes stands in the line.
    pub(crate) fn rank(&self, waiting: &Permit, hello: &[u8]) -> Rank {
        let (regulars, remote) = (self.handshakes.regulars(), waiting.remote());
        if regulars.take_mark(hello) {
            Rank::Returning
        } else if self.waiting.count_at(remote) + self.handshakes.count_at(remote) > FEW {
            Rank::Crowded
        } else if regulars.knows(address(remote)) {
            Rank::KnownAddress
        } else {
            Rank::Modest
        }
    }

    /// Waits for the connection's turn, and serves it as [`Pool::spawn`] does.
    pub(crate) async fn admit<F>(
        &self,
        waiting: &Permit,
        rank: Rank,
        serve: impl FnOnce(Permit) -> F,
    ) where
        F: Future<Output = ()> + Send + 'static,
    {
        let remote = waiting.remote();
        let front = match self.handshakes.is_hogged_against(remote) {
            true => None,
            false => Some(self.line.front(rank).await),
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
    use rustls::server::ProducesTickets;
    use tokio::time::sleep;

    use super::*;
    use crate::regulars::MarkedTickets;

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
            let ended = ended.clone();
            let shake_hands = async move |permit: Permit| {
                sleep(Duration::from_millis(millis)).await;
                permit.release_for_token();
                ended.fetch_add(1, Relaxed);
            };
            dial(lobby, (host, Vec::new()), shake_hands);
        }
        ended
    }

    fn dial<F: Future<Output = ()> + Send + 'static>(
        lobby: &Lobby,
        (host, hello): (u8, Vec<u8>),
        shake_hands: impl FnOnce(Permit) -> F + Send + 'static,
    ) {
        let own = lobby.clone();
        let wait =
            async move |waiting| own.admit(&waiting, own.rank(&waiting, &hello), shake_hands).await;
        lobby.enter(([10, 0, 0, host], 1).into(), 120, wait);
    }

    /// Stalls three times as many handshakes as the lobby can give their time, from so many hosts in turn.
    async fn flood(lobby: &Lobby, hosts: u8) {
        let lobby = lobby.clone();
        tokio::spawn(async move {
            for host in (0..hosts).cycle() {
                connect(&lobby, host..=host, NEVER);
                sleep(Duration::from_millis(125)).await;
            }
        });
        sleep(Duration::from_secs(20)).await;
    }

    /// The ticket that a client of host 0 is given, unless it does not get in within an SDK's patience.
    async fn visit(lobby: &Lobby, hello: &[u8], has_token: bool) -> Option<Vec<u8>> {
        let (give, given) = tokio::sync::oneshot::channel();
        dial(lobby, (0, hello.to_vec()), async move |permit: Permit| {
            let tickets = MarkedTickets(rustls::crypto::ring::Ticketer::new().unwrap());
            give.send(permit.marking(async { tickets.encrypt(b"session").unwrap() }).await).ok();
            has_token.then(|| permit.release_for_token());
        });
        tokio::time::timeout(Duration::from_secs(5), given).await.ok()?.ok()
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

    #[tokio::test(start_paused = true)]
    async fn a_lasting_flood_keeps_out_neither_another_address_nor_one_that_has_shown_a_token() {
        for (hosts, has_been_in) in [(4, false), (200, true)] {
            let lobby = lobby();
            after(20, &connect(&lobby, (255..=255).filter(|_| has_been_in), 10)).await;
            flood(&lobby, hosts).await;
            for _ in 0..10 {
                assert_eq!(after(3210, &connect(&lobby, 255..=255, 10)).await, 1);
            }
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_client_that_returns_gets_past_a_flood_at_its_own_address() {
        let lobby = lobby();
        let strangers = visit(&lobby, &[], false).await.unwrap();
        let mut ticket = visit(&lobby, &[], true).await.unwrap();
        flood(&lobby, 1).await;
        for _ in 0..10 {
            let used = ticket.clone();
            ticket = visit(&lobby, &[b"hello", &used[..]].concat(), true).await.unwrap();
            assert!(
                ![&used, &strangers].iter().any(|it| lobby.handshakes.regulars().take_mark(it))
            );
            sleep(Duration::from_millis(777)).await;
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_stranger_at_the_address_of_a_flood_gets_in_if_it_keeps_trying() {
        let (lobby, mut entries) = (lobby(), 0);
        flood(&lobby, 1).await;
        for _ in 0..40 {
            entries += usize::from(visit(&lobby, &[], true).await.is_some());
            sleep(Duration::from_millis(777)).await;
        }
        assert!(entries >= 8, "{entries}");
    }
}
