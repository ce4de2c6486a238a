//! Expected failures of trades. Each has a row in `docs/known-issues.md`.

use super::endings::steps;
use super::*;

#[test]
#[should_panic(expected = "the view gave Err(NoRoom)")]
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
