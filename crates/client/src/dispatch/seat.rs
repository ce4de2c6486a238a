//! The pace at which a player, who keeps a stream to one node only, looks for that node.
//!
//! A whole crowd looks at once when its node dies, so each dials one node at a time, and ever more slowly.

use std::time::{Duration, Instant};

use rand::Rng;
use rand::rngs::SmallRng;

/// How long a node has to give a stream before another is dialled too.
const PATIENCE: Duration = Duration::from_millis(500);
const FIRST_GAP: Duration = Duration::from_millis(20);
const LONGEST_GAP: Duration = Duration::from_secs(2);
/// A tier in which so many nodes have yet to answer is passed over.
pub(super) const MOST_OPENING: usize = 2;
const FIRST_DOUBT_GAP: Duration = Duration::from_secs(1);
const LONGEST_DOUBT_GAP: Duration = Duration::from_secs(16);
/// After so long with no doubt, the gaps begin again.
const CALM: Duration = Duration::from_secs(60);

/// When a player last left a node for want of service, and the gap that follows. It leaves ever more
/// seldom, since no node can serve a partition that is down.
#[derive(Default)]
pub(super) struct Doubts(Option<(Instant, Duration)>);

impl Doubts {
    /// Counts one, unless it is too soon.
    pub(super) fn admit(&mut self, now: Instant) -> bool {
        let gap = match self.0 {
            Some((at, gap)) if now < at + gap => return false,
            Some((at, gap)) if now < at + CALM => LONGEST_DOUBT_GAP.min(2 * gap),
            _ => FIRST_DOUBT_GAP,
        };
        self.0 = Some((now, gap));
        true
    }
}

#[derive(Default)]
pub(super) struct Seat {
    /// Since it last had a node of its own zone.
    dials: u32,
    /// When the last of them began, and the gap that follows it.
    last: Option<(Instant, Duration)>,
}

impl Seat {
    pub(super) fn may_dial(&self, now: Instant, is_opening: bool) -> bool {
        let patience = if is_opening { PATIENCE } else { Duration::ZERO };
        self.last.is_none_or(|(at, gap)| now >= at + gap.max(patience))
    }

    pub(super) fn on_dial(&mut self, now: Instant, rng: &mut SmallRng) {
        let gap = (FIRST_GAP * (1 << self.dials.min(8))).min(LONGEST_GAP);
        (self.dials, self.last) = (self.dials + 1, Some((now, rng.random_range(gap / 2..=gap))));
    }
}
