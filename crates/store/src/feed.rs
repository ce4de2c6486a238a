//! What a partition is told about its keyspace's feed, and what it gives the feed's consumers. It needs level 4.
//!
//! **The rule: a [`Stretch`] holds all that lies between two [`Position`]s of a group, and a group's position
//! moves only to the end of a stretch that a consumer has acknowledged.** What is no longer kept is named as a gap,
//! and the group is then owed the partition's keys.
//!
//! The changes and the positions are replicated state, so they go wherever the partition does, and last as long.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::codec::{Cursor, Encode};
pub use crate::feed_terms::{Author, GroupId, Owed, Position, Terms, Update};
use crate::history::decode_edits;
use crate::{Edit, Item, Version};

/// What a partition keeps for its groups.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Backlog {
    /// The version of its last record.
    pub last: Version,
    /// The size of the records.
    pub bytes: u32,
}

/// What a consumer is given of one partition. It is decoded by the node that the consumer has asked.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stretch {
    /// The changes after the first version, up to the second, are no longer kept.
    pub(crate) gap: Option<(Version, Version)>,
    /// Each is its version and then, as a string, what [`encode_head`] writes and its edits.
    pub(crate) changes: Bytes,
    pub(crate) page: Option<Page>,
    /// Where the group is once it has acknowledged this.
    pub through: Position,
}

/// All the keys of a range, after the changes that come before it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the names say it")]
pub struct Page {
    pub start: Bytes,
    /// Just past its last key. The partition's last page has none.
    pub end: Option<Bytes>,
    pub items: Vec<Item>,
}

/// One thing that a consumer is told of a partition.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Record {
    /// The partition's version just afterwards.
    pub version: Version,
    /// What the leader stamped it with. It is zero for a gap and a page.
    pub time_ms: u64,
    /// `None` unless a client made it.
    pub author: Option<Author>,
    /// Whether it is a write that found no keys.
    pub was_empty: bool,
    /// What happened.
    pub event: Event,
}

/// What a [`Record`] tells of.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Event {
    /// A write, a part of a trade or an expiry. If old values are kept, there is one for each put and deleted key.
    Change(Vec<Edit>, Vec<OldValue>),
    /// The changes since this version are lost to the group. Pages follow.
    Gap(Version),
    /// A restore has replaced all keys. Pages follow.
    Restored,
    /// A later edition takes the place of the partition's. Its version is one that neither has used.
    Replaced,
    /// Keys that were owed.
    Page(Page),
}

/// What a key held before an edit.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum OldValue {
    /// It was not there.
    Absent,
    /// This.
    Value(Bytes),
    /// A value that every replica would have had to read from its disk, or one too many.
    Omitted,
}

/// The first byte of a stored record.
#[derive(Clone, Copy)]
pub(crate) enum Kind {
    Change,
    Restored,
    Replaced,
    /// A write that found no keys.
    First,
}

impl Kind {
    pub(crate) fn of(record: &[u8]) -> Option<Self> {
        [Self::Change, Self::Restored, Self::Replaced, Self::First]
            .get(usize::from(*record.first()?))
            .copied()
    }
}

pub(crate) const ABSENT: u8 = 0;
/// Has the value after it, as a string.
pub(crate) const KEPT: u8 = 1;
pub(crate) const OMITTED: u8 = 2;

/// All of a stored record that comes before its edits.
pub(crate) fn encode_head(kind: Kind, time_ms: u64, author: &[u8], old_values: &[u8]) -> Vec<u8> {
    let mut head = Vec::with_capacity(16 + author.len() + old_values.len());
    head.push(kind as u8);
    head.number(time_ms);
    head.string(author);
    head.string(old_values);
    head
}

impl Stretch {
    /// Whether it tells nothing.
    pub fn is_empty(&self) -> bool {
        self.gap.is_none() && self.changes.is_empty() && self.page.is_none()
    }

    /// About how many bytes it takes.
    pub fn size(&self) -> usize {
        let items = self.page.iter().flat_map(|it| &it.items);
        self.changes.len() + items.map(|it| it.key.len() + it.value.len() + 16).sum::<usize>()
    }

    /// In order. `None` if they are malformed.
    pub fn records(self) -> Option<Vec<Record>> {
        let bare =
            |version, event| Record { version, time_ms: 0, author: None, was_empty: false, event };
        let mut records =
            Vec::from_iter(self.gap.map(|(after, through)| bare(through, Event::Gap(after))));
        let mut changes = Cursor(&self.changes);
        while !changes.is_empty() {
            records.push(decode_record(Version(changes.number()?), changes.string()?)?);
        }
        records.extend(self.page.map(|page| bare(self.through.version, Event::Page(page))));
        Some(records)
    }
}

fn decode_record(version: Version, bytes: &[u8]) -> Option<Record> {
    let (kind, mut rest) = (Kind::of(bytes)?, Cursor(&bytes[1..]));
    let (time_ms, author) = (rest.number()?, Author::decode(rest.string()?));
    let (mut stored, mut old_values) = (Cursor(rest.string()?), Vec::new());
    while let Some(tag) = stored.byte() {
        old_values.push(match tag {
            ABSENT => OldValue::Absent,
            KEPT => OldValue::Value(Bytes::copy_from_slice(stored.string()?)),
            OMITTED => OldValue::Omitted,
            _ => return None,
        });
    }
    let event = match kind {
        Kind::Change | Kind::First => Event::Change(decode_edits(rest.0, &[])?, old_values),
        Kind::Restored => Event::Restored,
        Kind::Replaced => Event::Replaced,
    };
    Some(Record { version, time_ms, author, was_empty: matches!(kind, Kind::First), event })
}
