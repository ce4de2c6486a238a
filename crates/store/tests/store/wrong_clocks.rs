//! Retries of large transactions while the clocks of leaders and clients jump back and forth, and
//! the partition is sealed, restored from its own backups, and retired.

use std::collections::BTreeMap;

use edgeward_store::limits::*;
use edgeward_store::*;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use crate::replica::*;

const WEEK_MS: i64 = 7 * 86_400_000;
const ERRORS_MS: [i64; 8] = [0, 0, 30_000, -30_000, 600_000, -600_000, WEEK_MS, -WEEK_MS];
const VALUE_BYTES: usize = MAX_VALUE_BYTES;

/// Two replicas, of which only the first is ever sealed.
struct Pair([Replica; 2]);

impl Pair {
    fn apply(&mut self, command: &Command) -> Option<Outcome> {
        let [first, second] = self.0.each_mut().map(|replica| replica.apply(command));
        assert!(first == second, "the replicas differ");
        first
    }

    fn write(&mut self, id: RequestId, write: &Write, clock: Clock) -> Outcome {
        let body = Body::encode(write).expect("it is within the limits");
        self.apply(&Command::Write { id, body, clock }).expect("it is a write")
    }

    fn restore_backup(&mut self, id: RequestId, clock: Clock) {
        let Replica { state, pages, .. } = &mut self.0[0];
        let export = state.export(b"", pages).expect("no page is damaged").expect("it is open");
        let Export { summary: source, items, .. } = export;
        let (mark, replaces) = (id.0 as u64, Replaces::Anything);
        let part = Restore {
            mark,
            number: 0,
            is_last: true,
            replaces,
            source,
            items,
            provisional_ttls_ms: [].into(),
            unsettled: Default::default(),
            terms: None,
        };
        _ = self.write(id, &Write::Restore(Box::new(part)), clock);
    }

    /// Returns whether the partition retired, and its next generation took over.
    fn retire(&mut self, id: RequestId, clock: Clock) -> bool {
        _ = self.write(id, &Write::DeletePartition, clock);
        let Some(at_ms) = self.0[0].state.retirement_ms(RETENTION_MS) else { return false };
        self.apply(&Command::Retire(Clock::agreed(at_ms, RETENTION_MS)));
        for replica in &mut self.0 {
            assert_eq!(replica.state.stage(), Stage::Retired);
            replica.state = State::new(replica.state.version(), replica.state.retention().clone());
            replica.pages = CountedPages::default();
        }
        true
    }
}

#[derive(Debug, Default)]
struct Counts {
    repeated: usize,
    expired: usize,
    full: usize,
    retired: usize,
}

fn check_history(seed: u64, counts: &mut Counts) {
    let (mut random, mut pair) =
        (SmallRng::seed_from_u64(seed), Pair([Replica::new(), Replica::new()]));
    let (mut sent, mut applied) = (Vec::new(), BTreeMap::new());
    let (mut now_ms, mut errors_ms, mut is_agreed) = (START_MS, [0; 2], true);
    let fill = actions_only([put("large", vec![7; VALUE_BYTES])]);
    for step in 1..400 {
        now_ms += random.random_range(0..2000);
        if random.random_ratio(1, 25) {
            errors_ms = [(); 2].map(|()| ERRORS_MS[random.random_range(0..ERRORS_MS.len())]);
            is_agreed = random.random();
        }
        let [leader_ms, client_ms] = errors_ms.map(|error| now_ms.saturating_add_signed(error));
        let times_ms = (leader_ms, if is_agreed { leader_ms } else { 0 });
        let stamp = |id| Clock::for_write(id, times_ms, is_agreed, RETENTION_MS);
        let new = RequestId::new(client_ms, step);
        let id = match random.random_range(0..200) {
            0 => {
                pair.restore_backup(new, stamp(new));
                continue;
            }
            1 => {
                counts.retired += usize::from(pair.retire(new, stamp(new)));
                continue;
            }
            2..10 => {
                pair.0[0].reopen();
                continue;
            }
            _ if pair.0[0].state.size() < VALUE_BYTES as u64 => {
                _ = pair.write(new, &fill, stamp(new));
                continue;
            }
            10..80 => *sent.choose(&mut random).unwrap_or(&new),
            _ => new,
        };
        sent.push(id);
        let outcome = pair.write(id, &actions_only([add("n", 1), get("large")]), stamp(id));
        match (outcome, applied.get(&id)) {
            (Err(Rejection::RequestIdExpired), _) => counts.expired += 1,
            (outcome, Some(first)) => {
                assert_eq!(outcome.map(|it| it.version), Ok(*first), "seed {seed}, step {step}");
                counts.repeated += 1;
            }
            (Ok(written), None) => _ = applied.insert(id, written.version),
            (Err(Rejection::ResultsFull { .. }), None) => counts.full += 1,
            (Err(other), None) => panic!("seed {seed}, step {step}: {other}"),
        }
    }
}

#[test]
fn a_retry_gets_the_first_result_or_is_told_that_it_is_forgotten() {
    let mut counts = Counts::default();
    (0..12).for_each(|seed| check_history(seed, &mut counts));
    let Counts { repeated, expired, full, retired } = counts;
    assert!([repeated, expired, full, retired].iter().all(|count| *count > 0), "{counts:?}");
}
