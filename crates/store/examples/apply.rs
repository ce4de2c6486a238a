//! Times `State::apply` as a replica meets it: every write goes to a random partition, which has
//! usually left the processor's caches, and all are sealed at each checkpoint.
//!
//! `cargo run --release -p edgeward-store --example apply [SCENARIO]`

#![allow(clippy::disallowed_types, reason = "a benchmark reads the clock")]

use std::hint::black_box;
use std::time::{Duration, Instant};

use bytes::Bytes;
use edgeward_store::*;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

/// The allocator that nodes use.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const WRITES: u32 = 4_000_000;
const WRITES_PER_CHECKPOINT: u32 = 1_000_000;
const BATCH: u32 = 250;

#[derive(Clone, Copy)]
struct Scenario {
    name: &'static str,
    partitions: usize,
    keys: u32,
    writes_per_ms: u64,
    /// One ID in ten comes from a client whose clock is this far behind.
    lag_ms: u64,
    watched: bool,
    /// Nobody acknowledges, which costs most.
    fed: bool,
    write: fn(Bytes, Bytes) -> Transaction,
}

const USUAL: Scenario = Scenario {
    name: "10k",
    partitions: 10_000,
    keys: 50,
    writes_per_ms: 400,
    lag_ms: 0,
    watched: false,
    fed: false,
    write: put,
};
const HOT: Scenario = Scenario { name: "hot", partitions: 1, writes_per_ms: 50, ..USUAL };
const SCENARIOS: [Scenario; 10] = [
    Scenario { name: "100", partitions: 100, ..USUAL },
    USUAL,
    Scenario { name: "100k", partitions: 100_000, ..USUAL },
    Scenario { name: "10k-watched", watched: true, ..USUAL },
    Scenario { name: "10k-fed", fed: true, ..USUAL },
    Scenario { name: "10k-transfer", write: transfer, ..USUAL },
    Scenario { name: "10k-lag", lag_ms: 30_000, ..USUAL },
    HOT,
    Scenario { name: "hot-lag", lag_ms: 30_000, ..HOT },
    Scenario { name: "hot-100MB", keys: 500_000, ..HOT },
];

fn put(key: Bytes, value: Bytes) -> Transaction {
    Transaction { conditions: vec![], actions: vec![Action::Put { key, value, ttl_ms: None }] }
}

fn transfer(key: Bytes, value: Bytes) -> Transaction {
    let conditions = vec![Condition { key: key.clone(), test: Test::Exists }];
    let pay = Action::Add { key: "gold".into(), delta: -1 };
    Transaction { conditions, actions: vec![Action::Put { key, value, ttl_ms: None }, pay] }
}

struct Bench {
    scenario: Scenario,
    random: SmallRng,
    partitions: Vec<(State, MemoryPages)>,
    writes: u64,
}

impl Bench {
    fn new(scenario: Scenario) -> Result<Self, Damage> {
        let random = SmallRng::seed_from_u64(1);
        let mut bench = Self { scenario, random, partitions: Vec::new(), writes: 0 };
        for _ in 0..scenario.partitions {
            let (mut state, mut pages) =
                (State::new(Version(0), Retention::default()), MemoryPages::default());
            for key in 0..scenario.keys {
                state.apply(&bench.command(key, put), &mut pages)?;
            }
            if scenario.watched {
                state.apply(&Command::KeepChanges { until_ms: u64::MAX }.encode(), &mut pages)?;
            }
            if scenario.fed {
                let terms = feed::Terms { revision: 1, groups: vec![1], has_old_values: false };
                let update = feed::Update { terms, ..feed::Update::default() };
                state.apply(&Command::Feed(update).encode(), &mut pages)?;
            }
            pages.save(&state.seal());
            bench.partitions.push((state, pages));
        }
        Ok(bench)
    }

    fn command(&mut self, key: u32, write: fn(Bytes, Bytes) -> Transaction) -> Bytes {
        self.writes += 1;
        let now_ms = 1_800_000_000_000 + self.writes / self.scenario.writes_per_ms;
        let lag_ms = if self.random.random_ratio(1, 10) { self.scenario.lag_ms } else { 0 };
        let issued_ms = now_ms - lag_ms - self.random.random_range(0..5);
        let id = RequestId::new(issued_ms, self.random.random());
        let write = write(format!("item/{key:08}").into(), vec![self.random.random(); 200].into());
        let body = Body::encode(&Write::Transaction(write)).expect("it is within the limits");
        Command::Write { id, body, clock: Clock::agreed(now_ms, 120_000) }.encode()
    }

    fn apply_batch(&mut self) -> Result<Duration, Damage> {
        let mut batch = Vec::new();
        for _ in 0..BATCH {
            let key = self.random.random_range(0..self.scenario.keys);
            let partition = self.random.random_range(0..self.scenario.partitions);
            batch.push((partition, self.command(key, self.scenario.write)));
        }
        let start = Instant::now();
        for (partition, command) in &batch {
            let (state, pages) = &mut self.partitions[*partition];
            assert!(matches!(black_box(state.apply(command, pages)?), Some(Ok(_))));
        }
        Ok(start.elapsed())
    }

    fn run(mut self) -> Result<(), Damage> {
        let (mut applying, mut sealing, mut saved) = (Duration::ZERO, Duration::ZERO, 0);
        for _ in 0..WRITES / WRITES_PER_CHECKPOINT {
            for _ in 0..WRITES_PER_CHECKPOINT / BATCH {
                applying += self.apply_batch()?;
            }
            for (state, pages) in &mut self.partitions {
                let start = Instant::now();
                let sealed = state.seal();
                sealing += start.elapsed();
                saved += sealed.head.len();
                saved += sealed.added.iter().map(|(_, page)| page.len()).sum::<usize>();
                pages.save(&sealed);
            }
        }
        let memory: usize = self.partitions.iter().map(|(state, _)| state.memory()).sum();
        println!(
            "{:<14}{:>9}{:>9}{:>9}{:>18}",
            self.scenario.name,
            (applying / WRITES).as_nanos(),
            (sealing / WRITES).as_nanos(),
            saved / WRITES as usize,
            memory / self.partitions.len(),
        );
        Ok(())
    }
}

fn main() -> Result<(), Damage> {
    let only = std::env::args().nth(1);
    println!("per write:     apply ns  seal ns  saved B  memory/partition");
    (SCENARIOS.into_iter())
        .filter(|scenario| only.as_deref().is_none_or(|name| name == scenario.name))
        .try_for_each(|scenario| Bench::new(scenario)?.run())
}
