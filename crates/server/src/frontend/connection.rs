//! What is known of one client's connection, and the limit on how many may be authenticated.

use std::net::SocketAddr;
use std::sync::{Arc, Mutex};

use edgeward_api::{Error, Reason};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::backlog::Backlog;
use super::quota::Quota;
use crate::NodeHandle;
use crate::listener::{Counted, Throttle};
use crate::unauthenticated::Permit;

/// What the requests of one connection share.
pub(super) struct Connection {
    pub(super) remote: SocketAddr,
    pub(super) quota: Quota,
    pub(super) backlog: Arc<Backlog>,
    state: Mutex<State>,
}

enum State {
    Unauthenticated(Permit),
    Authenticated { _place: Place },
    Closed,
}

/// `--max-connections`, which counts only connections that have shown a valid token.
#[derive(Clone)]
pub(super) struct ConnectionLimit {
    handle: NodeHandle,
    places: Arc<Semaphore>,
}

struct Place {
    _permit: OwnedSemaphorePermit,
    _counted: Counted,
}

impl Connection {
    pub(super) fn new(permit: Permit, quota: Quota, backlog: Arc<Backlog>) -> Self {
        let remote = permit.remote();
        Self { remote, quota, backlog, state: Mutex::new(State::Unauthenticated(permit)) }
    }

    /// Notes that a request had a valid token. If the node has no place for the connection, it
    /// stays unauthenticated, and its deadline still applies.
    pub(super) fn authenticate(&self, limit: &ConnectionLimit) -> Result<(), Error> {
        let mut state = self.state.lock().expect("no holder panics");
        if let State::Unauthenticated(permit) = &*state {
            let _place = limit.take(self.remote)?;
            permit.release();
            *state = State::Authenticated { _place };
        }
        Ok(())
    }

    /// Gives the place up when the socket closes, although unanswered requests outlive it.
    pub(super) fn close(&self) {
        *self.state.lock().expect("no holder panics") = State::Closed;
    }
}

impl ConnectionLimit {
    pub(super) fn new(handle: NodeHandle, max_connections: u32) -> Self {
        Self { handle, places: Arc::new(Semaphore::new(max_connections as usize)) }
    }

    fn take(&self, remote: SocketAddr) -> Result<Place, Error> {
        static WARNINGS: Throttle = Throttle::new();
        let metrics = self.handle.metrics();
        let Ok(_permit) = self.places.clone().try_acquire_owned() else {
            metrics.refused_clients.inc();
            if WARNINGS.allows() {
                tracing::warn!(%remote, "refused a client: --max-connections has been reached");
            }
            let message = "this node has all the connections that it takes: try another";
            return Err(Error::new(Reason::TooManyConnections, message));
        };
        Ok(Place { _permit, _counted: Counted::new(&metrics.client_connections) })
    }
}
