//! The link to one peer on one lane. It keeps a connection for as long as there are frames to carry.

use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use edgeward_node::Lane;
use edgeward_topology::NodeId;
use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use tokio::time::{Instant, Sleep, sleep};

use super::connection::Connection;
use super::handshake::{Stream, dial};
use super::{Network, PeerError, Wire, framing};

const MOST_QUEUED_BYTES: usize = 16 << 20;
/// A connection is closed after one or two of these without a frame either way.
const IDLE: Duration = Duration::from_secs(300);
/// Connections opened within this time of each other are taken to have crossed.
const CROSSING: Duration = Duration::from_secs(2);
const PARTING_TIMEOUT: Duration = Duration::from_secs(5);
const REDIAL_STEP: Duration = Duration::from_millis(25);
const MOST_REDIAL_STEPS: u32 = 8;

pub(super) struct Link {
    network: Arc<Network>,
    peer: NodeId,
    lane: Lane,
    /// Asks for [`Self::poll`] to be called.
    waker: Waker,
    state: State,
    /// Connections that are closing, and may still bring what the peer has on its way. Each is
    /// dropped when its timer ends.
    parting: Vec<(Connection, Pin<Box<Sleep>>)>,
    /// Whole frames that no connection has begun to write.
    queue: Vec<u8>,
    /// Dials in a row that led to no lasting connection.
    failures: u32,
}

enum State {
    Closed,
    Dialling(BoxFuture<'static, Result<Stream, PeerError>>),
    Open { connection: Connection, idle_check: Pin<Box<Sleep>> },
}

impl Link {
    pub(super) fn new(network: Arc<Network>, peer: NodeId, lane: Lane, waker: Waker) -> Self {
        let (parting, queue, failures) = Default::default();
        Self { network, peer, lane, waker, state: State::Closed, parting, queue, failures }
    }

    pub(super) fn peer(&self) -> NodeId {
        self.peer
    }

    /// Tells whether the link needs a [`Self::flush`] that it did not need before.
    pub(super) fn enqueue(&mut self, frame: &impl Wire) -> bool {
        let was_empty = self.queue.is_empty();
        if self.queue.len() >= MOST_QUEUED_BYTES || !framing::put(frame, &mut self.queue) {
            self.network.handle.metrics().dropped_frames.inc();
        }
        was_empty
    }

    /// Writes what the socket takes at once, and leaves anything else to [`Self::poll`].
    pub(super) fn flush(&mut self) {
        let cx = &mut Context::from_waker(&self.waker);
        let State::Open { connection, .. } = &mut self.state else {
            return self.waker.wake_by_ref();
        };
        if let Poll::Ready(Err(_)) = connection.poll_write(cx, &mut self.queue) {
            self.waker.wake_by_ref();
        }
    }

    /// The peer dials when it has no connection, so ours is usually dead. But if both dialled at
    /// once, each end must keep the same one: that of the lower node.
    pub(super) fn on_offer(&mut self, stream: Stream) {
        match &self.state {
            State::Open { connection, .. }
                if connection.dialler() < self.peer && connection.age() < CROSSING =>
            {
                let offered = self.connection(stream, self.peer);
                self.parting.push((offered, Box::pin(sleep(PARTING_TIMEOUT))));
            }
            _ => self.open(stream, self.peer),
        }
        self.waker.wake_by_ref();
    }

    /// Does all that can be done without waiting, and returns the frames that have come.
    pub(super) fn poll<F: Wire>(&mut self) -> Vec<F> {
        let (waker, mut frames) = (self.waker.clone(), Vec::new());
        let cx = &mut Context::from_waker(&waker);
        while self.poll_state(cx, &mut frames).is_ready() {}
        self.parting.retain_mut(|(connection, timeout)| {
            let has_failed = matches!(connection.poll_shutdown(cx), Poll::Ready(Err(_)));
            let is_open = connection.poll_read(cx, &mut frames).is_pending();
            is_open && !has_failed && timeout.poll_unpin(cx).is_pending()
        });
        frames
    }

    /// Ready if the state has changed.
    fn poll_state<F: Wire>(&mut self, cx: &mut Context<'_>, frames: &mut Vec<F>) -> Poll<()> {
        match &mut self.state {
            State::Closed if self.queue.is_empty() => return Poll::Pending,
            State::Closed => self.start_dialling(),
            State::Dialling(dialling) => {
                let dialled = std::task::ready!(dialling.poll_unpin(cx));
                self.on_dialled(dialled);
            }
            State::Open { connection, idle_check } => {
                let read = connection.poll_read(cx, frames);
                if let Poll::Ready(Err(error)) = &read {
                    self.network.report(self.peer, error);
                }
                if read.is_ready()
                    || matches!(connection.poll_write(cx, &mut self.queue), Poll::Ready(Err(_)))
                {
                    // One that ends at once may have been refused, and redialling at once would spin.
                    if connection.age() > CROSSING {
                        self.failures = 0;
                    }
                    self.state = State::Closed;
                    return Poll::Ready(());
                }
                std::task::ready!(idle_check.poll_unpin(cx));
                if connection.take_was_used() {
                    idle_check.as_mut().reset(Instant::now() + IDLE);
                } else {
                    self.failures = 0;
                    self.replace_state(State::Closed);
                }
            }
        }
        Poll::Ready(())
    }

    fn start_dialling(&mut self) {
        let (network, peer, lane, failures) =
            (self.network.clone(), self.peer, self.lane, self.failures);
        self.state = State::Dialling(Box::pin(async move {
            if failures > 0 {
                sleep(REDIAL_STEP * failures.min(MOST_REDIAL_STEPS)).await;
            }
            dial(&network, peer, lane, failures).await
        }));
    }

    fn on_dialled(&mut self, dialled: Result<Stream, PeerError>) {
        self.failures = self.failures.wrapping_add(1);
        match dialled {
            Ok(stream) => self.open(stream, self.network.handle.me()),
            Err(error) => {
                self.network.report(self.peer, &error);
                // A peer that returns wants news, not a backlog.
                (self.queue, self.state) = (Vec::new(), State::Closed);
            }
        }
    }

    fn open(&mut self, stream: Stream, dialler: NodeId) {
        let connection = self.connection(stream, dialler);
        self.replace_state(State::Open { connection, idle_check: Box::pin(sleep(IDLE)) });
    }

    fn replace_state(&mut self, state: State) {
        if let State::Open { connection, .. } = std::mem::replace(&mut self.state, state) {
            self.parting.push((connection, Box::pin(sleep(PARTING_TIMEOUT))));
        }
    }

    fn connection(&self, stream: Stream, dialler: NodeId) -> Connection {
        Connection::new(stream, self.peer, dialler, &self.network.handle.metrics().peer_connections)
    }
}
