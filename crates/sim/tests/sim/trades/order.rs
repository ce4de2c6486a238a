//! The version of a write that follows a look at one part of a trade.

use super::endings::steps;
use super::*;

impl Market {
    /// Both live in the first zone, so Ada's part can be seen long before the coordinator's commit reaches Bob.
    fn see_adas_part() -> Result<Self, Violation> {
        let mut market = Self::open_in([0, 0], calm())?;
        for name in ["abel", "eve", "zoe"] {
            market.join(name, 0)?;
        }
        market.pay_until_proposed()?;
        market.cluster.wait(3)?;
        assert_eq!(market.read(0, &market.ada.clone())?, Ok(Some(99)));
        Ok(market)
    }

    fn give_bob_a_gem(&mut self) -> Result<(), Violation> {
        self.write(0, &self.bob.clone(), &Write::Transaction(add("gems", 1)))?.expect("he is well");
        Ok(())
    }

    fn check_gold_came_first(&mut self) -> Result<(), Violation> {
        assert!(self.bobs_version("gold")? < self.bobs_version("gems")?);
        Ok(())
    }
}

#[test]
fn a_write_follows_a_trade_that_its_sender_has_seen_even_if_the_coordinator_dies()
-> Result<(), Violation> {
    for dies in [false, true] {
        let mut market = Market::see_adas_part()?;
        dies.then(|| market.cluster.inflict(Harm::Kill.on(COORDINATOR)));
        market.give_bob_a_gem()?;
        market.check_gold_came_first()?;
    }
    Ok(())
}

#[test]
fn so_does_a_trade_whether_that_partition_decides_it_or_holds() -> Result<(), Violation> {
    for others in [&["abel"][..], &["zoe"], &["abel", "eve"], &["eve", "zoe"]] {
        let mut market = Market::see_adas_part()?;
        let names = others.iter().chain(&["bob"]);
        let all = Vec::from_iter(
            names.map(|it| Address::new(market.ada.keyspace().clone(), (*it).into())),
        );
        let parts = Vec::from_iter(all.iter().map(|it| (it, add("gems", 1))));
        let gift = market.cluster.draw_trade(NodeId(0), &parts);
        market.cluster.ask_as(None, NodeId(0), &all[0], gift)?.expect("it is calm");
        market.check_gold_came_first()?;
    }
    Ok(())
}

#[test]
fn so_does_a_write_to_a_leader_that_has_inherited_the_hold() -> Result<(), Violation> {
    for is_killed in [false, true] {
        let mut market = Market::see_adas_part()?;
        market.cluster.inflict(Harm::Kill.on(COORDINATOR));
        let (bob, gem) = (market.bob.clone(), Write::Transaction(add("gems", 1)));
        let moving = Operation::Move { site: "z0-s1".into(), id: None };
        match is_killed {
            true => market.cluster.inflict(Harm::Kill.on(NodeId(0))),
            false => _ = market.cluster.begin_asking(None, NodeId(0), &bob, moving),
        }
        market.write(1, &bob, &gem)?.expect("his zone has a quorum");
        market.check_gold_came_first()?;
    }
    Ok(())
}

#[test]
fn writes_wait_for_a_dark_decider_only_until_its_hold_is_two_seconds_old() -> Result<(), Violation>
{
    let mut market = Market::open()?;
    market.pay_until_proposed()?;
    market.cluster.isolate(market.cluster.zone(ZoneId(0)));
    for patience_ms in [2000, 10] {
        let gem = market.cluster.identify(&Write::Transaction(add("gems", 1)));
        let call = market.cluster.begin_asking(None, NodeId(3), &market.bob, gem);
        market.cluster.wait(patience_ms)?;
        assert!(matches!(market.cluster.answer_to(call), Some(Ok(_))), "{patience_ms}");
    }
    Ok(())
}

#[test]
fn a_write_does_not_wait_for_a_trade_that_a_slow_third_part_keeps_undecided()
-> Result<(), Violation> {
    let mut market = Market::open()?;
    let (bob, eve) = (market.bob.clone(), market.join("eve", 7)?);
    let gift = market
        .cluster
        .draw_trade(NodeId(3), &[&market.ada, &bob, &eve].map(|it| (it, add("gold", 1))));
    market.cluster.inflict_for(Harm::StalledLog.on(market.cluster.zone(ZoneId(2))), 900);
    let call = market.cluster.begin_asking(None, NodeId(3), &bob, gift);
    for _ in 0..3 {
        let gem = market.cluster.identify(&Write::Transaction(add("gems", 1)));
        market.cluster.wait(100)?;
        assert_eq!(market.cluster.answer_to(call), None);
        let gem = market.cluster.begin_asking(None, NodeId(3), &bob, gem);
        market.cluster.wait(200)?;
        assert!(matches!(market.cluster.answer_to(gem), Some(Ok(_))));
    }
    market.cluster.wait(2000)?;
    assert!(matches!(market.cluster.answer_to(call), Some(Ok(_))));
    Ok(())
}

#[test]
fn holds_that_overlap_for_ever_keep_a_write_only_for_one_trades_time() -> Result<(), Violation> {
    let (mut market, mut gem) = (Market::open()?, None);
    for number in 0..60 {
        let key = format!("letter{number}").into();
        let letter = steps([Action::Put { key, value: "1".into(), ttl_ms: None }]);
        let parts = [&market.ada, &market.bob].map(|it| (it, letter.clone()));
        let trade = market.cluster.draw_trade(COORDINATOR, &parts);
        market.cluster.begin_asking(None, COORDINATOR, &market.ada, trade);
        if number == 40 {
            let write = market.cluster.identify(&Write::Transaction(add("gems", 1)));
            gem = Some(market.cluster.begin_asking(None, NodeId(3), &market.bob, write));
        }
        market.cluster.wait(10)?;
    }
    assert!(matches!(gem.and_then(|it| market.cluster.answer_to(it)), Some(Ok(_))));
    Ok(())
}
