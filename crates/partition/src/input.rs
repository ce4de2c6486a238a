//! Everything that can happen to a partition.

use edgeward_paxos::{Ballot, Configuration, Intents, Member, Message, Report, Snapshot};
use edgeward_schema::{Handover, PreVote, SnapshotStep, Stretch};
use edgeward_store::Version;
use edgeward_topology::NodeId;

use crate::effect::{Line, RequestKey};
use crate::priority::Priority;

/// One event for [`crate::Partition::handle`].
pub enum Input<'a> {
    /// A request for a partition that this node leads.
    Request(RequestKey),
    /// A Paxos message, which may be this node's own vote.
    Message(Member, Message),
    /// A pre-vote, or its reply.
    PreVote(Member, PreVote),
    /// A step in the transfer of a snapshot.
    Snapshot(Member, SnapshotStep),
    /// The leader is handing off to this node.
    Handover(Handover),
    /// The leader wants a checksum of some keys.
    ChecksumWanted(NodeId, Stretch),
    /// A floor and intents that were found outside the protocol, as in the directory.
    Intents(&'a Intents),
    /// What a neighbour held of it, after this node had started.
    Report(Member, &'a Report),
    /// The directory has answered.
    Directory(DirectoryNews),
    /// The decider of this attempt at a trade had no decision of it, at some moment after that time.
    Undecided(edgeward_store::RequestId, edgeward_cluster::Instant),

    /// The turn is ending, so proposals and reads must leave now.
    Flush,
    /// A time that the partition asked to be woken at has come.
    Timer,
    /// Messages to or from these peers were lost. The partition repeats what they have not answered,
    /// and appends [`crate::Effect::AwaitsAnswers`] again if it still waits for any peer.
    Lost(&'a [NodeId]),
    /// It was waiting for answers, and about a second has passed. It repeats whatever has made no
    /// progress, and appends [`crate::Effect::AwaitsAnswers`] again if it still waits. Frames for
    /// these peers have been on their way for all that time, so more would not help.
    Reminder(&'a [NodeId]),
    /// Pages that it asked for have been read.
    PagesRead,
    /// Its state is damaged or wrong, for this reason.
    Damaged(String),
    /// Its state can be read, but the majority contradicts it.
    Outvoted(String),
    /// An operator has saved this copy, and is giving the partition up. A damaged state must never be tried again.
    StopRetrying,
    /// An operator has saved its copy, so it is to drop that if it is forked.
    ReleaseFork,
    /// Its old disk is about to heal, so it is to log its debts.
    CarryDebts,
    /// It must put the values of its unapplied slots on disk, if it can do without them.
    Offload,
    /// It must read those values back, and is stalled meanwhile.
    Reload,
    /// The outbox has released the head of a snapshot for this member.
    SnapshotReleased(Member, Box<Snapshot>),

    /// Something has changed that may concern any partition, such as a peer's liveness.
    Sweep(Visit<'a>),
    /// It must save itself, so that the log can be cut.
    Checkpoint,
    /// It may begin an election. If its cohort has won a pre-vote, it campaigns with this configuration.
    ElectionTurn(Option<Configuration>),
    /// It may start a handoff, if it should be placed differently. It has waited with this priority.
    PlacementTurn(Priority),
    /// Its node is saturated, and would like another to lead it.
    SheddingTurn,
    /// It may do what no request waits for: expire what is due, record its election, and tell the directory of that.
    RoutineTurn,
    /// It may expire what is due.
    ExpiryTurn,
    /// It may send an offer, or one piece of a snapshot, at this line's cost.
    SnapshotTurn(Line),
}

/// What the directory said about a partition.
#[derive(Clone, Copy, Debug)]
pub enum DirectoryNews {
    /// It has answered the publication of this floor.
    Published(Ballot),
    /// It has held a floor of this ballot.
    Listed(Ballot),
    /// It named `generation` when it was asked after the fence of `catalog_version`.
    #[allow(missing_docs, reason = "the variant describes its fields")]
    Vouched { generation: u32, catalog_version: u64 },
    /// Its epitaphs agree with the state at this version.
    HasEpitaph(Version),
}

/// What a sweep asks of one partition, besides checking its leader and members.
#[derive(Clone, Copy, Debug, Default)]
pub struct Visit<'a> {
    /// Whether a follower should ask its leader if it still leads.
    pub check_leader: bool,
    /// Registrars that may have lost or missed what a leader told them.
    pub register_with: &'a [NodeId],
    /// Whether that is true of all registrars, because the topology has changed.
    pub register_all: bool,
}
