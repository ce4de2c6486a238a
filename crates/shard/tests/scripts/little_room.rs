//! A replay on a disk with little room, which saves a large partition in steps.

use std::collections::BTreeMap;
use std::sync::Mutex;

use bytes::Bytes;
use edgeward_cluster::{MemoryBudget, Now};
use edgeward_paxos::{Chosen, Digest, Intents, Record, Replica, Slot, Value};
use edgeward_schema::{Descriptor, LogRecord, Position, Row, decode, encode};
use edgeward_shard::Replay;
use edgeward_storage::{Error, Lsn, Reader, Save, Table};
use edgeward_store::{
    Action, Body, Clock, Command, MemoryPages, PageId, RequestId, Sealed, State, Transaction, Write,
};
use rand::SeedableRng;
use rand::rngs::SmallRng;

use crate::script::{ME, RUN_ID, address, ballot, floor, member, starting_cluster_within};

const FREE_BYTES: usize = 4 << 20;
/// So many values of 4 kB take twice the free room.
const KEYS: usize = 2000;

type Tables = BTreeMap<(Table, Vec<u8>), Bytes>;

struct Engine(Mutex<Tables>);

impl Reader for Engine {
    fn get(&self, table: Table, key: &[u8]) -> Result<Option<Bytes>, Error> {
        Ok(self.0.lock().expect("no holder panics").get(&(table, key.to_vec())).cloned())
    }

    fn scan(
        &self,
        table: Table,
        prefix: &[u8],
        visit: &mut dyn FnMut(&[u8], Bytes),
    ) -> Result<(), Error> {
        let tables = self.0.lock().expect("no holder panics");
        tables
            .iter()
            .filter(|(at, _)| at.0 == table && at.1.starts_with(prefix))
            .for_each(|(at, it)| visit(&at.1, it.clone()));
        Ok(())
    }

    fn keys(&self, _: Table, _: &[u8]) -> Result<Vec<Vec<u8>>, Error> {
        unreachable!("no head is damaged")
    }
}

fn size(tables: &Tables) -> usize {
    tables.values().map(Bytes::len).sum()
}

fn saved_state(tables: &Tables) -> State {
    State::open(&tables[&(Table::Pages, address().id().to_bytes().to_vec())]).expect("it is sound")
}

fn page_key(page: PageId) -> (Table, Vec<u8>) {
    (Table::Pages, [address().id().to_bytes(), page.0.to_be_bytes()].concat())
}

fn has_its_pages(tables: &Tables) -> bool {
    saved_state(tables).page_ids().into_iter().all(|it| tables.contains_key(&page_key(it)))
}

/// A write that gives these keys a new value.
fn write(byte: u8, keys: impl Iterator<Item = usize>) -> Value {
    let value = Bytes::from(vec![byte; 4000]);
    let put =
        |key| Action::Put { key: format!("{key:04}").into(), value: value.clone(), ttl_ms: None };
    let transaction = Transaction { conditions: Vec::new(), actions: keys.map(put).collect() };
    let body = Body::encode(&Write::Transaction(transaction)).expect("it is within the limits");
    // It is not remembered, so applying it twice would show in the version.
    Command::Write { id: RequestId::REPEATABLE, body, clock: Clock::default() }.encode().into()
}

/// An engine with a large partition, whose state stands for one slot.
fn saved() -> Tables {
    let (id, mut state) = (address().id(), Descriptor::new(&address()).first_state());
    for first in (0..KEYS).step_by(250) {
        state
            .apply(&write(0, first..first + 250), &mut MemoryPages::default())
            .expect("it needs no stored page");
    }
    let (Sealed { head, added, .. }, ballot) = (state.seal(), ballot(1, 1));
    let first = Record::Learned(Box::new(Intents::new(floor([1, 2, ME]))));
    let mut replica = Replica::from_first_record(id, &first).expect("it has a floor");
    let (chosen, digest) = (Chosen { through: Slot(1), by: ballot }, Digest::default());
    replica.replay(&Record::Installed { ballot, chosen, digest, image: head.clone() });
    let (through, leader, spare, has_orphaned_head, is_damaged, is_wrong) = Default::default();
    let acceptor = replica.to_save();
    let row = Row {
        through,
        acceptor,
        leader,
        spare,
        has_orphaned_head,
        is_damaged,
        is_wrong,
        is_forked: false,
        debts: Vec::new(),
        has_timers: false,
    };
    let key = |table| (table, id.to_bytes().to_vec());
    let pages = added.into_iter().map(|(page, bytes)| (page_key(page), bytes));
    pages.chain([(key(Table::Rows), encode(&row)), (key(Table::Pages), head)]).collect()
}

/// Commits 40 writes all over the partition, so many in each record.
fn scattered_writes(count: u8) -> impl Iterator<Item = LogRecord> {
    (2..42).step_by(count.into()).map(move |first: u8| {
        let writes = (first..first + count)
            .map(|it| write(it, (usize::from(it) * 13 % 100..KEYS).step_by(100)));
        let (ballot, first, values) = (ballot(1, 1), Slot(first.into()), writes.collect());
        let chosen = Chosen { through: first.plus(usize::from(count) - 1), by: ballot };
        LogRecord::Paxos(address().id(), Record::Accepted { ballot, first, values, chosen })
    })
}

/// Returns the log's digest, and the engine as each save left it.
fn replay(saved: &Tables, log: &[LogRecord]) -> (Digest, Vec<Tables>) {
    replay_within(MemoryBudget::new(2 << 30), saved, log)
}

fn replay_within(memory: MemoryBudget, saved: &Tables, log: &[LogRecord]) -> (Digest, Vec<Tables>) {
    let (engine, mut steps) = (Engine(Mutex::new(saved.clone())), Vec::new());
    let mut save = |save: Save| {
        let bytes: usize = save.changes.iter().flat_map(|it| &it.2).map(Bytes::len).sum();
        assert!(bytes < FREE_BYTES, "a save of {bytes} bytes does not fit");
        let mut tables = engine.0.lock().expect("no holder panics");
        for (table, key, value) in save.changes {
            match value {
                Some(value) => tables.insert((table, key), value),
                None => tables.remove(&(table, key)),
            };
        }
        steps.push(tables.clone());
        Ok(())
    };
    let cluster = starting_cluster_within(memory, Now::default());
    let started = Replay::new(member(ME), &engine, &mut save, SmallRng::seed_from_u64(0));
    let shard = started.and_then(|(mut replay, _)| {
        replay.set_free_bytes(FREE_BYTES as u64);
        for (lsn, record) in (1..).zip(log) {
            replay.push(Lsn(lsn), decode(&encode(record))?, 0, cluster.view())?;
        }
        let found = Position { boot: 1, synced: Lsn(log.len() as u64) };
        replay.finish(found, 0, RUN_ID, cluster.view())
    });
    let mut shard = shard.expect("nothing is damaged");
    // The slots of a small row are applied only as the shard starts.
    while shard.flush(cluster.view()) {}
    while let Some(step) = shard.disk_mut().poll_save() {
        let id = step.id;
        save(step).expect("the engine takes all");
        shard.disk_mut().on_saved(id);
    }
    (shard.replica(address().id()).expect("it has a row").acceptor().log().digest(), steps)
}

#[test]
fn a_replay_that_is_cut_short_after_any_save_applies_each_write_once() {
    let log: Vec<_> = scattered_writes(5).collect();
    let (digest, steps) = replay(&saved(), &log);
    assert!(steps.len() > log.len(), "no save need have been made between the slots of a record");
    let contents = |tables: &Tables| {
        let state = saved_state(tables);
        (state.version(), state.digest())
    };
    let expected: BTreeMap<_, _> = steps.iter().map(contents).collect();
    for step in &steps {
        assert!(has_its_pages(step));
        let (again, later) = replay(step, &log);
        assert_eq!(again, digest);
        assert!(later.iter().map(contents).all(|(version, it)| expected[&version] == it));
    }
}

#[test]
fn a_replay_that_has_met_part_of_a_snapshot_keeps_that_and_still_fits_the_room() {
    let saved = saved();
    // The snapshot has this page in common with the state, until a write replaces it there.
    let (key, page) = saved.iter().max_by_key(|(_, page)| page.len()).unwrap();
    let arrived = LogRecord::Page(address().id(), page.clone());
    let log: Vec<_> = [arrived].into_iter().chain(scattered_writes(5)).collect();
    let steps = replay(&saved, &log).1;
    let grown = steps.iter().map(size).max().unwrap().saturating_sub(size(&saved));
    assert!(grown < FREE_BYTES / 2, "the engine grew by {grown} bytes");
    assert!(steps.iter().all(|it| has_its_pages(it) && it.contains_key(key)));
    let pages = saved_state(steps.last().unwrap()).page_ids();
    assert!(!pages.contains(&PageId::of(page)), "no write replaced the page");
}

/// One record commits more than the write backlog has room for in steps. The rest would be one save, which may not fit.
#[test]
fn a_replay_that_leaves_too_much_for_one_save_gets_further_with_each_start() {
    let log: Vec<_> = scattered_writes(40).collect();
    let (digest, all) = replay(&saved(), &log);
    let version = |tables: &Tables| saved_state(tables).version();
    let (mut tables, mut starts) = (saved(), 0);
    while version(&tables) < version(all.last().unwrap()) {
        let (again, mut steps) = replay_within(MemoryBudget::new(32 << 20), &tables, &log);
        assert!(again == digest && steps.iter().all(has_its_pages));
        let last = steps.pop().expect("a start saved nothing");
        assert!(version(&last) > version(&tables));
        (tables, starts) = (last, starts + 1);
    }
    assert!(starts > 1, "the backlog had room for every step");
}
