//! What commands carry for a [feed](crate::feed).

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{RequestId, Version};

/// Who made a write, in the words of its client.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Author {
    /// As the client gave it.
    pub id: RequestId,
    /// Of its token.
    pub subject: String,
}

impl Author {
    pub(crate) fn encode(&self) -> Vec<u8> {
        [&self.id.0.to_le_bytes(), self.subject.as_bytes()].concat()
    }

    pub(crate) fn decode(bytes: &[u8]) -> Option<Self> {
        let (id, subject) = bytes.split_first_chunk()?;
        let subject = str::from_utf8(subject).ok()?.into();
        Some(Self { id: RequestId(u128::from_le_bytes(*id)), subject })
    }
}

/// A record's place among those of its partition. A later one is greater.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Point {
    /// The partition's, just afterwards.
    pub version: Version,
    /// How often its expiry or its pin has changed at that version. Neither makes a new one.
    pub step: u64,
}

impl From<Version> for Point {
    fn from(version: Version) -> Self {
        Self { version, step: 0 }
    }
}

/// How far a group has come in one partition. A later one is greater.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Position {
    /// It has been told of every record up to this one, or of a gap in its place.
    pub point: Point,
    /// The keys whose values it cannot know from those.
    pub owed: Owed,
}

/// What a group has yet to be given of a partition's keys.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Owed {
    /// This key and all above it.
    From(Bytes),
    /// None of them.
    Nothing,
}

impl Position {
    /// For a group that lacks nothing up to there.
    pub fn at(point: Point) -> Self {
        Self { point, owed: Owed::Nothing }
    }
}

/// A number that the catalog gives to one group of consumers, and never to another.
pub type GroupId = u64;

/// What the catalog asks a partition to keep.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Terms {
    /// The catalog's version. Terms never give way to earlier ones.
    pub revision: u64,
    /// With none, nothing is kept. A new one begins at the partition's present version.
    pub groups: Vec<GroupId>,
    /// Whether a change has the values that it replaced.
    pub has_old_values: bool,
}

/// The body of a [`crate::Command::Feed`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Update {
    /// As the leader knows them.
    pub terms: Terms,
    /// What consumers have acknowledged to it.
    pub positions: Vec<(GroupId, Position)>,
    /// Gives up the changes that only the hindmost groups lack, to keep within the budget.
    pub sheds: bool,
    /// Groups that have acknowledged all from before a time, so that the next leader knows their lag.
    pub read_until_ms: Vec<(GroupId, u64)>,
    /// Before a note, which has no clock: the time for the record of its pin.
    pub time_ms: u64,
}
