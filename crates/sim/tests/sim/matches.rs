//! Issued names: what a birth costs, what it survives, and that a finished name stays finished.

use edgeward_node::{Address, Answer, Failure, Fate, Listing, Operation};
use edgeward_sim::{Cluster, Harm, Nodes, Plan, Violation, Way};
use edgeward_store::{Action, Finding, Read, Rejection, Transaction, Version, Write};
use edgeward_topology::{NodeId, Tolerance, ZoneId};

const LOCAL: Tolerance = Tolerance::LOCAL;
const HOME: NodeId = NodeId(0);
const AWAY: NodeId = NodeId(3);
const THIRD: NodeId = NodeId(6);
const HOUR_MS: u64 = 3_600_000;

/// Three zones, of which the first has its registry already.
fn cluster(tolerance: Tolerance) -> Result<Cluster, Violation> {
    let mut plan = Plan::calm([3, 3, 1], &[tolerance]);
    (plan.settings.placement.follow, plan.result_ttl_ms) = (false, 8000);
    let mut cluster = Cluster::start(plan)?;
    cluster.issue(tolerance, NodeId(1), 1000)?;
    cluster.settle()?;
    Ok(cluster)
}

fn get(
    cluster: &mut Cluster,
    node: NodeId,
    it: usize,
) -> Result<Result<Answer, Failure>, Violation> {
    cluster.ask(node, it, Operation::Read(Read::Get { key: "k00".into() }))
}

fn is_finished(answer: &Result<Answer, Failure>) -> bool {
    matches!(answer, Err(Failure::Finished | Failure::Rejected(Rejection::Finished)))
}

/// Repeats a write at one node until it is answered, and gives its version.
fn repeat(
    cluster: &mut Cluster,
    node: NodeId,
    it: usize,
    write: &Operation,
) -> Result<Version, Violation> {
    for _ in 0..10 {
        match cluster.ask(node, it, write.clone())? {
            Ok(Answer::Written(written)) => return Ok(written.version),
            Err(failure) if failure.fate() != Fate::Refused => cluster.wait(100)?,
            other => panic!("{other:?}"),
        }
    }
    Err(Violation::Stuck("the write was never answered".into()))
}

#[test]
fn a_zone_that_is_cut_off_issues_names_and_no_other_zone_does_so_for_it() -> Result<(), Violation> {
    let mut cluster = cluster(LOCAL)?;
    cluster.isolate(cluster.zone(ZoneId(0)));
    cluster.wait(3000)?;
    let (it, call) = cluster.draw_issue(LOCAL, HOME, 20_000);
    let elsewhere = cluster.ask(AWAY, it, call.clone())?;
    assert!(
        elsewhere.is_err_and(|it| it.fate() == Fate::Retry) && cluster.recorders(it).is_empty()
    );
    cluster.ask(HOME, it, call.clone())?.expect("it needs only its own zone");
    cluster.heal();
    assert_eq!(repeat(&mut cluster, AWAY, it, &call)?, Version(1));
    cluster.finish()
}

#[test]
fn fast_clocks_finish_no_name_in_a_zone_that_has_no_agreed_time() -> Result<(), Violation> {
    let mut cluster = cluster(LOCAL)?;
    let zone = cluster.zone(ZoneId(0));
    cluster.inflict(Harm::ClockJump(600_000).on(zone));
    cluster.isolate(zone);
    cluster.inflict_for(Harm::Kill.on(zone), 100);
    cluster.wait(6000)?;
    cluster.vouch(zone)?;
    let (it, call) = cluster.draw_issue(LOCAL, HOME, 20_000);
    assert_eq!(repeat(&mut cluster, HOME, it, &call)?, Version(1));
    cluster.heal();
    cluster.finish()
}

#[test]
fn attempts_from_every_zone_race_and_make_one_partition() -> Result<(), Violation> {
    for lead_ms in (0..60).step_by(3) {
        let mut cluster = cluster(LOCAL)?;
        let (it, call) = cluster.draw_issue(LOCAL, HOME, 5000);
        cluster.start_asking(AWAY, it, call.clone());
        cluster.start_asking(THIRD, it, call.clone());
        cluster.wait(lead_ms)?;
        cluster.start_asking(NodeId(1), it, call.clone());
        assert_eq!(repeat(&mut cluster, HOME, it, &call)?, Version(1));
        cluster.wait(1000)?;
        assert_eq!(cluster.holders(it).len(), 3);
        cluster.finish()?;
    }
    Ok(())
}

#[test]
fn a_retry_finishes_a_birth_whose_creator_died_at_any_step() -> Result<(), Violation> {
    for (tolerance, steps) in
        [(LOCAL, (0..14).step_by(1)), (Tolerance::REGIONAL, (0..100).step_by(7))]
    {
        for wait_ms in steps {
            let mut cluster = cluster(tolerance)?;
            let (it, call) = cluster.draw_issue(tolerance, HOME, 8000);
            cluster.start_asking(HOME, it, call.clone());
            cluster.wait(wait_ms)?;
            cluster.inflict(Harm::PowerCut.on(HOME));
            assert_eq!(repeat(&mut cluster, AWAY, it, &call)?, Version(1), "after {wait_ms} ms");
            cluster.heal();
            cluster.finish()?;
        }
    }
    Ok(())
}

#[test]
fn a_regional_match_outlives_its_birth_zone_from_its_first_acknowledgement() -> Result<(), Violation>
{
    let mut cluster = cluster(Tolerance::REGIONAL)?;
    let (it, call) = cluster.draw_issue(Tolerance::REGIONAL, HOME, 20_000);
    cluster.ask(HOME, it, call.clone())?.expect("nothing is amiss");
    cluster.inflict(Harm::PowerCut.on(cluster.zone(ZoneId(0))));
    assert_eq!(repeat(&mut cluster, THIRD, it, &call)?, Version(1));
    cluster.put(it)?;
    cluster.heal();
    cluster.finish()
}

#[test]
fn a_match_that_has_moved_is_found_while_its_birth_zone_is_dark() -> Result<(), Violation> {
    let mut cluster = cluster(LOCAL)?;
    let it = cluster.issue(LOCAL, HOME, 30_000)?;
    // The third zone misses the news of the move.
    cluster.isolate(cluster.zone(ZoneId(2)));
    let site = cluster.node(HOME).expect("it runs").catalog().topology.sites()[3].name.clone();
    cluster.ask(HOME, it, Operation::Move { site, id: None })?.expect("both zones are up");
    cluster.wait(1000)?;
    cluster.heal();
    cluster.inflict(Harm::Kill.on(cluster.zone(ZoneId(0))));
    let put = cluster.draw_put(it);
    assert_eq!(repeat(&mut cluster, THIRD, it, &put)?, Version(2));
    cluster.heal();
    cluster.finish()
}

/// The zone that leads each partition of the directory which holds an epitaph.
fn epitaphs(cluster: &mut Cluster) -> Result<Vec<ZoneId>, Violation> {
    let topology = cluster.node(AWAY).expect("it runs").catalog().topology.clone();
    let mut zones = Vec::new();
    for address in (0..topology.file().directory_partitions).map(Address::directory) {
        let scan =
            |_: &mut _| Operation::Read(Read::Scan { start: "".into(), end: None, limit: 0 });
        let Some(Answer::Found(found)) = cluster.ask_system(&address, scan)? else { panic!() };
        let Finding::Items { items, .. } = found.finding else { panic!() };
        if items.iter().any(|item| Listing::epitaph(item).is_some())
            && let Some(Answer::Located(at)) =
                cluster.ask_system(&address, |_| Operation::Locate)?
        {
            zones.extend(topology.node(at.leader).map(|node| node.zone));
        }
    }
    zones.sort();
    Ok(zones)
}

#[test]
fn a_match_that_ends_away_leaves_an_epitaph_that_outlasts_its_birth_zone_but_not_its_lifetime()
-> Result<(), Violation> {
    for (zones, is_moved, copies) in [(3, false, 0), (3, true, 1), (2, true, 2)] {
        let mut plan = Plan::calm([zones, 3, 1], &[LOCAL]);
        (plan.settings.placement.follow, plan.result_ttl_ms) = (false, 8000);
        let mut cluster = Cluster::start(plan)?;
        let it = cluster.issue(LOCAL, HOME, 60_000)?;
        if is_moved {
            let site = cluster.node(HOME).expect("it runs").catalog().topology.sites()[3].clone();
            cluster
                .ask(HOME, it, Operation::Move { site: site.name, id: None })?
                .expect("it is up");
        }
        cluster.delete(it)?;
        cluster.wait(20_000)?;
        assert!(cluster.holders(it).is_empty(), "it has retired");
        let mut found = epitaphs(&mut cluster)?;
        found.dedup();
        assert_eq!(found.len(), copies, "with two zones, each has one");
        cluster.wait(180_000)?;
        assert_eq!(epitaphs(&mut cluster)?, []);
        cluster.finish()?;
    }
    Ok(())
}

/// A match that has moved to the second zone.
fn moved_away(cluster: &mut Cluster) -> Result<usize, Violation> {
    let it = cluster.issue(LOCAL, HOME, HOUR_MS)?;
    cluster.start_move(it, AWAY);
    cluster.await_leader(it, cluster.zone(ZoneId(1)))?;
    cluster.wait(2000).map(|()| it)
}

fn watch_from_now() -> Operation {
    Operation::Changes { after: Operation::FROM_NOW, prefix: "".into() }
}

#[test]
fn an_epitaph_does_not_wait_for_results_watches_or_backups() -> Result<(), Violation> {
    let export =
        Operation::ExportChanges { after: Version(1), prefix: "".into(), keep_ms: 600_000 };
    for keeper in [Operation::Locate, watch_from_now(), export] {
        let mut cluster = cluster(LOCAL)?;
        let it = moved_away(&mut cluster)?;
        cluster.ask(AWAY, it, keeper)?.expect("it lives");
        cluster.delete(it)?;
        cluster.wait(500)?;
        assert_eq!(cluster.holders(it).len(), 3, "it has yet to retire");
        cluster.inflict(Harm::PowerCut.on(cluster.zone(ZoneId(1)) - AWAY));
        assert_eq!(epitaphs(&mut cluster)?.len(), 1);
    }
    Ok(())
}

#[test]
fn the_next_leader_puts_the_epitaph_of_a_match_that_finished_while_cut_off() -> Result<(), Violation>
{
    let mut cluster = cluster(LOCAL)?;
    let it = moved_away(&mut cluster)?;
    cluster.ask(AWAY, it, watch_from_now())?.expect("it lives");
    cluster.isolate(cluster.zone(ZoneId(1)));
    let delete = cluster.identify(&Write::DeletePartition);
    cluster.ask(AWAY, it, delete)?.expect("it needs only its own zone");
    assert!(is_finished(&get(&mut cluster, AWAY, it)?), "no answer waits for the epitaph");
    cluster.inflict(Harm::Kill.on(AWAY));
    cluster.wait(10_000)?;
    cluster.heal();
    cluster.wait(10_000)?;
    assert_eq!((epitaphs(&mut cluster)?.len(), cluster.holders(it).len()), (1, 3));
    Ok(())
}

#[test]
fn a_match_that_a_backup_has_read_leaves_an_epitaph_from_its_birth_zone_after_a_cut()
-> Result<(), Violation> {
    let mut cluster = cluster(LOCAL)?;
    let it = cluster.issue(LOCAL, HOME, HOUR_MS)?;
    let export = Operation::ExportChanges { after: Version(1), prefix: "".into(), keep_ms: 1000 };
    cluster.ask(HOME, it, export)?.expect("it lives");
    cluster.isolate(cluster.zone(ZoneId(0)));
    let delete = cluster.identify(&Write::DeletePartition);
    cluster.ask(HOME, it, delete)?.expect("it needs only its own zone");
    cluster.inflict(Harm::Kill.on(HOME));
    cluster.wait(60_000)?;
    assert!(is_finished(&get(&mut cluster, NodeId(1), it)?), "no answer waits for the epitaph");
    cluster.heal();
    cluster.wait(20_000)?;
    assert_eq!((epitaphs(&mut cluster)?.len(), cluster.holders(it).len()), (1, 0));
    cluster.finish()
}

#[test]
fn a_deleted_match_refuses_everything_and_a_late_retry_does_not_revive_it() -> Result<(), Violation>
{
    let mut cluster = cluster(LOCAL)?;
    let (it, call) = cluster.draw_issue(LOCAL, HOME, 30_000);
    cluster.ask(HOME, it, call.clone())?.expect("nothing is amiss");
    cluster.delete(it)?;
    assert_eq!(repeat(&mut cluster, AWAY, it, &call)?, Version(1), "its result is still kept");
    for stage in ["deleted", "retired", "forgotten"] {
        for node in [HOME, AWAY] {
            let watch = Operation::Changes { after: Operation::FROM_NOW, prefix: "".into() };
            for operation in [cluster.draw_put(it), Operation::Locate, watch] {
                assert!(is_finished(&cluster.ask(node, it, operation)?), "when {stage}");
            }
            assert!(is_finished(&get(&mut cluster, node, it)?), "when {stage}");
        }
        match stage {
            "deleted" => cluster.wait(12_000)?,
            _ => cluster.await_forgetting()?,
        }
        for node in [HOME, NodeId(2), AWAY] {
            assert!(is_finished(&cluster.ask(node, it, call.clone())?), "after it was {stage}");
        }
        assert!(cluster.holders(it).is_empty());
    }
    cluster.finish()
}

#[test]
fn a_replica_that_returns_after_the_name_was_forgotten_cannot_revive_it() -> Result<(), Violation> {
    let mut cluster = cluster(LOCAL)?;
    let it = cluster.issue(LOCAL, HOME, 20_000)?;
    cluster.await_checkpoint(HOME)?;
    assert!(cluster.holders(it).contains(HOME));
    cluster.inflict(Harm::PowerCut.on(HOME));
    cluster.await_forgetting()?;
    // The others must know what they have forgotten from their disks, and the registry is no help.
    cluster.wait(10_000)?;
    cluster.inflict_for(Harm::Kill.on(cluster.all()), 100);
    cluster.heal();
    for _ in 0..200 {
        cluster.wait(20)?;
        assert!((cluster.recorders(it) - HOME).is_empty(), "a node took it up again");
    }
    assert!(is_finished(&get(&mut cluster, HOME, it)?));
    cluster.finish()
}

#[test]
fn a_drain_does_not_wait_for_matches_that_retired_while_its_zone_was_away() -> Result<(), Violation>
{
    let mut plan = Plan::calm([4, 3, 1], &[Tolerance::REGIONAL]);
    (plan.settings.placement.follow, plan.result_ttl_ms) = (false, 2000);
    let mut cluster = Cluster::start(plan)?;
    let matches = (0..100).map(|_| cluster.issue(Tolerance::REGIONAL, HOME, HOUR_MS));
    let matches = matches.collect::<Result<Vec<_>, _>>()?;
    let zone = cluster.zone(ZoneId(1));
    assert!(cluster.holders(matches[0]).contains(AWAY));
    cluster.inflict(Harm::Kill.on(zone));
    matches.iter().try_for_each(|it| cluster.delete(*it).map(drop))?;
    zone.iter().try_for_each(|node| cluster.drain(node))?;
    cluster.wait(17_000)?;
    cluster.heal();
    cluster.wait(25_000)?;
    let replicas = matches.iter().filter_map(|it| cluster.replica(AWAY, *it));
    let members = replicas.flat_map(|it| it.acceptor().intents().floor().configuration.members());
    assert_eq!(members.filter(|it| it.node == AWAY).count(), 0);
    Ok(())
}

#[test]
fn a_node_that_has_forgotten_only_other_names_can_still_become_a_member() -> Result<(), Violation> {
    let mut cluster = cluster(LOCAL)?;
    let it = cluster.issue(LOCAL, AWAY, 4000)?;
    // A watcher keeps it from retiring, while the first zone forgets names that end on either side.
    cluster
        .ask(AWAY, it, Operation::Changes { after: Operation::FROM_NOW, prefix: "".into() })?
        .expect("it lives");
    let lifetimes = [1000, 2000, 3500, 4100, 6000, 8000];
    let others = lifetimes.map(|it| cluster.issue(LOCAL, HOME, it).expect("nothing is amiss"));
    cluster.wait(50_000)?;
    assert!(others.iter().all(|it| cluster.recorders(*it).is_empty()));
    // It has finished, so it refuses a move.
    cluster.confine(&[ZoneId(0)])?;
    cluster.await_leader(it, cluster.zone(ZoneId(0)))?;
    cluster.wait(330_000)?;
    cluster.finish()
}

#[test]
fn a_watcher_sees_the_end_and_is_then_told_that_the_match_has_finished() -> Result<(), Violation> {
    let mut cluster = cluster(LOCAL)?;
    let it = cluster.issue(LOCAL, HOME, HOUR_MS)?;
    let watch = |after| Operation::Changes { after, prefix: "".into() };
    cluster.ask(AWAY, it, watch(Operation::FROM_NOW))?.expect("it lives");
    cluster.delete(it)?;
    let told = cluster.ask(AWAY, it, watch(Version(1)))?;
    assert!(matches!(told, Ok(Answer::Changes(told)) if told.changes.len() == 1));
    assert!(is_finished(&cluster.ask(AWAY, it, watch(Version(2)))?));
    Ok(())
}

#[test]
fn a_watcher_that_returns_to_a_retired_match_is_told_that_changes_are_gone() -> Result<(), Violation>
{
    let mut cluster = cluster(LOCAL)?;
    let it = cluster.issue(LOCAL, HOME, 40_000)?;
    cluster.delete(it)?;
    for when in ["within its lifetime", "after it"] {
        cluster.wait(25_000)?;
        assert_eq!(get(&mut cluster, AWAY, it)?, Err(Failure::Finished));
        let told =
            cluster.ask(AWAY, it, Operation::Changes { after: Version(1), prefix: "".into() })?;
        assert!(
            matches!(told, Err(Failure::Rejected(Rejection::ChangesGone { .. }))),
            "{told:?} {when}"
        );
        assert!(is_finished(&cluster.ask(AWAY, it, watch_from_now())?));
    }
    Ok(())
}

/// The scrubber notes a partition's pages in one step, and reads them in the next. It rests while any
/// replica is missing, so there may be any time between the two.
#[test]
fn a_name_may_be_forgotten_while_the_scrubber_is_half_way_through_it() -> Result<(), Violation> {
    let mut plan = Plan::calm([3, 3, 1], &[LOCAL]);
    (plan.settings.placement.follow, plan.result_ttl_ms) = (false, 8000);
    // One step every 65 s.
    plan.settings.scrub_bytes_per_second = 2000;
    plan.settings.scrub_every = std::time::Duration::from_secs(160);
    let mut cluster = Cluster::start(plan)?;
    for node in (0..9).map(NodeId).cycle().take(90) {
        let it = cluster.issue(LOCAL, node, 70_000)?;
        let (key, value) = ("k01".into(), vec![b'x'; 20_000].into());
        let actions = vec![Action::Put { key, value, ttl_ms: None }];
        let put =
            cluster.identify(&Write::Transaction(Transaction { conditions: vec![], actions }));
        cluster.ask(node, it, put)?.expect("it lives");
    }
    cluster.await_forgetting()?;
    assert!(cluster.now_ms() < 130_000, "the step after the first visit's is yet to come");
    cluster.wait(70_000)
}

#[test]
fn a_birth_that_nobody_retries_leaves_no_replica() -> Result<(), Violation> {
    for (tolerance, steps) in
        [(LOCAL, (0..8).step_by(1)), (Tolerance::REGIONAL, (0..100).step_by(7))]
    {
        for wait_ms in steps {
            let mut cluster = cluster(tolerance)?;
            let (it, call) = cluster.draw_issue(tolerance, HOME, 2000);
            cluster.start_asking(HOME, it, call);
            cluster.wait(wait_ms)?;
            cluster.inflict_for(Harm::PowerCut.on(HOME), 1000);
            cluster.wait(60_000)?;
            assert!(cluster.recorders(it).is_empty(), "{tolerance} after {wait_ms} ms");
        }
    }
    Ok(())
}

#[test]
fn a_retry_finishes_a_regional_birth_whose_whole_zone_died_at_any_step() -> Result<(), Violation> {
    for wait_ms in (0..100).step_by(7) {
        let mut cluster = cluster(Tolerance::REGIONAL)?;
        let (it, call) = cluster.draw_issue(Tolerance::REGIONAL, HOME, 20_000);
        cluster.start_asking(HOME, it, call.clone());
        cluster.wait(wait_ms)?;
        cluster.isolate(cluster.zone(ZoneId(0)));
        assert_eq!(repeat(&mut cluster, THIRD, it, &call)?, Version(1), "after {wait_ms} ms");
        cluster.heal();
        cluster.finish()?;
    }
    Ok(())
}

#[test]
fn a_match_ends_although_the_clock_went_back_while_its_head_was_read() -> Result<(), Violation> {
    let alone = Tolerance { f_d: 0, f_z: 0 };
    let mut plan = Plan::calm([1, 1, 1], &[alone]);
    (plan.settings.cache_bytes, plan.result_ttl_ms) = (0, 3000);
    let mut cluster = Cluster::start(plan)?;
    let end_ms = cluster.now_ms() + 2000;
    cluster.issue(alone, HOME, 2000)?;
    cluster.wait(end_ms - 100 - cluster.now_ms())?;
    cluster.inflict_for(Harm::StalledPageReads.on(HOME), 300);
    cluster.wait(150)?;
    cluster.inflict_for(Harm::ClockJump(-1500).on(HOME), 400);
    cluster.wait(1000)?;
    cluster.await_forgetting()
}

/// The registry is rebuilt from the nodes that answer. A match that only its creator knew of is not in it.
#[test]
fn a_birth_that_its_members_had_not_heard_of_does_not_outlive_its_registry() -> Result<(), Violation>
{
    let mut cluster = cluster(LOCAL)?;
    let (it, call) = cluster.draw_issue(LOCAL, HOME, 60_000);
    let (creator, mates) = (Nodes::from(AWAY), cluster.zone(ZoneId(1)) - Nodes::from(AWAY));
    cluster.start_asking(AWAY, it, call.clone());
    cluster.wait(10)?;
    cluster.inflict_for(Harm::Cut(mates, Way::Both).on(creator), 15_000);
    cluster.wait(500)?;
    assert_eq!(cluster.recorders(it), creator);
    cluster.inflict(Harm::Kill.on(cluster.zone(ZoneId(0))));
    cluster.fence_first_zone(false, false)?;
    assert_eq!(cluster.recorders(it), creator);

    cluster.wait(20_000)?;
    assert!(cluster.ask(AWAY, it, call.clone())?.is_err(), "it lives, and no registry may list it");
    assert_eq!(cluster.recorders(it), creator);

    // It goes on once a registry does list it.
    cluster.fence_first_zone(true, false)?;
    cluster.heal();
    cluster.wait(10_000)?;
    assert_eq!(repeat(&mut cluster, AWAY, it, &call)?, Version(1));
    cluster.finish()
}
