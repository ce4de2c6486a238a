//! Moves, with something going wrong at each step.

use std::num::NonZeroU64;

use edgeward_node::{Failure, Operation};
use edgeward_sim::{Ambush, Blow, Cluster, End, Harm, Plan, Players, Rare, Step, Violation, Way};
use edgeward_topology::{NodeId, Tolerance, ZoneId};

fn first_of(cluster: &Cluster, zone: u16) -> NodeId {
    cluster.zone(ZoneId(zone)).iter().next().expect("a zone has nodes")
}

/// Under load, moves a partition across the map with an ambush laid for each step in turn.
fn ambush_every_step(tolerance: Tolerance, blow: impl Fn(&Cluster) -> Blow) {
    for step in Step::OF_A_MOVE {
        let story = || {
            let mut cluster = Cluster::start(Plan::calm([4, 3, 1], &[tolerance]))?;
            cluster.put(0)?;
            cluster.move_to(0, first_of(&cluster, 0))?;
            cluster.settle()?;
            cluster.lay(Ambush { step, blow: blow(&cluster) });
            cluster.start_move(0, first_of(&cluster, 3));
            cluster.start_load();
            cluster.wait(4000)?;
            assert!(!cluster.is_ambush_waiting(), "{step:?} was never taken");
            cluster.heal();
            cluster.finish()
        };
        assert_eq!(story(), Ok(()), "at {step:?}");
    }
}

#[test]
fn either_end_may_be_killed_paused_cut_off_or_stalled_at_each_step() {
    for tolerance in [Tolerance::LOCAL, Tolerance::REGIONAL] {
        for end in [End::Sender, End::Receiver] {
            for harm in [Harm::PowerCut, Harm::Pause, Harm::StalledDisk] {
                ambush_every_step(tolerance, |_| Blow::Strike(end, harm, 2000));
            }
            let cut = |cluster: &Cluster| Harm::Cut(cluster.all(), Way::Both);
            ambush_every_step(tolerance, |cluster| Blow::Strike(end, cut(cluster), 2000));
        }
    }
}

#[test]
fn each_message_may_be_lost_late_or_repeated() {
    for tolerance in [Tolerance::LOCAL, Tolerance::REGIONAL] {
        for blow in [Blow::Lose, Blow::Delay(1500), Blow::Repeat(1500)] {
            ambush_every_step(tolerance, |_| blow);
        }
    }
}

#[test]
fn after_touring_24_zones_an_election_needs_only_the_present_ones() -> Result<(), Violation> {
    for tolerance in [Tolerance::LOCAL, Tolerance::REGIONAL] {
        let mut cluster = Cluster::start(Plan::calm([24, 3, 1], &[tolerance]))?;
        for zone in 0..24 {
            cluster.put(0)?;
            cluster.move_to(0, first_of(&cluster, zone))?;
        }
        cluster.settle()?;
        let (present, leader) = (cluster.members(0), cluster.leader(0).expect("it has settled"));
        assert_eq!(cluster.holders(0).len(), 3 * tolerance.data_groups());
        assert!((cluster.holders(0) - present).is_empty(), "the rest hold only tombstones");

        cluster.check_remains()?;

        cluster.isolate(cluster.all() - present);
        cluster.inflict(Harm::PowerCut.on(leader));
        cluster.put(0)?;
        assert!(
            cluster
                .leader(0)
                .is_some_and(|transferee| transferee != leader && present.contains(transferee))
        );

        cluster.heal();
        cluster.finish()?;
    }
    Ok(())
}

#[test]
fn a_move_copies_one_replica_and_the_rest_follow_once_it_has_stayed() -> Result<(), Violation> {
    for tolerance in [Tolerance::LOCAL, Tolerance::REGIONAL] {
        let mut cluster = Cluster::start(Plan::calm([3, 6, 1], &[tolerance]))?;
        let copysets = |first: u16| -> Vec<_> {
            let zones = 0..tolerance.groups() as u16;
            zones.flat_map(|zone| (first..first + 3).map(move |at| NodeId(6 * zone + at))).collect()
        };
        cluster.put(0)?;
        cluster.move_to(0, NodeId(0))?;
        cluster.wait(35_000)?;
        let before = cluster.members(0);
        assert_eq!(before.iter().collect::<Vec<_>>(), copysets(0));

        cluster.move_to(0, NodeId(3))?;
        cluster.wait(20_000)?;
        assert_eq!((cluster.members(0) - before).len(), 1);
        cluster.wait(15_000)?;
        assert_eq!(cluster.members(0).iter().collect::<Vec<_>>(), copysets(3));
        assert_eq!(cluster.leader(0), Some(NodeId(3)));
        cluster.finish()?;
    }
    Ok(())
}

/// The nearest other zone is 40 ms away, and the transferee's first commit must go there once.
#[test]
fn a_regional_move_to_a_member_takes_one_long_round_trip() -> Result<(), Violation> {
    for has_write_in_flight in [false, true] {
        let mut cluster = Cluster::start(Plan::calm([3, 3, 1], &[Tolerance::REGIONAL]))?;
        cluster.put(0)?;
        cluster.move_to(0, NodeId(0))?;
        cluster.settle()?;
        if has_write_in_flight {
            let put = cluster.draw_put(0);
            cluster.start_asking(NodeId(0), 0, put);
            cluster.wait(1)?;
        }
        cluster.start_move(0, NodeId(1));
        cluster.wait(60)?;
        assert_eq!(cluster.leader(0), Some(NodeId(1)));
        assert!(cluster.are_clients_idle(), "with a write in flight: {has_write_in_flight}");
        cluster.finish()?;
    }
    Ok(())
}

/// Partition 0 is `local`, and has settled in the first of three zones.
fn settled_at_home() -> Result<Cluster, Violation> {
    let mut cluster = Cluster::start(Plan::calm([3, 3, 1], &[Tolerance::LOCAL]))?;
    cluster.put(0)?;
    cluster.move_to(0, NodeId(0))?;
    cluster.settle()?;
    cluster.wait(5000)?;
    Ok(cluster)
}

/// The snapshot and the keepers each take 40 ms, and the handoff 20.
#[test]
fn a_far_move_waits_for_its_snapshot_and_its_keepers_at_once() -> Result<(), Violation> {
    let mut cluster = settled_at_home()?;
    let away = first_of(&cluster, 1);
    cluster.start_move(0, away);
    cluster.wait(80)?;
    assert_eq!(cluster.leader(0), Some(away));
    cluster.finish()
}

#[test]
fn an_early_hop_whose_snapshot_stalls_is_given_up_and_not_repeated() -> Result<(), Violation> {
    let mut cluster = settled_at_home()?;
    let (home, away) = (cluster.zone(ZoneId(0)), cluster.zone(ZoneId(1)));
    let live_intents =
        |it: &Cluster| it.replica(NodeId(0), 0).map(|it| it.acceptor().intents().live().count());
    cluster.inflict(Harm::StalledDisk.on(away));
    cluster.start_move(0, first_of(&cluster, 1));
    cluster.wait(500)?;
    assert_eq!((cluster.leader(0), live_intents(&cluster)), (Some(NodeId(0)), Some(2)));
    assert!(cluster.try_put(NodeId(0), 0)?.is_ok());
    cluster.wait(800)?;
    for _ in 0..10 {
        assert_eq!(live_intents(&cluster), Some(1));
        cluster.wait(200)?;
    }

    // So an election needs nothing of the zone that it was going to.
    cluster.inflict(Harm::PowerCut.on(away | NodeId(0)));
    cluster.put(0)?;
    assert!(cluster.leader(0).is_some_and(|it| home.contains(it)));
    cluster.heal();
    cluster.move_to(0, first_of(&cluster, 1))?;
    cluster.finish()
}

/// Nothing else would show that the zone is still there, and an intent in a dark zone blocks elections.
#[test]
fn a_move_to_a_zone_that_did_not_ask_is_not_declared_until_that_answers() -> Result<(), Violation> {
    let mut cluster = settled_at_home()?;
    cluster.inflict(Harm::PowerCut.on(cluster.zone(ZoneId(1))));
    cluster.start_asking(NodeId(0), 0, Operation::Move { site: "z1-s0".into(), id: None });
    cluster.wait(20)?;
    cluster.inflict(Harm::PowerCut.on(NodeId(0)));
    cluster.put(0)?;
    cluster.heal();
    cluster.finish()
}

/// Every node of the zone that they have left has a tombstone, which is as new as what its registrars were told.
#[test]
fn past_members_reach_a_partition_without_the_directory() -> Result<(), Violation> {
    const PARTITIONS: usize = 9;
    let mut plan = Plan::calm([3, 3, 1], &[Tolerance::LOCAL; PARTITIONS]);
    plan.settings.placement.follow = false;
    let mut cluster = Cluster::start(plan)?;
    for (partition, zone) in (0..PARTITIONS).flat_map(|it| [(it, 0), (it, 1)]) {
        cluster.put(partition)?;
        cluster.start_move(partition, first_of(&cluster, zone));
        cluster.wait(1000)?;
    }
    cluster.settle()?;
    for partition in 0..PARTITIONS {
        for node in cluster.zone(ZoneId(0)).iter() {
            let began_ms = cluster.now_ms();
            assert!(cluster.try_put(node, partition)?.is_ok());
            let took_ms = cluster.now_ms() - began_ms;
            assert!(took_ms < 70, "{took_ms} ms through {node}, for a round trip of 40");
        }
    }
    cluster.finish()
}

#[test]
fn a_repeated_move_or_pin_does_not_undo_a_later_one() -> Result<(), Violation> {
    let mut cluster = Cluster::start(Plan::calm([3, 3, 1], &[Tolerance::LOCAL]))?;
    cluster.put(0)?;
    let site = |zone: u16| format!("z{zone}-s0");
    let move_to = |zone, id| Operation::Move { site: site(zone), id: NonZeroU64::new(id) };
    let pin =
        |zone: Option<u16>, id| Operation::Pin { site: zone.map(site), id: NonZeroU64::new(id) };
    // Each step gives a request, whether it is overtaken, and the zone that leads afterwards.
    let steps = [
        (move_to(1, 1), false, 1),
        (move_to(1, 1), false, 1),
        (move_to(2, 2), false, 2),
        (move_to(1, 1), true, 2),
        (pin(Some(2), 3), false, 2),
        (move_to(2, 2), false, 2),
        (pin(None, 4), false, 2),
        (pin(Some(2), 3), true, 2),
        (move_to(1, 5), false, 1),
    ];
    for (operation, is_overtaken, zone) in steps {
        let answer = cluster.ask(first_of(&cluster, 0), 0, operation.clone())?;
        assert_eq!(answer.err(), is_overtaken.then_some(Failure::Overtaken), "{operation:?}");
        cluster.settle()?;
        assert_eq!(cluster.leader(0), Some(first_of(&cluster, zone)), "{operation:?}");
    }
    cluster.finish()
}

#[test]
fn recording_a_moves_id_costs_no_round_trip() -> Result<(), Violation> {
    let time_to_move = |id| {
        let mut cluster = Cluster::start(Plan::calm([3, 3, 1], &[Tolerance::REGIONAL]))?;
        cluster.put(0)?;
        cluster.move_to(0, NodeId(0))?;
        cluster.settle()?;
        let (began, site) = (cluster.now_ms(), "z0-s1".into());
        cluster.ask(NodeId(1), 0, Operation::Move { site, id })?.expect("nothing is wrong");
        Ok(cluster.now_ms() - began)
    };
    let (with, without) = (time_to_move(NonZeroU64::new(1))?, time_to_move(None)?);
    assert!(with <= without + 5, "{with} ms with an ID, and {without} ms without");
    Ok(())
}

/// The transferee has no room for all that is written during its snapshot, and the leader keeps less still.
#[test]
fn a_move_that_the_log_outruns_needs_no_election() -> Result<(), Violation> {
    let mut plan = Plan::calm([3, 3, 1], &[Tolerance::LOCAL]);
    plan.partitions[0].is_large = true;
    (plan.settings.snapshot_bytes_per_second, plan.settings.placement.follow) = (1_000_000, false);
    plan.settings.limits.inline_pages = 1;
    let log = &mut plan.settings.limits.log;
    (log.above_hole_bytes, log.retained_slots) = (300, 4);
    let mut cluster = Cluster::start(plan)?;
    let (from, to) = (first_of(&cluster, 0), first_of(&cluster, 1));
    cluster.fill(0, cluster.site_of(from))?;
    cluster.settle()?;
    let elections = cluster.tally().get(Rare::Reelected);
    cluster.start_move(0, to);
    cluster
        .play(&[Players { partition: 0, site: cluster.site_of(from), per_minute: 3000 }], 5000)?;
    cluster.wait(15_000)?;
    assert_eq!((cluster.leader(0), cluster.tally().get(Rare::Reelected)), (Some(to), elections));
    cluster.finish()
}
