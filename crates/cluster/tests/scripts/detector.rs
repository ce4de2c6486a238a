//! The failure detector.

use edgeward_cluster::{Arrival, TICK, ms};
use edgeward_paxos::{Incarnation, Member, Reach};
use edgeward_schema::{Header, Health, LogRecord, Pace};
use edgeward_topology::NodeId;

use crate::script::{NEIGHBOURS, Script, member};

#[test]
fn a_silent_neighbour_is_reported_down_once_and_up_when_it_speaks() {
    let mut script = Script::serving();
    script.run(ms(100), &[2]);
    assert_eq!(script.reach(1), Reach::Up);
    script.run(ms(60), &[2]);
    assert_eq!(script.reach(1), Reach::Down);
    script.run(ms(500), &[2]);
    script.hear(1, []);
    assert_eq!(script.changes, [(1, false), (1, true)]);
}

#[test]
fn a_node_that_stood_still_listens_before_it_blames_anybody() {
    let mut script = Script::serving();
    script.stand_still(ms(1000));
    script.turn();
    assert_eq!(script.changes, []);
    script.run(ms(200), &[2]);
    assert_eq!(script.changes, [(1, false)]);
}

#[test]
fn a_late_peer_is_given_longer_but_one_whose_frames_were_lost_is_not() {
    for (lost_frames, expected) in [(0, Reach::Up), (20, Reach::Down)] {
        let mut script = Script::serving();
        script.run(ms(400), &[2]);
        script.headers[1].sequence += lost_frames;
        script.hear(1, []);
        script.run(ms(200), &[2]);
        assert_eq!(script.reach(1), expected);
    }
}

#[test]
fn a_peer_that_speaks_is_down_if_it_is_unwell_or_cannot_hear() {
    let mut script = Script::serving();
    script.headers[1].health = Health::Unwell;
    script.headers[2].link.deaf = true;
    script.run(TICK, NEIGHBOURS);
    assert_eq!(script.changes, [(1, false), (2, false)]);
    let is_suspect = |node| script.cluster.view().peers().is_suspect(NodeId(node));
    assert_eq!([1, 2].map(is_suspect), [false, true], "only node 1 is down by its own word");
}

#[test]
fn a_frame_that_was_overtaken_is_taken_once_and_its_header_is_not_believed() {
    let mut script = Script::serving();
    script.headers[1].sequence += 1;
    let overtaken = Header { health: Health::Unwell, ..script.headers[1] };
    script.hear(1, []);
    assert_eq!(script.receive(overtaken, []), Arrival::New);
    assert_eq!(script.receive(overtaken, []), Arrival::Repeated);
    assert_eq!(script.changes, []);
}

#[test]
fn a_quick_restart_is_reported_and_the_old_runs_frames_are_then_ignored() {
    let mut script = Script::serving();
    let old = script.headers[1];
    script.headers[1] = Header { run_id: 2, sequence: 0, ..old };
    script.headers[1].position.boot += 1;
    assert_eq!(script.hear(1, []), Arrival::New);
    assert_eq!(script.receive(Header { sequence: old.sequence + 1, ..old }, []), Arrival::Ignored);
    assert_eq!(script.changes, [(1, true)]);
}

#[test]
fn a_replaced_disk_is_gone_for_good() {
    let mut script = Script::serving();
    let (old, from) = (script.headers[1], Member { incarnation: Incarnation(9), ..member(1) });
    script.headers[1] =
        Header { from, run_id: 2, incarnation_number: 5, incarnations_checksum: 1, ..old };
    assert_eq!(script.hear(1, []), Arrival::New);
    assert!(script.cluster.view().is_up(from));
    assert!(script.logged.iter().any(|it| matches!(it, LogRecord::Incarnations(_))));

    script.run(ms(500), &[2]);
    assert_eq!(script.receive(Header { sequence: old.sequence + 1, ..old }, []), Arrival::Ignored);
    assert_eq!(script.reach(1), Reach::Gone);
}

#[test]
fn a_monitor_that_nobody_renews_ends_unless_the_peer_is_down() {
    let mut script = Script::serving();
    [7, 8].into_iter().for_each(|node| script.cluster.monitor(NodeId(node), Pace::Fast));
    for _ in 0..4 {
        script.run(ms(1000), &[1, 2, 3, 7]);
        script.cluster.on_sweep_ended();
    }
    assert!(script.cluster.view().peers().is_undecided(NodeId(7)));
    assert_eq!(script.reach(8), Reach::Down);
}

#[test]
fn heartbeats_go_as_often_as_each_peer_asks() {
    let mut script = Script::serving();
    script.headers[2].link.wants = Pace::Slow;
    script.run(ms(2000), NEIGHBOURS);
    let count = |node| script.heartbeats.iter().filter(|to| **to == node).count();
    assert_eq!([1, 2].map(count), [50, 2]);
}
