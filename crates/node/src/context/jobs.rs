//! The requests that this node owes an answer to.

use std::collections::VecDeque;
use std::time::Duration;

use edgeward_paxos::{Ballot, PartitionId};
use edgeward_topology::NodeId;
use slotmap::DenseSlotMap;

use crate::time::ms;
use crate::{Instant, Operation, Request, Response, Ticket};

/// More than this is refused as overload.
const MAX_JOBS: usize = 100_000;
const MAX_BYTES: usize = 256 << 20;
const MAX_TIMEOUT_MS: u32 = 300_000;

slotmap::new_key_type! {
    /// Names a job, and nothing once that is answered. Queues hold keys and skip the dead ones, so
    /// a job that times out need not be looked for.
    pub(crate) struct JobKey;
}

pub(crate) struct Job {
    pub(crate) asker: Asker,
    pub(crate) request: Request,
    pub(crate) deadline: Instant,
    pub(crate) place: Place,
    /// The attempts, by proposal or by forwarding, that are not known to have come to nothing.
    pub(crate) doubts: u32,
    /// The ballot that the partition is said to have reached.
    pub(crate) heard_of: Ballot,
    /// Counts forwards that led nowhere, so that the next tries another member.
    pub(crate) misses: u32,
    pub(crate) searches: u32,
    /// Whether it has already waited here for a handoff.
    pub(crate) has_waited: bool,
}

/// Who gets the answer.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Asker {
    Client(Ticket),
    /// Unless it asked for a relay, a peer is redirected rather than having its request passed on.
    Peer {
        node: NodeId,
        life: u32,
        job: u64,
        relay: bool,
    },
    /// The node itself, on an errand to the directory about this partition.
    Errand(Errand, PartitionId),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Errand {
    Look,
    /// A look that no request waits for.
    Inquire,
    /// Puts the entry that a search goes on with, if nobody else has been quicker.
    Put,
    Publish(Ballot),
    /// Puts a vacancy that no request waits for.
    Vacate,
    /// A look made after the fence of this edition.
    Vouch(u64),
    /// Reads the catalog, which lacks something that a request names.
    Recheck,
    /// Writes the marker which says that somebody watches an absent name.
    MarkWatched,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Place {
    /// With a partition or a search, which will hand it on.
    Held,
    /// To be routed again at `until`, unless an answer comes.
    Forwarded { to: NodeId, until: Instant },
    /// To be routed again at `until`.
    Resting { until: Instant },
}

#[derive(Default)]
pub(crate) struct Jobs {
    table: DenseSlotMap<JobKey, Job>,
    bytes: usize,
    /// Jobs that need routing, before this flush ends.
    pub(crate) unrouted: VecDeque<JobKey>,
    /// Jobs that had been sent to a node that is gone. There may be thousands, so they take turns.
    pub(crate) stranded: VecDeque<JobKey>,
    pub(crate) responses: VecDeque<(Ticket, Response)>,
    pub(crate) errands_done: VecDeque<(Errand, PartitionId, Response)>,
}

impl Job {
    pub(crate) fn timeout(&self) -> Duration {
        timeout(&self.request)
    }

    pub(crate) fn arrived_at(&self) -> Instant {
        Instant(self.deadline.0 - self.timeout().as_micros() as u64)
    }

    /// Has the router treat it as a new request at `until`.
    pub(crate) fn start_over_at(&mut self, until: Instant) {
        (self.place, self.heard_of) = (Place::Resting { until }, Ballot::default());
        (self.misses, self.searches, self.has_waited) = (0, 0, false);
    }

    pub(crate) fn may_forward(&self) -> bool {
        !matches!(self.asker, Asker::Peer { relay: false, .. })
    }

    pub(crate) fn is_write(&self) -> bool {
        matches!(self.request.operation, Operation::Write { .. })
    }
}

impl Jobs {
    pub(crate) fn has_room(&self) -> bool {
        self.table.len() < MAX_JOBS && self.bytes < MAX_BYTES
    }

    pub(crate) fn insert(&mut self, asker: Asker, request: Request, now: Instant) -> JobKey {
        self.bytes += request.size();
        self.table.insert(Job {
            asker,
            deadline: now + timeout(&request),
            request,
            place: Place::Held,
            doubts: 0,
            heard_of: Ballot::default(),
            misses: 0,
            searches: 0,
            has_waited: false,
        })
    }

    pub(crate) fn remove(&mut self, key: JobKey) -> Option<Job> {
        self.table.remove(key).inspect(|job| self.bytes -= job.request.size())
    }

    pub(crate) fn get(&self, key: JobKey) -> Option<&Job> {
        self.table.get(key)
    }

    pub(crate) fn get_mut(&mut self, key: JobKey) -> Option<&mut Job> {
        self.table.get_mut(key)
    }

    pub(crate) fn contains(&self, key: JobKey) -> bool {
        self.table.contains_key(key)
    }

    /// The table stays, since a new one would give out old keys again.
    pub(crate) fn shrink(&mut self) {
        self.unrouted.shrink_to_fit();
        self.stranded.shrink_to_fit();
        self.responses.shrink_to_fit();
        self.errands_done.shrink_to_fit();
    }

    /// The jobs that pass `test`.
    pub(crate) fn select(&self, test: impl Fn(&Job) -> bool) -> Vec<JobKey> {
        self.table.iter().filter(|(_, job)| test(job)).map(|(key, _)| key).collect()
    }
}

fn timeout(request: &Request) -> Duration {
    ms(request.timeout_ms.min(MAX_TIMEOUT_MS).into())
}
