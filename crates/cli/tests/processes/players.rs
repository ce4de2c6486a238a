//! Load on many partitions, whose every request and answer is recorded and then checked.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use edgeward_client::{Client, Partition};
use futures_util::future::join_all;
use tokio::task::JoinHandle;

use crate::history::History;

const PLAYERS: usize = 8;
const KEYS: u8 = 3;
const PAUSE: Duration = Duration::from_millis(10);

/// A request that fails fails the test.
pub(crate) struct Players {
    game: Arc<Game>,
    tasks: Vec<JoinHandle<()>>,
}

/// What the players share.
pub(crate) struct Game {
    partitions: Vec<Partition>,
    history: Arc<History>,
    stop: AtomicBool,
}

impl Players {
    /// Writes once to `each` partitions of each keyspace. The load then leaves a quarter of them
    /// alone, since a quiet partition must not be left behind either.
    pub(crate) async fn start(client: &Client, keyspaces: &[&str], each: usize) -> Self {
        let named =
            |number| keyspaces.iter().map(move |it| client.partition(*it, format!("p{number}")));
        let (partitions, history): (Vec<_>, _) =
            ((0..each).flat_map(named).collect(), History::new());
        join_all(partitions.iter().zip(0..).map(|(it, at)| history.put(at, it, &[0]))).await;
        let game = Arc::new(Game { partitions, history, stop: AtomicBool::new(false) });
        let tasks = (0..PLAYERS).map(|_| tokio::spawn(game.clone().play())).collect();
        Self { game, tasks }
    }

    /// Stops the load, and returns what must still be read back.
    pub(crate) async fn stop(self) -> Arc<Game> {
        self.game.stop.store(true, Relaxed);
        for task in self.tasks {
            task.await.unwrap();
        }
        self.game
    }
}

impl Game {
    /// Reads every partition back through `client`, and checks all that was seen.
    pub(crate) async fn check(&self, client: &Client) {
        let read_back = async |(partition, at): (&Partition, u32)| {
            let partition = client.partition(partition.keyspace(), partition.name().clone());
            self.history.read_back(at, &partition).await;
        };
        join_all(self.partitions.iter().zip(0..).map(read_back)).await;
        self.history.judge(self.partitions.len());
    }

    async fn play(self: Arc<Self>) {
        loop {
            let at = rand::random_range(0..self.partitions.len() * 3 / 4);
            let (partition, key) = (&self.partitions[at], [rand::random_range(0..KEYS)]);
            if rand::random() {
                self.history.put(at as u32, partition, &key).await;
            } else {
                self.history.get(at as u32, partition, &key).await;
            }
            tokio::time::sleep(PAUSE).await;
            if self.stop.load(Relaxed) {
                return;
            }
        }
    }
}
