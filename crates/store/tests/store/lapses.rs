//! Expiry by a time that has surely come, for a leader that has no agreed time.

use edgeward_store::*;

use crate::replica::*;

const WEEK_MS: u64 = 7 * 86_400_000;

fn lapse(replica: &mut Replica, now_ms: u64) {
    replica.apply(&Command::Lapse(Clock { now_ms, level: Level::FOURTH, ..Clock::default() }));
}

fn write_by_a_guess(replica: &mut Replica, write: &Write) {
    let clock = Clock { is_agreed: false, horizon_ms: 0, ..replica.clock() };
    let (id, body) = (replica.next_id(), Body::encode(write).expect("it fits"));
    assert!(matches!(replica.apply(&Command::Write { id, body, clock }), Some(Ok(_))));
}

fn put_large(key: String, ttl_ms: u64) -> Action {
    Action::Put { key: key.into(), value: vec![7; 500].into(), ttl_ms: Some(ttl_ms) }
}

fn count(replica: &mut Replica) -> u64 {
    match replica.read(&Read::Count { start: text(""), end: None }) {
        Ok(Found { finding: Finding::Count(count), .. }) => count,
        other => panic!("a count gave {other:?}"),
    }
}

/// Every leaf has provisional deadlines, and every twentieth key a final one.
#[test]
fn final_deadlines_lapse_among_any_number_of_provisional_ones() {
    for level in [Level::THIRD, Level::FOURTH] {
        let mut replica = Replica::at(level);
        for at in 0..100 {
            replica.act([put_large(format!("{:04}", 20 * at), 1000 + at)]);
        }
        replica.now_ms += WEEK_MS;
        for at in (0..2000).filter(|at| at % 20 != 0) {
            write_by_a_guess(&mut replica, &actions_only([put_large(format!("{at:04}"), 10)]));
        }
        write_by_a_guess(&mut replica, &Write::ExpirePartition(Some(20)));
        replica.reopen();
        lapse(&mut replica, START_MS);
        for at in 0..100 {
            let due_ms = START_MS + 1000 + at;
            assert_eq!(replica.state.next_lapse_ms(), Some(due_ms));
            lapse(&mut replica, due_ms - 1);
            assert_eq!(count(&mut replica), 2000 - at, "a key expired early");
            replica.reopen();
            let reads = replica.pages.reads;
            lapse(&mut replica, due_ms);
            assert!(replica.pages.reads - reads <= 1, "it needs only that key's leaf");
            assert_eq!(replica.value(&format!("{:04}", 20 * at)), None);
        }
        lapse(&mut replica, START_MS + 2 * WEEK_MS);
        assert_eq!((count(&mut replica), replica.state.next_lapse_ms()), (1900, None));

        replica.reopen();
        (0..100).for_each(|_| replica.tick(0));
        replica.tick(9);
        assert_eq!(count(&mut replica), 1900, "a time to live started too soon");
        (0..100).for_each(|at| replica.tick(u64::from(at == 0)));
        assert_eq!((count(&mut replica), replica.state.is_deleted()), (0, false));
    }
}

#[test]
fn a_partition_and_a_match_lapse_at_their_time_whatever_was_guessed() {
    for is_match in [false, true] {
        let mut replica = Replica::new();
        replica.state = replica.state.ending_at(is_match.then_some(START_MS + 50));
        replica.write(&Write::ExpirePartition((!is_match).then_some(50))).unwrap();
        replica.now_ms += WEEK_MS;
        write_by_a_guess(&mut replica, &actions_only([put_for("a", 1)]));
        assert_eq!(replica.state.next_lapse_ms(), Some(START_MS + 50));
        lapse(&mut replica, START_MS + 49);
        assert_eq!(count(&mut replica), 1);
        lapse(&mut replica, START_MS + 50);
        assert!(replica.state.is_deleted());
        assert_eq!(replica.state.next_lapse_ms(), None);
    }
}
