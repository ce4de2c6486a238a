//! Checkpoints and evictions on a node whose cache is too small for its work.

use edgeward_node::Totals;
use edgeward_sim::{Cluster, Harm, Plan, Violation, Way};
use edgeward_topology::{NodeId, Tolerance};

const LEADER: NodeId = NodeId(0);
const FOLLOWER: NodeId = NodeId(2);

/// Two zones with two partitions in the first. Every state is evicted as soon as it has been used.
fn without_a_cache(snapshot_bytes_per_second: u64) -> Result<Cluster, Violation> {
    let mut plan = Plan::calm([2, 3, 1], &[Tolerance::LOCAL; 2]);
    plan.partitions[0].is_large = true;
    let settings = &mut plan.settings;
    (settings.cache_bytes, settings.checkpoint_bytes, settings.placement.follow) = (0, 2048, false);
    settings.snapshot_bytes_per_second = snapshot_bytes_per_second;
    let mut cluster = Cluster::start(plan)?;
    for partition in 0..2 {
        cluster.put(partition)?;
        cluster.move_to(partition, LEADER)?;
    }
    cluster.settle().map(|()| cluster)
}

fn totals(cluster: &Cluster) -> Totals {
    cluster.node(FOLLOWER).expect("it runs").status().totals
}

/// A follower cannot apply what it accepts while it waits for a snapshot. Each eviction used to
/// save all those slots again, and the checkpoint that should have deleted the pages of another
/// partition waited for minutes behind those writes.
#[test]
fn a_follower_that_waits_for_a_snapshot_still_deletes_what_has_left() -> Result<(), Violation> {
    let mut cluster = without_a_cache(300_000)?;
    cluster.inflict(Harm::Cut(cluster.all(), Way::Both).on(FOLLOWER));
    cluster.fill(0, cluster.site_of(LEADER))?;
    cluster.wait(1000)?;
    cluster.heal();
    cluster.wait(300)?;
    let before = totals(&cluster).saved_bytes;
    for _ in 0..300 {
        assert!(cluster.try_put(LEADER, 0)?.is_ok());
        cluster.wait(5)?;
    }
    let saved = totals(&cluster).saved_bytes - before;
    cluster.move_to(1, NodeId(3))?;
    cluster.settle()?;
    cluster.check_remains()?;
    assert!(saved < 100 << 20, "{saved} bytes were saved for about 10 MB of writes");
    cluster.finish()
}

/// Each eviction saves a value twice, in a page and in its slot, so evictions outrun the log.
#[test]
fn the_log_is_cut_while_evictions_write_faster_than_a_checkpoint_may() -> Result<(), Violation> {
    let mut cluster = without_a_cache(64 << 20)?;
    cluster.fill(0, cluster.site_of(LEADER))?;
    for _ in 0..3 {
        let before = totals(&cluster);
        for _ in 0..150 {
            let put = cluster.draw_put(0);
            cluster.start_asking(LEADER, 0, put);
            cluster.wait(1)?;
        }
        let after = totals(&cluster);
        assert!(after.saved_bytes > before.saved_bytes + (5 << 20), "evictions were too slow");
        assert!(after.checkpoints > before.checkpoints, "the log grew, and no checkpoint finished");
    }
    cluster.finish()
}

/// Nodes used to save nothing for two minutes, and then everything, all at the same moment.
#[test]
fn a_steady_load_is_saved_at_a_steady_rate() -> Result<(), Violation> {
    const PARTITIONS: usize = 60;
    let mut cluster = Cluster::start(Plan::calm([1, 3, 1], &[Tolerance::LOCAL; PARTITIONS]))?;
    cluster.settle()?;
    let mut saved = Vec::new();
    for _ in 0..20 {
        let before = totals(&cluster).saved_bytes;
        for partition in 0..PARTITIONS {
            cluster.put(partition)?;
            cluster.wait(160)?;
        }
        saved.push(totals(&cluster).saved_bytes - before);
    }
    // The first checkpoint begins after 15 s, and each of these periods is about 10 s.
    let (steady, total) = (&saved[3..], saved.iter().sum::<u64>());
    assert!(steady.iter().all(|bytes| (total / 100..total / 5).contains(bytes)), "{saved:?}");
    cluster.finish()
}
