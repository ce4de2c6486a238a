//! What nodes send each other: one frame carries the messages of any number of partitions.

use std::fmt;

use bytes::Bytes;
use edgeward_paxos::{
    Ballot, Configuration, Copy, Floor, Intents, Member, Message, PartitionId, Slot,
};
use edgeward_storage::Lsn;
use edgeward_store::PageId;
use edgeward_topology::NodeId;
use serde::{Deserialize, Serialize};

use crate::agreed_time::TimeReply;
use crate::charter::Charter;
use crate::{Catalog, Reason, Request, Response};

/// Raised whenever a frame's encoding changes.
pub const WIRE_VERSION: u16 = 6;

/// No frame is larger. Most are cut at a megabyte, but one message is never split.
pub const MAX_FRAME_BYTES: usize = 64 << 20;

/// Which connection a frame should take, so that commits never queue behind a copy.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Lane {
    /// Small and urgent.
    Commit,
    /// Copies.
    Bulk,
}

/// One batch from one node to another. It may be lost, repeated or late without harm.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Frame {
    pub(crate) header: Header,
    pub(crate) parcels: Vec<Parcel>,
}

/// Why bytes are not a frame.
#[derive(Debug, thiserror::Error)]
#[error("malformed frame: {0}")]
pub struct FrameError(String);

/// What every frame says about its sender. A frame with nothing else is a beat.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Header {
    pub(crate) from: Member,
    /// Drawn at random when the process starts.
    pub(crate) life: u32,
    pub(crate) position: Position,
    /// Counts this life's frames to this peer in the commit lane. Zero in the bulk lane.
    pub(crate) sequence: u64,
    pub(crate) health: Health,
    /// Set if its disk will not vote again unless an operator adopts it.
    pub(crate) in_doubt: bool,
    /// Set if it knows that some partition of this cluster has had a leader.
    pub(crate) is_founded: bool,
    /// How often it wants to hear from the receiver.
    pub(crate) wants: Pace,
    /// How much longer than usual it would wait for that.
    pub(crate) slack_ms: u16,
    /// Set if it has been waiting to hear from the receiver in vain.
    pub(crate) deaf: bool,
    /// Set if it has heard from the receiver in the last few seconds.
    pub(crate) hears: bool,
    pub(crate) edition: u64,
    /// The number under which its disk is enrolled, and the checksum of its roster.
    pub(crate) enrolment: u64,
    pub(crate) roster: u32,
    pub(crate) load: Load,
}

/// A node's word on which disk it has. The greater of two is the later.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Enrolment {
    pub(crate) number: u64,
    pub(crate) member: Member,
}

/// How far a disk has come. An honest disk never goes back.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Position {
    pub(crate) boot: u32,
    pub(crate) synced: Lsn,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Health {
    Well,
    /// It still votes, but must not be given anything new.
    Leaving,
    /// It is checking its disk, or its disk is stalled or full: as good as dead.
    Unwell,
}

/// How closely one node watches another.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Pace {
    #[default]
    None,
    Slow,
    Fast,
}

/// How busy a node is as a leader, and how much it holds.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Load {
    pub(crate) partitions: u32,
    pub(crate) replicas: u32,
    pub(crate) requests_per_second: u32,
}

/// One thing inside a frame.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Parcel {
    Paxos(PartitionId, Message),
    Failover(PartitionId, Box<Poll>),
    CopyStep(PartitionId, Box<CopyStep>),
    /// Travels beside a handoff, with what the heir would like to know but can do without.
    Baton(PartitionId, Box<Baton>),
    Forward(Box<Forward>),
    Reply(Box<Reply>),
    /// Where is this partition?
    Where(PartitionId),
    /// The answer to `Where`.
    There(PartitionId, Option<Box<Hint>>),
    /// To a registrar: the partition is now here.
    Register(PartitionId, Box<Hint>),
    /// The generation that you were in has ended, as this floor shows.
    Ended(PartitionId, Box<Floor>),
    /// The answer to `Ended`.
    Noted(PartitionId),
    /// How far had my disk come before this life?
    WitnessWanted,
    /// The answer, for the asker's life.
    Witness {
        life: u32,
        position: Position,
        /// The witness has forgotten nothing that it saw in this boot of its own, or since.
        unbroken_since: u32,
    },
    /// From a disk that is in doubt: which configurations does this partition still need?
    IntentsWanted(PartitionId),
    /// The answer.
    Intents(PartitionId, Box<Intents>),
    /// An encoded frame on its way through an exit or a gateway, between nodes that have no connection.
    Relay {
        to: NodeId,
        lane: Lane,
        frame: Bytes,
    },
    CatalogWanted,
    Catalog(Box<Catalog>),
    Scrub(PartitionId, Box<Scrub>),
    /// To a peer whose roster differs.
    Roster(Vec<Enrolment>),
    /// Asks for the receiver's time. It carries the sender's monotonic clock, in microseconds.
    TimeRequest(u64),
    /// The answer, for the process with this `life`.
    TimeReply {
        life: u32,
        reply: Box<TimeReply>,
    },
}

/// A trial vote, which changes nothing on disk.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Poll {
    /// I do not lead this partition, and know of nobody alive who does. Do you?
    Question {
        trial: u32,
        promised: Ballot,
        intents: Intents,
    },
    /// With no intents if the voter has no record.
    Answer(Vote),
    /// Do you still lead this ballot? Answered only if not.
    Check(Ballot),
    Ended(Ballot),
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Vote {
    pub(crate) trial: u32,
    pub(crate) promised: Ballot,
    pub(crate) intents: Option<Intents>,
    /// A leader that the voter is, or has just heard from.
    pub(crate) leader: Option<Claim>,
    /// From a leader: whether it is keeping the asker up to date.
    pub(crate) is_following: bool,
    /// From a candidate: whether the copy that it needs is arriving.
    pub(crate) is_fetching: bool,
}

/// That a member leads a ballot, for as long as it is in this boot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Claim {
    pub(crate) member: Member,
    pub(crate) boot: u32,
    pub(crate) ballot: Ballot,
}

/// The steps of a copy. The receiver pulls what it lacks, so a copy can resume.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum CopyStep {
    /// The head, with all the pages if they are few.
    Offer {
        copy: Box<Copy>,
        pages: Vec<Bytes>,
    },
    Want {
        pages: Vec<PageId>,
        /// By the receiver's clock. It only puts one receiver's questions in order.
        asked_us: u64,
    },
    Pages(Vec<Bytes>),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Baton {
    pub(crate) reason: Reason,
}

/// What the members of a partition tell each other to compare their state.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Scrub {
    Question(Stretch),
    Answer {
        number: u64,
        checksum: u64,
    },
    /// To a member that the majority contradicts. It is named, in case the disk is another by now.
    Outvoted {
        member: Member,
        slot: Slot,
    },
}

/// Some keys of a partition, as they are after one slot.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Stretch {
    /// Drawn at random, and repeated by the answers.
    pub(crate) number: u64,
    pub(crate) generation: u32,
    pub(crate) slot: Slot,
    pub(crate) start: Bytes,
}

/// A request on its way to a leader.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Forward {
    pub(crate) job: u64,
    pub(crate) request: Request,
    /// The receiver's life, if the sender has heard from it. Another life cannot tell a repeat.
    pub(crate) life: Option<u32>,
    /// The ballot of the hint that was followed. A receiver that is behind it waits a little.
    pub(crate) ballot: Ballot,
    /// Whether the receiver should pass it on, because the sender cannot reach the leader.
    pub(crate) relay: bool,
    /// A first floor, of which the members may not have heard.
    pub(crate) floor: Option<Box<Floor>>,
    /// The edition of the keyspace's latest fence. A receiver that has yet to learn of it might
    /// answer from a generation that has been replaced.
    pub(crate) fence: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Reply {
    /// The asker's life, since job numbers start again in each.
    pub(crate) life: u32,
    pub(crate) job: u64,
    pub(crate) outcome: Outcome,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Outcome {
    Done(Response),
    /// Ask elsewhere. `proposed` says that this attempt may be applied nonetheless.
    Redirect {
        hint: Option<Hint>,
        proposed: bool,
    },
}

/// Where a partition was at some ballot. Hints never decide safety.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Hint {
    pub(crate) ballot: Ballot,
    pub(crate) leader: Option<NodeId>,
    pub(crate) configuration: Configuration,
    /// Whether the source is kept up to date. A tombstone is not.
    pub(crate) fresh: bool,
}

impl Frame {
    /// The sender, which the transport must hold against its certificate.
    pub fn from(&self) -> NodeId {
        self.header.from.node
    }

    /// Whether it carries nothing but the news that its sender is alive, and the time.
    pub fn is_beat(&self) -> bool {
        self.parcels
            .iter()
            .all(|it| matches!(it, Parcel::TimeRequest(_) | Parcel::TimeReply { .. }))
    }

    /// The protocol's messages in it, for traces.
    pub fn messages(&self) -> impl Iterator<Item = (PartitionId, &Message)> {
        self.parcels.iter().filter_map(|parcel| match parcel {
            Parcel::Paxos(partition, message) => Some((*partition, message)),
            _ => None,
        })
    }

    /// Whether it starts a copy, for traces.
    pub fn has_offer(&self) -> bool {
        self.copy_steps().any(|step| matches!(step, CopyStep::Offer { .. }))
    }

    /// Whether it carries on a copy that did not fit in its offer, for traces.
    pub fn has_chunk(&self) -> bool {
        self.copy_steps().any(|step| matches!(step, CopyStep::Pages(_)))
    }

    /// Whether it asks for a copy's pages, for traces.
    pub fn has_want(&self) -> bool {
        self.copy_steps().any(|step| matches!(step, CopyStep::Want { .. }))
    }

    /// Whether it passes on a request, for traces.
    pub fn has_forward(&self) -> bool {
        self.parcels.iter().any(|parcel| matches!(parcel, Parcel::Forward(_)))
    }

    /// Each thing in it, in words.
    pub fn parts(&self) -> impl Iterator<Item = impl fmt::Display> {
        self.parcels.iter()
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
        let mut floors = frame.parcels.iter().filter_map(Parcel::floor);
        if floors.any(|floor| Charter::decode(&floor.charter).is_none()) {
            return Err(FrameError("a floor with no charter".into()));
        }
        Ok(frame)
    }

    fn copy_steps(&self) -> impl Iterator<Item = &CopyStep> {
        self.parcels.iter().filter_map(|parcel| match parcel {
            Parcel::CopyStep(_, step) => Some(&**step),
            _ => None,
        })
    }
}

impl fmt::Display for Parcel {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Paxos(partition, message) => write!(f, "{partition} {message:?}"),
            Self::Failover(partition, poll) => write!(f, "{partition} {poll:?}"),
            Self::CopyStep(partition, step) => write!(f, "{partition} {step:?}"),
            Self::Forward(forward) => {
                let Forward { job, request, ballot, relay, .. } = &**forward;
                let (verb, id) = (if *relay { "Relay" } else { "Forward" }, request.address.id());
                write!(f, "{id} {verb} job {job} at {ballot}: {:?}", request.operation)
            }
            other => write!(f, "{other:?}"),
        }
    }
}

impl Parcel {
    /// Whether it may wait a few milliseconds for company on a long link.
    pub(crate) fn can_wait(&self) -> bool {
        matches!(self, Self::Paxos(_, Message::Confirm { .. } | Message::Confirmed { .. }))
    }

    /// Roughly its encoded size.
    pub(crate) fn size(&self) -> usize {
        let sum = |pages: &[Bytes]| pages.iter().map(Bytes::len).sum::<usize>();
        match self {
            Self::Paxos(_, message) => message.size(),
            Self::CopyStep(_, step) => match &**step {
                CopyStep::Offer { copy, pages } => copy.image.len() + sum(pages),
                CopyStep::Want { pages, .. } => 20 * pages.len(),
                CopyStep::Pages(pages) => sum(pages),
            },
            Self::Relay { frame, .. } => frame.len(),
            Self::Forward(forward) => forward.request.size(),
            Self::Reply(reply) => match &reply.outcome {
                Outcome::Done(response) => response.size(),
                Outcome::Redirect { .. } => 100,
            },
            _ => 200,
        }
    }

    fn floor(&self) -> Option<&Floor> {
        match self {
            Self::Paxos(_, Message::Promise(promise)) => Some(promise.intents.floor()),
            Self::Paxos(_, Message::Refused { floor, .. }) => Some(floor),
            Self::Paxos(_, message) => message.floor(),
            Self::Failover(_, poll) => match &**poll {
                Poll::Question { intents, .. } => Some(intents.floor()),
                Poll::Answer(vote) => vote.intents.as_ref().map(Intents::floor),
                Poll::Check(_) | Poll::Ended(_) => None,
            },
            Self::CopyStep(_, step) => match &**step {
                CopyStep::Offer { copy, .. } => Some(copy.intents.floor()),
                CopyStep::Want { .. } | CopyStep::Pages(_) => None,
            },
            Self::Forward(forward) => forward.floor.as_deref(),
            Self::Ended(_, floor) => Some(floor),
            _ => None,
        }
    }
}
