//! Keeps a stream's window large enough for its rate, while its node has time to spare.
//!
//! **A delay that fewer calls would not shorten does not hold a stream back.** A machine that pauses, or a follower
//! that does, makes every call take longer, so the same rate needs more calls under way. The node's window shrinks
//! just then. See `journal/a-delay-is-no-load.md`.
//!
//! The room follows the answers, so a node that has lost its core is given only what it can still serve.

use crate::window::{STALLED, delay_s_at};

/// A call takes less than so many of its node's longest delays.
const DELAYS_PER_CALL: f32 = 4.0;
/// No more than this cost a second counts. It is a third of what one core serves, so a flood cannot use the room
/// to lengthen the delay that gives it the room.
const MOST_PER_S: f32 = 50_000.0;
/// An answer counts as recent for about this long, and no stream is given room for longer.
const RECENT_S: f32 = STALLED.as_secs_f32();

#[derive(Debug, Default)]
pub(crate) struct Pace {
    /// The cost that has lately been answered in a second.
    per_s: f32,
    updated_us: u64,
}

impl Pace {
    pub(crate) fn on_answer(&mut self, cost: f32) {
        self.per_s += cost / RECENT_S;
    }

    /// Takes an answer back, since a refusal is quick however little the node can serve.
    pub(crate) fn on_refusal(&mut self, cost: f32) {
        self.per_s = (self.per_s - cost / RECENT_S).max(0.0);
    }

    pub(crate) fn advance(&mut self, now_us: u64) {
        let elapsed_us = now_us.saturating_sub(std::mem::replace(&mut self.updated_us, now_us));
        self.per_s *= (-(elapsed_us as f32) / 1e6 / RECENT_S).exp();
    }

    /// What the stream needs, given the node's window. In a stall its calls do better to wait in the client, and
    /// nothing else keeps the slowest follower from falling ever further behind.
    pub(crate) fn least_window(&self, window: u32) -> u32 {
        match delay_s_at(window) {
            RECENT_S.. => 0,
            delay_s => self.cost_in(RECENT_S.min(DELAYS_PER_CALL * delay_s)),
        }
    }

    /// The most that [`Self::least_window`] can be. A pause makes a stream seem unused, but no slow start need follow.
    pub(crate) fn most(&self) -> u32 {
        self.cost_in(RECENT_S)
    }

    fn cost_in(&self, seconds: f32) -> u32 {
        (seconds * self.per_s.min(MOST_PER_S)) as u32
    }
}
