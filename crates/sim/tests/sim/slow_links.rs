//! On links of 10 Mbit/s a large write takes seconds, and nothing else comes of it.

use edgeward_sim::{Ambush, Blow, Cluster, Harm, Plan, Rare, Step, Violation, Way};
use edgeward_store::{Action, Transaction, Write};
use edgeward_topology::{NodeId, Tolerance};

const LEADER: NodeId = NodeId(0);
const TEN_MBIT: u64 = 1_250_000;

fn three_nodes() -> Result<Cluster, Violation> {
    let mut plan = Plan::calm([1, 3, 1], &[Tolerance::LOCAL]);
    plan.settings.placement.follow = false;
    let mut cluster = Cluster::start(plan)?;
    cluster.put(0)?;
    cluster.move_to(0, LEADER)?;
    cluster.settle()?;
    cluster.wait(1000)?;
    Ok(cluster)
}

/// Three writes of 4 MB, which need 10 s on each slow link.
fn start_large_writes(cluster: &mut Cluster) {
    for _ in 0..3 {
        let value = || vec![b'.'; 1_000_000].into();
        let put = |at| Action::Put { key: format!("k0{at}").into(), value: value(), ttl_ms: None };
        let transaction = Transaction { conditions: vec![], actions: (0..4).map(put).collect() };
        let write = cluster.identify(&Write::Transaction(transaction));
        cluster.start_asking(LEADER, 0, write);
    }
}

#[test]
fn large_writes_start_no_election_and_are_sent_once() -> Result<(), Violation> {
    let mut cluster = three_nodes()?;
    let elections = cluster.tally().get(Rare::Reelected);
    cluster.limit_links(TEN_MBIT);
    start_large_writes(&mut cluster);
    cluster.wait(11_000)?;
    assert_eq!(
        (cluster.leader(0), cluster.tally().get(Rare::Reelected)),
        (Some(LEADER), elections)
    );
    let began = cluster.now_ms();
    cluster.try_put(LEADER, 0)?.expect("the links are free again");
    assert!(cluster.now_ms() - began < 100);
    Ok(())
}

/// The leader hears no vote, so all three writes are still open when it dies.
#[test]
fn one_election_is_enough_although_its_promise_takes_ten_seconds() -> Result<(), Violation> {
    let mut cluster = three_nodes()?;
    let others = cluster.all() - LEADER;
    let state = |it: &Cluster, node| {
        let acceptor = it.replica(node, 0).expect("it is a member").acceptor();
        (acceptor.promised().round, acceptor.log().last())
    };
    let (round, last) = state(&cluster, LEADER);
    cluster.inflict(Harm::Cut(others, Way::In).on(LEADER));
    start_large_writes(&mut cluster);
    cluster.wait_until(|it| others.iter().all(|node| state(it, node).1 == last.plus(3)))?;
    cluster.inflict(Harm::Kill.on(LEADER));
    cluster.limit_links(TEN_MBIT);
    cluster.wait(30_000)?;
    assert!(others.iter().all(|node| state(&cluster, node).0 == round + 1));
    let leader = cluster.leader(0).expect("it was elected");
    cluster.try_put(leader, 0)?.expect("the links are free again");
    Ok(())
}

/// The write needs 800 ms on the link, and as long again in the handoff that is lost.
#[test]
fn a_repeated_handoff_does_not_send_a_large_write_again() -> Result<(), Violation> {
    let (mut cluster, transferee) = (three_nodes()?, NodeId(1));
    let elections = cluster.tally().get(Rare::Reelected);
    cluster.limit_links(TEN_MBIT);
    let put = Action::Put { key: "k00".into(), value: vec![b'.'; 1_000_000].into(), ttl_ms: None };
    let transaction = Transaction { conditions: vec![], actions: vec![put] };
    let write = cluster.identify(&Write::Transaction(transaction));
    cluster.lay(Ambush { step: Step::Handoff, blow: Blow::Lose });
    let began = cluster.now_ms();
    cluster.start_asking(LEADER, 0, write);
    cluster.wait(1)?;
    cluster.start_move(0, transferee);
    cluster.wait_until(|it| it.leader(0) == Some(transferee))?;
    assert!(!cluster.is_ambush_waiting());
    assert_eq!(cluster.tally().get(Rare::Reelected), elections);
    assert!(cluster.now_ms() - began < 2000, "it was sent a third time");
    Ok(())
}
