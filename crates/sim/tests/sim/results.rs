//! Transactions that read large values, whose results every replica must remember.

use bytes::Bytes;
use edgeward_node::{Address, Answer, Failure, Operation, Phase};
use edgeward_sim::{Cluster, Harm, Plan, Violation};
use edgeward_store::limits::MAX_STEPS;
use edgeward_store::{Action, Body, Rejection, RequestId, Transaction, Write};
use edgeward_topology::{NodeId, Tolerance, ZoneId};

const LEADER: NodeId = NodeId(0);
const RESULT_TTL_MS: u64 = 20_000;
const MIB: u64 = 1 << 20;
const KEY: Bytes = Bytes::from_static(b"k00");

/// Each partition is led by [`LEADER`], and has one value of 1 MiB.
fn with_large_values(partitions: usize) -> Result<Cluster, Violation> {
    with_large_values_in(1, partitions)
}

fn with_large_values_in(zones: usize, partitions: usize) -> Result<Cluster, Violation> {
    let mut plan = Plan::calm([zones, 3, 1], &vec![Tolerance::LOCAL; partitions]);
    (plan.result_ttl_ms, plan.settings.placement.follow) = (RESULT_TTL_MS, false);
    (plan.settings.cache_bytes, plan.settings.checkpoint_bytes) = (1 << 30, 128 << 20);
    let mut cluster = Cluster::start(plan)?;
    for partition in 0..partitions {
        cluster.put(partition)?;
        cluster.move_to(partition, LEADER)?;
        let put = Action::Put { key: KEY, value: vec![b'.'; MIB as usize].into(), ttl_ms: None };
        let put = transaction(&mut cluster, put);
        cluster.ask(LEADER, partition, put)?.expect("the cluster is calm");
    }
    Ok(cluster)
}

fn transaction(cluster: &mut Cluster, action: Action) -> Operation {
    let Operation::Write { id, .. } = cluster.draw_put(0) else { unreachable!("a put is a write") };
    let write = Write::Transaction(Transaction { conditions: vec![], actions: vec![action] });
    Operation::Write { id, body: Body::encode(&write).expect("it is within the limits") }
}

fn start_reading(cluster: &mut Cluster, partition: usize, times: usize) {
    for _ in 0..times {
        let get = transaction(cluster, Action::Get { key: KEY });
        cluster.start_asking(LEADER, partition, get);
    }
}

fn result_bytes(cluster: &mut Cluster, partition: usize) -> Result<u64, Violation> {
    match cluster.ask(LEADER, partition, Operation::Locate)? {
        Ok(Answer::Located(location)) => Ok(location.result_bytes),
        other => panic!("locating it gave {other:?}"),
    }
}

#[test]
fn large_results_leave_memory_at_once_and_an_idle_partition_when_they_expire()
-> Result<(), Violation> {
    let mut cluster = with_large_values(1)?;
    cluster.share_result_time()?;
    start_reading(&mut cluster, 0, 24);
    cluster.wait(500)?;
    assert_eq!(result_bytes(&mut cluster, 0)? / MIB, 24);
    let cached = cluster.node(LEADER).expect("it runs").status().stats.memory.cached_bytes;
    assert!(cached < 16 * MIB, "{cached} bytes are in memory");
    // The next leader must know of the results too.
    cluster.inflict_for(Harm::PowerCut.on(LEADER), 5000);
    cluster.wait(RESULT_TTL_MS + 1000)?;
    assert_eq!(result_bytes(&mut cluster, 0)? / MIB, 0);
    cluster.finish()
}

#[test]
fn small_results_whose_ids_all_have_one_time_are_forgotten_once_they_are_many()
-> Result<(), Violation> {
    let mut cluster = with_large_values(1)?;
    cluster.share_result_time()?;
    let Operation::Write { id: first, .. } = cluster.draw_put(0) else {
        unreachable!("it is a put")
    };
    // Each result is 12 bytes, and none comes from a get.
    let actions = vec![Action::Max { key: "k01".into(), value: i64::MAX }; MAX_STEPS];
    let body = Body::encode(&Write::Transaction(Transaction { conditions: vec![], actions }));
    let body = body.expect("it is within the limits");
    // The checker tells IDs apart by their numbers alone, and the cluster has drawn the low ones.
    let write = |number: u128| Operation::Write {
        id: RequestId::new(first.issued_ms(), (1 << 32) + number),
        body: body.clone(),
    };
    for hundred in 0..20 {
        (0..100).for_each(|it| cluster.start_asking(LEADER, 0, write(hundred * 100 + it)));
        cluster.wait(200)?;
    }
    assert!(result_bytes(&mut cluster, 0)? > 4 * MIB);
    cluster.wait(RESULT_TTL_MS)?;
    assert_eq!(result_bytes(&mut cluster, 0)? / MIB, 0);
    let late = cluster.ask(LEADER, 0, write(1 << 20))?;
    assert_eq!(late, Err(Failure::Rejected(Rejection::RequestIdExpired)));
    cluster.finish()
}

#[test]
fn a_burst_over_many_partitions_is_refused_before_it_is_proposed() -> Result<(), Violation> {
    let mut cluster = with_large_values(8)?;
    // Nothing commits meanwhile, and the leader has the time for all of them.
    cluster.inflict_for(Harm::StalledDisk.on(cluster.all()), 1000);
    for partition in (0..8).cycle().take(8 * 24) {
        start_reading(&mut cluster, partition, 1);
        cluster.wait(5)?;
    }
    cluster.wait(2000)?;
    let total: Result<u64, _> = (0..8).map(|it| result_bytes(&mut cluster, it)).sum();
    assert!((64..=128).contains(&(total? / MIB)));
    let get = transaction(&mut cluster, Action::Get { key: KEY });
    assert!(cluster.ask(LEADER, 7, get)?.is_ok(), "the reservations were not released");
    cluster.finish()
}

#[test]
fn a_burst_is_given_no_more_results_than_take_a_short_turn() -> Result<(), Violation> {
    let mut cluster = with_large_values(8)?;
    (0..8).for_each(|partition| start_reading(&mut cluster, partition, 24));
    cluster.wait(2000)?;
    let total: Result<u64, _> = (0..8).map(|it| result_bytes(&mut cluster, it)).sum();
    assert!((16..=32).contains(&(total? / MIB)));
    cluster.finish()
}

#[test]
fn a_burst_of_saves_that_read_many_small_values_is_served_whole() -> Result<(), Violation> {
    let mut cluster = with_large_values(1)?;
    // The history knows only the plan's own partitions, and none of these writes.
    let address = Address::new(cluster.address(0).keyspace().clone(), "saves".into());
    let (first, mut calls) = (
        transaction(&mut cluster, Action::Put { key: KEY, value: "v".into(), ttl_ms: None }),
        Vec::new(),
    );
    cluster.ask_as(None, LEADER, &address, first)?.expect("the cluster is calm");
    for _ in 0..48 {
        let Operation::Write { id, .. } = cluster.draw_put(0) else { unreachable!("it is a put") };
        let save =
            Action::Put { key: "k01".into(), value: vec![b'.'; 20_000].into(), ttl_ms: None };
        let gets = (0..50).map(|it| Action::Get { key: format!("item{it}").into() });
        let actions = gets.chain([save]).collect();
        let write = Write::Transaction(Transaction { conditions: vec![], actions });
        let body = Body::encode(&write).expect("it is within the limits");
        calls.push(cluster.begin_asking(None, LEADER, &address, Operation::Write { id, body }));
    }
    cluster.wait_until(|it| calls.iter().all(|call| it.answer_to(*call).is_some()))?;
    let served = calls.iter().filter(|it| matches!(cluster.answer_to(**it), Some(Ok(_))));
    assert_eq!(served.count(), calls.len());
    cluster.finish()
}

/// The leader's zone restarts while it is cut off, and so has no agreed time.
fn without_agreed_time(error_ms: i64, down_ms: u64) -> Result<Cluster, Violation> {
    let mut cluster = with_large_values_in(3, 1)?;
    let zone = cluster.zone(ZoneId(0));
    // A checkpoint holds the time, which a server also logs every 20 s.
    zone.iter().try_for_each(|node| cluster.await_checkpoint(node))?;
    cluster.inflict(Harm::ClockJump(error_ms).on(zone));
    cluster.isolate(zone);
    cluster.inflict_for(Harm::Kill.on(zone), down_ms);
    cluster.wait(down_ms)?;
    let serves = |it: &Cluster, id| it.node(id).is_some_and(|node| *node.phase() == Phase::Serving);
    cluster.wait_until(|cluster| zone.iter().all(|id| serves(cluster, id)))?;
    cluster.vouch(zone)?;
    cluster.wait(3000)?;
    Ok(cluster)
}

/// The budget holds over three times what is read in one result time.
#[test]
fn a_zone_with_no_agreed_time_goes_on_reading_in_transactions() -> Result<(), Violation> {
    for error_ms in [0, 604_800_000, -604_800_000] {
        let mut cluster = without_agreed_time(error_ms, 100)?;
        let mut sent = Vec::new();
        for second in 0..100_usize {
            let get = transaction(&mut cluster, Action::Get { key: KEY });
            let answer = cluster.ask(LEADER, 0, get.clone())?;
            assert!(answer.is_ok(), "after {second} s: {answer:?}");
            sent.push((get, answer));
            cluster.wait(1000)?;
        }
        let (get, first) = sent.swap_remove(85);
        assert!(cluster.ask(LEADER, 0, get)? == first, "it was forgotten within its time");
        let expired = Err(Failure::Rejected(Rejection::RequestIdExpired));
        assert!(cluster.ask(LEADER, 0, sent.swap_remove(0).0)? == expired);
        cluster.heal();
        cluster.finish()?;
    }
    Ok(())
}

#[test]
fn a_zone_with_no_agreed_time_forgets_large_results_that_no_write_follows() -> Result<(), Violation>
{
    let mut cluster = without_agreed_time(604_800_000, 100)?;
    // A random put could replace the large value.
    let put = Action::Put { key: "k01".into(), value: "small".into(), ttl_ms: None };
    let put = transaction(&mut cluster, put);
    assert!(cluster.ask(LEADER, 0, put)?.is_ok());
    start_reading(&mut cluster, 0, 24);
    cluster.wait(RESULT_TTL_MS - 1000)?;
    assert_eq!(result_bytes(&mut cluster, 0)? / MIB, 24);
    cluster.wait(RESULT_TTL_MS)?;
    assert_eq!(result_bytes(&mut cluster, 0)? / MIB, 0);
    cluster.heal();
    cluster.finish()
}

/// Reads a mebibyte every second, while another client writes with the ID that `stale` makes of a fresh one.
fn read_beside_stale_ids(
    cluster: &mut Cluster,
    stale: impl Fn(RequestId) -> RequestId,
) -> Result<(), Violation> {
    for _ in 0..100 {
        let write = transaction(cluster, Action::Delete { key: "k01".into() });
        let Operation::Write { id, body } = write else { unreachable!("it is a write") };
        _ = cluster.ask(LEADER, 0, Operation::Write { id: stale(id), body })?;
        let get = transaction(cluster, Action::Get { key: KEY });
        cluster.ask(LEADER, 0, get)?.expect("the budget holds what is read in a result time");
        cluster.wait(1000)?;
    }
    Ok(())
}

#[test]
fn an_expired_id_keeps_no_results_in_a_zone_with_no_agreed_time() -> Result<(), Violation> {
    let mut cluster = without_agreed_time(0, 100)?;
    let first = transaction(&mut cluster, Action::Get { key: KEY });
    let Operation::Write { id: expired, .. } = first else { unreachable!("it is a write") };
    assert!(cluster.ask(LEADER, 0, first.clone())?.is_ok());
    cluster.wait(2 * RESULT_TTL_MS)?;
    let later = transaction(&mut cluster, Action::Get { key: KEY });
    assert!(cluster.ask(LEADER, 0, later)?.is_ok());
    let refused = Err(Failure::Rejected(Rejection::RequestIdExpired));
    assert!(cluster.ask(LEADER, 0, first)? == refused);
    read_beside_stale_ids(&mut cluster, |id| RequestId::new(expired.issued_ms(), id.0))?;
    cluster.heal();
    cluster.finish()
}

mod known_issues {
    use super::*;

    #[test]
    #[should_panic(expected = "ResultsFull")]
    fn a_zone_with_no_agreed_time_goes_on_reading_beside_a_client_whose_clock_is_slow() {
        let mut cluster = without_agreed_time(0, 100).unwrap();
        read_beside_stale_ids(&mut cluster, |id| RequestId::new(id.issued_ms() - 3_600_000, id.0))
            .unwrap();
    }

    #[test]
    #[should_panic(expected = "ResultsFull")]
    fn a_zone_that_was_down_for_long_and_is_cut_off_goes_on_reading_in_transactions() {
        let mut cluster = without_agreed_time(0, 120_000).unwrap();
        for _ in 0..100 {
            let get = transaction(&mut cluster, Action::Get { key: KEY });
            cluster.ask(LEADER, 0, get).unwrap().unwrap();
            cluster.wait(1000).unwrap();
        }
    }
}
