//! What trades do to the other requests of their partitions.

use super::endings::steps;
use super::*;

fn look(key: &'static str) -> Transaction {
    steps([Action::Get { key: key.into() }])
}

/// Holds on Bob's profile overlap for 4 s, and a put of it waits for them.
#[test]
fn a_starved_write_is_served_and_stops_no_trade_of_other_keys() -> Result<(), Violation> {
    for has_stranded_hold in [false, true] {
        let mut market = Market::open()?;
        let (abel, bob) = (market.join("abel", 7)?, market.bob.clone());
        if has_stranded_hold {
            market.pay_until_proposed()?;
            market.cluster.isolate(market.cluster.zone(ZoneId(0)));
            market.cluster.wait(10_000)?;
        }
        let mut calls = Vec::new();
        for round in 0..400 {
            let test = market
                .cluster
                .draw_trade(COORDINATOR, &[(&abel, add("looks", 1)), (&bob, look("profile"))]);
            market.cluster.begin_asking(None, COORDINATOR, &abel, test);
            if round == 20 {
                let put = market.cluster.identify(&Write::Transaction(add("profile", 1)));
                calls.push(market.cluster.begin_asking(None, NodeId(3), &bob, put));
            } else if round < 100 {
                let other = market
                    .cluster
                    .draw_trade(COORDINATOR, &[(&abel, add("looks", 1)), (&bob, look("gems"))]);
                calls.push(market.cluster.begin_asking(None, COORDINATOR, &abel, other));
            }
            market.cluster.wait(10)?;
        }
        for answer in calls.into_iter().map(|it| market.cluster.answer_to(it)) {
            assert!(matches!(answer, Some(Ok(_))), "{answer:?}");
        }
    }
    Ok(())
}

#[test]
fn a_view_is_served_by_nodes_that_are_low_on_room() -> Result<(), Violation> {
    let mut market = Market::open()?;
    market.cluster.inflict(Harm::InReserve.on(market.cluster.all()));
    market.cluster.wait(5000)?;
    let view = market
        .cluster
        .draw_trade(COORDINATOR, &[(&market.ada, look("gold")), (&market.bob, look("gold"))]);
    let payment = market.payment(1);
    assert_eq!(
        [market.ask(view)?.err(), market.ask(payment)?.err()],
        [None, Some(Failure::NoRoom)]
    );
    Ok(())
}

#[test]
fn views_draw_no_partition_from_its_writer() -> Result<(), Violation> {
    let mut plan = calm();
    plan.settings.placement.follow = true;
    let mut market = Market::open_in([0, 1], plan)?;
    let eve = market.join("eve", 0)?;
    market.cluster.wait(60_000)?;
    market.join("eve", 0)?;
    for _ in 0..20 {
        let view = market.cluster.draw_trade(COORDINATOR, &[(&eve, look("gold"))]);
        market.ask(view)?.expect("it is calm");
        market.cluster.wait(100)?;
    }
    let Ok(Answer::Located(place)) =
        market.cluster.ask_as(None, NodeId(0), &eve, Operation::Locate)?
    else {
        panic!("it is calm")
    };
    assert_eq!(market.cluster.zone_of(place.leader), ZoneId(0));
    Ok(())
}

#[test]
#[should_panic(expected = "its decider still keeps such results")]
fn open_bug_a_holder_with_a_short_result_time_refuses_a_timely_trade() {
    let play = || -> Outcome {
        let mut plan = calm();
        plan.result_ttl_ms = 2000;
        let mut market = Market::open_in([0, 1], plan)?;
        let (bank, bob) = (Address::new("bank".into(), "vault".into()), market.bob.clone());
        market.cluster.set_keyspace("bank", Some(Tolerance::LOCAL))?;
        let loan = market
            .cluster
            .draw_trade(COORDINATOR, &[(&bank, add("lent", 1)), (&bob, add("gold", 1))]);
        for _ in 0..5 {
            market.write(3, &bob, &Write::Transaction(add("gems", 1)))?.expect("it is calm");
            market.cluster.wait(1000)?;
        }
        market.ask(loan)
    };
    play().expect("no rule is broken").expect("its decider still keeps such results");
}

#[test]
#[should_panic(expected = "nothing holds its keys")]
fn open_bug_large_stranded_holds_keep_out_trades_of_other_keys() {
    let play = || -> Outcome {
        let mut market = Market::open()?;
        let (abel, ada, bob) = (market.join("abel", 7)?, market.ada.clone(), market.bob.clone());
        for key in ["a", "b", "c"] {
            let put = steps([Action::Put {
                key: key.into(),
                value: vec![0; 200_000].into(),
                ttl_ms: None,
            }]);
            let trade =
                market.cluster.draw_trade(COORDINATOR, &[(&ada, add("gold", 1)), (&bob, put)]);
            match key {
                "c" => market.ask_until_proposed(trade)?,
                _ => market.cluster.begin_asking(None, COORDINATOR, &ada, trade),
            };
        }
        market.cluster.isolate(market.cluster.zone(ZoneId(0)));
        market.cluster.wait(10_000)?;
        let gift = market
            .cluster
            .draw_trade(COORDINATOR, &[(&abel, add("gems", 1)), (&bob, add("gems", 1))]);
        market.ask(gift)
    };
    play().expect("no rule is broken").expect("nothing holds its keys");
}
