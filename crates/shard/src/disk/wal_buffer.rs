//! The batch that is being filled while the last one is being synced.

use std::collections::VecDeque;
use std::time::Duration;

use edgeward_cluster::Instant;
use edgeward_paxos::WriteId;
use edgeward_schema::{LogRecord, Position};
use edgeward_storage::{Batch, Lsn};

/// A batch starts with room for as much as the last one held, up to this.
const MOST_ROOM: usize = 256 << 10;

/// Gathers log records into batches, and knows which are synced.
pub(crate) struct WalBuffer {
    batch: Batch,
    in_flight: VecDeque<InFlight>,
    synced: Lsn,
    /// The position once everything pushed is synced.
    pushed: Position,
    position: Position,
    bytes_written: u64,
}

struct InFlight {
    last: Lsn,
    write: WriteId,
    position: Position,
    since: Instant,
}

impl WalBuffer {
    /// What was replayed counts as written, or a node that restarts often would never cut its log.
    pub(crate) fn new(found: Position, replayed_bytes: u64) -> Self {
        Self {
            batch: Batch::after(found.synced),
            in_flight: VecDeque::new(),
            synced: found.synced,
            pushed: found,
            position: found,
            bytes_written: replayed_bytes,
        }
    }

    pub(crate) fn push(&mut self, record: &LogRecord) -> Lsn {
        let lsn = self.batch.push(|out| {
            postcard::to_io(record, out).expect("writing to memory cannot fail");
        });
        // Peers log the position that they see. If that record moved their own position, two idle
        // nodes would keep each other writing for ever.
        if !matches!(record, LogRecord::Witnessed(_)) {
            self.pushed.synced = lsn;
        }
        if let LogRecord::Boot(boot) = record {
            self.pushed.boot = *boot;
        }
        lsn
    }

    /// `write` is the last of the protocol's records that has been pushed.
    pub(crate) fn take_batch(&mut self, write: WriteId, now: Instant) -> Option<Batch> {
        if self.batch.is_empty() {
            return None;
        }
        let last = self.batch.last();
        self.in_flight.push_back(InFlight { last, write, position: self.pushed, since: now });
        self.bytes_written += self.batch.size_on_disk() as u64;
        let next = Batch::after(last).with_room(self.batch.size().min(MOST_ROOM));
        Some(std::mem::replace(&mut self.batch, next))
    }

    /// Returns the last of the protocol's records that is now synced.
    pub(crate) fn handle_synced(&mut self, through: Lsn) -> Option<WriteId> {
        let mut write = None;
        while let Some(done) = self.in_flight.pop_front_if(|batch| batch.last <= through) {
            (self.synced, self.position, write) = (done.last, done.position, Some(done.write));
        }
        write
    }

    /// The last record pushed.
    pub(crate) fn last(&self) -> Lsn {
        self.batch.last()
    }

    pub(crate) fn synced(&self) -> Lsn {
        self.synced
    }

    /// What peers may hold this disk to.
    pub(crate) fn position(&self) -> Position {
        self.position
    }

    pub(crate) fn boot_pushed(&self) -> u32 {
        self.pushed.boot
    }

    pub(crate) fn bytes_written(&self) -> u64 {
        self.bytes_written
    }

    /// The size of the batch that waits for its turn.
    pub(crate) fn backlog(&self) -> usize {
        self.batch.size()
    }

    /// How long the oldest unfinished sync has taken.
    pub(crate) fn waiting_for(&self, now: Instant) -> Duration {
        self.in_flight.front().map(|batch| now - batch.since).unwrap_or_default()
    }
}
