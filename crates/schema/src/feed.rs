//! A keyspace's feed: its settings in the catalog, and what a consumer and a node say to each other. It needs level 4.
//!
//! [`edgeward_store::feed`] has the rule. A consumer asks each node for the changes of all that it leads.

use std::collections::BTreeMap;

use bytes::Bytes;
use edgeward_paxos::PartitionId;
use edgeward_store::feed::{GroupId, Owed, Position, Stretch, Terms};
use edgeward_store::limits::MAX_KEY_BYTES;
use edgeward_store::{Item, Party};
use edgeward_topology::NodeId;
use serde::{Deserialize, Serialize};

/// Every partition's head has a position for each.
pub const MAX_GROUPS: usize = 16;
/// The most that a consumer is sent at once, unless it is one record. A stock gRPC client takes 4 MiB.
pub const MAX_REPLY_BYTES: usize = (4 << 20) - (16 << 10);
/// The same for a recorder. It takes a partition's next batch only once a store has the last, so the size is its speed.
pub const MAX_RECORDED_BYTES: usize = 14 << 20;
/// The most stretches in one batch.
pub const MAX_BATCH_PARTITIONS: usize = 4096;
/// The most queues of one keyspace that can have workers at once. A node looks at each when a timer is put.
pub const MAX_QUEUES: usize = 64;
/// The most timers in one answer.
pub const MAX_TIMERS_LENT: usize = 1024;

/// The settings of a feed. It has at least one group.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Feed {
    /// The catalog version that last changed it.
    pub revision: u64,
    pub groups: BTreeMap<String, GroupId>,
    pub has_old_values: bool,
    /// The most that the partitions which one node leads keep for it together.
    pub budget_bytes: u64,
}

/// Who is given an edition's changes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reach {
    Consumers,
    /// Nobody yet, since its restore may never be published.
    Withheld,
}

/// The most that a consumer of this group is sent at once.
pub fn reply_bytes(feeds: &BTreeMap<String, Feed>, group: GroupId) -> usize {
    if is_recorders(feeds, group) { MAX_RECORDED_BYTES } else { MAX_REPLY_BYTES }
}

/// Whether it is a group of `edgeward backup follow`, which names those like `backup-9f2c41d7`.
pub fn is_recorders(feeds: &BTreeMap<String, Feed>, group: GroupId) -> bool {
    let is_drawn = |it: &str| it.len() == 8 && it.bytes().all(|it| it.is_ascii_hexdigit());
    let mut all = feeds.values().flat_map(|it| &it.groups);
    all.any(|(name, id)| *id == group && name.strip_prefix("backup-").is_some_and(is_drawn))
}

impl Default for Feed {
    fn default() -> Self {
        Self { revision: 0, groups: BTreeMap::new(), has_old_values: false, budget_bytes: 1 << 30 }
    }
}

impl Feed {
    /// Adds a group as part of the catalog's version `revision`, unless it has one of that name.
    pub fn add_group(&mut self, name: &str, revision: u64) {
        let first = revision << 16;
        let id = self.groups.values().map(|it| it + 1).fold(first, u64::max);
        self.groups.entry(name.into()).or_insert(id);
    }

    /// What its partitions are told.
    pub fn terms(&self) -> Terms {
        let (revision, has_old_values) = (self.revision, self.has_old_values);
        Terms { revision, groups: self.groups.values().copied().collect(), has_old_values }
    }
}

/// A consumer has done with whatever `node` last gave it, and asks for more.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Poll {
    /// With nobody, a node asks the sealed partition of the request's address whether anything is `waiting` there.
    pub node: NodeId,
    pub group: GroupId,
    /// Tells it from the group's other consumers.
    pub consumer: u64,
    /// What it acknowledges.
    pub receipt: Receipt,
    /// For how long the group's other consumers are kept from the partitions of the answer. With zero it wants none.
    pub lease_ms: u32,
    /// With this it is a worker's, and has no group and no receipt.
    pub take: Option<Take>,
}

/// A worker asks for a queue's due [timers](edgeward_store::timers).
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Take {
    pub queue: String,
    pub limit: u32,
    /// That of the last answer that it got. A loan that it never got ends at once.
    pub loan: u64,
}

/// The answer to a [`Take`].
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Taken {
    /// Each with its partition's name, and how often this leader has lent it.
    pub timers: Vec<(Bytes, Item, u32)>,
    pub loan: u64,
    /// Whether the node has workers for [`MAX_QUEUES`] others.
    pub is_refused: bool,
}

/// Where a batch has brought its group. It holds at any leader and any time.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Receipt(pub Vec<(PartitionId, Position)>);

/// The answer to a [`Poll`].
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Batch {
    pub stretches: Vec<(PartitionId, Party, Stretch)>,
    /// How many of the node's partitions have something that the group has yet to acknowledge, these included.
    /// `None` if the node could not say.
    pub waiting: Option<u32>,
    /// What those that it leads keep for all groups.
    pub kept_bytes: u64,
    /// No change that the group has yet to acknowledge is older, of those that the node leads or has lately led.
    pub lag_ms: u64,
    /// The numbers of the editions of those that wait, if the poll wanted no partitions.
    pub waiting_editions: Vec<u64>,
    /// If the poll wanted no partitions: the nodes that it vouches for, as the API's `covers`.
    pub covers: Vec<NodeId>,
    pub taken: Taken,
}

impl Batch {
    pub fn receipt(&self) -> Receipt {
        Receipt(self.stretches.iter().map(|(id, _, it)| (*id, it.through.clone())).collect())
    }
}

impl Receipt {
    /// As a consumer of this group is given it.
    pub fn encode(&self, group: GroupId) -> Bytes {
        postcard::to_stdvec(&(group, self)).expect("writing to memory cannot fail").into()
    }

    /// `None` unless a batch could have had it.
    pub fn decode(bytes: &[u8]) -> Option<(GroupId, Self)> {
        // The count comes before any position takes memory.
        let ((_, count), _) = postcard::take_from_bytes::<(GroupId, usize)>(bytes).ok()?;
        let (group, receipt): (_, Self) =
            postcard::from_bytes((count <= MAX_BATCH_PARTITIONS).then_some(bytes)?).ok()?;
        let is_short =
            |it: &Position| !matches!(&it.owed, Owed::From(key) if key.len() > MAX_KEY_BYTES + 1);
        receipt.0.iter().all(|(_, it)| is_short(it)).then_some((group, receipt))
    }

    /// About how much memory it takes.
    pub fn size(&self) -> usize {
        self.0.iter().map(|it| Self::entry_bytes(&it.1)).sum()
    }

    /// The same for one partition's position. It is no larger when it is encoded.
    pub fn entry_bytes(position: &Position) -> usize {
        let key = if let Owed::From(key) = &position.owed { key.len() } else { 0 };
        size_of::<(PartitionId, Position)>() + key
    }
}
