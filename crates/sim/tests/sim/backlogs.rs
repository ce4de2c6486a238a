//! The work that feeds and timers cause does not grow with what waits.

use edgeward_node::{Address, Answer, Operation};
use edgeward_schema::feed::{Batch, MAX_GROUPS, Poll, Receipt, Take};
use edgeward_sim::{Cluster, Plan, Violation};
use edgeward_store::{Action, RequestId, Transaction, Write, timers};
use edgeward_topology::{NodeId, Tolerance};

const LEADER: NodeId = NodeId(0);
const STEPS: usize = 250;

fn start(mut plan: Plan) -> Result<Cluster, Violation> {
    plan.settings.placement.follow = false;
    let mut cluster = Cluster::start(plan)?;
    cluster.put(0)?;
    cluster.move_to(0, LEADER)?;
    cluster.settle().map(|()| cluster)
}

fn put_all(cluster: &mut Cluster, key: impl Fn(usize) -> bytes::Bytes) -> Result<(), Violation> {
    let put = |it| Action::Put { key: key(it), value: "1".into(), ttl_ms: None };
    let transaction =
        Transaction { conditions: Vec::new(), actions: (0..STEPS).map(put).collect() };
    let (write, address) =
        (cluster.identify(&Write::Transaction(transaction)), cluster.address(0).clone());
    cluster.ask_as(None, LEADER, &address, write)?.expect("it is calm");
    Ok(())
}

fn begin_poll(cluster: &mut Cluster, group: u64, receipt: Receipt, take: Option<Take>) -> usize {
    let poll = Poll { node: LEADER, group, consumer: 1, receipt, lease_ms: 600_000, take };
    let address = Address::new(cluster.address(0).keyspace().clone(), "".into());
    cluster.begin_asking(None, LEADER, &address, Operation::Feed(poll.into()))
}

fn batch(cluster: &Cluster, call: usize) -> Option<Batch> {
    cluster.answer_to(call).map(|answer| match answer {
        Ok(Answer::Fed(batch)) => (**batch).clone(),
        other => panic!("a poll gave {other:?}"),
    })
}

#[test]
fn groups_that_catch_up_on_many_small_edits_share_one_pace_and_all_get_them()
-> Result<(), Violation> {
    const WRITES: usize = 160;
    let mut cluster = start(Plan::calm([1, 3, 1], &[Tolerance::LOCAL]))?;
    let keyspace = cluster.address(0).keyspace().clone();
    cluster.add_feed(&keyspace, MAX_GROUPS)?;
    cluster.wait_until(|it| it.node(LEADER).is_some_and(|it| !it.catalog().feeds.is_empty()))?;
    (0..WRITES).try_for_each(|_| put_all(&mut cluster, |it| format!("e{it}").into()))?;
    let catalog = cluster.node(LEADER).expect("it runs").catalog().clone();
    let groups = catalog.feeds[&*keyspace].groups.values();
    let mut consumers = Vec::from_iter(
        groups.map(|&it| (it, begin_poll(&mut cluster, it, Receipt::default(), None), 0)),
    );
    let began = cluster.now_ms();
    while consumers.iter().any(|it| it.2 < WRITES * (STEPS - 1)) {
        cluster.wait(5)?;
        for (group, call, edits) in &mut consumers {
            let Some(Batch { stretches, .. }) = batch(&cluster, *call) else { continue };
            *edits += stretches.iter().map(|it| it.2.further_edits()).sum::<usize>();
            let receipt = Receipt(stretches.into_iter().map(|it| (it.0, it.2.through)).collect());
            *call = begin_poll(&mut cluster, *group, receipt, None);
        }
        let (given, took_ms) =
            (consumers.iter().map(|it| it.2 as u64).sum::<u64>(), cluster.now_ms() - began);
        assert!(given <= 20_000 + 400 * took_ms && took_ms < 5000, "{given} edits in {took_ms} ms");
    }
    Ok(())
}

/// With no cache, each look at the timers reads a page.
#[test]
fn timers_that_are_all_lent_are_not_looked_at_again_until_there_is_another() -> Result<(), Violation>
{
    let mut plan = Plan::calm([1, 3, 1], &[Tolerance::LOCAL]);
    plan.settings.cache_bytes = 0;
    let mut cluster = start(plan)?;
    let set = |cluster: &mut Cluster, number: u128| {
        put_all(cluster, |place| timers::key("forge", 1, (RequestId(number), place)))
    };
    let mut loan = 0;
    // Gives how many the worker is lent until two polls have come back empty, and what was read during the last.
    let mut work = |cluster: &mut Cluster| {
        let reads = |it: &Cluster| it.node(LEADER).expect("it runs").status().totals.page_reads;
        let (mut lent, mut empty_polls, mut before) = (0, 0, 0);
        while empty_polls < 2 {
            before = reads(cluster);
            let take = Take { queue: "forge".into(), limit: 1024, loan };
            let call = begin_poll(cluster, 0, Receipt::default(), Some(take));
            cluster.wait_until(|it| it.answer_to(call).is_some())?;
            let taken = batch(cluster, call).expect("it has just come").taken;
            (loan, lent) = (taken.loan, lent + taken.timers.len());
            empty_polls += usize::from(taken.timers.is_empty());
        }
        Ok::<_, Violation>((lent, reads(cluster) - before))
    };
    (0..10).try_for_each(|it| set(&mut cluster, 2 * it))?;
    assert_eq!(work(&mut cluster)?, (10 * STEPS, 0));
    set(&mut cluster, 13)?;
    assert_eq!(work(&mut cluster)?, (STEPS, 0));
    Ok(())
}
