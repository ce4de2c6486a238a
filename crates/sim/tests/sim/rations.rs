//! What clients keep of nodes that put repairs first.

use edgeward_node::Failure;
use edgeward_sim::Violation;

use crate::starvation::{
    PARTITIONS, Stalled, await_mark, put_past_ration, starve_for_good, with_a_stalled_repair,
};

#[test]
fn clients_keep_a_share_while_repairs_come_first_but_start_no_election() -> Result<(), Violation> {
    let Stalled { mut cluster, wiped, idle } = with_a_stalled_repair()?;
    starve_for_good(&mut cluster)?;
    let has_its_disks = |it: &usize| !cluster.members(*it).contains(wiped);
    let sound = (0..PARTITIONS).filter(has_its_disks).find(|it| cluster.leader(*it).is_some());
    let sound = sound.expect("the groups differ");
    for node in cluster.holders(sound).iter() {
        cluster.try_put(node, sound)?.expect("it is the only request");
        cluster.wait(1000)?;
        assert_eq!(put_past_ration(&mut cluster, node, sound)?, Err(Failure::Overloaded));
        cluster.wait(1500)?;
    }
    for node in cluster.holders(idle[0]).iter() {
        assert_eq!(cluster.try_put(node, idle[0])?, Err(Failure::Overloaded));
    }
    assert_eq!(cluster.leader(idle[0]), None);
    cluster.heal();
    cluster.finish()
}

#[test]
fn a_watch_gets_its_marks_while_repairs_come_first() -> Result<(), Violation> {
    for is_member in [true, false] {
        let Stalled { mut cluster, wiped, .. } = with_a_stalled_repair()?;
        let running = starve_for_good(&mut cluster)? - wiped;
        let has_its_disks = |it: &usize| !cluster.members(*it).contains(wiped);
        let sound =
            (0..PARTITIONS).filter(has_its_disks).filter(|it| cluster.leader(*it).is_some());
        let with_watcher = |it| {
            let others = running - cluster.leader(it)?;
            Some((it, others.iter().find(|node| cluster.members(it).contains(*node) == is_member)?))
        };
        let (sound, watcher) = sound.filter_map(with_watcher).next().expect("the groups differ");
        for node in [cluster.leader(sound).expect("it has one"), watcher] {
            assert_eq!(await_mark(&mut cluster, node, sound), Ok(()));
            assert_eq!(put_past_ration(&mut cluster, node, sound)?, Err(Failure::Overloaded));
        }
        cluster.heal();
        cluster.finish()?;
    }
    Ok(())
}

#[test]
fn a_watch_starts_no_election_while_repairs_come_first() -> Result<(), Violation> {
    let Stalled { mut cluster, idle, .. } = with_a_stalled_repair()?;
    starve_for_good(&mut cluster)?;
    let followers = cluster.holders(idle[0]);
    assert_eq!(followers.len(), 2);
    for node in followers.iter() {
        assert_eq!(await_mark(&mut cluster, node, idle[0]), Err(Failure::Overloaded));
    }
    cluster.wait(1500)?;
    assert_eq!(cluster.leader(idle[0]), None);
    cluster.heal();
    cluster.finish()
}
