//! Which run of a peer's process counts, and how the news of a restart gets ahead of any vote.

use edgeward_cluster::Route;
use edgeward_schema::{Catalog, Header, Level, PeerMessage, ReportPage};
use edgeward_storage::Lsn;
use edgeward_topology::NodeId;

use crate::script::{RUN_ID, Script, Start, position};

fn counts(script: &Script, header: Header) -> bool {
    script.cluster.view().runs().counts(&header)
}

/// The last question that `node` was asked, as its answer.
fn answer(script: &Script, node: u16) -> PeerMessage {
    let asked = script.sent.iter().rev().find_map(|sent| match sent {
        (to, PeerMessage::RunWanted { question, .. }) if *to == node => Some(*question),
        _ => None,
    });
    PeerMessage::Run { run_id: RUN_ID, question: asked.expect("it was asked") }
}

#[test]
fn a_vote_stops_counting_once_anybody_has_heard_of_another_run_of_its_voter() {
    let mut script = Script::serving();
    script.hear(4, []);
    let old = script.headers[4];
    assert!(counts(&script, old));
    script.hear(5, [PeerMessage::Runs { version: 9, runs: vec![(NodeId(4), 2)] }]);
    assert!(!counts(&script, old));

    script.headers[4] = Header { run_id: 2, position: position(2, 20), ..old };
    script.hear(4, []);
    assert!(!counts(&script, script.headers[4]), "it may be the earlier of the two");
    script.hear(4, [answer(&script, 4)]);
    assert!(counts(&script, script.headers[4]) && !counts(&script, old));

    script.hear(6, [PeerMessage::Runs { version: 3, runs: vec![(NodeId(4), old.run_id)] }]);
    assert!(counts(&script, script.headers[4]), "that run is known to have ended");
}

#[test]
fn an_answer_settles_nothing_if_another_run_was_heard_of_after_the_question() {
    let mut script = Script::serving();
    script.hear(5, [PeerMessage::Runs { version: 9, runs: vec![(NodeId(1), 2)] }]);
    script.hear(1, []);
    let early = answer(&script, 1);
    script.hear(5, [PeerMessage::Runs { version: 10, runs: vec![(NodeId(1), 3)] }]);
    script.hear(1, [early]);
    assert!(!counts(&script, script.headers[1]));
    script.hear(1, [answer(&script, 1)]);
    assert!(counts(&script, script.headers[1]));
}

#[test]
fn a_neighbours_restart_goes_with_every_vote_until_the_receiver_has_it() {
    let mut script = Script::serving();
    let news =
        |script: &Script| match script.cluster.view().runs().news_for(NodeId(4), &[vote()]).pop() {
            Some(PeerMessage::Runs { version, runs }) => Some((version, runs)),
            _ => None,
        };
    script.headers[4].runs_taken = news(&script).expect("it has been told nothing").0;
    script.hear(4, []);
    assert_eq!(news(&script), None);

    script.headers[1] = Header { run_id: 2, position: position(2, 20), ..script.headers[1] };
    script.hear(1, []);
    script.hear(4, []);
    assert!(news(&script).expect("there is news").1.contains(&(NodeId(1), 2)));
}

/// What node 0 would say with a vote for node 5, which has acknowledged all that it said before `change`.
fn news_after(script: &mut Script, change: impl FnOnce(&mut Script)) -> Vec<(NodeId, u32)> {
    let news =
        |script: &Script| match script.cluster.view().runs().news_for(NodeId(5), &[vote()]).pop() {
            Some(PeerMessage::Runs { version, runs }) => (version, runs),
            _ => Default::default(),
        };
    script.headers[5].runs_taken = news(script).0;
    script.hear(5, []);
    change(script);
    news(script).1
}

fn restart(script: &mut Script, node: usize) {
    script.headers[node] = Header { run_id: 2, position: position(2, 20), ..script.headers[node] };
    script.hear(node as u16, []);
}

/// Its zone has gone back, and a leader that cannot hear it may still hold its votes.
#[test]
fn the_restart_of_a_far_node_is_passed_on_although_its_earlier_run_had_asked_for_reports_too() {
    let mut script = Script::serving();
    script.hear(4, [PeerMessage::ReportWanted(Default::default())]);
    let news = news_after(&mut script, |script| {
        restart(script, 4);
        script.hear(4, [PeerMessage::ReportWanted(Default::default())]);
    });
    assert!(news.contains(&(NodeId(4), 2)));
}

/// A candidate may hold a promise of the reporter's earlier run, which would pass for payment of a debt.
#[test]
fn a_node_that_has_a_report_from_another_zone_passes_on_its_run_and_those_that_it_told_of() {
    let mut script = Script::serving();
    restart(&mut script, 4);
    script.hear(4, [PeerMessage::Runs { version: 9, runs: vec![(NodeId(6), 3)] }]);
    let (reports, groups, gaps, forgotten) = Default::default();
    let page = ReportPage {
        sightings: Vec::new(),
        run_id: RUN_ID,
        start: 0,
        era: Default::default(),
        next: None,
        reports,
        groups,
        gaps,
        forgotten,
        ..ReportPage::default()
    };
    let news = news_after(&mut script, |script| {
        let header = Header { sequence: script.headers[4].sequence + 1, ..script.headers[4] };
        script.cluster.on_frame(&header, &[PeerMessage::Reports(Box::new(page))], Route::Direct);
    });
    assert!(news.contains(&(NodeId(4), 2)) && news.contains(&(NodeId(6), 3)));
    assert!(news_after(&mut script, |script| restart(script, 7)).contains(&(NodeId(7), 2)));
}

fn vote() -> PeerMessage {
    PeerMessage::Alive { run_id: 1, moment: Default::default() }
}

/// The runs whose questions are answered once the log has been synced up to `synced`. It ends at 200 before this.
fn answered(script: &mut Script, synced: u64) -> Vec<u32> {
    let due = script.cluster.take_due_questions(Lsn(200), Lsn(synced));
    script.turn();
    due.iter().map(|(header, _)| header.run_id).collect()
}

/// Run 2 of node 1 has asked for a report. Returns a header of its run 1, whose boot is the same.
fn supersede(script: &mut Script) -> Header {
    let catalog = Catalog::clone(script.cluster.view().catalog());
    script.cluster.adopt_catalog(Catalog { version: 1, level: Level::FOURTH, ..catalog });
    answered(script, 201);
    let frozen = script.headers[1];
    script.stand_still(crate::script::A_WHILE);
    script.headers[1] = Header { run_id: 2, ..frozen };
    script.hear(1, [PeerMessage::ReportWanted(Default::default())]);
    frozen
}

#[test]
fn a_neighbour_reports_only_once_it_has_synced_that_the_earlier_run_is_superseded() {
    let mut script = Script::serving();
    supersede(&mut script);
    assert_eq!(answered(&mut script, 200), []);
    assert_eq!(answered(&mut script, 201), [2]);
}

#[test]
fn a_neighbours_first_run_is_synced_before_its_report_too() {
    let mut script = Script::serving();
    let catalog = Catalog::clone(script.cluster.view().catalog());
    script.cluster.adopt_catalog(Catalog { version: 1, level: Level::FOURTH, ..catalog });
    script.hear(1, [PeerMessage::ReportWanted(Default::default())]);
    assert_eq!(answered(&mut script, 200), []);
    assert_eq!(answered(&mut script, 201), [1]);
}

#[test]
fn a_run_that_an_operator_has_vouched_for_says_so_before_its_next_vote() {
    let mut script = Script::serving();
    let names_itself = |script: &Script| {
        let is_own = |it: &_| matches!(it, PeerMessage::Runs { runs, .. } if runs.contains(&(NodeId(0), RUN_ID)));
        script.cluster.view().runs().news_for(NodeId(1), &[vote()]).iter().any(is_own)
    };
    assert!(!names_itself(&script));
    script.cluster.marks_mut().vouch_unwitnessed();
    script.cluster.list(Lsn(200), Lsn(200));
    assert!(names_itself(&script));
}

#[test]
fn a_superseded_run_is_not_read_even_after_a_restart_and_is_told_to_exit() {
    let mut script = Script::serving();
    let frozen = supersede(&mut script);
    answered(&mut script, 201);
    let log = std::mem::take(&mut script.logged);
    for mut script in [script, Script::start(Start { log })] {
        script.stand_still(crate::script::A_WHILE);
        assert!(!script.receive(frozen, []) && !counts(&script, frozen));
        let names_it = |it: &_| matches!(it, PeerMessage::Superseded { peers, .. } if *peers == [(NodeId(1), 1)]);
        assert_eq!(script.sent_to(names_it), [1]);
    }
}

#[test]
fn a_run_stops_counting_when_a_third_node_says_that_it_is_superseded() {
    let mut script = Script::serving();
    script.hear(4, []);
    script.hear(5, [PeerMessage::Superseded { peers: vec![(NodeId(4), 1)], own: Vec::new() }]);
    assert!(!script.hear(4, []) && !counts(&script, script.headers[4]));
    assert_eq!(script.superseded_by, None);
    script.hear(5, [PeerMessage::Superseded { peers: vec![(NodeId(0), RUN_ID)], own: Vec::new() }]);
    assert_eq!(script.superseded_by, Some(NodeId(5)));
}
