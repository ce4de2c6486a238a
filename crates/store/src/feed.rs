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
use crate::deadline::Deadline;
pub use crate::feed_terms::{Author, GroupId, Owed, Point, Position, Terms, Update};
use crate::history::{Order, count_edits, decode_edits};
use crate::{Edit, Item, Version};

/// What a partition keeps for its groups.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Backlog {
    /// That of its last record.
    pub last: Point,
    /// It keeps the records after this point. To shed them costs only the groups that are no further.
    pub oldest: Point,
    /// The size of the records.
    pub bytes: u32,
    /// No group lacks a record from before this time.
    pub since_ms: u64,
}

/// What a consumer is given of one partition. It is decoded by the node that the consumer has asked.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stretch {
    /// The changes after that version, up to that point, are no longer kept.
    pub(crate) gap: Option<(Version, Point)>,
    /// Each is its point and then, as a string, its [`Head`] and its edits.
    pub(crate) changes: Bytes,
    pub(crate) page: Option<(Page, Settings, Provisional)>,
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

/// What a partition has besides its keys.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the names say it")]
pub struct Settings {
    pub expires_at_ms: Option<u64>,
    pub provisional_ttl_ms: Option<u64>,
    pub pinned: Option<String>,
    /// That of its [`crate::TradeRecord`].
    pub trades_sum: u64,
}

/// The keys whose deadlines are provisional, each with its time to live. No record tells when they become final.
pub type Provisional = Vec<(Bytes, u64)>;

/// One thing that a consumer is told of a partition.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Record {
    /// A page has that of the record before it.
    pub point: Point,
    /// What the leader stamped it with. It is zero for a gap and a page.
    pub time_ms: u64,
    /// `None` unless a client made it.
    pub author: Option<Author>,
    /// Whether it is a write, a change of settings or a restore that found no keys.
    pub was_empty: bool,
    /// How many versions the partition made while this part of a trade held its keys. The part has read none of them.
    pub held_for: u64,
    /// The [`Edit::Traded`] of a part that has changed nothing. Its event is [`Event::Settings`].
    pub read_by: Option<Edit>,
    /// The version that a restore has replaced. Nobody knows that of a partition that was lost.
    pub replaces: Option<Version>,
    /// The partition's, just afterwards. A gap has none.
    pub settings: Settings,
    /// Among the keys that it has.
    pub provisional: Provisional,
    /// What happened.
    pub event: Event,
}

/// What a [`Record`] tells of.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Event {
    /// A write, a part of a trade or an expiry. If old values are kept, there is one for each put and deleted key.
    Change(Vec<Edit>, Vec<OldValue>),
    /// The partition's expiry or its pin has changed, and its version has not. Or neither has, but
    /// a trade has read it, or it is a match that was issued with no keys.
    Settings,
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
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Kind {
    Change,
    Restored,
    Replaced,
    Settings,
}

impl Kind {
    pub(crate) fn of(record: &[u8]) -> Option<Self> {
        [Self::Change, Self::Restored, Self::Replaced, Self::Settings]
            .get(usize::from(*record.first()? & !(WAS_EMPTY | WAS_HELD)))
            .copied()
    }
}

/// A bit beside the [`Kind`].
const WAS_EMPTY: u8 = 0x80;
/// Likewise. [`Record::held_for`] follows it, or for a restore, by how much that has raised the version.
const WAS_HELD: u8 = 0x40;

pub(crate) const ABSENT: u8 = 0;
/// Has the value after it, as a string.
pub(crate) const KEPT: u8 = 1;
pub(crate) const OMITTED: u8 = 2;

/// A partition's deadline, its pin and the sum of its trades.
#[derive(Clone, Copy)]
pub(crate) struct SettingsView<'a>(
    pub(crate) Option<Deadline>,
    pub(crate) &'a [u8],
    pub(crate) u64,
);

/// All of a stored record that comes before its edits.
pub(crate) struct Head<'a> {
    pub(crate) kind: Kind,
    pub(crate) was_empty: bool,
    pub(crate) held_for: u64,
    pub(crate) time_ms: u64,
    pub(crate) settings: SettingsView<'a>,
    pub(crate) author: &'a [u8],
    pub(crate) old_values: &'a [u8],
    /// Each is a key as a string, and its time to live.
    pub(crate) provisional: &'a [u8],
}

impl Head<'_> {
    pub(crate) fn encode(&self) -> Vec<u8> {
        let SettingsView(deadline, pin, trades_sum) = self.settings;
        let strings = [pin, self.author, self.old_values, self.provisional];
        let mut head = Vec::with_capacity(32 + strings.iter().map(|it| it.len()).sum::<usize>());
        head.push(self.kind as u8 | if self.was_empty { WAS_EMPTY } else { 0 });
        if self.held_for > 0 {
            head[0] |= WAS_HELD;
            head.number(self.held_for);
        }
        head.number(self.time_ms);
        Deadline::seal(deadline, &mut head);
        head.number(trades_sum);
        strings.iter().for_each(|it| head.string(it));
        head
    }
}

impl From<SettingsView<'_>> for Settings {
    fn from(SettingsView(deadline, pin, trades_sum): SettingsView) -> Self {
        Self {
            trades_sum,
            expires_at_ms: deadline.map(Deadline::at_ms),
            provisional_ttl_ms: deadline.and_then(Deadline::provisional_ttl_ms),
            pinned: (!pin.is_empty()).then(|| String::from_utf8_lossy(pin).into()),
        }
    }
}

/// The site that a node's note pins its partition to, or nothing. That is a note's first field.
pub fn pin_in(note: &[u8]) -> &[u8] {
    postcard::from_bytes::<Option<&[u8]>>(note).ok().flatten().unwrap_or_default()
}

impl Stretch {
    /// Whether it tells nothing.
    pub fn is_empty(&self) -> bool {
        self.gap.is_none() && self.changes.is_empty() && self.page.is_none()
    }

    /// About how many bytes it takes.
    pub fn size(&self) -> usize {
        let items = self.page.iter().flat_map(|(page, ..)| &page.items);
        self.changes.len() + items.map(|it| it.key.len() + it.value.len() + 16).sum::<usize>()
    }

    /// For the first of a generation that began at `version`, after a loss. That took the group's position, too.
    pub fn begin_with_loss(&mut self, version: Version) {
        self.gap = Some((Version(0), self.gap.map_or(version.into(), |it| it.1)));
    }

    /// For such a stretch, if no restore need have begun its generation.
    pub fn owe_keys(&mut self) {
        if self.page.is_none() {
            self.through.owed = Owed::From(Bytes::new());
        }
    }

    /// Whether it ends with some of the keys.
    pub fn has_page(&self) -> bool {
        self.page.is_some()
    }

    /// The keys that a consumer lacks who has its changes, and nothing else.
    pub fn owed_before_page(&self) -> Owed {
        self.page.as_ref().map_or(self.through.owed.clone(), |it| Owed::From(it.0.start.clone()))
    }

    /// How many records it has.
    pub fn count(&self) -> usize {
        self.stored().count() + usize::from(self.gap.is_some()) + usize::from(self.page.is_some())
    }

    /// The edits beyond the first of each record. Each takes a few bytes here, and far more work to hand out.
    pub fn further_edits(&self) -> usize {
        self.stored().filter_map(further_edits).sum()
    }

    fn stored(&self) -> impl Iterator<Item = &[u8]> {
        let mut changes = Cursor(&self.changes);
        std::iter::from_fn(move || Point::read(&mut changes).and(changes.string()))
    }

    /// In order. `None` if they are malformed.
    pub fn records(self) -> Option<Vec<Record>> {
        let bare = |point, event| {
            let (time_ms, author, was_empty, held_for, settings, provisional) = Default::default();
            let (read_by, replaces) = (None, None);
            Record {
                point,
                time_ms,
                author,
                was_empty,
                held_for,
                read_by,
                replaces,
                settings,
                provisional,
                event,
            }
        };
        let mut records =
            Vec::from_iter(self.gap.map(|(after, through)| bare(through, Event::Gap(after))));
        let mut changes = Cursor(&self.changes);
        while !changes.is_empty() {
            records.push(decode_record(Point::read(&mut changes)?, changes.string()?)?);
        }
        records.extend(self.page.map(|(page, settings, provisional)| Record {
            settings,
            provisional,
            ..bare(self.through.point, Event::Page(page))
        }));
        Some(records)
    }
}

/// Where a group is that has a stretch's records up to the one at `point`, and lacks the `rest` before `through`.
pub fn position_before(rest: &[Record], point: Point, through: &Position) -> Position {
    let owed = rest.iter().find_map(|it| match &it.event {
        Event::Change(..) | Event::Settings => None,
        Event::Page(page) => Some(Owed::From(page.start.clone())),
        // That record will say what is owed, before any keys are given.
        _ => Some(Owed::From(Bytes::new())),
    });
    Position { point, owed: owed.unwrap_or_else(|| through.owed.clone()) }
}

/// A record's fields, as they are stored.
struct Stored<'a> {
    held_for: u64,
    time_ms: u64,
    settings: SettingsView<'a>,
    author: &'a [u8],
    old_values: &'a [u8],
    provisional: &'a [u8],
    edits: &'a [u8],
}

impl<'a> Stored<'a> {
    fn read(bytes: &'a [u8]) -> Option<Self> {
        let mut rest = Cursor(bytes);
        let held_for = if rest.byte()? & WAS_HELD == 0 { 0 } else { rest.number()? };
        let (time_ms, deadline, sum) = (rest.number()?, Deadline::open(&mut rest)?, rest.number()?);
        let settings = SettingsView(deadline, rest.string()?, sum);
        let (author, old_values, provisional) = (rest.string()?, rest.string()?, rest.string()?);
        Some(Self { held_for, time_ms, settings, author, old_values, provisional, edits: rest.0 })
    }
}

/// See [`Stretch::further_edits`].
pub(crate) fn further_edits(record: &[u8]) -> Option<usize> {
    Some(count_edits(Stored::read(record)?.edits)?.saturating_sub(1))
}

fn decode_record(point: Point, bytes: &[u8]) -> Option<Record> {
    let (kind, fields) = (Kind::of(bytes)?, Stored::read(bytes)?);
    let Stored { mut held_for, time_ms, .. } = fields;
    let (settings, author) = (fields.settings.into(), Author::decode(fields.author));
    let (mut stored, mut old_values) = (Cursor(fields.old_values), Vec::new());
    while let Some(tag) = stored.byte() {
        old_values.push(match tag {
            ABSENT => OldValue::Absent,
            KEPT => OldValue::Value(Bytes::copy_from_slice(stored.string()?)),
            OMITTED => OldValue::Omitted,
            _ => return None,
        });
    }
    let (mut stored, mut provisional) = (Cursor(fields.provisional), Vec::new());
    while !stored.is_empty() {
        provisional.push((Bytes::copy_from_slice(stored.string()?), stored.number()?));
    }
    let (mut edits, mut read_by, mut replaces) = (decode_edits(fields.edits, &[])?, None, None);
    let event = match kind {
        Kind::Change => Event::Change(edits, old_values),
        Kind::Restored => {
            if let rise @ 1.. = std::mem::take(&mut held_for) {
                replaces = Some(Version(point.version.0.checked_sub(rise)?));
            }
            Event::Restored
        }
        Kind::Replaced => Event::Replaced,
        Kind::Settings => {
            read_by = edits.pop();
            Event::Settings
        }
    };
    let was_empty = bytes[0] & WAS_EMPTY != 0;
    Some(Record {
        point,
        time_ms,
        author,
        was_empty,
        held_for,
        read_by,
        replaces,
        settings,
        provisional,
        event,
    })
}
