//! The receiver's side of a snapshot: it asks for the pages that it lacks, and makes them durable.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use edgeward_cluster::{Instant, ms};
use edgeward_paxos::{Ballot, Member, Mistake, Snapshot};
use edgeward_schema::{Lane, SnapshotStep};
use edgeward_store::{PageId, State};
use edgeward_topology::NodeId;

use super::slices::Slices;
use super::timing::{CHECK_EVERY, RECEIVER_GIVES_UP, SENDER_GIVES_UP, pages_to_read};
use crate::content::Content;
use crate::effect::Effect;
use crate::env::{Env, Flush, Item, StoredRecord};

/// A receiver takes about this much at a time from its own disk, with a pause between.
const REUSE_BYTES: usize = 1 << 20;
const REUSE_PAUSE: Duration = ms(10);
/// It looks this often whether the engine has made the pages durable.
const FLUSH_POLL: Duration = ms(100);

/// A snapshot that is arriving. Each of its pages is in one of `missing`, `on_disk` and `arrived`.
pub(super) struct Incoming {
    from: Member,
    snapshot: Box<Snapshot>,
    /// Until its head is whole. Meanwhile `missing` has the head's slices, and no pages.
    slices: Option<Slices>,
    missing: BTreeSet<PageId>,
    /// Pages that are not taken yet, but need not be asked for.
    on_disk: Vec<PageId>,
    /// How many of those it reads at once.
    batch_pages: usize,
    arrived: BTreeSet<PageId>,
    /// How many of the pages last asked for are still to come.
    awaited: usize,
    active_at: Instant,
    /// Whether further pages go to the log as well as to the engine.
    is_logged: bool,
    unlogged: Unlogged,
}

/// What has become of the pages that went to the engine alone.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Unlogged {
    None,
    Written,
    /// With when the sender was last shown that the snapshot is under way.
    Flushing(Flush, Instant),
}

impl Incoming {
    /// The pages that arrived for an `earlier` snapshot count for this one too.
    pub(super) fn new(
        offer: (Member, Box<Snapshot>),
        state: &State,
        is_logged: bool,
        earlier: Option<Self>,
        now: Instant,
    ) -> Self {
        let (this, pages) = (Self::after(earlier, offer, now), state.page_ids());
        let batch_pages = pages_to_read(REUSE_BYTES, state.snapshot_bytes() as usize, pages.len());
        let missing = pages.into_iter().filter(|page| !this.arrived.contains(page)).collect();
        Self { missing, batch_pages, is_logged, ..this }
    }

    /// Likewise for one whose head comes in slices with these names.
    pub(super) fn outlined(
        offer: (Member, Box<Snapshot>),
        names: Vec<PageId>,
        mut earlier: Option<Self>,
        now: Instant,
    ) -> Self {
        let kept = earlier.as_mut().and_then(|it| it.slices.take());
        let slices = Slices::awaiting(names, kept.unwrap_or_default());
        let missing = slices.missing().collect();
        Self { missing, slices: Some(slices), ..Self::after(earlier, offer, now) }
    }

    fn after(
        earlier: Option<Self>,
        (from, snapshot): (Member, Box<Snapshot>),
        now: Instant,
    ) -> Self {
        Self {
            from,
            snapshot,
            slices: None,
            missing: BTreeSet::new(),
            on_disk: Vec::new(),
            batch_pages: 0,
            unlogged: earlier.as_ref().map_or(Unlogged::None, |earlier| earlier.unlogged),
            arrived: earlier.map(|earlier| earlier.arrived).unwrap_or_default(),
            awaited: 0,
            active_at: now,
            is_logged: false,
        }
    }

    /// The offer that an outline stood for, once its head is whole. It is given only once.
    pub(super) fn joined(&mut self) -> Option<(Member, SnapshotStep)> {
        let slices =
            self.slices.as_mut().filter(|it| self.missing.is_empty() && !it.order().is_empty());
        let image = std::mem::take(slices?).join()?;
        let snapshot = Box::new(Snapshot { image, ..(*self.snapshot).clone() });
        Some((self.from, SnapshotStep::Offer { snapshot, pages: Vec::new() }))
    }

    pub(super) fn is_newer_than(&self, other: &Snapshot) -> bool {
        let rank = |snapshot: &Snapshot| (snapshot.ballot, snapshot.chosen.through);
        rank(&self.snapshot) > rank(other)
    }

    pub(super) fn is_arriving(&self, ballot: Ballot, now: Instant) -> bool {
        self.snapshot.ballot == ballot && now - self.active_at < SENDER_GIVES_UP
    }

    pub(super) fn is_abandoned(&self, now: Instant) -> bool {
        now - self.active_at > RECEIVER_GIVES_UP
    }

    pub(super) fn lacks_pages(&self) -> bool {
        !self.missing.is_empty()
    }

    pub(super) fn has_pages_to_reuse(&self) -> bool {
        !self.on_disk.is_empty()
    }

    /// Whether it has every page.
    pub(super) fn is_complete(&self) -> bool {
        self.slices.is_none() && !self.lacks_pages() && !self.has_pages_to_reuse()
    }

    pub(super) fn needs_flush(&self) -> bool {
        self.is_complete() && self.unlogged == Unlogged::Written
    }

    pub(super) fn flush(&mut self, env: &mut Env) {
        self.unlogged = Unlogged::Flushing(env.disk().flush(), env.now());
    }

    /// Whether no crash can take a page any more, unless it takes the log's next record too. If one can, a timer follows.
    pub(super) fn await_pages(&mut self, env: &mut Env) -> bool {
        match self.unlogged {
            Unlogged::None => return true,
            _ if env.outbox().makes(Mistake::InstallingUnflushed) => return true,
            Unlogged::Flushing(flush, _) if env.disk().is_flushed(flush) => return true,
            Unlogged::Flushing(flush, shown_at) if env.now() >= shown_at + CHECK_EVERY => {
                (self.unlogged, self.active_at) = (Unlogged::Flushing(flush, env.now()), env.now());
                self.ask(env);
            }
            Unlogged::Written | Unlogged::Flushing(..) => {}
        }
        env.wake(env.now() + FLUSH_POLL);
        false
    }

    pub(super) fn into_snapshot(self) -> (Member, Box<Snapshot>) {
        assert!(self.is_complete(), "Paxos must not install a snapshot that lacks pages");
        (self.from, self.snapshot)
    }

    /// Stores the pages that were missing, and returns their names.
    pub(super) fn take_pages(
        &mut self,
        pages: Vec<Bytes>,
        content: &mut Content,
        env: &mut Env,
    ) -> Vec<PageId> {
        let before = self.missing.len();
        let taken = self.store(pages, content, env);
        self.awaited = self.awaited.saturating_sub(before - self.missing.len());
        taken
    }

    /// Notes which of the missing pages this node has already.
    pub(super) fn find_on_disk(&mut self, own: impl Iterator<Item = PageId>) {
        self.on_disk = own.filter(|page| self.missing.remove(page)).collect();
    }

    /// Stores a batch of the pages that this node has already, once all of it has been read from the
    /// disk, and returns their names.
    ///
    /// Leaving them as they are would be wrong. The engine may not have saved them yet, and
    /// after a crash the old state might be sealed into different pages.
    pub(super) fn reuse_pages(&mut self, content: &mut Content, env: &mut Env) -> Vec<PageId> {
        let first = self.on_disk.len().saturating_sub(self.batch_pages);
        let batch = || self.on_disk[first..].iter().map(|page| Item::Page(*page));
        if batch().filter(|page| !env.disk().ask(*page)).count() > 0 {
            return Vec::new();
        }
        // A page that has rotted is unreadable or does not match its name, so it is asked for.
        let pages: Vec<_> = batch().filter_map(|page| env.disk().get(page).ok()).collect();
        self.missing.extend(self.on_disk.drain(first..));
        let taken = self.store(pages, content, env);
        if self.has_pages_to_reuse() {
            env.wake(env.now() + REUSE_PAUSE);
        }
        taken
    }

    pub(super) fn ask_if_idle(&mut self, env: &mut Env) {
        if self.awaited == 0 {
            self.ask(env);
        }
    }

    pub(super) fn on_lost(&mut self, peers: &[NodeId], env: &mut Env) {
        if peers.contains(&self.from.node) {
            self.ask(env);
        }
        env.push(Effect::AwaitsAnswers);
    }

    fn store(&mut self, pages: Vec<Bytes>, content: &mut Content, env: &mut Env) -> Vec<PageId> {
        let mut taken = Vec::new();
        for page in pages {
            let Some(id) = self.missing.take(&PageId::of(&page)) else { continue };
            self.active_at = env.now();
            if let Some(slices) = &mut self.slices {
                slices.add(id, page);
                continue;
            }
            self.arrived.insert(id);
            if self.is_logged {
                content.append(StoredRecord::Page(page.clone()), env);
            }
            env.disk().set(Item::Page(id), Some(page));
            taken.push(id);
        }
        if !self.is_logged && !taken.is_empty() {
            content.append(StoredRecord::PageNames(taken.clone()), env);
            self.unlogged = Unlogged::Written;
        }
        taken
    }

    /// Asking for no pages tells the sender that the snapshot is still under way.
    fn ask(&mut self, env: &mut Env) {
        let pages: Vec<_> = self.missing.iter().copied().take(env.limits().window_pages).collect();
        self.awaited = pages.len();
        let want = SnapshotStep::Want { pages, asked_us: env.now().0 };
        env.send_snapshot_step(self.from.node, Lane::Commit, want);
        env.push(Effect::AwaitsAnswers);
    }
}
