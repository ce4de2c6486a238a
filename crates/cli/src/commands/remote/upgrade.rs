//! The steps of an upgrade among the commands of `edgeward cluster`.

use std::collections::BTreeSet;

use anyhow::Result;
use edgeward_client::Client;
use edgeward_client::api::node_status::Phase;
use edgeward_client::api::{FinalizeRequest, FinalizeResponse, GONE_BACK, Keyspace, NodeStatus};
use edgeward_topology::{NodeId, Topology};
use serde_json::json;

use super::output::Output;
use super::status::{ask_all, names};

/// What a node can surely copy to others in the 20 s that a stop takes at most.
const MOST_SOLE_BYTES: u64 = 128 << 20;
const MOST_SOLE_COPIES: u64 = 10_000;

pub(super) async fn finalize(client: &Client, force: bool, output: &mut Output) -> Result<bool> {
    let call = client
        .ask_at_length(FinalizeRequest { force }, async |mut node, it| node.finalize(it).await);
    let response = client.change(call).await?;
    let FinalizeResponse { previous_level, level, fenced } = &response;
    let news = match &fenced[..] {
        [] if level == previous_level => format!("The cluster is at level {level} already."),
        [] => format!("The cluster is now at level {level}."),
        _ => format!(
            "The cluster is now at level {level}. {} did not answer, and can return only with a \
             release of that level.",
            names(fenced)
        ),
    };
    output.show(&response, &news).map(|()| true)
}

pub(super) async fn can_stop(
    client: &Client,
    (nodes, are_alone): (&[NodeId], bool),
    topology: &Topology,
    output: &mut Output,
) -> Result<bool> {
    let listed = client.topology();
    let statuses = ask_all(client, &listed).await.into_iter().filter_map(|it| it.status.ok());
    let statuses = Vec::from_iter(statuses);
    let mut obstacles = obstacles(nodes, &statuses, topology);
    let has_sole_copies = |it: &NodeStatus| it.stats.as_ref().is_some_and(|it| it.sole_copies > 0);
    if statuses.iter().any(has_sole_copies) {
        obstacles.extend(lack_heirs(
            (nodes, are_alone),
            &statuses,
            &client.editions().await?,
            topology,
        ));
    }
    obstacles.extend(need_to_stop_alone(nodes, &statuses).filter(|_| !are_alone));
    output.line(match &obstacles[..] {
        _ if output.is_json => json!({ "obstacles": obstacles }).to_string(),
        [] => "Yes. Every group would keep a majority.".to_owned(),
        _ => format!("Not now.\n! {}", obstacles.join("\n! ")),
    })?;
    Ok(obstacles.is_empty())
}

/// A group lies in one zone and should name no host twice, so a host of each zone costs it one member.
fn obstacles(nodes: &[NodeId], statuses: &[NodeStatus], topology: &Topology) -> Vec<String> {
    let serving = || statuses.iter().filter(|it| it.phase() == Phase::Serving && !it.disk_stalled);
    let stats = serving().filter_map(|it| it.stats.as_ref());
    let needed = BTreeSet::from_iter(stats.flat_map(|it| it.needed.iter().copied()));
    // Nobody has yet counted what the loss of these means.
    let heard = serving().flat_map(|it| &it.peers).filter(|it| it.up).map(|it| it.node);
    let unsettled = &BTreeSet::from_iter(heard) - &serving().map(|it| it.node).collect();
    let among = |nodes: &[NodeId], set: &BTreeSet<u32>| {
        let found =
            Vec::from_iter(nodes.iter().map(|it| it.0.into()).filter(|it| set.contains(it)));
        (!found.is_empty()).then(|| names(&found))
    };
    let mut obstacles = Vec::new();
    for zone in topology.zones() {
        let leaving = zone.nodes.iter().filter(|it| nodes.contains(it));
        let hosts = BTreeSet::from_iter(leaving.clone().map(|it| topology.host_of(*it))).len();
        let here =
            || serving().filter(|it| zone.nodes.iter().any(|node| it.node == u32::from(node.0)));
        if hosts > 0 && here().next().is_none() {
            obstacles.push(format!("{}: no node answers for this zone's groups.", zone.name));
        }
        // Only leaders count those, and they may be in any zone.
        if leaving.count() > 1 && serving().flat_map(|it| &it.stats).any(|it| it.sharing_hosts > 0)
        {
            obstacles
                .push(format!("{}: groups share hosts, so stop one node at a time.", zone.name));
        }
        let counting = here().filter(|it| it.stats.as_ref().is_none_or(|it| it.counting));
        if let Some(names) = among(&zone.nodes, &counting.map(|it| it.node).collect())
            && hosts > 0
        {
            obstacles
                .push(format!("{names}: still counting partitions, after a start or a change."));
        }
        if hosts > 1 {
            obstacles.push(format!("{}: stop only one of a zone's hosts at a time.", zone.name));
        }
        if let Some(names) = among(&zone.nodes, &unsettled).filter(|_| hosts > 0) {
            obstacles.push(format!("{names}: not serving, and not yet missed by the others."));
        }
    }
    if let Some(names) = among(nodes, &needed) {
        obstacles.push(format!(
            "{names}: needed by groups that are a member short already. See `edgeward status`."
        ));
    }
    obstacles.extend(obstacles_of_lone_members(nodes, &Vec::from_iter(serving())));
    obstacles
}

/// An answer reserves nothing, so it must hold whatever another zone is told at the same moment.
fn need_to_stop_alone(nodes: &[NodeId], statuses: &[NodeStatus]) -> Option<String> {
    let leaving =
        statuses.iter().filter(|it| nodes.iter().any(|node| it.node == u32::from(node.0)));
    let lone = leaving.filter(|it| it.stats.as_ref().is_some_and(|it| !it.lone_mates.is_empty()));
    let lone = Vec::from_iter(lone.map(|it| it.node));
    (!lone.is_empty()).then(|| {
        format!(
            "{}: in partitions of f_d = 0, which need the other zones' nodes to stay. Stop one zone's \
             host at a time, and say so with --alone.",
            names(&lone)
        )
    })
}

/// With f_d = 0 a node is a whole group. Another zone stands in for it, or else it hands its data off as it stops.
fn obstacles_of_lone_members(nodes: &[NodeId], serving: &[&NodeStatus]) -> Vec<String> {
    let is_leaving = |node: u32| nodes.iter().any(|it| u32::from(it.0) == node);
    let mut obstacles = Vec::new();
    for status in serving.iter().filter(|it| is_leaving(it.node)) {
        let (node, Some(stats)) = (status.node, &status.stats) else { continue };
        if let Some(mate) = stats.lone_mates.iter().find(|it| is_leaving(**it)) {
            obstacles.push(format!(
                "n{node}: shares partitions of f_d = 0 with n{mate}, so stop one of them at a time."
            ));
        }
        if stats.sole_copies > MOST_SOLE_COPIES || stats.sole_bytes > MOST_SOLE_BYTES {
            obstacles.push(format!(
                "n{node}: has the only copy of {} partitions, of about {} MiB, which is more than a \
                 stop has time to hand off. Run `edgeward cluster drain n{node}` first.",
                stats.sole_copies,
                stats.sole_bytes >> 20
            ));
        }
    }
    obstacles
}

/// A sole copy can go only to an active node that stays and is in touch, in a zone that its keyspace or its home allows.
/// Unless these nodes stop alone, one host of each other zone may go at the same moment.
fn lack_heirs(
    (nodes, are_alone): (&[NodeId], bool),
    statuses: &[NodeStatus],
    keyspaces: &[Keyspace],
    topology: &Topology,
) -> Vec<String> {
    let id = |it: &NodeStatus| NodeId(it.node as u16);
    let leaving = || statuses.iter().filter(|it| nodes.contains(&id(it)));
    let misses = |one: &NodeStatus, other: &NodeStatus| {
        one.peers.iter().any(|it| it.node == other.node && !it.up)
    };
    let is_heir = |it: &&NodeStatus| {
        (it.phase() == Phase::Serving && it.phase_detail != GONE_BACK)
            && !(it.disk_stalled || it.disk_low || nodes.contains(&id(it)))
            && topology.is_active(id(it))
            && !leaving().any(|giver| misses(giver, it) || misses(it, giver))
    };
    let heirs = Vec::from_iter(statuses.iter().filter(is_heir));
    let stays = |heir: &NodeStatus| {
        let is_mate = |it: &NodeStatus| it.zone == heir.zone;
        let is_on_other_host = |it| topology.host_of(id(it)) != topology.host_of(id(heir));
        are_alone
            || statuses.iter().any(|it| is_mate(it) && nodes.contains(&id(it)))
            || heirs.iter().any(|it| is_mate(it) && is_on_other_host(*it))
    };
    let sure = BTreeSet::from_iter(heirs.iter().filter(|it| stays(it)).map(|it| &it.zone));
    let allows = |zones: &[String], zone: &String| zones.is_empty() || zones.contains(zone);
    let obstacle = |it: &NodeStatus| {
        let stats = it.stats.as_ref().filter(|it| it.sole_copies > 0)?;
        let (count, named) = (stats.sole_copies, &stats.sole_keyspaces);
        // An empty list is of all zones, as for the cluster's own partitions. A home confines some of those too.
        let mut places = vec![Vec::new()];
        for keyspace in keyspaces.iter().filter(|it| it.f_d == 0) {
            let may_be_here = named.is_empty() || named.contains(&keyspace.name);
            places.extend((keyspace.f_z == 0 && may_be_here).then(|| keyspace.zones.clone()));
            places.extend(keyspace.homes.iter().map(|it| vec![it.zone.clone()]));
        }
        places.retain(|zones| !sure.iter().any(|zone| allows(zones, zone)));
        let mut its = places.iter().filter(|zones| allows(zones, &it.zone)).peekable();
        its.peek()?;
        let why = match its.all(|zones| heirs.iter().any(|heir| allows(zones, &heir.zone))) {
            true => {
                "their heirs may be stopping too. Stop one zone's host at a time, and say so with --alone"
            }
            false => "no other node can take them all",
        };
        Some(format!("n{}: has the only copy of {count} partitions, and {why}.", it.node))
    };
    leaving().filter_map(obstacle).collect()
}

#[cfg(test)]
mod tests {
    use edgeward_client::api::Stats;
    use edgeward_client::api::keyspace::Home;
    use edgeward_client::api::node_status::Peer;
    use edgeward_local::loopback_addresses;
    use edgeward_topology::{NodeState, TopologyFile};

    use super::*;

    /// Of two zones of six nodes, where n0 and n1 are on one host, and n6 leads.
    fn may_stop(nodes: &[u16], answering: std::ops::Range<u32>, sharing_hosts: u64) -> bool {
        let file = TopologyFile::grid([2, 3, 2], |_, _| 20, loopback_addresses());
        let on_one_host = |it: Topology, node| it.with_host(NodeId(node), "a").unwrap();
        let topology = (0..2).fold(Topology::new(file).unwrap(), on_one_host);
        let statuses = Vec::from_iter(answering.map(|node| NodeStatus {
            node,
            phase: Phase::Serving.into(),
            stats: Some(Stats {
                sharing_hosts: if node == 6 { sharing_hosts } else { 0 },
                ..Stats::default()
            }),
            ..NodeStatus::default()
        }));
        obstacles(&Vec::from_iter(nodes.iter().copied().map(NodeId)), &statuses, &topology)
            .is_empty()
    }

    /// Of three zones of three nodes, where n0 reports `stats`.
    fn may_stop_beside(stats: &Stats, nodes: &[u16]) -> bool {
        let file = TopologyFile::grid([3, 3, 1], |_, _| 20, loopback_addresses());
        let statuses = Vec::from_iter((0..9).map(|node| NodeStatus {
            node,
            phase: Phase::Serving.into(),
            stats: Some(if node == 0 { stats.clone() } else { Stats::default() }),
            ..NodeStatus::default()
        }));
        let nodes = Vec::from_iter(nodes.iter().copied().map(NodeId));
        obstacles(&nodes, &statuses, &Topology::new(file).unwrap()).is_empty()
    }

    #[test]
    fn a_node_that_is_still_counting_holds_up_its_zone_alone() {
        let stats = Stats { counting: true, ..Stats::default() };
        assert!(!may_stop_beside(&stats, &[1]) && may_stop_beside(&stats, &[3]));
    }

    #[test]
    fn two_groups_of_one_that_share_a_partition_stop_in_turn() {
        let stats = Stats { lone_mates: vec![3, 6], ..Stats::default() };
        assert!(!may_stop_beside(&stats, &[0, 3]) && may_stop_beside(&stats, &[0, 4, 7]));
    }

    #[test]
    fn a_node_with_more_sole_copies_than_it_can_hand_off_must_be_drained() {
        let with = |sole_copies, sole_bytes| Stats { sole_copies, sole_bytes, ..Stats::default() };
        assert!(may_stop_beside(&with(20, 10 << 20), &[0]));
        for stats in [with(20, 700 << 20), with(100_000, 10 << 20)] {
            assert!(!may_stop_beside(&stats, &[0]) && may_stop_beside(&stats, &[1]));
        }
    }

    /// Of two zones of two nodes, where n0 has sole copies.
    fn has_heirs(keyspace: &Keyspace, leaving: &[u16], draining: &[u16]) -> bool {
        heirs_suffice(keyspace, (leaving, true), draining)
    }

    fn heirs_suffice(keyspace: &Keyspace, leaving: (&[u16], bool), draining: &[u16]) -> bool {
        heirs_suffice_once(keyspace, leaving, draining, |_| {})
    }

    fn heirs_suffice_once(
        keyspace: &Keyspace,
        (leaving, alone): (&[u16], bool),
        draining: &[u16],
        change: impl Fn(&mut [NodeStatus]),
    ) -> bool {
        let ids = |all: &[u16]| Vec::from_iter(all.iter().copied().map(NodeId));
        let file = TopologyFile::grid([2, 2, 1], |_, _| 20, loopback_addresses());
        let topology = Topology::new(file).unwrap();
        let topology = topology.with_state(&ids(draining), NodeState::Draining).unwrap();
        let mut statuses = Vec::from_iter((0..4).map(|node| NodeStatus {
            node,
            zone: format!("z{}", node / 2),
            phase: Phase::Serving.into(),
            stats: Some(Stats { sole_copies: (node == 0).into(), ..Stats::default() }),
            ..NodeStatus::default()
        }));
        change(&mut statuses);
        lack_heirs((&ids(leaving), alone), &statuses, std::slice::from_ref(keyspace), &topology)
            .is_empty()
    }

    #[test]
    fn a_sole_copy_needs_an_active_heir_where_its_keyspace_and_its_home_allow() {
        let free = Keyspace::default();
        let confined = Keyspace { zones: vec!["z0".into()], ..free.clone() };
        let homes = vec![Home { prefix: "p".into(), zone: "z0".into() }];
        for bound in [confined, Keyspace { homes, ..free.clone() }] {
            assert!(has_heirs(&bound, &[0], &[]));
            assert!(!has_heirs(&bound, &[0, 1], &[]) && !has_heirs(&bound, &[0], &[1]));
        }
        assert!(has_heirs(&free, &[0, 1], &[2]) && !has_heirs(&free, &[0, 1], &[2, 3]));
    }

    #[test]
    fn a_node_that_is_cut_off_from_the_leaving_one_is_no_heir() {
        let confined = Keyspace { zones: vec!["z0".into()], ..Keyspace::default() };
        for (at, node, up) in [(0, 1, false), (1, 0, false), (0, 1, true)] {
            let hear = |all: &mut [NodeStatus]| all[at].peers.push(Peer { node, up });
            assert_eq!(heirs_suffice_once(&confined, (&[0], true), &[], hear), up);
        }
    }

    #[test]
    fn a_keyspace_with_no_sole_copy_on_the_node_needs_no_heir() {
        let confined =
            Keyspace { name: "a".into(), zones: vec!["z0".into()], ..Keyspace::default() };
        for held in ["a", "b"] {
            let name = |all: &mut [NodeStatus]| {
                all[0].stats.as_mut().unwrap().sole_keyspaces.push(held.into());
            };
            assert_eq!(heirs_suffice_once(&confined, (&[0], true), &[1], name), held == "b");
        }
    }

    #[test]
    fn another_zones_only_host_is_an_heir_only_for_nodes_that_stop_alone() {
        let free = Keyspace::default();
        assert!(!heirs_suffice(&free, (&[0], false), &[1, 2]));
        assert!(heirs_suffice(&free, (&[0], true), &[1, 2]));
        assert!(heirs_suffice(&free, (&[0], false), &[1]));
        assert!(heirs_suffice(&free, (&[0], false), &[2, 3]));
    }

    #[test]
    fn silence_of_a_whole_zone_is_no_yes_there_and_no_obstacle_elsewhere() {
        assert!(!may_stop(&[0], 6..12, 0));
        assert!(may_stop(&[6], 6..12, 0));
    }

    #[test]
    fn a_host_that_may_have_two_members_of_a_group_stops_node_by_node() {
        assert!(may_stop(&[0, 1], 0..12, 0));
        assert!(!may_stop(&[0, 1], 0..12, 1));
        assert!(may_stop(&[0], 0..12, 1));
    }
}
