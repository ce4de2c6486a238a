//! What one transaction may make a replica read. Every replica does it on its node's one thread.

use std::collections::BTreeSet;

use bytes::Bytes;
use edgeward_store::limits::*;
use edgeward_store::*;

use crate::replica::*;

const LARGEST_AT_ONCE: usize = MAX_TRANSACTION_LOAD_BYTES / MAX_VALUE_BYTES;

/// Gives only the pages that were asked for ahead, as a node does.
struct Strict<'a> {
    stored: &'a mut CountedPages,
    asked: BTreeSet<PageId>,
}

impl Pages for Strict<'_> {
    fn read(&mut self, id: PageId) -> Result<Bytes, Damage> {
        assert!(self.asked.contains(&id), "a page was read that was not preloaded");
        self.stored.read(id)
    }

    fn is_at_hand(&mut self, id: PageId) -> bool {
        self.asked.insert(id);
        true
    }
}

/// Keys from "0" on, each with a value of the largest size.
fn with_values(count: usize, ttl_ms: Option<u64>) -> Replica {
    let mut replica = Replica::new();
    for key in 0..count {
        let (key, value) = (text(&key.to_string()), vec![1; MAX_VALUE_BYTES].into());
        replica.act([Action::Put { key, value, ttl_ms }]);
    }
    replica.reopen();
    replica
}

fn comparing(compare: Compare, keys: impl Iterator<Item = usize>) -> Write {
    let test = Test::Value(compare, Bytes::new());
    let conditions = keys.map(|key| Condition { key: text(&key.to_string()), test: test.clone() });
    Write::Transaction(Transaction { conditions: conditions.collect(), actions: vec![] })
}

fn command(replica: &mut Replica, write: &Write) -> Bytes {
    let (id, body) = (replica.next_id(), Body::encode(write).expect("it is within the limits"));
    Command::Write { id, body, clock: replica.clock() }.encode()
}

fn count_large(pages: &Strict) -> usize {
    pages.asked.iter().filter(|id| pages.stored.stored.0[id].len() > MAX_VALUE_BYTES).count()
}

/// Also returns how many large values had to be at hand.
fn apply(replica: &mut Replica, write: &Write) -> (Outcome, usize) {
    let command = command(replica, write);
    let mut pages = Strict { stored: &mut replica.pages, asked: BTreeSet::new() };
    replica.state.preload_for_command(&command, &mut pages).expect("no page is damaged");
    let outcome = replica.state.apply(&command, &mut pages).expect("no page is damaged");
    (outcome.expect("it is a write"), count_large(&pages))
}

#[test]
fn a_large_value_that_is_missing_is_found_before_the_command_begins() {
    let mut replica = with_values(1, None);
    let command = command(&mut replica, &actions_only([get("0")]));
    replica.pages.stored.0.retain(|_, page| page.len() <= MAX_VALUE_BYTES);
    assert!(replica.state.preload_for_command(&command, &mut replica.pages).is_err());
}

#[test]
fn a_test_for_equality_reads_no_value_of_another_size() {
    let mut replica = with_values(8, None);
    for (compare, failed_condition) in [(Compare::NotEqual, None), (Compare::Equal, Some(0))] {
        let (outcome, held) =
            apply(&mut replica, &comparing(compare, (0..8).cycle().take(MAX_STEPS)));
        assert_eq!((outcome.unwrap().failed_condition, held), (failed_condition, 0));
    }
}

#[test]
fn a_transaction_that_names_too_much_is_refused_before_any_value_is_read() {
    let mut replica = with_values(8, None);
    let (outcome, held) = apply(&mut replica, &comparing(Compare::Greater, 0..LARGEST_AT_ONCE));
    assert_eq!((outcome.unwrap().failed_condition, held), (None, LARGEST_AT_ONCE));
    for write in [
        comparing(Compare::Greater, 0..=LARGEST_AT_ONCE),
        comparing(Compare::Greater, std::iter::repeat_n(0, MAX_STEPS)),
        actions_only((0..8).map(|key| get(&key.to_string()))),
    ] {
        let (outcome, held) = apply(&mut replica, &write);
        assert!(matches!(outcome, Err(Rejection::TransactionTooLarge { .. })), "{outcome:?}");
        assert_eq!(held, 0);
    }
}

#[test]
fn keys_that_expire_with_the_write_do_not_let_it_read_what_was_not_preloaded() {
    let mut replica = with_values(8, Some(1000));
    replica.act([put("kept", vec![1; MAX_VALUE_BYTES])]);
    replica.reopen();
    replica.now_ms += 2000;
    let gets = (0..8).map(|key| get(&key.to_string())).chain([get("kept")]);
    let (outcome, _) = apply(&mut replica, &actions_only(gets));
    assert!(matches!(outcome, Err(Rejection::TransactionTooLarge { .. })), "{outcome:?}");
}

#[test]
fn reading_ahead_brings_no_large_value() {
    let mut replica = with_values(1, None);
    let command = command(&mut replica, &actions_only([get("0")]));
    let mut pages = Strict { stored: &mut replica.pages, asked: BTreeSet::new() };
    replica.state.preload_ahead(&command, &mut pages).unwrap();
    assert_eq!(count_large(&pages), 0);
}
