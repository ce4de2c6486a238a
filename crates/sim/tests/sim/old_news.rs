//! What a node has heard of a disk may be out of date, and the incarnation records outweigh it.

use edgeward_paxos::Member;
use edgeward_sim::{Cluster, Harm, Nodes, Plan, Violation, Way};
use edgeward_topology::{NodeId, Tolerance, ZoneId};

fn nodes(cluster: &Cluster, zone: u16) -> Vec<NodeId> {
    cluster.zone(ZoneId(zone)).iter().collect()
}

fn start(shape: [usize; 3], tolerance: Tolerance) -> Result<Cluster, Violation> {
    seeded(0, shape, tolerance)
}

fn seeded(seed: u64, shape: [usize; 3], tolerance: Tolerance) -> Result<Cluster, Violation> {
    let mut plan = Plan::calm(shape, &[tolerance; 2]);
    (plan.seed, plan.settings.placement.follow) = (seed, false);
    let mut cluster = Cluster::start(plan)?;
    cluster.put(0)?;
    cluster.move_to(0, NodeId(0))?;
    cluster.settle()?;
    Ok(cluster)
}

fn named(cluster: &Cluster, partition: usize) -> Vec<Member> {
    let replica = cluster.leader(partition).and_then(|leader| cluster.replica(leader, partition));
    replica.and_then(|it| it.leader()).expect("it has a leader").configuration().members().to_vec()
}

#[test]
fn a_zone_that_speaks_but_cannot_hear_holds_up_no_creation() -> Result<(), Violation> {
    let mut cluster = start([3, 3, 1], Tolerance::REGIONAL)?;
    cluster.inflict(Harm::Cut(cluster.all(), Way::In).on(cluster.zone(ZoneId(2))));
    cluster.inflict(Harm::Kill.on(nodes(&cluster, 2)[2]));
    cluster.wait(5000)?;
    cluster.wipe(nodes(&cluster, 1)[2]);
    cluster.wait(10_000)?;
    cluster.put(0)?;
    for _ in 0..10 {
        if cluster.try_put(NodeId(0), 1)?.is_ok() {
            cluster.heal();
            return cluster.finish();
        }
        cluster.wait(1000)?;
    }
    panic!("{:?}", cluster.try_put(NodeId(0), 1)?);
}

#[test]
fn a_witness_that_is_known_to_be_gone_is_not_made_a_data_member() -> Result<(), Violation> {
    let mut cluster = start([3, 3, 1], Tolerance::REGIONAL)?;
    let [transferee, _, silent] = nodes(&cluster, 2)[..] else { panic!("three nodes") };
    cluster.inflict_for(Harm::Cut(cluster.all(), Way::Both).on(cluster.zone(ZoneId(2))), 11_000);
    cluster.wipe(silent);
    cluster.wait(10_000)?;
    let new = cluster.node(silent).expect("it runs").status().member;
    cluster.inflict(Harm::Kill.on(silent));
    cluster.wait(60_000)?;
    cluster.move_to(0, transferee)?;
    assert!(named(&cluster, 0).contains(&new), "{:?}", named(&cluster, 0));
    cluster.heal();
    cluster.finish()
}

/// While `paused` sleep, `silent` gets a new disk and is killed. They have just woken.
fn sleep_through(cluster: &mut Cluster, paused: Nodes, silent: NodeId) -> Result<(), Violation> {
    cluster.inflict_for(Harm::Pause.on(paused), 11_200);
    cluster.wait(1200)?;
    cluster.wipe(silent);
    cluster.wait(9000)?;
    cluster.inflict(Harm::Kill.on(silent));
    cluster.wait(1150)
}

#[test]
fn a_creator_that_was_paused_names_the_last_disk() -> Result<(), Violation> {
    let mut cluster = start([3, 3, 1], Tolerance::LOCAL)?;
    sleep_through(&mut cluster, NodeId(6).into(), NodeId(7))?;
    cluster.try_put(NodeId(6), 1)?.expect("two of the zone's three nodes are up");
    cluster.wait(60_000)?;
    cluster.wipe(NodeId(6));
    cluster.heal();
    cluster.finish()
}

#[test]
fn a_leader_that_was_paused_moves_to_the_last_disk() -> Result<(), Violation> {
    for seed in 0..4 {
        let mut cluster = seeded(seed, [3, 3, 1], Tolerance::LOCAL)?;
        let home = cluster.zone(ZoneId(0));
        sleep_through(&mut cluster, home, NodeId(3))?;
        cluster.move_to(0, NodeId(4))?;
        cluster.wait(60_000)?;
        cluster.wipe(NodeId(4));
        cluster.heal();
        cluster.finish()?;
    }
    Ok(())
}

/// The first disk's last frames are very late. The second becomes a member, and its node is killed.
fn replace_ahead_of_frames(cluster: &mut Cluster, node: NodeId) -> Result<Member, Violation> {
    cluster.inflict_for(Harm::Lag(12_000).on(node), 150);
    cluster.wait(150)?;
    cluster.wipe(node);
    cluster.wait(4500)?;
    let new = cluster.node(node).expect("it runs").status().member;
    assert!(named(cluster, 0).contains(&new));
    cluster.inflict(Harm::Kill.on(node));
    Ok(new)
}

#[test]
fn a_late_frame_does_not_make_an_election_swap_a_good_disk_for_a_lost_one() -> Result<(), Violation>
{
    for seed in 0..4 {
        let mut cluster = seeded(seed, [3, 3, 1], Tolerance::REGIONAL)?;
        cluster.wait(600)?;
        cluster.inflict_for(Harm::Cut(NodeId(0).into(), Way::Both).on(NodeId(3)), 150);
        let new = replace_ahead_of_frames(&mut cluster, NodeId(3))?;
        cluster.wait(4000)?;
        let is_fooled = |node: NodeId, it: &Cluster| {
            let peers = it.node(node).expect("it runs").status().peers;
            peers.into_iter().any(|peer| peer.node == NodeId(3) && peer.is_up)
        };
        // A node that is not fooled has nothing to wait for.
        cluster.wait_until(|it| is_fooled(NodeId(1), it) || is_fooled(NodeId(2), it)).ok();
        cluster.inflict(Harm::Kill.on(NodeId(0)));
        cluster.wait(10_000)?;
        assert!(named(&cluster, 0).contains(&new), "seed {seed}: {:?}", named(&cluster, 0));
    }
    Ok(())
}

#[test]
fn a_late_frame_does_not_make_a_repair_swap_a_good_disk_for_a_lost_one() -> Result<(), Violation> {
    for offset in (0..1000).step_by(125) {
        let mut cluster = start([3, 3, 1], Tolerance::REGIONAL)?;
        cluster.wait(offset)?;
        let new = replace_ahead_of_frames(&mut cluster, NodeId(8))?;
        cluster.wait(30_000)?;
        assert!(named(&cluster, 0).contains(&new), "{offset}: {:?}", named(&cluster, 0));
    }
    Ok(())
}

/// A peer that speaks to a deaf node has just sent it its incarnation records in vain, and waits
/// before the next. So the first frames that the node hears again show that there is news, but not
/// what it is.
#[test]
fn a_creator_that_was_deaf_waits_for_its_neighbours_news() -> Result<(), Violation> {
    let (creator, silent) = (NodeId(3), NodeId(5));
    for offset in (0..140).step_by(7) {
        let mut cluster = start([2, 3, 1], Tolerance::LOCAL)?;
        cluster.inflict_for(Harm::Cut(cluster.all(), Way::In).on(creator), 6000 + offset);
        cluster.wipe(silent);
        cluster.wait(4000)?;
        let new = cluster.node(silent).expect("it runs").status().member;
        cluster.inflict(Harm::Kill.on(silent));
        cluster.wait(2000 + offset)?;
        // It refuses until it hears its neighbour, and must be asked again right then.
        for _ in 0..100 {
            if cluster.leader(1).is_some() {
                break;
            }
            let put = cluster.draw_put(1);
            cluster.start_asking(creator, 1, put);
            cluster.wait(10)?;
        }
        assert!(named(&cluster, 1).contains(&new), "{offset}: {:?}", named(&cluster, 1));
    }
    Ok(())
}

/// The leader dies before it hears of the new disk, so no repair can have taken that in.
#[test]
fn an_election_takes_in_the_new_disk_of_a_silent_member() -> Result<(), Violation> {
    let mut cluster = start([3, 3, 1], Tolerance::REGIONAL)?;
    let (leader, silent) = (NodeId(0), NodeId(4));
    cluster.inflict(Harm::Kill.on(leader));
    cluster.inflict_for(Harm::Pause.on(cluster.all() - leader - silent), 1000);
    cluster.wipe(silent);
    cluster.wait(900)?;
    let new = cluster.node(silent).expect("it runs").status().member;
    cluster.inflict(Harm::Kill.on(silent));
    // This looks at the very first configuration, before the winner can mend it.
    cluster.await_leader(0, cluster.all() - leader)?;
    assert!(named(&cluster, 0).contains(&new), "{:?}", named(&cluster, 0));
    cluster.heal();
    cluster.finish()
}

#[test]
fn a_disk_that_only_a_paused_node_heard_does_not_outrank_a_later_one() -> Result<(), Violation> {
    for seed in 0..20 {
        let mut cluster = seeded(seed, [3, 3, 1], Tolerance::LOCAL)?;
        let (paused, twice) = (NodeId(6), NodeId(7));
        cluster.inflict_for(Harm::Pause.on(paused), 30_000);
        cluster.inflict_for(Harm::Cut(cluster.all() - paused, Way::Both).on(twice), 1000);
        cluster.wipe(twice);
        cluster.wait(900)?;
        cluster.wipe(twice);
        cluster.wait(25_000)?;
        cluster.inflict(Harm::Kill.on(twice));
        cluster.wait(10_000)?;
        cluster.move_to(0, paused)?;
        cluster.wait(2000)?;
        cluster.wipe(paused);
        cluster.heal();
        cluster.finish()?;
    }
    Ok(())
}
