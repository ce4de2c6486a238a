//! Every node is off, and the clocks say for how long. They may be wrong, and no operator comes.

use edgeward_node::{Answer, Failure, Operation, Phase};
use edgeward_sim::{Cluster, Harm, Nodes, Plan, Violation};
use edgeward_store::{Action, Finding, Found, Read, Transaction, Write};
use edgeward_topology::{NodeId, Tolerance, ZoneId};

const WEEK_MS: i64 = 7 * 86_400_000;
const HOME: NodeId = NodeId(0);
const OFF_MS: u64 = 600_000;
const TTL_MS: u64 = 60_000;
const SHAPES: [[usize; 3]; 3] = [[3, 3, 1], [1, 3, 1], [1, 1, 1]];

fn start(shape: [usize; 3]) -> Result<Cluster, Violation> {
    let tolerance = if shape[1] == 1 { Tolerance { f_d: 0, f_z: 0 } } else { Tolerance::LOCAL };
    let mut plan = Plan::calm(shape, &[tolerance]);
    (plan.accepts_outages, plan.result_ttl_ms) = (false, 20_000);
    let mut cluster = Cluster::start(plan)?;
    cluster.put(0)?;
    cluster.move_to(0, HOME)?;
    cluster.settle()?;
    Ok(cluster)
}

fn act(cluster: &mut Cluster, action: Action) -> Result<Result<Answer, Failure>, Violation> {
    let write = Write::Transaction(Transaction { conditions: vec![], actions: vec![action] });
    let write = cluster.identify(&write);
    cluster.ask(HOME, 0, write)
}

fn put_expiring(cluster: &mut Cluster, key: &'static str) -> Result<(), Violation> {
    let put = Action::Put { key: key.into(), value: "1".into(), ttl_ms: Some(TTL_MS) };
    act(cluster, put).map(|answer| assert!(answer.is_ok(), "{answer:?}"))
}

fn has(cluster: &mut Cluster, key: &'static str) -> Result<bool, Violation> {
    match cluster.ask(HOME, 0, Operation::Read(Read::Get { key: key.into() }))? {
        Ok(Answer::Found(Found { finding: Finding::Item(item), .. })) => Ok(item.is_some()),
        other => panic!("{other:?}"),
    }
}

/// Returns five seconds after they serve again.
fn switch_off(cluster: &mut Cluster, nodes: Nodes, off_ms: u64) -> Result<(), Violation> {
    cluster.log_time();
    cluster.wait(100)?;
    cluster.inflict_for(Harm::Kill.on(nodes), off_ms);
    cluster.wait(off_ms)?;
    let serves = |it: &Cluster, id| it.node(id).is_some_and(|node| *node.phase() == Phase::Serving);
    cluster.wait_until(|cluster| nodes.iter().all(|id| serves(cluster, id)))?;
    cluster.wait(5000)
}

/// The key has been there for a few seconds of counted time.
fn check_life(cluster: &mut Cluster, key: &'static str) -> Result<(), Violation> {
    cluster.wait(TTL_MS - 15_000)?;
    assert!(has(cluster, key)?, "{key} expired early");
    cluster.wait(18_000)?;
    assert!(!has(cluster, key)?, "{key} outlived its time");
    Ok(())
}

#[test]
fn a_restart_under_fast_clocks_expires_nothing_early() -> Result<(), Violation> {
    for shape in SHAPES {
        let mut cluster = start(shape)?;
        let all = cluster.all();
        put_expiring(&mut cluster, "k99")?;
        cluster.inflict(Harm::ClockJump(WEEK_MS).on(all));
        switch_off(&mut cluster, all, 100)?;
        put_expiring(&mut cluster, "k98")?;
        cluster.wait(20_000)?;
        assert!(has(&mut cluster, "k99")? && has(&mut cluster, "k98")?);
        cluster.heal();
        cluster.wait(20_000)?;
        assert!(has(&mut cluster, "k99")? && has(&mut cluster, "k98")?);
        cluster.wait(TTL_MS)?;
        assert!(!has(&mut cluster, "k99")? && !has(&mut cluster, "k98")?);
        cluster.finish()?;
    }
    Ok(())
}

#[test]
fn a_lone_node_whose_clock_jumps_expires_its_keys_on_time() -> Result<(), Violation> {
    let mut cluster = start([1, 1, 1])?;
    put_expiring(&mut cluster, "k99")?;
    cluster.inflict(Harm::ClockJump(WEEK_MS).on(HOME));
    check_life(&mut cluster, "k99")
}

#[test]
fn after_an_outage_old_keys_are_late_by_it_and_new_ones_are_on_time() -> Result<(), Violation> {
    for shape in SHAPES {
        let mut cluster = start(shape)?;
        let all = cluster.all();
        put_expiring(&mut cluster, "k99")?;
        switch_off(&mut cluster, all, OFF_MS)?;
        check_life(&mut cluster, "k99")?;
        put_expiring(&mut cluster, "k98")?;
        check_life(&mut cluster, "k98")?;

        // The next outage is only one by the clocks.
        put_expiring(&mut cluster, "k97")?;
        cluster.inflict(Harm::ClockJump(WEEK_MS).on(all));
        switch_off(&mut cluster, all, 100)?;
        check_life(&mut cluster, "k97")?;
        cluster.heal();
        cluster.accept_time(0)?;
        cluster.wait(5000)?;
        cluster.finish()?;
    }
    Ok(())
}

#[test]
fn accepting_an_outage_ends_old_keys_at_once_and_no_new_one() -> Result<(), Violation> {
    let mut cluster = start(SHAPES[0])?;
    let all = cluster.all();
    put_expiring(&mut cluster, "k99")?;
    switch_off(&mut cluster, all, OFF_MS)?;
    put_expiring(&mut cluster, "k98")?;
    cluster.accept_time(0)?;
    cluster.wait(5000)?;
    assert!(!has(&mut cluster, "k99")?);
    check_life(&mut cluster, "k98")?;
    cluster.finish()
}

/// Its disks have a later time than the others have counted to.
#[test]
fn a_zone_that_ran_for_longer_ends_no_new_key_as_it_returns() -> Result<(), Violation> {
    let mut cluster = start(SHAPES[0])?;
    let last = cluster.zone(ZoneId(2));
    let first = cluster.all() - last;
    cluster.log_time();
    cluster.wait(100)?;
    cluster.inflict_for(Harm::Kill.on(first), 2 * OFF_MS);
    cluster.wait(OFF_MS)?;
    cluster.log_time();
    cluster.wait(100)?;
    cluster.inflict_for(Harm::Kill.on(last), OFF_MS + 20_000);
    cluster.wait(OFF_MS + 5000)?;
    cluster.vouch(first)?;
    cluster.wait(5000)?;
    put_expiring(&mut cluster, "k99")?;
    check_life(&mut cluster, "k99")
}

/// The budget holds over three times what is read in one result time.
#[test]
fn results_do_not_pile_up_after_an_outage() -> Result<(), Violation> {
    let mut cluster = start(SHAPES[1])?;
    let all = cluster.all();
    let put = Action::Put { key: "k99".into(), value: vec![b'.'; 1 << 20].into(), ttl_ms: None };
    assert!(act(&mut cluster, put)?.is_ok());
    switch_off(&mut cluster, all, OFF_MS)?;
    for second in 0..100 {
        let failure = act(&mut cluster, Action::Get { key: "k99".into() })?.err();
        assert_eq!(failure, None, "after {second} s");
        cluster.wait(1000)?;
    }
    Ok(())
}
