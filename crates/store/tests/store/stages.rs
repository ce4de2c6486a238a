//! Restoring and retiring.

use edgeward_store::*;

use crate::replica::*;

const DAY_MS: u64 = 86_400_000;
const SOURCE: Summary = Summary {
    version: Version(70),
    expires_at_ms: None,
    provisional_ttl_ms: None,
    issue_times: Vec::new(),
};

fn part(mark: u64, number: u32, is_last: bool, replaces: Replaces) -> Write {
    let key = text(&format!("{mark}/{number}"));
    let item =
        Item { key, value: vec![7; 40_000].into(), version: Version(1), expires_at_ms: None };
    let items = vec![item];
    Write::Restore(Box::new(Restore {
        mark,
        number,
        is_last,
        replaces,
        source: SOURCE,
        items,
        provisional_ttls_ms: [].into(),
        unsettled: Default::default(),
        terms: None,
    }))
}

fn obstacle(obstacle: Obstacle) -> Outcome {
    Err(Rejection::NotRestored(obstacle))
}

fn restore_backup(original: &mut Replica, copy: &mut Replica) {
    let export = original.state.export(b"", &mut original.pages).expect("no page is damaged");
    let export = export.expect("it is open");
    let (source, items, replaces) = (export.summary, export.items, Replaces::Empty);
    let provisional_ttls_ms = export.provisional_ttls_ms;
    let part = Restore {
        mark: 1,
        number: 0,
        is_last: true,
        replaces,
        source,
        items,
        provisional_ttls_ms,
        unsettled: Default::default(),
        terms: None,
    };
    copy.write(&Write::Restore(Box::new(part))).expect("the copy is empty");
}

fn retire(replica: &mut Replica, elapsed_ms: u64) -> Stage {
    replica.now_ms += elapsed_ms;
    replica.apply(&Command::Retire(replica.clock()));
    replica.reopen();
    replica.state.stage()
}

#[test]
fn nothing_shows_until_the_last_part_and_a_refused_write_can_then_be_retried() {
    let mut replica = Replica::new();
    replica.write(&part(1, 0, false, Replaces::Empty)).unwrap();
    replica.reopen();
    let (id, write) = (replica.next_id(), actions_only([add("gold", 1)]));
    assert_eq!(replica.write_as(id, &write), Err(Rejection::Closed));
    assert_eq!(replica.read(&scan_all()), Err(Rejection::Closed));
    assert_eq!(replica.changes(0, b""), Err(Rejection::Closed));

    assert_eq!(replica.write(&part(1, 2, true, Replaces::Empty)), obstacle(Obstacle::Overtaken));
    for number in [0, 1, 1, 2] {
        replica.write(&part(1, number, number == 2, Replaces::Empty)).unwrap();
    }
    assert_eq!(replica.state.size(), 3 * 40_003);
    assert_eq!(replica.write_as(id, &write).unwrap().version, Version(72));
}

#[test]
fn live_data_is_replaced_only_when_asked_and_only_once() {
    let mut replica = Replica::new();
    let (old_id, write) = (replica.next_id(), actions_only([put("live", "1")]));
    replica.write_as(old_id, &write).unwrap();
    replica.apply(&Command::KeepChanges { until_ms: START_MS + 10_000 });
    replica.tick(1);
    for replaces in [Replaces::Unfinished, Replaces::Empty] {
        assert_eq!(replica.write(&part(1, 0, true, replaces)), obstacle(Obstacle::Occupied));
    }
    replica.write(&part(1, 0, true, Replaces::Anything)).unwrap();
    assert_eq!(replica.value("live"), None);
    assert_eq!(replica.write_as(old_id, &write), Err(Rejection::RequestIdExpired));
    assert_eq!(replica.changes(1, b""), Err(Rejection::ChangesGone { oldest: Version(71) }));

    replica.act([put("since", "1")]);
    replica.reopen();
    assert_eq!(replica.write(&part(1, 0, true, Replaces::Anything)), obstacle(Obstacle::Done));
    assert!(replica.value("since").is_some());
    assert_eq!(replica.write(&part(2, 0, true, Replaces::Anything)).unwrap().version, Version(73));
}

#[test]
fn a_partition_that_was_left_alone_is_not_loaded_once_clients_have_deleted_it() {
    let gentle = part(1, 0, true, Replaces::Empty);
    for level in [Level::TRADES, Level::THIRD] {
        let mut replica = Replica::at(level);
        replica.act([put("live", "1")]);
        assert_eq!(replica.write(&gentle), obstacle(Obstacle::Occupied));
        replica.write(&Write::DeletePartition).unwrap();
        replica.reopen();
        if level == Level::THIRD {
            assert_eq!(replica.write(&gentle), obstacle(Obstacle::Occupied));
            replica.write(&part(1, 0, true, Replaces::Anything)).unwrap();
        } else {
            replica.write(&gentle).unwrap();
        }
        assert!(replica.value("1/0").is_some());
    }
}

#[test]
fn a_write_from_a_fast_clock_is_not_applied_again_on_top_of_its_backup() {
    let (mut original, mut copy) = (Replica::new(), Replica::new());
    let (id, write) = (RequestId::new(START_MS + 30_000, 1), actions_only([add("gold", 1)]));
    original.write_as(id, &write).unwrap();
    restore_backup(&mut original, &mut copy);
    assert_eq!(copy.write_as(id, &write), Err(Rejection::RequestIdExpired));
}

#[test]
fn only_a_deleted_unwatched_partition_with_no_results_retires() {
    let mut replica = Replica::new();
    replica.act([put("a", "1")]);
    assert_eq!(retire(&mut replica, 2 * RETENTION_MS), Stage::Open);
    replica.write(&Write::DeletePartition).unwrap();
    let due_ms = replica.now_ms + RETENTION_MS + 1;
    assert_eq!(replica.state.retirement_ms(RETENTION_MS), Some(due_ms));
    assert_eq!(retire(&mut replica, RETENTION_MS), Stage::Open);
    replica.apply(&Command::KeepChanges { until_ms: due_ms + 5 });
    assert_eq!(retire(&mut replica, 1), Stage::Open);
    assert_eq!(retire(&mut replica, 5), Stage::Retired);

    let last = (replica.state.version(), replica.state.retention().clone());
    replica.tick(1000);
    assert_eq!(replica.write(&actions_only([put("a", "2")])), Err(Rejection::Closed));
    assert_eq!(replica.write(&part(1, 0, true, Replaces::Anything)), Err(Rejection::Closed));
    assert_eq!(replica.read(&scan_all()), Err(Rejection::Closed));
    assert_eq!((replica.state.version(), replica.state.retention().clone()), last);
}

#[test]
fn an_id_from_far_ahead_is_not_applied_again_on_its_backup_and_blocks_no_other() {
    let (mut original, mut copy) = (Replica::new(), Replica::new());
    let (id, write) = (RequestId::new(START_MS + 600_000, 1), actions_only([add("gold", 1)]));
    original.write_without_agreed_time(id, &write).unwrap();
    restore_backup(&mut original, &mut copy);
    assert_eq!(copy.write_without_agreed_time(id, &write), Err(Rejection::RequestIdExpired));
    copy.tick(1);
    copy.write(&write).unwrap();

    // The next backup still knows of it, when its time has come.
    let mut second = Replica::new();
    restore_backup(&mut copy, &mut second);
    second.tick(600_000);
    assert_eq!(second.write_as(id, &write), Err(Rejection::RequestIdExpired));
    assert_eq!(second.value("gold"), Some(text("2")));
}

#[test]
fn a_backup_takes_no_deadline_from_a_guessed_time() {
    let (mut original, mut copy) = (Replica::new(), Replica::new());
    original.now_ms -= 600_000;
    for write in [actions_only([put_for("a", 1000)]), Write::ExpirePartition(Some(1000))] {
        let id = original.next_id();
        original.write_without_agreed_time(id, &write).unwrap();
    }
    restore_backup(&mut original, &mut copy);
    copy.tick(1);
    assert!(copy.value("a").is_some());
}

#[test]
fn a_provisional_deadline_is_backed_up_and_runs_from_the_restore() {
    let expiries = [actions_only([put_for("a", 1000)]), Write::ExpirePartition(Some(1000))];
    for expiry in expiries {
        let (mut original, mut copy) = (Replica::new(), Replica::new());
        original.now_ms -= 600_000;
        for write in [actions_only([put("a", "1")]), expiry] {
            let id = original.next_id();
            original.write_without_agreed_time(id, &write).unwrap();
        }
        restore_backup(&mut original, &mut copy);
        copy.tick(1);
        copy.tick(999);
        assert!(copy.value("a").is_some());
        copy.tick(1);
        assert_eq!(copy.value("a"), None);
    }
}

/// A request is sent again if its leader changes before it is answered.
#[test]
fn a_request_that_finished_a_restore_is_told_so_again_and_changes_nothing() {
    let mut replica = Replica::new();
    let [id, other] = [replica.next_id(), replica.next_id()];
    let whole = part(1, 0, true, Replaces::Anything);
    replica.now_ms += 10;
    let first = replica.write_as(id, &whole);
    replica.reopen();
    assert!(first.is_ok());
    assert_eq!(replica.write_as(id, &whole), first);

    replica.now_ms += 10;
    replica.act([add("gold", 1)]);
    let before = replica.read(&scan_all());
    assert!(replica.write_as(id, &whole).is_ok());
    assert_eq!(replica.read(&scan_all()), before);
    assert_eq!(replica.write(&whole), obstacle(Obstacle::Done));
    for write in [part(2, 0, true, Replaces::Anything), actions_only([add("gold", 1)])] {
        assert_eq!(replica.write_as(other, &write), Err(Rejection::RequestIdExpired));
    }
}

#[test]
fn a_restore_that_has_finished_is_known_again_after_another() {
    let mut replica = Replica::new();
    replica.write(&part(1, 0, true, Replaces::Anything)).unwrap();
    replica.write(&part(2, 0, false, Replaces::Anything)).unwrap();
    replica.write(&part(3, 0, true, Replaces::Anything)).unwrap();
    replica.reopen();
    assert_eq!(replica.write(&part(1, 0, true, Replaces::Anything)), obstacle(Obstacle::Done));
    replica
        .write(&part(2, 0, true, Replaces::Anything))
        .expect("it was overtaken, and never finished");
}

#[test]
fn a_partition_that_was_restored_under_fast_clocks_takes_writes_once_they_are_corrected() {
    let mut replica = Replica::new();
    replica.now_ms = START_MS + DAY_MS;
    replica.write(&part(1, 0, true, Replaces::Empty)).unwrap();
    replica.now_ms = START_MS + 60_000;
    replica.tick(1);
    let outcome = replica.write(&actions_only([add("gold", 1)]));
    assert!(outcome.is_ok(), "writes have not resumed: {outcome:?}");

    // Its backup does not pass the wrong time on, and nothing is refused when that time comes.
    let mut copy = Replica::new();
    copy.now_ms = replica.now_ms + 1;
    restore_backup(&mut replica, &mut copy);
    for mut replica in [replica, copy] {
        for now_ms in [START_MS + 70_000, START_MS + DAY_MS - 500, START_MS + DAY_MS + 1] {
            replica.now_ms = now_ms;
            replica.act([add("gold", 1)]);
            replica.reopen();
        }
    }
}

#[test]
fn no_write_from_before_a_restore_applies_again_wherever_the_clocks_go() {
    let write = actions_only([add("gold", 1)]);
    let (mut original, mut copy) = (Replica::new(), Replica::new());
    let mut ids = Vec::new();
    for now_ms in [START_MS, START_MS + 3_600_000, START_MS + DAY_MS] {
        original.now_ms = now_ms;
        ids.push(original.next_id());
        original.write_as(ids[ids.len() - 1], &write).unwrap();
    }
    (original.now_ms, copy.now_ms) = (START_MS + DAY_MS + 1, START_MS + DAY_MS + 1);
    restore_backup(&mut original, &mut copy);
    original.write(&part(2, 0, true, Replaces::Anything)).unwrap();
    for mut replica in [original, copy] {
        // An attempt that was on its way during the restore, which the clocks' correction does not let in.
        let held_up = RequestId::new(START_MS + 5000, 1);
        replica.now_ms = START_MS + 10_000;
        assert_eq!(replica.write_as(held_up, &write), Err(Rejection::RequestIdExpired));
        for now_ms in [START_MS - DAY_MS].into_iter().chain(ids.iter().map(|id| id.issued_ms())) {
            replica.now_ms = now_ms;
            for id in &ids {
                assert_eq!(replica.write_as(*id, &write), Err(Rejection::RequestIdExpired));
            }
            replica.reopen();
        }
    }
}

#[test]
fn only_an_agreed_time_moves_a_restore_back() {
    let mut replica = Replica::new();
    replica.write(&part(1, 0, true, Replaces::Empty)).unwrap();
    replica.now_ms -= DAY_MS;
    let (id, write) = (replica.next_id(), actions_only([add("gold", 1)]));
    assert_eq!(replica.write_without_agreed_time(id, &write), Err(Rejection::RequestIdExpired));
}

/// The generation that was lost may have applied any ID, and nobody knows which.
fn written_off_at(now_ms: u64) -> Replica {
    let mut replica = Replica::new();
    replica.state = State::awaiting_restore(Version(0), Retention::refusing_before(now_ms));
    replica.now_ms = now_ms;
    replica.write(&part(1, 0, true, Replaces::Unfinished)).expect("it awaits a restore");
    replica
}

#[test]
fn clocks_that_go_back_let_in_no_id_from_before_a_write_off_or_a_finished_match() {
    let mut game = Replica::new();
    game.state = game.state.ending_at(Some(START_MS + DAY_MS));
    game.write(&part(1, 0, true, Replaces::Empty)).unwrap();
    for mut replica in [written_off_at(START_MS), game] {
        replica.now_ms -= DAY_MS;
        let outcome = replica.write(&actions_only([add("gold", 1)]));
        assert_eq!(outcome, Err(Rejection::RequestIdExpired));
    }
}

mod known_issues {
    use super::*;

    /// The partition is sent just what the test above sends it, a day later.
    #[test]
    #[should_panic(expected = "writes have not resumed: Err(RequestIdExpired)")]
    fn a_partition_that_was_written_off_under_fast_clocks_takes_writes_once_they_are_corrected() {
        let mut replica = written_off_at(START_MS + DAY_MS);
        replica.now_ms -= DAY_MS;
        let outcome = replica.write(&actions_only([add("gold", 1)]));
        assert!(outcome.is_ok(), "writes have not resumed: {outcome:?}");
    }
}
