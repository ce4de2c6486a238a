//! Has a partition's head and pages read into memory before they are needed, so that it
//! alone waits for them.
//!
//! Applying a slot cannot stop halfway, and the rest of the partition counts on committed slots
//! being applied. So what waits is the message that would commit them, and to the protocol that is
//! only a slow network. Whatever is not foreseen here is read on the spot.

use bytes::Bytes;
use edgeward_paxos::{Log, Message, Slot};
use edgeward_store::{Damage, Pages, Read, State};

use super::Partition;
use crate::context::{Context, RequestKey};
use crate::disk::Key;
use crate::{Instant, Operation, SYSTEM_KEYSPACE};

/// Requests for partitions that are not in memory are refused while this many page reads wait.
const MOST_PAGE_READS: usize = 4096;
/// How many of a partition's reads have their pages read at the same time.
const READS_AHEAD: usize = 32;

impl Partition {
    /// Whether `message` can be taken without waiting for the disk. If not, [`Self::resume`] follows.
    #[inline]
    pub(crate) fn is_ready_for(&mut self, message: &Message, cx: &mut Context) -> bool {
        self.content.is_resident() || self.preload_for_message(message, cx)
    }

    /// Like [`Self::is_ready_for`], for something that needs no page.
    #[inline]
    pub(crate) fn has_state_ready(&mut self, cx: &mut Context) -> bool {
        self.cached_state().is_some() || self.preload_with(cx, |_, _, _| Ok(()))
    }

    /// Carries on with whatever was waiting, now that a page read has come back.
    pub(crate) fn resume(&mut self, cx: &mut Context) {
        if !self.is_leading() {
            return;
        }
        // The commands' pages are read while they are being synced, and not after.
        if !self.leading().writes.is_empty() {
            self.preload_through(self.replica.acceptor().log().last(), &[], cx);
        }
        if !self.leading().reads.is_empty() {
            self.has_state_ready(cx);
        }
        // Not by the timer: before that fired, the head would have been forgotten again.
        if self.leading().expiry_ms <= cx.agreed_ms() {
            self.on_expiry_timer(cx);
        }
        if !self.leading().watchers.is_empty() {
            self.attend_watchers(Instant(0), cx);
        }
        self.advance_leading(cx);
    }

    /// Starts on what any request needs, and says whether the disk has too much to do for it.
    #[inline]
    pub(super) fn is_too_cold(&mut self, cx: &mut Context) -> bool {
        if self.content.is_resident() {
            return false;
        }
        // A slow disk also holds eviction up, so whatever is loaded now would stay.
        let is_far_over = cx.cache_excess() > cx.settings.cache_slack_bytes / 2;
        let has_no_room = is_far_over && self.cached_state().is_none() && self.has_head();
        // The directory is small, and nodes whose disks are well wait for it too.
        if (has_no_room || cx.engine.page_reads.len() >= MOST_PAGE_READS)
            && self.descriptor().keyspace != SYSTEM_KEYSPACE
        {
            return true;
        }
        self.has_state_ready(cx);
        false
    }

    /// Whether the first read can be answered without waiting for the disk.
    #[inline]
    pub(super) fn is_ready_to_read(&mut self, key: RequestKey, cx: &mut Context) -> bool {
        if self.preload_for_request(key, cx) {
            return true;
        }
        let others: Vec<_> =
            self.leading().reads.iter().take(READS_AHEAD).skip(1).copied().collect();
        for (round, key) in others {
            if self.leader().may_read(round) {
                self.preload_for_request(key, cx);
            }
        }
        false
    }

    pub(super) fn is_ready_for_watchers(&mut self, cx: &mut Context) -> bool {
        self.content.is_resident()
            || self.preload_with(cx, |state, _, pages| state.preload_for_changes(pages))
    }

    pub(super) fn preload_for_read(&mut self, read: &Read, cx: &mut Context) -> bool {
        // Results leave memory when they are saved, even if the keys are resident.
        self.content.is_resident() && !matches!(read, Read::Outcome(_))
            || self.preload_with(cx, |state, _, pages| state.preload_for_read(read, pages))
    }

    #[inline]
    fn preload_for_request(&mut self, key: RequestKey, cx: &mut Context) -> bool {
        let read = match cx.requests.get(key).map(|pending| &pending.request.operation) {
            Some(Operation::Read(read @ Read::Outcome(_))) => read.clone(),
            _ if self.content.is_resident() => return true,
            Some(Operation::Read(read)) => read.clone(),
            Some(Operation::Export { start, .. }) => {
                Read::Scan { start: Bytes::clone(start), end: None, limit: 0 }
            }
            Some(_) => return self.has_state_ready(cx),
            None => return true,
        };
        self.preload_for_read(&read, cx)
    }

    fn preload_for_message(&mut self, message: &Message, cx: &mut Context) -> bool {
        let log = self.replica.acceptor().log();
        let (commit, last) = (log.commit(), log.last());
        let (through, needs_head) = match message {
            Message::Accept(accept) => {
                let committed = accept.commit.plus(1).since(accept.first.min(accept.commit.next()));
                let values = &accept.values[..committed.min(accept.values.len())];
                return self.preload_through(accept.commit.max(commit), values, cx);
            }
            Message::Confirm { commit: told, .. } => (commit.max(*told), false),
            Message::Accepted { end, matched, .. } if self.is_leading() => {
                (commit.max(*matched).max(Slot(end.0.saturating_sub(1))), false)
            }
            // A new leader looks at its state at once.
            Message::Promise(_) if self.replica.is_candidate() => (last, true),
            Message::Handoff(_) => (last, true),
            Message::Fetch { .. } => (commit, true),
            // The head names the pages that a past member deletes.
            Message::Collect(floor) => (commit, !floor.configuration.holds_data(cx.me)),
            _ => (commit, false),
        };
        (!needs_head || self.has_state_ready(cx)) && self.preload_through(through, &[], cx)
    }

    /// For the unapplied slots up to `through`, and for `more` commands after them.
    fn preload_through(
        &mut self,
        through: Slot,
        more: &[edgeward_paxos::Value],
        cx: &mut Context,
    ) -> bool {
        let log = self.replica.acceptor().log();
        if log.applied() >= through.min(log.last()) && more.is_empty() {
            return true;
        }
        self.preload_with(cx, |state, log, pages| {
            let held = log.from(log.applied().next()).take_while(|entry| entry.slot <= through);
            let mut commands = held.map(|entry| &entry.value).chain(more);
            commands.try_for_each(|command| state.preload_for_command(command, pages))
        })
    }

    /// Returns whether the head, and every page that `preload` asked for, was at hand.
    fn preload_with(
        &mut self,
        cx: &mut Context,
        preload: impl FnOnce(&mut State, &Log, &mut dyn Pages) -> Result<(), Damage>,
    ) -> bool {
        let id = self.id();
        if self.replica.acceptor().log().applied() == Slot(0) {
            return true;
        }
        if self.cached_state().is_none() && !cx.engine.ask(Key::Head(id)) {
            return false;
        }
        let lacked = cx.engine.lacked();
        self.with_state_and_log(cx, preload);
        cx.engine.lacked() == lacked
    }
}
