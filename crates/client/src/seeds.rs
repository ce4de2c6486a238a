//! The addresses that a client is given, and what it does if it can reach no others.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU32, AtomicUsize};
use std::time::Duration;

use edgeward_api::{Error, Reason, Topology, text, topology};
use edgeward_dial::{Address, CLIENT_PORT};

use crate::dial::Dialer;

/// The nodes have this long to answer at their own addresses, beyond twice what the seed took.
const PATIENCE: Duration = Duration::from_secs(1);
const NEAR_NODES_TRIED: usize = 2;
/// What a detour stands in for while the client's zone has no node.
const EVERY_NODE: u32 = u32::MAX;

pub(crate) fn parse(seeds: &[String]) -> Result<Vec<String>, Error> {
    let given = seeds.iter().filter(|it| !text::trim(it).is_empty());
    let tidied = given.map(|it| Address::parse(it, CLIENT_PORT).map(|it| it.to_string()));
    tidied.collect::<Result<_, _>>().map_err(|it| Error::new(Reason::Malformed, it.to_string()))
}

/// Each seed, and whether it has been a node's own address.
pub(crate) struct Seeds(Vec<(String, bool)>);

impl Seeds {
    pub(crate) fn new(addresses: impl Iterator<Item = String>) -> Self {
        Self(addresses.map(|it| (it, false)).collect())
    }

    /// Leaves out the addresses of removed nodes, whose certificates are still valid. If that leaves none, the nodes
    /// take their place. It must be shown every topology.
    pub(crate) fn usable(&mut self, topology: &Topology) -> Vec<String> {
        let nodes = || topology.zones.iter().flat_map(|it| &it.sites).flat_map(|it| &it.nodes);
        let usable = self.0.iter_mut().filter_map(|(seed, was_listed)| {
            let is_listed = nodes().any(|it| it.client_address == *seed);
            *was_listed |= is_listed;
            (is_listed || !*was_listed).then(|| seed.clone())
        });
        let usable: Vec<_> = usable.collect();
        if usable.is_empty() {
            nodes().map(|it| it.client_address.clone()).collect()
        } else {
            usable
        }
    }
}

/// A seed, such as a forwarded port, that carries the stream of a node of the client's zone. Any
/// node may be behind it, so it is never used for a question that only one can answer.
pub(crate) struct Detour {
    node: AtomicU32,
    /// The seeds that were no node's own address, and which of them answered last.
    seeds: Vec<String>,
    chosen: AtomicUsize,
}

impl Detour {
    /// There is none if the seed is a node's own address, or if such an address answers too.
    pub(crate) async fn find(
        dialer: &Dialer,
        topology: &Topology,
        site: &str,
        (seed, given): (&str, &[(Option<u32>, String)]),
        seed_took: Duration,
    ) -> Option<Self> {
        let all = || topology.zones.iter().flat_map(|it| &it.sites).flat_map(|it| &it.nodes);
        let mut seeds = Vec::from_iter(given.iter().map(|it| it.1.clone()));
        seeds.retain(|seed| all().all(|it| it.client_address != *seed));
        let chosen = seeds.iter().position(|it| it == seed)?.into();
        let mut tried: Vec<_> = near_nodes(topology, site).collect();
        tried.sort_by_key(|it| it.id != topology.node);
        tried.truncate(NEAR_NODES_TRIED);
        let node = tried.first().map_or(EVERY_NODE, |it| it.id);
        tried.extend(all().filter(|it| it.id == topology.node && it.id != node));
        if tried.is_empty() {
            return None;
        }
        let tried = Vec::from_iter(tried.iter().map(|it| (Some(it.id), it.client_address.clone())));
        let direct = tokio::time::timeout(PATIENCE + 2 * seed_took, dialer.topology(&tried)).await;
        (!matches!(direct, Ok(Ok(_)))).then_some(Self { node: node.into(), seeds, chosen })
    }

    pub(crate) fn seed(&self) -> &str {
        &self.seeds[self.chosen.load(Relaxed)]
    }

    /// Whether it carries this node's stream.
    pub(crate) fn carries(&self, node: u32) -> bool {
        [node, EVERY_NODE].contains(&self.node.load(Relaxed))
    }

    /// Changes to the address that has just given a topology, if that is one of its seeds.
    pub(crate) fn on_answer(&self, address: &str) {
        if let Some(at) = self.seeds.iter().position(|it| it == address) {
            self.chosen.store(at, Relaxed);
        }
    }

    /// Takes another node's place if its own has been removed.
    pub(crate) fn follow(&self, topology: &Topology, site: &str) {
        let node = near_nodes(topology, site).min_by_key(|it| !self.carries(it.id));
        self.node.store(node.map_or(EVERY_NODE, |it| it.id), Relaxed);
    }
}

fn near_nodes<'a>(topology: &'a Topology, site: &str) -> impl Iterator<Item = &'a topology::Node> {
    let home = topology.zones.iter().find(|it| it.sites.iter().any(|it| it.name == site));
    home.into_iter().flat_map(|it| &it.sites).flat_map(|it| &it.nodes)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_removed_nodes_address_is_no_seed_until_another_node_has_it() {
        let listing = |addresses: &[&str]| {
            let node =
                |it: &&str| topology::Node { client_address: (*it).into(), ..Default::default() };
            let site = topology::Site {
                nodes: addresses.iter().map(node).collect(),
                ..Default::default()
            };
            Topology {
                zones: vec![topology::Zone { sites: vec![site], ..Default::default() }],
                ..Default::default()
            }
        };
        let mut seeds = Seeds::new(["a", "b", "balancer"].map(String::from).into_iter());
        assert_eq!(seeds.usable(&listing(&["a", "b"])), ["a", "b", "balancer"]);
        assert_eq!(seeds.usable(&listing(&["b"])), ["b", "balancer"]);
        assert_eq!(seeds.usable(&listing(&["a"])), ["a", "balancer"]);
        seeds.0.pop();
        assert_eq!(seeds.usable(&listing(&["c"])), ["c"]);
    }
}
