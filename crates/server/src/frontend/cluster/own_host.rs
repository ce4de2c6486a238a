//! A node writes the name of its host into the catalog, so that no group has two nodes of one machine.

use std::time::Duration;

use edgeward_api::{Error, Reason};
use edgeward_node::{Catalog, Level};
use edgeward_topology::{
    Address, Node, NodeId, Topology, is_learnt_host, is_loopback, learnt_host,
};

use super::catalog::change_catalog_as_node;
use crate::NodeHandle;

const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(10);
const PAUSE: Duration = Duration::from_secs(5);
/// Every node works at each new catalog. So the first names come this far apart, for each node of the cluster.
const GAP_PER_NODE: Duration = Duration::from_millis(10);
/// And at most this far, if their nodes take no partitions meanwhile.
const AWAITED_GAP: Duration = Duration::from_millis(500);

/// What a node knows of the machine that it runs on.
pub(crate) enum OwnHost {
    /// The name that it was started with.
    Given(String),
    /// The operating system's ID for it, which its clones may have too, and that of its boot, which they do not.
    /// Most containers see only the second, and then go by it as if all machines were clones.
    Machine { id: Option<u128>, boot: String },
}

impl OwnHost {
    /// `None` if no name is given, and the machine shows neither ID.
    pub(crate) fn find(given: Option<String>) -> Option<Self> {
        let read = |path| std::fs::read_to_string(path).unwrap_or_default();
        let machine =
            || Self::machine(&read("/etc/machine-id"), &read("/proc/sys/kernel/random/boot_id"));
        given.map(Self::Given).or_else(machine)
    }

    /// An image that has yet to boot has an empty file, or the word `uninitialized`.
    fn machine(file: &str, boot: &str) -> Option<Self> {
        let id = u128::from_str_radix(file.trim(), 16).ok().filter(|id| *id != 0);
        let boot: String = boot.chars().filter(char::is_ascii_hexdigit).take(8).collect();
        (id.is_some() || !boot.is_empty()).then_some(Self::Machine { id, boot })
    }

    /// The name that `topology` should have for the host of `me`, if it has another or none.
    fn correction(&self, me: NodeId, topology: &Topology) -> Option<String> {
        let node = topology.node(me).filter(|_| !topology.is_removed(me))?;
        let name = match self {
            Self::Given(name) => Some(name.clone()),
            // The limit on its site serves better than a name that a reboot can mislead.
            Self::Machine { id: None, .. }
                if node.host_name.is_none() && !topology.awaits_host(me) =>
            {
                None
            }
            Self::Machine { .. } => {
                settled_host(&self.proposal(&topology.site(node.site).name), node, topology)
            }
        };
        name.filter(|name| node.host_name.as_ref() != Some(name))
    }

    /// Until an upgrade is finished, a name that the earlier release would not have learnt costs no keyspace a zone.
    fn due_correction(&self, me: NodeId, catalog: &Catalog) -> Option<String> {
        let (name, old) = (self.correction(me, &catalog.topology)?, &catalog.topology);
        if catalog.level >= Level::FOURTH || !matches!(self, Self::Machine { id: None, .. }) {
            return Some(name);
        }
        let (new, zone) = (old.with_host(me, &name).ok()?, old.node(me)?.zone);
        let mut tolerances = catalog.keyspaces.values().map(|it| it.tolerance);
        tolerances.all(|it| new.zone_holds(zone, it) || !old.zone_holds(zone, it)).then_some(name)
    }

    fn proposal(&self, site: &str) -> String {
        match self {
            Self::Given(name) => name.clone(),
            Self::Machine { id, boot } => {
                format!("{}-{boot}", learnt_host(site, &format!("{:032x}", id.unwrap_or(0))))
            }
        }
    }
}

/// What a node of `site` calls its host before it has seen the topology.
pub fn proposed_host(given: Option<String>, site: &str) -> Option<String> {
    let is_sure = |it: &OwnHost| !matches!(it, OwnHost::Machine { id: None, .. });
    OwnHost::find(given).filter(is_sure).map(|it| it.proposal(site))
}

/// The name, if any, that `topology` should have for the host of a node with this `proposal`.
pub fn settled_host(proposal: &str, node: &Node, topology: &Topology) -> Option<String> {
    let Some((stem, boot)) = proposal.rsplit_once('-').filter(|_| is_learnt_host(proposal)) else {
        return Some(proposal.to_owned());
    };
    let is_wanted = match &node.host_name {
        Some(name) => is_learnt_host(name),
        None => topology.site(node.site).nodes.len() > 1 && !is_loopback(&node.peer_address),
    };
    is_wanted.then(|| name_among_clones(stem, boot, node, topology))
}

/// Clones share a `stem`, so a name goes on with the boot in which it was made. A node takes the name of its own
/// boot if any node has that. Otherwise it takes the first at its address, so that a reboot renames nothing.
fn name_among_clones(stem: &str, boot: &str, me: &Node, topology: &Topology) -> String {
    let new = format!("{stem}-{boot}");
    let address = |node: &Node| Address::parse(&node.peer_address, 1).ok().map(|it| it.host);
    let names = || {
        let site = topology.site(me.site).nodes.iter().filter_map(|node| topology.node(*node));
        site.filter_map(|node| {
            Some((node, node.host_name.as_ref().filter(|it| is_learnt_host(it))?))
        })
    };
    // A container that sees no machine ID has another stem than its machine's other nodes.
    let of_this_boot = names().find(|(_, name)| match boot {
        "" => **name == new,
        _ => name.rsplit_once('-').is_some_and(|(_, theirs)| theirs == boot),
    });
    let known = of_this_boot.or_else(|| {
        names().find(|(node, name)| name.starts_with(stem) && address(node) == address(me))
    });
    known.map_or(new, |(_, name)| name.clone())
}

/// Corrects the catalog whenever that lacks this node's host, or has the wrong one.
pub(crate) async fn announce_host(handle: NodeHandle, host: OwnHost) {
    let correction = |catalog: &Catalog| host.due_correction(handle.me(), catalog);
    let announce = |catalog: &mut Catalog| {
        if let Some(name) = correction(catalog) {
            let topology = catalog.topology.with_host(handle.me(), &name);
            catalog.topology = topology.map_err(|error| Error::new(Reason::Malformed, error))?;
        }
        Ok(())
    };
    let mut catalogs = handle.watch_synced_catalog();
    while catalogs.wait_for(|it| correction(it).is_some()).await.is_ok() {
        let span = longest_wait(handle.me(), &handle.catalog().topology);
        tokio::time::sleep(span.mul_f64(rand::random())).await;
        let name = correction(&handle.catalog());
        match change_catalog_as_node(&handle, ATTEMPT_TIMEOUT, announce).await {
            Ok(_) => name.iter().for_each(|host| tracing::info!(host, "recorded this node's host")),
            Err(error) => tracing::warn!(%error, "cannot yet record this node's host"),
        }
        tokio::time::sleep(PAUSE).await;
    }
}

/// A wrong name is corrected at once. Nodes that have none take turns, since a whole cluster may start together.
fn longest_wait(me: NodeId, topology: &Topology) -> Duration {
    let present = || topology.nodes().filter(|node| !topology.is_removed(node.id));
    let unnamed = || present().filter(|node| node.host_name.is_none());
    let rivals = if unnamed().any(|node| node.id == me) { unnamed().count() - 1 } else { 0 };
    let gap = GAP_PER_NODE * present().count() as u32;
    rivals as u32 * if topology.awaits_host(me) { gap.min(AWAITED_GAP) } else { gap }
}

#[cfg(test)]
mod tests {
    use edgeward_topology::TopologyFile;

    use super::*;

    const ME: NodeId = NodeId(0);

    fn at(address: &str, nodes_per_site: usize) -> Topology {
        let addresses = |_| (address.to_owned(), String::new());
        Topology::new(TopologyFile::grid([1, 2, nodes_per_site], |_, _| 0, addresses)).unwrap()
    }

    #[test]
    fn nodes_of_one_machine_and_site_learn_one_name_and_correct_it_when_they_move() {
        let [old, new] =
            [("1f\n", "b0"), ("2e\n", "b1")].map(|it| OwnHost::machine(it.0, it.1).unwrap());
        let topology = at("192.0.2.1:7401", 2);
        let names = [0, 1, 2].map(|node| old.correction(NodeId(node), &topology).unwrap());
        assert!(names[0] == names[1] && names[0] != names[2], "{names:?}");
        let named = topology.with_host(ME, &names[0]).unwrap();
        assert_eq!(old.correction(ME, &named), None);
        assert!(new.correction(ME, &named).is_some());
        assert_eq!(longest_wait(ME, &named), Duration::ZERO);
    }

    /// Node n has the nth of `addresses`. Those that run learn their hosts, each with its boot and the same ID.
    fn learn(addresses: [u8; 4], runs: &[[&str; 4]]) -> Vec<Topology> {
        learn_with(["1f"; 4], addresses, runs)
    }

    fn learn_with(ids: [&str; 4], addresses: [u8; 4], runs: &[[&str; 4]]) -> Vec<Topology> {
        let address = |it: NodeId| {
            (format!("192.0.2.{}:740{}", addresses[usize::from(it.0)], it.0), String::new())
        };
        let mut topology = Topology::new(TopologyFile::grid([1, 1, 4], |_, _| 0, address)).unwrap();
        let mut run = |boots: &[&str; 4]| {
            let running = (0..).map(NodeId).zip(boots).filter(|(_, boot)| !boot.is_empty());
            for (node, boot) in running.clone().chain(running) {
                if let Some(name) =
                    OwnHost::machine(ids[node.index()], boot).unwrap().correction(node, &topology)
                {
                    topology = topology.with_host(node, &name).unwrap();
                }
            }
            topology.clone()
        };
        runs.iter().map(&mut run).collect()
    }

    fn hosts(topology: &Topology) -> Vec<u16> {
        topology.nodes().map(|node| node.host.0).collect()
    }

    #[test]
    fn clones_are_separate_hosts_and_keep_their_names_when_they_reboot() {
        for addresses in [[1, 2, 3, 3], [1, 2, 3, 4]] {
            let runs = learn(addresses, &[["a", "b", "c", "c"], ["d", "e", "f", "f"]]);
            assert_eq!(hosts(&runs[0]), [0, 1, 2, 2]);
            assert_eq!(runs[0], runs[1]);
        }
    }

    #[test]
    fn a_node_that_is_added_after_a_reboot_shares_its_machines_name() {
        let (before, alone, all) = (["a", "b", "c", ""], ["a", "b", "", "f"], ["a", "b", "f", "f"]);
        assert_eq!(hosts(&learn([1, 2, 3, 3], &[before, alone])[1]), [0, 1, 2, 2]);
        assert_eq!(hosts(&learn([1, 2, 3, 4], &[before, all])[1]), [0, 1, 2, 2]);
    }

    #[test]
    fn containers_with_no_machine_id_learn_which_of_them_share_a_machine() {
        for ids in [[""; 4], ["", "", "1f", ""], ["", "", "", "1f"]] {
            let runs = learn_with(ids, [1, 2, 3, 4], &[["a", "b", "c", "c"], ["d", "e", "f", "f"]]);
            for topology in runs {
                assert_eq!(hosts(&topology), [0, 1, 2, 2]);
                assert!(topology.nodes().all(|it| !topology.awaits_host(it.id)));
            }
        }
    }

    #[test]
    fn containers_on_one_machine_keep_their_zone_until_the_upgrade_is_finished() {
        let address = |it: NodeId| (format!("{it}:1"), String::new());
        let topology = Topology::new(TopologyFile::grid([1, 1, 3], |_, _| 0, address)).unwrap();
        let (host, mut catalog) =
            (OwnHost::machine("", "b0").unwrap(), Catalog::founding(topology));
        for (level, expected) in [(Level::THIRD, [0, 1, 2]), (Level::FOURTH, [0; 3])] {
            catalog.level = level;
            for node in (0..3).map(NodeId) {
                if let Some(name) = host.due_correction(node, &catalog) {
                    catalog.topology = catalog.topology.with_host(node, &name).unwrap();
                }
            }
            assert_eq!(hosts(&catalog.topology), expected);
        }
    }

    #[test]
    fn a_flag_comes_before_the_file_and_the_file_before_the_machine() {
        let topology = at("192.0.2.1:7401", 2).with_host(ME, "a").unwrap();
        assert_eq!(OwnHost::machine("1f", "b0").unwrap().correction(ME, &topology), None);
        assert_eq!(OwnHost::Given("b".into()).correction(ME, &topology), Some("b".into()));
    }

    #[test]
    fn nothing_is_learnt_on_loopback_or_alone_at_a_site_or_from_a_blank_id() {
        let trials = ["127.0.3.1:1", "[::1]:1", "localhost:1"].map(|address| at(address, 2));
        for topology in trials.iter().chain([&at("192.0.2.1:7401", 1)]) {
            assert_eq!(OwnHost::machine("1f", "b0").unwrap().correction(ME, topology), None);
        }
        assert!(
            ["", "\n", "uninitialized\n", "00"].iter().all(|it| OwnHost::machine(it, "").is_none())
        );
    }
}
