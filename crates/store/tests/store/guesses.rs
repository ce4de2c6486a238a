//! What a leader with no agreed time dates is dated again at the next agreed time.

use edgeward_store::limits::MAX_HISTORY_AGE_MS;
use edgeward_store::*;

use crate::replica::*;

const WEEK_MS: u64 = 7 * 86_400_000;
const KEEP_MS: u64 = 2 * MAX_HISTORY_AGE_MS;

fn keep(replica: &mut Replica, lease: Lease) {
    replica.apply(&Command::KeepChanges { until_ms: lease.to_number() });
}

/// The leader has counted to the start, and its clock shows `guess_ms`.
fn write_by_a_guess(replica: &mut Replica, (id, write): (RequestId, &Write), guess_ms: u64) {
    let level = replica.level;
    let clock = Clock { now_ms: guess_ms, reached_ms: START_MS, level, ..Clock::default() };
    let command = Command::Write { id, body: Body::encode(write).expect("it fits"), clock };
    assert_eq!(Command::decode(&command.encode()).as_ref(), Some(&command));
    assert!(matches!(replica.apply(&command), Some(Ok(_))));
}

fn put_a_chunk() -> Write {
    actions_only([Action::Put { key: text("k"), value: vec![7; 20_000].into(), ttl_ms: None }])
}

#[test]
fn changes_that_were_kept_by_a_slow_clock_last_their_time_from_the_next_agreed_one() {
    let mut replica = Replica::at(Level::FIFTH);
    let first = replica.state.version().0;
    keep(&mut replica, Lease::provisional(KEEP_MS));
    for _ in 0..3 {
        let id = replica.next_id();
        write_by_a_guess(&mut replica, (id, &put_a_chunk()), START_MS);
    }
    replica.reopen();
    replica.tick(WEEK_MS);
    replica.now_ms += MAX_HISTORY_AGE_MS;
    replica.write(&put_a_chunk()).unwrap();
    assert_eq!(replica.changes(first, b"").unwrap().changes.len(), 4);

    replica.now_ms += 1;
    replica.write(&put_a_chunk()).unwrap();
    assert!(replica.changes(first, b"").is_err(), "they never aged");
    replica.tick(MAX_HISTORY_AGE_MS - 2);
    assert_ne!(replica.state.changes_kept_until_ms(), 0);
    replica.tick(1);
    assert_eq!(replica.state.changes_kept_until_ms(), 0);
}

#[test]
fn a_provisional_lease_does_not_shorten_a_final_one() {
    let mut replica = Replica::at(Level::FIFTH);
    keep(&mut replica, Lease::until(START_MS + KEEP_MS));
    keep(&mut replica, Lease::provisional(1000));
    replica.reopen();
    replica.tick(0);
    assert_eq!(replica.state.lease(), Lease::until(START_MS + KEEP_MS));
}

fn date_of_deletion(replica: &mut Replica, after: Version) -> Option<Date> {
    replica.reopen();
    let mut told = replica.changes(after.0, b"").expect("they are kept");
    replica.state.mark_erased(&mut told, &mut replica.pages).expect("no page is damaged");
    told.take_erasure()
}

#[test]
fn each_of_many_deletions_keeps_its_own_date() {
    let mut replica = Replica::at(Level::FIFTH);
    keep(&mut replica, Lease::until(START_MS + KEEP_MS));
    let rounds = Vec::from_iter((0..600).map(|_| {
        let before = replica.state.version();
        replica.act([Action::Put { key: text("k"), value: vec![7; 100].into(), ttl_ms: None }]);
        replica.now_ms += 3;
        replica.write(&Write::DeletePartition).unwrap();
        (before, replica.now_ms)
    }));
    for (before, at_ms) in rounds {
        assert_eq!(date_of_deletion(&mut replica, before), Some(Date::At(at_ms)));
    }
    assert!(replica.seal().head.len() < 1000);
}

#[test]
fn a_deletion_is_dated_by_no_guess() {
    let true_ms = START_MS + 30_000;
    for guess_ms in [0, true_ms + WEEK_MS] {
        for (issued_ms, before, after) in [
            (true_ms, Date::At(true_ms), Date::At(true_ms)),
            (START_MS, Date::Counted(START_MS), Date::Counted(START_MS)),
            (true_ms + WEEK_MS, Date::At(true_ms + WEEK_MS), Date::At(true_ms + 5000)),
        ] {
            let mut replica = Replica::at(Level::FIFTH);
            let first = replica.state.version();
            keep(&mut replica, Lease::provisional(KEEP_MS));
            replica.write(&put_a_chunk()).unwrap();
            let deletion = (RequestId::new(issued_ms, 99), &Write::DeletePartition);
            write_by_a_guess(&mut replica, deletion, guess_ms);
            assert_eq!(date_of_deletion(&mut replica, first), Some(before));
            replica.tick(35_000);
            assert_eq!(date_of_deletion(&mut replica, first), Some(after));
        }
    }
}

#[test]
fn a_change_says_whether_its_deadline_is_provisional() {
    let mut replica = Replica::at(Level::FIFTH);
    let first = replica.state.version().0;
    keep(&mut replica, Lease::provisional(KEEP_MS));
    replica.act([put_for("final", 5000)]);
    let id = replica.next_id();
    write_by_a_guess(&mut replica, (id, &actions_only([put_for("guessed", 7000)])), START_MS);
    let changes = replica.changes(first, b"").unwrap().changes;
    assert!(matches!(changes[0].edits[..], [Edit::Put { .. }]));
    assert!(matches!(changes[1].edits[..], [Edit::Put { .. }, Edit::Provisional { ttl_ms: 7000 }]));
    assert_eq!(replica.changes(first, b"final").unwrap().changes, changes[..1]);
}
