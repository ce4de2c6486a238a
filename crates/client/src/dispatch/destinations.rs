//! One stream's calls by what they must reach, so that those which are stuck hold up no others.

use std::collections::VecDeque;

use edgeward_flow::FairQueue;

/// The calls that one failure is likely to stop together.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Destination {
    /// A hash of its name. The keyspace decides whether a commit needs another zone.
    pub(super) keyspace: u64,
    pub(super) way: Way,
}

/// How a call gets to its leader.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Way {
    Unknown,
    Direct,
    /// Through another node, to the zone with this number. In the client's own it awaits an election.
    Zone(usize),
    /// It is meant to wait, wherever it goes.
    Watch,
}

/// Invariant: no count is zero, and no queue is empty. There are few, so both lists are searched.
pub(super) struct Destinations<T> {
    awaited: Vec<(Destination, u32)>,
    /// In the order of their turns.
    held: VecDeque<(Destination, FairQueue<T>)>,
}

impl<T> Destinations<T> {
    pub(super) fn new() -> Self {
        Self { awaited: Vec::new(), held: VecDeque::new() }
    }

    pub(super) fn holds_none(&self) -> bool {
        self.held.is_empty()
    }

    /// Whether it holds no calls, and awaits fewer than `limit`.
    pub(super) fn is_clear(&self, to: Destination, limit: u32) -> bool {
        self.awaited(to) < limit && self.held.iter().all(|(other, _)| *other != to)
    }

    pub(super) fn on_sent(&mut self, to: Destination) {
        match self.awaited.iter_mut().find(|(other, _)| *other == to) {
            Some((_, count)) => *count += 1,
            None => self.awaited.push((to, 1)),
        }
    }

    pub(super) fn on_forgotten(&mut self, to: Destination) {
        self.awaited.retain_mut(|(other, count)| {
            *count -= u32::from(*other == to);
            *count > 0
        });
    }

    pub(super) fn hold(&mut self, to: Destination, partition: u64, call: T) {
        let at = self.held.iter().position(|(other, _)| *other == to).unwrap_or_else(|| {
            self.held.push_back((to, FairQueue::default()));
            self.held.len() - 1
        });
        self.held[at].1.push(partition, call);
    }

    /// The next held call of the destinations that await fewer than `limit`.
    pub(super) fn release(&mut self, limit: u32, is_behind: impl Fn(&T, &T) -> bool) -> Option<T> {
        let at = self.held.iter().position(|(to, _)| self.awaited(*to) < limit)?;
        let (to, mut queue) = self.held.remove(at)?;
        let call = queue.pop_catching_up(is_behind);
        self.held.extend((!queue.is_empty()).then_some((to, queue)));
        call
    }

    /// See [`FairQueue::expire`].
    pub(super) fn expire(&mut self, is_expired: impl Fn(&T) -> bool, expired: &mut Vec<T>) {
        self.held.retain_mut(|(_, queue)| {
            queue.expire(&is_expired, expired);
            !queue.is_empty()
        });
    }

    fn awaited(&self, to: Destination) -> u32 {
        self.awaited.iter().find(|(other, _)| *other == to).map_or(0, |(_, count)| *count)
    }
}
