//! Trades at the limits of what a decider can do.

use edgeward_store::{Body, Decision, Item, Prepared, TradeStep, Verdict};

use super::endings::steps;
use super::*;

#[test]
fn a_view_of_busy_partitions_reads_more_than_a_decision_can_carry() -> Result<(), Violation> {
    let (mut market, mut all) = (Market::open()?, Vec::new());
    let sizes = Vec::from_iter(900_000..900_006);
    for size in &sizes {
        let at = market.join(&format!("map{}", (size + 3) % 6), 0)?;
        let put = Action::Put { key: "m".into(), value: vec![0; size - 1].into(), ttl_ms: None };
        market.write(0, &at, &Write::Transaction(steps([put])))?.expect("it is calm");
        all.push(at);
    }
    let parts = Vec::from_iter(all.iter().map(|at| (at, steps([Action::Get { key: "m".into() }]))));
    let view = market.cluster.draw_trade(COORDINATOR, &parts);
    let call = market.cluster.begin_asking(None, COORDINATOR, &all[0], view);
    while market.cluster.answer_to(call).is_none() {
        for at in &all {
            market.write(0, at, &Write::Transaction(add("steps", 1)))?.expect("it is calm");
        }
    }
    let read = market.cluster.answer_to(call).cloned().expect("it has ended").map(|it| match it {
        Answer::Written(it) => Vec::from_iter(it.results.iter().map(ActionResult::read_bytes)),
        other => panic!("a trade gave {other:?}"),
    });
    assert_eq!(read, Ok(sizes));
    Ok(())
}

#[test]
fn a_hold_ends_although_its_decider_cannot_be_placed() -> Result<(), Violation> {
    let mut market = Market::open()?;
    let (guild, bob) = (Address::new("wide".into(), "guild".into()), market.bob.clone());
    market.cluster.set_keyspace("wide", Some(Tolerance { f_z: 2, ..Tolerance::LOCAL }))?;
    let gift =
        market.cluster.draw_trade(COORDINATOR, &[&guild, &bob].map(|at| (at, add("gold", 1))));
    market.ask_until_logged(gift, &bob, 1)?;
    market.cluster.inflict_for(Harm::Kill.on(COORDINATOR), 1000);
    market.cluster.wait(10_000)?;
    assert_eq!(market.read(3, &bob)?, Ok(Some(0)));
    Ok(())
}

/// No coordinator makes such a trade at this level now, so the story sends its decision as `559070fa` did.
#[test]
fn a_trade_that_needs_the_third_level_keeps_its_result_from_before_the_roll()
-> Result<(), Violation> {
    let mut plan = calm();
    plan.settings.limits.level = Level::TRADES;
    let mut market = Market::open_in([0, 1], plan)?;
    let (ada, bob) = (market.ada.clone(), market.bob.clone());
    let get = Action::Get { key: "gems".into() };
    let put = Action::Put { key: "gems".into(), value: "1".into(), ttl_ms: None };
    let parts = [(&ada, steps([put.clone()])), (&bob, steps([put, get]))];
    let gift = market.cluster.draw_trade(COORDINATOR, &parts);
    let Operation::Trade(trade) = &gift else { unreachable!() };
    let Operation::Write { id: attempt, .. } = market.cluster.identify(&Write::DeletePartition)
    else {
        unreachable!()
    };
    let item =
        Item { key: "gems".into(), value: "1".into(), version: Version(0), expires_at_ms: None };
    let results_after = vec![ActionResult::Put, ActionResult::Got(Some(item))];
    let decision = Decision {
        attempt,
        fingerprint: edgeward_schema::trade::fingerprint(trade),
        holders: Vec::new(),
        verdict: Verdict::Prepared(Prepared { results_after, ..Prepared::default() }),
    };
    let body = Body::of_trade(Some(&trade.parts[0].body), TradeStep::Decide(decision));
    let first = market.ask(Operation::Write { id: trade.id, body })?.expect("it is calm");
    assert_eq!(market.ask(gift)?, Ok(first));
    let another = market.cluster.draw_trade(COORDINATOR, &parts);
    assert_eq!(market.ask(another)?, Err(Failure::NoVersionsYet));
    Ok(())
}

/// The story sends the steps as a coordinator of `559070fa` does.
#[test]
fn a_step_that_needs_the_third_level_is_refused_at_once_until_then() -> Result<(), Violation> {
    let mut plan = calm();
    plan.settings.limits.level = Level::TRADES;
    let mut market = Market::open_in([0, 1], plan)?;
    let mut part = add("gold", 1);
    part.actions.push(Action::Get { key: "gold".into() });
    let Operation::Write { id, body } = market.cluster.identify(&Write::Transaction(part)) else {
        unreachable!()
    };
    let step =
        TradeStep::Prepare { decider: (&market.ada).into(), others: Vec::new(), request: None };
    let prepare = Operation::Write { id, body: Body::of_trade(Some(&body), step) };
    for node in market.cluster.all().iter() {
        let answer = market.cluster.ask_as(None, node, &market.bob, prepare.clone())?;
        assert_eq!(answer, Err(Failure::NoTradesYet), "{node}");
    }
    assert_eq!(market.paid()?, 0);
    Ok(())
}

#[test]
fn a_retry_gets_its_result_although_a_part_has_gone_dark_since() -> Result<(), Violation> {
    for count in [2, 3] {
        let mut market = Market::open()?;
        let all = [market.ada.clone(), market.bob.clone(), market.join("eve", 0)?];
        let gift = market
            .cluster
            .draw_trade(COORDINATOR, &all.each_ref().map(|it| (it, add("gold", 1)))[..count]);
        let first = market.ask(gift.clone())?.expect("it is calm");
        market.cluster.wait(500)?;
        market.cluster.isolate(market.cluster.zone(ZoneId(1)));
        assert_eq!(market.ask(gift)?, Ok(first));
    }
    Ok(())
}

mod known_issues {
    use super::*;

    #[test]
    #[should_panic(expected = "its outcome is not told")]
    fn a_trade_that_has_been_decided_is_answered_while_a_part_is_out_of_reach() {
        let mut market = Market::open().unwrap();
        let payment = market.payment(1);
        market.ask_until_proposed(payment.clone()).unwrap();
        market.cluster.isolate(market.cluster.zone(ZoneId(1)));
        market.cluster.wait(8000).unwrap();
        assert_eq!(market.read(0, &market.ada.clone()).unwrap(), Ok(Some(99)));
        market.ask(payment).unwrap().expect("its outcome is not told");
    }
}
