//! The console's service: an overview of the cluster, gathered in two steps and only when asked.
//!
//! The node that a browser asks puts the question to one *delegate* in each zone, and each delegate
//! to the nodes of its own zone. With 24 zones of 40 nodes, nobody dials more than 62 others. Both
//! steps keep their answer for a moment, so a hundred viewers cost the cluster what one does.

mod summary;

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use edgeward_api::console_server::Console;
use edgeward_api::get_overview_request::Scope;
use edgeward_api::{
    Access, Error, GetNodeReportRequest, GetOverviewRequest, NodeReport, Overview, Reason,
};
use edgeward_topology::{NodeId, Topology, Zone};
use futures_util::StreamExt;
use futures_util::future::join_all;
use futures_util::stream::FuturesUnordered;
use tokio::time::{Instant, timeout};
use tonic::{Request, Response, Status};

use super::caller::{Caller, Identity};
use super::cluster::{Census, status};
use super::other_nodes::OtherNodes;
use crate::NodeHandle;

const FRESH_FOR: Duration = Duration::from_millis(400);
/// A node of the same zone that takes longer is shown as unreachable.
const NODE_TIMEOUT: Duration = Duration::from_millis(400);
/// Enough for a handshake across the world, and for the delegate to wait for a silent node.
const DELEGATE_TIMEOUT: Duration = Duration::from_millis(1500);
/// The next delegate is asked after this, while the one before may still answer.
const DELEGATE_PATIENCE: Duration = Duration::from_millis(650);
const DELEGATES_PER_ROUND: usize = 3;

pub(super) struct Service {
    handle: NodeHandle,
    others: Arc<OtherNodes>,
    zone: Cache,
    cluster: Cache,
    census: Census,
    /// For each zone, the place in [`delegates`] at which to begin.
    turns: Mutex<BTreeMap<String, usize>>,
}

/// Whoever comes while an overview is being gathered waits for that one.
#[derive(Default)]
struct Cache(tokio::sync::Mutex<Option<(Instant, Overview)>>);

#[tonic::async_trait]
impl Console for Service {
    async fn get_overview(
        &self,
        request: Request<GetOverviewRequest>,
    ) -> Result<Response<Overview>, Status> {
        let caller = Caller::of(&request)?;
        let overview = match request.get_ref().scope() {
            Scope::Node => summary::of_node(&self.handle),
            Scope::Zone => self.zone.get(self.gather_zone()).await,
            Scope::Cluster => self.cluster.get(self.gather_cluster()).await,
        };
        Ok(Response::new(visible_to(&caller, overview)))
    }

    async fn get_node_report(
        &self,
        request: Request<GetNodeReportRequest>,
    ) -> Result<Response<NodeReport>, Status> {
        let (caller, number) = (Caller::of(&request)?, request.get_ref().node);
        let is_known = |node: &NodeId| self.handle.catalog().topology.node(*node).is_some();
        let node = u16::try_from(number).ok().map(NodeId).filter(is_known);
        let node = node
            .ok_or_else(|| Error::new(Reason::Malformed, format!("there is no node n{number}")))?;
        let (status, overview) = match node == self.handle.me() {
            true => (Some(status(&self.handle)), Some(summary::of_node(&self.handle))),
            // In turn, so that the two questions share one connection.
            false => match self.others.status(node, DELEGATE_TIMEOUT).await {
                None => (None, None),
                status => (status, self.others.ask(node, Scope::Node, DELEGATE_TIMEOUT).await),
            },
        };
        let silent = || Error::new(Reason::Unavailable, format!("{node} does not answer"));
        let overview = Some(visible_to(&caller, overview.ok_or_else(silent)?));
        Ok(Response::new(NodeReport { status, overview }))
    }
}

/// Leaves out the partitions that the caller may not read, and gives editions the names that it knows.
fn visible_to(caller: &Caller, mut overview: Overview) -> Overview {
    let may_read = |keyspace: &str| caller.check_keyspace(Access::Read, Some(keyspace)).is_ok();
    let catalog = caller.handle.catalog();
    let show = |keyspace: &mut String| {
        // Another node passes it on.
        if !matches!(caller.identity(), Identity::Node) {
            *keyspace = catalog.label(keyspace);
        }
        may_read(keyspace)
    };
    overview.moves.retain_mut(|it| show(&mut it.keyspace));
    overview.busiest.retain_mut(|it| show(&mut it.keyspace));
    overview.slowest.retain_mut(|it| show(&mut it.keyspace));
    overview.largest.retain_mut(|it| show(&mut it.keyspace));
    if let Some(outage) = &mut overview.outage {
        outage.refusing.retain_mut(|it| show(&mut it.keyspace));
    }
    overview
}

impl Service {
    pub(super) fn new(handle: NodeHandle, others: Arc<OtherNodes>) -> Self {
        let (zone, cluster, census, turns) = Default::default();
        Self { handle, others, zone, cluster, census, turns }
    }

    async fn gather_cluster(&self) -> Overview {
        let (catalog, me) = (self.handle.catalog(), self.handle.me());
        let gather = async |zone: &Zone| match zone.nodes.contains(&me) {
            true => Some(self.zone.get(self.gather_zone()).await),
            false => self.ask_zone(zone, &catalog.topology).await,
        };
        let zones: Vec<_> = catalog.topology.zones().iter().map(gather).collect();
        let overview = summary::merge(&self.handle, join_all(zones).await.into_iter().flatten());
        let nodes = overview.nodes.iter().flat_map(|nodes| nodes.id.iter().zip(&nodes.ready));
        let up = nodes.filter(|(_, ready)| **ready).map(|(id, _)| NodeId(*id as u16)).collect();
        Overview { outage: self.census.outage(&self.handle, &up), ..overview }
    }

    async fn gather_zone(&self) -> Overview {
        let (catalog, me) = (self.handle.catalog(), self.handle.me());
        let zone = catalog.topology.node(me).map(|node| catalog.topology.zone(node.zone));
        let neighbours = zone.iter().flat_map(|zone| &zone.nodes).filter(|node| **node != me);
        let asked: Vec<_> =
            neighbours.map(|node| self.others.ask(*node, Scope::Node, NODE_TIMEOUT)).collect();
        let answers = join_all(asked).await.into_iter().flatten();
        summary::merge(&self.handle, answers.chain([summary::of_node(&self.handle)]))
    }

    /// Stays with a delegate that answers. After a round with no answer, the next tries others.
    async fn ask_zone(&self, zone: &Zone, topology: &Topology) -> Option<Overview> {
        let delegates = delegates(zone, topology);
        let first = self.turns().get(&zone.name).copied().unwrap_or_default();
        let mut places = first..first + DELEGATES_PER_ROUND.min(delegates.len());
        let ask = async |place: usize| {
            let delegate = delegates[place % delegates.len()];
            (place, self.others.ask(delegate, Scope::Zone, DELEGATE_TIMEOUT).await)
        };
        let mut asking = FuturesUnordered::new();
        let (next, answer) = loop {
            if let Some(place) = places.next() {
                asking.push(ask(place));
            }
            match timeout(DELEGATE_PATIENCE, asking.next()).await {
                Ok(Some((place, Some(answer)))) => break (place, Some(answer)),
                Ok(None) => break (places.end, None),
                Ok(Some((_, None))) | Err(_) => {}
            }
        };
        self.turns().insert(zone.name.clone(), next);
        answer
    }

    fn turns(&self) -> std::sync::MutexGuard<'_, BTreeMap<String, usize>> {
        self.turns.lock().expect("no holder panics")
    }
}

impl Cache {
    async fn get(&self, gather: impl Future<Output = Overview>) -> Overview {
        let mut kept = self.0.lock().await;
        kept.take_if(|(at, _)| at.elapsed() >= FRESH_FOR);
        if kept.is_none() {
            let overview = gather.await;
            *kept = Some((Instant::now(), overview));
        }
        kept.as_ref().expect("it was just filled").1.clone()
    }
}

/// A zone's nodes, with neighbours in the list on different sites, since a site fails as one.
fn delegates(zone: &Zone, topology: &Topology) -> Vec<NodeId> {
    let sites = zone.sites.iter().map(|site| &topology.site(*site).nodes);
    let mut ranked: Vec<_> = sites.flat_map(|nodes| nodes.iter().enumerate()).collect();
    ranked.sort_by_key(|(rank, _)| *rank);
    ranked.into_iter().map(|(_, node)| *node).collect()
}
