//! Nodes that are low on room refuse only the writes that grow the state.

use edgeward_node::{Address, Failure, Operation};
use edgeward_sim::{Cluster, Harm, Plan, Violation, Way};
use edgeward_store::{Action, Read, Transaction, Write};
use edgeward_topology::{NodeId, Tolerance, ZoneId};

fn written(shape: [usize; 3], tolerance: Tolerance) -> Result<(Cluster, NodeId), Violation> {
    let mut cluster = Cluster::start(Plan::calm(shape, &[tolerance]))?;
    cluster.fill(0, cluster.site_of(NodeId(0)))?;
    cluster.settle()?;
    Ok((cluster, NodeId(0)))
}

fn check_takes_only_reads_and_deletes(cluster: &mut Cluster) -> Result<(), Violation> {
    cluster.wait(5000)?;
    let node = NodeId(1);
    assert_eq!(cluster.try_put(node, 0)?, Err(Failure::NoRoom));
    let actions = vec![Action::Delete { key: "k01".into() }];
    let delete =
        cluster.identify(&Write::Transaction(Transaction { conditions: Vec::new(), actions }));
    for operation in [delete, Operation::Read(Read::Get { key: "k02".into() })] {
        assert!(cluster.ask(node, 0, operation)?.is_ok());
    }
    Ok(())
}

#[test]
fn a_zone_that_is_low_on_room_goes_on_with_reads_and_deletes() -> Result<(), Violation> {
    for harm in [Harm::InReserve, Harm::HalfReserve] {
        let (mut cluster, _) = written([1, 3, 1], Tolerance::LOCAL)?;
        cluster.inflict(harm.on(cluster.all()));
        check_takes_only_reads_and_deletes(&mut cluster)?;
        cluster.heal();
        cluster.finish()?;
    }
    Ok(())
}

#[test]
fn one_node_that_is_low_on_room_stops_no_write() -> Result<(), Violation> {
    let (mut cluster, leader) = written([1, 3, 1], Tolerance::LOCAL)?;
    cluster.inflict(Harm::InReserve.on(leader));
    cluster.wait(3000)?;
    assert!(cluster.try_put(leader, 0)?.is_ok());
    cluster.inflict(Harm::HalfReserve.on(leader));
    cluster.await_leader(0, cluster.all() - leader)?;
    cluster.put(0)?;
    // It has kept half of its reserve, and comes back now that the zone needs it.
    cluster.inflict(Harm::FullDisk.on(NodeId(2)));
    check_takes_only_reads_and_deletes(&mut cluster)?;
    cluster.heal();
    cluster.finish()
}

#[test]
fn a_node_that_was_replaced_for_want_of_room_comes_back_to_drop_its_replicas()
-> Result<(), Violation> {
    let (mut cluster, leader) = written([1, 4, 1], Tolerance::LOCAL)?;
    cluster.inflict(Harm::HalfReserve.on(leader));
    cluster.wait(90_000)?;
    assert!(!cluster.holders(0).contains(leader));
    cluster.heal();
    cluster.finish()
}

#[test]
fn a_partition_that_survives_a_zone_takes_writes_while_one_is_low() -> Result<(), Violation> {
    for zone in (0..3).map(ZoneId) {
        let (mut cluster, _) = written([3, 3, 1], Tolerance::REGIONAL)?;
        cluster.inflict(Harm::InReserve.on(cluster.zone(zone)));
        cluster.wait(3000)?;
        cluster.put(0)?;
        cluster.heal();
        cluster.finish()?;
    }
    Ok(())
}

/// A low node is offered a snapshot, and the next leader sends it the slots instead. It then counts as a copy,
/// which it would not be if it had dropped its old state to make room.
#[test]
fn a_low_node_that_was_offered_a_snapshot_is_a_whole_copy_when_a_drain_counts_on_it()
-> Result<(), Violation> {
    let mut plan = Plan::calm([1, 4, 1], &[Tolerance::LOCAL]);
    let settings = &mut plan.settings;
    (settings.placement.follow, settings.snapshot_bytes_per_second) = (false, 100_000);
    settings.limits.costly_snapshot_bytes = usize::MAX;
    let (mut cluster, first) = (Cluster::start(plan)?, NodeId(0));
    cluster.fill(0, cluster.site_of(first))?;
    cluster.enlarge(0, 30_000)?;
    cluster.settle()?;
    let members = cluster.members(0);
    let [next, low] = Vec::from_iter((members - first).iter())[..] else { panic!("it has three") };
    cluster.inflict(Harm::Cut(cluster.all(), Way::Both).on(low));
    cluster.enlarge(0, 30_000)?;
    // This makes the leader save, and so forget the slots.
    cluster.inflict(Harm::InReserve.on(first));
    cluster.await_checkpoint(first)?;
    cluster.heal();
    cluster.inflict(Harm::InReserve.on(low));
    cluster.wait(1000)?;
    let matched = |it: &Cluster, node| it.replica(node, 0).map(|it| it.acceptor().log().matched());
    assert!(matched(&cluster, low) < matched(&cluster, next), "the snapshot is slow");
    cluster.move_to(0, next)?;
    cluster.wait(100)?;
    assert_eq!(matched(&cluster, low), matched(&cluster, next), "it is sent the slots");
    cluster.heal();
    cluster.inflict(Harm::Kill.on(cluster.all() - members));
    cluster.drain(first)?;
    cluster.wait_until(|it| !it.holders(0).contains(first))?;
    cluster.wipe(next);
    cluster.heal();
    cluster.wait(20_000)?;
    cluster.put(0).expect("only one disk is lost");
    cluster.finish()
}

#[test]
fn a_full_zone_takes_a_transaction_whose_gets_are_small() -> Result<(), Violation> {
    let (mut cluster, node) = written([1, 3, 1], Tolerance::LOCAL)?;
    let address = Address::new(cluster.address(0).keyspace().clone(), "other".into());
    let transact = |cluster: &mut Cluster, actions| {
        let transaction = Transaction { conditions: Vec::new(), actions };
        let write = cluster.identify(&Write::Transaction(transaction));
        cluster.ask_as(None, node, &address, write)
    };
    let put = |(key, bytes): (&'static str, usize)| Action::Put {
        key: key.into(),
        value: vec![0; bytes].into(),
        ttl_ms: None,
    };
    let get = |key: &'static str| Action::Get { key: key.into() };
    transact(&mut cluster, [("k01", 200), ("k02", 50_000)].map(put).into())?.unwrap();
    cluster.inflict(Harm::InReserve.on(cluster.all()));
    // The idle partition leaves memory.
    cluster.wait(60_000)?;
    transact(&mut cluster, vec![get("k01")])?.expect("its result is small");
    assert_eq!(transact(&mut cluster, vec![get("k02")])?, Err(Failure::NoRoom));
    assert_eq!(transact(&mut cluster, vec![get("k01"); 50])?, Err(Failure::NoRoom));
    let take = vec![get("k01"), Action::Delete { key: "k01".into() }];
    transact(&mut cluster, take)?.expect("its result is small");
    Ok(())
}

#[test]
fn a_full_zone_gives_a_retry_its_first_answer() -> Result<(), Violation> {
    let (mut cluster, node) = written([1, 3, 1], Tolerance::LOCAL)?;
    let address = Address::new(cluster.address(0).keyspace().clone(), "other".into());
    let put = Action::Put { key: "k01".into(), value: "no number".into(), ttl_ms: None };
    let add = Action::Add { key: "k01".into(), delta: 1 };
    let [put, add, new] = [put.clone(), add, put].map(|action| {
        let transaction = Transaction { conditions: Vec::new(), actions: vec![action] };
        cluster.identify(&Write::Transaction(transaction))
    });
    let ask = |it: &mut Cluster, write: &Operation| it.ask_as(None, node, &address, write.clone());
    let first = [ask(&mut cluster, &put)?, ask(&mut cluster, &add)?];
    assert!(matches!(first, [Ok(_), Err(Failure::Rejected(_))]), "{first:?}");
    cluster.inflict(Harm::InReserve.on(cluster.all()));
    for _ in 0..2 {
        cluster.wait(3000)?;
        assert_eq!([ask(&mut cluster, &put)?, ask(&mut cluster, &add)?], first);
        assert_eq!(ask(&mut cluster, &new)?, Err(Failure::NoRoom));
        // The results leave memory.
        cluster.inflict_for(Harm::Kill.on(cluster.all()), 100);
        cluster.wait(3000)?;
    }
    Ok(())
}

#[test]
fn a_full_zone_takes_a_crowd_of_transactions_whose_keys_are_on_disk() -> Result<(), Violation> {
    let mut plan = Plan::calm([1, 3, 1], &[Tolerance::LOCAL]);
    plan.settings.cache_bytes = 0;
    let (mut cluster, node) = (Cluster::start(plan)?, NodeId(0));
    cluster.settle()?;
    let address = Address::new(cluster.address(0).keyspace().clone(), "other".into());
    let transaction = |actions| Write::Transaction(Transaction { conditions: Vec::new(), actions });
    let key = |batch: usize, number: usize| format!("k{batch}-{number}").into();
    for batch in 0..100 {
        let put =
            |it| Action::Put { key: key(batch, it), value: vec![0; 100].into(), ttl_ms: None };
        let write = cluster.identify(&transaction((0..250).map(put).collect()));
        cluster.ask_as(None, node, &address, write)?.expect("there is room");
    }
    cluster.inflict(Harm::InReserve.on(cluster.all()));
    cluster.wait(60_000)?;
    let calls = Vec::from_iter((0..100).map(|batch| {
        let take = vec![Action::Get { key: key(batch, 0) }, Action::Delete { key: key(batch, 0) }];
        let write = cluster.identify(&transaction(take));
        cluster.begin_asking(None, node, &address, write)
    }));
    cluster.wait_until(|it| calls.iter().all(|call| it.answer_to(*call).is_some()))?;
    for answer in calls.into_iter().map(|call| cluster.answer_to(call)) {
        assert!(matches!(answer, Some(Ok(_))), "{answer:?}");
    }
    Ok(())
}
