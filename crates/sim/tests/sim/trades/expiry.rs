//! Nobody is given what is past its time, and no later write goes with it.

use super::endings::steps;
use super::*;

fn put(key: impl Into<String>, ttl_ms: Option<u64>) -> Action {
    Action::Put { key: key.into().into(), value: "1".into(), ttl_ms }
}

#[test]
fn a_get_that_waited_for_a_hold_is_not_given_a_key_after_its_time() -> Result<(), Violation> {
    let mut market = Market::open()?;
    let bob = market.bob.clone();
    market
        .write(3, &bob, &Write::Transaction(steps([put("gold", Some(1000))])))?
        .expect("it is calm");
    market.pay_until_proposed()?;
    market.cluster.isolate(market.cluster.zone(ZoneId(0)));
    market.cluster.wait(2000)?;
    market.cluster.heal();
    assert_eq!(market.read(3, &bob)?, Ok(None));
    Ok(())
}

#[test]
fn a_partition_that_a_hold_keeps_beyond_its_time_is_not_read() -> Result<(), Violation> {
    let mut market = Market::open()?;
    let (ada, bob) = (market.ada.clone(), market.bob.clone());
    market.write(3, &bob, &Write::ExpirePartition(Some(1000)))?.expect("it is calm");
    let gift = market.cluster.draw_trade(COORDINATOR, &[&ada, &bob].map(|at| (at, add("gems", 1))));
    market.ask_until_proposed(gift)?;
    market.cluster.isolate(market.cluster.zone(ZoneId(0)));
    market.cluster.wait(2000)?;
    assert_eq!(market.read(3, &bob)?.ok(), None);
    market.cluster.heal();
    market.cluster.wait(10_000)?;
    assert_eq!(market.read(3, &bob)?, Ok(None));
    Ok(())
}

#[test]
fn a_key_behind_a_crowd_is_gone_at_its_time() -> Result<(), Violation> {
    for level in [Level::TRADES, Level::THIRD] {
        let mut plan = calm();
        plan.settings.limits.level = level;
        let mut market = Market::open_in([0, 1], plan)?;
        let (bob, zone) = (market.bob.clone(), market.cluster.zone(ZoneId(1)));
        for batch in 0..8 {
            let actions = (0..250).map(|it| put(format!("best/{batch}/{it}"), Some(1000)));
            let actions = actions.chain([put("gold", Some(1000))]).collect();
            let write = Write::Transaction(Transaction { conditions: Vec::new(), actions });
            market.write(3, &bob, &write)?.expect("it is calm");
        }
        market.cluster.wait(850)?;
        market.cluster.inflict_for(Harm::StalledLog.on(zone), 200);
        market.cluster.wait(170)?;
        assert_eq!(market.read(3, &bob)?, Ok(None), "at {level:?}");
    }
    Ok(())
}

/// Asks a `regional` partition just after 60,000 of its keys have fallen due. Only `gold` stays.
fn ask_behind_a_crowd(level: Level, operation: Operation) -> Outcome {
    ask_after_a_crowd(level, 200, operation)
}

fn ask_after_a_crowd(level: Level, after_ms: u64, operation: Operation) -> Outcome {
    let mut plan = Plan::calm([3, 3, 1], &[Tolerance::REGIONAL]);
    (plan.settings.limits.level, plan.settings.placement.follow) = (level, false);
    let mut cluster = Cluster::start(plan)?;
    cluster.put(0)?;
    cluster.settle()?;
    let board = Address::new(cluster.address(0).keyspace().clone(), "board".into());
    let gold = cluster.identify(&Write::Transaction(add("gold", 1)));
    cluster.ask_as(None, NodeId(3), &board, gold)?.expect("it is calm");
    let due_ms = cluster.now_ms() + 120_000;
    for batch in 100..340 {
        let ttl_ms = Some(due_ms - cluster.now_ms());
        let actions = (0..250).map(|it| put(format!("best/{batch}/{it}"), ttl_ms)).collect();
        let write = Write::Transaction(Transaction { conditions: Vec::new(), actions });
        let write = cluster.identify(&write);
        cluster.ask_as(None, NodeId(3), &board, write)?.expect("it is calm");
    }
    cluster.wait(due_ms + after_ms - cluster.now_ms())?;
    cluster.ask_as(None, NodeId(3), &board, operation)
}

#[test]
fn reads_are_answered_in_time_behind_a_crowd_that_takes_long_to_expire() -> Result<(), Violation> {
    let get = Read::Get { key: "best/339/99".into() };
    let count = Read::Count { start: "".into(), end: None };
    for (level, read, expected) in [
        (Level::TRADES, get.clone(), Finding::Item(None)),
        (Level::THIRD, get, Finding::Item(None)),
        (Level::THIRD, count, Finding::Count(1)),
    ] {
        let answer = ask_behind_a_crowd(level, Operation::Read(read))?;
        assert!(matches!(&answer, Ok(Answer::Found(it)) if it.finding == expected), "{answer:?}");
    }
    Ok(())
}

/// A node's own copy is read as it is, and hurries nothing.
#[test]
fn a_crowd_that_nobody_reads_has_gone_within_two_seconds() -> Result<(), Violation> {
    let export = Operation::Export { start: "".into(), own_copy: true };
    let Ok(Answer::Exported(it)) = ask_after_a_crowd(Level::NEWEST, 2000, export)? else {
        panic!("the export failed");
    };
    assert_eq!(it.page.items.len(), 1);
    Ok(())
}

#[test]
fn an_export_has_no_key_of_a_crowd_that_is_due() -> Result<(), Violation> {
    let export = Operation::Export { start: "".into(), own_copy: false };
    let Ok(Answer::Exported(it)) = ask_behind_a_crowd(Level::THIRD, export)? else {
        panic!("the export failed");
    };
    assert_eq!(it.page.items.len(), 1);
    Ok(())
}

#[test]
fn a_late_write_does_not_follow_a_hold_that_is_yet_to_apply() -> Result<(), Violation> {
    let mut plan = calm();
    plan.settings.limits.level = Level::TRADES;
    let mut market = Market::open_in([0, 1], plan)?;
    let (bob, payment) = (market.bob.clone(), market.payment(1));
    market.write(3, &bob, &Write::ExpirePartition(Some(120)))?.expect("it is calm");
    market.cluster.inflict_for(Harm::StalledLog.on(market.cluster.zone(ZoneId(1))), 200);
    let call = market.cluster.begin_asking(None, COORDINATOR, &market.ada, payment);
    market.cluster.wait(150)?;
    market.write(3, &bob, &Write::Transaction(add("gems", 1)))?.expect("the hold soon ends");
    market.cluster.wait(2000)?;
    assert!(matches!(market.cluster.answer_to(call), Some(Ok(_))));
    let kept = market.write(3, &bob, &Write::Transaction(add("gems", -1)))?;
    assert!(matches!(kept, Ok(Answer::Written(it)) if it.failed_condition.is_none()));
    Ok(())
}
