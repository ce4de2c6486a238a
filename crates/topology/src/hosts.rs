//! Which nodes may be in one group, given the machines that they run on.
//!
//! **The rule: no group names a host twice.** Where a site's hosts are not known, the whole site may be
//! one machine, so it holds at most max(1, f_d) members of a group. A zone of under three sites could
//! then hold no group at all, so there each name counts as a host, and a node with none [awaits one](crate::Topology::awaits_host).

use std::collections::BTreeMap;
use std::net::SocketAddr;

use crate::{HostId, NodeEntry, NodeId, NodeState, SiteEntry, TopologyError, TopologyFile};

/// With fewer sites, one of them must hold a majority of each group.
const SITES_FOR_A_GROUP: usize = 3;
/// What begins the name of a host that its nodes worked out by themselves.
const LEARNT: &str = "auto:";

/// How much is known of the machines at one site.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Hosts {
    /// Nodes with different hosts are on different machines.
    Known,
    /// Any of its nodes may share a machine, so it holds no majority of a group.
    Unknown,
    /// They are not known either, but the zone has too few sites to allow for that.
    Assumed,
}

impl Hosts {
    pub(crate) fn of(site: &SiteEntry, sites_in_zone: usize) -> Self {
        let kinds = Vec::from_iter(site.present().map(|it| it.host.as_deref().map(is_learnt_host)));
        // One machine could go by both a name that was given and one that was learnt.
        if kinds.len() < 2 || kinds.iter().all(|it| it.is_some() && *it == kinds[0]) {
            Self::Known
        } else if sites_in_zone < SITES_FOR_A_GROUP {
            Self::Assumed
        } else {
            Self::Unknown
        }
    }

    /// The most members that such a site may have in a group of this size.
    pub(crate) fn most_members(self, group_size: usize) -> usize {
        if self == Self::Unknown { (group_size / 2).max(1) } else { group_size }
    }
}

/// The name of the host that has this ID from its operating system.
///
/// A machine is at one site, so equal IDs at two sites are only those of a cloned image.
pub fn learnt_host(site: &str, machine_id: &str) -> String {
    let hash = xxhash_rust::xxh3::xxh3_64(format!("{site:?} {machine_id}").as_bytes());
    format!("{LEARNT}{:012x}", hash >> 16)
}

/// Whether [`learnt_host`] made this name.
pub fn is_learnt_host(name: &str) -> bool {
    name.starts_with(LEARNT)
}

/// A cluster on loopback is all on one machine, and only plays at being several.
pub fn is_loopback(address: &str) -> bool {
    address.starts_with("localhost:")
        || address.parse().is_ok_and(|it: SocketAddr| it.ip().is_loopback())
}

/// Checks that a host may be called this. A stray space would make two hosts of one machine.
pub fn check_host(name: &str) -> Result<(), TopologyError> {
    let is_plain = (1..=255).contains(&name.len()) && name.chars().all(|it| it.is_ascii_graphic());
    if is_plain { Ok(()) } else { Err(TopologyError::BadHost(name.into())) }
}

/// The host of every node. Names are compared as DNS does, whatever their case.
pub(crate) fn number_hosts(file: &TopologyFile) -> Result<BTreeMap<NodeId, HostId>, TopologyError> {
    let (mut named, mut hosts) = (BTreeMap::new(), BTreeMap::new());
    for zone in &file.zones {
        for NodeEntry { id, host, state, .. } in zone.sites.iter().flat_map(|site| &site.nodes) {
            let mut first = (HostId(id.0), &zone.name);
            if let Some(name) = host.as_ref().filter(|_| *state != NodeState::Removed) {
                check_host(name)?;
                first = *named.entry(name.to_ascii_lowercase()).or_insert(first);
                if *first.1 != zone.name {
                    let zones = [first.1.clone(), zone.name.clone()];
                    return Err(TopologyError::HostInTwoZones { host: name.clone(), zones });
                }
            }
            hosts.insert(*id, first.0);
        }
    }
    Ok(hosts)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Tolerance, Topology, ZoneId};

    /// One zone. Each letter is a node's host, a digit is one that was learnt, and `-` is none.
    fn zone(sites: &[&str]) -> Topology {
        let shape = [1, sites.len(), sites[0].len()];
        let mut file =
            TopologyFile::grid(shape, |_, _| 0, |it| (format!("{it}:1"), format!("{it}:2")));
        for (node, host) in file.nodes_mut().zip(sites.concat().chars()) {
            let prefix = if host.is_ascii_digit() { LEARNT } else { "" };
            node.host = (host != '-').then(|| format!("{prefix}{host}"));
        }
        Topology::parse(&file.to_toml()).unwrap()
    }

    #[test]
    fn a_zone_has_as_many_hosts_as_a_group_can_be_given() {
        let cases: [(&[&str], _); 9] = [
            (&["---", "---", "---"], [3, 6]),
            (&["---", "---"], [6, 6]),
            (&["aaA", "bbb"], [2, 2]),
            (&["aab", "bcc"], [3, 3]),
            (&["aa--"], [3, 3]),
            (&["aaa", "bbb", "ccc"], [3, 3]),
            (&["abc", "123", "---"], [7, 8]),
            (&["ab-", "ccc", "ddd"], [3, 4]),
            (&["a11", "bbb", "ccc"], [3, 4]),
        ];
        for (sites, expected) in cases {
            let topology = zone(sites);
            for (f_d, expected) in (1..).zip(expected) {
                let (tolerance, nodes) =
                    (Tolerance { f_d, f_z: 0 }, topology.nodes().map(|it| it.id));
                assert_eq!(topology.usable_hosts(ZoneId(0), tolerance), expected, "{sites:?}");
                let members = topology.most_members_among(nodes, tolerance);
                assert_eq!(members, expected.min(tolerance.group_size()), "{sites:?}");
            }
        }
    }

    #[test]
    fn hosts_are_no_part_of_the_identity_and_outlast_a_file_that_names_none() {
        let (named, unnamed) = (zone(&["abc"]), zone(&["---"]));
        assert_eq!(unnamed.amended(named.file().clone()).as_ref(), Ok(&named));
        assert_eq!(named.amended(unnamed.file().clone()).as_ref(), Ok(&named));
    }

    #[test]
    fn a_host_has_a_plain_name_and_one_zone() {
        let file = TopologyFile::grid([2, 1, 1], |_, _| 40, |_| Default::default());
        let topology = Topology::new(file).unwrap().with_host(NodeId(0), "a").unwrap();
        let refusal = |host| topology.with_host(NodeId(1), host).unwrap_err().to_string();
        assert!(refusal("a").contains("in both z0 and z1"));
        assert!(["", "b "].into_iter().all(|host| refusal(host).contains("cannot name a host")));
    }
}
