//! What the listeners for peers, clients and monitoring have in common.

use std::io;
use std::net::SocketAddr;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use edgeward_link::now_us;
use prometheus_client::metrics::gauge::Gauge;
use socket2::SockRef;
use tokio::net::{TcpListener, TcpStream};

/// The kernel drops connections beyond this many that wait to be accepted, and their clients try
/// again only after a second. The default of 128 is too few for a crowd that dials at once.
/// `net.core.somaxconn` caps it.
const BACKLOG: i32 = 65_535;
/// An average, which spares the listeners a counter.
pub(crate) const ACCEPTS_PER_TURN: u32 = 16;

/// Listens at each of these that is this host's, up to the first that covers every interface.
pub(crate) async fn bind(addresses: Vec<SocketAddr>) -> io::Result<Vec<TcpListener>> {
    let (mut listeners, mut failure) = (Vec::new(), io::ErrorKind::AddrNotAvailable.into());
    for address in addresses {
        match TcpListener::bind(address).await {
            Ok(listener) => {
                SockRef::from(&listener).listen(BACKLOG)?;
                listeners.push(listener);
                if address.ip().is_unspecified() {
                    break;
                }
            }
            // Whoever has it would get some of this node's connections.
            Err(error) if error.kind() == io::ErrorKind::AddrInUse => return Err(error),
            Err(error) => failure = error,
        }
    }
    if listeners.is_empty() { Err(failure) } else { Ok(listeners) }
}

/// Waits for a connection, through any shortage of descriptors or memory.
pub(crate) async fn accept(listener: &TcpListener) -> (TcpStream, SocketAddr) {
    static WARNINGS: Throttle = Throttle::new();
    // During a flood there is always another connection. Without a pause, new ones would push
    // others out of the unauthenticated pool before those had been given the thread.
    if rand::random_ratio(1, ACCEPTS_PER_TURN) {
        tokio::task::yield_now().await;
    }
    loop {
        match listener.accept().await {
            Ok(accepted) => return accepted,
            Err(error) if WARNINGS.allows() => tracing::warn!(%error, "cannot accept connections"),
            Err(_) => tokio::time::sleep(Duration::from_millis(50)).await,
        }
    }
}

/// Lets one line a second into the log, for troubles that strangers can cause at will.
#[derive(Default)]
pub(crate) struct Throttle {
    quiet_until_us: AtomicU64,
}

impl Throttle {
    pub(crate) const fn new() -> Self {
        Self { quiet_until_us: AtomicU64::new(0) }
    }

    pub(crate) fn allows(&self) -> bool {
        let now = now_us();
        let renew = |until| (until <= now).then_some(now + 1_000_000);
        self.quiet_until_us.fetch_update(Relaxed, Relaxed, renew).is_ok()
    }
}

/// Adds one to a gauge for as long as it lives.
pub(crate) struct Counted(Gauge);

impl Counted {
    pub(crate) fn new(gauge: &Gauge) -> Self {
        gauge.inc();
        Self(gauge.clone())
    }
}

impl Drop for Counted {
    fn drop(&mut self) {
        self.0.dec();
    }
}
