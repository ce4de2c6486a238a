//! The first writes to a name are all served, and one that is refused leaves no live partition.

use edgeward_node::{Address, Failure, Fate, Operation};
use edgeward_sim::{Cluster, Harm, Plan, Violation};
use edgeward_store::{Action, Body, Rejection, RequestId, Transaction, Version, Write};
use edgeward_topology::{NodeId, Tolerance, ZoneId};

const FIRST: NodeId = NodeId(0);

fn write(actions: Vec<Action>) -> Write {
    Write::Transaction(Transaction { conditions: Vec::new(), actions })
}

fn put() -> Action {
    Action::Put { key: "round".into(), value: "one".into(), ttl_ms: None }
}

fn add_to_a_word() -> Write {
    write(vec![put(), Action::Add { key: "round".into(), delta: 1 }])
}

fn beside(cluster: &Cluster, name: &str) -> Address {
    Address::new(cluster.address(0).keyspace().clone(), name.to_owned().into())
}

#[test]
fn a_crowd_is_served_through_a_node_that_does_not_create_the_partition() -> Result<(), Violation> {
    let mut cluster = Cluster::start(Plan::calm([2, 3, 1], &[Tolerance::LOCAL]))?;
    cluster.confine(&[ZoneId(1)])?;
    cluster.put(0)?;
    // A node that is the name's registrar hears of it anyway, so several names are tried.
    for number in 0..8 {
        let address = beside(&cluster, &format!("arena-{number}"));
        let mut calls = Vec::new();
        for _ in 0..200 {
            let operation = cluster.identify(&write(vec![put()]));
            calls.push(cluster.begin_asking(None, FIRST, &address, operation));
        }
        cluster.wait_until(|it| calls.iter().all(|call| it.answer_to(*call).is_some()))?;
        let is_served = |call: &&usize| matches!(cluster.answer_to(**call), Some(Ok(_)));
        assert_eq!(calls.iter().filter(is_served).count(), calls.len(), "{address:?}");
    }
    Ok(())
}

#[test]
fn a_refused_write_leaves_no_name() -> Result<(), Violation> {
    let mut plan = Plan::calm([1, 3, 1], &[Tolerance::LOCAL]);
    plan.result_ttl_ms = 3000;
    let mut cluster = Cluster::start(plan)?;
    let rejected = cluster.identify(&add_to_a_word());
    let Operation::Write { id, body } = cluster.identify(&write(vec![put()])) else {
        unreachable!()
    };
    let ahead = Operation::Write { id: RequestId::new(id.issued_ms() + 600_000, 1), body };
    let (game, Operation::Write { id, .. }) = cluster.draw_issue(Tolerance::LOCAL, FIRST, 600_000)
    else {
        unreachable!()
    };
    let issue = Operation::Write { id, body: Body::encode(&add_to_a_word()).unwrap() };
    for (address, operation) in [
        (beside(&cluster, "typo"), rejected),
        (beside(&cluster, "fast-clock"), ahead),
        (cluster.address(game).clone(), issue),
    ] {
        cluster.ask_as(None, FIRST, &address, operation)?.expect_err("it is refused");
        cluster.wait(30_000)?;
        let found = cluster.ask_as(None, FIRST, &address, Operation::Locate)?;
        assert!(
            matches!(found, Err(Failure::NoSuchPartition | Failure::Finished)),
            "{address:?}: {found:?}"
        );
    }
    Ok(())
}

#[test]
fn a_first_issue_for_a_dark_zone_creates_nothing_elsewhere() -> Result<(), Violation> {
    let mut cluster = Cluster::start(Plan::calm([3, 3, 1], &[Tolerance::LOCAL]))?;
    cluster.put(0)?;
    (6..9).for_each(|node| cluster.inflict(Harm::Kill.on(NodeId(node))));
    cluster.wait(10_000)?;
    let (game, issue) = cluster.draw_issue(Tolerance::LOCAL, NodeId(6), 600_000);
    for _ in 0..3 {
        let failure = cluster.ask(FIRST, game, issue.clone())?.expect_err("its zone is dark");
        assert_eq!(failure.fate(), Fate::Retry);
    }
    Ok(())
}

#[test]
fn a_watch_from_the_start_tells_a_name_that_was_never_issued_from_one_that_has_retired()
-> Result<(), Violation> {
    let mut plan = Plan::calm([1, 3, 1], &[Tolerance::LOCAL]);
    plan.result_ttl_ms = 3000;
    let mut cluster = Cluster::start(plan)?;
    let retired = cluster.issue(Tolerance::LOCAL, FIRST, 5000)?;
    cluster.wait(30_000)?;
    let (unborn, _) = cluster.draw_issue(Tolerance::LOCAL, FIRST, 600_000);
    let gone = Failure::Rejected(Rejection::ChangesGone { oldest: Version(1) });
    for (game, expected) in [(retired, gone), (unborn, Failure::Finished)] {
        let address = cluster.address(game).clone();
        let watch = Operation::Changes { after: Version(0), prefix: "".into() };
        assert_eq!(cluster.ask_as(None, FIRST, &address, watch)?, Err(expected));
    }
    Ok(())
}

mod known_issues {
    use super::*;

    #[test]
    #[should_panic(expected = "the name is not created")]
    fn a_zone_that_is_cut_off_creates_a_local_name() {
        let mut cluster = Cluster::start(Plan::calm([3, 3, 1], &[Tolerance::LOCAL])).unwrap();
        cluster.settle().unwrap();
        cluster.isolate(cluster.zone(cluster.zone_of(NodeId(0))));
        cluster.wait(10_000).unwrap();
        cluster.try_put(NodeId(0), 0).unwrap().expect("the name is not created");
    }
}
