//! Passes a connection from the process's ports to the further core that it is meant for.
//!
//! Its first bytes are only peeked at, so that core does the whole handshake on its own thread.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::{Mutex, MutexGuard};
use std::task::Poll;
use std::time::Duration;

use edgeward_topology::NodeId;
use tokio::net::TcpStream;
use tokio::sync::mpsc;

const MOST_WAITING: usize = 256;
const MOST_OPENING_BYTES: usize = 4096;
/// A socket with unread bytes is always ready, so it cannot say when more have come.
const PEEK_PERIOD: Duration = Duration::from_millis(20);

#[derive(Clone, Copy)]
pub(crate) enum Port {
    Peer,
    Client,
}

/// The socket belongs to no runtime.
pub(crate) type Visitor = (Port, std::net::TcpStream, SocketAddr);

#[derive(Default)]
pub(crate) struct Doors(Mutex<BTreeMap<NodeId, mpsc::Sender<Visitor>>>);

impl Doors {
    /// `None` if that core has one already.
    pub(crate) fn open(&self, core: NodeId) -> Option<mpsc::Receiver<Visitor>> {
        let mut doors = self.all();
        (!doors.contains_key(&core)).then(|| {
            let (door, visitors) = mpsc::channel(MOST_WAITING);
            doors.insert(core, door);
            visitors
        })
    }

    /// Gives the connection back unless it is a further core's. `addressee` reads its first bytes.
    pub(crate) async fn sort(
        &self,
        (port, stream, remote): (Port, TcpStream, SocketAddr),
        addressee: fn(&[u8]) -> Poll<Option<NodeId>>,
    ) -> Option<TcpStream> {
        if self.all().is_empty() {
            return Some(stream);
        }
        let mut opening = vec![0; MOST_OPENING_BYTES];
        let node = loop {
            let count = stream.peek(&mut opening).await.ok().filter(|it| *it > 0)?;
            match addressee(&opening[..count]) {
                Poll::Ready(node) => break node,
                Poll::Pending if count == opening.len() => break None,
                Poll::Pending => tokio::time::sleep(PEEK_PERIOD).await,
            }
        };
        let Some(door) = node.and_then(|it| self.all().get(&it).cloned()) else {
            return Some(stream);
        };
        // With no room the connection closes, and the other end dials again.
        door.try_send((port, stream.into_std().ok()?, remote)).ok();
        None
    }

    fn all(&self) -> MutexGuard<'_, BTreeMap<NodeId, mpsc::Sender<Visitor>>> {
        self.0.lock().expect("no holder panics")
    }
}
