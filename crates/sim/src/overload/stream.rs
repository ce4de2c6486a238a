//! The node's end of one client's stream: its socket, its credit, and the calls that it has passed on.
//!
//! It stands in for `server/frontend/stream`, and knows only puts and gets.

use std::collections::{BTreeMap, VecDeque};

use bytes::{Buf, Bytes};
use edgeward_client::api::{
    self, Call, CallBatch, Error, GetResponse, Reason, Reply, ReplyBatch, WriteResponse, call,
    reply,
};
use edgeward_client::dispatch::{FRAME_HEADER_BYTES, LinkId};
use edgeward_flow::{Credit, Fullness, Grant, Hold, Lateness};
use edgeward_node::{Address, Answer, Failure, Fate, Operation, Request, Response, Ticket};
use edgeward_store::{Action, Body, Read, RequestId};
use edgeward_topology::NodeId;
use prost::Message;

use crate::agenda::{MS, Micros};
use crate::writes;

/// A client writes nothing more while its socket holds this much.
const SOCKET_BYTES: usize = 1 << 20;

pub(super) struct Stream {
    link: LinkId,
    /// A node at the client's site.
    origin: NodeId,
    /// Batches that the client has written, with the times of their arrival.
    socket: VecDeque<(Micros, Bytes)>,
    credit: Credit,
    /// The tag, the share of the window, the size and the deadline of each call that the node has yet to answer.
    unanswered: BTreeMap<Ticket, (u64, Hold, usize, Micros)>,
    unanswered_bytes: usize,
    socket_bytes: usize,
    replies: Vec<Reply>,
    /// The earliest deadline of the calls that have just been answered.
    earliest_due: Option<Micros>,
    /// Whether a batch must be sent even with no replies, as when the stream opens.
    owes_batch: bool,
    owes_pong: bool,
}

impl Stream {
    pub(super) fn open(link: LinkId, origin: NodeId, now: Micros) -> Self {
        Self {
            link,
            origin,
            socket: VecDeque::new(),
            credit: Credit::new(now),
            unanswered: BTreeMap::new(),
            unanswered_bytes: 0,
            socket_bytes: 0,
            replies: Vec::new(),
            earliest_due: None,
            owes_batch: true,
            owes_pong: false,
        }
    }

    pub(super) fn link(&self) -> LinkId {
        self.link
    }

    pub(super) fn is_writable(&self) -> bool {
        self.socket_bytes < SOCKET_BYTES
    }

    /// What is in the socket, and the requests that the node has yet to answer.
    pub(super) fn bytes_held(&self) -> usize {
        self.socket_bytes + self.unanswered_bytes
    }

    /// When the first unread batch arrives, or arrived.
    pub(super) fn readable_at(&self) -> Option<Micros> {
        self.socket.front().map(|(at, _)| *at)
    }

    /// Takes whole batches in gRPC's framing.
    pub(super) fn write(&mut self, mut bytes: Bytes, arrival: Micros) {
        while !bytes.is_empty() {
            let size = bytes.split_to(FRAME_HEADER_BYTES).slice(1..).get_u32() as usize;
            self.socket_bytes += size;
            self.socket.push_back((arrival, bytes.split_to(size)));
        }
    }

    /// Reads one batch, if one has arrived. Its requests get the tickets that follow `last`.
    pub(super) fn read(
        &mut self,
        last: &mut Ticket,
        now: Micros,
    ) -> Option<Vec<(Ticket, Request)>> {
        let (arrival, bytes) = self.socket.pop_front_if(|(at, _)| *at <= now)?;
        self.socket_bytes -= bytes.len();
        let batch = CallBatch::decode(bytes).expect("the SDK writes valid batches");
        self.owes_pong |= batch.ping;
        self.credit.on_batch(batch.calls.len(), batch.demand, now);
        let admit = |call: Call| {
            let (tag, size) = (call.tag, call.encoded_len());
            let request = request_of(call, self.origin);
            let hold = self.credit.hold(request.address.id().0, size);
            last.0 += 1;
            self.unanswered_bytes += request.size();
            let due = arrival + u64::from(request.timeout_ms) * MS;
            self.unanswered.insert(*last, (tag, hold, request.size(), due));
            (*last, request)
        };
        Some(batch.calls.into_iter().map(admit).collect())
    }

    /// Queues a reply, if the ticket is one of this stream's.
    pub(super) fn answer(&mut self, ticket: Ticket, response: &Response) {
        let Some((tag, hold, size, due)) = self.unanswered.remove(&ticket) else { return };
        self.earliest_due = Some(self.earliest_due.map_or(due, |earliest| earliest.min(due)));
        self.unanswered_bytes -= size;
        self.credit.release(hold);
        if response.result == Err(Failure::Overloaded) {
            self.credit.on_refused();
        }
        let (successor, response) =
            (response.successor.map(|node| node.0.into()), Some(reply_to(response)));
        self.replies.push(Reply { tag, response, successor, ..Reply::default() });
    }

    pub(super) fn take_earliest_due(&mut self) -> Option<Micros> {
        self.earliest_due.take()
    }

    /// The batch to send now, if there is anything to say.
    pub(super) fn take_batch(
        &mut self,
        (window, is_recovering): (u32, bool),
        (fullness, lateness): (Fullness, Lateness),
        now: Micros,
    ) -> Option<ReplyBatch> {
        if is_recovering {
            self.credit.on_recovering();
        }
        let window = self.credit.window(window, fullness.has_spare_time(), || lateness);
        let min_time_ms = self.credit.min_time_ms(lateness);
        let (is_owed, pong) =
            (std::mem::take(&mut self.owes_batch), std::mem::take(&mut self.owes_pong));
        (is_owed || pong || !self.replies.is_empty() || self.credit.is_grant_due(window)).then(
            || {
                let Grant { call_limit, destination_limit, max_wait_ms } =
                    self.credit.grant(window, now);
                let replies = std::mem::take(&mut self.replies);
                ReplyBatch {
                    replies,
                    pong,
                    call_limit,
                    destination_limit,
                    max_wait_ms,
                    min_time_ms,
                    ..Default::default()
                }
            },
        )
    }
}

fn request_of(call: Call, origin: NodeId) -> Request {
    let (keyspace, partition, operation) = match call.request {
        Some(call::Request::Get(get)) => {
            (get.keyspace, get.partition, Operation::Read(Read::Get { key: get.key }))
        }
        Some(call::Request::Put(put)) => {
            let id = api::RequestId::parse(&put.request_id).expect("the client gave an ID");
            let action = Action::Put { key: put.key, value: put.value, ttl_ms: None };
            let body = Body::encode(&writes::unconditional(vec![action]));
            let body = body.expect("the write is within the limits");
            (put.keyspace, put.partition, Operation::Write { id: RequestId(id.0), body })
        }
        other => unreachable!("the load has no {other:?}"),
    };
    let address = Address::new(keyspace.into(), partition);
    Request { address, origin, player: None, timeout_ms: call.timeout_ms, operation }
}

/// Gives only what the dispatcher looks at.
fn reply_to(response: &Response) -> reply::Response {
    let leader = response.leader.map(|node| node.0.into());
    let failure = match &response.result {
        Ok(Answer::Written(_)) => {
            return reply::Response::Write(WriteResponse { leader, ..Default::default() });
        }
        Ok(_) => return reply::Response::Get(GetResponse { leader, ..Default::default() }),
        Err(failure) => failure,
    };
    let reason = match failure {
        Failure::Overloaded => Reason::Overloaded,
        Failure::NotServing => Reason::NotServing,
        Failure::TimedOut => Reason::TimedOut,
        _ => Reason::Unavailable,
    };
    let mut error = Error { leader, ..Error::new(reason, failure) };
    error.set_fate(match failure.fate() {
        Fate::Retry => api::Fate::Retry,
        Fate::Refused => api::Fate::Refused,
        Fate::Unknown => api::Fate::Unknown,
    });
    reply::Response::Error(error)
}
