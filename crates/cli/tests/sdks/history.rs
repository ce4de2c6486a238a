//! Reads, writes, moves and watches a few partitions through one SDK, and checks what it said.

use std::cmp::Reverse;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use edgeward_history::{
    Action, Change, Compare, Condition, Delivery, Effect, Inventory, Item, Key, Operation, Outcome,
    Record, Rules, Sampling, Scan, Test, Value, Write, Written, check,
};
use edgeward_lab::sdks::{self, Answer, Driver, Fate, Order, Step, StepKind, Task, UNDECIDED};
use edgeward_link::now_us;
use futures_util::future::join_all;
use rand::prelude::*;
use tokio::sync::mpsc::UnboundedReceiver;
use tokio::sync::watch;
use tokio::time::sleep;

use crate::{CLIENT_SITES, Storm};

const PARTITIONS: u32 = 4;
const PLAYERS_PER_PARTITION: u32 = 3;
const INVENTORY: Inventory = Inventory { keys: 0..3, total: 60 };
const COUNTER: Key = 3;
const REGISTERS: std::ops::Range<Key> = 4..10;
/// The shortest often end with an attempt under way, and the longest outlast any fault.
const TIMEOUTS_MS: [u64; 4] = [8, 100, 400, 3000];
const PATIENT_MS: u64 = 3000;

pub(crate) struct History {
    sdk: Arc<Driver>,
    records: Mutex<Vec<Record>>,
    /// The writes that were left with an unknown outcome.
    unsettled: Mutex<Vec<Unsettled>>,
    /// Numbers the writes, and the values that they put.
    serial: AtomicU64,
}

struct Unsettled {
    partition: u32,
    serial: u64,
    write: Write,
    id: String,
}

/// A watch that has begun, and how far it has come.
type Watch = (UnboundedReceiver<Answer>, u64);

impl History {
    /// Stocks the partitions.
    pub(crate) async fn begin(sdk: Arc<Driver>) -> Self {
        let (records, unsettled, serial) = Default::default();
        let history = Self { sdk, records, unsettled, serial };
        let each = Value::Integer(INVENTORY.total / INVENTORY.keys.len() as i64);
        let actions = INVENTORY.keys.map(|key| Action::Put(key, each)).collect();
        let stock = Write::Transaction { conditions: Vec::new(), actions };
        join_all((0..PARTITIONS).map(|partition| history.insist(partition, &stock))).await;
        history
    }

    /// Plays until the storm is over, reads everything back, and judges the record.
    pub(crate) async fn run(self, storm: &Storm) {
        join_all((0..PARTITIONS).map(|partition| self.run_partition(partition, storm))).await;
        let retries = self.sdk.ask(self.order(0, 0, PATIENT_MS, Task::Retries)).await.count;
        let sampling = Some(Sampling {
            one_in: 1,
            operations_max: usize::MAX,
            unknown_max: usize::MAX,
            patience: crate::PATIENCE / 4,
        });
        let rules =
            Rules { read_back: true, inventory: Some(INVENTORY), sampling, ..Rules::default() };
        let mut records = self.records.into_inner().expect("no holder panics");
        narrow_writes(&mut records);
        let verdict = tokio::task::block_in_place(|| check(records, &rules));
        println!("{}: {retries} retries and hedges at one site, {verdict:?}", self.sdk.name());
        assert!(verdict.passed(), "{}: {:#?}", self.sdk.name(), verdict.examples);
        assert_eq!(verdict.porcupine_partitions, u64::from(PARTITIONS), "a search did not end");
        assert!(retries > 0, "the faults never made {} try again", self.sdk.name());
    }

    async fn run_partition(&self, partition: u32, storm: &Storm) {
        let watches = join_all([0, 1].map(|site| self.open_watch(partition, site))).await;
        let (goal, last_version) = watch::channel(u64::MAX);
        let watchers =
            watches.into_iter().map(|it| self.follow(partition, it, last_version.clone()));
        let players = (0..PLAYERS_PER_PARTITION).map(|player| self.play(partition, player, storm));
        let work = async {
            tokio::join!(join_all(players), self.wander(partition, storm));
            goal.send_replace(
                self.insist(partition, &Write::single(Action::Add(COUNTER, 1))).await,
            );
        };
        tokio::join!(work, join_all(watchers));
        self.read_back(partition).await;
    }

    /// Scans it all, and settles every unknown outcome, since each can double Porcupine's search.
    /// A write that is still not applied after the last scan must not show anywhere.
    async fn read_back(&self, partition: u32) {
        let is_here = |it: &mut Unsettled| it.partition == partition;
        let mut open: Vec<_> =
            self.unsettled.lock().expect("no holder panics").extract_if(.., is_here).collect();
        loop {
            while !self.scan(partition, 0, 0, 100).await {}
            let mut found = join_all(open.iter().map(|it| self.look_up(it))).await.into_iter();
            let before = open.len();
            open.retain(|_| !found.next().expect("there is an answer for each"));
            if open.len() == before {
                break;
            }
        }
        for record in self.records.lock().expect("no holder panics").iter_mut() {
            if let Operation::Write { id, outcome, .. } = &mut record.operation
                && open.iter().any(|it| it.serial == *id)
            {
                *outcome = Outcome::Refused;
            }
        }
    }

    /// False only if the partition says that it has not had the write. In a long run its result
    /// may have expired, and it then stays unknown.
    async fn look_up(&self, Unsettled { partition, serial, write, id }: &Unsettled) -> bool {
        loop {
            let order = self.order(*partition, 0, PATIENT_MS, Task::Outcome { id: id.clone() });
            match self.attempt(*partition, *serial, write, order).await.failure {
                None => return true,
                Some(failure) if failure.message.contains(UNDECIDED) => return false,
                Some(failure) if failure.fate == Fate::Retry => {
                    sleep(Duration::from_millis(100)).await;
                }
                Some(_) => return true,
            }
        }
    }

    async fn play(&self, partition: u32, player: u32, storm: &Storm) {
        let (mut rng, site) =
            (storm.rng((self.sdk.name(), partition, player)), player as usize % 2);
        while storm.rages() {
            let key = rng.random_range(0..REGISTERS.end);
            match rng.random_range(0..10) {
                0 | 1 => self.get(partition, site, key).await,
                2 => drop(self.scan(partition, site, key / 2, 5).await),
                _ => self.write(partition, site, &mut rng).await,
            }
            sleep(Duration::from_millis(rng.random_range(0..20))).await;
        }
    }

    async fn wander(&self, partition: u32, storm: &Storm) {
        let mut rng = storm.rng((self.sdk.name(), partition));
        while storm.rages() {
            sleep(Duration::from_millis(rng.random_range(200..1500))).await;
            let task = Task::Move { new_site: crate::any_site(&mut rng) };
            self.sdk.ask(self.order(partition, 0, PATIENT_MS, task)).await;
        }
    }

    /// After an unknown outcome a player may repeat the write from the other site, or ask about it.
    async fn write(&self, partition: u32, site: usize, rng: &mut StdRng) {
        let serial = self.serial.fetch_add(1, Ordering::Relaxed);
        let (write, timeout_ms) =
            (draw(rng, serial), *TIMEOUTS_MS.choose(rng).expect("it has some"));
        let order = self.order(partition, site, timeout_ms, task(&write, None));
        let failure = self.attempt(partition, serial, &write, order).await.failure;
        let Some(id) = failure.filter(|it| it.fate == Fate::Unknown).map(|it| it.request_id) else {
            return;
        };
        assert!(!id.is_empty(), "{} did not name a write with an unknown outcome", self.sdk.name());
        let sequel = match rng.random_range(0..4) {
            0 => None,
            1 => Some(Task::Outcome { id: id.clone() }),
            _ => Some(task(&write, Some(id.clone()))),
        };
        if let Some(sequel) = sequel {
            let order = self.order(partition, 1 - site, PATIENT_MS, sequel);
            if self.attempt(partition, serial, &write, order).await.failure.is_none() {
                return;
            }
        }
        let unsettled = Unsettled { partition, serial, write, id };
        self.unsettled.lock().expect("no holder panics").push(unsettled);
    }

    /// Repeats a write until it is acknowledged, and gives its version.
    async fn insist(&self, partition: u32, write: &Write) -> u64 {
        let id = Some(edgeward_client::RequestId::generate().to_string());
        let order = self.order(partition, partition as usize / 2 % 2, PATIENT_MS, task(write, id));
        let serial = self.serial.fetch_add(1, Ordering::Relaxed);
        loop {
            let answer = self.attempt(partition, serial, write, order.clone()).await;
            let Some(failure) = answer.failure else { return answer.version };
            assert!(failure.fate != Fate::Refused, "{}", failure.message);
        }
    }

    async fn attempt(&self, partition: u32, id: u64, write: &Write, order: Order) -> Answer {
        let (invoked_us, is_question) = (now_us(), matches!(order.task, Task::Outcome { .. }));
        let answer = self.sdk.ask(order).await;
        let outcome = match &answer.failure {
            None => Outcome::Written(written(write, &answer)),
            Some(_) if is_question => return answer,
            Some(failure) if failure.fate == Fate::Unknown => Outcome::Unknown,
            Some(_) => Outcome::Refused,
        };
        self.record(partition, invoked_us, Operation::Write { id, write: write.clone(), outcome });
        answer
    }

    async fn get(&self, partition: u32, site: usize, key: Key) {
        let (invoked_us, task) = (now_us(), Task::Get { key: name(key) });
        let answer = self.sdk.ask(self.order(partition, site, PATIENT_MS, task)).await;
        if answer.failure.is_none() {
            let item = answer.results[0].found.then(|| item(&answer.results[0].item));
            self.record(
                partition,
                invoked_us,
                Operation::Get { key, version: answer.version, item },
            );
        }
    }

    async fn scan(&self, partition: u32, site: usize, start: Key, page_length: u32) -> bool {
        let (invoked_us, task) = (now_us(), Task::Scan { key: name(start), page_length });
        let answer = self.sdk.ask(self.order(partition, site, PATIENT_MS, task)).await;
        if answer.failure.is_none() {
            let keys = start..answer.next.as_deref().map_or(Key::MAX, number);
            let items = answer.items.iter().map(|it| (number(&it.key), item(it))).collect();
            let scan = Scan { keys, version: answer.version, items };
            self.record(partition, invoked_us, Operation::Scan(scan));
        }
        answer.failure.is_none()
    }

    async fn open_watch(&self, partition: u32, site: usize) -> Watch {
        let mut updates = self.sdk.order(self.order(partition, site, u32::MAX.into(), Task::Watch));
        let first = updates.recv().await.expect("a watch begins with a mark");
        assert!(first.failure.is_none() && first.changes.is_empty(), "{first:?}");
        (updates, first.version)
    }

    /// One watch must get through every fault by itself, and up to the last write.
    async fn follow(&self, partition: u32, watch: Watch, mut goal: watch::Receiver<u64>) {
        let (mut updates, mut after) = watch;
        loop {
            let update = tokio::select! {
                _ = goal.wait_for(|goal| after >= *goal) => return,
                update = updates.recv() => update.expect("a watch says why it ends"),
            };
            assert!(update.failure.is_none(), "a watch of {} ended: {update:?}", self.sdk.name());
            let (through, changes) = (update.version, update.changes.iter().map(change).collect());
            let delivery = Delivery { keys: 0..Key::MAX, after, through, changes };
            self.record(partition, 0, Operation::Delivery(delivery));
            after = through;
        }
    }

    fn order(&self, partition: u32, site: usize, timeout_ms: u64, task: Task) -> Order {
        let keyspace = ["local", "regional"][partition as usize % 2];
        let at = (keyspace.into(), format!("{}-{partition}", self.sdk.name()));
        Order::new(CLIENT_SITES[site], at, timeout_ms, task)
    }

    fn record(&self, partition: u32, invoked_us: u64, operation: Operation) {
        let record = Record { partition, clock: 0, invoked_us, returned_us: now_us(), operation };
        self.records.lock().expect("no holder panics").push(record);
    }
}

/// Ends each write when the first later version was answered, by when it must have applied. That
/// only leaves fewer legal orders, and spares the search the writes that were answered late.
fn narrow_writes(records: &mut [Record]) {
    let version = |record: &Record| match &record.operation {
        Operation::Write { outcome: Outcome::Written(written), .. } => Some(written.version),
        _ => None,
    };
    records.sort_by_key(|record| Reverse((record.partition, version(record))));
    for partition in records.chunk_by_mut(|a, b| a.partition == b.partition) {
        let mut later_us = u64::MAX;
        for group in partition.chunk_by_mut(|a, b| version(a) == version(b)) {
            let until_us = later_us;
            for record in group.iter_mut().filter(|record| version(record).is_some()) {
                record.returned_us = record.returned_us.min(until_us);
                later_us = later_us.min(record.returned_us);
            }
        }
    }
}

/// Mostly additions, since those show at once if they are applied twice.
fn draw(rng: &mut StdRng, serial: u64) -> Write {
    let (register, amount) = (rng.random_range(REGISTERS), rng.random_range(1..15));
    let [from, to] = [(); 2].map(|()| rng.random_range(INVENTORY.keys));
    match rng.random_range(0..10) {
        0 => Write::single(Action::Delete(register)),
        1 | 2 => Write::single(Action::Put(register, Value::Integer(serial as i64))),
        3..6 => Write::single(Action::Add(COUNTER, amount)),
        _ => Write::Transaction {
            conditions: vec![Condition {
                key: from,
                test: Test::Integer(Compare::GreaterOrEqual, amount),
            }],
            actions: vec![
                Action::Add(from, -amount),
                Action::Add(to, amount),
                Action::Get(register),
            ],
        },
    }
}

fn task(write: &Write, id: Option<String>) -> Task {
    let Write::Transaction { conditions, actions } = write else { unreachable!("it is not drawn") };
    let step = |kind, key, number| Step::new(kind, name(key), number);
    let at_least = conditions.first().map(|condition| match condition.test {
        Test::Integer(Compare::GreaterOrEqual, least) => step(StepKind::Get, condition.key, least),
        _ => unreachable!("it is not drawn"),
    });
    let steps = actions.iter().map(|action| match *action {
        Action::Put(key, Value::Integer(value)) => step(StepKind::Put, key, value),
        Action::Put(..) | Action::Max(..) | Action::DeleteRange { .. } => {
            unreachable!("it is not drawn")
        }
        Action::Delete(key) => step(StepKind::Delete, key, 0),
        Action::Add(key, delta) => step(StepKind::Add, key, delta),
        Action::Get(key) => step(StepKind::Get, key, 0),
    });
    Task::Write { id, at_least, steps: steps.collect() }
}

fn written(write: &Write, answer: &Answer) -> Written {
    let Write::Transaction { actions, .. } = write else { unreachable!("it is not drawn") };
    let effects = actions.iter().zip(&answer.results).map(|(action, result)| match action {
        Action::Put(..) => Effect::Put,
        Action::Delete(_) => Effect::Deleted { existed: result.found },
        Action::Add(..) => Effect::Added { sum: result.sum },
        Action::Get(_) => Effect::Got(result.found.then(|| item(&result.item))),
        Action::Max(..) | Action::DeleteRange { .. } => unreachable!("it is not drawn"),
    });
    let (version, failed_condition) = (answer.version, answer.failed_condition);
    Written { version, failed_condition, effects: effects.collect() }
}

fn change(change: &sdks::Change) -> Change {
    let edit = |(key, value): &(String, Option<String>)| {
        (number(key), value.as_ref().map(|value| Value::of(value.as_bytes())))
    };
    Change::Edits { version: change.version, edits: change.edits.iter().map(edit).collect() }
}

fn item(item: &sdks::Item) -> Item {
    Item { value: Value::of(item.value.as_bytes()), version: item.version }
}

fn name(key: Key) -> String {
    format!("{key:03}")
}

fn number(name: &str) -> Key {
    name.parse().expect("only numbers are written")
}
