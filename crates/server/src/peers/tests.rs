//! The transport on real sockets, with honest peers and with rogues.

use std::time::Duration;

use edgeward_node::{Catalog, Level, MAX_FRAME_BYTES, MemoryBudget};
use edgeward_topology::{Topology, TopologyFile};
use tempfile::TempDir;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::{sleep, timeout};

use super::handshake::{Stream, dial, hello, introduce};
use super::*;
use crate::Secrets;
use crate::unauthenticated::Limits;

const PATIENCE: Duration = Duration::from_secs(60);

/// A frame whose contents a test can choose and see.
#[derive(Clone, Debug, PartialEq)]
pub(super) struct Note(pub(super) NodeId, pub(super) Vec<u8>);

impl Wire for Note {
    fn encode(&self, out: &mut Vec<u8>) {
        out.extend(self.0.0.to_le_bytes());
        out.extend(&self.1);
    }

    fn decode(bytes: &[u8]) -> Result<Self, String> {
        let (from, text) = bytes.split_first_chunk().ok_or("it is too short")?;
        Ok(Self(NodeId(u16::from_le_bytes(*from)), text.to_vec()))
    }

    fn sender(&self) -> NodeId {
        self.0
    }
}

/// Three nodes' addresses and certificates.
struct World {
    topology: Topology,
    listeners: Vec<std::net::TcpListener>,
    secrets: Secrets,
    folder: TempDir,
    level: Level,
}

impl World {
    /// The transport differs before and after `finalize`.
    fn at_each_level() -> impl Iterator<Item = Self> {
        [Level::default(), Level::NEWEST].into_iter().map(Self::new)
    }

    fn new(level: Level) -> Self {
        let bind = |_| std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let listeners: Vec<_> = (0..3).map(bind).collect();
        let address = |node: NodeId| listeners[node.index()].local_addr().unwrap().to_string();
        let file = TopologyFile::grid([1, 3, 1], |_, _| 0, |node| (address(node), address(node)));
        let (topology, folder) = (Topology::new(file).unwrap(), TempDir::new().unwrap());
        let secrets = authority(folder.path().join("ours"), &topology);
        Self { topology, listeners, secrets, folder, level }
    }

    fn tls(&self, secrets: &Secrets, node: u16) -> Option<Tls> {
        Some(Tls::load(secrets, self.topology.cluster_id(), NodeId(node), None).unwrap())
    }

    fn peers(&self, node: u16, cluster: u64, tls: Option<Tls>) -> Peers<Note> {
        let catalog = Catalog::founding(self.topology.clone());
        let catalog = Arc::new(Catalog { level: self.level, ..catalog });
        Peers::new(
            NodeHandle::new(NodeId(node), catalog).0,
            (cluster, self.topology.clone()),
            tls,
            Handle::current(),
            MemoryBudget::USUAL,
        )
    }

    fn deaf(&self, node: u16) -> Peers<Note> {
        self.peers(node, self.topology.cluster_id(), self.tls(&self.secrets, node))
    }

    fn listening(&self, node: u16) -> Peers<Note> {
        self.listening_with(node, Limits::default())
    }

    fn listening_with(&self, node: u16, limits: Limits) -> Peers<Note> {
        let (peers, listener) = (self.deaf(node), self.listeners[usize::from(node)].try_clone());
        let listener = listener.unwrap();
        listener.set_nonblocking(true).unwrap();
        let pool = Pool::with_limits(&peers.network.handle, limits);
        tokio::spawn(peers.listen(TcpListener::from_std(listener).unwrap(), pool));
        peers
    }

    async fn socket_to(&self, node: usize) -> TcpStream {
        TcpStream::connect(self.listeners[node].local_addr().unwrap()).await.unwrap()
    }
}

fn authority(folder: std::path::PathBuf, topology: &Topology) -> Secrets {
    let secrets = Secrets::new(folder);
    secrets.create("test").unwrap();
    topology.nodes().for_each(|node| secrets.issue(topology, node.id, 1).unwrap());
    secrets
}

async fn until(condition: impl Fn() -> bool) {
    let wait = async {
        while !condition() {
            sleep(Duration::from_millis(5)).await;
        }
    };
    timeout(PATIENCE, wait).await.unwrap();
}

/// Sends until something arrives, as a node would.
async fn reach(from: &mut Peers<Note>, to: &mut Peers<Note>) {
    let note = Note(from.network.handle.me(), rand::random::<[u8; 8]>().into());
    let resend = async {
        loop {
            from.send(to.network.handle.me(), Lane::Commit, note.clone());
            sleep(Duration::from_millis(10)).await;
            if std::iter::from_fn(|| to.arrivals.try_recv().ok()).any(|a| a.frames.contains(&note))
            {
                return;
            }
        }
    };
    timeout(PATIENCE, resend).await.unwrap();
}

/// Stops the transport's clock meanwhile, since a starved machine would meet its deadlines for slow peers.
async fn untimed<T>(work: impl Future<Output = T>) -> T {
    let (_working, ended) = std::sync::mpsc::channel::<()>();
    // A paused clock does not skip ahead while a blocking task runs.
    let patience = tokio::task::spawn_blocking(move || ended.recv_timeout(PATIENCE));
    tokio::time::pause();
    let result = tokio::select! {
        result = work => result,
        _ = patience => panic!("it took too long"),
    };
    tokio::time::resume();
    result
}

async fn dial_first(from: &Peers<Note>) -> Result<Stream, PeerError> {
    untimed(dial(&from.network, NodeId(0), Lane::Commit, 0)).await
}

/// Checks that node 0 hangs up on these bytes, and hears nothing.
async fn check_refused(target: &Peers<Note>, mut stream: impl handshake::Io, bytes: &[u8]) {
    let refusals = &target.network.handle.metrics().refused_peers;
    // Either may fail, if the refusal comes first.
    stream.write_all(bytes).await.ok();
    stream.shutdown().await.ok();
    timeout(PATIENCE, stream.read_to_end(&mut Vec::new())).await.unwrap().ok();
    until(|| refusals.get() == 1).await;
    assert!(target.arrivals.is_empty());
}

fn framed(from: u16) -> Vec<u8> {
    let mut bytes = Vec::new();
    framing::put(&Note(NodeId(from), b"hello".into()), &mut bytes);
    bytes
}

#[tokio::test]
async fn frames_queued_while_dialling_arrive_in_order_and_answers_share_the_connection() {
    for world in World::at_each_level() {
        let (mut listening, mut deaf) = (world.listening(0), world.deaf(1));
        let sent: Vec<_> =
            (0..40).map(|n| Note(NodeId(1), vec![n; 5000 * usize::from(n)])).collect();
        sent.iter().for_each(|note| deaf.send(NodeId(0), Lane::Commit, note.clone()));
        let mut received = Vec::new();
        untimed(async {
            while received.len() < sent.len() {
                received.extend(listening.arrivals.recv().await.unwrap().frames);
            }
        })
        .await;
        assert!(received == sent);
        reach(&mut listening, &mut deaf).await;
    }
}

#[tokio::test]
async fn nodes_that_dial_each_other_at_once_settle_on_one_connection() {
    for world in World::at_each_level() {
        let (mut a, mut b) = (world.listening(0), world.listening(1));
        a.send(NodeId(1), Lane::Commit, Note(NodeId(0), vec![]));
        b.send(NodeId(0), Lane::Commit, Note(NodeId(1), vec![]));
        reach(&mut a, &mut b).await;
        reach(&mut b, &mut a).await;
        let open = |peers: &Peers<Note>| peers.network.handle.metrics().peer_connections.get();
        until(|| open(&a) == 1 && open(&b) == 1).await;
    }
}

#[tokio::test]
async fn a_peer_that_comes_back_replaces_the_connection_that_it_never_closed() {
    for world in World::at_each_level() {
        let mut survivor = world.listening(0);
        let _silent = dial_first(&world.deaf(1)).await.unwrap();
        until(|| survivor.network.handle.metrics().peer_connections.get() == 1).await;
        let mut reborn = world.deaf(1);
        reach(&mut reborn, &mut survivor).await;
        reach(&mut survivor, &mut reborn).await;
    }
}

/// The kernel acknowledges what is sent on the first connection, as that of a hung proxy does.
#[tokio::test]
async fn a_connection_that_passes_nothing_on_is_replaced() {
    let world = World::new(Level::NEWEST);
    let mut sender = world.listening(0);
    let _hung = dial_first(&world.deaf(1)).await.unwrap();
    until(|| sender.network.handle.metrics().peer_connections.get() == 1).await;
    reach(&mut sender, &mut world.listening(1)).await;
}

/// No deadline passes here, so only eviction can make room. All connections come from one address.
#[tokio::test]
async fn peers_dial_at_once_through_a_pool_that_idle_connections_have_filled() {
    for world in World::at_each_level() {
        let never = 100 * PATIENCE;
        let limits = Limits { capacity: 32, per_address: 4, burst_time: never, deadline: never };
        let (mut target, mut dialler) = (world.listening_with(0, limits), world.deaf(1));
        let (handle, mut idle) = (target.network.handle.clone(), Vec::new());
        for _ in 0..64 {
            idle.push(world.socket_to(0).await);
        }
        until(|| handle.metrics().unauthenticated_evictions.get() == 32).await;
        assert_eq!(timeout(PATIENCE, idle[0].read(&mut [0])).await.unwrap().unwrap(), 0);

        let fleet = world.deaf(2);
        let dials = (0..limits.capacity).map(|_| dial(&fleet.network, NodeId(0), Lane::Commit, 0));
        untimed(futures_util::future::try_join_all(dials)).await.unwrap();
        reach(&mut dialler, &mut target).await;
        reach(&mut target, &mut dialler).await;
        assert_eq!(handle.metrics().refused_peers.get(), 0);
    }
}

#[tokio::test]
async fn frames_for_a_peer_that_does_not_read_are_dropped_and_not_piled_up() {
    for world in World::at_each_level() {
        let mut peers = world.deaf(1);
        (0..40).for_each(|_| peers.send(NodeId(0), Lane::Bulk, Note(NodeId(1), vec![0; 1 << 19])));
        until(|| peers.network.handle.metrics().dropped_frames.get() == 8).await;
    }
}

#[tokio::test]
async fn mismatched_nodes_are_told_why() {
    for world in World::at_each_level() {
        let (_target, cluster) = (world.listening(0), world.topology.cluster_id());
        let foreign = world.peers(1, cluster + 1, world.tls(&world.secrets, 1));
        assert!(matches!(dial_first(&foreign).await, Err(PeerError::Cluster { .. })));
        assert!(matches!(
            dial_first(&world.peers(1, cluster, None)).await,
            Err(PeerError::Security)
        ));
        let lost = world.deaf(1).network;
        let dialled =
            introduce(&lost, world.socket_to(0).await, hello(&lost, NodeId(2), Lane::Commit));
        assert!(matches!(dialled.await, Err(PeerError::Address { found: NodeId(0), .. })));
    }
}

#[tokio::test]
async fn a_certificate_from_another_authority_is_refused_until_that_one_is_trusted() {
    for world in World::at_each_level() {
        let mut target = world.listening(0);
        let theirs = authority(world.folder.path().join("theirs"), &world.topology);
        let read = |secrets: &Secrets| std::fs::read_to_string(secrets.ca_path()).unwrap();
        let both = read(&world.secrets) + &read(&theirs);
        std::fs::write(theirs.ca_path(), &both).unwrap();
        let mut newcomer = world.peers(1, world.topology.cluster_id(), world.tls(&theirs, 1));
        check_refused(&target, dial_first(&newcomer).await.unwrap(), &framed(1)).await;

        std::fs::write(world.secrets.ca_path(), &both).unwrap();
        assert!(target.network.tls.as_ref().unwrap().reload().unwrap());
        reach(&mut newcomer, &mut target).await;
    }
}

#[tokio::test]
async fn a_node_cannot_connect_under_anothers_name() {
    for world in World::at_each_level() {
        let target = world.listening(0);
        let impostor = world.peers(1, world.topology.cluster_id(), world.tls(&world.secrets, 2));
        check_refused(&target, dial_first(&impostor).await.unwrap(), &framed(1)).await;
    }
}

#[tokio::test]
async fn a_client_which_has_no_certificate_cannot_pass_as_a_node() {
    for world in World::at_each_level() {
        use rustls::pki_types::{CertificateDer, pem::PemObject};

        let (target, mut tcp) = (world.listening(0), world.socket_to(0).await);
        tcp.write_all(&hello(&world.deaf(1).network, NodeId(0), Lane::Commit).encode())
            .await
            .unwrap();
        tcp.read_exact(&mut [0; hello::HELLO_BYTES]).await.unwrap();
        let mut roots = rustls::RootCertStore::empty();
        roots.add(CertificateDer::from_pem_file(world.secrets.ca_path()).unwrap()).unwrap();
        let config = rustls::ClientConfig::builder_with_provider(crate::certificates::provider());
        let config = config.with_safe_default_protocol_versions().unwrap();
        let config = config.with_root_certificates(roots).with_no_client_auth();
        let connector = tokio_rustls::TlsConnector::from(Arc::new(config));
        let stream = connector.connect("edgeward".try_into().unwrap(), tcp).await.unwrap();
        check_refused(&target, stream, &framed(1)).await;
    }
}

#[tokio::test]
async fn a_bad_frame_costs_its_connection_and_nothing_else() {
    let forged = framed(2);
    let oversized = (MAX_FRAME_BYTES as u32 + 1).to_le_bytes().to_vec();
    let malformed = vec![1, 0, 0, 0, 9];
    let truncated = framed(1)[..7].to_vec();
    for bytes in [forged, oversized, malformed, truncated] {
        for world in World::at_each_level() {
            let (mut target, mut peer) = (world.listening(0), world.deaf(1));
            check_refused(&target, dial_first(&peer).await.unwrap(), &bytes).await;
            reach(&mut peer, &mut target).await;
        }
    }
}

#[tokio::test]
async fn bulk_frames_reach_a_peer_that_can_only_dial() {
    for mut world in World::at_each_level() {
        let (mut open, mut walled) = (world.listening(0), world.deaf(2));
        drop(world.listeners.pop());
        reach(&mut walled, &mut open).await;
        let note = Note(NodeId(0), b"a catalog".into());
        let resend = async {
            while !walled.arrivals.try_recv().is_ok_and(|it| it.frames.contains(&note)) {
                open.send(NodeId(2), Lane::Bulk, note.clone());
                sleep(Duration::from_millis(10)).await;
            }
        };
        timeout(PATIENCE, resend).await.unwrap();
    }
}
