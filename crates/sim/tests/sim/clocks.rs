//! Whole zones' clocks go wrong, while the clients' stay right.

use edgeward_node::{Answer, Failure, Fate, Operation, Phase};
use edgeward_sim::{Cluster, Harm, Nodes, Plan, Violation};
use edgeward_store::{
    Action, Finding, Found, Level, Read, Rejection, RequestId, Transaction, Version, Write,
};
use edgeward_topology::{NodeId, Tolerance, ZoneId};

const WEEK_MS: i64 = 7 * 86_400_000;
/// The leader of both partitions at first, in the zone whose clocks go wrong.
const HOME: NodeId = NodeId(0);
const LOCAL: usize = 0;
const REGIONAL: usize = 1;
const TTL_MS: u64 = 60_000;

fn start(plan: Plan) -> Result<(Cluster, Nodes), Violation> {
    let mut cluster = Cluster::start(plan)?;
    for partition in [LOCAL, REGIONAL] {
        cluster.put(partition)?;
        cluster.move_to(partition, HOME)?;
    }
    cluster.settle()?;
    let zone = cluster.zone(ZoneId(0));
    Ok((cluster, zone))
}

/// With nine nodes in a zone, most of the peers that a node hears share its error.
fn plan(zones: usize) -> Plan {
    Plan::calm([zones, 9, 1], &[Tolerance::LOCAL, Tolerance::REGIONAL])
}

fn put_expiring(cluster: &mut Cluster, key: &'static str) -> Operation {
    let put = Action::Put { key: key.into(), value: "1".into(), ttl_ms: Some(TTL_MS) };
    cluster.identify(&Write::Transaction(Transaction { conditions: vec![], actions: vec![put] }))
}

fn has(cluster: &mut Cluster, key: &'static str) -> Result<bool, Violation> {
    match cluster.ask(HOME, LOCAL, Operation::Read(Read::Get { key: key.into() }))? {
        Ok(Answer::Found(Found { finding: Finding::Item(item), .. })) => Ok(item.is_some()),
        other => panic!("{other:?}"),
    }
}

/// Writes for five seconds, and demands that every single attempt succeeds.
fn check_writes(cluster: &mut Cluster, partitions: &[usize]) -> Result<(), Violation> {
    for partition in partitions.iter().cycle().take(20) {
        let answer = cluster.try_put(HOME, *partition)?;
        assert!(answer.is_ok(), "{answer:?}");
        cluster.wait(250)?;
    }
    Ok(())
}

fn restart(cluster: &mut Cluster, nodes: Nodes) -> Result<(), Violation> {
    cluster.inflict_for(Harm::Kill.on(nodes), 100);
    let serves = |it: &Cluster, id| it.node(id).is_some_and(|node| *node.phase() == Phase::Serving);
    cluster.wait_until(|cluster| nodes.iter().all(|id| serves(cluster, id)))?;
    cluster.wait(3000)
}

/// Sets one zone wrong by a week each way, and lets `disturb` happen to it meanwhile. That returns
/// the partitions that the zone can still write to.
fn check_wrong_zone(
    disturb: impl Fn(&mut Cluster, Nodes) -> Result<&'static [usize], Violation>,
) -> Result<(), Violation> {
    for error_ms in [WEEK_MS, -WEEK_MS] {
        let (mut cluster, zone) = start(plan(3))?;
        let before = put_expiring(&mut cluster, "k98");
        let first = cluster.ask(HOME, LOCAL, before.clone())?;
        cluster.inflict(Harm::ClockJump(error_ms).on(zone));
        let writable = disturb(&mut cluster, zone)?;
        check_writes(&mut cluster, writable)?;
        let during = put_expiring(&mut cluster, "k99");
        assert!(cluster.ask(HOME, LOCAL, during)?.is_ok());
        assert_eq!(cluster.ask(HOME, LOCAL, before)?, first, "a retry gets the first result");

        cluster.heal();
        cluster.wait(10_000)?;
        check_writes(&mut cluster, &[LOCAL, REGIONAL])?;
        assert!(has(&mut cluster, "k98")? && has(&mut cluster, "k99")?, "a key expired early");
        cluster.wait(2 * TTL_MS)?;
        assert!(!has(&mut cluster, "k98")?, "a key outlived its time");
        cluster.finish()?;
    }
    Ok(())
}

#[test]
fn a_wrong_zone_fails_no_write_and_expires_no_key() -> Result<(), Violation> {
    check_wrong_zone(|_, _| Ok(&[LOCAL, REGIONAL]))
}

#[test]
fn nor_does_one_that_restarts() -> Result<(), Violation> {
    check_wrong_zone(|cluster, zone| restart(cluster, zone).map(|()| &[LOCAL, REGIONAL][..]))
}

#[test]
fn nor_does_one_that_is_cut_off() -> Result<(), Violation> {
    check_wrong_zone(|cluster, zone| {
        cluster.isolate(zone);
        cluster.wait(5000).map(|()| &[LOCAL][..])
    })
}

/// It cannot reach its keepers, so it serves only on an operator's word.
fn restart_cut_off(cluster: &mut Cluster, zone: Nodes) -> Result<(), Violation> {
    restart(cluster, zone)?;
    cluster.vouch(zone)
}

#[test]
fn nor_does_one_that_restarts_while_it_is_cut_off() -> Result<(), Violation> {
    check_wrong_zone(|cluster, zone| {
        cluster.isolate(zone);
        restart_cut_off(cluster, zone).map(|()| &[LOCAL][..])
    })
}

/// A write that comes without a request ID gets one from the node's clock, so both times are wrong.
fn check_key_from_slow_clocks(mut cluster: Cluster, zone: Nodes) -> Result<(), Violation> {
    cluster.inflict(Harm::ClockJump(-WEEK_MS).on(zone));
    cluster.isolate(zone);
    restart_cut_off(&mut cluster, zone)?;
    let Operation::Write { id, body } = put_expiring(&mut cluster, "k99") else { unreachable!() };
    let id = RequestId::new(id.issued_ms().saturating_add_signed(-WEEK_MS), id.0);
    assert!(cluster.ask(HOME, LOCAL, Operation::Write { id, body })?.is_ok());
    cluster.heal();
    cluster.wait(TTL_MS / 2)?;
    assert!(has(&mut cluster, "k99")?, "the key expired early");
    cluster.wait(TTL_MS)?;
    assert!(!has(&mut cluster, "k99")?, "the key outlived its time");
    cluster.finish()
}

#[test]
fn a_key_from_a_zone_that_has_only_slow_clocks_outlives_their_correction() -> Result<(), Violation>
{
    let (cluster, zone) = start(plan(3))?;
    check_key_from_slow_clocks(cluster, zone)
}

/// The partition's last write under a right clock is then no guide to the time either.
#[test]
fn so_does_one_in_a_partition_that_was_idle_for_longer_than_its_time_to_live()
-> Result<(), Violation> {
    let (mut cluster, zone) = start(plan(3))?;
    cluster.wait(2 * TTL_MS)?;
    check_key_from_slow_clocks(cluster, zone)
}

/// A leader that has no agreed time cannot tell such an ID from a right one, so no refusal is final.
#[test]
fn an_id_from_the_future_is_refused_for_now_and_leaves_no_result() -> Result<(), Violation> {
    for lead_ms in [600_000, WEEK_MS as u64] {
        let (mut cluster, zone) = start(plan(3))?;
        let Operation::Write { id, body } = cluster.draw_put(LOCAL) else { unreachable!() };
        let write = Operation::Write { id: RequestId::new(id.issued_ms() + lead_ms, id.0), body };
        for node in [HOME, NodeId(1)] {
            let failure = cluster.ask(node, LOCAL, write.clone())?.unwrap_err();
            assert!(failure.to_string().contains("future"), "{failure}");
            assert_eq!(failure.fate(), Fate::Retry);
        }
        cluster.isolate(zone);
        restart_cut_off(&mut cluster, zone)?;
        let first = cluster.ask(HOME, LOCAL, write.clone())?;
        assert!(first.is_ok(), "{first:?}");
        assert_eq!(cluster.ask(HOME, LOCAL, write)?, first);
        cluster.heal();
        cluster.wait(10_000)?;
        check_writes(&mut cluster, &[LOCAL])?;
        cluster.finish()?;
    }
    Ok(())
}

#[test]
fn a_time_that_was_logged_under_fast_clocks_forgets_no_timely_result() -> Result<(), Violation> {
    check_retry_after_fast_clocks(0)
}

#[test]
fn a_zone_whose_clocks_and_logged_time_are_both_wrong_forgets_no_timely_result() {
    check_retry_after_fast_clocks(-3_600_000).unwrap();
}

#[test]
fn a_zone_whose_clocks_and_logged_time_are_both_ahead_forgets_no_timely_result() {
    check_retry_after_fast_clocks(WEEK_MS).unwrap();
}

/// One node is down while the clocks are corrected, so its disk still has the wrong time. Its zone
/// then restarts cut off, with clocks that are wrong by `error_ms`.
fn check_retry_after_fast_clocks(error_ms: i64) -> Result<(), Violation> {
    for (is_in_flight, has_led_for_long) in [(false, false), (true, false), (true, true)] {
        let (mut cluster, zone) = start(Plan::calm([3, 3, 1], &[Tolerance::LOCAL; 2]))?;
        cluster.jump_time(WEEK_MS)?;
        cluster.wait(15_000)?;
        cluster.await_checkpoint(NodeId(2))?;
        cluster.inflict_for(Harm::Kill.on(NodeId(2)), 150_100);
        cluster.jump_time(-WEEK_MS)?;
        cluster.wait(150_000)?;
        cluster.isolate(zone);
        if error_ms != 0 {
            cluster.inflict(Harm::ClockJump(error_ms).on(zone));
        }
        restart_cut_off(&mut cluster, zone)?;

        // A leader that has only just begun forgets nothing at all.
        if has_led_for_long {
            assert!(cluster.try_put(HOME, LOCAL)?.is_ok());
            cluster.wait(150_000)?;
        }
        let timely = cluster.draw_put(LOCAL);
        if is_in_flight {
            has(&mut cluster, "k99")?;
            cluster.start_asking(HOME, LOCAL, timely.clone());
        } else {
            assert!(cluster.ask(HOME, LOCAL, timely.clone())?.is_ok());
        }
        // The ID that the frontend gives to a write that has none.
        let Operation::Write { id, body } = cluster.draw_put(LOCAL) else { unreachable!() };
        let id = RequestId::new(id.issued_ms() + WEEK_MS as u64, id.0);
        assert!(cluster.ask(HOME, LOCAL, Operation::Write { id, body })?.is_ok());
        let retried = cluster.ask(HOME, LOCAL, timely)?;
        assert!(retried.is_ok(), "it was forgotten within its time: {retried:?}");
    }
    Ok(())
}

#[test]
fn an_id_may_be_a_minute_ahead_and_no_more() -> Result<(), Violation> {
    let (mut cluster, _) = start(plan(3))?;
    for (lead_ms, is_accepted) in [(59_500, true), (60_500, false), (u64::MAX, false)] {
        let Operation::Write { id, body } = cluster.draw_put(LOCAL) else { unreachable!() };
        let issued_ms = id.issued_ms().checked_add(lead_ms);
        let id = issued_ms.map_or(RequestId(u128::MAX), |at_ms| RequestId::new(at_ms, id.0));
        let answer = cluster.ask(HOME, LOCAL, Operation::Write { id, body })?;
        let failure = (!is_accepted).then_some(Failure::RequestIdFromFuture);
        assert_eq!(answer.err(), failure, "{lead_ms} ms ahead");
        match cluster.ask(HOME, LOCAL, Operation::Read(Read::Outcome(id)))? {
            Ok(Answer::Found(Found { finding: Finding::Outcome(outcome), .. })) => {
                assert_eq!(outcome.is_some(), is_accepted, "{lead_ms} ms ahead");
            }
            other => panic!("{other:?}"),
        }
    }
    cluster.finish()
}

/// A node here has connections to fewer than half of the zones, and asks the rest through relays.
#[test]
fn a_zone_that_restarts_learns_the_time_through_gateways() -> Result<(), Violation> {
    let mut plan = plan(7);
    plan.settings.mesh_limit = 0;
    let (mut cluster, zone) = start(plan)?;
    // The two nearest zones are wrong too, so the four far ones must all be heard.
    let wrong = zone | cluster.zone(ZoneId(1)) | cluster.zone(ZoneId(2));
    cluster.inflict(Harm::ClockJump(WEEK_MS).on(wrong));
    restart(&mut cluster, wrong)?;
    let put = put_expiring(&mut cluster, "k99");
    assert!(cluster.ask(HOME, LOCAL, put)?.is_ok());
    cluster.wait(TTL_MS - 1000)?;
    assert!(has(&mut cluster, "k99")?);
    cluster.wait(2000)?;
    assert!(!has(&mut cluster, "k99")?);
    cluster.heal();
    cluster.finish()
}

#[test]
fn writes_resume_after_all_clocks_were_wrong() -> Result<(), Violation> {
    for error_ms in [WEEK_MS, -WEEK_MS] {
        let mut plan = plan(3);
        plan.result_ttl_ms = 5000;
        let (mut cluster, _) = start(plan)?;
        let old = cluster.draw_put(LOCAL);
        assert!(cluster.ask(HOME, LOCAL, old.clone())?.is_ok());
        cluster.wait(6000)?;
        cluster.put(LOCAL)?;

        // Moves write to the directory, with IDs that carry the wrong time and are then forgotten.
        cluster.jump_time(error_ms)?;
        for node in [NodeId(1), NodeId(2), HOME] {
            cluster.wait(70_000)?;
            _ = cluster.try_put(HOME, LOCAL)?;
            cluster.start_move(LOCAL, node);
        }
        cluster.wait(3000)?;
        cluster.heal();
        cluster.accept_time(0)?;
        cluster.wait(3000)?;

        check_writes(&mut cluster, &[LOCAL, REGIONAL])?;
        let refusal = Err(Failure::Rejected(Rejection::RequestIdExpired));
        assert_eq!(cluster.ask(HOME, LOCAL, old)?, refusal);
        let put = put_expiring(&mut cluster, "k99");
        assert!(cluster.ask(HOME, LOCAL, put)?.is_ok());
        cluster.wait(TTL_MS + 1000)?;
        assert!(!has(&mut cluster, "k99")?, "a time to live counts from the corrected time");
        // It settles only once the directory has taken the news.
        cluster.move_to(LOCAL, NodeId(9))?;
        cluster.finish()?;
    }
    Ok(())
}

#[test]
fn a_zone_with_no_agreed_time_forgets_no_result() -> Result<(), Violation> {
    let (mut cluster, zone) = start(plan(3))?;
    let paid = cluster.draw_put(LOCAL);
    let first = cluster.ask(HOME, LOCAL, paid.clone())?;
    cluster.inflict(Harm::ClockJump(WEEK_MS).on(zone));
    cluster.isolate(zone);
    restart_cut_off(&mut cluster, zone)?;
    // A write that comes without an ID gets one from the zone's own clocks.
    let Operation::Write { id, body } = cluster.draw_put(LOCAL) else { unreachable!() };
    let id = RequestId::new(id.issued_ms() + WEEK_MS as u64, id.0);
    assert!(cluster.ask(HOME, LOCAL, Operation::Write { id, body })?.is_ok());
    assert_eq!(cluster.ask(HOME, LOCAL, paid)?, first, "a retry gets the first result");
    cluster.heal();
    cluster.finish()
}

/// An hour stands for any lead, so that the story need not last a week.
#[test]
fn names_can_be_created_when_the_true_time_reaches_that_of_clocks_that_were_ahead()
-> Result<(), Violation> {
    const AHEAD_MS: u64 = 3_600_000;
    const NAMES: usize = 60;
    let mut cluster = Cluster::start(Plan::calm([3, 3, 1], &[Tolerance::LOCAL; 2 * NAMES]))?;
    let began = cluster.now_ms();
    cluster.jump_time(AHEAD_MS as i64)?;
    for name in 0..NAMES {
        cluster.wait(10_000)?;
        assert!(cluster.try_put(HOME, name)?.is_ok());
    }
    cluster.heal();
    cluster.accept_time(0)?;
    cluster.wait(began + AHEAD_MS + 60_000 - cluster.now_ms())?;
    for name in NAMES..2 * NAMES {
        let answer = cluster.try_put(HOME, name)?;
        assert!(answer.is_ok(), "{answer:?}");
        cluster.wait(2000)?;
    }
    Ok(())
}

fn changes_after(cluster: &mut Cluster, after: Version) -> Result<(usize, Version), Violation> {
    match cluster.ask(HOME, LOCAL, Operation::Changes { after, prefix: "".into() })? {
        Ok(Answer::Changes(it)) => Ok((it.changes.len(), it.through)),
        other => panic!("{other:?}"),
    }
}

fn check_watcher(
    jump: impl Fn(&mut Cluster, Nodes) -> Result<(), Violation>,
) -> Result<(), Violation> {
    check_watcher_in(3, jump)
}

/// The changes are large enough to be dropped one by one.
fn check_watcher_in(
    zones: usize,
    jump: impl Fn(&mut Cluster, Nodes) -> Result<(), Violation>,
) -> Result<(), Violation> {
    let (mut cluster, zone) = start(Plan::calm([zones, 3, 1], &[Tolerance::LOCAL; 2]))?;
    let write = |cluster: &mut Cluster| {
        let put = Action::Put { key: "k99".into(), value: vec![b'.'; 20_000].into(), ttl_ms: None };
        let put = Write::Transaction(Transaction { conditions: vec![], actions: vec![put] });
        let put = cluster.identify(&put);
        cluster.ask(HOME, LOCAL, put).map(|answer| assert!(answer.is_ok(), "{answer:?}"))
    };
    zone.iter().try_for_each(|node| cluster.await_checkpoint(node))?;
    let (_, mark) = changes_after(&mut cluster, Operation::FROM_NOW)?;
    write(&mut cluster)?;
    jump(&mut cluster, zone)?;
    write(&mut cluster)?;
    cluster.wait(240_000)?;
    write(&mut cluster)?;
    assert_eq!(changes_after(&mut cluster, mark)?.0, 3);
    Ok(())
}

#[test]
fn a_watcher_misses_nothing_when_the_time_jumps_ahead() -> Result<(), Violation> {
    check_watcher(|cluster, _| {
        cluster.jump_time(WEEK_MS)?;
        cluster.wait(15_000)
    })?;
    check_watcher(|cluster, _| {
        cluster.inflict(Harm::ClockJump(WEEK_MS).on(cluster.all()));
        restart(cluster, cluster.all())
    })
}

#[test]
fn a_watcher_misses_nothing_by_a_time_that_is_a_guess() -> Result<(), Violation> {
    check_watcher(|cluster, zone| {
        cluster.inflict(Harm::ClockJump(WEEK_MS).on(zone));
        cluster.isolate(zone);
        restart_cut_off(cluster, zone)
    })
}

/// The partition's own clock is as slow, since it has been idle. It may leave the zone that saw the guess.
#[test]
fn a_watcher_misses_nothing_when_slow_clocks_give_way_to_the_agreed_time() -> Result<(), Violation>
{
    check_watcher_after_slow_clocks(Level::NEWEST)
}

fn check_watcher_after_slow_clocks(level: Level) -> Result<(), Violation> {
    for leader in [HOME, NodeId(3)] {
        let mut plan = Plan::calm([3, 3, 1], &[Tolerance::LOCAL; 2]);
        plan.settings.limits.level = level;
        let (mut cluster, zone) = start(plan)?;
        cluster.wait(600_000)?;
        cluster.log_time();
        cluster.wait(100)?;
        cluster.inflict(Harm::ClockJump(-WEEK_MS).on(zone));
        cluster.isolate(zone);
        restart_cut_off(&mut cluster, zone)?;
        let watch = |cluster: &mut Cluster, after| {
            cluster.ask(HOME, LOCAL, Operation::Changes { after, prefix: "".into() })
        };
        let Ok(Answer::Changes(mark)) = watch(&mut cluster, Operation::FROM_NOW)? else { panic!() };
        assert!(cluster.try_put(HOME, LOCAL)?.is_ok());
        cluster.heal();
        cluster.wait(5000)?;
        cluster.move_to(LOCAL, leader)?;
        assert!(cluster.try_put(leader, LOCAL)?.is_ok());
        match watch(&mut cluster, mark.through)? {
            Ok(Answer::Changes(told)) => assert_eq!(told.changes.len(), 2),
            other => panic!("{other:?}"),
        }
    }
    Ok(())
}

/// The zone's disks have the new time by then, so they show no jump.
fn check_watcher_after_jump(
    zones: usize,
    then: impl Fn(&mut Cluster, Nodes) -> Result<(), Violation>,
) -> Result<(), Violation> {
    check_watcher_in(zones, |cluster, zone| {
        cluster.jump_time(WEEK_MS)?;
        cluster.wait(15_000)?;
        zone.iter().try_for_each(|node| cluster.await_checkpoint(node))?;
        then(cluster, zone)
    })
}

#[test]
fn a_watcher_misses_nothing_when_its_leader_restarts_after_a_jump() -> Result<(), Violation> {
    check_watcher_after_jump(3, restart)
}

#[test]
fn a_watcher_misses_nothing_when_all_nodes_restart_after_a_jump() -> Result<(), Violation> {
    check_watcher_after_jump(1, restart)
}

#[test]
fn a_watcher_misses_nothing_when_its_leader_has_a_new_disk_after_a_jump() -> Result<(), Violation> {
    check_watcher_after_jump(3, |cluster, _| {
        cluster.wipe(HOME);
        cluster.wait(10_000)?;
        cluster.start_move(LOCAL, HOME);
        cluster.await_leader(LOCAL, HOME.into()).map(drop)
    })
}

/// Whether a key is there `wait_ms` after its zone restarts, with the only other zone drained and switched off.
fn is_kept_beside_a_drained_zone(error_ms: i64, wait_ms: u64) -> Result<bool, Violation> {
    let mut cluster = restarted_beside_a_drained_zone(error_ms)?;
    cluster.wait(wait_ms)?;
    has(&mut cluster, "k99")
}

fn restarted_beside_a_drained_zone(error_ms: i64) -> Result<Cluster, Violation> {
    let mut cluster = Cluster::start(Plan::calm([2, 3, 1], &[Tolerance::LOCAL]))?;
    cluster.put(LOCAL)?;
    cluster.move_to(LOCAL, HOME)?;
    let (zone, drained) = (cluster.zone(ZoneId(0)), cluster.zone(ZoneId(1)));
    drained.iter().try_for_each(|node| cluster.drain(node))?;
    cluster.wait(20_000)?;
    let put = put_expiring(&mut cluster, "k99");
    assert!(cluster.ask(HOME, LOCAL, put)?.is_ok());
    cluster.inflict(Harm::Kill.on(drained));
    cluster.inflict(Harm::ClockJump(error_ms).on(zone));
    restart_cut_off(&mut cluster, zone).map(|()| cluster)
}

#[test]
fn a_zone_that_restarts_alone_expires_keys_once_an_operator_confirms_its_clocks()
-> Result<(), Violation> {
    for error_ms in [0, WEEK_MS] {
        let mut cluster = restarted_beside_a_drained_zone(error_ms)?;
        let put = put_expiring(&mut cluster, "k98");
        assert!(cluster.ask(HOME, LOCAL, put)?.is_ok());
        cluster.accept_time(0)?;
        // Only the provisional time to live needs an agreed time.
        for (wait_ms, are_kept) in [(TTL_MS / 3, [true; 2]), (TTL_MS, [error_ms != 0, false])] {
            cluster.wait(wait_ms)?;
            assert_eq!([has(&mut cluster, "k98")?, has(&mut cluster, "k99")?], are_kept);
        }
    }
    Ok(())
}

#[test]
fn a_fast_zone_that_restarts_beside_a_drained_one_expires_no_key() -> Result<(), Violation> {
    assert!(is_kept_beside_a_drained_zone(WEEK_MS, TTL_MS / 3)?, "the key expired early");
    Ok(())
}

#[test]
fn a_right_zone_that_restarts_beside_a_drained_one_expires_keys_unasked() {
    let is_kept = is_kept_beside_a_drained_zone(0, 2 * TTL_MS).expect("no rule is broken");
    assert!(!is_kept, "the key outlived its time");
}

/// The zone is off for 100 ms. A slow clock is the leader's alone.
#[test]
fn a_zone_that_restarts_cut_off_expires_by_the_time_that_it_has_counted() -> Result<(), Violation> {
    for error_ms in [0, WEEK_MS, -WEEK_MS] {
        let mut cluster = three_zones();
        let (zone, due_ms) = (cluster.zone(ZoneId(0)), cluster.now_ms() + TTL_MS);
        let put = put_expiring(&mut cluster, "k99");
        assert!(cluster.ask(HOME, LOCAL, put)?.is_ok());
        cluster.wait(TTL_MS / 3)?;
        cluster.log_time();
        cluster.wait(100)?;
        cluster.inflict(Harm::ClockJump(error_ms).on(if error_ms < 0 {
            HOME.into()
        } else {
            zone
        }));
        cluster.isolate(zone);
        restart_cut_off(&mut cluster, zone)?;
        let put = put_expiring(&mut cluster, "k98");
        assert!(cluster.ask(HOME, LOCAL, put)?.is_ok());
        cluster.wait(due_ms - 500 - cluster.now_ms())?;
        assert!(has(&mut cluster, "k99")?, "the key expired early");
        cluster.wait(5000)?;
        assert!(!has(&mut cluster, "k99")?, "the key outlived its time");

        cluster.wait(TTL_MS)?;
        cluster.heal();
        cluster.wait(TTL_MS / 2)?;
        assert!(has(&mut cluster, "k98")?, "a provisional time to live did not start again");
        cluster.wait(TTL_MS)?;
        assert!(!has(&mut cluster, "k98")?, "a provisional time to live did not end");
        cluster.finish()?;
    }
    Ok(())
}

/// One node is down while all clocks are corrected, and comes back with the wrong time on its disk.
#[test]
fn a_disk_and_a_clock_that_are_ahead_expire_no_key() -> Result<(), Violation> {
    for fast in [HOME, NodeId(2)] {
        check_key_beside_a_disk_that_is_ahead(fast.into(), 1, false)?;
        check_key_beside_a_disk_that_is_ahead(fast.into(), 1, true)?;
    }
    Ok(())
}

/// By the second restart, its mates have logged the time again.
#[test]
fn nor_does_that_disk_among_clocks_that_are_all_ahead() -> Result<(), Violation> {
    let zone = three_zones().zone(ZoneId(0));
    [1, 2]
        .into_iter()
        .try_for_each(|restarts| check_key_beside_a_disk_that_is_ahead(zone, restarts, true))
}

fn check_key_beside_a_disk_that_is_ahead(
    fast: Nodes,
    restarts: usize,
    logs_correction: bool,
) -> Result<(), Violation> {
    let mut cluster = three_zones();
    let zone = cluster.zone(ZoneId(0));
    cluster.jump_time(WEEK_MS)?;
    cluster.wait(15_000)?;
    cluster.await_checkpoint(NodeId(2))?;
    cluster.inflict_for(Harm::Kill.on(NodeId(2)), 15_100);
    cluster.jump_time(-WEEK_MS)?;
    cluster.wait(14_000)?;
    if logs_correction {
        cluster.log_time();
    }
    let put = put_expiring(&mut cluster, "k99");
    assert!(cluster.ask(HOME, LOCAL, put)?.is_ok());
    cluster.isolate(zone);
    cluster.inflict(Harm::ClockJump(WEEK_MS).on(fast));
    let put_at_ms = cluster.now_ms();
    for _ in 0..restarts {
        restart_cut_off(&mut cluster, zone)?;
        cluster.log_time();
        cluster.wait(100)?;
    }
    cluster.wait((put_at_ms + TTL_MS * 3 / 4).saturating_sub(cluster.now_ms()))?;
    let view = cluster.node(NodeId(1)).expect("it runs").view();
    let reached_ms = view.time().reached_ms(view.now());
    let right_ms = cluster.node(NodeId(8)).expect("it runs").view().agreed_ms();
    assert!(reached_ms > Some(right_ms + TTL_MS), "no disk is ahead");
    assert!(has(&mut cluster, "k99")?, "the key expired early");
    cluster.wait(TTL_MS / 4 + 3000)?;
    assert!(!has(&mut cluster, "k99")?, "the key outlived its time");
    Ok(())
}

fn three_zones() -> Cluster {
    start(Plan::calm([3, 3, 1], &[Tolerance::LOCAL; 2])).expect("no rule is broken").0
}

/// The same write from a client whose clock is wrong.
fn shifted(write: Operation, error_ms: i64) -> Operation {
    let Operation::Write { id, body } = write else { unreachable!() };
    let id = RequestId::new(id.issued_ms().saturating_add_signed(error_ms), id.0);
    Operation::Write { id, body }
}

fn count_refusing(cluster: &Cluster) -> usize {
    let nodes = cluster.all().iter().filter_map(|id| cluster.node(id));
    nodes.filter(|it| it.status().outliers.refused_jump.is_some()).count()
}

#[test]
fn a_key_lasts_its_time_while_most_zones_are_ahead() -> Result<(), Violation> {
    for restarted_zones in [&[][..], &[0], &[0, 1], &[1, 2]] {
        let mut cluster = three_zones();
        cluster.log_time();
        let put = put_expiring(&mut cluster, "k99");
        assert!(cluster.ask(HOME, LOCAL, put)?.is_ok());
        cluster.inflict(Harm::ClockJump(WEEK_MS).on(cluster.all() - cluster.zone(ZoneId(0))));
        let restarted = restarted_zones.iter().flat_map(|it| cluster.zone(ZoneId(*it)).iter());
        let restarted = Nodes::from_iter(restarted);
        restart(&mut cluster, restarted)?;
        cluster.wait(TTL_MS / 2)?;
        assert!(has(&mut cluster, "k99")?, "the key expired early");
        assert_eq!(count_refusing(&cluster), 9);
        check_writes(&mut cluster, &[LOCAL, REGIONAL])?;
        cluster.wait(TTL_MS / 2)?;
        assert!(!has(&mut cluster, "k99")?, "the key outlived its time");
        cluster.heal();
        cluster.wait(5000)?;
        assert_eq!(count_refusing(&cluster), 0);
        cluster.finish()?;
    }
    Ok(())
}

/// At first they have nobody to tell them that they were not off for a week.
#[test]
fn two_zones_that_started_with_fast_clocks_follow_the_one_that_kept_running()
-> Result<(), Violation> {
    let mut cluster = three_zones();
    cluster.log_time();
    let put = put_expiring(&mut cluster, "k99");
    assert!(cluster.ask(HOME, LOCAL, put)?.is_ok());
    let others = cluster.all() - cluster.zone(ZoneId(0));
    cluster.inflict_for(Harm::Pause.on(cluster.zone(ZoneId(0))), 20_000);
    cluster.inflict(Harm::ClockJump(WEEK_MS).on(others));
    cluster.inflict_for(Harm::Kill.on(others), 1000);
    cluster.wait(40_000)?;
    assert_eq!(count_refusing(&cluster), 9);
    assert!(has(&mut cluster, "k99")?, "the key expired early");
    Ok(())
}

#[test]
fn a_key_that_was_put_while_most_zones_were_behind_outlives_their_correction()
-> Result<(), Violation> {
    let mut cluster = three_zones();
    cluster.inflict(Harm::ClockJump(-WEEK_MS).on(cluster.all() - cluster.zone(ZoneId(0))));
    cluster.wait(15_000)?;
    let put = shifted(put_expiring(&mut cluster, "k99"), -WEEK_MS);
    let answer = cluster.ask(HOME, LOCAL, put)?;
    assert!(answer.is_ok(), "{answer:?}");
    cluster.heal();
    cluster.wait(TTL_MS / 2)?;
    assert!(has(&mut cluster, "k99")?, "the key expired early");
    Ok(())
}

mod known_issues {
    use super::*;

    #[test]
    #[should_panic(expected = "the key expired early")]
    fn a_key_lasts_its_time_in_a_zone_that_was_cut_off_while_slow_clocks_were_mended() {
        const SLOW_MS: i64 = 50_000;
        let mut cluster = three_zones();
        cluster.inflict(Harm::ClockJump(-SLOW_MS).on(cluster.all()));
        cluster.wait(15_000).unwrap();
        cluster.isolate(cluster.zone(ZoneId(0)));
        cluster.inflict(Harm::ClockJump(SLOW_MS).on(cluster.all()));
        cluster.wait(15_000).unwrap();
        let put = put_expiring(&mut cluster, "k99");
        cluster.ask(HOME, LOCAL, put).unwrap().unwrap();
        cluster.heal();
        cluster.wait(TTL_MS / 2).unwrap();
        assert!(has(&mut cluster, "k99").unwrap(), "the key expired early");
    }

    #[test]
    #[should_panic(expected = "keeps changes only after")]
    fn a_watcher_misses_nothing_after_slow_clocks_before_finalize() {
        check_watcher_after_slow_clocks(Level::FOURTH).unwrap();
    }

    #[test]
    #[should_panic(expected = "a timely ID gave Err(Rejected(RequestIdExpired))")]
    fn writes_go_on_while_the_true_time_passes_that_of_forgotten_ids() {
        const AHEAD_MS: u64 = 200_000;
        let mut plan = Plan::calm([3, 3, 1], &[Tolerance::LOCAL; 2]);
        plan.result_ttl_ms = 5000;
        let (mut cluster, _) = start(plan).unwrap();
        cluster.jump_time(AHEAD_MS as i64).unwrap();
        cluster.wait(15_000).unwrap();
        let began = cluster.now_ms();
        for _ in 0..20 {
            let put = shifted(cluster.draw_put(LOCAL), AHEAD_MS as i64);
            cluster.ask(HOME, LOCAL, put).unwrap().unwrap();
            cluster.wait(4000).unwrap();
        }
        cluster.heal();
        cluster.accept_time(0).unwrap();
        cluster.wait(15_000).unwrap();
        check_writes(&mut cluster, &[LOCAL]).unwrap();
        cluster.wait(began + AHEAD_MS + 10_000 - cluster.now_ms()).unwrap();
        let answer = cluster.try_put(HOME, LOCAL).unwrap();
        assert!(answer.is_ok(), "a timely ID gave {answer:?}");
    }
}
