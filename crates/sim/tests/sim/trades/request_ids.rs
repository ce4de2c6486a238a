//! One request ID in several writes and trades.

use super::endings::steps;
use super::*;

fn id_of(operation: &mut Operation) -> &mut RequestId {
    match operation {
        Operation::Trade(trade) => &mut trade.id,
        Operation::Write { id, .. } => id,
        other => panic!("{other:?} has no ID"),
    }
}

/// Zoe buys from a seller, who decides, or with no seller spends by a plain write.
#[test]
fn one_id_makes_a_buyer_pay_once() -> Result<(), Violation> {
    let mut market = Market::open()?;
    let (ada, bob) = (Some(market.ada.clone()), Some(market.bob.clone()));
    let forms = [[&ada, &ada], [&ada, &bob], [&None, &ada], [&ada, &None]];
    for (number, sellers) in forms.into_iter().enumerate() {
        let zoe = market.join(&format!("zoe{number}"), 3)?;
        market.write(3, &zoe, &Write::Transaction(add("gold", 100)))?.expect("it is calm");
        let [mut first, mut second] = sellers.map(|seller| match seller {
            Some(it) => market
                .cluster
                .draw_trade(COORDINATOR, &[(it, add("sold", 10)), (&zoe, add("gold", -10))]),
            None => market.cluster.identify(&Write::Transaction(add("gold", -10))),
        });
        *id_of(&mut second) = *id_of(&mut first);
        let mut ask = |it: &Operation| market.cluster.ask_as(None, COORDINATOR, &zoe, it.clone());
        let (answer, other, retry) = (ask(&first)?, ask(&second)?, ask(&first)?);
        assert_eq!(market.read(3, &zoe)?, Ok(Some(90)), "form {number}");
        let refusal = Err(Failure::Rejected(Rejection::RequestIdReused));
        assert_eq!(&other, if first == second { &answer } else { &refusal });
        assert_eq!(retry, answer);
    }
    Ok(())
}

fn get_gold() -> Transaction {
    steps([Action::Get { key: "gold".into() }])
}

/// The values that gets have read.
fn values(results: &[ActionResult]) -> Vec<String> {
    let value = |result: &ActionResult| match result {
        ActionResult::Got(Some(it)) => Some(String::from_utf8_lossy(&it.value).into_owned()),
        _ => None,
    };
    results.iter().filter_map(value).collect()
}

fn read_by(outcome: Outcome) -> Vec<String> {
    match outcome {
        Ok(Ok(Answer::Written(it))) => values(&it.results),
        other => panic!("a transaction gave {other:?}"),
    }
}

#[test]
fn the_retry_of_a_trade_that_only_reads_gets_the_first_result() -> Result<(), Violation> {
    let mut market = Market::open()?;
    let is_poor = Condition { key: "gold".into(), test: Test::Integer(Compare::Equal, 0) };
    let is_rich = Condition { test: Test::Integer(Compare::Equal, 1), ..is_poor.clone() };
    let views = [vec![], vec![is_poor], vec![is_rich]].map(|conditions| {
        let parts =
            [(&market.ada, get_gold()), (&market.bob, Transaction { conditions, ..get_gold() })];
        market.cluster.draw_trade(COORDINATOR, &parts)
    });
    let firsts = views.clone().map(|view| market.ask(view));
    let payment = market.payment(1);
    market.ask(payment)?.expect("it is calm");
    assert_eq!(read_by(firsts[0].clone()), ["100", "0"]);
    assert_eq!(views.map(|view| market.cluster.ask_as(None, NodeId(3), &market.ada, view)), firsts);
    Ok(())
}

/// The coordinator stands still past the call's time, while the decider keeps what it has been sent.
#[test]
fn a_view_whose_result_may_be_kept_does_not_fail_as_if_it_had_left_nothing() -> Result<(), Violation>
{
    let mut kept = 0;
    for harm in [Harm::Pause, Harm::Lag(3000)] {
        for lead_ms in (0..300).step_by(20) {
            let mut market = Market::open()?;
            let (ada, bob) = (market.ada.clone(), market.bob.clone());
            let view =
                market.cluster.draw_trade(COORDINATOR, &[&ada, &bob].map(|it| (it, get_gold())));
            let call = market.cluster.begin_asking(None, COORDINATOR, &ada, view.clone());
            market.cluster.wait(lead_ms)?;
            market.cluster.inflict_for(harm.on(COORDINATOR), 6000);
            market.cluster.wait(10_000)?;
            let Some(Err(failure)) = market.cluster.answer_to(call).cloned() else { continue };
            market.write(3, &bob, &Write::Transaction(add("gold", 1)))?.expect("it is calm");
            if read_by(market.ask(view)) == ["100", "0"] {
                assert_eq!(failure.fate(), Fate::Unknown, "{failure:?} after {lead_ms} ms");
                kept += 1;
            }
        }
    }
    assert!(kept > 0);
    Ok(())
}

#[test]
fn such_results_leave_most_of_the_budget_to_writes_and_no_view_is_refused() -> Result<(), Violation>
{
    let mut market = Market::open()?;
    let (ada, bob) = (market.ada.clone(), market.bob.clone());
    let hoard = |byte| {
        Write::Transaction(steps([Action::Put {
            key: "gold".into(),
            value: vec![byte; 1_000_000].into(),
            ttl_ms: None,
        }]))
    };
    market.write(3, &bob, &hoard(b'1'))?.expect("it is calm");
    let views = [(); 20]
        .map(|()| market.cluster.draw_trade(COORDINATOR, &[&ada, &bob].map(|it| (it, get_gold()))));
    let firsts = views.clone().map(|view| read_by(market.ask(view)));
    market.write(3, &bob, &hoard(b'2'))?.expect("it is calm");
    assert!(read_by(market.ask(views[0].clone())) == firsts[0]);
    let [.., mut last] = views;
    let lookup = Operation::Read(Read::Outcome(*id_of(&mut last)));
    let found = market.cluster.ask_as(None, NodeId(0), &ada, lookup)?;
    assert!(
        matches!(found, Ok(Answer::Found(Found { finding: Finding::Outcome(None), .. }))),
        "{found:?}"
    );
    assert!(read_by(market.ask(last))[1].starts_with('2'));
    let place = market.cluster.ask_as(None, NodeId(0), &ada, Operation::Locate)?;
    assert!(matches!(place, Ok(Answer::Located(it)) if it.result_bytes < 17 << 20));
    Ok(())
}

#[test]
fn the_retry_of_a_view_whose_decider_has_no_partition_gets_the_first_result()
-> Result<(), Violation> {
    let mut market = Market::open()?;
    let (ada, bob) = (market.ada.clone(), market.bob.clone());
    let [aaron, abel, zoe] =
        ["aaron", "abel", "zoe"].map(|it| Address::new(ada.keyspace().clone(), it.into()));
    let forms = [&[&abel, &bob][..], &[&zoe, &bob, &abel, &ada, &aaron], &[&abel, &zoe], &[&abel]];
    let views = forms.map(|all| {
        market
            .cluster
            .draw_trade(COORDINATOR, &Vec::from_iter(all.iter().map(|it| (*it, get_gold()))))
    });
    let (firsts, payment) = (views.clone().map(|it| read_by(market.ask(it))), market.payment(1));
    assert_eq!(firsts, [&["0"][..], &["0", "100"], &[], &[]]);
    market.ask(payment)?.expect("it is calm");
    assert_eq!(views.map(|it| read_by(market.cluster.ask_as(None, NodeId(3), &ada, it))), firsts);
    for name in [aaron, abel, zoe] {
        assert!(market.is_absent(&name)?);
    }
    Ok(())
}

#[test]
fn the_retry_of_a_view_gets_the_first_result_although_a_part_now_refuses() -> Result<(), Violation>
{
    let mut market = Market::open()?;
    let game = market.cluster.issue(Tolerance::LOCAL, NodeId(3), 60_000)?;
    let (ada, game) = (market.ada.clone(), market.cluster.address(game).clone());
    let abel = Address::new(ada.keyspace().clone(), "abel".into());
    let forms = [&[&ada, &game][..], &[&game], &[&abel, &game], &[&ada, &game]];
    let [views @ .., unsent] = forms.map(|all| {
        market
            .cluster
            .draw_trade(COORDINATOR, &Vec::from_iter(all.iter().map(|it| (*it, get_gold()))))
    });
    let firsts = views.clone().map(|it| read_by(market.ask(it)));
    market.write(0, &game, &Write::DeletePartition)?.expect("it is calm");
    assert_eq!(views.map(|it| read_by(market.ask(it))), firsts);
    assert_eq!(market.ask(unsent)?, Err(Failure::Rejected(Rejection::Finished)));
    Ok(())
}

/// The other match is nearer to the coordinator, so its failed condition is heard of first.
#[test]
fn so_it_does_if_the_match_that_kept_it_has_finished_and_a_condition_now_fails()
-> Result<(), Violation> {
    let mut market = Market::open()?;
    let long = market.cluster.issue(Tolerance::LOCAL, NodeId(3), 90_000)?;
    let short = market.cluster.issue(Tolerance::LOCAL, COORDINATOR, 60_000)?;
    let [long, short] = [long, short].map(|it| market.cluster.address(it).clone());
    let abel = Address::new(market.ada.keyspace().clone(), "abel".into());
    let conditions = vec![Condition { key: "gold".into(), test: Test::Absent }];
    let parts = [
        (&abel, get_gold()),
        (&long, get_gold()),
        (&short, Transaction { conditions, ..get_gold() }),
    ];
    let [view, later] = [(); 2].map(|()| market.cluster.draw_trade(COORDINATOR, &parts));
    let first = market.ask(view.clone())?;
    assert!(matches!(&first, Ok(Answer::Written(it)) if it.failed_condition.is_none()));
    market.write(3, &long, &Write::DeletePartition)?.expect("it is calm");
    market.write(COORDINATOR.0, &short, &Write::Transaction(add("gold", 1)))?.expect("it is calm");
    assert_eq!(market.ask(view)?, first);
    // One that the finished match does not have is kept in the next.
    let first = market.ask(later.clone())?;
    assert!(matches!(&first, Ok(Answer::Written(it)) if it.failed_condition == Some(0)));
    market
        .write(
            COORDINATOR.0,
            &short,
            &Write::Transaction(steps([Action::Delete { key: "gold".into() }])),
        )?
        .expect("it is calm");
    assert_eq!(market.ask(later)?, first);
    Ok(())
}

#[test]
#[should_panic(expected = "the retry has read afresh")]
fn open_bug_the_retry_of_a_view_whose_decider_has_since_been_created_reads_afresh() {
    let mut market = Market::open().unwrap();
    let abel = Address::new(market.ada.keyspace().clone(), "abel".into());
    let view =
        market.cluster.draw_trade(COORDINATOR, &[(&abel, get_gold()), (&market.bob, get_gold())]);
    let first = read_by(market.ask(view.clone()));
    market.write(0, &abel, &Write::Transaction(add("gold", 1))).unwrap().unwrap();
    assert_eq!(read_by(market.ask(view)), first, "the retry has read afresh");
}

#[test]
fn a_view_leaves_no_result_below_level_5() -> Result<(), Violation> {
    let mut plan = calm();
    plan.settings.limits.level = Level::FOURTH;
    let mut market = Market::open_in([0, 1], plan)?;
    let parts = [(&market.ada, get_gold()), (&market.bob, get_gold())];
    let (view, payment) = (market.cluster.draw_trade(COORDINATOR, &parts), market.payment(1));
    assert_eq!(read_by(market.ask(view.clone())), ["100", "0"]);
    market.ask(payment)?.expect("it is calm");
    assert_eq!(read_by(market.ask(view)), ["99", "1"]);
    Ok(())
}

#[test]
#[should_panic(expected = "it has not retired")]
fn open_bug_a_deleted_partition_retires_although_views_name_it_as_their_decider() {
    let mut market = Market::open().unwrap();
    let (ada, bob) = (market.ada.clone(), market.bob.clone());
    market.write(0, &ada, &Write::DeletePartition).unwrap().unwrap();
    for _ in 0..12 {
        let view = market.cluster.draw_trade(COORDINATOR, &[&ada, &bob].map(|it| (it, get_gold())));
        market.ask(view).unwrap().unwrap();
        market.cluster.wait(RESULT_TTL_MS / 4).unwrap();
    }
    assert!(market.is_absent(&ada).unwrap(), "it has not retired");
}
