//! Every kind of message, and what links need to know of each.

use std::fmt;

use bytes::Bytes;
use edgeward_paxos::{
    Batch, BatchVote, Bulk, Floor, Intents, Member, Message, Moment, PartitionId, Report, Rounds,
    Sealed,
};
use edgeward_store::Level;
use edgeward_topology::NodeId;
use serde::{Deserialize, Serialize};

use super::election::PreVote;
use super::header::Position;
use super::link::{Loss, Relayed};
use super::node::{IncarnationRecord, TimeReply};
use super::restart::{ReportPage, ReportQuestion};
use super::routing::{Announcement, Forward, Hint, Outcome, Reply};
use super::state::{Gains, Handover, Scrub, SnapshotStep, TransferReason};
use crate::Catalog;
use crate::marks::Keeping;

/// One thing inside a frame.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum PeerMessage {
    Paxos(PartitionId, Message),
    Failover(PartitionId, Box<PreVote>),
    /// Has this leader's node failed? It is the pre-vote of every partition that the node led.
    CohortPreVote(Member),
    /// The answer, which is sent only if the sender does not hear that node either.
    CohortPreVoteGranted(Member),
    /// Many partitions' Prepares, or their Promises.
    Cohort(Box<Bulk>),
    SnapshotStep(PartitionId, Box<SnapshotStep>),
    /// Travels beside a handoff, with what the transferee would like to know but can do without.
    TransferReason(PartitionId, Box<TransferReason>),
    Forward(Box<Forward>),
    Reply(Box<Reply>),
    /// Where is this partition?
    Where(PartitionId),
    /// The answer to `Where`.
    There(PartitionId, Option<Box<Hint>>),
    /// From an old disk, to the leader that `There` has named. The answer is a refusal that brings the floor.
    WhichFloor(PartitionId),
    /// To a registrar: the partition is now here. If its name was issued, it ends at that time.
    Register(PartitionId, Box<Hint>, Option<u64>),
    /// The generation that you were in has ended, as this floor shows.
    Ended(PartitionId, Box<Floor>),
    /// The same from a node that is being drained, so keep the floor even if you have no record.
    Bequest(PartitionId, Box<Floor>),
    /// The answer to `Ended`.
    Noted(PartitionId),
    /// Messages between us were lost, so send again whatever I have not answered.
    Lost(Loss),
    /// How far had my disk come before this run?
    WatermarkWanted,
    /// The answer, for the asker's run ID.
    Watermark {
        run_id: u32,
        position: Position,
    },
    /// What do you hold of my groups?
    ReportWanted(ReportQuestion),
    /// The answer.
    Reports(Box<ReportPage>),
    /// Is the run that reported to me still alive, at this moment of mine?
    AliveWanted(Moment),
    /// The answer, for the asker's run ID.
    Alive {
        run_id: u32,
        moment: Moment,
    },
    /// The runs of the sender's neighbours that it has heard of, and does not know to have ended.
    /// It names its own only if an operator has vouched for it, which tells an earlier release nothing new.
    Runs {
        version: u32,
        runs: Vec<(NodeId, u32)>,
    },
    /// Which of your runs is the present one? `run_id` is the asker's.
    RunWanted {
        run_id: u32,
        question: u32,
    },
    /// The one in this frame's header. It repeats the question.
    Run {
        run_id: u32,
        question: u32,
    },
    Relay(Box<Relayed>),
    /// The sender has found this neighbour to be down. The receiver checks for itself.
    Suspect(NodeId),
    Keeping(Box<Keeping>),
    CatalogWanted,
    Catalog(Box<Catalog>),
    Scrub(PartitionId, Box<Scrub>),
    /// To a peer whose incarnation records differ.
    Incarnations(Vec<IncarnationRecord>),
    /// Asks for the receiver's time. It carries the sender's monotonic clock, in microseconds.
    TimeRequest(u64),
    /// The answer, for the process with this `run_id`.
    TimeReply {
        run_id: u32,
        reply: Box<TimeReply>,
    },
    /// Follows snapshots, to find how fast they may go.
    Streamed(StreamMark),
    /// The answer, once those snapshots are on disk.
    Stored(StreamMark),
    /// The steady Accepts of many partitions.
    Batch(Batch),
    /// The answer.
    BatchVote(BatchVote),
    /// A `Register` between the zones of a large cluster. It rides from node to node in frames that leave anyway.
    Announce(Box<Announcement>),
    /// What the sender's seal shows. From level 3 it comes before the last page of a report to another zone.
    Sealed(Box<Sealed>),
    /// Runs that must never count again: of the sender's `peers`, and its `own`. It needs level 4.
    Superseded {
        peers: Vec<(NodeId, u32)>,
        own: Vec<u32>,
    },
    /// In place of `TransferReason`, if there are gains to tell. It needs level 4.
    Handover(PartitionId, Box<Handover>),
    /// Many partitions' Confirms, or their answers. It needs level 4.
    Rounds(Rounds),
    /// Follows `ReportWanted`, if the sender's seal has many runs since the last that had caught up. It needs level 5.
    FutileRuns(Vec<u32>),
}

/// A point in the snapshots that one node sends to another.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StreamMark {
    /// How much came before it.
    pub bytes: u64,
    /// The sender's monotonic clock then.
    pub sent_us: u64,
}

impl fmt::Display for PeerMessage {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Paxos(partition, message) => write!(f, "{partition} {message:?}"),
            Self::Failover(partition, pre_vote) => write!(f, "{partition} {pre_vote:?}"),
            Self::SnapshotStep(partition, step) => write!(f, "{partition} {step:?}"),
            Self::Forward(forward) => {
                let Forward { request_key, request, ballot, relay, .. } = &**forward;
                let (verb, id) = (if *relay { "Relay" } else { "Forward" }, request.address.id());
                write!(f, "{id} {verb} request {request_key} at {ballot}: {:?}", request.operation)
            }
            other => write!(f, "{other:?}"),
        }
    }
}

impl PeerMessage {
    /// As much of `handover` as a cluster at this level can be told.
    pub fn handover(partition: PartitionId, handover: Handover, level: Level) -> Self {
        if level >= Level::FOURTH && handover.gains != Gains::default() {
            Self::Handover(partition, Box::new(handover))
        } else {
            Self::TransferReason(partition, Box::new(TransferReason { reason: handover.reason }))
        }
    }

    /// Whether it concerns the receiving node as a whole, and not one of its partitions.
    #[inline]
    pub fn is_for_node(&self) -> bool {
        matches!(
            self,
            Self::WatermarkWanted
                | Self::Watermark { .. }
                | Self::ReportWanted(..)
                | Self::Reports(_)
                | Self::Sealed(_)
                | Self::FutileRuns(_)
                | Self::AliveWanted(_)
                | Self::Alive { .. }
                | Self::Runs { .. }
                | Self::Superseded { .. }
                | Self::RunWanted { .. }
                | Self::Run { .. }
                | Self::Relay(_)
                | Self::Announce(_)
                | Self::Suspect(_)
                | Self::Keeping(_)
                | Self::CatalogWanted
                | Self::Catalog(_)
                | Self::Incarnations(_)
                | Self::TimeRequest(_)
                | Self::TimeReply { .. }
        )
    }

    /// Whether a quorum may come to rest on it, so that [`Self::Runs`] must arrive no later.
    pub fn is_testimony(&self) -> bool {
        match self {
            Self::Paxos(_, message) => message.is_vote(),
            Self::Cohort(bulk) => !bulk.holds_prepares(),
            Self::Rounds(rounds) => rounds.has_vote(),
            Self::BatchVote(_) | Self::Reports(_) | Self::Alive { .. } => true,
            _ => false,
        }
    }

    /// Whether it may wait a few milliseconds for company on a long link.
    pub fn can_wait(&self) -> bool {
        matches!(
            self,
            Self::Paxos(_, Message::Confirm { .. } | Message::Confirmed { .. }) | Self::Rounds(_)
        )
    }

    /// For how many messages it stands.
    pub fn count(&self) -> usize {
        match self {
            Self::Batch(batch) => batch.partitions().len(),
            Self::BatchVote(vote) => vote.count().max(1),
            Self::Rounds(rounds) => rounds.entries().len(),
            _ => 1,
        }
    }

    /// Roughly its encoded size.
    pub fn size(&self) -> usize {
        let sum = |pages: &[Bytes]| pages.iter().map(Bytes::len).sum::<usize>();
        match self {
            Self::Paxos(_, message) => message.size(),
            Self::Batch(batch) => batch.size(),
            Self::Rounds(rounds) => 40 * rounds.entries().len(),
            Self::SnapshotStep(_, step) => match &**step {
                SnapshotStep::Offer { snapshot, pages } => snapshot.image.len() + sum(pages),
                SnapshotStep::Want { pages, .. } | SnapshotStep::Outline { slices: pages, .. } => {
                    20 * pages.len()
                }
                SnapshotStep::Pages(pages) => sum(pages),
            },
            Self::Cohort(bulk) => bulk.size(),
            Self::Reports(page) => 200 * (1 + page.reports.len()),
            Self::Relay(relayed) => relayed.frame.len(),
            Self::Forward(forward) => forward.request.size(),
            Self::Reply(reply) => match &reply.outcome {
                Outcome::Done(response) => response.size(),
                Outcome::Redirect { .. } => 100,
            },
            _ => 200,
        }
    }

    pub(super) fn reports(&self) -> &[(PartitionId, Report)] {
        match self {
            Self::Reports(page) => &page.reports,
            _ => &[],
        }
    }

    pub(super) fn floor(&self) -> Option<&Floor> {
        match self {
            Self::Paxos(_, Message::Promise(promise)) => Some(promise.intents.floor()),
            Self::Paxos(_, Message::Refused { floor, .. }) => Some(floor),
            Self::Paxos(_, message) => message.floor(),
            Self::Failover(_, pre_vote) => match &**pre_vote {
                PreVote::Question { intents, .. } => Some(intents.floor()),
                PreVote::Answer(reply) => reply.intents.as_ref().map(Intents::floor),
                PreVote::Check(_)
                | PreVote::Ended(_)
                | PreVote::CommitWanted
                | PreVote::LostValues
                | PreVote::FetchFor(..) => None,
            },
            Self::SnapshotStep(_, step) => step.floor(),
            Self::Forward(forward) => forward.floor.as_deref(),
            Self::Ended(_, floor) | Self::Bequest(_, floor) => Some(floor),
            _ => None,
        }
    }
}
