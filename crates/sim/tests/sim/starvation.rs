//! Nodes that get too little CPU are slow, and must not be taken for dead again and again.

use edgeward_node::{Failure, Operation};
use edgeward_sim::{Cluster, Harm, Nodes, Plan, Rare, Violation};
use edgeward_storage::simulated::Restore;
use edgeward_store::Read;
use edgeward_topology::{NodeId, Tolerance, ZoneId};

const PARTITIONS: usize = 30;

/// Gives each of `nodes` a second, for half of which it stands still.
fn starve(cluster: &mut Cluster, nodes: Nodes) -> Result<(), Violation> {
    for node in nodes.iter() {
        cluster.inflict_for(Harm::Pause.on(node), 500);
        cluster.wait(1000)?;
    }
    Ok(())
}

fn one_zone(follow: bool) -> Result<(Cluster, [NodeId; 3]), Violation> {
    let mut plan = Plan::calm([1, 3, 1], &[Tolerance::LOCAL; PARTITIONS]);
    plan.settings.placement.follow = follow;
    let mut cluster = Cluster::start(plan)?;
    (0..PARTITIONS).try_for_each(|partition| cluster.put(partition))?;
    cluster.settle()?;
    let nodes = Vec::from_iter(cluster.zone(ZoneId(0)).iter());
    Ok((cluster, nodes.try_into().expect("three nodes")))
}

#[test]
fn a_starved_zone_stops_electing_and_is_quick_again_afterwards() -> Result<(), Violation> {
    let (mut cluster, _) = one_zone(false)?;
    let all = cluster.all();
    (0..5).try_for_each(|_| starve(&mut cluster, all))?;
    let before = cluster.tally().get(Rare::Reelected);
    (0..20).try_for_each(|_| starve(&mut cluster, all))?;
    assert_eq!(cluster.tally().get(Rare::Reelected), before);

    cluster.wait(60_000)?;
    let leader = cluster.leader(0).expect("it has one");
    cluster.inflict(Harm::PowerCut.on(leader));
    // Only a partition that is in use must have a leader so soon. `failover` tests the idle ones.
    let asked = (all - leader).iter().next().expect("there are two");
    (0..PARTITIONS).for_each(|it| cluster.start_asking(asked, it, Operation::Locate));
    cluster.wait(300)?;
    assert!((0..PARTITIONS).all(|partition| cluster.leader(partition).is_some()));
    cluster.heal();
    cluster.finish()
}

#[test]
fn partitions_follow_their_players_to_a_starved_node_only_once_it_is_well() -> Result<(), Violation>
{
    let (mut cluster, [starved, other, _]) = one_zone(true)?;
    (0..PARTITIONS).try_for_each(|partition| cluster.move_to(partition, other))?;
    (0..3).try_for_each(|_| starve(&mut cluster, starved.into()))?;
    let play = |cluster: &mut Cluster| {
        let read = Operation::Read(Read::Get { key: "k00".into() });
        (0..PARTITIONS).for_each(|it| cluster.start_asking(starved, it, read.clone()));
    };
    let followed = |cluster: &Cluster| {
        (0..PARTITIONS).filter(|partition| cluster.leader(*partition) == Some(starved)).count()
    };
    for _ in 0..40 {
        play(&mut cluster);
        starve(&mut cluster, starved.into())?;
        assert_eq!(followed(&cluster), 0);
    }
    for _ in 0..60 {
        play(&mut cluster);
        cluster.wait(1000)?;
    }
    assert_eq!(followed(&cluster), PARTITIONS);
    cluster.finish()
}

#[test]
fn clients_are_turned_away_only_while_a_starved_node_has_a_disk_to_replace() -> Result<(), Violation>
{
    let (mut cluster, [starved, away, wiped]) = one_zone(false)?;
    let is_turned_away = |cluster: &mut Cluster| -> Result<bool, Violation> {
        (0..6).try_for_each(|_| starve(cluster, starved.into()))?;
        Ok(matches!(cluster.try_put(starved, 0)?, Err(Failure::Overloaded)))
    };
    assert!(!is_turned_away(&mut cluster)?);
    // With no quorum, the repair cannot end before the test has looked.
    cluster.inflict(Harm::Kill.on(away));
    cluster.wipe(wiped);
    assert!(is_turned_away(&mut cluster)?);
    cluster.wait(1000)?;
    assert!(!matches!(cluster.try_put(starved, 0)?, Err(Failure::Overloaded)));
    cluster.heal();
    cluster.finish()
}

/// The node stands still for a third of the time. Its partitions' other disk is a copy, and in doubt.
#[test]
fn a_node_that_is_short_of_cpu_puts_a_disk_in_doubt_before_its_clients() -> Result<(), Violation> {
    let (mut cluster, [starved, _, copied]) = one_zone(false)?;
    // The zone has no spare node, so the repair waits until the copy is given up.
    cluster.back_up(copied);
    cluster.put_back(Restore::CopiedFolder);
    for _ in 0..12 {
        cluster.inflict_for(Harm::Pause.on(starved), 150);
        cluster.wait(450)?;
    }
    assert_eq!(cluster.try_put(starved, 0)?, Err(Failure::Overloaded));
    cluster.wait(1500)?;
    cluster.try_put(starved, 0)?.expect("it has caught up");
    cluster.finish()
}

mod known_issues {
    use edgeward_paxos::Member;

    use super::*;

    /// Each node gets a turn every 600 ms, as in `chaos` on one core. Disks are lost a minute apart.
    #[test]
    #[should_panic(expected = "partitions lost a second disk before the first was replaced")]
    fn a_starved_zone_replaces_a_disk_before_it_loses_the_next() {
        const MANY: usize = 1500;
        let mut cluster = Cluster::start(Plan::calm([1, 5, 1], &[Tolerance::LOCAL; MANY])).unwrap();
        (0..MANY).try_for_each(|partition| cluster.put(partition)).unwrap();
        cluster.settle().unwrap();
        for node in cluster.all().iter() {
            cluster.inflict(Harm::Starve(600).on(node));
            cluster.wait(37).unwrap();
        }
        cluster.wait(20_000).unwrap();
        let first = cluster.leader(0).unwrap();
        cluster.wipe(first);
        cluster.wait(60_000).unwrap();

        // The second is the node that still shares the most floors with the first.
        let shared = |node: &NodeId| {
            let replicas = (0..MANY).filter_map(|partition| cluster.replica(*node, partition));
            let floors = replicas.map(|it| it.acceptor().intents().floor().configuration.members());
            let has = |members: &[_], node| members.contains(&Member::founding(node));
            floors.filter(|it| has(it, first) && has(it, *node)).count()
        };
        let second = (cluster.all() - first).iter().max_by_key(shared).unwrap();
        cluster.wipe(second);
        cluster.heal();
        let served = (0..MANY).try_for_each(|partition| cluster.put(partition));
        served.expect("partitions lost a second disk before the first was replaced");
    }
}
