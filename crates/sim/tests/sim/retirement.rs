//! A fault strikes at every moment of a retirement. Random runs rarely hit so short a window.

use edgeward_node::Operation;
use edgeward_sim::{Cluster, Harm, Plan, Violation, Way};
use edgeward_store::Read;
use edgeward_topology::{NodeId, Tolerance};

const RESULT_TTL_MS: u64 = 1500;

/// For each zone, and each moment from just before a partition there retires until well after.
fn at_every_moment(
    mut story: impl FnMut(&mut Cluster, NodeId) -> Result<(), Violation>,
) -> Result<(), Violation> {
    for home in [0, 3, 6].map(NodeId) {
        for wait_ms in (RESULT_TTL_MS - 40..RESULT_TTL_MS + 320).step_by(8) {
            let mut plan = Plan::calm([3, 3, 1], &[Tolerance::LOCAL]);
            (plan.result_ttl_ms, plan.settings.placement.follow) = (RESULT_TTL_MS, false);
            let mut cluster = Cluster::start(plan)?;
            cluster.put(0)?;
            cluster.move_to(0, home)?;
            cluster.settle()?;
            cluster.delete(0)?;
            cluster.wait(wait_ms)?;
            story(&mut cluster, home)?;
            cluster.finish()?;
        }
    }
    Ok(())
}

#[test]
fn a_leader_that_is_cut_off_does_not_answer_for_a_name_that_is_used_again() -> Result<(), Violation>
{
    let mut overlaps = 0;
    at_every_moment(|cluster, home| {
        let inside = cluster.zone(cluster.zone_of(home));
        let outside = cluster.all() - inside;
        cluster.inflict(Harm::Cut(outside, Way::Both).on(inside));
        cluster.wait(1500)?;
        let is_used_again = cluster.try_put(NodeId((home.0 + 3) % 9), 0)?.is_ok();
        let replicas = cluster.node(home).expect("it runs").replicas();
        let led = replicas.filter_map(|it| Some(it.leader()?.configuration().tolerance()));
        let still_leads = led.filter(|tolerance| *tolerance == Tolerance::LOCAL).count() > 0;
        overlaps += usize::from(is_used_again && still_leads);
        // The history judges the answer, if there is one.
        cluster.ask(home, 0, Operation::Read(Read::Get { key: "k00".into() }))?.ok();
        cluster.heal();
        Ok(())
    })?;
    assert!(overlaps > 0, "two generations never had a leader at once");
    Ok(())
}

#[test]
fn the_next_leader_finishes_a_retirement_and_the_last_one_learns_of_it() -> Result<(), Violation> {
    at_every_moment(|cluster, home| {
        cluster.inflict(Harm::PowerCut.on(home));
        cluster.wait(5000)?;
        cluster.heal();
        cluster.wait(10_000)?;
        assert!(cluster.holders(0).is_empty(), "it is still on {:?}", cluster.holders(0));
        Ok(())
    })
}

#[test]
fn a_retirement_does_not_wait_for_a_zone_that_was_given_up() -> Result<(), Violation> {
    let mut plan = Plan::calm([3, 3, 1], &[Tolerance::REGIONAL]);
    (plan.result_ttl_ms, plan.settings.placement.follow) = (RESULT_TTL_MS, false);
    let (mut cluster, home) = (Cluster::start(plan)?, NodeId(6));
    let (zone, lost) = (cluster.zone_of(home), cluster.zone(cluster.zone_of(home)));
    cluster.put(0)?;
    cluster.move_to(0, home)?;
    cluster.settle()?;
    cluster.inflict(Harm::Kill.on(lost));
    cluster.wait(5000)?;
    cluster.give_up(zone)?;
    cluster.delete(0)?;
    cluster.wait(30_000)?;
    assert!(cluster.holders(0).is_empty(), "it is still on {:?}", cluster.holders(0));
    cluster.heal();
    cluster.wait(5000)?;
    cluster.note_return(zone)?;
    cluster.wait(30_000)?;
    assert!(cluster.holders(0).is_empty(), "it is still on {:?}", cluster.holders(0));
    cluster.finish()
}
