//! A member that restarts owes its group's reporters their slots, even a reporter that never votes again.

use edgeward_sim::{Cluster, Harm, Plan, Violation};
use edgeward_storage::simulated::Restore;
use edgeward_topology::Tolerance;

/// Only the leader has the last slot. After a power cut its disk is a copy, which reports and does not vote.
fn in_debt_to_a_copy() -> Result<Cluster, Violation> {
    let mut cluster = Cluster::start(Plan::calm([1, 3, 1], &[Tolerance::LOCAL]))?;
    cluster.put(0)?;
    cluster.settle()?;
    let leader = cluster.leader(0).expect("it has one");
    cluster.inflict(Harm::PowerCut.on(cluster.all() - leader));
    assert!(cluster.try_put(leader, 0)?.is_err());
    cluster.back_up(leader);
    cluster.put_back(Restore::CopiedFolder);
    cluster.heal();
    Ok(cluster)
}

#[test]
fn a_debt_to_a_disk_in_doubt_ends_when_that_disk_is_given_up() -> Result<(), Violation> {
    let mut cluster = in_debt_to_a_copy()?;
    cluster.wait(20_000)?;
    cluster.finish()
}

mod known_issues {
    use super::*;

    #[test]
    #[should_panic(expected = "the partition waits for a disk in doubt to be given up")]
    fn a_debt_to_a_disk_in_doubt_holds_up_no_election() {
        let mut cluster = in_debt_to_a_copy().unwrap();
        cluster.wait(10_000).unwrap();
        assert!(
            cluster.leader(0).is_some(),
            "the partition waits for a disk in doubt to be given up"
        );
    }
}
