//! Which partitions elect when a leader's node goes silent, how soon, and at what cost.

use std::cell::RefCell;
use std::rc::Rc;

use edgeward_node::{Address, Answer, Failure, Operation};
use edgeward_sim::{Cluster, Harm, Nodes, Plan, Rare, Violation};
use edgeward_store::{Action, RequestId, Transaction, Write, timers};
use edgeward_topology::{NodeId, Tolerance, ZoneId};

const PARTITIONS: usize = 60;
const LEADER: NodeId = NodeId(0);
/// The root and the directory's partitions never wait, and any of them may have been led there.
const SYSTEM: u64 = 3;

/// A cluster in which one node leads every partition, and is idle.
fn led_by_one(shape: [usize; 3], tolerance: Tolerance) -> Result<Cluster, Violation> {
    let mut plan = Plan::calm(shape, &[tolerance; PARTITIONS]);
    plan.settings.placement.follow = false;
    let mut cluster = Cluster::start(plan)?;
    for partition in 0..PARTITIONS {
        cluster.put(partition)?;
        cluster.move_to(partition, LEADER)?;
    }
    cluster.settle()?;
    // The monitoring that all this needed has to lapse.
    cluster.wait(60_000)?;
    Ok(cluster)
}

fn elections(cluster: &Cluster) -> u64 {
    cluster.tally().get(Rare::Reelected)
}

fn taken_over(cluster: &Cluster) -> Vec<usize> {
    (0..PARTITIONS).filter(|it| cluster.leader(*it).is_some_and(|it| it != LEADER)).collect()
}

/// Counts the lines of the transcript from now on that hold each of `words`.
fn count_lines<const N: usize>(
    cluster: &mut Cluster,
    words: [&'static str; N],
) -> Rc<RefCell<[usize; N]>> {
    let counts = Rc::new(RefCell::new([0; N]));
    let shared = counts.clone();
    cluster.tell(Box::new(move |line| {
        for (count, word) in shared.borrow_mut().iter_mut().zip(words) {
            *count += usize::from(line.contains(word));
        }
    }));
    counts
}

#[test]
fn a_pause_changes_only_the_leaders_that_a_request_waits_for() -> Result<(), Violation> {
    let mut cluster = led_by_one([1, 5, 1], Tolerance::LOCAL)?;
    let before = elections(&cluster);
    cluster.inflict_for(Harm::Pause.on(LEADER), 4000);
    // Members and other nodes are asked, whichever of them is the first successor.
    (0..20).for_each(|it| cluster.start_asking(NodeId(1 + it as u16 % 4), it, Operation::Locate));
    cluster.wait(1000)?;
    assert_eq!(taken_over(&cluster), Vec::from_iter(0..20));
    cluster.wait(20_000)?;
    assert_eq!(taken_over(&cluster), Vec::from_iter(0..20));
    assert!(elections(&cluster) - before <= 20 + SYSTEM);
    cluster.finish()
}

#[test]
fn idle_partitions_share_a_pre_vote_and_are_led_within_ten_seconds() -> Result<(), Violation> {
    let mut cluster = led_by_one([1, 3, 1], Tolerance::LOCAL)?;
    let counts = count_lines(&mut cluster, [" Question {", " Prepare {"]);
    cluster.inflict(Harm::PowerCut.on(LEADER));
    cluster.wait(10_000)?;
    assert_eq!(*counts.borrow(), [0, 0], "some partitions asked for themselves");
    for survivor in [NodeId(1), NodeId(2)] {
        let led = (0..PARTITIONS).filter(|it| cluster.leader(*it) == Some(survivor)).count();
        assert!(led >= PARTITIONS / 3, "{survivor} leads only {led}");
    }
    assert_eq!(taken_over(&cluster).len(), PARTITIONS);
    cluster.heal();
    cluster.finish()
}

#[test]
fn an_idle_partition_that_has_a_timer_does_not_wait_for_its_leader() -> Result<(), Violation> {
    loses_its_leader_with_a_timer(|cluster| cluster.wait(60_000))
}

#[test]
fn nor_does_one_whose_first_timer_has_only_just_been_set() -> Result<(), Violation> {
    loses_its_leader_with_a_timer(|cluster| cluster.wait(300))
}

#[test]
fn nor_does_one_whose_followers_have_restarted_since() -> Result<(), Violation> {
    loses_its_leader_with_a_timer(|cluster| {
        cluster.wait(300_000)?;
        [NodeId(1), NodeId(2)].into_iter().try_for_each(|node| {
            cluster.inflict_for(Harm::Kill.on(node), 20);
            cluster.wait(10_000)
        })
    })
}

fn loses_its_leader_with_a_timer(
    meanwhile: fn(&mut Cluster) -> Result<(), Violation>,
) -> Result<(), Violation> {
    let mut cluster = led_by_one([1, 3, 1], Tolerance::LOCAL)?;
    let address = Address::new(cluster.address(0).keyspace().clone(), "crafter".into());
    let key = timers::key("craft", 0, (RequestId(0), 0));
    let actions = vec![Action::Put { key, value: "sword".into(), ttl_ms: None }];
    let set =
        cluster.identify(&Write::Transaction(Transaction { conditions: Vec::new(), actions }));
    let call = cluster.begin_asking(None, LEADER, &address, set);
    meanwhile(&mut cluster)?;
    assert!(matches!(cluster.answer_to(call), Some(Ok(_))));
    let leads = |cluster: &Cluster, node| {
        cluster.node(node).and_then(|it| it.replica(address.id())?.leader()).is_some()
    };
    assert!(leads(&cluster, LEADER));
    cluster.inflict(Harm::PowerCut.on(LEADER));
    cluster.wait(1000)?;
    assert!(leads(&cluster, NodeId(1)) || leads(&cluster, NodeId(2)));
    assert!(taken_over(&cluster).is_empty(), "the others still wait");
    cluster.heal();
    cluster.finish()
}

#[test]
fn the_followers_of_a_restarted_leader_campaign_as_a_cohort() -> Result<(), Violation> {
    for (tolerance, away_ms) in [(Tolerance::REGIONAL, 20), (Tolerance::LOCAL, 3000)] {
        let mut cluster = led_by_one([3, 3, 1], tolerance)?;
        let before = elections(&cluster);
        let counts = count_lines(&mut cluster, [" Question {", " Prepare {"]);
        cluster.inflict_for(Harm::Kill.on(LEADER), away_ms);
        cluster.wait(away_ms + 2000)?;
        assert_eq!(taken_over(&cluster).len(), PARTITIONS);
        assert_eq!(*counts.borrow(), [0, 0], "some partitions asked for themselves");
        assert!(elections(&cluster) - before <= PARTITIONS as u64 + SYSTEM);
        cluster.finish()?;
    }
    Ok(())
}

#[test]
fn a_follower_that_missed_the_restart_of_its_leader_deposes_no_successor() -> Result<(), Violation>
{
    for harm in [Harm::Kill, Harm::Pause] {
        let mut cluster = led_by_one([3, 3, 1], Tolerance::REGIONAL)?;
        cluster.inflict_for(harm.on(NodeId(2)), 8000);
        cluster.wait(1000)?;
        cluster.inflict_for(Harm::Kill.on(LEADER), 20);
        cluster.wait(6000)?;
        assert_eq!(taken_over(&cluster).len(), PARTITIONS);
        let before = elections(&cluster);
        cluster.wait(6000)?;
        assert_eq!(elections(&cluster), before, "{harm:?}");
        cluster.finish()?;
    }
    Ok(())
}

#[test]
fn with_no_request_a_dead_leaders_keys_expire_and_its_replicas_are_replaced()
-> Result<(), Violation> {
    let mut cluster = led_by_one([1, 4, 1], Tolerance::LOCAL)?;
    let actions = vec![Action::Put { key: "k00".into(), value: "1".into(), ttl_ms: Some(2000) }];
    let put = cluster.identify(&Write::Transaction(Transaction { conditions: vec![], actions }));
    cluster.ask(LEADER, 0, put)?.expect("nothing has failed yet");
    cluster.inflict(Harm::PowerCut.on(LEADER));
    // The new leader's own note is one slot, and the expiry is another.
    let last = |cluster: &Cluster| {
        let replicas = cluster.all().iter().filter_map(|node| cluster.replica(node, 0));
        replicas.map(|it| it.acceptor().log().last().0).max().expect("it has members")
    };
    let written = last(&cluster);
    cluster.wait(10_000)?;
    assert_eq!(last(&cluster), written + 2);

    cluster.settle()?;
    assert!((0..PARTITIONS).all(|it| cluster.members(it) == cluster.all() - LEADER));
    cluster.heal();
    cluster.finish()
}

/// Each site has three nodes, and its leaders belong on the first. Followers are elected wherever they
/// are, and they are packed only once the failover is well over.
#[test]
fn nothing_is_rebalanced_just_after_a_failover() -> Result<(), Violation> {
    let mut cluster = led_by_one([1, 3, 3], Tolerance::LOCAL)?;
    let leaders = |cluster: &Cluster| Vec::from_iter((0..PARTITIONS).map(|it| cluster.leader(it)));
    let failed = cluster.leader(0).expect("it has settled");
    // The followers are replaced by nodes that are not the first of their sites.
    cluster.inflict(Harm::PowerCut.on(NodeId(3)));
    cluster.wait(30_000)?;
    cluster.inflict(Harm::PowerCut.on(NodeId(6)));
    cluster.wait(30_000)?;
    cluster.heal();
    cluster.inflict_for(Harm::PowerCut.on(failed), 1000);
    (0..PARTITIONS).for_each(|it| cluster.start_asking(NodeId(1), it, Operation::Locate));
    cluster.wait(1000)?;
    let elected = leaders(&cluster);
    cluster.wait(18_000)?;
    assert_eq!(leaders(&cluster), elected);
    cluster.wait(30_000)?;
    assert_ne!(leaders(&cluster), elected, "nothing had to be rebalanced");
    cluster.finish()
}

#[test]
fn a_watched_partition_does_not_wait() -> Result<(), Violation> {
    let mut cluster = led_by_one([1, 5, 1], Tolerance::LOCAL)?;
    let Ok(Answer::Located(at)) = cluster.ask(LEADER, 0, Operation::Locate)? else { panic!() };
    let outsider = (cluster.all() - cluster.members(0)).iter().next().expect("there are two");
    let watch = Operation::Changes { after: at.version, prefix: Default::default() };
    cluster.start_asking(outsider, 0, watch);
    cluster.wait(100)?;
    cluster.inflict(Harm::PowerCut.on(LEADER));
    cluster.wait(300)?;
    assert_eq!(taken_over(&cluster), [0]);
    cluster.heal();
    cluster.finish()
}

#[test]
fn a_partition_that_has_lost_a_disk_does_not_wait() -> Result<(), Violation> {
    let mut cluster = led_by_one([3, 3, 1], Tolerance::REGIONAL)?;
    // The leader hears nothing of the new disk, and so cannot replace the old one first.
    cluster.inflict(Harm::PowerCut.on(LEADER));
    cluster.wipe(NodeId(8));
    cluster.wait(4000)?;
    assert_eq!(taken_over(&cluster).len(), PARTITIONS);
    cluster.heal();
    cluster.finish()
}

#[test]
fn a_partition_in_the_middle_of_a_move_does_not_wait() -> Result<(), Violation> {
    let mut cluster = led_by_one([1, 4, 1], Tolerance::LOCAL)?;
    let (followers, outsider) = (cluster.members(0) - LEADER, cluster.all() - cluster.members(0));
    cluster.start_move(0, outsider.iter().next().expect("there is one"));
    let has_intent = |it: &Cluster, node| {
        it.replica(node, 0).is_some_and(|it| !it.acceptor().intents().above().is_empty())
    };
    cluster.wait_until(|it| followers.iter().all(|node| has_intent(it, node)))?;
    cluster.inflict(Harm::PowerCut.on(LEADER));
    cluster.wait(300)?;
    assert_eq!(taken_over(&cluster), [0]);
    cluster.heal();
    cluster.finish()
}

#[test]
fn a_zone_that_returns_deposes_none_of_its_successors() -> Result<(), Violation> {
    // Its candidates would win a tie, since they have the higher numbers.
    let mut cluster = led_by_one([3, 3, 1], Tolerance::REGIONAL)?;
    let doomed = cluster.zone(ZoneId(2));
    (0..PARTITIONS).try_for_each(|it| cluster.move_to(it, NodeId(6 + it as u16 % 3)))?;
    cluster.settle()?;
    doomed.iter().for_each(|node| cluster.isolate(node));
    cluster.wait(5000)?;
    let before = elections(&cluster);
    // Two nodes come back, and have requests for the partitions that the third one led.
    cluster.heal();
    cluster.isolate(NodeId(6));
    for _ in 0..20 {
        (0..PARTITIONS).for_each(|it| cluster.start_asking(NodeId(7), it, Operation::Locate));
        cluster.wait(20)?;
    }
    cluster.heal();
    cluster.settle()?;
    assert_eq!(elections(&cluster), before);
    cluster.finish()
}

#[test]
fn a_zone_that_holds_no_replica_finds_the_successor_at_once() -> Result<(), Violation> {
    let mut cluster = led_by_one([5, 3, 1], Tolerance::REGIONAL)?;
    let outsider = (cluster.all() - cluster.members(0)).iter().last().expect("there are six");
    cluster.try_put(outsider, 0)?.expect("nothing has failed yet");
    cluster.wait(60_000)?;
    cluster.inflict(Harm::PowerCut.on(cluster.zone(ZoneId(0))));
    let since = cluster.now_ms();
    cluster.try_put(outsider, 0)?.expect("its successor serves it");
    let took = cluster.now_ms() - since;
    assert!(took < 500, "it took {took} ms of simulated time");
    cluster.heal();
    cluster.finish()
}

#[test]
fn requests_for_a_dark_zone_wait_without_asking_the_directory() -> Result<(), Violation> {
    let mut plan = Plan::calm([3, 3, 1], &[Tolerance::LOCAL, Tolerance::REGIONAL]);
    plan.settings.placement.follow = false;
    let (mut cluster, asked) = (Cluster::start(plan)?, NodeId(3));
    cluster.put(0)?;
    cluster.move_to(0, LEADER)?;
    cluster.settle()?;
    let dark: Nodes = cluster.zone(ZoneId(0));
    cluster.inflict(Harm::PowerCut.on(dark));
    cluster.wait(5000)?;
    let lookups =
        |it: &Cluster| it.node(asked).expect("it runs").status().totals.directory_requests;
    cluster.try_put(asked, 0)?.expect_err("its zone is dark");

    // A client that retries at once makes only a few attempts in a few seconds.
    let (before, until) = (lookups(&cluster), cluster.now_ms() + 5000);
    while cluster.now_ms() < until {
        let refusal = cluster.try_put(asked, 0)?;
        assert!(matches!(&refusal, Err(Failure::Unavailable(why)) if why.contains("z0")));
    }
    assert!(lookups(&cluster) - before <= 12, "{} lookups", lookups(&cluster) - before);
    cluster.heal();
    cluster.finish()
}

/// Each of these shows a bug in `docs/known-issues.md`, and fails once that is fixed.
mod known_issues {
    use super::*;

    /// How long a write from another zone takes, long after the leader that its node last heard of `has_died`.
    fn time_of_a_rare_visit(has_died: bool) -> Result<u64, Violation> {
        let (leader, visitor) = (NodeId(3), NodeId(17));
        let mut cluster = Cluster::start(Plan::calm([2, 9, 1], &[Tolerance::LOCAL]))?;
        cluster.put(0)?;
        cluster.move_to(0, leader)?;
        cluster.try_put(visitor, 0)?.expect("nothing is wrong");
        cluster.wait(60_000)?;
        if has_died {
            cluster.inflict(Harm::Kill.on(leader));
        }
        cluster.wait(30_000)?;
        let began_ms = cluster.now_ms();
        cluster.try_put(visitor, 0)?.expect("the partition has a leader");
        Ok(cluster.now_ms() - began_ms)
    }

    #[test]
    #[should_panic(expected = "it waited for the dead node")]
    fn a_visitor_does_not_wait_for_a_leader_that_was_replaced_long_ago() {
        let [usual_ms, after_ms] = [false, true].map(|it| time_of_a_rare_visit(it).unwrap());
        assert!(
            after_ms < 4 * usual_ms,
            "it waited for the dead node: {after_ms} ms, not {usual_ms}"
        );
    }
}
