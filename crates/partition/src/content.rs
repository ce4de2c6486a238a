//! A partition's state machine, and how much of it is in memory, in the log and in the engine.

use bytes::Bytes;
use edgeward_cluster::Limits;
use edgeward_cluster::{Phase, Trace};
use edgeward_paxos::{Ballot, Entry, Log, Replica, Slot};
use edgeward_schema::{Descriptor, Row, decode};
use edgeward_storage::Lsn;
use edgeward_store::{Command, Damage, Level, PageId, Pages, Rejection, State, Written};

use crate::effect::Effect;
use crate::env::{Env, Item, StoredRecord};
use crate::marks::{Mark, Marks};
use crate::size::{RoughSize, Size};

/// How many of the unapplied slots have their pages read at the same time.
const READ_AHEAD_SLOTS: usize = 64;

/// What the engine holds under [`Item::Head`].
#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Head {
    #[default]
    Absent,
    Saved,
    /// The head of a state that was dropped while it was evicted. Only this head names that state's
    /// pages, so it stays until it has been read, and no new state is begun before then.
    Orphaned,
    /// The state is damaged. Its head is yet to be read for the pages that it names.
    Damaged,
    /// The same, once that has been tried. A snapshot, a retry or dropping all slots ends this.
    Lost,
    /// That of a state which has been replaced, and may be damaged. Nobody may read it before the next save.
    Stale,
}

/// The state after the applied slots.
///
/// Invariant: a state that differs from the engine's head is in memory.
#[derive(Default)]
pub(crate) struct Content {
    /// `None` while it is evicted.
    state: Option<Box<State>>,
    /// The partition's last record in the log.
    through: Lsn,
    head: Head,
    /// Whether the state differs from that head.
    is_changed: bool,
    marks: Marks,
    /// What [`State::is_resident`] last said. A follower seldom touches the state itself.
    is_resident: bool,
    /// Whether a committed slot waits for the disk before it can be applied.
    is_stalled: bool,
    /// As of when the state was last evicted.
    evicted_size: RoughSize,
    /// The memory that the state takes.
    bytes: u32,
    /// The commands applied since the state was sealed, and what their gets returned.
    unsealed_bytes: u32,
}

impl Content {
    pub(crate) fn saved(row: &Row) -> Self {
        let head = match row.acceptor.applied() {
            _ if row.is_damaged => Head::Damaged,
            _ if row.has_orphaned_head => Head::Orphaned,
            Slot(0) => Head::Absent,
            _ => Head::Saved,
        };
        let mut marks = Marks::default();
        marks.set(Mark::Wrong, row.is_wrong);
        marks.set(Mark::HasTimers, row.has_timers);
        Self { through: row.through, head, marks, ..Self::default() }
    }

    pub(crate) fn check_invariants(&self) {
        assert!(self.state.is_some() || !self.is_resident, "an evicted state is not resident");
        assert!(self.is_unsaved() || !self.is_changed, "a changed state is due to be saved");
    }

    pub(crate) fn cached(&self) -> Option<&State> {
        self.state.as_deref()
    }

    pub(crate) fn state_bytes(&self) -> usize {
        self.bytes as usize
    }

    pub(crate) fn through(&self) -> Lsn {
        self.through
    }

    pub(crate) fn has_head(&self) -> bool {
        self.head == Head::Saved
    }

    pub(crate) fn has_orphaned_head(&self) -> bool {
        self.head == Head::Orphaned
    }

    #[inline]
    pub(crate) fn is_damaged(&self) -> bool {
        matches!(self.head, Head::Damaged | Head::Lost)
    }

    /// Gives the state up. What the engine has of it stays there until a snapshot replaces it.
    pub(crate) fn mark_damaged(&mut self, env: &mut Env) {
        self.evict();
        (self.head, self.is_changed, self.is_stalled) = (Head::Damaged, false, false);
        self.unsealed_bytes = 0;
        self.mark_unsaved(env);
    }

    /// Takes a damaged state up again, as the engine has it.
    pub(crate) fn retry(&mut self, env: &mut Env) {
        assert!(self.is_damaged() && !self.has(Mark::Wrong));
        self.head = Head::Saved;
        self.mark_unsaved(env);
    }

    #[inline]
    pub(crate) fn is_stalled(&self) -> bool {
        self.is_stalled
    }

    /// It is next to nothing for a state that has not been in memory since the node started.
    pub(crate) fn size(&self) -> Size<'_> {
        self.cached().map_or(Size::Evicted(self.evicted_size), Size::Cached)
    }

    pub(crate) fn is_changed(&self) -> bool {
        self.is_changed
    }

    pub(crate) fn is_unsaved(&self) -> bool {
        self.marks.has(Mark::Unsaved)
    }

    /// Whether the state and all its keys are in memory.
    #[inline]
    pub(crate) fn is_resident(&self) -> bool {
        self.is_resident
    }

    pub(crate) fn is_too_large_to_leave_unsealed(&self, limits: &Limits) -> bool {
        self.unsealed_bytes as usize > limits.unsealed_bytes
    }

    pub(crate) fn append(&mut self, record: StoredRecord, env: &mut Env) -> Lsn {
        let lsn = env.disk().append(record);
        self.include(lsn, env);
        lsn
    }

    /// Notes that the record at `lsn` has had its effect on the partition.
    pub(crate) fn include(&mut self, lsn: Lsn, env: &mut Env) {
        assert!(lsn > self.through, "a partition's records take effect once, and in order");
        self.through = lsn;
        self.mark_unsaved(env);
    }

    pub(crate) fn mark_unsaved(&mut self, env: &mut Env) {
        if !self.marks.set(Mark::Unsaved, true) {
            env.push(Effect::Unsaved);
        }
    }

    /// Returns whether there is anything to save, which the caller must then do.
    pub(crate) fn take_unsaved(&mut self) -> bool {
        self.marks.set(Mark::Unsaved, false)
    }

    /// Runs `action` on the state, which may read only pages that have been preloaded. `None` means
    /// that the head is being read, or that the state is damaged.
    pub(crate) fn with_state<T>(
        &mut self,
        replica: &Replica,
        env: &mut Env,
        action: impl FnOnce(&mut State, &Log, &mut dyn Pages) -> Result<T, Damage>,
    ) -> Option<T> {
        let log = replica.acceptor().log();
        let state = self.use_state(replica, log.applied() == Slot(0), env)?;
        let result = action(state, log, env.disk());
        self.account();
        env.intact(result)
    }

    /// Returns whether the head is in memory, and every page that `ask` asks for. If not, they are
    /// being read, and [`crate::Input::PagesRead`] follows.
    pub(crate) fn preload(
        &mut self,
        replica: &Replica,
        env: &mut Env,
        ask: impl FnOnce(&mut State, &Log, &mut dyn Pages) -> Result<(), Damage>,
    ) -> bool {
        let misses = env.disk().misses();
        replica.acceptor().log().applied() == Slot(0)
            || self.with_state(replica, env, ask).is_some() && env.disk().misses() == misses
    }

    /// Like [`Self::preload`], for something that needs no page. A lost state has no head to wait for.
    #[inline]
    pub(crate) fn load_head(&mut self, replica: &Replica, env: &mut Env) -> bool {
        match self.head {
            Head::Orphaned | Head::Damaged => false,
            Head::Lost => true,
            Head::Absent | Head::Saved | Head::Stale => {
                self.state.is_some() || self.preload(replica, env, |_, _, _| Ok(()))
            }
        }
    }

    /// Returns whether a committed slot can be applied now. If one must wait for the disk, the pages
    /// of all the slots that follow it are read at the same time.
    #[inline]
    pub(crate) fn load_next_slot(&mut self, replica: &Replica, env: &mut Env) -> bool {
        let log = replica.acceptor().log();
        let has_next = log.applied() < log.commit() && !self.is_damaged();
        self.is_stalled = has_next && !self.load_for_next(log, env);
        if self.is_stalled {
            self.read_ahead(replica, env);
        }
        has_next && !self.is_stalled
    }

    /// Keeps slots and messages waiting, for a reason that ends with [`crate::Input::PagesRead`].
    pub(crate) fn set_stalled(&mut self, is_stalled: bool) {
        self.is_stalled = is_stalled;
    }

    /// Starts on the pages that the unapplied slots need, whether those are committed or not.
    pub(crate) fn read_ahead(&mut self, replica: &Replica, env: &mut Env) {
        let slots = if env.shard().is_cache_crowded() { 1 } else { READ_AHEAD_SLOTS };
        self.preload(replica, env, |state, log, pages| {
            let mut unapplied = log.from(log.applied().next()).take(slots);
            unapplied.try_for_each(|entry| state.preload_ahead(&entry.value, pages))
        });
    }

    /// Like [`Self::with_state`], but leaves the cache as it was. `None` too if there is no state.
    pub(crate) fn peek<T>(
        &mut self,
        replica: &Replica,
        env: &mut Env,
        action: impl FnOnce(&mut State, &mut dyn Pages) -> Result<T, Damage>,
    ) -> Option<T> {
        if replica.acceptor().log().applied() == Slot(0) {
            return None;
        }
        let (was_loaded, was_used) = (self.state.is_some(), self.marks.set(Mark::Used, true));
        let result = self.with_state(replica, env, |state, _, pages| action(state, pages));
        self.marks.set(Mark::Used, was_used);
        if !was_loaded && self.state.is_some() {
            self.evict();
        }
        result
    }

    /// Applies the slot that was just taken from the log, and gives its result if it is a write.
    /// [`Self::load_next_slot`] must have allowed it, and the caller must go on to
    /// [`Self::finish_applying`].
    pub(crate) fn apply(
        &mut self,
        replica: &Replica,
        slot: Slot,
        env: &mut Env,
    ) -> Option<Result<Written, Rejection>> {
        let (partition, acceptor) = (replica.id(), replica.acceptor());
        let Entry { ballot, value, .. } = acceptor.log().get(slot).expect("it was just taken");
        let view = env.view();
        env.trace(|| {
            // A replay or a fork may meet a later generation's floor before it has applied this slot. At any
            // other time, a slot of an earlier generation must be judged as one of the present.
            let is_behind = *view.phase() == Phase::Checking || acceptor.is_forked();
            let Ballot { generation, .. } =
                if is_behind { *ballot } else { acceptor.intents().floor().ballot };
            let (value, digest) = (Bytes::copy_from_slice(value), acceptor.log().digest());
            Trace::Committed { partition, generation, slot, value, digest }
        });
        let state = self.use_state(replica, slot == Slot(1), env);
        let result = state.map(|state| {
            check_level(Command::level(value), env)?;
            state.apply(value, env.disk())
        });
        if !matches!(result, Some(Ok(_))) {
            self.marks.set(Mark::Wrong, true);
        }
        self.unsealed_bytes = self.unsealed_bytes.saturating_add(value.len() as u32);
        let result = env.intact(result?)??;
        let read_bytes = result.as_ref().map_or(0, Written::read_bytes);
        self.unsealed_bytes = self.unsealed_bytes.saturating_add(read_bytes as u32);
        Some(result)
    }

    pub(crate) fn finish_applying(&mut self, env: &mut Env) {
        self.account();
        self.is_changed = true;
        if self.cached().is_some_and(State::has_timer_news) {
            self.marks.set(Mark::HasTimers, true);
        }
        self.mark_unsaved(env);
    }

    pub(crate) fn has(&self, mark: Mark) -> bool {
        self.marks.has(mark)
    }

    /// Returns what the mark was before.
    #[inline]
    pub(crate) fn set(&mut self, mark: Mark, is_set: bool) -> bool {
        self.marks.set(mark, is_set)
    }

    /// Replaces the state by a snapshot's head, or by nothing. Returns the old state's pages, if they
    /// are known. A snapshot is installed only after [`Self::load_head`] has succeeded.
    pub(crate) fn replace(&mut self, head: Option<&Bytes>, env: &mut Env) -> Vec<PageId> {
        let old = self.state.take();
        // A changed state that is not in memory was dropped before, and its pages are known.
        if old.is_none() && self.has_head() && !self.is_changed {
            self.head = Head::Orphaned;
        } else if self.is_damaged() {
            let is_unread = self.head == Head::Damaged && head.is_none();
            self.head = if is_unread { Head::Orphaned } else { Head::Stale };
        }
        assert!(
            head.is_none() || !self.has_orphaned_head(),
            "the old pages would never be deleted"
        );
        self.state = head.and_then(|head| open(head, env));
        self.marks.set(Mark::Wrong, head.is_some() && self.state.is_none());
        let has_timers = self.state.as_mut().and_then(|it| it.take_timer_news(env.disk()).ok()?);
        self.marks.set(Mark::HasTimers, has_timers.unwrap_or(self.marks.has(Mark::HasTimers)));
        self.is_changed = true;
        self.account();
        old.map(|old| old.page_ids()).unwrap_or_default()
    }

    /// Reads the head of a dropped or damaged state, and returns the pages that it names. The next
    /// save deletes a dropped one. If the head is itself damaged, the engine lists the pages.
    pub(crate) fn take_orphaned_pages(&mut self, env: &mut Env) -> Option<Vec<PageId>> {
        if !matches!(self.head, Head::Orphaned | Head::Damaged) || !env.disk().ask(Item::Head) {
            return None;
        }
        let pages = match env.disk().get(Item::Head).and_then(|head| State::open(&head)) {
            Ok(old) => old.page_ids(),
            Err(_) => {
                let list =
                    env.disk().ask(Item::PageList).then(|| env.disk().get(Item::PageList))?;
                list.ok().and_then(|list| decode(&list).ok()).unwrap_or_default()
            }
        };
        (self.head, self.is_changed) =
            if self.is_damaged() { (Head::Lost, false) } else { (Head::Stale, true) };
        self.mark_unsaved(env);
        Some(pages)
    }

    /// Writes the changed pages and the head to the engine. Returns the pages that the new head no
    /// longer names, which the caller deletes unless a snapshot may need them.
    pub(crate) fn seal(&mut self, replica: &Replica, env: &mut Env) -> Vec<PageId> {
        if self.marks.set(Mark::SpareValues, false) {
            env.disk().set(Item::Values, None);
        }
        if replica.acceptor().log().applied() == Slot(0) {
            if matches!(self.head, Head::Saved | Head::Stale) {
                self.head = Head::Absent;
                env.disk().set(Item::Head, None);
            }
            self.is_changed = false;
            self.evict();
            return Vec::new();
        }
        if !std::mem::take(&mut self.is_changed) {
            return Vec::new();
        }
        let sealed = self.state.as_mut().expect("a changed state is never evicted").seal();
        for (page, bytes) in sealed.added {
            env.disk().set(Item::Page(page), Some(bytes));
        }
        env.disk().set(Item::Head, Some(sealed.head));
        (self.head, self.unsealed_bytes) = (Head::Saved, 0);
        self.account();
        sealed.removed
    }

    /// Drops the state from memory. It must have been saved.
    pub(crate) fn evict(&mut self) {
        self.evicted_size = self.size().roughly();
        self.state = None;
        self.account();
    }

    /// Ends a borrowing, and returns whether there was one.
    pub(crate) fn give_back(&mut self) -> bool {
        let was_borrowed = self.marks.set(Mark::Borrowed, false);
        if was_borrowed {
            self.marks.set(Mark::Used, false);
        }
        was_borrowed
    }

    /// Says whether the next save is to delete [`Item::Values`]. The saved row needs them until then.
    pub(crate) fn set_values_spare(&mut self, are_spare: bool, env: &mut Env) {
        self.marks.set(Mark::SpareValues, are_spare);
        self.marks.set(Mark::LostValues, false);
        self.mark_unsaved(env);
    }

    /// Brings what it knows of the state's size up to date.
    fn account(&mut self) {
        self.is_resident = self.state.as_deref().is_some_and(State::is_resident);
        let bytes = self.state.as_deref().map_or(0, State::memory);
        self.bytes = u32::try_from(bytes).unwrap_or(u32::MAX);
    }

    #[inline]
    fn load_for_next(&mut self, log: &Log, env: &mut Env) -> bool {
        if env.has_met_damage() {
            return false;
        }
        if log.applied() == Slot(0) {
            return !self.has_orphaned_head();
        }
        if self.state.is_none() {
            self.state = load(env);
        }
        let Some(state) = &mut self.state else { return false };
        let next = log.get(log.applied().next()).expect("the committed prefix has no holes");
        let misses = env.disk().misses();
        let preloaded = state.preload_for_command(&next.value, env.disk());
        env.intact(preloaded).is_some() && env.disk().misses() == misses
    }

    fn use_state(&mut self, replica: &Replica, is_new: bool, env: &mut Env) -> Option<&mut State> {
        if env.has_met_damage() || self.is_damaged() {
            return None;
        }
        if is_new {
            let descriptor = Descriptor::of(replica.acceptor().intents().floor());
            self.state = Some(Box::new(descriptor.first_state()));
        } else if self.state.is_none() {
            self.state = Some(load(env)?);
        }
        self.marks.set(Mark::Used, true);
        self.state.as_deref_mut()
    }
}

fn load(env: &mut Env) -> Option<Box<State>> {
    open(&env.read(Item::Head)?, env)
}

fn open(head: &[u8], env: &mut Env) -> Option<Box<State>> {
    let state = env.intact(State::open(head))?;
    env.intact(check_level(state.level(), env)).map(|()| Box::new(state))
}

/// A leader whose catalog lags can pass on slots of a level that neither has heard of. They might
/// decode, and mean something else.
#[inline]
fn check_level(level: Level, env: &Env) -> Result<(), Damage> {
    let is_known = level <= env.limits().level;
    is_known.then_some(()).ok_or_else(|| Damage::Undecodable(format!("{level:?}")))
}

/// See [`crate::renumber_last_record`].
#[inline]
pub(crate) fn renumber(content: &mut Content, by: u64) {
    content.through.0 += by;
}
