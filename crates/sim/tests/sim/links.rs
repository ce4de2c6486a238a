//! Messages are sent again when a link has lost them, and not because their answers are slow.

use std::cell::Cell;
use std::rc::Rc;

use edgeward_node::{Fate, Operation};
use edgeward_sim::{Ambush, Blow, Cluster, Harm, Plan, Step, Violation};
use edgeward_store::{Action, Transaction, Write};
use edgeward_topology::{NodeId, Tolerance};

const LEADER: NodeId = NodeId(0);

/// A zone of four nodes with one partition, and the node that is no member of it.
fn settled() -> Result<(Cluster, NodeId), Violation> {
    let mut plan = Plan::calm([1, 4, 1], &[Tolerance::LOCAL]);
    plan.settings.placement.follow = false;
    let mut cluster = Cluster::start(plan)?;
    cluster.put(0)?;
    cluster.move_to(0, LEADER)?;
    cluster.settle()?;
    let outsider = (cluster.all() - cluster.members(0)).iter().next().expect("there are four");
    assert!(cluster.try_put(outsider, 0)?.is_ok());
    cluster.wait(1000)?;
    Ok((cluster, outsider))
}

/// Counts the messages that arrive from now on and hold `word`.
pub(crate) fn count_arrivals(cluster: &mut Cluster, word: &'static str) -> Rc<Cell<usize>> {
    let count = Rc::new(Cell::new(0));
    let shared = count.clone();
    cluster.tell(Box::new(move |line| {
        shared.update(|count| count + usize::from(line.contains(" -> ") && line.contains(word)));
    }));
    count
}

fn followers(cluster: &Cluster) -> Vec<NodeId> {
    (cluster.members(0) - LEADER).iter().collect()
}

#[test]
fn a_follower_that_is_only_slow_is_sent_each_slot_once() -> Result<(), Violation> {
    let (mut cluster, _) = settled()?;
    cluster.inflict(Harm::StalledLog.on(cluster.members(0) - LEADER));
    let accepts = count_arrivals(&mut cluster, " Accept(");
    let actions = vec![Action::Put { key: "k00".into(), value: "1".into(), ttl_ms: None }];
    let put = cluster.identify(&Write::Transaction(Transaction { conditions: vec![], actions }));
    cluster.start_asking(LEADER, 0, put);
    cluster.wait(400)?;
    assert_eq!(accepts.get(), 2);
    // Both followers have acknowledged their frames, and neither has voted.
    assert!(!cluster.are_clients_idle());
    cluster.heal();
    cluster.finish()
}

#[test]
fn the_last_frame_on_a_quiet_link_is_not_lost_for_good() -> Result<(), Violation> {
    let (mut cluster, _) = settled()?;
    cluster.inflict(Harm::PowerCut.on(followers(&cluster)[1]));
    cluster.wait(1000)?;
    // The leader asks both followers, and only one of the two frames is for a node that is up.
    (0..2).for_each(|_| cluster.lay(Ambush { step: Step::Confirm, blow: Blow::Lose }));
    cluster.start_asking(LEADER, 0, Operation::Locate);
    cluster.wait(10)?;
    assert!(!cluster.are_clients_idle(), "the frame that mattered was not lost");
    cluster.wait(140)?;
    assert!(cluster.are_clients_idle());
    cluster.heal();
    cluster.finish()
}

/// The copy comes when the leader could commit it, and long after later frames have overtaken it.
#[test]
fn a_refused_write_is_not_served_when_it_comes_again_by_a_slower_path() -> Result<(), Violation> {
    let (mut cluster, outsider) = settled()?;
    cluster.inflict(Harm::LowDisk.on(cluster.members(0) - LEADER));
    cluster.wait(100)?;
    cluster.lay(Ambush { step: Step::Forward, blow: Blow::Repeat(2000) });
    assert_eq!(cluster.try_put(outsider, 0)?.map_err(|it| it.fate()).err(), Some(Fate::Retry));
    assert!(!cluster.is_ambush_waiting());
    cluster.heal();
    cluster.wait(200)?;
    for _ in 0..100 {
        assert!(cluster.try_put(outsider, 0)?.is_ok());
    }
    assert_eq!(cluster.leader(0), Some(LEADER));
    cluster.wait(2000)?;
    cluster.finish()
}

#[test]
fn a_burst_of_reads_has_only_so_many_rounds_under_way() -> Result<(), Violation> {
    let (mut cluster, _) = settled()?;
    let confirms = count_arrivals(&mut cluster, " Confirm {");
    (0..1000).for_each(|_| cluster.start_asking(LEADER, 0, Operation::Locate));
    cluster.wait(100)?;
    assert!(cluster.are_clients_idle());
    assert!((500..600).contains(&confirms.get()), "{} were sent", confirms.get());
    cluster.finish()
}
