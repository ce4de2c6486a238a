//! Writers that remember what was acknowledged, and the check that all of it is still there.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};

use edgeward_client::{Client, Partition, Transaction};
use tokio::task::JoinHandle;

use crate::support::until;

const WRITERS: usize = 16;
const VALUE_BYTES: usize = 1000;

/// Each writer has a partition. Each write adds a key of its own, and one to a counter.
pub(crate) struct Load {
    writers: Vec<(Partition, Arc<AtomicU64>, JoinHandle<()>)>,
    stop: Arc<AtomicBool>,
}

impl Load {
    pub(crate) fn start(client: &Client, keyspace: &str) -> Self {
        let stop = Arc::new(AtomicBool::new(false));
        let start = |writer| {
            let partition = client.partition(keyspace, format!("writer-{writer}"));
            let acknowledged = Arc::new(AtomicU64::new(0));
            let task = tokio::spawn(write(partition.clone(), acknowledged.clone(), stop.clone()));
            (partition, acknowledged, task)
        };
        Self { writers: (0..WRITERS).map(start).collect(), stop }
    }

    /// Waits until every writer has had this many more writes acknowledged.
    pub(crate) fn advance(&self, writes: u64) {
        let goals: Vec<_> =
            self.writers.iter().map(|(_, done, _)| done.load(Relaxed) + writes).collect();
        for ((_, acknowledged, task), goal) in self.writers.iter().zip(goals) {
            until("more writes", || acknowledged.load(Relaxed) >= goal || task.is_finished());
            assert!(!task.is_finished(), "a write failed");
        }
    }

    /// Checks that no write failed, that none is missing, and that none was applied twice.
    pub(crate) async fn finish(self) {
        self.stop.store(true, Relaxed);
        for (partition, acknowledged, task) in self.writers {
            task.await.unwrap();
            let acknowledged = acknowledged.load(Relaxed);
            let count = partition.get("count").await.unwrap().item.unwrap().value;
            assert_eq!(count, acknowledged.to_string());
            let (mut items, mut next) = (Vec::new(), Some(key(0).into()));
            while let Some(start) = next {
                let page = partition.scan("key-").start(start).await.unwrap();
                items.extend(page.items);
                next = page.next;
            }
            assert_eq!(items.len() as u64, acknowledged);
            for (item, number) in items.iter().zip(0..) {
                assert!(item.key == key(number) && item.value == value(number));
            }
        }
    }
}

async fn write(partition: Partition, acknowledged: Arc<AtomicU64>, stop: Arc<AtomicBool>) {
    for number in (0..).take_while(|_| !stop.load(Relaxed)) {
        let transaction = Transaction::new().put(key(number), value(number)).add("count", 1);
        partition.transact(transaction).await.unwrap();
        acknowledged.store(number + 1, Relaxed);
    }
}

fn key(number: u64) -> String {
    format!("key-{number:09}")
}

fn value(number: u64) -> Vec<u8> {
    number.to_le_bytes().repeat(VALUE_BYTES / 8)
}
