//! The addresses that a client is given, and what it does if it can reach no others.

use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use edgeward_api::{Error, Reason, Topology, text, topology};
use edgeward_dial::{Address, CLIENT_PORT};

use crate::dial::Dialer;

/// The nodes have this long to answer at their own addresses, beyond twice what the seed took.
const PATIENCE: Duration = Duration::from_secs(1);
const NEAR_NODES_TRIED: usize = 2;

pub(crate) fn parse(seeds: &[String]) -> Result<Vec<String>, Error> {
    let given = seeds.iter().filter(|it| !text::trim(it).is_empty());
    let tidied = given.map(|it| Address::parse(it, CLIENT_PORT).map(|it| it.to_string()));
    tidied.collect::<Result<_, _>>().map_err(|it| Error::new(Reason::Malformed, it.to_string()))
}

/// A seed, such as a forwarded port, that carries the stream of a node of the client's zone. Any
/// node may be behind it, so it is never used for a question that only one can answer.
pub(crate) struct Detour {
    node: AtomicU32,
    pub(crate) seed: String,
}

impl Detour {
    /// There is none if the seed is a node's own address, or if such an address answers too.
    pub(crate) async fn find(
        dialer: &Dialer,
        topology: &Topology,
        site: &str,
        seed: String,
        seed_took: Duration,
    ) -> Option<Self> {
        let all = || topology.zones.iter().flat_map(|it| &it.sites).flat_map(|it| &it.nodes);
        if all().any(|it| it.client_address == seed) {
            return None;
        }
        let mut tried: Vec<_> = near_nodes(topology, site).collect();
        tried.sort_by_key(|it| it.id != topology.node);
        tried.truncate(NEAR_NODES_TRIED);
        let node = tried.first()?.id;
        tried.extend(all().filter(|it| it.id == topology.node && it.id != node));
        let tried = Vec::from_iter(tried.iter().map(|it| (Some(it.id), it.client_address.clone())));
        let direct = tokio::time::timeout(PATIENCE + 2 * seed_took, dialer.topology(&tried)).await;
        (!matches!(direct, Ok(Ok(_)))).then_some(Self { node: node.into(), seed })
    }

    /// The node whose stream it carries.
    pub(crate) fn node(&self) -> u32 {
        self.node.load(Relaxed)
    }

    /// Takes another node's place if its own has been removed.
    pub(crate) fn follow(&self, topology: &Topology, site: &str) {
        if let Some(node) = near_nodes(topology, site).min_by_key(|it| it.id != self.node()) {
            self.node.store(node.id, Relaxed);
        }
    }
}

fn near_nodes<'a>(topology: &'a Topology, site: &str) -> impl Iterator<Item = &'a topology::Node> {
    let home = topology.zones.iter().find(|it| it.sites.iter().any(|it| it.name == site));
    home.into_iter().flat_map(|it| &it.sites).flat_map(|it| &it.nodes)
}
