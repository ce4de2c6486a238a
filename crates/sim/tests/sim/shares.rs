//! Players get only a share of the names and of the disks, and leave the rest to others.

use edgeward_node::shares::{Player, Shortage};
use edgeward_node::{Address, Answer, Failure, Operation, homes};
use edgeward_sim::{Cluster, Harm, Plan, Violation};
use edgeward_store::{Action, ActionResult, Condition, Test, Transaction, Version, Write, Written};
use edgeward_topology::{NodeId, Tolerance};

/// What each of the directory's 64 partitions gives one player.
const SHARE: usize = 16;

type Outcome = Result<Result<Answer, Failure>, Violation>;

fn start() -> Result<Cluster, Violation> {
    let mut plan = Plan::calm([2, 3, 1], &[Tolerance::LOCAL]);
    (plan.directory_partitions, plan.result_ttl_ms) = (64, 1500);
    plan.settings.placement.ample_room_mb = 4;
    let mut cluster = Cluster::start(plan)?;
    cluster.settle().map(|()| cluster)
}

/// Names that one partition of the directory lists.
fn names(cluster: &Cluster, count: usize) -> Vec<Address> {
    let catalog = cluster.node(NodeId(0)).expect("it runs").catalog();
    let name = |it| Address::new(cluster.address(0).keyspace().clone(), format!("m{it}").into());
    (0..).map(name).filter(|it| homes::number_of(it, catalog) == 0).take(count).collect()
}

fn write(cluster: &mut Cluster, who: Option<&str>, node: u16, at: &Address, it: &Write) -> Outcome {
    let write = cluster.identify(it);
    cluster.ask_as(who.map(Player::named), NodeId(node), at, write)
}

fn put(cluster: &mut Cluster, who: Option<&str>, node: u16, address: &Address) -> Outcome {
    let actions = vec![Action::Put { key: "k".into(), value: "v".into(), ttl_ms: None }];
    let put = Write::Transaction(Transaction { conditions: Vec::new(), actions });
    write(cluster, who, node, address, &put)
}

#[test]
fn a_transaction_that_only_reads_creates_no_name() -> Result<(), Violation> {
    let cluster = &mut start()?;
    let name = &names(cluster, 1)[0];
    let found = vec![ActionResult::Got(None)];
    for (test, failed_condition, results) in
        [(Test::Absent, None, found), (Test::Exists, Some(0), vec![])]
    {
        let conditions = vec![Condition { key: "k".into(), test }];
        let read = Transaction { conditions, actions: vec![Action::Get { key: "k".into() }] };
        let answer = Answer::Written(Written { version: Version(0), failed_condition, results });
        assert_eq!(write(cluster, None, 0, name, &Write::Transaction(read))?, Ok(answer));
    }
    let located = cluster.ask_as(None, NodeId(4), name, Operation::Locate)?;
    assert_eq!(located, Err(Failure::NoSuchPartition));
    Ok(())
}

#[test]
fn a_write_whose_condition_failed_on_a_new_name_never_applies_later() -> Result<(), Violation> {
    let cluster = &mut start()?;
    let name = &names(cluster, 1)[0];
    let conditions = vec![Condition { key: "k".into(), test: Test::Exists }];
    let actions = vec![Action::Delete { key: "k".into() }];
    let delete = cluster.identify(&Write::Transaction(Transaction { conditions, actions }));
    let first = cluster.ask_as(None, NodeId(0), name, delete.clone())?;
    assert!(matches!(&first, Ok(Answer::Written(it)) if it.failed_condition == Some(0)));
    put(cluster, None, 0, name)?.expect("nothing is amiss");
    assert_eq!(cluster.ask_as(None, NodeId(1), name, delete)?, first);
    Ok(())
}

#[test]
fn a_player_has_one_share_of_names_whichever_nodes_it_asks() -> Result<(), Violation> {
    let (cluster, eve) = (&mut start()?, Some("eve"));
    let (names, refused) =
        (names(cluster, SHARE + 40), Err(Failure::NoName(Shortage::ChosenNames)));
    let (own, others) = names.split_at(SHARE);
    for (name, node) in own.iter().zip((0..6).cycle()) {
        put(cluster, eve, node, name)?.expect("it is within its share");
    }
    // A deleted name keeps its entry, so it still counts, and using it again costs nothing.
    write(cluster, eve, 0, &own[0], &Write::DeletePartition)?.expect("nothing is amiss");
    cluster.wait(60_000)?;
    assert_eq!(
        cluster.ask_as(None, NodeId(0), &own[0], Operation::Locate)?,
        Err(Failure::NoSuchPartition)
    );
    cluster.inflict(Harm::Kill.on(cluster.all()));
    cluster.heal();
    cluster.wait(10_000)?;
    cluster.settle()?;
    for node in 0..6 {
        assert_eq!(put(cluster, eve, node, &others[0])?, refused);
    }
    let site = cluster.node(NodeId(0)).expect("it runs").catalog().topology.sites()[0].name.clone();
    for node in [NodeId(0), NodeId(5)] {
        let create = Operation::Create { site: site.clone() };
        assert_eq!(cluster.ask_as(eve.map(Player::named), node, &others[0], create)?, refused);
    }
    put(cluster, eve, 0, &own[0])?.expect("it has paid for this one");

    // A watch changes which conditions a creation has.
    let watch = Operation::Changes { after: Version(u64::MAX), prefix: Default::default() };
    cluster.ask_as(None, NodeId(0), &others[0], watch)?.expect("nothing is amiss");
    for node in [0, 1] {
        assert_eq!(put(cluster, eve, node, &others[0])?, refused);
    }
    put(cluster, Some("ada"), 1, &others[0])?.expect("she has a share of her own");
    put(cluster, eve, 0, &others[0])?.expect("it exists now");
    for name in &others[1..] {
        put(cluster, None, 0, name)?.expect("a server has no share to use up");
    }
    Ok(())
}

#[test]
fn players_leave_the_last_of_the_disks_to_servers() -> Result<(), Violation> {
    let (cluster, eve) = (&mut start()?, Some("eve"));
    let names = names(cluster, 2);
    put(cluster, eve, 0, &names[0])?.expect("there is room");
    cluster.inflict(Harm::NearReserve.on(cluster.all()));
    cluster.wait(5000)?;
    assert_eq!(put(cluster, eve, 0, &names[0])?, Err(Failure::NoRoom));
    for name in &names {
        put(cluster, None, 0, name)?.expect("the rest is for servers");
    }
    write(cluster, eve, 0, &names[0], &Write::DeletePartition)?.expect("it may free room");
    Ok(())
}

fn hoard(key: &'static str, bytes: usize) -> Write {
    let put = Action::Put { key: key.into(), value: vec![0; bytes].into(), ttl_ms: None };
    Write::Transaction(Transaction { conditions: Vec::new(), actions: vec![put] })
}

#[test]
fn a_player_who_fills_the_disks_is_refused_before_the_other_players() -> Result<(), Violation> {
    let (cluster, eve) = (&mut start()?, Some("eve"));
    let names = names(cluster, 9);
    put(cluster, Some("ada"), 0, &names[0])?.expect("there is room");
    for name in &names[1..] {
        write(cluster, eve, 0, name, &hoard("k", 1 << 20))?.expect("there is room");
    }
    cluster.inflict(Harm::Filling.on(cluster.all()));
    cluster.wait(5000)?;
    for name in &names[1..] {
        assert_eq!(write(cluster, eve, 0, name, &hoard("k", 1 << 20))?, Err(Failure::NoRoom));
    }
    put(cluster, Some("ada"), 0, &names[0])?.expect("she has stored two bytes");
    Ok(())
}

#[test]
fn on_disks_that_are_filling_only_small_partitions_take_more_from_players() -> Result<(), Violation>
{
    // The disks have 1,024 MiB, which allows partitions of 32 KiB, 4 KiB and 512 bytes.
    [(1025, 20_000), (1400, 2500), (2048, 300)].into_iter().try_for_each(check_small_partitions)
}

/// A partition takes `bytes` from a player once, and not twice.
fn check_small_partitions((ample_room_mb, bytes): (u32, usize)) -> Result<(), Violation> {
    let mut plan = Plan::calm([2, 3, 1], &[Tolerance::LOCAL]);
    plan.settings.placement.ample_room_mb = ample_room_mb;
    let (cluster, eve) = (&mut Cluster::start(plan)?, Some("eve"));
    cluster.settle()?;
    let names = names(cluster, 3);
    assert_eq!(write(cluster, eve, 0, &names[1], &hoard("a", 1 << 20))?, Err(Failure::NoRoom));
    write(cluster, eve, 0, &names[2], &hoard("a", bytes))?.expect("it is small");
    assert_eq!(write(cluster, eve, 1, &names[2], &hoard("b", bytes))?, Err(Failure::NoRoom));
    put(cluster, Some("ada"), 0, &names[0])?.expect("she stores two bytes");
    write(cluster, None, 0, &names[2], &hoard("b", 1 << 20))?.expect("it is a server's");
    write(cluster, eve, 0, &names[2], &Write::DeletePartition)?.expect("it may free room");
    Ok(())
}

#[test]
fn nodes_that_have_all_the_replicas_that_fit_in_memory_get_no_new_ones() -> Result<(), Violation> {
    let mut plan = Plan::calm([1, 3, 1], &[Tolerance::LOCAL]);
    plan.settings.placement.max_replicas = 20;
    let cluster = &mut Cluster::start(plan)?;
    cluster.settle()?;
    let (names, mut outcomes) = (names(cluster, 21), Vec::new());
    for name in &names {
        outcomes.push(put(cluster, None, 0, name)?);
        cluster.wait(1000)?;
    }
    assert!(outcomes[..10].iter().all(Result::is_ok));
    let last = &outcomes[20];
    assert!(matches!(last, Err(Failure::NotPlaced(why)) if why.contains("memory")), "{last:?}");
    put(cluster, None, 1, &names[0])?.expect("it exists");
    Ok(())
}

#[test]
#[should_panic(expected = "the retry read afresh")]
fn open_bug_the_retry_of_a_transaction_that_read_a_name_with_no_partition_gets_its_first_result() {
    let cluster = &mut start().unwrap();
    let name = &names(cluster, 1)[0];
    let actions = vec![Action::Get { key: "k".into() }];
    let read =
        cluster.identify(&Write::Transaction(Transaction { conditions: Vec::new(), actions }));
    let first = cluster.ask_as(None, NodeId(0), name, read.clone()).unwrap().unwrap();
    put(cluster, None, 0, name).unwrap().unwrap();
    let second = cluster.ask_as(None, NodeId(0), name, read).unwrap().unwrap();
    assert_eq!(first, second, "the retry read afresh");
}

#[test]
fn moves_give_no_node_more_replicas_than_fit_in_memory() -> Result<(), Violation> {
    const MOST: usize = 20;
    let mut plan = Plan::calm([2, 3, 1], &[Tolerance::LOCAL; MOST + 2]);
    (plan.settings.placement.max_replicas, plan.settings.placement.follow) = (MOST as u32, false);
    let (mut cluster, all) = (Cluster::start(plan)?, 0..MOST + 2);
    cluster.settle()?;
    for (partition, node) in all.clone().zip([0, 3].map(NodeId).into_iter().cycle()) {
        cluster.try_put(node, partition)?.expect("each zone has room for half");
    }
    for partition in all.clone() {
        cluster.start_move(partition, NodeId(0));
        cluster.wait(2000)?;
    }
    let held = all.filter(|it| cluster.holders(*it).contains(NodeId(0))).count();
    assert!((MOST - 4..=MOST).contains(&held), "{held} replicas");
    Ok(())
}

/// With a reserve of 1 MiB, the disks have 1 MiB left for players.
#[test]
fn a_crowd_with_small_partitions_leaves_room_for_a_modest_player() {
    let cluster = &mut start().unwrap();
    let (names, mut stored) = (names(cluster, 61), 0);
    put(cluster, Some("ada"), 0, &names[0]).unwrap().expect("there is room");
    cluster.inflict(Harm::Filling.on(cluster.all()));
    cluster.wait(5000).unwrap();
    for (name, who) in names[1..].iter().zip(["a", "b", "c", "d"].into_iter().cycle()) {
        if write(cluster, Some(who), 0, name, &hoard("k", 20_000)).unwrap().is_ok() {
            stored += 20_000;
        }
    }
    if stored > 1 << 20 {
        cluster.inflict(Harm::NearReserve.on(cluster.all()));
    }
    cluster.wait(5000).unwrap();
    put(cluster, Some("ada"), 0, &names[0]).unwrap().expect("she has stored two bytes");
}
