//! A crowd buys from one stock.

use edgeward_store::{Body, Decision, Manner, Prepared, TradeRequest, TradeStep, Verdict};

use super::*;

const BUYERS: usize = 60;

/// The shop is Bob's. Its buyers all sort before him, so each decides its own purchase, in the third zone.
fn open_shop(stock: i64) -> Result<(Market, Vec<Address>), Violation> {
    open_shop_in(calm(), stock)
}

fn open_shop_in(plan: Plan, stock: i64) -> Result<(Market, Vec<Address>), Violation> {
    let mut market = Market::open_in([0, 1], plan)?;
    let name = |it| Address::new(market.bob.keyspace().clone(), format!("a-buyer-{it}").into());
    let buyers = Vec::from_iter((0..BUYERS).map(name));
    let shop = (3, &market.bob.clone(), stock);
    for (node, at, gold) in buyers.iter().map(|it| (COORDINATOR.0, it, 1)).chain([shop]) {
        market.write(node, at, &Write::Transaction(add("gold", gold)))?.expect("it is calm");
    }
    Ok((market, buyers))
}

fn begin_buying(market: &mut Market, buyers: &[Address]) -> Vec<usize> {
    let buy = |buyer| {
        let parts = [(&market.bob, add("gold", -1)), (buyer, add("gold", 1))];
        let trade = market.cluster.draw_trade(COORDINATOR, &parts);
        market.cluster.begin_asking(None, COORDINATOR, buyer, trade)
    };
    buyers.iter().map(buy).collect()
}

/// What each sale left in stock, in order.
fn stocks_after(calls: &[usize], market: &Market) -> Vec<i64> {
    let left = |call: &usize| match market.cluster.answer_to(*call) {
        Some(Ok(Answer::Written(it))) => match it.results[..] {
            [ActionResult::Added { sum }, ActionResult::Added { sum: 2 }] => Some(sum),
            [] if it.failed_condition == Some(0) => None,
            _ => panic!("a purchase gave {it:?}"),
        },
        other => panic!("a purchase gave {other:?}"),
    };
    let mut stocks = Vec::from_iter(calls.iter().filter_map(left));
    stocks.sort_unstable();
    stocks
}

/// One at a time, each would take a round trip between zones.
#[test]
fn a_crowd_in_another_zone_buys_the_whole_stock_within_a_second_and_no_more()
-> Result<(), Violation> {
    for stock in [45, BUYERS as i64] {
        let (mut market, buyers) = open_shop(stock)?;
        let calls = begin_buying(&mut market, &buyers);
        market.cluster.wait(1000)?;
        assert_eq!(stocks_after(&calls, &market), Vec::from_iter(0..stock));
        market.check_retires(&market.bob.clone())?;
        market.cluster.finish()?;
    }
    Ok(())
}

#[test]
fn a_crowd_waits_at_the_door_of_a_full_line_and_is_served_or_turned_away_in_time()
-> Result<(), Violation> {
    for (room, are_all_served) in [(16, true), (4, false)] {
        let mut plan = calm();
        plan.settings.limits.trades_in_line = room;
        let (mut market, buyers) = open_shop_in(plan, 100)?;
        market.cluster.wait(500)?;
        let slots = |market: &Market| {
            let node = market.cluster.node(COORDINATOR).expect("it runs");
            let log = |it: &Address| node.replica(it.id()).map(|it| it.acceptor().log().last());
            Vec::from_iter(buyers.iter().map(log))
        };
        let (before, calls, mut longest) = (slots(&market), begin_buying(&mut market, &buyers), 0);
        while calls.iter().any(|it| market.cluster.answer_to(*it).is_none()) {
            market.cluster.wait(5)?;
            // A buyer holds its own keys for as long as it is in the line.
            let now = slots(&market);
            let holds = |at: &usize| {
                now[*at] > before[*at] && market.cluster.answer_to(calls[*at]).is_none()
            };
            longest = longest.max((0..BUYERS).filter(holds).count());
        }
        assert!((2..=2 * room).contains(&longest), "{longest} stood in a line for {room}");
        let is_turned_away =
            |it: &usize| market.cluster.answer_to(*it) == Some(&Err(Failure::Contended));
        let served = Vec::from_iter(calls.into_iter().filter(|it| !is_turned_away(it)));
        assert!(
            served.len() > 2 * room && (served.len() == BUYERS) == are_all_served,
            "{served:?}"
        );
        assert_eq!(stocks_after(&served, &market), Vec::from_iter(100 - served.len() as i64..100));
        market.cluster.finish()?;
    }
    Ok(())
}

#[test]
fn a_crowd_of_trades_that_meet_in_many_partitions_is_served_in_turn() -> Result<(), Violation> {
    serve_rivals(&[COORDINATOR])
}

#[test]
fn so_is_one_that_comes_through_several_nodes() -> Result<(), Violation> {
    serve_rivals(&[0, 1, 2].map(|it| NodeId(COORDINATOR.0 / 3 * 3 + it)))
}

fn serve_rivals(coordinators: &[NodeId]) -> Result<(), Violation> {
    let (mut market, buyers) = open_shop(0)?;
    let writes = |market: &Market| {
        let nodes = market.cluster.all().iter().filter_map(|it| market.cluster.node(it));
        nodes.map(|it| it.status().totals.writes).sum::<u64>()
    };
    let before = writes(&market);
    let calls = Vec::from_iter((0..BUYERS).map(|first| {
        let parts =
            (0..12).map(|it| (&buyers[(first + it * (1 + first % 4)) % BUYERS], add("gold", 1)));
        let via = coordinators[first % coordinators.len()];
        let trade = market.cluster.draw_trade(via, &Vec::from_iter(parts));
        market.cluster.begin_asking(None, via, &buyers[first], trade)
    }));
    market.cluster.wait_until(|it| calls.iter().all(|call| it.answer_to(*call).is_some()))?;
    let served = calls.iter().filter(|it| matches!(market.cluster.answer_to(**it), Some(Ok(_))));
    assert_eq!(served.count(), BUYERS);
    // A part prepares, commits, and has its record cleared. Attempts that are lost would triple that.
    let (written, parts) = (writes(&market) - before, 12 * BUYERS as u64);
    assert!(2 * written <= 9 * parts, "{written} writes for {parts} parts");
    market.cluster.finish()
}

#[test]
fn a_line_is_whole_whenever_its_shops_zone_or_its_coordinator_loses_power() -> Result<(), Violation>
{
    for (after_ms, is_shop) in (40..400).step_by(30).zip([true, false].into_iter().cycle()) {
        let (mut market, buyers) = open_shop(100)?;
        let calls = begin_buying(&mut market, &buyers);
        market.cluster.wait(after_ms)?;
        let nodes = if is_shop { market.cluster.zone(ZoneId(1)) } else { COORDINATOR.into() };
        market.cluster.inflict_for(Harm::PowerCut.on(nodes), 300);
        market.cluster.wait_until(|it| calls.iter().all(|call| it.answer_to(*call).is_some()))?;
        market.cluster.wait(8000)?;
        let mut total = 0;
        for at in buyers.iter().chain([&market.bob.clone()]) {
            total +=
                market.read(COORDINATOR.0, at)?.expect("nothing is held").expect("it has the key");
        }
        assert_eq!(total, 100 + BUYERS as i64, "after {after_ms} ms");
        market.cluster.finish()?;
    }
    Ok(())
}

/// Ada's leader finds her own hold old while the decision is on its way to her slow disks. No coordinator is left.
#[test]
fn a_decider_that_asks_about_its_own_hold_does_not_end_its_decision() -> Result<(), Violation> {
    let mut paid = Vec::new();
    for after_ms in (1000..2200).step_by(100) {
        let mut market = Market::open()?;
        let (ada, bob) = (market.ada.clone(), market.bob.clone());
        let Operation::Trade(trade) = market.payment(1) else { unreachable!() };
        let (id, attempt) = (trade.id, RequestId(trade.id.0 ^ 1 << 40));
        let step = |id, part: usize, step| Operation::Write {
            id,
            body: Body::of_trade(Some(&trade.parts[part].body), step),
        };
        let prepare = |part, manner| {
            let request = Some(TradeRequest { id, sender: None, fingerprint: 1, manner });
            step(
                attempt,
                part,
                TradeStep::Prepare { decider: (&ada).into(), others: Vec::new(), request },
            )
        };
        market
            .cluster
            .ask_as(None, NodeId(0), &ada, prepare(0, Manner::Deciding))?
            .expect("it is calm");
        market.cluster.wait(after_ms)?;
        market
            .cluster
            .ask_as(None, NodeId(3), &bob, prepare(1, Manner::InLine))?
            .expect("it is calm");
        let (holders, verdict) = (vec![(&bob).into()], Verdict::Prepared(Prepared::default()));
        let decide = TradeStep::Decide(Decision { attempt, fingerprint: 1, holders, verdict });
        market.cluster.inflict_for(Harm::DiskTime(150).on(market.cluster.zone(ZoneId(0))), 500);
        market.cluster.begin_asking(None, NodeId(0), &ada, step(id, 0, decide));
        market.cluster.wait(8000)?;
        paid.push(market.paid()?);
    }
    paid.dedup();
    assert_eq!(paid, [1, 0]);
    Ok(())
}
