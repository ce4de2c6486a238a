//! What follows, and when, from a node being much slower than the rest of its zone.
//!
//! The node hands off its leaders at once, and is given nothing. If it stays slow, its peers elect
//! others in its place, and later replace it as a follower. When it has recovered, it gets partitions
//! back gradually, like a host in a load balancer's slow start.

use std::time::Duration;

use crate::time::{Instant, ms};

/// A node that has recovered is given nothing for this long, and is then given a growing share of its
/// partitions for four times as long.
const SLOW_START: Duration = ms(5000);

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
