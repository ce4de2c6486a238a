//! The rules that clients rely on, one example each.

use edgeward_store::limits::*;
use edgeward_store::*;

use crate::replica::*;

#[test]
fn only_changes_raise_the_version() {
    let failing = Write::Transaction(Transaction {
        conditions: vec![Condition { key: text("a"), test: Test::Absent }],
        actions: vec![delete("a")],
    });
    let mut replica = Replica::new();
    for (write, version) in [
        (actions_only([put("a", "x"), put("b", "y")]), 1),
        (actions_only([delete("absent")]), 2),
        (actions_only([get("a")]), 2),
        (actions_only([]), 2),
        (failing, 2),
        (actions_only([delete("b"), add("a", 1)]), 2),
        (Write::ExpirePartition(Some(1000)), 2),
        (Write::DeletePartition, 3),
        (Write::DeletePartition, 4),
    ] {
        let outcome = replica.write(&write);
        assert_eq!(replica.state.version(), Version(version), "{write:?}");
        assert!(outcome.iter().all(|written| written.version == Version(version)));
    }
}

#[test]
fn a_result_outlives_its_partition_but_not_the_horizon() {
    let mut replica = Replica::new();
    let (id, write) = (replica.next_id(), actions_only([add("gold", 5)]));
    let first = replica.write_as(id, &write);
    replica.write(&Write::DeletePartition).unwrap();
    replica.tick(RETENTION_MS);
    replica.reopen();
    assert_eq!(replica.write_as(id, &write), first);
    assert_eq!(replica.write_as(id, &Write::DeletePartition), Err(Rejection::RequestIdReused));
    assert!(replica.state.is_deleted());

    replica.tick(1);
    replica.now_ms = START_MS; // A leader whose clock is behind cannot bring the horizon back.
    assert_eq!(replica.write_as(id, &write), Err(Rejection::RequestIdExpired));
    assert_eq!(replica.read(&Read::Outcome(id)), Err(Rejection::RequestIdExpired));
    replica.now_ms += RETENTION_MS;
    assert_eq!(replica.write(&write).unwrap().version, Version(3));
    assert!(!replica.state.is_deleted());
}

#[test]
fn a_week_of_wrong_time_leaves_only_forgotten_ids_refused() {
    const WEEK_MS: u64 = 7 * 86_400_000;
    let mut replica = Replica::new();
    let write = actions_only([add("gold", 5)]);
    let mut ids = Vec::new();
    for now_ms in [START_MS, START_MS + WEEK_MS] {
        replica.now_ms = now_ms;
        ids.push(replica.next_id());
        replica.write_as(ids[ids.len() - 1], &write).unwrap();
    }
    replica.tick(2 * RETENTION_MS);
    replica.reopen();

    replica.now_ms = START_MS + 1000;
    let id = replica.next_id();
    let first = replica.write_as(id, &write);
    assert_eq!(first.as_ref().unwrap().version, Version(3));
    replica.reopen();
    assert_eq!(replica.write_as(id, &write), first);
    for id in ids {
        assert_eq!(replica.write_as(id, &write), Err(Rejection::RequestIdExpired));
    }
}

#[test]
fn a_successor_goes_on_from_its_version_and_horizon() {
    let mut replica = Replica::new();
    replica.state = State::new(Version(41), Retention::refusing_before(START_MS));
    let (old, write) = (RequestId::new(START_MS - 1, 0), actions_only([put("a", "1")]));
    assert_eq!(replica.write_as(old, &write), Err(Rejection::RequestIdExpired));
    assert_eq!(replica.write(&write).unwrap().version, Version(42));
}

#[test]
fn a_time_to_live_from_a_guessed_time_starts_when_the_time_is_agreed() {
    let large = Action::Put { key: text("a"), value: vec![7; 100_000].into(), ttl_ms: Some(1000) };
    for writes in [
        vec![actions_only([large])],
        vec![actions_only([put_for("a", 1000)]), actions_only([add("a", 1)])],
        vec![actions_only([put("a", "1")]), Write::ExpirePartition(Some(1000))],
    ] {
        let mut replica = Replica::new();
        for write in &writes {
            let id = replica.next_id();
            replica.write_without_agreed_time(id, write).unwrap();
        }
        replica.reopen();
        let (version, value) = (replica.state.version(), replica.value("a"));
        for elapsed_ms in [600_000, 999] {
            replica.tick(elapsed_ms);
            replica.reopen();
            assert!(replica.value("a") == value, "it expired early");
        }
        assert_eq!(replica.state.version(), version);
        replica.tick(1);
        assert_eq!(replica.value("a"), None);
    }
}

#[test]
fn an_id_from_far_ahead_delays_no_other_writes_expiry() {
    let mut replica = Replica::new();
    let absurd = RequestId(u128::MAX);
    replica.write_without_agreed_time(absurd, &actions_only([put("a", "1")])).unwrap();
    let id = replica.next_id();
    replica.write_without_agreed_time(id, &actions_only([put_for("b", 1000)])).unwrap();
    replica.tick(0);
    replica.tick(1000);
    assert_eq!(replica.value("b"), None);
}

#[test]
fn keys_expire_by_the_log_a_bounded_step_at_a_time() {
    let mut replica = Replica::new();
    for number in 0..=MAX_EXPIRED_PER_STEP {
        replica.act([put_for(&format!("{number:03}"), 1000)]);
    }
    let (last, before) = (MAX_EXPIRED_PER_STEP.to_string(), replica.state.version().0);
    replica.tick(999);
    assert_eq!(replica.state.version().0, before);
    replica.tick(1);
    assert_eq!((replica.value("000"), replica.value(&last)), (None, Some(text("1"))));
    assert_eq!(replica.state.next_expiry_ms(), Some(replica.now_ms));

    let written = replica.act([add(&last, 5)]);
    assert_eq!(written.results, [ActionResult::Added { sum: 5 }], "expiry comes first");
    assert_eq!((written.version.0, replica.state.next_expiry_ms()), (before + 3, None));
}

#[test]
fn a_watcher_sees_transactions_whole_and_expiry() {
    let mut replica = Replica::new();
    replica.act([put("a/0", "unwatched")]);
    replica.apply(&Command::KeepChanges { until_ms: START_MS + 100 });
    replica.act([put_for("a/1", 10), put("b", "1"), delete("a/0"), delete("a/absent")]);
    replica.write(&Write::ExpirePartition(Some(20))).unwrap();
    replica.act([put("b", "2")]);
    replica.tick(10);
    replica.tick(10);
    replica.reopen();

    let change = |version, edits| Change { version: Version(version), edits };
    let deleted = |key, expired| Edit::Deleted { key: text(key), expired };
    let changes = vec![
        change(
            2,
            vec![
                Edit::Put {
                    key: text("a/1"),
                    value: text("1"),
                    expires_at_ms: Some(START_MS + 10),
                },
                deleted("a/0", false),
            ],
        ),
        change(4, vec![deleted("a/1", true)]),
        change(5, vec![Edit::PartitionDeleted { expired: true }]),
    ];
    assert_eq!(replica.changes(1, b"a/"), Ok(Changes { changes, through: Version(5) }));
    assert_eq!(replica.changes(0, b"a/"), Err(Rejection::ChangesGone { oldest: Version(1) }));
    assert_eq!(replica.changes(9, b""), Err(Rejection::ChangesGone { oldest: Version(1) }));
    replica.tick(80);
    assert_eq!(replica.changes(4, b""), Err(Rejection::ChangesGone { oldest: Version(5) }));
}

#[test]
fn history_is_trimmed_by_age() {
    let mut replica = Replica::new();
    replica.apply(&Command::KeepChanges { until_ms: u64::MAX });
    for elapsed_ms in [0, 1, MAX_HISTORY_AGE_MS] {
        replica.tick(elapsed_ms);
        replica.act([put("a", vec![1; 20_000])]);
    }
    assert_eq!(replica.changes(0, b""), Err(Rejection::ChangesGone { oldest: Version(1) }));
    assert_eq!(replica.changes(1, b"").unwrap().changes.len(), 2);
}

#[test]
fn the_digest_tells_histories_apart() {
    let digest = |values: [&'static str; 2]| {
        let mut replica = Replica::new();
        for value in values {
            replica.act([put("a", value)]);
        }
        replica.state.digest()
    };
    assert_eq!(digest(["1", "3"]), digest(["1", "3"]));
    assert_ne!(digest(["1", "3"]), digest(["2", "3"]));
}
