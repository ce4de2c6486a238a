//! Machines that stand still now and then, for about as long as a failover takes.

use edgeward_sim::{Cluster, Harm, Nodes, Plan, Rare, Violation};
use edgeward_store::Level;
use edgeward_topology::{NodeId, Tolerance, ZoneId};

const PARTITIONS: usize = 6;
const PAUSES_MS: [u64; 7] = [300, 140, 220, 50, 290, 180, 90];

/// The first node leads all the partitions.
fn start(plan: Plan) -> Result<Cluster, Violation> {
    let mut cluster = Cluster::start(plan)?;
    for partition in 0..PARTITIONS {
        cluster.put(partition)?;
        cluster.move_to(partition, NodeId(0))?;
    }
    cluster.settle().map(|()| cluster)
}

/// Writes to each partition through the first node, ten times a second.
fn play(cluster: &mut Cluster, time_ms: u64) -> Result<(), Violation> {
    (0..time_ms / 100).try_for_each(|_| {
        (0..PARTITIONS).for_each(|it| cluster.start_putting(NodeId(0), it));
        cluster.wait(100)
    })
}

/// Has each of `nodes` pause so many times, `gap_ms` apart. Players at other sites write meanwhile.
fn pause(cluster: &mut Cluster, nodes: Nodes, times: usize, gap_ms: u64) -> Result<(), Violation> {
    for round in 0..times {
        for node in nodes.iter() {
            let visited = (cluster.zone(ZoneId(0)) - node).iter().last().expect("there are more");
            let pause_ms = PAUSES_MS[(round + node.index()) % PAUSES_MS.len()];
            cluster.inflict_for(Harm::Pause.on(node), pause_ms);
            (0..PARTITIONS).for_each(|it| cluster.start_putting(visited, it));
            cluster.wait(gap_ms / nodes.len() as u64)?;
        }
    }
    Ok(())
}

fn upheavals(cluster: &Cluster) -> [u64; 3] {
    let sent = |it| cluster.node(it).expect("it runs").status().totals.sent.snapshot_bytes;
    let count = |rare| cluster.tally().get(rare);
    [count(Rare::Reelected), count(Rare::Repaired), cluster.all().iter().map(sent).sum()]
}

fn failover_ms(cluster: &mut Cluster) -> Result<u64, Violation> {
    let (leader, cut_ms) = (cluster.leader(0).expect("it has one"), cluster.now_ms());
    let asked = (cluster.members(0) - leader).iter().next().expect("it has followers");
    cluster.inflict(Harm::PowerCut.on(leader));
    cluster.try_put(asked, 0)?.expect("two members are left");
    cluster.heal();
    Ok(cluster.now_ms() - cut_ms)
}

fn without_following(shape: [usize; 3], tolerance: Tolerance) -> Plan {
    let mut plan = Plan::calm(shape, &[tolerance; PARTITIONS]);
    plan.settings.placement.follow = false;
    plan
}

#[test]
fn nodes_that_are_known_to_pause_cause_no_election_or_copy() -> Result<(), Violation> {
    for (zones, tolerance) in [(1, Tolerance::LOCAL), (3, Tolerance::REGIONAL)] {
        let mut cluster = start(without_following([zones, 3, 1], tolerance))?;
        let all = cluster.all();
        pause(&mut cluster, all, PAUSES_MS.len(), 45_000)?;
        let before = upheavals(&cluster);
        assert!(before[0] > 0, "the first pauses were no alarm");
        pause(&mut cluster, all, PAUSES_MS.len(), 45_000)?;
        assert_eq!(upheavals(&cluster), before);
        cluster.finish()?;
    }
    Ok(())
}

#[test]
fn a_node_is_given_longer_while_it_has_a_habit_of_pausing_and_less_once_it_is_steady()
-> Result<(), Violation> {
    for (calm_ms, expected) in [(0, 350..600), (300_000, 0..110)] {
        let mut cluster = start(without_following([1, 3, 1], Tolerance::LOCAL))?;
        let all = cluster.all();
        pause(&mut cluster, all, PAUSES_MS.len(), 12_000)?;
        cluster.wait(calm_ms)?;
        let failover_ms = failover_ms(&mut cluster)?;
        assert!(expected.contains(&failover_ms), "{failover_ms} ms, after {calm_ms} of calm");
        cluster.finish()?;
    }
    Ok(())
}

#[test]
fn a_node_that_pauses_makes_no_other_slower_to_replace() -> Result<(), Violation> {
    let mut cluster = start(without_following([1, 3, 1], Tolerance::LOCAL))?;
    pause(&mut cluster, NodeId(2).into(), PAUSES_MS.len(), 12_000)?;
    assert!(failover_ms(&mut cluster)? < 110);
    cluster.finish()
}

#[test]
fn leaders_stay_off_a_node_for_as_long_as_it_pauses_often() -> Result<(), Violation> {
    // Its site has another node, or else the leaders must stay away from their players.
    for nodes_per_site in [2, 1] {
        let mut cluster =
            start(Plan::calm([1, 3, nodes_per_site], &[Tolerance::LOCAL; PARTITIONS]))?;
        let led =
            |it: &Cluster, node| (0..PARTITIONS).filter(|p| it.leader(*p) == Some(node)).count();
        for round in 0..20 {
            cluster.inflict_for(Harm::Pause.on(NodeId(0)), PAUSES_MS[round % PAUSES_MS.len()]);
            play(&mut cluster, 5000)?;
            assert!(round < 12 || led(&cluster, NodeId(0)) == 0, "after {round} pauses");
        }
        assert!(nodes_per_site == 1 || led(&cluster, NodeId(1)) == PARTITIONS);
        play(&mut cluster, 70_000)?;
        assert_eq!(led(&cluster, NodeId(0)), PARTITIONS);
        cluster.finish()?;
    }
    Ok(())
}

/// The release before would take them for a margin of seconds, and space its heartbeats by that.
#[test]
fn no_node_tells_of_its_pauses_before_the_fourth_level() -> Result<(), Violation> {
    let mut plan = without_following([1, 3, 1], Tolerance::LOCAL);
    plan.settings.limits.level = Level::THIRD;
    let mut cluster = start(plan)?;
    let all = cluster.all();
    pause(&mut cluster, all, PAUSES_MS.len(), 18_000)?;
    assert!(failover_ms(&mut cluster)? < 200);
    cluster.finish()
}
