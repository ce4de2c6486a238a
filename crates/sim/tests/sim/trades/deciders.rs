//! Deciders that callers choose, and what a call is told when it loses to other trades.

use super::*;

fn decided_by(number: u32, trade: &Operation) -> Operation {
    let Operation::Trade(mut trade) = trade.clone() else { panic!("it is a trade") };
    trade.decider = Some(number);
    Operation::Trade(trade)
}

#[test]
fn of_calls_with_one_id_that_choose_different_deciders_at_most_one_applies() -> Result<(), Violation>
{
    let (mut market, mut applied) = (Market::open()?, 0);
    for after_ms in (0..200).step_by(10) {
        let (payment, ada) = (market.payment(1), market.ada.clone());
        let first = market.cluster.begin_asking(None, NodeId(0), &ada, decided_by(1, &payment));
        market.cluster.wait(after_ms)?;
        let second = market.cluster.ask_as(None, NodeId(3), &ada, payment)?;
        market.cluster.wait_until(|it| it.answer_to(first).is_some())?;
        let answers = [market.cluster.answer_to(first).expect("it has come"), &second];
        let reused = Err(Failure::Rejected(Rejection::RequestIdReused));
        assert!(answers.contains(&&reused), "after {after_ms} ms: {answers:?}");
        applied += answers.iter().filter(|it| it.is_ok()).count() as i64;
        assert_eq!(market.paid()?, applied);
    }
    assert!(applied > 0);
    market.cluster.finish()
}

#[test]
fn a_choice_needs_level_4_and_a_part() -> Result<(), Violation> {
    let mut plan = calm();
    plan.settings.limits.level = Level::THIRD;
    let mut market = Market::open_in([0, 1], plan)?;
    let (early, late) = (market.payment(1), market.payment(1));
    assert_eq!(market.ask(decided_by(1, &early))?, Err(Failure::NeedsLevelFour));
    market.cluster.finalize(Level::FOURTH)?;
    market.cluster.wait(1000)?;
    assert_eq!(market.ask(decided_by(2, &late))?, Err(Failure::BadDecider));
    assert_eq!(market.paid()?, 0);
    Ok(())
}

/// Each gift overwrites Bob's key, so they can form no line, and each holds it for a round trip between zones.
#[test]
fn trades_that_run_out_of_time_behind_others_say_so() -> Result<(), Violation> {
    let mut market = Market::open()?;
    let put = Action::Put { key: "gift".into(), value: "hat".into(), ttl_ms: None };
    let gift = Transaction { conditions: Vec::new(), actions: vec![put] };
    let mut givers = Vec::new();
    for number in 0..200 {
        let at = Address::new(market.bob.keyspace().clone(), format!("a-giver-{number}").into());
        market.write(COORDINATOR.0, &at, &Write::Transaction(add("gold", 1)))?.expect("it is calm");
        givers.push(at);
    }
    let calls = Vec::from_iter(givers.iter().map(|giver| {
        let parts = [(&market.bob, gift.clone()), (giver, add("gold", -1))];
        let trade = market.cluster.draw_trade(COORDINATOR, &parts);
        market.cluster.begin_asking(None, COORDINATOR, giver, trade)
    }));
    market.cluster.wait_until(|it| calls.iter().all(|call| it.answer_to(*call).is_some()))?;
    let answers = calls.iter().filter_map(|it| market.cluster.answer_to(*it));
    let mut failures = Vec::from_iter(answers.filter_map(|it| it.clone().err()));
    // One may have been decided as its time ran out.
    failures.retain(|it| *it != Failure::TimedOut);
    assert!(failures.len() > 50, "{failures:?}");
    assert!(failures.iter().all(|it| *it == Failure::Contended), "{failures:?}");
    market.cluster.finish()
}
