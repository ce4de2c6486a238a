//! A start on a disk whose saved state is damaged.

use bytes::Bytes;
use edgeward_cluster::Now;
use edgeward_paxos::{Chosen, Intents, Record, Replica, Slot};
use edgeward_schema::{Descriptor, LogRecord, Position, Row, decode, encode};
use edgeward_shard::Replay;
use edgeward_storage::{Error, Lsn, Reader, Table};
use edgeward_store::{Clock, Command, Level, MemoryPages};
use rand::SeedableRng;
use rand::rngs::SmallRng;
use xxhash_rust::xxh3::xxh3_64;

use crate::script::{ME, RUN_ID, address, ballot, floor, member, starting_cluster};

/// An engine with one partition's row, and this answer to a read of its head.
struct OneRow(Row, fn() -> Result<Option<Bytes>, Error>);

impl Reader for OneRow {
    fn get(&self, table: Table, _: &[u8]) -> Result<Option<Bytes>, Error> {
        if table == Table::Pages { self.1() } else { Ok(None) }
    }

    fn scan(
        &self,
        _: Table,
        prefix: &[u8],
        visit: &mut dyn FnMut(&[u8], Bytes),
    ) -> Result<(), Error> {
        let key = address().id().to_bytes();
        if key.starts_with(prefix) {
            visit(&key, encode(&self.0));
        }
        Ok(())
    }

    fn keys(&self, _: Table, _: &[u8]) -> Result<Vec<Vec<u8>>, Error> {
        Ok(Vec::new())
    }
}

fn sound_head() -> Bytes {
    Descriptor::new(&address()).first_state().seal().head
}

fn snapshot(through: u64) -> Record {
    let chosen = Chosen { through: Slot(through), by: ballot(1, 1) };
    Record::Installed { ballot: chosen.by, chosen, digest: Default::default(), image: sound_head() }
}

/// Starts on a saved state with this head, and a log in which a snapshot replaces that state.
/// Returns the last slot that is then applied.
fn replay_snapshot_over(head: fn() -> Result<Option<Bytes>, Error>) -> Result<Slot, Error> {
    replay_over(head, snapshot(2))
}

fn replay_over(head: fn() -> Result<Option<Bytes>, Error>, record: Record) -> Result<Slot, Error> {
    let (id, cluster) = (address().id(), starting_cluster(Now::default()));
    let first = Record::Learned(Box::new(Intents::new(floor([1, 2, ME]))));
    let mut saved = Replica::from_first_record(id, &first).expect("it has a floor");
    saved.replay(&snapshot(1));
    let (through, acceptor) = (Lsn(1), saved.to_save());
    let (leader, spare, has_orphaned_head, is_damaged, is_wrong) = Default::default();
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
    let reader = OneRow(row, head);
    let (mut replay, _) = Replay::new(member(ME), &reader, |_| Ok(()), SmallRng::seed_from_u64(0))?;
    replay.push(Lsn(2), LogRecord::Paxos(id, record), 0, cluster.view())?;
    let shard = replay.finish(Position { boot: 1, synced: Lsn(2) }, 0, RUN_ID, cluster.view())?;
    Ok(shard.replica(id).expect("it has a row").acceptor().log().applied())
}

#[test]
fn a_logged_snapshot_replaces_a_damaged_head() {
    let unreadable = || Err(Error::Damaged("a block fails its checksum".into()));
    for head in [|| Ok(Some(sound_head())), unreadable, || Ok(None), || Ok(Some("garbage".into()))]
    {
        assert_eq!(replay_snapshot_over(head), Ok(Slot(2)));
    }
}

#[test]
fn a_head_that_cannot_be_read_or_decoded_stops_the_start_and_is_not_damage() {
    let failed = replay_snapshot_over(|| Err(Error::Io("input/output error".into())));
    assert!(matches!(failed, Err(Error::Io(_))), "{failed:?}");
    // The format 255, and its checksum.
    let newer = || Ok(Some([&[255][..], &xxh3_64(&[255]).to_le_bytes()].concat().into()));
    let refused = replay_snapshot_over(newer);
    assert!(matches!(refused, Err(Error::Undecodable(_))), "{refused:?}");
}

#[test]
fn a_record_that_passes_its_checksum_and_cannot_be_decoded_is_not_damage() {
    assert!(matches!(decode::<LogRecord>(&[255; 9]), Err(Error::Undecodable(_))));
}

/// Starts on a new state, and a log that commits `command`.
fn replay_command(command: &[u8]) -> Result<Slot, Error> {
    let (chosen, values) = (Chosen { through: Slot(2), by: ballot(1, 1) }, [command]);
    let values = values.into_iter().map(|it| Bytes::copy_from_slice(it).into()).collect();
    let record = Record::Accepted { ballot: chosen.by, first: chosen.through, values, chosen };
    replay_over(|| Ok(Some(sound_head())), record)
}

fn tick_of_next_level() -> Bytes {
    let level = Level::new(Level::NEWEST.number() + 1).expect("there is room for one more");
    Command::Tick(Clock { level, ..Clock::default() }).encode()
}

#[test]
fn a_command_or_a_head_of_a_later_release_stops_the_start_and_is_not_damage() {
    assert_eq!(replay_command(&Command::Tick(Clock::default()).encode()), Ok(Slot(2)));
    let head = || {
        let mut state = Descriptor::new(&address()).first_state();
        state.apply(&tick_of_next_level(), &mut MemoryPages::default()).unwrap();
        Ok(Some(state.seal().head))
    };
    for refused in
        [replay_command(&[99]), replay_command(&tick_of_next_level()), replay_snapshot_over(head)]
    {
        assert!(matches!(refused, Err(Error::Undecodable(_))), "{refused:?}");
    }
}
