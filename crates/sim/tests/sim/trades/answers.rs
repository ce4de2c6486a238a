//! Trades at the limits of what a decider can do.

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
