//! Clients that race each other on a few partitions, and record all that they see for the checker.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use edgeward_client::{Client, Partition};
use tokio::task::JoinHandle;

use crate::history::History;

/// Every partition has this one key.
pub(super) const KEY: &[u8] = b"count";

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
                    history.add(number, &it, KEY).await;
                    history.get(number, &it, KEY).await;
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
