//! What a node that has just started asks of its neighbours, and where it votes meanwhile.

use edgeward_cluster::{first_floor, ms};
use edgeward_paxos::{Configuration, Floor, Gaps, Intents, Message, ReadRound, Slot};
use edgeward_schema::issued::{Forgotten, IssuedName};
use edgeward_schema::{
    Address, Bookmark, Delivery, Descriptor, PeerMessage, ReportPage, ReportQuestion,
};
use edgeward_storage::{Error, Lsn};
use edgeward_store::RequestId;
use edgeward_topology::NodeId;

use crate::script::{ME, RUN_ID, Script, ballot, floor, header, member};

/// Whether a candidate is promised its ballot on this floor.
pub(crate) fn promises(script: &mut Script, floor: &Floor, round: u32) -> bool {
    let (id, ballot) = (Descriptor::of(floor).address().id(), ballot(round, 1));
    let intents = Box::new(Intents::new(floor.clone()));
    script.hear(1, PeerMessage::Paxos(id, Message::Prepare { ballot, intents, commit: Slot(0) }));
    script.shard.replica(id).is_some_and(|it| it.acceptor().promised() == ballot)
}

#[test]
fn a_node_votes_in_a_group_once_all_its_other_members_have_reported() {
    let (mut script, floor) = (Script::unreported(), floor([1, 2, ME]));
    script.hear_report(1, Forgotten::default());
    script.run(ms(10_000));
    assert!(!promises(&mut script, &floor, 1), "silence is no answer");
    script.hear_report(2, Forgotten::default());
    assert!(promises(&mut script, &floor, 1), "the other four are not in the group");
}

/// A mate may have restarted since it reported, and voted with no news of this run.
#[test]
fn a_node_votes_in_a_group_of_five_once_its_mates_have_answered_again_after_the_last_report() {
    let mut script = Script::unreported();
    let configuration = Configuration::new(vec![[1, 2, 3, 4, ME].map(member).to_vec()]);
    let floor = Floor { configuration, ..floor([1, 2, ME]) };
    (1..4).for_each(|node| script.hear_report(node, Forgotten::default()));
    let early = script.take_questions();
    script.hear_report(4, Forgotten::default());
    early.into_iter().for_each(|it| script.hear_alive(it));
    let mut late = script.take_questions();
    let first = late.remove(0);
    late.into_iter().for_each(|it| script.hear_alive(it));
    assert!(!promises(&mut script, &floor, 1), "node 1 has answered only the earlier question");
    script.hear_alive(first);
    assert!(promises(&mut script, &floor, 1));
}

/// The others had not caught up when they reported. They may have done so before node 4 went back.
#[test]
fn mates_report_again_if_another_has_restarted_since_and_a_late_page_does_not_pass_for_that() {
    let mut script = Script::unreported();
    let configuration = Configuration::new(vec![[1, 2, 3, 4, ME].map(member).to_vec()]);
    let (floor, early) = (Floor { configuration, ..floor([1, 2, ME]) }, script.era);
    (1..4).for_each(|node| script.hear_report(node, Forgotten::default()));
    script.shard.restart().on_run(NodeId(4), Some(2), script.cluster.view().now());
    script.take_questions();
    script.hear_report(4, Forgotten::default());
    script.run(ms(400));
    let confirmations = script.take_questions().into_iter();
    confirmations.for_each(|it| script.hear_alive(it));
    assert!(!promises(&mut script, &floor, 1));
    for is_late in [true, false] {
        for node in 1..4 {
            let asks = |(to, it): &(u16, PeerMessage)| {
                *to == node && matches!(it, PeerMessage::ReportWanted(_))
            };
            script.run(ms(3000));
            assert!(script.sent().iter().any(asks));
            script.era = if is_late { early } else { script.era };
            script.hear_report(node, Forgotten::default());
        }
        assert_eq!(promises(&mut script, &floor, 1), !is_late);
    }
}

/// The neighbour may have seen it finish, with a vote that this disk has forgotten.
#[test]
fn a_name_that_a_neighbour_has_forgotten_gets_no_vote_before_the_registry_is_asked() {
    let id = RequestId::new(1000, 7);
    let name = IssuedName { prefix: b"match", zone: "z0", lifetime_ms: 5000, id };
    let address = Address::new("local".into(), name.encode());
    let issued = first_floor(&address, floor([1, 2, ME]).configuration);
    for (has_record, is_forgotten) in [(true, false), (true, true), (false, true)] {
        let (mut script, mut forgotten) = (Script::unreported(), Forgotten::default());
        if has_record {
            assert!(!promises(&mut script, &issued, 1));
        }
        if is_forgotten {
            forgotten.insert(&name);
        }
        script.hear_report(1, Forgotten::default());
        script.hear_report(2, forgotten);
        assert_eq!(promises(&mut script, &issued, 2), !is_forgotten);
    }
}

/// It keeps the report until the registry lists the name. Until then it lacks whatever it once voted for there.
#[test]
fn a_node_that_has_only_a_report_of_a_regional_name_is_not_sound_to_its_members() {
    has_only_a_report_of_a_regional_name(false);
}

#[test]
fn a_new_disk_that_has_only_a_report_of_a_regional_name_is_sound() {
    has_only_a_report_of_a_regional_name(true);
}

fn has_only_a_report_of_a_regional_name(is_new: bool) {
    let id = RequestId::new(1000, 7);
    let name = IssuedName { prefix: b"match", zone: "z0", lifetime_ms: 5000, id };
    let address = Address::new("regional".into(), name.encode());
    let groups = [[1, 2, ME], [7, 8, 9], [10, 11, 12]].map(|it| it.map(member).to_vec());
    let issued = first_floor(&address, Configuration::new(groups.into()));
    let mut reporter = Script::new();
    promises(&mut reporter, &issued, 1);
    let report = reporter.shard.replica(address.id()).expect("it has promised").acceptor().report();

    let (mut script, mut forgotten) = (Script::unreported(), Forgotten::default());
    forgotten.insert(&name);
    script.hear_report(3, forgotten);
    let (reports, (groups, gaps, forgotten)) = (vec![(address.id(), report)], Default::default());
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
    script.shard.restart().on_reports(&header(1), page, script.cluster.view());
    // Its gaps are then none.
    script.shard.restart().trust_disk(is_new);
    for (asker, is_sound) in [(2, is_new), (4, true)] {
        script.shard.restart().report(&header(asker), Default::default(), script.cluster.view());
        script.turn();
        let says = script.sent().into_iter().find_map(|(_, it)| match it {
            PeerMessage::Reports(page) => Some(page.gaps.is_empty()),
            _ => None,
        });
        assert_eq!(says, Some(is_sound));
    }
}

/// It may have forgotten its votes in that name, or that the name has ended.
#[test]
fn a_node_that_waits_for_the_registry_has_not_caught_up_in_that_group_of_five() {
    let id = RequestId::new(1000, 7);
    let name = IssuedName { prefix: b"match", zone: "z0", lifetime_ms: 5000, id };
    let address = Address::new("local".into(), name.encode());
    let group = [1, 2, 3, 4, ME].map(member).to_vec();
    let issued = first_floor(&address, Configuration::new(vec![group.clone()]));
    let mut reporter = Script::new();
    promises(&mut reporter, &issued, 1);
    let report = reporter.shard.replica(address.id()).expect("it has promised").acceptor().report();

    for has_record in [true, false] {
        let (mut script, mut forgotten) = (Script::unreported(), Forgotten::default());
        if has_record {
            assert!(!promises(&mut script, &issued, 1));
        }
        forgotten.insert(&name);
        script.hear_report(3, forgotten);
        let (reports, (era, groups, gaps, forgotten)) =
            (vec![(address.id(), report.clone())], Default::default());
        let page = ReportPage {
            sightings: Vec::new(),
            run_id: RUN_ID,
            start: 0,
            era,
            next: None,
            reports,
            groups,
            gaps,
            forgotten,
            ..ReportPage::default()
        };
        script.shard.restart().on_reports(&header(1), page, script.cluster.view());
        [2, 4].into_iter().for_each(|node| script.hear_report(node, Forgotten::default()));
        // Nothing but the registry then keeps it from voting.
        script.shard.restart().trust_disk(false);
        script.shard.restart().report(&header(2), Default::default(), script.cluster.view());
        script.turn();
        let says = script.sent().into_iter().find_map(|(_, it)| match it {
            PeerMessage::Reports(page) => Some(page.groups),
            _ => None,
        });
        assert_eq!(says, Some(vec![(group.clone(), false)]), "{has_record}");
    }
}

/// The peer has had a heartbeat that only a copy of this process can have sent.
#[test]
fn a_node_that_was_resumed_from_a_snapshot_of_its_memory_ends_before_it_votes() {
    for (known_run_id, known_sequence, is_resumed) in
        [(RUN_ID, 0, false), (RUN_ID + 1, 1000, false), (RUN_ID, 1000, true)]
    {
        let (mut script, floor) = (Script::new(), floor([1, 2, ME]));
        let (id, ballot) = (Descriptor::of(&floor).address().id(), ballot(1, 1));
        let (intents, commit) = (Box::new(Intents::new(floor)), Slot(0));
        let prepare = PeerMessage::Paxos(id, Message::Prepare { ballot, intents, commit });
        let delivery = Delivery { number: 1, known_run_id, known_sequence, ..Delivery::default() };
        script.receive(1, delivery, vec![prepare]);
        assert_eq!(script.shard.replica(id).is_none(), is_resumed);
        assert_eq!(matches!(script.shard.disk().error(), Some(Error::Io(_))), is_resumed);
    }
}

#[test]
fn a_frame_tells_its_receiver_the_last_heartbeat_that_came_from_it() {
    let mut script = Script::new();
    script.receive(1, Delivery::default(), Vec::new());
    script.shard.traffic_mut().links_mut().heartbeat(NodeId(1));
    script.turn();
    assert_eq!((script.acknowledged.known_run_id, script.acknowledged.known_sequence), (1, 1));
}

/// Its catalog is too old to show that it shares anything with node 9, so it has never asked that.
#[test]
fn a_node_that_has_heard_all_it_knows_of_still_waits_for_a_mate_that_it_did_not_expect() {
    let (mut script, floor) = (Script::new(), floor([1, 9, ME]));
    let (id, ballot) = (Descriptor::of(&floor).address().id(), ballot(1, 1));
    assert!(!promises(&mut script, &floor, 1));
    script.sync();
    script.sent();
    let (round, commit) = (ReadRound(1), Slot(0));
    script.hear(1, PeerMessage::Paxos(id, Message::Confirm { ballot, round, commit }));
    let is_vote = |it: &PeerMessage| matches!(it, PeerMessage::Paxos(_, it) if it.is_vote());
    assert!(!script.sent().iter().any(|(_, it)| is_vote(it)));
}

/// The asker repeats its question while the page is on its way, which between late nodes takes seconds.
#[test]
fn a_late_node_sends_a_page_again_only_once_its_margin_has_passed() {
    let mut script = Script::new();
    let count_pages = |script: &mut Script| {
        script.shard.restart().report(&header(1), Default::default(), script.cluster.view());
        script.turn();
        script.sent().iter().filter(|(_, it)| matches!(it, PeerMessage::Reports(_))).count()
    };
    assert_eq!([(); 2].map(|()| count_pages(&mut script)), [1, 1]);
    (0..8).for_each(|_| script.stand_still(ms(500)));
    assert_eq!([(); 2].map(|()| count_pages(&mut script)), [1, 0]);
    script.run(ms(2000));
    assert_eq!(count_pages(&mut script), 1);
}

#[test]
fn a_repeated_report_has_only_what_has_changed_in_this_run_and_catalog() {
    let (mut script, floor) = (Script::new(), floor([1, 2, ME]));
    let ask = |script: &mut Script, since| {
        script.run(ms(3000));
        let question = ReportQuestion { since, ..ReportQuestion::default() };
        script.shard.restart().report(&header(2), question, script.cluster.view());
        script.turn();
        let page = script.sent().into_iter().find_map(|(_, it)| match it {
            PeerMessage::Reports(page) => Some((page.reports.len(), page.made_at)),
            _ => None,
        });
        page.expect("it answers")
    };
    assert!(promises(&mut script, &floor, 1));
    let (count, first) = ask(&mut script, None);
    assert_eq!((count, ask(&mut script, Some(first)).0), (1, 0));
    assert_eq!(ask(&mut script, Some(Bookmark { run_id: RUN_ID + 1, ..first })).0, 1);
    assert_eq!(ask(&mut script, Some(Bookmark { catalog_version: 7, ..first })).0, 1);
    assert!(promises(&mut script, &floor, 2));
    assert_eq!(ask(&mut script, Some(first)).0, 1);
}

/// The second page is a late answer to an earlier question, and so lacks what changed before the first was made.
#[test]
fn a_repeat_is_asked_for_since_the_earliest_page_of_the_last_whole_report() {
    let mut script = Script::unreported();
    let made_at = |logged| Bookmark { logged: Lsn(logged), ..Bookmark::default() };
    for (start, next, made_at) in [(0, Some(5), made_at(9)), (5, None, made_at(4))] {
        let page = ReportPage { run_id: RUN_ID, start, next, made_at, ..ReportPage::default() };
        script.shard.restart().on_reports(&header(1), page, script.cluster.view());
    }
    script.sent();
    script.cluster.marks_mut().found_old("so that it asks again".into());
    script.run(ms(3000));
    let since = script.sent().into_iter().find_map(|it| match it {
        (1, PeerMessage::ReportWanted(question)) if question.start == 0 => Some(question.since),
        _ => None,
    });
    assert_eq!(since, Some(Some(made_at(4))));
}

/// The registry may be out of reach for longer than the next disk lasts.
#[test]
fn an_old_disk_heals_once_it_has_logged_the_names_in_doubt_and_gives_them_no_vote() {
    let (mut script, mut forgotten) = (Script::unreported(), Forgotten::default());
    let id = RequestId::new(1000, 7);
    let name = IssuedName { prefix: b"match", zone: "z0", lifetime_ms: 5000, id };
    let (address, mut reporter) = (Address::new("local".into(), name.encode()), Script::new());
    let issued = first_floor(&address, floor([1, 2, ME]).configuration);
    promises(&mut reporter, &issued, 1);
    forgotten.insert(&name);
    let report = reporter.shard.replica(address.id()).expect("it has promised").acceptor().report();
    let heals = |script: &mut Script| {
        (0..3).any(|_| {
            script.run(ms(100));
            script.shard.review_healing(false, script.cluster.view()).is_some()
        })
    };
    script.cluster.marks_mut().found_old("it was put back".into());
    for from in 0..ME {
        let (era, current, forgotten) = (script.era, Gaps::none(), forgotten.clone());
        let reports = Vec::from_iter((from > 0).then(|| (address.id(), report.clone())));
        let page =
            ReportPage { run_id: RUN_ID, era, current, forgotten, reports, ..<_>::default() };
        script.shard.restart().on_reports(&header(from), page, script.cluster.view());
    }
    script.take_questions().into_iter().for_each(|it| script.hear_alive(it));
    assert!(!heals(&mut script));
    let now = script.cluster.view().now();
    let batch = script.shard.poll_batch(now).expect("the name's record was logged");
    script.shard.on_synced(batch.last(), now);
    assert!(heals(&mut script));
    script.cluster.marks_mut().vouch();
    assert!(script.shard.replica(address.id()).is_some() && !promises(&mut script, &issued, 2));
}
