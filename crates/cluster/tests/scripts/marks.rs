//! What a node says to its keepers and as a keeper, and what it makes of their answers.

use edgeward_cluster::{Standing, has_unjudged_loss, keepers, ms};
use edgeward_paxos::{Incarnation, Member};
use edgeward_schema::{Catalog, IncarnationRecord, Keeping, LogRecord, Mark, PeerMessage};
use edgeward_storage::Lsn;
use edgeward_topology::{NodeId, NodeState, Topology};

use crate::script::{FOUND, RUN_ID, Script, Start, member, topology};

const LAST_RUN: u32 = 76;
const OWN: Mark = Mark { run_id: RUN_ID, era: 2, ..CONTAINED };
const CONTAINED: Mark = Mark { run_id: LAST_RUN, through: FOUND.synced, era: 1, has_lapsed: false };
const LACKED: Mark = Mark { through: Lsn(FOUND.synced.0 + 1), ..CONTAINED };
const VOID: Mark = Mark { through: Lsn(u64::MAX), ..OWN };

/// The disk has `last_run` in its history. The node has five keepers, and either quorum is three.
fn start(last_run: Mark) -> (Script, Vec<u16>) {
    let mut start = Start::default();
    start.log.push(LogRecord::Mark(member(0), last_run));
    let script = Script::start(start);
    let keepers = keepers(script.cluster.view().catalog(), NodeId(0));
    (script, keepers.iter().map(|it| it.0).collect())
}

/// Ends a turn with so many of the log's records `unsynced`, and gives what is sent about marks.
fn list(script: &mut Script, unsynced: u64) -> Vec<Keeping> {
    let last = FOUND.synced.0 + script.logged.len() as u64;
    script.cluster.list(Lsn(last), Lsn(last - unsynced));
    script.turn();
    let about_marks = |(_, it)| if let PeerMessage::Keeping(it) = it { Some(*it) } else { None };
    script.sent.drain(..).filter_map(about_marks).collect()
}

fn hear_held(script: &mut Script, keepers: &[u16], mark: Mark) -> (Standing, Vec<Keeping>) {
    let held = Keeping::Held { run_id: RUN_ID, mark: Some(mark) };
    keepers.iter().for_each(|it| _ = script.hear(*it, [PeerMessage::Keeping(Box::new(held))]));
    let sent = list(script, 0);
    (script.cluster.view().standing(), sent)
}

#[test]
fn a_run_is_on_its_disk_before_it_claims_and_current_only_once_a_quorum_has_swapped() {
    let (mut script, keepers) = start(Mark::void(LAST_RUN));
    assert_eq!(list(&mut script, 0), [Keeping::Read; 5]);
    assert_eq!(hear_held(&mut script, &keepers, CONTAINED), (Standing::Unknown, vec![]));
    assert_eq!(list(&mut script, 1), []);
    assert_eq!(list(&mut script, 0), [Keeping::Swap { expected: Some(CONTAINED), new: OWN }; 5]);
    assert_eq!(hear_held(&mut script, &keepers[..2], OWN).0, Standing::Unknown);
    assert_eq!(script.cluster.view().marks().listed(), Lsn(0));
    assert_eq!(hear_held(&mut script, &keepers[2..3], OWN).0, Standing::Current);
    assert_eq!(script.cluster.view().marks().listed(), FOUND.synced);
}

#[test]
fn a_listing_that_arrives_between_the_read_and_the_swap_shows_the_disk_to_be_old() {
    let (mut script, keepers) = start(Mark::void(LAST_RUN));
    hear_held(&mut script, &keepers[..3], CONTAINED);
    list(&mut script, 0);
    let void = Keeping::Swap { expected: Some(LACKED), new: VOID };
    assert_eq!(hear_held(&mut script, &keepers[..3], LACKED), (Standing::Old, vec![void; 3]));
}

#[test]
fn one_late_keeper_that_has_more_of_the_last_run_is_enough_unless_somebody_has_vouched() {
    let (mut script, keepers) = start(Mark::void(LAST_RUN));
    assert_eq!(hear_held(&mut script, &keepers[..3], OWN).0, Standing::Current);
    assert_eq!(hear_held(&mut script, &keepers[3..4], LACKED).0, Standing::Old);
    script.cluster.marks_mut().vouch();
    assert_eq!(hear_held(&mut script, &keepers[4..], LACKED).0, Standing::Current);
}

#[test]
fn a_vouched_run_lists_unanswered_once_it_is_on_its_disk_if_the_history_has_room() {
    for (unanswered_runs, listings) in [(15, 5), (16, 0)] {
        let mut start = Start::default();
        let run = |run_id| LogRecord::Mark(member(0), Mark { run_id, ..CONTAINED });
        start.log.extend((0..unanswered_runs).map(run));
        let mut script = Script::start(start);
        list(&mut script, 0);
        script.cluster.marks_mut().vouch_unwitnessed();
        assert_eq!(list(&mut script, 0), []);
        assert_eq!(list(&mut script, 1), []);
        let sent = list(&mut script, 0);
        assert_eq!(
            sent.iter().filter(|it| matches!(it, Keeping::Succeed { .. })).count(),
            listings
        );
    }
}

#[test]
fn an_unanswered_listing_replaces_only_the_marks_of_its_own_history() {
    let (mut script, _) = start(CONTAINED);
    list(&mut script, 0);
    let mut succeed = |earlier, new| {
        let question = Keeping::Succeed { runs: [earlier; Mark::RUNS], new };
        script.hear(5, [PeerMessage::Keeping(Box::new(question))]);
        let [Keeping::Held { mark, .. }] = list(&mut script, 0)[..] else { panic!("no answer") };
        mark.expect("it holds one")
    };
    assert_eq!(succeed(LAST_RUN, CONTAINED), CONTAINED);
    assert_eq!(succeed(LAST_RUN, LACKED), LACKED);
    assert_eq!(succeed(LAST_RUN, CONTAINED), LACKED);
    assert_eq!(succeed(LAST_RUN, Mark { era: 1, ..OWN }), OWN, "the era rises");
    assert_eq!(succeed(LAST_RUN, Mark { era: 9, ..LACKED }), OWN);
}

#[test]
fn a_log_that_has_grown_since_it_went_back_still_lacks_the_mark() {
    let (script, _) = start(Mark::void(LAST_RUN));
    const ENDED: Mark = Mark { era: 0, ..CONTAINED };
    assert!(script.logged.iter().any(|it| matches!(it, LogRecord::Mark(_, ENDED))));
    let (mut script, keepers) = start(Mark { through: Lsn(50), ..CONTAINED });
    assert_eq!(hear_held(&mut script, &keepers, CONTAINED).0, Standing::Old);
}

#[test]
fn keepers_with_a_newer_catalog_do_not_count_until_the_node_has_it() {
    let (mut script, keepers) = start(Mark::void(LAST_RUN));
    script.headers.iter_mut().for_each(|header| header.catalog_version = 1);
    hear_held(&mut script, &keepers, CONTAINED);
    script.run(ms(1000), &[]);
    assert_eq!(list(&mut script, 0), [Keeping::Read; 5]);
}

#[test]
fn a_keeper_answers_after_its_sync_and_lets_no_late_listing_undo_a_swap() {
    let (mut script, _) = start(CONTAINED);
    list(&mut script, 0);
    let mut swap = |expected, new| {
        script.hear(5, [PeerMessage::Keeping(Box::new(Keeping::Swap { expected, new }))]);
        assert_eq!(list(&mut script, 1), []);
        let [Keeping::Held { mark, .. }] = list(&mut script, 0)[..] else { panic!("no answer") };
        mark.expect("it holds one")
    };
    let void = Mark::void(RUN_ID);
    assert_eq!(swap(None, CONTAINED), CONTAINED);
    assert_eq!(swap(None, LACKED), LACKED, "a run may raise its own mark");
    assert_eq!(swap(None, CONTAINED), LACKED);
    assert_eq!(swap(Some(CONTAINED), OWN), LACKED);
    assert_eq!(swap(Some(LACKED), void), void);
    assert_eq!(swap(Some(CONTAINED), LACKED), void);
    assert_eq!(swap(Some(CONTAINED), OWN), void);
    assert_eq!(swap(Some(void), OWN), OWN);
    assert_eq!(swap(Some(LACKED), void), OWN);
}

#[test]
fn a_keeper_that_was_relieved_for_a_time_speaks_only_against_a_disk() {
    let (mut script, keepers) = start(CONTAINED);
    let mut catalog = Catalog::clone(script.cluster.view().catalog());
    let is_kept = |it: &u16| edgeward_cluster::keepers(&catalog, NodeId(*it)).contains(&NodeId(0));
    let kept = keepers.iter().copied().find(is_kept).expect("it keeps one of theirs");
    list(&mut script, 0);
    let ask = |script: &mut Script, question| {
        script.hear(kept, [PeerMessage::Keeping(Box::new(question))]);
        let held = |it| if let Keeping::Held { mark, .. } = it { mark } else { None };
        list(script, 0).into_iter().chain(list(script, 0)).find_map(held)
    };
    ask(&mut script, Keeping::Swap { expected: None, new: CONTAINED });
    let active = catalog.topology.clone();
    let lapsed = Mark { has_lapsed: true, ..CONTAINED };
    let draining = active.with_state(&[NodeId(0)], NodeState::Draining).unwrap();
    let late = Keeping::Swap { expected: Some(lapsed), new: LACKED };
    for (topology, question) in [(draining, late), (active, Keeping::Read)] {
        (catalog.topology, catalog.version) = (topology, catalog.version + 1);
        script.cluster.adopt_catalog(catalog.clone());
        assert_eq!(ask(&mut script, question), Some(lapsed));
    }

    let (mut script, keepers) = start(CONTAINED);
    assert_eq!(hear_held(&mut script, &keepers, lapsed).0, Standing::Old);
}

#[test]
fn an_added_nodes_first_disk_is_no_loss() {
    let has_loss = |node, disks| {
        let mut file = topology().file().clone();
        file.nodes_mut().for_each(|it| it.added = it.id == NodeId(2));
        let catalog = Catalog { version: 1, ..Catalog::founding(Topology::new(file).unwrap()) };
        let record = |number: u32| IncarnationRecord {
            number: number.into(),
            member: Member { node: NodeId(node), incarnation: Incarnation(number) },
        };
        let records = LogRecord::Incarnations((1..=disks).map(record).collect());
        let log = vec![LogRecord::Catalog(catalog.encode()), records];
        has_unjudged_loss(Script::start(Start { log }).cluster.view())
    };
    assert!(!has_loss(2, 1));
    assert!(has_loss(2, 2) && has_loss(1, 1));
}
