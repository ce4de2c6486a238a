//! The changes that a partition keeps for its [feed](crate::feed), until every group has acknowledged them.

use smallvec::SmallVec;

use crate::codec::{Cursor, Encode};
use crate::feed::{
    ABSENT, Backlog, GroupId, Head, KEPT, Kind, OMITTED, Owed, Point, Position, SettingsView,
    Stretch, Terms, Update, further_edits,
};
use crate::history::{Edits, History, Order};
use crate::leaf::Value;
use crate::limits::MAX_OLD_VALUES_BYTES;
use crate::paged::{Ledger, Pager, Sealer};
use crate::{Damage, RequestId, Version};

/// Most authors are shorter.
const AUTHOR_BYTES: usize = 48;
/// A stretch takes no further record once it has so many [`Stretch::further_edits`].
const MOST_EDITS: usize = 4096;

/// Invariant: it has a group, and no group is past `last`.
pub(crate) struct Journal {
    revision: u64,
    has_old_values: bool,
    /// Each with a time before which it lacks no record.
    groups: SmallVec<[(GroupId, Position, u64); 1]>,
    last: Point,
    pub(crate) records: History<Point>,
    /// Who sent the parts that trades hold here, and at which version. Their commits come from nobody.
    /// Each leaves in the write that ends its hold, so no write looks at the others' holds.
    holders: Vec<(RequestId, Vec<u8>, Version)>,
    /// Of the change that the present command is making. All are empty between commands.
    author: SmallVec<[u8; AUTHOR_BYTES]>,
    old_values: Vec<u8>,
    provisional: Vec<u8>,
    found_no_keys: bool,
    held_for: u64,
}

impl Journal {
    /// Applies a command to a partition at `version`, which may begin or end its journal.
    pub(crate) fn update(
        journal: &mut Option<Box<Self>>,
        Update { terms, positions, sheds, read_until_ms, .. }: Update,
        version: Version,
        ledger: &mut Ledger,
    ) {
        let start = Point::from(version);
        let it = journal.get_or_insert_with(|| Box::new(Self::new(History::new(start), start)));
        if terms.revision >= it.revision {
            it.adopt(&terms);
        }
        for (group, position) in &positions {
            if let Some(position) = it.position(*group, Some(position)) {
                it.groups
                    .iter_mut()
                    .filter(|it| it.0 == *group)
                    .for_each(|it| it.1 = position.clone());
            }
        }
        for (group, until_ms) in read_until_ms {
            it.groups
                .iter_mut()
                .filter(|it| it.0 == group)
                .for_each(|it| it.2 = until_ms.max(it.2));
        }
        let points = || it.groups.iter().map(|(_, position, _)| position.point);
        let unwanted = match sheds {
            true => points().filter(|at| *at > it.records.oldest()).min(),
            false => points().min(),
        };
        it.records.forget_through(unwanted.unwrap_or(it.last), ledger);
        journal
            .take_if(|it| it.groups.is_empty())
            .into_iter()
            .for_each(|it| it.records.discard(ledger));
    }

    fn new(records: History<Point>, last: Point) -> Self {
        let (groups, holders, author, old_values, provisional) = Default::default();
        let (revision, has_old_values, found_no_keys, held_for) = Default::default();
        Self {
            revision,
            has_old_values,
            groups,
            last,
            records,
            holders,
            author,
            old_values,
            provisional,
            found_no_keys,
            held_for,
        }
    }

    fn adopt(&mut self, terms: &Terms) {
        let known = |group| self.groups.iter().find(|it| it.0 == group).cloned();
        let entry = |&group| known(group).unwrap_or((group, Position::at(self.last), 0));
        self.groups = terms.groups.iter().map(entry).collect();
        (self.revision, self.has_old_values) = (terms.revision, terms.has_old_values);
    }

    pub(crate) fn revision(&self) -> u64 {
        self.revision
    }

    pub(crate) fn last(&self) -> Point {
        self.last
    }

    pub(crate) fn has_old_values(&self) -> bool {
        self.has_old_values
    }

    /// `None` once every group has everything.
    pub(crate) fn backlog(&self) -> Option<Backlog> {
        let since_ms = self.behind().map(|(_, since_ms)| since_ms).min()?;
        let (oldest, bytes) = (self.records.oldest(), self.records.size() as u32);
        Some(Backlog { last: self.last, oldest, bytes, since_ms })
    }

    /// The groups that lack something, each with a time before which it lacks nothing.
    pub(crate) fn behind(&self) -> impl Iterator<Item = (GroupId, u64)> {
        self.groups.iter().filter(|it| it.1 < Position::at(self.last)).map(|it| (it.0, it.2))
    }

    /// The later of the group's stored position and `acknowledged`, unless this partition never gave that out.
    pub(crate) fn position(
        &self,
        group: GroupId,
        acknowledged: Option<&Position>,
    ) -> Option<Position> {
        let (_, stored, _) = self.groups.iter().find(|it| it.0 == group)?;
        let acknowledged = acknowledged.filter(|it| it.point <= self.last);
        Some(acknowledged.map_or(stored, |it| it.max(stored)).clone())
    }

    /// The write with this ID is about to apply.
    pub(crate) fn begin_write(&mut self, id: RequestId, author: &[u8], finds_no_keys: bool) {
        self.found_no_keys = finds_no_keys;
        let held = self.holders.iter().find(|it| it.0 == id).map(|it| &it.1[..]);
        self.author = SmallVec::from_slice(held.unwrap_or(author));
    }

    pub(crate) fn end_write(&mut self, id: RequestId, is_held: bool) {
        let author = std::mem::take(&mut self.author);
        self.found_no_keys = false;
        if !is_held {
            self.remove_holder(id);
        } else if !self.has_holder(id) {
            self.holders.push((id, author.into_vec(), self.last.version));
        }
    }

    /// A write with another ID has ended the attempt's hold.
    pub(crate) fn remove_holder(&mut self, attempt: RequestId) {
        self.holders.retain(|it| it.0 != attempt);
    }

    /// The next record is this attempt's part.
    pub(crate) fn push_trade(&mut self, attempt: RequestId) {
        let held = self.holders.iter().find(|it| it.0 == attempt);
        self.held_for = held.map_or(0, |(.., since)| self.last.version.0.saturating_sub(since.0));
    }

    /// A restore has just brought the attempt's hold back. Its sender is not known.
    pub(crate) fn add_holder(&mut self, attempt: RequestId) {
        self.holders.push((attempt, Vec::new(), self.last.version));
    }

    /// Whether the attempt holds keys here, for a trade that may change something.
    pub(crate) fn has_holder(&self, attempt: RequestId) -> bool {
        self.holders.iter().any(|it| it.0 == attempt)
    }

    /// The next record is of a restore that makes this version, and replaces the last record's.
    pub(crate) fn push_restore(&mut self, version: Version) {
        self.held_for = version.0 - self.last.version.0;
    }

    /// For each put and each deleted key of the next record, in order.
    pub(crate) fn push_old_value(&mut self, old: Option<Value>) {
        match old {
            None => self.old_values.push(ABSENT),
            Some(Value::Small(value)) if self.old_values.len() < MAX_OLD_VALUES_BYTES => {
                self.old_values.push(KEPT);
                self.old_values.string(value);
            }
            Some(_) => self.old_values.push(OMITTED),
        }
    }

    /// The next record puts this key with a provisional deadline.
    #[cold]
    pub(crate) fn push_provisional(&mut self, key: &[u8], ttl_ms: u64) {
        self.provisional.string(key);
        self.provisional.number(ttl_ms);
    }

    /// The `settings` are the partition's afterwards, and so is whether it `is_empty`.
    pub(crate) fn record(
        &mut self,
        (kind, version, time_ms): (Kind, Version, u64),
        (settings, is_empty): (SettingsView, bool),
        edits: &Edits,
        pager: &mut Pager,
    ) -> Result<(), Damage> {
        let was_empty = match kind {
            Kind::Change => std::mem::take(&mut self.found_no_keys),
            Kind::Settings => is_empty,
            Kind::Restored => self.found_no_keys && self.held_for > 0,
            Kind::Replaced => false,
        };
        let (author, old_values) = (&self.author, &std::mem::take(&mut self.old_values));
        let provisional = &std::mem::take(&mut self.provisional);
        let held_for = std::mem::take(&mut self.held_for);
        let head =
            Head { kind, was_empty, held_for, time_ms, settings, author, old_values, provisional };
        let last = Position::at(self.last);
        self.groups.iter_mut().filter(|it| it.1 >= last).for_each(|it| it.2 = time_ms);
        self.last = match kind {
            Kind::Settings => Point { version, step: self.last.step + 1 },
            _ => version.into(),
        };
        self.records.record(self.last, &head.encode(), edits, time_ms, pager)
    }

    /// Where reading goes on for a group at `from`.
    pub(crate) fn past_gap(&self, from: &Position) -> Position {
        let oldest =
            Position { point: self.records.oldest(), owed: Owed::From(Default::default()) };
        oldest.max(from.clone())
    }

    /// As many of the records after `from` as one answer takes.
    pub(crate) fn after(&mut self, from: &Position, pager: &mut Pager) -> Result<Stretch, Damage> {
        let mut through = self.past_gap(from);
        let gap = (through.point > from.point).then_some((from.point.version, through.point));
        let (mut changes, mut edits) = (Vec::new(), 0);
        self.records.visit_after(through.point, pager, |point, record| {
            if edits >= MOST_EDITS {
                return Some(());
            }
            edits += further_edits(record)?;
            match Kind::of(record)? {
                Kind::Change | Kind::Settings => {}
                Kind::Restored => through.owed = Owed::From(Default::default()),
                Kind::Replaced => through.owed = Owed::Nothing,
            }
            through.point = point;
            point.write(&mut changes);
            changes.string(record);
            Some(())
        })?;
        Ok(Stretch { gap, changes: changes.into(), page: None, through })
    }

    /// The ledger counts the records themselves.
    pub(crate) fn memory(&self) -> usize {
        let groups = if self.groups.spilled() { self.groups.capacity() } else { 0 };
        let holder = size_of::<(RequestId, Vec<u8>, Version)>() + AUTHOR_BYTES;
        size_of::<Self>()
            + self.records.memory()
            + groups * size_of::<(GroupId, Position, u64)>()
            + self.holders.capacity() * holder
    }

    pub(crate) fn seal(&mut self, sealer: &mut Sealer) {
        self.records.seal(sealer);
        let Self { revision, has_old_values, groups, last, holders, .. } = self;
        let fields = (revision, has_old_values, &groups[..], last, holders);
        sealer.head.string(&postcard::to_stdvec(&fields).expect("writing to memory cannot fail"));
    }

    pub(crate) fn open(head: &mut Cursor, ledger: &mut Ledger) -> Option<Self> {
        let records = History::open(head, ledger)?;
        let (revision, has_old_values, groups, last, holders) =
            postcard::from_bytes(head.string()?).ok()?;
        let groups = SmallVec::from_vec(groups);
        Some(Self { revision, has_old_values, groups, holders, ..Self::new(records, last) })
    }
}
