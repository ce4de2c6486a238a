//! The console's overview, gathered from the frontends of a whole fleet.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use edgeward_api::{Access, Overview, json};
use edgeward_node::{Address, Catalog, Event, Member, Phase, Rates, Reason, Served, Stats, Status};
use edgeward_server::NodeHandle;
use edgeward_server::frontend::Frontend;
use edgeward_server::unauthenticated::Pool;
use edgeward_topology::{NodeId, Topology, TopologyFile};
use futures_util::future::join_all;
use http_body_util::BodyExt;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::net::TcpListener;

use crate::support::{KEY, Server, token};

/// The way to node 0, and how many connections each node has accepted.
struct Fleet {
    first: Server,
    accepted: Arc<Vec<AtomicUsize>>,
}

impl Fleet {
    /// Each node leads one busy partition, which has just arrived. A silent node accepts nothing.
    async fn start(shape: [usize; 3], is_silent: impl Fn(u16) -> bool) -> Self {
        let limit = getrlimit(Resource::Nofile);
        setrlimit(Resource::Nofile, Rlimit { current: limit.maximum, ..limit }).unwrap();
        let bind = (0..shape.iter().product()).map(|_| TcpListener::bind("127.0.0.1:0"));
        let listeners: Vec<_> = join_all(bind).await.into_iter().map(Result::unwrap).collect();
        let address = |node: NodeId| listeners[node.index()].local_addr().unwrap().to_string();
        let file = TopologyFile::grid(shape, |_, _| 50, |node| (String::new(), address(node)));
        let catalog = Arc::new(Catalog::founding(Topology::new(file).unwrap()));
        let (address, token, stalled) = (address(NodeId(0)), String::new(), Default::default());
        let accepted: Arc<Vec<_>> =
            Arc::new(listeners.iter().map(|_| AtomicUsize::new(0)).collect());
        for (listener, node) in listeners.into_iter().zip((0..).map(NodeId)) {
            let ((frontend, pool), accepted) = (frontend(node, catalog.clone()), accepted.clone());
            let is_silent = is_silent(node.0);
            tokio::spawn(async move {
                if is_silent {
                    std::future::pending::<()>().await;
                }
                while let Ok((stream, remote)) = listener.accept().await {
                    accepted[node.index()].fetch_add(1, Relaxed);
                    stream.set_nodelay(true).unwrap();
                    pool.spawn(remote, |permit| frontend.clone().serve(stream, permit));
                }
            });
        }
        let (clock_lead, holding, steps) = Default::default();
        Self {
            first: Server { address, token, stalled, clock_lead, holding, steps, parts: None },
            accepted,
        }
    }

    async fn overview(&self, keyspaces: &[&str]) -> Overview {
        let token = token(Access::Read, keyspaces).secret;
        let response = self.first.send("GET", "/v1/get-overview", &token, "").await;
        let body = response.collect().await.unwrap().to_bytes();
        json::from_json(&serde_json::from_slice(&body).unwrap()).unwrap()
    }

    /// An overview leaves out whoever is slow, and a test's machine may be very slow.
    async fn overview_of(&self, nodes: usize, keyspaces: &[&str]) -> Overview {
        for _ in 0..100 {
            let overview = self.overview(keyspaces).await;
            if ids(&overview).len() == nodes {
                return overview;
            }
            tokio::time::sleep(std::time::Duration::from_millis(400)).await;
        }
        panic!("no overview had {nodes} nodes");
    }

    fn connections(&self) -> Vec<usize> {
        self.accepted.iter().map(|count| count.load(Relaxed)).collect()
    }
}

fn ids(overview: &Overview) -> BTreeSet<u32> {
    overview.nodes.iter().flat_map(|nodes| &nodes.id).copied().collect()
}

fn frontend(node: NodeId, catalog: Arc<Catalog>) -> (Frontend, Pool) {
    let (handle, port) = NodeHandle::new(node, catalog);
    let keyspace = ["local", "regional"][node.index() % 2];
    let address = Address::new(keyspace.into(), format!("p{}", node.0).into());
    let all = Rates { writes: node.0.into(), reads: 0.0 };
    let served = Served { all, busiest: vec![(address.clone(), all)] };
    port.publish_status(Some(Status {
        member: Member::founding(node),
        phase: Phase::Serving,
        standing: edgeward_node::Standing::Current,
        awaited_keepers: Vec::new(),
        disk_stalled: false,
        outliers: edgeward_node::Outliers::default(),
        lacks_catalog: false,
        may_have_old_catalog: false,
        is_unfounded: false,
        peers: Vec::new(),
        stats: Stats { leading: 1, served, ..Stats::default() },
        totals: Default::default(),
    }));
    port.publish_event(&Event::Arrived { address, from: NodeId(0), reason: Reason::Followed });
    (Frontend::new(handle.clone(), &KEY.public_key(), 10_000), Pool::new(&handle))
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_fleet_is_summed_up_only_when_asked() {
    let fleet = Fleet::start([24, 10, 4], |_| false).await;
    assert_eq!(fleet.connections().iter().sum::<usize>(), 0);
    let overview = fleet.overview_of(960, &[]).await;
    assert!(ids(&overview).into_iter().eq(0..960));
    assert_eq!(overview.nodes.unwrap().leading, [1; 960]);
    assert_eq!((overview.moves.len(), overview.busiest.len()), (64, 24));
    assert_eq!(overview.busiest[0].partition, "p959");
}

#[tokio::test]
async fn only_a_delegate_is_asked_about_its_zone() {
    // With every possible delegate of this round silent, the rest of their zone hears nothing.
    let fleet = Fleet::start([2, 10, 4], |node| [40, 44, 48].contains(&node)).await;
    assert!(ids(&fleet.overview(&[]).await).iter().all(|id| *id < 40));
    assert_eq!(fleet.connections()[40..], [0; 40]);
    // The next round turns to others, who find all but the silent three.
    let overview = fleet.overview_of(77, &[]).await;
    assert!(ids(&overview).iter().all(|id| ![40, 44, 48].contains(id)));
}

#[tokio::test]
async fn a_token_sees_every_node_but_only_its_own_partitions() {
    let overview = Fleet::start([2, 2, 1], |_| false).await.overview_of(4, &["regional"]).await;
    let busiest: Vec<_> = overview.busiest.iter().map(|it| &it.partition).collect();
    assert_eq!(busiest, ["p3", "p1"]);
    let moved: Vec<_> = overview.moves.iter().map(|it| &it.keyspace).collect();
    assert_eq!(moved, ["regional", "regional"]);
}
