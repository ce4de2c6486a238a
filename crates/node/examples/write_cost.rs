//! Prints what a put costs the cores of three nodes, frames' encoding included, with no socket or disk.
//!
//! `cargo run --release -p edgeward-node --example write_cost -- [PARTITIONS [TURNS [PUTS_A_TURN [THREADS]]]]`
//!
//! With any threads, each turn is a wave, and the time is that which the node's thread takes.
//! Every run does the same work, so on a busy machine run two builds side by side.

#![allow(clippy::disallowed_types, clippy::disallowed_methods, reason = "it times the core")]

use std::collections::VecDeque;
use std::iter::from_fn;
use std::sync::Arc;
use std::time::Duration;

use edgeward_node::{
    Address, Client, Crew, Frame, Instant, Job, Node, Now, Operation, Request, Settings, Ticket,
};
use edgeward_storage::simulated::Drive;
use edgeward_storage::{Disk, Lsn, Reader, Save, Saver};
use edgeward_store::{Action, Body, RequestId, Transaction, Write};
use edgeward_topology::{NodeId, Topology, TopologyFile};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rayon::prelude::*;

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

const NODES: usize = 3;
const KEYS: usize = 26;
/// A turn is a millisecond.
const LINK_TURNS: u64 = 2;

struct Machine {
    node: Node,
    saver: Saver,
    reader: Arc<dyn Reader>,
    syncing: Option<Lsn>,
    arriving: VecDeque<(u64, Vec<u8>)>,
}

struct World {
    machines: Vec<Machine>,
    addresses: Vec<Address>,
    rng: SmallRng,
    turn: u64,
    /// `None` while it warms up.
    spent: Option<Duration>,
    asked: u64,
    answered: u64,
    frame_bytes: u64,
}

struct Threads;

impl Crew for Threads {
    fn least_calls(&self) -> usize {
        1
    }

    fn run(&self, jobs: Vec<Job>) {
        jobs.into_par_iter().with_max_len(1).for_each(|job| job());
    }
}

fn now(turn: u64) -> Now {
    Now { instant: Instant(1000 * turn), unix_ms: 1_800_000_000_000 + turn }
}

#[inline(never)]
fn measured(work: &mut dyn FnMut()) -> Duration {
    let start = std::time::Instant::now();
    work();
    start.elapsed()
}

impl Machine {
    fn new(id: u16, topology: &Topology) -> Self {
        let (drive, cluster) = (Drive::new(0), topology.cluster_id());
        drive.found(cluster, id).expect("it is empty");
        let Disk { saver, recovered, .. } = drive.open(cluster, id, 1).expect("it is new");
        let settings = Settings { cache_bytes: 4 << 30, ..Settings::new(NodeId(id)) };
        let (reader, save) = (recovered.reader.clone(), |_| Ok(()));
        let node = Node::start(settings, topology.clone(), recovered, save, id.into(), now(0));
        let (node, arriving) = (node.expect("it is new"), VecDeque::new());
        Self { node, saver, reader, syncing: None, arriving }
    }
}

impl World {
    fn put(&mut self, partition: usize, key: usize) -> (Ticket, Request) {
        let (key, value) = (format!("key-{key:08x}").into(), vec![7; 200].into());
        let actions = vec![Action::Put { key, value, ttl_ms: None }];
        let write = Write::Transaction(Transaction { conditions: Vec::new(), actions });
        self.asked += 1;
        let id = RequestId::new(now(self.turn).unix_ms, self.asked.into());
        let operation = Operation::Write { id, body: Body::encode(&write).expect("it is small") };
        let (address, origin) =
            (self.addresses[partition].clone(), NodeId((partition % NODES) as u16));
        (Ticket(self.asked), Request { address, origin, player: None, timeout_ms: 5000, operation })
    }

    /// Gives each node a turn, with `count` puts to the partitions and keys that `choose` gives.
    fn step(&mut self, count: usize, choose: impl Fn(&mut SmallRng, usize) -> (usize, usize)) {
        self.turn += 1;
        for at in 0..NODES {
            let mut put = |number| {
                let (partition, key) = choose(&mut self.rng, number);
                self.put((partition * NODES + at) % self.addresses.len(), key)
            };
            let mut requests = (0..count).map(&mut put).collect();
            match self.spent {
                Some(spent) => {
                    let mut work = || self.give_turn(at, std::mem::take(&mut requests));
                    self.spent = Some(spent + measured(&mut work));
                }
                None => self.give_turn(at, requests),
            }
            let Machine { node, saver, reader, .. } = &mut self.machines[at];
            if let Some(save) = node.poll_save() {
                node.handle_saved(now(self.turn), save.id);
                // There is no log to cut.
                saver.save(Save { covers: None, ..save }).expect("the drive is sound");
            }
            while let Some(read) = node.poll_page_read() {
                node.handle_page_read(now(self.turn), read.run(&**reader));
            }
        }
    }

    fn give_turn(&mut self, at: usize, requests: Vec<(Ticket, Request)>) {
        let (now, Machine { node, syncing, arriving, .. }) =
            (now(self.turn), &mut self.machines[at]);
        syncing.inspect(|last| node.handle_synced(now, *last));
        while let Some((_, bytes)) = arriving.pop_front_if(|(due, _)| *due <= self.turn) {
            node.handle_frame(now, Frame::decode(&bytes).expect("it was just encoded"));
        }
        node.handle_requests(now, Client::LOCAL, requests);
        node.flush(now, &mut || now.instant);
        *syncing = node.poll_batch().map(|batch| batch.last());
        from_fn(|| node.poll_event()).for_each(drop);
        while let Some((_, response, _)) = node.poll_response() {
            response.result.expect("nothing fails");
            self.answered += 1;
        }
        while let Some((to, _, frame)) = self.machines[at].node.poll_frame() {
            let mut bytes = Vec::with_capacity(128 << 10);
            frame.encode(&mut bytes);
            self.frame_bytes += bytes.len() as u64;
            self.machines[to.index()].arriving.push_back((self.turn + LINK_TURNS, bytes));
        }
    }
}

fn main() {
    let mut arguments = std::env::args().skip(1).map(|it| it.parse().expect("a number"));
    let [partitions, turns, count, threads] =
        [10_000, 4000, 100, 0].map(|it| arguments.next().unwrap_or(it));
    let each: usize = partitions / NODES;
    let file = TopologyFile::grid([1, NODES, 1], |_, _| 4, |_| Default::default());
    let topology = Topology::new(file).expect("a grid is valid");
    let name = |number| Address::new("local".into(), format!("area-{number}").into());
    let mut world = World {
        machines: (0..NODES as u16).map(|id| Machine::new(id, &topology)).collect(),
        addresses: (0..each * NODES).map(name).collect(),
        rng: SmallRng::seed_from_u64(0),
        turn: 0,
        spent: None,
        asked: 0,
        answered: 0,
        frame_bytes: 0,
    };
    (0..3000).for_each(|_| world.step(0, |_, _| (0, 0)));
    (0..each).for_each(|partition| world.step(1, |_, _| (partition, 0)));
    (0..each).for_each(|partition| world.step(KEYS, |_, key| (partition, key)));
    if threads > 0 {
        let pool = rayon::ThreadPoolBuilder::new().num_threads(threads).use_current_thread();
        pool.build_global().expect("it is the first");
        world.machines.iter_mut().for_each(|it| it.node.set_crew(Some(Arc::new(Threads))));
    }
    (world.spent, world.answered, world.frame_bytes) = (Some(Duration::ZERO), 0, 0);
    let any = |rng: &mut SmallRng, _| (rng.random_range(0..each), rng.random_range(0..KEYS));
    (0..turns).for_each(|_| world.step(count, any));
    let (puts, spent) = (world.answered, world.spent.unwrap_or_default());
    let (each_ns, bytes) = (spent.as_nanos() / u128::from(puts), world.frame_bytes / puts);
    println!("{puts} puts, each of {each_ns} ns and {bytes} bytes of frames");
}
