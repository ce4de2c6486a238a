//! A group of five goes on while a member is down, and another is replaced by a disk that reports only afterwards.

use edgeward_sim::{Cluster, Harm, Plan, Violation};
use edgeward_topology::{NodeId, Tolerance};

#[test]
fn a_group_of_five_serves_while_one_node_is_down_and_another_gets_a_new_disk() {
    let tolerance = Tolerance { f_d: 2, f_z: 0 };
    let mut cluster = Cluster::start(Plan::calm([3, 5, 1], &[tolerance])).unwrap();
    cluster.put(0).unwrap();
    cluster.move_to(0, NodeId(1)).unwrap();
    cluster.settle().unwrap();
    cluster.wait(3000).unwrap();
    cluster.inflict(Harm::PowerCut.on(NodeId(0)));
    cluster.wait(2000).unwrap();
    cluster.wipe(NodeId(1));
    cluster.wait(5000).unwrap();
    cluster.put(0).expect("two of five are within the tolerance");
    cluster.finish().unwrap();
}

#[test]
fn so_it_does_if_its_members_have_never_heard_the_disk_that_is_replaced() -> Result<(), Violation> {
    let mut cluster = Cluster::start(Plan::calm([3, 5, 1], &[Tolerance { f_d: 2, f_z: 0 }]))?;
    cluster.put(0)?;
    cluster.move_to(0, NodeId(1))?;
    cluster.settle()?;
    cluster.inflict_for(Harm::PowerCut.on(NodeId(1)), 25_000);
    for node in [2, 3].map(NodeId) {
        cluster.wait(5000)?;
        cluster.inflict_for(Harm::PowerCut.on(node), 100);
    }
    cluster.wait(5000)?;
    cluster.put(0)?;
    cluster.inflict(Harm::PowerCut.on(NodeId(0)));
    cluster.wait(2000)?;
    cluster.wipe(NodeId(1));
    cluster.wait(20_000)?;
    cluster.put(0)?;
    cluster.finish()
}
