//! The version of a write that follows a look at one part of a trade.

use bytes::Bytes;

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

/// Buyers in the first and third zones stand in Bob's line, and those of the third meet `harm` after so long. A client then sees
/// which of the first have bought, and writes to the shop. Returns how many of those sales have later versions than its write.
fn sales_passed(after_ms: u64, harm: impl Fn(&mut Cluster)) -> Result<usize, Violation> {
    let mut market = Market::open()?;
    let (shop, mut near) = (market.bob.clone(), Vec::new());
    let leaders = [0, 6].into_iter().cycle().take(after_ms as usize / 5 + 40);
    let buyers =
        leaders.enumerate().map(|(number, node)| market.join(&format!("a-buyer-{number}"), node));
    let buyers: Vec<_> = buyers.collect::<Result<_, _>>()?;
    for (number, buyer) in buyers.iter().enumerate() {
        if number as u64 == after_ms / 5 {
            harm(&mut market.cluster);
        }
        let (key, mut sale) = (Bytes::from(format!("sale{number}")), add("gold", 1));
        sale.actions.push(Action::Put { key: key.clone(), value: "1".into(), ttl_ms: None });
        let via = [NodeId(0), NodeId(7)][number % 2];
        let trade = market.cluster.draw_trade(via, &[(&shop, sale), (buyer, add("gems", 1))]);
        market.cluster.begin_asking(None, via, buyer, trade);
        near.extend((number % 2 == 0).then_some((buyer, key)));
        market.cluster.wait(5)?;
    }
    let get = |key| Operation::Read(Read::Get { key });
    let version = |answer: Option<&Result<Answer, Failure>>| match answer {
        Some(Ok(Answer::Found(Found { finding: Finding::Item(Some(it)), .. }))) => Some(it.version),
        _ => None,
    };
    let look =
        |it: &(&Address, _)| market.cluster.begin_asking(None, NodeId(0), it.0, get("gems".into()));
    let looks = Vec::from_iter(near.iter().map(look));
    market.cluster.wait(300)?;
    let seen =
        near.into_iter().zip(looks).filter(|it| version(market.cluster.answer_to(it.1)).is_some());
    let seen = Vec::from_iter(seen.map(|((_, key), _)| key));
    assert!(seen.len() > 20);
    // One attempt's time is shorter than the wait for slow disks.
    let mut attempts = (0..5).map(|_| market.write(0, &shop, &Write::Transaction(add("gems", 1))));
    attempts
        .find(|it| !matches!(it, Ok(Err(Failure::Contended))))
        .expect("it waits only so long")?
        .expect("he is well");
    market.cluster.heal();
    market.cluster.wait(10_000)?;
    let (note, mut passed) = (market.bobs_version("gems")?, 0);
    for key in seen {
        let sale = market.cluster.ask_as(None, NodeId(3), &shop, get(key))?;
        passed += usize::from(version(Some(&sale)).expect("it has applied") > note);
    }
    Ok(passed)
}

#[test]
fn a_write_follows_sales_that_stand_behind_one_whose_decider_has_slow_disks()
-> Result<(), Violation> {
    let stall = |it: &mut Cluster| it.inflict_for(Harm::StalledLog.on(it.zone(ZoneId(2))), 2500);
    assert_eq!(sales_passed(600, stall)?, 0);
    Ok(())
}

#[test]
fn so_it_does_if_the_shops_own_log_then_stalls_on_their_commits() -> Result<(), Violation> {
    let stall = |it: &mut Cluster| {
        it.inflict_for(Harm::StalledLog.on(it.zone(ZoneId(2))), 2500);
        it.wait(200).expect("no rule is broken");
        it.inflict_for(Harm::StalledLog.on(it.zone(ZoneId(1))), 5000);
    };
    assert_eq!(sales_passed(600, stall)?, 0);
    Ok(())
}

#[test]
#[should_panic(expected = "the write came first")]
fn open_bug_so_it_does_if_that_ones_decider_is_out_of_reach() {
    let passed = sales_passed(600, |it| it.isolate(it.zone(ZoneId(2)))).unwrap();
    assert_eq!(passed, 0, "the write came first");
}
