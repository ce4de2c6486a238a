//! Random histories, on which replicas that seal, shed and reopen at different times must all agree
//! with the model.

use bytes::Bytes;
use edgeward_store::*;
use proptest::prelude::{ProptestConfig, any, proptest};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use crate::model::Model;
use crate::replica::{RETENTION_MS, Replica, START_MS, scan_all};

/// Makes commands and reads. The seed picks the mix as well, so that some histories are mostly
/// small keys, some mostly deletes, and some mostly late IDs.
pub(crate) struct Workload {
    pub(crate) random: SmallRng,
    now_ms: u64,
    sent: Vec<(RequestId, Body)>,
    note: Bytes,
    key_count: u32,
    key_padding: usize,
    value_bytes: usize,
    step_ms: u64,
    skew_ms: u64,
    delete_share: f64,
    ttl_share: f64,
}

impl Workload {
    pub(crate) fn new(seed: u64) -> Self {
        let mut random = SmallRng::seed_from_u64(seed);
        let mut pick = |choices: &[u64]| *choices.choose(&mut random).expect("there are choices");
        Self {
            now_ms: START_MS,
            sent: Vec::new(),
            note: Bytes::new(),
            key_count: pick(&[3, 60, 400, 2000]) as u32,
            key_padding: pick(&[0, 0, 900]) as usize,
            value_bytes: pick(&[4, 400, 4000, 12_000]) as usize,
            step_ms: pick(&[1, 20, 600]),
            skew_ms: pick(&[0, 5, 3000, 150_000]),
            delete_share: 0.1,
            ttl_share: pick(&[0, 1, 9]) as f64 / 10.0,
            random,
        }
    }

    pub(crate) fn command(&mut self) -> Command {
        self.now_ms += self.random.random_range(0..=self.step_ms);
        if self.random.random_ratio(1, 400) {
            // Growing and shrinking by turns makes leaves both split and merge.
            self.delete_share = 0.95 - self.delete_share;
        }
        // A new leader's clock may be behind the last one's.
        let now_ms = self.now_ms - self.random.random_range(0..50);
        let clock =
            Clock { is_agreed: !now_ms.is_multiple_of(20), ..Clock::agreed(now_ms, RETENTION_MS) };
        let (id, body) = match self.random.random_range(0..100) {
            0..3 => return Command::Tick(clock),
            3 => {
                // Every third is made from a note that has been replaced since.
                let note = self.value();
                let replaces =
                    NoteHash::of(if note.len().is_multiple_of(3) { b"" } else { &self.note });
                if replaces == NoteHash::of(&self.note) {
                    self.note = note.clone();
                }
                return Command::Annotate { replaces, note };
            }
            4 => return Command::KeepChanges { until_ms: now_ms + self.duration_ms() },
            5..12 if !self.sent.is_empty() => self.earlier(),
            12 if !self.sent.is_empty() => (self.earlier().0, self.body()),
            _ => (self.id(), self.body()),
        };
        self.sent.push((id, body.clone()));
        Command::Write { id, body, clock }
    }

    pub(crate) fn read(&mut self) -> Read {
        match self.random.random_range(0..10) {
            0..3 if !self.sent.is_empty() => Read::Outcome(self.earlier().0),
            3 => Read::Outcome(self.id()),
            kind @ 4..7 => {
                let (start, end) = (self.key(), self.random.random_bool(0.5).then(|| self.key()));
                let limit = self.random.random_range(0..80);
                match kind {
                    4 => Read::Scan { start, end, limit },
                    5 => Read::ReverseScan { start, end, limit },
                    _ => Read::Count { start, end },
                }
            }
            _ => Read::Get { key: self.key() },
        }
    }

    fn earlier(&mut self) -> (RequestId, Body) {
        self.sent.choose(&mut self.random).expect("something was sent").clone()
    }

    fn id(&mut self) -> RequestId {
        let skewed_ms = self.now_ms - self.skew_ms + self.random.random_range(0..=2 * self.skew_ms);
        let issued_ms = if self.random.random_bool(0.2) { skewed_ms } else { self.now_ms };
        RequestId::new(issued_ms, self.random.random())
    }

    fn duration_ms(&mut self) -> u64 {
        self.random.random_range(0..self.step_ms * 300)
    }

    fn key(&mut self) -> Bytes {
        let number = self.random.random_range(0..self.key_count);
        format!("{}{}{number}", number % 3, "-".repeat(self.key_padding)).into()
    }

    fn value(&mut self) -> Bytes {
        match self.random.random_range(0..20) {
            0 => i64::MAX.to_string().into(),
            1..5 => self.random.random_range(-3..3).to_string().into(),
            5..8 => vec![b'v'; self.value_bytes].into(),
            _ => {
                let byte = self.random.random_range(b'a'..=b'z');
                vec![byte; self.random.random_range(0..=self.value_bytes)].into()
            }
        }
    }

    fn body(&mut self) -> Body {
        let write = match self.random.random_range(0..2000) {
            0 => Write::DeletePartition,
            1 => Write::ExpirePartition(Some(self.duration_ms())),
            2..8 => Write::ExpirePartition(None),
            8..1000 => Write::Transaction(self.transaction(0, 1)),
            roll => Write::Transaction(self.transaction(roll % 3, roll % 8)),
        };
        Body::encode(&write).expect("it is within the limits")
    }

    fn transaction(&mut self, conditions: usize, actions: usize) -> Transaction {
        let conditions = (0..conditions).map(|_| self.condition()).collect();
        Transaction { conditions, actions: (0..actions).map(|_| self.action()).collect() }
    }

    fn condition(&mut self) -> Condition {
        use Compare::*;
        let compares = [Equal, NotEqual, Less, LessOrEqual, Greater, GreaterOrEqual];
        let compare = compares[self.random.random_range(0..compares.len())];
        let test = match self.random.random_range(0..5) {
            0 => Test::Exists,
            1 => Test::Absent,
            2 => Test::Version(compare, Version(self.random.random_range(0..500))),
            3 => Test::Value(compare, self.value()),
            _ => Test::Integer(compare, self.random.random_range(-2..2)),
        };
        Condition { key: self.key(), test }
    }

    fn action(&mut self) -> Action {
        let key = self.key();
        match self.random.random_range(0..13) {
            0 => Action::Add { key, delta: self.random.random_range(-2..3) },
            1 => Action::Get { key },
            2 if self.random.random_ratio(1, 10) => {
                let end = self.random.random_bool(0.5).then(|| self.key());
                Action::DeleteRange { start: key, end, limit: self.random.random_range(1..30) }
            }
            2 => Action::Max { key, value: self.random.random_range(-3..3) },
            _ if self.random.random_bool(self.delete_share) => Action::Delete { key },
            _ => {
                let ttl_ms = self.random.random_bool(self.ttl_share).then(|| self.duration_ms());
                Action::Put { key, value: self.value(), ttl_ms }
            }
        }
    }
}

fn check_summary(state: &State, model: &Model) {
    let size = model.keys.values().map(|item| (item.key.len() + item.value.len()) as u64).sum();
    assert_eq!((state.version(), state.size()), (model.version, size));
    assert_eq!((state.is_deleted(), state.note()), (model.deleted, &model.note[..]));
    assert_eq!((state.now_ms(), state.retention()), (model.clock.now_ms, &model.retention));
    assert_eq!(state.next_expiry_ms(), model.next_expiry_ms());
    assert_eq!(state.changes_kept_until_ms(), model.watched.map_or(0, |(_, until_ms)| until_ms));
}

/// These histories are too short to be trimmed, except by age, which `rules` covers.
fn check_changes(replica: &mut Replica, model: &Model, after: u64, prefix: &[u8]) {
    let oldest = model.watched.map_or(model.version, |(from, _)| from);
    let answer = match replica.changes(after, prefix) {
        Err(Rejection::ChangesGone { oldest: kept }) => {
            let aged = model.clock.now_ms > START_MS + limits::MAX_HISTORY_AGE_MS;
            return assert!(after < kept.0 && (kept == oldest || (aged && kept > oldest)));
        }
        answer => answer.expect("nothing else is refused"),
    };
    assert!(answer.through.0 > after || after == model.version.0, "it makes progress");
    let mut expected = model.changes[after as usize..answer.through.0 as usize].to_vec();
    for change in &mut expected {
        change.edits.retain(|edit| match edit {
            Edit::Put { key, .. } | Edit::Deleted { key, .. } => key.starts_with(prefix),
            Edit::PartitionDeleted { .. } => true,
            Edit::Traded { .. }
            | Edit::ExpiryBefore { .. }
            | Edit::SumBefore(_)
            | Edit::ErasedAt(_)
            | Edit::Provisional { .. } => false,
        });
    }
    expected.retain(|change| !change.edits.is_empty());
    assert_eq!(answer.changes, expected);
}

fn check_history(seed: u64) {
    let (mut workload, mut model) = (Workload::new(seed), Model::default());
    // Each replica is disturbed about once in this many commands.
    let mut replicas = [8, 150, u32::MAX].map(|period| (period, Replica::new()));
    for _ in 0..2500 {
        let (command, read) = (workload.command(), workload.read());
        assert_eq!(Command::decode(&command.encode()).as_ref(), Some(&command));
        let (outcome, found) = (model.apply(&command), model.read(&read));
        for (period, replica) in &mut replicas {
            assert_eq!(replica.apply(&command), outcome);
            match workload.random.random_range(0..u64::from(*period) * 3) {
                0 => drop(replica.seal()),
                1 => replica.reopen(),
                2 => replica.state.shed(),
                _ => {}
            }
            assert_eq!(replica.read(&read), found);
            if workload.random.random_ratio(1, 10) {
                check_summary(&replica.state, &model);
                let after = model.version.0.saturating_sub(workload.random.random_range(0..40));
                check_changes(replica, &model, after, &b"1"[..after as usize % 2]);
            }
        }
        let digest = replicas[0].1.state.digest();
        assert!(replicas.iter().all(|(_, replica)| replica.state.digest() == digest));
    }
    for (_, replica) in &mut replicas {
        replica.reopen();
        assert_eq!(replica.read(&scan_all()), model.read(&scan_all()));
        check_nothing_is_left(replica, model.clock.now_ms);
    }
}

/// Once everything has expired, no page and no memory may still be accounted for.
fn check_nothing_is_left(replica: &mut Replica, now_ms: u64) {
    replica.now_ms = now_ms + 1_000_000;
    replica.write(&Write::DeletePartition).expect("it can be deleted");
    replica.apply(&Command::Annotate {
        replaces: NoteHash::of(replica.state.note()),
        note: Bytes::new(),
    });
    replica.tick(2 * RETENTION_MS);
    replica.seal();
    assert_eq!(replica.state.page_ids(), []);
    let successor = State::new(Version(0), replica.state.retention().clone());
    assert_eq!(replica.state.memory(), successor.memory());
    assert!(successor.memory() <= size_of::<State>() + 8 * 24, "a retention has 8 ranges at most");
}

proptest! {
    // A seed has nothing to shrink. A failure prints it.
    #![proptest_config(ProptestConfig { cases: 64, max_shrink_iters: 0, ..Default::default() })]

    #[test]
    fn replicas_agree_with_the_model(seed in any::<u64>()) {
        check_history(seed);
    }
}
