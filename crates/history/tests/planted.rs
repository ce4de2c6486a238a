//! Short histories with one planted fault each, and the honest histories nearest to them.

use std::time::Duration;

use edgeward_history::*;

fn record(times: [u64; 2], operation: Operation) -> Record {
    Record { partition: 7, clock: 0, invoked_us: times[0], returned_us: times[1], operation }
}

fn write(times: [u64; 2], id: u64, action: Action, outcome: Outcome) -> Record {
    record(times, Operation::Write { id, write: Write::single(action), outcome })
}

fn done(version: u64, effect: Effect) -> Outcome {
    Outcome::Written(Written { version, failed_condition: None, effects: vec![effect] })
}

/// A put to key 1 whose value is its ID.
fn attempt(times: [u64; 2], id: u64, outcome: Outcome) -> Record {
    write(times, id, Action::Put(1, Value::Hash(id)), outcome)
}

fn put(times: [u64; 2], id: u64, version: u64) -> Record {
    attempt(times, id, done(version, Effect::Put))
}

fn get(times: [u64; 2], id: u64, version: u64) -> Record {
    let item = Some(Item { value: Value::Hash(id), version });
    record(times, Operation::Get { key: 1, version, item })
}

fn scan(times: [u64; 2], version: u64, values: &[(Key, Value)]) -> Record {
    let items = values.iter().map(|&(key, value)| (key, Item { value, version })).collect();
    record(times, Operation::Scan(Scan { keys: 0..Key::MAX, version, items }))
}

/// Tells of the puts whose IDs, and versions, are `versions`.
fn delivery(after: u64, through: u64, versions: &[u64]) -> Record {
    let change =
        |&version: &u64| Change::Edits { version, edits: vec![(1, Some(Value::Hash(version)))] };
    let changes = versions.iter().map(change).collect();
    record([0, 99], Operation::Delivery(Delivery { keys: 0..9, after, through, changes }))
}

#[track_caller]
fn expect_under(rules: &Rules, history: &[Record], expected: &[Kind]) {
    let verdict = check(history.to_vec(), rules);
    let kinds: Vec<_> = verdict.examples.iter().map(|violation| violation.kind).collect();
    assert_eq!(kinds, expected, "{verdict:#?}");
}

#[track_caller]
fn expect(history: &[Record], expected: &[Kind]) {
    expect_under(&Rules::default(), history, expected);
}

#[test]
fn a_read_may_be_old_only_while_the_write_is_in_flight() {
    expect(&[put([0, 1], 1, 1), put([2, 5], 2, 2), get([4, 6], 1, 1)], &[]);
    expect(&[put([0, 1], 1, 1), put([2, 3], 2, 2), get([4, 6], 1, 1)], &[Kind::StaleRead]);
}

#[test]
fn reads_never_go_back_even_during_a_write() {
    let history = [put([0, 1], 1, 1), put([2, 9], 2, 2), get([3, 4], 2, 2), get([5, 6], 1, 1)];
    expect(&history, &[Kind::StaleRead]);
}

#[test]
fn a_read_cannot_see_a_write_that_was_not_yet_sent() {
    expect(&[get([0, 1], 1, 1), put([2, 3], 1, 1)], &[Kind::OutOfOrder]);
    expect(&[get([0, 1], 1, 1), attempt([2, 3], 1, Outcome::Unknown)], &[Kind::UnexplainedVersion]);
}

#[test]
fn a_lost_write_shows_as_a_reused_version_or_a_missing_key() {
    expect(&[put([0, 1], 1, 1), put([2, 3], 2, 1)], &[Kind::LostWrite]);
    expect(&[put([0, 1], 1, 1), scan([2, 3], 1, &[])], &[Kind::WrongAnswer]);
    expect(&[put([0, 1], 1, 1), scan([2, 3], 0, &[])], &[Kind::StaleRead]);
}

#[test]
fn a_write_that_nobody_read_back_does_not_pass() {
    let rules = Rules { read_back: true, ..Rules::default() };
    expect_under(&rules, &[scan([0, 1], 0, &[]), put([2, 3], 1, 1)], &[Kind::NotReadBack]);
    expect_under(&rules, &[put([2, 3], 1, 1), scan([4, 5], 1, &[(1, Value::Hash(1))])], &[]);
}

#[test]
fn a_retry_replays_the_first_result() {
    expect(&[put([0, 1], 1, 1), put([2, 3], 2, 2), put([4, 5], 1, 1)], &[]);
    expect(&[put([0, 1], 1, 1), put([4, 5], 1, 2)], &[Kind::AppliedTwice]);
}

#[test]
fn a_second_application_shows_even_if_it_was_never_acknowledged() {
    expect(&[put([0, 1], 1, 1), get([2, 3], 1, 2)], &[Kind::AppliedTwice]);
    let add =
        |version, sum| write([0, 1], 1, Action::Add(1, 5), done(version, Effect::Added { sum }));
    expect(&[add(2, 10)], &[Kind::UnexplainedVersion]);
    expect(&[add(1, 10)], &[Kind::WrongAnswer]);
}

#[test]
fn a_refused_write_never_applies() {
    expect(&[attempt([0, 1], 1, Outcome::Refused), get([2, 3], 1, 1)], &[Kind::RefusedButApplied]);
}

#[test]
fn an_unknown_write_applies_late_or_never_but_not_twice() {
    let unknown = |id| attempt([0, 1], id, Outcome::Unknown);
    expect(&[unknown(1), put([2, 3], 2, 1), get([4, 5], 2, 1)], &[]);
    expect(&[unknown(1), put([2, 3], 2, 1), get([4, 5], 1, 2)], &[]);
    let twice = [get([2, 3], 1, 1), put([4, 5], 2, 2), get([6, 7], 1, 3), unknown(1)];
    expect(&twice, &[Kind::UnexplainedVersion]);
    // Other unknown writes can explain the version, but not the value.
    expect(&[&twice[..], &[unknown(3), unknown(4)]].concat(), &[Kind::WrongAnswer]);
}

#[test]
fn only_other_clocks_get_slack() {
    let rules = Rules { clock_uncertainty_us: 10, ..Rules::default() };
    let history =
        |clock, at| [put([0, 1], 1, 1), put([2, 3], 2, 2), Record { clock, ..get([at, 99], 1, 1) }];
    expect_under(&rules, &history(1, 13), &[]);
    expect_under(&rules, &history(1, 14), &[Kind::StaleRead]);
    expect_under(&rules, &history(0, 4), &[Kind::StaleRead]);
}

#[test]
fn a_condition_must_be_judged_on_the_latest_state() {
    let conditions = vec![Condition { key: 1, test: Test::Absent }];
    let write = Write::Transaction { conditions, actions: vec![Action::Put(1, Value::Hash(2))] };
    let second = record([2, 3], Operation::Write { id: 2, write, outcome: done(2, Effect::Put) });
    expect(&[put([0, 1], 1, 1), second], &[Kind::WrongAnswer]);
}

#[test]
fn an_inventory_keeps_its_total() {
    let rules = Rules { inventory: Some(Inventory { keys: 0..2, total: 5 }), ..Rules::default() };
    let history = |count| {
        let value = Value::Integer(count);
        [
            write([0, 1], 1, Action::Put(1, value), done(1, Effect::Put)),
            scan([2, 3], 1, &[(1, value)]),
        ]
    };
    expect_under(&rules, &history(5), &[]);
    expect_under(&rules, &history(6), &[Kind::NotConserved]);
}

#[test]
fn a_watch_gives_every_change_in_order_once() {
    let with = |watch| [put([0, 1], 1, 1), put([2, 3], 2, 2), watch];
    expect(&with(delivery(0, 2, &[1, 2])), &[]);
    for wrong in [&[2][..], &[1], &[2, 1], &[1, 1, 2]] {
        expect(&with(delivery(0, 2, wrong)), &[Kind::BrokenWatch]);
    }
    expect(&with(delivery(2, 2, &[2])), &[Kind::BrokenWatch]);
    expect(&with(delivery(2, 1, &[1])), &[Kind::BrokenWatch]);
}

#[test]
fn silence_is_excused_only_by_a_fault() {
    let rules = Rules { calm_us: vec![0..10, 20..30], ..Rules::default() };
    expect_under(&rules, &[record([5, 25], Operation::Silence)], &[]);
    expect_under(&rules, &[record([21, 25], Operation::Silence)], &[Kind::Unanswered]);
}

#[test]
fn porcupine_rejects_a_stale_read_by_its_value_alone() {
    let sampling = Sampling {
        one_in: 1,
        operations_max: 9,
        unknown_max: 8,
        patience: Duration::from_secs(60),
    };
    let rules = Rules { sampling: Some(sampling), ..Rules::default() };
    let history = [put([0, 1], 1, 1), put([2, 3], 2, 2), get([4, 6], 1, 2)];
    expect_under(&rules, &history, &[Kind::WrongAnswer, Kind::NotLinearizable]);
}

#[test]
fn a_count_a_max_and_a_range_delete_must_fit_the_keys() {
    let stock = |key: Key| {
        let (id, action) = (u64::from(key), Action::Put(key, Value::Integer(5)));
        write([0, 1], id, action, done(id, Effect::Put))
    };
    let check =
        |last: &[Record], expected| expect(&[&[1, 2, 3].map(stock), last].concat(), expected);
    let count = |version, count| record([4, 5], Operation::Count { keys: 2..9, version, count });
    check(&[count(3, 2)], &[]);
    check(&[count(3, 3)], &[Kind::WrongAnswer]);

    let max = |given, version, value, raised| {
        write([2, 3], 4, Action::Max(1, given), done(version, Effect::Max { value, raised }))
    };
    check(&[max(4, 3, 5, false)], &[]);
    check(&[max(6, 4, 6, true)], &[]);
    check(&[max(4, 4, 4, true)], &[Kind::WrongAnswer]);

    let delete = |count, more| {
        let action = Action::DeleteRange { start: 0, end: 9, limit: 2 };
        write([2, 3], 4, action, done(4, Effect::DeletedRange { count, more }))
    };
    let told = |edits| {
        let changes = vec![Change::Edits { version: 4, edits }];
        record([0, 9], Operation::Delivery(Delivery { keys: 0..9, after: 3, through: 4, changes }))
    };
    check(&[delete(2, true), count(4, 1), told(vec![(1, None), (2, None)])], &[]);
    check(&[delete(2, false)], &[Kind::WrongAnswer]);
    check(&[delete(2, true), count(4, 0)], &[Kind::WrongAnswer]);
    check(&[delete(2, true), told(vec![(1, None)])], &[Kind::BrokenWatch]);
}
