//! Addresses that clusters running side by side will not fight over.
//!
//! Asking the kernel for free ports is a race, and is lost whenever a node restarts. Linux treats
//! all of 127/8 as loopback, so each cluster takes a random host there and uses fixed ports, below
//! the range that outgoing connections draw from.

use std::net::{Ipv4Addr, SocketAddr};

use edgeward_topology::NodeId;
use rand::random_range;

const PORTS_PER_USE: u16 = 5000;

/// Peer and client addresses for [`edgeward_topology::TopologyFile::grid`].
pub fn loopback_addresses() -> impl Fn(NodeId) -> (String, String) + Copy {
    let host = random_host();
    move |node| (address(host, 10_000, node).to_string(), address(host, 15_000, node).to_string())
}

pub(crate) fn random_host() -> Ipv4Addr {
    Ipv4Addr::new(127, random_range(1..255), random_range(0..=255), random_range(1..255))
}

pub(crate) fn metrics_address(host: Ipv4Addr, node: NodeId) -> SocketAddr {
    address(host, 20_000, node)
}

fn address(host: Ipv4Addr, first_port: u16, node: NodeId) -> SocketAddr {
    assert!(node.0 < PORTS_PER_USE, "a local cluster numbers its nodes below {PORTS_PER_USE}");
    (host, first_port + node.0).into()
}
