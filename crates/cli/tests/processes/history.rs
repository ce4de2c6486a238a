//! Makes requests, records what was sent and what came back, and has that record checked.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};
use std::time::Instant;

use edgeward_client::api::WriteResponse;
use edgeward_client::{Error, Fate, Partition, Transaction};
use edgeward_history::{Action, Key, Operation, Outcome, Record, Rules, Scan, Value, Write, check};
use edgeward_lab::{recorded_item, recorded_write};

/// Each call takes a partition, and the number by which the record knows it. A key is known by its
/// first byte. A read that fails, or a write that is refused, fails the test.
pub(crate) struct History {
    began: Instant,
    ids: AtomicU64,
    records: Mutex<Vec<Record>>,
}

impl History {
    pub(crate) fn new() -> Arc<Self> {
        Arc::new(Self { began: Instant::now(), ids: AtomicU64::new(0), records: Mutex::default() })
    }

    /// Puts a value that no other write puts. Even an unknown outcome fails the test.
    pub(crate) async fn put(&self, number: u32, partition: &Partition, key: &[u8]) {
        let (id, invoked_us) = self.begin_write();
        let response = partition.put(key.to_vec(), id.to_string()).await.unwrap();
        let write = Write::single(Action::Put(key[0].into(), Value::Integer(id as i64)));
        self.wrote(number, (id, invoked_us), write, Ok(response));
    }

    pub(crate) async fn add(&self, number: u32, partition: &Partition, key: &[u8]) {
        let begun = self.begin_write();
        let result = partition.transact(Transaction::new().add(key.to_vec(), 1)).await;
        self.wrote(number, begun, Write::single(Action::Add(key[0].into(), 1)), result);
    }

    pub(crate) async fn delete(&self, number: u32, partition: &Partition) {
        let begun = self.begin_write();
        self.wrote(number, begun, Write::DeletePartition, partition.delete_partition().await);
    }

    pub(crate) async fn get(&self, number: u32, partition: &Partition, key: &[u8]) {
        let invoked_us = self.now_us();
        let found = partition.get(key.to_vec()).await.unwrap();
        let (version, item) = (found.version, found.item.as_ref().map(recorded_item));
        self.record(number, invoked_us, Operation::Get { key: key[0].into(), version, item });
    }

    pub(crate) async fn read_back(&self, number: u32, partition: &Partition) {
        let invoked_us = self.now_us();
        let page = partition.scan("").await.unwrap();
        let items = page.items.iter().map(|it| (it.key[0].into(), recorded_item(it))).collect();
        let scan = Scan { keys: 0..Key::MAX, version: page.version, items };
        self.record(number, invoked_us, Operation::Scan(scan));
    }

    /// Reads the partitions back one by one, and judges the record.
    pub(crate) async fn check(&self, partitions: &[Partition]) {
        for (partition, number) in partitions.iter().zip(0..) {
            self.read_back(number, partition).await;
        }
        self.judge(partitions.len());
    }

    /// Panics at any violation. Each of the `partitions` must have been read back.
    pub(crate) fn judge(&self, partitions: usize) {
        let records = std::mem::take(&mut *self.records.lock().unwrap());
        let verdict = check(records, &Rules { read_back: true, ..Rules::default() });
        assert!(verdict.passed(), "{verdict:#?}");
        assert!(verdict.operations > 2 * partitions as u64, "there was no load");
    }

    /// Returns the write's number, and the time.
    fn begin_write(&self) -> (u64, u64) {
        (self.ids.fetch_add(1, Relaxed), self.now_us())
    }

    fn wrote(
        &self,
        number: u32,
        (id, invoked_us): (u64, u64),
        write: Write,
        result: Result<WriteResponse, Error>,
    ) {
        let outcome = match result {
            Ok(response) => Outcome::Written(recorded_write(&response)),
            Err(error) if error.fate() == Fate::Unknown => Outcome::Unknown,
            Err(error) => panic!("a write was refused: {error}"),
        };
        self.record(number, invoked_us, Operation::Write { id, write, outcome });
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
