//! Remembers that another zone has gone dark or come back, which explains a storm of work here.

use std::collections::BTreeSet;
use std::time::Duration;

use edgeward_cluster::{Instant, PeerChange, View, ms};
use edgeward_topology::ZoneId;

/// The zone's clients and partitions have moved their load between streams by then.
const LOAD_SHIFTS_FOR: Duration = ms(10_000);
/// The partitions that were taken over go on moving back for about this long.
const RETURN_LASTS: Duration = ms(60_000);

#[derive(Default)]
pub(super) struct Outages {
    /// The zones that have gone dark, and of which no node has come up since.
    dark: BTreeSet<ZoneId>,
    /// When a zone last went dark or came back.
    changed_at: Option<Instant>,
}

impl Outages {
    pub(super) fn on_peer_changed(&mut self, change: PeerChange, view: View) {
        let Some(zone) = view.zone_of(change.node) else { return };
        let is_news = match change.up {
            true => self.dark.remove(&zone),
            false => view.is_dark(zone) && self.dark.insert(zone),
        };
        if is_news {
            self.changed_at = Some(view.now());
        }
    }

    pub(super) fn changed_at(&self) -> Option<Instant> {
        self.changed_at
    }

    /// Whether a zone is dark, or its partitions may still be moving back.
    pub(super) fn is_under_way(&self, view: View) -> bool {
        self.has_changed_within(RETURN_LASTS, view.now())
            || self.dark.iter().any(|zone| view.is_dark(*zone))
    }

    /// Whether a zone has only just gone or come back.
    pub(super) fn shifts_load(&self, now: Instant) -> bool {
        self.has_changed_within(LOAD_SHIFTS_FOR, now)
    }

    pub(super) fn has_changed_within(&self, span: Duration, now: Instant) -> bool {
        self.changed_at.is_some_and(|at| now - at < span)
    }
}
