//! Trades whose decider keeps results for two minutes, while Bob keeps his for two seconds.

use super::*;

const MAP_BYTES: u64 = 600_000;

impl Market {
    /// Also gives a loan to Bob, which is yet to be sent.
    fn with_bank() -> Result<(Self, Operation), Violation> {
        let mut plan = calm();
        plan.result_ttl_ms = 2000;
        let mut market = Self::open_in([0, 1], plan)?;
        let bank = Address::new("bank".into(), "vault".into());
        market.cluster.set_keyspace("bank", Some(Tolerance::LOCAL))?;
        let parts = [(&bank, add("lent", 1)), (&market.bob, add("gold", 1))];
        let loan = market.cluster.draw_trade(COORDINATOR, &parts);
        market
            .write(3, &market.bob.clone(), &Write::Transaction(add("gems", 1)))?
            .expect("it is calm");
        Ok((market, loan))
    }

    fn leave_maps_among_bobs_results(
        &mut self,
        count: u64,
        pause_ms: u64,
    ) -> Result<(), Violation> {
        let (mut look, value) = (add("gems", 1), vec![7; MAP_BYTES as usize].into());
        let map = Action::Put { key: "map".into(), value, ttl_ms: None };
        look.actions.extend([map, Action::Get { key: "map".into() }]);
        for _ in 0..count {
            self.write(3, &self.bob.clone(), &Write::Transaction(look.clone()))?
                .expect("it is calm");
            self.cluster.wait(pause_ms)?;
        }
        Ok(())
    }

    fn bobs_result_bytes(&mut self) -> Result<u64, Violation> {
        match self.cluster.ask_as(None, NodeId(3), &self.bob, Operation::Locate)? {
            Ok(Answer::Located(it)) => Ok(it.result_bytes),
            other => panic!("it gave {other:?}"),
        }
    }
}

#[test]
fn a_holder_with_large_results_takes_a_timely_trade_whether_it_is_busy_or_idle()
-> Result<(), Violation> {
    for idle_ms in [0, 60_000] {
        let (mut market, loan) = Market::with_bank()?;
        market.leave_maps_among_bobs_results(20, 1000)?;
        market.cluster.wait(idle_ms)?;
        market.ask(loan)?.expect("its decider still keeps such results");
    }
    Ok(())
}

#[test]
fn what_it_keeps_for_trades_is_bounded_and_goes_when_no_trade_can_need_it() -> Result<(), Violation>
{
    let (mut market, _) = Market::with_bank()?;
    market.leave_maps_among_bobs_results(160, 250)?;
    let kept = market.bobs_result_bytes()?;
    assert!((60 << 20..72 << 20).contains(&kept), "{kept}");
    market.cluster.wait(125_000)?;
    assert!(market.bobs_result_bytes()? < MAP_BYTES);
    Ok(())
}

mod known_issues {
    use super::*;

    #[test]
    #[should_panic(expected = "the retry has read afresh")]
    fn a_view_has_the_result_time_of_a_decider_that_has_no_partition() {
        let (mut market, _) = Market::with_bank().unwrap();
        let (absent, bob) = (Address::new("bank".into(), "vault".into()), market.bob.clone());
        let look = super::super::endings::steps([Action::Get { key: "gold".into() }]);
        let view = market.cluster.draw_trade(COORDINATOR, &[(&absent, look.clone()), (&bob, look)]);
        let first = market.ask(view.clone()).unwrap().unwrap();
        market.cluster.wait(10_000).unwrap();
        market.write(3, &bob, &Write::Transaction(add("gold", 1))).unwrap().unwrap();
        assert_eq!(market.ask(view).unwrap().unwrap(), first, "the retry has read afresh");
    }

    #[test]
    #[should_panic(expected = "its decider still keeps such results")]
    fn a_holder_whose_results_outgrow_their_room_takes_a_timely_trade() {
        let (mut market, loan) = Market::with_bank().unwrap();
        market.leave_maps_among_bobs_results(160, 250).unwrap();
        market.ask(loan).unwrap().expect("its decider still keeps such results");
    }

    #[test]
    #[should_panic(expected = "its decider still keeps such results")]
    fn a_holder_that_has_retired_takes_a_timely_trade() {
        let (mut market, loan) = Market::with_bank().unwrap();
        market.write(3, &market.bob.clone(), &Write::DeletePartition).unwrap().unwrap();
        market.cluster.wait(20_000).unwrap();
        market.ask(loan).unwrap().expect("its decider still keeps such results");
    }
}
