//! What the listeners for peers, clients and monitoring have in common.

use std::net::{IpAddr, SocketAddr};
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use edgeward_link::now_us;
use prometheus_client::metrics::gauge::Gauge;
use socket2::SockRef;
use tokio::net::{TcpListener, TcpStream};

use crate::ServerError;

/// The kernel drops connections beyond this many that wait to be accepted, and their clients try
/// again only after a second. The default of 128 is too few for a fleet that dials at once.
const BACKLOG: i32 = 4096;
/// An average, which spares the listeners a counter.
pub(crate) const ACCEPTS_PER_TURN: u32 = 16;

/// Listens at `address`, or on its port at `host` if that is given.
pub(crate) async fn bind(address: &str, host: Option<IpAddr>) -> Result<TcpListener, ServerError> {
    let port = address.rsplit_once(':').and_then(|(_, port)| port.parse::<u16>().ok());
    let bound = match host.zip(port) {
        Some(address) => TcpListener::bind(address).await,
        None => TcpListener::bind(address).await,
    };
    let lengthen = |listener| SockRef::from(&listener).listen(BACKLOG).map(|()| listener);
    bound
        .and_then(lengthen)
        .map_err(|cause| ServerError::Listen { address: address.to_owned(), cause })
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
