//! What every frame says about its sender, and about their link.

use edgeward_paxos::Member;
use edgeward_storage::Lsn;
use edgeward_store::Level;
use edgeward_topology::NodeId;
use serde::{Deserialize, Serialize};

use super::delays::Delays;
use crate::SyncWait;

/// What every frame says about its sender. A frame with nothing else is a heartbeat.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Header {
    pub from: Member,
    /// Drawn at random when the process starts.
    pub run_id: u32,
    pub position: Position,
    /// Counts this run's frames to this peer in the commit lane, so that the receiver believes only
    /// the newest header. Zero in the bulk lane.
    pub sequence: u64,
    pub health: Health,
    /// Set if it knows that some partition of this cluster has had a leader.
    pub is_founded: bool,
    pub link: LinkReport,
    pub catalog_version: u64,
    /// The level in that catalog. A node that does not speak it stops.
    pub level: Level,
    /// The number of its own incarnation record, and the checksum of all the records that it has.
    pub incarnation_number: u64,
    pub incarnations_checksum: u32,
    /// The version of the receiver's [`PeerMessage::Runs`] that it took in last.
    pub runs_taken: u32,
    pub load: Load,
}

/// What the sender of a frame says about its link to the receiver.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct LinkReport {
    /// How often it wants to hear from the receiver. It sends as often itself.
    pub wants: Pace,
    /// How much longer than usual it would wait for that, and the pauses that it has itself.
    #[serde(rename = "margin_ms")]
    pub delays: Delays,
    pub hearing: Hearing,
    /// Set if the receiver has been answering much more slowly than the rest of their zone.
    pub finds_slow: bool,
    /// Its monotonic clock.
    pub sent_at_us: u64,
    /// The `sent_at_us` of the oldest frame that this one is the first to answer, plus the time for
    /// which the sender held that frame on purpose.
    pub echo_us: Option<u64>,
}

/// The path by which a node hears a peer, which is the one that the peer is to use.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Hearing {
    #[default]
    AsUsual,
    /// By the detour on which the peer hands its frames to this node first.
    Through(NodeId),
    /// It has been waiting in vain, and the peer is to try every path.
    Nothing,
}

/// How far a disk has come. An honest disk never goes back.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Position {
    pub boot: u32,
    pub synced: Lsn,
}

impl Position {
    /// Whether a disk that is here has gone back, if it was once at `seen`.
    pub fn falls_short_of(self, seen: Self) -> bool {
        seen.boot > self.boot || seen.synced > self.synced
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Health {
    #[default]
    Well,
    /// It still votes, but must not be given anything new.
    Leaving,
    /// It is checking its disk, or its disk is stalled or full: as good as dead.
    Unwell,
}

/// How closely one node monitors another.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Pace {
    #[default]
    None,
    Slow,
    Fast,
}

/// How busy a node is, and how much it holds.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Load {
    pub partitions: u32,
    pub replicas: u32,
    /// How long an input waits for the node's thread to finish other work, on average.
    pub busy_us: u16,
    /// How much of its cache is in use. It is over 100 if the tables that cannot be evicted have outgrown their room.
    pub cache_percent: u8,
    /// The votes in this frame waited about this long, which is how a leader can tell a slow disk
    /// from a slow link.
    pub sync_wait: SyncWait,
    /// For how long its disk has kept it waiting so far, and how long ago its last sync finished.
    pub disk_wait_ms: u16,
    pub since_sync_ms: u16,
    /// How fast each peer may send it snapshots.
    pub snapshot_bytes_per_second: u32,
    /// Set if most of its neighbours find it much slower than the rest of their zone.
    pub is_slow: bool,
    /// Whether a frame is taking long to reach it, so that its own frames may be held up too.
    pub is_congested: bool,
    /// Set if its disk has no more room for players.
    pub is_tight_on_room: bool,
    /// Set if its disk has less room than it keeps in reserve.
    pub is_low_on_room: bool,
    /// The room on its disk.
    pub free_mb: u32,
    /// Set if any of its replicas waits for a snapshot to replace a damaged state.
    pub has_damaged_replicas: bool,
    /// Set if it will give its disk up as soon as no group needs it.
    pub has_failing_disk: bool,
    /// Set if it is starved, and leads or must elect in partitions that have a lost disk to replace.
    pub is_behind_with_repairs: bool,
    /// Set if it puts off all other work, for the sake of its own partitions or of such a peer's.
    pub puts_repairs_first: bool,
    /// The neighbours that have not reported to it since it started.
    pub awaited: NodeMask,
    /// The neighbours that may have reported slots which it still lacks, or that have what a follower of its lacks.
    /// An old disk names all, since it needs them to clear it.
    pub creditors: NodeMask,
    /// The nodes of its zone whose disks were replaced in its run, and whose new ones cannot vouch for it yet.
    /// They follow the checksum of its records of disks. `None` if it needs nobody to vouch for it.
    pub unreported_disks: Option<(u32, NodeMask)>,
    /// A lost disk that one of its groups of over three still names, if it votes there beside an awaited mate.
    pub kept_disk: Option<Member>,
    /// Its groups of over three, in partitions that span zones, where it abstains until an awaited mate reports.
    /// It also has the group of itself alone, if its disk may have forgotten such partitions.
    pub abstains_in: GroupMask,
}

impl Load {
    /// Whether its disk may be an old one, which has forgotten slots that `node` holds, or a follower of its lacks them.
    pub fn may_need_slots_of(&self, node: NodeId) -> bool {
        self.awaited.may_include(node) || self.creditors.may_include(node)
    }
}

/// A set of nodes in 64 bits, which may take in others. A zone's nodes mostly have bits of their own.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeMask(u64);

impl NodeMask {
    pub const ALL: Self = Self(u64::MAX);

    pub fn is_empty(self) -> bool {
        self.0 == 0
    }

    pub fn may_include(self, node: NodeId) -> bool {
        self.0 >> (node.0 % 64) & 1 == 1
    }
}

impl FromIterator<NodeId> for NodeMask {
    fn from_iter<I: IntoIterator<Item = NodeId>>(nodes: I) -> Self {
        Self(nodes.into_iter().fold(0, |bits, node| bits | 1 << (node.0 % 64)))
    }
}

/// A set of groups of one or of over three in 64 bits, which may take in others.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct GroupMask(u64);

impl GroupMask {
    pub fn insert(&mut self, group: &[Member]) {
        self.0 |= Self::bits(group);
    }

    pub fn may_include(self, group: &[Member]) -> bool {
        self.0 != 0 && group.len() > 3 && Self::bits(group) & !self.0 == 0
    }

    /// Whether it may have the group of which this is the only member.
    pub fn may_include_alone(self, member: Member) -> bool {
        Self::bits(&[member]) & !self.0 == 0
    }

    /// The order of the members does not matter.
    fn bits(group: &[Member]) -> u64 {
        let mix = |word: u64| (word ^ word >> 29).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        let hash = group.iter().fold(0, |hash, it| {
            hash ^ mix(mix(u64::from(it.node.0) << 32 | u64::from(it.incarnation.0)))
        });
        [58, 52, 46].into_iter().fold(0, |bits, shift| bits | 1 << ((hash >> shift) % 64))
    }
}
