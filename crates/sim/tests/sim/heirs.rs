//! The record that a name has ended outlives the disks that held it, wherever a recovery may need it.

use edgeward_sim::{Cluster, Plan, Violation};
use edgeward_topology::{NodeId, Tolerance};

/// Runs a story on a name that has retired in a zone of six nodes: a match among three zones, and a chosen
/// name among two.
fn after_the_end(story: fn(&mut Cluster, usize) -> Result<(), Violation>) -> Result<(), Violation> {
    for zones in [3, 2] {
        let mut plan = Plan::calm([zones, 6, 1], &[Tolerance::LOCAL]);
        (plan.settings.placement.follow, plan.result_ttl_ms) = (false, 2000);
        let mut cluster = Cluster::start(plan)?;
        let it = match zones {
            3 => cluster.issue(Tolerance::LOCAL, NodeId(0), 3_600_000)?,
            _ => cluster.put(0).map(|_| 0)?,
        };
        cluster.delete(it)?;
        cluster.wait(8000)?;
        assert!(cluster.holders(it).is_empty(), "it has retired");
        story(&mut cluster, it)?;
    }
    Ok(())
}

#[test]
fn disks_that_are_replaced_in_turn_hand_it_on() -> Result<(), Violation> {
    after_the_end(|cluster, it| {
        let first = cluster.recorders(it);
        for node in first.iter().chain(first.iter()) {
            cluster.wipe(node);
            cluster.wait(5000)?;
            cluster.settle()?;
            assert_eq!(cluster.recorders(it), first, "nobody told the new disk of {node}");
        }
        Ok(())
    })
}

#[test]
fn nodes_that_are_drained_leave_it_to_others() -> Result<(), Violation> {
    after_the_end(|cluster, it| {
        let first = cluster.recorders(it);
        first.iter().try_for_each(|node| cluster.drain(node))?;
        cluster.wait(3000)?;
        assert!((cluster.recorders(it) - first).iter().count() >= 3, "it would go with them");
        Ok(())
    })
}
