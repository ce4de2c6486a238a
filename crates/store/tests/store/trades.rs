//! Holds and decisions.

use edgeward_store::limits::{MAX_PARTITION_BYTES, MAX_VALUE_BYTES};
use edgeward_store::*;

use crate::replica::*;

fn party() -> Party {
    Party { keyspace: "local".into(), name: text("other") }
}

pub(crate) fn part(actions: impl IntoIterator<Item = Action>) -> Body {
    Body::encode(&actions_only(actions)).expect("it is within the limits")
}

pub(crate) fn decision(attempt: RequestId) -> Body {
    let (holders, verdict) = (vec![party()], Verdict::Prepared(Prepared::default()));
    let step = TradeStep::Decide(Decision { attempt, fingerprint: 7, holders, verdict });
    Body::of_trade(Some(&part([add("gold", 1)])), step)
}

fn is_committed(outcome: Outcome) -> bool {
    outcome.is_ok_and(|it| it.results.last() == Some(&ActionResult::Committed))
}

impl Replica {
    pub(crate) fn at(level: Level) -> Self {
        let mut replica = Self::new();
        replica.level = level;
        replica
    }

    /// Every step is followed by a restart, so all that it leaves must be in the head.
    pub(crate) fn step(&mut self, id: RequestId, part: Option<&Body>, step: TradeStep) -> Outcome {
        let outcome = self.send(id, Body::of_trade(part, step));
        self.reopen();
        outcome
    }

    pub(crate) fn prepare_as(&mut self, attempt: RequestId, action: Action) -> Outcome {
        let step = TradeStep::Prepare { decider: party(), others: vec![party()], request: None };
        self.step(attempt, Some(&part([action])), step)
    }

    pub(crate) fn hold(&mut self, action: Action) -> RequestId {
        let attempt = self.next_id();
        self.prepare_as(attempt, action).map(|_| attempt).expect("nothing is in its way")
    }

    pub(crate) fn end(&mut self, attempt: RequestId, step: TradeStep) {
        self.step(attempt, None, step).expect("it cannot fail");
    }
}

#[test]
fn a_hold_keeps_out_just_the_requests_that_could_tell() {
    let mut replica = Replica::new();
    let range = Action::DeleteRange { start: text("a"), end: Some(text("c")), limit: 0 };
    let held = [replica.hold(range), replica.hold(get("read")), replica.hold(get("read"))];
    for write in
        [actions_only([put("b", "1")]), actions_only([delete("read")]), Write::DeletePartition]
    {
        assert_eq!(replica.write(&write), Err(Rejection::Held));
    }
    assert_eq!(replica.read(&scan_all()), Err(Rejection::Held));
    replica.act([put("c", "1"), get("read")]);

    let (id, write) = (replica.next_id(), actions_only([put("a", "1")]));
    assert_eq!(replica.write_as(id, &write), Err(Rejection::Held));
    held.into_iter().for_each(|it| replica.end(it, TradeStep::Release));
    assert!(replica.write_as(id, &write).is_ok() && !replica.state.has_unsettled());
}

#[test]
fn an_older_attempt_waits_and_a_younger_one_gives_up_for_good() {
    let mut replica = Replica::new();
    let (older, holder, younger) =
        (replica.next_id(), replica.hold(add("gold", 1)), replica.next_id());
    assert_eq!(replica.prepare_as(older, add("gold", 1)), Err(Rejection::Held));
    assert_eq!(replica.prepare_as(younger, add("gold", 1)), Err(Rejection::Abandoned));
    replica.end(holder, TradeStep::Commit);
    assert_eq!(replica.prepare_as(younger, add("gold", 1)), Err(Rejection::Abandoned));
    let results = replica.prepare_as(older, add("gold", 1)).map(|it| it.results);
    assert_eq!(results, Ok(vec![ActionResult::Added { sum: 2 }]));
}

#[test]
fn late_copies_of_its_steps_do_not_apply_a_part_again() {
    let mut replica = Replica::new();
    let attempt = replica.hold(add("gold", 1));
    for elapsed_ms in [0, 0, 2 * RETENTION_MS] {
        replica.tick(elapsed_ms);
        replica.prepare_as(attempt, add("gold", 1)).ok();
        replica.end(attempt, TradeStep::Commit);
        assert_eq!(replica.value("gold"), Some(text("1")));
    }
}

#[test]
fn a_held_key_lapses_only_after_the_commit() {
    let mut replica = Replica::new();
    let lapse = Clock { now_ms: START_MS + 10, level: Level::FOURTH, ..Clock::default() };
    replica.act([put_for("held", 10), put_for("free", 10)]);
    let attempt = replica.hold(add("held", 1));
    replica.apply(&Command::Lapse(lapse));
    assert_eq!(replica.value("free"), None);
    replica.end(attempt, TradeStep::Commit);
    assert_eq!(replica.value("held"), Some(text("2")));
    replica.apply(&Command::Lapse(lapse));
    assert_eq!(replica.value("held"), None);
}

#[test]
fn a_held_key_expires_and_a_match_ends_only_after_the_commit() {
    let mut replica = Replica::new();
    replica.state = replica.state.ending_at(Some(START_MS + 50));
    replica.act([put_for("held", 10), put_for("free", 10)]);
    let attempt = replica.hold(add("held", 1));
    replica.tick(100);
    assert_eq!((replica.value("free"), replica.state.version()), (None, Version(2)));
    assert!(replica.state.next_expiry_ms() > Some(replica.now_ms), "its leader would spin");
    let late = replica.next_id();
    assert_eq!(replica.prepare_as(late, add("other", 1)), Err(Rejection::Abandoned));
    replica.end(attempt, TradeStep::Commit);
    assert_eq!(replica.value("held"), Some(text("2")));
    replica.tick(0);
    assert!(replica.state.is_finished());
}

#[test]
fn a_partition_expires_after_its_holds_and_before_any_write_that_waited() {
    for (step, gold) in [(TradeStep::Commit, "6"), (TradeStep::Release, "5")] {
        let mut replica = Replica::at(Level::THIRD);
        replica.act([put("gold", "5"), put("offer", "1"), put("old", "1")]);
        replica.write(&Write::ExpirePartition(Some(10))).unwrap();
        let [payment, look] = [replica.hold(add("gold", 1)), replica.hold(get("offer"))];
        replica.now_ms += 100;
        let (id, note) = (replica.next_id(), part([put("note", "kept")]));
        assert_eq!(replica.send(id, note.clone()), Err(Rejection::Held));
        assert_eq!(replica.read(&Read::Get { key: text("gold") }), Err(Rejection::Held));
        replica.end(payment, step.clone());
        assert_eq!(replica.value("gold"), Some(text(gold)));
        replica.end(look, step);
        replica.send(id, note).unwrap();
        replica.tick(1000);
        let values = ["gold", "offer", "old", "note"].map(|it| replica.value(it));
        assert_eq!(values, [None, None, None, Some(text("kept"))]);
    }
}

#[test]
fn a_part_whose_action_fails_holds_its_keys_until_the_decider_has_tested_its_own() {
    let mut replica = Replica::at(Level::THIRD);
    replica.act([put("stock", "sold out")]);
    let (attempt, restock) = (replica.next_id(), actions_only([put("stock", "0")]));
    assert!(replica.prepare_as(attempt, add("stock", 1)).unwrap_err().is_of_action());
    assert_eq!(replica.write(&restock), Err(Rejection::Held));
    replica.end(attempt, TradeStep::Release);
    replica.write(&restock).unwrap();
}

#[test]
fn no_write_goes_into_a_partition_whose_end_a_hold_puts_off() {
    for (level, ends_ms) in [(Level::TRADES, None), (Level::THIRD, Some(START_MS + RETENTION_MS))] {
        let mut replica = Replica::at(level);
        replica.state = replica.state.ending_at(ends_ms);
        replica.write(&Write::ExpirePartition(Some(10))).unwrap();
        let (attempt, id, note) =
            (replica.hold(get("gems")), replica.next_id(), part([put("note", "")]));
        assert!(!replica.state.holds_up_write(id, &note, 0));
        replica.tick(100);
        let [trade, younger] = [(); 2].map(|()| replica.next_id());
        assert!(replica.state.holds_up_write(id, &note, 0));
        if level == Level::THIRD {
            assert_eq!(replica.send(id, note.clone()), Err(Rejection::Held));
            assert_eq!(replica.send(trade, decision(younger)), Err(Rejection::Abandoned));
        } else {
            assert!(replica.state.holds_up_write(trade, &decision(younger), 0));
        }
        replica.end(attempt, TradeStep::Commit);
        assert!(!replica.state.holds_up_write(id, &note, 0));
    }
}

#[test]
fn a_key_that_is_due_is_seen_only_by_the_trades_that_held_it_then() {
    let mut replica = Replica::at(Level::THIRD);
    replica.act([put_for("offer", 10)]);
    let attempt = replica.hold(get("offer"));
    replica.now_ms += 100;
    let late = replica.next_id();
    assert_eq!(replica.prepare_as(late, get("offer")), Err(Rejection::Abandoned));
    assert_eq!(replica.write(&actions_only([get("offer")])), Err(Rejection::Held));
    replica.end(attempt, TradeStep::Commit);
    assert_eq!(replica.act([get("offer")]).results, [ActionResult::Got(None)]);
}

#[test]
fn below_the_third_level_a_leader_adds_no_hold_to_a_key_that_is_due() {
    let mut replica = Replica::at(Level::TRADES);
    replica.act([put_for("offer", 10)]);
    replica.hold(get("offer"));
    let mut refuses = |elapsed_ms, key| {
        replica.tick(elapsed_ms);
        let (id, step) = (
            replica.next_id(),
            TradeStep::Prepare { decider: party(), others: vec![], request: None },
        );
        replica.state.would_put_expiry_off(id, &Body::of_trade(Some(&part([get(key)])), step))
    };
    assert_eq!(
        [refuses(0, "offer"), refuses(100, "offer"), refuses(0, "other")],
        [false, true, false]
    );
}

#[test]
fn a_key_expires_however_many_held_keys_are_due_before_it() {
    let mut replica = Replica::at(Level::THIRD);
    (0..600).for_each(|it| _ = replica.act([put_for(&format!("held/{it}"), 10)]));
    replica.act([put_for("a", 10), put_for("z", 10)]);
    replica.hold(Action::DeleteRange { start: text("held/"), end: Some(text("held0")), limit: 0 });
    replica.tick(100);
    assert_eq!([replica.value("a"), replica.value("z")], [None, None]);
}

#[test]
fn other_writes_cannot_take_the_room_that_a_part_needs() {
    let mut replica = Replica::new();
    let attempt = replica.hold(put("large", vec![0; 100_000]));
    assert!(replica.state.weight() > 100_000);
    for number in 0.. {
        let size = (MAX_PARTITION_BYTES - replica.state.weight()).saturating_sub(40) as usize;
        let fill = put(&number.to_string(), vec![0; size.min(MAX_VALUE_BYTES)]);
        if replica.write(&actions_only([fill])).is_err() {
            break;
        }
    }
    replica.end(attempt, TradeStep::Commit);
    assert_eq!(replica.value("large").map(|it| it.len()), Some(100_000));
}

#[test]
fn a_part_that_finds_no_room_keeps_the_partition_full_until_its_decision() {
    let mut replica = Replica::at(Level::FOURTH);
    let large = |key: &str| put(key, vec![0; MAX_VALUE_BYTES]);
    for number in 0.. {
        if replica.write(&actions_only([large(&number.to_string())])).is_err() {
            break;
        }
    }
    let (other, early, attempt) = (replica.hold(delete("0")), replica.next_id(), replica.next_id());
    assert_eq!(replica.prepare_as(early, large("sword")), Err(Rejection::Abandoned));
    replica.end(other, TradeStep::Release);
    let full = Rejection::PartitionFull { limit: MAX_PARTITION_BYTES };
    assert_eq!(replica.prepare_as(attempt, large("sword")), Err(full));
    assert_eq!(replica.write(&actions_only([delete("0")])), Err(Rejection::Held));
    assert!(replica.value("0").is_some());
    replica.end(attempt, TradeStep::Release);
    replica.act([delete("0"), large("sword")]);
}

#[test]
fn an_inquiry_fences_one_attempt_and_only_the_attempt_that_commits_is_told_so() {
    let mut replica = Replica::new();
    let [id, fenced, first, second] = [(); 4].map(|()| replica.next_id());
    assert_eq!(replica.step(fenced, None, TradeStep::Inquire), Err(Rejection::Abandoned));
    assert_eq!(replica.send(id, decision(fenced)), Err(Rejection::Abandoned));
    let told =
        [first, second, fenced, first].map(|it| is_committed(replica.send(id, decision(it))));
    assert_eq!((told, replica.value("gold")), ([true, false, false, true], Some(text("1"))));

    replica.tick(2 * RETENTION_MS);
    let told = [first, second].map(|it| is_committed(replica.step(it, None, TradeStep::Inquire)));
    assert_eq!(told, [true, false]);
    replica.end(first, TradeStep::Clear);
    assert!(!replica.state.has_unsettled());
}

#[test]
fn the_outcome_of_a_trade_is_told_only_once_its_decision_is_cleared() {
    let mut replica = Replica::new();
    let [id, attempt] = [(); 2].map(|()| replica.next_id());
    assert!(is_committed(replica.send(id, decision(attempt))));
    replica.reopen();
    assert_eq!(replica.read(&Read::Outcome(id)), Err(Rejection::Held));
    assert!(replica.read(&Read::Outcome(RequestId::new(id.issued_ms() + 1, 0))).is_ok());
    replica.end(attempt, TradeStep::Clear);
    assert!(replica.read(&Read::Outcome(id)).is_ok());
}

#[test]
fn a_hold_that_was_polled_commits_only_after_another_holder() {
    let mut replica = Replica::at(Level::THIRD);
    let attempt = replica.hold(add("gold", 1));
    let mut said = |step| replica.step(attempt, None, step).map(|it| it.results);
    let record = ActionResult::Recorded(CommitRecord { version: Version(1), late: vec![] });
    assert_eq!(said(TradeStep::Poll), Ok(vec![]));
    assert_eq!(said(TradeStep::Commit), Ok(vec![ActionResult::Polled]));
    for step in [TradeStep::Follow, TradeStep::Poll, TradeStep::Commit] {
        assert_eq!(said(step), Ok(vec![record.clone()]));
    }
    replica.end(attempt, TradeStep::Clear);
    assert!(!replica.state.has_unsettled() && replica.value("gold") == Some(text("1")));
}

#[test]
fn a_decider_that_was_written_off_does_not_vouch_for_an_attempt_from_before() {
    let mut replica = Replica::at(Level::THIRD);
    replica.state = State::new(Version(START_MS * 1000), Retention::refusing_before(START_MS));
    let answers = [START_MS - 1, START_MS + 30_000, START_MS + 90_000]
        .map(|ms| replica.step(RequestId::new(ms, 1), None, TradeStep::Inquire).unwrap_err());
    assert_eq!(
        answers,
        [Rejection::RequestIdExpired, Rejection::RequestIdExpired, Rejection::Abandoned]
    );
}

#[test]
fn every_copy_of_a_result_is_completed_and_no_other_outcome_waits() {
    let mut replica = Replica::at(Level::THIRD);
    let [id, copy, attempt, other] = [(); 4].map(|()| replica.next_id());
    let sword = |version, expires_at_ms| {
        let item =
            Item { key: text("sword"), value: text("1"), version: Version(version), expires_at_ms };
        ActionResult::Got(Some(item))
    };
    let mut held =
        Written { version: Version(0), failed_condition: None, results: vec![sword(0, Some(5))] };
    held.await_commit(0);
    let verdict =
        Verdict::Prepared(Prepared { results_after: held.results, ..Prepared::default() });
    let step =
        TradeStep::Decide(Decision { attempt, fingerprint: 7, holders: vec![party()], verdict });
    let mut body = Body::of_trade(Some(&part([])), step);
    replica.send(id, body.clone()).unwrap();
    body.set_sender(Some(Sender { subject: 1, other_id: copy }));
    replica.send(id, body).unwrap();
    replica.reopen();
    assert_eq!(
        [id, copy, other].map(|it| replica.read(&Read::Outcome(it)).is_ok()),
        [false, false, true]
    );

    let record = CommitRecord { version: Version(9), late: vec![Some(8)] };
    replica.end(attempt, TradeStep::Conclude(vec![(party(), record)]));
    let whole =
        Written { version: Version(0), failed_condition: None, results: vec![sword(9, Some(8))] };
    for it in [id, copy] {
        assert_eq!(
            replica.read(&Read::Outcome(it)).unwrap().finding,
            Finding::Outcome(Some(Ok(whole.clone())))
        );
    }
}

pub(crate) fn empty_restore() -> Write {
    let (replaces, source, provisional_ttls_ms) =
        (Replaces::Anything, Summary::default(), [].into());
    let restore = Restore {
        mark: 1,
        number: 0,
        is_last: true,
        replaces,
        source,
        items: vec![],
        provisional_ttls_ms,
        unsettled: Default::default(),
        terms: None,
    };
    Write::Restore(Box::new(restore))
}

#[test]
fn a_backup_and_a_restore_wait_for_a_hold_and_a_decision_outlasts_the_restore() {
    let mut replica = Replica::new();
    let [id, attempt] = [(); 2].map(|()| replica.next_id());
    assert!(is_committed(replica.send(id, decision(attempt))));
    let held = replica.hold(add("gems", 1));
    assert!(replica.state.holds_up_export());
    assert_eq!(replica.write(&empty_restore()), Err(Rejection::Held));
    replica.end(held, TradeStep::Commit);
    assert!(!replica.state.holds_up_export());
    replica.write(&empty_restore()).unwrap();
    assert_eq!(replica.value("gems"), None);
    assert!(is_committed(replica.step(attempt, None, TradeStep::Inquire)));
}

#[test]
fn a_restore_brings_back_a_salvages_holds_and_decisions_unless_a_commit_could_fail() {
    let mut lost = Replica::new();
    let [id, decided] = [(); 2].map(|()| lost.next_id());
    assert!(is_committed(lost.send(id, decision(decided))));
    let held = lost.hold(add("gems", 5));
    let unsettled = lost.state.export(b"", &mut lost.pages).unwrap().unwrap().unsettled;
    let Write::Restore(blank) = empty_restore() else { unreachable!() };
    for (before, after) in [("1", "6"), ("no number", "no number")] {
        let (key, value) = (text("gems"), text(before));
        let items = vec![Item { key, value, version: Version(0), expires_at_ms: None }];
        let part = Restore { items, unsettled: unsettled.clone(), ..*blank.clone() };
        let mut replica = Replica::new();
        replica.write(&Write::Restore(Box::new(part))).unwrap();
        assert!(is_committed(replica.step(decided, None, TradeStep::Inquire)));
        replica.step(held, None, TradeStep::Commit).ok();
        assert_eq!(replica.value("gems"), Some(text(after)));
    }
    let torn = Restore { unsettled: unsettled.slice(..unsettled.len() / 2), ..*blank };
    assert_eq!(Body::encode(&Write::Restore(Box::new(torn))), Err(Rejection::Malformed));
}

#[test]
fn a_closed_partition_settles_trades_unless_its_restore_brings_some() {
    let mut lost = Replica::new();
    lost.hold(add("gems", 5));
    let saved = lost.state.export(b"", &mut lost.pages).unwrap().unwrap().unsettled;
    let Write::Restore(blank) = empty_restore() else { unreachable!() };
    for (unsettled, settles) in [(Default::default(), true), (saved, false)] {
        let mut replica = Replica::new();
        replica.level = Level::THIRD;
        let first = Restore { is_last: false, unsettled, ..*blank.clone() };
        let later = |number| Restore { is_last: false, number, ..*blank.clone() };
        for part in [first, later(Restore::PROBE), later(1)] {
            replica.write(&Write::Restore(Box::new(part))).unwrap();
            assert_eq!(replica.state.settles_while_restored(), settles);
        }
        let reopened = State::open(&replica.state.seal().head).unwrap();
        assert_eq!(reopened.settles_while_restored(), settles);
    }
    assert!(!State::awaiting_restore(Version(1), Retention::default()).settles_while_restored());
}

#[test]
fn a_fence_outlasts_a_restore_and_clocks_that_are_then_set_back() {
    let restore = empty_restore();
    for is_finished in [false, true] {
        let mut replica = Replica::new();
        replica.state = replica.state.ending_at(Some(START_MS + 10 * RETENTION_MS));
        let (id, attempt) = (replica.next_id(), replica.next_id());
        replica.tick(60_000);
        replica.act([add("gold", 0)]);
        replica.write(if is_finished { &Write::DeletePartition } else { &restore }).unwrap();
        assert!(replica.step(attempt, None, TradeStep::Inquire).is_err());
        replica.write(&restore).ok();
        replica.now_ms = START_MS;
        assert!(replica.send(id, decision(attempt)).is_err());
        assert_eq!(replica.value("gold"), None);
    }
}

/// Replicas of two releases apply one log, so a change to these hashes needs a new level.
#[test]
fn holds_and_decisions_keep_their_bytes() {
    let mut replica = Replica::new();
    replica.hold(add("gems", 1));
    let [id, attempt, fenced] = [(); 3].map(|()| replica.next_id());
    assert!(is_committed(replica.send(id, decision(attempt))));
    replica.step(fenced, None, TradeStep::Inquire).unwrap_err();
    assert_eq!(
        format!("{:?}", PageId::of(&replica.seal().head)),
        "91868109166cbca948bf50cfc18e71d6"
    );
}

#[test]
fn a_decision_whose_result_awaits_a_holders_version_needs_the_third_level() {
    let step = TradeStep::Prepare { decider: party(), others: vec![], request: None };
    let mut holder = Replica::at(Level::THIRD);
    let attempt = holder.next_id();
    let mut written =
        holder.step(attempt, Some(&part([put("sword", ""), get("sword")])), step).unwrap();
    written.await_commit(0);
    let verdict =
        Verdict::Prepared(Prepared { results_after: written.results, ..Prepared::default() });
    let step =
        TradeStep::Decide(Decision { attempt, fingerprint: 7, holders: vec![party()], verdict });
    assert_eq!(Body::of_trade(Some(&part([add("gold", 1)])), step).trade_level(), Level::THIRD);
    assert_eq!(decision(attempt).trade_level(), Level::TRADES);
}

#[test]
fn a_deciders_condition_comes_before_its_budget_for_results() {
    let mut replica = Replica::at(Level::THIRD);
    replica.act([put("map", vec![0; MAX_VALUE_BYTES])]);
    let results_after = replica.act([get("map")]).results;
    while replica.write(&actions_only([get("map")])).is_ok() {}
    let mut decide = |test| {
        let (id, attempt) = (replica.next_id(), replica.next_id());
        let prepared = Prepared { results_after: results_after.clone(), ..Prepared::default() };
        let (holders, verdict) = (vec![party()], Verdict::Prepared(prepared));
        let conditions = vec![Condition { key: text("map"), test }];
        let own = Body::encode(&Write::Transaction(Transaction { conditions, actions: vec![] }));
        let step = TradeStep::Decide(Decision { attempt, fingerprint: 7, holders, verdict });
        replica.step(id, Some(&own.unwrap()), step).map(|it| it.failed_condition)
    };
    assert_eq!(decide(Test::Absent), Ok(Some(0)));
    assert!(matches!(decide(Test::Exists), Err(Rejection::ResultsFull { .. })));
}

#[test]
fn a_transaction_sees_no_due_key_however_many_there_are() {
    let mut replica = Replica::at(Level::THIRD);
    for batch in 0..8 {
        replica.act((0..250).map(|it| put_for(&format!("best/{batch}/{it}"), 10)));
    }
    replica.act([put_for("lock", 10)]);
    replica.reopen();
    replica.now_ms += 10;
    assert_eq!(replica.act([get("lock")]).results, [ActionResult::Got(None)]);
    let conditions = vec![Condition { key: text("best/"), test: Test::FewerKeys(1) }];
    let (id, count) = (replica.next_id(), Transaction { conditions, actions: vec![] });
    let mut tries = (0..8).map(|_| replica.write_as(id, &Write::Transaction(count.clone())));
    let answer = tries.find(|it| *it != Err(Rejection::Held)).expect("each try expires some");
    assert_eq!(answer.unwrap().failed_condition, None);
}

#[test]
fn a_provisional_deadline_keeps_the_error_of_a_fast_clock_only_below_level_3() {
    for level in [Level::TRADES, Level::THIRD] {
        for expiry in [actions_only([put_for("lock", 1000)]), Write::ExpirePartition(Some(1000))] {
            let mut replica = Replica::at(level);
            replica.act([put("lock", "1")]);
            let id = replica.next_id();
            replica.now_ms += 3_600_000;
            replica.write_without_agreed_time(id, &expiry).unwrap();
            replica.now_ms = START_MS;
            let is_there = [0, 999, 1].map(|elapsed_ms| {
                replica.tick(elapsed_ms);
                replica.value("lock").is_some()
            });
            assert_eq!(is_there, [true, true, level < Level::THIRD]);
        }
    }
}
