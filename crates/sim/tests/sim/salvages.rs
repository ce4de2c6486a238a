//! What damaged replicas give to a recovery, and that they stay out of its way.

use std::time::Duration;

use bytes::Bytes;
use edgeward_node::{Answer, Exported, Operation, Soundness};
use edgeward_sim::{Cluster, Harm, Plan, Violation};
use edgeward_store::Item;
use edgeward_topology::{NodeId, Tolerance, ZoneId};

use crate::damage::{NODES, saved, scan};

/// Node 0 has the last replica. Its values are in its leaves up to 8 KiB, or else in pages of their own.
fn alone(value_bytes: usize) -> Result<Cluster, Violation> {
    let mut cluster = saved()?;
    cluster.enlarge(0, value_bytes)?;
    cluster.put(0)?;
    NODES[1..].iter().for_each(|node| cluster.inflict(Harm::Kill.on(*node)));
    cluster.wait(8000)?;
    Ok(cluster)
}

fn own_copy(start: Bytes) -> Operation {
    Operation::Export { start, own_copy: true }
}

fn pages(cluster: &mut Cluster, ask: fn(Bytes) -> Operation) -> Result<Vec<Exported>, Violation> {
    let (mut pages, mut next) = (Vec::new(), Some(Bytes::new()));
    while let Some(start) = next {
        let Ok(Answer::Exported(it)) = cluster.ask(NODES[0], 0, ask(start))? else {
            panic!("bad pages left nothing to salvage")
        };
        next = it.page.next.clone();
        pages.push(*it);
    }
    Ok(pages)
}

fn items(pages: &[Exported]) -> Vec<Item> {
    pages.iter().flat_map(|it| it.page.items.clone()).collect()
}

#[test]
fn a_last_replica_with_damaged_pages_gives_what_it_can_still_read() {
    let mut cluster = saved().unwrap();
    NODES[1..].iter().for_each(|node| cluster.inflict(Harm::Kill.on(*node)));
    cluster.wait(2000).unwrap();
    let gives = |cluster: &mut Cluster, start: &'static [u8]| {
        let export = Operation::Export { start: start.into(), own_copy: true };
        cluster.ask(NODES[0], 0, export).unwrap().is_ok()
    };
    assert!(gives(&mut cluster, b""));
    cluster.rot(NODES[0], 0, false);
    gives(&mut cluster, b"");
    // No key comes after this one, and the head is sound.
    assert!(gives(&mut cluster, &[u8::MAX; 16]), "bad pages left nothing to salvage");
}

#[test]
fn each_key_of_a_damaged_replica_is_given_or_in_a_gap_and_no_page_passes_for_whole()
-> Result<(), Violation> {
    [7000, 9000].into_iter().try_for_each(check_each_page)
}

fn check_each_page(value_bytes: usize) -> Result<(), Violation> {
    let mut partial = 0;
    for place in 0..16 {
        let mut cluster = alone(value_bytes)?;
        let whole = items(&pages(&mut cluster, own_copy)?);
        cluster.wait(40_000)?;
        if !cluster.rot_page(NODES[0], 0, place) {
            break;
        }
        // The first reading may meet the damage halfway.
        pages(&mut cluster, own_copy)?;
        let pages = pages(&mut cluster, own_copy)?;
        let (given, fragments) =
            (items(&pages), pages.iter().filter_map(|it| it.fragment().cloned()));
        let gaps: Vec<_> = fragments.clone().flat_map(|it| it.gaps).collect();
        assert!(given == whole || fragments.clone().count() == pages.len());
        if fragments.clone().any(|it| it.unapplied > 0) {
            continue;
        }
        let is_in_gap = |key: &Bytes| {
            gaps.iter().any(|(start, end)| start <= key && end.as_ref().is_none_or(|end| key < end))
        };
        assert_eq!(given, Vec::from_iter(whole.iter().filter(|it| !is_in_gap(&it.key)).cloned()));
        partial += usize::from(!given.is_empty() && given != whole);
    }
    assert!(partial > 0, "no page cost only some of the keys");
    Ok(())
}

#[test]
fn a_replica_whose_head_is_damaged_gives_the_keys_and_the_bytes_of_its_pages()
-> Result<(), Violation> {
    let mut cluster = alone(7000)?;
    let whole = items(&pages(&mut cluster, own_copy)?);
    cluster.wait(40_000)?;
    cluster.rot(NODES[0], 0, true);
    let keys = pages(&mut cluster, own_copy)?;
    assert!(keys.iter().all(|it| it.fragment().unwrap().gaps == [(Bytes::new(), None)]));
    let (keys, pieces) =
        (items(&keys), items(&pages(&mut cluster, |start| Operation::ExportPieces { start })?));
    for item in whole {
        assert!(keys.iter().any(|it| it.key == item.key));
        let holds = |piece: &Item| piece.value.windows(item.value.len()).any(|it| it == item.value);
        assert!(pieces.iter().any(holds), "{:?} is in no piece", item.key);
    }
    Ok(())
}

#[test]
fn damaged_replicas_come_back_after_a_salvage_but_not_once_they_are_given_up()
-> Result<(), Violation> {
    for is_given_up in [false, true] {
        let mut cluster = saved()?;
        cluster.set_pages_mislaid(true);
        for _ in 0..5 {
            assert!(!scan(&mut cluster, NODES[0], 0)?);
            cluster.wait(1000)?;
        }
        cluster.set_pages_mislaid(false);
        let soundness =
            |cluster: &mut Cluster, node, operation| match cluster.ask(node, 0, operation) {
                Ok(Ok(Answer::Inspected(Some(it)))) => it.soundness,
                other => panic!("{other:?}"),
            };
        for node in NODES {
            if is_given_up {
                let first = soundness(&mut cluster, node, Operation::StopRetrying);
                assert_eq!(first, Soundness::Damaged, "that is not on the disk yet");
                cluster.wait(1000)?;
                assert_eq!(soundness(&mut cluster, node, Operation::Inspect), Soundness::GivenUp);
            } else {
                cluster.ask(node, 0, Operation::ExportPieces { start: "".into() })?.unwrap();
            }
        }
        cluster.wait(70_000)?;
        assert_eq!(scan(&mut cluster, NODES[0], 0)?, !is_given_up);
        cluster.inflict_for(Harm::PowerCut.on(cluster.all()), 100);
        cluster.wait(70_000)?;
        assert_eq!(scan(&mut cluster, NODES[0], 0)?, !is_given_up);
    }
    Ok(())
}

#[test]
fn a_former_member_keeps_its_copy_only_while_the_later_ones_are_out_of_reach()
-> Result<(), Violation> {
    for lost in [0, 2, 3] {
        let mut plan = Plan::calm([3, 4, 1], &[Tolerance::LOCAL]);
        plan.settings.placement.follow = false;
        plan.settings.placement.repair_after = Duration::from_secs(5);
        let (mut cluster, former) = (Cluster::start(plan)?, NODES[0]);
        cluster.put(0)?;
        cluster.move_to(0, former)?;
        cluster.settle()?;
        cluster.inflict(Harm::Kill.on(former));
        cluster.wait_until(|it| it.leader(0).is_some() && !it.members(0).contains(former))?;
        cluster.wait(3000)?;
        cluster.members(0).iter().take(lost).for_each(|node| cluster.wipe(node));
        for _ in 0..2 {
            cluster.inflict(Harm::Kill.on(former));
            cluster.heal();
            cluster.wait(30_000)?;
            cluster.ask(former, 0, Operation::Inquire)?.unwrap();
            cluster.wait(1000)?;
            assert_eq!(cluster.ask(former, 0, own_copy(Bytes::new()))?.is_ok(), lost > 1);
        }
    }
    Ok(())
}

#[test]
fn a_copy_that_is_left_behind_lasts_for_as_long_as_its_partitions_new_zone_is_dark()
-> Result<(), Violation> {
    let mut plan = Plan::calm([3, 3, 1], &[Tolerance::LOCAL]);
    plan.settings.placement.follow = false;
    let (mut cluster, former) = (Cluster::start(plan)?, NODES[2]);
    cluster.put(0)?;
    cluster.move_to(0, NODES[0])?;
    cluster.settle()?;
    cluster.isolate(former);
    cluster.move_to(0, NodeId(8))?;
    cluster.wait(3000)?;
    cluster.inflict(Harm::Kill.on(cluster.zone(ZoneId(2))));
    cluster.wait(3000)?;
    cluster.heal();
    cluster.inflict(Harm::Kill.on(cluster.zone(ZoneId(2))));
    cluster.wait(10_000)?;
    cluster.ask(former, 0, Operation::Inquire)?.unwrap();
    cluster.wait(20_000)?;
    let floor = cluster.replica(former, 0).unwrap().acceptor().intents().floor();
    assert!(floor.configuration.members().iter().any(|it| it.node == NodeId(8)));
    assert!(cluster.ask(former, 0, own_copy(Bytes::new()))?.is_ok());
    cluster.heal();
    cluster.wait_until(|it| !it.holders(0).contains(former))?;
    cluster.finish()
}

/// Its mates tell it of the move as it starts, when it has yet to miss anybody.
#[test]
fn a_former_member_keeps_its_copy_although_it_has_yet_to_find_the_later_ones_silent()
-> Result<(), Violation> {
    let mut plan = Plan::calm([4, 3, 1], &[Tolerance::LOCAL]);
    plan.settings.placement.follow = false;
    let (mut cluster, former) = (Cluster::start(plan)?, NODES[2]);
    cluster.put(0)?;
    cluster.move_to(0, NODES[0])?;
    cluster.settle()?;
    cluster.inflict(Harm::Kill.on(former));
    cluster.move_to(0, NodeId(11))?;
    cluster.wait(3000)?;
    cluster.heal();
    cluster.inflict(Harm::Kill.on(cluster.zone(ZoneId(3))));
    cluster.wait(30_000)?;
    let floor = cluster.replica(former, 0).unwrap().acceptor().intents().floor();
    assert!(floor.configuration.members().iter().any(|it| it.node == NodeId(11)));
    assert!(cluster.ask(former, 0, own_copy(Bytes::new()))?.is_ok());
    cluster.heal();
    cluster.wait_until(|it| !it.holders(0).contains(former))?;
    cluster.finish()
}
