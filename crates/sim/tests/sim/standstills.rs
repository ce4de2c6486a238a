//! Pauses of whole machines, which a process cannot tell from being resumed from an image of its memory.

use edgeward_sim::{Cluster, Harm, Nodes, Rare, Violation, Way};
use edgeward_topology::{NodeId, Tolerance};

use crate::seals::{assert_refuses, assert_serves, settled};

const PAUSE_MS: u64 = 3000;

fn stand_still(cluster: &mut Cluster, nodes: impl Into<Nodes> + Copy) -> Result<(), Violation> {
    cluster.pause_whole_machines(nodes);
    cluster.inflict_for(Harm::Pause.on(nodes), PAUSE_MS);
    cluster.wait(PAUSE_MS)
}

fn run_of(cluster: &Cluster, node: NodeId) -> u32 {
    cluster.node(node).expect("it runs").view().runs().own()
}

fn takes_requests(cluster: &Cluster, node: NodeId) -> bool {
    cluster.node(node).expect("it runs").takes_requests()
}

#[test]
fn a_machine_that_has_stood_still_goes_on_after_one_round_trip() -> Result<(), Violation> {
    let beside_dead = [[1, 4, 2], [2, 3, 1], [3, 3, 1]].map(|it| (it, true));
    for (shape, has_dead_mate) in
        [([1, 3, 1], false), ([3, 3, 1], false)].into_iter().chain(beside_dead)
    {
        let (mut cluster, [leader, frozen, mate]) = settled(shape, Tolerance::LOCAL)?;
        if has_dead_mate {
            cluster.inflict(Harm::PowerCut.on(mate));
        }
        let run = run_of(&cluster, frozen);
        stand_still(&mut cluster, frozen)?;
        cluster.wait(if has_dead_mate { 400 } else { 50 })?;
        assert!(takes_requests(&cluster, frozen), "{shape:?}");
        assert_serves(&mut cluster, leader)?;
        assert_eq!(run_of(&cluster, frozen), run);
        cluster.finish()?;
    }
    Ok(())
}

#[test]
fn so_do_all_machines_at_once() -> Result<(), Violation> {
    for shape in [[1, 3, 1], [2, 3, 1], [3, 3, 1]] {
        let (mut cluster, [leader, ..]) = settled(shape, Tolerance::LOCAL)?;
        let (all, run) = (cluster.all(), run_of(&cluster, leader));
        stand_still(&mut cluster, all)?;
        cluster.wait(1000)?;
        assert!(all.iter().all(|it| takes_requests(&cluster, it)), "{shape:?}");
        assert_serves(&mut cluster, leader)?;
        assert_eq!(run_of(&cluster, leader), run);
        cluster.finish()?;
    }
    Ok(())
}

#[test]
fn so_do_two_of_a_zone_or_one_beside_a_dead_mate_while_another_zone_is_dark()
-> Result<(), Violation> {
    for has_dead_mate in [false, true] {
        let (mut cluster, [leader, frozen, mate]) = settled([3, 3, 1], Tolerance::LOCAL)?;
        let far = (cluster.all() - cluster.zone(cluster.zone_of(leader))).iter().last();
        cluster.inflict(Harm::PowerCut.on(cluster.zone(cluster.zone_of(far.expect("a node")))));
        if has_dead_mate {
            cluster.inflict(Harm::PowerCut.on(mate));
        }
        stand_still(&mut cluster, Nodes::from(frozen) | if has_dead_mate { frozen } else { mate })?;
        cluster.wait(400)?;
        assert!(takes_requests(&cluster, frozen));
        assert_serves(&mut cluster, leader)?;
    }
    Ok(())
}

/// The dead mate alone would know of a run that went on from an image. A restart changes nothing.
#[test]
fn one_that_hears_neither_a_mate_nor_other_zones_waits_for_them_or_a_word() -> Result<(), Violation>
{
    for (shape, is_killed) in [([1, 3, 1], false), ([1, 3, 1], true), ([3, 3, 1], false)] {
        let (mut cluster, [frozen, mate, dead]) = settled(shape, Tolerance::LOCAL)?;
        let home = cluster.zone(cluster.zone_of(frozen));
        cluster.inflict(Harm::Cut(cluster.all() - home, Way::Both).on(home));
        cluster.inflict(Harm::PowerCut.on(dead));
        stand_still(&mut cluster, frozen)?;
        assert!(cluster.try_put(frozen, 0)?.is_err());
        if is_killed {
            cluster.inflict_for(Harm::Kill.on(frozen), 100);
        }
        assert_refuses(&mut cluster, Nodes::from(frozen) | mate)?;
        cluster.vouch(frozen)?;
        assert_serves(&mut cluster, mate)?;
        cluster.heal();
        cluster.finish()?;
    }
    Ok(())
}

#[test]
fn mates_that_stood_still_together_are_no_witnesses_for_each_other() -> Result<(), Violation> {
    let (mut cluster, [leader, ..]) = settled([3, 3, 1], Tolerance::LOCAL)?;
    let home = cluster.zone(cluster.zone_of(leader));
    cluster.inflict(Harm::Cut(cluster.all() - home, Way::Both).on(home));
    stand_still(&mut cluster, home)?;
    assert!(cluster.try_put(leader, 0)?.is_err());
    assert_refuses(&mut cluster, home)?;
    cluster.heal();
    assert_serves(&mut cluster, leader)?;
    cluster.finish()
}

#[test]
fn nor_is_one_that_has_restarted_meanwhile() -> Result<(), Violation> {
    let (mut cluster, [leader, frozen, restarted]) = settled([1, 3, 1], Tolerance::LOCAL)?;
    let run = run_of(&cluster, frozen);
    cluster.inflict_for(Harm::Kill.on(restarted), 500);
    stand_still(&mut cluster, frozen)?;
    cluster.wait(3000)?;
    assert_serves(&mut cluster, leader)?;
    assert_ne!(run_of(&cluster, frozen), run);
    cluster.finish()
}

/// The copy is vouched for, and writes with a mate that then dies. The other mate has heard nothing of it.
#[test]
fn a_process_that_thaws_after_a_word_for_its_copy_does_not_serve() -> Result<(), Violation> {
    for shape in [[1, 3, 1], [3, 3, 1]] {
        let (mut cluster, [frozen, mate, witness]) = settled(shape, Tolerance::LOCAL)?;
        cluster.isolate(witness);
        cluster.freeze_and_copy(frozen);
        cluster.wait(3000)?;
        cluster.vouch(frozen)?;
        cluster.wait(60_000)?;
        assert_serves(&mut cluster, mate)?;
        cluster.inflict(Harm::Kill.on(mate));
        cluster.thaw(frozen);
        cluster.heal();
        cluster.inflict(Harm::PowerCut.on(mate));
        assert_refuses(&mut cluster, witness.into())?;
        assert_eq!(cluster.tally().get(Rare::Superseded), u64::from(shape[0] > 1));
    }
    Ok(())
}

#[test]
fn wall_clocks_that_keep_stepping_stop_a_cut_off_zone_once_and_briefly() -> Result<(), Violation> {
    for gap_ms in [1000, 4000] {
        let (mut cluster, [leader, ..]) = settled([3, 3, 1], Tolerance::LOCAL)?;
        let home = cluster.zone(cluster.zone_of(leader));
        cluster.inflict(Harm::Cut(cluster.all() - home, Way::Both).on(home));
        let mut stopped_ms = 0;
        for ms in (0..100_000).step_by(100) {
            if ms % gap_ms == 0 {
                cluster.suspect_standstill(home)?;
            }
            stopped_ms += if takes_requests(&cluster, leader) { 0 } else { 100 };
            cluster.wait(100)?;
        }
        assert!((1..2500).contains(&stopped_ms), "it stopped for {stopped_ms} ms");
        cluster.try_put(leader, 0)?.expect("no node is down");
        cluster.wait(60_000)?;
        cluster.suspect_standstill(leader)?;
        assert!(!takes_requests(&cluster, leader), "a clock that has settled is heeded again");
    }
    Ok(())
}

#[test]
fn a_process_that_is_killed_after_such_a_step_serves_beside_a_dead_mate() -> Result<(), Violation> {
    let (mut cluster, [leader, stepped, dead]) = settled([1, 3, 1], Tolerance::LOCAL)?;
    cluster.inflict(Harm::PowerCut.on(dead));
    cluster.suspect_standstill(stepped)?;
    cluster.wait(1000)?;
    assert!(!takes_requests(&cluster, stepped));
    cluster.inflict_for(Harm::Kill.on(stepped), 100);
    assert_serves(&mut cluster, leader)?;
    cluster.finish()
}

/// Each of these shows a bug in `docs/known-issues.md`, and fails once that is fixed.
mod known_issues {
    use super::*;

    #[test]
    #[should_panic(expected = "the write failed")]
    fn one_step_of_a_wall_clock_beside_a_dead_mate_fails_no_write() {
        let (mut cluster, [leader, _, dead]) = settled([1, 3, 1], Tolerance::LOCAL).unwrap();
        cluster.inflict(Harm::PowerCut.on(dead));
        cluster.suspect_standstill(leader).unwrap();
        assert!(cluster.try_put(leader, 0).unwrap().is_ok(), "the write failed");
    }
}
