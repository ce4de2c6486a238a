//! What a partition is, fixed when the directory creates it and carried in every floor.

use bytes::Bytes;
use edgeward_paxos::{Blob, Configuration, Floor};
use edgeward_store::{RequestId, RestoreTime, Retention, State, Version};
use edgeward_topology::NodeId;
use serde::ser::SerializeStruct;
use serde::{Deserialize, Serialize, Serializer};

use crate::issued::IssuedName;
use crate::request::DIRECTORY_PREFIX;
use crate::{Address, SYSTEM_KEYSPACE, added};

/// A partition's names, and where its generation's state begins.
#[derive(Debug, Deserialize)]
pub struct Descriptor<'a> {
    pub keyspace: &'a str,
    pub name: &'a [u8],
    /// Versions carry on from the generation before.
    pub version: Version,
    /// The request IDs that an earlier generation may have applied.
    pub retention: Retention,
    /// The zone with which the generation before was lost. This one then begins with a restore.
    pub lost_with: Option<&'a str>,
    /// Whether that was an issued name with nothing to restore, which has therefore finished.
    pub is_abandoned: bool,
    /// The marks of the last restores that earlier generations took, which must not be loaded again.
    pub restore_marks: Vec<u64>,
    /// When the last of those began.
    pub restore_time: RestoreTime,
    /// If the name was watched while it was absent, the generation keeps its changes from the start,
    /// until this time at least. Otherwise this is zero.
    pub keep_changes_until_ms: u64,
    /// Whether it was created for a write that might change nothing. It then begins as deleted, so that it
    /// retires with its results unless something does change it. From level 2 on.
    /// A tombstone has no such use for it: see [`Self::expects_trades`].
    #[serde(with = "added")]
    pub is_tentative: bool,
    /// Of the trades of earlier generations, if they counted them. From level 4 on.
    #[serde(with = "added")]
    pub trade_sum: Option<u64>,
}

impl<'a> Descriptor<'a> {
    /// For a name that has never been used.
    pub fn new(address: &'a Address) -> Self {
        let (keyspace, name) = (address.keyspace(), address.name());
        let (version, retention, keep_changes_until_ms) = (Version(0), Retention::default(), 0);
        Self {
            keyspace,
            name,
            version,
            retention,
            lost_with: None,
            is_abandoned: false,
            restore_marks: Vec::new(),
            restore_time: RestoreTime::default(),
            keep_changes_until_ms,
            is_tentative: false,
            trade_sum: None,
        }
    }

    /// Of a tombstone: whether it awaits a restore that will bring holds or decisions back.
    pub fn expects_trades(&self) -> bool {
        self.is_tentative && self.lost_with.is_some() && !self.is_abandoned
    }

    /// Frames are checked for this when they are decoded, so a floor always has one.
    pub fn of(floor: &'a Floor) -> Self {
        Self::decode(&floor.descriptor).expect("a floor's descriptor is well formed")
    }

    pub fn decode(bytes: &'a [u8]) -> Option<Self> {
        crate::stored::decode(bytes).ok()
    }

    pub fn encode(&self) -> Blob {
        postcard::to_stdvec(self).expect("writing to memory cannot fail")[..].into()
    }

    pub fn address(&self) -> Address {
        Address::new(self.keyspace.into(), Bytes::copy_from_slice(self.name))
    }

    /// Whether it is one of the directory's partitions.
    pub fn is_directory(&self) -> bool {
        self.keyspace == SYSTEM_KEYSPACE && self.name.starts_with(DIRECTORY_PREFIX.as_bytes())
    }

    pub fn issued_name(&self) -> Option<IssuedName<'a>> {
        IssuedName::parse(self.name)
    }

    /// Whether the generation will refuse `id` as expired. `now_ms` is zero while no time is agreed.
    pub fn has_forgotten(&self, id: RequestId, now_ms: u64) -> bool {
        let restored = if now_ms > 0 { self.restore_time.as_of(now_ms) } else { self.restore_time };
        self.retention.has_forgotten(id) || restored.refuses(id)
    }

    pub fn first_state(&self) -> State {
        let (version, retention) = (self.version, self.retention.clone());
        let ends_ms = self.issued_name().map(|name| name.ends_ms());
        // Only a restore gives an issued name a second generation.
        let state = match self.lost_with.is_some() || ends_ms.is_some() && version > Version(0) {
            true => State::awaiting_restore(version, retention),
            false if self.is_tentative => {
                State::deleted(version, retention).keeping_changes(self.keep_changes_until_ms)
            }
            false => State::new(version, retention).keeping_changes(self.keep_changes_until_ms),
        };
        let state = state.ending_at(ends_ms).having_traded(self.trade_sum);
        state.restored_by(&self.restore_marks, self.restore_time)
    }
}

/// Replicas compare its bytes, so an added field is left out unless it or a later one is set.
impl Serialize for Descriptor<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        #[derive(Serialize)]
        struct Added<T: Default + PartialEq + Serialize>(#[serde(with = "added")] T);
        let mut it = serializer.serialize_struct("Descriptor", 11)?;
        it.serialize_field("keyspace", self.keyspace)?;
        it.serialize_field("name", self.name)?;
        it.serialize_field("version", &self.version)?;
        it.serialize_field("retention", &self.retention)?;
        it.serialize_field("lost_with", &self.lost_with)?;
        it.serialize_field("is_abandoned", &self.is_abandoned)?;
        it.serialize_field("restore_marks", &self.restore_marks)?;
        it.serialize_field("restore_time", &self.restore_time)?;
        it.serialize_field("keep_changes_until_ms", &self.keep_changes_until_ms)?;
        if self.is_tentative || self.trade_sum.is_some() {
            it.serialize_field("is_tentative", &Added(self.is_tentative))?;
        }
        if self.trade_sum.is_some() {
            it.serialize_field("trade_sum", &Added(self.trade_sum))?;
        }
        it.end()
    }
}

/// Whether this is a directory tombstone's configuration.
pub fn is_directory_tombstone(configuration: &Configuration) -> bool {
    configuration.members()[0].node == NodeId::NOBODY
}
