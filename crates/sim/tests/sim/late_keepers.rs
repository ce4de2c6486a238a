//! Old disks pass while the one keeper that knows better is silent. Nothing may make them forget to ask it.

use edgeward_node::{Level, Standing};
use edgeward_sim::{Cluster, Harm, Plan, Violation, Way};
use edgeward_topology::{NodeId, NodeState, Tolerance, ZoneId};

use crate::keepers::{back_up, keepers_of, that_are};

const A: NodeId = NodeId(0);
const HOME: ZoneId = ZoneId(0);

/// What becomes of that keeper while it is silent.
#[derive(Clone, Copy, PartialEq)]
enum Fate {
    Stays,
    Drained,
    /// Another node becomes active, and takes its place.
    Displaced,
}

#[test]
fn a_zone_that_a_late_keeper_proves_old_does_not_heal_from_itself() -> Result<(), Violation> {
    refuse_after_a_late_verdict(&[])
}

#[test]
fn nor_does_it_after_its_nodes_have_restarted() -> Result<(), Violation> {
    refuse_after_a_late_verdict(&[1, 2])?;
    refuse_after_a_late_verdict(&[0, 1, 2, 0, 1, 2])?;
    refuse_after_a_late_verdict(&[0, 1, 2].repeat(34))
}

#[test]
fn nor_before_the_cluster_is_finalized() -> Result<(), Violation> {
    refuse_after_a_late_verdict_if(Level::FOURTH, Fate::Stays, &[0, 1, 2])
}

#[test]
fn nor_once_that_keeper_is_draining() -> Result<(), Violation> {
    refuse_after_a_late_verdict_if(Level::NEWEST, Fate::Drained, &[])?;
    refuse_after_a_late_verdict_if(Level::NEWEST, Fate::Drained, &[0, 1, 2])?;
    refuse_after_a_late_verdict_if(Level::NEWEST, Fate::Drained, &[0, 1, 2, 3])
}

#[test]
fn nor_once_another_node_has_displaced_it() -> Result<(), Violation> {
    refuse_after_a_late_verdict_if(Level::NEWEST, Fate::Displaced, &[])?;
    refuse_after_a_late_verdict_if(Level::NEWEST, Fate::Displaced, &[0, 1, 2, 3].repeat(2))
}

fn refuse_after_a_late_verdict(restarts: &[u16]) -> Result<(), Violation> {
    refuse_after_a_late_verdict_if(Level::NEWEST, Fate::Stays, restarts)
}

/// Only one keeper heard of the last writes, and the disks pass by the others. These nodes restart before it speaks.
fn refuse_after_a_late_verdict_if(
    level: Level,
    fate: Fate,
    restarts: &[u16],
) -> Result<(), Violation> {
    let more = usize::from(fate != Fate::Stays);
    let mut plan = Plan::calm([3, 3 + more, 1], &vec![Tolerance::LOCAL; 1 + more]);
    (plan.settings.placement.follow, plan.settings.limits.level) = (false, level);
    let mut cluster = Cluster::start(plan)?;
    let home = cluster.zone(HOME);
    cluster.put(0)?;
    cluster.move_to(0, A)?;
    cluster.settle()?;
    // Every disk of the zone is to lose a write.
    let spare = home - cluster.members(0);
    for node in spare.iter() {
        cluster.put(1)?;
        cluster.move_to(1, node)?;
        cluster.settle()?;
    }
    // It is a keeper of `A`'s only while the newcomer is away.
    let (far, own) = (cluster.zone(ZoneId(2)), keepers_of(A, &cluster));
    let displaced = (far - own).iter().next().filter(|_| fate == Fate::Displaced);
    let newcomer = displaced.and((far & own).iter().next());
    if let Some(newcomer) = newcomer {
        cluster.drain(newcomer)?;
        cluster.settle()?;
        cluster.wait(5000)?;
    }
    let shared = home.iter().fold(cluster.all(), |all, it| all & keepers_of(it, &cluster));
    let late = displaced.or(shared.iter().last()).expect("they share a keeper");
    cluster.inflict_for(Harm::Cut(cluster.all() - home - late, Way::Both).on(home | late), 6000);
    cluster.wait(2000)?;
    let backups = back_up(home, &mut cluster);
    cluster.try_put(A, 0)?.expect("its zone is enough");
    for node in spare.iter() {
        cluster.try_put(node, 1)?.expect("its zone is enough");
    }
    cluster.wait(3000)?;
    cluster.inflict_for(Harm::PowerCut.on(home), 1500);
    cluster.inflict(Harm::Pause.on(late));
    backups.into_iter().for_each(|it| cluster.put_back_from(it));
    cluster.excuse_forks();
    cluster.wait(7000)?;
    if fate == Fate::Drained {
        cluster.drain(late)?;
        cluster.wait(3000)?;
    }
    if let Some(newcomer) = newcomer {
        cluster.set_state(newcomer.into(), NodeState::Active)?;
        cluster.wait(3000)?;
        assert!(!keepers_of(A, &cluster).contains(late));
    }
    for node in restarts {
        cluster.inflict_for(Harm::Kill.on(NodeId(*node)), 100);
        cluster.wait(3000)?;
    }
    assert_eq!(that_are(Standing::Current, &cluster) & home, home);
    cluster.wait(1000)?;
    cluster.heal();
    cluster.wait(19_000)?;
    assert_eq!(cluster.old_nodes(), home);
    assert!(cluster.try_put(A, 0)?.is_err());
    Ok(())
}

/// Each of these shows a bug in `docs/known-issues.md`, and fails once that is fixed.
mod known_issues {
    use super::*;
    use crate::seals::settled;

    /// Its host reboots so often beside a dead keeper, and its process then restarts beside a dead mate.
    fn serves_after_reboots(reboots: usize) -> Result<bool, Violation> {
        let (mut cluster, [leader, node, mate]) = settled([3, 3, 1], Tolerance::LOCAL)?;
        let keeper = keepers_of(node, &cluster).iter().last().expect("it has six");
        cluster.inflict(Harm::PowerCut.on(keeper));
        for _ in 0..reboots {
            cluster.inflict_for(Harm::PowerCut.on(node), 100);
            cluster.wait(4000)?;
        }
        cluster.inflict(Harm::PowerCut.on(mate));
        cluster.inflict_for(Harm::Kill.on(node), 100);
        cluster.wait(8000)?;
        Ok(cluster.try_put(leader, 0)?.is_ok())
    }

    #[test]
    #[should_panic(expected = "the partition refuses")]
    fn any_number_of_reboots_beside_a_dead_keeper_leave_a_node_current() {
        assert!(serves_after_reboots(16).unwrap(), "the control failed");
        assert!(serves_after_reboots(20).unwrap(), "the partition refuses");
    }
}
