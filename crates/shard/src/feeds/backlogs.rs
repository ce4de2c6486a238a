//! The partitions that this node leads and that keep something for a feed, and when each is next to write to its log.
//!
//! That write frees what all groups have acknowledged. It costs a commit, so it waits until it frees enough.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use edgeward_cluster::{Instant, View, ms};
use edgeward_paxos::PartitionId;
use edgeward_schema::edition::{number, public_name};
use edgeward_schema::feed::Reach;
use edgeward_store::feed::{Backlog, Point};

use super::memory::{map_bytes, set_bytes};

/// An acknowledgement is logged within this time, or at once after so many bytes. A new leader repeats the rest.
const RECORD_AFTER: Duration = ms(10_000);
const RECORD_AFTER_BYTES: u32 = 64 << 10;
/// About what the name of an edition takes.
const NAME_BYTES: usize = 32;

/// A feed's revision and reach, by the catalog.
type Terms = Option<(u64, Reach)>;

/// Invariant: `due` has each entry's `due_at`, `bytes` has the sums of theirs, and `editions` their terms.
#[derive(Default)]
pub(super) struct Backlogs {
    entries: BTreeMap<PartitionId, Entry>,
    due: BTreeSet<(Instant, PartitionId)>,
    /// By public name.
    bytes: BTreeMap<Box<str>, u64>,
    editions: BTreeMap<Box<str>, Terms>,
}

struct Entry {
    edition: Box<str>,
    backlog: Backlog,
    terms: Terms,
    /// Since it last wrote to its log.
    lent_bytes: u32,
    due_at: Option<Instant>,
    sheds: bool,
}

impl Entry {
    fn is_delivered_by(&self, feed: &str) -> bool {
        matches!(self.terms, Some((_, Reach::Consumers))) && public_name(&self.edition) == feed
    }
}

impl Backlogs {
    /// Returns its feed and its last point, if consumers are given its changes.
    pub(super) fn update<'a>(
        &mut self,
        id: PartitionId,
        backlog: Backlog,
        edition: impl FnOnce() -> Option<&'a str>,
        view: View,
    ) -> Option<(&str, Point)> {
        if !self.entries.contains_key(&id) {
            let edition = edition()?;
            self.bytes.entry(public_name(edition).into()).or_default();
            let (terms, backlog) = (terms(edition, view), Backlog { bytes: 0, ..backlog });
            self.editions.insert(edition.into(), terms);
            let edition = edition.into();
            let entry =
                Entry { edition, backlog, terms, lent_bytes: 0, due_at: None, sheds: false };
            self.entries.insert(id, entry);
            // It may be keeping changes for a group that is gone.
            self.record_by(id, false, view.now() + RECORD_AFTER);
        }
        let entry = self.entries.get_mut(&id)?;
        let feed = public_name(&entry.edition);
        let sum = self.bytes.get_mut(feed).expect("each entry is counted");
        *sum = *sum + u64::from(backlog.bytes) - u64::from(entry.backlog.bytes);
        entry.backlog = backlog;
        entry.is_delivered_by(feed).then_some((feed, backlog.last))
    }

    /// Returns whether it had one.
    pub(super) fn remove(&mut self, id: PartitionId) -> bool {
        let Some(entry) = self.entries.remove(&id) else { return false };
        entry.due_at.inspect(|at| _ = self.due.remove(&(*at, id)));
        let sum = self.bytes.get_mut(public_name(&entry.edition)).expect("each entry is counted");
        *sum -= u64::from(entry.backlog.bytes);
        true
    }

    pub(super) fn memory(&self) -> usize {
        map_bytes(&self.entries) + self.entries.len() * NAME_BYTES + set_bytes(&self.due)
    }

    pub(super) fn last(&self, id: PartitionId) -> Option<Point> {
        self.entries.get(&id).map(|it| it.backlog.last)
    }

    /// Whether its edition has a feed, by the catalog.
    pub(super) fn has_feed(&self, id: PartitionId) -> bool {
        self.entries.get(&id).is_some_and(|it| it.terms.is_some())
    }

    /// The number of its edition.
    pub(super) fn edition(&self, id: PartitionId) -> Option<u64> {
        self.entries.get(&id).map(|it| number(&it.edition))
    }

    pub(super) fn bytes(&self, feed: &str) -> u64 {
        self.bytes.get(feed).copied().unwrap_or(0)
    }

    /// Those whose changes go to this feed's consumers.
    pub(super) fn delivered(&self, feed: &str) -> impl Iterator<Item = PartitionId> {
        let entries = self.entries.iter().filter(move |(_, it)| it.is_delivered_by(feed));
        entries.map(|(id, _)| *id)
    }

    pub(super) fn on_lent(&mut self, id: PartitionId, bytes: usize) {
        if let Some(entry) = self.entries.get_mut(&id) {
            entry.lent_bytes = entry.lent_bytes.saturating_add(bytes as u32);
        }
    }

    /// Returns whether a consumer of this feed can have been given that point here.
    pub(super) fn on_acknowledged(
        &mut self,
        (feed, id): (&str, PartitionId),
        point: Point,
        view: View,
    ) -> bool {
        let is_its_own = |it: &&Entry| it.is_delivered_by(feed) && point <= it.backlog.last;
        let Some(entry) = self.entries.get(&id).filter(is_its_own) else { return false };
        // The next edition's records wait for those of one that is sealed.
        let is_urgent =
            entry.lent_bytes >= RECORD_AFTER_BYTES || view.catalog().is_sealed(&entry.edition);
        self.record_by(id, false, view.now() + if is_urgent { ms(0) } else { RECORD_AFTER });
        true
    }

    pub(super) fn record_by(&mut self, id: PartitionId, sheds: bool, at: Instant) {
        let Some(entry) = self.entries.get_mut(&id) else { return };
        entry.sheds |= sheds;
        if entry.due_at.is_none_or(|due_at| at < due_at) {
            entry.due_at.replace(at).inspect(|old| _ = self.due.remove(&(*old, id)));
            self.due.insert((at, id));
        }
    }

    /// A partition that is to write to its log now, and whether it is to shed changes.
    pub(super) fn pop_due(&mut self, now: Instant) -> Option<(PartitionId, bool)> {
        self.due.first().filter(|(at, _)| *at <= now)?;
        let (_, id) = self.due.pop_first()?;
        let entry = self.entries.get_mut(&id).expect("only entries are due");
        (entry.due_at, entry.lent_bytes) = (None, 0);
        Some((id, std::mem::take(&mut entry.sheds)))
    }

    /// Has backlogs shed, the lowest in `rank` first, and of those the largest, which makes the fewest gaps.
    /// It goes a little below the budget, to do so seldom.
    pub(super) fn shed<R: Ord>(
        &mut self,
        (feed, budget): (&str, u64),
        rank: impl Fn(PartitionId, &Backlog) -> R,
        now: Instant,
    ) {
        let mut excess = self.bytes(feed).saturating_sub(budget / 16 * 15);
        let own = self.entries.iter().filter(|(_, it)| public_name(&it.edition) == feed);
        let own = own.filter(|(_, it)| it.backlog.bytes > 0);
        let mut sizes = Vec::from_iter(
            own.map(|(id, it)| (rank(*id, &it.backlog), Reverse(it.backlog.bytes), *id)),
        );
        sizes.sort_unstable();
        for (_, Reverse(bytes), id) in sizes {
            if excess == 0 {
                break;
            }
            excess = excess.saturating_sub(bytes.into());
            self.record_by(id, true, now);
        }
    }

    /// Those whose feed has changed take up its new terms, which may end a backlog. Most catalogs change no feed, and
    /// then no entry is looked at. Returns, by feed, those that consumers are given only from now on, with their last points.
    pub(super) fn follow_catalog(
        &mut self,
        view: View,
    ) -> BTreeMap<Box<str>, Vec<(PartitionId, Point)>> {
        let (mut changed, mut delivered) = (Vec::new(), BTreeMap::<_, Vec<_>>::new());
        if self.editions.iter().all(|(edition, it)| *it == terms(edition, view)) {
            return delivered;
        }
        self.editions.clear();
        for (id, entry) in &mut self.entries {
            let (feed, terms) = (public_name(&entry.edition), terms(&entry.edition, view));
            let was_delivered = entry.is_delivered_by(feed);
            changed.extend((std::mem::replace(&mut entry.terms, terms) != terms).then_some(*id));
            if !was_delivered && entry.is_delivered_by(feed) {
                delivered.entry(feed.into()).or_default().push((*id, entry.backlog.last));
            }
            if !self.editions.contains_key(&entry.edition) {
                self.editions.insert(entry.edition.clone(), terms);
            }
        }
        changed.into_iter().for_each(|id| self.record_by(id, false, view.now()));
        delivered
    }
}

fn terms(edition: &str, view: View) -> Terms {
    view.catalog().feed(edition).map(|(feed, reach)| (feed.revision, reach))
}
