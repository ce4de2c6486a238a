//! The failure detector.

use edgeward_cluster::{Liveness, Relay, Route, TICK, ms};
use edgeward_paxos::{Incarnation, Member, Reach};
use edgeward_schema::{
    Catalog, Delays, Header, Health, Hearing, Hindrance, Level, Load, LogRecord, Pace, Pauses,
};
use edgeward_topology::{NodeId, Topology, TopologyFile, ZoneId};

use crate::script::{NEIGHBOURS, Script, Start, member, topology};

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
fn spare_nodes_are_watched_closely_only_while_they_hold_replicas_or_the_zone_has_trouble() {
    let file = TopologyFile::grid([1, 3, 2], |_, _| 2, |_| Default::default());
    let mut script = Script::start_in(Topology::new(file).unwrap(), Start::default());
    script.headers.iter_mut().for_each(|header| header.link.wants = Pace::Slow);
    let watched = |script: &mut Script, speakers: &[u16]| {
        for _ in 0..4 {
            script.run(ms(600), speakers);
            script.cluster.on_sweep_ended();
        }
        Vec::from_iter((1..6).filter(|node| script.cluster.view().was_just_heard(NodeId(*node))))
    };
    assert_eq!(watched(&mut script, &[1, 2, 3, 4, 5]), [2, 4]);
    script.headers[3].load.replicas = 1;
    assert_eq!(watched(&mut script, &[1, 2, 3, 4, 5]), [2, 3, 4]);
    assert_eq!(watched(&mut script, &[1, 2, 3, 5]), [1, 2, 3, 5]);
    assert_eq!(watched(&mut script, &[1, 2, 3, 4, 5]), [2, 3, 4]);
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
    for (answer_took, expected) in [(ms(400), Reach::Up), (ms(2), Reach::Down)] {
        let mut script = Script::serving();
        script.run(ms(400), &[2]);
        script.answer(1, answer_took);
        script.run(ms(200), &[2]);
        assert_eq!(script.reach(1), expected);
    }
}

#[test]
fn a_peer_that_speaks_is_down_if_it_is_unwell_or_no_path_reaches_it() {
    let mut script = Script::serving();
    script.headers[1].health = Health::Unwell;
    script.headers[2].link.hearing = Hearing::Nothing;
    script.run(TICK, NEIGHBOURS);
    assert_eq!([1, 2].map(|node| script.liveness(node)), [Liveness::Down, Liveness::Suspect]);
    script.run(ms(160), NEIGHBOURS);
    assert_eq!(script.changes, [(1, false), (2, false)]);
    let is_silent = |node| script.cluster.view().peers().is_silent(NodeId(node));
    assert_eq!([1, 2].map(is_silent), [false, true], "only node 1 is down by its own word");
}

/// Otherwise a node that hears nothing, but sends a frame now and then, would count as up for good.
#[test]
fn a_node_does_not_claim_to_hear_a_stranger_that_has_been_silent() {
    let (mut script, stranger) = (Script::serving(), 11);
    let hearing = |script: &Script| {
        let view = script.cluster.view();
        let peer = view.peers().get(NodeId(stranger)).expect("it is a peer");
        assert!(!peer.is_in_touch());
        peer.link_report(Pauses::default(), view.now()).hearing
    };
    script.headers[usize::from(stranger)].link.wants = Pace::None;
    script.hear(stranger, []);
    assert_eq!(hearing(&script), Hearing::AsUsual);
    script.run(ms(4000), NEIGHBOURS);
    assert_eq!(hearing(&script), Hearing::Nothing);
    script.hear(stranger, []);
    assert_eq!(hearing(&script), Hearing::AsUsual);
}

#[test]
fn a_peer_that_answers_through_a_third_party_is_not_down_and_is_sent_its_frames_that_way() {
    let (mut script, via) = (Script::serving(), NodeId(2));
    script.run(ms(80), &[2]);
    assert_eq!(script.liveness(1), Liveness::Suspect);
    assert!(script.probes.contains(&(1, Some(Relay::Detour(via)))));

    (script.routes[1], script.headers[1].link.hearing) =
        (Route::Detour(via), Hearing::Through(via));
    script.probes.clear();
    script.run(ms(2000), NEIGHBOURS);
    assert_eq!((script.liveness(1), &script.changes[..]), (Liveness::Up, &[][..]));
    assert_eq!(script.cluster.view().relay_for(NodeId(1)), Some(Relay::Detour(via)));
    assert_eq!(script.probes.iter().filter(|it| **it == (1, None)).count(), 50);
}

#[test]
fn a_zone_is_dark_within_a_quarter_second_even_if_few_of_its_nodes_are_monitored_closely() {
    let (mut script, far) = (Script::serving(), [3, 4, 5]);
    for (node, pace) in far.into_iter().zip([Pace::Fast, Pace::Slow, Pace::Slow]) {
        script.headers[usize::from(node)].link.wants = Pace::None;
        script.cluster.monitor(NodeId(node), pace);
    }
    script.run(ms(1000), &[1, 2, 3, 4, 5]);
    assert!(!script.cluster.view().is_dark(ZoneId(1)));
    script.run(ms(240), NEIGHBOURS);
    assert_eq!(far.map(|node| script.reach(node)), [Reach::Down; 3]);
    assert!(script.cluster.view().is_dark(ZoneId(1)));
}

#[test]
fn a_node_is_slow_if_most_of_its_neighbours_find_it_so_and_nobody_is_if_all_are_late() {
    let finds_slow = |script: &Script, node| {
        let view = script.cluster.view();
        view.peers()
            .get(NodeId(node))
            .expect("it is a peer")
            .link_report(Pauses::default(), view.now())
            .finds_slow
    };
    for (took, expected) in [([60, 2], [true, false]), ([60, 60], [false, false])] {
        let mut script = Script::serving();
        for _ in 0..500 {
            script.stand_still(TICK);
            NEIGHBOURS.iter().zip(took).for_each(|(node, took)| script.answer(*node, ms(took)));
        }
        assert_eq!([1, 2].map(|node| finds_slow(&script, node)), expected);
    }
    let mut script = Script::serving();
    for (node, expected) in [(1, Liveness::Up), (2, Liveness::Slow)] {
        script.headers[node].link.finds_slow = true;
        script.run(TICK, NEIGHBOURS);
        assert_eq!(script.liveness(0), expected);
    }
    assert!(script.cluster.header(Load::default()).load.is_slow);
}

#[test]
fn a_late_neighbour_is_slow_unless_it_is_full_or_only_as_late_as_its_starved_machine() {
    use Hindrance::{LateWakes, OwnWork};
    let mut script = Script::serving();
    script.headers[1].level = Level::FIFTH;
    for (hindrance, took, expected) in [
        (OwnWork, 60, Liveness::Up),
        (LateWakes(4), 30, Liveness::Up),
        (LateWakes(3), 30, Liveness::Slow),
        (LateWakes(0), 2, Liveness::Up),
        (LateWakes(6), 60, Liveness::Slow),
    ] {
        script.headers[1].link.delays =
            Delays::new(ms(0), Pauses { hindrance, ..Pauses::default() });
        for _ in 0..500 {
            script.stand_still(TICK);
            script.answer(1, ms(took));
            script.answer(2, ms(2));
        }
        assert_eq!(script.liveness(1), expected, "{hindrance:?}");
    }
}

#[test]
fn a_node_that_stands_still_now_and_then_judges_its_neighbours_in_between() {
    for (took, expected) in [(60, Liveness::Slow), (2, Liveness::Up)] {
        let mut script = Script::serving();
        for _ in 0..10 {
            script.stand_still(ms(150));
            script.answer(1, ms(150 + took));
            for _ in 0..25 {
                script.stand_still(TICK);
                script.answer(1, ms(took));
                script.answer(2, ms(2));
            }
        }
        assert_eq!(script.liveness(1), expected);
    }
}

#[test]
fn a_frame_that_was_overtaken_is_read_but_its_header_is_not_believed() {
    let mut script = Script::serving();
    script.headers[1].sequence += 1;
    let overtaken = Header { health: Health::Unwell, ..script.headers[1] };
    script.hear(1, []);
    assert!(script.receive(overtaken, []));
    assert_eq!(script.changes, []);
}

#[test]
fn a_quick_restart_is_reported_and_the_old_runs_frames_are_then_ignored() {
    let mut script = Script::serving();
    let old = script.headers[1];
    script.headers[1] = Header { run_id: 2, sequence: 0, ..old };
    script.headers[1].position.boot += 1;
    assert!(script.hear(1, []));
    assert!(!script.receive(Header { sequence: old.sequence + 1, ..old }, []));
    assert_eq!(script.changes, [(1, true)]);
}

#[test]
fn a_replaced_disk_is_gone_for_good() {
    let mut script = Script::serving();
    let (old, from) = (script.headers[1], Member { incarnation: Incarnation(9), ..member(1) });
    script.headers[1] =
        Header { from, run_id: 2, incarnation_number: 5, incarnations_checksum: 1, ..old };
    assert!(script.hear(1, []));
    assert!(script.cluster.view().is_up(from));
    assert!(script.logged.iter().any(|it| matches!(it, LogRecord::Incarnations(_))));

    script.run(ms(500), &[2]);
    assert!(!script.receive(Header { sequence: old.sequence + 1, ..old }, []));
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
fn heartbeats_go_as_often_as_either_end_wants() {
    let mut script = Script::serving();
    script.headers[1].link.wants = Pace::Slow;
    script.headers[8].link.wants = Pace::Slow;
    script.run(TICK, &[1, 2, 7, 8]);
    script.heartbeats.clear();
    script.run(ms(2000), &[1, 2, 7, 8]);
    let count = |node| script.heartbeats.iter().filter(|to| **to == node).count();
    assert_eq!([1, 7, 8].map(count), [50, 50, 2]);
}

#[test]
fn a_node_that_is_late_for_every_turn_blames_only_the_silent() {
    let mut script = Script::serving();
    for _ in 0..20 {
        script.stand_still(ms(600));
        script.hear(2, []);
    }
    assert_eq!(script.changes, [(1, false)]);
}

/// A node on an empty disk starts from a topology file, which may be ahead of its peers' catalog.
#[test]
fn a_peer_that_a_newer_catalog_does_not_list_is_let_go() {
    let mut script = Script::serving();
    script.cluster.monitor(NodeId(11), Pace::Fast);
    let mut file = topology().file().clone();
    file.zones[1].sites.pop();
    let fewer = Catalog::founding(Topology::new(file).expect("it has one site less"));
    script.cluster.adopt_catalog(Catalog { version: 1, ..fewer });
    script.run(ms(2000), NEIGHBOURS);
    assert!(!script.cluster.view().peers().is_peer(NodeId(11)));
    assert_eq!(script.reach(11), Reach::Down);

    script.cluster.adopt_catalog(Catalog { version: 2, ..Catalog::founding(topology()) });
    assert!(script.hear(11, []));
    assert_eq!(script.reach(11), Reach::Up);
}

#[test]
fn a_full_link_is_no_reason_to_put_a_peers_repairs_first() {
    let mut script = Script::serving();
    script.headers[1].load.is_behind_with_repairs = true;
    script.cluster.on_part_of_frame(NodeId(2));
    script.run(TICK, NEIGHBOURS);
    assert!(!script.cluster.header(Load::default()).load.puts_repairs_first);
}

const EVERYBODY: &[u16] = &[1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11];

/// Of its eleven peers, so many put repairs first, and so many have answered late. The first is behind.
fn among_peers(starved: usize, late: usize) -> Script {
    let mut script = Script::serving();
    EVERYBODY.iter().for_each(|node| script.cluster.monitor(NodeId(*node), Pace::Fast));
    script.headers[1..=starved].iter_mut().for_each(|it| it.load.puts_repairs_first = true);
    script.headers[1].load.is_behind_with_repairs = true;
    for _ in 0..2 {
        script.run(ms(400), EVERYBODY);
        EVERYBODY[..late].iter().for_each(|node| script.answer(*node, ms(400)));
    }
    script
}

fn puts_repairs_first_after(script: &mut Script, seconds: u64) -> bool {
    script.run(TICK * 2 + ms(1000 * seconds), EVERYBODY);
    script.cluster.header(Load::default()).load.puts_repairs_first
}

/// A node that has just started, or has little to do, is not late itself even on a crowded core.
#[test]
fn a_node_among_many_starved_peers_puts_repairs_first_until_none_is_behind() {
    assert!(!puts_repairs_first_after(&mut among_peers(4, 11), 0));
    let mut script = among_peers(5, 6);
    assert!(puts_repairs_first_after(&mut script, 0));
    script.headers[1].load.is_behind_with_repairs = false;
    assert!(!puts_repairs_first_after(&mut script, 0));
}

#[test]
fn a_healthy_node_serves_while_only_a_minority_of_its_peers_are_late() {
    assert!(!puts_repairs_first_after(&mut among_peers(11, 5), 0));
}

/// The repair of a large disk can take hours, and the peers may be refusing only because this node does.
#[test]
fn nodes_that_have_time_again_do_not_keep_each_other_refusing() {
    let mut script = among_peers(11, 11);
    assert!(puts_repairs_first_after(&mut script, 25));
    assert!(!puts_repairs_first_after(&mut script, 20));
}
