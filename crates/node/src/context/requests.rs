//! The requests that this node owes an answer to.

use std::collections::VecDeque;
use std::time::Duration;

use edgeward_paxos::{Ballot, PartitionId};
use edgeward_topology::NodeId;
use slotmap::DenseSlotMap;

use crate::time::ms;
use crate::{Instant, Operation, Request, Response, Ticket};

/// More than this is refused as overload.
const MAX_PENDING: usize = 100_000;
const MAX_BYTES: usize = 256 << 20;
const MAX_TIMEOUT_MS: u32 = 300_000;

slotmap::new_key_type! {
    /// Names a pending request, and nothing once that is answered. Queues hold keys and skip the
    /// dead ones, so a request that times out need not be looked for.
    pub(crate) struct RequestKey;
}

pub(crate) struct PendingRequest {
    pub(crate) reply_to: ReplyTo,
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
pub(crate) enum ReplyTo {
    Client(Ticket),
    /// Unless it asked for a relay, a peer is redirected rather than having its request passed on.
    Peer {
        node: NodeId,
        run_id: u32,
        request_key: u64,
        relay: bool,
    },
    /// The node itself, which has asked the directory about this partition.
    Router(DirectoryRequest, PartitionId),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum DirectoryRequest {
    Look,
    /// A look that no request waits for.
    Inquire,
    /// Puts the entry that a search goes on with, if nobody else has been quicker.
    Put,
    Publish(Ballot),
    /// Puts a directory tombstone that no request waits for.
    PutTombstone,
    /// A look made after the fence of this catalog version.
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
pub(crate) struct PendingRequests {
    table: DenseSlotMap<RequestKey, PendingRequest>,
    bytes: usize,
    /// Requests that need routing, before this flush ends.
    pub(crate) unrouted: VecDeque<RequestKey>,
    /// Requests that had been sent to a node that is gone. There may be thousands, so
    /// they take turns.
    pub(crate) stranded: VecDeque<RequestKey>,
    pub(crate) responses: VecDeque<(Ticket, Response)>,
    pub(crate) directory_replies: VecDeque<(DirectoryRequest, PartitionId, Response)>,
}

impl PendingRequest {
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
        !matches!(self.reply_to, ReplyTo::Peer { relay: false, .. })
    }

    pub(crate) fn is_write(&self) -> bool {
        matches!(self.request.operation, Operation::Write { .. })
    }
}

impl PendingRequests {
    pub(crate) fn has_room(&self) -> bool {
        self.table.len() < MAX_PENDING && self.bytes < MAX_BYTES
    }

    pub(crate) fn insert(
        &mut self,
        reply_to: ReplyTo,
        request: Request,
        now: Instant,
    ) -> RequestKey {
        self.bytes += request.size();
        self.table.insert(PendingRequest {
            reply_to,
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

    pub(crate) fn remove(&mut self, key: RequestKey) -> Option<PendingRequest> {
        self.table.remove(key).inspect(|pending| self.bytes -= pending.request.size())
    }

    pub(crate) fn get(&self, key: RequestKey) -> Option<&PendingRequest> {
        self.table.get(key)
    }

    pub(crate) fn get_mut(&mut self, key: RequestKey) -> Option<&mut PendingRequest> {
        self.table.get_mut(key)
    }

    pub(crate) fn contains(&self, key: RequestKey) -> bool {
        self.table.contains_key(key)
    }

    /// The table stays, since a new one would give out old keys again.
    pub(crate) fn shrink(&mut self) {
        self.unrouted.shrink_to_fit();
        self.stranded.shrink_to_fit();
        self.responses.shrink_to_fit();
        self.directory_replies.shrink_to_fit();
    }

    /// The requests that pass `test`.
    pub(crate) fn select(&self, test: impl Fn(&PendingRequest) -> bool) -> Vec<RequestKey> {
        self.table.iter().filter(|(_, pending)| test(pending)).map(|(key, _)| key).collect()
    }
}

fn timeout(request: &Request) -> Duration {
    ms(request.timeout_ms.min(MAX_TIMEOUT_MS).into())
}
