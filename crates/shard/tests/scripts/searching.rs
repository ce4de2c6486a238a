//! Requests for a partition of which the shard knows nothing.

use edgeward_cluster::ms;
use edgeward_schema::{Address, Answer, Failure, Forward, Operation, PeerMessage};
use edgeward_store::{Finding, Found, Version, Written};

use crate::script::{Script, address, done, hint, nothing, read, write};

/// The registrars that were asked, to which nothing else may have been sent.
fn asked_where(script: &mut Script) -> Vec<u16> {
    let sent = script.sent();
    assert!(!sent.is_empty() && sent.iter().all(|(_, it)| matches!(it, PeerMessage::Where(_))));
    sent.into_iter().map(|(to, _)| to).collect()
}

/// What a directory says if it has neither the name's entry nor its edition's marker.
fn found_neither() -> Answer {
    Answer::Found(Found {
        version: Version(0),
        finding: Finding::Items { items: vec![], next: None },
    })
}

/// Takes a request that no registrar can help with, and returns the lookup in the directory.
fn look_up(script: &mut Script, operation: Operation) -> (u16, Forward) {
    script.ask(1, operation);
    for registrar in asked_where(script) {
        script.hear(registrar, PeerMessage::There(address().id(), None));
    }
    let lookup = script.forwarded();
    assert_eq!(lookup.1.request.address, Address::directory(0));
    lookup
}

#[test]
fn requests_share_one_search_and_all_follow_what_a_registrar_says() {
    let mut script = Script::new();
    script.ask(1, read());
    let registrars = asked_where(&mut script);
    script.ask(2, write());
    assert!(script.sent().is_empty());
    let found = Some(Box::new(hint(1, [4, 5, 0])));
    script.hear(registrars[0], PeerMessage::There(address().id(), found));
    assert!(matches!(
        script.sent()[..],
        [(4, PeerMessage::Forward(_)), (4, PeerMessage::Forward(_))]
    ));
}

#[test]
fn silent_registrars_are_passed_over_for_the_directory() {
    let mut script = Script::new();
    script.ask(1, read());
    asked_where(&mut script);
    script.run(ms(40));
    assert_eq!(script.forwarded().1.request.address, Address::directory(0));
}

/// The directory may be out of reach, and between late nodes an answer takes several turns.
#[test]
fn a_late_node_waits_longer_for_its_registrars() {
    let mut script = Script::new();
    (0..8).for_each(|_| script.stand_still(ms(500)));
    script.ask(1, read());
    let registrars = asked_where(&mut script);
    script.run(ms(200));
    let found = Some(Box::new(hint(1, [4, 5, 0])));
    script.hear(registrars[0], PeerMessage::There(address().id(), found));
    assert_eq!(script.forwarded().1.request.address, address());
}

#[test]
fn a_read_is_told_of_absence_only_by_a_lookup_that_began_after_it() {
    let mut script = Script::new();
    let first = look_up(&mut script, read());
    script.ask(2, read());
    script.reply(&first, done(Ok(found_neither())));
    assert_eq!(script.answers(), [(1, nothing())]);
    let second = script.forwarded();
    script.reply(&second, done(Ok(found_neither())));
    assert_eq!(script.answers(), [(2, nothing())]);
    assert!(script.sent().is_empty(), "reads create nothing");
}

#[test]
fn a_failed_lookup_is_not_absence_and_leaves_no_doubt_about_a_write() {
    for operation in [read(), write()] {
        let mut script = Script::new();
        let lookup = look_up(&mut script, operation);
        script.reply(&lookup, done(Err(Failure::Overloaded)));
        assert!(matches!(script.answers()[..], [(1, Err(Failure::Unavailable(_)))]));
    }
}

#[test]
fn a_write_creates_a_partition_only_if_its_put_in_the_directory_succeeds() {
    for failed_condition in [None, Some(0)] {
        let mut script = Script::new();
        let lookup = look_up(&mut script, write());
        script.reply(&lookup, done(Ok(found_neither())));
        let put = script.forwarded();
        assert!(matches!(put.1.request.operation, Operation::Write { .. }));
        assert!(script.shard.replica(address().id()).is_none());

        let written = Written { version: Version(1), failed_condition, results: Vec::new() };
        script.reply(&put, done(Ok(Answer::Written(written))));
        assert_eq!(script.shard.replica(address().id()).is_some(), failed_condition.is_none());
        if failed_condition.is_some() {
            assert!(matches!(script.forwarded().1.request.operation, Operation::Read(_)));
        }
    }
}
