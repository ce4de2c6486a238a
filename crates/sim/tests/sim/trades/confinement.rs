//! Trades that read from keyspaces which are confined to some zones.

use super::endings::steps;
use super::*;

const SECRET: &str = "kept in the second zone";

impl Market {
    /// A partition with a secret, in a new keyspace that is confined to the second zone or the first.
    fn vault(&mut self, zone: u16) -> Result<Address, Violation> {
        let at = Address::new(format!("vault{zone}").into(), "zoe".into());
        self.cluster.add_confined_keyspace(at.keyspace(), ZoneId(zone))?;
        let put = Action::Put { key: "secret".into(), value: SECRET.into(), ttl_ms: None };
        self.write(3 * zone, &at, &Write::Transaction(steps([put])))?.expect("it is calm");
        Ok(at)
    }

    fn has_result(&mut self, at: &Address, trade: &Operation) -> Result<bool, Violation> {
        let Operation::Trade(trade) = trade else { panic!("it is a trade") };
        let lookup = Operation::Read(Read::Outcome(trade.id));
        let found = self.cluster.ask_as(None, COORDINATOR, at, lookup)?.expect("it is calm");
        Ok(matches!(found, Answer::Found(Found { finding: Finding::Outcome(Some(Ok(_))), .. })))
    }
}

fn peek() -> Transaction {
    steps([Action::Get { key: "secret".into() }])
}

#[test]
fn what_a_trade_reads_is_kept_by_a_decider_in_those_zones() -> Result<(), Violation> {
    let mut market = Market::open()?;
    let (ada, vault) = (market.ada.clone(), market.vault(1)?);
    let trade = market.cluster.draw_trade(COORDINATOR, &[(&ada, add("gold", 1)), (&vault, peek())]);
    let answer = market.ask(trade.clone())?.expect("it is calm");
    assert!(format!("{answer:?}").contains(SECRET));
    assert_eq!(
        [market.has_result(&ada, &trade)?, market.has_result(&vault, &trade)?],
        [false, true]
    );
    assert_eq!((market.ask(trade)?, market.read(0, &ada)?), (Ok(answer), Ok(Some(101))));
    Ok(())
}

#[test]
fn a_trade_whose_results_have_no_place_is_refused_unless_it_only_reads() -> Result<(), Violation> {
    let mut market = Market::open()?;
    let (near, far) = (market.vault(0)?, market.vault(1)?);
    let mut ask = |own| {
        let trade = market.cluster.draw_trade(COORDINATOR, &[(&near, own), (&far, peek())]);
        market.ask(trade).map(Result::err)
    };
    assert_eq!(ask(add("gold", 1))?, Some(Failure::ResultsAbroad("vault1".into())));
    assert_eq!(
        [ask(peek())?, ask(steps([Action::Delete { key: "secret".into() }]))?],
        [None, None]
    );
    assert_eq!(market.read(0, &near)?, Ok(None));
    Ok(())
}

/// Bob's condition fails in the retry, and he is nearer to the coordinator than Ada.
#[test]
fn a_trade_from_level_3_keeps_its_result_when_level_4_prefers_another_decider()
-> Result<(), Violation> {
    let mut plan = calm();
    plan.settings.limits.level = Level::THIRD;
    let mut market = Market::open_in([0, 1], plan)?;
    let (ada, bob, vault) = (market.ada.clone(), market.bob.clone(), market.vault(1)?);
    let is_poor = Condition { key: "gold".into(), test: Test::Integer(Compare::Equal, 0) };
    let gift = Transaction { conditions: vec![is_poor], ..add("gold", 1) };
    let parts = [(&ada, add("gold", -1)), (&bob, gift), (&vault, peek())];
    let trade = market.cluster.draw_trade(COORDINATOR, &parts);
    let first = market.ask(trade.clone())?.expect("it is calm");
    assert!(market.has_result(&ada, &trade)?);
    market.cluster.finalize(Level::FOURTH)?;
    market.cluster.wait(1000)?;
    assert_eq!(market.cluster.ask_as(None, NodeId(3), &ada, trade)?, Ok(first));
    assert_eq!(market.paid()?, 1);
    Ok(())
}
