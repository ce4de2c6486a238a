//! What a coordinator keeps of its trades' results.

use edgeward_node::{Address, Answer, Failure, MemoryBudget};
use edgeward_sim::{Cluster, Plan, Violation};
use edgeward_store::{Action, Rejection, Transaction, Write};
use edgeward_topology::{NodeId, Tolerance, ZoneId};

const COORDINATOR: NodeId = NodeId(0);
const VALUE_BYTES: usize = 1_000_000;

fn only(action: Action) -> Transaction {
    Transaction { conditions: vec![], actions: vec![action] }
}

/// Nodes of the least budget, and partitions with one large value each. Only the first is in the second zone.
fn tiles(count: usize) -> Result<(Cluster, Vec<Address>), Violation> {
    let mut plan = Plan::calm([3, 3, 1], &[Tolerance::LOCAL]);
    (plan.settings.memory, plan.settings.placement.follow) = (MemoryBudget::new(512 << 20), false);
    let mut cluster = Cluster::start(plan)?;
    cluster.settle()?;
    let keyspace = cluster.address(0).keyspace().clone();
    let tile = |number| Address::new(keyspace.clone(), format!("tile{number}").into());
    let tiles = Vec::from_iter((0..count).map(tile));
    for (number, tile) in tiles.iter().enumerate() {
        let value = vec![1; VALUE_BYTES].into();
        let put = only(Action::Put { key: "map".into(), value, ttl_ms: None });
        let put = cluster.identify(&Write::Transaction(put));
        let node = if number == 0 { NodeId(3) } else { COORDINATOR };
        cluster.ask_as(None, node, tile, put)?.expect("it is calm");
    }
    Ok((cluster, tiles))
}

fn begin_view(cluster: &mut Cluster, tiles: &[Address]) -> usize {
    let get = || only(Action::Get { key: "map".into() });
    let view = cluster.draw_trade(COORDINATOR, &Vec::from_iter(tiles.iter().map(|it| (it, get()))));
    cluster.begin_asking(None, COORDINATOR, &tiles[0], view)
}

/// How many values a view gives.
fn view(cluster: &mut Cluster, tiles: &[Address]) -> Result<Result<usize, Failure>, Violation> {
    let call = begin_view(cluster, tiles);
    cluster.wait_until(|it| it.answer_to(call).is_some())?;
    Ok(cluster.answer_to(call).cloned().expect("it has come").map(|answer| match answer {
        Answer::Written(it) => it.read_bytes() / VALUE_BYTES,
        other => panic!("a trade gave {other:?}"),
    }))
}

#[test]
fn a_view_that_no_reply_could_hold_is_refused() -> Result<(), Violation> {
    let (mut cluster, tiles) = tiles(17)?;
    let answer = view(&mut cluster, &tiles)?;
    assert!(
        matches!(answer, Err(Failure::Rejected(Rejection::TransactionTooLarge { .. }))),
        "{answer:?}"
    );
    assert_eq!(view(&mut cluster, &tiles[..16])?, Ok(16));
    Ok(())
}

#[test]
fn a_view_that_waits_has_its_room_until_it_is_answered() -> Result<(), Violation> {
    let (mut cluster, tiles) = tiles(11)?;
    assert_eq!(view(&mut cluster, &tiles)?, Ok(11));
    cluster.isolate(cluster.zone(ZoneId(1)));
    let waiting = begin_view(&mut cluster, &tiles);
    cluster.wait(100)?;
    assert_eq!(view(&mut cluster, &tiles[1..])?, Err(Failure::Overloaded));
    assert_eq!(view(&mut cluster, &tiles[1..4])?, Ok(3));
    assert_eq!(cluster.answer_to(waiting), None);
    cluster.wait_until(|it| it.answer_to(waiting).is_some())?;
    assert_eq!(view(&mut cluster, &tiles[1..])?, Ok(10));
    Ok(())
}
