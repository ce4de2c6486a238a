//! The node's side of its disk: what goes in the log, and what goes in the state engine.
//!
//! Every change is first a [`LogRecord`]. Now and then a partition is saved whole, as a [`Row`], a
//! head and some pages, with the number of the last record that it includes. A restart loads the
//! rows and replays the later records. Once every partition has been saved, the log is cut.

mod engine;
mod key;
mod page_reads;
mod wal_buffer;

use bytes::Bytes;
use edgeward_paxos::{Acceptor, PartitionId, Record};
use edgeward_storage::Lsn;
use edgeward_store::PageId;
use serde::{Deserialize, Serialize};

pub(crate) use engine::Engine;
pub(crate) use key::Key;
pub use page_reads::{PageRead, PageReadResult};
pub(crate) use wal_buffer::WalBuffer;

use crate::frame::{IncarnationRecord, KnownLeader};
use crate::peers::PeerWatermark;

/// One record of the log.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum LogRecord {
    Paxos(PartitionId, Record),
    /// Part of a snapshot that is arriving.
    Page(PartitionId, Bytes),
    /// Who leads, so that a restart need not ask about every partition.
    Following(PartitionId, KnownLeader),
    Boot(u32),
    Witnessed(Vec<PeerWatermark>),
    Catalog(Bytes),
    /// The node casts and counts no more votes in this boot, and all its peer
    /// watermarks are logged.
    Stopped {
        boot: u32,
        unbroken_since: u32,
    },
    Incarnations(Vec<IncarnationRecord>),
}

/// A saved partition, without its state. All rows are read at a start, so they are kept small.
#[derive(Serialize, Deserialize)]
pub(crate) struct Row {
    pub(crate) through: Lsn,
    pub(crate) acceptor: Acceptor,
    pub(crate) leader: Option<KnownLeader>,
    /// Pages in the engine that may not be the state's.
    pub(crate) spare: Vec<PageId>,
}

/// What is saved about the node itself.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Facts {
    pub(crate) boot: u32,
    pub(crate) witnessed: Vec<PeerWatermark>,
    pub(crate) catalog: Bytes,
    pub(crate) incarnations: Vec<IncarnationRecord>,
}

pub(crate) fn encode(value: &impl Serialize) -> Bytes {
    postcard::to_stdvec(value).expect("writing to memory cannot fail").into()
}
