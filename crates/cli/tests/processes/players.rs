//! Load on many partitions, whose every request and answer is recorded and then checked.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::{Duration, Instant};

use edgeward_client::{Client, Partition, api};
use edgeward_history::{
    Action, Effect, Item, Key, Operation, Outcome, Record, Rules, Scan, Value, Write, Written,
    check,
};
use futures_util::future::join_all;
use tokio::task::JoinHandle;

const PLAYERS: usize = 8;
const KEYS: Key = 3;
const PAUSE: Duration = Duration::from_millis(10);

/// A request that fails fails the test.
pub(crate) struct Players {
    shared: Arc<Shared>,
    tasks: Vec<JoinHandle<Vec<Record>>>,
    records: Vec<Record>,
}

struct Shared {
    partitions: Vec<Partition>,
    started: Instant,
    writes: AtomicU64,
    stop: AtomicBool,
}

impl Players {
    /// Writes once to `each` partitions of each keyspace. The load then leaves a quarter of them
    /// alone, since a quiet partition must not be left behind either.
    pub(crate) async fn start(client: &Client, keyspaces: &[&str], each: usize) -> Self {
        let named =
            |number| keyspaces.iter().map(move |it| client.partition(*it, format!("p{number}")));
        let partitions: Vec<_> = (0..each).flat_map(named).collect();
        let (writes, stop) = Default::default();
        let shared = Arc::new(Shared { partitions, started: Instant::now(), writes, stop });
        let records = join_all((0..shared.partitions.len()).map(|at| shared.put(at, 0))).await;
        let tasks = (0..PLAYERS).map(|_| tokio::spawn(shared.clone().play())).collect();
        Self { shared, tasks, records }
    }

    /// Stops the load, and returns what must still be read back.
    pub(crate) async fn stop(mut self) -> History {
        self.shared.stop.store(true, Relaxed);
        for task in self.tasks {
            self.records.extend(task.await.unwrap());
        }
        History { shared: self.shared, records: self.records }
    }
}

pub(crate) struct History {
    shared: Arc<Shared>,
    records: Vec<Record>,
}

impl History {
    /// Reads every partition back through `client`, and checks all that was seen.
    pub(crate) async fn check(mut self, client: &Client) {
        let scan = async |(at, partition): (usize, &Partition)| {
            let partition = client.partition(partition.keyspace(), partition.name().clone());
            let invoked_us = self.shared.now_us();
            let page = partition.scan("").await.unwrap();
            let items = page.items.iter().map(|it| (it.key[0].into(), item(it))).collect();
            let scan = Scan { keys: 0..Key::MAX, version: page.version, items };
            self.shared.record(at, invoked_us, Operation::Scan(scan))
        };
        let scans = join_all(self.shared.partitions.iter().enumerate().map(scan)).await;
        self.records.extend(scans);
        let verdict = check(self.records, &Rules { read_back: true, ..Rules::default() });
        assert!(verdict.passed(), "{verdict:#?}");
    }
}

impl Shared {
    async fn play(self: Arc<Self>) -> Vec<Record> {
        let mut records = Vec::new();
        while records.is_empty() || !self.stop.load(Relaxed) {
            let at = rand::random_range(0..self.partitions.len() * 3 / 4);
            let key = rand::random_range(0..KEYS);
            let is_write: bool = rand::random();
            records.push(if is_write { self.put(at, key).await } else { self.get(at, key).await });
            tokio::time::sleep(PAUSE).await;
        }
        records
    }

    async fn put(&self, at: usize, key: Key) -> Record {
        let (id, invoked_us) = (self.writes.fetch_add(1, Relaxed), self.now_us());
        let version =
            self.partitions[at].put(vec![key as u8], id.to_string()).await.unwrap().version;
        let write = Write::single(Action::Put(key, Value::Integer(id as i64)));
        let written = Written { version, failed_condition: None, effects: vec![Effect::Put] };
        self.record(
            at,
            invoked_us,
            Operation::Write { id, write, outcome: Outcome::Written(written) },
        )
    }

    async fn get(&self, at: usize, key: Key) -> Record {
        let invoked_us = self.now_us();
        let found = self.partitions[at].get(vec![key as u8]).await.unwrap();
        let (version, item) = (found.version, found.item.as_ref().map(item));
        self.record(at, invoked_us, Operation::Get { key, version, item })
    }

    fn record(&self, at: usize, invoked_us: u64, operation: Operation) -> Record {
        let returned_us = self.now_us() + 1;
        Record { partition: at as u32, clock: 0, invoked_us, returned_us, operation }
    }

    fn now_us(&self) -> u64 {
        self.started.elapsed().as_micros() as u64
    }
}

fn item(item: &api::Item) -> Item {
    Item { value: Value::of(&item.value), version: item.version }
}
