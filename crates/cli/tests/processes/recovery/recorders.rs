//! Clients that race each other on a few partitions, and record all that they see for the checker.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, Mutex};
use std::time::Instant;

use edgeward_client::api::action_result::Kind;
use edgeward_client::api::{self, WriteResponse};
use edgeward_client::{Client, Error, Fate, Partition, Transaction};
use edgeward_history::{
    Action, Effect, Item, Key, Operation, Outcome, Record, Rules, Scan, Value, Write, Written,
};
use tokio::task::JoinHandle;

/// Every partition has this one key, whose number is zero.
const KEY: &str = "count";

/// The record of what clients sent and got back.
pub(super) struct History {
    began: Instant,
    ids: AtomicU64,
    records: Mutex<Vec<Record>>,
}

/// Clients that add to and read the same counters until they are stopped.
pub(super) struct Recorders {
    history: Arc<History>,
    partitions: Vec<Partition>,
    tasks: Vec<JoinHandle<()>>,
    stop: Arc<AtomicBool>,
}

impl Recorders {
    pub(super) fn start(clients: &[Client], keyspace: &str) -> Self {
        let (history, stop) = (History::new(), Arc::new(AtomicBool::new(false)));
        let partition = |client: &Client, n| client.partition(keyspace, format!("witness-{n}"));
        let mut tasks = Vec::new();
        for (client, number) in clients.iter().flat_map(|it| (0..4).map(move |n| (it, n))) {
            let (history, stop, it) = (history.clone(), stop.clone(), partition(client, number));
            tasks.push(tokio::spawn(async move {
                while !stop.load(Relaxed) {
                    history.add(number, &it).await;
                    history.get(number, &it).await;
                }
            }));
        }
        let partitions = (0..4).map(|number| partition(&clients[0], number)).collect();
        Self { history, partitions, tasks, stop }
    }

    pub(super) async fn finish(self) {
        self.stop.store(true, Relaxed);
        for task in self.tasks {
            task.await.unwrap();
        }
        self.history.check(&self.partitions).await;
    }
}

impl History {
    pub(super) fn new() -> Arc<Self> {
        Arc::new(Self { began: Instant::now(), ids: AtomicU64::new(0), records: Mutex::default() })
    }

    pub(super) async fn add(&self, number: u32, partition: &Partition) {
        let invoked_us = self.now_us();
        let result = partition.transact(Transaction::new().add(KEY, 1)).await;
        self.wrote(number, invoked_us, Write::single(Action::Add(0, 1)), result);
    }

    pub(super) async fn delete(&self, number: u32, partition: &Partition) {
        let invoked_us = self.now_us();
        let result = partition.delete_partition().await;
        self.wrote(number, invoked_us, Write::DeletePartition, result);
    }

    pub(super) async fn get(&self, number: u32, partition: &Partition) {
        let invoked_us = self.now_us();
        let found = partition.get(KEY).await.unwrap();
        let (version, item) = (found.version, found.item.as_ref().map(item));
        self.record(number, invoked_us, Operation::Get { key: 0, version, item });
    }

    /// Reads every partition back, and panics at any violation.
    pub(super) async fn check(&self, partitions: &[Partition]) {
        for (partition, number) in partitions.iter().zip(0..) {
            let invoked_us = self.now_us();
            let page = partition.scan("").await.unwrap();
            let items = page.items.iter().map(|found| (0, item(found))).collect();
            let scan = Scan { keys: 0..Key::MAX, version: page.version, items };
            self.record(number, invoked_us, Operation::Scan(scan));
        }
        let records = std::mem::take(&mut *self.records.lock().unwrap());
        let verdict =
            edgeward_history::check(records, &Rules { read_back: true, ..Rules::default() });
        assert!(verdict.examples.is_empty(), "{:?}", verdict.examples);
        assert!(verdict.operations > 2 * partitions.len() as u64, "there was no load");
    }

    fn wrote(&self, number: u32, at_us: u64, write: Write, result: Result<WriteResponse, Error>) {
        let effect = |result: &api::ActionResult| match result.kind {
            Some(Kind::Sum(sum)) => Effect::Added { sum },
            _ => panic!("an add gave {result:?}"),
        };
        let outcome = match result {
            Ok(WriteResponse { version, failed_condition, results, .. }) => {
                let effects = results.iter().map(effect).collect();
                Outcome::Written(Written { version, failed_condition, effects })
            }
            Err(error) if error.fate() == Fate::Unknown => Outcome::Unknown,
            Err(error) => panic!("a write was refused: {error}"),
        };
        let id = self.ids.fetch_add(1, Relaxed);
        self.record(number, at_us, Operation::Write { id, write, outcome });
    }

    fn record(&self, partition: u32, invoked_us: u64, operation: Operation) {
        let returned_us = self.now_us() + 1;
        let record = Record { partition, clock: 0, invoked_us, returned_us, operation };
        self.records.lock().unwrap().push(record);
    }

    fn now_us(&self) -> u64 {
        self.began.elapsed().as_micros() as u64
    }
}

fn item(item: &api::Item) -> Item {
    Item { value: Value::of(&item.value), version: item.version }
}
