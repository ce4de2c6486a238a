//! Random histories from a store that is correct by construction, and the same with one lie.

use std::collections::BTreeMap;
use std::time::Duration;

use edgeward_history::*;
use rand::prelude::*;

const KEYS: Key = 6;

/// Applies operations one at a time, and blurs when each happened.
struct Honest {
    rng: StdRng,
    items: BTreeMap<Key, Item>,
    version: u64,
}

impl Honest {
    fn history(seed: u64, length: u64, unknown_share: f64) -> Vec<Record> {
        let mut store = Self { rng: StdRng::seed_from_u64(seed), items: [].into(), version: 0 };
        let record = |id| {
            let operation = store.operation(id, unknown_share);
            let [before, after] = [(); 2].map(|()| store.rng.random_range(0..25));
            let at = 100 + id * 10;
            let (invoked_us, returned_us) = (at - before, at + after);
            Record { partition: seed as u32, clock: 0, invoked_us, returned_us, operation }
        };
        (0..length).map(record).collect()
    }

    fn operation(&mut self, id: u64, unknown_share: f64) -> Operation {
        let (key, version) = (self.rng.random_range(0..KEYS), self.version);
        let write = match self.rng.random_range(0..49) {
            0..12 => return Operation::Get { key, version, item: self.items.get(&key).copied() },
            12..16 => {
                let items = self.items.range(key..).map(|(&key, &item)| (key, item)).collect();
                return Operation::Scan(Scan { keys: key..Key::MAX, version, items });
            }
            16..24 => Write::single(Action::Put(key, Value::Hash(id))),
            24..28 => Write::single(Action::Delete(key)),
            28..33 => Write::single(Action::Add(KEYS, 1)),
            33..39 => Write::Transaction {
                conditions: vec![Condition { key, test: Test::Exists }],
                actions: vec![Action::Get(key), Action::Delete(key), Action::Add(KEYS + 1, 2)],
            },
            39..42 => {
                let count = self.items.range(key..KEYS).count() as u64;
                return Operation::Count { keys: key..KEYS, version, count };
            }
            42..45 => Write::single(Action::Max(KEYS, self.rng.random_range(0..20))),
            45..48 => {
                let limit = self.rng.random_range(1..4);
                Write::single(Action::DeleteRange { start: key, end: KEYS + 1, limit })
            }
            _ => Write::DeletePartition,
        };
        let outcome = if self.rng.random_bool(unknown_share) {
            if self.rng.random() {
                self.apply(&write);
            }
            Outcome::Unknown
        } else {
            Outcome::Written(self.apply(&write))
        };
        Operation::Write { id, write, outcome }
    }

    fn apply(&mut self, write: &Write) -> Written {
        let (before, version) = (self.items.clone(), self.version + 1);
        let (mut failed_condition, mut effects) = (None, Vec::new());
        match write {
            Write::DeletePartition => self.items.clear(),
            Write::Transaction { conditions, actions } => {
                if conditions.iter().all(|condition| before.contains_key(&condition.key)) {
                    effects = actions.iter().map(|&action| self.act(action, version)).collect();
                } else {
                    failed_condition = Some(0);
                }
            }
        }
        self.version += u64::from(
            self.items != before
                || effects.iter().any(|it| matches!(it, Effect::Deleted { .. }))
                || *write == Write::DeletePartition,
        );
        Written { version: self.version, failed_condition, effects }
    }

    fn act(&mut self, action: Action, version: u64) -> Effect {
        match action {
            Action::Get(key) => Effect::Got(self.items.get(&key).copied()),
            Action::Delete(key) => Effect::Deleted { existed: self.items.remove(&key).is_some() },
            Action::Put(key, value) => {
                self.items.insert(key, Item { value, version });
                Effect::Put
            }
            Action::Add(key, delta) => {
                let sum = match self.items.get(&key) {
                    Some(Item { value: Value::Integer(old), .. }) => old + delta,
                    _ => delta,
                };
                self.items.insert(key, Item { value: Value::Integer(sum), version });
                Effect::Added { sum }
            }
            Action::Max(key, given) => match self.items.get(&key).map(|item| item.value) {
                Some(Value::Integer(value)) if value >= given => {
                    Effect::Max { value, raised: false }
                }
                _ => {
                    self.items.insert(key, Item { value: Value::Integer(given), version });
                    Effect::Max { value: given, raised: true }
                }
            },
            Action::DeleteRange { start, end, limit } => {
                let count =
                    self.items.extract_if(start..end, |_, _| true).take(limit as usize).count();
                let more = self.items.range(start..end).next().is_some();
                Effect::DeletedRange { count: count as u32, more }
            }
        }
    }
}

#[test]
fn honest_histories_pass_however_many_outcomes_are_unknown() {
    let mut doubtful_versions = 0;
    for seed in 0..3000 {
        let unknown_share = [0.0, 0.02, 0.1, 0.5][seed as usize % 4];
        let verdict = check(Honest::history(seed, 200, unknown_share), &Rules::default());
        assert!(verdict.passed(), "{verdict:#?}");
        doubtful_versions += verdict.doubtful_versions;
    }
    assert!(doubtful_versions > 0);
}

#[test]
fn porcupine_agrees_about_honest_histories() {
    let sampling = Sampling {
        one_in: 1,
        operations_max: 99,
        unknown_max: 8,
        patience: Duration::from_secs(60),
    };
    let rules = Rules { sampling: Some(sampling), ..Rules::default() };
    let verdict = check((0..200).flat_map(|seed| Honest::history(seed, 60, 0.05)), &rules);
    assert!(verdict.passed(), "{verdict:#?}");
    assert_eq!(verdict.porcupine_partitions, 200);
}

#[test]
fn one_value_that_nobody_wrote_is_always_found() {
    for seed in 0..1000 {
        let mut history = Honest::history(seed, 200, [0.0, 0.3][seed as usize % 2]);
        let items = history.iter_mut().filter_map(|record| match &mut record.operation {
            Operation::Get { item, .. } => item.as_mut(),
            _ => None,
        });
        let item = items.choose(&mut StdRng::seed_from_u64(seed)).expect("some get finds its key");
        item.value = Value::Hash(u64::MAX);
        assert!(!check(history, &Rules::default()).passed(), "seed {seed}");
    }
}

#[test]
fn an_archive_gives_the_same_verdict_as_memory() {
    let folder = tempfile::tempdir().unwrap();
    let archive = Archive::create(folder.path(), 3).unwrap();
    let history: Vec<_> = (0..10).flat_map(|seed| Honest::history(seed, 3000, 0.01)).collect();
    let mut recorders = [archive.recorder(), archive.recorder()];
    for (index, record) in history.iter().enumerate() {
        recorders[index % 2].record(record).unwrap();
    }
    for recorder in &mut recorders {
        recorder.flush().unwrap();
    }
    let rules = Rules::default();
    assert_eq!(archive.check(&[0, 1, 2], &rules).unwrap(), check(history, &rules));
}
