//! Simulated time, and what is to happen in it.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use edgeward_node::{Frame, Member, Ticket};
use edgeward_storage::Lsn;
use edgeward_topology::NodeId;

/// A time since the run began, or a length of time, in microseconds.
pub(crate) type Micros = u64;

pub(crate) const MS: Micros = 1000;
pub(crate) const SECOND: Micros = 1000 * MS;

/// Something that is to happen.
pub(crate) enum Event {
    Boot(NodeId),
    Flush(NodeId),
    Arrive(Box<Packet>),
    /// More of a long frame from the first node reaches the second.
    PartArrives(NodeId, NodeId),
    /// The disk gets to the batch, or to the oldest save, of the process with this number.
    Append(NodeId, u32),
    Save(NodeId, u32),
    /// It gets to one of its page reads.
    PageRead(NodeId, u32),
    NextFault,
    FaultEnds(u32),
    NextCall,
    Attempt(usize),
    /// A consumer asks a node for more.
    Poll(usize),
    GiveUpPoll(Ticket),
    /// A watcher that shares a node's subscription has room for more.
    Push(usize),
}

/// A frame on its way.
#[derive(Clone)]
pub(crate) struct Packet {
    pub(crate) from: Member,
    pub(crate) to: NodeId,
    /// The sender's last synced vote, which the frame tells the receiver of.
    pub(crate) vouches_for: Lsn,
    pub(crate) frame: Frame,
}

/// Events in order of time, and for equal times in the order that they were added.
pub(crate) struct Agenda<E = Event> {
    now: Micros,
    added: u64,
    /// Events are large, so the heap holds only their places.
    order: BinaryHeap<Reverse<(Micros, u64, usize)>>,
    events: Vec<Option<E>>,
    free: Vec<usize>,
}

impl<E> Default for Agenda<E> {
    fn default() -> Self {
        Self { now: 0, added: 0, order: BinaryHeap::new(), events: Vec::new(), free: Vec::new() }
    }
}

impl<E> Agenda<E> {
    pub(crate) fn now(&self) -> Micros {
        self.now
    }

    pub(crate) fn after(&mut self, delay: Micros, event: E) {
        let place = self.free.pop().unwrap_or_else(|| {
            self.events.push(None);
            self.events.len() - 1
        });
        self.events[place] = Some(event);
        self.added += 1;
        self.order.push(Reverse((self.now + delay, self.added, place)));
    }

    /// Moves on to the next event, or to `limit` if that comes first.
    pub(crate) fn next(&mut self, limit: Micros) -> Option<E> {
        match self.order.peek() {
            Some(&Reverse((at, _, place))) if at <= limit => {
                self.order.pop();
                self.free.push(place);
                self.now = at;
                self.events[place].take()
            }
            _ => {
                self.now = self.now.max(limit);
                None
            }
        }
    }
}
