//! Snapshots of a partition's state: first its head, then its pages.
//!
//! Pages are named by their hash, so each page checks itself, and a snapshot that starts again skips
//! those that the receiver has. **Paxos sees a snapshot only once every page is in the receiver's log, or durable in
//! its engine.** The log is quicker, and the engine, which must have the pages anyway, spares the disk.

mod receive;
mod send;
mod slices;
mod timing;

use std::collections::BTreeSet;

use bytes::Bytes;
use edgeward_cluster::{Instant, Phase, Rank, View, admits};
use edgeward_paxos::{Ballot, Member, Replica, Slot, Snapshot};
use edgeward_schema::SnapshotStep;
use edgeward_store::{Level, PageId, State};
use edgeward_topology::NodeId;

use receive::Incoming;
use send::Sender;
use timing::CHECK_EVERY;

use crate::content::Content;
use crate::effect::Effect;
use crate::env::{Env, Item};

/// The snapshots that a partition is sending or receiving. Usually there are none.
#[derive(Default)]
pub(crate) struct Snapshots(Option<Box<Active>>);

#[derive(Default)]
struct Active {
    sender: Sender,
    incoming: Option<Incoming>,
    /// Pages in the engine that the state may not need. They stay while a snapshot might.
    spare: BTreeSet<PageId>,
    /// Whether a save could not delete those, because the head had to be read first.
    is_discard_due: bool,
}

impl Snapshots {
    /// Whether no snapshot is under way, and none has left pages behind.
    #[inline]
    pub(crate) fn is_empty(&self) -> bool {
        self.0.is_none()
    }

    /// Whether a snapshot for this ballot is arriving, and its sender has not gone silent.
    pub(crate) fn is_receiving(&self, ballot: Ballot, now: Instant) -> bool {
        self.incoming().is_some_and(|incoming| incoming.is_arriving(ballot, now))
    }

    /// Whether a snapshot is leaving, or waits for its turn.
    pub(crate) fn is_sending(&self) -> bool {
        self.0.as_ref().is_some_and(|active| !active.sender.is_empty())
    }

    /// Whether `member` is owed a snapshot that has yet to arrive.
    pub(crate) fn is_filling(&self, member: Member, replica: &Replica) -> bool {
        self.0.as_ref().is_some_and(|active| active.sender.is_filling(member, replica))
    }

    /// Whether the snapshot for `member` has yet to have its first turn.
    pub(crate) fn is_in_line(&self, member: Member) -> bool {
        self.0.as_ref().is_some_and(|active| active.sender.is_in_line(member))
    }

    /// Whether `member` is a candidate that waits for a snapshot from this node.
    pub(crate) fn is_fetched_by(&self, member: Member, promised: Ballot) -> bool {
        self.0.as_ref().is_some_and(|active| active.sender.is_fetched_by(member, promised))
    }

    /// Paxos needs `to` to be sent the state.
    pub(crate) fn want(
        &mut self,
        replica: &Replica,
        to: Member,
        ballot: Ballot,
        is_awaited: bool,
        env: &mut Env,
    ) {
        self.active().sender.want(replica, to, ballot, is_awaited, env);
    }

    #[inline]
    pub(crate) fn has_offers_due(&self) -> bool {
        self.0.as_ref().is_some_and(|active| active.sender.has_offers_due())
    }

    /// Whether the partition should be saved as soon as its head is in memory.
    pub(crate) fn is_discard_due(&self) -> bool {
        self.0.as_ref().is_some_and(|active| active.is_discard_due)
    }

    /// The sending side, unless nothing is under way.
    pub(crate) fn sender(&mut self) -> Option<&mut Sender> {
        self.0.as_mut().map(|active| &mut active.sender)
    }

    pub(crate) fn retain_receivers(&mut self, keep: impl Fn(Member) -> bool) {
        self.sender().into_iter().for_each(|sender| sender.retain(&keep));
    }

    /// Returns a snapshot that Paxos should now be given, with its sender.
    pub(crate) fn on_step(
        &mut self,
        from: Member,
        step: SnapshotStep,
        content: &mut Content,
        replica: &Replica,
        env: &mut Env,
    ) -> Option<(Member, Box<Snapshot>)> {
        match step {
            // Paxos refuses or acknowledges this one without looking at its pages.
            SnapshotStep::Offer { snapshot, .. } | SnapshotStep::Outline { snapshot, .. }
                if !is_needed(&snapshot, replica) && !repairs(&snapshot, content, replica) =>
            {
                return Some((from, snapshot));
            }
            SnapshotStep::Offer { snapshot, pages } => {
                self.begin_receiving(from, snapshot, replica, env)?;
                self.take_offered_pages(pages, content, replica, env);
            }
            SnapshotStep::Outline { snapshot, slices } => {
                let earlier = self.give_way_to(&snapshot, env)?;
                let incoming = Incoming::outlined((from, snapshot), slices, earlier, env.now());
                self.active().incoming = Some(incoming);
            }
            SnapshotStep::Pages(pages) => {
                let Active { incoming, spare, .. } = self.0.as_deref_mut()?;
                spare.extend(incoming.as_mut()?.take_pages(pages, content, env));
            }
            SnapshotStep::Want { pages, asked_us } => {
                self.sender()?.on_want(replica, from, pages, asked_us, env);
                return None;
            }
        }
        match self.0.as_mut()?.incoming.as_mut()?.joined() {
            Some((from, offer)) => self.on_step(from, offer, content, replica, env),
            None => self.finish_or_ask(content, replica, env),
        }
    }

    /// Repeats the offers and the questions that these peers have not answered.
    pub(crate) fn on_lost(&mut self, peers: &[NodeId], replica: &Replica, env: &mut Env) {
        if let Some(Active { sender, incoming, .. }) = self.0.as_deref_mut() {
            sender.on_lost(peers, replica, env);
            incoming.iter_mut().for_each(|incoming| incoming.on_lost(peers, env));
        }
    }

    /// Ends the snapshots whose receivers have long asked for nothing, and returns those nodes.
    pub(crate) fn forget_silent_receivers(&mut self, view: View) -> Vec<NodeId> {
        self.sender().map(|sender| sender.forget_silent_receivers(view)).unwrap_or_default()
    }

    /// Takes more pages from this node's own disk, or gives up on a sender that has gone silent.
    /// Returns a snapshot that Paxos should now be given, with its sender.
    pub(crate) fn on_timer(
        &mut self,
        content: &mut Content,
        replica: &Replica,
        env: &mut Env,
    ) -> Option<(Member, Box<Snapshot>)> {
        self.0.as_mut()?.incoming.take_if(|incoming| incoming.is_abandoned(env.now()));
        self.reuse_pages(content, replica, env)
    }

    /// Carries on with the pages that were being read, at either end. Returns a snapshot that Paxos
    /// should now be given, with its sender.
    pub(crate) fn on_pages_read(
        &mut self,
        content: &mut Content,
        replica: &Replica,
        env: &mut Env,
    ) -> Option<(Member, Box<Snapshot>)> {
        self.sender()?.on_pages_read(replica, env);
        self.reuse_pages(content, replica, env)
    }

    /// Whether the pages of a snapshot have all arrived, and [`Self::flush`] is due.
    pub(crate) fn needs_flush(&self) -> bool {
        self.incoming().is_some_and(Incoming::needs_flush)
    }

    /// Has them made durable. The partition must have just been saved.
    pub(crate) fn flush(&mut self, env: &mut Env) {
        self.active().incoming.iter_mut().for_each(|incoming| incoming.flush(env));
    }

    /// Sets the timer while a snapshot is under way. Afterwards it has the spare pages deleted.
    pub(crate) fn close_if_idle(&mut self, content: &mut Content, env: &mut Env) {
        let Some(active) = &self.0 else { return };
        if self.is_under_way() {
            env.wake(env.now() + CHECK_EVERY);
        } else if active.spare.is_empty() {
            self.0.take_if(|active| active.sender.is_empty());
        } else if !content.is_damaged() {
            env.push(Effect::SparePages);
            content.mark_unsaved(env);
        }
    }

    pub(crate) fn spare_pages(&self) -> Vec<PageId> {
        self.0.iter().flat_map(|active| active.spare.iter().copied()).collect()
    }

    pub(crate) fn add_spare_pages(&mut self, pages: Vec<PageId>) {
        if !pages.is_empty() {
            self.active().spare.extend(pages);
        }
    }

    /// Puts a page that was found in the log into the engine.
    pub(crate) fn store_page(&mut self, page: Bytes, env: &mut Env) {
        let id = PageId::of(&page);
        env.disk().set(Item::Page(id), Some(page));
        self.active().spare.insert(id);
    }

    /// Deletes the pages that a save has just `removed` from the state, and the spare ones, unless a
    /// snapshot may need them. Pages are deleted only in a save, so that no saved head outlives them.
    pub(crate) fn discard_pages(
        &mut self,
        removed: Vec<PageId>,
        content: &mut Content,
        replica: &Replica,
        env: &mut Env,
    ) {
        // A replay cannot tell whether a later record installs the snapshot whose pages it has met.
        let is_replaying = !self.is_empty() && *env.view().phase() == Phase::Checking;
        self.0.iter_mut().for_each(|active| active.is_discard_due = false);
        // An orphaned head's pages are about to become spare.
        // Those of a damaged state are what is left of it, and spare its repair a transfer. So may any
        // page while a snapshot arrives.
        if self.incoming().is_some() || content.has_orphaned_head() || content.is_damaged() {
            return self.add_spare_pages(removed);
        }
        if self.is_under_way() || is_replaying {
            // No others are kept, or a partition that is saved in steps would keep the pages of each.
            let Active { sender, spare, .. } = self.active();
            for page in removed {
                if sender.has_offered(page) {
                    spare.insert(page);
                } else if !spare.contains(&page) {
                    env.disk().set(Item::Page(page), None);
                }
            }
            return;
        }
        removed.into_iter().for_each(|page| env.disk().set(Item::Page(page), None));
        let Some(active) = &mut self.0 else { return };
        let Some(needed) = content.with_state(replica, env, |it, _, _| Ok(it.page_ids())) else {
            active.is_discard_due = true;
            return;
        };
        needed.iter().for_each(|page| _ = active.spare.remove(page));
        active.spare.iter().for_each(|page| env.disk().set(Item::Page(*page), None));
        active.spare.clear();
        self.0.take_if(|active| active.sender.is_empty());
    }

    /// `None` if the offer is malformed, or older than the snapshot that is arriving.
    fn begin_receiving(
        &mut self,
        from: Member,
        new: Box<Snapshot>,
        replica: &Replica,
        env: &mut Env,
    ) -> Option<()> {
        let state = State::open(&new.image).ok()?;
        let earlier = self.give_way_to(&new, env)?;
        let is_logged =
            is_pressing(&new, &state, replica, env) || env.view().catalog().level < Level::FOURTH;
        let incoming = Incoming::new((from, new), &state, is_logged, earlier, env.now());
        self.active().incoming = Some(incoming);
        Some(())
    }

    /// Takes out the snapshot that is arriving, if any. `None` if that is newer.
    fn give_way_to(&mut self, new: &Snapshot, env: &mut Env) -> Option<Option<Incoming>> {
        let incoming = &mut self.active().incoming;
        if incoming.as_ref().is_some_and(|under_way| under_way.is_newer_than(new)) {
            return None;
        }
        env.wake(env.now() + CHECK_EVERY);
        Some(incoming.take())
    }

    /// An older state, or a snapshot that was given up, shares most of its pages with the new one.
    /// So whatever did not come with the offer is first looked for on this node's own disk.
    fn take_offered_pages(
        &mut self,
        pages: Vec<Bytes>,
        content: &mut Content,
        replica: &Replica,
        env: &mut Env,
    ) {
        let Active { incoming: Some(incoming), spare, .. } = self.active() else { return };
        spare.extend(incoming.take_pages(pages, content, env));
        if incoming.lacks_pages() {
            let own = content.peek(replica, env, |state, _| Ok(state.page_ids()));
            incoming.find_on_disk(own.into_iter().flatten().chain(spare.iter().copied()));
            spare.extend(incoming.reuse_pages(content, env));
        }
    }

    fn reuse_pages(
        &mut self,
        content: &mut Content,
        replica: &Replica,
        env: &mut Env,
    ) -> Option<(Member, Box<Snapshot>)> {
        let Active { incoming: Some(incoming), spare, .. } = self.0.as_deref_mut()? else {
            return None;
        };
        let taken = incoming.reuse_pages(content, env);
        let has_news = !taken.is_empty() || !incoming.has_pages_to_reuse();
        spare.extend(taken);
        has_news.then(|| self.finish_or_ask(content, replica, env))?
    }

    /// A complete snapshot waits for the old head, which names the pages that it makes spare.
    fn finish_or_ask(
        &mut self,
        content: &mut Content,
        replica: &Replica,
        env: &mut Env,
    ) -> Option<(Member, Box<Snapshot>)> {
        let incoming = &mut self.0.as_mut()?.incoming;
        if !incoming.as_ref()?.is_complete() {
            incoming.as_mut()?.ask_if_idle(env);
            return None;
        }
        incoming
            .take_if(|it| it.await_pages(env) && content.load_head(replica, env))
            .map(Incoming::into_snapshot)
    }

    /// A snapshot that only waits for its first turn needs no pages, and no timer.
    pub(crate) fn is_under_way(&self) -> bool {
        self.0.as_ref().is_some_and(|it| it.sender.has_offers() || it.incoming.is_some())
    }

    fn incoming(&self) -> Option<&Incoming> {
        self.0.as_ref()?.incoming.as_ref()
    }

    fn active(&mut self) -> &mut Active {
        self.0.get_or_insert_default()
    }
}

/// Whether a snapshot that Paxos has no use for can stand in for the replica's damaged state.
pub(crate) fn repairs(snapshot: &Snapshot, content: &Content, replica: &Replica) -> bool {
    let (log, promised) = (replica.acceptor().log(), replica.acceptor().promised());
    (content.is_damaged() && !replica.acceptor().is_forked())
        && (snapshot.ballot >= promised && snapshot.ballot.generation == log.stamp().generation)
        && (log.applied()..=log.commit()).contains(&snapshot.chosen.through)
}

/// Whether an election or a handoff may be waiting for a snapshot that is quick, so that a flush would hold it up.
/// Nothing waits for a member that holds nothing, since it votes meanwhile.
fn is_pressing(snapshot: &Snapshot, state: &State, replica: &Replica, env: &Env) -> bool {
    // A hop that was declared early has no members yet, and its handoff does wait.
    let mut begun = snapshot.intents.below(snapshot.ballot.next_hop());
    let is_refill = replica.acceptor().log().commit() == Slot(0)
        && begun.any(|it| it.holds_data(env.view().me()));
    let is_large = state.snapshot_bytes() > env.limits().unlogged_bytes as u64;
    // The flush spares clients' writes. While repairs come first there are none, and it would take seconds.
    let spares_clients = is_refill && admits(Rank::Clients, env.view());
    replica.is_candidate() || !(spares_clients || is_large)
}

/// Whether the replica would install this snapshot.
fn is_needed(snapshot: &Snapshot, replica: &Replica) -> bool {
    let acceptor = replica.acceptor();
    let is_same_generation = snapshot.ballot.generation == acceptor.log().stamp().generation;
    let is_news = snapshot.chosen.through > acceptor.log().commit() || !is_same_generation;
    // The floor that a snapshot brings may drop the slots that made it look like old news.
    let brings_floor = snapshot.intents.floor().ballot > acceptor.intents().floor().ballot;
    snapshot.ballot >= acceptor.promised() && (is_news || brings_floor) && !acceptor.is_forked()
}
