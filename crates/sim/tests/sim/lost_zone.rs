//! A zone is given up and comes back. `SEEDS=0..5000` runs more, and `SEEDS=7..8` tells one story.

use edgeward_node::{Answer, Operation, Phase};
use edgeward_sim::{
    Ambush, Blow, Cluster, End, Harm, Nodes, Plan, Sink, Step, Violation, Way, lose_zone,
};
use edgeward_topology::{NodeId, Tolerance, ZoneId};

#[test]
fn no_node_that_knows_of_the_fence_answers_from_a_replaced_generation() {
    let seeds = std::env::var("SEEDS").unwrap_or_else(|_| "0..60".into());
    let (first, end) = seeds.split_once("..").expect("SEEDS is a range");
    let seeds = first.parse::<u64>().expect("a number")..end.parse().expect("a number");
    let (mut replaced, mut failures) = (0, Vec::new());
    for seed in seeds.clone() {
        let print: Sink = Box::new(|line| println!("{line}"));
        match lose_zone(seed, (seeds.end - seeds.start == 1).then_some(print)) {
            Ok(count) => replaced += count,
            Err(violation) => failures.push(format!("seed {seed}: {:.300}", violation.to_string())),
        }
    }
    assert!(failures.is_empty(), "{}", failures.join("\n"));
    println!("{replaced} partitions were replaced");
    assert!(replaced > 0, "no story lost a partition");
}

fn first(nodes: Nodes) -> NodeId {
    nodes.iter().next().expect("there is such a node")
}

/// Four zones, with one partition settled in the first, and that zone's nodes.
fn settled_in_first_zone(seed: u64) -> Result<(Cluster, Nodes), Violation> {
    let mut plan = Plan::calm([4, 3, 1], &[Tolerance::LOCAL]);
    plan.seed = seed;
    let mut cluster = Cluster::start(plan)?;
    let inside = cluster.zone(ZoneId(0));
    cluster.put(0)?;
    cluster.move_to(0, first(inside))?;
    cluster.settle()?;
    Ok((cluster, inside))
}

#[test]
fn a_node_that_hears_of_its_removal_while_it_starts_does_not_forget() -> Result<(), Violation> {
    let (mut cluster, inside) = settled_in_first_zone(0)?;
    cluster.inflict(Harm::PowerCut.on(inside));
    cluster.wait(3000)?;
    assert_eq!(cluster.give_up_first_zone(true, |_| Ok(()))?, 1);
    let have_left =
        |it: &Cluster| inside.iter().all(|id| it.node(id).unwrap().phase() == &Phase::Left);
    cluster.heal();
    cluster.wait(1000)?;
    assert!(have_left(&cluster));

    cluster.isolate(inside);
    cluster.inflict_for(Harm::PowerCut.on(inside), 100);
    cluster.wait(5000)?;
    assert!(cluster.try_put(first(inside), 0)?.is_err(), "the replaced partition took a write");
    assert!(have_left(&cluster));
    Ok(())
}

#[test]
fn a_follower_that_has_applied_nothing_keeps_the_write_that_it_accepted() -> Result<(), Violation> {
    let mut cluster = Cluster::start(Plan::calm([4, 3, 1], &[Tolerance::LOCAL]))?;
    let inside = cluster.zone(ZoneId(0));
    cluster.wait(3000)?;
    cluster.try_put(first(inside), 0)?.expect("nothing is amiss");
    let has_only_accepted = |node: &NodeId| {
        let log = cluster.replica(*node, 0).expect("it is a member").acceptor().log();
        log.commit().0 == 0 && log.matched().0 > 0
    };
    let follower = inside.iter().find(has_only_accepted).expect("the client hears first");
    cluster.inflict(Harm::Kill.on(inside));
    cluster.wait(3000)?;
    assert_eq!(cluster.give_up_first_zone(false, |_| Ok(()))?, 1);
    cluster.heal();
    for _ in 0..2 {
        cluster.wait(5000)?;
        let replica = cluster.replica(follower, 0).expect("it runs");
        assert!(replica.acceptor().has_outlived_its_generation());
        let (address, export) =
            (cluster.address(0).clone(), Operation::Export { start: "".into(), own_copy: true });
        match cluster.ask_as(None, follower, &address, export)? {
            Ok(Answer::Exported(it)) => assert_eq!(it.page.items.len(), 1),
            other => panic!("{other:?}"),
        }
        cluster.inflict_for(Harm::Kill.on(follower), 100);
    }
    cluster.finish()
}

/// Also gives the nodes of the zone that the partition was moving to.
fn lose_first_zone_in_mid_move(seed: u64) -> Result<(Cluster, Nodes), Violation> {
    let (mut cluster, inside) = settled_in_first_zone(seed)?;
    let target = cluster.zone(ZoneId(3));
    cluster.start_move(0, first(target));
    cluster.await_leader(0, target)?;
    cluster.inflict(Harm::PowerCut.on(inside));
    // The transferee's members hear of its ballot, and it dies before it can raise the floor.
    cluster.lay(Ambush { step: Step::Introduce, blow: Blow::Strike(End::Sender, Harm::Kill, 100) });
    cluster.wait(6000)?;
    Ok((cluster, target))
}

/// Says whether a survivor was elected in the replaced generation, which the story is about. The
/// returning zone usually hears of its fence first, but disks that are adopted wait for no keeper.
fn elect_twice_after_half_a_move(seed: u64, is_adopted: bool) -> Result<bool, Violation> {
    let (mut cluster, target) = lose_first_zone_in_mid_move(seed)?;
    assert_eq!(cluster.give_up_first_zone(false, |_| Ok(()))?, 1);

    cluster.zone(ZoneId(0)).iter().filter(|_| is_adopted).for_each(|node| cluster.adopt(node));
    cluster.heal();
    for _ in 0..3000 {
        cluster.wait(1)?;
        let leads_the_old = |node: &NodeId| {
            let leader = cluster.replica(*node, 0).and_then(|replica| replica.leader());
            leader.is_some_and(|leader| leader.ballot().generation == 0)
        };
        let Some(winner) = target.iter().find(leads_the_old) else { continue };
        // Long enough to raise a floor, and too short to hear from the directory.
        cluster.wait(10)?;
        cluster.inflict(Harm::PowerCut.on(winner));
        cluster.wait(500)?;
        // The checks compare each answer with the version at which the partition began again.
        (target - winner).iter().try_for_each(|node| cluster.try_put(node, 0).map(drop))?;
        cluster.heal();
        return cluster.finish().map(|()| true);
    }
    cluster.finish().map(|()| false)
}

#[test]
fn a_half_moved_partition_does_not_leave_the_fence_by_two_elections() -> Result<(), Violation> {
    let mut told = Vec::new();
    for seed in 0..12 {
        for is_adopted in [false, true] {
            told.push(elect_twice_after_half_a_move(seed, is_adopted)?);
        }
    }
    assert!(told.contains(&true), "no survivor was ever elected");
    Ok(())
}

#[test]
fn a_half_moved_partition_that_was_not_replaced_settles_again() -> Result<(), Violation> {
    for seed in 0..4 {
        let (mut cluster, _) = lose_first_zone_in_mid_move(seed)?;
        cluster.fence_first_zone(true, false)?;
        cluster.heal();
        cluster.finish()?;
    }
    Ok(())
}

/// The first zone is cut off while a handoff to `transferee` is on its way.
fn lose_handoff(cluster: &mut Cluster, transferee: NodeId) -> Result<(), Violation> {
    cluster.lay(Ambush { step: Step::Handoff, blow: Blow::Lose });
    cluster.start_move(0, transferee);
    cluster.wait_until(|it| !it.is_ambush_waiting())?;
    cluster.isolate(cluster.zone(ZoneId(0)));
    cluster.wait(3000)
}

/// A new generation in the transferee's zone would rightly take the writes that the old one must refuse.
fn replace_in_second_zone(cluster: &mut Cluster) -> Result<(), Violation> {
    assert_eq!(cluster.give_up_first_zone_for(cluster.zone(ZoneId(1)), false, |_| Ok(()))?, 1);
    Ok(())
}

/// It is chance whether an election outruns the handoff.
#[test]
fn a_repeated_handoff_does_not_take_a_replaced_partition_past_the_fence() -> Result<(), Violation> {
    let mut taken_up = 0;
    for seed in 0..12 {
        let (mut cluster, inside) = settled_in_first_zone(seed)?;
        let other = cluster.zone(ZoneId(3));
        lose_handoff(&mut cluster, first(other))?;
        replace_in_second_zone(&mut cluster)?;
        cluster.heal();
        // So the directory cannot tell either group of the new generation.
        cluster.isolate(inside | other);
        let leads =
            |it: &Cluster| it.replica(first(other), 0).is_some_and(|it| it.leader().is_some());
        let end_ms = cluster.now_ms() + 5000;
        cluster.wait_until(|it| leads(it) || it.now_ms() >= end_ms)?;
        taken_up += u32::from(leads(&cluster));
        assert!(cluster.try_put(first(other), 0)?.is_err(), "with seed {seed}");
        cluster.heal();
        cluster.finish()?;
    }
    assert!(taken_up > 0, "no handoff was taken up");
    Ok(())
}

#[test]
fn a_withdrawn_intent_does_not_take_a_replaced_partition_past_the_fence() -> Result<(), Violation> {
    let (mut cluster, inside) = settled_in_first_zone(0)?;
    let other = cluster.zone(ZoneId(3));
    cluster.move_to(0, first(other))?;
    cluster.settle()?;
    lose_handoff(&mut cluster, first(inside))?;
    // Otherwise the sender would repeat its handoff.
    cluster.inflict_for(Harm::Kill.on(first(other)), 100);
    cluster.wait(3000)?;
    let replaced = cluster.give_up_first_zone(false, |cluster| {
        cluster.heal();
        cluster.start_putting(first(other), 0);
        let winner = cluster.await_leader(0, other)?;
        cluster.wait(100)?;
        cluster.inflict_for(Harm::Pause.on(winner), 1000);
        cluster.start_putting(first(other - winner), 0);
        cluster.await_leader(0, other - winner)?;
        cluster.wait(1000)
    })?;
    assert_eq!(replaced, 1);
    other.iter().try_for_each(|node| cluster.try_put(node, 0).map(drop))?;
    cluster.finish()
}

/// The transferee is the one silent node of its `zone`, and so takes the lead before it hears of the fence.
fn hear_of_the_handoff_first(cluster: &mut Cluster, zone: Nodes) -> Result<(), Violation> {
    let (inside, transferee) = (cluster.zone(ZoneId(0)), first(zone));
    cluster.isolate(transferee);
    replace_in_second_zone(cluster)?;
    cluster.heal();
    // The sender's followers would otherwise race its handoff with an election.
    cluster.isolate(Nodes::from_iter([first(inside), transferee]));
    cluster.wait_until(|it| it.replica(transferee, 0).is_some_and(|it| it.leader().is_some()))?;
    cluster.heal();
    cluster.isolate(inside | zone);
    cluster.wait(5000)
}

fn hand_off_before_the_news() -> Result<(Cluster, Nodes), Violation> {
    let (mut cluster, _) = settled_in_first_zone(0)?;
    let other = cluster.zone(ZoneId(3));
    lose_handoff(&mut cluster, first(other))?;
    hear_of_the_handoff_first(&mut cluster, other)?;
    assert!(cluster.try_put(first(other), 0)?.is_err());
    Ok((cluster, other))
}

#[test]
fn nor_does_a_handoff_that_comes_before_the_news_of_the_fence() -> Result<(), Violation> {
    let (mut cluster, _) = hand_off_before_the_news()?;
    cluster.heal();
    cluster.finish()
}

#[test]
fn nor_does_the_successor_of_that_transferee() -> Result<(), Violation> {
    let (mut cluster, zone) = hand_off_before_the_news()?;
    let mates = zone - first(zone);
    cluster.inflict_for(Harm::Kill.on(first(zone)), 20_000);
    cluster.wait(3000)?;
    assert!(cluster.try_put(first(mates), 0)?.is_err());
    cluster.heal();
    cluster.finish()
}

/// The transferee alone has its floor when it falls silent, so those who answer show only an intent in the lost zone.
fn raise_a_floor_unseen(seed: u64) -> Result<(Cluster, Nodes), Violation> {
    let (mut cluster, inside) = settled_in_first_zone(seed)?;
    let other = cluster.zone(ZoneId(3));
    let transferee = first(other);
    cluster.start_move(0, transferee);
    cluster.wait_until(|it| {
        let floor = it.replica(transferee, 0).map(|it| it.acceptor().intents().floor());
        floor.is_some_and(|floor| other.contains(floor.configuration.members()[0].node))
    })?;
    cluster.isolate(transferee);
    cluster.isolate(inside);
    cluster.wait(300)?;
    cluster.inflict(Harm::Pause.on(transferee));
    cluster.wait(3000)?;
    assert_eq!(cluster.give_up_first_zone(false, |_| Ok(()))?, 1);
    cluster.heal();
    // So the directory cannot tell of the new generation.
    cluster.isolate(inside | other);
    Ok((cluster, other))
}

#[test]
fn nor_does_a_floor_that_only_a_silent_node_had() -> Result<(), Violation> {
    for seed in 0..6 {
        let (mut cluster, zone) = raise_a_floor_unseen(seed)?;
        cluster.wait(5000)?;
        for node in zone.iter() {
            cluster.inflict_for(Harm::Pause.on(node), 3000);
            cluster.wait(2000)?;
            // The new generation may be in this very zone. The checks tell its answers from the old one's.
            cluster.try_put(first(zone - node), 0).map(drop)?;
            cluster.wait(3000)?;
        }
        cluster.heal();
        cluster.finish()?;
    }
    Ok(())
}

#[test]
fn nor_does_a_handoff_with_intents_in_two_other_zones() -> Result<(), Violation> {
    let mut plan = Plan::calm([5, 3, 1], &[Tolerance::LOCAL]);
    (plan.settings.placement.collect, plan.settings.placement.follow) = (false, false);
    let mut cluster = Cluster::start(plan)?;
    let [inside, other, earlier] = [0, 3, 4].map(|zone| cluster.zone(ZoneId(zone)));
    let transferee = first(other);
    cluster.put(0)?;
    cluster.move_to(0, first(earlier))?;
    cluster.move_to(0, first(inside))?;
    lose_handoff(&mut cluster, transferee)?;
    hear_of_the_handoff_first(&mut cluster, other)?;
    assert!(cluster.try_put(transferee, 0)?.is_err());
    Ok(())
}

#[test]
fn a_node_that_was_down_when_another_zone_was_given_up_keeps_its_copy() -> Result<(), Violation> {
    keeps_its_copy_although((40_000, None), |_| Ok(()))
}

#[test]
fn it_keeps_that_copy_even_if_the_restored_partition_has_retired_since() -> Result<(), Violation> {
    keeps_its_copy_although((120_000, Some(2000)), |cluster| {
        cluster.put(0)?;
        cluster.delete(0)?;
        cluster.wait_until(|it| it.holders(0) == Nodes::default())
    })
}

/// A node is down while its partition moves to a zone that is given up, and while `then` is done.
fn keeps_its_copy_although(
    (away_ms, result_ttl_ms): (u64, Option<u64>),
    then: impl FnOnce(&mut Cluster) -> Result<(), Violation>,
) -> Result<(), Violation> {
    let mut plan = Plan::calm([3, 3, 1], &[Tolerance::LOCAL]);
    plan.settings.placement.follow = false;
    plan.result_ttl_ms = result_ttl_ms.unwrap_or(plan.result_ttl_ms);
    let (mut cluster, away) = (Cluster::start(plan)?, NodeId(3));
    let inside = cluster.zone(ZoneId(0));
    cluster.put(0)?;
    cluster.move_to(0, NodeId(4))?;
    cluster.put(0)?;
    cluster.settle()?;
    cluster.inflict_for(Harm::Kill.on(away), away_ms);
    cluster.wait(3000)?;
    cluster.move_to(0, first(inside))?;
    cluster.wait(3000)?;
    cluster.inflict(Harm::Kill.on(inside));
    cluster.wait(3000)?;
    assert_eq!(cluster.give_up_first_zone_for(cluster.zone(ZoneId(2)), false, |_| Ok(()))?, 1);
    then(&mut cluster)?;
    assert!(cluster.node(away).is_none());
    cluster.wait(away_ms + 20_000)?;
    assert!(cluster.replica(away, 0).expect("it runs").acceptor().has_outlived_its_generation());
    cluster.heal();
    cluster.finish()
}

/// The last one's mates are up, so it expects an election, and has no reason to ask the directory.
#[test]
fn a_copy_whose_mates_have_forked_without_telling_it_finds_its_own_fork() -> Result<(), Violation> {
    let has_forked = |cluster: &Cluster, node| {
        cluster.replica(node, 0).is_some_and(|it| it.acceptor().has_outlived_its_generation())
    };
    for last in (0..3).map(NodeId) {
        let (mut cluster, inside) = settled_in_first_zone(0)?;
        let mates = inside - last;
        cluster.inflict(Harm::Pause.on(inside));
        cluster.wait(3000)?;
        assert_eq!(cluster.give_up_first_zone(false, |_| Ok(()))?, 1);
        cluster.heal();
        cluster.inflict(Harm::Pause.on(last));
        cluster.inflict(Harm::Cut(last.into(), Way::Both).on(mates));
        cluster.wait_until(|it| mates.iter().all(|node| has_forked(it, node)))?;
        // A leader that has met the end tells its members only for as long as its process lasts.
        cluster.wait(1000)?;
        cluster.inflict_for(Harm::Kill.on(mates), 100);
        cluster.wait(1000)?;
        cluster.heal();
        cluster.wait(10_000)?;
        assert!(has_forked(&cluster, last), "{last}");
    }
    Ok(())
}
