//! The budget for what remembered results hold of the values that transactions read.

use edgeward_store::limits::*;
use edgeward_store::*;

use crate::replica::*;

const FULL: Outcome = Err(Rejection::ResultsFull { limit: MAX_REMEMBERED_READ_BYTES });
/// A get of the key `k` with a value of this size is charged a 128th of the budget.
const VALUE_BYTES: usize = (MAX_REMEMBERED_READ_BYTES / 128) as usize + FREE_READ_BYTES - 1;

fn count_and_read() -> Write {
    actions_only([add("n", 1), get("k")])
}

fn with_large_value() -> Replica {
    let mut replica = Replica::new();
    replica.act([put("k", vec![7; VALUE_BYTES])]);
    replica
}

/// Returns how many transactions were applied before the first refusal.
fn fill(replica: &mut Replica) -> usize {
    (0..200).take_while(|_| replica.write(&count_and_read()) != FULL).count()
}

#[test]
fn a_transaction_over_the_budget_changes_nothing_and_stays_refused() {
    let mut replica = with_large_value();
    let first_id = replica.next_id();
    let first = replica.write_as(first_id, &count_and_read());
    assert_eq!(fill(&mut replica), 127);
    assert_eq!(replica.write_as(first_id, &count_and_read()), first, "a retry needs no room");

    replica.tick(RETENTION_MS);
    let refused_id = replica.next_id();
    assert_eq!(replica.write_as(refused_id, &count_and_read()), FULL);
    assert_eq!(replica.value("n"), Some(text("128")));

    replica.tick(1);
    assert_eq!(replica.write_as(refused_id, &count_and_read()), FULL, "a late duplicate");
    assert_eq!(replica.write_as(first_id, &count_and_read()), Err(Rejection::RequestIdExpired));
    assert_eq!(fill(&mut replica), 128);
    assert_eq!(replica.value("n"), Some(text("256")));
}

#[test]
fn writes_that_read_little_are_never_refused() {
    let mut replica = with_large_value();
    fill(&mut replica);
    replica.act([put("a", vec![0; FREE_READ_BYTES - 1]), put("b", vec![0; FREE_READ_BYTES])]);
    replica.act([add("n", 1), get("a"), get("absent"), put("c", vec![0; MAX_VALUE_BYTES])]);
    assert_eq!(replica.write(&actions_only([get("b")])), FULL);
    assert_eq!(replica.value("k").map(|value| value.len()), Some(VALUE_BYTES));
}

#[test]
fn replicas_refuse_the_same_transactions_whenever_they_seal() {
    let (mut sealing, mut never_sealing) = (with_large_value(), with_large_value());
    let mut refusals = 0;
    for step in 0..400_u64 {
        // IDs are late and early by up to 20 s.
        let id = RequestId::new(sealing.now_ms - 20_000 + step * 7919 % 40_000, step.into());
        let outcome = sealing.write_as(id, &count_and_read());
        assert!(outcome == never_sealing.write_as(id, &count_and_read()), "step {step}");
        refusals += usize::from(outcome == FULL);
        sealing.now_ms += 500;
        never_sealing.now_ms += 500;
        if step % 7 == 0 {
            sealing.reopen();
        }
    }
    assert!((100..200).contains(&refusals), "{refusals}");
    assert_eq!(sealing.state.digest(), never_sealing.state.digest());
}

#[test]
fn results_count_toward_a_snapshot_until_they_expire() {
    let mut replica = Replica::new();
    replica.act([put("k", vec![7; 4096])]);
    for _ in 0..1000 {
        replica.act([add("n", 1), get("k")]);
        replica.act([put("p", "1")]);
    }
    let unsealed = replica.state.snapshot_bytes();
    replica.reopen();
    let stored: usize = replica.pages.stored.0.values().map(|page| page.len()).sum();
    assert_eq!(replica.state.snapshot_bytes(), unsealed);
    assert!(unsealed.abs_diff(stored as u64) < unsealed / 100, "{unsealed} and {stored}");
    assert_eq!(replica.state.large_results_issued_ms(), Some(START_MS));
    replica.tick(RETENTION_MS + 1);
    assert_eq!((replica.state.result_bytes(), replica.state.large_results_issued_ms()), (0, None));
}

#[test]
fn the_bound_on_a_result_allows_for_pending_writes_cold_pages_and_retries() {
    let mut replica = with_large_value();
    replica.act([put("padding", vec![0; 3000])]);
    let (id, body) = (replica.next_id(), Body::encode(&count_and_read()).unwrap());
    assert_eq!(replica.state.read_bound(id, &body, 0, 0), VALUE_BYTES + 1);
    assert_eq!(replica.state.read_bound(id, &body, 600_000, 0), 600_001);
    let no_gets = Body::encode(&actions_only([add("n", 1)])).unwrap();
    assert_eq!(replica.state.read_bound(id, &no_gets, 600_000, 0), 0);
    replica.reopen();
    assert!(replica.state.read_bound(id, &body, 0, 0) > VALUE_BYTES);

    replica.send(id, body.clone()).unwrap();
    replica.act([delete("k")]);
    assert!(replica.state.read_bound(id, &body, 0, 0) > VALUE_BYTES);
    replica.reopen();
    assert!(replica.state.read_bound(id, &body, 0, 0) > VALUE_BYTES);
}

/// Otherwise a leader would answer "overloaded" to transactions that it could cheaply refuse for good.
#[test]
fn the_bound_is_small_while_the_budget_is_used_up() {
    let mut replica = with_large_value();
    fill(&mut replica);
    let (id, body) = (replica.next_id(), Body::encode(&count_and_read()).unwrap());
    assert_eq!(replica.state.read_bound(id, &body, 0, START_MS), FREE_READ_BYTES);
    assert_eq!(replica.state.read_bound(id, &body, 0, START_MS + 1), VALUE_BYTES + 1);
}
