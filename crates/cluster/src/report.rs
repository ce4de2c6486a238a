//! What a node tells its driver about itself, for logs, metrics and operators.

use std::cmp::Ordering;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use edgeward_paxos::{Ballot, Digest, Member, PartitionId, Probe, Record, Slot, Standing};
use edgeward_schema::{Address, Reason, percent_full};
use edgeward_storage::Lsn;
use edgeward_topology::NodeId;

/// How long a partition that has lost no member may take to finish a move or a creation, before the
/// stats count it as leaderless or short. A busy cluster always has some such partitions.
pub const SETTLING_GRACE: Duration = Duration::from_secs(5);
/// How many of its busiest partitions a node names, and how many of its largest.
pub const RANKED: usize = 12;
/// No smaller partition is listed among the largest.
pub const LARGE_BYTES: u64 = 1 << 20;

/// Something that happened, and that is rare enough to be told one by one.
#[derive(Clone, Debug, PartialEq)]
#[allow(missing_docs, reason = "the fields' names say it")]
pub enum Event {
    /// This node won an election, for which it sent `messages` and needed votes from `zones`.
    /// `first` marks a new partition's first leader.
    Elected { partition: PartitionId, ballot: Ballot, first: bool, zones: u32, messages: u32 },
    /// This node took up a handoff, from itself if only members changed.
    TookOver { partition: PartitionId, ballot: Ballot, from: NodeId, reason: Reason },
    /// Follows any of those, if a client's partition was led by another node before.
    Arrived { address: Address, from: NodeId, reason: Reason },
    /// The intents before this node's were collected, this long after it began to lead.
    Collected { partition: PartitionId, after: Duration },
    /// This node learned that a creation was never confirmed, and has been taken back.
    CreationCancelled { partition: PartitionId },
    /// A peer that this node depends on went silent, or came back.
    PeerChanged { peer: NodeId, up: bool },
    /// A node has become much slower than the rest of its zone, or this one has recovered.
    Slow { node: NodeId, is_slow: bool },
    /// The zones whose disks are slow are now these.
    SlowZones { zones: Vec<String> },
    /// While this node served, its peers took another disk for its own.
    Contested,
    /// Replicas of a partition that this node leads differ at one slot. Those that a majority
    /// contradicts are told to give up their states and their disks; with no majority, there are none.
    Diverged { partition: PartitionId, outvoted: Vec<NodeId> },
    /// This node's replica holds commits that the partition's later leaders lack, and keeps them.
    Forked { address: Address },
    /// The same, because it was written off with its zone.
    GivenUp { address: Address },
    /// This node's replica has given up a damaged state, and waits for a snapshot.
    Damaged { partition: PartitionId, why: String },
    /// This node will give up its disk as soon as no group needs it.
    DiskCondemned { why: String },
    /// This node's disk lacks what it once had. It now votes only where its mates can vouch for the group.
    DiskWentBack { why: String },
    /// Too many of this node's keepers changed while it was down, so its disk is treated as one that has gone back.
    KeepersChanged,
    /// For some seconds, too few of this node's keepers have answered to show whether its disk has gone back.
    AwaitingKeepers { keepers: Vec<NodeId> },
    /// Follows either of those, once the disk is known to lack nothing or has been vouched for.
    DiskIsCurrent,
    /// The catalog has a new version.
    CatalogChanged,
}

/// What a node says of a peer that it monitors.
#[derive(Clone, Copy, Debug)]
pub struct PeerStatus {
    /// Which peer.
    pub node: NodeId,
    /// Whether it answers, and can vote.
    pub is_up: bool,
    /// Whether frames to or from it go round a bad link.
    pub is_detoured: bool,
}

/// Where a node is in its life.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Phase {
    /// Asking its peers whether its disk is as new as they remember. It neither votes nor answers.
    Checking,
    /// The normal state.
    Serving,
    /// Handing off what it leads, because it was asked to stop.
    Leaving,
    /// It leads nothing and owes no answer, or it has been removed: the driver may stop it.
    Left,
    /// Its disk is old or damaged, for the reason given. The driver must stop it, set the disk
    /// aside, and start a node on an empty disk with a new incarnation. But see
    /// `Node::disk_error`.
    Untrusted(String),
}

/// A node's view of itself and its surroundings. Cheap enough to take every second.
#[derive(Clone, Debug)]
pub struct Status {
    /// Who it is.
    pub member: Member,
    /// What it is doing.
    pub phase: Phase,
    /// Whether its disk is known to hold all that was listed of it.
    pub standing: Standing,
    /// While that is unknown, the keepers of its mark that have yet to answer.
    pub awaited_keepers: Vec<NodeId>,
    /// Whether its disk has stopped finishing writes.
    pub disk_stalled: bool,
    /// What comparing itself with the others shows.
    pub outliers: Outliers,
    /// Whether it turns clients away because it has yet to get the newest catalog since it started.
    pub lacks_catalog: bool,
    /// Whether an earlier run may have had a newer catalog, which this one has yet to get back from its peers.
    pub may_have_old_catalog: bool,
    /// Whether the cluster can never take a write, because it was started without founding disks.
    pub is_unfounded: bool,
    /// The peers that it monitors.
    pub peers: Vec<PeerStatus>,
    /// What it holds.
    pub stats: Stats,
    /// What it has done since it started.
    pub totals: Totals,
}

/// Who is out of step with the rest, as one node sees it.
#[derive(Clone, Debug, Default)]
pub struct Outliers {
    /// Whether most of its neighbours find it much slower than the rest of their zone.
    pub is_slow: bool,
    /// The zones most of whose disks have for a while taken over a second.
    pub slow_zones: Vec<String>,
    /// See [`crate::AgreedTime::refused_jump`].
    pub refused_jump: Option<(i64, u64)>,
    /// Whether most of its keepers are down, so that its votes cannot take a partition to another zone.
    pub lacks_keepers: bool,
    /// Whether an operator's word for its disk has yet to take effect, since the volume may have moved.
    pub holds_word: bool,
}

/// What a node uses of the larger shares of its memory budget.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct MemoryUse {
    /// Cached state.
    pub cached_bytes: u64,
    /// What waits for the disk.
    pub write_backlog_bytes: u64,
    /// What grows with the partitions and cannot be evicted: their records, and the tables of feeds and queues.
    pub table_bytes: u64,
    /// The slots of partitions whose state is not cached.
    pub unapplied_bytes: u64,
}

/// What a node holds. Counted in the background, so a second or so old.
#[derive(Clone, Debug, Default)]
pub struct Stats {
    /// Partitions that it leads.
    pub leading: u64,
    /// Those of them that are the root or part of the directory.
    pub leading_system: u64,
    /// Partitions whose data it holds, those that it leads included.
    pub replicas: u64,
    /// Partitions for which it is only a witness.
    pub witnessing: u64,
    /// Partitions that have left only a tombstone.
    pub tombstones: u64,
    /// Partitions that lack a leader or a member.
    pub at_risk: AtRisk,
    /// The members that are draining or gone, and how many of its replicas still have each.
    pub stranded: BTreeMap<Member, u64>,
    /// The catalog's version when the count began.
    pub catalog_version: u64,
    /// The live intents of the partitions that it leads.
    pub live_intents: LiveIntents,
    /// What it uses of its memory budget.
    pub memory: MemoryUse,
    /// What it has lately answered for clients.
    pub served: Served,
    /// The largest partitions that it leads, largest first, with the bytes that count toward their
    /// limit. This is up to 15 seconds old, and lacks those not in memory since the node started.
    pub largest: Vec<(Address, u64)>,
}

/// What it would cost the partitions of one node if nodes were stopped.
#[derive(Clone, Debug, Default)]
pub struct Slack {
    /// Whether the count has taken in the node's start, and all that it has since learned of its peers.
    pub is_current: bool,
    /// The nodes that one of its partitions cannot spare, since too few others could carry it.
    pub needed: BTreeSet<NodeId>,
    /// The other members of its partitions whose groups have one member each.
    pub lone_mates: BTreeSet<NodeId>,
    /// The partitions that have no other member.
    pub sole_copies: u64,
    /// About what their snapshots would take.
    pub sole_bytes: u64,
    /// Their keyspaces' editions.
    pub sole_editions: BTreeSet<String>,
    /// Whether any of its partitions has an election quorum that is up.
    pub has_quorum: bool,
    /// Whether it has peers on other hosts, and all of them are silent.
    pub hears_nobody: bool,
    /// Whether any of its partitions has no election quorum that is up.
    pub lacks_quorum: bool,
    /// What it hears of its zone, against what it does not.
    pub zone_heard: Option<Ordering>,
}

/// How many live intents some partitions have.
#[derive(Clone, Copy, Debug, Default)]
pub struct LiveIntents {
    /// All of them together.
    pub sum: u64,
    /// The one that has most.
    pub max: u64,
}

/// Requests a second.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
#[allow(missing_docs, reason = "the fields' names say it")]
pub struct Rates {
    pub writes: f32,
    pub reads: f32,
}

/// What a node has lately answered as the leader of clients' partitions.
#[derive(Clone, Debug, Default)]
pub struct Served {
    /// For all of them together.
    pub all: Rates,
    /// For the busiest, busiest first.
    pub busiest: Vec<(Address, Rates)>,
}

/// The part of the [`Stats`] whose counts are zero in a healthy cluster.
#[derive(Clone, Debug, Default)]
pub struct AtRisk {
    /// Replicas whose leader is down, or is still unknown a few seconds after a move or a creation.
    pub leaderless: u64,
    /// Partitions that it leads with a member down, or not yet filled. After a move or a creation
    /// that lost no member, the new members have a few seconds to fill before the partition counts.
    /// A damaged replica counts too, on its own node, and so does a registry that has yet to be read for
    /// abandoned births since a disk was lost.
    pub short_of_replicas: u64,
    /// Those of them that it leads for clients, and that still have a group in a zone that is dark.
    pub in_dark_zones: u64,
    /// Partitions that it leads with too many members on one host. They are short of replicas too.
    pub sharing_hosts: u64,
    /// Partitions in which it has yet to catch up since it started, and so counts as failed.
    pub behind: u64,
    /// The nodes that have not told it what they hold since it started: those of its zone, and any others
    /// that one of its partitions waits for.
    pub awaited: BTreeSet<NodeId>,
    /// Which nodes its partitions can spare.
    pub slack: Slack,
    /// Replicas that have a member which is down or gone.
    pub exposed: u64,
    /// Replicas that have a lost disk to replace, or an old one's debt to pay, and still can.
    pub endangered: u64,
    /// For each such disk, those of them that lead or have no leader. The others may merely have missed the repair.
    pub mending: BTreeMap<Member, u64>,
    /// Replicas whose own state is damaged.
    pub damaged: u64,
    /// For each keyspace, the replicas that hold commits which their partitions' later leaders lack.
    pub forked: BTreeMap<String, u64>,
}

impl Status {
    /// Whether it hears no other host, and has no partition that can do without them.
    pub fn is_isolated(&self) -> bool {
        let slack = &self.stats.at_risk.slack;
        slack.hears_nobody && !slack.has_quorum
    }

    /// Whether it cannot reach most of its zone, so that any other node would serve a client better. It
    /// still serves what it can. Silent nodes that none of its partitions needs, such as new ones, are no reason.
    pub fn is_cut_off(&self) -> bool {
        let slack = &self.stats.at_risk.slack;
        self.is_isolated()
            || match slack.zone_heard {
                Some(Ordering::Less) => slack.lacks_quorum || !slack.has_quorum,
                Some(Ordering::Equal) => !slack.has_quorum,
                Some(Ordering::Greater) | None => false,
            }
    }
}

impl AtRisk {
    /// The partitions that are a member short, as their leader or that member itself knows.
    pub fn short_or_behind(&self) -> u64 {
        self.short_of_replicas + self.behind
    }
}

impl Stats {
    /// Lists a partition among the largest, if it is one of them.
    pub fn note_size(&mut self, bytes: u64, address: impl FnOnce() -> Address) {
        let rank = self.largest.partition_point(|(_, other)| *other >= bytes);
        if bytes >= LARGE_BYTES && rank < RANKED {
            self.largest.truncate(RANKED - 1);
            self.largest.insert(rank, (address(), bytes));
        }
    }

    /// How much of its limit the largest has used.
    pub fn fullest_percent(&self) -> u64 {
        self.largest.first().map_or(0, |(_, bytes)| percent_full(*bytes))
    }
}

/// Counters that only grow.
#[derive(Clone, Debug, Default)]
pub struct Totals {
    /// Writes answered as leader.
    pub writes: u64,
    /// Reads answered as leader.
    pub reads: u64,
    /// Requests passed to another node.
    pub forwards: u64,
    /// Forwarded requests that came back with a better hint.
    pub redirects: u64,
    /// Questions and hints sent to the directory.
    pub directory_requests: u64,
    /// Requests refused as overload.
    pub overloads: u64,
    /// What went to other nodes.
    pub sent: SentTotals,
    /// Bytes handed to the state engine, by checkpoints, evictions and snapshots.
    pub saved_bytes: u64,
    /// Checkpoints finished, each of which lets the log be cut.
    pub checkpoints: u64,
    /// What the scrubber has done.
    pub scrub: ScrubTotals,
    /// Reads of the state engine that partitions asked for, those of the start included.
    pub page_reads: u64,
    /// Accepts and pieces of snapshots that were dropped for lack of memory.
    pub dropped_for_memory: u64,
}

/// The part of the [`Totals`] that counts what went to other nodes.
#[derive(Clone, Debug, Default)]
pub struct SentTotals {
    /// Frames sent.
    pub frames: u64,
    /// Those of them that were sent only to show that this node is alive.
    pub heartbeats: u64,
    /// Bytes of snapshots sent to other nodes.
    pub snapshot_bytes: u64,
}

/// The scrubber's part of the [`Totals`].
#[derive(Clone, Debug, Default)]
pub struct ScrubTotals {
    /// Bytes of state read back to look for damage.
    pub bytes: u64,
    /// Times that the scrubber has reached the last of its replicas.
    pub passes: u64,
    /// Stretches of keys for which every data member gave its checksum.
    pub comparisons: u64,
}

/// A step that only a simulator wants to see. See [`crate::Settings::trace`].
#[derive(Clone, Debug)]
#[allow(missing_docs, reason = "the fields' names say it")]
pub enum Trace {
    /// A record was put in the log's next batch.
    Wrote { lsn: Lsn, partition: PartitionId, record: Record },
    /// A slot was applied, which brought the log to this digest.
    Committed { partition: PartitionId, generation: u32, slot: Slot, value: Bytes, digest: Digest },
    /// The protocol took a rare path.
    Probe(Probe),
}
