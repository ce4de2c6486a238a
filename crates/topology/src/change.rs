//! The changes that an operator may make to the topology of a running cluster.

use std::collections::BTreeMap;

use crate::{NodeId, NodeState, Topology, TopologyError, TopologyFile};

/// Why a topology may not be changed like that.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum ChangeError {
    #[error(transparent)]
    Invalid(#[from] TopologyError),
    #[error("{0} is part of the cluster's identity, and cannot be changed")]
    Identity(String),
    #[error("{0} is missing: a node stays in the file for ever, even once it is removed")]
    Missing(NodeId),
    #[error("{0} is new, so it needs `added = true`: the founding nodes identify the cluster")]
    NotMarked(NodeId),
    #[error("the new nodes' numbers must be above {0}, since added sites are ordered by them")]
    NumberTooLow(NodeId),
    #[error("{0} and {1} would share the address {2}")]
    SharedAddress(NodeId, NodeId, String),
    #[error("{0} needs both a peer_address and a client_address")]
    NoAddress(NodeId),
    #[error("the position of zone {0} must be two numbers")]
    BadPosition(String),
    #[error("there is no node {0}")]
    NoSuchNode(NodeId),
    #[error("{0} has been removed, which is final: add its host again under a new number")]
    Removed(NodeId),
    #[error("{0} still takes partitions: drain it first")]
    NotDraining(NodeId),
}

impl Topology {
    /// Takes the additions, addresses, hosts and round trips of an edited file, but not its states. A
    /// node for which it names no host keeps the one that it has.
    ///
    /// The result has the same [`Self::cluster_id`], and gives each zone and site the same ID.
    pub fn amended(&self, mut file: TopologyFile) -> Result<Self, ChangeError> {
        let zone_id = |name: &str| self.zone_named(name).map_or(u16::MAX, |zone| zone.id.0);
        let site_id = |name: &str| self.site_named(name).map_or(u16::MAX, |site| site.id.0);
        file.zones.sort_by_key(|zone| zone_id(&zone.name));
        for zone in &mut file.zones {
            if zone.position.iter().flatten().any(|it| !it.is_finite()) {
                return Err(ChangeError::BadPosition(zone.name.clone()));
            }
            zone.sites.sort_by_key(|site| site_id(&site.name));
            for node in zone.sites.iter_mut().flat_map(|site| &mut site.nodes) {
                node.state = self.node(node.id).map_or(NodeState::Active, |known| known.state);
                node.host = node.host.take().or_else(|| self.node(node.id)?.host_name.clone());
            }
        }
        let new = Self::new(file)?;
        self.check_is_kept_in(&new)?;
        if let Some(node) = new.nodes().find(|it| self.node(it.id).is_none() && !it.added) {
            return Err(ChangeError::NotMarked(node.id));
        }
        if self.sites().iter().any(|site| new.site(site.id).name != site.name) {
            return Err(ChangeError::NumberTooLow(self.nodes().last().expect("it has nodes").id));
        }
        new.sites()[self.sites().len()..]
            .iter()
            .try_for_each(|it| crate::check_new_site(&it.name))?;
        new.check_addresses()?;
        assert_eq!(new.cluster_id(), self.cluster_id(), "the checks cover all that it sums up");
        Ok(new)
    }

    /// Puts some nodes in a state. Whether the partitions can do without them is not known here.
    pub fn with_state(&self, nodes: &[NodeId], state: NodeState) -> Result<Self, ChangeError> {
        for id in nodes {
            match (self.node(*id).ok_or(ChangeError::NoSuchNode(*id))?.state, state) {
                (NodeState::Active, NodeState::Removed) => {
                    return Err(ChangeError::NotDraining(*id));
                }
                (NodeState::Removed, NodeState::Active) => return Err(ChangeError::Removed(*id)),
                _ => {}
            }
        }
        let mut file = self.file().clone();
        let sites = file.zones.iter_mut().flat_map(|zone| &mut zone.sites);
        for node in sites.flat_map(|site| &mut site.nodes) {
            if nodes.contains(&node.id) && node.state != NodeState::Removed {
                node.state = state;
            }
        }
        Ok(Self::new(file)?)
    }

    /// Records the host of one node.
    pub fn with_host(&self, node: NodeId, host: &str) -> Result<Self, ChangeError> {
        let mut file = self.file().clone();
        let entry = file.nodes_mut().find(|it| it.id == node);
        entry.ok_or(ChangeError::NoSuchNode(node))?.host = Some(host.into());
        Ok(Self::new(file)?)
    }

    fn check_is_kept_in(&self, new: &Self) -> Result<(), ChangeError> {
        if new.file().cluster != self.file().cluster {
            return Err(ChangeError::Identity("the name".into()));
        }
        if new.file().directory_partitions != self.file().directory_partitions {
            return Err(ChangeError::Identity("directory_partitions".into()));
        }
        for old in self.nodes() {
            let kept = new.node(old.id).ok_or(ChangeError::Missing(old.id))?;
            if self.site(old.site).name != new.site(kept.site).name
                || self.zone(old.zone).name != new.zone(kept.zone).name
            {
                return Err(ChangeError::Identity(format!("the site and zone of {}", old.id)));
            }
            if old.added != kept.added {
                return Err(ChangeError::Identity(format!("whether {} was added", old.id)));
            }
        }
        Ok(())
    }

    fn check_addresses(&self) -> Result<(), ChangeError> {
        let mut users = BTreeMap::new();
        for node in self.nodes().filter(|node| node.state != NodeState::Removed) {
            for address in [&node.peer_address, &node.client_address] {
                if address.is_empty() {
                    return Err(ChangeError::NoAddress(node.id));
                }
                if let Some(other) = users.insert(address, node.id) {
                    return Err(ChangeError::SharedAddress(other, node.id, address.clone()));
                }
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{NodeEntry, SiteEntry};

    fn founding() -> Topology {
        let addresses = |node| (format!("{node}:1"), format!("{node}:2"));
        Topology::new(TopologyFile::grid([2, 2, 2], |_, _| 40, addresses)).expect("it is valid")
    }

    fn site(id: u16) -> SiteEntry {
        let (peer_address, client_address) = (format!("new{id}:1"), format!("new{id}:2"));
        let (id, state) = (NodeId(id), NodeState::Active);
        let node = NodeEntry {
            id,
            peer_address,
            client_address,
            public_url: None,
            added: true,
            state,
            host: None,
        };
        SiteEntry { name: format!("site-{id}"), nodes: vec![node] }
    }

    fn edit(old: &Topology, edit: impl FnOnce(&mut TopologyFile)) -> Result<Topology, ChangeError> {
        let mut file = old.file().clone();
        edit(&mut file);
        old.amended(file)
    }

    #[track_caller]
    fn check_refused(saying: &str, change: impl FnOnce(&mut TopologyFile)) {
        let grown = edit(&founding(), |it| it.zones[1].sites.push(site(20))).expect("it may grow");
        let error = edit(&grown, change).expect_err(saying).to_string();
        assert!(error.contains(saying), "{error}");
    }

    #[test]
    fn an_edit_that_would_found_another_cluster_is_refused() {
        check_refused("the name", |it| it.cluster.push('2'));
        check_refused("directory_partitions", |it| it.directory_partitions += 1);
        check_refused("site and zone of n0", |it| it.zones[0].sites[0].name.push('2'));
        check_refused("whether n0 was", |it| it.zones[0].sites[0].nodes[0].added = true);
        check_refused("n1 is missing", |it| _ = it.zones[0].sites[0].nodes.pop());
        check_refused("must be above n20", |it| it.zones[0].sites.push(site(10)));
        check_refused("is reserved", |it| it.zones[0].sites.push(site(u16::MAX)));
        check_refused("added = true", |it| {
            it.zones[0].sites.push(site(21));
            it.zones[0].sites[2].nodes[0].added = false;
        });
        check_refused("share the address", |it| {
            it.zones[0].sites[0].nodes[0].peer_address = "n1:1".into();
        });
    }

    #[test]
    fn an_empty_address_and_a_position_that_is_no_number_are_refused() {
        check_refused("n0 needs both", |it| it.zones[0].sites[0].nodes[0].peer_address.clear());
        check_refused("position of zone z1", |it| it.zones[1].position = Some([f32::NAN, 1.0]));
    }

    #[test]
    fn sites_and_zones_keep_their_ids_and_nodes_their_states() {
        let drained = founding().with_state(&[NodeId(3)], NodeState::Draining).expect("it exists");
        let first = edit(&drained, |it| it.zones[1].sites.insert(0, site(8))).expect("it may grow");
        let second = edit(&first, |it| {
            it.zones[0].sites[1].nodes[1].state = NodeState::Active;
            it.zones[0].sites.insert(0, site(9));
            it.zones.reverse();
        });
        let second = second.expect("it may grow");
        first.nodes().for_each(|node| assert_eq!(second.node(node.id), Some(node)));
    }

    #[test]
    fn a_node_is_drained_before_it_is_removed_and_never_returns() {
        let (nodes, node) = ([NodeId(0)], NodeId(0));
        let set = |old: &Topology, state| old.with_state(&nodes, state);
        assert_eq!(set(&founding(), NodeState::Removed), Err(ChangeError::NotDraining(node)));
        let draining = set(&founding(), NodeState::Draining).expect("it is active");
        let removed = set(&draining, NodeState::Removed).expect("it is draining");
        assert_eq!(set(&removed, NodeState::Active), Err(ChangeError::Removed(node)));
        assert_eq!(set(&removed, NodeState::Draining).as_ref(), Ok(&removed));
        assert_eq!(removed.cluster_id(), founding().cluster_id());
    }
}
