//! Transactions that read large values, whose results every replica must remember.

use bytes::Bytes;
use edgeward_node::{Answer, Operation};
use edgeward_sim::{Cluster, Harm, Plan, Violation};
use edgeward_store::{Action, Body, Transaction, Write};
use edgeward_topology::{NodeId, Tolerance};

const LEADER: NodeId = NodeId(0);
const RESULT_TTL_MS: u64 = 20_000;
const MIB: u64 = 1 << 20;
const KEY: Bytes = Bytes::from_static(b"k00");

/// Each partition is led by [`LEADER`], and has one value of 1 MiB.
fn with_large_values(partitions: usize) -> Result<Cluster, Violation> {
    let mut plan = Plan::calm([1, 3, 1], &vec![Tolerance::LOCAL; partitions]);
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
fn a_burst_over_many_partitions_is_refused_before_it_is_proposed() -> Result<(), Violation> {
    let mut cluster = with_large_values(8)?;
    (0..8).for_each(|partition| start_reading(&mut cluster, partition, 24));
    cluster.wait(2000)?;
    let total: Result<u64, _> = (0..8).map(|it| result_bytes(&mut cluster, it)).sum();
    assert!((64..=128).contains(&(total? / MIB)));
    let get = transaction(&mut cluster, Action::Get { key: KEY });
    assert!(cluster.ask(LEADER, 7, get)?.is_ok(), "the reservations were not released");
    cluster.finish()
}
