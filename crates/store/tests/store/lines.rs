//! Parts of trades that share their counters.

use edgeward_store::*;

use crate::replica::*;
use crate::trades::{decision, empty_restore, part};

fn party() -> Party {
    Party { keyspace: "local".into(), name: text("buyer") }
}

fn take(count: i64) -> Body {
    let test = Test::Integer(Compare::GreaterOrEqual, count);
    let conditions = vec![Condition { key: text("stock"), test }];
    let steps = Transaction { conditions, actions: vec![add("stock", -count)] };
    Body::encode(&Write::Transaction(steps)).expect("it is small")
}

fn shop(stock: i64) -> Replica {
    let mut shop = Replica::at(Level::FOURTH);
    shop.act([add("stock", stock)]);
    shop
}

impl Replica {
    fn prepare_in(&mut self, manner: Manner, part: &Body) -> (RequestId, Outcome) {
        let [id, attempt] = [(); 2].map(|()| self.next_id());
        let request = Some(TradeRequest { id, sender: None, fingerprint: 1, manner });
        let step = TradeStep::Prepare { decider: party(), others: Vec::new(), request };
        (attempt, self.step(attempt, Some(part), step))
    }

    fn join(&mut self, part: &Body) -> RequestId {
        let (attempt, outcome) = self.prepare_in(Manner::InLine, part);
        assert_eq!(outcome.map(|it| it.failed_condition), Ok(None));
        attempt
    }

    /// What its first add gave.
    fn commit(&mut self, attempt: RequestId) -> Result<ActionResult, Rejection> {
        let mut answer = self.step(attempt, None, TradeStep::Commit)?;
        let Some(ActionResult::Recorded(record)) = answer.results.pop() else {
            panic!("{answer:?}")
        };
        answer.results = vec![ActionResult::Adding { holder: 0 }];
        answer.complete(0, &record);
        Ok(answer.results.remove(0))
    }
}

#[test]
fn a_line_commits_in_its_order_and_each_sum_counts_just_those_ahead() {
    let mut shop = shop(10);
    let [first, second, third] = [1, 2, 4].map(|it| shop.join(&take(it)));
    let apart = shop.join(&part([add("tips", -1)]));
    assert_eq!(shop.read(&Read::Get { key: text("stock") }), Err(Rejection::Held));
    assert_eq!(shop.write(&actions_only([add("stock", 1)])), Err(Rejection::Held));
    assert_eq!(shop.commit(apart), Ok(ActionResult::Added { sum: -1 }));
    assert_eq!(shop.commit(third), Err(Rejection::Held));
    shop.end(second, TradeStep::Release);
    assert_eq!(shop.commit(third), Err(Rejection::Held));
    assert_eq!(shop.commit(first), Ok(ActionResult::Added { sum: 9 }));
    assert_eq!(shop.commit(third), Ok(ActionResult::Added { sum: 5 }));
}

#[test]
fn only_a_part_that_is_sure_to_succeed_joins_and_only_one_that_is_sure_to_fail_is_told_so() {
    let mut shop = shop(3);
    shop.join(&take(2));
    shop.join(&part([add("stock", 5)]));
    shop.join(&take(1));
    let mut failure =
        |part: &Body| shop.prepare_in(Manner::InLine, part).1.map(|it| it.failed_condition);
    assert_eq!(failure(&take(1)), Err(Rejection::Crowded));
    assert_eq!(failure(&take(8)), Err(Rejection::Crowded));
    assert_eq!(failure(&take(9)), Ok(Some(0)));
    assert_eq!(failure(&part([add("stock", i64::MAX - 7)])), Err(Rejection::Crowded));
    assert_eq!(failure(&part([add("stock", 1), get("stock")])), Err(Rejection::Abandoned));
    assert_eq!(failure(&part([add("stock", i64::MAX - 8), put("receipt", "1")])), Ok(None));
    assert_eq!(failure(&part([add("stock", -1), put("receipt", "2")])), Err(Rejection::Abandoned));
}

#[test]
fn nobody_joins_behind_an_ordinary_hold_or_once_the_key_is_due() {
    let mut shop = shop(3);
    let held = shop.hold(add("stock", 1));
    assert_eq!(shop.prepare_in(Manner::InLine, &take(1)).1, Err(Rejection::Abandoned));
    shop.end(held, TradeStep::Release);
    shop.act([Action::Put { key: text("stock"), value: text("3"), ttl_ms: Some(100) }]);
    let early = shop.join(&take(1));
    shop.tick(200);
    assert_eq!(shop.prepare_in(Manner::InLine, &take(1)).1, Err(Rejection::Crowded));
    assert_eq!(shop.commit(early), Ok(ActionResult::Added { sum: 2 }));
}

#[test]
fn a_decider_that_has_prepared_decides_only_while_it_holds_its_keys() {
    for ending in [None, Some(TradeStep::Inquire), Some(TradeStep::Release)] {
        let mut buyer = Replica::at(Level::FOURTH);
        let (attempt, _) = buyer.prepare_in(Manner::Deciding, &part([add("gold", 1)]));
        assert_eq!(buyer.read(&Read::Get { key: text("gold") }), Err(Rejection::Held));
        ending.clone().map(|it| buyer.step(attempt, None, it));
        let id = buyer.next_id();
        assert_eq!(
            buyer.send(id, decision(attempt)).err(),
            ending.as_ref().map(|_| Rejection::Abandoned)
        );
        assert_eq!(buyer.value("gold"), ending.is_none().then(|| text("1")));
    }
}

#[test]
fn a_restore_brings_back_a_salvages_line_in_its_order() {
    let mut lost = shop(10);
    let [first, second] = [1, 2].map(|it| lost.join(&take(it)));
    let saved = lost.state.export(b"", &mut lost.pages).unwrap().unwrap();
    let Write::Restore(blank) = empty_restore() else { unreachable!() };
    let whole = Restore { items: saved.items, unsettled: saved.unsettled, ..*blank };
    let mut shop = Replica::at(Level::FOURTH);
    shop.write(&Write::Restore(Box::new(whole))).unwrap();
    assert_eq!(shop.commit(second), Err(Rejection::Held));
    assert_eq!(shop.commit(first), Ok(ActionResult::Added { sum: 9 }));
    assert_eq!(shop.commit(second), Ok(ActionResult::Added { sum: 7 }));
}
