//! A trade with a part that finds its partition full.

use edgeward_store::limits::MAX_VALUE_BYTES;

use super::endings::steps;
use super::*;

fn put_large(key: String) -> Transaction {
    steps([Action::Put { key: key.into(), value: vec![7; MAX_VALUE_BYTES].into(), ttl_ms: None }])
}

impl Market {
    /// Ada is to pay the `price` for a chest, which Bob has no room for.
    fn chest_for(&mut self, price: i64) -> Operation {
        let parts = [(&self.ada, add("gold", -price)), (&self.bob, put_large("chest".into()))];
        self.cluster.draw_trade(COORDINATOR, &parts)
    }

    fn change_bob(&mut self, change: Transaction) -> Outcome {
        self.write(3, &self.bob.clone(), &Write::Transaction(change))
    }
}

/// One story has all three, since the partition takes long to fill.
#[test]
fn it_fails_for_what_was_true_at_one_moment_and_holds_only_its_own_keys() -> Result<(), Violation> {
    let (mut market, mut count) = (Market::open()?, 0);
    while market.change_bob(put_large(format!("map{count}")))?.is_ok() {
        count += 1;
    }
    let (ada, bob) = (market.ada.clone(), market.bob.clone());
    let drop_map = || steps([Action::Delete { key: "map0".into() }]);
    let [cheap, dear] = [1, 101].map(|it| market.chest_for(it));
    assert!(matches!(market.ask(cheap)?, Err(Failure::Rejected(Rejection::PartitionFull { .. }))));
    assert!(matches!(market.ask(dear)?, Ok(Answer::Written(it)) if it.failed_condition == Some(0)));

    // Bob makes room right behind the preparation, and only then does Ada get the price.
    let sale = market.chest_for(101);
    market.cluster.wait(500)?;
    let call = market.ask_until_logged(sale, &bob, 1)?;
    market.change_bob(drop_map())?.expect("it is calm");
    market.write(0, &ada, &Write::Transaction(add("gold", 1)))?.expect("it is calm");
    market.cluster.wait_until(|it| it.answer_to(call).is_some())?;
    let answer = market.cluster.answer_to(call);
    assert!(matches!(answer, Some(Ok(_))), "{answer:?}");

    while market.change_bob(put_large(format!("map{count}")))?.is_ok() {
        count += 1;
    }
    let parts = [(&ada, add("gold", 0)), (&bob, put_large("wardrobe".into()))];
    let sale = market.cluster.draw_trade(COORDINATOR, &parts);
    market.cluster.wait(500)?;
    market.ask_until_logged(sale, &bob, 1)?;
    market.cluster.isolate(market.cluster.zone(ZoneId(1)));
    market.cluster.wait(100)?;
    market
        .change_bob(drop_map())?
        .expect("its decider is out of reach, but it has not named that key");
    let get = Operation::Read(Read::Get { key: "wardrobe".into() });
    market.cluster.ask_as(None, NodeId(3), &bob, get)?.expect_err("that one is held");
    Ok(())
}
