//! One more replica of each partition, which takes every slot as soon as any node has applied it.
//!
//! It runs the store's own code, so it judges nothing. It shows `trades` and `expiry` what each slot did.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use edgeward_history::{Items, Key};
use edgeward_store::{Command, MemoryPages, Rejection, RequestId, State, Unsettled, Written};

use super::history::item;
use crate::keys::number;

pub(super) struct Shadow {
    state: State,
    pages: MemoryPages,
    /// When the lifetime of an issued name is over.
    ends_ms: Option<u64>,
    pub(super) sight: Sight,
}

/// All that a partition holds between two commands, whatever is held.
#[derive(Clone, Debug, Default)]
pub(super) struct Sight {
    pub(super) version: u64,
    pub(super) is_sealed: bool,
    pub(super) items: Items,
    pub(super) expiries_ms: Vec<(Key, u64)>,
    /// The keys whose deadlines are provisional. `None` stands for the whole partition.
    pub(super) provisional: BTreeSet<Option<Key>>,
    /// For each deadline that was set by a vouched time: the time reached at which its time to live is over.
    pub(super) counted_ms: BTreeMap<(Option<Key>, u64), u64>,
    /// When the whole partition expires.
    pub(super) end_ms: Option<u64>,
    /// The attempts that hold keys here.
    pub(super) holds: BTreeSet<RequestId>,
    /// Those of them that are in a line, in its order.
    pub(super) line: Vec<RequestId>,
    /// Those that have committed here, and are yet to be settled.
    pub(super) decisions: BTreeSet<RequestId>,
}

impl Shadow {
    pub(super) fn new(state: State, ends_ms: Option<u64>) -> Self {
        let mut this =
            Self { state, pages: MemoryPages::default(), ends_ms, sight: Sight::default() };
        this.sight = this.look();
        this
    }

    pub(super) fn state(&self) -> &State {
        &self.state
    }

    /// Returns what it held before, and the result of a write.
    pub(super) fn apply(&mut self, it: &Command) -> (Sight, Option<Result<Written, Rejection>>) {
        let result = self.state.apply(&it.encode(), &mut self.pages).expect("no page is read");
        let mut sight = self.look();
        sight.counted_ms = self.sight.counted_ms.clone();
        if let Command::Write { clock, .. } | Command::Lapse(clock) = it
            && clock.vouched_ms != 0
        {
            let keys = sight.expiries_ms.iter().map(|(key, at_ms)| (Some(*key), *at_ms));
            for deadline in keys.chain(sight.end_ms.map(|it| (None, it))) {
                let left_ms = deadline.1.saturating_sub(clock.vouched_ms);
                sight
                    .counted_ms
                    .entry(deadline)
                    .or_insert(clock.reached_ms.saturating_add(left_ms));
            }
        }
        (std::mem::replace(&mut self.sight, sight), result)
    }

    fn look(&mut self) -> Sight {
        let (version, is_deleted) = (self.state.version().0, self.state.is_deleted());
        let mut sight = Sight { version, is_sealed: self.state.is_sealed(), ..Sight::default() };
        let mut unread = Some(Bytes::new());
        while let Some(start) = unread {
            let page = self.state.export(&start, &mut self.pages).expect("no page is read");
            let page = page.expect("nothing is restored where there are trades");
            for it in &page.items {
                sight.items.insert(number(&it.key), item(it));
                sight.expiries_ms.extend(it.expires_at_ms.map(|at| (number(&it.key), at)));
            }
            let keys = page.provisional_ttls_ms.iter().map(|it| &page.items[*it.0 as usize].key);
            sight.provisional.extend(keys.map(|it| Some(number(it))));
            sight.provisional.extend(page.summary.provisional_ttl_ms.map(|_| None));
            let ends = [page.summary.expires_at_ms, self.ends_ms.filter(|_| !is_deleted)];
            (sight.end_ms, unread) = (ends.into_iter().flatten().min(), page.next);
        }
        sight.line = self.state.in_line().collect();
        for (attempt, unsettled) in self.state.unsettled() {
            match unsettled {
                Unsettled::Hold(_) | Unsettled::Polled(_) => _ = sight.holds.insert(attempt),
                Unsettled::Decision(_) => _ = sight.decisions.insert(attempt),
                Unsettled::Commit(_) => {}
            }
        }
        sight
    }
}
