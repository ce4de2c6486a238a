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
fn a_trade_that_only_reads_ignores_its_request_id() {
    let mut market = Market::open().unwrap();
    let parts = [(&market.ada, get_gold()), (&market.bob, get_gold())];
    let (view, payment) = (market.cluster.draw_trade(COORDINATOR, &parts), market.payment(1));
    assert_eq!(read_by(market.ask(view.clone())), ["100", "0"]);
    market.ask(payment).unwrap().unwrap();
    assert_eq!(read_by(market.ask(view)), ["99", "1"]);
}
