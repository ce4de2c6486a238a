//! Rebuilds a node's memory from its disk, within the size of its cache.
//!
//! A node that ran out of memory has a long log, which touches more state than fits. So the log is
//! taken a window at a time, and a state that does not fit is saved and evicted as soon as its share
//! of the window is applied. Those saves cut nothing from the log and only restate what it holds, so
//! they need not wait for the boot check, and a start that is interrupted keeps most of its work.

use std::sync::Arc;

use edgeward_paxos::{PartitionId, Replica};
use edgeward_storage::{Error, Lsn, Records, Save, Table};
use serde::de::DeserializeOwned;

use crate::context::{Context, Index};
use crate::disk::{Facts, Key, LogRecord, Row, WalBuffer};
use crate::frame::Position;
use crate::partition::{Partition, Partitions};
use crate::{Catalog, Phase};

/// A window is an eighth of the usual log, and no more than this.
const MOST_WINDOW_BYTES: usize = 16 << 20;

/// Makes a save at once, since nothing else runs during a replay.
pub(crate) type SaveNow<'a> = dyn FnMut(Save) -> Result<(), Error> + 'a;

/// Records that are read and not yet replayed.
#[derive(Default)]
struct Window {
    records: Vec<(Index, Lsn, LogRecord)>,
    bytes: usize,
}

/// Loads the saved rows, and replays the records that came after each. Also says whether the
/// node stopped cleanly, or has never served.
pub(crate) fn recover(
    records: &Records,
    last: Lsn,
    save: &mut SaveNow,
    cx: &mut Context,
) -> Result<(Partitions, bool), Error> {
    let (table, key) = Key::Facts.encode();
    let facts = cx.engine.reader().get(table, &key)?.map(|bytes| decode::<Facts>(&bytes));
    let Facts { mut boot, witnessed, mut catalog, incarnations } =
        facts.transpose()?.unwrap_or_default();
    witnessed.into_iter().for_each(|watermark| cx.witnessed.restore(watermark));
    cx.peers.record_incarnations(&incarnations);
    let mut partitions = load_rows(cx)?;
    let (mut window, mut replayed_bytes, mut stopped) = (Window::default(), 0, (0, 0));
    for record in records.read() {
        let (lsn, bytes) = record?;
        replayed_bytes += bytes.len() as u64;
        match decode(&bytes)? {
            LogRecord::Boot(count) => boot = boot.max(count),
            LogRecord::Witnessed(all) => all.into_iter().for_each(|it| cx.witnessed.restore(it)),
            LogRecord::Incarnations(news) => _ = cx.peers.record_incarnations(&news),
            LogRecord::Catalog(bytes) => catalog = bytes,
            LogRecord::Stopped { boot, unbroken_since } => stopped = (boot, unbroken_since),
            record => window.add(lsn, record, bytes.len(), &mut partitions)?,
        }
        if window.bytes > MOST_WINDOW_BYTES.min(cx.settings.checkpoint_bytes / 8) {
            window.replay(&mut partitions, save, cx)?;
        }
    }
    window.replay(&mut partitions, save, cx)?;
    let stopped_cleanly = stopped.0 == boot;
    cx.witnessed.unbroken_since = if stopped_cleanly { stopped.1 } else { boot + 1 };
    // Catalog version zero is whatever the topology file says.
    if let Some(catalog) = Catalog::decode(&catalog).filter(|catalog| catalog.version > 0) {
        cx.use_catalog(Arc::new(catalog));
    }
    cx.wal = WalBuffer::new(Position { boot, synced: last }, replayed_bytes);
    for index in partitions.indexes() {
        partitions[index].finish_replay(cx);
    }
    check_trust(cx).map(|()| (partitions, stopped_cleanly))
}

impl Window {
    fn add(
        &mut self,
        lsn: Lsn,
        record: LogRecord,
        size: usize,
        partitions: &mut Partitions,
    ) -> Result<(), Error> {
        let index = owner(&record, partitions)?;
        if !partitions[index].includes(lsn) {
            self.bytes += size + size_of::<(Index, Lsn, LogRecord)>();
            self.records.push((index, lsn, record));
        }
        Ok(())
    }

    /// Goes partition by partition, so that none is loaded or saved twice for one window.
    fn replay(
        &mut self,
        partitions: &mut Partitions,
        save: &mut SaveNow,
        cx: &mut Context,
    ) -> Result<(), Error> {
        self.bytes = 0;
        self.records.sort_unstable_by_key(|(index, lsn, _)| (index.0, *lsn));
        let mut records = self.records.drain(..).peekable();
        while let Some((index, lsn, record)) = records.next() {
            partitions[index].replay(lsn, record, cx);
            if records.peek().is_some_and(|(next, ..)| *next == index) {
                continue;
            }
            partitions[index].pause_replay(cx);
            check_trust(cx)?;
            // Whatever the log held at the start is synced.
            cx.engine.close(lsn, None);
            if let Some(changes) = cx.engine.poll_save(lsn) {
                let id = changes.id;
                save(changes)?;
                cx.engine.handle_saved(id);
            }
        }
        Ok(())
    }
}

fn load_rows(cx: &Context) -> Result<Partitions, Error> {
    let mut partitions = Partitions::default();
    let mut result = Ok(());
    cx.engine.reader().scan(Table::Rows, &[], &mut |key, bytes| match (
        key.try_into(),
        decode::<Row>(&bytes),
    ) {
        (Ok(key), Ok(row)) => {
            let id = PartitionId::from_bytes(key);
            partitions.insert(id, |index| Partition::from_row(index, id, row));
        }
        (_, Err(error)) => result = Err(error),
        (Err(_), _) => result = Err(Error::Damaged("a row has a malformed key".into())),
    })?;
    result.map(|()| partitions)
}

/// The partition that a record is about, which is added if this is its first.
fn owner(record: &LogRecord, partitions: &mut Partitions) -> Result<Index, Error> {
    let (LogRecord::Paxos(id, _) | LogRecord::Page(id, _) | LogRecord::Following(id, _)) = *record
    else {
        unreachable!("the caller handles records about the node itself");
    };
    match (partitions.find(id), record) {
        (Some(index), _) => Ok(index),
        (None, LogRecord::Paxos(_, first))
            if let Some(replica) = Replica::from_first_record(id, first) =>
        {
            Ok(partitions.insert(id, |index| Partition::new(index, replica)))
        }
        (None, _) => Err(Error::Damaged(format!("the saved row of {id} is missing"))),
    }
}

fn check_trust(cx: &Context) -> Result<(), Error> {
    match &cx.phase {
        Phase::Untrusted(why) => Err(cx.engine.verdict(why)),
        _ => Ok(()),
    }
}

fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, Error> {
    postcard::from_bytes(bytes)
        .map_err(|error| Error::Damaged(format!("unreadable record: {error}")))
}
