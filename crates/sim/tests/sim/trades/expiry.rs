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
