//! Requests that come late for the drop of their keyspace.

use edgeward_node::{Address, Answer, Failure, Fate, IssuedName, Operation};
use edgeward_sim::{Cluster, Harm, Plan, Violation, Way};
use edgeward_store::{Action, Finding, Found, Read, Replaces, Restore, Transaction, Write};
use edgeward_topology::{NodeId, Tolerance, ZoneId};

const NODE: NodeId = NodeId(0);

fn start() -> Result<Cluster, Violation> {
    let mut cluster = Cluster::start(Plan::calm([3, 3, 3], &[Tolerance::LOCAL]))?;
    cluster.set_keyspace("game", Some(Tolerance::LOCAL))?;
    cluster.wait(1000).map(|()| cluster)
}

fn named(name: &str) -> Address {
    Address::new("game".into(), name.to_owned().into())
}

fn put() -> Write {
    let put = Action::Put { key: "gold".into(), value: "1".into(), ttl_ms: None };
    Write::Transaction(Transaction { conditions: vec![], actions: vec![put] })
}

fn restore(mark: u64, replaces: Replaces, is_last: bool) -> Write {
    let (number, items, provisional_ttls_ms, source, unsettled) = Default::default();
    let part = Restore {
        mark,
        number,
        replaces,
        is_last,
        items,
        provisional_ttls_ms,
        source,
        unsettled,
        terms: None,
    };
    Write::Restore(Box::new(part))
}

fn write(cluster: &mut Cluster, at: &Address, write: &Write) -> Result<(), Violation> {
    let write = cluster.identify(write);
    cluster.ask_as(None, NODE, at, write).map(|it| drop(it.expect("it is calm")))
}

fn has_gold(cluster: &mut Cluster, at: &Address) -> Result<Result<bool, Failure>, Violation> {
    let get = Operation::Read(Read::Get { key: "gold".into() });
    let answer = cluster.ask_as(None, NODE, at, get)?;
    Ok(answer.map(|it| matches!(it, Answer::Found(Found { finding: Finding::Item(Some(_)), .. }))))
}

#[test]
fn the_late_writes_of_a_drop_leave_a_later_keyspace_alone() -> Result<(), Violation> {
    let (mut cluster, [ada, half, absent]) = (start()?, ["ada", "half", "absent"].map(named));
    write(&mut cluster, &ada, &put())?;
    cluster.close_keyspace("game")?;
    cluster.write_for_drop(NodeId(3), &ada, &Write::DeletePartition)?.expect("it is in time");
    cluster.wait(140_000)?;
    assert_eq!(cluster.ask_as(None, NODE, &ada, Operation::Locate)?, Err(Failure::NoSuchPartition));
    cluster.set_keyspace("game", None)?;
    cluster.set_keyspace("game", Some(Tolerance::LOCAL))?;
    cluster.wait(1000)?;
    write(&mut cluster, &ada, &put())?;
    write(&mut cluster, &half, &restore(1, Replaces::Anything, false))?;

    let empty = restore(2, Replaces::Unfinished, true);
    for (at, late) in [(&ada, &Write::DeletePartition), (&half, &empty), (&absent, &empty)] {
        cluster.write_for_drop(NodeId(3), at, late)?.expect_err("it is too late");
    }
    assert_eq!(has_gold(&mut cluster, &ada)?, Ok(true));
    assert_eq!(has_gold(&mut cluster, &half)?.map_err(|it| it.fate()), Err(Fate::Retry));
    assert_eq!(
        cluster.ask_as(None, NODE, &absent, Operation::Locate)?,
        Err(Failure::NoSuchPartition)
    );
    Ok(())
}

#[test]
fn a_node_that_has_missed_a_close_begins_no_partition() -> Result<(), Violation> {
    let (mut cluster, deaf) = (start()?, NodeId(4));
    let topology = cluster.node(deaf).expect("it runs").catalog().topology.clone();
    let issue = |cluster: &mut Cluster| {
        let first @ Operation::Write { id, .. } = cluster.identify(&put()) else { unreachable!() };
        let zone = &topology.zone(ZoneId(1)).name;
        let name = IssuedName { prefix: b"match", zone, lifetime_ms: 600_000, id };
        (Address::new("game".into(), name.encode()), first)
    };
    let site = topology.site(topology.node(deaf).expect("it is listed").site).name.clone();
    let create = |name| (named(name), Operation::Create { site: site.clone() });
    // Its mate leads the registry, and it learns where that and the directory are.
    for (node, (at, call)) in
        [(NodeId(3), issue(&mut cluster)), (deaf, issue(&mut cluster)), (deaf, create("early"))]
    {
        cluster.ask_as(None, node, &at, call)?.expect("it is calm");
    }
    let others = cluster.all().iter().filter(|it| *it != deaf).collect();
    cluster.inflict(Harm::Pause.on(deaf));
    cluster.inflict(Harm::Cut(others, Way::In).on(deaf));
    cluster.close_keyspace("game")?;
    let knows = |it: &Cluster, node| it.node(node).is_some_and(|it| it.catalog().is_closed("game"));
    cluster.wait_until(|it| others.iter().all(|node| knows(it, node)))?;
    let late = [issue(&mut cluster), create("ada"), create("bob"), create("eve")];
    for (at, call) in late.clone() {
        cluster.begin_asking(None, deaf, &at, call);
    }
    cluster.wait(1)?;
    assert!(!knows(&cluster, deaf));
    cluster.heal();
    cluster.wait(5000)?;
    for (at, _) in &late {
        let found = cluster.ask_as(None, NODE, at, Operation::Locate)?;
        assert!(matches!(found, Err(Failure::NoSuchPartition | Failure::Finished)), "{at:?}");
    }
    Ok(())
}

/// So it is for disks that have gone back to before the drop.
#[test]
fn a_match_whose_edition_is_gone_ends_with_no_registry_to_ask() -> Result<(), Violation> {
    let mut cluster = start()?;
    let put = cluster.identify(&put());
    let Operation::Write { id, .. } = put else { unreachable!("it is a write") };
    let name = IssuedName { prefix: b"match", zone: "z0", lifetime_ms: 3_600_000, id }.encode();
    let game = Address::new("game".into(), name);
    assert!(cluster.ask_as(None, NODE, &game, put)?.is_ok());
    let copies = |cluster: &Cluster| {
        let replicas = cluster.all().iter().filter_map(|it| cluster.node(it)?.replica(game.id()));
        replicas.filter(|it| !it.acceptor().log().is_empty()).count()
    };
    cluster.wait(1000)?;
    assert_eq!(copies(&cluster), 3);
    cluster.end_edition("game")?;
    cluster.wait(20_000)?;
    assert_eq!(copies(&cluster), 0);
    Ok(())
}
