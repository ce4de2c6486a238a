//! Notices that a peer has a newer catalog, and decides whether a starting node must wait for it.

use std::time::Duration;

use crate::time::Instant;
use crate::timeouts;

pub(crate) struct CatalogSync {
    /// A disk that replaced another may be older than the cluster's catalog, even before any peer
    /// has said so.
    is_replacement: bool,
    /// Whether a peer that serves has been heard. One that is starting too may be just as far behind.
    has_witness: bool,
    /// The newest version that a peer has.
    newest_heard: Option<u64>,
    /// When a peer last showed a newer catalog, and when any peer last spoke.
    newer_heard_at: Instant,
    heard_at: Instant,
    ask_at: Instant,
    /// The same for nodes that the catalog lacks, which may be out of reach and must not hold up the others.
    ask_stranger_at: Instant,
    /// Whether, since it began to serve, the node has had a catalog as new as any that it knew of.
    has_caught_up: bool,
    /// Whether the catalog has changed since the node last acted on that.
    is_new: bool,
}

impl CatalogSync {
    pub(crate) fn new(is_replacement: bool, now: Instant) -> Self {
        Self {
            is_replacement,
            has_witness: false,
            newest_heard: None,
            newer_heard_at: now,
            heard_at: now,
            ask_at: now,
            ask_stranger_at: now,
            has_caught_up: false,
            is_new: true,
        }
    }

    /// A peer at this distance has version `theirs`. Returns whether to ask it for its catalog.
    pub(crate) fn on_header(
        &mut self,
        theirs: u64,
        own: u64,
        round_trip: Duration,
        now: Instant,
    ) -> bool {
        (self.newest_heard, self.heard_at) = (self.newest_heard.max(Some(theirs)), now);
        if theirs <= own {
            return false;
        }
        self.newer_heard_at = now;
        let is_due = now >= self.ask_at;
        if is_due {
            self.ask_at = now + timeouts::answer(round_trip, Duration::ZERO);
        }
        is_due
    }

    /// A peer that serves has shown its version.
    pub(crate) fn on_witness(&mut self) {
        self.has_witness = true;
    }

    /// Returns whether to ask a node that is not in the catalog of version `own`.
    pub(crate) fn on_stranger(&mut self, theirs: u64, own: u64, now: Instant) -> bool {
        let is_due = theirs > own && now >= self.ask_stranger_at;
        if is_due {
            self.ask_stranger_at = now + timeouts::STALL;
        }
        is_due
    }

    pub(crate) fn on_adopted(&mut self) {
        self.is_new = true;
    }

    pub(crate) fn take_new(&mut self) -> bool {
        std::mem::take(&mut self.is_new)
    }

    /// An old catalog lacks revocations and fences, so a node waits for a newer one before it votes.
    /// But if only dead nodes have that, it must come from the root partition, whose election may
    /// need this node's vote.
    pub(crate) fn is_worth_waiting_for(&self, own: u64) -> bool {
        self.may_be_old(own) && self.heard_at - self.newer_heard_at < timeouts::NEWER_CATALOG
    }

    /// Called in each turn once the node has begun to serve.
    pub(crate) fn on_serving(&mut self, own: u64) {
        self.has_caught_up |= !self.may_be_old(own) && (self.has_witness || !self.is_replacement);
    }

    /// Until then the node may vote, but turns clients away, since it could not tell a revoked token.
    pub(crate) fn has_caught_up(&self) -> bool {
        self.has_caught_up
    }

    /// The newest version that a peer has shown, if any has been heard.
    pub(crate) fn newest_heard(&self) -> Option<u64> {
        self.newest_heard
    }

    pub(crate) fn may_be_old(&self, own: u64) -> bool {
        self.newest_heard.map_or(self.is_replacement, |newest| newest > own)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::time::ms;

    #[test]
    fn a_new_disk_does_not_take_the_word_of_a_peer_that_is_starting_too() {
        let mut sync = CatalogSync::new(true, Instant(0));
        sync.on_header(4, 4, ms(2), Instant(0));
        sync.on_serving(4);
        assert!(!sync.has_caught_up() && !sync.is_worth_waiting_for(4), "it may vote");
        sync.on_witness();
        sync.on_serving(4);
        assert!(sync.has_caught_up());
    }

    #[test]
    fn a_catalog_that_only_a_dead_node_had_holds_up_clients_but_not_votes() {
        let (start, round_trip) = (Instant(0), ms(2));
        let mut sync = CatalogSync::new(false, start);
        assert!(sync.on_header(5, 4, round_trip, start));
        assert!(!sync.on_header(5, 4, round_trip, start), "it has only just asked");
        assert!(sync.is_worth_waiting_for(4));
        sync.on_header(4, 4, round_trip, start + timeouts::NEWER_CATALOG);
        assert!(!sync.is_worth_waiting_for(4));
        sync.on_serving(4);
        assert!(!sync.has_caught_up());
        sync.on_serving(5);
        assert!(sync.has_caught_up());
    }
}
