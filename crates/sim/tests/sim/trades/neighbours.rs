//! What trades do to the other requests of their partitions.

use edgeward_node::shares::Player;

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
fn a_view_gets_through_among_younger_trades() -> Result<(), Violation> {
    [calm().seed, 9, 90, 97].into_iter().try_for_each(view_among_younger_trades)
}

fn view_among_younger_trades(seed: u64) -> Result<(), Violation> {
    let mut plan = calm();
    plan.seed = seed;
    let mut market = Market::open_in([0, 1], plan)?;
    let mut all = Vec::new();
    for (number, name) in (0..).zip(["a", "b", "c", "d", "e", "f", "g", "h", "i", "j", "k", "l"]) {
        all.push(market.join(name, number % 9)?);
    }
    let mut views = Vec::new();
    for round in 0..300 {
        let parts = [0, 1, 5].map(|it| (&all[(round * 7 + it) % all.len()], add("gold", 1)));
        let node = NodeId(round as u16 % 9);
        let trade = market.cluster.draw_trade(node, &parts);
        market.cluster.begin_asking(None, node, parts[0].0, trade);
        if [20, 40, 60].contains(&round) {
            let parts = Vec::from_iter(all.iter().map(|it| (it, look("gold"))));
            let view = market.cluster.draw_trade(COORDINATOR, &parts);
            views.push(market.cluster.begin_asking(None, COORDINATOR, &all[0], view));
        }
        market.cluster.wait(50)?;
    }
    for answer in views.into_iter().map(|it| market.cluster.answer_to(it)) {
        assert!(matches!(answer, Some(Ok(_))), "{answer:?}");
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
fn a_view_of_busy_partitions_is_served_by_nodes_that_are_low_on_room() {
    let mut market = Market::open().unwrap();
    let both = [(0, market.ada.clone()), (3, market.bob.clone())];
    let key = |number: usize| format!("item{number}").into();
    let puts = (0..50).map(|it| Action::Put { key: key(it), value: "1".into(), ttl_ms: None });
    let fill = Write::Transaction(steps(Vec::from_iter(puts)));
    for (node, at) in &both {
        market.write(*node, at, &fill).unwrap().unwrap();
    }
    market.cluster.inflict(Harm::InReserve.on(market.cluster.all()));
    market.cluster.wait(5000).unwrap();
    let gets = steps(Vec::from_iter((0..50).map(|it| Action::Get { key: key(it) })));
    let view =
        market.cluster.draw_trade(COORDINATOR, &both.each_ref().map(|it| (&it.1, gets.clone())));
    let call = market.cluster.begin_asking(None, COORDINATOR, &market.ada, view);
    for number in 0..50 {
        let delete = Write::Transaction(steps([Action::Delete { key: key(number) }]));
        for (node, at) in &both {
            market.write(*node, at, &delete).unwrap().unwrap();
        }
        market.cluster.wait(15).unwrap();
    }
    let answer = market.cluster.answer_to(call).expect("the deletes outlast it");
    assert!(answer.is_ok(), "the view gave {answer:?}");
}

#[test]
fn nodes_that_are_low_on_room_give_a_trades_retry_its_first_answer() -> Result<(), Violation> {
    let mut market = Market::open()?;
    let payment = market.payment(1);
    let first = market.ask(payment.clone())?;
    assert!(first.is_ok(), "{first:?}");
    market.cluster.inflict(Harm::InReserve.on(market.cluster.all()));
    market.cluster.wait(5000)?;
    let another = market.payment(1);
    assert_eq!([market.ask(payment)?, market.ask(another)?], [first, Err(Failure::NoRoom)]);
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
fn a_trade_has_its_deciders_result_time_and_its_id_still_changes_a_holder_once()
-> Result<(), Violation> {
    let mut plan = calm();
    plan.result_ttl_ms = 2000;
    let mut market = Market::open_in([0, 1], plan)?;
    let (bank, bob) = (Address::new("bank".into(), "vault".into()), market.bob.clone());
    market.cluster.set_keyspace("bank", Some(Tolerance::LOCAL))?;
    let parts = [(&bank, add("lent", 1)), (&bob, add("gold", 1))];
    let [loan, reuse] = [(); 2].map(|()| market.cluster.draw_trade(COORDINATOR, &parts));
    let (Operation::Trade(trade), Operation::Write { body, .. }) =
        (&reuse, market.cluster.identify(&Write::Transaction(add("gems", 1))))
    else {
        unreachable!()
    };
    let write = Operation::Write { id: trade.id, body };
    market.cluster.ask_as(None, COORDINATOR, &bob, write.clone())?.expect("it is calm");
    for _ in 0..5 {
        market.cluster.wait(1000)?;
        market.write(3, &bob, &Write::Transaction(add("gems", 1)))?.expect("it is calm");
    }
    let late = market.cluster.ask_as(None, COORDINATOR, &bob, write)?;
    assert_eq!(late, Err(Failure::Rejected(Rejection::RequestIdExpired)));
    market.ask(loan)?.expect("its decider still keeps such results");
    assert_eq!(market.ask(reuse)?, Err(Failure::Rejected(Rejection::RequestIdReused)));
    assert_eq!(market.read(3, &bob)?, Ok(Some(1)));
    Ok(())
}

#[test]
fn large_stranded_holds_keep_out_no_trade_of_other_keys() {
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

fn draw_map(bytes: usize) -> Write {
    Write::Transaction(steps([Action::Put {
        key: "map".into(),
        value: vec![0; bytes].into(),
        ttl_ms: None,
    }]))
}

/// From level 5, one with an ID leaves its answer for a retry: once, and only in its decider.
#[test]
fn views_of_busy_partitions_leave_no_values_among_the_results() -> Result<(), Violation> {
    view_busy_partitions(Level::FOURTH, true, 0)?;
    view_busy_partitions(Level::NEWEST, false, 0)?;
    view_busy_partitions(Level::NEWEST, true, 1_000_000)
}

fn view_busy_partitions(level: Level, has_id: bool, answer_bytes: u64) -> Result<(), Violation> {
    let mut plan = calm();
    plan.settings.limits.level = level;
    let mut market = Market::open_in([0, 1], plan)?;
    let both = [(0, market.ada.clone()), (3, market.bob.clone())];
    for (node, at) in &both {
        market.write(*node, at, &draw_map(500_000))?.expect("it is calm");
    }
    let mut view =
        market.cluster.draw_trade(COORDINATOR, &both.each_ref().map(|(_, at)| (at, look("map"))));
    let Operation::Trade(trade) = &mut view else { unreachable!() };
    trade.has_own_id = has_id;
    let call = market.cluster.begin_asking(None, COORDINATOR, &market.ada, view);
    while market.cluster.answer_to(call).is_none() {
        for (node, at) in &both {
            market.write(*node, at, &Write::Transaction(add("steps", 1)))?.expect("it is calm");
        }
    }
    assert!(
        matches!(market.cluster.answer_to(call), Some(Ok(Answer::Written(it))) if it.read_bytes() > 1_000_000)
    );
    for (node, at) in &both {
        let Ok(Answer::Located(it)) =
            market.cluster.ask_as(None, NodeId(*node), at, Operation::Locate)?
        else {
            panic!("it is calm")
        };
        let kept = if *at == market.ada { answer_bytes } else { 0 };
        assert!((kept..kept + 100_000).contains(&it.result_bytes), "{}", it.result_bytes);
    }
    Ok(())
}

/// How much a trade has read whose parts each get a map, and write.
fn read_maps(parts: usize, bytes: usize) -> Result<Result<usize, Failure>, Violation> {
    let (mut market, mut all) = (Market::open()?, Vec::new());
    for number in 0..parts {
        all.push(market.join(&format!("map{number}"), 0)?);
        market.write(0, &all[number], &draw_map(bytes))?.expect("it is calm");
    }
    let part = steps([look("map").actions, add("views", 1).actions].concat());
    let parts = Vec::from_iter(all.iter().map(|at| (at, part.clone())));
    let trade = market.cluster.draw_trade(NodeId(0), &parts);
    Ok(market.cluster.ask_as(None, NodeId(0), &all[0], trade)?.map(|answer| match answer {
        Answer::Written(it) => it.read_bytes() - parts.len() * "map".len(),
        other => panic!("a trade gave {other:?}"),
    }))
}

#[test]
fn the_parts_of_a_trade_may_read_more_together_than_one_transaction() -> Result<(), Violation> {
    assert_eq!(read_maps(4, 1 << 20)?, Ok(4 << 20));
    Ok(())
}

#[test]
fn a_trade_that_writes_reads_no_more_than_its_decision_can_carry() {
    let answer = read_maps(5, 1 << 20).expect("no rule is broken");
    assert!(matches!(answer, Err(Failure::Rejected(Rejection::TransactionTooLarge { .. }))));
}

#[test]
#[should_panic(expected = "each part is within its limits")]
fn open_bug_a_trade_that_writes_reads_all_that_its_parts_could_alone() {
    read_maps(5, 1 << 20).expect("no rule is broken").expect("each part is within its limits");
}

#[test]
fn a_players_call_pays_for_only_a_few_attempts() -> Result<(), Violation> {
    let mut market = Market::open()?;
    let (abel, bob, eve) = (market.join("abel", 3)?, market.bob.clone(), market.join("eve", 3)?);
    market.pay_until_proposed()?;
    market.cluster.isolate(market.cluster.zone(ZoneId(0)));
    market.cluster.wait(5000)?;
    let slots = |it: &Cluster| {
        let last = |node| Some(it.node(node)?.replica(eve.id())?.acceptor().log().last().0);
        it.all().iter().filter_map(last).max().expect("it exists")
    };
    let before = slots(&market.cluster);
    let gift =
        market.cluster.draw_trade(NodeId(3), &[&abel, &bob, &eve].map(|at| (at, add("gold", 1))));
    let answer = market.cluster.ask_as(Some(Player::named("ada")), NodeId(3), &abel, gift)?;
    assert_eq!(answer, Err(Failure::Contended));
    assert!(slots(&market.cluster) - before <= 8);
    Ok(())
}

/// `journal/bugs/a-write-before-a-trade-that-it-had-seen.md` shows that this cannot be mended during a cut.
#[test]
#[should_panic(expected = "the write came first")]
fn open_bug_a_write_that_follows_a_read_of_one_part_during_a_cut_gets_the_earlier_version() {
    let play = || -> Result<bool, Violation> {
        let mut market = Market::open()?;
        market.pay_and_cut_off()?;
        market
            .write(3, &market.bob.clone(), &Write::Transaction(add("gems", 1)))?
            .expect("other keys go on");
        market.cluster.heal();
        market.cluster.wait(20_000)?;
        assert_eq!(market.paid()?, 1);
        Ok(market.bobs_version("gold")? < market.bobs_version("gems")?)
    };
    assert!(play().expect("no rule is broken"), "the write came first");
}

#[test]
fn requests_that_wait_for_a_stranded_hold_leave_room_for_those_of_other_keys()
-> Result<(), Violation> {
    let mut market = Market::open()?;
    let (abel, bob) = (market.join("abel", 3)?, market.bob.clone());
    market.pay_until_proposed()?;
    market.cluster.isolate(market.cluster.zone(ZoneId(0)));
    market.cluster.wait(5000)?;
    let get = |key: &'static str| Operation::Read(Read::Get { key: key.into() });
    for _ in 0..300 {
        market.cluster.begin_asking(None, NodeId(3), &bob, get("gold"));
    }
    let gift =
        market.cluster.draw_trade(COORDINATOR, &[&abel, &bob].map(|at| (at, add("gems", 1))));
    market.ask_until_logged(gift, &bob, 1)?;
    market.cluster.wait(10)?;
    market.cluster.ask_as(None, NodeId(3), &bob, get("gems"))?.expect("its hold soon ends");
    Ok(())
}

/// The leader is paused across the deadline, so the write comes before any command that has a later time.
#[test]
fn no_write_is_confirmed_and_then_deleted_by_an_expiry_that_a_hold_put_off() -> Result<(), Violation>
{
    for level in [Level::TRADES, Level::THIRD] {
        let mut plan = calm();
        plan.settings.limits.level = level;
        let mut market = Market::open_in([0, 1], plan)?;
        let bob = market.bob.clone();
        market.write(3, &bob, &Write::ExpirePartition(Some(3000)))?.expect("it is calm");
        market.pay_until_proposed()?;
        market.cluster.isolate(market.cluster.zone(ZoneId(0)));
        market.cluster.wait(2500)?;
        market.cluster.inflict_for(Harm::Pause.on(market.cluster.zone(ZoneId(1))), 1000);
        market.cluster.wait(900)?;
        let late = market.write(3, &bob, &Write::Transaction(add("gems", 1)))?;
        market.cluster.heal();
        market.cluster.wait(10_000)?;
        let kept = market.write(3, &bob, &Write::Transaction(add("gems", -1)))?;
        assert!(
            late.is_err()
                || matches!(kept, Ok(Answer::Written(it)) if it.failed_condition.is_none()),
            "at {level:?}"
        );
        assert_eq!(market.read(3, &bob)?, Ok(None));
    }
    Ok(())
}
