//! Rebuilds a node's memory from its disk.

use std::sync::Arc;

use bytes::Bytes;
use edgeward_paxos::{PartitionId, Replica};
use edgeward_storage::{Error, Lsn, Table};
use serde::de::DeserializeOwned;

use crate::context::Context;
use crate::disk::{Facts, Journal, Key, LogRecord, Row};
use crate::frame::Position;
use crate::partition::{Partition, Partitions};
use crate::{Catalog, Phase};

/// Loads the saved rows, and replays the records that came after each. Also says whether the
/// node stopped cleanly, or has never served.
pub(crate) fn recover(
    records: Vec<(Lsn, Bytes)>,
    last: Lsn,
    cx: &mut Context,
) -> Result<(Partitions, bool), Error> {
    let (table, key) = Key::Facts.encode();
    let facts = cx.engine.reader().get(table, &key)?.map(|bytes| decode::<Facts>(&bytes));
    let Facts { mut boot, witnessed, mut catalog, roster } = facts.transpose()?.unwrap_or_default();
    witnessed.into_iter().for_each(|sighting| cx.witnessed.restore(sighting));
    cx.peers.roster.merge(roster);
    let mut partitions = load_rows(cx)?;
    let replayed_bytes = records.iter().map(|(_, bytes)| bytes.len() as u64).sum();
    let mut stopped = (0, 0);
    for (lsn, bytes) in records {
        match decode(&bytes)? {
            LogRecord::Boot(count) => boot = boot.max(count),
            LogRecord::Witnessed(all) => all.into_iter().for_each(|it| cx.witnessed.restore(it)),
            LogRecord::Enrolled(news) => _ = cx.peers.roster.merge(news),
            LogRecord::Catalog(bytes) => catalog = bytes,
            LogRecord::Stopped { boot, unbroken_since } => stopped = (boot, unbroken_since),
            record => replay(lsn, record, &mut partitions, cx)?,
        }
    }
    let stopped_cleanly = stopped.0 == boot;
    cx.witnessed.unbroken_since = if stopped_cleanly { stopped.1 } else { boot + 1 };
    // Edition zero is whatever the topology file says.
    if let Some(catalog) = Catalog::decode(&catalog).filter(|catalog| catalog.edition > 0) {
        cx.use_catalog(Arc::new(catalog));
    }
    cx.journal = Journal::new(Position { boot, synced: last }, replayed_bytes);
    for index in partitions.indexes() {
        partitions[index].finish_replay(cx);
    }
    match &cx.phase {
        Phase::Untrusted(why) => Err(cx.engine.verdict(why)),
        _ => Ok((partitions, stopped_cleanly)),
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

fn replay(
    lsn: Lsn,
    record: LogRecord,
    partitions: &mut Partitions,
    cx: &mut Context,
) -> Result<(), Error> {
    let (LogRecord::Paxos(id, _) | LogRecord::Page(id, _) | LogRecord::Following(id, _)) = record
    else {
        unreachable!("the caller handles records about the node itself");
    };
    let index = match (partitions.find(id), &record) {
        (Some(index), _) => index,
        (None, LogRecord::Paxos(_, first))
            if let Some(replica) = Replica::from_first_record(id, first) =>
        {
            partitions.insert(id, |index| Partition::new(index, replica))
        }
        (None, _) => return Err(Error::Damaged(format!("the saved row of {id} is missing"))),
    };
    partitions[index].replay(lsn, record, cx);
    Ok(())
}

fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, Error> {
    postcard::from_bytes(bytes)
        .map_err(|error| Error::Damaged(format!("unreadable record: {error}")))
}
