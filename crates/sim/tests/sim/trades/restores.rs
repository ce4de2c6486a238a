//! Seals, and restores in place, among trades.

use edgeward_node::Basis;
use edgeward_store::{Guard, Obstacle, Replaces, Restore, Terms};

use super::*;

impl Market {
    /// The restore of Bob as he is now.
    fn back_up(&mut self) -> Result<Write, Violation> {
        let export = Operation::Export { start: "".into(), own_copy: false };
        let Ok(Answer::Exported(it)) = self.cluster.ask_as(None, NodeId(3), &self.bob, export)?
        else {
            panic!("it is calm")
        };
        let Basis::Counted(_, trades) = it.basis else { panic!("it is at level 4") };
        let (mark, source, items) = (trades.sum, it.page.summary, it.page.items);
        let (number, provisional_ttls_ms, unsettled) = Default::default();
        let (is_last, replaces) = (true, Replaces::Anything);
        let terms = Some(Terms { guard: Guard::SameTrades, trades: Some(trades) });
        Ok(Write::Restore(Box::new(Restore {
            mark,
            number,
            is_last,
            replaces,
            source,
            items,
            provisional_ttls_ms,
            unsettled,
            terms,
        })))
    }
}

#[test]
fn a_tombstone_and_the_generation_after_it_know_of_a_trade() -> Result<(), Violation> {
    let mut market = Market::open()?;
    let (bob, early, payment) = (market.bob.clone(), market.back_up()?, market.payment(5));
    market.ask(payment)?.expect("it is calm");
    let late = market.back_up()?;
    market.write(3, &bob, &Write::DeletePartition)?.expect("it is calm");
    market.cluster.wait(3 * RESULT_TTL_MS)?;
    for is_retired in [true, false] {
        let refusal = market.write(3, &bob, &early)?;
        assert!(
            matches!(refusal, Err(Failure::Rejected(Rejection::NotRestored(Obstacle::Traded(_))))),
            "{refusal:?}"
        );
        let place = market.cluster.ask_as(None, NodeId(3), &bob, Operation::Locate)?;
        assert_eq!(place.err(), is_retired.then_some(Failure::NoSuchPartition));
        market.write(3, &bob, &Write::Transaction(add("gold", 1)))?.expect("it is calm");
    }
    market.write(3, &bob, &late)?.expect("it has the same trades");
    assert_eq!(market.paid()?, 5);
    Ok(())
}

#[test]
fn a_name_that_is_no_live_match_is_not_made_one_in_place() -> Result<(), Violation> {
    let mut market = Market::open()?;
    let Operation::Trade(trade) = market.payment(0) else { unreachable!() };
    let zone = market
        .cluster
        .node(NodeId(3))
        .expect("it runs")
        .catalog()
        .topology
        .zone(ZoneId(1))
        .name
        .clone();
    let name = IssuedName { prefix: b"match", zone: &zone, lifetime_ms: 600_000, id: trade.id };
    let (game, image) =
        (Address::new(market.bob.keyspace().clone(), name.encode()), market.back_up()?);
    let refusal = Failure::Rejected(Rejection::NotRestored(Obstacle::Finished));
    assert_eq!(market.write(3, &game, &image)?, Err(refusal));
    Ok(())
}

#[test]
fn seals_that_race_a_trade_keep_all_of_it_or_none() -> Result<(), Violation> {
    let mut seen = Vec::new();
    for delay_ms in (0..600).step_by(25) {
        let mut market = Market::open()?;
        let (both, payment) = ([market.ada.clone(), market.bob.clone()], market.payment(1));
        let call = market.cluster.begin_asking(None, COORDINATOR, &both[0], payment);
        market.cluster.wait(delay_ms)?;
        let mut gold = [0; 2];
        let first = (delay_ms / 25 % 2) as usize;
        for at in [first, 1 - first] {
            let (node, at, gold) = (NodeId(3 * at as u16), &both[at], &mut gold[at]);
            let Ok(Answer::Written(sealed)) =
                market.cluster.write_for_drop(node, at, &Write::Seal)?
            else {
                panic!("it is calm")
            };
            assert_eq!(market.read(node.0, at)?, Err(Failure::Rejected(Rejection::Sealed)));
            let export = Operation::Export { start: "".into(), own_copy: false };
            let Ok(Answer::Exported(it)) = market.cluster.ask_as(None, node, at, export)? else {
                panic!("it is calm")
            };
            assert_eq!(it.page.summary.version, sealed.version);
            *gold = String::from_utf8_lossy(&it.page.items[0].value).parse().expect("it is gold");
        }
        market.cluster.wait_until(|it| it.answer_to(call).is_some())?;
        let fate =
            market.cluster.answer_to(call).and_then(|it| it.as_ref().err()).map(Failure::fate);
        assert!(
            matches!((gold, fate), ([99, 1], None) | ([100, 0], Some(Fate::Retry))),
            "after {delay_ms} ms: {gold:?} and {:?}",
            market.cluster.answer_to(call)
        );
        seen.push(gold);
    }
    assert!(seen.contains(&[99, 1]) && seen.contains(&[100, 0]));
    Ok(())
}

#[test]
fn a_seal_ends_a_watch_that_waits() -> Result<(), Violation> {
    let mut market = Market::open()?;
    let watch = |after| Operation::Changes { after, prefix: "".into() };
    let mark = market.cluster.ask_as(None, NodeId(3), &market.bob, watch(Operation::FROM_NOW))?;
    let Ok(Answer::Changes(mark)) = mark else { panic!("it is calm") };
    let call = market.cluster.begin_asking(None, NodeId(3), &market.bob, watch(mark.through));
    market.cluster.wait(100)?;
    market.cluster.write_for_drop(NodeId(3), &market.bob, &Write::Seal)?.expect("it is calm");
    market.cluster.wait(100)?;
    assert_eq!(market.cluster.answer_to(call), Some(&Err(Failure::Rejected(Rejection::Sealed))));
    Ok(())
}
