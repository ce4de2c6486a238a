//! Rebuilds a shard's memory from its disk, within the size of its cache.
//!
//! A node that ran out of memory has a long log, which touches more state than fits. So the log is
//! taken a window at a time, and a state that does not fit is saved and evicted as soon as its share
//! of the window is applied. Unapplied slots that do not fit are offloaded.
//! Those saves cut nothing from the log and only restate what it holds. So
//! a start that is interrupted keeps most of its work.

use edgeward_cluster::{View, founding_floors};
use edgeward_partition::{Env, Input, Partition, StoredRecord};
use edgeward_paxos::{Member, PartitionId, Replica};
use edgeward_schema::{Facts, LogRecord, Position, decode};
use edgeward_storage::{Error, Lsn, Reader, Save};
use rand::rngs::SmallRng;

use crate::disk::{Key, Readers};
use crate::partitions::{Index, LARGE_ROW_BYTES, Partitions, adopt_forgotten, withhold_forgotten};
use crate::shard::Shard;
use crate::traffic::Traffic;

/// A shard that is being rebuilt.
pub struct Replay<'a, S> {
    partitions: Partitions,
    traffic: Traffic,
    /// Partitions whose rows are large, and are yet to be loaded.
    left_out: Vec<PartitionId>,
    /// Records that are read and not yet replayed, and their size in memory.
    window: Vec<(Index, Lsn, StoredRecord)>,
    window_bytes: usize,
    /// These read and save at once, since nothing else runs during a replay. The shard gets neither.
    reader: &'a dyn Reader,
    save: S,
}

/// What the last checkpoint saved of the node itself.
pub fn saved_facts(reader: &dyn Reader) -> Result<Facts, Error> {
    let (table, key) = Key::Facts.encode();
    Ok(reader.get(table, &key)?.map(|bytes| decode(&bytes)).transpose()?.unwrap_or_default())
}

impl<'a, S: FnMut(Save) -> Result<(), Error>> Replay<'a, S> {
    /// Loads the saved rows, and what the last checkpoint saved about the node itself.
    pub fn new(
        me: Member,
        reader: &'a dyn Reader,
        save: S,
        rng: SmallRng,
    ) -> Result<(Self, Facts), Error> {
        let facts = saved_facts(reader)?;
        let (partitions, left_out) = Partitions::load(me, reader)?;
        let traffic = Traffic::new(rng);
        Ok((
            Self {
                partitions,
                traffic,
                left_out,
                window: Vec::new(),
                window_bytes: 0,
                reader,
                save,
            },
            facts,
        ))
    }

    /// Says how much room the disk has, so that each save fits.
    pub fn set_free_bytes(&mut self, bytes: u64) {
        self.partitions.disk_mut().set_free_bytes(bytes);
    }

    /// Takes the next record about a partition, which took `size` bytes in the log.
    pub fn push(
        &mut self,
        lsn: Lsn,
        record: LogRecord,
        size: usize,
        view: View,
    ) -> Result<(), Error> {
        let (id, record) = match record {
            LogRecord::Paxos(id, record) => (id, StoredRecord::Paxos(record)),
            LogRecord::Page(id, page) => (id, StoredRecord::Page(page)),
            LogRecord::PageNames(id, pages) => (id, StoredRecord::PageNames(pages)),
            LogRecord::Following(id, leader) => (id, StoredRecord::Following(leader)),
            LogRecord::Forgotten(set) => {
                adopt_forgotten(&mut self.partitions, &set);
                return Ok(());
            }
            other => unreachable!("{other:?} is about the node itself"),
        };
        self.load_large_rows(view)?;
        let index = self.owner(id, &record)?;
        if self.partitions.table()[index].last_record() < lsn {
            self.window_bytes += size + size_of::<(Index, Lsn, LogRecord)>();
            self.window.push((index, lsn, record));
        }
        // Nothing waits for the disk yet, so the window can have half of that share.
        let settings = view.settings();
        if self.window_bytes
            > (settings.checkpoint_bytes / 8).min(settings.memory.write_backlog() / 2)
        {
            self.replay_window(view)?;
        }
        Ok(())
    }

    /// Ends the replay of a log that held `replayed_bytes` and ends at `found`, and starts the
    /// partitions, with those of the root and the directory that this node is a founding member of.
    pub fn finish(
        mut self,
        found: Position,
        replayed_bytes: u64,
        run_id: u32,
        view: View,
    ) -> Result<Shard, Error> {
        self.load_large_rows(view)?;
        self.replay_window(view)?;
        let Self { mut partitions, mut traffic, reader, .. } = self;
        partitions.outbox_mut().neighbours_mut().start(run_id);
        let forgotten = partitions.table().forgotten().clone();
        withhold_forgotten(&mut partitions, view.me().node, forgotten);
        partitions.outbox_mut().set_limits(view.settings().limits.log);
        partitions.disk_mut().continue_log(found, replayed_bytes);
        for index in (0..partitions.table().len() as u32).map(Index) {
            partitions.run(index, &mut traffic, view, Partition::start);
            read_pages(reader, &mut partitions, &mut traffic, view);
        }
        partitions.disk().error().map_or(Ok(()), Err)?;
        for (id, floor) in founding_floors(view.topology(), |_| true) {
            if floor.configuration.members().contains(&view.me()) {
                partitions.learn(id, &floor, &mut traffic, view);
            }
        }
        Ok(Shard::new(partitions, traffic, run_id, view.now()))
    }

    /// Loads the rows that were left out one at a time, so that each can leave memory again.
    fn load_large_rows(&mut self, view: View) -> Result<(), Error> {
        for id in std::mem::take(&mut self.left_out) {
            let (table, key) = Key::Row(id).encode();
            let row = self.reader.get(table, &key)?.ok_or_else(|| row_is_missing(id))?;
            let index = self.partitions.insert(Partition::from_row(id, decode(&row)?));
            let log = self.partitions.table()[index].replica().acceptor().log();
            if log.applied() < log.commit() {
                self.run(index, view, Partition::resume_replay)?;
            }
            self.pause(index, view)?;
        }
        Ok(())
    }

    /// Goes partition by partition, so that none is loaded or saved twice for one window.
    fn replay_window(&mut self, view: View) -> Result<(), Error> {
        let mut window = std::mem::take(&mut self.window);
        self.window_bytes = 0;
        window.sort_unstable_by_key(|(index, lsn, _)| (*index, *lsn));
        let mut records = window.into_iter().peekable();
        while let Some((index, lsn, record)) = records.next() {
            // A snapshot replaces the state, whose head names the pages that must be deleted.
            if record.installs_snapshot() {
                self.run(index, view, |partition, env| _ = partition.load_head(env))?;
            }
            self.run(index, view, |partition, env| partition.replay(lsn, record, env))?;
            if records.peek().is_none_or(|(next, ..)| *next != index) {
                self.pause(index, view)?;
            } else if self.partitions.disk().engine().has_ended_saves() {
                self.make_saves()?;
            }
        }
        Ok(())
    }

    /// Makes one call to a partition, and the page reads that it asks for.
    fn run(
        &mut self,
        index: Index,
        view: View,
        call: impl FnOnce(&mut Partition, &mut Env),
    ) -> Result<(), Error> {
        self.partitions.run(index, &mut self.traffic, view, call);
        read_pages(self.reader, &mut self.partitions, &mut self.traffic, view);
        while self.partitions.disk().engine().page_reads().is_save_awaited() {
            self.partitions.disk().error().map_or_else(|| self.make_saves(), Err)?;
            read_pages(self.reader, &mut self.partitions, &mut self.traffic, view);
        }
        self.partitions.disk().error().map_or(Ok(()), Err)
    }

    /// Takes what does not fit of a partition out of memory, and makes the saves that are due.
    fn pause(&mut self, index: Index, view: View) -> Result<(), Error> {
        self.run(index, view, |partition, _| partition.pause_replay())?;
        // The state that was used last is the one to go. The next window takes the partitions in
        // the same order, so evicting the oldest would have every one of them miss.
        if self.partitions.usage().cache_excess(view) > 0 {
            self.run(index, view, Partition::evict)?;
        }
        // Half of the share is left for the followers that find holes once the node serves.
        // Slots that fit a small row are loaded whatever the share, so saving those would only delay the start.
        if self.partitions.usage().unapplied_bytes() > view.settings().memory.unapplied_slots() / 2
            && self.partitions.table()[index].unapplied_bytes() > LARGE_ROW_BYTES
        {
            self.run(index, view, |partition, env| partition.handle(Input::Offload, env))?;
        }
        self.make_saves()
    }

    fn make_saves(&mut self) -> Result<(), Error> {
        let most_bytes = self.partitions.disk().largest_save();
        // Whatever the log held at the start is synced.
        let engine = self.partitions.disk_mut().engine_mut();
        engine.close(Lsn(0), None);
        while let Some(changes) = engine.poll_save(Lsn(0), most_bytes) {
            let id = changes.id;
            (self.save)(changes)?;
            engine.handle_saved(id);
        }
        Ok(())
    }

    /// The partition that a record is about, which is added if this is its first.
    fn owner(&mut self, id: PartitionId, record: &StoredRecord) -> Result<Index, Error> {
        match (self.partitions.table().find(id), record) {
            (Some(index), _) => Ok(index),
            (None, StoredRecord::Paxos(first))
                if let Some(replica) = Replica::from_first_record(id, first) =>
            {
                Ok(self.partitions.insert(Partition::new(replica)))
            }
            (None, _) => Err(row_is_missing(id)),
        }
    }
}

fn row_is_missing(id: PartitionId) -> Error {
    Error::Damaged(format!("the saved row of {id} is missing"))
}

/// Makes the page reads that partitions have asked for, until they have all that they need.
fn read_pages(reader: &dyn Reader, partitions: &mut Partitions, traffic: &mut Traffic, view: View) {
    loop {
        let disk = partitions.disk_mut();
        while let Some(read) = disk.poll_page_read(Readers::All, view.now()) {
            disk.on_page_read(read.run(reader), view.now());
        }
        let Some(id) = disk.engine_mut().page_reads_mut().wake() else { return };
        let index = partitions.table().find(id).expect("it asked for the pages");
        partitions.run(index, traffic, view, Partition::resume_replay);
        partitions.disk_mut().engine_mut().page_reads_mut().rest(id);
    }
}
