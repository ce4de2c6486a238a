//! Which nodes are slow, and what follows from that.
//!
//! **A node is slow if it answers far later than the rest of its zone, and not for its own work.** That holds
//! in a storm as at any other time. A *full* node's work would only go with its leaders, so it sheds some.
//!
//! The node hands off its leaders at once, and is given nothing. If it stays slow, its peers elect
//! others in its place, and later replace it as a follower. When it has recovered, it gets partitions
//! back gradually, like a host in a load balancer's slow start.

use std::time::Duration;

use edgeward_schema::Hindrance;

use super::response_time::WINDOW;
use crate::time::{Instant, ms};
use crate::wakes::STARVED_GRADE;

/// A node on a starved machine gives its leaders away by itself, with no election, copy or refused move. So it may
/// take this much longer.
const FOR_LATE_WAKES: Duration = ms(32);
/// A node that has recovered is given nothing for this long, and is then given a growing share of its
/// partitions for four times as long.
const SLOW_START: Duration = ms(5000);

/// What a node holds its neighbours' answers to.
#[derive(Clone, Copy)]
pub(super) struct Standard {
    late_after: Duration,
    /// An answer that took longer may have waited for the node itself.
    listening_for: Duration,
}

impl Standard {
    pub(super) fn new(late_after: Duration, listening_for: Duration) -> Self {
        Self { late_after, listening_for }
    }

    /// Whether an answer that `took` so long and a `sync` are late, given what the peer has `told`, if this node can tell.
    pub(super) fn is_late(self, took: Duration, sync: Duration, told: Hindrance) -> Option<bool> {
        let excused = match told {
            Hindrance::OwnWork => return Some(false),
            Hindrance::LateWakes(STARVED_GRADE..) => FOR_LATE_WAKES,
            Hindrance::LateWakes(_) => Duration::ZERO,
        };
        // The standard comes from means, so both must be of samples with the same cap.
        (took <= self.listening_for)
            .then(|| (took + sync).min(WINDOW).saturating_sub(excused) > self.late_after)
    }
}

/// The latest spell for which a node has been slow. Unlike its [`super::Liveness`], this is
/// not interrupted by the silences that a starved node has.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Slowness {
    #[default]
    Never,
    Since(Instant),
    Until(Instant),
}

impl Slowness {
    /// Returns whether that is a change.
    pub(super) fn set(&mut self, is_slow: bool, now: Instant) -> bool {
        let is_change = is_slow != self.since().is_some();
        if is_change {
            *self = if is_slow { Self::Since(now) } else { Self::Until(now) };
        }
        is_change
    }

    #[inline]
    pub(crate) fn since(self) -> Option<Instant> {
        if let Self::Since(since) = self { Some(since) } else { None }
    }

    /// Whether the node may have this `share` of its partitions, from 0 to 1.
    pub(crate) fn allows(self, share: f32, now: Instant) -> bool {
        match self {
            Self::Never => true,
            Self::Since(_) => false,
            Self::Until(until) => now - until >= SLOW_START.mul_f32(1.0 + 4.0 * share),
        }
    }
}
