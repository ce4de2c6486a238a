//! What a trade answers, and what it leaves behind, when it ends in an unusual way.

use edgeward_node::shares::Player;
use edgeward_store::{Item, Written};
use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};

use super::*;

pub(super) fn steps(actions: impl IntoIterator<Item = Action>) -> Transaction {
    Transaction { conditions: vec![], actions: Vec::from_iter(actions) }
}

fn forge() -> Transaction {
    let put = Action::Put { key: "sword".into(), value: "sharp".into(), ttl_ms: Some(600_000) };
    steps([put, Action::Get { key: "sword".into() }])
}

impl Market {
    pub(super) fn join(&mut self, name: &str, node: u16) -> Result<Address, Violation> {
        let it = Address::new(self.ada.keyspace().clone(), name.to_owned().into());
        self.write(node, &it, &Write::Transaction(add("gold", 0)))?.expect("it is calm");
        Ok(it)
    }

    fn find(&mut self, at: &Address, read: Read) -> Result<Finding, Violation> {
        match self.cluster.ask_as(None, COORDINATOR, at, Operation::Read(read))? {
            Ok(Answer::Found(found)) => Ok(found.finding),
            other => panic!("a read gave {other:?}"),
        }
    }
}

#[test]
fn an_item_that_a_trade_wrote_is_told_as_it_is_stored_whoever_settles_it() -> Result<(), Violation>
{
    for kills_coordinator in [false, true] {
        let mut market = Market::open()?;
        let all = [market.bob.clone(), market.ada.clone(), market.join("eve", 7)?];
        let trade = market.cluster.draw_trade(COORDINATOR, &all.each_ref().map(|it| (it, forge())));
        let call = market.ask_until_proposed(trade.clone())?;
        if kills_coordinator {
            market.cluster.inflict_for(Harm::Kill.on(COORDINATOR), 1000);
        }
        market.cluster.wait(6000)?;
        let mut results = Vec::new();
        for at in &all {
            let Finding::Item(item) = market.find(at, Read::Get { key: "sword".into() })? else {
                unreachable!()
            };
            results.extend([ActionResult::Put, ActionResult::Got(Some(item.expect("it applied")))]);
        }
        let stored = Written { version: Version(0), failed_condition: None, results };
        let answer = Ok(Answer::Written(stored.clone()));
        assert!(kills_coordinator || market.cluster.answer_to(call) == Some(&answer));
        assert_eq!(market.ask(trade.clone())?, answer);
        let Operation::Trade(trade) = trade else { unreachable!() };
        assert_eq!(
            market.find(&all[1], Read::Outcome(trade.id))?,
            Finding::Outcome(Some(Ok(stored)))
        );
        all.iter().try_for_each(|it| market.check_retires(it))?;
    }
    Ok(())
}

#[test]
fn a_cluster_at_the_second_level_trades_but_tells_no_item_without_its_version()
-> Result<(), Violation> {
    let mut plan = calm();
    plan.settings.limits.level = Level::TRADES;
    let mut market = Market::open_in([0, 1], plan)?;
    let (payment, forging) =
        (market.payment(1), market.cluster.draw_trade(COORDINATOR, &[(&market.ada, forge())]));
    market.ask(payment)?.expect("it is calm");
    assert_eq!((market.ask(forging)?, market.paid()?), (Err(Failure::NoVersionsYet), 1));
    market.check_retires(&market.ada.clone())?;
    market.check_retires(&market.bob.clone())
}

/// Bob is cut off as Ada decides. Eve hears of the decision, unless the coordinator dies first.
#[test]
fn the_surviving_parts_agree_when_their_decider_is_written_off() -> Result<(), Violation> {
    let coordinators = [(None, true), (Some(300), true), (Some(10), false), (Some(0), false)];
    for ((dies_after_ms, has_eve_heard), dark_ms) in
        coordinators.into_iter().flat_map(|it| [(it, 0), (it, 3000)])
    {
        let mut market = Market::open()?;
        let (ada, bob, eve) = (market.ada.clone(), market.bob.clone(), market.join("eve", 7)?);
        let parts = [(&ada, add("gold", -2)), (&bob, add("gold", 1)), (&eve, add("gold", 1))];
        let payout = market.cluster.draw_trade(COORDINATOR, &parts);
        market.ask_until_proposed(payout)?;
        market.cluster.isolate(market.cluster.zone(ZoneId(1)));
        market.cluster.wait(dies_after_ms.unwrap_or(300))?;
        if dies_after_ms.is_some() {
            market.cluster.inflict_for(Harm::Kill.on(COORDINATOR), 1000);
        }
        market.cluster.inflict(Harm::Kill.on(market.cluster.zone(ZoneId(0))));
        market.cluster.wait(dark_ms)?;
        market.cluster.heal();
        market.cluster.inflict(Harm::Kill.on(market.cluster.zone(ZoneId(0))));
        market.cluster.wait(2 * RESULT_TTL_MS)?;
        market.write_off(&ada)?;
        market.cluster.wait(20_000)?;
        let expected = Ok(Some(i64::from(has_eve_heard)));
        assert_eq!([market.read(3, &bob)?, market.read(7, &eve)?], [expected.clone(), expected]);
        market.check_retires(&bob)?;
        market.check_retires(&eve)?;
    }
    Ok(())
}

/// An inquiry would create the decider, and with no claim on the player's share.
#[test]
fn a_players_trade_holds_nothing_until_its_decider_has_been_created() -> Result<(), Violation> {
    let mut market = Market::open()?;
    let (new, bob) =
        (Address::new(market.ada.keyspace().clone(), "abel".into()), market.bob.clone());
    let gift =
        market.cluster.draw_trade(COORDINATOR, &[(&new, add("gold", 1)), (&bob, add("gold", 1))]);
    let last = |it: &Cluster, at: &Address| {
        it.all()
            .iter()
            .filter_map(|node| Some(it.node(node)?.replica(at.id())?.acceptor().log().last()))
            .max()
    };
    let before = last(&market.cluster, &bob);
    let call = market.cluster.begin_asking(Some(Player::named("ada")), COORDINATOR, &new, gift);
    market.cluster.wait_until(|it| last(it, &bob) > before)?;
    assert!(last(&market.cluster, &new).is_some());
    market.cluster.wait(1000)?;
    assert!(matches!(market.cluster.answer_to(call), Some(Ok(_))));
    assert_eq!(market.read(6, &new)?, Ok(Some(1)));
    Ok(())
}

#[test]
fn a_new_trade_holds_nothing_for_a_decider_that_is_dark() -> Result<(), Violation> {
    let mut market = Market::open()?;
    market.cluster.isolate(market.cluster.zone(ZoneId(0)));
    let payment = market.payment(1);
    assert_eq!(market.ask(payment)?.map_err(|it| it.fate()), Err(Fate::Retry));
    assert_eq!(market.read(3, &market.bob.clone())?, Ok(Some(0)));
    Ok(())
}

#[test]
fn a_repeat_gets_its_result_although_a_holders_keyspace_has_gone() -> Result<(), Violation> {
    let mut plan = calm();
    plan.result_ttl_ms = 600_000;
    let mut market = Market::open_in([0, 1], plan)?;
    let pot = Address::new("winter".into(), "pot".into());
    market.cluster.set_keyspace("winter", Some(Tolerance::LOCAL))?;
    market.cluster.wait(1000)?;
    let parts = [(&market.ada, add("gold", 50)), (&pot, add("paid", 50))];
    let [prize, late] = [(); 2].map(|()| market.cluster.draw_trade(COORDINATOR, &parts));
    let first = market.ask(prize.clone())?.expect("it is calm");
    market.write(6, &pot, &Write::DeletePartition)?.expect("it is calm");
    market.drop_keyspace_of(&pot)?;
    // At first the coordinator has yet to hear of the drop.
    for wait_ms in [0, 5000] {
        market.cluster.wait(wait_ms)?;
        assert_eq!(market.ask(prize.clone())?, Ok(first.clone()));
        assert_eq!(market.ask(late.clone())?, Err(Failure::NoSuchKeyspace("winter".into())));
    }
    Ok(())
}

#[test]
fn a_trade_from_the_future_leaves_no_date_in_its_partitions() -> Result<(), Violation> {
    let mut market = Market::open()?;
    let Operation::Trade(mut trade) = market.payment(1) else { unreachable!() };
    trade.id = RequestId::new(trade.id.issued_ms() + 86_400_000, 1);
    assert_eq!(market.ask(Operation::Trade(trade))?, Err(Failure::RequestIdFromFuture));
    market.check_retires(&market.bob.clone())
}

fn draw_part(owner: &str, rng: &mut SmallRng) -> Transaction {
    let key = |rng: &mut SmallRng| format!("{owner}/{}", rng.random_range(0..3)).into();
    let tests = [Test::Exists, Test::Absent, Test::Integer(Compare::GreaterOrEqual, 0)];
    let mut part = Transaction::default();
    while rng.random_ratio(1, 4) {
        let test = tests.choose(rng).expect("there are some").clone();
        part.conditions.push(Condition { key: key(rng), test });
    }
    for _ in 0..rng.random_range(0..4) {
        let key = key(rng);
        part.actions.push(match rng.random_range(0..8) {
            0 => Action::Put { key, value: "text".into(), ttl_ms: None },
            1 => Action::Put { key, value: "7".into(), ttl_ms: None },
            2 => Action::Add { key, delta: [-9, 1, i64::MAX][rng.random_range(0..3)] },
            3 => Action::Max { key, value: 5 },
            4 => Action::Delete { key },
            5 => {
                Action::DeleteRange { start: key, end: Some(format!("{owner}0").into()), limit: 1 }
            }
            _ => Action::Get { key },
        });
    }
    part
}

/// Each partition counts its own versions, so an item's is only checked to be one that a key can have.
fn without_versions(answer: Result<Answer, Failure>) -> Result<Written, Failure> {
    let Answer::Written(mut written) = answer? else { panic!("it was a write") };
    for result in &mut written.results {
        if let ActionResult::Got(Some(Item { version, .. })) = result {
            assert!((1..1000).contains(&std::mem::take(version).0));
        }
    }
    // If several conditions fail, a trade names any one.
    Ok(Written {
        version: Version(0),
        failed_condition: written.failed_condition.and(Some(0)),
        ..written
    })
}

#[test]
fn a_trade_answers_as_one_transaction_on_the_same_keys_does() -> Result<(), Violation> {
    let (mut market, mut rng) = (Market::open()?, SmallRng::seed_from_u64(1));
    let whole = market.join("whole", 6)?;
    let mut owners =
        [("a", market.ada.clone()), ("b", market.bob.clone()), ("e", market.join("eve", 7)?)];
    let mut kinds = [0; 3];
    for _ in 0..400 {
        owners.shuffle(&mut rng);
        let parts = owners.each_ref().map(|(owner, at)| (at, draw_part(owner, &mut rng)));
        let one = Transaction {
            conditions: parts.iter().flat_map(|it| it.1.conditions.clone()).collect(),
            actions: parts.iter().flat_map(|it| it.1.actions.clone()).collect(),
        };
        let expected = without_versions(market.write(6, &whole, &Write::Transaction(one))?);
        let trade = market.cluster.draw_trade(COORDINATOR, &parts);
        assert_eq!(without_versions(market.ask(trade)?), expected, "{parts:?}");
        kinds[expected.map_or(2, |it| usize::from(it.failed_condition.is_some()))] += 1;
    }
    assert!(kinds.iter().all(|count| *count >= 20), "applied, failed and refused: {kinds:?}");
    market.cluster.finish()
}

/// The inquiry cannot create that decider, and the drop would wait for the hold.
#[test]
fn a_hold_ends_whose_absent_decider_is_in_a_closed_keyspace() -> Result<(), Violation> {
    let mut market = Market::open()?;
    let (bob, fair) = (market.bob.clone(), Address::new("event".into(), "fair".into()));
    market.cluster.set_keyspace("event", Some(Tolerance::LOCAL))?;
    market.cluster.wait(1000)?;
    let parts = [(&fair, add("prizes", 1)), (&bob, add("gold", 1))];
    let prize = market.cluster.draw_trade(COORDINATOR, &parts);
    market.ask_until_logged(prize, &bob, 1)?;
    market.cluster.inflict_for(Harm::Kill.on(COORDINATOR), 1000);
    market.cluster.isolate(market.cluster.zone(ZoneId(1)));
    market.cluster.wait(3000)?;
    market.cluster.close_keyspace("event")?;
    assert!(market.read(3, &bob)?.is_err());
    market.cluster.heal();
    market.cluster.wait(20_000)?;
    assert_eq!((market.read(3, &bob)?, market.is_absent(&fair)?), (Ok(Some(0)), true));
    Ok(())
}

#[test]
fn no_item_is_told_with_a_version_that_its_lost_holder_never_gave() -> Result<(), Violation> {
    let mut plan = calm();
    plan.result_ttl_ms = 600_000;
    let mut market = Market::open_in([1, 0], plan)?;
    let (ada, bob) = (market.ada.clone(), market.bob.clone());
    let trade = market.cluster.draw_trade(COORDINATOR, &[(&ada, add("gold", -1)), (&bob, forge())]);
    market.ask_until_proposed(trade.clone())?;
    market.cluster.isolate(market.cluster.zone(ZoneId(0)));
    market.cluster.wait(10_000)?;
    market.write_off(&bob)?;
    market.cluster.wait(20_000)?;
    assert_eq!(market.read(3, &ada)?, Ok(Some(99)));
    assert_eq!(market.ask(trade)?.map_err(|it| it.fate()), Err(Fate::Unknown));
    Ok(())
}

/// Ada's shop opens just as Bob's stock becomes a number, so a buyer finds either both or neither.
#[test]
fn an_actions_error_and_the_conditions_are_of_one_moment() -> Result<(), Violation> {
    let mut market = Market::open()?;
    let (ada, bob) = (market.ada.clone(), market.bob.clone());
    let put = |key: &'static str, value: &'static str| {
        steps([Action::Put { key: key.into(), value: value.into(), ttl_ms: None }])
    };
    let count = steps([Action::Add { key: "stock".into(), delta: 1 }]);
    for lead_ms in (0..200).step_by(5) {
        let [close, open] = [("0", "sold out"), ("1", "0")].map(|(open, stock)| {
            market
                .cluster
                .draw_trade(COORDINATOR, &[(&ada, put("open", open)), (&bob, put("stock", stock))])
        });
        market.ask(close)?.expect("it is calm");
        let buy = market
            .cluster
            .draw_trade(COORDINATOR, &[(&ada, add("open", -1)), (&bob, count.clone())]);
        let call = market.cluster.begin_asking(None, COORDINATOR, &ada, buy);
        market.cluster.wait(lead_ms)?;
        market.cluster.ask_as(None, NodeId(3), &ada, open)?.expect("it is calm");
        market.cluster.wait_until(|it| it.answer_to(call).is_some())?;
        let answer = market.cluster.answer_to(call);
        assert!(matches!(answer, Some(Ok(_))), "{answer:?} after {lead_ms} ms");
    }
    market.check_retires(&bob)
}

/// No leader of the two partitions lasts from one review to the next.
#[test]
fn a_dead_coordinators_trade_ends_although_its_partitions_never_stop_moving()
-> Result<(), Violation> {
    for is_decided in [false, true] {
        let mut market = Market::open()?;
        let (ada, bob, payment) = (market.ada.clone(), market.bob.clone(), market.payment(1));
        let (last, zone) = if is_decided { (&ada, 0) } else { (&bob, 1) };
        market.ask_until_logged(payment.clone(), last, zone)?;
        market.cluster.inflict(Harm::Kill.on(COORDINATOR));
        let mut retry = None;
        for turn in 1..=12 {
            for (zone, at) in [(0, &ada), (1, &bob)] {
                let site = format!("z{zone}-s{}", turn % 3);
                let moving = Operation::Move { site, id: None };
                market.cluster.ask_as(None, NodeId(3 * zone), at, moving)?.expect("it is whole");
            }
            market.cluster.wait(300)?;
            retry = retry.or_else(|| {
                (turn == 9)
                    .then(|| market.cluster.begin_asking(None, NodeId(7), &ada, payment.clone()))
            });
        }
        let answer = retry.and_then(|it| market.cluster.answer_to(it));
        assert!(matches!(answer, Some(Ok(Answer::Written(_)))), "{is_decided}: {answer:?}");
        assert_eq!(market.paid()?, 1);
    }
    Ok(())
}

/// Bob's zone is near itself and far from the others, so he changes his leader many times under each hold.
#[test]
fn a_live_trade_ends_although_its_holder_never_stops_moving() -> Result<(), Violation> {
    let mut market = Market::open()?;
    let (bob, payment) = (market.bob.clone(), market.payment(1));
    market.cluster.inflict(Harm::Lag(100).on(market.cluster.zone(ZoneId(0))));
    let call = market.cluster.begin_asking(None, COORDINATOR, &market.ada, payment);
    for turn in 1.. {
        let moving = Operation::Move { site: format!("z1-s{}", turn % 3), id: None };
        market.cluster.ask_as(None, NodeId(3), &bob, moving)?.expect("it is whole");
        market.cluster.wait(5)?;
        if let Some(answer) = market.cluster.answer_to(call) {
            assert!(answer.is_ok(), "{answer:?} after {turn} moves");
            break;
        }
    }
    assert_eq!(market.paid()?, 1);
    Ok(())
}

#[test]
fn a_stranded_hold_ends_although_its_partition_never_stops_moving() -> Result<(), Violation> {
    let mut market = Market::open()?;
    let (payment, bob) = (market.payment(1), market.bob.clone());
    market.ask_until_logged(payment, &bob, 1)?;
    market.cluster.isolate(COORDINATOR);
    let get = Operation::Read(Read::Get { key: "gold".into() });
    let mut calls = Vec::new();
    for turn in 0..15 {
        let site = format!("z1-s{}", turn % 3);
        let to = Operation::Move { site: site.as_str().into(), id: None };
        market.cluster.ask_as(None, NodeId(3), &bob, to)?.expect("its zone is well");
        market.cluster.wait(400)?;
        calls.push(market.cluster.begin_asking(None, NodeId(3), &bob, get.clone()));
    }
    assert!(matches!(market.cluster.answer_to(calls[10]), Some(Ok(_))));
    assert_eq!(market.paid()?, 0);
    Ok(())
}
