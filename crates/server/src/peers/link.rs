//! The task for one peer and lane. It encodes frames, and keeps a connection for as long as there
//! are any.
//!
//! A firewall may let only the peer dial, and it does so only for frames of its own. So while a
//! bulk link's dials fail, its frames go with those of the commit lane, on which both ends speak.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use edgeward_node::{Lane, Level};
use edgeward_topology::NodeId;
use tokio::sync::mpsc;
use tokio::time::{sleep, sleep_until};

use super::connection::Connection;
use super::handshake::{Stream, dial};
use super::pulse::{Verdict, next_beat};
use super::queue::Queue;
use super::{Network, Wire};

const MOST_FRAMES: usize = 1024;
/// Connections opened within this time of each other are taken to have crossed.
const CROSSING: Duration = Duration::from_secs(2);
const REDIAL_STEP: Duration = Duration::from_millis(25);
const MOST_REDIAL_STEPS: u32 = 8;

pub(super) struct LinkHandle<F> {
    pub(super) frames: mpsc::Sender<F>,
    /// Connections that the peer dialled.
    pub(super) offers: mpsc::Sender<Stream>,
}

impl<F> Clone for LinkHandle<F> {
    fn clone(&self) -> Self {
        Self { frames: self.frames.clone(), offers: self.offers.clone() }
    }
}

pub(super) fn spawn<F: Wire>(network: &Arc<Network<F>>, peer: NodeId, lane: Lane) -> LinkHandle<F> {
    let (frames, frames_in) = mpsc::channel(MOST_FRAMES);
    let (offers, offers_in) = mpsc::channel(4);
    let link = Link {
        network: network.clone(),
        peer,
        lane,
        frames: frames_in,
        offers: offers_in,
        queue: Queue::new(&network.queue_room),
        failures: 0,
        has_warned: false,
        detour: None,
    };
    network.runtime.spawn(link.run());
    LinkHandle { frames, offers }
}

struct Link<F> {
    network: Arc<Network<F>>,
    peer: NodeId,
    lane: Lane,
    frames: mpsc::Receiver<F>,
    offers: mpsc::Receiver<Stream>,
    /// Whole frames that no connection has begun to write.
    queue: Queue,
    /// Dials in a row that led to no lasting connection.
    failures: u32,
    /// Whether the log has said why, since the last connection.
    has_warned: bool,
    /// The commit lane, if this is the bulk lane and its last dial has failed.
    detour: Option<mpsc::Sender<F>>,
}

impl<F: Wire> Link<F> {
    async fn run(mut self) {
        loop {
            if let Some(connection) = self.connect().await {
                (self.has_warned, self.detour) = (false, None);
                self.keep(connection).await;
            }
        }
    }

    /// Waits for the peer to dial, or for a reason to dial it.
    async fn connect(&mut self) -> Option<Connection> {
        let (network, peer, lane, failures) =
            (self.network.clone(), self.peer, self.lane, self.failures);
        let mut dialling = pin!(async {
            if failures > 0 {
                sleep(REDIAL_STEP * failures.min(MOST_REDIAL_STEPS)).await;
            }
            dial(&network, peer, lane, failures).await
        });
        let mut is_wanted = !self.queue.is_empty();
        let dialled = loop {
            tokio::select! {
                biased;
                Some(stream) = self.offers.recv() => {
                    return Some(Connection::open(&network, stream, (peer, lane), peer));
                }
                dialled = &mut dialling, if is_wanted => break dialled,
                Some(frame) = self.frames.recv() => {
                    is_wanted = true;
                    self.enqueue(frame);
                }
            }
        };
        self.failures = failures.wrapping_add(1);
        match dialled {
            Ok(stream) => {
                Some(Connection::open(&network, stream, (peer, lane), network.handle.me()))
            }
            Err(error) => {
                network.report(peer, &error);
                // A blip is not worth a line.
                if failures >= MOST_REDIAL_STEPS
                    && !std::mem::replace(&mut self.has_warned, true)
                    && let Some(node) = network.handle.catalog().topology.node(peer)
                {
                    tracing::warn!(%peer, address = node.peer_address, %error, "cannot reach a peer");
                }
                // A peer that returns wants news, not a backlog.
                self.queue = Queue::new(&network.queue_room);
                if matches!(lane, Lane::Bulk) {
                    self.detour = Some(network.link(peer, Lane::Commit).frames);
                }
                None
            }
        }
    }

    /// Sends frames until there is no connection left.
    async fn keep(&mut self, mut connection: Connection) {
        let mut beat = pin!(sleep_until(next_beat()));
        loop {
            tokio::select! {
                biased;
                Some(stream) = self.offers.recv() => self.weigh(&mut connection, stream),
                () = connection.carry(&mut self.queue) => break,
                Some(frame) = self.frames.recv() => self.enqueue(frame),
                () = &mut beat => {
                    let has_receipts = self.network.handle.catalog().level >= Level::THIRD;
                    match connection.beat() {
                        Verdict::Idle => {
                            self.failures = 0;
                            return connection.retire();
                        }
                        Verdict::Hung if has_receipts => break,
                        Verdict::OwesReceipt if has_receipts && self.queue.is_empty() => {
                            self.queue.push_receipt();
                        }
                        Verdict::Hung | Verdict::OwesReceipt | Verdict::Sound => {}
                    }
                    beat.as_mut().reset(next_beat());
                }
            }
        }
        // One that ends at once may have been refused, and redialling at once would spin.
        if connection.opened.elapsed() > CROSSING {
            self.failures = 0;
        }
    }

    /// The peer dials when it has no connection, so ours is usually dead. But if both dialled at
    /// once, each end must keep the same one: that of the lower node.
    fn weigh(&self, current: &mut Connection, stream: Stream) {
        let offered = Connection::open(&self.network, stream, (self.peer, self.lane), self.peer);
        if current.dialler < offered.dialler && current.opened.elapsed() < CROSSING {
            offered.retire();
        } else {
            std::mem::replace(current, offered).retire();
        }
    }

    /// Takes every frame that is waiting, so that they share one write.
    fn enqueue(&mut self, first: F) {
        let rest = std::iter::from_fn(|| self.frames.try_recv().ok()).take(MOST_FRAMES);
        for frame in std::iter::once(first).chain(rest) {
            let is_taken = match &self.detour {
                Some(commit_lane) => commit_lane.try_send(frame).is_ok(),
                None => self.queue.push(&frame),
            };
            if !is_taken {
                self.network.handle.metrics().dropped_frames.inc();
            }
        }
    }
}
