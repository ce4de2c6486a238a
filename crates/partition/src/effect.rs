//! What a partition asks its shard to do. Every effect is about the partition that appended it.

use std::time::Duration;

use edgeward_cluster::{Event, Instant, Rule, Trace};
use edgeward_paxos::{Configuration, Member};
use edgeward_schema::trade::Leftover;
use edgeward_schema::{Answer, Catalog, Failure, Lane, Pace, PeerMessage, PreVote};
use edgeward_store::feed::Backlog;
use edgeward_topology::NodeId;

use crate::priority::Priority;

slotmap::new_key_type! {
    /// Names a request in the shard's table, and names nothing once that request is answered.
    /// Queues hold keys and skip the dead ones, so nobody has to search for a request that timed out.
    pub struct RequestKey;
}

/// Something that happened in a partition, or that it needs. The shard acts on effects in order.
#[derive(Debug)]
pub enum Effect {
    /// Answer the request, naming this node as the partition's leader.
    Answer(RequestKey, Result<Answer, Failure>),
    /// Fail the request without naming a leader.
    Fail(RequestKey, Failure),
    /// The request has a slot in the log, or has joined a handoff, so it may apply whatever happens to
    /// this leader.
    Proposed(RequestKey),
    /// The handoff that the request had joined will not go where it asked.
    Withdrawn(RequestKey),
    /// The partition gives the request back, to be routed again.
    Reroute(RequestKey),
    /// Like `Reroute`, for a request that has waited here for a leader and must not wait again.
    Unparked(RequestKey),
    /// The request waits here for holds. They are taken for an outage's if they are stuck.
    #[allow(missing_docs, reason = "the variant describes its fields")]
    HeldUp { key: RequestKey, is_stuck: bool },
    /// Like `Reroute`, but not before the next tick.
    RetryLater(RequestKey),
    /// The leader has answered a read or a write. The root, the directory and registries are not clients'.
    #[allow(missing_docs, reason = "the fields' names say it")]
    Served { is_write: bool, is_clients: bool },
    /// An answer took about this much of the thread's time.
    LargeAnswer(Duration),
    /// An election has begun that needs this many bytes of offloaded values.
    LargeElection(usize),
    /// A proposed transaction's result may take this many bytes once it is applied.
    ResultsReserved(usize),
    /// This many reserved bytes are free again.
    ResultsReleased(usize),

    /// Send a message to a peer.
    Send(NodeId, Lane, PeerMessage),
    /// The partition depends on this peer, so the failure detector must monitor it.
    Monitor(NodeId, Pace),
    /// Tell this node that the partition's generation has ended, until it acknowledges that.
    DeletionNotice(NodeId),
    /// Make a request to the directory.
    Directory(DirectoryTask),
    /// End what an attempt at a trade has left.
    Settle(Box<Leftover>),
    /// The same in a second, since the attempt may be young and this leader will not see it again.
    SettleLater(Box<Leftover>),
    /// Ask this hold's decider whether it is [`crate::Input::Undecided`].
    Probe(Box<Leftover>),
    /// What it keeps for its keyspace's feed, if it leads and any group has yet to acknowledge something.
    Backlog(Option<Backlog>),
    /// Whether it leads and has timers, of which some may be new. `None` if only a page can tell.
    Timers(Option<bool>),
    /// A quorum has confirmed its lead, as a [`crate::Claim`] needed.
    Confirmed,
    /// It has taken the lead, and a [`Self::Backlog`] is to follow.
    UnseenBacklog {
        /// Whether the last leader gave it up, and so speaks for it a little longer.
        is_handed_over: bool,
    },

    /// Give the partition [`crate::Input::Timer`] by this time.
    Wake(Instant),
    /// Give it [`crate::Input::Flush`] before this turn ends.
    Flush,
    /// It waits for a peer, so give it [`crate::Input::Lost`] the next time that any link has a loss.
    AwaitsAnswers,
    /// It has changed since it was saved, so give it [`crate::Input::Checkpoint`] in the next round.
    Unsaved,
    /// A snapshot has left pages that the next checkpoint would delete.
    SparePages,
    /// Queue it for [`crate::Input::PlacementTurn`].
    WantsPlacementTurn(Priority),
    /// Queue it for [`crate::Input::RoutineTurn`].
    WantsRoutineTurn,
    /// Something is due to expire, and waits for [`crate::Input::ExpiryTurn`].
    WantsExpiryTurn,
    /// Queue it for [`crate::Input::SnapshotTurn`]. It has been wanted since that time.
    WantsSnapshotTurn(Line, Rank, Instant),
    /// Queue it for [`crate::Input::ElectionTurn`].
    WantsElectionTurn {
        /// The partitions with which it shares a pre-vote, which must come first.
        cohort: Option<Cohort>,
        /// Whether a request waits for the election.
        is_awaited: bool,
    },
    /// It may not vote yet, so it is to be given this member's pre-vote again once more neighbours have reported.
    HoldQuestion(Member, Box<PreVote>),
    /// It has sent this many bytes of a snapshot.
    SnapshotSent(usize),
    /// It is sending so many `bytes`, of which those `granted` count against their receiver's grant.
    #[allow(missing_docs, reason = "the variant describes its fields")]
    SnapshotCharge { line: Line, bytes: usize, granted: usize },

    /// This node has begun to lead the partition.
    BecameLeader,
    /// It has done so because its last leader has failed, or is slow.
    FailedOver,
    /// This node has stopped leading it.
    SteppedDown,
    /// Its role or its members may have changed, so the node's statistics are out of date.
    StatsChanged,
    /// It has begun a handoff for this rule, and serves so many requests a second.
    Placed(Rule, f32),
    /// It has begun a reconfiguration that no client waits for.
    BackgroundMoveBegan,
    /// That reconfiguration has finished or was given up.
    BackgroundMoveEnded,

    /// The root partition has committed this catalog.
    Catalog(Box<Catalog>),
    /// Something to log or count.
    Event(Event),
    /// A step that the simulator wants to see.
    Trace(Box<Trace>),
}

/// The line in which a snapshot waits for its turns.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Line {
    /// The node that it goes to.
    pub to: NodeId,
    /// Who waits for it, which decides what its turns are charged to.
    pub haste: Haste,
}

/// How soon a snapshot should have its turn.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Haste {
    /// Nobody waits for it.
    None,
    /// A client or an election waits for it.
    Awaited,
    /// The same, and only its offer is to be sent. That needs no grant while a small allowance lasts.
    Express,
}

/// A snapshot's place in the shard's queue, the least pressing first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Rank {
    /// It goes to a follower. At the same priority, a member goes before a learner, and a partition
    /// that takes writes before one that is idle.
    #[allow(missing_docs, reason = "the variant describes its fields")]
    Follower { priority: Priority, is_member: bool, is_in_use: bool },
    /// It goes to a candidate, which cannot lead without it.
    Candidate,
}

/// What a partition needs of the directory.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DirectoryTask {
    /// Record the partition's floor and leader.
    Publish,
    /// Look the partition up, because the members that it knows of do not answer.
    Inquire,
    /// Replace its entry with a tombstone, because it has retired.
    PutTombstone,
    /// Leave an epitaph, because it is an issued name that has finished outside its birth zone, or take
    /// that back, because it has been restored since.
    PutEpitaph,
    /// Ask whether its generation still stands, after the fence of this catalog version.
    Vouch(u64),
}

/// Names the partitions that have lost the same leader, and whose only live configuration is the same.
/// It names no leader that has restarted, since nobody need be asked whether that still leads.
pub type Cohort = (Option<Member>, Configuration);

/// The effects of one call. A partition can only append to them.
#[derive(Debug, Default)]
pub struct Effects(Vec<Effect>);

impl Effects {
    /// Whether there are none.
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Takes the effects out, oldest first.
    pub fn drain(&mut self) -> impl Iterator<Item = Effect> {
        self.0.drain(..)
    }

    /// Gives back the room that a burst left.
    pub fn shrink(&mut self) {
        self.0.shrink_to_fit();
    }

    #[inline]
    pub(crate) fn push(&mut self, effect: Effect) {
        self.0.push(effect);
    }
}
