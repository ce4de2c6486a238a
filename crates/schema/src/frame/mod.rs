//! What nodes send each other: one frame carries the messages of any number of partitions.

mod delays;
mod election;
mod header;
mod link;
mod message;
mod node;
mod restart;
mod routing;
mod state;

use std::fmt;

use edgeward_paxos::{Bulk, Message, PartitionId, Round};
use edgeward_topology::NodeId;
use serde::{Deserialize, Serialize};

pub use delays::{Delays, Hindrance, Pauses};
pub use election::{KnownLeader, PreVote, PreVoteReply};
pub use header::{GroupMask, Header, Health, Hearing, LinkReport, Load, NodeMask, Pace, Position};
pub use link::{Delivery, Lane, Loss, Relayed};
pub use message::{PeerMessage, StreamMark};
pub use node::{IncarnationRecord, TimeReply};
pub use restart::{Bookmark, ReportPage, ReportQuestion};
pub use routing::{Announcement, Forward, Hint, Outcome, Reply};
pub use state::{Gain, Gains, Handover, Scrub, SnapshotStep, Stretch, TransferReason};

use crate::descriptor::Descriptor;

/// Tells releases that have levels from those before them. Frames now change only by level.
pub const WIRE_VERSION: u16 = 13;

/// No frame is larger. Most are cut at a megabyte, but one message is never split.
pub const MAX_FRAME_BYTES: usize = 64 << 20;

/// One batch from one node to another. It may be lost, repeated or late without harm.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Frame {
    pub header: Header,
    pub delivery: Delivery,
    pub messages: Vec<PeerMessage>,
}

/// Why bytes are not a frame.
#[derive(Debug, thiserror::Error)]
#[error("malformed frame: {0}")]
pub struct FrameError(String);

impl Frame {
    /// The sender, which the transport must hold against its certificate.
    pub fn from(&self) -> NodeId {
        self.header.from.node
    }

    /// Whether it carries nothing but the news that its sender is alive, and the time.
    pub fn is_heartbeat(&self) -> bool {
        self.messages
            .iter()
            .all(|it| matches!(it, PeerMessage::TimeRequest(_) | PeerMessage::TimeReply { .. }))
    }

    /// The protocol's messages in it, for traces.
    pub fn paxos_messages(&self) -> impl Iterator<Item = (PartitionId, &Message)> {
        self.messages.iter().filter_map(|message| match message {
            PeerMessage::Paxos(partition, message) => Some((*partition, message)),
            _ => None,
        })
    }

    /// Its bulk messages, for traces.
    pub fn bulks(&self) -> impl Iterator<Item = &Bulk> {
        self.messages.iter().filter_map(|message| match message {
            PeerMessage::Cohort(bulk) => Some(&**bulk),
            _ => None,
        })
    }

    /// Whether it starts a snapshot, for traces.
    pub fn has_offer(&self) -> bool {
        self.snapshot_steps().any(|step| step.offered().is_some())
    }

    /// Whether it carries on a snapshot that did not fit in its offer, for traces.
    pub fn has_chunk(&self) -> bool {
        self.snapshot_steps().any(|step| matches!(step, SnapshotStep::Pages(_)))
    }

    /// Whether it asks for a snapshot's pages, for traces.
    pub fn has_want(&self) -> bool {
        self.snapshot_steps().any(|step| matches!(step, SnapshotStep::Want { .. }))
    }

    /// Whether it asks for a pre-vote for one partition, for traces.
    pub fn has_pre_vote(&self) -> bool {
        let asks = |it: &PreVote| matches!(it, PreVote::Question { .. });
        self.messages
            .iter()
            .any(|message| matches!(message, PeerMessage::Failover(_, it) if asks(it)))
    }

    /// Whether it passes on a request, for traces.
    pub fn has_forward(&self) -> bool {
        self.messages.iter().any(|message| matches!(message, PeerMessage::Forward(_)))
    }

    /// The Confirms and answers that it has in packs.
    pub fn rounds(&self) -> impl Iterator<Item = &Round> {
        self.messages.iter().flat_map(|message| match message {
            PeerMessage::Rounds(rounds) => rounds.entries(),
            _ => &[],
        })
    }

    /// How many messages it stands for.
    pub fn count(&self) -> usize {
        self.messages.iter().map(PeerMessage::count).sum()
    }

    /// Each thing in it, in words.
    pub fn parts(&self) -> impl Iterator<Item = impl fmt::Display> {
        self.messages.iter()
    }

    /// Appends the encoding to `out`.
    pub fn encode(&self, out: &mut Vec<u8>) {
        postcard::to_io(self, out).expect("writing to memory cannot fail");
    }

    /// Reads what [`Self::encode`] wrote.
    pub fn decode(bytes: &[u8]) -> Result<Self, FrameError> {
        let (frame, rest): (Self, _) =
            postcard::take_from_bytes(bytes).map_err(|error| FrameError(error.to_string()))?;
        if !rest.is_empty() {
            return Err(FrameError(format!("{} bytes after its end", rest.len())));
        }
        let reported = frame.messages.iter().flat_map(PeerMessage::reports);
        let reported = reported.map(|(_, report)| report.intents().floor());
        let mut floors = frame.messages.iter().filter_map(PeerMessage::floor).chain(reported);
        if floors.any(|floor| Descriptor::decode(&floor.descriptor).is_none()) {
            return Err(FrameError("a floor with no descriptor".into()));
        }
        Ok(frame)
    }

    fn snapshot_steps(&self) -> impl Iterator<Item = &SnapshotStep> {
        self.messages.iter().filter_map(|message| match message {
            PeerMessage::SnapshotStep(_, step) => Some(&**step),
            _ => None,
        })
    }
}
