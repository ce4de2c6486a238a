//! How much of the thread a pass over all partitions takes.

use edgeward_cluster::TICK;
use edgeward_paxos::{Message, PartitionId};
use edgeward_schema::PeerMessage;

use crate::script::{Script, floor};

#[test]
fn a_sweep_that_only_tidies_is_spread_over_several_ticks() {
    const PARTITIONS: u64 = 3000;
    let mut script = Script::new();
    let collect = |number| {
        PeerMessage::Paxos(PartitionId(number, 0), Message::Collect(Box::new(floor([1, 2, 3]))))
    };
    (1..=PARTITIONS).for_each(|number| script.hear(1, collect(number)));
    let mut turns_in_tick = || {
        script.run(TICK);
        let mut turns = 0;
        while script.shard.next_deadline(script.cluster.view()) == Some(script.cluster.view().now())
        {
            script.turn();
            turns += 1;
        }
        turns
    };
    // The partitions are saved after 5 s, and tidied after 15 s. A turn then visits 32 partitions.
    (0..400).for_each(|_| _ = turns_in_tick());
    let most = (0..400).map(|_| turns_in_tick()).max().expect("there were ticks");
    assert!((1..PARTITIONS / 32 / 2).contains(&most), "{most} turns came in a row");
}
