//! A snapshot of several pages does not wait for a change to its own keys.

use edgeward_node::{Answer, Operation};
use edgeward_sim::{Cluster, Plan, Violation};
use edgeward_topology::{NodeId, Tolerance};

#[test]
fn the_changes_between_two_pages_come_at_once_even_if_none_has_the_prefix() -> Result<(), Violation>
{
    let mut cluster = Cluster::start(Plan::calm([1, 3, 1], &[Tolerance::LOCAL]))?;
    cluster.put(0)?;
    let (address, node) = (cluster.address(0).clone(), NodeId(0));
    let changes = |after| Operation::Changes { after, prefix: "rank/".into() };
    let mark = |cluster: &mut Cluster| match cluster.ask_as(
        None,
        node,
        &address,
        changes(Operation::FROM_NOW),
    ) {
        Ok(Ok(Answer::Changes(mark))) => mark.through,
        other => panic!("{other:?}"),
    };
    let first_page = mark(&mut cluster);
    cluster.put(0)?;
    let step = cluster.begin_asking(None, node, &address, changes(first_page));
    cluster.wait(200)?;
    let Some(Ok(Answer::Changes(step))) = cluster.answer_to(step) else { panic!("it waits") };
    let through = step.through;
    assert!(through > first_page && step.changes.is_empty());

    // A plain watcher is not woken by others' keys.
    cluster.put(0)?;
    let step = cluster.begin_asking(None, node, &address, changes(through));
    cluster.wait(200)?;
    assert!(cluster.answer_to(step).is_none());
    Ok(())
}
