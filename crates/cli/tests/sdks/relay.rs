//! Stands between the SDKs and each node, to lose replies and to hold requests back. Both tempt a
//! client to send a write again that has been, or will be, applied.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use edgeward_topology::{NodeId, Topology};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;

/// While the relays are [`Mood::Fickle`], one in this many reads of replies breaks its connection.
const READS_PER_BREAK: u64 = 150;

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Mood {
    Faithful,
    /// Now and then it breaks the connection instead of passing a reply on.
    Fickle,
    /// Requests arrive, and their replies vanish.
    LosingReplies,
    /// Requests arrive only once this ends, even if their client has given up by then.
    HoldingRequests,
}

pub(crate) struct Relays {
    /// Each node's client address, and its relay's.
    pub(crate) addresses: BTreeMap<String, String>,
    moods: BTreeMap<NodeId, watch::Sender<Mood>>,
}

impl Relays {
    pub(crate) async fn start(topology: &Topology) -> io::Result<Self> {
        let mut relays = Self { addresses: BTreeMap::new(), moods: BTreeMap::new() };
        let reads = Arc::new(AtomicU64::new(1));
        for node in topology.nodes() {
            let (listener, target) =
                (TcpListener::bind("127.0.0.1:0").await?, &node.client_address);
            let (sender, mood) = watch::channel(Mood::Faithful);
            relays.addresses.insert(target.clone(), listener.local_addr()?.to_string());
            relays.moods.insert(node.id, sender);
            let (target, reads) = (target.clone(), Arc::clone(&reads));
            tokio::spawn(async move {
                while let Ok((client, _)) = listener.accept().await {
                    tokio::spawn(relay(client, target.clone(), mood.clone(), Arc::clone(&reads)));
                }
            });
        }
        Ok(relays)
    }

    pub(crate) fn set(&self, nodes: &[NodeId], mood: Mood) {
        for node in nodes {
            self.moods[node].send_replace(mood);
        }
    }
}

async fn relay(
    client: TcpStream,
    target: String,
    mood: watch::Receiver<Mood>,
    reads: Arc<AtomicU64>,
) -> io::Result<()> {
    let node = TcpStream::connect(target).await?;
    client.set_nodelay(true)?;
    node.set_nodelay(true)?;
    let ((from_client, to_client), (from_node, to_node)) = (client.into_split(), node.into_split());
    let requests = pass_requests(from_client, to_node, mood.clone());
    let (requests, replies) =
        tokio::join!(requests, pass_replies(from_node, to_client, mood, &reads));
    requests.and(replies)
}

async fn pass_requests(
    mut from: OwnedReadHalf,
    mut to: OwnedWriteHalf,
    mut mood: watch::Receiver<Mood>,
) -> io::Result<()> {
    let mut buffer = vec![0; 64 << 10];
    while let size @ 1.. = from.read(&mut buffer).await? {
        mood.wait_for(|mood| *mood != Mood::HoldingRequests).await.map_err(io::Error::other)?;
        to.write_all(&buffer[..size]).await?;
    }
    Ok(())
}

async fn pass_replies(
    mut from: OwnedReadHalf,
    mut to: OwnedWriteHalf,
    mut mood: watch::Receiver<Mood>,
    reads: &AtomicU64,
) -> io::Result<()> {
    let mut buffer = vec![0; 64 << 10];
    while let size @ 1.. = from.read(&mut buffer).await? {
        let now = *mood.borrow();
        if now == Mood::LosingReplies {
            // A stream with a hole is no use, so it stays silent, and then breaks.
            mood.wait_for(|mood| *mood != now).await.map_err(io::Error::other)?;
            break;
        }
        if now == Mood::Fickle
            && reads.fetch_add(1, Ordering::Relaxed).is_multiple_of(READS_PER_BREAK)
        {
            break;
        }
        to.write_all(&buffer[..size]).await?;
    }
    Ok(())
}
