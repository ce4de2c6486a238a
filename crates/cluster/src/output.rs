//! What the cluster asks its node to do.

use std::collections::VecDeque;

use edgeward_schema::{Lane, LogRecord, PeerMessage};
use edgeward_topology::NodeId;

use crate::peers::Relay;
use crate::report::Event;

/// One thing to do. The node does them in order, before it gives its shard any more input.
#[derive(Debug)]
pub enum Output {
    /// Send a message to a peer.
    Send(NodeId, Lane, PeerMessage),
    /// Send this peer a frame at once, even if it is empty.
    Heartbeat(NodeId),
    /// Send this peer an empty frame through this relay or straight, whatever way its messages go.
    Probe(NodeId, Option<Relay>),
    /// Send the catalog to this peer, which has been removed and does not know it.
    TellRemoved(NodeId),
    /// Ask this node for its catalog, although this node's own lacks it.
    AskStranger(NodeId),
    /// Append a record to the write-ahead log.
    Log(LogRecord),
    /// Report an event.
    Event(Event),
    /// This peer may have restarted, so the votes that it has cast so far must decide nothing more.
    Restarted(NodeId),
    /// This is the present run of this peer.
    Run(NodeId, u32),
    /// An operator has vouched for this run of this peer.
    Vouched(NodeId, u32),
    /// This peer has met a later run of this node, so this one must end. The disk is kept.
    Superseded(NodeId),
    /// The disk is old, for this reason. Nothing on it may be served or voted with any more.
    Distrust(String),
}

/// The outputs that the node has yet to take. It takes them after every call, which bounds them.
#[derive(Default)]
pub(crate) struct Outputs(VecDeque<Output>);

impl Outputs {
    pub(crate) fn push(&mut self, output: Output) {
        self.0.push_back(output);
    }

    pub(crate) fn send(&mut self, to: NodeId, message: PeerMessage) {
        self.push(Output::Send(to, Lane::Commit, message));
    }

    pub(crate) fn log(&mut self, record: LogRecord) {
        self.push(Output::Log(record));
    }

    #[inline]
    pub(crate) fn pop(&mut self) -> Option<Output> {
        self.0.pop_front()
    }
}
